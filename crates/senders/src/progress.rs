//! What follows if a steady sender is late, or an SDK is silent. No cause is diagnosed.
//!
//! Any trace may have a span at a late sender, whether or not it has one from there yet. So all traces wait. An SDK has the spans of one
//! process, so a trace that lacks them has an open end or another span of that process, and is held for that.
//!
//! | The sender is | Traces wait | Traces are marked | The log is kept |
//! |---|---|---|---|
//! | Late | Until it has delivered the spans of their time, for at most the lease | If it is later than the lease | While it is late |
//! | A silent SDK | No | No | Until eight times the silence so far has passed |

use std::ops::Range;

use etg_stream::{LogicalTime, Moment, StreamId};

use super::backoff::Backoff;
use super::losses::Loss;
use super::outages::{Outage, OutageKind, Outages};

/// Traces wait for at most this long for a sender that is late or silent.
pub const LEASE_MILLIS: u64 = 120_000;
/// A sender that has been silent for this long marks no further traces.
pub const FORGOTTEN_MILLIS: u64 = 600_000;
/// A sender's requests overtake each other by up to this much.
const OVERTAKING_MILLIS: u64 = 1_000;
/// A sender that stays late is noted again within this time, unless its requests are further apart.
pub const NOTED_AGAIN_MILLIS: u64 = 3_000;

/// An SDK's silence is noted until it is about 80 s long. The log is kept for so many times that, which is about ten minutes.
const SDK_PIN_FACTOR: u64 = 8;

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
        self.unite(Outage::new(OutageKind::Stranded, during));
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

    /// Has the lookback of the errors that enter `during` this time count from its start. Such times do not add up, or a sender that keeps
    /// falling silent would have the log kept from its first silence on.
    pub(super) fn keep_log(&mut self, during: Range<LogicalTime>) {
        self.record(OutageKind::Stranded, during);
    }
}
