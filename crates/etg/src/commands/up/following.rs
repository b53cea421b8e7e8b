//! Keeps a run without `--follow` from ending the streams of a store that another run is following.
//!
//! It would record their present ends as final, so one forgotten flag would cut traces short and
//! finish a live store for good.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use etg_store::{Location, Manifest};
use etg_streams::Folder;

use super::Args;
use crate::flags::Source;

/// Another run that only looks holds the lock for far less than this.
const LOOKS: u32 = 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// Hold the result for the whole run. A bucket has no locks, and so no such guard.
pub async fn guard(args: &Args, manifest: &Manifest) -> Result<Option<File>> {
    match (&args.init.store.location, &args.init.streams.source) {
        (Location::Folder(store), Source::Folder(_)) if args.end.follow => Ok(mark(store)),
        (Location::Folder(store), Source::Folder(streams)) => {
            check_none(store, &Folder::new(streams, &manifest.streams, true)).await.map(|()| None)
        }
        _ => Ok(None),
    }
}

/// Marks the store in `folder` as followed, for as long as the result lives and this process does.
fn mark(folder: &Path) -> Option<File> {
    // A file system without locks goes without this guard.
    File::open(folder).ok().filter(|folder| folder.lock_shared().is_ok())
}

/// Fails if the store in `folder` is being followed, unless all `streams` have ended anyway.
async fn check_none(folder: &Path, streams: &Folder) -> Result<()> {
    for _ in 0..LOOKS {
        if !matches!(File::open(folder)?.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(());
        }
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
    ensure!(
        streams.have_ended()?,
        "another `etg up` follows this store, which this one would end; give --follow too"
    );
    Ok(())
}
