//! Cuts: snapshots of where all streams end, and the planner's only source of time.
//!
//! No span says when it entered its stream. But a cut was requested at one time and answered at a
//! later one, and so proves two things:
//!
//! - Everything that entered a stream before the request lies within the cut's ends.
//! - Everything within the cut's ends had entered by the answer.
//!
//! A block between two cuts therefore entered after the first was requested and before the second
//! was answered. A cut is kept only until all streams are indexed up to it. By then its times have
//! been copied into the blocks.
//!
//! With a log of requests, a cut claims a little less: it covers only the time that all receivers have
//! confirmed. A span that a failing receiver has yet to write then holds its trace back, like one that
//! is not yet indexed. (A long queue at a sender is an outage instead.) So does a span that some [copy of a file](super::copy_lag) has yet to get.
//!
//! Any cut may be dropped before that, as happens when a long backlog piles them up. Its blocks then
//! count as lying between the neighbouring cuts, which makes their times vaguer but never wrong.
//!
//! That also bounds the assemblers' memory. Each cut makes a block of every stream that has grown, however little, and
//! a block stays in memory until a window owns it. If that would make too many, a cut that follows the last too soon
//! is *provisional*: nothing is indexed up to it, and the next replaces it. For example, if 1,000 streams are busy,
//! blocks wait for 8 s and 4,000 of them fit, then one cut in 2 s is kept. Queries go on as often as before.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use etg_core::{Availability, Plan, ReceiverReport};
use etg_senders::{
    BACKOFF_SETTLED_MILLIS, Cause, FAILOVER_MILLIS, Faults, Loss, Outages, SenderModel, StreamsAway,
};
use etg_stream::{Cut, LogicalTime, Moment, StreamEnd, StreamId};

use super::clock::Clock;
use super::copy_lag::CopyLag;
use super::real_clock::RealClock;
use super::receivers::{CutTimes, Receivers};
use super::watch::Watch;

/// Kafka's producers give up on a span after five minutes, and collectors then cease to wait for one that is stuck at a deposed leader. So the
/// traces of an outage that long are marked. This is a little less, as the logical clock leaves out a change of leaders.
const LOSSY_OUTAGE_MILLIS_MIN: u64 = 280_000;
/// Beyond this many cuts that wait to be indexed, every other one is dropped.
const PENDING_MAX: usize = 256;
/// Plans record the pending cuts once the oldest has waited this long to be indexed.
const BEHIND_MILLIS: u64 = 1_000;
/// A plan records no more cuts than this, and fewer if they would have more ends in all than the next.
const SAVED_MAX: usize = 64;
const SAVED_ENDS_MAX: usize = 2_048;
/// A source that has kept a query for its ends waiting this long has stalled. A healthy one is well below that.
const STALL_MIN: Duration = Duration::from_millis(300);
/// After this long it has had a total outage, so producers get a whole reach for their retries. That is longer
/// than it takes to get past one collector that has lost the source, or to follow a new Kafka leader.
const OUTAGE_MIN: Duration = Duration::from_millis(1200);

/// Receivers confirm no time to a new planner until each has made a report after its first cut. So this many cuts
/// follow each other quickly.
const FIRST_CUTS: u64 = 4;

/// A cut is put off by at most this much, so that it can confirm a deadline although writes are under way.
const UNCONFIRMED_MILLIS_MAX: u64 = 250;

/// A time on both of the planner's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Timestamp {
    /// Decides what is output.
    pub logical: LogicalTime,
    /// Only for reporting real ages. Unknown for a time that was read from a plan.
    pub instant: Option<Instant>,
}

/// How spans get into the streams, and so who can tell of an outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intake {
    /// Producers write to files or Kafka. Only the queries for the streams' ends show that they could not.
    Direct,
    /// Receivers write to a log of requests, and report their own faults.
    Receivers,
}

