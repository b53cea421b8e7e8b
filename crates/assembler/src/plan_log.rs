//! Reads the blocks that plans list, in bounded memory.
//!
//! Each plan lists only new blocks, so a window's blocks are spread over many plans. Consecutive windows need
//! nearly the same ones, which are therefore cached. A backlog's window may need more than any cache holds, so
//! callers take them one plan at a time.
//!
//! A plan with many error spans has them in a group for each shard. Only its *outline* is cached: the plan and its blocks,
//! without their error spans. A table fetches its own group when it makes rows of them.
//!
//! The error spans of a single record can make a plan a *giant*, which is larger than the whole cache. Such plans are
//! read one at a time, and only their outline is cached too.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use etg_core::{BlockEntry, IndexedBlock, Plan, StreamPlan, WindowId};
use etg_rpc::Watchdog;
use etg_span::Shard;
use etg_store::{ErrorGroups, Store, StoreError, StoredPlan};
use etg_stream::Position;
use futures::future::{BoxFuture, Shared, WeakShared};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

/// How many plans are read from the store at once, at most.
const READS_AT_ONCE_MAX: usize = 64;
/// A plan is closed when its error spans take about a sixth of the cache's size. So many large ones take
/// little more memory than the cache again.
const LARGE_READS_AT_ONCE: usize = 8;
/// A plan that is larger than this and than the cache is a giant.
const GIANT_BYTES_MIN: usize = 1 << 20;
/// Windows are not assembled strictly in order, so a few more plans are kept than the last needed.
const PLANS_KEPT_BEHIND: u64 = 16;

/// A plan, and the blocks that it lists.
pub struct Listing {
    pub plan: Arc<Plan>,
    pub blocks: Vec<BlockEntry>,
    /// As [`StoredPlan::bytes`].
    pub stored_bytes: u64,
    /// As [`StoredPlan::is_stand_in`]. Unless its blocks are real, postings may still refer to those of the lost plan.
    pub is_stand_in: bool,
    /// When this process read it.
    pub read_at: Instant,
    is_giant: bool,
    /// Its blocks lack their error spans.
    is_outline: bool,
    /// Where those are, if they are grouped by shard.
    pub groups: Option<ErrorGroups>,
}

/// The error spans that a caller needs. It may get more.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Errors {
    None,
    /// Those of this shard of so many.
    Of(Shard, u32),
    All,
}

impl Listing {
    /// A copy whose blocks lack their error spans.
    fn outline(&self) -> Self {
        let blocks = self.blocks.iter().map(without_errors).collect();
        Self { plan: self.plan.clone(), blocks, is_outline: true, groups: None, ..*self }
    }

    /// This outline with `blocks` that have the error spans which one caller needs.
    fn completed(&self, blocks: Vec<BlockEntry>) -> Arc<Self> {
        Arc::new(Self { plan: self.plan.clone(), blocks, is_outline: false, groups: None, ..*self })
    }
}

/// A copy of `entry` that lists neither error spans nor malformed lines.
pub fn without_errors(entry: &BlockEntry) -> BlockEntry {
    let indexed = IndexedBlock {
        errors: Default::default(),
        malformed: Vec::new(),
        ambiguous: Vec::new(),
        notices: entry.indexed.notices.clone(),
        ..entry.indexed
    };
    BlockEntry { indexed, first: entry.first, entered: entry.entered.clone() }
}

/// The plans of one store.
pub struct PlanLog {
    store: Store,
    pub(crate) watchdog: Arc<Watchdog>,
    cache_bytes_max: usize,
    cache: Mutex<Cache>,
    /// The reads that are under way. Tables that are rebuilt together want the same plans at the same moment.
    reads: Mutex<BTreeMap<WindowId, WeakShared<Read>>>,
}

/// Whoever awaits a shared read drives it, since the stream that began it may not be polled meanwhile. Only one of them gets its error.
type Read = BoxFuture<'static, Result<StoredPlan, Arc<Mutex<Option<StoreError>>>>>;

