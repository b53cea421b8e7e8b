//! The first phase of a step: taking in the errors and the entries of the blocks that a plan lists.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use etg_core::{BlockEntry, Needs, Plan, WindowId};
use etg_index::Entry;
use etg_rpc::protocol::{Answer, Call, CallError, Entries, ListEntries};
use etg_span::{Format, TraceId, TraceKey};
use etg_stream::LogicalTime;
use etg_table::{BlockId, Class, IndexKind, Origin, Past, Pending, Posting, Row, State};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;

use super::indexes::Additions;
use super::pasts::PastLookup;
use super::rows::Kept;
use super::{Listed, Table, table_of};
use crate::fetch::{Fetcher, Job, MALFORMED, Target, call_length};
use crate::plan_log::{Listing, without_errors};
use crate::sorter::SpillError;

/// A record is old if one of its spans ended this long before it was indexed, or half the lookback if that is
/// less. Its traces are then looked up among all records, and not only among those of the lookback.
const OLD_MILLIS: u64 = 30_000;

/// An error span of a trace that had no row.
struct NewError<'a> {
    key: TraceKey,
    id: TraceId,
    block: BlockId,
    entered: Range<LogicalTime>,
    admitted_by: &'a Plan,
}

/// What the jobs that fetch entries share.
struct EntrySink<'t, 'a> {
    table: &'t mut Table<'a>,
    /// The first window that lacks postings, and those that were made for each.
    postings_from: WindowId,
    postings: BTreeMap<WindowId, Additions>,
}

/// The blocks of `listing` with their IDs.
pub fn blocks_of(listing: &Listing) -> impl Iterator<Item = (BlockId, &BlockEntry)> {
    listing
        .blocks
        .iter()
        .enumerate()
        .map(|(place, entry)| (BlockId::new(listing.plan.window, place), entry))
}

impl<'a> Table<'a> {
    pub(super) fn add_blocks(&mut self, listing: &Listing) {
        let age_millis =
            OLD_MILLIS.min(listing.plan.settings.bounds.behind().millis.unwrap_or(0) / 2);
        let is_lost = |it: &BlockEntry| {
            listing.is_stand_in && it.is_blank() || self.gaps.has_lost(&it.indexed.block)
        };
        for (block, entry) in blocks_of(listing).filter(|it| !is_lost(it.1)) {
            Arc::make_mut(&mut self.unowned).insert(block, entry.entered.clone());
            let old_millis = entry.indexed.indexed_at_millis.saturating_sub(age_millis);
            self.listed.insert(
                block,
                Box::new(Listed { entry: without_errors(entry), old_millis, keys: Vec::new() }),
            );
        }
    }

    /// Returns the blocks that the window of `plan` owns, which then no longer count as unowned.
    pub(super) fn pass_owned(&mut self, plan: &Plan) -> Vec<BlockId> {
        let is_owned =
            |it: &BlockEntry| it.ends_by(plan.streams[it.indexed.block.stream.index()].owned.end);
        let owned =
            Vec::from_iter(self.listed.iter().filter(|it| is_owned(&it.1.entry)).map(|it| *it.0));
        owned.iter().for_each(|block| _ = Arc::make_mut(&mut self.unowned).remove(block));
        owned
    }

    /// Makes rows, in the window of `plan`, for the errors that the windows of `admitting` admit. If those are earlier,
    /// the table is being rebuilt, and errors of traces that are released have had their effect already.
    pub(super) async fn add_errors(
        &mut self,
        plan: &Plan,
        admitting: &[Arc<Listing>],
    ) -> Result<(), CallError> {
        let (plans, mut new) = (&self.assembler.plans, Vec::new());
        for admitted_by in admitting {
            let Range { start, end } = table_of(&admitted_by.plan).admits;
            let earlier = (start.max(table_of(plan).pending_from).0
                ..end.min(admitted_by.plan.window).0)
                .map(WindowId);
            let errors = self.own_errors();
            let own = (start..end).contains(&admitted_by.plan.window).then(|| admitted_by.clone());
            let own =
                stream::iter(own).then(|it| plans.watchdog.during(plans.with_errors(it, errors)));
            let mut listings = plans.read_all(earlier, errors).chain(own).boxed();
            while let Some(listing) = listings.try_next().await? {
                for (block, entry) in blocks_of(&listing) {
                    for id in entry.indexed.errors.iter().map(|error| error.trace_id()) {
                        let key = id.key(self.secret);
                        if key.shard(self.sharding.count) != self.shard.index()
                            || self.gaps.has_lost(&entry.indexed.block)
                        {
                            continue;
                        }
                        let error = NewError {
                            key,
                            id,
                            block,
                            entered: entry.entered.clone(),
                            admitted_by: &admitted_by.plan,
                        };
                        if !self.add_to_row(&error)? {
                            new.push(error);
                        }
                        if new.len() >= self.batch_length() {
                            self.make_rows(plan, std::mem::take(&mut new)).await?;
                        }
                    }
                    self.yield_if_busy().await;
                }
            }
        }
        self.make_rows(plan, new).await
    }

