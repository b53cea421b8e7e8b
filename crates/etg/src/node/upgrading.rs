//! Raises a store that an older release has written to the [`Version`] of this one, without an interruption of the intake.
//!
//! A node of an older release exits within seconds once the version rises, and a receiver does so without draining. A page of
//! version 14 or earlier does not exit, and denies every later trace. So the version must rise only after the last older receiver
//! has handed over to a new one, and the last older page has gone. Until then:
//!
//! - New receivers take requests, and write segments that the older collectors can read.
//! - New assemblers report ready, so that a rollout goes on, and do nothing.
//! - New collectors get no work, since nodes of different versions refuse each other's calls.
//!
//! The older nodes go on with the output for as long as they have a collector and an assembler. After that, traces wait.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use etg_core::Version;
use etg_log::Log;
use etg_status::Monitor;
use etg_store::{Manifest, ReaderKind, ReaderReport, SettingsOrigin, Store, StoreError};
use tracing::{info, warn};

use super::following::live_receivers;
use crate::flags::policies;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Returns once `store` has the newest version. It raises that as soon as no older receiver or page reports.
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
        match raise_unless_needed(store, log).await {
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

/// Raises `store` to the newest version, unless an older page is reporting, or an older receiver to `log`. Returns a clause that
/// names that process.
///
/// One that has died or is paused holds nothing up. Whatever a receiver acknowledges after a pause is still read. Nor does an older
/// exporter, which exits and loses nothing. Its backend would wait just as long if the output did.
pub async fn raise_unless_needed(store: &Store, log: Option<&Log>) -> Result<Option<String>> {
    let manifest = store.manifest().await?.context("the store has lost its manifest")?;
    if manifest.version < Version::NEWEST {
        let older_receiver = async {
            let Some(log) = log else { return Ok(None) };
            let older = live_receivers(log, |it| it.newest_version < Version::NEWEST).await?;
            anyhow::Ok(older.first().map(|it| format!("receiver {}", it.id)))
        };
        let (receiver, page) = tokio::try_join!(older_receiver, live_older_page(store))?;
        if let Some(older) = receiver.or(page) {
            return Ok(Some(format!("{older} is of an older release")));
        }
    }
    store.raise_version(Version::NEWEST).await?;
    Ok(None)
}

/// Names a page of an older release that goes on reporting. That takes no clock of its machine.
async fn live_older_page(store: &Store) -> Result<Option<String>> {
    let older = async || {
        let is_older =
            |it: &ReaderReport| it.kind == ReaderKind::Index && it.newest_version < Version::NEWEST;
        anyhow::Ok(Vec::from_iter(store.reader_reports().await?.into_iter().filter(is_older)))
    };
    let (before, began) = (older().await?, Instant::now());
    let mut now = before.clone();
    while !now.is_empty() && began.elapsed() < 3 * store.reader_report_interval() {
        tokio::time::sleep(RETRY_INTERVAL / 2).await;
        now = older().await?;
        if let Some(live) = now.iter().find(|it| !before.contains(it)) {
            return Ok(Some(format!("the page {}", live.name)));
        }
    }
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
