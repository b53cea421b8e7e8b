//! The facts that plans record about faults: who failed, when and how.

use std::ops::Range;

use etg_stream::{LogicalTime, Moment, StreamId};
use serde::{Deserialize, Serialize};

use super::backoff::{BACKOFF_MILLIS_FIRST, Backoff};
use super::delays::Onset;
use super::losses::Loss;
use super::outages::{OutageKind, Outages};
use super::progress::Return;
use super::silence::Silence;

/// Refusals that go on are recorded as a new fault after so long, so that the wait for the first ones has an end.
const REFUSALS_MILLIS_MAX: u64 = 60_000;

/// The faults that may still keep a span from entering, or may have cost one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Faults {
    /// In the order of their starts.
    pub(super) recent: Vec<Fault>,
    /// What the faults have left that are no longer listed.
    pub(super) earlier: Outages,
    /// The last break among those faults, for as long as a further one may add to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) earlier_break: Option<LastBreak>,
}

/// What a break passes on to the next. In a crash loop no single one is long enough to cost a span, but all together are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LastBreak {
    /// When it ended, and how far senders had backed off by then.
    pub back: LogicalTime,
    pub backed_off_millis: u64,
    /// By when they had all tried again.
    pub caught_up: LogicalTime,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fault {
    /// From when all was last known to be well, to the last cut that has found the fault.
    pub during: Range<LogicalTime>,
    pub cause: Cause,
}

/// What has kept senders from delivering. Faults with the same start are considered in this order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// A receiver did not run, or its replies did not arrive, for so many milliseconds.
    Stall(u64),
    /// The log has delayed an acknowledgement by so many milliseconds, which ended at that time on a wall clock.
    SlowWrite(u64, u64),
    /// One receiver has failed or stopped.
    Failure(Failure),
    /// Receivers have turned requests away.
    Refusals(Refusals),
    /// No receiver was accepting, or the log was full.
    Break(Break),
    /// Nothing has shown that the senders of a receiver reach any other. The fields are those of its failure.
    Stranded {
        /// When the receiver failed.
        since: LogicalTime,
        /// The way in which it failed.
        how: How,
        /// Some of its senders used gRPC.
        has_grpc_senders: bool,
        /// See [`Failure::may_be_total`]. No declaration covers that.
        #[serde(default)]
        may_be_total: bool,
        /// Steady senders have reached no receiver at all since the failure, and no receiver has noticed a cut.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_unheard: bool,
    },
    /// An operator has given up what a full log keeps for the requests that it refuses. The log was last found full at
    /// this time on a wall clock.
    WriteOff(u64),
    /// Collectors could not read the streams, or nobody knows whether they could have.
    StreamsAway(StreamsAway),
    /// Steady senders have fallen silent.
    Silence(Silence),
}

/// See [`Cause::Failure`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// Its [`ReceiverReport::process`](etg_core::ReceiverReport::process).
    pub process: u64,
    /// Its [`ReceiverReport::address`](etg_core::ReceiverReport::address), unless its report is gone.
    pub address: Option<u64>,
    /// The way in which the receiver failed.
    pub how: How,
    /// It has ended before it can have had a sender, as one does that cannot start.
    pub was_never_used: bool,
    /// The slot that it had claimed, if it is known to have accepted any request.
    pub slot: Option<StreamId>,
    /// A receiver at another address has taken that slot over.
    #[serde(default)]
    pub is_slot_taken: bool,
    /// It is known to have refused requests, or to have been dead. Tries then fail without hanging, so senders back off faster.
    #[serde(default)]
    pub fails_tries_at_once: bool,
    /// It has refused requests in this failure, so they do not hang there.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_refused: bool,
    /// Its [`ReceiverReport::has_grpc_senders`](etg_core::ReceiverReport::has_grpc_senders).
    pub has_grpc_senders: bool,
    /// When a receiver was accepting at its address again.
    pub back: Option<LogicalTime>,
    /// A receiver at its address has failed again before all its senders had retried, and was away until this time at least. A sender
    /// that rested throughout the return has met one long failure.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relapsed_until: Option<LogicalTime>,
    /// So much real time may have passed in it while no planner made cuts.
    #[serde(default)]
    pub unseen_millis: u64,
    /// If its replies were lost, for how long all receivers may have been cut off with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut_off: Option<CutOff>,
    /// When requests hung in it or were refused, if that has gone on for long enough to cost one.
    pub loss: Option<Loss>,
}