/// A cut that is not yet indexed.
#[derive(Debug)]
struct Pending {
    cut: Cut,
    /// Only for reporting real ages. Unknown for a cut that was read from a plan.
    requested: Option<Instant>,
    /// See the [module](self). Only the newest can be.
    is_provisional: bool,
}

impl Pending {
    /// A stream that did not exist yet ended at its beginning.
    fn end(&self, stream: StreamId) -> StreamEnd {
        self.cut.ends.get(stream.index()).copied().unwrap_or_default()
    }

    fn covers_until(&self) -> Timestamp {
        Timestamp { logical: self.cut.covers_until, instant: self.requested }
    }
}

#[derive(Debug)]
struct Query {
    requested: Instant,
    requested_at: LogicalTime,
    /// When a collector first showed that it is the source which keeps us waiting. A planner that
    /// cannot reach its collectors learns nothing about the streams, and records no outage.
    source_slow_since: Option<Instant>,
    /// A stream has failed all collectors, so producers' requests have failed too.
    has_failed: bool,
    /// A planner before this one had found a stream out of reach.
    is_outage_inherited: bool,
    /// See [`Event::Watched`](super::Event::Watched).
    watched: Option<(Instant, Availability)>,
}

/// What a query for the streams' ends has found.
pub struct Found<'a> {
    /// Nowhere less than the ends of the cut before.
    pub ends: Vec<StreamEnd>,
    /// Whether any of them is more.
    pub is_new: bool,
    pub reports: &'a [ReceiverReport],
}

/// When the next cut should be made, and what else a cut must know of the planner.
pub struct Schedule {
    pub interval: Duration,
    pub reach_millis: Option<u64>,
    /// The reach that is to come into force. A shorter one does so only after a further cut is kept.
    pub requested_reach_millis: Option<u64>,
    /// When the next held trace falls due.
    pub held_due: Option<LogicalTime>,
    /// Whether the producers may be OpenTelemetry Collectors, which back off for long after a request has timed out.
    pub is_otlp: bool,
    /// Whether the producers write to brokers, and give up on a span after some time.
    pub is_topic: bool,
    pub senders: SenderModel,
    /// How many blocks may wait to be owned, and the time after which the oldest of those that do has entered.
    pub unowned: (u64, LogicalTime),
}

/// The cuts that are not yet indexed, and the clock.
#[derive(Debug)]
pub struct Cuts {
    clock: Clock,
    pub real_clock: RealClock,
    pending: VecDeque<Pending>,
    /// When the newest cut that is not provisional was answered, and its ends.
    kept: Option<(Instant, Vec<StreamEnd>)>,
    query: Option<Query>,
    next_query: Instant,
    /// When the newest cut was requested, if this planner has made one.
    last_requested_at: Option<LogicalTime>,
    /// When that was answered, or else when this planner started.
    answered: Instant,
    /// How many it has made.
    count: u64,
    /// The [`Cut::covers_until`] of the newest cut.
    covered_until: LogicalTime,
    /// The times at which recent cuts will have aged by the reach, oldest first.
    deadlines: VecDeque<LogicalTime>,
    /// How much of a cut's time the receivers' answers have lately left unconfirmed, as writes were under way.
    unconfirmed_millis: u64,
    /// When the newest cut was answered.
    time: LogicalTime,
    /// Everything that entered any stream before this is indexed.
    pub indexed_until: Timestamp,
    pub faults: Faults,
    /// What follows from those.
    pub outages: Outages,
    /// When the last outage ended that this planner has recorded because the streams could not be read.
    source_outage_end: Option<LogicalTime>,
    pub receivers: Receivers,
    /// Set if the reach is in time, and the streams are no log of requests.
    pub watch: Option<Watch>,
    pub copy_lag: CopyLag,
}

