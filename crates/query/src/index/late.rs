//! Makes late spans searchable.
//!
//! A search may combine a term that only a late span has with one that only the trace has, so both must be terms of one
//! row. So the trace is *merged*: it is loaded again with its late records, and gets a new row that is listed in the place of
//! the old one. Its group and its times may change by that, and the counts with them.
//!
//! Merging goes through the late records in rounds, and the index's progress says how far it has come. A round that a
//! crash has cut short is done again, and passes over the traces that are up to date.
//!
//! A merge costs as much as the whole trace, and a long job gets a late record in every window. So within a round the small
//! traces go first, and large ones get only a share of a thread's time.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_span::{Format, TraceId};

use super::build::chunk::{About, ChunkBuilder};
use super::load::Loaded;
use super::reader::Reader;
use super::snapshot::Snapshot;
use super::state::Index;
use super::storage::rows::{Brief, Kind, Marks, Removal, Row};
use super::terms::Fact;
use super::write::Writer;

const ROUND_RECORDS_MAX: usize = 4_096;
/// So many traces are fetched at once, and then make one segment.
const BATCH_TRACES: usize = 64;
/// After a trace of this weight, merging rests so many times as long as that took.
const LARGE_BYTES: usize = 256 << 10;
const REST_PER_TURN: u32 = 3;

/// A trace whose listed row lacks some late spans.
struct Outdated {
    /// The trace's own row.
    first_row: u64,
    listed: (u64, Brief, Row),
    late_spans: u64,
}

impl Snapshot {
    /// What removes the trace `id` whose own row is `own`, if that or a merged row is listed.
    pub(super) fn removal_of_trace(&self, id: TraceId, own: u64) -> Result<Option<Removal>> {
        let listed = |row| {
            anyhow::Ok(
                self.brief_if_listed(row)?.filter(|it| row == own || it.kind == Kind::Merged(own)),
            )
        };
        for row in [Ok(own)].into_iter().chain(self.rows_from(own + 1, Fact::Id(id))) {
            let row = row?;
            if let Some(brief) = listed(row)? {
                return Ok(Some(brief.removal(row)));
            }
        }
        Ok(None)
    }

    fn outdated(&self, id: TraceId) -> Result<Option<Outdated>> {
        let (mut newest, mut late_spans) = (None, 0);
        for segment in self.segments.iter().rev() {
            for row in self.rows_with(segment, Fact::Id(id))?.into_iter().rev() {
                let whole = self.row(row)?;
                match whole.kind {
                    _ if whole.id != id => {}
                    Kind::Arriving => {}
                    Kind::Late => late_spans += whole.spans,
                    Kind::Merged(_) => _ = newest.get_or_insert((row, whole)),
                    Kind::Trace => {
                        let (listed, whole) = newest.unwrap_or((row, whole));
                        let brief = self
                            .brief_if_listed(listed)?
                            .filter(|_| whole.late_spans != late_spans);
                        return Ok(brief.map(|it| Outdated {
                            first_row: row,
                            listed: (listed, it, whole),
                            late_spans,
                        }));
                    }
                }
            }
        }
        Ok(None)
    }
}

/// Does one round, and returns whether there were any late records. `rest` is asked to sleep, and fails if the round is to end.
pub fn merge_late_records(
    index: &Index,
    writer: &Mutex<Writer>,
    rest: impl Fn(Duration) -> Result<()>,
) -> Result<bool> {
    let snapshot = index.snapshot();
    let rows = snapshot.rows_from(snapshot.progress.merged_below, Fact::Kind(Kind::Late));
    let rows = rows.take(ROUND_RECORDS_MAX).collect::<Result<Vec<_>>>()?;
    let ids = rows.iter().map(|&row| Ok(snapshot.row(row)?.id)).collect::<Result<BTreeSet<_>>>()?;
    let traces = snapshot.read_each(&Vec::from_iter(ids), |&id| snapshot.outdated(id))?;
    let mut traces = Vec::from_iter(traces.into_iter().flatten());
    traces.sort_by_key(|it| ((it.listed.2.spans + it.late_spans).ilog2().max(8), it.first_row));
    let (mut builder, mut replaced) = (ChunkBuilder::new(&index.common), Vec::new());
    for batch in traces.chunks(BATCH_TRACES) {
        snapshot
            .prefetch_traces(batch.iter().map(|it| (it.listed.2.id, it.first_row..u64::MAX)))?;
        for (left, trace) in (0..batch.len()).rev().zip(batch) {
            let began = Instant::now();
            let bytes = add_merged_row(index, &Reader::new(snapshot.clone()), trace, &mut builder)?;
            replaced.extend(bytes.map(|_| trace.listed.1.removal(trace.listed.0)));
            let pause = if bytes > Some(LARGE_BYTES) {
                REST_PER_TURN * began.elapsed()
            } else {
                Duration::ZERO
            };
            if !replaced.is_empty() && (left == 0 || !pause.is_zero()) {
                if !writer.lock().unwrap().replace(&mut builder, std::mem::take(&mut replaced))? {
                    return Ok(true);
                }
                rest(pause)?;
            }
        }
    }
    let merged_below =
        rows.get(ROUND_RECORDS_MAX - 1).map_or(snapshot.progress.rows, |last| last + 1);
    if merged_below > snapshot.progress.merged_below {
        drop(snapshot);
        let mut writer = writer.lock().unwrap();
        writer.progress.merged_below = merged_below;
        index.update(|it| it.progress.merged_below = merged_below);
    }
    Ok(!rows.is_empty())
}

