//! Finds the faults in windows without error traces, which a follower that is behind passes over.
//!
//! A follower that is up to date sees nearly every plan. One that catches up must learn of the same faults, or it would take the
//! hole that one has left in an incident for that incident's end. Plans remember a fault for a lookback, so a few of them will do.
//! And only the time until a long calm matters, as a fault changes nothing for incidents that have ended before it.

use anyhow::Result;
use etg_core::{Plan, WindowId};
use etg_store::{Store, StoreError, StoredPlan};
use etg_stream::LogicalTime;

use crate::liveness::faults_of;

/// The plans that are read are at most so far apart.
const STEP_MILLIS: u64 = 30_000;
/// None is read after so much time with neither an error trace nor a fault. An incident of under 10 traces a minute takes longer
/// to end, and a fault that is missed there counts as calm for it.
const CALM_MILLIS: u64 = 90_000;

/// Follows the plans that a reader of error traces has seen.
#[derive(Default)]
pub struct QuietWindows {
    /// The window and the time of the last.
    seen: Option<(WindowId, LogicalTime)>,
    /// Faults are sought up to this time.
    sought_until: LogicalTime,
}

impl QuietWindows {
    /// For a reader that has just had error traces of this window, whose plan has this `time`.
    pub fn after_traces(window: WindowId, time: LogicalTime) -> Self {
        Self { seen: Some((window, time)), sought_until: time.plus(CALM_MILLIS) }
    }

    /// The plans that must not be missed between the last one that was seen and `next`, in order.
    pub async fn plans_before(&mut self, store: &Store, next: &Plan) -> Result<Vec<StoredPlan>> {
        // A binary search. `later` has the plans that it has read and not passed yet, the latest first.
        let (mut passed, mut later) = (Vec::new(), Vec::<StoredPlan>::new());
        while let Some((window, time)) = self.seen {
            let upper = later.last().map_or(next, |it| it);
            let middle = WindowId(window.0.midpoint(upper.window.0));
            if middle > window && time < self.sought_until && upper.time.since(time) > STEP_MILLIS {
                match store.plan_outline(middle).await {
                    Ok(Some(plan)) if !plan.is_stand_in() => later.push(plan),
                    Ok(_) | Err(StoreError::Damaged { .. }) => self.seen = Some((middle, time)),
                    Err(error) => return Err(error.into()),
                }
            } else if let Some(plan) = later.pop() {
                self.see(&plan);
                passed.push(plan);
            } else {
                break;
            }
        }
        self.see(next);
        Ok(passed)
    }

    fn see(&mut self, plan: &Plan) {
        self.seen = Some((plan.window, plan.time));
        let begun = faults_of(plan).filter(|it| it.start < self.sought_until);
        let ends = begun.map(|it| it.end.min(plan.time).plus(CALM_MILLIS));
        self.sought_until = ends.fold(self.sought_until, Ord::max);
    }
}
