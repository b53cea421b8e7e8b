//! The one model of a sender, from which every wait and mark for a fault follows.
//!
//! A try that meets a fault hangs for up to 10 s, or fails at once. Its sender then rests, for half as long again after
//! each failure, and tries anew until its patience is over. It leaves a receiver that has failed for one that accepts, but
//! comes back to one that has only turned it away. A request that is held up for 5 s may be dropped.
//!
//! | Fault | Spans enter by | With `--failover` | With `--sender-retry` |
//! |---|---|---|---|
//! | A stall, or a slow write | Its end, and as long again for a stall | The same | The same |
//! | A write that is late by under 2 s | As much later as the write was, at most | The same | The same |
//! | A receiver fails | 20 s later. After that, one try and one rest later for as long as it is away | That time and one rest later | That time later |
//! | It fails while others are lost | One try and one rest later for each of them | As if it were alone | As if it were alone |
//! | It is cut off, and no other is reached | As if it had failed. Its senders are stuck until one is heard | The same | The same |
//! | No sender reaches any receiver after it fails | As if it had failed | One rest after the first is back, for the traces since then | The same |
//! | A receiver stops | As if it had failed, unless senders are balanced | Nothing | As if it had failed |
//! | Refusals | One rest after the last | The same | The same |
//! | No receiver, or a full log | One rest after its end | The same | The same |

use std::collections::BTreeMap;
use std::ops::Range;

use etg_stream::{LogicalTime, Moment, StreamId};
use serde::{Deserialize, Serialize};

use super::awaiting::{Failures, Terms};
use super::backoff::{Backoff, FAILOVER_MILLIS, LOSS_MILLIS_MIN, SENDER_TIMEOUT_MILLIS};
use super::delays::Onset;
use super::faults::{Break, Cause, Failure, Fault, Faults, How, LastBreak, Refusals, StreamsAway};
use super::losses::Loss;
use super::outages::{Culprit, Outage, OutageKind, Outages};
use super::retries::Retries;

/// Beyond so many faults, those that are over are kept only as their outages.
const FAULTS_MAX: usize = 32;
/// That spares so many failures whose senders may still be stuck, the oldest first. The traces of any others are marked.
const STUCK_FAILURES_MAX: usize = 32;
/// It also spares so many silences whose senders are unheard. The senders of any others count as silent for good.
const OPEN_SILENCES_MAX: usize = 64;
/// A request is awaited while it times out at so many lost receivers in a row, which takes 101 s. Traces of that time are marked anyway.
const LOST_IN_A_ROW_MAX: usize = 4;
/// Faults that end less far apart have ended together.
const SAME_END_MILLIS: u64 = 2_000;
/// Two checks at HAProxy's default interval take up to 4 s.
const DISCOVERY_MILLIS_MIN: u64 = 5_000;
/// A Kafka producer's usual timeout. An outage in which a silent broker was given up has lasted at least this long.
const PRODUCER_TIMEOUT_MILLIS: u64 = 60_000;

/// What is assumed of the senders. By default that is the worst ordinary one, and an operator can declare better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SenderModel {
    /// Senders come only through a load balancer that obeys `/readyz`.
    pub is_balanced: bool,
    /// Within this time after a receiver fails or stops, no sender uses it.
    pub failover_millis: Option<u64>,
    /// Within this time, a request that met a failed receiver has been acknowledged by another. With Kafka or files, a
    /// producer has caught up within this time after a stream is back.
    pub retry_millis: Option<u64>,
    /// A sender that cannot deliver keeps trying for at most this long.
    pub patience_millis: u64,
}

/// A receiver's failure, as far as it concerns that receiver's own senders.
#[derive(Clone, Debug)]
pub struct LostReceiver {
    /// The slot that it had.
    pub slot: StreamId,
    /// From the failure until no sender can be stuck there any longer. It is empty if senders are declared to leave, and had somewhere to go.
    pub stuck: Range<LogicalTime>,
    /// If all receivers may have been [cut off](super::CutOff) with it, and that is over: by when all senders have tried again.
    pub all_retried_by: Option<LogicalTime>,
    /// See [`Failure::unseen_millis`].
    pub unseen_millis: u64,
    /// See [`Failure::back`].
    pub back: Option<LogicalTime>,
    /// See [`Failure::fails_tries_at_once`].
    pub fails_tries_at_once: bool,
    /// See [`Failure::is_slot_taken`].
    pub is_slot_taken: bool,
}

