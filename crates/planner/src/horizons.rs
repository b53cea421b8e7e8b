//! Decides for how long the table of traces goes on finding late spans of the traces that it has released.
//!
//! | A trace is | For | And gains |
//! |---|---|---|
//! | *Watched* | A lookback after its output or its last late span | Every span |
//! | *Remembered* | A day, or as long as the store keeps it if that is less | Errors, and spans that were delayed on their way |
//!
//! A sender may hold a span back for all its patience, while a burst can push the span's trace out of the store in seconds.
//! So an OTLP trace is remembered for at least the patience and a lookback. That keeps only its records, and neither parts
//! nor plans, so retention does not wait for it. It ends sooner only if those records [fill the disk](crate::Event::RecordsUnaffordable).

use etg_core::{Horizon, Plan};

use super::state::Planner;

impl Planner {
    /// Sets which traces the window of `plan` watches, and whose records it counts.
    pub(super) fn set_horizons(&self, plan: &mut Plan) {
        let watched = self.watched(plan).unwrap_or_default();
        let within_patience = within_patience(plan).unwrap_or_default();
        let promised_from = within_patience.window().map(|it| it.max(self.unaffordable_below));
        let needed_from = watched
            .window()
            .into_iter()
            .chain(promised_from)
            .fold(plan.first_plan_needed, Ord::min);
        let table = plan.table.as_mut().expect("the reach is in time");
        table.records_from = table.records_from.max(self.expired_below.min(needed_from));
        table.sampled_expired_below =
            table.sampled_expired_below.max(self.sampled_expired_below.min(needed_from));
        (table.watched, table.within_patience) = (watched, within_patience);
    }

    fn watched(&self, plan: &Plan) -> Option<Horizon> {
        let table = plan.table.as_ref()?;
        let Some(lookback) = lookback_millis(plan) else {
            // An error that was listed under a lookback may have relied on the horizon, in place of renewing its trace's
            // record. So the horizon lasts until the spans around all such errors are owned.
            return Some(match self.stored.as_deref().and_then(lookback_millis) {
                Some(_) => table.watched.ending_at((plan.time, plan.finished_below)),
                None => table.watched.unless_ended(table.remembers_from),
            });
        };
        let watched_from = self.stored.as_deref().map(Plan::watched_from).unwrap_or_default();
        let mut horizon = table.watched.or_at(watched_from);
        horizon.advance((plan.time, plan.finished_below), table.remembers_from, lookback);
        Some(horizon)
    }
}

fn within_patience(plan: &Plan) -> Option<Horizon> {
    // Lines of text do not say when they ended, so none counts as delayed.
    let table = plan.table.as_ref().filter(|_| plan.settings.hold.is_some())?;
    let patience = plan.settings.senders.patience_millis;
    let (start, millis) =
        (table.remembers_from.minus(patience), lookback_millis(plan)?.saturating_add(patience));
    let mut horizon = table.within_patience.or_at(table.records_from);
    horizon.advance((plan.time, plan.finished_below), start, millis);
    Some(horizon)
}

/// The lookback of `plan`, if that is to have horizons.
fn lookback_millis(plan: &Plan) -> Option<u64> {
    let bounds = plan.settings.bounds;
    bounds.lookback.and(bounds.behind().millis)
}
