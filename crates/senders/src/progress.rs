//! What follows if a steady sender is late or silent. No cause is diagnosed.
//!
//! Any trace may have a span at that sender, whether or not it has one from there yet. So all traces wait. An SDK is the exception. It has
//! the spans of one process, so a trace that lacks them has an open end or another span of that process, and is held for that.
//!
//! | The sender is | Traces wait | Traces are marked | The log is kept |
//! |---|---|---|---|
//! | Late | Until it has delivered the spans of their time, for at most the lease | If it is later than the lease | While it is late |
//! | Silent for one lost probe | Until it is heard | No | No longer than usual |
//! | Silent, and then heard | Until one backoff after that | Until then, if it was silent for 5 s | Until then |
//! | Silent for good | For the lease, or a declared failover | For ten minutes | For the senders' patience |
//! | A silent SDK | No | No | Until eight times the silence so far has passed |
//!
//! A dead sender and one that is cut off are both silent, so the lease only chooses between a wait and a mark.
//!
//! A delay that begins with a fault of `etg` is *explained*, and adds nothing to that fault's wait. If senders are declared to leave a
//! failed receiver, an explained silence has no effect at all, so that the loss of a machine or a zone heals within a minute. But a
//! receiver that is back explains nothing once all senders have had their [retry](Return).
//!
//! For example, a sender's link is cut at 100 s and is back at 120 s. The sender may rest for up to 37.5 s, so every trace that was
//! under way at 100 s or begins later waits until a reach after 157.5 s, and is marked.

use std::ops::Range;

use etg_stream::{LogicalTime, Moment, StreamId};
use serde::{Deserialize, Serialize};

use super::backoff::{Backoff, LOSS_MILLIS_MIN};
use super::losses::Loss;
use super::outages::{Outage, OutageKind, Outages};

/// Traces wait for at most this long for a sender that is late or silent.
pub const LEASE_MILLIS: u64 = 120_000;
/// A sender that has been silent for this long marks no further traces.
pub const FORGOTTEN_MILLIS: u64 = 600_000;
/// Probes are a second apart, so a silence shorter than this is a single lost packet. Among thousands of connections there is always one.
pub const LOST_PROBE_MILLIS_MAX: u64 = 2_800;
/// A sender's requests overtake each other by up to this much.
const OVERTAKING_MILLIS: u64 = 1_000;
/// A sender that stays late is noted again within this time, unless its requests are further apart.
pub const NOTED_AGAIN_MILLIS: u64 = 3_000;

/// An SDK's silence is noted until it is about 80 s long. The log is kept for so many times that, which is about ten minutes.
const SDK_PIN_FACTOR: u64 = 8;

/// Steady senders that have fallen silent at about the same time. The fault lasts until the last of them was heard so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    /// Those whose connections are still silent.
    pub senders: Vec<SilentSender>,
    /// So many more have fallen silent, for which plans have no room. This is 0 once all of them are heard again.
    pub unlisted: u32,
    /// The longest that any one was silent before it was heard again.
    pub millis: u64,
    /// It has begun with a receiver's failure.
    pub is_explained: bool,
    /// It has outlasted the retries after that failure, which therefore explains it no longer.
    #[serde(default)]
    pub is_overdue: bool,
}

/// One sender of a [`Silence`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SilentSender {
    /// The ID of its connection, or the hash of its address if that connection has gone with its receiver.
    pub connection: u32,
    /// The ID of a resource that it has delivered.
    pub resource: u32,
    /// When it fell silent.
    pub since: LogicalTime,
    /// That resource has come again. This ends the wait. But instances of a service can share a resource, so traces are marked
    /// for as long as the receiver goes on probing the connection, which is the lease.
    pub has_moved: bool,
}

/// A fault after which a receiver is accepting again at the address that its senders know.
#[derive(Clone, Debug)]
pub struct Return {
    /// From the fault's start to its end.
    pub away: Range<LogicalTime>,
    /// The real length of that time.
    pub millis: u64,
    /// The slot of the receiver, unless all were away.
    pub slot: Option<StreamId>,
    /// By then each of its senders has tried again.
    pub retried_by: LogicalTime,
}