impl LostReceiver {
    /// Whether what enters `slot` has come to a receiver at another address.
    pub fn is_elsewhere(&self, slot: StreamId) -> bool {
        slot != self.slot || self.is_slot_taken
    }
}

impl Default for SenderModel {
    fn default() -> Self {
        Self {
            is_balanced: false,
            failover_millis: None,
            retry_millis: None,
            patience_millis: 3_600_000,
        }
    }
}

impl SenderModel {
    /// Whether nothing is declared.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Whether senders leave a receiver while it drains.
    pub fn follows_drains(&self) -> bool {
        self.is_balanced || self.failover_millis.is_some()
    }

    /// How long a load balancer may take to use a receiver that has become ready. One that is slow to drop a receiver is slow at that too.
    /// A proxy that retries at once tries all that it has.
    pub fn discovery_millis(&self) -> u64 {
        match self.retry_millis {
            Some(_) if !self.follows_drains() => 0,
            _ => DISCOVERY_MILLIS_MIN.max(self.failover_millis.unwrap_or(0) / 2),
        }
    }

    /// Whether senders are declared to leave a receiver that has failed.
    pub fn leave_failed_receivers(&self) -> bool {
        self.failover_millis.or(self.retry_millis).is_some()
    }

    /// Whether a sender may stay with a receiver that has ceased to accept in this way, until that is back.
    pub(crate) fn may_stay(&self, how: How) -> bool {
        !(self.leave_failed_receivers() || how == How::Stopped && self.is_balanced)
    }

    /// Until when a sender may be stuck at a receiver that has had this `failure` `since` then.
    fn stuck_until(&self, since: LogicalTime, failure: &Failure) -> LogicalTime {
        let given_up = since.plus(self.patience_millis);
        let end = failure.retried_by(since).map_or(given_up, |it| it.min(given_up));
        match failure.slot {
            None => since,
            Some(_) if failure.may_be_total() => given_up,
            Some(_) => {
                let end = if self.may_stay(failure.how) { end } else { since };
                self.all_retried_by(since, failure).map_or(end, |it| it.clamp(end, given_up))
            }
        }
    }

    /// See [`LostReceiver::all_retried_by`]. Another receiver that is reached within a timeout or the declared failover was not cut off.
    fn all_retried_by(&self, since: LogicalTime, failure: &Failure) -> Option<LogicalTime> {
        let millis = self.failover_millis.unwrap_or(0).max(SENDER_TIMEOUT_MILLIS);
        let cut_off = failure.cut_off.filter(|it| it.is_over && it.until.since(since) > millis)?;
        Some(failure.caught_up(since..cut_off.until))
    }

    /// The receivers that have failed, or stopped without their senders leaving.
    pub fn lost_receivers(self, faults: &Faults) -> Vec<LostReceiver> {
        let stuck = |Fault { during, cause }: &Fault| {
            let Cause::Failure(failure) = cause else { return None };
            (failure.how == How::Failed || failure.how == How::Stopped && !self.follows_drains())
                .then_some(LostReceiver {
                    slot: failure.slot?,
                    stuck: during.start..self.stuck_until(during.start, failure),
                    all_retried_by: self.all_retried_by(during.start, failure),
                    unseen_millis: failure.unseen_millis,
                    back: failure.back,
                    fails_tries_at_once: failure.fails_tries_at_once,
                    is_slot_taken: failure.is_slot_taken,
                })
        };
        faults.recent.iter().filter_map(stuck).collect()
    }

    /// What `faults` mean for traces whose producers keep this reach.
    pub fn outages(self, faults: &Faults, reach_millis: u64) -> Outages {
        let before = (faults.earlier.clone(), faults.earlier_break);
        self.derive(before, &faults.recent, &Failures::among(&faults.recent), reach_millis).0
    }

