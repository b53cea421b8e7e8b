// What the failures view shows of one group: its name, what sets it apart, what it has hit, and why.

import { link } from './api.js';
import { h } from './dom.js';
import { age, count, percent, plural, tagWord } from './format.js';
import { tenantBadge } from './tenants.js';

const LINES = 3;

/**
 * @typedef {{id: number, service: string, operation: string, peer: string, cause: string, traces: number, failure_rate: FailureRate | null,
 *   surge: {traces: number} | null}} Group
 * @typedef {{start_second: number, end_second: number, traces: number, calls: number}} Share
 * @typedef {Share & {of: string, usual: Share | null, is_among_all_tenants: boolean}} FailureRate
 * @typedef {{traces: number, entry_count: number, entries: [[string, string], number][], messages: [string, number][]}} Detail
 * @typedef {{key: string, value: string, these: [number, number], others: [number, number]}} Difference
 * @typedef {{differences: Difference[], is_with_earlier: boolean, is_with_baseline: boolean, others: number,
 *   are_others_surging: boolean}} Comparison
 */

/** @param {{service: string, operation: string, peer?: string, cause?: string, tenant?: string}} group */
export const name = ({ service, operation, peer, cause, tenant }) => [
  tenantBadge(tenant),
  h('b', service),
  operation && [' ', h('span', operation)],
  peer && [h('span', ' → '), h('b', peer)],
  cause && [': ', h('em', cause)],
];

/** @param {Share} share */
export const shareOfCalls = ({ traces, calls }) => `${Number(((100 * traces) / calls).toPrecision(2))}%`;

/** @param {Group} group */
export function failureRate({ service, operation, failure_rate: rate }) {
  if (!rate) return [];
  const what = rate.of === 'operation' ? `calls of ${service} ${operation}` : `requests to ${service}`;
  const usual = rate.usual && `, and ${shareOfCalls(rate.usual)} before`;
  return [
    h('h3', 'Failure rate'),
    h('span', h('b', shareOfCalls(rate)), ` of ${count(rate.calls)} ${what}${rate.is_among_all_tenants ? ' of all tenants' : ''} in ${age(rate.end_second - rate.start_second)}`, usual),
  ];
}

/**
 * @param {Detail} detail
 * @param {Group} group
 */
export function facets(detail, group) {
  const isPart = detail.traces < (group.surge ?? group).traces;
  const among = isPart ? ` of the newest ${count(detail.traces)}` : group.surge ? ' of the incident' : '';
  /** @type {(words: unknown, hint: string, traces: number) => Element} */
  const line = (words, hint, traces) =>
    h(
      '.share',
      { style: { '--share': `${(100 * traces) / detail.traces}%` }, title: hint },
      h('span.words', words),
      h('span.number', percent(traces / detail.traces)),
    );
  /** @type {(title: string, lines: Element[]) => Element} */
  const list = (title, lines) => h('section', h('h3', title, h('span', `share${among}`)), lines.slice(0, LINES));
  return [
    list(
      'Reasons',
      detail.messages.map(([message, traces]) => line(message || 'None is given', message, traces)),
    ),
    list(
      `${plural(detail.entry_count, 'entry point')} hit`,
      detail.entries.map(([[service, operation], traces]) => line(name({ service, operation }), operation, traces)),
    ),
  ];
}

/**
 * @param {Comparison | Error | undefined} comparison It is missing until it has been fetched.
 * @param {{id?: number, service: string}} group It has no ID if it is a site of slow traces.
 */
export function differences(comparison, group) {
  const title = h('h3', 'What is different');
  if (!comparison) return [title, h('span.quiet', 'Comparing…')];
  if (comparison instanceof Error) return [title, h('span.quiet', `Unknown: ${comparison.message}`)];
  const { is_with_earlier: isEarlier, is_with_baseline: isHealthy } = comparison;
  const others = isEarlier ? 'earlier ones' : isHealthy ? 'healthy ones' : 'the others';
  const whom = isHealthy ? `${isEarlier ? 'earlier ' : ''}healthy trace` : `${isEarlier ? 'earlier' : 'other'} error trace`;
  /** @type {(key: string, value: string) => object} */
  const search = (key, value) =>
    group.id == null ? { class: 'slow', q: tagWord(key.replace(/^callee\./, ''), value) } : { group: group.id, q: `origin:${tagWord(key, value)}` };
  const chips = comparison.differences.map(({ key, value, these, others: [some, all] }) =>
    h(
      'a.difference',
      {
        href: link('/traces', search(key, value)),
        title: `${these[0]} of ${these[1]}, against ${some} of ${plural(all, whom)} that passed through ${group.service}`,
      },
      h('code', `${key}=${value}`),
      h('span', ` ${percent(these[0] / these[1])} of these, ${percent(some / all)} of ${others}`),
    ),
  );
  const none = comparison.are_others_surging
    ? `The other error traces through ${group.service} are in incidents of their own, so they make no fair comparison. `
    : `No other error trace has passed through ${group.service} to compare with. `;
  const nothing = comparison.others
    ? `Nothing that chance would not explain, against ${plural(comparison.others, whom)}.`
    : [none, h('code', '--keep-percent'), ' keeps healthy ones for that.'];
  return [title, chips.length ? chips : h('span.quiet', nothing)];
}
