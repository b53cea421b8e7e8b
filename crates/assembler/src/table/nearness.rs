//! Decides which traces lie near a [gap](etg_core::Gap), a record that was skipped as malformed, or a line that runs into another.
//! The truncation of a file marks only the traces that were under way within a reach of it, as it may come every few seconds.
//!
//! A window looks back as far as its oldest row, so its plan tells only whether any trace can be near. Each trace is
//! judged by its own lookback. That is a time, and a gap is a range of offsets, so the plans' blocks translate.
//!
//! A table that was rebuilt has seen fewer plans than one that has been running. That changes no mark, as the blocks of
//! the others entered before any row's lookback.

use etg_core::{BlockEntry, Doubt, Doubts, Gaps, Needs, Plan, TablePlan, WindowId};
use etg_rpc::protocol::CallError;
use etg_stream::{LogicalTime, StreamId};
use futures::TryStreamExt;

use crate::plan_log::PlanLog;

/// What one table knows of the gaps that it was built under.
#[derive(Clone, Copy, Default)]
pub struct Nearness {
    /// The current window may look back to before the end of a gap.
    may_be_near: bool,
    /// By when all blocks had entered that begin before the end of a gap, in the plans below `searched_below`.
    lost_until: Option<LogicalTime>,
    /// By when all blocks had entered that may hide spans, in the plans below `searched_below`.
    skipped_until: Option<LogicalTime>,
    /// By when the last truncation of a file was seen, in the plans below `searched_below`.
    truncated_until: Option<LogicalTime>,
    searched_below: WindowId,
}

impl Nearness {
    /// Gets ready for the window of `plan`. It reads each plan at most once, and none unless a gap is near or a block has ever hidden spans.
    pub async fn begin_window(
        &mut self,
        plans: &PlanLog,
        gaps: &Gaps,
        plan: &Plan,
        table: &TablePlan,
    ) -> Result<(), CallError> {
        let has_overlap = (0..).map(StreamId).zip(&plan.streams).any(|(stream, it)| {
            !it.read.is_empty()
                && gaps.overlap(stream, &(it.needed_from.offset..it.indexed.end().offset))
        });
        // A short log makes a window read less than it looks back. The postings then tell what a trace has lost, but
        // a block that is given up has none.
        let is_remembered = gaps.in_force().any(|(_, gap)| {
            gap.was_indexed && gap.window <= plan.window && gap.time >= table.remembers_from
        });
        self.may_be_near = has_overlap || is_remembered;
        let mut totals = plan.streams.iter().map(|it| it.totals);
        if !self.may_be_near && !totals.any(|it| it.may_hide_spans() || it.truncations > 0) {
            return Ok(());
        }
        let is_early = |entry: &&BlockEntry| {
            let block = &entry.indexed.block;
            gaps.of(block.stream).any(|lost| block.start.offset < lost.end)
        };
        let from = self.searched_below.max(plan.first_plan_needed);
        let mut listings = plans.outlines((from.0..=plan.window.0).map(WindowId));
        while let Some(listing) = listings.try_next().await? {
            let entered = listing.blocks.iter().filter(is_early).map(|it| it.entered.end);
            self.lost_until = self.lost_until.max(entered.max());
            let skipping =
                listing.blocks.iter().filter(|it| it.indexed.block.counts.may_hide_spans());
            self.skipped_until = self.skipped_until.max(skipping.map(|it| it.entered.end).max());
            let truncations =
                listing.blocks.iter().filter(|it| it.indexed.block.counts.truncations > 0);
            self.truncated_until =
                self.truncated_until.max(truncations.map(|it| it.entered.end).max());
        }
        self.searched_below = plan.window.next();
        Ok(())
    }

    /// The mark, if any, for what the window of `plan` outputs of a row that has these `needs`.
    pub fn doubts(&self, gaps: &Gaps, plan: &Plan, table: &TablePlan, needs: Needs) -> Doubts {
        let from = looks_back_from(plan, table, needs);
        let is_near = gaps.are_near_from(plan, from)
            || self.may_be_near && self.lost_until >= Some(from)
            || self.skipped_until >= Some(from)
            || self.millis_since_truncation(plan, table, needs) == Some(0);
        Doubts::default().with(Doubt::NearGap, is_near)
    }

    /// A trace with these `needs` that has lasted so long may have begun before a truncation within its lookback.
    pub fn millis_since_truncation(
        &self,
        plan: &Plan,
        table: &TablePlan,
        needs: Needs,
    ) -> Option<u64> {
        let seen_at =
            self.truncated_until.filter(|&it| it >= looks_back_from(plan, table, needs))?;
        let reach = plan.settings.bounds.reach.millis.unwrap_or(0);
        Some(needs.owed_from.minus(reach).since(seen_at))
    }
}

fn looks_back_from(plan: &Plan, table: &TablePlan, needs: Needs) -> LogicalTime {
    let lookback = plan.settings.bounds.behind().millis.unwrap_or(0);
    needs.looks_back_from.min(needs.owed_from.minus(lookback)).max(table.remembers_from)
}
