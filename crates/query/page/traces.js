// The live list of traces, and searches.

import { get, link, newestOnly, parameters, period, remember } from './api.js';
import { empty, fill, h, isUnderMouse, markRow, onRowPicked, refill, row, stepRow } from './dom.js';
import { createCountPlot, timeOf } from './failures.js';
import { count, date, duration, moment, plural } from './format.js';
import { countMatches, nameOfMatches } from './matches.js';
import { withOffsets } from './search.js';
import { tenantBadge } from './tenants.js';
import { createTrace, limitBadge, openAlone, policyBadge } from './trace.js';

/** The values of the parameter `class`, with their names. */
const CLASSES = { kept: 'All', error: 'Error', slow: 'Slow', sampled: 'Sampled', dropped: 'Dropped' };
/** In a paused list, the rows on the screen are read again at each refresh, and so many of the others in turn. */
const OTHER_ROWS_UPDATED = 20;
const ROWS_UPDATED_MAX = 100;

/** The traces of a class in each slot of an overview. */
function countsOf(kind, { counts, sampled_counts: others, slow, groups }) {
  const dropped = groups.filter((it) => it.class === 'dropped').map((it) => it.counts);
  const parts = { error: [counts], slow: [slow?.counts], sampled: [slow?.counts, others], dropped }[kind] ?? [counts, slow?.counts, others];
  return counts.map((_, slot) => parts.reduce((all, part) => all + (part?.[slot] ?? 0), 0));
}

function stateBadge({ state, late_spans: lateSpans }) {
  if (state === 'still_arriving') return h('span.badge.info', 'still arriving');
  if (state === 'possibly_incomplete') return h('span.badge.warn', 'possibly incomplete');
  return lateSpans > 0 && h('span.badge.warn', plural(lateSpans, 'late span'));
}

/** A notice of the traces that a search may have missed. */
const partlySearched = ({ partly_searched: ids }) =>
  ids.length > 0 &&
  h(
    'p.callout.warn',
    'These traces are too large to be searched in full, and their downloads have all spans: ',
    ids.map((id) => [h('a', { href: link(`/trace/${id}`) }, h('code', id)), ' ']),
  );

function traceRow(trace) {
  return row(
    '',
    trace.id,
    h(
      '.quiet',
      h('div', { title: `Failed at ${date(trace.failed_ms)}` }, moment(trace.failed_ms)),
      h('code.cut', trace.id.slice(-8)),
    ),
    h(
      '.what',
      h('.line', h('span.cut', h('b', trace.entry_service), ' ', trace.entry_operation), tenantBadge(trace.tenant), stateBadge(trace), limitBadge(trace)),
      ['slow', 'sampled'].includes(trace.class)
        ? h('.line', policyBadge(trace))
        : h('.cut.quiet', h('span.bad', trace.origin_service, trace.origin_peer && ` → ${trace.origin_peer}`), ' ', trace.message || trace.origin_operation),
    ),
    h('.number', h('div', duration(trace.duration_us)), h('.quiet', plural(trace.spans, 'span'))),
  );
}