/// A receiver has lost touch with all its senders, and nothing shows that they reach any other. One without a connection cannot
/// notice a cut, and neither can a restarted one. So only a sender that is heard ends this, or the senders' patience.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutOff {
    /// The last cut that has found it going on, or the one that has found it over.
    pub until: LogicalTime,
    /// Whether it is over.
    pub is_over: bool,
}

impl Failure {
    /// Whether all receivers may still be [cut off](CutOff).
    pub fn may_be_total(&self) -> bool {
        self.cut_off.is_some_and(|it| !it.is_over)
    }

    /// By when its senders have all tried again, if they could not deliver `during` this time.
    pub(super) fn caught_up(&self, during: Range<LogicalTime>) -> LogicalTime {
        let backoff = Backoff::of_senders(self.has_grpc_senders);
        during.end.plus(
            backoff
                .catch_up_millis(during.end.since(during.start).saturating_add(self.unseen_millis)),
        )
    }

    /// By when all senders that it has held up `since` then have retried at its address, if a receiver is back there.
    pub(super) fn retried_by(&self, since: LogicalTime) -> Option<LogicalTime> {
        let back = self.back?.max(self.relapsed_until.unwrap_or_default());
        Some(self.caught_up(since..back))
    }
}

/// How a receiver has ceased to accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum How {
    /// It is silent, or says that it cannot take requests.
    Failed,
    /// It has drained and stopped.
    Stopped,
    /// It has found the log full, and senders would fare no better at another.
    LogFull,
}

/// See [`Cause::Refusals`]. They follow each other so closely that one sender may have met them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusals {
    /// The address of the receiver, if it was only one.
    pub address: Option<u64>,
    /// It had failed, and was not just overloaded.
    pub has_failed: bool,
    /// It was ready at one of them, or between two failures just before, so load balancers may have gone on using it.
    #[serde(default)]
    pub seemed_ready: bool,
    /// How many requests were refused.
    pub count: u64,
    /// Their [`ReceiverReport::refused_sizes`](etg_core::ReceiverReport::refused_sizes).
    pub sizes: u64,
    /// The real time from the first to the last.
    pub millis: u64,
    /// When the last was, on a wall clock.
    pub ended_at_millis: u64,
    /// For how long they had been over before a planner saw them, if none was at work then.
    #[serde(default)]
    pub unseen_millis: u64,
}

/// See [`Cause::Break`]. The logical clock stands still in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Break {
    /// The cause was a full log.
    pub is_log_full: bool,
    /// Some receiver had senders that use gRPC.
    pub has_grpc_senders: bool,
    /// The real time that it may have lasted.
    pub millis: u64,
    /// When some receiver was accepting again, if one has been.
    pub back: Option<Moment>,
    /// For how long it had been accepting before a planner saw that.
    pub unseen_millis: u64,
    /// The wall clock of `back` may be behind.
    pub is_clock_in_doubt: bool,
}

/// See [`Cause::StreamsAway`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamsAway {
    /// The real time that it may have lasted.
    pub millis: u64,
    /// Producers' requests may have failed, and were not just slow.
    pub has_failed: bool,
    /// The producers may be OpenTelemetry Collectors, which back off for long after a request has timed out.
    pub is_otlp: bool,
    /// The streams are a log of requests, whose receivers report their own faults.
    pub is_log: bool,
}

impl Cause {
    /// Faults with the same start and the same key are one.
    fn key(&self) -> (u8, u64, u8) {
        match self {
            Self::Stall(_) => (0, 0, 0),
            Self::SlowWrite(..) => (1, 0, 0),
            Self::Failure(it) => (2, it.process, it.how as u8),
            Self::Refusals(it) => (3, 0, it.has_failed.into()),
            Self::Break(it) => (4, 0, it.is_log_full.into()),
            Self::Stranded { since, is_unheard: true, .. } => (5, since.0, u8::MAX - 1),
            Self::Stranded { since, may_be_total: true, .. } => (5, since.0, u8::MAX),
            Self::Stranded { since, how, .. } => (5, since.0, *how as u8),
            Self::WriteOff(_) => (6, 0, 0),
            Self::StreamsAway(it) => (7, it.millis, it.has_failed.into()),
            Self::Silence(it) => (8, 0, it.is_overdue.into()),
        }
    }

