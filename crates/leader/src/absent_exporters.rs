//! Forgets the exporters that hold retention back without running, if an operator has asked for that.
//!
//! A running exporter replaces its report every few seconds, also while its backend is down. So an exporter counts as absent for
//! as long as its report has stayed the same, or missing. No wall clock has a say, and a new leader begins to count anew.
//!
//! No exporter can report while the store takes no writes. So once the patience is over, the leader makes a write of its own, and the
//! exporter gets two more intervals from then.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use etg_store::{Pin, Store, StoreError};
use tokio::time::Instant;
use tracing::warn;

/// What was seen of one exporter.
#[derive(Clone, Copy)]
struct Sighting {
    /// The nonce of its report, if it had one.
    nonce: Option<u64>,
    at: Instant,
    absent_for: Duration,
    /// What that was when the store was found to take writes.
    writable_after: Option<Duration>,
}

/// The exporters that hold retention back, by name.
#[derive(Default)]
pub struct AbsentExporters(Mutex<BTreeMap<String, Sighting>>);

impl AbsentExporters {
    /// Retires those of the `holders` that have been absent for longer than `patience`. Of the time since the last call, at most
    /// `step_max` counts, as an exporter cannot report either while the store is down.
    pub async fn retire(
        &self,
        store: &Store,
        holders: Vec<Pin>,
        (patience, step_max): (Duration, Duration),
    ) -> Result<(), StoreError> {
        let before = std::mem::take(&mut *self.0.lock().unwrap());
        for Pin { exporter, .. } in holders {
            let (name, at) = (exporter.to_string(), Instant::now());
            let nonce = store.reader_report(&name).await?.map(|it| it.nonce);
            let unchanged = before.get(&name).filter(|it| it.nonce == nonce);
            let absent_for =
                unchanged.map_or(Duration::ZERO, |it| it.absent_for + (at - it.at).min(step_max));
            let mut writable_after = unchanged.and_then(|it| it.writable_after);
            if absent_for > patience && writable_after.is_none() {
                store.check_writable().await?;
                writable_after = Some(absent_for);
            }
            if writable_after.is_some_and(|it| absent_for > it + 2 * store.reader_report_interval())
            {
                store.retire(&exporter).await?;
                store.forget_reader(&name).await?;
                warn!(
                    "the exporter {name} has not run for longer than --forget-exporters-after, so retention \
                     deletes what it has not sent"
                );
            } else {
                self.0
                    .lock()
                    .unwrap()
                    .insert(name, Sighting { nonce, at, absent_for, writable_after });
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use etg_core::WindowId;
    use etg_store::{ExporterName, Location};

    use super::*;

    /// The store takes writes again just as the patience ends, and the exporter's next report is not due yet.
    #[tokio::test(start_paused = true)]
    async fn an_exporter_gets_time_to_report_once_the_store_takes_writes_again() {
        const SECOND: Duration = Duration::from_secs(1);
        let folder = tempfile::tempdir().unwrap();
        let store = Location::Folder(folder.path().into()).open().unwrap().unwrap();
        let settings = etg_core::Settings::new(etg_core::Bounds::lines(0), Vec::new());
        store.initialise(&etg_store::Manifest::new(1, Vec::new(), settings)).await.unwrap();
        let (absent, exporter) = (AbsentExporters::default(), ExporterName::Otlp("a".into()));
        let mut seconds = 0;
        while !fs::exists(folder.path().join("exports")).unwrap() {
            let pin = Pin { exporter: exporter.clone(), window: WindowId(0), shard: 0 };
            absent.retire(&store, vec![pin], (20 * SECOND, SECOND)).await.unwrap();
            tokio::time::advance(SECOND).await;
            seconds += 1;
            assert!(seconds < 30, "it is never forgotten");
        }
        assert!(seconds * SECOND > 21 * SECOND + 2 * store.reader_report_interval(), "{seconds}");
    }
}
