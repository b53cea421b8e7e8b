//! Makes the rows of the traces that are [kept on request](etg_core::Keeping).
//!
//! The window that lists an ID [records](Record::requested) that, and the request is in force for as long as that window is watched,
//! which is a lookback. What else it does depends on the trace.
//!
//! | The trace | Gets |
//! |---|---|
//! | Has a pending row | Nothing. The record overrules policies, shedding and limits once the row is released |
//! | Has postings, and is not released | A sampled row, with a [`Trigger`] in its newest block. From there on it is like any other |
//! | Has no posting yet | Nothing yet. Its first span is a trigger, and is found as [late spans](super::late_rows) are |
//! | Was output and exported | A renewal, and no limit on its late records |
//! | Was output, and it or a late record was not exported | The same, and it is [pulled again](super::resending) for the exporters |

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use etg_core::{Plan, WindowId};
use etg_rpc::protocol::{CallError, Purpose};
use etg_span::{TraceId, TraceKey};
use etg_store::PartWriter;
use etg_stream::LogicalTime;
use etg_table::{BlockId, IndexKind, Past, Posting, Record, Routing, Row, State, Trigger};

use super::examining::{Due, Request};
use super::indexes::Additions;
use super::pasts::PastLookup;
use super::rows::Kept;
use super::search::{describe, for_each_posting};
use super::wanted::Wanted;
use super::{Table, table_of};
use crate::sorter::SpillError;

/// So many traces are looked up at once. Each may have a posting in every block of the lookback.
const TRACES_AT_ONCE: usize = 512;
/// So many blocks are described at once.
const BLOCKS_AT_ONCE: usize = 1_024;

/// The blocks of the lookback in which a trace has entries, as far as they matter here.
pub struct Whereabouts {
    /// The last to have entered, and by when it had.
    newest: (LogicalTime, BlockId),
    /// None entered before this time.
    entered_after: LogicalTime,
    /// Those that are not owned yet.
    ahead: BTreeSet<BlockId>,
}

impl<'a> Table<'a> {
    /// The traces of its shard that `plan` lists, in the order of their IDs.
    fn requested_by(&self, plan: &Plan) -> Vec<(TraceKey, TraceId)> {
        let traces = table_of(plan).keeping.ids.iter().map(|&id| (id.key(self.secret), id));
        traces.filter(|it| it.0.shard(self.sharding.count) == self.shard.index()).collect()
    }

    /// Takes in the requests that `plan` lists. The keys of its own blocks have not come yet.
    pub(super) async fn add_requests(
        &mut self,
        plan: &Plan,
        part: &mut PartWriter<'a>,
    ) -> Result<(), CallError> {
        for traces in self.requested_by(plan).chunks(TRACES_AT_ONCE) {
            let mut records = Vec::from_iter(traces.iter().map(|&(key, id)| {
                (id, IndexKind::SampledRecords, key, Record::requested(id, plan.window))
            }));
            let listed = plan.first_plan_needed..plan.window;
            let mut wanted = Wanted::default();
            for (key, id, past, whereabouts) in
                self.make_requested_rows(plan, traces, listed).await?
            {
                let kind = past.class.records();
                let record =
                    self.renew_requested(plan, (key, id), (past, whereabouts), &mut wanted)?;
                records.extend(record.map(|it| (id, kind, key, it)));
            }
            self.pull(wanted.for_purpose(Purpose::Search)).await?;
            // The digest of the part covers the records, so their order must not depend on the memory.
            records.sort_by_key(|it| it.0);
            let mut additions = BTreeMap::<_, Additions>::new();
            for (_, kind, key, record) in records {
                let encoded = additions
                    .entry(kind)
                    .or_default()
                    .push(key, |value| IndexKind::encode(&record, value));
                if part.push_record(kind, key, encoded) {
                    self.assembler.watchdog.during(part.flush_pages()).await?;
                }
            }
            for (kind, additions) in &mut additions {
                self.indexes.add(*kind, plan.window, additions)?;
            }
        }
        self.sort_touched().await
    }

    /// Makes the rows of the requested traces that have only blocks which the window of `plan` both lists and owns.
    pub(super) async fn add_requests_of_backlog(&mut self, plan: &Plan) -> Result<(), CallError> {
        for traces in self.requested_by(plan).chunks(TRACES_AT_ONCE) {
            self.make_requested_rows(plan, traces, plan.window..plan.window.next()).await?;
        }
        self.sort_touched().await
    }

