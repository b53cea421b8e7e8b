//! Fetches and unpacks the parts that a reader will want next.
//!
//! One connection to a bucket carries a fraction of what a large cluster writes in a burst. What is
//! not found here, for whatever reason, the reader fetches itself, and so it alone reports errors.

use std::collections::BTreeMap;
use std::sync::Arc;

use etg_core::Shard;
use futures::FutureExt;
use tokio::task::{JoinHandle, spawn, spawn_blocking};

use crate::part::PartReader;
use crate::{Store, StoredPlan};

#[derive(Debug, Default)]
pub(crate) struct Ahead {
    parts_max: usize,
    /// By the checksum of the plan, and the shard.
    parts: BTreeMap<(u64, u32), Fetch>,
}

#[derive(Debug)]
enum Fetch {
    UnderWay(JoinHandle<Option<PartReader>>),
    Done(Box<PartReader>),
}

impl Ahead {
    pub fn new(parts_max: usize) -> Self {
        Self { parts_max, parts: BTreeMap::new() }
    }

    /// Sees to the first few of the `coming` parts, and forgets all others.
    pub fn fetch<'a>(
        &mut self,
        store: &Store,
        coming: impl Iterator<Item = (&'a Arc<StoredPlan>, Shard)>,
    ) {
        let mut former = std::mem::take(&mut self.parts);
        for (plan, shard) in coming.take(self.parts_max) {
            let key = (plan.checksum, shard.index());
            let start = || Fetch::UnderWay(spawn(open(store.clone(), plan.clone(), shard)));
            self.parts.insert(
                key,
                former.remove(&key).and_then(Fetch::unless_vain).unwrap_or_else(start),
            );
        }
    }

    pub async fn take(&mut self, plan: &StoredPlan, shard: Shard) -> Option<PartReader> {
        match self.parts.remove(&(plan.checksum, shard.index()))? {
            Fetch::UnderWay(task) => task.await.ok()?,
            Fetch::Done(part) => Some(*part),
        }
    }
}

impl Fetch {
    /// A part that was not there yet is worth another try.
    fn unless_vain(self) -> Option<Self> {
        let Self::UnderWay(mut task) = self else { return Some(self) };
        match (&mut task).now_or_never() {
            None => Some(Self::UnderWay(task)),
            Some(part) => Some(Self::Done(Box::new(part.ok()??))),
        }
    }
}

async fn open(store: Store, plan: Arc<StoredPlan>, shard: Shard) -> Option<PartReader> {
    let part = PartReader::open(&store, &plan, shard).await.ok()??;
    spawn_blocking(move || part.with_first_pages_unpacked()).await.ok()
}
