// The failures view: what is failing, where and when it began, and an example trace.

import { change, changePeriod, link, newestOnly, parameters, period, remember, ROOT, subject } from './api.js';
import { howToConnect } from './connect.js';
import { empty, figure, fill, h, isUnderMouse, markRow, onRowPicked, refill, row, stepRow } from './dom.js';
import { age, count, gist, moment, percent, plural, rate } from './format.js';
import { differences, facets, failureRate, name, shareOfCalls } from './group.js';
import { createPlot, sparkline } from './plot.js';
import { createTrace, openAlone } from './trace.js';

const EXAMPLES = 50;
const SPARE_EXAMPLES = 8;
/** A surge needs so much time before it, as in the crate `diagnosis`. */
const CALM_SECONDS_MIN = 10;
const USUAL_UNKNOWN = 'It has failed since the oldest trace, so its usual rate is unknown.';
const sum = (numbers) => numbers.reduce((all, one) => all + one, 0);
/** A comparison reads some hundred traces, so it is repeated less often than the rest. */
const COMPARISON_INTERVAL_MS = 5000;

/** The groups that are muted here. A link's own list comes before this browser's. */
const muted = () => (parameters().mute ?? localStorage.muted ?? '').split(',').filter(Boolean);

/** The plot of an overview's counts. The traces view uses it too. */
export function createCountPlot() {
  let overview, chosen;
  const plot = createPlot({
    describe: (slot) => [
      plural(overview.counts[slot], 'trace'),
      chosen && `, ${count(chosen.counts[slot])} of this group`,
    ],
    onDrag: (start, end) => changePeriod(end - start, end),
  });
  function show(...shown) {
    [overview, chosen] = shown;
    const what = shown[2] ?? 'Error';
    const { counts, start_second: startSecond, slot_seconds: slotSeconds } = overview;
    const legend = chosen && [
      h(`i.key.${chosen.surge ? 'bad' : 'part'}`),
      'this group',
      h('i.key'),
      'other groups',
    ];
    const title = `${what} traces ${slotSeconds === 1 ? 'a second' : `in each ${age(slotSeconds)}`}`;
    plot.show({
      title,
      legend,
      startSecond,
      slotSeconds,
      all: counts,
      part: chosen?.counts,
      tone: chosen?.surge && 'bad',
    });
  }
  return { element: plot.element, show };
}

export const timeOf = (overview) => overview.period;

/** The time that the panels of a group describe: that of its incident, or else the period. */
const timeOfGroup = ({ surge }, overview) => (surge ? { start: surge.start_second, end: surge.end_second } : timeOf(overview));

const subjectOf = (group) => `${group?.id} ${group?.surge?.start_second}`;

/** Whether `surge` is another incident than the one `before`. A trace that was picked from that is no example of it. */
export const isLaterIncident = (surge, before) => Boolean(surge && before) && surge.start_second >= before.end_second;

/** Whether the period is cut short by the start of the store, and `group` has no calm after that to surge from. */
function hasAlwaysFailed(group, overview) {
  const { start, end } = timeOf(overview);
  const isEarly = (ms) => ms / 1000 < start + Math.max(CALM_SECONDS_MIN, overview.slot_seconds);
  return end - start < period().seconds && isEarly(group.first_ms) && !isEarly(group.last_ms);
}