    /// Makes a row for each of `traces` that has none, is not released, and has a block that these windows have `listed`. Returns
    /// those that are released.
    async fn make_requested_rows(
        &mut self,
        plan: &Plan,
        traces: &[(TraceKey, TraceId)],
        listed: Range<WindowId>,
    ) -> Result<Vec<(TraceKey, TraceId, Past, Option<Whereabouts>)>, CallError> {
        let mut rowless = Vec::new();
        for &(key, id) in traces {
            let is_pending = self.rows.with(key, id, |it| it.row.as_pending().is_some());
            rowless
                .extend((is_pending.map_err(SpillError::from)? != Some(true)).then_some((key, id)));
        }
        let keys = Vec::from_iter(BTreeSet::from_iter(rowless.iter().map(|it| it.0)));
        let windows = table_of(plan).records_from..plan.window;
        let mut lookup = PastLookup::new(keys.clone(), windows, usize::MAX).of_both_classes(plan);
        let mut found = self.find_whereabouts(plan, &keys, listed).await?;
        let (mut released, mut triggers) = (Vec::new(), Vec::new());
        while let Some((mut pasts, traces)) =
            lookup.next_with((self.assembler, &self.indexes), &mut rowless, |it| it.0).await?
        {
            for (key, id) in traces {
                let whereabouts = found.remove(&key);
                match pasts.remove(&(key, id)).filter(|it| it.active_in.is_some()) {
                    Some(past) => released.push((key, id, past, whereabouts)),
                    None => triggers.extend(whereabouts.and_then(|it| it.trigger(plan, id))),
                }
            }
        }
        let ids = Vec::from_iter(triggers.iter().filter_map(|it| TraceId::of_otlp(it.id)));
        self.make_sampled_rows(plan, triggers).await?;
        // No later block need have anything of these traces, so nothing else would have them examined.
        for id in ids {
            let touch = |it: &mut Kept| it.touch(plan.window, &mut self.touched);
            self.rows.with(id.key(self.secret), id, touch).map_err(SpillError::from)?;
        }
        Ok(released)
    }

    /// Where the traces with these sorted `keys` have entries that these windows have `listed`.
    ///
    /// Only the blocks count that can still be pulled, as a table that was rebuilt may lack the postings of the others.
    pub(super) async fn find_whereabouts(
        &mut self,
        plan: &Plan,
        keys: &[TraceKey],
        listed: Range<WindowId>,
    ) -> Result<BTreeMap<TraceKey, Whereabouts>, CallError> {
        // The postings may be too many to keep, so they are read twice.
        let (mut posted, index) = (BTreeSet::new(), (IndexKind::Postings, listed));
        let note = |_, value: &[u8], windows: &Range<WindowId>| {
            for_each_posting(value, windows, |it| _ = posted.insert(it.block))?;
            Ok(ControlFlow::Continue(()))
        };
        _ = self.indexes.find(self.assembler, index.clone(), keys, note).await?;
        let mut readable = BTreeMap::new();
        for blocks in Vec::from_iter(posted).chunks(BLOCKS_AT_ONCE) {
            for (block, entry) in
                describe(self.assembler, plan, &blocks.iter().copied().collect()).await?
            {
                let is_recent = entry.entered.end >= table_of(plan).searches_from;
                if is_recent && !self.gaps.has_lost(&entry.indexed.block) {
                    readable.insert(block, entry.entered);
                }
            }
        }
        let mut found = BTreeMap::new();
        let take = |key, value: &[u8], windows: &Range<WindowId>| {
            for_each_posting(value, windows, |Posting { block, .. }| {
                let Some(&Range { start, end }) = readable.get(&block) else { return };
                let first = Whereabouts {
                    newest: (end, block),
                    entered_after: start,
                    ahead: BTreeSet::new(),
                };
                let Whereabouts { newest, entered_after, ahead } =
                    found.entry(key).or_insert(first);
                (*newest, *entered_after) = ((end, block).max(*newest), start.min(*entered_after));
                ahead.extend(self.unowned.contains_key(&block).then_some(block));
            })?;
            Ok(ControlFlow::Continue(()))
        };
        _ = self.indexes.find(self.assembler, index, keys, take).await?;
        Ok(found)
    }

