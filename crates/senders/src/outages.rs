//! The times by which spans that faults have held up will have entered, and from which they may have been due.

use std::ops::Range;

use etg_stream::{BootTime, LogicalTime, Stops};
use serde::{Deserialize, Serialize};

use super::backoff::{BACKOFF_MILLIS_FIRST, Backoff, FAILOVER_MILLIS, SENDER_TIMEOUT_MILLIS};
use super::losses::{Loss, UnderWay};

/// Beyond this many outages of one kind, or this many losses, two are treated as one.
const COUNT_MAX: usize = 64;
/// The patience of the senders in a plan that names none.
const PATIENCE_MILLIS_UNNAMED: u64 = 300_000;

/// What the recent [faults](super::Faults) mean for waiting, for looking back and for marking.
///
/// A span that a fault has held up enters later than the rest of its trace, through no fault of its producer. Whoever asks
/// when a span may enter, or when it may have been due, gets the answer from [`Self::deadline`] and
/// [`Self::due_at_the_earliest`]. The reach, the hold and the lookback all go by those two.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outages {
    /// In the order of their starts. They may overlap.
    outages: Vec<Outage>,
    /// In order and disjoint.
    losses: Vec<Loss>,
    /// The [patience](super::SenderModel::patience_millis) that they were derived with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) patience_millis: Option<u64>,
    /// When the outage of the streams began that is not over yet. The next cut ends it, whichever planner makes that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub open_since: Option<LogicalTime>,
    /// When the last cut was answered, on its planner's machine. See the planner's module `watch`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut_at: Option<BootTime>,
    /// When the logical clock has stood still.
    #[serde(default, skip_serializing_if = "Stops::is_empty")]
    pub stops: Stops,
}

/// The spans that were due `during` this time may have been held up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Outage {
    pub kind: OutageKind,
    pub during: Range<LogicalTime>,
    /// No span is later than this, in place of what its kind says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delay_millis: Option<u64>,
    /// Without one, its senders have backed off for as long as it has lasted.
    #[serde(default, rename = "receiver", skip_serializing_if = "Option::is_none")]
    pub culprit: Option<Culprit>,
    /// By how much longer it has lasted for senders than on the logical clock, which stands still while nothing can enter.
    #[serde(default)]
    pub stopped_millis: u64,
}

/// What has failed the requests of an outage, if it has failed each only a known number of times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Culprit {
    /// The receiver's address, which it keeps if it is restarted, or 0 if there were several.
    pub address: u64,
    /// How far their senders had backed off at the last failure.
    pub backed_off_millis: u64,
    /// If they were turned away, their [sizes](super::Refusals::sizes). Otherwise 0.
    #[serde(default)]
    pub sizes: u64,
}

/// How late a span can be that an outage has held up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutageKind {
    /// Requests were slow, and none has failed. The span enters by the outage's end.
    Stall,
    /// Requests have failed, and are retried by the outage's end. The span enters within a reach of that, in which senders work off their queues.
    /// If that takes longer, receivers confirm no further time.
    Total,
    /// Senders are leaving a failed receiver. As in a total outage, but no span is over [`FAILOVER_MILLIS`] late.
    Failover,
    /// A quiet sender may still meet a failed receiver. As in a total outage, but no span is late by over one try and one rest.
    Absence,
    /// As a total outage. But the log drains only as blocks are pulled, so this never holds the watermark back.
    FullLog,
    /// An operator has given up what a full log refused. No trace waits, but one that has left the lookback is marked.
    WrittenOff,
    /// A sender may be stuck at a failed receiver. No trace waits, but the lookback of an error counts from when it was first sent.
    Stranded,
    /// A sender had delivered only what was due by its start, and had the rest in a queue. Whatever falls due later, also by a
    /// stall or a total outage, waits until its end. Each cut that finds the queue records one.
    Queue,
    /// A steady sender was late or silent, or requests were slow while a sender had a queue. The span enters by the outage's end, or
    /// else is still in a queue. So a [`Self::Queue`] does not add to it.
    Sender,
}

impl Outage {
    pub fn new(kind: OutageKind, during: Range<LogicalTime>) -> Self {
        Self { kind, during, delay_millis: None, culprit: None, stopped_millis: 0 }
    }

    /// By when a span has entered that was `due` before the outage's end.
    fn delivered_by(&self, due: LogicalTime, reach_millis: u64) -> LogicalTime {
        let has_failed =
            !matches!(self.kind, OutageKind::Stall | OutageKind::Queue | OutageKind::Sender);
        let queue_millis = if has_failed { reach_millis } else { 0 };
        self.during.end.plus(queue_millis).min(due.plus(self.delay_millis_max()))
    }

