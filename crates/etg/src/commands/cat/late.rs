//! Finds the late records of the traces that `etg cat` draws.
//!
//! A late record comes after its trace in the output. So that no trace is called complete which has one, a second
//! reader goes through the late records first, and then keeps up with new ones.

use std::convert::Infallible;
use std::time::Duration;

use etg_store::{Checkpoint, Manifest, NextTrace, Sections, Store, StoreError, Traces};

use super::warnings::Warnings;
use crate::abridging::abridger;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct LateRecords {
    records: Traces,
    warnings: Warnings,
}

impl LateRecords {
    pub fn new(
        store: Store,
        sections: Sections,
        manifest: &Manifest,
        from: Checkpoint,
        warnings: Warnings,
    ) -> Self {
        let records = Traces::new(store, manifest.input, from)
            .with_sections(sections)
            .with_abridger(abridger(manifest.input, &<_>::default()));
        Self { records, warnings }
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
                Ok(NextTrace::Trace(record)) => self.warnings.report_late(&record),
                Err(StoreError::Expired { low_watermark, .. }) => {
                    self.records.output().skip_to(low_watermark);
                }
                _ => return,
            }
        }
    }
}
