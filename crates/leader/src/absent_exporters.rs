//! Forgets the exporters that hold retention back without running, if an operator has asked for that.
//!
//! A running exporter replaces its report every few seconds, also while its backend is down. So an exporter counts as absent for
//! as long as its report has stayed the same, or missing. No wall clock has a say, and a new leader begins to count anew.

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
            if absent_for > patience.max(2 * store.reader_report_interval()) {
                store.retire(&exporter).await?;
                store.forget_reader(&name).await?;
                warn!(
                    "the exporter {name} has not run for longer than --forget-exporters-after, so retention \
                     deletes what it has not sent"
                );
            } else {
                self.0.lock().unwrap().insert(name, Sighting { nonce, at, absent_for });
            }
        }
        Ok(())
    }
}