    /// Returns false if the error's trace has no row.
    fn add_to_row(&mut self, error: &NewError) -> Result<bool, SpillError> {
        let first_error = |row: &Row| row.as_pending().map(|it| it.first_error);
        let mut sampled = None;
        let change = self.rows.with(error.key, error.id, |Kept { row, .. }| {
            sampled = row.as_pending().filter(|it| it.class == Class::Sampled).cloned();
            let before = first_error(row);
            row.add_error(error.block, &error.entered);
            before.zip(first_error(row)).filter(|(before, after)| before != after)
        })?;
        if let Some(pending) = sampled {
            // The error gets the very row that it would have without policies.
            self.rows.remove(error.key, error.id)?;
            self.forget_pending(&pending);
            return Ok(false);
        }
        if let Some((before, after)) = change.flatten() {
            self.holds.remove(before);
            self.holds.add(error.id, after, true, false)?;
        }
        Ok(change.is_some())
    }

    /// Adds a pending `row` in the window of `plan`. The window of `admitted_by` has made it first.
    pub(super) fn insert_pending(
        &mut self,
        plan: &Plan,
        admitted_by: &Plan,
        key: TraceKey,
        row: Row,
    ) -> Result<(), SpillError> {
        let (id, pending) = (row.id, row.as_pending().expect("it is pending"));
        let needs_no_snapshot = pending.shown.is_some() || pending.class == Class::Sampled;
        self.holds.add(
            id,
            pending.first_error,
            admitted_by.window < plan.window,
            needs_no_snapshot,
        )?;
        let table = table_of(admitted_by);
        let origin = Origin {
            needs: Needs::of(table),

            forgotten_until_millis: table.forgotten_until_millis,
            indexed_at_millis: table.indexed_at_millis,
        };
        self.origins.entry(admitted_by.window).or_insert((origin, 0)).1 += 1;
        if size_of::<TraceId>() * self.unsearched.len() < self.assembler.limits.set_bytes {
            self.unsearched.push_back(id);
        }
        Ok(self.rows.insert(key, Kept::new(row))?)
    }

    /// Stops counting a `pending` row that was taken out of the table.
    pub(super) fn forget_pending(&mut self, pending: &Pending) {
        self.holds.remove(pending.first_error);
        let (_, rows) = self.origins.get_mut(&pending.since).expect("each row is counted");
        *rows -= 1;
        if *rows == 0 {
            self.origins.remove(&pending.since);
        }
    }

    async fn make_rows(&mut self, plan: &Plan, errors: Vec<NewError<'_>>) -> Result<(), CallError> {
        let keys = errors.iter().map(|it| it.key).collect();
        let mut lookup =
            PastLookup::new(keys, table_of(plan).records_from..plan.window, usize::MAX);
        let mut pasts = lookup.next(self.assembler, &self.indexes).await?.unwrap_or_default();
        let earlier = errors.iter().filter(|it| it.admitted_by.window < plan.window);
        let earlier = Vec::from_iter(earlier.map(|it| it.key));
        for error in errors {
            let (key, id, admitted_by) = (error.key, error.id, error.admitted_by);
            match pasts.get_mut(&(key, id)) {
                _ if self.add_to_row(&error)? => {}
                // An error that is admitted late may have been output with its trace, and is then no further one.
                Some(past)
                    if past.active_in.is_some()
                        && past.lacks(error.block)
                        && admitted_by.window == plan.window =>
                {
                    let mut kept = Kept::new(Row::failed_again(id, std::mem::take(past), plan));
                    kept.touch(plan.window, &mut self.touched);
                    self.rows.insert(key, kept).map_err(SpillError::from)?;
                }
                Some(Past { active_in: Some(_), .. }) => {}
                past => {
                    let mut row = Row::pending(id, admitted_by.window, error.block, &error.entered);
                    if let State::Pending(pending) = &mut row.state {
                        pending.shown =
                            past.and_then(|it| it.shown).filter(|it| it.0 >= pending.since);
                    }
                    self.insert_pending(plan, admitted_by, key, row)?;
                }
            }
        }
        self.restore_rows(plan, earlier).await?;
        self.sort_touched().await
    }

    /// Fetches the shard's entries in the wanted blocks of `self.listed` that `windows` list. It makes postings of
    /// those from the window `postings_from` on.
    pub(super) async fn add_entries(
        &mut self,
        windows: Range<WindowId>,
        postings_from: WindowId,
        is_wanted: impl Fn(BlockId, &BlockEntry) -> bool + Send + Sync,
    ) -> Result<(), CallError> {
        let (assembler, collectors) = (self.assembler, self.assembler.collectors());
        let (fetcher, shard) =
            (assembler.fetcher(&collectors), (self.shard.index(), self.sharding.count));
        let blocks =
            self.listed.range(BlockId::new(windows.start, 0)..BlockId::new(windows.end, 0));
        let targets = blocks
            .filter(|(block, it)| is_wanted(**block, &it.entry))
            .map(|(&block, it)| Target::new(&it.entry, block.window(), (block, it.old_millis)));
        let jobs = fetcher.jobs(targets);
        let sink = Mutex::new(EntrySink { table: self, postings_from, postings: BTreeMap::new() });
        fetcher.run_all(jobs, |job| fetch_entries(&fetcher, job, shard, &sink)).await?;
        for (window, mut postings) in sink.into_inner().postings {
            self.indexes.add(IndexKind::Postings, window, &mut postings)?;
        }
        Ok(())
    }
}