/** It is about the incident of the `chosen` group, or else about the first group. */
function headline(overview, chosen) {
  const { groups, counts, newest_ms: nowMs } = overview;
  const top = chosen.surge && !chosen.is_muted ? chosen : groups[0];
  const { start, end } = timeOf(overview);
  const time = (second) => moment(1000 * second);
  if (!top.surge || top.is_muted) {
    const surged = groups.filter((group) => group.surge && !group.is_muted).length;
    const largest = groups.reduce((a, b) => (b.traces > a.traces ? b : a));
    const unheeded = groups.filter((group) => group.surge?.is_ongoing && group.is_muted).length;
    const verdict = ['No group is surging', unheeded > 0 && `, except for ${plural(unheeded, 'muted group')}`];
    return [
      h('p.verdict', h('i.dot'), verdict, h('span', surged > 0 && ` · ${count(surged)} surged earlier`), slowSurge(overview.slow)),
      h('h1', plural(sum(counts), 'error trace'), h('span', ` in ${plural(overview.group_count, 'group')}`)),
      !top.is_muted && h('p.because', 'The most: ', name(top), top.message && ` · latest: ${gist(top.message, 70)}`),
      !top.is_muted && hasAlwaysFailed(top, overview) && h('p.because', USUAL_UNKNOWN),
      h(
        'dl',
        figure('Since', time(start)),
        figure('Rate', rate(sum(counts) / (end - start))),
        figure('Largest group', percent(largest.traces / sum(counts))),
      ),
    ];
  }
  const { start_second: since, end_second: until, traces, usual_rate: usual, is_ongoing: isOngoing, share_of_errors: share } = top.surge;
  const others = groups.filter((group) => group !== top && group.surge?.is_ongoing && !group.is_muted).length;
  const when = period().end ? ' then' : Date.now() - nowMs < 60_000 ? ' now' : '';
  return [
    h(
      `p.verdict.${isOngoing ? 'bad' : 'warn'}`,
      h('i.dot'),
      isOngoing ? `Failing${when}, since ${time(since)}` : `Failed from ${time(since)} to ${moment(1000 * until, 1000 * since)}`,
      h('span', ` · for ${age(until - since)}`, others > 0 && ` · ${plural(others, 'more group')} surging`),
      slowSurge(overview.slow),
    ),
    h('h1', name(top)),
    h('p.because', { title: top.message }, top.message ? `Latest: ${gist(top.message, 110)}` : 'The latest gives no reason.'),
    top.surge.is_usual_unknown && h('p.because', USUAL_UNKNOWN),
    h(
      'dl',
      figure('Traces', count(top.surge.traces_in_period)),
      top.surge.traces_in_period < traces && figure('Whole incident', count(traces)),
      figure('Rate', rate(traces / (until - since))),
      !top.surge.is_usual_unknown && figure('Usually', usual ? rate(usual) : 'none'),
      share != null && figure('Of all errors', percent(share)),
    ),
  ];
}

function groupRow(group, nowMs) {
  const badges = group.is_muted
    ? h('span.badge.policy', group.dropped_by ? `dropped by ${group.dropped_by}` : 'muted')
    : [
        group.surge && (group.surge.is_ongoing ? h('span.badge.bad', 'surging') : h('span.badge.warn', 'surged')),
        group.is_new && h('span.badge.info', 'new'),
      ];
  const time = (ms) => h('div', moment(ms, nowMs));
  return row(
    group.is_muted ? '.muted' : group.surge ? '.surge' : '',
    group.id,
    h(
      '.what',
      h('.line', h('span.words', name(group))),
      h('.line', badges, h('.cut.quiet', { title: group.message }, group.message && gist(group.message, 48))),
    ),
    sparkline(group.counts),
    h(
      '.number',
      h('b', count(group.traces)),
      group.failure_rate && h('.quiet', { title: 'Of all calls' }, shareOfCalls(group.failure_rate)),
    ),
    h('.number.quiet', time(group.first_ms), time(group.last_ms)),
  );
}

const without = (dropped, overview) => ({
  ...overview,
  groups: overview.groups.filter((it) => !dropped.includes(it)),
  group_count: overview.group_count - dropped.length,
});

const withCountsOf = (dropped, overview) => ({
  ...overview,
  counts: overview.counts.map((traces, slot) => traces + sum(dropped.map((it) => it.counts[slot]))),
});

/** The groups that a policy drops are behind this line. */
function foldOf(dropped, isUnfolded) {
  const words = `${isUnfolded ? 'Hide' : 'Show'} ${plural(sum(dropped.map((it) => it.traces)), 'error trace')} that policies drop`;
  return dropped.length > 0 && h('p.more.fold', h('a', { href: link('/', { dropped: isUnfolded ? null : 1 }) }, words));
}

/** Someone who finds no failure should not miss that requests are slow. */
const slowSurge = (slow) =>
  slow?.surge?.is_ongoing && !slow.is_muted && h('span', ' · ', h('a.warn', { href: link('/slow') }, 'Slow traces are surging'));

export function createServicesBox() {
  const box = h('input', {
    placeholder: 'Only these services: pay*, cart',
    'aria-label': 'Only these services',
    value: parameters().services,
    onkeydown: (event) => event.key === 'Enter' && change({ services: box.value.trim(), group: null, incident: null }),
  });
  return h('.services', box);
}

