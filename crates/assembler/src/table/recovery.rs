//! Builds the table of one shard as it stands before some window. That is all there is to a takeover.
//!
//! 1. The newest checkpoint has the postings and the records up to a few seconds ago. The records since then are
//!    read from the parts, and the postings since then are made from entries that the collectors send again.
//! 2. The errors of the plans from [`pending_from`](etg_core::TablePlan::pending_from) on make the rows,
//!    except for the traces that have a record of their release.
//! 3. The entries of the blocks that are not owned yet say what those rows have ahead.
//!
//! No span is pulled here. A row gets the spans that were saved with it, if any were. It counts as not searched yet, so
//! the first step finds the rest.

use std::collections::BTreeMap;
use std::sync::Arc;

use etg_core::{BlockEntry, Gaps, Plan, Sharding, TableSummary, WindowId};
use etg_planner::{Cause, Failure};
use etg_rpc::protocol::CallError;
use etg_span::{Shard, TraceKey};
use etg_store::{
    LowWatermark, PartWriter, RecordPages, Store, StoreError, StoredPlan, TableCheckpoint,
    TableFolder,
};
use etg_table::IndexKind;
use futures::future::{try_join, try_join_all, try_join3};
use futures::{StreamExt, TryStreamExt, stream};
use tracing::warn;

use super::indexes::{Additions, File, Indexes, Place, RowsSaved};
use super::listing::blocks_of;
use super::rare::RareTraces;
use super::spans::Spans;
use super::takings::Takings;
use super::under_way::Searches;
use super::{Table, table_of};
use crate::Assembler;
use crate::guesses::Guesses;
use crate::plan_log::{Errors, Listing};
use crate::sorter::Sorter;

const PARTS_AT_ONCE: usize = 16;

/// What the store has for a new table to begin with.
pub(super) struct Saved(TableCheckpoint, LowWatermark);

impl Assembler {
    pub(super) async fn saved_table(
        &self,
        sharding: Sharding,
        shard: Shard,
    ) -> Result<Saved, StoreError> {
        let folder = self.store.table(sharding, shard.index());
        let both = self.watchdog.during(try_join(folder.newest(), self.store.low_watermark()));
        both.await.map(|(checkpoint, low_watermark)| Saved(checkpoint, low_watermark))
    }

    /// Makes a part from a table that is built for the purpose, and saves nothing.
    pub async fn prepare_from_rebuilt_table<'a>(
        &'a self,
        plan: StoredPlan,
        shard: Shard,
        gaps: &Gaps,
        guesses: Option<(&'a Guesses, &'a Store)>,
    ) -> Result<PartWriter<'a>, CallError> {
        let mut damaged_in = None;
        loop {
            let saved = self.saved_table(table_of(&plan).sharding, shard).await?;
            let mut table =
                Table::open(self, (&plan, shard), gaps.clone(), saved, damaged_in).await?;
            table.guesses = guesses;
            let marks = self.store.lookback_marks(&plan, shard, gaps.0.len()).await?;
            table.original_marks = marks.filter(|it| it.is_degraded || guesses.is_some());
            if plan.may_sample() {
                let lists = self.store.all_taken_spans((plan.window, shard)).await?;
                table.takings = Takings::of_repair(lists);
            }
            let background = table.background.clone();
            let part = async {
                table.rebuild(&plan).await?;
                table.step(plan.clone()).await
            };
            match (background.beside(part).await, table.indexes.damaged_in.get().copied()) {
                (Err(_), Some(number)) if damaged_in != Some(number) => damaged_in = Some(number),
                (part, _) => return part,
            }
        }
    }
}