impl Cuts {
    /// Goes on from what the `last` plan has recorded. The time from that plan until `now` is lost, which
    /// can only make us wait longer and look back further.
    pub fn resume(last: Option<&Plan>, now: Instant) -> Self {
        let (time, indexed_until) = last.map(|it| (it.time, it.indexed_until)).unwrap_or_default();
        let (outages, receivers, cuts) = last
            .map(|it| (it.outages.clone(), it.receivers.clone(), it.pending_cuts.clone()))
            .unwrap_or_default();
        let covered_until = cuts.last().map_or(indexed_until, |cut| cut.covers_until);
        Self {
            clock: Clock::new(time, now),
            real_clock: RealClock::resume(last, now),
            pending: cuts
                .into_iter()
                .map(|cut| Pending { cut, requested: None, is_provisional: false })
                .collect(),
            kept: None,
            query: None,
            next_query: now,
            last_requested_at: None,
            answered: now,
            count: 0,
            covered_until,
            deadlines: VecDeque::new(),
            unconfirmed_millis: 0,
            time,
            indexed_until: Timestamp { logical: indexed_until, instant: None },
            faults: last.map(Plan::faults).unwrap_or_default(),
            outages,
            source_outage_end: None,
            receivers: Receivers::resume(&receivers, covered_until, time),
            watch: None,
            copy_lag: last.map(CopyLag::resume).unwrap_or_default(),
        }
    }

    /// The pending cuts for a plan to record, so that their times do not die with this planner. There are
    /// none unless indexing is behind, as it is behind an open transaction.
    pub fn saved(&self) -> Vec<Cut> {
        let is_behind =
            |oldest: &&Pending| self.time.since(oldest.cut.answered_at) >= BEHIND_MILLIS;
        let Some(newest) = self.pending.front().filter(is_behind).and(self.pending.back()) else {
            return Vec::new();
        };
        let count_max = (SAVED_ENDS_MAX / newest.cut.ends.len().max(1)).clamp(2, SAVED_MAX);
        let step = self.pending.len().div_ceil(count_max);
        // Whether a stream has ended is for each planner to find out, as the next run may follow it.
        let save = |Pending { cut, .. }: &Pending| Cut {
            ends: cut.ends.iter().map(|end| StreamEnd::at(end.offset)).collect(),
            ..*cut
        };
        self.pending.iter().skip((self.pending.len() - 1) % step).step_by(step).map(save).collect()
    }

    /// A log of requests is judged by the queries too, until its first receiver has reported.
    pub fn intake(&self) -> Intake {
        if self.receivers.is_empty() { Intake::Direct } else { Intake::Receivers }
    }

    /// Whether the reach has yet to pass since some cut that found anything new.
    pub fn has_deadline(&self) -> bool {
        !self.deadlines.is_empty()
    }

    /// How long it will be until the last outage, and the reach after it, have passed.
    pub fn outage_left(&self, reach_millis: Option<u64>) -> Duration {
        let end = Some(self.outages.end_with_refusals()).filter(|&end| end > LogicalTime(0));
        let over_at = end.zip(reach_millis).map(|(end, reach)| end.plus(reach));
        Duration::from_millis(over_at.unwrap_or_default().since(self.covered_until))
    }

    /// Whether senders may still be trying a receiver that has failed or stopped.
    pub fn awaits_failover(&self) -> bool {
        self.outages.failover_millis(self.covered_until) > 0
    }

    /// Whether the streams could not be read in the last outage. Receivers may have failed for that reason.
    pub fn is_source_outage(&self) -> bool {
        let is_last = |end: LogicalTime| self.outages.end() <= end.plus(FAILOVER_MILLIS);
        self.source_outage_end.is_some_and(|end| self.intake() == Intake::Direct || is_last(end))
    }

    /// Whether a full log has dropped all that it may, and still refuses requests.
    pub fn is_log_stopped(&self, reach_millis: u64) -> bool {
        self.receivers
            .drained_at(&self.outages, reach_millis)
            .is_some_and(|it| it <= self.indexed_until.logical)
    }

    /// The logical time at `now`, rounded up.
    pub fn time_at(&self, now: Instant) -> LogicalTime {
        self.clock.read(now).plus(1)
    }

    /// The planner is running.
    pub fn tick(&mut self, now: Instant) {
        self.clock.tick(now);
    }

