//! Follows the output by the headers of its parts alone, for as long as its windows are large.
//!
//! It knows only the plain case. Whatever else it meets, such as an error, a lost part or the end of the streams, it leaves
//! to the ordinary reader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use etg_core::{PartSummary, WindowId};
use etg_store::{Next, PartStatus, Store, StoreError, StoredPlan};
use futures::future::{join, try_join_all};

/// A burst is over if no part has come for so long.
const PAUSE_MAX: Duration = Duration::from_secs(3);

pub struct Burst<'a> {
    store: &'a Store,
    /// The burst is over at a window that seems smaller than this.
    window_bytes_min: u64,
    /// The window and the shard that come next.
    pub awaited: (WindowId, u32),
    plan: Option<Arc<StoredPlan>>,
    next_plan: Option<StoredPlan>,
    /// By their shards, the parts of that window which are known to be there.
    found: BTreeMap<u32, PartSummary>,
    /// The size of the parts so far of that window, and how many they are.
    passed: (u64, u64),
    waiting_since: Option<Instant>,
}

impl<'a> Burst<'a> {
    pub fn new(store: &'a Store, awaited: (WindowId, u32), window_bytes_min: u64) -> Self {
        let (plan, next_plan, found, passed, waiting_since) = Default::default();
        Self { store, window_bytes_min, awaited, plan, next_plan, found, passed, waiting_since }
    }

    /// The awaited part. It stays the same until it is [passed](Self::pass).
    pub async fn peek(&mut self) -> Next<(Arc<StoredPlan>, PartSummary)> {
        match self.look().await {
            Ok(Next::Pending)
                if self.waiting_since.get_or_insert_with(Instant::now).elapsed() > PAUSE_MAX =>
            {
                Next::End
            }
            next => next.unwrap_or(Next::End),
        }
    }

    pub fn pass(&mut self) {
        let part = self.found.remove(&self.awaited.1).expect("it was peeked at");
        (self.passed, self.waiting_since) = ((self.passed.0 + part.bytes, self.passed.1 + 1), None);
        self.awaited.1 += 1;
    }

    async fn look(&mut self) -> Result<Next<(Arc<StoredPlan>, PartSummary)>, StoreError> {
        let store = self.store;
        if let Some(done) = self.plan.take_if(|plan| plan.shards <= self.awaited.1) {
            let (bytes, parts) = std::mem::take(&mut self.passed);
            if done.is_last() || bytes * u64::from(done.shards) < self.window_bytes_min * parts {
                return Ok(Next::End);
            }
            (self.awaited, self.plan) =
                ((done.window.next(), 0), self.next_plan.take().map(Arc::new));
        }
        let (window, shard) = self.awaited;
        if self.plan.is_none() {
            self.plan = store.plan(window).await?.map(Arc::new);
        }
        let Some(plan) = self.plan.clone() else { return Ok(Next::Pending) };
        if plan.is_stand_in() || plan.shards == 0 {
            return Ok(Next::End);
        } else if plan.shards <= shard {
            return Box::pin(self.look()).await;
        }
        if !self.found.contains_key(&shard) {
            let missing = plan
                .shards()
                .filter(|it| it.index() >= shard && !self.found.contains_key(&it.index()));
            let statuses = try_join_all(missing.map(|it| store.part_status(window, it)));
            let looks_ahead = self.next_plan.is_none() && self.waiting_since.is_none();
            let next_plan = async { store.plan(looks_ahead.then_some(window.next())?).await.ok()? };
            let (statuses, next_plan) = join(statuses, next_plan).await;
            self.next_plan = self.next_plan.take().or(next_plan);
            for status in statuses? {
                match status {
                    PartStatus::Written(part) => _ = self.found.insert(part.shard, part),
                    PartStatus::Absent => {}
                    PartStatus::Damaged => return Ok(Next::End),
                }
            }
        }
        Ok(self.found.get(&shard).map_or(Next::Pending, |&part| Next::Page((plan, part))))
    }
}