impl<'a> Table<'a> {
    /// A table that has the shard's stored files, and must be [rebuilt](Self::rebuild) next. It does without the
    /// checkpoint that has the number `damaged_in`.
    pub(super) async fn open(
        assembler: &'a Assembler,
        (plan, shard): (&Plan, Shard),
        gaps: Gaps,
        Saved(mut checkpoint, low_watermark): Saved,
        damaged_in: Option<u64>,
    ) -> Result<Self, CallError> {
        let (Assembler { store, watchdog, limits, .. }, table) = (assembler, table_of(plan));
        let folder = store.table(table.sharding, shard.index());
        let is_damaged = damaged_in == Some(checkpoint.number)
            || checkpoint.below > plan.window
                && watchdog.during(is_of_lost_windows(store, &checkpoint, shard)).await?;
        if is_damaged || checkpoint.number > 0 && checkpoint.below == WindowId(0) {
            warn_of_damage(shard);
            checkpoint = TableCheckpoint { number: checkpoint.number, ..Default::default() };
        }
        let (stored_below, has_checkpoint) =
            (checkpoint.below.min(plan.window), checkpoint.below > WindowId(0));
        let rows_saved = RowsSaved { at: checkpoint.saved_until, ..RowsSaved::default() };
        let table_bytes = limits.table_bytes / assembler.tables.count().max(1);
        let mut rare = RareTraces::default();
        rare.inherit(&checkpoint, |_| true);
        checkpoint.looks.clear();
        let indexes = Indexes::new(folder, checkpoint, stored_below, table_bytes);
        let earlier = table.earlier_sharding.filter(|_| !has_checkpoint && !is_damaged);
        let earlier = watchdog.during(checkpoints_of(store, earlier, (shard, plan.shards))).await?;
        let is_own = |key: TraceKey| key.shard(table.sharding.count) == shard.index();
        earlier.iter().for_each(|it| rare.inherit(&it.1, is_own));
        let (rows, listed, unowned, origins, unsearched, touched) = Default::default();
        Ok(Self {
            assembler,
            guesses: None,
            takings: Takings::default(),
            original_marks: None,
            is_standby: false,
            surveys_alike_from: None,
            sharding: table.sharding,
            shard,
            secret: assembler.manifest.secret(),
            stream_count: plan.streams.len(),
            gaps,
            nearness: Default::default(),
            next: plan.window,
            listed_below: plan.window.next(),
            unsaved_from: indexes.choose_files(plan, earlier),
            parts_from: low_watermark.window,
            plans_from: low_watermark.plans_from,
            rows,
            spans: Spans::new(assembler.manifest.input, table_bytes),
            compaction: Default::default(),
            indexes: Arc::new(indexes),
            listed,
            unowned,
            origins,
            holds: super::holds::Holds::new(table_bytes),
            unsearched,
            searches: Searches::new(table.owed_from),
            background: Default::default(),
            upcoming: None,
            prefetched: None,
            ripening: None,
            read_again: None,
            rows_saved,
            verdicts_in: None,
            tallies: Default::default(),
            picker: Default::default(),
            rare,
            yielded_at: 0,
            is_degraded: false,
            touched,
            sorter: Sorter::new(limits.sort_bytes / 2),
            triggered: Sorter::new(limits.sort_bytes / 2),
            recent_times: None,
            states: Default::default(),
        })
    }

    /// Brings it to where it stood before the window of `plan`. All earlier parts of the shard must be published.
    pub(super) async fn rebuild(&mut self, plan: &Plan) -> Result<(), CallError> {
        let (assembler, table) = (self.assembler, table_of(plan));
        self.divide_memory();
        self.spans.begin_window(plan.window);
        self.rare.begin_rebuild(plan);
        let (postings_from, records_from) = self.unsaved_from;
        assembler.plans.sample((table.pending_from.0..plan.window.0).map(WindowId)).await?;
        let batches = |from: WindowId, errors| {
            assembler.plans.batches((from.0..plan.window.0).map(WindowId), errors)
        };
        let mut listings = batches(table.pending_from, self.own_errors());
        // The first plans and the indexes of the files are fetched meanwhile, as each round takes a bucket long.
        let indexes = self.indexes.clone();
        let first = async { Ok(listings.try_next().await?) };
        let ((), (), first) =
            try_join3(self.read_records(plan, records_from), indexes.load(assembler), first)
                .await?;
        let mut listings = stream::iter(first.map(Ok)).chain(listings).boxed();
        while let Some(listings) = listings.try_next().await? {
            self.add_errors(plan, &listings).await?;
            self.divide_memory();
        }
        self.restore_triggers(plan).await?;
        let mut listings = batches(postings_from.min(table.unowned_from), Errors::None);
        while let Some(listings) = listings.try_next().await? {
            self.list_again(plan, &listings, postings_from).await?;
            self.divide_memory();
        }
        self.reach_saved_postings(plan).await
    }

