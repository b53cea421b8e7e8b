//! Decides for how long the table of traces goes on finding late spans of the traces that it has released.
//!
//! | A trace is | For | And gains |
//! |---|---|---|
//! | *Watched* | A lookback after its output or its last late span | Every span |
//! | *Remembered* | A day, or as long as the store keeps it if that is less | Errors, and spans that were delayed on their way |

use etg_core::{Horizon, Plan, Version};

use super::state::Planner;

impl Planner {
    /// Sets which traces the window of `plan` watches, and whose records it counts.
    pub(super) fn set_horizons(&self, plan: &mut Plan) {
        let watched = self.watched(plan).unwrap_or_default();
        let needed_from = watched.window().into_iter().fold(plan.first_plan_needed, Ord::min);
        let table = plan.table.as_mut().expect("the reach is in time");
        table.records_from = table.records_from.max(self.expired_below.min(needed_from));
        table.sampled_expired_below =
            table.sampled_expired_below.max(self.sampled_expired_below.min(needed_from));
        table.watched = watched;
    }

    fn watched(&self, plan: &Plan) -> Option<Horizon> {
        let lookback = plan.settings.bounds.lookback.and(plan.settings.bounds.behind().millis);
        let lookback = lookback.filter(|_| plan.version >= Version::V14)?;
        let table = plan.table.as_ref()?;
        let watched_from = self.stored.as_deref().map(Plan::watched_from).unwrap_or_default();
        let mut horizon = table.watched.or_at(watched_from);
        horizon.advance((plan.time, plan.finished_below), table.remembers_from, lookback);
        Some(horizon)
    }
}
