//! How many requests there were, healthy ones included. That turns a group's count into a failure rate.
//!
//! Span metrics are totals that only grow, and the store has just the latest. So they are sampled, and the requests between
//! two times are the difference. Samples are thinned as they age, so that about 250 cover a month.

use std::collections::BTreeMap;
use std::ops::Range;

use etg_trace::without_ids;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Group;
use crate::text::truncated;

/// Two samples are at most this fraction of their age apart, unless none was taken between them.
const AGE_PER_GAP: i64 = 12;
const AGE_SECONDS_MAX: i64 = 32 * 86_400;
const COUNTERS_MAX: usize = 5_000;
/// A time between two samples is interpolated only if they are at most so far apart, or no further than the asked interval is long.
const GAP_SECONDS_MAX: i64 = 30;

/// What a group's failures are a share of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Base {
    /// The spans with its service and its operation.
    Operation,
    /// The requests and messages that its service has taken, if the group has no operation.
    Service,
}

impl Base {
    /// That of `group`.
    pub fn of(group: &Group) -> Self {
        if group.operation.is_empty() { Self::Service } else { Self::Operation }
    }
}

/// One series of the span metrics.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Calls<'a> {
    pub service: &'a str,
    pub operation: &'a str,
    /// Whether they are a server's or a consumer's.
    pub are_requests: bool,
    pub total: u64,
}

/// Samples of the span metrics. It is stored, so new fields need defaults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// The place of each counter in the samples, by a hash of its names. An older sample lacks the newer counters.
    counters: BTreeMap<u64, usize>,
    /// Each with its second since the Unix epoch, oldest first.
    samples: Vec<(i64, Vec<u64>)>,
}

fn counter(service: &str, operation: Option<&str>) -> u64 {
    let of_service = xxh3_64(truncated(service).as_bytes());
    operation.map_or(of_service, |it| xxh3_64_with_seed(it.as_bytes(), of_service))
}

impl Traffic {
    /// From its first sample to its last.
    pub fn seconds(&self) -> Range<i64> {
        let [first, last] =
            [self.samples.first(), self.samples.last()].map(|it| it.map_or(0, |it| it.0));
        first..last
    }

    /// Adds the totals as they are `now`.
    pub fn record<'a>(&mut self, now: i64, series: impl IntoIterator<Item = Calls<'a>>) {
        let mut totals = vec![0u64; self.counters.len()];
        for Calls { service, operation, are_requests, total } in series {
            let of_operation = counter(service, Some(&without_ids(truncated(operation))));
            for key in
                are_requests.then(|| counter(service, None)).into_iter().chain([of_operation])
            {
                if totals.len() < COUNTERS_MAX && !self.counters.contains_key(&key) {
                    self.counters.insert(key, totals.len());
                    totals.push(0);
                }
                self.counters
                    .get(&key)
                    .inspect(|&&place| totals[place] = totals[place].saturating_add(total));
            }
        }
        // The clock may have been set back, or the store put back from a backup.
        self.samples.retain(|(second, earlier)| {
            *second < now && earlier.iter().zip(&totals).all(|(a, b)| a <= b)
        });
        self.samples.retain(|it| now - it.0 <= AGE_SECONDS_MAX);
        self.samples.push((now, totals));
        for later in (2..self.samples.len()).rev() {
            let (start, end) = (self.samples[later - 2].0, self.samples[later].0);
            if (end - start) * AGE_PER_GAP <= now - end {
                self.samples.remove(later - 1);
            }
        }
    }

    /// How many spans of the [`Base`] of `group` were counted within these `seconds`, if the samples can tell.
    pub fn calls(&self, group: &Group, seconds: &Range<i64>) -> Option<u64> {
        let operation = (Base::of(group) == Base::Operation).then_some(&*group.operation);
        let place = *self.counters.get(&counter(&group.service, operation))?;
        let total = |sample: &(i64, Vec<u64>)| sample.1.get(place).copied().unwrap_or(0);
        let total_at = |second: i64| {
            let next = self.samples.partition_point(|it| it.0 < second);
            let after = self.samples.get(next)?;
            let before =
                if after.0 == second { after } else { &self.samples[next.checked_sub(1)?] };
            let gap = Some(after.0 - before.0)
                .filter(|&it| it <= GAP_SECONDS_MAX.max(seconds.end - seconds.start))?;
            let share = (second - before.0) as f64 / gap.max(1) as f64;
            Some(total(before) + (share * (total(after) - total(before)) as f64).round() as u64)
        };
        total_at(seconds.end)?.checked_sub(total_at(seconds.start)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(traffic: &mut Traffic, second: i64, each: u64) {
        let series =
            [("GET /seat/1", true), ("GET /seat/2", true), ("POST /pay", true), ("GET", false)];
        let calls = |(operation, are_requests)| Calls {
            service: "shop",
            operation,
            are_requests,
            total: each,
        };
        traffic.record(second, series.map(calls));
    }

    fn group(operation: &str) -> Group {
        Group { service: "shop".into(), operation: operation.into(), ..Group::default() }
    }

    #[test]
    fn a_week_takes_few_samples_and_gives_recent_seconds_and_old_hours() {
        let (mut traffic, end) = (Traffic::default(), 7 * 86_400);
        (0..=end).step_by(5).for_each(|second| record(&mut traffic, second, second as u64));
        assert!(traffic.samples.len() < 250, "{}", traffic.samples.len());
        let calls = |operation, seconds| traffic.calls(&group(operation), &seconds);
        assert_eq!(
            ["GET /seat/*", "", "other"].map(|it| calls(it, end - 13..end - 2)),
            [Some(22), Some(33), None]
        );
        assert_eq!(calls("GET", 1_000..91_000), Some(90_000));
        assert_eq!(
            [1_000..1_060, -1..500_000, end - 9..end + 1].map(|it| calls("GET", it)),
            [None; 3]
        );
    }

    #[test]
    fn totals_that_fall_void_the_samples_that_they_contradict() {
        let mut traffic = Traffic::default();
        [(0, 0), (10, 50), (20, 90), (30, 60)]
            .into_iter()
            .for_each(|it| record(&mut traffic, it.0, it.1));
        assert_eq!(traffic.calls(&group("GET"), &(20..30)), Some(5));
    }
}