/// Returns the weight of the trace, unless the store no longer has it. As many of its spans count as [`Reader::load`] returns.
fn add_merged_row(
    index: &Index,
    reader: &Reader,
    outdated: &Outdated,
    builder: &mut ChunkBuilder,
) -> Result<Option<usize>> {
    let (Outdated { first_row, listed: (_, brief, row), late_spans }, format) =
        (outdated, index.common.format);
    let loaded = reader.load_within(
        format,
        row.id,
        *first_row..u64::MAX,
        index.common.limits.trace_bytes,
    )?;
    let Some(loaded) = loaded else { return Ok(None) };
    let completeness = loaded.completeness(format);
    take_back_calls(&loaded, format, row, builder);
    let Some(trace) = loaded.decoder(format).trace(loaded.items(format)) else { return Ok(None) };
    builder.add_calls(&trace, loaded.part(), 1);
    trace.spans().iter().for_each(|span| builder.add_terms_of_tags(span));
    let about = About {
        kind: Kind::Merged(*first_row),
        window: reader.progress.checkpoint.window,
        shard: loaded.part().1,
        output_millis: reader.groups.get(&brief.group).map_or(0, |it| it.last_output_millis),
        marks: Marks { is_open_ended: completeness.is_open_ended, ..row.marks.clone() },
        keeping: row.keeping.clone(),
        spans: row.spans,
        late_spans: *late_spans,
        errors: row.errors.max(trace.errors() as u64),
        // A peer whose span came late is slow, not silent.
        unanswered_peers: completeness.unanswered_peers().into_iter().map(Into::into).collect(),
        is_cut: loaded.spans_left_out(format) > 0,
        pointer: Default::default(),
    };
    builder.add_row(&trace, &|_| None, about);
    Ok(Some(loaded.bytes()))
}

/// Takes back the calls that were counted for the `listed` row of a trace, which may have been `loaded` with further late spans.
pub(super) fn take_back_calls(
    loaded: &Loaded,
    format: Format,
    listed: &Row,
    builder: &mut ChunkBuilder,
) {
    let counted = loaded.items(format).take((listed.spans + listed.late_spans) as usize);
    if let Some(trace) = loaded.decoder(format).trace(counted) {
        builder.add_calls(&trace, loaded.part(), -1);
    }
}

impl Writer<'_> {
    /// Lists the merged rows in `builder` instead of the `replaced` ones, and returns whether it has.
    ///
    /// It has not if one of those was superseded, has expired or was given up meanwhile. The builder has the calls of that trace's
    /// late spans, which nothing would take back. So the round must be done again, without it.
    fn replace(&mut self, builder: &mut ChunkBuilder, replaced: Vec<Removal>) -> Result<bool> {
        let (chunk, snapshot, mut removals) = (builder.take(), self.index.snapshot(), Vec::new());
        for old in &replaced {
            if snapshot.brief_if_listed(old.row)?.is_none() {
                return Ok(false);
            }
        }
        for ((row, (id, brief)), old) in (self.progress.rows..).zip(&chunk.briefs).zip(replaced) {
            let has_expired = matches!(brief.kind, Kind::Merged(own) if own < snapshot.first_row);
            self.note_replacement(*id, old, brief);
            removals.push(old);
            removals.extend(has_expired.then(|| brief.removal(row)));
        }
        drop(snapshot);
        self.append(chunk, removals, 0).map(|()| true)
    }
}