/// The newest plans.
#[derive(Default)]
struct Cache {
    /// Each with its size.
    plans: BTreeMap<WindowId, (Arc<Listing>, usize)>,
    total_bytes: usize,
    /// The size of the largest plan that may still be needed, even if it has left the cache, and the newest window
    /// with one of half that size.
    largest: (usize, WindowId),
}

/// The blocks that one window may read, and those indexed after them, plan by plan.
pub struct Blocks<'a> {
    plan: &'a Plan,
    plans: BoxStream<'a, Result<Arc<Listing>, StoreError>>,
    /// For each stream, where the blocks so far have ended, once there were any.
    ends: Vec<Option<Position>>,
}

impl PlanLog {
    /// The plans of `store`, with a cache of `cache_bytes_max`.
    pub fn new(store: Store, cache_bytes_max: usize) -> Self {
        Self {
            store,
            watchdog: Arc::default(),
            cache_bytes_max,
            cache: Mutex::default(),
            reads: Mutex::default(),
        }
    }

    /// The blocks that the plans up to `plan` list, from the first that its window needs.
    /// With a table of traces they may lack their error spans.
    pub fn blocks<'a>(&'a self, plan: &'a Plan) -> Blocks<'a> {
        let windows = (plan.first_plan_needed.0..=plan.window.0).map(WindowId);
        let errors = if plan.table.is_some() { Errors::None } else { Errors::All };
        Blocks { plan, plans: self.read_all(windows, errors), ends: vec![None; plan.streams.len()] }
    }

