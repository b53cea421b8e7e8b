// One trace: a heading, the waterfall, and beside it one span or the evidence for its state.

import { back, get, go, link, newestOnly, parameters, path, redirect, remember, ROOT } from './api.js';
import { caption, contrast, fetchHealthy } from './beside.js';
import { empty, fill, h } from './dom.js';
import { count, date, duration, plural } from './format.js';
import { describeEvidence, describeSpan } from './inspector.js';
import { keepButton } from './keep.js';
import { createWaterfall } from './waterfall.js';

const FIRST_PAUSE_MS = 4000;
const PAUSE_MS_MAX = 60_000;

const toneOf = ({ state, is_noteworthy: isNoteworthy }) =>
  state === 'still_arriving' ? 'info' : isNoteworthy ? 'warn' : 'good';

/** What the sampling policies have made of a trace. */
export function policyBadge({ kept_by: keptBy, dropped_by: droppedBy, class: kind }) {
  const words = droppedBy ? `dropped by ${droppedBy}` : kind !== 'error' && keptBy.length > 0 && `kept by ${keptBy.join(', ')}`;
  return words && h('span.badge.policy', { title: words }, words);
}

export const limitBadge = (trace) =>
  trace.is_over_limit && h('span.badge', { title: 'It is over --export-limit, so your backend does not have it' }, 'not exported');

/** Goes to the view of the trace `id`, with the span and the comparison that are shown. */
export const openAlone = (id) => go(link(`/trace/${id}`, { span: parameters().span, beside: parameters().beside }));

function badges(trace, onclick) {
  const { completeness } = trace;
  const orphans = trace.spans.filter((span) => span.missing_parent).length;
  const [tone, words] = completeness.is_noteworthy
    ? [toneOf(completeness), completeness.headline]
    : trace.evidence?.trouble
      ? ['warn', 'No evidence at hand']
      : completeness.state === 'open_ended'
        ? ['plain', completeness.headline]
        : ['good', `✓ ${completeness.headline}`];
  return [
    trace.evidence ? h(`button.badge.${tone}`, { onclick, title: 'Show the evidence (w)' }, words) : h(`span.badge.${tone}`, words),
    policyBadge(trace),
    limitBadge(trace),
    orphans > 0 && h('span.badge.warn', plural(orphans, 'missing parent')),
    trace.spans_left_out > 0 &&
      h('span.badge.warn', `${count(trace.spans_left_out)} more spans in the download`),
  ];
}

const isComparable = (trace) => !['sampled', 'recent'].includes(trace.class);

/** Why a trace from the streams is not among the stored ones. */
function fateOfRecent({ spans, completeness }) {
  if (spans.some((span) => span.is_error)) return 'This trace has failed. Unless it has expired, it appears in the lists once it is output.';
  if (completeness.state === 'still_arriving') return 'It is not decided yet whether this trace is kept.';
  return 'This trace has not been kept so far.';
}

/** Whether a `fresh` reading of the streams adds to the `shown` one. Spans that have left the lookback since are no news. */
function hasNews(fresh, shown) {
  const known = new Set(shown.spans.map((span) => span.id));
  if (fresh.spans.length > shown.spans.length || fresh.spans.some((span) => !known.has(span.id))) return true;
  return fresh.spans.length === shown.spans.length && fresh.completeness.state !== shown.completeness.state;
}

/** The streams soon lose a trace, and a plain link would then fail in silence. So this fetches it, or says in `failure` why not. */
async function downloadOrTell(event, failure) {
  event.preventDefault();
  try {
    const reply = await fetch(location.origin + event.currentTarget.getAttribute('href'));
    if (!reply.ok) throw new Error(reply.status === 404 ? 'the trace has left the lookback' : reply.statusText);
    const [, name] = /filename="(.*)"/.exec(reply.headers.get('content-disposition'));
    const href = URL.createObjectURL(await reply.blob());
    h('a', { href, download: name }).click();
    setTimeout(() => URL.revokeObjectURL(href), PAUSE_MS_MAX);
    failure.hidden = true;
  } catch (error) {
    fill(failure, `The download has failed: ${error.message}.`).hidden = false;
  }
}

/** Sets what stands between backticks as code. */
const withCode = (text) => text.split('`').map((piece, at) => (at % 2 ? h('code', piece) : piece));

