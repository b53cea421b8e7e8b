//! A set of times, in nanoseconds.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Beyond so many intervals, the set is [trimmed](Intervals::trim) to half.
const COUNT_MAX: usize = 32 << 10;

/// From the start of each interval to its end. No two of them touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intervals(BTreeMap<i64, i64>);

impl Intervals {
    /// The interval that has `time` or ends at it, or else an empty one at that time.
    fn at(&self, time: i64) -> Range<i64> {
        let last = self.0.range(..=time).next_back().filter(|(_, end)| time <= **end);
        last.map_or(time..time, |(&start, &end)| start..end)
    }

    /// The first time `from` then on that is not in the set.
    pub fn first_free(&self, from: i64) -> i64 {
        self.at(from).end
    }

    /// Removes and returns the first interval that starts in `times`, or at their end.
    fn take_first_in(&mut self, times: &Range<i64>) -> Option<Range<i64>> {
        let start = *self.0.range(times.start..=times.end).next()?.0;
        Some(start..self.0.remove(&start)?)
    }

    /// Adds the first so many `nanos` that are free `from` this time on.
    pub fn occupy(&mut self, from: i64, nanos: i64) {
        let start = self.at(from).start;
        let mut joined = start..start.saturating_add(nanos);
        while let Some(met) = self.take_first_in(&joined) {
            joined.end = joined.end.saturating_add(met.end.saturating_sub(met.start));
        }
        self.insert(joined);
    }

    /// Adds `times`, and returns how many nanoseconds of them were free.
    pub fn cover(&mut self, times: Range<i64>) -> i64 {
        let first = self.at(times.start);
        if times.end <= first.end {
            return 0;
        }
        let (mut joined, mut known) = (first.start..times.end, 0);
        while let Some(met) = self.take_first_in(&joined) {
            (joined.end, known) = (joined.end.max(met.end), known + (met.end - met.start));
        }
        self.insert(joined.clone());
        joined.end - joined.start - known
    }

    fn insert(&mut self, interval: Range<i64>) {
        if !interval.is_empty() {
            self.0.insert(interval.start, interval.end);
        }
        if self.0.len() > COUNT_MAX {
            self.trim(COUNT_MAX / 2);
        }
    }

    /// Keeps only `count` intervals: half of them the newest, and the others the longest.
    pub fn trim(&mut self, count: usize) {
        if self.0.len() > count {
            let mut older = Vec::from_iter(std::mem::take(&mut self.0));
            self.0.extend(older.split_off(older.len() - count / 2));
            older.sort_by_key(|&(start, end)| (end.abs_diff(start), start));
            self.0.extend(older.into_iter().rev().take(count / 2));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_occupied_does_not_depend_on_the_order() {
        for order in [[0, 1, 2, 3], [3, 2, 1, 0], [1, 3, 0, 2]] {
            let mut set = Intervals::default();
            for (from, nanos) in order.map(|it| [(0, 12), (10, 5), (16, 2), (30, 1)][it]) {
                set.occupy(from, nanos);
            }
            assert_eq!(Vec::from_iter(set.0), [(0, 19), (30, 31)]);
        }
    }

    #[test]
    fn covering_counts_each_time_once() {
        let mut set = Intervals::default();
        assert_eq!([10..20, 12..15, 30..40, 5..35].map(|it| set.cover(it)), [10, 0, 10, 15]);
    }

    #[test]
    fn beyond_the_cap_the_longest_and_the_newest_stay() {
        let (mut set, last) = (Intervals::default(), 100 + 2 * COUNT_MAX as i64);
        set.occupy(0, 50);
        (100..=last).step_by(2).for_each(|from| set.occupy(from, 1));
        assert!(set.0.len() <= COUNT_MAX);
        assert_eq!([0, 100, last].map(|it| set.first_free(it)), [50, 100, last + 1]);
    }
}
