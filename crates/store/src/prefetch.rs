//! Prefetches and decompresses the parts that a reader will need next.
//!
//! One connection to a bucket carries only a fraction of what a large cluster writes in a burst, so
//! a reader that fetched one part at a time would fall behind. Prefetching is best effort: if a
//! part is missing or damaged, or its request fails, the prefetcher returns nothing and the reader
//! fetches the part itself. All errors are therefore reported by the reader, in output order.

use std::collections::BTreeMap;
use std::sync::Arc;

use etg_span::Shard;
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};
use tokio::task::{JoinHandle, spawn};

use crate::part::PartReader;
use crate::{Sections, Store, StoredPlan};

/// Any reader of a bucket fetches so many parts ahead. A window has a part for each assembler, and there is
/// no time for a round trip for each.
const BUCKET_PARTS: usize = 8;

#[derive(Debug)]
pub(crate) struct Prefetcher {
    parts_max: usize,
    /// So many of them are decompressed in advance too.
    pub decompressed_max: usize,
    /// Keyed by the checksum of the part's plan and the index of its shard.
    parts: BTreeMap<(u64, u32), Fetch>,
}

type Fetch = MaybeDone<JoinHandle<Option<PartReader>>>;

impl Prefetcher {
    pub fn new(store: &Store) -> Self {
        let parts_max = if store.folder.is_none() { BUCKET_PARTS } else { 0 };
        Self { parts_max, decompressed_max: 0, parts: BTreeMap::new() }
    }

    /// Makes it one of so many `readers` that divide the output, and may all be in one process.
    pub fn divide_by(&mut self, readers: usize) {
        self.parts_max = self.parts_max.min((2 * BUCKET_PARTS).div_ceil(readers));
    }

    /// Starts fetching the first few of the `coming` parts, and drops all other parts.
    pub fn fetch<'a>(
        &mut self,
        store: &Store,
        sections: Sections,
        coming: impl Iterator<Item = (&'a Arc<StoredPlan>, Shard)>,
    ) {
        let mut previous = std::mem::take(&mut self.parts);
        previous.retain(|_, fetch| !has_failed(fetch));
        for (place, (plan, shard)) in
            coming.take(self.parts_max.max(self.decompressed_max)).enumerate()
        {
            let key = (plan.checksum(), shard.index());
            let decompresses = place < self.decompressed_max;
            let start = || {
                maybe_done(spawn(open(store.clone(), plan.clone(), shard, sections, decompresses)))
            };
            self.parts.insert(key, previous.remove(&key).unwrap_or_else(start));
        }
    }

    /// Whether a part has arrived.
    pub fn has(&mut self, plan: &StoredPlan, shard: Shard) -> bool {
        let fetch = self.parts.get_mut(&(plan.checksum(), shard.index()));
        fetch.is_some_and(|fetch| !has_failed(fetch) && matches!(fetch, MaybeDone::Done(_)))
    }

    /// Hands over the fetch of a part, if one was started.
    pub fn take(
        &mut self,
        plan: &StoredPlan,
        shard: Shard,
    ) -> impl Future<Output = Option<PartReader>> + use<> {
        let fetch = self.parts.remove(&(plan.checksum(), shard.index()));
        async move {
            match fetch? {
                MaybeDone::Future(task) => task.await.ok()?,
                MaybeDone::Done(part) => part.ok()?,
                MaybeDone::Gone => None,
            }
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
    decompresses: bool,
) -> Option<PartReader> {
    let mut part = PartReader::open(&store, &plan, shard, sections).await.ok()??;
    if decompresses {
        part.unpack_ahead();
    }
    Some(part)
}
