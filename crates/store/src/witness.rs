//! Tells a running node that its store was put back from a copy.
//!
//! Such a store keeps its ID, and has lost the windows that were made after the copy. All that the node has cached
//! of those is then wrong: plans, a table of traces, and the ends of the log's slots. So a node keeps the checksum
//! of the newest plan that it knows of, and looks from time to time whether that plan is still there.
//!
//! A bucket is put back object by object, from a listing. The cluster moves on meanwhile, so the newest plans survive
//! and the hole lies behind them. Assemblers therefore also probe older plans, at ages that grow by a quarter. That
//! finds a hole at once if it is a quarter as long as its distance from the newest plan. They probe only plans that
//! were made in their own time, so a node that is started again does not object to the same hole twice.
//! The hole ends near the plan that was the newest when the copying began, so most looks probe only recent plans.

use std::sync::atomic::Ordering::Relaxed;

use etg_core::WindowId;
use futures::future::try_join_all;
use object_store::{GetOptions, GetRange};

use crate::names::plan_name;
use crate::{Store, StoreError};

/// One look in so many probes plans of all ages.
const LOOKS_PER_FULL_LOOK: u64 = 6;
/// The others go back by this many times the plans that are new since the last look.
const RECENT_FACTOR: u64 = 4;

/// What one node has seen of a store's plans.
#[derive(Debug)]
pub struct Witness {
    store: Store,
    /// The newest plan at the last look, and the checksum of its object.
    newest: Option<(WindowId, u64)>,
    /// If it probes older plans, the first of them.
    probes_from: Option<WindowId>,
    /// How many looks have found a new plan.
    looks: u64,
}

impl Witness {
    /// It watches the newest plan that this handle [knows of](Store::note_plan).
    pub fn new(store: Store) -> Self {
        Self { store, newest: None, probes_from: None, looks: 0 }
    }

    /// Makes it probe older plans too, from that of the window `first` on.
    pub fn probe_from(&mut self, first: WindowId) {
        self.probes_from.get_or_insert(first);
    }

    /// Whether a plan that the store has had is gone, or is another now.
    pub async fn is_put_back(&mut self) -> Result<bool, StoreError> {
        let known = self.store.known_plans.load(Relaxed).checked_sub(1).map(WindowId);
        let Some(newest) = known else { return Ok(false) };
        if let Some((window, checksum)) = self.newest
            && self.checksum(window).await? != Some(checksum)
            && !self.store.has_plan(window, checksum).await?
        {
            return Ok(true);
        }
        let new_plans = newest.0.saturating_sub(self.newest.map_or(0, |it| it.0.0));
        let recent = match self.looks.is_multiple_of(LOOKS_PER_FULL_LOOK) {
            false if self.store.is_billed => {
                WindowId(newest.0.saturating_sub(RECENT_FACTOR * new_plans))
            }
            _ => WindowId(0),
        };
        self.looks += u64::from(new_plans > 0);
        let probes_from = self.probes_from.filter(|_| new_plans > 0 || !self.store.is_billed);
        let oldest = match probes_from.map(|it| it.max(recent)) {
            Some(first) => first.max(self.store.low_watermark().await?.window).min(newest),
            None => newest,
        };
        let ages = std::iter::successors(Some(0), |&age: &u64| age.checked_add(1 + age / 4));
        let windows = ages.map_while(|age| newest.0.checked_sub(age)).map(WindowId);
        let probes = windows.take_while(|&it| it >= oldest).map(|it| self.store.has_lost_plan(it));
        if try_join_all(probes).await?.contains(&true) {
            return Ok(true);
        }
        if self.newest.is_none_or(|(window, _)| window < newest) {
            self.newest = self.checksum(newest).await?.map(|it| (newest, it)).or(self.newest);
        }
        Ok(false)
    }

    /// Reads only the end of the plan, as all of it may be too much for a small collector.
    async fn checksum(&self, window: WindowId) -> Result<Option<u64>, StoreError> {
        let range = Some(GetRange::Suffix(size_of::<u64>() as u64));
        let options = GetOptions { range, ..GetOptions::default() };
        match self.store.objects.get_opts(&plan_name(window), options).await {
            Ok(end) => Ok(end.bytes().await?.first_chunk().copied().map(u64::from_le_bytes)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}