    /// When the next query is due, unless one is under way.
    pub fn next_query(&self) -> Option<Instant> {
        self.query.is_none().then_some(self.next_query)
    }

    pub fn start_query(&mut self, now: Instant) {
        let requested_at = self.clock.read(now);
        self.query = Some(Query {
            requested: now,
            requested_at,
            source_slow_since: None,
            has_failed: false,
            is_outage_inherited: self.outages.open_since.is_some(),
            watched: None,
        });
    }

    pub fn on_slow_source(&mut self, now: Instant) {
        let Some(query) = &mut self.query else { return };
        let slow_for = now - *query.source_slow_since.get_or_insert(now);
        if slow_for >= self.stall_min() {
            self.outages.open_since.get_or_insert(self.covered_until);
        }
        // This time will be recorded as an outage, so it may pass. But while a log of requests is out
        // of reach, no receiver is known to be accepting.
        if self.intake() == Intake::Direct {
            self.clock.run_on(now, None);
        }
    }

    /// A producer whose request has failed rests before the next, so this is a total outage however short it is.
    /// Receivers report their own failures.
    pub fn on_failed_source(&mut self) {
        if self.intake() == Intake::Direct
            && let Some(query) = &mut self.query
        {
            query.has_failed = true;
            self.outages.open_since.get_or_insert(self.covered_until);
        }
    }

    pub fn on_watched(&mut self, until: Instant, availability: Availability) {
        self.query.iter_mut().for_each(|it| it.watched = Some((until, availability)));
    }

    /// Whether a stream has failed all collectors in the query that is under way.
    pub fn has_source_failed(&self) -> bool {
        self.query.as_ref().is_some_and(|it| it.has_failed)
    }

    /// Receivers report their own stalls, and a bucket may well take longer for a query.
    fn stall_min(&self) -> Duration {
        if self.intake() == Intake::Direct { STALL_MIN } else { OUTAGE_MIN }
    }

    /// Records the outage of the streams that the answer to `query` has ended, if there was one.
    fn end_outage(&mut self, query: &Query, now: Instant, schedule: &Schedule) {
        let slow_for = query.source_slow_since.map(|since| now - since).unwrap_or_default();
        let (until, availability) = query.watched.unwrap_or((now, Availability::Steady));
        let has_failed = slow_for >= OUTAGE_MIN || query.has_failed;
        let unseen_millis =
            self.watch.as_ref().filter(|_| has_failed).map_or(0, Watch::unseen_millis);
        let in_doubt_millis =
            self.watch.as_mut().and_then(|it| it.on_cut(until, availability, self.time));
        self.outages.cut_at = self.watch.as_ref().map(Watch::cut_at);
        let has_stalled = slow_for >= self.stall_min() || availability != Availability::Steady;
        let since = self.outages.open_since.take().or(has_stalled.then_some(self.covered_until));
        let Some(since) = since else { return };
        let is_total = has_failed || query.is_outage_inherited || in_doubt_millis.is_some();
        let may_back_off = schedule.is_otlp && self.intake() == Intake::Direct;
        // The clock stands still while no collector answers, and a planner cannot know how old an inherited outage is.
        let lasted_millis = match query.is_outage_inherited && may_back_off {
            true => BACKOFF_SETTLED_MILLIS,
            false => {
                self.time.since(since).max(in_doubt_millis.unwrap_or(slow_for.as_millis() as u64))
                    + unseen_millis
            }
        };
        let away = StreamsAway {
            millis: lasted_millis,
            has_failed: is_total,
            is_otlp: schedule.is_otlp,
            is_log: self.intake() == Intake::Receivers,
        };
        self.faults.record(since..self.time, Cause::StreamsAway(away));
        if schedule.is_topic && self.time.since(since) >= LOSSY_OUTAGE_MILLIS_MIN {
            let ended = Moment { time: self.time, at_millis: 0 };
            self.faults.record_loss(Loss::new(since..self.time, ended, true));
        }
        self.source_outage_end = is_total.then_some(self.time).or(self.source_outage_end);
    }

