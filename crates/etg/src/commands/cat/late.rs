//! Finds the late records of the traces that `etg cat` draws.
//!
//! A late record comes after its trace in the output. So that no trace is called complete which has one, a second
//! reader goes through the late records first, and then keeps up with new ones.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_core::Doubts;
use etg_span::TraceId;
use etg_status::words::several;
use etg_store::{Checkpoint, Manifest, NextTrace, Sections, Store, StoreError, TracePiece, Traces};
use tracing::warn;

use crate::abridging::abridger;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// About so many of the traces that were drawn are remembered, in case a late record follows.
const DRAWN_MAX: usize = 500_000;

/// What the late records say about the traces. Clones share it.
#[derive(Clone, Default)]
pub struct LateSpans(Arc<Mutex<Drawing>>);

#[derive(Default)]
struct Drawing {
    /// The doubts about the traces that are yet to be drawn, and the numbers of their late spans.
    undrawn: BTreeMap<TraceId, (Doubts, u64)>,
    /// The newer and the older half of those that were drawn.
    drawn: [BTreeSet<TraceId>; 2],
}

impl LateSpans {
    /// Keeps a late record in mind for when its trace is drawn, or logs it if that was drawn already.
    fn report(&self, record: &TracePiece) {
        let (mut drawing, id, spans) =
            (self.0.lock().unwrap(), record.id, record.items().count() as u64);
        if drawing.drawn.iter().any(|ids| ids.contains(&id)) {
            let spans = several(spans, "late span");
            warn!("trace {id} has got {spans} since it was drawn; `etg show {id}` has all of it");
        } else {
            let known = drawing.undrawn.entry(id).or_default();
            *known = (known.0.and(record.doubts), known.1 + spans);
        }
    }

    /// The doubts and the late spans that were reported of a trace, which is now drawn.
    pub fn take(&self, id: TraceId) -> (Doubts, u64) {
        let mut drawing = self.0.lock().unwrap();
        if drawing.drawn[0].len() >= DRAWN_MAX / 2 {
            drawing.drawn = [BTreeSet::new(), std::mem::take(&mut drawing.drawn[0])];
        }
        drawing.drawn[0].insert(id);
        drawing.undrawn.remove(&id).unwrap_or_default()
    }
}

pub struct LateRecords {
    records: Traces,
    found: LateSpans,
}

impl LateRecords {
    pub fn new(
        store: Store,
        sections: Sections,
        manifest: &Manifest,
        from: Checkpoint,
        found: LateSpans,
    ) -> Self {
        let records = Traces::new(store, manifest.input, from)
            .with_sections(sections)
            .with_abridger(abridger(manifest.input, &<_>::default()));
        Self { records, found }
    }

    /// Runs `printing`, and reads the late records before it, beside it and after it.
    pub async fn around<T>(mut self, printing: impl Future<Output = T>) -> T {
        self.catch_up().await;
        let printed = tokio::select! {
            printed = printing => printed,
            never = self.follow() => match never {},
        };
        self.catch_up().await;
        printed
    }

    async fn follow(&mut self) -> Infallible {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.catch_up().await;
        }
    }

    /// What stops this reader also stops that of the traces, which reports it.
    async fn catch_up(&mut self) {
        loop {
            match self.records.next().await {
                Ok(NextTrace::Trace(record)) => self.found.report(&record),
                Err(StoreError::Expired { low_watermark, .. }) => {
                    self.records.output().skip_to(low_watermark);
                }
                _ => return,
            }
        }
    }
}