    pub fn delay_millis_max(&self) -> u64 {
        self.delay_millis.unwrap_or(match self.kind {
            OutageKind::Stall
            | OutageKind::Total
            | OutageKind::FullLog
            | OutageKind::Queue
            | OutageKind::Sender => u64::MAX,
            OutageKind::Failover => FAILOVER_MILLIS,
            OutageKind::Absence => SENDER_TIMEOUT_MILLIS + BACKOFF_MILLIS_FIRST,
            OutageKind::WrittenOff | OutageKind::Stranded => 0,
        })
    }

    /// From this time on, nothing that enters was held up by it.
    pub fn over_at(&self, reach_millis: u64) -> LogicalTime {
        self.delivered_by(LogicalTime(u64::MAX), reach_millis)
    }

    fn is_like(&self, other: &Self) -> bool {
        (self.kind, self.delay_millis, self.culprit)
            == (other.kind, other.delay_millis, other.culprit)
    }
}

/// What the [model](super::SenderModel) builds them with.
impl Outages {
    /// Records an outage, or prolongs the one like it that has the same start.
    pub(super) fn add(&mut self, new: Outage) {
        let (kind, start) = (new.kind, new.during.start);
        let is_same = |it: &&mut Outage| it.during.start == start && it.is_like(&new);
        if let Some(known) = self.outages.iter_mut().find(is_same) {
            known.during.end = known.during.end.max(new.during.end);
            known.stopped_millis = known.stopped_millis.max(new.stopped_millis);
            return;
        }
        self.outages.insert(self.outages.partition_point(|it| it.during.start <= start), new);
        let places = (0..self.outages.len()).filter(|&it| self.outages[it].kind == kind);
        let places = Vec::from_iter(places);
        if let Some(first) = first_to_merge(places.len(), |it| &self.outages[places[it]].during) {
            let next = self.outages.remove(places[first + 1]);
            let merged = &mut self.outages[places[first]];
            merged.during.end = merged.during.end.max(next.during.end);
            if merged.delay_millis_max() < next.delay_millis_max() {
                merged.delay_millis = next.delay_millis;
            }
        }
    }

    /// Adds an outage with neither a delay of its own nor a culprit.
    pub fn record(&mut self, kind: OutageKind, during: Range<LogicalTime>) {
        self.add(Outage::new(kind, during));
    }

    /// Records an outage as one with those like it that it touches.
    pub(super) fn unite(&mut self, mut new: Outage) {
        self.outages.retain(|it| {
            let is_touching = it.is_like(&new) && touch(&it.during, &new.during);
            if is_touching {
                new.during =
                    new.during.start.min(it.during.start)..new.during.end.max(it.during.end);
            }
            !is_touching
        });
        self.add(new);
    }

    /// Records a failover, unless an outage has most of that time.
    pub(super) fn begin_failover(&mut self, failover: Outage) {
        const STEP_MILLIS: u64 = 4_000;
        let Range { start, end } = failover.during;
        if !self.failures().any(|it| it.start <= start && end <= it.end.plus(STEP_MILLIS)) {
            self.add(failover);
        }
    }

    /// Senders have had nowhere to go `since` then, so the failovers that were not over have failed. Removes those, and
    /// returns the time that they and `since` cover.
    pub(super) fn take_failovers(&mut self, since: LogicalTime) -> Range<LogicalTime> {
        let is_failing =
            |it: &mut Outage| it.kind == OutageKind::Failover && it.during.contains(&since);
        let failovers = self.outages.extract_if(.., is_failing).map(|it| it.during);
        failovers.fold(since..since, |all, it| all.start.min(it.start)..all.end.max(it.end))
    }

    /// Since when a full log has been refusing the requests that senders are still retrying at `time`.
    pub fn refused_since(&self, time: LogicalTime) -> LogicalTime {
        let refusals = self.of(&[OutageKind::FullLog]).filter(|it| time < it.during.end);
        refusals.map(|it| it.during.start).fold(time, Ord::min)
    }

    /// Some other fault holds senders up `during` this time, also those that are retrying what a full log has refused. They
    /// then rest for at least `rest_millis`.
    pub(super) fn prolong_refusals(
        &mut self,
        backoff: Backoff,
        during: Range<LogicalTime>,
        rest_millis: u64,
    ) {
        let refused_millis = during.start.since(self.refused_since(during.start));
        if (1..self.patience_millis()).contains(&refused_millis) {
            let end = during.end.plus(backoff.catch_up_millis(refused_millis).max(rest_millis));
            self.unite(Outage::new(OutageKind::FullLog, during.start..end));
        }
    }

