//! Makes [exposures](Exposures) of the [notices](etg_core::Notice) in the log of requests, and of the failures of receivers.
//!
//! `deliveries` remembers what the notices say, `rules` begins and ends the exposures, `bystanders` extends them to other traces,
//! `packing` fits them into a plan, and `progress` is for the status.

mod bystanders;
mod deliveries;
mod packing;
mod progress;
mod rules;

use etg_core::{BlockEntry, Exposures, Plan, ResourceId, Settings};
use etg_senders::Faults;
use etg_stream::{LogicalTime, StreamId};

use self::deliveries::Deliveries;
pub use self::deliveries::MOVED_WITHIN_MILLIS;
use self::progress::RetryCheck;
pub use self::progress::{SendersProgress, StuckSenders};
use self::rules::Step;

/// What the planner knows of single senders.
#[derive(Debug, Default)]
pub struct SenderEvidence {
    deliveries: Deliveries,
    retry_check: RetryCheck,
}

impl SenderEvidence {
    /// Takes in a block that is to be listed.
    pub fn add(&mut self, block: &BlockEntry) {
        self.deliveries.add(block);
    }

    /// Takes in a block that a stored plan lists.
    pub fn replay(&mut self, block: &BlockEntry) {
        self.deliveries.add(block);
        self.deliveries.forget_before(block.entered.start);
    }

    /// Whether `resource` is known to have come to some receiver `after` this time.
    pub fn has_come(&self, resource: ResourceId, after: LogicalTime) -> bool {
        self.deliveries.earliest(resource, after, |_, came| after < came.end).is_some()
    }

    /// Whether `resource` is known to have come to another receiver than that of `slot`, `after` this time.
    pub fn has_left(&self, resource: ResourceId, slot: StreamId, after: LogicalTime) -> bool {
        self.deliveries
            .earliest(resource, after, |at, came| at != slot && after < came.end)
            .is_some()
    }

    /// Whether some resource may have come `after` this time although that is not known.
    pub fn may_lack_any(&self, after: LogicalTime) -> bool {
        self.deliveries.may_lack_any(after)
    }

    /// Whether `resource` had come again and again when it last came to some receiver.
    pub fn has_kept_coming(&self, resource: ResourceId) -> bool {
        self.deliveries.has_kept_coming(resource)
    }

    /// Takes in the newest `plan`.
    pub fn on_planned(&mut self, plan: &Plan) {
        let (senders, now) = (plan.settings.senders, plan.indexed_until);
        self.retry_check.advance(
            now,
            senders,
            senders.lost_receivers(&plan.faults()),
            &self.deliveries,
        );
        self.deliveries.forget_before(now);
    }

    /// The exposures of the window after that of the `last` plan, which lists `blocks` and is indexed until `now`. Also whether some
    /// trace may have ceased to be exposed.
    pub fn exposures(
        &self,
        last: Option<&Plan>,
        (blocks, now): (&[BlockEntry], LogicalTime),
        settings: &Settings,
        faults: &Faults,
    ) -> (Exposures, bool) {
        let (reach_millis, none) =
            (settings.bounds.reach.millis.unwrap_or(0), Exposures::default());
        let step = Step {
            time: last.map(|it| it.indexed_until).unwrap_or_default()..now,
            deliveries: &self.deliveries,
            lost: &settings.senders.lost_receivers(faults),
            reach_millis,
            failover_millis: settings.senders.failover_millis,
            hold_millis: settings.hold.as_ref().map_or(0, |it| it.millis).max(reach_millis),
            lookback_millis: settings.bounds.behind().millis.unwrap_or(0),
        };
        let last = last.and_then(|it| it.table.as_ref()).map_or(&none, |it| &it.exposures);
        let next = step.exposures(last, blocks);
        let has_ended = step.ends_any(last, &next);
        (next, has_ended)
    }

    /// What the status says of the senders, if `plan` is the newest.
    pub fn progress(&self, plan: &Plan) -> SendersProgress {
        let retried_late = self.retry_check.retried_late(&self.deliveries);
        SendersProgress {
            stuck: StuckSenders::of(plan),
            retries_left: progress::retries_left(plan),
            retried_late,
            ..SendersProgress::default()
        }
    }
}

#[cfg(test)]
pub(crate) mod tests;
