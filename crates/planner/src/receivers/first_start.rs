//! Finds out whether senders were backing off before a store's first receiver started.
//!
//! To count every first start as an outage would delay the first traces of each new store by a minute. Old spans do not show one either,
//! as a replay and a slow clock give those too. But a span that ended after the log was made, and well before its first receiver
//! started, had nowhere to go. The time between the two then counts as one without any receiver.

use etg_core::ReceiverReport;
use etg_senders::{BACKOFF_SETTLED_MILLIS, Backoff, Break, Cause, Faults, LOSS_MILLIS_MIN};
use etg_stream::{LogicalTime, Moment};

use super::{CutTimes, Receivers};

impl Receivers {
    /// Call this before the `reports` are heard.
    pub(super) fn note_first_start(&mut self, reports: &[ReceiverReport], times: CutTimes) {
        if self.shared.cuts == 0 && self.known.is_empty() {
            let started_at = reports.iter().map(|it| it.started_at).min();
            self.shared.first_start =
                started_at.map(|at_millis| Moment { time: times.answered, at_millis });
        }
        let rest_millis = Backoff::GrpcSender.catch_up_millis(BACKOFF_SETTLED_MILLIS);
        self.shared.first_start.take_if(|it| times.requested.since(it.time) > rest_millis);
    }

    /// A span has come that `ended_at` this time, which is after the log was made. Returns whether that shows an outage.
    pub fn on_early_span(&mut self, log_made_at: u64, ended_at: u64, faults: &mut Faults) -> bool {
        let is_later = |it: &mut Moment| ended_at.saturating_add(LOSS_MILLIS_MIN) < it.at_millis;
        let Some(first) = self.shared.first_start.take_if(is_later) else { return false };
        let before_it = Break {
            is_log_full: false,
            // A gRPC channel that has backed off is the last to be heard.
            has_grpc_senders: true,
            millis: first.at_millis.saturating_sub(log_made_at),
            back: Some(first),
            unseen_millis: 0,
            is_clock_in_doubt: false,
        };
        faults.record(LogicalTime(0)..first.time, Cause::Break(before_it));
        true
    }
}
