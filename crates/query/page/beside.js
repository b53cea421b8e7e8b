// A healthy trace beside one that has failed or was slow.

import { get, link } from './api.js';
import { h } from './dom.js';
import { count, duration, moment, percent } from './format.js';

/**
 * @typedef {{duration_us: number, own_us: number, tags: [string, string][], context: [string, string][]}} Span
 * @typedef {{id: string, start_ms: number, duration_us: number, spans: Span[]}} Trace
 * @typedef {{id: string, likeness: number, counterparts: (number | null)[], missing: number[], trace: Trace}} Healthy
 */

/** Further ones are only counted. */
const DIFFERENCES_MAX = 500;

/**
 * The healthy trace that is most like that with `id`, or a sentence on why there is none.
 * @param {string} id
 * @returns {Promise<Healthy | string>}
 */
export async function fetchHealthy(id) {
  try {
    const pairing = await get(`/etg/traces/${id}/healthy`);
    if (pairing) return { ...pairing, trace: await get(`/etg/traces/${pairing.id}`) };
    const status = await get('/etg/status');
    const keepsSome = status.sampled_traces > status.slow_traces;
    return `No healthy trace of this kind has been kept. ${keepsSome ? 'A higher `--keep-percent` keeps more.' : '`etg reconfigure --keep-percent 1` keeps some.'}`;
  } catch (error) {
    return `A healthy trace cannot be shown: ${error instanceof Error ? error.message : error}.`;
  }
}

/** @param {Healthy} healthy */
export const caption = ({ id, likeness, trace }) =>
  h(
    '.facts.caption',
    h('b.good', 'A healthy one'),
    h('a', { href: link(`/trace/${id}`) }, h('code', id)),
    [moment(trace.start_ms), duration(trace.duration_us), `${percent(likeness)} of the spans in common`].map((fact) => h('span', fact)),
  );

/**
 * How a span differs from the same one in the healthy trace.
 * @param {Span} span
 * @param {Span} healthy
 */
export function contrast(span, healthy) {
  const [here, there] = [span, healthy].map((it) => new Map([...it.tags, ...it.context]));
  const keys = [...new Set([...here.keys(), ...there.keys()])].filter((key) => here.get(key) !== there.get(key));
  const lines = [
    ['Duration', duration(span.duration_us), duration(healthy.duration_us)],
    ['Own time', duration(span.own_us), duration(healthy.own_us)],
    ...keys.slice(0, DIFFERENCES_MAX).map((key) => [key, here.get(key) ?? '—', there.get(key) ?? '—']),
  ];
  return h(
    'table.contrast',
    h('tr', h('th', 'What differs'), h('th', 'Here'), h('th', 'In the healthy one')),
    lines.map((cells) => h('tr', cells.map((cell) => h('td', cell)))),
    keys.length > DIFFERENCES_MAX && h('tr', h('td', { colspan: 3 }, `${count(keys.length - DIFFERENCES_MAX)} more differ. The downloads have them.`)),
  );
}
