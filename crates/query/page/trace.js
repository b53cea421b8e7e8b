// One trace: a heading, the waterfall, and beside it one span or the evidence that it is whole.

import { back, link, newestOnly, parameters, remember } from './api.js';
import { empty, fill, h } from './dom.js';
import { count, date, duration, plural } from './format.js';
import { describeEvidence, describeSpan } from './inspector.js';
import { createWaterfall } from './waterfall.js';

function wholeness(trace, onclick) {
  const late = trace.spans.filter((span) => span.is_late).length;
  const orphans = trace.spans.filter((span) => span.missing_parent).length;
  const {
    evidence: { trouble },
    is_possibly_incomplete: isPossiblyIncomplete,
  } = trace;
  const [tone, words] = late
    ? ['warn', plural(late, 'late span')]
    : isPossiblyIncomplete
      ? ['warn', 'Possibly incomplete']
      : trouble
        ? ['warn', 'No evidence at hand']
        : ['good', '✓ Whole'];
  return [
    h(`button.badge.${tone}`, { onclick, title: 'Show the evidence (w)' }, words),
    orphans > 0 && h('span.badge.warn', plural(orphans, 'missing parent')),
    trace.spans_left_out > 0 &&
      h('span.badge.warn', `${count(trace.spans_left_out)} more spans in the download`),
  ];
}

/** `extras` are added to the heading. `onSpan` is called whenever a span is selected. */
export function createTrace({ extras, onSpan } = {}) {
  const [element, inspector] = [
    h('article.trace'),
    h('aside.inspector', { tabindex: 0, 'aria-label': 'Details' }),
  ];
  const getTrace = newestOnly();
  let trace, waterfall, finder, download, showsEvidence;

  function inspect(span) {
    showsEvidence = !span;
    fill(inspector, span ? describeSpan(span, span === trace.spans[trace.origin]) : describeEvidence(trace));
    inspector.scrollTop = 0;
    if (span) onSpan?.(span);
  }
  const toggleEvidence = () => inspect(showsEvidence ? waterfall.chosen() : null);

  function heading() {
    const { id, spans } = trace;
    const file = (format, words) =>
      h('a.button', { href: `/api/etg/traces/${id}/download?format=${format}`, download: '' }, words);
    download = file('otlp-json', '↓ OTLP');
    finder = h('input', {
      placeholder: 'Find a span',
      'aria-label': 'Find a span',
      onkeydown: (event) => {
        if (event.key === 'Enter') finder.classList.toggle('bad', !waterfall.find(finder.value));
      },
    });
    const services = new Set(spans.map((span) => span.service)).size;
    return h(
      'header',
      h(
        '.line',
        h('h2.cut', h('b', spans[0].service), ' ', spans[0].operation),
        wholeness(trace, toggleEvidence),
        h('.tools', extras ?? finder, download, trace.format === 'lines' && file('lines', '↓ Lines')),
      ),
      h(
        '.facts',
        h('a', { href: link(`/trace/${id}`) }, h('code', id)),
        [
          date(trace.start_ms),
          duration(trace.duration_us),
          plural(spans.length, 'span'),
          plural(services, 'service'),
        ].map((fact) => h('span', fact)),
        h('span.bad', plural(spans.filter((span) => span.is_error).length, 'error')),
      ),
    );
  }

  /** Loads and shows a trace. Returns whether it was found. */
  async function show(id, spanId) {
    try {
      const fresh = await getTrace(`/etg/traces/${encodeURIComponent(id)}`);
      if (!fresh) return true;
      trace = fresh;
    } catch (error) {
      waterfall = undefined;
      const explain = { 404: notFound, 503: notIndexed }[error.status];
      fill(element, explain?.(id) ?? empty('The trace cannot be shown', error.message));
      return false;
    }
    waterfall = createWaterfall(trace, inspect);
    fill(element, heading(), h('.body', waterfall.element, inspector));
    const asked = trace.spans.findIndex((span) => span.id === spanId);
    waterfall.jumpTo(asked < 0 ? trace.origin : asked);
    return true;
  }

  const actions = {
    J: () => waterfall.step(1),
    K: () => waterfall.step(-1),
    PageDown: () => waterfall.step(20),
    PageUp: () => waterfall.step(-20),
    Home: () => waterfall.step(-Infinity),
    End: () => waterfall.step(Infinity),
    h: () => waterfall.fold(),
    l: () => waterfall.unfold(),
    e: () => waterfall.next((span) => span.is_error),
    o: () => waterfall.jumpTo(trace.origin),
    z: () => waterfall.zoom(),
    c: () => waterfall.lineUp(),
    f: () => finder.focus(),
    w: toggleEvidence,
    d: () => download.click(),
  };
  const keys = Object.fromEntries(
    Object.entries(actions).map(([key, act]) => [key, () => waterfall && act()]),
  );
  return { element, show, keys };
}

function notFound(id) {
  return empty(
    'No such error trace',
    h('code', id),
    ' is not in the store. It had no error, has expired, or is still on its way, and then it appears here by itself. ',
    h('code', 'etg show'),
    ' can tell which.',
  );
}

function notIndexed(id) {
  return empty(
    'Not in the index yet',
    h('code', id),
    ' may be in the store, and then it appears here once the index has caught up. ',
    h('code', 'etg show'),
    ' reads the store itself.',
  );
}

export function createTraceView(id) {
  const trace = createTrace({
    onSpan: (span) => location.pathname.startsWith('/trace/') && remember({ span: span.id }),
  });
  let isShown = false,
    isFinal = false;
  return {
    title: `Trace ${id}`,
    element: h('.view', trace.element),
    refresh: async (status) => {
      // Reload once the index has caught up, to get any late spans.
      if (status.has_caught_up && !isFinal) [isShown, isFinal] = [false, true];
      isShown ||= await trace.show(id, parameters().span);
    },
    keys: { ...trace.keys, j: trace.keys.J, k: trace.keys.K, Escape: back },
  };
}
