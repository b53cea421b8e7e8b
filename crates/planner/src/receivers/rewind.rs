//! The faults that only plans knew of which have been set aside.
//!
//! A receiver may have started after the last plan that is kept, failed, and had its report deleted. Nothing is left of it
//! then, so the whole backlog counts as a time in which spans may have been lost.
//!
//! But a report is deleted only after [`GONE_KEPT_MILLIS`] of silence, and only while another receiver is reporting. So if
//! even the newest report was made sooner than that after the plan, all are still there, and they tell of every fault.

use etg_core::ReceiverReport;
use etg_senders::{Faults, Loss};
use etg_stream::{LogicalTime, Moment};

use super::{CutTimes, GONE_KEPT_MILLIS, Receivers};

/// This allows for receivers whose wall clocks differ.
const CLOCK_MARGIN_MILLIS: u64 = 10_000;

impl Receivers {
    /// Takes in the `reports` that the first cut after a rewind has found.
    pub(super) fn judge_rewind(
        &mut self,
        reports: &[ReceiverReport],
        times: CutTimes,
        faults: &mut Faults,
    ) {
        let complete_until = self.shared.reported_at + GONE_KEPT_MILLIS - CLOCK_MARGIN_MILLIS;
        let during = LogicalTime(0)..times.answered;
        let ended = |at_millis| Moment { time: times.answered, at_millis };
        match reports.iter().map(ReceiverReport::made_at).max() {
            Some(newest) if !self.is_empty() && newest < complete_until => return,
            Some(newest) => faults.record_loss(Loss::new(during, ended(newest), false)),
            None => faults.record_loss(Loss::new(during, ended(self.shared.reported_at), true)),
        }
        // A loss marks nothing until some time after its start is confirmed, and this cut may be the only one.
        self.confirmed = self.confirmed.max(LogicalTime(1));
    }
}