export function createTraces() {
  const { q, group, any, unfolded, trace: linked, span: linkedSpan, before: linkedPage, class: kind } = parameters();
  // A search hides nothing, since its one match may be over the limit.
  const isFolded = !q && !unfolded;
  const isSearch = Boolean(q || any);
  const isOfOneClass = (kind ?? 'kept') !== 'kept';
  const listedClass = isOfOneClass ? kind : q || any ? 'all' : 'kept';
  const [classes, heads, fold, list, more] = ['.classes', '.heads', '.heads.fold', '.list.traces', '.more'].map((it) => h(it));
  const [plot, trace] = [createCountPlot(), createTrace({ onSpan: (trace, span) => remember({ trace, span }) })];
  const element = h(
    '.view',
    h('.split.narrow', h('.pane', plot.element, classes, heads, fold, list), h('.pane', trace.element)),
  );
  const getList = newestOnly();
  // The list pauses once the user interacts with it, because 500 new traces a second would scroll
  // it away.
  let traces = [],
    asked,
    askedPeriod,
    turn = 0,
    next,
    chosen = linked,
    isChosenShown = false,
    hasCaughtUp,
    isLoaded = false,
    isHeld = Boolean(linked || linkedPage);
  list.setAttribute('role', 'listbox');
  list.setAttribute('aria-label', 'Traces');
  plot.element.hidden = true;
  fill(trace.element, empty('No trace to show'));

  async function refresh(status) {
    hasCaughtUp = status.has_caught_up;
    const overview = await get('/etg/groups', period());
    // A link names its trace, whether or not the list still begins with it.
    if (chosen && !isChosenShown) isChosenShown = await trace.show(chosen, linkedSpan);
    const ofGroup = overview.groups.find((it) => String(it.id) === group);
    const totals = { slow: status.slow_traces, sampled: status.sampled_traces, dropped: status.dropped_traces };
    const shown = group ? (ofGroup?.class ?? 'error') : (kind ?? 'kept');
    const what = shown === 'kept' ? (totals.sampled ? 'Kept' : 'Error') : CLASSES[shown];
    if (!isSearch) showPlot(overview.counts.length > 0 && { ...overview, counts: countsOf(shown, overview) }, ofGroup, what);
    const tab = ([key, words]) =>
      totals[key] !== 0 && h('a.button', { href: link('/traces', { q, any, class: key }), 'aria-current': key === shown }, words);
    refill(classes, !group && totals.sampled + totals.dropped > 0 && Object.entries(CLASSES).map(tab));
    const isStill = isLoaded && (isHeld || list.scrollTop > 0 || (traces.length > 0 && isUnderMouse(list)));
    if (!isStill) {
      asked = { q: q && withOffsets(q), group, class: listedClass, ...(any || !overview.counts.length ? {} : timeOf(overview)) };
      askedPeriod = overview;
      await Promise.all([load(linkedPage, []), !q && showFold()]);
      if (linkedPage) markRow(list, chosen, true);
      isLoaded = true;
    }
    await trace.update();
    if (isStill) await updateRows();
    refill(
      heads,
      h(
        'span.cut',
        `${count(traces.length)}${next ? '+' : ''} ${traces.length === 1 ? 'trace' : 'traces'}`,
        linkedPage ? ' from further back' : ', newest first',
        group && ` · ${ofGroup?.title.replace(' -> ', ' → ') ?? 'one group'}`,
      ),
      group && h('a', { href: link('/traces', { q, any }) }, 'All groups'),
      isStill && h('a', { href: link('/traces', { q, group, any, unfolded, class: kind }) }, 'Paused. Show the newest'),
    );
  }

  function showPlot(counts, ...more) {
    plot.element.hidden = !counts;
    if (counts) plot.show(counts, ...more);
  }

  /** A paused list keeps its rows and their order, but each goes on saying what its trace is now. */
  async function updateRows() {
    const rows = [...list.querySelectorAll('.row')];
    const isOnScreen = (element) => {
      const { top, bottom } = element.getBoundingClientRect();
      return bottom > 0 && top < innerHeight;
    };
    const others = rows.slice(0, OTHER_ROWS_UPDATED).map(() => rows[turn++ % rows.length]);
    const due = new Map([...rows.filter(isOnScreen), ...others].slice(0, ROWS_UPDATED_MAX).map((it) => [it.dataset.key, it]));
    if (!due.size) return;
    for (const fresh of await get('/etg/summaries', { ids: [...due.keys()].join() })) {
      const listed = traces.find((it) => it.id === fresh.id);
      if (listed) refill(due.get(fresh.id), [...traceRow(Object.assign(listed, fresh)).childNodes]);
    }
  }

  async function showFold() {
    const { traces: some } = await get('/etg/traces', { ...asked, over_limit: true, limit: 1 });
    const href = link('/traces', { group, any, class: kind, unfolded: isFolded ? 1 : null });
    refill(fold, some.length > 0 && h('a', { href }, `${isFolded ? 'Show also' : 'Hide'} the traces over the limit on exports`));
  }

  /** Lists the page that begins at the cursor `before`, after the `earlier` traces. */
  async function load(before, earlier) {
    let found;
    try {
      found = await getList('/etg/traces', { ...asked, before, over_limit: isFolded ? false : null });
    } catch (error) {
      if (error.status !== 400) throw error;
      return refill(
        list,
        empty('That search cannot be read', error.message, h('br'), 'Press ? for examples.'),
      );
    }
    if (!found) return;
    [traces, next] = [[...earlier, ...found.traces.map((it) => ({ ...it, page: before }))], found.next];
    if (isSearch) showPlot(traces.length > 0 && countMatches(traces, found.is_in_period && askedPeriod), null, nameOfMatches(traces.length, Boolean(next)));
    if (!traces.length && !next) {
      return refill(
        list,
        partlySearched(found),
        empty(
          !hasCaughtUp ? 'No match so far: the index is catching up' : found.partly_searched.length ? 'No match in the spans that were searched' : 'No trace matches',
          found.readings.length > 0 && [`Looked for ${found.readings.join(', and ')}.`, h('br')],
          (found.is_in_period || isOfOneClass || Boolean(group)) && h('a', { href: link('/traces', { q, any: 1 }) }, 'Search all that is stored'),
        ),
      );
    }
    const further = found.traces.length ? 'Look further back' : 'The search has paused. Look further back';
    const doubt = found.may_skip && h('p.callout.warn', 'The server has lost track of what has changed since this list was begun, so it may lack or repeat some.');
    const hadFocus = more.contains(document.activeElement);
    fill(list, traces.map(traceRow), doubt, partlySearched(found), next && fill(more, h('button', { onclick: loadMore }, further)));
    if (hadFocus) (more.isConnected ? more.querySelector('button') : list).focus({ preventScroll: true });
    // A search that reads each trace may need several requests to find the first.
    isHeld ||= !traces.length;
    if (!chosen && traces.length) {
      // The same search has another first match later.
      if ((q || group) && element.isConnected) remember({ trace: traces[0].id });
      await choose(traces[0].id, false);
    }
    markRow(list, chosen, false);
  }

  async function loadMore() {
    isHeld = true;
    if (!next) return;
    try {
      await load(next, traces);
    } catch (error) {
      more.querySelector('.callout')?.remove();
      more.prepend(h('p.callout.warn', `Older traces could not be loaded: ${error.message}. Try again.`));
    }
  }

  async function choose(id, reveal) {
    [chosen, isChosenShown] = [id, true];
    markRow(list, id, reveal);
    await trace.show(id);
  }

  function pick(id) {
    if (!id) return;
    isHeld = true;
    // The address names the trace's page too, as the first may not have it.
    remember({ trace: id, span: null, before: traces.find((it) => it.id === id)?.page });
    choose(id, true);
    if (id === traces.at(-1)?.id) loadMore();
  }

  onRowPicked(list, pick);
  const keys = {
    ...trace.keys,
    j: () => pick(stepRow(list, chosen, 1)),
    k: () => pick(stepRow(list, chosen, -1)),
    Enter: () => chosen && openAlone(chosen),
  };
  return { title: q ?? 'Traces', element, refresh, keys };
}
