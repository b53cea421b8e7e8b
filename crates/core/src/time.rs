//! Logical time, and what an outage of the streams means for a reach in time.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::StreamEnd;

/// OTLP senders wait this long for an answer by default.
pub(crate) const SENDER_TIMEOUT_MILLIS: u64 = 10_000;
/// Senders go on using a failed receiver until their first request to it has timed out. The last request
/// that they sent before then takes as long again.
pub(crate) const FAILOVER_MILLIS: u64 = 2 * SENDER_TIMEOUT_MILLIS;

/// A sender's delay between retries grows with the length of the fault. A Collector's grows to this.
pub(crate) const BACKOFF_MILLIS_MAX: u64 = 45_000;
/// A Collector gives a request up once it has retried it for this long.
const RETRY_MILLIS_MAX: u64 = 300_000;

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

/// The recent times during which producers could not write: a stream could not be reached, or a
/// receiver had failed.
///
/// They retry once it is back, so a span may enter far later than the rest of its trace through no fault
/// of theirs. We allow them one reach after the outage for that, which has two consequences:
///
/// - A span that entered less than a reach before an outage began may have relatives that enter up
///   to a reach after the outage ended. See [`Self::deadline`].
/// - A span that entered up to a reach after an outage ended may have been due when the outage
///   began, so its relatives must be looked for from there. See [`Self::due_at_the_earliest`].
///
/// Only an outage that begins within a span's original reach extends the wait for it. So outages
/// that keep recurring slow output down, but cannot stop it. Outages may overlap, and that of a
/// receiver is recorded when it begins, with an end in the future.
///
/// While some other receiver is accepting, a receiver's outage is only a *failover*. No span has to wait
/// for its end, since each gets through once its own sender has timed out. So a failover adds no more than
/// its length to a wait, also for a trace whose last span entered almost a reach before it began.
///
/// A receiver's outage ends although the receiver may stay away. A sender that had nothing to send in the
/// meantime still finds that out only by a timeout. So during such an *absence*, each span may be
/// one timeout late: traces wait that much longer, and look back that much further.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outages {
    /// In the order of their starts.
    outages: Vec<Range<LogicalTime>>,
    /// Likewise.
    #[serde(default)]
    failovers: Vec<Range<LogicalTime>>,
    /// The times during which senders may have given up on spans, in order and disjoint. They delay nothing.
    losses: Vec<Range<LogicalTime>>,
    /// In order and disjoint. Each ends when the last request to the absent receiver has timed out.
    absences: Vec<Range<LogicalTime>>,
    /// The times during which the log of requests was full, in order and disjoint. Each ends when the senders
    /// have retried. They delay releases but no pulling, as the log drains only by that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    refusals: Vec<Range<LogicalTime>>,
}

/// When the senders that follow a full log's advice have retried after `refusal`.
fn retried_by(refusal: &Range<LogicalTime>) -> LogicalTime {
    refusal.end.minus(BACKOFF_MILLIS_MAX - SENDER_TIMEOUT_MILLIS)
}

impl Outages {
    /// Beyond this many outages, failovers, losses or absences, two are treated as one.
    const COUNT_MAX: usize = 64;

    pub(crate) fn record(&mut self, outage: Range<LogicalTime>) {
        Self::insert(&mut self.outages, outage);
    }

    pub(crate) fn record_failover(&mut self, since: LogicalTime) {
        Self::insert(&mut self.failovers, since..since.plus(FAILOVER_MILLIS));
    }

    /// Senders have nowhere left to go, so the failovers that are not over by `time` become full outages.
    pub(crate) fn fail_failovers(&mut self, time: LogicalTime) {
        for failover in self.failovers.extract_if(.., |failover| time < failover.end) {
            Self::insert(&mut self.outages, failover);
        }
    }

    fn outages_and_failovers(&self) -> impl Iterator<Item = &Range<LogicalTime>> {
        self.outages.iter().chain(&self.failovers)
    }

    pub(crate) fn record_loss(&mut self, loss: Range<LogicalTime>) {
        Self::unite(&mut self.losses, loss);
    }

    pub(crate) fn record_absence(&mut self, absence: Range<LogicalTime>) {
        Self::unite(&mut self.absences, absence);
    }

    pub(crate) fn record_refusal(&mut self, refusal: Range<LogicalTime>) {
        Self::unite(&mut self.refusals, refusal);
    }

    /// Inserts `range` into a list of disjoint ranges, as one with all that it touches.
    fn unite(list: &mut Vec<Range<LogicalTime>>, mut range: Range<LogicalTime>) {
        list.retain(|other| {
            let is_apart = other.end < range.start || range.end < other.start;
            if !is_apart {
                range = range.start.min(other.start)..range.end.max(other.end);
            }
            is_apart
        });
        Self::insert(list, range);
    }

