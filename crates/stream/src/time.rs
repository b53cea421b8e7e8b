//! Logical time, and the other clocks that plans record.

use serde::{Deserialize, Serialize};

use crate::StreamEnd;

/// A reading of the store's clock, in milliseconds.
///
/// The clock starts at 0 and is handed from planner to planner in the plans. It stands still while
/// no cuts are made or no receiver is accepting, and it never runs faster than real time. So if it says
/// that five seconds lie between two events, at least five seconds did. That is the safe direction
/// both for waiting and for looking back, and no machine's wall clock has a say in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogicalTime(pub u64);

impl LogicalTime {
    /// That much later.
    pub fn plus(self, millis: u64) -> Self {
        Self(self.0.saturating_add(millis))
    }

    /// That much earlier, but no earlier than 0.
    pub fn minus(self, millis: u64) -> Self {
        Self(self.0.saturating_sub(millis))
    }

    /// The milliseconds from `earlier` up to now, or 0 if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// A reading of the clock that counts from a machine's boot.
///
/// Nobody can set that clock, and it runs on while processes come and go. So it measures a time in which all of `etg` was
/// down. A wall clock cannot: one that has stood still while its machine was off looks like one that is right.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootTime {
    /// Differs for each boot of each machine.
    pub boot: u64,
    /// What the clock shows.
    pub millis: u64,
}

impl BootTime {
    /// That much later.
    pub fn plus(self, millis: u64) -> Self {
        Self { millis: self.millis.saturating_add(millis), ..self }
    }

    /// The milliseconds from `earlier` up to now, or 0 if it is in fact later. Unknown unless both are of one boot.
    pub fn since(self, earlier: Self) -> Option<u64> {
        (self.boot == earlier.boot).then(|| self.millis.saturating_sub(earlier.millis))
    }
}

/// When a receiver began or ceased to accept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// As the planner saw it: no earlier than a beginning, and no later than an end.
    pub time: LogicalTime,
    /// In milliseconds on the receiver's wall clock.
    pub at_millis: u64,
}

impl Moment {
    /// The earlier reading of each clock.
    pub fn earliest(self, other: Self) -> Self {
        Self { time: self.time.min(other.time), at_millis: self.at_millis.min(other.at_millis) }
    }

    /// The later reading of each clock.
    pub fn latest(self, other: Self) -> Self {
        Self { time: self.time.max(other.time), at_millis: self.at_millis.max(other.at_millis) }
    }

    /// Whether one receiver left at this moment before another was `back`. If one cut has found both, as after a
    /// rolling restart with no planner, only their clocks can show that they overlapped. They are not
    /// believed if `unwatched_millis` may lie between the two.
    pub fn is_before(self, back: Self, unwatched_millis: u64) -> bool {
        self.time < back.time && (self.at_millis < back.at_millis || unwatched_millis > 0)
    }
}

/// A snapshot of where all streams end. See the planner's module `cuts`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// One for each stream that existed.
    pub ends: Vec<StreamEnd>,
    /// Everything that entered a stream before this time lies within `ends`.
    pub covers_until: LogicalTime,
    /// Everything within `ends` had entered by this time.
    pub answered_at: LogicalTime,
}

/// The times at which the logical clock has stood still while no receiver was accepting, in order, each with the least
/// that it has stood there in milliseconds. A span's length is real time, so these tell how much of a lookback it takes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stops(Vec<(LogicalTime, u64)>);

impl Stops {
    /// Beyond so many, the shortest is forgotten.
    const COUNT_MAX: usize = 16;

    /// Whether no stop is remembered.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The time and the milliseconds of each, in order.
    pub fn iter(&self) -> impl Iterator<Item = (LogicalTime, u64)> {
        self.0.iter().copied()
    }

    /// The clock has stood at `time` for a further so many `millis`.
    pub fn record(&mut self, time: LogicalTime, millis: u64) {
        match self.0.last_mut() {
            _ if millis == 0 => {}
            Some((last, stood)) if *last == time => *stood = stood.saturating_add(millis),
            _ => {
                let shortest = (0..self.0.len()).min_by_key(|&it| self.0[it].1);
                if let Some(shortest) = shortest.filter(|_| self.0.len() >= Self::COUNT_MAX) {
                    self.0.remove(shortest);
                }
                self.0.push((time, millis));
            }
        }
    }

    /// Drops the stops that lie before `time`.
    pub fn forget_before(&mut self, time: LogicalTime) {
        self.0.retain(|it| time <= it.0);
    }

    /// The most logical time that a span can have lasted which took so many real `millis`, and ended at some time from
    /// `ended_after` up to `ended_by`. A stop counts only as far as the span has surely lasted through it.
    pub fn logical_millis(
        &self,
        millis: u64,
        ended_after: LogicalTime,
        ended_by: LogicalTime,
    ) -> u64 {
        let stops = self.0.iter().rev().filter(|it| it.0 < ended_after);
        stops.fold(millis, |left, &(time, stood)| {
            left - stood.min(left.saturating_sub(ended_by.since(time)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_is_shortened_by_the_stops_that_it_has_lasted_through() {
        let mut stops = Stops::default();
        for (time, millis) in [(10, 30), (50, 20), (50, 20), (95, 500)] {
            stops.record(LogicalTime(time), millis);
        }
        let logical = |millis| stops.logical_millis(millis, LogicalTime(90), LogicalTime(100));
        assert_eq!([40, 70, 100, 140, 170].map(logical), [40, 50, 60, 90, 100]);
    }
}