    /// Gives a released trace with this `past` a row, which renews it and has it resent if need be. Returns the record that
    /// frees it from the limits, unless it is free already. What is to be pulled ahead goes into `wanted`.
    fn renew_requested(
        &mut self,
        plan: &Plan,
        (key, id): (TraceKey, TraceId),
        (past, whereabouts): (Past, Option<Whereabouts>),
        wanted: &mut Wanted,
    ) -> Result<Option<Record>, SpillError> {
        let has_unsent_late = past.routing.has_unsent_spans() && !past.routing.is_requested;
        let is_resent = !past.is_exported() || has_unsent_late;
        // The unsent late spans may all be gone, so only a whole trace is sure to be an output of this window.
        let mut routing = past.routing.after((!past.is_exported()).then_some(plan.window));
        routing.has_resent_late |= is_resent;
        let is_freed = !routing.is_requested;
        for block in
            whereabouts.iter().filter(|_| is_resent).flat_map(|it| it.released_ahead(&past))
        {
            wanted.add(block, &self.listed[&block].entry, [key]);
        }
        let existing = self.rows.remove(key, id)?;
        let mut kept = existing.unwrap_or_else(|| Kept::new(Row::failed_again(id, past, plan)));
        if let State::Released(released) = &mut kept.row.state {
            released.is_resent = is_resent;
            released.past.routing.is_requested |= is_freed && released.past.is_exported();
        }
        kept.row.pulled.is_complete &= !is_resent;
        kept.touch(plan.window, &mut self.touched);
        self.rows.insert(key, kept)?;
        let routing = Routing { is_requested: true, ..routing };
        Ok(Record::routed(id, plan.window, routing).filter(|_| is_freed))
    }

    /// Those of the traces with these `keys` for which a request is in force in the window of `plan`.
    pub(super) async fn requested_among(
        &mut self,
        plan: &Plan,
        keys: impl Iterator<Item = TraceKey>,
    ) -> Result<BTreeSet<TraceId>, CallError> {
        let mut requested = BTreeSet::new();
        if plan.has_requests() {
            let windows = plan.watched_from()..plan.window.next();
            let mut lookup = PastLookup::new(keys.collect(), windows, usize::MAX).of_sampled();
            while let Some(pasts) = lookup.next(self.assembler, &self.indexes).await? {
                requested.extend(
                    pasts.iter().filter(|it| it.1.requested_in().is_some()).map(|it| it.0.1),
                );
            }
        }
        Ok(requested)
    }

    /// Sets the [`Due::request`] of the pending rows in `batch`.
    pub(super) async fn find_requested(
        &mut self,
        plan: &Plan,
        batch: &mut [Due],
    ) -> Result<(), CallError> {
        let pending = batch.iter().filter(|it| it.is_pending).map(|it| it.key);
        let requested = self.requested_among(plan, pending).await?;
        for due in batch.iter_mut().filter(|it| it.is_pending && requested.contains(&it.id)) {
            due.request = Request::Keep;
        }
        Ok(())
    }
}

impl Whereabouts {
    /// The blocks that are not owned yet, although the release of a trace with this `past` has had them. No late record will bring those.
    pub fn released_ahead(&self, past: &Past) -> impl Iterator<Item = BlockId> {
        self.ahead.iter().copied().filter(|&it| !past.lacks(it))
    }

    /// The trigger for the row of the trace `id`, if the window of `plan` can make one.
    ///
    /// It is in the newest block, so the hold counts from the trace's last span and not from the request. But it may have entered
    /// as early as the oldest block, so a fault since then marks the trace, even if the newest entry is only a consumer's link.
    fn trigger(&self, plan: &Plan, id: TraceId) -> Option<Trigger> {
        let ((end, block), window) = (self.newest, plan.window);
        let entered = self.entered_after..end;
        // A new row would not learn of this window's keys that have come already. It is made once those are owned.
        let is_too_late = self.ahead.last().is_some_and(|it| it.window() == window);
        (!is_too_late).then_some(Trigger {
            id: id.to_otlp(),
            since: window,
            window,
            block,
            entered,
        })
    }
}
