//! Gives an error trace the spans that were output as a sampled trace, and have left the lookback since.
//!
//! This happens once a row is about to be released. The spans join those that were pulled ahead, which a row keeps for only
//! one examination, and the row is then examined again. So a table that is rebuilt needs to know nothing of them.
//!
//! A part that retention has deleted, or that is damaged, stops nothing: the trace is marked instead. That is the one way in
//! which a part depends on more than the plans and the streams. Of two assemblers that disagree on it, the first to publish counts.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use etg_core::{Plan, WindowId};
use etg_index::RecordIndex;
use etg_rpc::protocol::CallError;
use etg_span::otlp::Item;
use etg_span::{TraceId, TraceKey};
use etg_store::{Checkpoint, NextTrace, Sections, StoreError, Traces};
use etg_stream::{Position, StreamId};
use etg_table::{IndexKind, Record, SampledOutput, SampledOutputs, extension_key, late_span_key};
use futures::{StreamExt, TryStreamExt, stream};

use super::Table;
use super::examining::Due;
use super::rows::Kept;
use super::spans::Span;
use crate::Assembler;
use crate::large_contexts::Shortener;
use crate::sorter::SpillError;

/// So many parts are opened at once. Their spans are then taken from one part at a time.
const PARTS_AT_ONCE: usize = 4;
const PIECE_BYTES: usize = 256 << 10;
/// A trace takes no further spans beyond this size, with their contexts.
const TAKEN_BYTES_MAX: usize = 64 << 20;

/// What is known of the sampled output of an error trace that is due.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SampledSpans {
    /// Its records were not looked up.
    Unknown,
    /// It has records as a sampled trace.
    Recorded,
    /// The row lacks no span of that output, as far as can be told.
    Settled,
    /// The row lacks some that cannot be had.
    Lost,
}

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
        let to_read = |Kept { row, .. }: &mut Kept| {
            outputs.to_read(
                |it| (!row.pulled.has_overflowed).then(|| row.pulled.has(it)),
                seems_partial,
            )
        };
        let mut parts =
            self.rows.with(due.key, due.id, to_read).map_err(SpillError::from)?.unwrap_or_default();
        // An unfinished window may not be published yet. Its spans are too new to have left any lookback but the shortest.
        parts.retain(|it| it.window < plan.finished_below);
        let mut is_lost = parts.len() > SampledOutputs::PARTS_MAX;
        parts.truncate(SampledOutputs::PARTS_MAX);
        due.was_sampled |= outputs.is_released();
        due.exported_in = due.exported_in.or(outputs.exported_in());
        let (key, is_exported) = (due.key, due.exported_in.is_some());
        let mut note_output = |hash| copies.extend(is_exported.then(|| late_span_key(key, hash)));
        outputs.known_spans().for_each(&mut note_output);
        is_lost |= !self.take_spans(plan, due, parts, note_output).await?;
        // What has expired of the trace is judged by its spans, which are now more.
        due.expired = None;
        due.sampled_spans = if is_lost { SampledSpans::Lost } else { SampledSpans::Settled };
        Ok(())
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

    /// Adds the spans that `parts` have of the trace of `due` to its row. Returns false if the row still lacks some.
    async fn take_spans(
        &mut self,
        plan: &Plan,
        &Due { key, id, .. }: &Due,
        parts: Vec<SampledOutput>,
        mut note_output: impl FnMut(etg_index::EntryHash),
    ) -> Result<bool, CallError> {
        let (assembler, format, rules) =
            (self.assembler, self.assembler.manifest.input, plan.rules());
        let opened = stream::iter(parts).map(|it| async move {
            unless_lost(open(assembler, it.window, id).await).map(|opened| (it, opened.flatten()))
        });
        let mut opened = opened.buffered(PARTS_AT_ONCE).boxed();
        let (mut shortener, mut bytes, mut has_all) = (Shortener::new(format), 0, true);
        while let Some((part, mut reading)) = opened.try_next().await? {
            let mut has_ended = false;
            while !has_ended && let Some((mut traces, NextTrace::Trace(piece))) = reading.take() {
                for item in piece.items().filter(|_| piece.id == id) {
                    let index = RecordIndex::of(format, item, &rules, self.secret).ok();
                    let hash = index.and_then(|it| it.span_hashes().next());
                    let Some((hash, item)) = hash.zip(Item::parse(format, item, None)) else {
                        continue;
                    };
                    note_output(hash);
                    shortener.begin_buffer();
                    let context = shortener.shorten(item.context, &mut self.spans.arena);
                    // A part does not record where a span stood in the streams. It stood before all that were pulled.
                    let place = (StreamId(0), Position(0));
                    let span =
                        Span::new(hash, place, context.map_err(SpillError::from)?, item.span);
                    let ids = self.spans.intern(span.context);
                    let push = |it: &mut Kept| self.spans.push(&mut it.spans_ahead, span, ids);
                    let pushed = self.rows.with(key, id, push).map_err(SpillError::from)?;
                    pushed.transpose().map_err(SpillError::from)?;
                }
                bytes += if piece.id == id { piece.whole_bytes } else { 0 };
                if bytes > TAKEN_BYTES_MAX {
                    return Ok(false);
                }
                has_ended = piece.id == id && piece.is_last;
                reading = unless_lost(traces.next().await)?.map(|next| (traces, next));
            }
            has_all &= has_ended || !part.is_lacked;
            self.yield_if_busy().await;
        }
        Ok(has_all)
    }
}