async fn fetch_entries(
    fetcher: &Fetcher<'_>,
    mut job: Job<(BlockId, u64)>,
    (shard, shards): (u32, u32),
    sink: &Mutex<EntrySink<'_, '_>>,
) -> Result<VecDeque<Target<(BlockId, u64)>>, CallError> {
    let mut first_entry = 0;
    loop {
        let count = call_length(&job.targets);
        let blocks =
            job.targets.iter().take(count).map(|it| (it.slice.clone(), it.about.1)).collect();
        let list = ListEntries { blocks, first_entry, shard, shards, bytes_max: job.reply_bytes };
        let (node, Answer::Entries(Entries { blocks, resume, examples })) =
            fetcher.ask(&job.targets[0], Call::ListEntries(list)).await?
        else {
            return Err(MALFORMED.into());
        };
        if !(1..=count).contains(&blocks.len())
            || blocks.len() == 1 && resume.is_some_and(|it| it <= first_entry)
        {
            return Err(MALFORMED.into());
        }
        let mut sink = sink.lock().await;
        for (target, [fresh, old]) in job.targets.iter().zip(&blocks) {
            sink.take(target.about.0, fresh, false)?;
            sink.take(target.about.0, old, true)?;
            sink.table.yield_if_busy().await;
        }
        let Table { picker, rare, listed, .. } = &mut *sink.table;
        if picker.may_miss_spans() {
            let answered = job.targets.iter().take(blocks.len());
            let entered = answered.map(|it| listed[&it.about.0].entry.entered.end).max();
            examples.iter().for_each(|it| rare.offer(it, entered.unwrap_or_default()));
        }
        sink.table.sort_touched().await?;
        job.targets.drain(..blocks.len() - usize::from(resume.is_some()));
        first_entry = resume.unwrap_or(0);
        if job.targets.is_empty() || first_entry == 0 && Some(node) != job.node {
            return Ok(job.targets);
        }
    }
}

impl EntrySink<'_, '_> {
    fn take(&mut self, block: BlockId, entries: &[u8], is_old: bool) -> Result<(), SpillError> {
        let Table { assembler, rows, unowned, touched, next, picker, listed, .. } = self.table;
        // A row may have to be fetched from the database, so it takes all its entries at once.
        let mut entries =
            Vec::from_iter(entries.as_chunks().0.iter().map(|&it| Entry::from_bytes(it)));
        if assembler.manifest.input == Format::Lines {
            let entry = &listed[&block].entry;
            let wanted = entries.iter_mut().filter(|it| rows.may_have(it.key));
            wanted.for_each(|it| it.hash = it.hash.placed_in(entry));
        }
        entries.sort_unstable_by_key(|it| it.key);
        let by_key = || entries.chunk_by(|a, b| a.key == b.key).map(|same| (same[0].key, same));
        for (key, same) in by_key() {
            if rows.may_have(key) {
                rows.with_key(key, |rows| {
                    for kept in rows {
                        let Some(pending) =
                            kept.row.as_pending().filter(|it| it.since <= block.window())
                        else {
                            continue;
                        };
                        let is_held = !unowned.contains_key(&pending.first_error.1);
                        same.iter().for_each(|it| kept.row.add_ahead(block, it.hash));
                        if is_held && block.window() >= *next {
                            kept.touch(block.window(), touched);
                        }
                    }
                })?;
            } else if picker.picks(key, same.len()) {
                picker.picked.add(block, &listed[&block].entry, [key]);
            }
        }
        let mut distinct = Vec::with_capacity(entries.len() * size_of::<TraceKey>());
        let postings_bytes_max = self.table.assembler.limits.set_bytes / self.postings.len().max(1);
        let mut postings = (block.window() >= self.postings_from)
            .then(|| self.postings.entry(block.window()).or_default());
        for (key, same) in by_key() {
            distinct.extend(key.0.to_le_bytes());
            if let Some(postings) = &mut postings {
                postings
                    .push(key, |value| Posting { block, entries: same.len() as u32 }.encode(value));
            }
        }
        let Table { listed, spans, indexes, unowned, next, .. } = self.table;
        // A table that is being rebuilt needs only the postings of blocks that were owned earlier.
        if !distinct.is_empty() && (unowned.contains_key(&block) || block.window() >= *next) {
            listed
                .get_mut(&block)
                .expect("it was asked about")
                .keys
                .push((spans.arena.append(&distinct)?, is_old));
        }
        match postings.filter(|it| it.bytes() > postings_bytes_max) {
            Some(postings) => indexes.add(IndexKind::Postings, block.window(), postings),
            None => Ok(()),
        }
    }
}
