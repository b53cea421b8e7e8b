//! Puts learning off while the windows are behind.
//!
//! To learn which spans to await, the tables [look](etg_core::Look) at healthy traces with rare spans. Collectors decompress
//! whole records for those, and after the loss of a zone that was up to two thirds of their work. So while heavy traffic waits,
//! the plans say that no look is to begin. The looks stay due, and are taken afterwards.
//!
//! # Invariants
//!
//! 1. **No new verdict shortens a wait meanwhile**, since a look that is put off might have prevented that verdict.
//! 2. **Learning is put off for a limited time.** A cluster that is always behind must still learn which spans never come.

use std::time::{Duration, Instant};

use etg_core::Plan;

use super::sharding::LOAD_MILLIS;
use super::state::Planner;

/// Below the load of one shard divided by this, which is 50,000 spans a second, collectors have time for both.
const LIGHT_DIVISOR: u64 = 5;
/// A window that has been open for this long is behind.
const OPEN_MAX: Duration = Duration::from_secs(2);
/// So are the windows as a whole if they leave a block unowned for this long after its reach.
const LAG_MILLIS_MAX: u64 = 4_000;
/// Learning is put off for no longer than this, or than half of the lookback, after which the spans of a look may be gone.
const PUT_OFF_MILLIS_MAX: u64 = 120_000;

impl Planner {
    /// Sets [`TablePlan::puts_off_learning`](etg_core::TablePlan::puts_off_learning) in `plan`, which is the next.
    pub(super) fn plan_learning(&mut self, plan: &mut Plan, now: Instant) {
        let Some(table) = plan.table.as_mut() else { return };
        let oldest = self.open_windows.front().and_then(|it| it.planned_at);
        let owned = Vec::from_iter(plan.streams.iter().map(|it| it.owned.end));
        let unowned_millis = plan.indexed_until.since(self.windows().earliest_entry(&owned));
        let is_behind = unowned_millis > self.reach_millis() + LAG_MILLIS_MAX
            || table.settles.is_some()
            || table.wave.is_some()
            || self.is_in_backlog
            || oldest.is_some_and(|at| now >= at + OPEN_MAX);
        let is_heavy =
            || self.rates(LOAD_MILLIS).0 >= self.setup.pace.shard_spans_per_second / LIGHT_DIVISOR;
        self.behind_since = match self.behind_since {
            _ if !is_behind => None,
            None => is_heavy().then_some(plan.indexed_until),
            since => since,
        };
        let lookback_millis = plan.settings.bounds.behind().millis.unwrap_or(0);
        let millis_max = PUT_OFF_MILLIS_MAX.min(lookback_millis / 2);
        table.puts_off_learning =
            self.behind_since.is_some_and(|since| plan.indexed_until.since(since) < millis_max);
    }
}