    /// Keeps only the outages of the `faults` that were over before `time`, and of the oldest if they are too many.
    /// Forgets those that have no bearing on what entered from then on.
    pub fn settle(self, faults: &mut Faults, time: LogicalTime, reach_millis: u64) {
        let failures = Failures::among(&faults.recent);
        let is_declared = self.leave_failed_receivers();
        faults.forget_held_up(&failures, if is_declared { LogicalTime(u64::MAX) } else { time });
        let Faults { recent, earlier, earlier_break } = faults;
        let newest = recent.iter().map(|it| it.during.end).max().unwrap_or_default();
        let mut excess = recent.len().saturating_sub(FAULTS_MAX);
        let (mut stuck, mut silent) = (0, 0);
        let is_settled = |it: &mut Fault| {
            let is_stuck = matches!(&it.cause, Cause::Failure(failure)
                if failure.back.is_some() && newest < self.stuck_until(it.during.start, failure));
            stuck += usize::from(is_stuck);
            if is_stuck && stuck <= STUCK_FAILURES_MAX && time <= newest {
                return false;
            }
            let is_open = match &it.cause {
                Cause::Failure(failure) => failure.back.is_none(),
                Cause::Silence(silence) => {
                    silent += usize::from(silence.is_open());
                    silence.is_open() && silent <= OPEN_SILENCES_MAX
                }
                _ => false,
            };
            let is_excess = !is_open && excess > 0 && it.during.end < newest;
            excess -= usize::from(is_excess);
            let is_forgotten = it.during.start.plus(self.patience_millis) < time;
            is_excess || it.during.end < time && (!is_open || is_forgotten)
        };
        let settled = Vec::from_iter(recent.extract_if(.., is_settled));
        let before = (std::mem::take(earlier), *earlier_break);
        let (outages, last_break) = self.derive(before, &settled, &failures, reach_millis);
        let next = recent.iter().find(|it| matches!(it.cause, Cause::Break(_)));
        let next_start = next.map_or(time, |it| it.during.start.min(time));
        *earlier_break = last_break.filter(|it| next_start <= it.caught_up);
        *earlier = outages.times();
        earlier.forget_before(time, reach_millis);
    }

    /// Adds `faults` to what earlier ones have left. Their silences are judged by all `failures`.
    fn derive(
        self,
        (mut outages, last_break): (Outages, Option<LastBreak>),
        faults: &[Fault],
        failures: &Failures,
        reach_millis: u64,
    ) -> (Outages, Option<LastBreak>) {
        outages.patience_millis = Some(self.patience_millis);
        let mut derived = Derived {
            model: self,
            faults,
            failures,
            reach_millis,
            outages,
            last_break,
            full_log_backoff: Backoff::Sender,
        };
        for Fault { during, cause } in faults {
            derived.add(during.clone(), cause);
        }
        (derived.outages, derived.last_break)
    }
}

/// The outages of the faults up to some start.
struct Derived<'a> {
    model: SenderModel,
    faults: &'a [Fault],
    failures: &'a Failures,
    reach_millis: u64,
    outages: Outages,
    last_break: Option<LastBreak>,
    /// Who has backed off when the log was last full.
    full_log_backoff: Backoff,
}

