//! Looks traces up in the saved postings of their shards.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Plan, Sharding, WindowId};
use etg_span::TraceKey;
use etg_store::StoreError;
use etg_table::BlockId;

use crate::Lookback;

/// Blocks, each with the key of a trace that it has, and the first window whose postings may be lacking.
type Posted = (BTreeSet<(BlockId, TraceKey)>, WindowId);

impl Lookback {
    /// What the saved postings say of the traces with these sorted `keys`, as of the `latest` plan.
    pub(crate) async fn posted(
        &self,
        keys: &[TraceKey],
        latest: &Plan,
    ) -> Result<Posted, StoreError> {
        let table = latest.table.as_ref().expect("the reach is in time");
        let (mut posted, mut saved_below) = (BTreeSet::new(), latest.window.next());
        let mut unknown = keys.to_vec();
        for sharding in [Some(table.sharding), table.earlier_sharding].into_iter().flatten() {
            let mut by_shard = BTreeMap::<_, Vec<_>>::new();
            unknown
                .drain(..)
                .for_each(|key| by_shard.entry(key.shard(sharding.count)).or_default().push(key));
            for (shard, keys) in by_shard {
                // The files of a checkpoint are deleted a few seconds after the next one is saved.
                let (blocks, below) = match self.posted_in((sharding, shard), &keys).await {
                    Err(StoreError::Damaged { .. }) => {
                        self.posted_in((sharding, shard), &keys).await?
                    }
                    posted => posted?,
                };
                match below {
                    WindowId(0) => unknown.extend(keys),
                    _ => saved_below = saved_below.min(below),
                }
                posted.extend(blocks);
            }
            unknown.sort_unstable();
        }
        Ok((posted, if unknown.is_empty() { saved_below } else { WindowId(0) }))
    }

    async fn posted_in(
        &self,
        (sharding, shard): (Sharding, u32),
        keys: &[TraceKey],
    ) -> Result<Posted, StoreError> {
        let folder = self.store.table(sharding, shard);
        let checkpoint = folder.newest().await?;
        let mut blocks = folder.posted_blocks(&checkpoint, keys).await?;
        blocks.retain(|it| it.0.window() < checkpoint.below);
        Ok((blocks, checkpoint.below))
    }
}