    /// Where a list overflows, the two neighbours in its older half are merged that make the shortest
    /// range. If it were always the oldest two, the merged outage's end would advance as fast as time does.
    fn insert(list: &mut Vec<Range<LogicalTime>>, range: Range<LogicalTime>) {
        list.insert(list.partition_point(|other| other.start <= range.start), range);
        if list.len() > Self::COUNT_MAX {
            let merged = |n: usize| list[n].start..list[n].end.max(list[n + 1].end);
            let length = |&n: &usize| merged(n).end.since(merged(n).start);
            let first = (0..list.len() / 2).min_by_key(length).expect("the list is full");
            list[first] = merged(first);
            list.remove(first + 1);
        }
    }

    /// Forgets what has no bearing on what entered at `time` or later.
    pub(crate) fn forget_before(&mut self, time: LogicalTime, reach_millis: u64) {
        let Self { outages, failovers, losses, absences, refusals } = self;
        for list in [outages, failovers, losses, absences, refusals] {
            list.retain(|range| time <= range.end.plus(reach_millis));
        }
    }

    /// Whether one outage includes all of `times`.
    pub(crate) fn covers(&self, times: Range<LogicalTime>) -> bool {
        self.outages_and_failovers().any(|it| it.start <= times.start && times.end <= it.end)
    }

    /// When the last outage ends, or 0 if there is none.
    pub fn end(&self) -> LogicalTime {
        self.outages_and_failovers().map(|outage| outage.end).max().unwrap_or_default()
    }

    /// The time from which nothing that enters is delayed or marked because of these outages.
    pub(crate) fn over_at(&self, reach_millis: u64) -> Option<LogicalTime> {
        let ends = self.outages_and_failovers().chain(&self.losses).map(|range| range.end);
        ends.max().map(|end| end.plus(reach_millis))
    }

    /// The time by which all spans of a trace have entered, if one of them had by `entered`.
    pub fn deadline(&self, entered: LogicalTime, reach_millis: u64) -> LogicalTime {
        let begun = self.outages.iter().take_while(|it| it.start < entered.plus(reach_millis));
        let after_outages = begun.map(|outage| outage.end).fold(entered, Ord::max);
        let delayed = |list: &[Range<LogicalTime>], millis_max| {
            let last = list.iter().rfind(|it| it.start < entered.plus(reach_millis));
            last.map(|it| it.end.min(entered.plus(millis_max)))
        };
        let failed_over = delayed(&self.failovers, FAILOVER_MILLIS);
        let retried = delayed(&self.absences, SENDER_TIMEOUT_MILLIS).max(failed_over);
        after_outages.max(retried.unwrap_or_default()).plus(reach_millis)
    }

    /// The time by which most senders have delivered a span that was `due` by then, if a full log has refused it since.
    pub fn last_retried(&self, due: LogicalTime) -> LogicalTime {
        self.refusals.iter().rfind(|it| it.start < due).map_or(due, |it| retried_by(it).max(due))
    }

    /// Whether [`Self::last_retried`] can lie in `times`, or at their end, for a span that was due earlier.
    pub(crate) fn ends_refusal(&self, times: Range<LogicalTime>) -> bool {
        self.refusals.iter().map(retried_by).any(|end| times.start < end && end <= times.end)
    }

    /// The earliest that a span can have been ready to be written, if it entered after `entered`.
    pub(crate) fn due_at_the_earliest(
        &self,
        entered: LogicalTime,
        reach_millis: u64,
    ) -> LogicalTime {
        let recent = self.outages_and_failovers().filter(|it| entered <= it.end.plus(reach_millis));
        let before_outages = recent.map(|outage| outage.start).fold(entered, Ord::min);
        let absence = self.absences.iter().find(|it| entered <= it.end.plus(reach_millis));
        let first_tried = LogicalTime(entered.0.saturating_sub(SENDER_TIMEOUT_MILLIS));
        absence.map_or(before_outages, |it| it.start.max(first_tried).min(before_outages))
    }

    /// When a span may first have been sent that was `due` then or later, if a full log has refused it since. The
    /// lookback counts from that time.
    pub(crate) fn first_sent(&self, due: LogicalTime) -> LogicalTime {
        let refusal = self.refusals.iter().find(|it| due <= it.end);
        refusal.map_or(due, |it| it.start.clamp(due.minus(RETRY_MILLIS_MAX), due))
    }

    /// Whether senders may have given up on a span that they meant to deliver during `times`.
    pub fn may_have_lost(&self, times: Range<LogicalTime>) -> bool {
        self.losses.iter().any(|loss| loss.start < times.end && times.start < loss.end)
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

    #[test]
    fn that_also_holds_if_they_overlap_and_are_too_many_to_keep() {
        let mut outages = Outages::default();
        for start in (0..2_000_000).step_by(4_000) {
            outages.record(LogicalTime(start)..LogicalTime(start + 20_000));
        }
        assert!(outages.deadline(LogicalTime(0), 300_000) < LogicalTime(700_000));
    }
}