    /// Waits no longer than until `time` for what a full log had refused by then.
    pub(super) fn give_up_refused(&mut self, time: LogicalTime) {
        for it in self.outages.iter_mut().filter(|it| it.kind == OutageKind::FullLog) {
            if it.during.contains(&time) {
                it.during.end = time;
            }
        }
    }

    /// Notes a time in which senders may have dropped spans.
    pub fn record_loss(&mut self, mut loss: Loss) {
        let during = loss.during.clone();
        for known in self.losses.extract_if(.., |it| touch(&it.during, &during)) {
            loss = loss.and(&known);
        }
        let place = self.losses.partition_point(|it| it.during.start <= loss.during.start);
        self.losses.insert(place, loss);
        if let Some(first) = first_to_merge(self.losses.len(), |it| &self.losses[it].during) {
            self.losses[first] = self.losses.remove(first + 1).and(&self.losses[first]);
        }
    }

    /// Forgets what has no bearing on what entered at `time` or later.
    pub fn forget_before(&mut self, time: LogicalTime, reach_millis: u64) {
        self.outages.retain(|it| time <= it.during.end.plus(reach_millis));
        self.losses.retain(|it| time <= it.during.end.plus(reach_millis));
        self.stops.forget_before(time);
    }

    /// Only what follows from faults, without what the planner notes here about its cuts.
    pub(super) fn times(&self) -> Self {
        Self { outages: self.outages.clone(), losses: self.losses.clone(), ..Self::default() }
    }

    /// Replaces those [times](Self::times).
    pub fn set_times(&mut self, times: Self) {
        let stops = std::mem::take(&mut self.stops);
        *self = Self { open_since: self.open_since, cut_at: self.cut_at, stops, ..times };
    }
}

impl Outages {
    pub(super) fn is_empty(&self) -> bool {
        self.outages.is_empty() && self.losses.is_empty()
    }

    /// How long senders keep trying.
    pub fn patience_millis(&self) -> u64 {
        self.patience_millis.unwrap_or(PATIENCE_MILLIS_UNNAMED)
    }

    pub(crate) fn of(
        &self,
        kinds: &'static [OutageKind],
    ) -> impl DoubleEndedIterator<Item = &Outage> {
        self.outages.iter().filter(|it| kinds.contains(&it.kind))
    }

    /// The outages in which requests have failed, and for which all output waits.
    fn failures(&self) -> impl Iterator<Item = &Range<LogicalTime>> {
        self.of(&[OutageKind::Total, OutageKind::Failover]).map(|it| &it.during)
    }

    /// When the last failover or total outage ends, or 0 if there is none.
    pub fn end(&self) -> LogicalTime {
        self.failures().map(|it| it.end).max().unwrap_or_default()
    }

    /// Whether traces wait at `time` for the requests that a receiver's fault has failed.
    pub fn awaits_retries_at(&self, time: LogicalTime, reach_millis: u64) -> bool {
        let with_reach =
            |it: &Range<LogicalTime>| it.start.minus(reach_millis)..it.end.plus(reach_millis);
        self.failures_and_refusals().any(|it| with_reach(it).contains(&time))
    }

    /// The times of the failovers, of the total outages, and of those of a full log.
    pub fn failures_and_refusals(&self) -> impl Iterator<Item = &Range<LogicalTime>> {
        self.failures().chain(self.of(&[OutageKind::FullLog]).map(|it| &it.during))
    }

    /// When the last outage ended, counting those of a full log too.
    pub fn end_with_refusals(&self) -> LogicalTime {
        self.failures_and_refusals().map(|it| it.end).max().unwrap_or_default()
    }

    /// The time from which nothing that enters is delayed or marked because of these outages.
    pub fn over_at(&self, reach_millis: u64) -> Option<LogicalTime> {
        let losses = self.losses.iter().map(|it| it.during.end.plus(reach_millis));
        self.outages.iter().map(|it| it.over_at(reach_millis)).chain(losses).max()
    }

    /// The first time after `time` at which the traces fall due that some outage has held back.
    pub fn next_over_at(&self, time: LogicalTime, reach_millis: u64) -> Option<LogicalTime> {
        self.outages.iter().map(|it| it.over_at(reach_millis)).filter(|&it| it > time).min()
    }

