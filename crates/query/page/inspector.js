// The inspector, which shows a span's details or the trace's evidence beside the waterfall.

import { link, period } from './api.js';
import { h } from './dom.js';
import { count, duration, plural, quoted, tagWord } from './format.js';

const LINES_MAX = 500;
const SEARCHED_CHARS_MAX = 200;
/** The fields of OTLP that are listed like tags. The heading has the kind and the status. */
const FIELDS_SHOWN = /^otel\.(scope\.|status_description)/;

/** The address of a search for `words` that covers the time of `trace`. */
function searchFrom(trace, words) {
  const { seconds, end } = period();
  const age = (end ?? Date.now() / 1000) - trace.failed_ms / 1000;
  return link('/traces', { q: words, any: age > seconds || (end && age < 0) ? 1 : null });
}

/** Each value links to a search for it. A value that is a URL is never linked, as it is untrusted. */
function tagTable(tags, trace) {
  const search = (key, value) => searchFrom(trace, tagWord(key, value));
  const isShort = (key, value) => key.length + value.length <= SEARCHED_CHARS_MAX;
  return h(
    'dl.tags',
    some(tags, ([key, value]) =>
      h(
        'div',
        h('dt', key),
        h(
          'dd',
          isShort(key, value)
            ? h('a', { href: search(key, value), title: 'Find traces with this tag' }, value)
            : value,
        ),
      ),
    ),
  );
}

function some(items, describe) {
  const rest = items.length - LINES_MAX;
  return [
    items.slice(0, LINES_MAX).map(describe),
    rest > 0 && h('p.quiet', `${count(rest)} more are in the download.`),
  ];
}

/** `differences` come before its tags. */
export function describeSpan(span, trace, differences) {
  const isOrigin = span === trace.spans[trace.origin];
  const service = h(
    'a',
    { href: searchFrom(trace, `service:${quoted(span.service)}`) },
    h('b', span.service),
  );
  const facts = [
    `${duration(span.duration_us)}, from ${duration(span.offset_us)}`,
    span.own_us < span.duration_us && `${duration(span.own_us)} of its own`,
    span.critical_us.length > 0 && 'on the critical path',
    span.kind,
    h('code', span.id),
  ];
  return [
    h(
      'header',
      h('h2', service, ' ', span.operation),
      h(
        '.facts',
        facts.filter(Boolean).map((fact) => h('span', fact)),
      ),
    ),
    span.is_error &&
      h(
        'p.callout.bad',
        h('b', isOrigin ? 'The failure began here' : 'Failed'),
        span.message && [': ', span.message],
      ),
    span.missing_parent &&
      h(
        'p.callout.warn',
        'Its parent ',
        h('code', span.missing_parent),
        trace.completeness.state === 'still_arriving'
          ? ' has not arrived yet.'
          : ' is not in the trace. It was never sent, or lies beyond the reach.',
      ),
    span.has_impossible_time &&
      h('p.callout.warn', 'Its start or end is years from the other spans. That time is left out here, and is in the download.'),
    span.is_late && h('p.callout.warn', 'This span came after its trace was output.'),
    differences,
    tagTable([...span.tags, ...span.context, ...span.fields.filter(([key, value]) => FIELDS_SHOWN.test(key) && !(span.is_error && value === span.message))], trace),
    span.events.length > 0 && [
      h('h3', plural(span.events.length, 'event')),
      some(span.events, (event) =>
        h(
          'section',
          h('p', h('b', event.name), h('span.quiet', ` at ${duration(event.offset_us)}`)),
          tagTable(event.tags, trace),
        ),
      ),
    ],
    span.links.length > 0 && [
      h('h3', plural(span.links.length, 'link')),
      some(span.links, (other) =>
        h('p', h('a', { href: link(`/trace/${other.trace}`, { span: other.span }) }, h('code', other.trace))),
      ),
    ],
  ];
}

function explain(completeness, { window, reach, streams }) {
  const searched = 'All of these positions were searched';
  if (!completeness.is_end_inferred)
    return `Producers promise that a trace's spans lie within ${reach} of each other. Window ${count(window)}, which holds its first error, was closed only after each of the ${plural(streams.length, 'stream')} had ended or passed it by that much. ${searched}.`;
  return `OpenTelemetry does not mark the end of a trace. A trace is held until no further span of it is expected and none has come for ${reach}, or until the hold runs out. A span is not awaited if earlier traces have shown that it does not come, or if its sender is named as silent. Work that no span announces may still come later, and is then shown as late. ${searched}, in window ${count(window)}.`;
}

export function describeEvidence({ evidence, completeness }) {
  if (evidence.trouble)
    return [h('h2', 'The evidence cannot be read'), h('p.callout.warn', evidence.trouble)];
  const { streams } = evidence;
  const range = ([start, end]) => (start < end ? `${count(start)} – ${count(end - 1)}` : '—');
  return [
    h(
      'h2',
      completeness.is_noteworthy || completeness.state === 'open_ended'
        ? 'What was searched for this trace'
        : `Why this trace is ${completeness.headline.toLowerCase()}`,
    ),
    h('p', explain(completeness, evidence)),
    h(
      'table',
      h('tr', h('th', 'Stream'), h('th.number', 'The window'), h('th.number', 'Searched')),
      streams.map((stream) =>
        h(
          'tr',
          h('td', stream.name, stream.has_ended && h('span.quiet', ' ended')),
          h('td.number', range(stream.owned)),
          h('td.number', range(stream.read)),
        ),
      ),
    ),
  ];
}