impl Derived<'_> {
    fn add(&mut self, during: Range<LogicalTime>, cause: &Cause) {
        let Range { start, end } = during;
        match *cause {
            Cause::Stall(millis) => self.outages.add_stall(during, millis, Onset::WithoutQueue),
            Cause::SlowWrite(millis, at_millis) => {
                self.outages.add_slow_write(during, (millis, at_millis), Onset::WithoutQueue);
            }
            Cause::Failure(ref failure) => self.add_failure(during, failure),
            Cause::Refusals(refusals) => self.add_refusals(during, refusals),
            Cause::Break(it) => self.add_break(during, it),
            Cause::Stranded { since, how, has_grpc_senders, may_be_total, is_unheard }
                if may_be_total || self.model.may_stay(how) =>
            {
                let rest_millis =
                    Backoff::of_senders(has_grpc_senders).catch_up_millis(end.since(since));
                // A sender may have been between two tries when it began.
                let start = start.minus(SENDER_TIMEOUT_MILLIS + rest_millis).max(since);
                self.outages.unite(Outage::new(OutageKind::Stranded, start..end.plus(rest_millis)));
                if is_unheard && !self.model.may_stay(how) {
                    self.add_unheard(since..end, how, rest_millis);
                }
            }
            Cause::Stranded { .. } => {}
            Cause::WriteOff(at_millis) => {
                let rest_millis = self.full_log_backoff.catch_up_millis(u64::MAX);
                let (since, time) = (self.outages.refused_since(start), end.plus(rest_millis));
                self.outages.unite(Outage::new(OutageKind::WrittenOff, since..time));
                self.outages.give_up_refused(start);
                let ended = Moment { time, at_millis: at_millis.saturating_add(rest_millis) };
                self.outages.record_loss(Loss::new(start..time, ended, false));
            }
            Cause::StreamsAway(it) => self.add_streams_away(during, it),
            Cause::Silence(ref it) => {
                let terms = Terms {
                    failures: self.failures,
                    failover_millis: self.model.failover_millis,
                    do_senders_leave: self.model.leave_failed_receivers(),
                    reach_millis: self.reach_millis,
                };
                terms.add(&mut self.outages, during, it);
            }
        }
    }

    /// Senders are declared to leave a receiver that has ceased to accept in this way, but have reached no other `during` this time.
    ///
    /// The traffic may just have ended, so the traces from before do not wait. Once a sender is back, the others may rest for
    /// `rest_millis` more. After a failure, traces wait for that. A stop often goes with a pause of the traffic, so it only marks them.
    fn add_unheard(&mut self, during: Range<LogicalTime>, how: How, rest_millis: u64) {
        let retried_by = during.end.plus(rest_millis + self.reach_millis);
        self.outages.mark(during.start..retried_by);
        if how == How::Failed {
            self.outages.record(OutageKind::Sender, during.end..retried_by);
        }
    }

    fn add_failure(&mut self, during: Range<LogicalTime>, failure: &Failure) {
        let SenderModel { failover_millis, retry_millis, .. } = self.model;
        if failure.how == How::Stopped && self.model.follows_drains() {
            return;
        }
        let (since, has_nowhere_to_go) = (during.start, failure.how == How::LogFull);
        let is_open = |it: &Fault| matches!(it.cause, Cause::Break(Break { back: None, .. }));
        let last_break = self.faults.iter().rfind(|it| matches!(it.cause, Cause::Break(_)));
        let used_until = since.plus(failover_millis.unwrap_or(u64::MAX));
        // A break has its own loss only once it is over, and the streams may end before that.
        let loss = match has_nowhere_to_go || last_break.is_some_and(is_open) {
            true => failure.loss.clone(),
            false if retry_millis.is_some() => None,
            false => failure.loss.as_ref().and_then(|it| it.until(used_until)),
        };
        loss.into_iter().for_each(|it| self.outages.record_loss(it));
        if has_nowhere_to_go {
            return;
        }

        let culprit = |backed_off_millis| {
            failure.address.map(|address| Culprit { address, backed_off_millis, sizes: 0 })
        };
        let outage = |kind, end, delay_millis| Outage {
            delay_millis,
            culprit: culprit(0),
            ..Outage::new(kind, since..end)
        };
        let hung_until = during.end.plus(SENDER_TIMEOUT_MILLIS);
        if let Some(millis) = retry_millis {
            let end = hung_until.min(used_until).plus(millis);
            return self.outages.unite(outage(OutageKind::Absence, end, Some(millis)));
        }
        // Its own outages come last, or it would seem to have sent retries to itself.
        if !failure.was_never_used {
            let last_failed_at = since.plus(failover_millis.unwrap_or(SENDER_TIMEOUT_MILLIS));
            let until = failure.back.unwrap_or(during.end).min(last_failed_at);
            self.fail_retries(since..until, failure.address, culprit);
        }
        if failover_millis.is_some() {
            // A try that hangs takes time too, so only part of the failover goes into rests. But until the receiver is back, tries
            // may also fail at once.
            let used_millis = used_until.min(hung_until).since(since);
            let hanging_millis = Backoff::failover_millis(used_millis);
            let away_millis =
                failure.back.map_or(used_millis, |it| it.since(since).min(used_millis));
            let millis =
                hanging_millis.max(away_millis + Backoff::longest_rest_millis(away_millis));
            self.outages.add(outage(OutageKind::Failover, since.plus(millis), Some(millis)));
        } else {
            let end = since.plus(FAILOVER_MILLIS);
            self.outages.begin_failover(outage(OutageKind::Failover, end, None));
            if !failure.was_never_used && !failure.has_refused {
                self.fail_at_each_lost(&during, failure);
            }
            self.outages.unite(outage(OutageKind::Absence, hung_until, None));
        }
    }

    /// A request that meets this `failure` may go on to each other receiver that is lost at its start, and time out there too.
    fn fail_at_each_lost(&mut self, during: &Range<LogicalTime>, failure: &Failure) {
        let hangs_until = |during: &Range<LogicalTime>, it: &Failure| {
            it.back.unwrap_or(during.end.plus(SENDER_TIMEOUT_MILLIS))
        };
        let (since, own_until) = (during.start, hangs_until(during, failure));
        let mut lost = BTreeMap::from([(failure.address, own_until)]);
        for Fault { during, cause } in self.faults.iter().take_while(|it| it.during.start <= since)
        {
            if let Cause::Failure(other @ Failure { how: How::Failed, was_never_used: false, .. }) =
                cause
                && !other.has_refused
                && other.address != failure.address
                && since < hangs_until(during, other)
            {
                lost.insert(other.address, hangs_until(during, other));
            }
        }
        // It is latest if it tries those first that are back first.
        let mut ends = Vec::from_iter(lost.into_values().map(|it| it.since(since)));
        ends.sort_unstable();
        let (mut count, mut millis, mut backed_off_millis) = (0, 0, 0);
        let mut failures = Backoff::at_each_failure().take(LOST_IN_A_ROW_MAX).peekable();
        for away_millis in ends {
            if let Some(earliest) = failures.next_if(|&it| it <= away_millis) {
                millis = (millis + SENDER_TIMEOUT_MILLIS).min(away_millis)
                    + Backoff::Sender.catch_up_millis(earliest);
                (count, backed_off_millis) = (count + 1, earliest);
            }
        }
        // What a full log has refused is awaited through any number of failures anyway.
        // So is what has met a time without any receiver.
        let is_near_break = |it: &Fault| {
            matches!(it.cause, Cause::Break(_))
                && it.during.start <= since.plus(SENDER_TIMEOUT_MILLIS)
                && since <= it.during.end
        };
        if count <= 1
            || self.outages.refused_since(since) < since
            || self.faults.iter().any(is_near_break)
        {
            return;
        }
        let culprit =
            failure.address.map(|address| Culprit { address, backed_off_millis, sizes: 0 });
        // A request that was due earlier may have begun with one of the others.
        let counts = |it: Culprit| self.is_another_in_use(it, failure.address);
        let due_since = self.outages.retries_at(since, self.reach_millis, counts).due_since;
        let end = own_until.min(since.plus(SENDER_TIMEOUT_MILLIS)).plus(millis);
        let outage = Outage::new(OutageKind::Failover, due_since.max(since.minus(millis))..end);
        self.outages.add(Outage { delay_millis: Some(millis), culprit, ..outage });
    }

    /// The requests that other faults have sent to the receiver at `address` may fail there too, `during` this time.
    fn fail_retries(
        &mut self,
        during: Range<LogicalTime>,
        address: Option<u64>,
        culprit: impl Fn(u64) -> Option<Culprit>,
    ) {
        let counts = |it: Culprit| self.is_another_in_use(it, address);
        let retries = self.outages.retries_at(during.start, self.reach_millis, counts);
        if retries.due_since < during.start {
            let end = during.end.plus(Backoff::Sender.catch_up_millis(retries.backed_off_millis));
            self.outages.add(retries.fail(end, culprit(retries.backed_off_millis)));
        }
        self.outages.prolong_refusals(self.full_log_backoff, during, 0);
    }

    /// Whether `culprit` may have had senders, and is not the receiver at `address`.
    fn is_another_in_use(&self, culprit: Culprit, address: Option<u64>) -> bool {
        let is_unused = |it: &Fault| match &it.cause {
            Cause::Failure(it) => it.was_never_used && it.address == Some(culprit.address),
            _ => false,
        };
        Some(culprit.address) != address && !self.faults.iter().any(is_unused)
    }

    fn add_refusals(&mut self, during: Range<LogicalTime>, refusals: Refusals) {
        let Refusals { address, has_failed, count, sizes, millis, ended_at_millis, .. } = refusals;
        if !refusals.seemed_ready && !self.model.may_stay(How::Failed) {
            return;
        }
        // The outages of a receiver's failure allow for a refusal by that receiver.
        let counts = |it: Culprit| match it.sizes {
            0 => self.is_another_in_use(it, address),
            _ => it.sizes & sizes != 0,
        };
        let retries = self.outages.retries_at(during.start, self.reach_millis, counts);
        let first = retries.backed_off_millis;
        let again =
            std::iter::successors(Some(first), |&it| Some(Backoff::after_another_failure(it)));
        let again = again.take(count.min(8) as usize).take_while(|&it| it - first <= millis);
        let backed_off_millis = again.last().unwrap_or(first);
        // The next try may take until a Collector's timeout to be refused, and a reach is waited for anyway.
        let try_millis = LOSS_MILLIS_MIN.saturating_sub(self.reach_millis);
        let rest_millis = Backoff::Sender.catch_up_millis(backed_off_millis) + try_millis;
        let end = during.end.plus(rest_millis.saturating_sub(refusals.unseen_millis));
        let culprit = Some(Culprit { address: address.unwrap_or(0), backed_off_millis, sizes });
        let own_millis = millis.saturating_sub(self.stopped_in_same_break(&during, &refusals));
        self.outages.add(retries.through(&during, own_millis).fail(end, culprit));
        self.outages.prolong_refusals(self.full_log_backoff, during.clone(), 0);
        if !has_failed {
            // The requests that wait behind a refused one in its sender get as long as after a failure.
            let end = during.end.plus(FAILOVER_MILLIS).plus(self.reach_millis);
            let outage = Outage::new(OutageKind::Stall, during.start..end);
            self.outages.add(Outage { delay_millis: Some(FAILOVER_MILLIS), ..outage });
            self.outages.hold_requests_up(during, millis, ended_at_millis);
        }
    }

    /// For how long the logical clock has stood still in a break that has ended together with these `refusals`, by that clock and by
    /// the wall clocks. The break passes that time on, which must not count twice.
    fn stopped_in_same_break(&self, during: &Range<LogicalTime>, refusals: &Refusals) -> u64 {
        let stopped =
            |fault: &Fault| match fault.cause {
                Cause::Break(Break { is_log_full: false, millis, back: Some(back), .. })
                    if back.time.0.abs_diff(during.end.0) < SAME_END_MILLIS
                        && back.at_millis.abs_diff(refusals.ended_at_millis) < SAME_END_MILLIS =>
                {
                    Some(millis.saturating_sub(
                        fault.during.end.since(fault.during.start) + SAME_END_MILLIS,
                    ))
                }
                _ => None,
            };
        self.faults.iter().find_map(stopped).unwrap_or(0)
    }

    fn add_break(&mut self, during: Range<LogicalTime>, it: Break) {
        let left = during.start;
        // The receivers of a full log are not ready, so a balancer closes their connections too.
        let backoff = Backoff::of_senders(it.has_grpc_senders);
        let earlier = self.last_break.filter(|it| left <= it.caught_up);
        let earlier_millis = earlier.map_or(0, |it| it.backed_off_millis + left.since(it.back));
        let backed_off_millis = earlier_millis.saturating_add(it.millis);
        let retries = self.outages.retries_at(left, self.reach_millis, |_| true);
        let failovers = if it.is_log_full { left..left } else { self.outages.take_failovers(left) };
        let start = retries.due_since.min(failovers.start);
        let before_millis = left.since(start).saturating_add(retries.stopped_millis);
        let failed_millis = backed_off_millis.max(before_millis.saturating_add(it.millis));
        let rest_millis = backoff.catch_up_millis(failed_millis);
        let end = during.end.plus(rest_millis.saturating_sub(it.unseen_millis));
        if it.is_log_full {
            self.full_log_backoff = backoff;
            // The retries may fill the log again, and some sender may be refused each time.
            self.outages.unite(Outage::new(OutageKind::FullLog, start..end));
        } else {
            // One more request may have hung in it.
            let backed_off_millis = Backoff::after_another_failure(failed_millis);
            let culprit = Culprit { backed_off_millis, ..Culprit::default() };
            let culprit = Some(culprit).filter(|_| backoff == Backoff::Sender);
            let retries = Retries { due_since: start, ..retries }.through(&during, it.millis);
            self.outages.add(retries.fail(end.max(failovers.end), culprit));
            self.outages.prolong_refusals(
                self.full_log_backoff,
                during.clone(),
                end.since(during.end),
            );
        }
        let Some(back) = it.back else { return };
        let caught_up = back.time.plus(backoff.catch_up_millis(backed_off_millis));
        self.last_break = Some(LastBreak { back: back.time, backed_off_millis, caught_up });
        if backed_off_millis >= LOSS_MILLIS_MIN {
            // To a sender, the break lasts until its channel has connected.
            let millis = backoff.reconnect_millis(backed_off_millis);
            let time = back.time.plus(millis.saturating_sub(it.unseen_millis));
            let back = Moment { time, at_millis: back.at_millis.saturating_add(millis) };
            let dropped_by = back.time.plus(SENDER_TIMEOUT_MILLIS);
            let end = if it.is_clock_in_doubt { dropped_by.max(end) } else { dropped_by };
            let during = left.minus(earlier_millis).max(start)..end;
            self.outages.record_loss(Loss::new(during, back, it.is_clock_in_doubt));
        }
    }

    fn add_streams_away(&mut self, during: Range<LogicalTime>, it: StreamsAway) {
        let declared_millis = self.model.retry_millis.filter(|_| !it.is_log).unwrap_or(u64::MAX);
        let caught_up = |backoff: Backoff, millis| {
            during.end.plus(backoff.catch_up_millis(millis).min(declared_millis))
        };
        // One collector that hangs can take a few seconds to get past. That must cost no more than a reach.
        let end = match it.millis >= LOSS_MILLIS_MIN {
            // Only the operator knows of a producer that waits for longer than usual at a silent broker.
            true if it.millis >= PRODUCER_TIMEOUT_MILLIS && declared_millis < u64::MAX => {
                during.end.plus(declared_millis)
            }
            true => caught_up(Backoff::Tcp, it.millis),
            false => caught_up(Backoff::Tcp, it.millis).min(during.end.plus(self.reach_millis)),
        };
        let retries = match it.is_log {
            true => Retries::none(during.start),
            false => self.outages.retries_at(during.start, self.reach_millis, |_| true),
        };
        self.outages.record(OutageKind::Stall, retries.due_since..end);
        if it.has_failed {
            let failed_millis = retries.backed_off_millis.saturating_add(it.millis);
            let has_timed_out = it.is_otlp && !it.is_log && failed_millis >= LOSS_MILLIS_MIN;
            let end =
                if has_timed_out { caught_up(Backoff::Sender, failed_millis) } else { during.end };
            let retries = retries.through(&during, if has_timed_out { it.millis } else { 0 });
            self.outages.add(retries.fail(end, None));
        }
    }
}