impl Silence {
    /// Whether some sender has not been heard again.
    pub fn is_open(&self) -> bool {
        self.unlisted > 0 || self.senders.iter().any(|it| !it.has_moved)
    }

    /// Adds what follows from this silence to `outages`. It has lasted `during` this time.
    pub(super) fn add_to(
        &self,
        outages: &mut Outages,
        during: Range<LogicalTime>,
        failover_millis: Option<u64>,
        reach_millis: u64,
    ) {
        // The first senders may only have lost a probe each.
        let first_unheard = self.senders.iter().map(|it| it.since).min();
        let has_only_unheard = during.is_empty() && self.unlisted == 0;
        let since = first_unheard.filter(|_| has_only_unheard).unwrap_or(during.start);
        let may_have_failed = self.is_open() || self.millis >= LOSS_MILLIS_MIN;
        let caught_up = during.end.plus(match may_have_failed {
            true => Backoff::Sender.catch_up_millis(self.millis) + reach_millis,
            false => Backoff::Tcp.catch_up_millis(self.millis),
        });
        let lease_end = since.plus(LEASE_MILLIS);
        if !self.is_explained {
            let is_in_time = !self.is_open() && during.end <= lease_end;
            let declared = since.plus(failover_millis.map_or(u64::MAX, Backoff::failover_millis));
            let end = if is_in_time { caught_up } else { lease_end };
            outages.record(OutageKind::Sender, since..end.min(declared));
        }
        let at_risk_until = |millis| match self.is_open() {
            true => caught_up.max(since.plus(millis)),
            false if self.senders.is_empty() || self.is_explained => caught_up,
            false => caught_up.max(lease_end),
        };
        if may_have_failed {
            // A trace that is released in the first seconds was due before the silence, which may yet turn out to be brief.
            let marked_from = if self.is_explained { since } else { since.plus(LOSS_MILLIS_MIN) };
            outages.mark(marked_from..at_risk_until(FORGOTTEN_MILLIS));
            outages.keep_log(since..at_risk_until(outages.patience_millis()));
        }
    }
}

impl Outages {
    /// A steady sender has delivered spans within `entered` that are so many `millis` older than usual. Its requests are `gap_millis` apart.
    pub(super) fn add_lateness(
        &mut self,
        entered: Range<LogicalTime>,
        millis: u64,
        gap_millis: u64,
    ) {
        let since = entered.start.minus(millis.min(LEASE_MILLIS) + OVERTAKING_MILLIS);
        let next_millis =
            (gap_millis * 3 / 2 + OVERTAKING_MILLIS).clamp(NOTED_AGAIN_MILLIS, LEASE_MILLIS);
        self.record(OutageKind::Sender, since..entered.end.plus(next_millis));
        if millis > LEASE_MILLIS {
            self.add_unawaited(entered, millis);
        }
    }

    /// Within `entered`, some sender has been held up for so many `millis`, and traces do not wait for all of that.
    pub(super) fn add_unawaited(&mut self, entered: Range<LogicalTime>, millis: u64) {
        let caught_up = entered.end.plus(Backoff::Sender.catch_up_millis(millis));
        let during = entered.start.minus(millis)..caught_up;
        self.mark(during.clone());
        self.keep_log(during);
    }

    /// A steady SDK has been silent for so many `millis` `since` this time. It may come back with errors of any time since then.
    pub(super) fn add_sdk_silence(&mut self, since: LogicalTime, millis: u64) {
        self.keep_log(since..since.plus(SDK_PIN_FACTOR * millis));
    }

    /// Marks the traces that are under way `during` this time, whatever any wall clock says.
    pub(super) fn mark(&mut self, during: Range<LogicalTime>) {
        let ended = Moment { time: during.end, at_millis: 0 };
        self.record_loss(Loss::new(during, ended, false));
    }

    /// Has the lookback of the errors that enter `during` this time count from its start.
    fn keep_log(&mut self, during: Range<LogicalTime>) {
        self.unite(Outage::new(OutageKind::Stranded, during));
    }
}
