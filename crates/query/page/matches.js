// The plot above a search. The index has counts only of groups, so this counts the matches that are listed.

import { count } from './format.js';

/** @typedef {{counts: number[], start_second: number, slot_seconds: number}} Counts */

const SLOTS_MAX = 180;
const DAY_SECONDS = 86_400;
const SLOT_SECONDS = [1, 10, 60, 600, 3600];

/**
 * Empty slots that cover these `seconds`.
 * @param {number[]} seconds
 * @returns {Counts}
 */
function slotsAround(seconds) {
  const [first, last] = [Math.min(...seconds), Math.max(...seconds)];
  const least = (last - first) / SLOTS_MAX;
  const width = SLOT_SECONDS.find((it) => it >= least) ?? DAY_SECONDS * Math.ceil(least / DAY_SECONDS);
  const start = width * Math.floor(first / width);
  return { counts: Array(Math.floor((last - start) / width) + 1).fill(0), start_second: start, slot_seconds: width };
}

/**
 * The counts of some `traces`, in the slots of the `period` if they all lie within it.
 * @param {{failed_ms: number}[]} traces There is at least one.
 * @param {Counts | false} period It is false if the search is not confined to one.
 * @returns {Counts}
 */
export function countMatches(traces, period) {
  const seconds = traces.map((it) => Math.floor(it.failed_ms / 1000));
  /** @param {Counts} within */
  const slotsIn = (within) => seconds.map((second) => Math.floor((second - within.start_second) / within.slot_seconds));
  const frame = period && slotsIn(period).every((slot) => slot in period.counts) ? period : slotsAround(seconds);
  const counts = frame.counts.map(() => 0);
  for (const slot of slotsIn(frame)) counts[slot]++;
  return { ...frame, counts };
}

/**
 * Which traces such a plot counts.
 * @param {number} listed
 * @param {boolean} hasMore
 */
export const nameOfMatches = (listed, hasMore) => (hasMore ? `The newest ${count(listed)} matching` : 'Matching');
