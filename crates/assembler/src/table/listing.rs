//! The first phase of a step: taking in the blocks that a plan lists, and their errors.

use std::ops::Range;
use std::sync::Arc;

use etg_core::{BlockEntry, Needs, Plan, WindowId};
use etg_span::{TraceId, TraceKey};
use etg_stream::LogicalTime;
use etg_table::{BlockId, Class, Origin, Past, Pending, Row, State};
use futures::{StreamExt, TryStreamExt, stream};

use super::pasts::{PastLookup, Pasts};
use super::rows::Kept;
use super::{Listed, Table, table_of};
use crate::plan_log::{Listing, without_errors};
use crate::sorter::{SortKey, SpillError};
use etg_rpc::protocol::CallError;

/// A record is old if one of its spans ended this long before it arrived by the [latest clock](etg_core::LatestClock), or half
/// the lookback if that is less. Its traces are then looked up among all records, and not only among those of the lookback.
const OLD_MILLIS: u64 = 30_000;

/// An error span of a trace that had no row.
struct NewError<'a> {
    key: TraceKey,
    id: TraceId,
    block: BlockId,
    entered: Range<LogicalTime>,
    admitted_by: &'a Plan,
    /// It is [from before a migration](etg_store::Migrated::overrules), and counts only for a trace that is released.
    is_overruled: bool,
    /// The origin of the sampled row that it has replaced.
    inherited: Option<WindowId>,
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
    /// The blocks of `listing` that can be read, each with its [`Listed::old_millis`].
    pub(super) fn readable_blocks<'l>(
        &self,
        listing: &'l Listing,
    ) -> Vec<(BlockId, &'l BlockEntry, u64)> {
        let age_millis =
            OLD_MILLIS.min(listing.plan.settings.bounds.behind().millis.unwrap_or(0) / 2);
        let is_lost = |it: &BlockEntry| {
            listing.is_stand_in && it.is_blank() || self.gaps.has_lost(&it.indexed.block)
        };
        let blocks = blocks_of(listing).filter(|it| !is_lost(it.1));
        let clock = listing.plan.table.as_ref().and_then(|it| it.latest_clock);
        let arrived_millis = |it: &BlockEntry| {
            it.indexed
                .indexed_at_millis
                .max(clock.map_or(0, |clock| clock.millis_at(it.entered.end)))
        };
        blocks.map(|(id, it)| (id, it, arrived_millis(it).saturating_sub(age_millis))).collect()
    }

    pub(super) fn add_blocks(&mut self, listing: &Listing) {
        for (block, entry, old_millis) in self.readable_blocks(listing) {
            self.picker.lateness.note_block(&entry.entered);
            Arc::make_mut(&mut self.unowned).insert(block, entry.entered.clone());
            self.listed.insert(
                block,
                Box::new(Listed { entry: without_errors(entry), old_millis, keys: Vec::new() }),
            );
        }
    }

    /// The blocks that are listed so far, and that the window of `plan` owns.
    pub(super) fn owned_by(&self, plan: &Plan) -> Vec<BlockId> {
        let is_owned =
            |it: &BlockEntry| it.ends_by(plan.streams[it.indexed.block.stream.index()].owned.end);
        self.listed.iter().filter(|it| is_owned(&it.1.entry)).map(|it| *it.0).collect()
    }

    /// Returns the blocks that the window of `plan` owns, which then no longer count as unowned.
    pub(super) fn pass_owned(&mut self, plan: &Plan) -> Vec<BlockId> {
        let owned = self.owned_by(plan);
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
        let migrated = self.assembler.manifest.migrated.as_ref();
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
                    for error in entry.indexed.errors.iter() {
                        let id = error.trace_id();
                        let place = (entry.indexed.block.stream, entry.first + error.line.into());
                        let key = id.key(self.secret);
                        if key.shard(self.sharding.count) != self.shard.index()
                            || self.gaps.has_lost(&entry.indexed.block)
                        {
                            continue;
                        }
                        let mut error = NewError {
                            key,
                            id,
                            block,
                            entered: entry.entered.clone(),
                            admitted_by: &admitted_by.plan,
                            is_overruled: migrated.is_some_and(|it| it.overrules(id, place)),
                            inherited: None,
                        };
                        if error.is_overruled || !self.add_to_row(&mut error)? {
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
    fn add_to_row(&mut self, error: &mut NewError) -> Result<bool, SpillError> {
        let first_error = |row: &Row| row.as_pending().map(|it| it.first_error);
        let mut sampled = None;
        let change = self.rows.with(error.key, error.id, |Kept { row, .. }| {
            sampled = row.as_pending().filter(|it| it.class == Class::Sampled).cloned();
            let before = first_error(row);
            row.add_error(error.block, &error.entered);
            before.zip(first_error(row)).filter(|(before, after)| before != after)
        })?;
        if let Some(pending) = sampled {
            // The error gets the row that it would have without policies, but for the spans from before its own lookback.
            error.inherited = Some(pending.origin);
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

    /// Adds a pending `row` in the window of `plan`. The window of `admitted_by` is its [origin](Pending::origin).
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
            planned_at: admitted_by.time,
            shedding: table.shedding,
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
        let (_, rows) = self.origins.get_mut(&pending.origin).expect("each row is counted");
        *rows -= 1;
        if *rows == 0 {
            self.origins.remove(&pending.origin);
        }
    }

    async fn make_rows(
        &mut self,
        plan: &Plan,
        mut errors: Vec<NewError<'_>>,
    ) -> Result<(), CallError> {
        let keys = errors.iter().map(|it| it.key).collect();
        let mut lookup =
            PastLookup::new(keys, table_of(plan).records_from..plan.window, usize::MAX);
        while let Some((pasts, errors)) =
            lookup.next_with((self.assembler, &self.indexes), &mut errors, |it| it.key).await?
        {
            self.make_rows_after(plan, pasts, errors).await?;
        }
        self.sort_touched().await
    }

    /// Makes the rows for the `errors` of traces that have these `pasts`.
    async fn make_rows_after(
        &mut self,
        plan: &Plan,
        mut pasts: Pasts,
        errors: Vec<NewError<'_>>,
    ) -> Result<(), CallError> {
        let earlier = errors.iter().filter(|it| it.admitted_by.window < plan.window);
        let mut earlier = Vec::from_iter(earlier.map(|it| it.key));
        for mut error in errors {
            let (key, id, admitted_by) = (error.key, error.id, error.admitted_by);
            if error.is_overruled && pasts.get(&(key, id)).is_none_or(|it| it.active_in.is_none()) {
                continue;
            }
            if self.add_to_row(&mut error)? {
                continue;
            }
            match pasts.get_mut(&(key, id)) {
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
                    earlier.extend(error.inherited.map(|_| key));
                    self.make_pending(plan, error, past.as_deref()).await?;
                }
            }
        }
        self.restore_rows(plan, earlier).await
    }

    /// Makes the row for the first `error` of a trace with this `past`.
    async fn make_pending(
        &mut self,
        plan: &Plan,
        error: NewError<'_>,
        past: Option<&Past>,
    ) -> Result<(), CallError> {
        let NewError { key, id, admitted_by, .. } = error;
        let recorded =
            past.and_then(|it| it.inherited).filter(|&it| it >= table_of(plan).pending_from);
        let origin = match error.inherited.or(recorded) {
            Some(window) => Some(self.assembler.plans.outline(window).await?),
            None => None,
        };
        let origin = origin.as_ref().map_or(admitted_by, |it| &it.plan);
        let mut row = Row::pending(id, admitted_by.window, error.block, &error.entered);
        if let State::Pending(pending) = &mut row.state {
            pending.shown = past.and_then(|it| it.shown).filter(|it| it.0 >= pending.since);
            pending.pieces = past.and_then(|it| it.rarities.as_ref()?.pieces.clone());
            pending.origin = origin.window;
        }
        if error.inherited.is_some() {
            self.triggered.push(SortKey::of_evidence(id, Default::default()), &[]).await?;
        }
        Ok(self.insert_pending(plan, origin, key, row)?)
    }
}
