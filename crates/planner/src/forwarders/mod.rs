//! Follows the forwarders across connections and receivers. A *forwarder* has the spans of other processes, so any trace may have one there.
//!
//! Nothing in a request names its sender. Gateways behind a balancer forward the same resources, and those behind a proxy or a NAT share
//! an address. So neither is enough to say that a forwarder is back, and taking one for another loses the spans that wait for it.
//!
//! ```text
//!  notes in the log --> ledger --+--> overdue   who has not come again after a receiver's fault or request?
//!                                '--> heard     is a silent forwarder back?
//! ```
//!
//! The ledger is a function of the recent blocks, so a new planner learns it again from the plans.

mod heard;
mod ledger;
mod overdue;

use etg_senders::Faults;
use etg_stream::{LogicalTime, StreamId};

pub use self::ledger::Ledger;
use self::overdue::Judge;
use crate::exposing::SenderEvidence;

/// Brings the forwarders' silences in `faults` up to date, when all streams are indexed until `now`. Returns whether that has changed any.
/// The receivers of the `unheard_slots` report that their replies are lost.
pub fn judge(
    ledger: &mut Ledger,
    (now, unheard_slots): (LogicalTime, &[StreamId]),
    faults: &mut Faults,
    deliveries: &SenderEvidence,
    patience_millis: u64,
) -> bool {
    let is_any_overdue =
        Judge { ledger, faults, deliveries, now, patience_millis }.record_overdue(unheard_slots);
    heard::record(ledger, now, faults, deliveries)
        | faults.record_returns_to_forwarders()
        | is_any_overdue
}

#[cfg(test)]
mod tests;
