//! Span metrics: the leader follows its own plans, and has each block that they list counted once.
//!
//! ```text
//! plans --> batch: one sum from each collector --> ledger: totals and request IDs --> a checkpoint every 3 s
//! ```
//!
//! No window waits for any of this, and no shard has a part in it.
//!
//! # Invariants
//!
//! 1. **The totals of a checkpoint are a function of the plans before its window.** A new leader goes on from the newest
//!    checkpoint, so whatever the old one had counted beyond that is counted again, and only once.
//! 2. **A request counts once** if its copy enters within an hour, the senders' patience or the lookback. A span
//!    that is sent again among other spans counts again.
//! 3. **Series get their room in the order of the plans.** Until the room is about to run out, and once it has, that order
//!    does not matter, and collectors are asked at the same time.
//! 4. **Nothing uncounted is deleted.** No plan releases records beyond the checkpoint, retention does not pass it, and the
//!    end of the streams is recorded only after it.

mod batch;
mod ledger;
mod requests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use etg_core::{Plan, WindowId};
use etg_rpc::Throttle;
use etg_rpc::protocol::Slice;
use etg_store::StoreError;
use futures::TryStreamExt;
use tokio::time::{Instant, sleep};
use tracing::warn;

use self::batch::{Batch, Piece};
use self::ledger::{Ledger, OldRecords, Setback};
use crate::driver::{Driver, Performed};

/// Each round costs a sum from every collector, and two objects. Collectors keep a block's index for twice as long anyway.
const SAVE_INTERVAL: Duration = Duration::from_secs(3);
/// A checkpoint that only lets retention pass some empty plans is made this often.
const IDLE_SAVE_INTERVAL: Duration = Duration::from_secs(30);
/// How often the planner is looked at, which takes no request.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// So many uncounted plans are a backlog, and are counted at once.
const BATCH_PLANS: u64 = 16;
const BATCH_BLOCKS_MAX: usize = 4 << 10;

