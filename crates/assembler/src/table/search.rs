//! Searches the lookback for what rows lack, and pulls it.
//!
//! A row that is made while the table is running gets its spans as their blocks are owned. It lacks only those
//! that entered over a reach before its error, and most rows lack none. A row of a table that was rebuilt lacks all
//! that was not saved with it.
//!
//! No decision depends on when a row is searched, so many are searched together, every few seconds.
//!
//! If a gateway reports all errors long after their other spans, the rows want something from every old block. A
//! collector can decompress those once for all shards only if the shards ask for the same few at the same time. So
//! then a search only notes what is wanted, and each block has its *turn* whenever its age passes a multiple of three
//! fifths of the reach. That is soon enough for every row, and a block is read two or three times in all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{ControlFlow, Range};

use etg_core::{BlockEntry, Doubt, Look, Needs, Plan, WindowId};
use etg_rpc::protocol::CallError;
use etg_span::{TraceId, TraceKey};
use etg_stream::LogicalTime;
use etg_table::{BlockId, IndexKind, Posting, Row, State};
use futures::TryStreamExt;

use super::indexes::Additions;
use super::rows::Kept;
use super::wanted::Wanted;
use super::{Table, table_of};
use crate::plan_log::{at_odds, without_errors};
use crate::sorter::SpillError;

/// The pairs of a row and a block are pulled as soon as they are found if, in all shards together, they are no more
/// than a batch divided by this. That is about a thousand.
const PULLED_AT_ONCE_DIVISOR: usize = 32;

/// No more of a rare trace is pulled than its newest so many blocks, or than have so many entries.
const RARE_BLOCKS_MAX: usize = 16;
const RARE_ENTRIES_MAX: u32 = 4 << 10;

/// The postings of some traces, in the order of their keys.
struct Found<'a>(Vec<(TraceKey, &'a [u8])>);

impl Found<'_> {
    fn of(&self, key: TraceKey) -> impl Iterator<Item = Posting> {
        let values = self.0[self.0.partition_point(|it| it.0 < key)..].iter();
        let postings =
            values.take_while(move |it| it.0 == key).flat_map(|it| Posting::decode(it.1));
        postings.map(|it| it.expect("the search has encoded them itself"))
    }
}

/// Calls `take` for those postings in `value` whose blocks one of `windows` lists.
pub fn for_each_posting(
    value: &[u8],
    windows: &Range<WindowId>,
    mut take: impl FnMut(Posting),
) -> Result<(), etg_core::DecodeError> {
    for posting in Posting::decode(value) {
        let posting = posting?;
        if windows.contains(&posting.block.window()) {
            take(posting);
        }
    }
    Ok(())
}

/// Whether `row` needs something from `block`, which has a posting of it.
pub fn lacks(row: &Row, block: BlockId, unowned: &BTreeMap<BlockId, Range<LogicalTime>>) -> bool {
    !unowned.contains_key(&block)
        && row.pulled.blocks.binary_search(&block).is_err()
        && row.wants(block)
}

