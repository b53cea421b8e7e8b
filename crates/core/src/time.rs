//! Logical time, and what an outage of the streams means for a reach in time.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A reading of the store's clock, in milliseconds.
///
/// The clock starts at 0 and is handed from planner to planner in the plans. It stands still while
/// no planner runs, and it never runs faster than real time. So if it says
/// that five seconds lie between two events, at least five seconds did. That is the safe direction
/// both for waiting and for looking back, and no machine's wall clock has a say in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogicalTime(pub u64);

impl LogicalTime {
    /// That much later.
    pub fn plus(self, millis: u64) -> Self {
        Self(self.0.saturating_add(millis))
    }

    /// The milliseconds from `earlier` up to now, or 0 if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// The recent times during which some stream could not be reached, oldest first.
///
/// While we cannot read a stream, its producers probably cannot write to it. They retry once it is
/// back, so a span may enter far later than the rest of its trace through no fault of theirs. We
/// allow them one reach after the outage for that, which has two consequences:
///
/// - A span that entered less than a reach before an outage began may have relatives that enter up
///   to a reach after the outage ended. See [`Self::deadline`].
/// - A span that entered up to a reach after an outage ended may have been due when the outage
///   began, so its relatives must be looked for from there. See [`Self::due_at_the_earliest`].
///
/// Only an outage that begins within a span's original reach extends the wait for it. So outages
/// that keep recurring slow output down, but cannot stop it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outages(Vec<Range<LogicalTime>>);

impl Outages {
    /// Beyond this many, the two oldest outages are treated as one.
    const COUNT_MAX: usize = 64;

    pub(crate) fn record(&mut self, outage: Range<LogicalTime>) {
        if self.0.len() >= Self::COUNT_MAX {
            let oldest = self.0.remove(0);
            self.0[0].start = oldest.start;
        }
        self.0.push(outage);
    }

    /// Forgets the outages that have no bearing on what entered at `time` or later.
    pub(crate) fn forget_before(&mut self, time: LogicalTime, reach_millis: u64) {
        self.0.retain(|outage| time <= outage.end.plus(reach_millis));
    }

    /// The time by which all spans of a trace have entered, if one of them had by `entered`.
    pub fn deadline(&self, entered: LogicalTime, reach_millis: u64) -> LogicalTime {
        let last = self.0.iter().rfind(|outage| outage.start < entered.plus(reach_millis));
        last.map_or(entered, |outage| outage.end.max(entered)).plus(reach_millis)
    }

    /// The earliest that a span can have been ready to be written, if it entered after `entered`.
    pub(crate) fn due_at_the_earliest(
        &self,
        entered: LogicalTime,
        reach_millis: u64,
    ) -> LogicalTime {
        let first = self.0.iter().find(|outage| entered <= outage.end.plus(reach_millis));
        first.map_or(entered, |outage| outage.start.min(entered))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outages_that_recur_for_ever_extend_a_wait_by_a_bounded_time() {
        let mut outages = Outages::default();
        for start in (2_000..100_000).step_by(2_000) {
            outages.record(LogicalTime(start)..LogicalTime(start + 1_000));
        }
        // The last outage to begin within the reach is that from 4 s to 5 s.
        assert_eq!(outages.deadline(LogicalTime(500), 5_000), LogicalTime(10_000));
    }
}
