//! Gives an error trace the spans that were output as a sampled trace, and have left the lookback since.
//!
//! This happens once a row is about to be released. The spans join those that were pulled ahead, which a row keeps for only
//! one examination, and the row is then examined again. So a table that is rebuilt needs to know nothing of them.
//!
//! A part that retention has deleted, or that is damaged, stops nothing: the trace is marked instead. What a trace gets is
//! [stored](TakenSpans) before it is used, so the part does not depend on when it is made.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use etg_core::{Doubt, Plan, WindowId};
use etg_index::{EntryHash, RecordIndex};
use etg_rpc::protocol::CallError;
use etg_span::otlp::Item;
use etg_span::{Shard, TraceId, TraceKey};
use etg_store::{Checkpoint, NextTrace, Sections, Store, StoreError, TakenSpans, Traces};
use etg_stream::{Position, StreamId};
use etg_table::{
    IndexKind, Posting, Record, SampledOutput, SampledOutputs, SampledSpans, extension_key,
    late_span_key,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::examining::Due;
use super::rows::Kept;
use super::search::{for_each_posting, lacks};
use super::spans::Span;
use super::{Table, table_of};
use crate::Assembler;
use crate::large_contexts::Shortener;
use crate::sorter::SpillError;

/// So many parts are opened at once. Their spans are then taken from one part at a time.
const PARTS_AT_ONCE: usize = 4;
const PIECE_BYTES: usize = 1 << 20;
/// A trace takes no further spans beyond this size, with their contexts.
const TAKEN_BYTES_MAX: usize = 64 << 20;

/// The reader of the sampled output in the part of `window` that has the trace `id`, and the first thing that it has read.
async fn open(
    assembler: &Assembler,
    window: WindowId,
    id: TraceId,
) -> Result<Option<(Traces, NextTrace)>, StoreError> {
    let Assembler { store, manifest, .. } = assembler;
    let plan = assembler.plans.outline(window).await?.plan.clone();
    let Some(shard) = plan.shard_of_trace(id, manifest.secret()) else { return Ok(None) };
    let start = Checkpoint { window, shard: shard.index(), spans: 0 };
    let mut traces = Traces::of_part(store.clone(), manifest.input, start)
        .with_sections(Sections::AllSampled)
        .with_piece_bytes(PIECE_BYTES);
    let first = assembler.watchdog.during(traces.next()).await?;
    Ok(Some((traces, first)))
}

/// `None` for a part that is gone or damaged.
fn unless_lost<T>(read: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match read {
        Err(StoreError::Expired { .. } | StoreError::Damaged { .. }) => Ok(None),
        read => read.map(Some),
    }
}

/// Copies the spans that `parts` have of the trace `id` into pieces of the part `to` in `store`. The result is complete if each
/// of them had the trace, and no mark on it but for a hold or a reach that was over while spans still came.
async fn copy_spans(
    assembler: &Assembler,
    (store, to): (&Store, (WindowId, Shard)),
    id: TraceId,
    parts: &[SampledOutput],
) -> Result<TakenSpans, StoreError> {
    let has_too_many = parts.len() > SampledOutputs::PARTS_MAX;
    let mut taken =
        TakenSpans { pieces: Vec::new(), has_lost: has_too_many, is_complete: !has_too_many };
    let parts = Vec::from_iter(parts.iter().copied().take(SampledOutputs::PARTS_MAX));
    let opened = stream::iter(parts).map(|it| async move {
        unless_lost(open(assembler, it.window, id).await).map(|opened| (it, opened.flatten()))
    });
    let (mut opened, mut framed, mut bytes) =
        (opened.buffered(PARTS_AT_ONCE).boxed(), Vec::new(), 0);
    while let Some((part, mut reading)) = opened.try_next().await? {
        let mut has_ended = false;
        while let Some((mut traces, NextTrace::Trace(piece))) = reading.take()
            && bytes < TAKEN_BYTES_MAX
        {
            if piece.id == id {
                framed.extend_from_slice(&piece.framed);
                (bytes, has_ended) = (bytes + piece.framed.len(), piece.is_last);
                taken.is_complete &= piece
                    .doubts
                    .iter()
                    .all(|it| matches!(it, Doubt::HoldExpired | Doubt::ReachShortened));
            }
            if framed.len() >= PIECE_BYTES {
                let written = store.write_taken_piece(to, &framed);
                taken.pieces.push(assembler.watchdog.during(written).await?);
                framed.clear();
            }
            if !has_ended {
                let next = assembler.watchdog.during(traces.next()).await;
                reading = unless_lost(next)?.map(|next| (traces, next));
            }
        }
        taken.has_lost |= !has_ended && (part.is_lacked || bytes >= TAKEN_BYTES_MAX);
        taken.is_complete &= has_ended;
        if !has_ended && bytes >= TAKEN_BYTES_MAX {
            break;
        }
    }
    if !framed.is_empty() {
        taken.pieces.push(assembler.watchdog.during(store.write_taken_piece(to, &framed)).await?);
    }
    Ok(taken)
}

impl Table<'_> {
    /// Takes the next step towards settling the [`SampledSpans`] of the first row in `batch`, which `seems_partial` or not.
    /// The spans that exporters have had are added to `copies`.
    pub(super) async fn find_sampled_spans(
        &mut self,
        plan: &Plan,
        batch: &mut [Due],
        seems_partial: bool,
        copies: &mut BTreeSet<TraceKey>,
    ) -> Result<(), CallError> {
        if batch[0].sampled_spans == SampledSpans::Unknown && !batch[0].was_sampled {
            return self.screen_for_sampled(plan, batch).await;
        }
        let due = &mut batch[0];
        let outputs = self.sampled_outputs(plan, due).await?;
        due.was_sampled |= outputs.is_released();
        due.exported_in = due.exported_in.or(outputs.exported_in());
        let (key, is_exported) = (due.key, due.exported_in.is_some());
        let mut note_output = |hash| copies.extend(is_exported.then(|| late_span_key(key, hash)));
        outputs.known_spans().for_each(&mut note_output);
        let (store, taken) = self.settle_taken(plan, due, &outputs, seems_partial).await?;
        let (mut has_all, mut has_gained, part) = (true, false, (plan.window, self.shard));
        for checksum in taken.pieces {
            let read = self.assembler.watchdog.during(store.read_taken_piece(part, checksum));
            match read.await? {
                Some(framed) => {
                    has_gained |= self
                        .add_taken(plan, due, &framed, &mut note_output)
                        .map_err(SpillError::from)?
                }
                None => has_all = false,
            }
            self.yield_if_busy().await;
        }
        // What has expired of the trace is judged by its spans, which are now more.
        due.expired = None;
        due.sampled_spans = match (has_all && !taken.has_lost, taken.is_complete) {
            (true, true) => SampledSpans::Complete,
            (true, false) if !has_gained => SampledSpans::Settled,
            _ => SampledSpans::Unproven,
        };
        Ok(())
    }

    /// What the trace of `due` takes from its sampled `outputs` in the window of `plan`, and the store that has those pieces.
    async fn settle_taken(
        &mut self,
        plan: &Plan,
        due: &Due,
        outputs: &SampledOutputs,
        seems_partial: bool,
    ) -> Result<(Store, TakenSpans), CallError> {
        let (assembler, part) = (self.assembler, (plan.window, self.shard));
        let look = |Kept { row, .. }: &mut Kept| {
            // To lift the mark of a shortened lookback, the marks of all outputs must be read.
            let reads_all = row.pulled.doubts.iter().any(|it| it == Doubt::LookbackShortened);
            let listed_from = row.pulled.blocks.first().map_or(WindowId(0), |it| it.window());
            let (is_known, ahead) = (!row.pulled.has_overflowed && !reads_all, row.hashes_ahead());
            let has = |it| is_known.then(|| row.pulled.has(it) || ahead.contains(&it));
            (
                outputs.to_read(has, listed_from, seems_partial || reads_all),
                reads_all,
                row.as_pending().map(|it| it.since),
            )
        };
        let found = self.rows.with(due.key, due.id, look).map_err(SpillError::from)?;
        let (mut parts, reads_all, since) = found.expect("it was touched");
        // An unfinished window may not be published yet, so its spans cannot be had.
        let unfinished =
            parts.split_off(parts.partition_point(|it| it.window < plan.finished_below));
        let has_lost = unfinished.iter().any(|it| it.is_lacked);
        if parts.is_empty() && due.sampled_spans != SampledSpans::Stored {
            return Ok((assembler.store.clone(), TakenSpans { has_lost, ..TakenSpans::default() }));
        } else if let Some(taken) =
            assembler.watchdog.during(assembler.store.taken_spans(part, due.id)).await?
        {
            return Ok((assembler.store.clone(), taken));
        }
        // A repair changes nothing before its part is confirmed.
        let store =
            if self.stored_takers.is_some() { Store::in_memory() } else { assembler.store.clone() };
        let mut taken = copy_spans(assembler, (&store, part), due.id, &parts).await?;
        let failed_in = assembler.plans.outline(since.unwrap_or(plan.window)).await?;
        taken.has_lost |= has_lost;
        taken.is_complete = taken.is_complete
            && reads_all
            && unfinished.is_empty()
            && (outputs.is_watched_in(&failed_in.plan)
                || self.has_had_dropped_blocks(plan, due, outputs).await?);
        let taken =
            assembler.watchdog.during(store.settle_taken_spans(part, due.id, taken)).await?;
        Ok((store, taken))
    }

    /// Whether the release of the sampled `outputs` had every block that the postings show the row of `due` to lack.
    async fn has_had_dropped_blocks(
        &mut self,
        plan: &Plan,
        due: &Due,
        outputs: &SampledOutputs,
    ) -> Result<bool, CallError> {
        let (unknown_before, _) = self.indexes.state.lock().unwrap().unknown_before;
        let mut has_had_all = unknown_before <= table_of(plan).remembers_from;
        let take = |key, value: &[u8], windows: &Range<WindowId>| {
            let check = |Kept { row, .. }: &mut Kept| {
                for_each_posting(value, windows, |Posting { block, .. }| {
                    has_had_all &= outputs.has_had(block) || !lacks(row, block, &self.unowned);
                })
            };
            self.rows.with(key, due.id, check).map_err(SpillError::from)?.transpose()?;
            Ok(ControlFlow::Continue(()))
        };
        let index = (IndexKind::Postings, plan.first_plan_needed..plan.window.next());
        _ = self.indexes.find(self.assembler, index, &[due.key], take).await?;
        Ok(has_had_all)
    }

    /// Finds the traces of `batch` that have any record as sampled traces. Few do, and one lookup serves all.
    async fn screen_for_sampled(
        &mut self,
        plan: &Plan,
        batch: &mut [Due],
    ) -> Result<(), CallError> {
        let keys = Vec::from_iter(BTreeSet::from_iter(batch.iter().map(|it| it.key)));
        let mut found = BTreeSet::new();
        let take = |key, _: &[u8], _: &Range<WindowId>| {
            found.insert(key);
            Ok(ControlFlow::Continue(()))
        };
        let index = (IndexKind::SampledRecords, plan.sampled_records_from()..plan.window);
        _ = self.indexes.find(self.assembler, index, &keys, take).await?;
        for due in batch.iter_mut().filter(|it| it.sampled_spans == SampledSpans::Unknown) {
            let is_found = found.contains(&due.key);
            due.sampled_spans =
                if is_found { SampledSpans::Recorded } else { SampledSpans::Settled };
        }
        Ok(())
    }

    async fn sampled_outputs(
        &mut self,
        plan: &Plan,
        due: &Due,
    ) -> Result<SampledOutputs, CallError> {
        let (mut outputs, mut keys) =
            (SampledOutputs::default(), [due.key, extension_key(due.key)]);
        let take = |_, value: &[u8], windows: &Range<WindowId>| {
            for record in IndexKind::decode::<Record>(value) {
                let record = record?;
                if record.id() == due.id {
                    outputs.add(record, windows);
                }
            }
            Ok(ControlFlow::Continue(()))
        };
        keys.sort_unstable();
        let index = (IndexKind::SampledRecords, plan.sampled_records_from()..plan.window);
        _ = self.indexes.find(self.assembler, index, &keys, take).await?;
        Ok(outputs)
    }

    /// Adds some `framed` items to the spans that the row of `due` has ahead. Returns whether the row lacked any.
    fn add_taken(
        &mut self,
        plan: &Plan,
        due: &Due,
        framed: &[u8],
        mut note_output: impl FnMut(EntryHash),
    ) -> std::io::Result<bool> {
        let (format, rules) = (self.assembler.manifest.input, plan.rules());
        let (mut shortener, mut has_gained) = (Shortener::new(format), false);
        let ahead =
            self.rows.with(due.key, due.id, |it| it.row.hashes_ahead())?.unwrap_or_default();
        for item in format.items(framed) {
            let index = RecordIndex::of(format, item, &rules, self.secret).ok();
            let hash = index.and_then(|it| it.span_hashes().next());
            let Some((hash, item)) = hash.zip(Item::parse(format, item, None)) else { continue };
            note_output(hash);
            let context = shortener.shorten(item.context, &mut self.spans.arena)?;
            // A part does not record where a span stood in the streams. It stood before all that were pulled.
            let span = Span::new(hash, (StreamId(0), Position(0)), context, item.span);
            let ids = self.spans.intern(span.context)?;
            let push = |it: &mut Kept| {
                has_gained |= !it.row.pulled.may_have(hash) && !ahead.contains(&hash);
                self.spans.push(&mut it.spans_ahead, span, ids)
            };
            self.rows.with(due.key, due.id, push)?.transpose()?;
        }
        Ok(has_gained)
    }
}
