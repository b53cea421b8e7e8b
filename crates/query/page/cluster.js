// The cluster view: what is delaying the output, the latency over time, and each stream and node.

import { get, link } from './api.js';
import { empty, figure, fill, h, refill } from './dom.js';
import { age, bytes, compact, count, plural } from './format.js';
import { createPlot } from './plot.js';

const NODES_MAX = 256;
const TONES = {
  live: 'good',
  serving: 'good',
  planning: 'info',
  silent: 'warn',
  behind: 'warn',
  held_back: 'warn',
  avoided: 'warn',
  excluded: 'warn',
  cut_off: 'bad',
  leaving: 'warn',
  unreadable: 'bad',
  unreachable: 'bad',
  accepting: 'good',
  current: 'good',
  log_full: 'bad',
  log_unavailable: 'bad',
  replies_lost: 'bad',
  absent: 'bad',
  failing: 'bad',
};

const state = (name) => h(`span.badge.${TONES[name] ?? ''}`, name.replace('_', ' '));
const seconds = (number) => (number < 10 ? `${number.toFixed(1)} s` : age(number));
const table = (heads, rows) =>
  h(
    'table',
    h(
      'tr',
      heads.map((head, at) => h(at < 2 ? 'th' : 'th.number', head)),
    ),
    rows,
  );
const cells = (...values) =>
  h(
    'tr',
    values.map((value, at) => h(at < 2 ? 'td' : 'td.number', value)),
  );

function headline({ cluster, tone }) {
  const { verdict, counts, oldest_error_seconds: oldest } = cluster;
  return [
    h(
      `p.verdict.${tone}`,
      h('i.dot'),
      verdict.condition.replace('_', ' ').replace(/^./, (first) => first.toUpperCase()),
    ),
    h('h1.sentence', verdict.sentence),
    h(
      'dl',
      figure('Oldest error waiting', oldest == null ? '—' : seconds(oldest)),
      figure('Spans read', compact(counts.spans)),
      figure('Traces output', compact(counts.traces)),
      figure('Still arriving', compact(counts.arriving)),
      figure('Possibly incomplete', compact(counts.possibly_incomplete)),
      figure('Late spans', compact(counts.late_spans)),
      figure('Malformed', compact(counts.malformed)),
    ),
  ];
}

/** The peers for which traces waited until their hold ran out. */
function unansweredPeers(peers) {
  return (
    peers.length > 0 &&
    table(
      ['Peer that sent no span', 'If it never does, add', 'Recent traces'],
      peers.map(({ peer, flag, traces, example }) =>
        cells(peer, h('code', flag), h('a', { href: link(`/trace/${example}`) }, count(traces))),
      ),
    )
  );
}

function receivers({ receivers }) {
  return (
    receivers.length > 0 &&
    table(
      ['Receiver', 'State', 'Requests refused', 'In fault', 'Up'],
      receivers.map((receiver) =>
        cells(
          `receiver ${receiver.id}`,
          state(receiver.state),
          count(receiver.refused_requests),
          seconds(receiver.fault_seconds),
          age(receiver.uptime_seconds),
        ),
      ),
    )
  );
}

function readers({ readers }) {
  return (
    readers.length > 0 &&
    table(
      ['Reader', 'State', 'Behind the store'],
      readers.map((reader) =>
        cells(`${reader.kind} ${reader.name}`, state(reader.state), seconds(reader.seconds_behind)),
      ),
    )
  );
}

function streams({ streams, unread_unit: unit }) {
  const unread = (amount) => (amount == null ? '—' : unit === 'bytes' ? bytes(amount) : count(amount));
  return table(
    ['Stream', 'State', 'Lag', 'Unread', 'Read to', 'Output to', 'Errors'],
    streams.map((stream) =>
      cells(
        stream.name,
        [state(stream.state), stream.state === 'silent' && ` for ${age(stream.silent_seconds)}`],
        ...(stream.state === 'unknown' ? ['—', '—'] : [seconds(stream.lag_seconds), unread(stream.unread)]),
        count(stream.position),
        count(stream.output_position),
        count(stream.errors),
      ),
    ),
  );
}

function nodes({ nodes }) {
  if (!nodes.length) return empty('No node is running');
  const isTroubled = (node) => ['warn', 'bad'].includes(TONES[node.state]);
  const shown = [...nodes.filter(isTroubled), ...nodes.filter((node) => !isTroubled(node))].slice(
    0,
    NODES_MAX,
  );
  const memory = (node) =>
    h(
      '.share',
      { style: { '--share': `${(100 * node.memory_bytes) / node.memory_budget_bytes}%` } },
      `${bytes(node.memory_bytes)} of ${bytes(node.memory_budget_bytes)}`,
    );
  const figures = (node) =>
    node.problem
      ? [h('span.quiet', node.problem), '', '', '']
      : [memory(node), bytes(node.memory_peak_bytes), seconds(node.cpu_seconds), age(node.uptime_seconds)];
  return [
    table(
      ['Node', 'State', 'Memory', 'Peak', 'CPU', 'Up'],
      shown.map((node) =>
        cells(
          [`${node.role} ${node.id} `, h('span.quiet', node.address)],
          state(node.state),
          ...figures(node),
        ),
      ),
    ),
    nodes.length > shown.length &&
      h('p.more', `${plural(nodes.length - shown.length, 'more node')}; etg status lists them all.`),
  ];
}

export function createCluster() {
  const [element, words, left, right] = ['.view', '.headline', '.pane.scrolls', '.pane.scrolls'].map((it) =>
    h(it),
  );
  let history = [];
  const measures = [
    ['Age of the oldest error not yet output', 'oldest_error_seconds', seconds, ' s'],
    ['Spans read per second', 'spans_per_second', compact],
    ['Traces output per second', 'traces_per_second', compact],
  ].map(([title, field, word, unit]) => ({
    title,
    field,
    plot: createPlot({ describe: (slot) => word(history[slot][field]), unit }),
  }));
  const plots = h(
    '.plots',
    measures.map(({ plot }) => plot.element),
  );

  async function refresh(status) {
    if (!status.cluster)
      return fill(
        element,
        empty('Waiting for the store', 'A cluster is found through its store, and that does not exist yet.'),
      );
    if (!words.isConnected) fill(element, h('.summary.alone', words), plots, h('.split.even', left, right));
    history = status.cluster.history;
    plots.hidden = !history.length;
    for (const { title, field, plot } of history.length ? measures : []) {
      plot.show({
        title,
        startSecond: history[0].time_millis / 1000,
        slotSeconds: 1,
        all: history.map((sample) => sample[field]),
      });
    }
    refill(words, headline(status));
    refill(right, nodes(status.cluster), readers(status.cluster));
    // The cluster must be shown also while the index cannot be read.
    const peers = await get('/etg/unanswered-peers').catch(() => []);
    refill(left, unansweredPeers(peers), receivers(status.cluster), streams(status.cluster));
  }
  return { title: 'Cluster', element, refresh, keys: {}, needsCluster: true };
}