    /// The plans of `windows`, in order, perhaps without their error spans.
    pub fn outlines<'a>(
        &'a self,
        windows: impl Iterator<Item = WindowId> + Send + 'a,
    ) -> BoxStream<'a, Result<Arc<Listing>, StoreError>> {
        self.read_all(windows, Errors::None)
    }

    /// As [`Self::read_all`], in batches that fit the memory.
    pub fn batches<'a>(
        &'a self,
        windows: impl Iterator<Item = WindowId> + Send + 'a,
        errors: Errors,
    ) -> BoxStream<'a, Result<Vec<Arc<Listing>>, StoreError>> {
        let length_max = (self.reads_at_once() / 2).max(1);
        let next = move |mut listings: stream::Fuse<BoxStream<'a, _>>| async move {
            let mut batch = Vec::<Arc<Listing>>::new();
            while batch.len() < length_max
                && !batch.last().is_some_and(|it| it.is_giant)
                && let Some(listing) = listings.try_next().await?
            {
                batch.push(listing);
            }
            Ok((!batch.is_empty()).then_some((batch, listings)))
        };
        stream::try_unfold(self.read_all(windows, errors).fuse(), next).boxed()
    }

    /// The plans of `windows`, in order. The smaller the plans so far, the more are read ahead. Each giant is left until the
    /// caller asks for it, as one may come without warning.
    pub fn read_all<'a>(
        &'a self,
        windows: impl Iterator<Item = WindowId> + Send + 'a,
        errors: Errors,
    ) -> BoxStream<'a, Result<Arc<Listing>, StoreError>> {
        let at_once = self.reads_at_once();
        let ahead = move |window| async move {
            let listing = match self.cached(window) {
                None if at_once > 1 => self.read_unless_giant(window).await?,
                cached => cached,
            };
            match listing {
                Some(usual) if !usual.is_giant => {
                    Ok((window, Some(self.with_errors(usual, errors).await?)))
                }
                listing => Ok((window, listing)),
            }
        };
        let in_turn = move |(window, listing)| async move {
            match listing {
                Some(listing) => self.with_errors(listing, errors).await,
                None => self.with_errors(self.outline(window).await?, errors).await,
            }
        };
        let listings = stream::iter(windows).map(ahead).buffered(at_once).and_then(in_turn).boxed();
        // The reads ahead get no further while the caller is busy, so the watchdog times only its waits for them.
        let next = move |mut listings: BoxStream<'a, _>| async move {
            Some((self.watchdog.during(listings.next()).await?, listings))
        };
        stream::unfold(listings, next).fuse().boxed()
    }

    async fn read_unless_giant(
        &self,
        window: WindowId,
    ) -> Result<Option<Arc<Listing>>, StoreError> {
        let store = self.store.clone().reading_up_to(self.usual_bytes_max() as u64);
        let stored =
            match self.shared_read(&store, window).await.map_err(|it| it.lock().unwrap().take()) {
                Ok(stored) => Ok(stored),
                Err(Some(error)) => Err(error),
                Err(None) => store.existing_outline(window).await,
            };
        match stored {
            Err(StoreError::TooLarge) => Ok(None),
            stored => Ok(Some(self.insert(stored?)?).filter(|it| !it.is_giant)),
        }
    }

    fn shared_read(&self, store: &Store, window: WindowId) -> Shared<Read> {
        let mut reads = self.reads.lock().unwrap();
        reads.retain(|_, read| read.upgrade().is_some_and(|it| it.peek().is_none()));
        if let Some(read) = reads.get(&window).and_then(WeakShared::upgrade) {
            return read;
        }
        let store = store.clone();
        let read = async move {
            store.existing_outline(window).await.map_err(|it| Arc::new(Mutex::new(Some(it))))
        };
        let read = read.boxed().shared();
        reads.extend(read.downgrade().map(|it| (window, it)));
        read
    }

    /// The plan of `window`, perhaps without its error spans.
    pub async fn outline(&self, window: WindowId) -> Result<Arc<Listing>, StoreError> {
        match self.cached(window) {
            Some(listing) => Ok(listing),
            None => self.insert(self.watchdog.during(self.store.existing_outline(window)).await?),
        }
    }

    /// Reads the first of `windows` if no plan is cached, as in a process that has just started. Until their size is
    /// known, plans are read only a few at a time.
    pub async fn sample(
        &self,
        windows: impl Iterator<Item = WindowId> + Send,
    ) -> Result<(), StoreError> {
        let is_empty = self.cache.lock().unwrap().plans.is_empty();
        let windows = windows.take(if is_empty { LARGE_READS_AT_ONCE } else { 0 });
        self.outlines(windows).try_for_each(|_| std::future::ready(Ok(()))).await
    }

    /// How many plans may be in memory besides the cache.
    fn reads_at_once(&self) -> usize {
        let (largest, _) = self.cache.lock().unwrap().largest;
        match self.cache_bytes_max.checked_div(largest) {
            _ if self.is_giant(largest) => 1,
            at_once => at_once.unwrap_or(0).clamp(LARGE_READS_AT_ONCE, READS_AT_ONCE_MAX),
        }
    }

    /// Whether a plan of so many `bytes` is a giant.
    pub fn is_giant(&self, bytes: usize) -> bool {
        bytes > self.usual_bytes_max()
    }

    fn usual_bytes_max(&self) -> usize {
        self.cache_bytes_max.max(GIANT_BYTES_MIN)
    }

    /// The memory that it takes to decode the largest giant that may still be needed, if there is one.
    pub fn giant_bytes(&self) -> usize {
        let (largest, _) = self.cache.lock().unwrap().largest;
        if self.is_giant(largest) { 2 * largest } else { 0 }
    }

    /// Adds the `errors` that `listing` lacks.
    pub async fn with_errors(
        &self,
        listing: Arc<Listing>,
        errors: Errors,
    ) -> Result<Arc<Listing>, StoreError> {
        let window = listing.plan.window;
        let (groups, wanted) = match (&listing.groups, errors) {
            (Some(groups), Errors::Of(shard, count)) => (groups, groups.of(shard, count)),
            (Some(groups), Errors::All) => (groups, groups.all()),
            _ if errors == Errors::None || !listing.is_outline => return Ok(listing),
            _ => return self.insert(self.store.existing_plan(window).await?),
        };
        let mut blocks = listing.blocks.clone();
        self.store.fetch_errors(window, (groups, &wanted), &mut blocks).await?;
        Ok(listing.completed(blocks))
    }

    /// The listing of a `plan` that the caller has at hand, and whose part of `shard` is about to be made. It has the
    /// shard's error spans if those were fetched with the plan.
    pub fn remember(&self, plan: StoredPlan, shard: Shard) -> Result<Arc<Listing>, StoreError> {
        self.evict(WindowId(plan.first_plan_needed.0.saturating_sub(PLANS_KEPT_BEHIND)));
        // A giant that has no groups must be freed as soon as its blocks are decoded.
        let fetched = plan.table.is_some().then(|| plan.clone());
        let listing = self.listing_of(plan)?;
        let completed = listing.groups.as_ref().zip(fetched).and_then(|(groups, plan)| {
            let (wanted, mut blocks) = (groups.of(shard, plan.shards), listing.blocks.clone());
            groups.fill(&wanted, &plan.fetched_bytes(groups.bytes_of(&wanted))?, &mut blocks)?;
            Some(listing.completed(blocks))
        });
        Ok(completed.unwrap_or(listing))
    }

    /// Caches a `plan` that the caller has at hand.
    pub fn listing_of(&self, plan: StoredPlan) -> Result<Arc<Listing>, StoreError> {
        let is_as_good = |it: &Arc<Listing>| !it.is_outline || it.groups.is_some();
        self.cached(plan.window).filter(is_as_good).map_or_else(|| self.insert(plan), Ok)
    }

    /// Drops the plan of `window` from the cache, as a repair must before and after it tries a variant of that.
    pub fn forget(&self, window: WindowId) {
        let Cache { plans, total_bytes, .. } = &mut *self.cache.lock().unwrap();
        *total_bytes -= plans.remove(&window).map_or(0, |it| it.1);
    }

    /// The listing of `window`, if the cache has it.
    pub(crate) fn cached(&self, window: WindowId) -> Option<Arc<Listing>> {
        self.cache.lock().unwrap().plans.get(&window).map(|(listing, _)| listing.clone())
    }

    fn insert(&self, stored: StoredPlan) -> Result<Arc<Listing>, StoreError> {
        let (is_stand_in, read_at) = (stored.is_stand_in(), Instant::now());
        let (plan, stored_bytes) = (stored.shared(), stored.bytes());
        let (blocks, groups) = stored.into_outline()?;
        let error_bytes = blocks.iter().map(|entry| entry.indexed.errors.bytes()).sum::<usize>();
        let plan_bytes = size_of::<Plan>()
            + size_of_val(&plan.streams[..])
            + size_of_val(&plan.part_summaries[..])
            + plan.table.as_ref().map_or(0, |it| {
                size_of_val(it.verdicts.as_slice()) + size_of_val(&it.keeping.ids[..])
            });
        let outline_bytes = plan_bytes + blocks.capacity() * size_of::<BlockEntry>();
        let bytes = outline_bytes + groups.as_ref().map_or(error_bytes, ErrorGroups::largest_bytes);
        let is_giant = self.is_giant(bytes);
        let listing = Arc::new(Listing {
            plan,
            blocks,
            stored_bytes,
            is_stand_in,
            read_at,
            is_giant,
            is_outline: groups.is_some(),
            groups,
        });
        let (kept, kept_bytes) = match is_giant && !listing.is_outline {
            true => (Arc::new(listing.outline()), outline_bytes),
            false => (listing.clone(), outline_bytes + error_bytes),
        };
        {
            let Cache { plans, total_bytes, largest } = &mut *self.cache.lock().unwrap();
            if 2 * bytes >= largest.0 {
                *largest = (largest.0.max(bytes), largest.1.max(listing.plan.window));
            }
            *total_bytes += kept_bytes;
            *total_bytes -=
                plans.insert(listing.plan.window, (kept, kept_bytes)).map_or(0, |old| old.1);
        }
        self.evict(WindowId(0));
        Ok(listing)
    }

    /// Drops all that is before `first_kept`, and then the oldest plans while the cache is too large.
    fn evict(&self, first_kept: WindowId) {
        let Cache { plans, total_bytes, largest } = &mut *self.cache.lock().unwrap();
        if largest.1 < first_kept {
            *largest = plans
                .range(first_kept..)
                .map(|(&window, it)| (it.1, window))
                .max()
                .unwrap_or_default();
        }
        while let Some(oldest) = plans.first_entry()
            && (*oldest.key() < first_kept || *total_bytes > self.cache_bytes_max)
        {
            *total_bytes -= oldest.remove().1;
        }
    }
}