    /// Takes in the entries of the blocks of `listings`, as they stand before the window of `plan`. Those of
    /// blocks that are owned by then matter only for their postings, from the window `postings_from` on.
    async fn list_again(
        &mut self,
        plan: &Plan,
        listings: &[Arc<Listing>],
        postings_from: WindowId,
    ) -> Result<(), CallError> {
        let is_owned =
            |it: &BlockEntry| it.ends_by(plan.streams[it.indexed.block.stream.index()].owned.start);
        let is_dropped = |it: &BlockEntry| is_owned(it) && it.entered.end < plan.reads_from;
        let blocks = || listings.iter().flat_map(|it| blocks_of(it));
        let owned = Vec::from_iter(blocks().filter(|it| is_owned(it.1)).map(|it| it.0));
        listings.iter().for_each(|listing| self.add_blocks(listing));
        owned.iter().for_each(|block| _ = Arc::make_mut(&mut self.unowned).remove(block));
        let windows = listings[0].plan.window..listings[listings.len() - 1].plan.window.next();
        self.add_entries(windows, postings_from, |block, it| {
            !is_owned(it) || block.window() >= postings_from && !is_dropped(it)
        })
        .await?;
        // No block is dropped before its postings are saved, so this happens only if a checkpoint was lost.
        // Unless the streams still have such a block, any trace may have had a span in it.
        // Expired postings are kept by whole plans, so they include these plans' blocks from before the lookback.
        let keeps_expired =
            plan.settings.hold.is_some() && table_of(plan).expired_postings.kept_from().is_some();
        let is_remembered = |it: &BlockEntry| {
            is_dropped(it) && (keeps_expired || it.entered.end >= table_of(plan).remembers_from)
        };
        for Listing { plan: listed_by, blocks, is_stand_in, .. } in listings.iter().map(|it| &**it)
        {
            let (window, mut dropped) =
                (listed_by.window, blocks.iter().filter(|it| is_remembered(it)));
            let dropped_until = dropped.clone().map(|it| it.entered.end).max();
            let Some(dropped_until) = dropped_until.filter(|_| window >= postings_from) else {
                continue;
            };
            let is_unknown = !self.add_released_entries(window, |_, it| is_remembered(it)).await?
                || *is_stand_in && dropped.any(BlockEntry::is_blank);
            if is_unknown && self.guesses.is_none() {
                let unknown_before = &mut self.indexes.state.lock().unwrap().unknown_before;
                *unknown_before = (dropped_until.plus(1), plan.window).max(*unknown_before);
            }
        }
        owned.iter().for_each(|block| _ = self.listed.remove(block));
        Ok(())
    }

    /// Adds the records of the parts from `from` up to the window of `plan` to the indexes.
    async fn read_records(&mut self, plan: &Plan, from: WindowId) -> Result<(), CallError> {
        let (assembler @ Assembler { store, watchdog, plans, limits, .. }, indexes) =
            (self.assembler, &*self.indexes);
        let (shard, count) = (self.shard, self.sharding.count);
        let add = move |window: WindowId, mut pages: RecordPages<'a>| async move {
            let mut additions = BTreeMap::<_, Additions>::new();
            while let Some(page) = watchdog.during(pages.next()).await? {
                for (kind, key, element) in page.elements() {
                    if kind.is_of_shard(key, element, shard, count) {
                        additions
                            .entry(kind)
                            .or_default()
                            .push(key, |value| value.extend_from_slice(element));
                    }
                }
                for (&kind, additions) in &mut additions {
                    indexes.add(kind, window, additions)?;
                }
            }
            Ok::<_, CallError>(())
        };
        // Records outlive their plans for as long as they count. Nothing then says which shard's they are.
        let unplanned = from..self.plans_from.min(plan.window);
        let listed = watchdog.during(store.list_records(unplanned, plan.window)).await?;
        let at_once = (limits.replies_bytes >> 20).clamp(2, PARTS_AT_ONCE);
        let reads = stream::iter(Vec::from_iter(listed.by_part(store)))
            .map(|(window, pages)| add(window, pages));
        reads.buffer_unordered(at_once).boxed().try_collect::<()>().await?;
        let from = from.max(self.plans_from);
        if from >= plan.window {
            return Ok(());
        }
        // Retention deletes no part that has records which are not saved, unless they were lost afterwards.
        let (expired, held_from) =
            (from..self.parts_from.min(plan.window), table_of(plan).pending_from);
        let listed = &watchdog.during(store.list_records(expired.clone(), held_from)).await?;
        let expired = &expired;
        let parts = plans
            .outlines((from.0..plan.window.0).map(WindowId))
            .map_err(CallError::from)
            .map_ok(|listing| {
                let (window, shards) = (listing.plan.window, listing.plan.shards);
                stream::iter(shard.overlapping(count, shards).map(move |it| Ok((window, it))))
            });
        // A repair reads from before the checkpoint if that has let go of the oldest records. It still has the later ones.
        // But it keeps triggers only as long as rows.
        let (saved, without_triggers) = &{
            let checkpoint = &indexes.state.lock().unwrap().checkpoint;
            let triggers_from = if plan.may_sample() { checkpoint.rows_from } else { held_from };
            (checkpoint.records_from..checkpoint.below, held_from..triggers_from)
        };
        let guesses = self.guesses.map(|it| it.0);
        let read_own = move |window: WindowId, part: Shard| async move {
            let pages = match expired.contains(&window) {
                true => listed.of(store, window, part),
                false => open_unless_awaited(assembler, plan, (window, part), from).await?,
            };
            add(window, pages).await
        };
        let read = |(window, part): (WindowId, Shard)| async move {
            match (read_own(window, part).await, guesses) {
                (Err(CallError::Damaged(_)), _)
                    if saved.contains(&window) && !without_triggers.contains(&window) =>
                {
                    Ok(())
                }
                (Err(CallError::Damaged(_)), Some(guesses)) => {
                    add(window, guess_records(store, guesses, window, part).await?).await
                }
                (result, _) => result,
            }
        };
        parts.try_flatten().map_ok(read).try_buffer_unordered(at_once).boxed().try_collect().await
    }
}

