//! Prevents a run without `--follow` from ending a store that another run is following.
//!
//! A run without `--follow` records the current ends of the streams as final. So one forgotten flag
//! would truncate traces and finish a live store permanently. Only a follower that is still alive
//! may prevent such a run, so a marker object in the store would not work: it would outlive a
//! crash. Instead there are two checks. A follower holds a shared lock on a local store's folder,
//! which the kernel releases when the process dies. And for any store, the collectors in the
//! cluster info are asked whether they follow, or on a bucket show that by their leader's heartbeat.
//! A log of requests is also not ended while a receiver reports.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use etg_core::{ReceiverReport, ReceiverState};
use etg_rpc::grpc::Tls;
use etg_status::Followers;
use etg_store::{Location, Manifest, Store};

use crate::flags::folder::files_of;
use crate::flags::{EndFlags, Source, open_log};

/// How often to try the lock. A run that is merely testing the lock holds it far more briefly than
/// all the attempts take.
const LOCK_ATTEMPTS: u32 = 10;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// `etg up`, or a collector that is started by hand.
pub struct Run<'a> {
    pub store: &'a Store,
    pub location: &'a Location,
    pub manifest: &'a Manifest,
    pub source: Option<&'a Source>,
    pub end: &'a EndFlags,
}

/// What to do if the store's collectors are alive, but do not respond.
#[derive(PartialEq)]
pub enum OnUnresponsive {
    Refuse,
    /// For a single node, which may be needed to replace the unresponsive ones.
    Proceed,
}

impl Run<'_> {
    /// Fails if this run would end a store that another run follows. If this run follows the store
    /// itself, the result is its lock, which must be held for the whole run.
    pub async fn guard(
        &self,
        tls: Option<Tls>,
        on_unresponsive: OnUnresponsive,
    ) -> Result<Option<File>> {
        let folder = match self.location {
            Location::Folder(folder) => Some(folder),
            Location::Bucket { .. } => None,
        };
        if self.end.follows(self.manifest) {
            return Ok(match folder {
                Some(folder) => mark(folder).await,
                None => None,
            });
        }
        let (have_ended, remedy) = match self.source {
            Some(Source::Folder(streams)) if self.manifest.log.is_none() => {
                let streams = files_of(streams, self.store, self.manifest, true)?;
                (streams.have_ended().await?, "give --follow too")
            }
            _ => (false, "leave out --stop-at-end"),
        };
        if have_ended || self.store.has_ended().await? {
            return Ok(None);
        }
        if self.manifest.log.is_some() {
            let log = open_log(self.source, self.location, self.manifest).await?;
            ensure!(
                live_receivers(&log, |_| true).await?.is_empty(),
                "a receiver is running, and this run would end its store; {remedy}, or stop it"
            );
        }
        match followers(self.store, self.location, self.manifest, tls).await? {
            Followers::Found => {
                bail!(
                    "another run follows this store, and this run would end it; \
                     {remedy}, or stop it, with its assemblers"
                )
            }
            Followers::Silent if on_unresponsive == OnUnresponsive::Refuse => bail!(
                "another run's collectors are alive but do not answer, and may follow this store, \
                 and this run would end it; {remedy}, or stop them"
            ),
            Followers::Silent | Followers::NotFound => Ok(None),
        }
    }
}

/// Whether a run follows `store`, even one whose nodes cannot be reached from here.
pub async fn followers(
    store: &Store,
    location: &Location,
    manifest: &Manifest,
    tls: Option<Tls>,
) -> Result<Followers> {
    Ok(match location {
        Location::Folder(folder) if is_marked(folder).await? => Followers::Found,
        _ => Followers::ask(store, manifest, tls).await?,
    })
}

/// Marks a store in a folder as having a live assembler, until the result is dropped. A bucket has the leader's heartbeat instead.
pub async fn mark_assembler(location: &Location) -> Option<File> {
    mark(&assemblers_lock(location)?).await
}

/// Whether an assembler holds the lock of `store`, or writes its heartbeat. That takes no way to its machine.
pub async fn has_assembler(store: &Store, location: &Location) -> Result<bool> {
    match assemblers_lock(location) {
        Some(folder) => Ok(folder.try_exists()? && is_marked(&folder).await?),
        None => Ok(Followers::finds_a_heartbeat(store).await?),
    }
}

/// Followers lock the store's own folder, so assemblers take one within it that is never deleted.
fn assemblers_lock(location: &Location) -> Option<PathBuf> {
    match location {
        Location::Folder(folder) => Some(folder.join(etg_store::SPARES)),
        Location::Bucket { .. } => None,
    }
}

/// Those of the `chosen` receivers that go on reporting. That takes no clock of theirs, and no way to their machines.
pub async fn live_receivers(
    log: &etg_log::Log,
    chosen: impl Fn(&ReceiverReport) -> bool,
) -> Result<Vec<ReceiverReport>> {
    let running = async || {
        let reports = log.reports().await?.into_iter().filter(&chosen);
        anyhow::Ok(Vec::from_iter(reports.filter(|it| it.state != ReceiverState::Stopped)))
    };
    let before = running().await?;
    if before.is_empty() {
        return Ok(before);
    }
    let rest = etg_log::REPORT_INTERVAL_MAX * u32::from(log.is_billed());
    tokio::time::sleep(rest + Duration::from_millis(ReceiverReport::SILENCE_MILLIS_MAX)).await;
    Ok(running().await?.into_iter().filter(|report| !before.contains(report)).collect())
}

/// Takes the shared lock that marks `folder` as in use, until the result is dropped.
/// Returns `None` if the file system has no locks, or if someone holds an exclusive lock. Any
/// reader of the folder could do that, so it must not prevent the run.
async fn mark(folder: &Path) -> Option<File> {
    let folder = File::open(folder).ok()?;
    for _ in 0..LOCK_ATTEMPTS {
        match folder.try_lock_shared() {
            Err(TryLockError::WouldBlock) => tokio::time::sleep(LOCK_RETRY_INTERVAL).await,
            locked => return locked.ok().map(|()| folder),
        }
    }
    None
}

async fn is_marked(folder: &Path) -> Result<bool> {
    for _ in 0..LOCK_ATTEMPTS {
        if !matches!(File::open(folder)?.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(false);
        }
        tokio::time::sleep(LOCK_RETRY_INTERVAL).await;
    }
    Ok(true)
}
