//! The real time that the logical clock has left out while no receiver was accepting.
//!
//! A span's length is real time, and the lookback is logical time. These tell how much of the one counts in the other.

use serde::{Deserialize, Serialize};

use crate::LogicalTime;

/// Beyond so many stops, the shortest is forgotten.
const STOPS_MAX: usize = 16;

/// The times at which the clock has stood still, in order, each with the least that it has stood there in milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stops(Vec<(LogicalTime, u64)>);

impl Stops {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The clock has stood at `time` for a further so many `millis`.
    pub fn record(&mut self, time: LogicalTime, millis: u64) {
        match self.0.last_mut() {
            _ if millis == 0 => {}
            Some((last, stood)) if *last == time => *stood = stood.saturating_add(millis),
            _ => {
                let shortest = (0..self.0.len()).min_by_key(|&it| self.0[it].1);
                if let Some(shortest) = shortest.filter(|_| self.0.len() >= STOPS_MAX) {
                    self.0.remove(shortest);
                }
                self.0.push((time, millis));
            }
        }
    }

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