/** `extras` are added to the heading. `onSpan` is called with the IDs of the trace and of a span that the user picks. */
export function createTrace({ extras, onSpan } = {}) {
  const [element, inspector] = [
    h('article.trace'),
    h('aside.inspector', { tabindex: 0, 'aria-label': 'Details' }),
  ];
  const getTrace = newestOnly();
  const finder = h('input', {
    placeholder: 'Find a span',
    'aria-label': 'Find a span',
    onkeydown: (event) => {
      if (event.key === 'Enter') finder.classList.toggle('bad', !waterfall.find(finder.value));
    },
  });
  // `healthy` is the trace beside this one, or why there is none. `slowest` is the ID of the span that has made it slow.
  let trace, waterfall, download, showsEvidence, isDrawing, healthy, healthyWaterfall, slowest, isFollowing, isAbsent;
  let [loading, shows] = [0, 0];
  /** Repeats the last `show`, if that has failed for a reason that may pass. */
  let retry;
  const isRecent = () => Boolean(waterfall) && trace.class === 'recent';

  function inspect(span) {
    showsEvidence = !span;
    const counterpart = healthy?.counterparts?.[trace.spans.indexOf(span)];
    const differences = counterpart != null && contrast(span, healthy.trace.spans[counterpart]);
    isFollowing = true;
    if (differences) healthyWaterfall.jumpTo(counterpart);
    isFollowing = false;
    fill(inspector, span ? describeSpan(span, trace, differences) : describeEvidence(trace));
    inspector.scrollTop = 0;
    if (span && !isDrawing) onSpan?.(trace.id, span.id);
  }
  const toggleEvidence = () => trace.evidence && inspect(showsEvidence ? waterfall.chosen() : null);

  async function toggleHealthy() {
    remember({ beside: healthy ? null : 1 });
    await show(trace.id, waterfall.chosen().id, slowest);
  }

  function heading() {
    const { id, spans } = trace;
    const file = (format, words) =>
      h('a.button', { href: `${ROOT}/api/etg/${isRecent() ? 'recent' : 'traces'}/${id}/download?format=${format}`, download: '' }, words);
    download = file('otlp-json', '↓ OTLP');
    const failure = h('p.callout.state.warn', { hidden: '' });
    if (isRecent()) download.onclick = (event) => downloadOrTell(event, failure);
    const beside =
      isComparable(trace) &&
      h('button.beside', { onclick: toggleHealthy, title: 'Show a healthy trace of this kind (b)', 'aria-pressed': Boolean(healthy) }, 'Compare');
    const errors = spans.filter((span) => span.is_error).length;
    const origin = spans[trace.origin];
    const services = new Set(spans.map((span) => span.service)).size;
    return h(
      'header',
      h(
        '.line',
        h('h2.cut', h('b', spans[0].service), ' ', spans[0].operation),
        badges(trace, toggleEvidence),
        h('.tools', extras ?? finder, beside, keepButton(trace, failure), download, trace.format === 'lines' && !isRecent() && file('lines', '↓ Lines')),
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
        errors > 0 && h('span.bad', plural(errors, 'error')),
      ),
      origin.is_error &&
        h('p.callout.state.began.bad', h('b', origin.service), ' ', origin.operation, origin.message && `: ${origin.message}`),
      isRecent() && h('p.callout.state.info', fateOfRecent(trace), ' It was read from the streams, which have it only for the lookback.'),
      failure,
      typeof healthy === 'string' && h('p.callout.state.info', withCode(healthy)),
      trace.isGone && h('p.callout.state.warn', 'This trace has expired, and is no longer in the store.'),
      trace.completeness.is_noteworthy &&
        h(`p.callout.state.${toneOf(trace.completeness)}`, withCode(trace.completeness.sentences.join(' '))),
    );
  }

  /** Loads and shows a trace, from the store unless the `route` is `recent`. Returns whether it was found. */
  async function show(id, spanId, slowestId, route = 'traces') {
    loading++;
    try {
      const number = ++shows;
      const fresh = await getTrace(`/etg/${route}/${encodeURIComponent(id)}`);
      const other = fresh && parameters().beside && isComparable(fresh) && (await fetchHealthy(fresh.id));
      if (number !== shows) return true;
      [trace, healthy, slowest, retry] = [fresh, other || undefined, slowestId];
    } catch (error) {
      waterfall = undefined;
      const explain = { 404: notFound, 503: error.isCatchingUp && notIndexed }[error.status];
      isAbsent = error.status === 404;
      retry = isAbsent ? undefined : () => show(id, spanId, slowestId, route);
      fill(element, explain ? explain(id) : empty('The trace cannot be shown', error.message));
      return false;
    } finally {
      loading--;
    }
    draw(spanId);
    return true;
  }

  /** Shows the trace anew if it has gained spans or was released, and keeps the selection. `route` is as for `show`. */
  async function update(route = 'traces') {
    if (loading > 0) return;
    if (!waterfall) return void (await retry?.());
    const shown = trace;
    let fresh;
    try {
      fresh = await get(`/etg/${route}/${shown.id}`, { unless: shown.version });
    } catch (error) {
      if (error.status !== 404 || isRecent() || trace !== shown || loading > 0 || shown.isGone) return;
      // A trace that has expired may stay on the screen. One that was given up is no longer arriving.
      if (shown.completeness.state === 'still_arriving') return void (await show(shown.id));
      fresh = { ...shown, isGone: true };
    }
    if (!fresh || trace !== shown || loading > 0 || !waterfall) return;
    if (route === 'recent' && !hasNews(fresh, shown)) return;
    const [place, inspectorTop] = [waterfall.place(), inspector.scrollTop];
    if (healthy && !fresh.isGone) {
      await show(fresh.id, waterfall.chosen().id, slowest);
      return void (trace.id === shown.id && waterfall?.restore(place));
    }
    const [chosen, showedEvidence] = [waterfall.chosen(), showsEvidence];
    const followsOrigin = chosen === shown.spans[shown.origin];
    trace = fresh;
    draw(followsOrigin ? null : chosen.id);
    waterfall.restore(place);
    if (showedEvidence) inspect(null);
    if (waterfall.chosen().id === chosen.id) inspector.scrollTop = inspectorTop;
  }

  function drawHealthy(leastUs) {
    const { trace: other, counterparts, missing } = healthy;
    const onChoose = (span) => {
      const counterpart = counterparts.indexOf(other.spans.indexOf(span));
      if (isFollowing || isDrawing) return;
      if (counterpart < 0) fill(inspector, describeSpan(span, other));
      else waterfall.jumpTo(counterpart);
    };
    const badge = (index) => missing.includes(index) && h('span.badge.info', 'only here');
    healthyWaterfall = createWaterfall(other, onChoose, { leastUs, badge });
    return healthyWaterfall.element;
  }

  function draw(spanId) {
    const wasFinding = document.activeElement === finder;
    isDrawing = true;
    const leastUs = healthy?.trace && Math.max(trace.duration_us, healthy.trace.duration_us);
    const badge = (index) => [
      trace.spans[index].id === slowest && h('span.badge.warn', 'slow'),
      healthy?.counterparts?.[index] === null && h('span.badge.info', 'only here'),
    ];
    waterfall = createWaterfall(trace, inspect, { leastUs, badge });
    const both = healthy?.trace && h('.pair', waterfall.element, caption(healthy), drawHealthy(leastUs));
    fill(element, heading(), h('.body', both ?? waterfall.element, inspector));
    if (both) healthyWaterfall.jumpTo(0);
    const asked = trace.spans.findIndex((span) => span.id === (spanId ?? slowest));
    waterfall.jumpTo(asked < 0 ? trace.origin : asked);
    isDrawing = false;
    if (wasFinding) finder.focus();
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
    b: () => isComparable(trace) && toggleHealthy(),
    w: toggleEvidence,
    d: () => download.click(),
  };
  const keys = Object.fromEntries(
    Object.entries(actions).map(([key, act]) => [key, () => waterfall && act()]),
  );
  /** A notice if the trace that is shown is not of this incident, as when an old link names it. */
  function outside(surge) {
    const second = waterfall ? trace.failed_ms / 1000 : NaN;
    const isOutside = surge && (second < surge.start_second || (second >= surge.end_second + 1 && !surge.is_ongoing));
    return isOutside && h('p.callout.info', 'The trace below is from outside this incident.');
  }
  return { element, show, update, keys, outside, isRecent, isAbsent: () => isAbsent, isShown: () => Boolean(waterfall) && !trace.isGone };
}

