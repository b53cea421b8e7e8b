//! Compares the wall clocks of collectors, receivers and senders, to keep the [`LatestClock`] of the plans.
//!
//! Senders count too, since all nodes may be on one machine whose clock is wrong. Their clocks show in spans that seem to end
//! in the future.

use etg_core::{BlockEntry, LatestClock, Plan};

use super::sharding::LOAD_MILLIS;
use super::state::Planner;

/// Up to so many spans a second, the tables can afford to take every span for a delayed one. The latest clock of any sender
/// then counts, and for good. In heavier traffic only that of most senders counts, and for a lookback, so that one wrong
/// clock slows nobody down. A span of a host that is ahead of the others must then be delayed by that much more to be found.
const LIGHT_SPANS_PER_SECOND_MAX: u64 = 10_000;

impl Planner {
    /// What the receivers' wall clocks have lately read, in milliseconds since 1970, or 0 if there are none.
    pub fn receivers_millis(&self) -> u64 {
        self.cuts.receivers.reported_at()
    }

    /// The clock for `plan`, which is to list the blocks that are unplanned.
    pub(super) fn latest_clock(&self, plan: &Plan) -> Option<LatestClock> {
        let last = self.last_table_plan().and_then(|it| it.latest_clock);
        let (blocks, bounds) = (&self.unplanned.entries[..], plan.settings.bounds);
        if plan.settings.hold.is_none() || blocks.is_empty() {
            return last;
        }
        let indexed_at = blocks.iter().map(|it| it.indexed.indexed_at_millis);
        let of_nodes = indexed_at.fold(plan.receivers.reported_at, Ord::max);
        let (of_senders, kept_millis) = match self.rates(LOAD_MILLIS).0 {
            ..=LIGHT_SPANS_PER_SECOND_MAX => (offset_of_any_sender(blocks), u64::MAX),
            _ => (offset_of_most_senders(blocks), bounds.behind().millis.unwrap_or(0)),
        };
        // Even a prompt span has ended up to a reach before it enters.
        let of_senders = of_senders.map_or(0, |it| it.saturating_add(self.reach_millis()));
        let offset_millis = of_senders.max(of_nodes.saturating_sub(plan.time.0));
        Some(last.unwrap_or_default().after_seeing(offset_millis, plan.time, kept_millis))
    }
}

/// How far a clock is ahead of the logical one, if it is ahead of that of the collector of `block` by so many `seconds`.
fn offset(block: &BlockEntry, seconds: u32) -> Option<u64> {
    let millis = block.indexed.indexed_at_millis.saturating_add(1_000 * u64::from(seconds));
    (seconds > 0).then_some(millis.saturating_sub(block.entered.end.0))
}

fn offset_of_any_sender(blocks: &[BlockEntry]) -> Option<u64> {
    let seconds =
        |it: &BlockEntry| it.indexed.skew.ahead_seconds.max(it.indexed.skew.median_ahead_seconds);
    blocks.iter().filter_map(|it| offset(it, seconds(it))).max()
}

/// The median of the blocks' medians, weighted by their spans.
fn offset_of_most_senders(blocks: &[BlockEntry]) -> Option<u64> {
    let weighted = |it: &BlockEntry| {
        (offset(it, it.indexed.skew.median_ahead_seconds), it.indexed.block.counts.spans)
    };
    let mut offsets = Vec::from_iter(blocks.iter().map(weighted));
    offsets.sort_unstable();
    let (total, mut passed) = (offsets.iter().map(|it| it.1).sum::<u64>(), 0);
    let median = offsets.into_iter().find(|(_, spans)| {
        passed += spans;
        2 * passed >= total
    });
    median?.0
}
