//! What follows if a receiver holds requests up, and fails none.
//!
//! Such a delay can leave a queue at a sender, which receivers see only later. So a trace waits for the delay, and then until all queues
//! have passed the delay's end.
//!
//! That does not hold for a delay that comes while traces wait for a queue already. On a slow bucket every write is such a delay. If each
//! made traces wait for the spans that were due at its end, the first trace would wait for the last write's queue.
//!
//! For example, a Collector has delivered what was due by 50 s when a write is slow from 100 s to 103 s. A trace that was due at 51 s waits
//! until that write is done and the Collector has passed 51 s, and not until it has passed 103 s.

use std::ops::Range;

use etg_stream::{LogicalTime, Moment};

use super::backoff::{BACKOFF_MILLIS_FIRST, Backoff, LOSS_MILLIS_MIN, SENDER_TIMEOUT_MILLIS};
use super::losses::Loss;
use super::outages::{Outage, OutageKind, Outages};

/// Once a slow write is done, a sender's next request has entered within this time.
const NEXT_REQUEST_MILLIS: u64 = 500;
/// No sender gives a request up this soon. So a write that is late by less delays the requests behind it by no more than its own lateness.
const BRIEF_WRITE_MILLIS_MAX: u64 = 2_000;

/// When a receiver has held requests up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Onset {
    /// No queue was known.
    WithoutQueue,
    /// Traces were waiting for a sender's queue.
    BehindQueue,
}

impl Onset {
    fn kind(self) -> OutageKind {
        match self {
            Self::WithoutQueue => OutageKind::Stall,
            Self::BehindQueue => OutageKind::Sender,
        }
    }
}

impl Outages {
    /// A receiver did not run for so many `millis`, which was found `during` this time.
    pub(super) fn add_stall(&mut self, during: Range<LogicalTime>, millis: u64, onset: Onset) {
        let end = during.end.plus(Backoff::Tcp.catch_up_millis(millis));
        self.record(onset.kind(), during.start..end);
    }

    /// The log has delayed an acknowledgement by so many `millis`, up to the time `at_millis` on a wall clock.
    pub(super) fn add_slow_write(
        &mut self,
        during: Range<LogicalTime>,
        (millis, at_millis): (u64, u64),
        onset: Onset,
    ) {
        // A sender that has cancelled its request rests before it goes on with those behind it.
        let rest_millis = if millis >= LOSS_MILLIS_MIN { BACKOFF_MILLIS_FIRST } else { 0 };
        let end = during.end.plus(rest_millis + NEXT_REQUEST_MILLIS);
        // What comes from a queue was due long before its write began.
        let is_brief = millis < BRIEF_WRITE_MILLIS_MAX && onset == Onset::WithoutQueue;
        let outage = Outage::new(onset.kind(), during.start..end);
        self.add(Outage { delay_millis: is_brief.then_some(millis), ..outage });
        self.hold_requests_up(during, millis, at_millis);
    }

    /// Requests were held up for so many `millis`, up to the time `at_millis` on a wall clock.
    pub(super) fn hold_requests_up(
        &mut self,
        during: Range<LogicalTime>,
        millis: u64,
        at_millis: u64,
    ) {
        if millis >= LOSS_MILLIS_MIN {
            let ended = Moment { time: during.end, at_millis };
            let during = during.start..during.end.plus(SENDER_TIMEOUT_MILLIS);
            self.record_loss(Loss::new(during, ended, false));
        }
    }
}