    /// Brings the outages up to date with the faults, and with what is declared about the `senders`.
    pub fn derive_outages(&mut self, senders: SenderModel, reach_millis: u64) {
        self.outages.set_times(senders.outages(&self.faults, reach_millis));
    }

    /// Forgets the faults that have no bearing on what entered at `time` or later.
    pub fn forget_before(&mut self, time: LogicalTime, senders: SenderModel, reach_millis: u64) {
        senders.settle(&mut self.faults, time, reach_millis);
        self.outages.forget_before(time, reach_millis);
        self.real_clock.real_time.forget_before(
            self.outages.sent_at_the_earliest(time, reach_millis).minus(reach_millis),
        );
    }

    /// Makes a cut of what was `found`, and schedules the next query.
    pub fn finish_query(&mut self, now: Instant, found: Found, schedule: Schedule) {
        let query = self.query.take().expect("ends answer a query");
        let requested = query.requested_at;
        self.time = self.time_at(now);
        self.real_clock.on_cut(now, self.time);
        self.end_outage(&query, now, &schedule);
        let previous = self.last_requested_at.replace(requested);
        let elapsed_millis = (now - std::mem::replace(&mut self.answered, now)).as_millis() as u64;
        let reach_millis = schedule.reach_millis.unwrap_or(0);
        let (answered, patience_millis) = (self.time, schedule.senders.patience_millis);
        let times = CutTimes {
            previous,
            requested,
            answered,
            elapsed_millis,
            patience_millis,
            discovery_millis: schedule.senders.discovery_millis(),
            follows_drains: schedule.senders.follows_drains(),
            reach_millis,
        };
        let covered_before = self.covered_until;
        self.receivers.observe(found.reports, times, &mut self.faults, &self.outages);
        self.covered_until = self.receivers.cover(&mut self.faults, &self.outages, times);
        self.copy_lag.on_cut(self.time, found.is_new.then_some(&found.ends), reach_millis);
        if let lag_millis @ 1.. = self.copy_lag.millis() {
            let copied_until = LogicalTime(self.covered_until.0.saturating_sub(lag_millis));
            self.covered_until = copied_until.max(covered_before);
        }
        self.derive_outages(schedule.senders, reach_millis);
        self.outages.stops.record(self.time, self.clock.held_millis(now));
        self.clock.run_on(now, self.receivers.clock_limit(&self.outages, reach_millis));

        let cut =
            Cut { ends: found.ends, covers_until: self.covered_until, answered_at: self.time };
        let is_provisional = self.is_too_soon(&cut, now, &schedule);
        if !is_provisional {
            self.kept = Some((now, cut.ends.clone()));
        }
        self.pending.pop_back_if(|it| it.is_provisional);
        self.pending.push_back(Pending { cut, requested: Some(query.requested), is_provisional });
        if self.pending.len() > PENDING_MAX {
            let mut from_newest = self.pending.len();
            self.pending.retain(|_| {
                from_newest -= 1;
                from_newest.is_multiple_of(2)
            });
        }
        self.deadlines.retain(|&deadline| deadline > requested);
        let reach = schedule.reach_millis.filter(|_| found.is_new);
        let is_answered = found.reports.iter().any(|it| it.is_answer);
        let unconfirmed_millis = requested.since(self.covered_until) * u64::from(is_answered);
        self.unconfirmed_millis =
            unconfirmed_millis.clamp(self.unconfirmed_millis * 31 / 32, UNCONFIRMED_MILLIS_MAX);
        self.deadlines.extend(reach.map(|reach| self.time.plus(reach + self.unconfirmed_millis)));
        self.count += 1;
        self.next_query = query.requested + self.time_to_next_query(requested, schedule);
    }

