// The view of slow traces: where they lose their time, and an example with its critical path.

import { link, newestOnly, parameters, period, remember, subject } from './api.js';
import { empty, figure, fill, h, isUnderMouse, markRow, onRowPicked, refill, row, stepRow } from './dom.js';
import { createCountPlot, createServicesBox, isLaterIncident } from './failures.js';
import { age, count, duration, moment, percent, plural, rate } from './format.js';
import { differences, name } from './group.js';
import { createTrace, openAlone } from './trace.js';

/**
 * @typedef {{service: string, operation: string, peer: string, key: string, traces: number, own_us: number, usual_us: number,
 *   examples: {id: string, span: string}[], comparison: import('./group.js').Comparison | null, surge: Surge | null}} Site
 * @typedef {{traces: number, usual_traces: number, has_baseline: boolean, sites: Site[]}} Slowness
 * @typedef {{start_second: number, end_second: number, traces: number, usual_rate: number, is_ongoing: boolean}} Surge
 * @typedef {{traces: number, counts: number[], surge: Surge | null}} SlowTraces
 */

/** Finding the sites reads some hundred traces, so it is repeated less often than the rest. */
const SITES_INTERVAL_MS = 5000;

/** @param {Site} site */
const nameOf = (site) => name({ ...site, cause: '' });

/** @type {(site: Site, slowness: Slowness) => string} */
function times(site, slowness) {
  const usual = site.usual_us ? `, and usually ${duration(site.usual_us)}` : slowness.has_baseline ? ', and usual traces lack it' : '';
  return `${duration(site.own_us)} of its own${usual}`;
}

/** @type {(slow: SlowTraces, slowness: Slowness, top: Site) => unknown[]} */
function headline({ traces, surge: ofAll }, slowness, top) {
  const surge = top.surge ?? ofAll;
  const [since, until] = [surge?.start_second ?? 0, surge?.end_second ?? 0];
  const when = surge?.is_ongoing ? `Slow${period().end ? ' then,' : ''} since ${moment(1000 * since)}` : `Slow from ${moment(1000 * since)} to ${moment(1000 * until, 1000 * since)}`;
  return [
    surge ? h('p.verdict.warn', h('i.dot'), when, h('span', ` · for ${age(until - since)}`)) : h('p.verdict', h('i.dot'), 'No more traces are slow than usual'),
    h('h1', nameOf(top)),
    h('p.because', `It takes ${times(top, slowness)}.`, !slowness.has_baseline && !top.usual_us && [' ', h('code', '--keep-percent 1'), ' would show what is usual.']),
    h(
      'dl',
      figure('Slow traces', count(surge?.traces ?? traces)),
      surge && [figure('Rate', rate(surge.traces / (until - since))), figure('Usually', surge.usual_rate ? rate(surge.usual_rate) : 'none')],
      top.traces > 0 && figure('Slowest here', percent(top.traces / slowness.traces)),
    ),
  ];
}

/** @type {(site: Site, slowness: Slowness) => Element} */
const siteRow = (site, slowness) =>
  row(
    '',
    site.key,
    h(
      '.what',
      h('.line', h('span.words', nameOf(site))),
      h('.line', site.surge && h('span.badge.warn', site.surge.is_ongoing ? 'surging' : 'surged'), h('.cut.quiet', times(site, slowness))),
    ),
    h('.number', h('b', percent(site.traces / slowness.traces))),
  );

/** @param {{slow_traces: number}} status */
function nothing(status) {
  const { services } = parameters();
  if (!status.slow_traces)
    return empty('No slow traces', 'They are kept by ', h('code', 'etg reconfigure --keep-slower-than 2s'), ', or by a latency policy.');
  if (services)
    return [createServicesBox(), empty(`No trace was slow in ${services}`, h('a', { href: link('/slow', { services: null }) }, 'Show all services'))];
  return empty('No slow traces in this period', h('a', { href: link('/traces', { class: 'slow', any: 1 }) }, 'List all that are stored'));
}