    /// Takes in what was known of the same fault `before`.
    fn recall(&mut self, before: &Self) {
        match (self, before) {
            (Self::Stall(millis), Self::Stall(known))
            | (Self::SlowWrite(millis, _), Self::SlowWrite(known, _)) => {
                *millis = (*millis).max(*known);
            }
            (Self::Failure(it), Self::Failure(known)) => {
                it.address = it.address.or(known.address);
                it.slot = it.slot.or(known.slot);
                it.unseen_millis = if known.back.is_some() {
                    known.unseen_millis
                } else {
                    it.unseen_millis.max(known.unseen_millis)
                };
                (it.relapsed_until, it.cut_off) = (known.relapsed_until, known.cut_off);
                it.loss = it.loss.iter().chain(&known.loss).cloned().reduce(|a, b| a.and(&b));
            }
            _ => {}
        }
    }
}

impl Faults {
    /// Goes on from a plan that has only these `outages`, as those of version 10 do.
    pub fn after(outages: &Outages) -> Self {
        Self { earlier: outages.times(), ..Self::default() }
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.recent.is_empty() && self.earlier.is_empty()
    }

    /// Records a fault, or brings the one with this start and this kind of `cause` up to date.
    pub fn record(&mut self, during: Range<LogicalTime>, mut cause: Cause) {
        let key = (during.start, cause.key());
        match self.recent.binary_search_by_key(&key, |it| (it.during.start, it.cause.key())) {
            Ok(place) => {
                let known = &mut self.recent[place];
                cause.recall(&known.cause);
                (known.during.end, known.cause) = (known.during.end.max(during.end), cause);
            }
            Err(place) => self.recent.insert(place, Fault { during, cause }),
        }
    }

    /// Records a fault that has come while traces were waiting for a sender's queue. The wait for a stall or a slow write overlaps with that.
    pub fn record_behind_queue(&mut self, during: Range<LogicalTime>, cause: Cause) {
        match cause {
            Cause::Stall(millis) => self.earlier.add_stall(during, millis, Onset::BehindQueue),
            Cause::SlowWrite(millis, at_millis) => {
                self.earlier.add_slow_write(during, (millis, at_millis), Onset::BehindQueue);
            }
            cause => self.record(during, cause),
        }
    }

    /// Records `new` refusals, as one fault with the last ones if a sender may have run from those into these.
    pub fn record_refusals(&mut self, mut during: Range<LogicalTime>, mut new: Refusals) {
        let last = self.recent.iter().rev().find_map(|it| match it.cause {
            Cause::Refusals(last) if last.has_failed == new.has_failed => Some((&it.during, last)),
            _ => None,
        });
        if let Some((known, last)) = last
            && let apart_millis @ ..=BACKOFF_MILLIS_FIRST = during.end.since(known.end)
            && during.start.since(known.start) < REFUSALS_MILLIS_MAX
        {
            during.start = known.start;
            new.address = new.address.filter(|_| new.address == last.address);
            new.count = new.count.saturating_add(last.count);
            new.sizes |= last.sizes;
            new.seemed_ready |= last.seemed_ready;
            new.millis = new.millis.max(last.millis.saturating_add(apart_millis));
            new.ended_at_millis = new.ended_at_millis.max(last.ended_at_millis);
        }
        self.record(during, Cause::Refusals(new));
    }

    /// The receiver's `process` seemed to have failed `during` this time, but was only slow. So there was no break either, if one
    /// was thought to have begun at `break_start`.
    pub fn reduce_to_stall(
        &mut self,
        process: u64,
        during: Range<LogicalTime>,
        break_start: Option<LogicalTime>,
    ) {
        self.recent.retain(|fault| match &fault.cause {
            Cause::Failure(it) => (it.process, fault.during.start) != (process, during.start),
            Cause::Stranded { since, .. } => *since != during.start,
            Cause::Break(_) => Some(fault.during.start) != break_start,
            _ => true,
        });
        self.record(during.clone(), Cause::Stall(during.end.since(during.start)));
    }

    /// Records a loss that follows from no listed fault.
    pub fn record_loss(&mut self, loss: Loss) {
        self.earlier.record_loss(loss);
    }

    /// When the newest write-off began.
    pub fn written_off_at(&self) -> Option<LogicalTime> {
        let last = self.recent.iter().rfind(|it| matches!(it.cause, Cause::WriteOff(_)));
        last.map(|it| it.during.start)
    }