    /// Whether too many blocks would wait to be owned if cuts like `cut` were kept at this rate. The last never is.
    fn is_too_soon(&self, cut: &Cut, now: Instant, schedule: &Schedule) -> bool {
        let Some(((kept_at, kept), reach)) = self.kept.as_ref().zip(schedule.reach_millis) else {
            return false;
        };
        let (blocks_max, entered_after) = schedule.unowned;
        let blocks = cut.ends.iter().zip(kept).filter(|(end, kept)| end > kept).count() as u64;
        let outage_millis = self.outage_left(Some(reach)).as_millis() as u64;
        let reach = schedule.requested_reach_millis.map_or(reach, |it| it.min(reach));
        let wait_millis = reach.max(self.time.since(entered_after) + outage_millis);
        // A block waits for the next kept cuts too, so a wait must have room for several.
        let spacing_millis = wait_millis.saturating_mul(blocks) / blocks_max.max(4 * blocks).max(1);
        now - *kept_at < Duration::from_millis(spacing_millis)
            && cut.ends.iter().any(|it| !it.is_final)
    }

    /// Only a cut can show that the reach has passed since an earlier one, that an outage is over, or that a held trace is due. So
    /// when such a deadline is near, the next cut is made right at it, which saves traces up to an
    /// interval of waiting.
    fn time_to_next_query(&self, requested: LogicalTime, schedule: Schedule) -> Duration {
        let Schedule { interval, held_due, reach_millis, .. } = schedule;
        if self.count < FIRST_CUTS && self.intake() == Intake::Receivers {
            return interval / 2;
        }
        let held_due = held_due.filter(|&due| due > requested);
        // With receivers, the wait after an outage ends only with their next reports.
        let outage_over = reach_millis.filter(|_| self.intake() == Intake::Direct);
        let outage_over = outage_over.and_then(|it| self.outages.next_over_at(requested, it));
        let deadline =
            [self.deadlines.front().copied(), held_due, outage_over].into_iter().flatten().min();
        let to_deadline = deadline.map(|deadline| Duration::from_millis(deadline.since(requested)));
        let to_deadline = to_deadline.filter(|&it| it <= interval * 5 / 4);
        to_deadline.map_or(interval, |to_deadline| to_deadline.max(interval / 2))
    }

    /// The ends of `stream` in the cuts that are yet to be indexed, oldest first.
    pub fn pending_ends(&self, stream: StreamId) -> impl DoubleEndedIterator<Item = StreamEnd> {
        self.pending.iter().filter(|it| !it.is_provisional).map(move |cut| cut.end(stream))
    }

    /// The time after which everything beyond `end` has entered `stream`.
    pub fn entered_after(&self, stream: StreamId, end: StreamEnd) -> Timestamp {
        let within = self.pending.partition_point(|cut| cut.end(stream) <= end);
        within.checked_sub(1).map_or(self.indexed_until, |last| self.pending[last].covers_until())
    }

    /// The time by which everything up to `end` had entered `stream`.
    pub fn entered_by(&self, stream: StreamId, end: StreamEnd) -> LogicalTime {
        let short = self.pending.partition_point(|cut| cut.end(stream) < end);
        self.pending.get(short).map_or(self.time, |it| it.cut.answered_at)
    }

    /// Drops the cuts up to which every stream is indexed, and advances [`Self::indexed_until`].
    pub fn retire(&mut self, indexed: impl Fn(usize) -> StreamEnd) {
        let is_indexed =
            |it: &mut Pending| it.cut.ends.iter().enumerate().all(|(n, &end)| end <= indexed(n));
        while let Some(cut) = self.pending.pop_front_if(is_indexed) {
            self.indexed_until = cut.covers_until();
        }
    }

