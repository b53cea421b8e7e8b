//! Reading the traces back: window by window, part by part, never skipping one.

use etg_core::{Shard, WindowId};

use crate::part::PartReader;
use crate::store::{part_name, plan_name};
use crate::{Page, Store, StoreError, StoredPlan};

/// A reader of a store's output. What it returns is a prefix of what any later reader will.
#[derive(Debug)]
pub struct Output {
    store: Store,
    window: WindowId,
    plan: Option<StoredPlan>,
    shard: u32,
    part: Option<PartReader>,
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
        Self { store, window: WindowId(0), plan: None, shard: 0, part: None }
    }

    /// Moves on. After an error, another call tries the same thing again.
    pub async fn next(&mut self) -> Result<Next, StoreError> {
        loop {
            if let Some(part) = &mut self.part {
                match part.next_page(&self.store).await? {
                    Some(page) => return Ok(Next::Page(page)),
                    None => (self.part, self.shard) = (None, self.shard + 1),
                }
            }
            if self.plan.is_none() {
                self.plan = self.store.plan(self.window).await?;
            }
            let Some(plan) = &self.plan else { return Ok(Next::Pending) };
            match Shard::new(self.shard, plan.shards) {
                Some(shard) => match PartReader::open(&self.store, plan, shard).await? {
                    None => return Ok(Next::Pending),
                    part => self.part = part,
                },
                None if plan.is_last() => return Ok(Next::End),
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
