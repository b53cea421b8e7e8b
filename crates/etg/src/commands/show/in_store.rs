//! Finding one trace without an index: newest window first, and in each only the part that would
//! hold it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use etg_core::{Doubts, WindowId};
use etg_span::{Format, Shard, TraceId};
use etg_store::{
    Checkpoint, Manifest, NextTrace, Sections, Store, StoreError, StoredPlan, TracePiece, Traces,
};
use etg_trace::Completeness;
use futures::{FutureExt, StreamExt, stream};

use super::display::HELD_BYTES_MAX;
use crate::abridging::abridger;

/// So many plans of a bucket are fetched at once, and so many windows searched.
const WINDOWS_AT_ONCE: usize = 48;

pub struct Stored {
    /// Its spans, as framed items.
    pub framed: Vec<u8>,
    /// Those of its late records, likewise.
    pub late: Vec<u8>,
    pub spans_left_out: u64,
    pub plan: Arc<StoredPlan>,
    pub checkpoint: Checkpoint,
    /// Whether this is only the newest snapshot of a held trace.
    pub is_arriving: bool,
    pub doubts: Doubts,
    pub is_open_ended: Option<bool>,
    /// As [`etg_core::TraceNotes::missing`].
    pub missing: Vec<u64>,
}

impl Stored {
    pub fn completeness(&self, format: Format) -> Completeness {
        let hold = self.plan.settings.reach_and_hold().map(|(_, hold)| hold);
        let marks = Completeness {
            is_arriving: self.is_arriving,
            doubts: self.doubts,
            is_end_inferred: hold.is_some(),
            late_spans: format.items(&self.late).count() as u64,
            is_open_ended: self.is_open_ended,
            missing: self.missing.clone(),
            ..Completeness::default()
        };
        let items = format.items(&self.framed).chain(format.items(&self.late));
        marks.with_open_ends(format, items, hold.map_or(&[], |hold| &hold.silent_peers))
    }
}

#[derive(Default)]
struct Search {
    framed: Vec<u8>,
    late: Vec<u8>,
    spans_left_out: u64,
    found: Option<TracePiece>,
}

/// The trace with one of `ids`, or else its newest snapshot, if it is in window `oldest` or a later one.
pub async fn find(
    store: &Store,
    manifest: &Manifest,
    ids: &BTreeSet<TraceId>,
    oldest: u64,
) -> Result<Option<Stored>, StoreError> {
    let Some(latest) = store.latest_plan().await? else { return Ok(None) };
    let windows = oldest.max(store.low_watermark().await?.window.0)..latest.window.0 + 1;
    let bar = super::display::progress_bar("Looking in the store", windows.clone().count() as u64);
    let mut search = Search::default();
    let (at_once, mut empty_parts) =
        (if store.is_billed() { WINDOWS_AT_ONCE } else { 1 }, BTreeSet::new());
    // Going backwards, each plan comes before the parts that it records as empty, and the windows that it calls quiet.
    let quiet = Mutex::new(0..0);
    let search_window = |(window, plan): (WindowId, Result<StoredPlan, StoreError>)| {
        let shards = plan.map(|plan| {
            if store.is_billed() {
                *quiet.lock().unwrap() = plan.quiet().start.0..plan.quiet().end.0;
            }
            empty_parts.retain(|&(other, _)| other <= window);
            empty_parts.extend(plan.empty_parts().filter(|_| store.is_billed()));
            let holds_trace = |shard: &Shard| {
                let is_its =
                    |id: &TraceId| plan.shard_of_trace(*id, manifest.secret()) == Some(*shard);
                (plan.is_stand_in() || ids.iter().any(is_its))
                    && !empty_parts.contains(&(window, shard.index()))
            };
            plan.shards().filter(holds_trace).collect()
        });
        async move {
            let mut search = Search::default();
            let read = async { search.read_parts(store, manifest, ids, window, shards?).await };
            (window, read.await.map(|()| search))
        }
    };
    let before = |&window: &u64| {
        let quiet = quiet.lock().unwrap();
        window
            .checked_sub(1)
            .filter(|it| !quiet.contains(it))
            .or(quiet.start.min(window).checked_sub(1))
    };
    let backwards = std::iter::successors(Some(latest.window.0), before);
    let mut searches = stream::iter(backwards.take_while(|it| windows.contains(it)).map(WindowId))
        .map(|window| store.existing_plan(window).map(move |plan| (window, plan)))
        .buffered(at_once)
        .map(search_window)
        .buffered(at_once);
    while let Some((window, earlier)) = searches.next().await {
        match earlier {
            Err(_) if window < store.low_watermark().await?.window => break,
            earlier => search.add(earlier?, manifest.input),
        }
        let is_open_ended = search.found.as_ref().and_then(TracePiece::is_open_ended);
        if let Some(TracePiece { plan, start: checkpoint, is_arriving, doubts, notes, .. }) =
            search.found
        {
            let Search { framed, late, spans_left_out, .. } = search;
            return Ok(Some(Stored {
                framed,
                late,
                spans_left_out,
                plan,
                checkpoint,
                is_arriving,
                doubts,
                is_open_ended,
                missing: notes.map(|it| it.missing.clone()).unwrap_or_default(),
            }));
        }
        bar.set_position(windows.end - window.0);
    }
    Ok(None)
}

impl Search {
    /// Adds what an `earlier` window has of a trace that was not found so far.
    fn add(&mut self, earlier: Self, format: Format) {
        if self.late.len() < HELD_BYTES_MAX {
            self.late.extend(earlier.late);
        } else {
            self.spans_left_out += format.items(&earlier.late).count() as u64;
        }
        self.spans_left_out += earlier.spans_left_out;
        (self.framed, self.found) = (earlier.framed, earlier.found);
    }

    async fn read_parts(
        &mut self,
        store: &Store,
        manifest: &Manifest,
        ids: &BTreeSet<TraceId>,
        window: WindowId,
        shards: Vec<Shard>,
    ) -> Result<(), StoreError> {
        for shard in shards {
            let from = Checkpoint { window, shard: shard.index(), spans: 0 };
            let traces = Traces::of_part(store.clone(), manifest.input, from);
            let mut traces = traces
                .with_sections(Sections::Everything)
                .with_abridger(abridger(manifest.input, &<_>::default()));
            while let NextTrace::Trace(piece) = traces.next().await? {
                let is_whole = !piece.notes.as_ref().is_some_and(|it| it.has_only_new_spans);
                if ids.contains(&piece.id) && is_whole && self.take(piece) {
                    return Ok(());
                }
            }
            // A part that a later plan knew to be finished is not late, but lost.
            if !store.has_part(window, shard).await? {
                traces.output().check_not_lost().await?;
            }
        }
        Ok(())
    }

    /// Returns whether that was the end of the trace.
    fn take(&mut self, piece: TracePiece) -> bool {
        let is_end = piece.is_last && !piece.is_late;
        let held = if piece.is_late { &mut self.late } else { &mut self.framed };
        if held.len() < HELD_BYTES_MAX {
            piece.restore(held);
        } else {
            self.spans_left_out += piece.items().count() as u64;
        }
        if !piece.is_late {
            self.found.get_or_insert(piece);
        }
        is_end
    }
}
