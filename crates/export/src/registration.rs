//! An exporter's checkpoint in the store, which keeps retention behind it.

use std::time::{Duration, Instant};

use etg_store::{CheckpointLog, ExporterName, Share, Store, StoreError};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// How often the checkpoint is saved. After a crash, about this much of an export to OTLP is repeated.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// In a bucket, a checkpoint that only lets retention go on is saved this seldom, as each write costs money.
const LAZY_SAVE_INTERVAL: Duration = Duration::from_secs(10);
/// How often an exporter that has caught up looks whether an operator had let retention pass it.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

/// The checkpoint is a `T`, which must have the fields that a [`Pin`](etg_store::Pin) is read from.
pub struct Registration<T> {
    store: Store,
    pub name: ExporterName,
    pub log: CheckpointLog,
    /// The checkpoint that this process has last read or saved. An exporter without one is not registered.
    pub saved: Option<T>,
    /// Another process has saved a checkpoint after that one.
    pub is_contested: bool,
    saved_at: Instant,
    renewed_at: Option<Instant>,
}

impl<T: Clone + PartialEq + Serialize + DeserializeOwned> Registration<T> {
    /// Reads the checkpoint of one `share` of the exporter `name`.
    pub async fn open(
        store: &Store,
        name: &ExporterName,
        share: Share,
    ) -> Result<Self, StoreError> {
        let (log, saved) = CheckpointLog::open(store, name.share_folder(share)).await?;
        let (store, name) = (store.clone(), name.clone());
        Ok(Self {
            store,
            name,
            log,
            saved,
            is_contested: false,
            saved_at: Instant::now(),
            renewed_at: None,
        })
    }

    /// Makes retention wait for an exporter that starts at `checkpoint`.
    pub async fn register(&mut self, checkpoint: &T) -> Result<(), StoreError> {
        // If another process has saved meanwhile, the exporter is registered all the same.
        self.try_save(checkpoint).await?;
        self.store.note_started(&self.name).await
    }

    /// Whether to save now. `would_repeat` says that spans would be sent again after a crash.
    pub fn is_due(&self, would_repeat: bool) -> bool {
        let is_lazy = self.store.is_billed() && !would_repeat;
        self.saved_at.elapsed() > if is_lazy { LAZY_SAVE_INTERVAL } else { SAVE_INTERVAL }
    }

    /// Saves `checkpoint` if it is new. Returns `false` instead if another process has saved since the last call, so that
    /// the caller can decide whether to supersede that by calling again.
    pub async fn try_save(&mut self, checkpoint: &T) -> Result<bool, StoreError> {
        if self.saved.as_ref() == Some(checkpoint) {
            return Ok(true);
        }
        self.postpone();
        self.is_contested = !self.log.try_save(checkpoint).await?;
        if !self.is_contested {
            self.saved = Some(checkpoint.clone());
        }
        Ok(!self.is_contested)
    }

    /// The next save is [due](Self::is_due) one interval from now.
    pub fn postpone(&mut self) {
        self.saved_at = Instant::now();
    }

    /// The exporter has sent all that the store had, so retention waits for it again.
    pub async fn note_caught_up(&mut self) -> Result<(), StoreError> {
        if self.renewed_at.is_none_or(|at| at.elapsed() > RENEWAL_INTERVAL) {
            self.renewed_at = Some(Instant::now());
            self.store.note_caught_up(&self.name).await?;
        }
        Ok(())
    }
}