export function createSlow() {
  const [element, words, heads, list, apart, pager] = ['.view', '.headline', '.heads', '.list.sites', '.apart', '.pager'].map((it) => h(it));
  const [getOverview, getSlowness] = [newestOnly(), newestOnly()];
  /** @type {Slowness} */
  let slowness = { traces: 0, usual_traces: 0, has_baseline: false, sites: [] };
  /** @type {SlowTraces} */
  let slow = { traces: 0, counts: [], surge: null };
  /** @type {Site | undefined} */
  let site;
  /** @type {Site['examples']} */
  let examples = [];
  let [foundAt, example] = [-Infinity, ''];
  /** @type {(trace: string, span?: string) => void} */
  const pin = (trace, span) => remember({ site: site?.key, trace, span });
  const [plot, trace] = [createCountPlot(), createTrace({ extras: pager, onSpan: pin })];
  const body = [h('.summary', words, plot.element), h('.split', h('.pane', createServicesBox(), heads, list), h('.pane', apart, trace.element))];
  list.setAttribute('role', 'listbox');
  list.setAttribute('aria-label', 'Where slow traces lose their time');
  fill(
    pager,
    h('button.square', { onclick: () => stepExample(-1), title: 'Newer (p)', 'aria-label': 'Newer trace' }, '‹'),
    h('button.square', { onclick: () => stepExample(1), title: 'Older (n)', 'aria-label': 'Older trace' }, '›'),
    h('a.button', { href: link('/traces', { class: 'slow' }) }, 'All slow traces'),
  );

  /** @param {{slow_traces: number}} status */
  async function refresh(status) {
    const overview = await getOverview('/etg/groups', subject());
    if (!overview) return;
    if (overview.slow && performance.now() - foundAt > SITES_INTERVAL_MS) {
      slowness = (await getSlowness('/etg/slow', { ...subject(), services: parameters().services })) ?? slowness;
      foundAt = performance.now();
    }
    if (!element.isConnected) return;
    if (!overview.slow || !slowness.sites.length) return refill(element, nothing(status));
    if (!list.isConnected) fill(element, body);
    slow = overview.slow;
    plot.show({ ...overview, counts: overview.slow.counts }, undefined, 'Slow');
    refill(heads, h('span', 'Where the time is lost'), h('span', `Of the newest ${plural(slowness.traces, 'slow trace')}`));
    if (!isUnderMouse(list) || !list.firstChild) fill(list, slowness.sites.map((it) => siteRow(it, slowness)));
    await choose(false);
    await trace.update();
  }

  /** @param {boolean} reveal */
  async function choose(reveal) {
    const before = site;
    site = slowness.sites.find((it) => it.key === parameters().site) ?? slowness.sites[0];
    if (before?.key === site.key && isLaterIncident(site.surge, before.surge)) remember({ trace: null, span: null });
    const asked = parameters();
    const isGone = asked.site && asked.site !== site.key;
    const gone = isGone && h('p.callout.warn', 'The newest slow traces no longer lose their time at the operation in this address.');
    refill(words, gone, trace.outside(site.surge), headline(slow, slowness, site.surge ? site : slowness.sites[0]));
    markRow(list, site.key, reveal);
    apart.hidden = !site.comparison;
    if (site.comparison) refill(apart, differences(site.comparison, site));
    if (before?.key === site.key && before.surge?.start_second === site.surge?.start_second && trace.isShown()) return;
    [examples, example] = [site.examples, asked.trace ?? site.examples[0].id];
    await trace.show(example, asked.span, examples.find((it) => it.id === example)?.span);
  }

  /** @param {number} step */
  function stepExample(step) {
    const next = examples[examples.findIndex((it) => it.id === example) + step];
    if (!next) return;
    example = next.id;
    pin(next.id, next.span);
    trace.show(next.id, next.span, next.span);
  }

  /** @param {string | undefined} key */
  function pick(key) {
    if (!key) return;
    remember({ site: key, trace: null, span: null });
    choose(true);
  }

  onRowPicked(list, pick);
  const keys = {
    ...trace.keys,
    j: () => pick(stepRow(list, site?.key, 1)),
    k: () => pick(stepRow(list, site?.key, -1)),
    n: () => stepExample(1),
    p: () => stepExample(-1),
    Enter: () => example && openAlone(example),
  };
  return { title: 'Slow', element, refresh, keys };
}
