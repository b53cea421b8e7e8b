//! Finds the triggers of the traces that are under way while the policies change.
//!
//! A trace is judged by each set of policies under which it has a span, and each set sees all its spans. So the trigger for one
//! set may have entered under the other. Both therefore search the whole [overlap](etg_core::Replaced::overlap).
//!
//! ```text
//!                     |------------ overlap ------------|
//!   old policies  ====================|.................|          == applies, and is searched
//!   new policies      |...............|=======================     .. is only searched
//! ```
//!
//! The old policies simply go on searching. The new ones *revisit* earlier blocks, newest first, and a few with each plan
//! after the change. Those blocks are owned already, so their triggers count as if they were in the first block of the
//! revisiting plan. The rows then take the usual steps, and find their spans in the lookback. A trace that turns out to lie wholly
//! before the change is not judged by the new policies, but is left undecided, so that any further span makes a row again.
//!
//! # Invariant
//!
//! A search only makes rows. Which policies judge a trace follows from the times of its spans alone.

use std::ops::Range;

use etg_core::{Plan, Replaced, Settings, WindowId};
use etg_rpc::protocol::CallError;
use etg_stream::LogicalTime;
use etg_synopsis::Analyser;
use futures::TryStreamExt;

use super::Table;
use super::recent_times::RecentTimes;
use crate::fetch::Target;
use crate::times::Run;
use crate::triggers::{Ignored, TriggerSearch};

/// Policies that go by the ID alone have a trigger in every span of a trace, and so need no search beyond their own time.
fn looks_at_spans(settings: &Settings) -> bool {
    Analyser::of(&settings.analysis)
        .is_ok_and(|it| it.policies().is_some_and(|it| it.looks_at_spans()))
}

/// The settings whose policies search the blocks of `plan`, which have `entered` at these times. No two have the same.
pub fn searching_settings(plan: &Plan, entered: Range<LogicalTime>) -> Vec<&Settings> {
    let overlaps = plan.revision.replaced.iter().map(|it| entered.start <= it.overlap.end);
    let applies = plan.revision.policies_apply(entered.clone()).zip(overlaps.chain([true]));
    let mut searching = Vec::<&Settings>::new();
    for (settings, (applies, overlaps)) in plan.judging_settings().zip(applies) {
        if settings.analysis.policies.is_some() && (applies || overlaps && looks_at_spans(settings))
        {
            searching.retain(|it| it.analysis.policies != settings.analysis.policies);
            searching.push(settings);
        }
    }
    searching
}

/// The changes in `plan` that have brought the policies of `settings`, if those revisit anything.
fn changes_to<'p>(plan: &'p Plan, settings: &Settings) -> Vec<&'p Replaced> {
    let changes = plan.revision.replaced.iter().zip(plan.judging_settings().skip(1));
    let brings = |next: &Settings| next.analysis.policies == settings.analysis.policies;
    changes.filter(|it| brings(it.1) && looks_at_spans(settings)).map(|it| it.0).collect()
}

/// What revisits add to the comparison of some plans' times.
pub struct RevisitedTimes<T> {
    /// The blocks that those plans revisit, and their times.
    pub targets: Vec<Target<T>>,
    pub own: Vec<Run>,
    /// The times in the blocks that earlier plans have revisited.
    pub earlier: Vec<Run>,
}

impl Table<'_> {
    /// The blocks that the plan `by` revisits for the policies of `search`, as far as the window of `plan` can read them. Each
    /// stands for the first block of that search.
    pub(super) async fn revisited<T: Clone>(
        &mut self,
        plan: &Plan,
        by: &Plan,
        search: &TriggerSearch<'_, T>,
    ) -> Result<Vec<Target<T>>, CallError> {
        let mut targets = Vec::new();
        for Replaced { revisits, .. } in changes_to(by, search.settings) {
            let windows =
                (revisits.start.max(plan.first_plan_needed).0..revisits.end.0).map(WindowId);
            let mut listings = self.assembler.plans.outlines(windows);
            while let Some(listing) = listings.try_next().await? {
                let blocks =
                    self.intact_blocks(&listing).filter(|it| it.1.entered.end >= plan.reads_from);
                let about = &search.targets[0].about;
                targets.extend(
                    blocks.map(|(block, it)| Target::new(it, block.window(), about.clone())),
                );
            }
        }
        Ok(targets)
    }

    /// What is revisited by the `compared` plans and before them. Each comes with its search, and all for the same policies.
    pub(super) async fn revisited_times<T: Clone + Send + Sync>(
        &mut self,
        plan: &Plan,
        compared: &[(&Plan, &TriggerSearch<'_, T>)],
        times: &mut RecentTimes,
    ) -> Result<RevisitedTimes<T>, CallError> {
        let mut found =
            RevisitedTimes { targets: Vec::new(), own: Vec::new(), earlier: Vec::new() };
        for &(by, search) in compared {
            let targets = self.revisited(plan, by, search).await?;
            found.targets.extend(targets.iter().cloned());
            found.own.extend(times_of(TriggerSearch { targets, ..*search }, times).await?);
        }
        let (first, search) = compared[0];
        let from =
            changes_to(first, search.settings).first().map_or(first.window, |it| it.next_from);
        let windows = (from.max(plan.first_plan_needed).0..first.window.0).map(WindowId);
        let mut listings = self.assembler.plans.outlines(windows);
        while let Some(listing) = listings.try_next().await? {
            let targets = self.revisited(plan, &listing.plan, search).await?;
            found.earlier.extend(times_of(TriggerSearch { targets, ..*search }, times).await?);
        }
        Ok(found)
    }
}

/// The times in the revisited blocks of `search`. They are fetched unless `times` has them.
async fn times_of<T: Clone + Send + Sync>(
    search: TriggerSearch<'_, T>,
    times: &mut RecentTimes,
) -> Result<Vec<Run>, CallError> {
    let blocks = Vec::from_iter(search.targets.iter().map(|it| (it.slice.block.stream, it.first)));
    if !blocks.is_empty() && !times.revisited.contains_key(&blocks) {
        let runs = search.list(&mut times.arena, &mut Ignored).await?;
        times.revisited.insert(blocks.clone(), runs);
    }
    Ok(times.revisited.get(&blocks).cloned().unwrap_or_default())
}