    /// Takes back what cuts have claimed of `stream` beyond `end`.
    pub fn limit(&mut self, stream: StreamId, end: StreamEnd) {
        let claimed = self.pending.iter_mut().filter_map(|it| it.cut.ends.get_mut(stream.index()));
        claimed.for_each(|claimed| *claimed = end.min(*claimed));
        self.copy_lag.limit(stream, end.offset);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn cuts_that_wait_to_be_indexed_take_bounded_memory_and_keep_the_newest_end() {
        let now = Instant::now();
        let mut cuts = Cuts::resume(None, now);
        for offset in 1..10_000 {
            cuts.start_query(now);
            let found = Found { ends: vec![StreamEnd::at(offset)], is_new: true, reports: &[] };
            let schedule = Schedule {
                interval: Duration::ZERO,
                reach_millis: None,
                requested_reach_millis: None,
                held_due: None,
                is_otlp: false,
                is_topic: false,
                senders: SenderModel::default(),
                unowned: (u64::MAX, LogicalTime(0)),
            };
            cuts.finish_query(now, found, schedule);
            assert!(cuts.saved().len() <= SAVED_MAX);
            assert!(cuts.pending.len() <= PENDING_MAX);
            assert_eq!(cuts.pending_ends(StreamId(0)).next_back(), Some(StreamEnd::at(offset)));
        }
    }

    /// When a trace is due that has entered at the start, with a reach of 5 s, after a query that has taken 100 ms.
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn deadline_after(start_query: impl FnOnce(&mut Cuts, Instant)) -> u64 {
        let (now, interval) = (Instant::now(), Duration::from_millis(100));
        let mut cuts = Cuts::resume(None, now);
        start_query(&mut cuts, now);
        let found = Found { ends: vec![StreamEnd::at(1)], is_new: true, reports: &[] };
        let schedule = Schedule {
            interval,
            reach_millis: Some(5_000),
            requested_reach_millis: None,
            held_due: None,
            is_otlp: false,
            is_topic: false,
            senders: SenderModel::default(),
            unowned: (u64::MAX, LogicalTime(0)),
        };
        cuts.finish_query(now + interval, found, schedule);
        cuts.outages.deadline(LogicalTime(0), 5_000).0
    }

    /// Collectors that keep watch can miss so short a failure.
    #[test]
    fn producers_get_a_whole_reach_after_any_failure_of_a_stream() {
        assert_eq!(deadline_after(Cuts::start_query), 5_000);
        let deadline = deadline_after(|cuts, now| {
            cuts.start_query(now);
            cuts.on_failed_source();
        });
        assert!(deadline > 5_100, "{deadline}");
    }

    #[test]
    fn so_they_do_after_one_that_only_the_last_planner_has_seen() {
        let deadline = deadline_after(|cuts, now| {
            cuts.outages.open_since = Some(LogicalTime(0));
            cuts.start_query(now);
        });
        assert!(deadline > 5_100, "{deadline}");
    }

    #[test]
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn an_outage_of_a_topic_that_has_outlasted_the_wait_for_its_producers_marks_its_traces() {
        let is_marked = |is_topic, seconds, error_after| {
            let now = Instant::now();
            let mut cuts = Cuts::resume(None, now);
            cuts.start_query(now);
            cuts.on_failed_source();
            (0..seconds).for_each(|it| cuts.on_slow_source(now + Duration::from_secs(it)));
            let found = Found { ends: vec![StreamEnd::at(1)], is_new: true, reports: &[] };
            let schedule = Schedule {
                interval: Duration::from_millis(100),
                reach_millis: Some(5_000),
                requested_reach_millis: None,
                held_due: None,
                is_otlp: false,
                is_topic,
                senders: SenderModel::default(),
                unowned: (u64::MAX, LogicalTime(0)),
            };
            cuts.finish_query(now + Duration::from_secs(seconds), found, schedule);
            cuts.outages.may_have_lost(&etg_senders::UnderWay {
                during: LogicalTime(error_after)..LogicalTime(500_000),
                error_after: LogicalTime(error_after),
                began_at_millis: Some(1 << 40),
                do_clocks_agree: true,
            })
        };
        assert!(is_marked(true, 300, 0) && is_marked(true, 300, 299_000));
        assert!(!is_marked(true, 300, 310_000), "it began later");
        assert!(!is_marked(true, 200, 0) && !is_marked(false, 300, 0));
    }
}
