//! Finds the blocks that have one trace, and fetches it.

use std::collections::BTreeSet;

use etg_core::{BlockEntry, Plan, WindowId};
use etg_source::SourceError;
use etg_span::{TraceId, TraceKey};
use etg_store::StoreError;
use etg_stream::LogicalTime;
use etg_table::BlockId;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Gathering, Lookback, LookbackError, RecentTrace};

/// Of the blocks that have no saved postings yet, those with so many spans are searched. Their indexes take about 250 MB.
const UNSAVED_SPANS_MAX: u64 = 16 << 20;
/// Replaces [`UNSAVED_SPANS_MAX`] for a trace that the postings show to have been quiet for a reach.
const UNSAVED_SPANS_MAX_IF_QUIET: u64 = 2 << 20;

/// The blocks that may have a trace.
struct Candidates {
    /// Each with whether a posting says that it has.
    blocks: Vec<(BlockEntry, bool)>,
    /// Some posting names a block whose plan is gone.
    has_unlisted: bool,
    /// No other block that entered before this time has the trace.
    until: LogicalTime,
}

impl Lookback {
    /// Up to about `bytes_max` of the trace `id`, if a block within the lookback has it. The store must have a reach in time.
    pub async fn trace(
        &self,
        id: TraceId,
        bytes_max: usize,
    ) -> Result<Option<RecentTrace>, LookbackError> {
        let Some(latest) =
            self.store.latest_plan().await?.map(|it| it.shared()).filter(|it| it.table.is_some())
        else {
            return Ok(None);
        };
        let Candidates { blocks, has_unlisted, until } =
            self.candidates(id.key(self.reader.secret()), &latest).await?;
        let index = |(entry, is_posted): (BlockEntry, bool)| async move {
            (self.reader.index_again(entry.indexed.block).await, entry.entered.end, is_posted)
        };
        // A whole batch is indexed first. A future that is not polled meanwhile would keep its turn at the reader from the gathering.
        let batches = stream::iter(blocks).map(index).chunks(Self::BLOCKS_AT_ONCE);
        let (ids, mut indexed) =
            ([id].into(), batches.then(join_all).flat_map(stream::iter).boxed());
        let (mut gathering, mut has_lost_start) =
            (Gathering::new(&self.reader, &ids, bytes_max), has_unlisted);
        let mut grown_at = LogicalTime(0);
        while !gathering.is_too_large()
            && let Some((block, entered, is_posted)) = indexed.next().await
        {
            match async { gathering.add(&block?).await }.await {
                Ok(Some(_)) => grown_at = grown_at.max(entered),
                Ok(None) => {}
                Err(SourceError::Changed(_)) => has_lost_start |= is_posted,
                Err(error) => return Err(LookbackError::Source(error)),
            }
        }
        let listed_spans = gathering.spans();
        let may_grow = !latest.has_ended() && {
            let has_all = self.gather_unlisted(&latest, &mut gathering).await?;
            !has_all
                || gathering.spans() > listed_spans
                || all_entered_by(&latest, grown_at) > until
        };
        let covered_millis =
            (latest.reads_from.0 > 0).then(|| grown_at.0.saturating_sub(latest.reads_from.0));
        let quiet_millis = until.0.saturating_sub(grown_at.0);
        Ok(gathering.finish().map(|it| RecentTrace {
            has_lost_start,
            may_grow,
            quiet_millis,
            covered_millis,
            ..it
        }))
    }

    async fn candidates(&self, key: TraceKey, latest: &Plan) -> Result<Candidates, StoreError> {
        let (posted, saved_below) = self.posted(&[key], latest).await?;
        let posted = BTreeSet::from_iter(posted.into_iter().map(|it| it.0));
        let windows = BTreeSet::from_iter(posted.iter().map(|it| it.window()));
        let (mut blocks, mut listings) = (Vec::new(), self.listed(windows.into_iter()));
        while let Some((window, listed)) = listings.try_next().await? {
            let has_trace = |it: &(usize, _)| posted.contains(&BlockId::new(window, it.0));
            blocks.extend(listed.into_iter().enumerate().filter(has_trace).map(|it| (it.1, true)));
        }
        let has_unlisted = blocks.len() < posted.len();
        let quiet_from = blocks.iter().map(|it| it.0.entered.end.plus(reach_millis(latest))).max();
        let unsaved = saved_below.max(latest.first_plan_needed).0..=latest.window.0;
        let (mut listings, mut spans) = (self.listed(unsaved.map(WindowId)), 0);
        while let Some((_, listed)) = listings.try_next().await? {
            let Some(until) = listed.iter().map(|it| it.entered.start).min() else { continue };
            let is_quiet = quiet_from.is_some_and(|it| it <= until);
            if spans > if is_quiet { UNSAVED_SPANS_MAX_IF_QUIET } else { UNSAVED_SPANS_MAX } {
                return Ok(Candidates { blocks, has_unlisted, until });
            }
            spans += listed.iter().map(|it| it.indexed.block.counts.spans).sum::<u64>();
            blocks.extend(listed.into_iter().map(|it| (it, false)));
        }
        Ok(Candidates { blocks, has_unlisted, until: latest.indexed_until })
    }
}

/// When all spans of a trace will have entered, if it has `grown_at` this time. Its senders are not known here, so it
/// waits for the faults of all.
fn all_entered_by(plan: &Plan, grown_at: LogicalTime) -> LogicalTime {
    let reach = reach_millis(plan);
    let after_outages = plan.outages.last_retried(plan.outages.deadline(grown_at, reach), reach);
    let exposures = plan.table.iter().flat_map(|it| it.exposures.iter());
    let begun = exposures.filter(|it| it.during.start < grown_at.plus(reach));
    begun.map(|it| it.during.end).fold(after_outages, Ord::max)
}

fn reach_millis(plan: &Plan) -> u64 {
    plan.settings.bounds.reach.millis.unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use etg_core::{Bounds, ConnectionId, Exposure, Exposures, ResourceId, Route, Settings};

    use super::*;

    #[test]
    fn a_trace_may_grow_until_a_sender_that_failed_within_its_reach_has_caught_up() {
        let mut plan = Plan::empty(WindowId(0), Settings::new(Bounds::lines(0), Vec::new()), 1);
        plan.settings.bounds.reach.millis = Some(5_000);
        plan.table.get_or_insert_default().exposures = Exposures::new(
            vec![Exposure {
                route: Route::of_connection(ConnectionId(1)),
                during: LogicalTime(10_000)..LogicalTime(60_000),
                resource: ResourceId(1),
                failed: None,
                is_lossy: false,
                had_ceased: false,
            }],
            Vec::new(),
        );
        let entered_by = [1_000, 9_000, 70_000].map(|it| all_entered_by(&plan, LogicalTime(it)).0);
        assert_eq!(entered_by, [6_000, 60_000, 75_000]);
    }
}