impl Table<'_> {
    /// Pulls what was deferred from the blocks that have their turn in the window of `plan`. That comes first in a
    /// step, when the shards are still close together. Returns whether it is time to search for all rows.
    pub(super) async fn take_turns(&mut self, plan: &Plan) -> Result<bool, CallError> {
        let reach = plan.settings.bounds.reach.millis.unwrap_or(0);
        // Rows fall due as their errors are owned, so that is the clock to go by.
        let owned_until = self.unowned.values().map(|it| it.start).min();
        let now = owned_until.unwrap_or(plan.indexed_until).min(plan.indexed_until.minus(reach));
        let before = std::mem::replace(&mut self.turned_at, now);
        let passes = |since: LogicalTime, period: u64| {
            now.since(since) / period.max(1) > before.since(since) / period.max(1)
        };
        let period = if self.deferred.keys() > 0 { reach / 5 } else { reach / 4 * 3 };
        let due = self.deferred.take(|_, entered| passes(entered, reach / 5 * 3));
        self.pull(due).await?;
        Ok(passes(LogicalTime(0), period))
    }

    /// Completes the rows of `needed`, and searches for all others that wait for it.
    pub(super) async fn search(
        &mut self,
        plan: &Plan,
        needed: Vec<TraceId>,
    ) -> Result<(), CallError> {
        let waiting = std::mem::take(&mut self.unsearched);
        // What they want is deferred if it is much, and the rows then stay incomplete until they are needed.
        let may_defer = needed.is_empty() || self.deferred.keys() > 0;
        match may_defer {
            true => {
                self.search_for(plan, waiting, true).await?;
                self.search_for(plan, needed.into(), false).await
            }
            false => {
                self.search_for(plan, waiting.into_iter().chain(needed).collect(), false).await
            }
        }
    }

    async fn search_for(
        &mut self,
        plan: &Plan,
        mut ids: VecDeque<TraceId>,
        may_defer: bool,
    ) -> Result<(), CallError> {
        let (mut wanted, mut length) = (Wanted::default(), self.batch_length());
        while !ids.is_empty() {
            self.yield_if_busy().await;
            let mut batch = Vec::new();
            for &id in ids.iter().take(length) {
                let key = id.key(self.secret);
                let is_complete = self
                    .rows
                    .with(key, id, |it| it.row.pulled.is_complete)
                    .map_err(SpillError::from)?;
                batch.extend((is_complete == Some(false)).then_some((key, id)));
            }
            batch.sort_unstable();
            batch.dedup();
            // Traces that live for minutes have postings in every block, so fewer of them fit a batch.
            let bytes_max =
                if batch.len() > 1 { self.assembler.limits.set_bytes } else { usize::MAX };
            let Some(mut found) = self.postings(plan, &batch, bytes_max).await? else {
                length = length.min(ids.len()).div_ceil(2);
                continue;
            };
            ids.drain(..length.min(ids.len()));
            let found = Found(found.sorted().collect());
            let (blocks, pairs) = self.lacking_blocks(plan, &batch, &found).await?;
            let shards = self.sharding.count as usize;
            let defers = may_defer
                && shards > 1
                && pairs * shards > self.batch_length() / PULLED_AT_ONCE_DIVISOR;
            self.choose_blocks(plan, &batch, (&found, &blocks), defers, &mut wanted)?;
            let is_full = wanted.bytes() + self.deferred.bytes()
                > 2 * self.assembler.limits.set_bytes
                || self.deferred.bytes() > self.share(8 * self.assembler.limits.set_bytes);
            if ids.is_empty() || is_full {
                let also = self.deferred.take(|block, _| is_full || wanted.has(block));
                wanted.append(also);
                self.pull(std::mem::take(&mut wanted)).await?;
            }
        }
        Ok(())
    }

    /// Finds the blocks of the [rare](super::rare) traces of some `looks`, after the window of `plan`.
    pub(super) async fn find_rare(
        &mut self,
        plan: &Plan,
        looks: &[Look],
    ) -> Result<Wanted, CallError> {
        let (mut keys, mut wanted) = (Vec::new(), Wanted::default());
        for key in BTreeSet::from_iter(looks.iter().map(|it| TraceKey(it.key))) {
            // A pending trace is tallied when it is released, so its blocks need not be read for this too.
            let has_pending =
                |rows: &mut Vec<Kept>| rows.iter().any(|it| it.row.as_pending().is_some());
            let is_pending = self.rows.may_have(key)
                && self.rows.with_key(key, has_pending).map_err(SpillError::from)?;
            keys.extend((!is_pending).then_some(key));
        }
        if keys.is_empty() {
            return Ok(wanted);
        }
        let mut postings = BTreeMap::<_, Vec<Posting>>::new();
        let take = |key, value: &[u8], windows: &Range<WindowId>| {
            let newest = postings.entry(key).or_default();
            for_each_posting(value, windows, |it| newest.push(it))?;
            newest.sort_unstable_by_key(|it| std::cmp::Reverse(it.block));
            newest.truncate(RARE_BLOCKS_MAX);
            newest.shrink_to_fit();
            Ok(ControlFlow::Continue(()))
        };
        let index = (IndexKind::Postings, plan.first_plan_needed..plan.window.next());
        _ = self.indexes.find(self.assembler, index, &keys, take).await?;
        let blocks = postings.values().flatten().map(|it| it.block).collect();
        let blocks = self.describe(plan, &blocks).await?;
        for (key, postings) in postings {
            let mut room = RARE_ENTRIES_MAX;
            for Posting { block, entries } in postings {
                let Some(entry) = blocks.get(&block) else { continue };
                let is_gone =
                    entry.entered.end < plan.reads_from || self.gaps.has_lost(&entry.indexed.block);
                if !is_gone && entries <= room {
                    room -= entries;
                    wanted.add(block, entry, [key]);
                }
            }
        }
        Ok(wanted)
    }

    /// The postings of `traces`, which are sorted, unless they take more than `bytes_max`.
    async fn postings(
        &mut self,
        plan: &Plan,
        traces: &[(TraceKey, TraceId)],
        bytes_max: usize,
    ) -> Result<Option<Additions>, CallError> {
        let mut keys = Vec::from_iter(traces.iter().map(|it| it.0));
        keys.dedup();
        let mut found = Additions::default();
        let take = |key, value: &[u8], windows: &Range<WindowId>| {
            let mut decoded = Ok(());
            found
                .push(key, |kept| decoded = for_each_posting(value, windows, |it| it.encode(kept)));
            decoded?;
            match found.bytes() > bytes_max {
                true => Ok(ControlFlow::Break(())),
                false => Ok(ControlFlow::Continue(())),
            }
        };
        let index = (IndexKind::Postings, plan.first_plan_needed..plan.window.next());
        let is_whole = self.indexes.find(self.assembler, index, &keys, take).await?.is_continue();
        Ok(is_whole.then_some(found))
    }

    /// The blocks that the rows of `traces` lack, and how many pairs of a row and a block that makes.
    async fn lacking_blocks(
        &mut self,
        plan: &Plan,
        traces: &[(TraceKey, TraceId)],
        found: &Found<'_>,
    ) -> Result<(BTreeMap<BlockId, BlockEntry>, usize), CallError> {
        let (mut lacking, mut pairs) = (BTreeSet::new(), 0);
        for &(key, id) in traces {
            let note = |it: &mut Kept| {
                let blocks = found
                    .of(key)
                    .map(|it| it.block)
                    .filter(|&block| lacks(&it.row, block, &self.unowned));
                lacking.extend(blocks.inspect(|_| pairs += 1));
            };
            self.rows.with(key, id, note).map_err(SpillError::from)?;
        }
        Ok((self.describe(plan, &lacking).await?, pairs))
    }

    /// Adds what the rows of `traces` lack to `wanted`, and counts them as complete. If it `defers`, it does so only
    /// for those whose error is owned, as the others are not needed yet.
    fn choose_blocks(
        &mut self,
        plan: &Plan,
        traces: &[(TraceKey, TraceId)],
        (found, blocks): (&Found, &BTreeMap<BlockId, BlockEntry>),
        defers: bool,
        wanted: &mut Wanted,
    ) -> Result<(), CallError> {
        let unowned = self.unowned.clone();
        let (unknown_before, found_in) = self.indexes.state.lock().unwrap().unknown_before;
        for &(key, id) in traces {
            let complete = |Kept { row, .. }: &mut Kept| {
                let (needs, since) = match &row.state {
                    State::Pending(it) => (self.origins[&it.since].0.needs, it.since),
                    State::Released(_) => (Needs::of(table_of(plan)), WindowId(0)),
                };
                let can_wait = defers
                    && row.as_pending().is_some_and(|it| unowned.contains_key(&it.first_error.1));
                let (from, mut is_deferred) = (needs.looks_back_from, false);
                let is_in_lookback =
                    |block: BlockId| blocks.get(&block).is_some_and(|it| it.entered.end >= from);
                let (mut has_dropped, mut has_lost) = (from < unknown_before, false);
                self.is_degraded |= has_dropped && plan.window <= found_in;
                for block in found
                    .of(key)
                    .map(|it| it.block)
                    .filter(|&it| lacks(row, it, &unowned) && is_in_lookback(it))
                {
                    match &blocks[&block] {
                        entry if self.gaps.has_lost(&entry.indexed.block) => {}
                        entry if entry.entered.end < needs.searches_from => has_dropped = true,
                        // The row was saved with these spans, but that copy is lost.
                        entry if entry.entered.end < plan.reads_from => {
                            if row.as_pending().is_some_and(|it| {
                                it.first_error.1 == block && it.class == etg_table::Class::Error
                            }) {
                                return Err(lost(id));
                            }
                            has_lost = true;
                        }
                        entry if can_wait => {
                            self.deferred.add(block, entry, [key]);
                            is_deferred = true;
                        }
                        entry => wanted.add(block, entry, [key]),
                    }
                }
                let earlier = found.of(key).filter(|it| it.block.window() < since);
                row.set_earlier_ahead(earlier.filter(|it| unowned.contains_key(&it.block)));
                row.pulled.doubts =
                    row.pulled.doubts.with(Doubt::LookbackShortened, has_dropped || has_lost);
                row.pulled.is_complete = !is_deferred;
                self.is_degraded |= has_lost;
                Ok(())
            };
            self.rows.with(key, id, complete).map_err(SpillError::from)?.transpose()?;
        }
        Ok(())
    }

    /// The entries of `blocks` in their plans, without their errors. Those of lost plans have none, unless they were indexed again.
    async fn describe(
        &mut self,
        plan: &Plan,
        blocks: &BTreeSet<BlockId>,
    ) -> Result<BTreeMap<BlockId, BlockEntry>, CallError> {
        let windows = BTreeSet::from_iter(blocks.iter().map(|block| block.window()));
        let (mut listings, mut entries) =
            (self.assembler.plans.outlines(windows.into_iter()), BTreeMap::new());
        while let Some(listing) = listings.try_next().await? {
            let window = listing.plan.window;
            for &block in blocks.range(BlockId::new(window, 0)..BlockId::new(window.next(), 0)) {
                let entry = listing.blocks.get(block.place());
                if !listing.is_stand_in || entry.is_some_and(|it| !it.is_blank()) {
                    entries.insert(block, without_errors(entry.ok_or_else(|| at_odds(plan))?));
                }
            }
        }
        Ok(entries)
    }
}

/// The error for a trace that has lost its error span, without which it must not be output.
fn lost(id: TraceId) -> CallError {
    CallError::Declined(format!(
        "the log no longer has the spans of the held trace {id}, and both saved copies of them are lost"
    ))
}