function notFound(id) {
  return empty(
    'No such trace',
    h('code', id),
    ' is not in the store. It was not kept, has expired, or is still on its way, and then it appears here by itself. ',
    h('code', 'etg show'),
    ' can tell which. ',
    h('a', { href: link('/traces', { q: id, any: 1 }) }, 'Search for it as a value, a span’s ID or a part of an ID.'),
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
    onSpan: (_, span) => path().startsWith('/trace/') && remember({ span }),
  });
  let [isShown, searchAt, pauseMs] = [false, 0, FIRST_PAUSE_MS];
  /** Searching the streams is costly, so it is repeated ever more rarely. */
  async function searchStreams() {
    if (performance.now() < searchAt) return;
    if (!searchAt) fill(trace.element, empty('Looking in the streams', h('code', id), ' is not among the stored traces.'));
    if (isShown) await trace.update('recent');
    else isShown = await trace.show(id, parameters().span, null, 'recent');
    [searchAt, pauseMs] = [performance.now() + pauseMs, Math.min(2 * pauseMs, isShown ? PAUSE_MS_MAX : Infinity)];
  }
  let { q: typedWords } = parameters();
  async function searchAsValue() {
    const q = typedWords;
    typedWords = null;
    const { traces } = await get('/etg/traces', { q, class: 'all', limit: 1 });
    if (traces.length > 0 && trace.element.isConnected) redirect(link('/traces', { q, any: 1 }));
  }
  return {
    title: `Trace ${id}`,
    element: h('.view', trace.element),
    refresh: async (status) => {
      if (isShown) await trace.update();
      else isShown = await trace.show(id, parameters().span);
      if (status.has_caught_up && (isShown ? trace.isRecent() : trace.isAbsent())) await searchStreams();
      if (status.has_caught_up && !isShown && typedWords) await searchAsValue();
    },
    keys: { ...trace.keys, j: trace.keys.J, k: trace.keys.K, Escape: back },
  };
}
