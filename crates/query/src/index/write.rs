//! Appends segments to the index, in the order of the output.
//!
//! A held trace has a row like any other, made from its newest snapshot in the store. The segment that adds a newer
//! snapshot, or the released trace, also removes that row. So at no moment is a trace listed or counted twice.

use std::sync::Arc;

use anyhow::Result;
use etg_core::WindowId;
use etg_span::TraceId;

use super::arriving::{Arriving, SNAPSHOT_BYTES};
use super::build::chunk::Chunk;
use super::moves::Move;
use super::state::Index;
use super::storage::chain::{Boundary, Link};
use super::storage::extent::Extent;
use super::storage::rows::{Brief, Kind, Progress, Removal, Source};
use super::storage::segment::{Backend, Body, Head, Segment, Tab};
use super::terms::Fact;

/// The only one that adds or removes rows.
pub struct Writer<'a> {
    pub(super) index: &'a Index,
    backend: Arc<Backend>,
    /// It becomes that of the next segment.
    pub progress: Progress,
    end: Boundary,
    arriving: Arriving,
    /// The traces that the next segment moves.
    pub(super) moving: Vec<Move>,
}

impl<'a> Writer<'a> {
    pub fn new(index: &'a Index) -> Result<Self> {
        let (snapshot, arriving) = (index.snapshot(), Arriving::default());
        let (backend, progress, end) = (snapshot.backend.clone(), snapshot.progress, snapshot.end);
        let mut writer = Self { index, backend, progress, end, arriving, moving: Vec::new() };
        for row in snapshot.rows_from(progress.arriving_from, Fact::Kind(Kind::Arriving)) {
            let row = row?;
            if let Some(brief) = snapshot.brief_if_listed(row)? {
                writer.arriving.insert(snapshot.row(row)?.id, brief.removal(row), brief.window);
            }
        }
        Ok(writer)
    }

    /// Notes that the next segment lists the trace `id` by a `new` row, instead of the `old` one.
    pub(super) fn note_replacement(&mut self, id: TraceId, old: Removal, new: &Brief) {
        let replaced_at =
            (!matches!(new.kind, Kind::Merged(_))).then_some(self.progress.checkpoint);
        self.moving.extend((old.failed != new.failed).then_some(Move {
            id,
            failed: old.failed,
            replaced_at,
        }));
    }

    pub fn has_snapshots(&self) -> bool {
        self.arriving.len() > 0
    }

    /// Adds the rows that were made from `source` with this much `effort`. Returns whether they have a trace that the
    /// index did not have as a snapshot.
    pub fn add(&mut self, mut chunk: Chunk, source: &Source, effort: u64) -> Result<bool> {
        chunk.head.tables[Tab::Sources as usize] = chunk.writer.table_of([((0, 0), source)])?;
        let snapshots_max = self.index.common.limits.cache_bytes / SNAPSHOT_BYTES;
        let (mut removals, mut traces) = (Vec::new(), 0);
        for (row, &(id, brief)) in (self.progress.rows..).zip(&chunk.briefs) {
            if brief.kind == Kind::Late {
                continue;
            }
            traces += 1;
            if let Some(old) = self.arriving.take(id) {
                self.note_replacement(id, old, &brief);
                removals.push(old);
            }
            // Beyond the limit a held trace is listed only once it is released, as one without a snapshot is.
            if brief.kind == Kind::Arriving && self.arriving.len() >= snapshots_max {
                removals.push(brief.removal(row));
            } else if brief.kind == Kind::Arriving {
                self.arriving.insert(id, brief.removal(row), brief.window);
            }
        }
        let has_news = traces > removals.len();
        self.append(chunk, removals, effort).map(|()| has_news)
    }

    /// Records the progress without any row, and whether the window of its checkpoint `has_sampled` traces.
    pub fn add_window(&mut self, has_sampled: bool, effort: u64) -> Result<()> {
        let (mut chunk, window) = (Chunk::default(), self.progress.checkpoint.window);
        chunk.head.sampled_windows = Extent::of_times(has_sampled.then_some(window.0 as i64));
        self.append(chunk, Vec::new(), effort)
    }

    /// Removes the snapshots of all windows before `below`.
    pub fn drop_snapshots(&mut self, below: WindowId) -> Result<()> {
        let removals = self.arriving.take_below(below);
        self.remove(removals)
    }

    pub(super) fn remove(&mut self, removals: Vec<Removal>) -> Result<()> {
        if removals.is_empty() { Ok(()) } else { self.append(Chunk::default(), removals, 0) }
    }

    /// Each of the `removals` must be of a row that is listed or has expired.
    pub(super) fn append(
        &mut self,
        mut chunk: Chunk,
        mut removals: Vec<Removal>,
        effort: u64,
    ) -> Result<()> {
        let (first_row, first_window) = (self.progress.rows, self.progress.checkpoint.window);
        self.progress.rows += chunk.briefs.len() as u64;
        self.progress.arriving_from = self.arriving.first_row().unwrap_or(self.progress.rows);
        let to = Boundary {
            window: first_window.next(),
            effort: self.end.effort + effort + 1,
            token: fastrand::u64(..),
        };
        let link = Link {
            from: std::mem::replace(&mut self.end, to),
            to,
            is_finished: false,
            family: self.index.family,
        };
        removals.sort_unstable();
        chunk.head.write_removals(&removals, &mut chunk.writer)?;
        let head = Head { link, first_row, first_window, progress: self.progress, ..chunk.head };
        let bytes: Arc<[u8]> = head.write(chunk.writer)?.into();
        let segment =
            Segment::new(&self.backend, head, Body::Memory(bytes.clone()), bytes.len() as u64);
        self.index.update(|snapshot| {
            // Under the same lock, so that every reader from after the time of a move has that move.
            for made in self.moving.drain(..) {
                self.index.moves.lock().unwrap().add(made);
            }
            for (id, tally) in chunk.groups {
                snapshot.groups.entry(id).and_modify(|it| it.add(&tally)).or_insert(tally);
            }
            for removal in &removals {
                if removal.row >= snapshot.first_row {
                    removal.groups().for_each(|it| snapshot.uncount(it));
                }
            }
            (snapshot.progress, snapshot.end) = (self.progress, self.end);
            snapshot.segments.push(segment.into());
        });
        Ok(())
    }
}
