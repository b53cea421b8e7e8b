//! Keeps the checkpoints under one name to one target.
//!
//! Processes with the same name share checkpoints and divide the shares. If they sent to different targets, such as two
//! tenants of one host, each target would lack what the other got. So the store has a hash of the target that the name
//! stands for. A process that starts may replace it, as for a new token. Every process compares it with its own at each
//! heartbeat and before it records any delivery, and stops once it is displaced.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use etg_store::{ExporterName, ExporterTag, Store, StoreError};
use tokio::sync::OnceCell;

use crate::ExportError;
use crate::unavailable::retry_while_unavailable;

/// One process's hold on the name of its export.
pub struct Claim {
    store: Store,
    pub name: ExporterName,
    target: OnceCell<u32>,
    is_displaced: AtomicBool,
}

impl Claim {
    pub fn new(store: &Store, name: ExporterName) -> Self {
        let (target, is_displaced) = Default::default();
        Self { store: store.clone(), name, target, is_displaced }
    }

    /// The target that the name stands for now.
    pub async fn holder(&self) -> Result<Option<u32>, StoreError> {
        self.store.exporter_tag(&self.name, ExporterTag::Target).await
    }

    /// Makes the name stand for `target`. A process does so only once, so two never take it from each other in turn.
    pub async fn take(&self, target: u32) -> Result<(), StoreError> {
        let write = async || {
            if self.holder().await? != Some(target) {
                self.store.set_exporter_tag(&self.name, ExporterTag::Target, target).await?;
            }
            Ok(target)
        };
        self.target.get_or_try_init(write).await.map(drop)
    }

    /// Looks whether a process with another target has taken the name.
    pub async fn refresh(&self) -> Result<(), StoreError> {
        if let Some(&own) = self.target.get() {
            let holder = self.holder().await?;
            self.is_displaced.fetch_or(holder.is_some_and(|it| it != own), Relaxed);
        }
        Ok(())
    }

    /// Fails unless the name still stands for this process's target. It waits for a store that is unavailable.
    pub async fn confirm(&self) -> Result<(), ExportError> {
        retry_while_unavailable(async || self.refresh().await).await?;
        self.check()
    }

    /// Fails if any [look](Self::refresh) has found the name taken.
    pub fn check(&self) -> Result<(), ExportError> {
        match self.target.get().filter(|_| self.is_displaced.load(Relaxed)) {
            None => Ok(()),
            Some(&target) => Err(ExportError::Displaced { name: self.name.clone(), target }),
        }
    }
}
