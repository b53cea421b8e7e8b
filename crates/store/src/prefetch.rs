//! Prefetches and decompresses the parts that a reader will need next.
//!
//! One connection to a bucket carries only a fraction of what a large cluster writes in a burst, so
//! a reader that fetched one part at a time would fall behind. Prefetching is best effort: if a
//! part is missing or damaged, or its request fails, the prefetcher returns nothing and the reader
//! fetches the part itself. All errors are therefore reported by the reader, in output order.

use std::collections::BTreeMap;
use std::sync::Arc;

use etg_core::Shard;
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};
use tokio::task::{JoinHandle, spawn, spawn_blocking};

use crate::part::PartReader;
use crate::{Sections, Store, StoredPlan};

#[derive(Debug, Default)]
pub(crate) struct Prefetcher {
    parts_max: usize,
    /// Keyed by the checksum of the part's plan and the index of its shard.
    parts: BTreeMap<(u64, u32), Fetch>,
}

type Fetch = MaybeDone<JoinHandle<Option<PartReader>>>;

impl Prefetcher {
    pub fn new(parts_max: usize) -> Self {
        Self { parts_max, parts: BTreeMap::new() }
    }

    /// Starts fetching the first `parts_max` of the `coming` parts, and drops all other parts.
    pub fn fetch<'a>(
        &mut self,
        store: &Store,
        sections: Sections,
        coming: impl Iterator<Item = (&'a Arc<StoredPlan>, Shard)>,
    ) {
        let mut previous = std::mem::take(&mut self.parts);
        previous.retain(|_, fetch| !has_failed(fetch));
        for (plan, shard) in coming.take(self.parts_max) {
            let key = (plan.checksum(), shard.index());
            let start = || maybe_done(spawn(open(store.clone(), plan.clone(), shard, sections)));
            self.parts.insert(key, previous.remove(&key).unwrap_or_else(start));
        }
    }

    pub async fn take(&mut self, plan: &StoredPlan, shard: Shard) -> Option<PartReader> {
        match self.parts.remove(&(plan.checksum(), shard.index()))? {
            MaybeDone::Future(task) => task.await.ok()?,
            MaybeDone::Done(part) => part.ok()?,
            MaybeDone::Gone => None,
        }
    }
}

/// Whether `fetch` has finished without a part. The part may not have been written yet when the
/// request was made, so it is worth making another.
fn has_failed(fetch: &mut Fetch) -> bool {
    (&mut *fetch).now_or_never().is_some() && !matches!(fetch, MaybeDone::Done(Ok(Some(_))))
}

async fn open(
    store: Store,
    plan: Arc<StoredPlan>,
    shard: Shard,
    sections: Sections,
) -> Option<PartReader> {
    let part = PartReader::open(&store, &plan, shard, sections).await.ok()??;
    spawn_blocking(move || part.with_first_pages_decompressed()).await.ok()
}
