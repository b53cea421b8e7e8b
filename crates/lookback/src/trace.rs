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
            let (outages, reach) = (&latest.outages, reach_millis(&latest));
            !has_all
                || gathering.spans() > listed_spans
                || outages.last_retried(outages.deadline(grown_at, reach), reach) > until
        };
        let quiet_millis = until.0.saturating_sub(grown_at.0);
        Ok(gathering.finish().map(|it| RecentTrace {
            has_lost_start,
            may_grow,
            quiet_millis,
            ..it
        }))
    }

    async fn candidates(&self, key: TraceKey, latest: &Plan) -> Result<Candidates, StoreError> {
        // The files of a checkpoint are deleted a few seconds after the next one is saved.
        let (posted, saved_below) = match self.posted(key, latest).await {
            Err(StoreError::Damaged { .. }) => self.posted(key, latest).await?,
            posted => posted?,
        };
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

    /// The blocks that have the trace with this `key` by the saved postings, and the first window that those lack.
    async fn posted(
        &self,
        key: TraceKey,
        latest: &Plan,
    ) -> Result<(BTreeSet<BlockId>, WindowId), StoreError> {
        let table = latest.table.as_ref().expect("the reach is in time");
        for sharding in [Some(table.sharding), table.earlier_sharding].into_iter().flatten() {
            let folder = self.store.table(sharding, key.shard(sharding.count));
            let checkpoint = folder.newest().await?;
            if checkpoint.below > WindowId(0) {
                let mut blocks = folder.posted_blocks(&checkpoint, key).await?;
                blocks.retain(|it| it.window() < checkpoint.below);
                return Ok((blocks, checkpoint.below));
            }
        }
        Ok(Default::default())
    }
}

fn reach_millis(plan: &Plan) -> u64 {
    plan.settings.bounds.reach.millis.unwrap_or(0)
}