/// The newest checkpoints of those shards of the `earlier` sharding that overlap `shard` of so many `shards`.
async fn checkpoints_of(
    store: &Store,
    earlier: Option<Sharding>,
    (shard, shards): (Shard, u32),
) -> Result<Vec<(TableFolder, TableCheckpoint)>, StoreError> {
    let Some(earlier) = earlier else { return Ok(Vec::new()) };
    let folders =
        shard.overlapping(shards, earlier.count).map(|old| store.table(earlier, old.index()));
    try_join_all(
        folders.map(|folder| async move { folder.newest().await.map(|newest| (folder, newest)) }),
    )
    .await
}

fn warn_of_damage(shard: Shard) {
    let shard = shard.index();
    warn!(
        "the saved table of shard {shard} is damaged, and is rebuilt from the parts and the streams"
    );
}

/// Whether the last part that `checkpoint` was saved behind is yet to be written. The store was then put back from a
/// copy, and the checkpoint has the records of windows that are being planned anew.
async fn is_of_lost_windows(
    store: &Store,
    checkpoint: &TableCheckpoint,
    shard: Shard,
) -> Result<bool, StoreError> {
    let last = WindowId(checkpoint.below.0 - 1);
    // In this order: retention and a repair delete only the parts of finished windows.
    Ok(!store.has_part(last, shard).await?
        && store.latest_plan().await?.is_some_and(|it| it.finished_below <= last))
}

/// As [`open_records`] for the table of `plan`, which is put off if the part is yet to be written. The first window of a new sharding
/// can be asked for while earlier ones are unfinished. To wait here could take the turn of the very table that is to write that part.
async fn open_unless_awaited<'a>(
    assembler @ Assembler { store, watchdog, .. }: &'a Assembler,
    plan: &Plan,
    (window, shard): (WindowId, Shard),
    unsaved_from: WindowId,
) -> Result<RecordPages<'a>, CallError> {
    let open = || watchdog.during(open_records(assembler, window, shard, unsaved_from));
    let unfinished = plan.finished_below..table_of(plan).sharding.since;
    match open().await {
        Err(StoreError::Damaged { .. }) if unfinished.contains(&window) => {}
        opened => return Ok(opened?),
    }
    let newest = watchdog.during(store.latest_plan()).await?;
    if newest.is_none_or(|it| it.finished_below <= window)
        && !watchdog.during(store.has_part(window, shard)).await?
    {
        let reason = format!("the new shards wait for window {window}");
        return Err(CallError::Blocked(Failure { cause: Cause::Assemblers, reason }));
    }
    // It may have been published since.
    Ok(open().await?)
}

