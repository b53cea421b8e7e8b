//! Reading the traces back: window by window, part by part, never skipping one.

use std::sync::Arc;

use etg_core::{Shard, Strays, WindowId};

use crate::part::PartReader;
use crate::store::{part_name, plan_name};
use crate::{Page, Records, Store, StoreError, StoredPlan};

/// A reader of a store's output. What it returns is a prefix of what any later reader will.
#[derive(Debug)]
pub struct Output {
    store: Store,
    window: WindowId,
    plan: Option<Arc<StoredPlan>>,
    shard: u32,
    part: Option<PartReader>,
    /// The shard after which to stop, in the first window.
    last_shard: Option<u32>,
    records: Records,
    strays: Strays,
}

/// What comes next in the output.
#[derive(Debug)]
pub enum Next {
    /// More of it.
    Page(Page),
    /// Nothing yet. All that was returned so far is whole traces.
    Pending,
    /// Nothing ever: the streams have ended.
    End,
}

impl Output {
    /// Reads `store` from its first trace.
    pub fn new(store: Store) -> Self {
        Self::from_part(store, WindowId(0), 0)
    }

    /// Reads `store` from the first trace of a part.
    pub fn from_part(store: Store, window: WindowId, shard: u32) -> Self {
        let (records, strays) = Default::default();
        Self { store, window, plan: None, shard, part: None, last_shard: None, records, strays }
    }

    /// Reads one part, and then ends.
    pub fn of_part(store: Store, window: WindowId, shard: u32) -> Self {
        Self { last_shard: Some(shard), ..Self::from_part(store, window, shard) }
    }

    /// Reads these records, rather than the traces.
    pub fn with_records(self, records: Records) -> Self {
        Self { records, ..self }
    }

    /// The traces that broke the reach, in all parts that were read to their end.
    pub fn strays(&self) -> &Strays {
        &self.strays
    }

    /// After [`Next::Page`]: whether it holds late records.
    pub fn is_late(&self) -> bool {
        self.part.as_ref().is_some_and(PartReader::is_late)
    }

    /// After [`Next::Page`]: how many spans at the start of its part this reader passes over.
    pub(crate) fn spans_passed_over(&self) -> u64 {
        let part = self.part.as_ref().filter(|_| self.records == Records::Traces);
        part.map_or(0, |part| part.strays.late_spans)
    }

    /// After [`Next::Page`]: the plan and the shard that the page belongs to.
    pub(crate) fn current_part(&self) -> (&Arc<StoredPlan>, u32) {
        (self.plan.as_ref().expect("a page was read"), self.shard)
    }

    /// After [`Next::Page`]: whether its traces lie near a gap in the streams, and may lack spans.
    pub fn is_unproven(&self) -> bool {
        self.part.as_ref().is_some_and(|part| part.is_unproven)
    }

    /// Moves on. After an error, another call tries the same thing again.
    pub async fn next(&mut self) -> Result<Next, StoreError> {
        loop {
            if let Some(part) = &mut self.part {
                match part.next_page(&self.store, self.records).await? {
                    Some(page) => return Ok(Next::Page(page)),
                    None => self.strays.add(&part.strays),
                }
                (self.part, self.shard) = (None, self.shard + 1);
            }
            if self.last_shard.is_some_and(|last| self.shard > last) {
                return Ok(Next::End);
            }
            if self.plan.is_none() {
                self.plan = self.store.plan(self.window).await?.map(Arc::new);
            }
            let Some(plan) = &self.plan else { return Ok(Next::Pending) };
            match Shard::new(self.shard, plan.shards) {
                Some(shard) => match PartReader::open(&self.store, plan, shard).await? {
                    None => return Ok(Next::Pending),
                    part => self.part = part,
                },
                None if plan.is_last() || self.last_shard.is_some() => return Ok(Next::End),
                None => (self.window, self.plan, self.shard) = (self.window.next(), None, 0),
            }
        }
    }

    /// After [`Next::Pending`]: fails if what is awaited is not late but lost.
    pub async fn check_not_lost(&self) -> Result<(), StoreError> {
        let store = &self.store;
        let shard = self.plan.as_ref().and_then(|plan| Shard::new(self.shard, plan.shards));
        let (awaited, was_written) = match shard {
            Some(shard) => {
                let latest = store.latest_plan().await?;
                let is_passed = latest.is_some_and(|latest| latest.finished_below > self.window);
                (part_name(self.window, shard), is_passed)
            }
            None => {
                (plan_name(self.window), store.is_visible(&plan_name(self.window.next())).await?)
            }
        };
        // In this order: an object that was written meanwhile must not look lost.
        if (was_written || store.has_ended().await?) && !store.is_visible(&awaited).await? {
            return Err(StoreError::damaged(&awaited, "missing"));
        }
        Ok(())
    }
}
