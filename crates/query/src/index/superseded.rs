//! Takes a sampled trace off the lists once it has failed, and so has become an error trace.
//!
//! Either family may be ahead of the other. So the writer of the sampled traces goes through the error traces that supersede
//! one, but only as far as it has come itself. After a restart it may do some again, which removes nothing twice.
//!
//! The snapshot of a held trace lacks the spans that had left the lookback when it failed. Searches must go on finding those, so
//! such a trace stays listed in both classes until its release.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use etg_core::WindowId;
use etg_diagnosis::Class;
use etg_span::TraceId;
use tracing::warn;

use super::build::chunk::{Chunk, ChunkBuilder};
use super::late::take_back_calls;
use super::load::PREFETCHED_MAX;
use super::moves::Move;
use super::reader::Reader;
use super::search::Summary;
use super::snapshot::Snapshot;
use super::state::Index;
use super::storage::rows::{Kind, Removal};
use super::storage::segment::Segment;
use super::terms::Fact;
use super::write::Writer;

const BATCH_TRACES: usize = 4_096;
/// A request looks up at most so many traces that the sampled family has yet to remove.
const RECOUNTED_MAX: usize = 32;

/// An error trace that may have been output as a sampled one before its `window`.
#[derive(Clone, Copy)]
struct Failed {
    id: TraceId,
    window: WindowId,
    is_held: bool,
}

impl Snapshot {
    /// The segments of error traces that the family of sampled traces may not have gone through yet, newest first.
    fn unreconciled(&self) -> impl Iterator<Item = &Arc<Segment>> {
        let families = self.families();
        let both =
            (families.len() == 2).then(|| (families[0].progress.superseded_below, families[1]));
        both.into_iter().flat_map(|(below, errors)| {
            errors.segments.iter().rev().take_while(move |it| it.head.link.to.window > below)
        })
    }

    /// Whether the `sampled` trace has failed since, and is listed only because its family has yet to learn that. The error
    /// trace must have failed `before` this time: a list that has passed its place would otherwise have neither of the two.
    pub(super) fn is_superseded(&self, sampled: &Summary, before: i64) -> Result<bool> {
        let id = sampled.trace_id;
        for segment in self.unreconciled() {
            for row in self.rows_with(segment, Fact::Id(id))? {
                let whole = self.row(row)?;
                if whole.id == id
                    && match whole.kind {
                        // One with no more spans than the sampled trace lacks some of those.
                        Kind::Arriving => whole.spans > sampled.spans,
                        _ => whole.keeping.supersedes,
                    }
                    && self.brief_if_listed(row)?.is_some_and(|it| it.failed < before)
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The numbers of slow and of other sampled traces, without those that an output error trace has [superseded](Self::is_superseded).
    pub fn sampled_counts(&self) -> Result<[u64; 2]> {
        let (mut counts, mut rows) =
            ([Class::Slow, Class::Sampled].map(|it| self.count_of(it)), Vec::new());
        // The status, which has these counts, must not wait for a bucket.
        let is_local = !self.is_remote();
        for segment in self.unreconciled().filter(|_| is_local) {
            let held = self.rows_with(segment, Fact::Kind(Kind::Arriving))?;
            let all = self.rows_with(segment, Fact::Superseding)?;
            rows.extend(all.into_iter().filter(|it| held.binary_search(it).is_err()));
        }
        for &row in rows.iter().take(RECOUNTED_MAX) {
            let whole = self.row(row)?;
            let window = self.source_of(row, &whole)?.start.window;
            let stale =
                self.families()[0].removal_for(Failed { id: whole.id, window, is_held: false })?;
            if let Some(Removal { group, .. }) = stale {
                let is_slow =
                    self.groups.get(&group).is_some_and(|it| it.group.class == Class::Slow);
                let count = &mut counts[usize::from(!is_slow)];
                *count = count.saturating_sub(1);
            }
        }
        Ok(counts)
    }

    /// What removes the newest trace that `failed` supersedes.
    fn removal_for(&self, failed: Failed) -> Result<Option<Removal>> {
        let Failed { id, window: below, is_held } = failed;
        let earlier = self.segments.iter().rev().filter(|it| it.head.first_window < below);
        // Few held traces were sampled, and those only lately. The rest are found once they are released.
        let unfinished = self.segments.iter().filter(|it| !it.head.link.is_finished).count();
        for segment in earlier.take(if is_held { unfinished + 1 } else { usize::MAX }) {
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
        both: &Index,
        (sampled, writer): (&Index, &Mutex<Writer>),
        reached: WindowId,
    ) -> Result<()> {
        let Some(oldest) = sampled.snapshot().segments.first().map(|it| it.head.first_window)
        else {
            return Ok(());
        };
        let (errors, from) =
            (both.snapshot(), oldest.max(writer.lock().unwrap().progress.superseded_below));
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
            batch.push(Failed { id: whole.id, window, is_held: whole.kind == Kind::Arriving });
            if batch.len() == BATCH_TRACES {
                writer.lock().unwrap().remove_superseded(&std::mem::take(&mut batch), both)?;
            }
        }
        let mut writer = writer.lock().unwrap();
        writer.remove_superseded(&batch, both)?;
        writer.progress.superseded_below = from.max(reached.min(errors.progress.checkpoint.window));
        self.next_row = next_row;
        Ok(())
    }
}

impl Writer<'_> {
    /// `both` is the index of the error traces, whose readers see the sampled ones too.
    fn remove_superseded(&mut self, errors: &[Failed], both: &Index) -> Result<()> {
        let snapshot = self.index.snapshot();
        let mut found = snapshot.read_each(errors, |&it| snapshot.removal_for(it))?;
        let held = Vec::from_iter(
            errors.iter().zip(&mut found).filter(|it| it.0.is_held && it.1.is_some()),
        );
        let common = &self.index.common;
        snapshot.prefetch_traces(held.iter().map(|it| (it.0.id, 0..u64::MAX)))?;
        for (failed, removal) in held {
            let loaded = both.reader().load(common.format, failed.id, common.limits.trace_bytes);
            removal.take_if(|_| !loaded.is_ok_and(|it| it.is_some_and(|it| !it.exceeds_snapshot)));
        }
        // The error trace has a place of its own in the lists.
        let moves = errors.iter().zip(&found).filter_map(|(it, old)| {
            Some(Move { id: it.id, failed: old.as_ref()?.failed, replaced_at: None })
        });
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
