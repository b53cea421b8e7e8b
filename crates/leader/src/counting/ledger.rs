//! What has been counted, and its checkpoints in the store.

use etg_core::{Gaps, Plan, RestartPoint, StreamPlan, WindowId};
use etg_metrics::Totals;
use etg_store::{CountedUntil, Store, StoreError};
use etg_stream::Position;
use futures::{StreamExt, stream};
use tracing::warn;

use super::requests::Requests;

/// A request is remembered for the lookback, and at least for as long as a Collector retries by default.
const REMEMBERED_MILLIS_MIN: u64 = 330_000;
const READS_AT_ONCE: usize = 4;

/// Why counting must go back to the newest checkpoint.
#[derive(Debug, thiserror::Error)]
pub enum Setback {
    #[error("another leader has saved them")]
    Overtaken,
    /// The room for series has run out among blocks that were counted in no particular order.
    #[error("the limit on series was reached")]
    Filled,
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("a temporary file has failed: {0}")]
    Spill(#[from] std::io::Error),
}

/// The newest checkpoint, and all that has been counted since.
pub struct Ledger {
    /// Each of its lists is one run of `requests`.
    pub until: CountedUntil,
    pub totals: Totals,
    pub requests: Requests,
}

impl Ledger {
    /// Reads the newest checkpoint of a store that has these `gaps`.
    pub async fn load(store: &Store, gaps: &Gaps, memory_bytes: usize) -> Result<Self, Setback> {
        let (mut until, totals) = store.resume_counting().await?.unwrap_or_default();
        // Windows that are planned anew are counted anew. The requests tell what they have in common with the old ones.
        let rewound_to = Gaps(gaps.0.get(until.gaps..).unwrap_or_default().into()).rewound_to();
        let planned_below = store.latest_window().await?.map_or(WindowId(0), WindowId::next);
        until.window = until.window.min(planned_below).min(rewound_to.unwrap_or(planned_below));
        until.gaps = until.gaps.max(gaps.0.len());
        let mut requests = Requests::new(memory_bytes);
        let lists =
            stream::iter(until.requests.clone()).map(|it| async move { store.requests(&it).await });
        let mut lists = lists.buffered(READS_AT_ONCE);
        while let Some(list) = lists.next().await {
            requests.push_run(&match list {
                Err(damage @ StoreError::Damaged { .. }) => {
                    warn!("the span metrics may count some retried requests twice: {damage}");
                    Vec::new()
                }
                list => list?,
            })?;
        }
        Ok(Self { until, totals, requests })
    }

    /// Notes that the blocks of `plan` and of all before it are counted.
    pub fn pass(&mut self, plan: &Plan) {
        let end = |it: &StreamPlan| RestartPoint {
            position: Position(it.totals.positions),
            offset: it.indexed.offset,
        };
        self.until.window = plan.window.next();
        self.until.streams = plan.streams.iter().map(end).collect();
        self.until.is_counting = plan.settings.analysis.span_metrics.is_some();
        self.until.next_revision = plan.revision.number + 1;
    }

    /// Stores the newest requests, of which none is in a later plan than `plan`.
    pub async fn store_requests(&mut self, store: &Store, plan: &Plan) -> Result<(), Setback> {
        let newest = self.requests.take_newest();
        if !newest.is_empty() {
            let list =
                store.save_requests(self.until.number + 1, (plan.window, plan.time), &newest);
            self.until.requests.push(list.await?);
            self.requests.push_run(&newest)?;
        }
        Ok(())
    }

    /// Makes a checkpoint. `plan` is the last that it has passed.
    pub async fn save(&mut self, store: &Store, plan: &Plan) -> Result<(), Setback> {
        self.store_requests(store, plan).await?;
        for (window, time) in self.until.requests.iter_mut().map(|it| &mut it.counted_in) {
            // They lie ahead only after a rewind.
            (*window, *time) = (plan.window.min(*window), plan.time.min(*time));
        }
        while self.until.requests.first().is_some_and(|it| {
            it.counted_in.0 < plan.first_plan_needed
                && plan.time.since(it.counted_in.1) > REMEMBERED_MILLIS_MIN
        }) {
            self.until.requests.remove(0);
            self.requests.forget_oldest_run();
        }
        self.until.number += 1;
        if store.save_totals(&self.until, &self.totals).await? {
            Ok(())
        } else {
            Err(Setback::Overtaken)
        }
    }
}
