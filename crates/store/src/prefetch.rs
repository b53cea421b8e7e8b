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
use tokio::task::{JoinHandle, spawn, spawn_blocking};

use crate::part::PartReader;
use crate::{Store, StoredPlan};

#[derive(Debug, Default)]
pub(crate) struct Prefetcher {
    parts_max: usize,
    /// Keyed by the checksum of the part's plan and the index of its shard.
    parts: BTreeMap<(u64, u32), Fetch>,
}

#[derive(Debug)]
enum Fetch {
    InFlight(JoinHandle<Option<PartReader>>),
    Done(Box<PartReader>),
}

impl Prefetcher {
    pub fn new(parts_max: usize) -> Self {
        Self { parts_max, parts: BTreeMap::new() }
    }

    /// Starts fetching the first `parts_max` of the `coming` parts, and drops all other parts.
    pub fn fetch<'a>(
        &mut self,
        store: &Store,
        coming: impl Iterator<Item = (&'a Arc<StoredPlan>, Shard)>,
    ) {
        let mut previous = std::mem::take(&mut self.parts);
        for (plan, shard) in coming.take(self.parts_max) {
            let key = (plan.checksum, shard.index());
            let start = || Fetch::InFlight(spawn(open(store.clone(), plan.clone(), shard)));
            self.parts.insert(
                key,
                previous.remove(&key).and_then(Fetch::discard_if_not_found).unwrap_or_else(start),
            );
        }
    }

    pub async fn take(&mut self, plan: &StoredPlan, shard: Shard) -> Option<PartReader> {
        match self.parts.remove(&(plan.checksum, shard.index()))? {
            Fetch::InFlight(task) => task.await.ok()?,
            Fetch::Done(part) => Some(*part),
        }
    }
}

impl Fetch {
    /// Returns `None` if the fetch has finished without a part, so that the caller starts another.
    /// The part may not have been written yet when the first request was made.
    fn discard_if_not_found(self) -> Option<Self> {
        let Self::InFlight(mut task) = self else { return Some(self) };
        match (&mut task).now_or_never() {
            None => Some(Self::InFlight(task)),
            Some(part) => Some(Self::Done(Box::new(part.ok()??))),
        }
    }
}

async fn open(store: Store, plan: Arc<StoredPlan>, shard: Shard) -> Option<PartReader> {
    let part = PartReader::open(&store, &plan, shard).await.ok()??;
    spawn_blocking(move || part.with_first_pages_decompressed()).await.ok()
}