    /// The time by which all spans of a trace have entered, if one of them had by `entered`, and no full log has
    /// refused any.
    pub fn deadline(&self, entered: LogicalTime, reach_millis: u64) -> LogicalTime {
        let due = entered.plus(reach_millis);
        // The wait for a queue follows the first of these times, and overlaps with the second.
        let (mut before_queue, mut beside_queue) = (due, due);
        for outage in self.outages.iter().take_while(|it| it.during.start < due) {
            let time = match outage.kind {
                OutageKind::FullLog | OutageKind::Queue => continue,
                OutageKind::Sender | OutageKind::Failover | OutageKind::Absence => {
                    &mut beside_queue
                }
                _ => &mut before_queue,
            };
            *time = outage.delivered_by(due, reach_millis).max(*time);
        }
        self.confirmed_at(before_queue).max(beside_queue)
    }

    /// When no sender's queue keeps `time` from being confirmed any longer.
    fn confirmed_at(&self, time: LogicalTime) -> LogicalTime {
        let queues = self.of(&[OutageKind::Queue]).take_while(|it| it.during.start < time);
        queues.map(|it| it.during.end).fold(time, Ord::max)
    }

    /// The time that receivers had confirmed when cuts covered `time`.
    fn confirmed_by(&self, time: LogicalTime) -> LogicalTime {
        let queue = self.of(&[OutageKind::Queue]).find(|it| time < it.during.end);
        queue.map_or(time, |it| it.during.start.min(time))
    }

    /// By how much a sender's queue keeps the confirmed time behind `time`.
    pub fn queued_millis(&self, time: LogicalTime) -> u64 {
        time.since(self.confirmed_by(time))
    }

    /// How long senders take to leave a receiver that has failed at `time`. It is 0 if they had left before.
    pub fn failover_millis(&self, time: LogicalTime) -> u64 {
        let leaving = self.of(&[OutageKind::Failover, OutageKind::Absence]);
        let delays = leaving.filter(|it| it.during.contains(&time)).map(Outage::delay_millis_max);
        delays.max().unwrap_or(0)
    }

    /// When the first of the failovers and absences began for which traces still wait at `time`.
    pub fn failing_over_since(&self, time: LogicalTime, reach_millis: u64) -> Option<LogicalTime> {
        let mut leaving = self.of(&[OutageKind::Failover, OutageKind::Absence]);
        Some(leaving.find(|it| time <= it.over_at(reach_millis))?.during.start)
    }

    /// When the first of the outages of senders began for which traces still wait at `time`.
    pub fn awaiting_senders_since(&self, time: LogicalTime) -> Option<LogicalTime> {
        Some(self.of(&[OutageKind::Sender]).find(|it| time <= it.during.end)?.during.start)
    }

    /// The time by which senders have delivered a span that was `due` by then, if a full log has refused it since.
    pub fn last_retried(&self, due: LogicalTime, reach_millis: u64) -> LogicalTime {
        let begun = self.of(&[OutageKind::FullLog]).filter(|it| it.during.start < due);
        begun.map(|it| self.confirmed_at(it.over_at(reach_millis))).fold(due, Ord::max)
    }

    /// Whether [`Self::last_retried`] can lie in `times`, or at their end, for a span that was due earlier.
    pub fn ends_refusal(&self, times: Range<LogicalTime>, reach_millis: u64) -> bool {
        let full_logs = self.of(&[OutageKind::FullLog]);
        let mut ends = full_logs.map(|it| self.confirmed_at(it.over_at(reach_millis)));
        ends.any(|end| times.start < end && end <= times.end)
    }

    /// The earliest that a span can have been ready to be written, if it entered after `entered`.
    pub fn due_at_the_earliest(&self, entered: LogicalTime, reach_millis: u64) -> LogicalTime {
        let entered = self.confirmed_by(entered);
        let faults = self.outages.iter().filter(|it| it.kind != OutageKind::Queue);
        let recent = faults.filter(|it| entered <= it.over_at(reach_millis));
        let first_due = |it: &Outage| match it.kind {
            OutageKind::Absence | OutageKind::WrittenOff | OutageKind::Stranded => {
                it.during.start.max(entered.minus(it.delay_millis_max()))
            }
            // Any other outage keeps the blocks of the reach before it from being pulled, and so from being dropped.
            OutageKind::FullLog => it.during.start.minus(reach_millis),
            _ => it.during.start,
        };
        let mut due = recent.map(first_due).fold(entered, Ord::min);
        // Outages that overlap are one to a sender, for as long as it goes on trying.
        for Outage { during, .. } in self.of(&[OutageKind::Total]).rev() {
            if due <= during.end && entered.since(during.start) <= self.patience_millis() {
                due = due.min(during.start);
            }
        }
        due
    }