    /// Records a `failure` that was found `during` this time. It prolongs the earlier ones at its address whose senders may not
    /// have retried yet, unless their `patience_millis` is over. A full log does not, as it is pinned for them anyway. Nor does a
    /// stop if their balancer `follows_drains`, as that sends their retries elsewhere.
    pub fn record_failure(
        &mut self,
        during: Range<LogicalTime>,
        failure: Failure,
        patience_millis: u64,
        follows_drains: bool,
    ) {
        let is_relapse = match failure.how {
            How::Failed => true,
            How::Stopped => !follows_drains,
            How::LogFull => false,
        };
        let away_until = failure.back.unwrap_or(during.end);
        for Fault { during: Range { start: since, .. }, cause } in &mut self.recent {
            if let Cause::Failure(earlier) = cause
                && earlier.address == failure.address
                && earlier.slot.is_some()
                && is_relapse
                && (1..patience_millis).contains(&during.start.since(*since))
                && earlier.retried_by(*since).is_none_or(|retried| during.start <= retried)
            {
                let until = away_until.min(since.plus(patience_millis));
                earlier.relapsed_until = earlier.relapsed_until.max(Some(until));
            }
        }
        self.record(during, Cause::Failure(failure));
    }

    /// Whether the receiver at `address` has come back from a failure before `time`, and its senders may not all have retried by then.
    pub fn has_just_returned(&self, address: Option<u64>, time: LogicalTime) -> bool {
        self.recent.iter().any(|Fault { during, cause }| {
            matches!(cause, Cause::Failure(it @ Failure { how: How::Failed, back: Some(back), .. })
                if it.address == address && *back < time && Some(time) <= it.retried_by(during.start))
        })
    }

    /// The failures whose senders still have no receiver at that address at `time`, with their starts.
    pub fn lasting_failures(
        &self,
        time: LogicalTime,
    ) -> impl Iterator<Item = (LogicalTime, &Failure)> {
        let failures = self.recent.iter().filter_map(|it| match &it.cause {
            Cause::Failure(failure) => Some((it.during.start, failure)),
            _ => None,
        });
        failures.filter(move |(_, it)| {
            it.back.is_none() || it.relapsed_until >= Some(time) || it.may_be_total()
        })
    }

    /// The failures after which no receiver is back at that address, with their starts.
    pub fn open_failures(&mut self) -> impl Iterator<Item = (LogicalTime, &mut Failure)> {
        self.failures().filter(|(_, it)| it.back.is_none())
    }

    /// All failures that are listed, with their starts.
    pub fn failures(&mut self) -> impl Iterator<Item = (LogicalTime, &mut Failure)> {
        self.recent.iter_mut().filter_map(|it| match &mut it.cause {
            Cause::Failure(failure) => Some((it.during.start, failure)),
            _ => None,
        })
    }
}

/// The facts about senders' progress.
impl Faults {
    /// The failures and the breaks that are over.
    pub fn returns(&self) -> impl Iterator<Item = Return> {
        self.recent.iter().filter_map(|Fault { during, cause }| match cause {
            Cause::Failure(it @ Failure { how: How::Failed, slot: Some(_), .. }) => Some(Return {
                away: during.start..it.back?,
                millis: it.back?.since(during.start).saturating_add(it.unseen_millis),
                slot: it.slot,
                retried_by: it.retried_by(during.start)?,
            }),
            Cause::Break(it @ Break { is_log_full: false, .. }) => {
                let (back, backoff) = (it.back?.time, Backoff::of_senders(it.has_grpc_senders));
                let retried_by = back.plus(backoff.catch_up_millis(it.millis));
                Some(Return { away: during.start..back, millis: it.millis, slot: None, retried_by })
            }
            _ => None,
        })
    }

    /// Records that a steady sender has delivered spans within `entered` that are so many `millis` older than usual. Its requests are
    /// `gap_millis` apart.
    pub fn record_lateness(&mut self, entered: Range<LogicalTime>, millis: u64, gap_millis: u64) {
        self.earlier.add_lateness(entered, millis, gap_millis);
    }

    /// Records that a steady SDK has been silent for so many `millis` `since` this time.
    pub fn record_sdk_silence(&mut self, since: LogicalTime, millis: u64) {
        self.earlier.add_sdk_silence(since, millis);
    }

    /// Records that a sender may have been cut off `since` this time, and may then retry for so many `millis`. Only the log is kept for that.
    pub fn record_doubt(&mut self, since: LogicalTime, millis: u64) {
        self.earlier.keep_log(since..since.plus(millis));
    }

    /// Records that some sender had been held up for so many `millis` within `entered`, and that no trace waits for it.
    pub fn record_unawaited(&mut self, entered: Range<LogicalTime>, millis: u64) {
        self.earlier.add_unawaited(entered, millis);
    }

    /// Records that a sender has delivered only what was due by the start of `during`, and that cuts cover the rest.
    pub fn record_queue(&mut self, during: Range<LogicalTime>) {
        self.earlier.record(OutageKind::Queue, during);
    }
}
