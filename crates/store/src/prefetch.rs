//! Prefetches and decompresses the parts that a reader will need next.
//!
//! One connection to a bucket carries only a fraction of what a large cluster writes in a burst, so
//! a reader that fetched one part at a time would fall behind. Prefetching is best effort: if a
//! part is missing or damaged, or its request fails, the prefetcher returns nothing and the reader
//! fetches the part itself. All errors are therefore reported by the reader, in output order.

use std::collections::BTreeMap;
use std::io::Seek;
use std::sync::Arc;

use etg_core::WindowId;
use etg_span::Shard;
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};
use tokio::task::{JoinHandle, spawn};

use crate::part::PartReader;
use crate::{Sections, Store, StoredPlan};

/// Any reader of a bucket fetches so many parts ahead. A window has a part for each assembler, and there is
/// no time for a round trip for each.
const BUCKET_PARTS: usize = 8;
/// Later plans have the sizes of all but the newest parts. For each of the parts above, a reader fetches further ones of
/// so many bytes together. Each counts as at least so large, which bounds their number.
const FURTHER_BYTES: u64 = 2 << 20;
const PART_BYTES_MIN: u64 = 128 << 10;
/// No part further ahead than this is fetched while its size is unknown.
const WIDE_PARTS_MAX: usize = 40;

#[derive(Debug)]
pub(crate) struct Prefetcher {
    parts_max: usize,
    /// So many of them are decompressed in advance too.
    pub decompressed_max: usize,
    /// Keyed by the checksum of the part's plan and the index of its shard.
    parts: BTreeMap<(u64, u32), Fetch>,
    /// The sizes of coming parts, by window and shard.
    sizes: BTreeMap<(WindowId, u32), u64>,
    /// See [`Output::with_wide_prefetch`](crate::Output::with_wide_prefetch).
    pub wide_bytes: Option<u64>,
    /// How many parts in a row the reader has found at its first attempt.
    streak: usize,
    /// The window and the size of the last of those. The other parts of that window are about as large.
    last_part: (WindowId, u64),
}

/// How soon a part is needed.
#[derive(Clone, Copy)]
enum Distance {
    Next,
    Near,
    Far,
}

type Fetch = MaybeDone<JoinHandle<Option<PartReader>>>;

impl Prefetcher {
    pub fn new(store: &Store) -> Self {
        let parts_max = if store.folder.is_none() { BUCKET_PARTS } else { 0 };
        let (decompressed_max, parts, sizes, wide_bytes, streak, last_part) = Default::default();
        Self { parts_max, decompressed_max, parts, sizes, wide_bytes, streak, last_part }
    }

    /// Makes it one of so many `readers` that divide the output, and may all be in one process.
    pub fn divide_by(&mut self, readers: usize) {
        self.limit((2 * BUCKET_PARTS).div_ceil(readers));
    }

    pub fn limit(&mut self, parts_max: usize) {
        self.parts_max = self.parts_max.min(parts_max);
    }

    /// Learns that the reader has opened this `part`, or has found that it is not written yet.
    pub fn note_opened(&mut self, window: WindowId, part: Option<&PartReader>) {
        self.streak = part.map_or(0, |_| self.streak + 1);
        self.last_part = part.map_or(self.last_part, |it| (window, it.fetched_bytes()));
    }

    /// Learns the sizes of the parts that these `plans` record, and forgets those before the window `from`.
    pub fn note_sizes(&mut self, from: WindowId, plans: &[StoredPlan]) {
        let parts = plans.iter().flat_map(|it| &it.part_summaries);
        self.sizes.extend(parts.map(|it| ((it.window, it.shard), it.bytes)));
        self.sizes = self.sizes.split_off(&(from, 0));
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
        let wide_bytes = self.wide_bytes.filter(|_| self.parts_max > 0);
        let mut room = wide_bytes.unwrap_or(FURTHER_BYTES * self.parts_max as u64);
        let (streak, (last_window, last_bytes)) = (self.streak, self.last_part);
        for (place, (plan, shard)) in coming.enumerate() {
            let key = (plan.checksum(), shard.index());
            let distance = if place < self.decompressed_max {
                Distance::Next
            } else if place < self.parts_max {
                Distance::Near
            } else {
                let known = self.sizes.get(&(plan.window, shard.index()));
                let guessed =
                    (wide_bytes.is_some() && place < WIDE_PARTS_MAX && plan.window == last_window)
                        .then_some(&last_bytes);
                // A part of unknown size may not be written yet. To ask for all those at every poll would multiply the requests.
                if known.is_none()
                    && guessed.is_some()
                    && place >= self.parts_max + streak
                    && !previous.contains_key(&key)
                {
                    continue;
                }
                let bytes = known.or(guessed);
                let Some(left) = bytes.and_then(|&it| room.checked_sub(it.max(PART_BYTES_MIN)))
                else {
                    break;
                };
                room = left;
                Distance::Far
            };
            let start =
                || maybe_done(spawn(open(store.clone(), plan.clone(), shard, sections, distance)));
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
    distance: Distance,
) -> Option<PartReader> {
    let mut part = PartReader::open(&store, &plan, shard, sections).await.ok()??;
    match distance {
        Distance::Next => part.unpack_ahead(),
        // These are decompressed already, and can be far larger than the part.
        Distance::Far if part.shared.stream_position().ok()? > PART_BYTES_MIN => {
            part.shared.roll().ok()?
        }
        _ => {}
    }
    Some(part)
}