    /// The same outages, but for the absences.
    pub fn without_absences(&self) -> Self {
        let outages = self.outages.iter().filter(|it| it.kind != OutageKind::Absence);
        let patience_millis = self.patience_millis;
        Self { outages: outages.cloned().collect(), patience_millis, ..Self::default() }
    }

    /// When a span may first have been sent that seems `due` then or later, if its sender was stranded at a failed receiver.
    pub fn stranded_since(&self, due: LogicalTime, reach_millis: u64) -> LogicalTime {
        let stranded = self.of(&[OutageKind::Stranded]).find(|it| due <= it.over_at(reach_millis));
        stranded.map_or(due, |it| it.during.start.clamp(due.minus(self.patience_millis()), due))
    }

    /// When a span may first have been sent that was `due` then or later, if a full log has refused it and was not
    /// pinned for it.
    pub fn first_sent(&self, due: LogicalTime) -> LogicalTime {
        let written_off = self.of(&[OutageKind::WrittenOff]).find(|it| due <= it.during.end);
        written_off.map_or(due, |it| it.during.start.clamp(due.minus(self.patience_millis()), due))
    }

    /// The earliest that a sender can have first tried to deliver a span, if it entered after `entered`.
    pub fn sent_at_the_earliest(&self, entered: LogicalTime, reach_millis: u64) -> LogicalTime {
        let due = self.due_at_the_earliest(entered, reach_millis);
        self.first_sent(self.stranded_since(due, reach_millis))
    }

    /// Whether senders may have given up on a span of `trace`.
    pub fn may_have_lost(&self, trace: &UnderWay) -> bool {
        self.losses.iter().any(|loss| loss.may_have_cost(trace))
    }
}

fn touch(a: &Range<LogicalTime>, b: &Range<LogicalTime>) -> bool {
    a.start <= b.end && b.start <= a.end
}

/// If `count` ranges are too many, the first of the two neighbours in their older half that make the shortest range. If
/// it were always the oldest two, the merged range's end would advance as fast as time does.
fn first_to_merge<'a>(
    count: usize,
    range: impl Fn(usize) -> &'a Range<LogicalTime>,
) -> Option<usize> {
    let length = |&n: &usize| range(n).end.max(range(n + 1).end).since(range(n).start);
    (count > COUNT_MAX).then(|| (0..count / 2).min_by_key(length))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outages_that_recur_for_ever_extend_a_wait_by_a_bounded_time() {
        let mut outages = Outages::default();
        for start in (2_000..100_000).step_by(2_000) {
            outages.record(OutageKind::Total, LogicalTime(start)..LogicalTime(start + 1_000));
        }
        // The last outage to begin within the reach is that from 4 s to 5 s.
        assert_eq!(outages.deadline(LogicalTime(500), 5_000), LogicalTime(10_000));
    }

    #[test]
    fn that_also_holds_if_they_overlap_and_are_too_many_to_keep() {
        let mut outages = Outages::default();
        for start in (0..2_000_000).step_by(4_000) {
            outages.record(OutageKind::Total, LogicalTime(start)..LogicalTime(start + 20_000));
        }
        assert!(outages.deadline(LogicalTime(0), 300_000) < LogicalTime(700_000));
    }

    #[test]
    fn the_lookback_follows_overlapping_outages_back_for_as_long_as_senders_retry() {
        let mut outages = Outages::default();
        for start in (100_000..500_000).step_by(10_000) {
            outages.record(OutageKind::Total, LogicalTime(start)..LogicalTime(start + 15_000));
        }
        let due = |entered| outages.due_at_the_earliest(LogicalTime(entered), 6_000).0;
        assert_eq!([due(200_000), due(505_000)], [100_000, 210_000]);
    }

    #[test]
    fn in_an_absence_the_lookback_allows_for_a_timeout_and_one_rest() {
        let mut outages = Outages::default();
        outages.record(OutageKind::Absence, LogicalTime(100_000)..LogicalTime(300_000));
        let due = |entered| outages.due_at_the_earliest(LogicalTime(entered), 6_000).0;
        assert_eq!([due(110_000), due(200_000)], [100_000, 182_500]);
    }
}
