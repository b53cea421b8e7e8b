//! Keeps a run without `--follow` from ending the streams of a store that another run is following.
//!
//! It would record their present ends as final, so one forgotten flag would cut traces short and
//! finish a live store for good. Only the living may stand in its way, so no mark in the store will
//! do: followers hold a lock on a folder store, and on any store they say so when asked.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use etg_cluster::grpc::Credentials;
use etg_status::Followers;
use etg_store::{Location, Manifest, Store};
use etg_source::Folder;

use crate::flags::{EndFlags, Source};

/// Another run that only looks holds the lock for far less than this.
const LOOKS: u32 = 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// `etg up`, or a collector that is started by hand.
pub struct Run<'a> {
    pub store: &'a Store,
    pub location: &'a Location,
    pub manifest: &'a Manifest,
    pub source: &'a Source,
    pub end: &'a EndFlags,
}

/// What to do if the store's collectors are alive, but do not say whether they follow.
#[derive(PartialEq)]
pub enum Doubt {
    Refuse,
    /// For a node, which may be needed in their place.
    GoOn,
}

impl Run<'_> {
    /// Hold the result for the whole run.
    pub async fn guard(&self, credentials: Credentials, doubt: Doubt) -> Result<Option<File>> {
        let folder = match self.location {
            Location::Folder(folder) => Some(folder),
            Location::Bucket { .. } => None,
        };
        if self.end.follows(self.source) {
            return Ok(match folder {
                Some(folder) => mark(folder).await,
                None => None,
            });
        }
        let (have_ended, remedy) = match self.source {
            Source::Folder(streams) => {
                let streams = Folder::new(streams, &self.manifest.streams, true);
                (streams.have_ended()?, "give --follow too")
            }
            Source::Topic(_) => (false, "leave out --stop-at-end"),
        };
        if have_ended || self.store.has_ended().await? {
            return Ok(None);
        }
        let followers = match folder {
            Some(folder) if is_marked(folder).await? => Followers::Found,
            _ => Followers::ask(self.store, &credentials).await?,
        };
        match followers {
            Followers::Found => {
                bail!(
                    "another run follows this store, which this one would end; {remedy}, or stop it"
                )
            }
            Followers::Silent if doubt == Doubt::Refuse => bail!(
                "another run's collectors are alive but do not answer, and may follow this store, \
                 which this one would end; {remedy}, or stop them"
            ),
            Followers::Silent | Followers::NotFound => Ok(None),
        }
    }
}

/// Marks the store in `folder` as followed, for as long as the result lives and this process does.
/// It goes without where the file system has no locks, or someone keeps the lock, as any reader can.
async fn mark(folder: &Path) -> Option<File> {
    let folder = File::open(folder).ok()?;
    for _ in 0..LOOKS {
        match folder.try_lock_shared() {
            Err(TryLockError::WouldBlock) => tokio::time::sleep(LOOK_INTERVAL).await,
            locked => return locked.ok().map(|()| folder),
        }
    }
    None
}

async fn is_marked(folder: &Path) -> Result<bool> {
    for _ in 0..LOOKS {
        if !matches!(File::open(folder)?.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(false);
        }
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
    Ok(true)
}