impl Driver<'_> {
    /// Counts the spans of each plan that asks for it. Never returns.
    pub async fn count_spans(&self) -> Performed {
        let (mut is_ordered, warnings) = (false, Throttle::new(1, Duration::from_secs(60)));
        // This leader's own plans may take the numbers of lost ones before the checkpoint is read.
        let mut own_from = Some(self.with_planner(|it| it.stored_windows()));
        loop {
            let Err(setback) = self.count_from_checkpoint(&mut is_ordered, &mut own_from).await;
            match setback {
                Setback::Filled => is_ordered = true,
                Setback::Store(_) | Setback::Spill(_) if warnings.allows() => {
                    warn!("the span metrics are behind: {setback}")
                }
                _ => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once the spans of the `last` window are in a checkpoint, or need not be counted.
    pub async fn finish_counting(&self, last: WindowId) {
        while self.counted_below.lock().unwrap().is_some_and(|it| it <= last) {
            sleep(POLL_INTERVAL / 5).await;
        }
    }

    async fn count_from_checkpoint(
        &self,
        is_ordered: &mut bool,
        own_from: &mut Option<WindowId>,
    ) -> Result<Infallible, Setback> {
        let (store, gaps) = (&self.assembler.store, self.gaps.lock().unwrap().clone());
        self.await_revision(0).await?;
        let mut ledger =
            Ledger::load(store, &gaps, *own_from, self.assembler.limits.set_bytes).await?;
        loop {
            if !ledger.until.is_counting {
                let revision = self.await_revision(ledger.until.next_revision).await?;
                ledger.until.window = self.first_window_of(revision).await?;
                (ledger.until.is_counting, ledger.until.streams) = (true, Vec::new());
                if ledger.has_lost_totals() {
                    ledger.totals.uncounted_spans = self.spans_before(ledger.until.window).await?;
                }
            }
            self.with_planner(|it| it.on_counted(Some(ledger.until.streams.clone())));
            *self.counted_below.lock().unwrap() = Some(ledger.until.window);
            let plan = self.count_until_due(&mut ledger, is_ordered).await?;
            let saved = ledger.save(store, &plan).await;
            if matches!(saved, Ok(()) | Err(Setback::Overtaken)) {
                *own_from = None;
            }
            saved?;
        }
    }

    /// How many spans the plans before `window` have listed.
    async fn spans_before(&self, window: WindowId) -> Result<u64, StoreError> {
        let Some(plan) = self.assembler.store.plan(window).await? else { return Ok(0) };
        let own = self.assembler.plans.outline(window).await?;
        let own: u64 = own.blocks.iter().map(|it| it.indexed.block.counts.spans).sum();
        Ok(plan.streams.iter().map(|it| it.totals.spans).sum::<u64>().saturating_sub(own))
    }

    /// Returns the first revision of the settings from number `from` on that has span metrics, once the planner knows it.
    async fn await_revision(&self, mut from: u64) -> Result<u64, StoreError> {
        let manifest = &self.assembler.manifest;
        loop {
            let known = self.with_planner(|it| it.revision());
            if known < from {
                self.with_planner(|it| it.on_counted(None));
                *self.counted_below.lock().unwrap() = None;
                self.settings_changed.notified().await;
                continue;
            }
            self.counted_below.lock().unwrap().get_or_insert_default();
            let log = match known {
                0 => vec![manifest.settings.clone()],
                _ => self.assembler.store.settings_log(manifest).await?,
            };
            let has_metrics = |&it: &u64| {
                log.get(it as usize).is_some_and(|it| it.analysis.span_metrics.is_some())
            };
            if let Some(found) = (from..=known).find(has_metrics) {
                return Ok(found);
            }
            from = known + 1;
        }
    }

    /// The first window that retention has kept, or that is yet to be planned, under this `revision` or a later one.
    async fn first_window_of(&self, revision: u64) -> Result<WindowId, StoreError> {
        let store = &self.assembler.store;
        let (mut low, mut high) =
            (store.low_watermark().await?.window, self.with_planner(|it| it.next_window()));
        // A leader of an earlier release may have planned the revision's first windows without its span metrics.
        let is_earlier = |plan: &Plan| {
            (plan.revision.number, plan.settings.analysis.span_metrics.is_some()) < (revision, true)
        };
        while low < high && revision > 0 {
            let middle = WindowId(u64::midpoint(low.0, high.0));
            match store.plan(middle).await? {
                Some(plan) if is_earlier(&plan) => low = middle.next(),
                _ => high = middle,
            }
        }
        Ok(low)
    }

    /// Counts plans until a checkpoint is due, and returns the last of them.
    async fn count_until_due(
        &self,
        ledger: &mut Ledger,
        is_ordered: &mut bool,
    ) -> Result<Arc<Plan>, Setback> {
        let (started, saved_streams) = (Instant::now(), ledger.until.streams.clone());
        // The last plan that was counted, and when its checkpoint is due. No further plan may come before then.
        let mut unsaved = None::<(Arc<Plan>, Instant)>;
        loop {
            let (planned_below, has_ended) = self.with_planner(|it| {
                (it.stored_windows(), it.oldest_plan().is_some_and(Plan::has_ended))
            });
            let waiting = planned_below.0.saturating_sub(ledger.until.window.0);
            if let Some((plan, _)) = unsaved.take_if(|it| waiting == 0 && it.1 <= Instant::now()) {
                return Ok(plan);
            }
            if waiting == 0
                || waiting < BATCH_PLANS && !has_ended && started.elapsed() < SAVE_INTERVAL
            {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            let plan =
                match self.count_batch(ledger, waiting.min(2 * BATCH_PLANS), *is_ordered).await {
                    Err(Setback::Store(error @ StoreError::Expired { low_watermark, .. })) => {
                        // Unless another leader has counted those plans, in which case the next checkpoint fails.
                        warn!("the span metrics may lack some spans: {error}");
                        ledger.until.window = low_watermark;
                        continue;
                    }
                    plan => plan?,
                };
            ledger.pass(&plan);
            *is_ordered &= !ledger.totals.is_full();
            let interval = if ledger.until.streams == saved_streams {
                IDLE_SAVE_INTERVAL
            } else {
                SAVE_INTERVAL
            };
            if started.elapsed() >= interval || plan.is_last() || !ledger.until.is_counting {
                return Ok(plan);
            }
            unsaved = Some((plan, started + interval));
        }
    }

    /// Counts the next plans, as many of `plans_max` as have the same settings, and returns the last of those.
    async fn count_batch(
        &self,
        ledger: &mut Ledger,
        plans_max: u64,
        is_ordered: bool,
    ) -> Result<Arc<Plan>, Setback> {
        let (first, gaps) = (ledger.until.window.0, self.gaps.lock().unwrap().clone());
        let mut listings = self.assembler.plans.outlines((first..first + plans_max).map(WindowId));
        let (mut last, mut pieces) = (None::<Arc<Plan>>, Vec::new());
        while pieces.len() < BATCH_BLOCKS_MAX
            && let Some(listing) = listings.try_next().await?
            && last.as_ref().is_none_or(|it| it.settings == listing.plan.settings)
        {
            let plan = last.insert(listing.plan.clone());
            let Some(settings) = &plan.settings.analysis.span_metrics else { break };
            ledger.totals.configure(settings);
            for entry in listing.blocks.iter().filter(|it| it.indexed.block.counts.spans > 0) {
                let (block, indexed_by) = (entry.indexed.block, entry.indexed.indexed_by);
                let old = ledger.old_records(entry, &self.assembler.manifest, &gaps);
                let lines = 0..block.counts.positions as u32;
                let slice = Slice { block, lines, listed_in: plan.window };
                if ledger.totals.since_millis == 0 {
                    ledger.totals.since_millis = entry.indexed.indexed_at_millis;
                }
                match gaps.has_lost(&block) || listing.is_stand_in && entry.is_blank() {
                    true if old == OldRecords::Lines(block.counts.positions) => {}
                    true => ledger.totals.uncounted_spans += block.counts.spans,
                    false => pieces.push(Piece {
                        slice,
                        indexed_by,
                        old,
                        is_checked: false,
                        counted_bytes: 0,
                    }),
                }
            }
        }
        drop(listings);
        let plan = last.expect("at least one plan was read");
        let batch = Batch {
            store: &self.assembler.store,
            manifest: &self.assembler.manifest,
            collectors: &self.collectors(),
            plan: &plan,
            ledger: ledger.into(),
            is_ordered,
            replies_bytes: self.assembler.limits.replies_bytes / 2,
        };
        batch.count(pieces).await?;
        Ok(plan)
    }
}
