//! Finds the drains in which a load balancer may have had no receiver.
//!
//! A balancer drops a receiver that drains at its next check, but takes a new one only after several. If all that stay are new, it may
//! turn senders away in between, which no receiver sees. That risk lasts until one of them has accepted a request, or the balancer has
//! had its time to find it.
//!
//! A new connection to the draining receiver shows that the balancer had not dropped it yet. Time is held back for a moment, in case
//! one comes. If none does, the time at risk is recorded as refusals.

use etg_senders::{Faults, Refusals};
use etg_stream::LogicalTime;

use super::Receivers;
use super::process::{CutTimes, Process};

/// Receivers that became ready within this time of each other are found together.
const TOGETHER_MILLIS: u64 = 1_000;
/// Time is held back for so long at most.
const HELD_MILLIS_MAX: u64 = 1_500;

impl Receivers {
    /// Brings [`KnownReceivers::handover`](etg_core::KnownReceivers::handover) up to date. Returns the time beyond which none may be confirmed, if there is one.
    pub(super) fn judge_handover(
        &mut self,
        times: CutTimes,
        faults: &mut Faults,
    ) -> Option<LogicalTime> {
        let mut at_risk = self.shared.handover.take();
        if self.may_all_be_unknown(times) {
            at_risk = Some(at_risk.map_or(self.confirmed, |it| it.start)..times.answered);
        }
        let mut at_risk = at_risk?;
        let connected = self.accepting().filter_map(|it| {
            let ago_millis = it.report?.connected_ago_millis;
            (ago_millis > 0).then(|| it.confirmed.minus(ago_millis))
        });
        at_risk.start = connected.fold(at_risk.start, Ord::max);
        if at_risk.is_empty() {
            return None;
        } else if times.answered.since(at_risk.start) < HELD_MILLIS_MAX {
            return Some(self.shared.handover.insert(at_risk).start);
        }
        let refusals = Refusals {
            address: None,
            has_failed: true,
            seemed_ready: true,
            count: 1,
            sizes: u64::MAX,
            millis: 0,
            ended_at_millis: self.shared.reported_at,
            unseen_millis: 0,
        };
        faults.record_refusals(at_risk, refusals);
        None
    }

    /// Whether a receiver that was in use drains, and a balancer may know none of those that stay. If none stays, that is a break.
    fn may_all_be_unknown(&self, times: CutTimes) -> bool {
        let is_used = |it: &Process| it.report.is_some_and(|it| it.accepted_requests > 0);
        let draining = self.accepting().filter(|it| it.saved.is_draining && is_used(it));
        let Some(arrived) = draining.map(|it| it.saved.arrived.time).min() else { return false };
        let may_be_unknown = |it: &Process| {
            let made_at = it.report.map_or(u64::MAX, |it| it.made_at());
            // After a fault, the requests that it has accepted may all be older.
            (!is_used(it) || it.saved.found_at < it.saved.arrived.time)
                && it.saved.arrived.time.since(arrived) > TOGETHER_MILLIS
                && made_at.saturating_sub(it.saved.arrived.at_millis) < times.discovery_millis
        };
        let mut staying = self.accepting().filter(|it| !it.saved.is_draining).peekable();
        staying.peek().is_some() && staying.all(may_be_unknown)
    }
}