/// The records of a part, for a table whose checkpoint lacks those from the window `unsaved_from` on.
///
/// A part that has no records is not kept repairable, so its damage must not stop a takeover. Such a part is known by a
/// later plan, which says that nothing was left to save.
async fn open_records(
    Assembler { store, plans, .. }: &Assembler,
    window: WindowId,
    shard: Shard,
    unsaved_from: WindowId,
) -> Result<RecordPages<'_>, StoreError> {
    let damage = match store.records(window, shard).await {
        Err(damage @ StoreError::Damaged { .. }) => damage,
        records => return records,
    };
    let newest = store.latest_plan().await?.map_or(window, |it| it.window);
    let mut later = plans.outlines((window.0 + 1..=newest.0).map(WindowId));
    while let Some(listing) = later.try_next().await? {
        let TableSummary { saved_below, has_unsaved, .. } = table_of(&listing.plan).finished;
        if saved_below > unsaved_from {
            break;
        }
        if listing.plan.finished_below > window && !has_unsaved {
            let listed = store.list_records(window..window.next(), window).await?;
            return Ok(listed.of(store, window, shard));
        }
    }
    Err(damage)
}

/// What stands in for the records of a part that is damaged.
async fn guess_records<'a>(
    store: &'a Store,
    guesses: &'a Guesses,
    window: WindowId,
    shard: Shard,
) -> Result<RecordPages<'a>, StoreError> {
    let left = store.list_records(window..window.next(), window).await?.of(store, window, shard);
    let left = left.without_damaged().await?;
    match guesses.store_of(window, shard).filter(|_| left.is_empty()) {
        Some(guessed) => guessed.records(window, shard).await,
        None => Ok(left),
    }
}

impl Indexes {
    /// Decides which stored files the table of the window of `plan` uses: its own, or else those of the shards
    /// `earlier` than a new sharding. Returns the first windows whose postings and whose records those lack.
    fn choose_files(
        &self,
        plan: &Plan,
        earlier: Vec<(TableFolder, TableCheckpoint)>,
    ) -> (WindowId, WindowId) {
        let state = &mut *self.state.lock().unwrap();
        let checkpoints = || {
            earlier.iter().map(|it| &it.1).chain(earlier.is_empty().then_some(&state.checkpoint))
        };
        let below = checkpoints().map(|it| it.below).fold(plan.window, Ord::min);
        // Only a repair can be of so old a window that the files have since let go of what it needs, or lost it. It makes
        // those postings again, and so finds out for itself whether any are lost.
        let postings_from = checkpoints().map(|it| it.postings_from).max().unwrap_or_default();
        let loss @ (_, found_in) =
            checkpoints().map(|it| it.unknown_before).max().unwrap_or_default();
        let is_loss_later = found_in > plan.window;
        let has_postings = postings_from <= plan.first_plan_needed && !is_loss_later;
        let has_expired =
            has_postings && below >= plan.first_plan_needed.min(table_of(plan).follows);
        state.postings_from = if has_expired { postings_from } else { plan.first_plan_needed };
        state.saved_postings = if has_postings { postings_from..below } else { below..below };
        let has_records = checkpoints().all(|it| it.records_from <= table_of(plan).records_from);
        state.unknown_before = if is_loss_later { Default::default() } else { loss };
        for (folder, checkpoint) in &earlier {
            // Times are of no use to another shard, and the log is not trimmed until all inherited files are read.
            let files = checkpoint.files.iter().filter(|it| it.kind != IndexKind::Times);
            state
                .files
                .extend(files.map(|about| {
                    File::new(about.clone(), Place::Inherited(folder.clone(), below))
                }));
        }
        state.files.retain(|file| has_postings || file.about.kind != IndexKind::Postings);
        let from =
            |is_covered, needed: WindowId| if is_covered { below.max(needed) } else { needed };
        let pending_from = table_of(plan).pending_from;
        let lacks_triggers =
            plan.may_sample() && checkpoints().any(|it| it.rows_from > pending_from);
        let records_from = from(has_records, table_of(plan).records_from);
        let records_from =
            match checkpoints().any(|it| it.sampled_records_from > plan.sampled_records_from()) {
                true => records_from.min(plan.sampled_records_from()),
                false => records_from,
            };
        let records_from =
            if lacks_triggers { records_from.min(pending_from) } else { records_from };
        (from(has_postings, plan.first_plan_needed), records_from)
    }
}
