//! Reads the blocks that a window needs from the log of plans, in bounded memory.
//!
//! Each plan lists only new blocks, so a window's blocks are spread over the plans of its whole
//! lookback. Consecutive windows need nearly the same plans, which are therefore cached. A backlog's
//! window may need more than any cache holds, so callers take them one plan at a time.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use etg_core::{BlockEntry, Plan, Position, StreamPlan, WindowId};
use etg_store::{Store, StoreError, StoredPlan};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use crate::watchdog::Watchdog;

/// How many plans are read from the store at once, unless they are large.
const READS_AT_ONCE: usize = 16;
/// Windows are not assembled strictly in order, so a few more plans are kept than the last needed.
const PLANS_KEPT_BEHIND: u64 = 16;
/// About the memory that one error span takes.
const ERROR_SPAN_BYTES: u64 = 25;

type Entries = Arc<Vec<BlockEntry>>;

/// The plans of one store.
pub struct PlanLog {
    store: Store,
    pub(crate) watchdog: Arc<Watchdog>,
    cache_bytes_max: usize,
    cache: Mutex<Cache>,
}

/// The blocks of the newest plans.
#[derive(Default)]
struct Cache {
    /// Each with its size.
    plans: BTreeMap<WindowId, (Entries, usize)>,
    total_bytes: usize,
}

/// The blocks that one window may read, and those indexed after them, plan by plan.
pub struct Blocks<'a> {
    plan: &'a Plan,
    plans: BoxStream<'a, Result<(WindowId, Entries), StoreError>>,
    /// For each stream, where the blocks so far have ended, once there were any.
    ends: Vec<Option<Position>>,
}

impl PlanLog {
    /// The plans of `store`, with a cache of `cache_bytes_max`.
    pub fn new(store: Store, cache_bytes_max: usize) -> Self {
        Self { store, watchdog: Arc::default(), cache_bytes_max, cache: Mutex::default() }
    }

    /// The blocks that the plans up to `plan` list, from the first that its window needs.
    pub fn blocks<'a>(&'a self, plan: &'a Plan) -> Blocks<'a> {
        self.evict(WindowId(plan.first_plan_needed.0.saturating_sub(PLANS_KEPT_BEHIND)));
        let is_large =
            plan.errors_max.saturating_mul(ERROR_SPAN_BYTES) > self.cache_bytes_max as u64;
        let windows = stream::iter(plan.first_plan_needed.0..=plan.window.0).map(WindowId);
        let reads_at_once = if is_large { 1 } else { READS_AT_ONCE };
        let plans = windows.map(|window| self.read(window)).buffered(reads_at_once);
        Blocks { plan, plans: plans.boxed(), ends: vec![None; plan.streams.len()] }
    }

    async fn read(&self, window: WindowId) -> Result<(WindowId, Entries), StoreError> {
        if let Some((entries, _)) = self.cache.lock().unwrap().plans.get(&window) {
            return Ok((window, entries.clone()));
        }
        let plan = self.watchdog.during(self.store.existing_plan(window)).await?;
        Ok((window, self.insert(window, plan.blocks()?)))
    }

    /// Caches the blocks of a plan that the caller has at hand.
    pub(crate) fn remember(&self, plan: &StoredPlan) -> Result<(), StoreError> {
        if !self.cache.lock().unwrap().plans.contains_key(&plan.window) {
            self.insert(plan.window, plan.blocks()?);
        }
        Ok(())
    }

    fn insert(&self, window: WindowId, entries: Vec<BlockEntry>) -> Entries {
        let error_bytes = entries.iter().map(|entry| entry.indexed.errors.bytes()).sum::<usize>();
        let bytes = error_bytes + (entries.capacity() + 1) * size_of::<BlockEntry>();
        let entries = Arc::new(entries);
        {
            let Cache { plans, total_bytes } = &mut *self.cache.lock().unwrap();
            *total_bytes += bytes;
            *total_bytes -= plans.insert(window, (entries.clone(), bytes)).map_or(0, |old| old.1);
        }
        self.evict(WindowId(0));
        entries
    }

    /// Drops the plans before `first_kept`, and then the oldest while the cache is too large.
    fn evict(&self, first_kept: WindowId) {
        let Cache { plans, total_bytes } = &mut *self.cache.lock().unwrap();
        while let Some(oldest) = plans.first_entry()
            && (*oldest.key() < first_kept || *total_bytes > self.cache_bytes_max)
        {
            *total_bytes -= oldest.remove().1;
        }
    }
}

impl Blocks<'_> {
    /// The next plan's window and blocks. It fails unless the blocks cover each stream without a gap,
    /// from the start of the window's read range to where the stream was indexed. So a caller that has
    /// got `None` has seen every block.
    pub async fn next(&mut self) -> Result<Option<(WindowId, Entries)>, StoreError> {
        let next = self.plans.try_next().await?;
        let (ends, streams) = (&mut self.ends, &self.plan.streams);
        let follows_on = |entry: &BlockEntry| {
            let index = entry.indexed.block.stream.index();
            let Some(end) = ends.get_mut(index) else { return false };
            let end_before = end.replace(entry.positions().end);
            end_before.map_or(entry.first <= streams[index].read.start, |end| end == entry.first)
        };
        let is_covered = |(end, stream): (&Option<Position>, &StreamPlan)| {
            end.unwrap_or(stream.read.start).0 == stream.totals.positions
        };
        let is_whole = match &next {
            Some((_, entries)) => entries.iter().all(follows_on),
            None => self.ends.iter().zip(streams).all(is_covered),
        };
        if !is_whole {
            let object = format!("the plan of window {}", self.plan.window);
            return Err(StoreError::Damaged { object, defect: "at odds with the plans before it" });
        }
        Ok(next)
    }
}
