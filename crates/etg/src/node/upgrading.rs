//! Raises a store that an older release has written to the [`Version`] of this one, without an interruption of the intake.
//!
//! A node of an older release exits within seconds once the version rises, and a receiver does so without draining. So the
//! version must rise only after the last older receiver has handed over to a new one. Until then:
//!
//! - New receivers take requests, and write segments that the older collectors can read.
//! - New assemblers report ready, so that a rollout goes on, and do nothing.
//! - New collectors get no work, since nodes of different versions refuse each other's calls.
//!
//! The older nodes go on with the output for as long as they have a collector and an assembler. After that, traces wait.

use std::time::Duration;

use anyhow::{Context, Result};
use etg_core::Version;
use etg_log::Log;
use etg_status::Monitor;
use etg_store::{Manifest, SettingsOrigin, Store, StoreError};
use tracing::{info, warn};

use super::following::live_receivers;
use crate::flags::policies;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Returns once `store` has the newest version. It raises that as soon as no older receiver reports to `log`.
pub async fn await_newest_version(
    store: &Store,
    manifest: &Manifest,
    log: Option<&Log>,
    monitor: &Monitor,
) -> Result<()> {
    if manifest.version == Version::NEWEST {
        return Ok(());
    }
    monitor.set_ready();
    let mut awaited = None;
    loop {
        match raise_unless_receiving(store, log).await {
            Ok(None) => break,
            Ok(older) if older == awaited => {}
            Ok(older) => {
                older.iter().for_each(|it| warn!("{it}; this assembler waits for its successor"));
                awaited = older;
            }
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::Unavailable(_))) => {
                warn!("waiting: {error}");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            Err(error) => return Err(error),
        }
    }
    info!("the store had version {}, and now has version {}", manifest.version, Version::NEWEST);
    // The policies keep their earlier meaning if this fails, so it must not stop the output.
    if let Err(error) = restate_policies(store, manifest).await {
        warn!("{error:#}");
    }
    Ok(())
}

/// Raises `store` to the newest version, unless an older receiver is reporting to `log`. Returns a clause that names that receiver.
///
/// A receiver that has died or is paused holds nothing up. Whatever it acknowledges after a pause is still read.
pub async fn raise_unless_receiving(store: &Store, log: Option<&Log>) -> Result<Option<String>> {
    let manifest = store.manifest().await?.context("the store has lost its manifest")?;
    if let Some(log) = log.filter(|_| manifest.version < Version::NEWEST)
        && let [older, ..] =
            live_receivers(log, |it| it.newest_version < Version::NEWEST).await?[..]
    {
        return Ok(Some(format!("receiver {} is of an older release", older.id)));
    }
    store.raise_version(Version::NEWEST).await?;
    Ok(None)
}

/// Adds a revision of the settings if the newest version reads the store's policies in another way, and returns whether it has.
pub async fn restate_policies(store: &Store, manifest: &Manifest) -> Result<bool> {
    loop {
        let log = store.settings_log(manifest).await?;
        let current = &log[log.len() - 1];
        let restated = policies::for_version(current.clone(), Version::NEWEST)?;
        if restated == *current || store.has_ended().await? {
            return Ok(false);
        }
        if store.request_settings_from(SettingsOrigin::Flags, log.len() as u64, &restated).await? {
            return Ok(true);
        }
    }
}
