//! The location of indexes: `ROOT/STORE_ID-N`. Each process locks a folder for its own use.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};

/// An index that no process holds, and that has not changed for this long, is deleted.
const UNUSED_TIME_MAX: Duration = Duration::from_secs(7 * 86_400);
const LOCK: &str = "etg-index.lock";

/// Creates `folder` with access for this user only, because an index holds copies of spans.
pub fn create_folder(folder: &Path) -> Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.with_context(|| format!("cannot make {}; give another --index", folder.display()))
}

/// Locks the first of the store's index folders that no other process holds. Returns the folder and
/// the lock file, which must stay open.
pub fn lock_first_free(root: &Path, store_id: u64) -> Result<(PathBuf, File)> {
    for number in 0.. {
        let folder = root.join(format!("{store_id:016x}-{number}"));
        create_folder(&folder)?;
        let lock = File::create(folder.join(LOCK))?;
        match lock.try_lock() {
            Ok(()) => {
                delete_unused(root);
                return Ok((folder, lock));
            }
            Err(TryLockError::WouldBlock) => {}
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
    }
    unreachable!("there are more numbers than processes")
}

/// Deletes indexes that have long been unused. Nothing else cleans up after a store that is gone.
fn delete_unused(root: &Path) {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    for folder in entries(root).map(|entry| entry.path()) {
        let Ok(lock) = File::open(folder.join(LOCK)) else { continue };
        let changed =
            entries(&folder).filter_map(|file| file.metadata().ok()?.modified().ok()).max();
        let is_old = changed.is_some_and(|changed| changed + UNUSED_TIME_MAX < SystemTime::now());
        if is_old && lock.try_lock().is_ok() {
            // If this fails, the next start tries again.
            _ = fs::remove_dir_all(&folder);
        }
    }
}