impl Blocks<'_> {
    /// The next plan. It fails unless the blocks cover each stream without a gap, from the start of the
    /// window's read range to where the stream was indexed. So a caller that has got `None` has seen
    /// every block.
    pub async fn next(&mut self) -> Result<Option<Arc<Listing>>, StoreError> {
        let next = self.plans.try_next().await?;
        let (ends, streams) = (&mut self.ends, &self.plan.streams);
        let follows_on = |entry: &BlockEntry| {
            let (stream, positions) = (entry.indexed.block.stream.index(), entry.positions());
            let Some(end) = ends.get_mut(stream) else { return false };
            let is_first = positions.start <= streams[stream].read.start;
            end.replace(positions.end).map_or(is_first, |end| end == positions.start)
        };
        let is_covered = |(end, stream): (&Option<Position>, &StreamPlan)| {
            end.unwrap_or(stream.read.start).0 == stream.totals.positions
        };
        let is_whole = match &next {
            Some(listing) => listing.blocks.iter().all(follows_on),
            None => self.ends.iter().zip(streams).all(is_covered),
        };
        if is_whole { Ok(next) } else { Err(at_odds(self.plan)) }
    }
}

/// The error for a plan that does not fit the ones before it.
pub fn at_odds(plan: &Plan) -> StoreError {
    let object = format!("the plan of window {}", plan.window);
    StoreError::Damaged { object, defect: "at odds with the plans before it" }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use etg_core::{Bounds, Settings};
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::{sleep, timeout};

    use super::*;

    const READ_TIME: Duration = Duration::from_millis(100);

    fn empty_plan(window: WindowId) -> Plan {
        let empty = Plan::empty(window, Settings::new(Bounds::lines(0), Vec::new()), 1);
        Plan { first_plan_needed: window, finished_below: window, ..empty }
    }

    #[tokio::test(start_paused = true)]
    async fn an_assembler_stalls_while_it_waits_for_a_plan_and_not_while_it_works_on_one() {
        let config = ThrottleConfig { wait_get_per_call: READ_TIME, ..ThrottleConfig::default() };
        let store = Store::new(Arc::new(ThrottledStore::new(InMemory::new(), config)));
        let windows = || (0..20).map(WindowId);
        for window in windows() {
            store.create_plan(Arc::new(empty_plan(window)), &[]).await.unwrap();
        }
        let plans = PlanLog::new(store, 1 << 20);
        let mut listings = plans.outlines(windows());
        assert!(timeout(READ_TIME / 2, listings.next()).await.is_err());
        assert_eq!(plans.watchdog.stalled(), READ_TIME / 2);
        while listings.try_next().await.unwrap().is_some() {
            sleep(100 * READ_TIME).await;
            assert!(plans.watchdog.stalled_lately() <= READ_TIME, "it takes itself for stuck");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn several_plans_are_read_at_once_although_the_cache_has_room_for_none() {
        let config = ThrottleConfig { wait_get_per_call: READ_TIME, ..ThrottleConfig::default() };
        let store = Store::new(Arc::new(ThrottledStore::new(InMemory::new(), config)));
        let windows = || (0..32).map(WindowId);
        for window in windows() {
            store.create_plan(Arc::new(empty_plan(window)), &[]).await.unwrap();
        }
        let plans = PlanLog::new(store, 1);
        let read = plans.outlines(windows()).try_for_each(|_| std::future::ready(Ok(())));
        timeout(8 * READ_TIME, read).await.expect("they are read one by one").unwrap();
    }
}
