// The live list of traces, and searches.

import { get, go, link, newestOnly, parameters, period, remember } from './api.js';
import { empty, fill, h, markRow, onRowPicked, refill, row, stepRow } from './dom.js';
import { createCountPlot, timeOf } from './failures.js';
import { clock, count, date, duration, plural } from './format.js';
import { createTrace } from './trace.js';

function stateBadge({ state, late_spans: lateSpans }) {
  if (state === 'still_arriving') return h('span.badge.info', 'still arriving');
  if (state === 'possibly_incomplete') return h('span.badge.warn', 'possibly incomplete');
  return lateSpans > 0 && h('span.badge.warn', plural(lateSpans, 'late span'));
}

function traceRow(trace) {
  return row(
    '',
    trace.row,
    h(
      '.quiet',
      h('div', { title: date(trace.start_ms) }, clock(trace.start_ms)),
      h('code.cut', trace.id.slice(-8)),
    ),
    h(
      '.what',
      h('.line', h('span.cut', h('b', trace.entry_service), ' ', trace.entry_operation), stateBadge(trace)),
      h('.cut.quiet', h('span.bad', trace.origin_service), ' ', trace.message || trace.origin_operation),
    ),
    h('.number', h('div', duration(trace.duration_us)), h('.quiet', plural(trace.spans, 'span'))),
  );
}

export function createTraces() {
  const { q, group } = parameters();
  const [heads, list, more] = ['.heads', '.list.traces', '.more'].map((it) => h(it));
  const [plot, trace] = [createCountPlot(), createTrace()];
  const element = h(
    '.view',
    h('.split.narrow', h('.pane', plot.element, heads, list), h('.pane', trace.element)),
  );
  const getList = newestOnly();
  // The list pauses once the user interacts with it, because 500 new traces a second would scroll
  // it away.
  let traces = [],
    asked,
    next,
    chosen,
    hasCaughtUp,
    isHeld = false;
  list.setAttribute('role', 'listbox');
  list.setAttribute('aria-label', 'Traces');
  fill(trace.element, empty('No trace to show'));

  async function refresh(status) {
    hasCaughtUp = status.has_caught_up;
    const overview = await get('/etg/groups', period());
    const ofGroup = overview.groups.find((it) => String(it.id) === group);
    plot.element.hidden = !overview.counts.length;
    if (overview.counts.length) plot.show(overview, ofGroup);
    const isStill = asked && (isHeld || list.scrollTop > 0 || (traces.length > 0 && list.matches(':hover')));
    if (!isStill) {
      // A search by ID ignores the selected period.
      const isAnyTime =
        !overview.counts.length || parameters().any || /(^|\s)(id|since|until):/.test(q ?? '');
      asked = { q, group, ...(isAnyTime ? {} : timeOf(overview)) };
      await load(null);
    }
    await trace.update();
    refill(
      heads,
      h(
        'span.cut',
        `${count(traces.length)}${next ? '+' : ''} ${traces.length === 1 ? 'trace' : 'traces'}`,
        group && ` that began in ${ofGroup?.service ?? 'one group'}`,
        ', newest first',
      ),
      isStill && h('a', { href: location.pathname + location.search }, 'Paused. Show the newest'),
    );
  }

  async function load(before) {
    let found;
    try {
      found = await getList('/etg/traces', { ...asked, before });
    } catch (error) {
      if (error.status !== 400) throw error;
      return refill(
        list,
        empty('That search cannot be read', error.message, h('br'), 'Press ? for examples.'),
      );
    }
    if (!found) return;
    found.traces.sort((a, b) => b.start_ms - a.start_ms);
    [traces, next] = [before ? [...traces, ...found.traces] : found.traces, found.next];
    if (!traces.length && !next) {
      return refill(
        list,
        empty(
          hasCaughtUp ? 'No trace matches' : 'No match so far: the index is catching up',
          asked.start && h('a', { href: link('/traces', { q, group, any: 1 }) }, 'Search all that is stored'),
        ),
      );
    }
    fill(
      list,
      traces.map(traceRow),
      next && fill(more, h('button', { onclick: loadMore }, 'Look further back')),
    );
    const first = traces.find((it) => it.id === parameters().trace) ?? traces[0];
    if (!chosen && first) await choose(first, false);
    // A trace that is still arriving gets a new row whenever it changes.
    if (chosen?.state === 'still_arriving') chosen = traces.find((it) => it.id === chosen.id) ?? chosen;
    markRow(list, chosen?.row, false);
  }

  function loadMore() {
    isHeld = true;
    if (next) load(next);
  }

  async function choose(it, reveal) {
    chosen = it;
    markRow(list, it.row, reveal);
    await trace.show(it.id);
  }

  function pick(key) {
    const it = traces.find((it) => String(it.row) === key);
    if (!it) return;
    isHeld = true;
    remember({ trace: it.id });
    choose(it, true);
    if (it === traces.at(-1)) loadMore();
  }

  onRowPicked(list, pick);
  const keys = {
    ...trace.keys,
    j: () => pick(stepRow(list, chosen?.row, 1)),
    k: () => pick(stepRow(list, chosen?.row, -1)),
    Enter: () => chosen && go(link(`/trace/${chosen.id}`)),
  };
  return { title: q ?? 'Traces', element, refresh, keys };
}
