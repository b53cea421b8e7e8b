//! For which stretches of time the absence of traces is evidence that nothing has failed.
//!
//! All times here are *output times*: the logical times of windows, in seconds. A stretch is *heard* if the output has passed it,
//! and no fault may have kept senders from delivering in it. Both follow from the store's plans. So the same stretches are heard
//! whether a server has seen them pass, or reads the plans afterwards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Beyond so many faults, the two that are closest together count as one, so that less is heard. Beyond so many stops, the
/// oldest is forgotten.
const COUNT_MAX: usize = 128;

/// When faults may have kept senders from delivering. It is stored, so new fields need defaults.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultTimes {
    /// In order, and apart from each other.
    during: Vec<Range<i64>>,
    /// The real seconds for which the logical clock has stood at each of these times.
    stops: BTreeMap<i64, i64>,
}

impl FaultTimes {
    /// Adds a fault.
    pub fn add(&mut self, new: Range<i64>) {
        if new.is_empty() {
            return;
        }
        let touching = self.during.extract_if(.., |it| it.start <= new.end && new.start <= it.end);
        let new = touching.fold(new.clone(), |a, b| a.start.min(b.start)..a.end.max(b.end));
        self.during.insert(self.during.partition_point(|it| it.start < new.start), new);
        if self.during.len() > COUNT_MAX {
            let gap = |&it: &usize| self.during[it + 1].start - self.during[it].end;
            // Only in the older half, as the newest gaps may be what an alert is waiting for.
            let first = (0..COUNT_MAX / 2).min_by_key(gap).unwrap_or(0);
            self.during[first].end = self.during.remove(first + 1).end;
        }
    }

    /// Notes that the logical clock has stood at `time` for so many `seconds` in all.
    pub fn add_stop(&mut self, time: i64, seconds: i64) {
        let stood = self.stops.entry(time).or_default();
        *stood = seconds.max(*stood);
        if self.stops.len() > COUNT_MAX {
            self.stops.pop_first();
        }
    }

    /// Adds all that `other` has.
    pub fn include(&mut self, other: &Self) {
        other.during.iter().for_each(|it| self.add(it.clone()));
        other.stops.iter().for_each(|(&time, &seconds)| self.add_stop(time, seconds));
    }

    /// Drops what lies after `time`.
    pub fn truncate(&mut self, time: i64) {
        self.during.retain(|it| it.start < time);
        self.during.iter_mut().for_each(|it| it.end = it.end.min(time));
        self.stops.retain(|&at, _| at <= time);
    }

    /// Whether a fault lasts beyond `time`.
    pub fn has_any_after(&self, time: i64) -> bool {
        self.during.last().is_some_and(|it| it.end > time)
    }

    /// The stretches without a fault from `time` on, in order. The last has no end.
    fn gaps_from(&self, time: i64) -> impl Iterator<Item = Range<i64>> {
        let later = &self.during[self.during.partition_point(|it| it.end <= time)..];
        let starts = [time].into_iter().chain(later.iter().map(|it| it.end));
        let ends = later.iter().map(|it| it.start).chain([i64::MAX]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|it| !it.is_empty())
    }

    /// The real seconds `from` one time `to` another, which may be earlier.
    pub(crate) fn real_seconds(&self, from: i64, to: i64) -> i64 {
        let stood: i64 = self.stops.range(from.min(to)..from.max(to)).map(|it| it.1).sum();
        to - from + (to - from).signum() * stood
    }

    /// The time so many real `seconds` before `time`.
    pub(crate) fn earlier_by(&self, time: i64, seconds: i64) -> i64 {
        let stops = self.stops.range(..time).rev();
        stops.fold(time - seconds, |found, (&at, &stood)| found.max(at.min(found + stood)))
    }
}

/// What has been heard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hearing {
    /// The counts have every trace that was due by this time.
    pub until: i64,
    /// For so many seconds no span has come at all, although it could have. There are no windows then.
    pub idle_seconds: i64,
    /// The last may end after `until`.
    pub faults: Arc<FaultTimes>,
    /// Whether the streams have ended. Only the spans' own times can then show a silence.
    pub has_ended: bool,
}

impl Hearing {
    /// The seconds by which the output has passed this time, with or without faults.
    pub fn since(&self, time: i64) -> i64 {
        let heard = self.until - time;
        heard.max(self.idle_seconds + heard.min(0)).max(0)
    }

    /// The stretches that were heard from this time on, in order.
    pub(crate) fn stretches_from(&self, time: i64) -> impl Iterator<Item = Range<i64>> {
        let heard = self.faults.gaps_from(time).map(|Range { start, end }| match end {
            i64::MAX => start..start + self.since(start),
            _ => start..end.min(self.until),
        });
        heard.filter(|it| !it.is_empty())
    }

    /// The length of the longest of those.
    pub(crate) fn longest_from(&self, time: i64) -> i64 {
        self.stretches_from(time).map(|it| it.end - it.start).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_many_faults_make_no_time_heard_and_leave_the_newest_gaps() {
        let mut faults = FaultTimes::default();
        (0..300).for_each(|it| faults.add(100 * it..100 * it + 10));
        let hearing = Hearing { until: 30_000, faults: faults.into(), ..Hearing::default() };
        let heard = Vec::from_iter(hearing.stretches_from(0));
        assert!(heard.iter().all(|it| it.start % 100 == 10 && it.end - it.start == 90));
        assert_eq!((heard.len(), hearing.stretches_from(25_000).count()), (COUNT_MAX, 50));
    }

    #[test]
    fn a_stop_takes_real_time_and_no_output_time() {
        let mut faults = FaultTimes::default();
        [300, 900].into_iter().for_each(|seconds| faults.add_stop(100, seconds));
        assert_eq!([faults.real_seconds(90, 110), faults.real_seconds(110, 90)], [920, -920]);
        assert_eq!([5, 500, 920].map(|it| faults.earlier_by(110, it)), [105, 100, 90]);
    }
}