export function createFailures() {
  const [words, list, shares, apart, pager, total] = ['.headline', '.list.groups', '.facets', '.apart', '.pager', 'span'].map(
    (it) => h(it),
  );
  const ofCalls = h('.apart.rate');
  const pin = (trace, span) => remember({ group: group.id, trace, span });
  const [plot, trace] = [createCountPlot(), createTrace({ extras: pager, onSpan: pin })];
  const heads = h(
    '.heads.groups',
    h('span', 'Where it began', total),
    h('span'),
    h('span.number', 'Traces'),
    h('span.number', 'First, last'),
  );
  const body = [
    h('.summary', words, plot.element),
    h('.split', h('.pane', createServicesBox(), heads, list), h('.pane', apart, ofCalls, shares, trace.element)),
  ];
  const element = h('.view');
  const [getOverview, getDetail, getExamples, getComparison] = Array.from({ length: 4 }, newestOnly);
  let overview,
    group,
    examples = [],
    example,
    // The group and the incident whose examples have been loaded.
    examplesOf,
    comparedAt;
  list.setAttribute('role', 'listbox');
  list.setAttribute('aria-label', 'Groups of failures');

  async function refresh(status) {
    const { services } = parameters();
    const fresh = await getOverview('/etg/groups', { ...subject(), services, mute: muted().join() });
    if (!fresh || !element.isConnected) return;
    const dropped = fresh.groups.filter((it) => it.class === 'dropped');
    const isUnfolded = Boolean(parameters().dropped) || dropped.some((it) => String(it.id) === parameters().group);
    overview = isUnfolded ? withCountsOf(dropped, fresh) : without(dropped, fresh);
    if (!overview.groups.length) return refill(element, nothing(status, fresh.slow), foldOf(dropped, isUnfolded));
    if (!list.isConnected) fill(element, body);
    const later = overview.later_traces > 0 && ` · without ${plural(overview.later_traces, 'trace')} over two hours ahead`;
    fill(total, ` · ${count(overview.group_count)}`, later);
    // Do not reorder the rows while the pointer is over them.
    if (!isUnderMouse(list) || !list.firstChild) fill(list, overview.groups.map((it) => groupRow(it, overview.newest_ms)), foldOf(dropped, isUnfolded));
    await choose(false);
    await trace.update();
  }

  /** Until the user picks a group, keeps the current selection, or moves to a group that starts to surge. */
  async function choose(reveal) {
    const find = (id) => overview.groups.find((it) => String(it.id) === String(id));
    const [before, top, asked] = [group, overview.groups[0], parameters()];
    const chosen = (group = find(asked.group) ?? (top.surge ? top : (find(before?.id) ?? top)));
    const isOther = subjectOf(before) !== subjectOf(group);
    if (before?.id === group.id && isLaterIncident(group.surge, before.surge)) remember({ trace: null, span: null });
    refill(words, headline(overview, group));
    markRow(list, group.id, reveal);
    plot.show(overview, group);
    refill(ofCalls, failureRate(group));
    if (isOther || performance.now() - comparedAt > COMPARISON_INTERVAL_MS) compare(isOther);
    // A link may name a group that has since left the period. Its trace is still the one to show.
    const isMissing = asked.group && !find(asked.group);
    const missing = isMissing && h('p.callout.warn', 'The group in this address has no traces in this period.');
    // An example that the user has not picked must be one of what the headline speaks of.
    const time = timeOfGroup(group, overview);
    const sinceMs = 1000 * (group.traces ? Math.max(timeOf(overview).start, time.start) : time.start);
    const isStale = !parameters().trace && (!trace.isShown() || examples.find((it) => it.id === example)?.failed_ms < sinceMs);
    const [detail] = await Promise.all([
      getDetail(`/etg/groups/${group.id}`, time),
      (examplesOf !== subjectOf(group) || isStale) && loadExamples(sinceMs),
    ]);
    if (detail) refill(shares, missing, trace.outside(chosen.surge), facets(detail, chosen));
    showTools();
  }

  async function compare(isOther) {
    const chosen = group;
    comparedAt = Infinity;
    if (isOther) refill(apart, differences(undefined, chosen));
    const comparison = await getComparison(`/etg/groups/${chosen.id}/differences`, String(chosen.id) === parameters().group ? subject() : period()).catch((error) => error);
    comparedAt = performance.now();
    if (comparison) refill(apart, differences(comparison, chosen));
  }

  async function loadExamples(sinceMs) {
    const [end, subject] = [timeOfGroup(group, overview).end, subjectOf(group)];
    const found = await getExamples('/etg/traces', { group: group.id, limit: EXAMPLES, start: sinceMs / 1000, end });
    if (!found || !element.isConnected) return;
    [examples, examplesOf] = [found.traces, subject];
    const usual = examples.map((it) => it.duration_us).sort((a, b) => a - b)[examples.length >> 1];
    // Prefer a first example that shows the failure passing through several services and fits on
    // the screen.
    const telling = examples.find((it) => it.errors > 2 && it.spans >= 8 && it.spans <= 16 && it.duration_us <= 10 * usual);
    example = parameters().trace ?? (telling ?? examples[0])?.id;
    // While the store is down, only some traces can be opened.
    const spares = parameters().trace ? [] : examples.slice(0, SPARE_EXAMPLES).map((it) => it.id);
    while (example && !(await trace.show(example, parameters().span)) && spares.length && examples === found.traces) example = spares.shift();
  }

  function stepExample(step) {
    const at = examples.findIndex((it) => it.id === example) + step;
    if (!examples.length) return;
    example = examples[Math.max(0, Math.min(examples.length - 1, at))].id;
    pin(example, null);
    trace.show(example);
  }

  function toggleMute() {
    const others = muted().filter((id) => id !== String(group.id));
    localStorage.muted = (others.length < muted().length ? others : [...others, group.id]).join();
    change({ mute: localStorage.muted, group: null, incident: null });
  }

  function showTools() {
    const isMutedHere = muted().includes(String(group.id));
    const step = (step, title, label, sign) =>
      h('button.square', { onclick: () => stepExample(step), title, 'aria-label': label }, sign);
    refill(
      pager,
      step(-1, 'Newer (p)', 'Newer trace', '‹'),
      step(1, 'Older (n)', 'Older trace', '›'),
      h('a.button', { href: link('/traces', { group: group.id }) }, 'All of the group'),
      (isMutedHere || !group.is_muted) &&
        h(
          'button',
          { onclick: toggleMute, title: `In this browser (m). For everyone: etg query --mute ${group.id}` },
          isMutedHere ? 'Unmute' : 'Mute',
        ),
    );
  }

  const pick = (id) => {
    if (id && overview.groups.length) {
      const { group: named, incident } = parameters();
      remember({ group: id, incident: String(id) === named ? incident : null, trace: null, span: null });
      choose(true);
    }
  };
  onRowPicked(list, pick);
  const keys = {
    ...trace.keys,
    j: () => pick(stepRow(list, group?.id, 1)),
    k: () => pick(stepRow(list, group?.id, -1)),
    n: () => stepExample(1),
    p: () => stepExample(-1),
    m: () => group && toggleMute(),
    Enter: () => example && openAlone(example),
  };
  return { title: 'Failures', element, refresh, keys };
}

function nothing(status, slow) {
  if (!status.has_caught_up) return empty('Catching up with the store', 'This page fills by itself.');
  if (!status.has_store)
    return empty(
      'Waiting for the store',
      'It does not exist yet. This page fills by itself once ',
      h('code', 'etg up'),
      ' has made it.',
    );
  const { services, tenant } = parameters();
  if (tenant && !services && !slow)
    return empty(`No error traces of ${tenant} in this period`, h('a', { href: link('/', { tenant: null }) }, 'Show all tenants'));
  if (services && status.traces)
    return [createServicesBox(), empty(`No error traces of ${services} in this period`, h('a', { href: link('/', { services: null }) }, 'Show all services'))];
  if (slow) return empty('No error traces in this period', h('a', { href: link('/slow') }, `See ${plural(slow.traces, 'slow trace')}`));
  if (!status.traces && !status.sampled_traces && status.otlp_endpoint) return howToConnect(status.otlp_endpoint, status.cluster?.counts);
  if (!status.traces)
    return empty(
      'No error traces yet',
      'They appear here within seconds. ',
      h('a', { href: link('/cluster') }, 'How is the cluster doing?'),
    );
  return empty('No error traces in this period', h('a', { href: `${ROOT}/` }, 'Go to the newest'));
}
