//! Takes a sampled trace off the lists once it has failed, and so has become an error trace.
//!
//! Either family may be ahead of the other. So the writer of the sampled traces goes through the error traces that supersede
//! one, but only as far as it has come itself. After a restart it may do some again, which removes nothing twice.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use etg_core::WindowId;
use etg_span::TraceId;
use tracing::warn;

use super::build::chunk::{Chunk, ChunkBuilder};
use super::late::take_back_calls;
use super::load::PREFETCHED_MAX;
use super::reader::Reader;
use super::snapshot::Snapshot;
use super::state::Index;
use super::storage::rows::{Kind, Removal};
use super::terms::Fact;
use super::write::Writer;

const BATCH_TRACES: usize = 4_096;

impl Snapshot {
    /// What removes the newest trace with this `id` that is of an earlier window than `below`.
    fn removal_before(&self, id: TraceId, below: WindowId) -> Result<Option<Removal>> {
        for segment in self.segments.iter().rev().filter(|it| it.head.first_window < below) {
            for row in self.rows_with(segment, Fact::Id(id))?.into_iter().rev() {
                let whole = self.row(row)?;
                if whole.id == id
                    && whole.kind == Kind::Trace
                    && self.source_of(row, &whole)?.start.window < below
                {
                    return self.removal_of_trace(id, row);
                }
            }
        }
        Ok(None)
    }
}

/// Goes through the error traces on behalf of the sampled ones.
#[derive(Default)]
pub struct Superseding {
    /// The first row of an error trace that it has not looked at.
    next_row: u64,
}

impl Superseding {
    /// The `sampled` family, which `writer` writes, must have all its traces of the windows before `reached`.
    pub fn advance(
        &mut self,
        errors: &Index,
        (sampled, writer): (&Index, &Mutex<Writer>),
        reached: WindowId,
    ) -> Result<()> {
        let Some(oldest) = sampled.snapshot().segments.first().map(|it| it.head.first_window)
        else {
            return Ok(());
        };
        let (errors, from) =
            (errors.snapshot(), oldest.max(writer.lock().unwrap().progress.superseded_below));
        let first = errors.segments.iter().find(|it| it.head.link.to.window > from);
        let first_row = first.map_or(errors.progress.rows, |it| it.head.first_row);
        let (mut next_row, mut batch) = (errors.progress.rows, Vec::new());
        for row in errors.rows_from(first_row.max(self.next_row), Fact::Superseding) {
            let row = row?;
            let whole = errors.row(row)?;
            let window = errors.source_of(row, &whole)?.start.window;
            if window > reached {
                next_row = row;
                break;
            }
            batch.push((whole.id, window));
            if batch.len() == BATCH_TRACES {
                writer.lock().unwrap().remove_superseded(&std::mem::take(&mut batch))?;
            }
        }
        let mut writer = writer.lock().unwrap();
        writer.remove_superseded(&batch)?;
        writer.progress.superseded_below = from.max(reached.min(errors.progress.checkpoint.window));
        self.next_row = next_row;
        Ok(())
    }
}

impl Writer<'_> {
    /// Each of the `errors` is given by its ID and its window.
    fn remove_superseded(&mut self, errors: &[(TraceId, WindowId)]) -> Result<()> {
        let snapshot = self.index.snapshot();
        let found =
            snapshot.read_each(errors, |&(id, window)| snapshot.removal_before(id, window))?;
        // The error trace has a place of its own in the lists.
        let moves =
            errors.iter().zip(&found).filter_map(|(it, old)| Some((it.0, old.as_ref()?.failed)));
        self.moving.extend(moves);
        let mut removals = Vec::from_iter(found.into_iter().flatten());
        removals.sort_unstable();
        removals.dedup();
        if removals.is_empty() {
            return Ok(());
        }
        let chunk = self.without_calls_of(snapshot, &removals)?;
        self.append(chunk, removals, 0)
    }

    /// A chunk that takes back the calls of the `removed` traces, as the error traces count them now.
    fn without_calls_of(&self, snapshot: Arc<Snapshot>, removed: &[Removal]) -> Result<Chunk> {
        let common = &self.index.common;
        let mut builder = ChunkBuilder::new(common);
        for some in removed.chunks(PREFETCHED_MAX) {
            let traces = snapshot.read_each(some, |it| Ok((it.row, snapshot.row(it.row)?)))?;
            snapshot
                .prefetch_traces(traces.iter().map(|(number, row)| (row.id, row.rows(*number))))?;
            for (number, row) in traces {
                let (reader, bytes_max) =
                    (Reader::new(snapshot.clone()), common.limits.trace_bytes);
                match reader.load_as_listed(common.format, row.id, row.rows(number), bytes_max) {
                    Ok(Some(loaded)) => take_back_calls(&loaded, common.format, &row, &mut builder),
                    Ok(None) => {}
                    Err(error) if snapshot.backend.seems_down() => return Err(error),
                    // A part that is missing or damaged must not stop the indexing of newer ones.
                    Err(error) => warn!("the calls of trace {} count twice: {error:#}", row.id),
                }
            }
        }
        Ok(builder.take())
    }
}
