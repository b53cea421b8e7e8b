// The failures view: what is failing, where and when it began, and an example trace.

import { change, go, link, newestOnly, parameters, period, remember } from './api.js';
import { howToConnect } from './connect.js';
import { empty, figure, fill, h, markRow, onRowPicked, refill, row, stepRow } from './dom.js';
import { age, count, moment, percent, plural, rate } from './format.js';
import { createPlot, sparkline } from './plot.js';
import { createTrace } from './trace.js';

const EXAMPLES = 50;
const sum = (numbers) => numbers.reduce((all, one) => all + one, 0);
const name = (group) => [h('b', group.service), ' ', h('span', group.operation)];

/** The plot of an overview's counts. The traces view uses it too. */
export function createCountPlot() {
  let overview, chosen;
  const plot = createPlot({
    describe: (slot) => [
      plural(overview.counts[slot], 'trace'),
      chosen && `, ${count(chosen.counts[slot])} of this group`,
    ],
    onDrag: (start, end) => change({ seconds: end - start, end }),
  });
  function show(...shown) {
    [overview, chosen] = shown;
    const { counts, start_second: startSecond, slot_seconds: slotSeconds } = overview;
    const legend = chosen && [
      h(`i.key.${chosen.surge ? 'bad' : 'part'}`),
      chosen.service,
      h('i.key'),
      'all others',
    ];
    const title = `Error traces ${slotSeconds === 1 ? 'a second' : `in each ${age(slotSeconds)}`}`;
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

export function timeOf(overview) {
  return {
    start: overview.start_second,
    end: overview.start_second + overview.counts.length * overview.slot_seconds,
  };
}

function headline(overview) {
  const { groups, counts, slot_seconds: width, newest_ms: nowMs } = overview;
  const [top] = groups;
  const { start, end } = timeOf(overview);
  const time = (slot) => moment(1000 * (start + slot * width), nowMs);
  if (!top.surge) {
    return [
      h('p.verdict', h('i.dot'), 'No group is surging'),
      h(
        'h1',
        plural(sum(counts), 'error trace'),
        h('span', ` from ${plural(overview.group_count, 'origin')}`),
      ),
      h(
        'p.because',
        top.is_new ? 'New: ' : 'The most: ',
        top.service,
        ' ',
        top.operation,
        top.message && ` · latest: ${top.message}`,
      ),
      h(
        'dl',
        figure('Since', time(0)),
        figure('Rate', rate(sum(counts) / (end - start))),
        figure('Largest group', percent(Math.max(...groups.map((it) => it.traces)) / sum(counts))),
      ),
    ];
  }
  const { first_slot: first, last_slot: last, traces, usual, is_ongoing: isOngoing } = top.surge;
  const seconds = (last + 1 - first) * width;
  const others = groups.filter((group) => group.surge?.is_ongoing).length - 1;
  const isNow = isOngoing && !period().end && Date.now() - nowMs < 60_000;
  return [
    h(
      `p.verdict.${isOngoing ? 'bad' : 'warn'}`,
      h('i.dot'),
      isOngoing
        ? `${isNow ? 'Failing now' : 'Failing'}, since ${time(first)}`
        : `Failed from ${time(first)} to ${time(last + 1)}`,
      h('span', ` · for ${age(seconds)}`, others > 0 && ` · ${plural(others, 'more group')} surging`),
    ),
    h('h1', name(top)),
    h('p.because', top.message ? `Latest: ${top.message}` : 'The latest gives no reason.'),
    h(
      'dl',
      figure('Traces', count(traces)),
      figure('Rate', rate(traces / seconds)),
      figure('Usually', usual ? rate(usual / width) : 'none'),
      figure('Of all errors', percent(traces / sum(counts.slice(first, last + 1)))),
    ),
  ];
}

function groupRow(group, nowMs) {
  const badges = [
    group.surge && (group.surge.is_ongoing ? h('span.badge.bad', 'surging') : h('span.badge.warn', 'surged')),
    group.is_new && h('span.badge.info', 'new'),
  ];
  return row(
    group.surge ? '.surge' : '',
    group.id,
    h('.what', h('.line', h('span.cut', name(group)), badges), h('.cut.quiet', group.message ? `Latest: ${group.message}` : '—')),
    sparkline(group.counts),
    h('b.number', count(group.traces)),
    h('.number.quiet', h('div', moment(group.first_ms, nowMs)), h('div', moment(group.last_ms, nowMs))),
  );
}

function facets(detail, group) {
  const among = detail.traces < group.traces ? ` of the newest ${count(detail.traces)}` : '';
  const list = (title, lines) =>
    h(
      'section',
      h('h3', title, h('span', `share${among}`)),
      lines
        .slice(0, 4)
        .map(([words, traces]) =>
          h(
            '.share',
            { style: { '--share': `${(100 * traces) / detail.traces}%` } },
            h('span.cut', words),
            h('span.number', percent(traces / detail.traces)),
          ),
        ),
    );
  return [
    list(
      `${plural(detail.entry_count, 'entry point')} hit`,
      detail.entries.map(([[service, operation], traces]) => [name({ service, operation }), traces]),
    ),
    list(
      'Reasons',
      detail.messages.map(([message, traces]) => [message || '—', traces]),
    ),
  ];
}

export function createFailures() {
  const [words, list, shares, pager, total] = ['.headline', '.list.groups', '.facets', '.pager', 'span'].map(
    (it) => h(it),
  );
  const [plot, trace] = [createCountPlot(), createTrace({ extras: pager })];
  const heads = h(
    '.heads.groups',
    h('span', 'Where it began', total),
    h('span'),
    h('span.number', 'Traces'),
    h('span.number', 'First, last'),
  );
  const body = [
    h('.summary', words, plot.element),
    h('.split', h('.pane', heads, list), h('.pane', shares, trace.element)),
  ];
  const element = h('.view');
  const [getOverview, getDetail, getExamples] = [newestOnly(), newestOnly(), newestOnly()];
  let overview,
    group,
    examples = [],
    example = 0;
  list.setAttribute('role', 'listbox');
  list.setAttribute('aria-label', 'Groups of failures');

  async function refresh(status) {
    const fresh = await getOverview('/etg/groups', period());
    if (!fresh) return;
    overview = fresh;
    if (!overview.groups.length) return refill(element, nothing(status));
    if (!list.isConnected) fill(element, body);
    refill(words, headline(overview));
    fill(total, ` · ${count(overview.group_count)}`);
    // Do not reorder the rows while the pointer is over them.
    if (!list.matches(':hover') || !list.firstChild)
      fill(
        list,
        overview.groups.map((it) => groupRow(it, overview.newest_ms)),
      );
    await choose(false);
    await trace.update();
  }

  /** Until the user picks a group, keeps the current selection, or moves to a group that starts to surge. */
  async function choose(reveal) {
    const find = (id) => overview.groups.find((it) => String(it.id) === String(id));
    const [before, top] = [group, overview.groups[0]];
    group = find(parameters().group) ?? (top.surge ? top : (find(before?.id) ?? top));
    markRow(list, group.id, reveal);
    plot.show(overview, group);
    const chosen = group;
    const [detail] = await Promise.all([
      getDetail(`/etg/groups/${group.id}`, timeOf(overview)),
      before?.id !== group.id && loadExamples(),
    ]);
    if (detail) refill(shares, facets(detail, chosen));
  }

  async function loadExamples() {
    const found = await getExamples('/etg/traces', { group: group.id, limit: EXAMPLES, ...timeOf(overview) });
    if (!found) return;
    examples = found.traces.sort((a, b) => b.start_ms - a.start_ms);
    const usual = examples.map((it) => it.duration_us).sort((a, b) => a - b)[examples.length >> 1];
    // Prefer a first example that shows the failure passing through several services and fits on
    // the screen.
    await showExample(
      Math.max(
        0,
        examples.findIndex(
          (it) => it.errors > 2 && it.spans >= 8 && it.spans <= 16 && it.duration_us <= 10 * usual,
        ),
      ),
    );
  }

  async function showExample(number) {
    example = Math.max(0, Math.min(examples.length - 1, number));
    fill(
      pager,
      h(
        'button.square',
        { onclick: () => showExample(example - 1), title: 'Newer (p)', 'aria-label': 'Newer trace' },
        '‹',
      ),
      h(
        'button.square',
        { onclick: () => showExample(example + 1), title: 'Older (n)', 'aria-label': 'Older trace' },
        '›',
      ),
      h('a.button', { href: link('/traces', { group: group.id }) }, 'All of the group'),
    );
    if (examples.length) await trace.show(examples[example].id);
  }

  const pick = (id) => {
    if (id && overview.groups.length) {
      remember({ group: id });
      choose(true);
    }
  };
  onRowPicked(list, pick);
  const keys = {
    ...trace.keys,
    j: () => pick(stepRow(list, group?.id, 1)),
    k: () => pick(stepRow(list, group?.id, -1)),
    n: () => group && showExample(example + 1),
    p: () => group && showExample(example - 1),
    Enter: () => examples.length && go(link(`/trace/${examples[example].id}`)),
  };
  return { title: 'Failures', element, refresh, keys };
}

function nothing(status) {
  if (!status.has_caught_up) return empty('Catching up with the store', 'This page fills by itself.');
  if (!status.has_store)
    return empty(
      'Waiting for the store',
      'It does not exist yet. This page fills by itself once ',
      h('code', 'etg up'),
      ' has made it.',
    );
  if (!status.traces && status.otlp_endpoint) return howToConnect(status.otlp_endpoint, status.cluster?.counts);
  if (!status.traces)
    return empty(
      'No error traces yet',
      'They appear here within seconds. ',
      h('a', { href: '/cluster' }, 'How is the cluster doing?'),
    );
  return empty('No error traces in this period', h('a', { href: '/' }, 'Go to the newest'));
}
