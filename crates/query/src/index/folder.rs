//! The location of indexes: `ROOT/DIGEST-N`. Each process locks a folder for its own use.
//!
//! The digest is a one-way hash of the store's ID. Paths are logged, and the ID admits callers to nodes that use no TLS.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use etg_store::Disk;
use sha2::{Digest, Sha256};

use super::storage::chain::Link;
use super::storage::segment::{Backend, Body, Damaged, Segment};

/// An index that no process holds, and that has not changed for this long, is deleted.
const UNUSED_TIME_MAX: Duration = Duration::from_secs(7 * 86_400);
const LOCK: &str = "etg-index.lock";

/// Creates `folder` with access for this user only, because an index holds text from spans.
pub fn create_folder(folder: &Path) -> Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.with_context(|| format!("cannot make {}; give another --index", folder.display()))
}

/// The folder of one index. It has a file for each segment, named by its [`Link`].
pub struct Folder {
    path: PathBuf,
    lock: File,
}

impl Folder {
    /// Locks the first of the store's index folders that no other process holds.
    pub(super) fn lock_first_free(root: &Path, store_id: u64) -> Result<Self> {
        let digest = format!("{:x}", Sha256::digest(store_id.to_be_bytes()));
        for number in 0.. {
            let path = root.join(format!("{digest:.16}-{number}"));
            // Version 13 named it by the ID itself. If that index cannot be taken over, it is made again.
            let earlier = root.join(format!("{store_id:016x}-{number}"));
            if File::open(earlier.join(LOCK)).is_ok_and(|lock| lock.try_lock().is_ok()) {
                _ = fs::rename(earlier, &path);
            }
            create_folder(&path)?;
            let lock = File::create(path.join(LOCK))?;
            match lock.try_lock() {
                Ok(()) => {
                    delete_unused(root);
                    return Ok(Self { path, lock });
                }
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
        unreachable!("there are more numbers than processes")
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn is_deleted(&self) -> bool {
        self.lock.metadata().is_ok_and(|it| it.nlink() == 0)
    }

    fn names(&self) -> impl Iterator<Item = String> {
        entries(&self.path).filter_map(|it| it.file_name().into_string().ok())
    }

    pub(super) fn links(&self) -> Vec<Link> {
        self.names().filter_map(|it| Link::of_name(&it)).collect()
    }

    pub(super) fn open(&self, backend: &Arc<Backend>, link: Link) -> Result<Segment> {
        let file = File::open(self.path.join(link.name())).context(Damaged(link))?;
        let bytes = file.metadata()?.len();
        Segment::open(backend, link, Body::File(file.into()), bytes)
    }

    /// The index is only a cache, and must not keep receivers from taking spans.
    pub(super) fn has_room(&self, bytes: u64) -> bool {
        Disk::of(&self.path).is_none_or(|disk| disk.has_room_for_index(bytes))
    }

    /// Has `write` fill the file of a segment with about so many `bytes`. It appears whole or not at all.
    pub(super) fn write<T>(
        &self,
        link: Link,
        bytes: u64,
        write: impl FnOnce(&File) -> Result<T>,
    ) -> Result<(File, T)> {
        ensure!(
            self.has_room(bytes),
            "the disk is nearly full, and the rest is kept for traces; free some space"
        );
        let file = tempfile::NamedTempFile::new_in(&self.path)?;
        let result = write(file.as_file())?;
        file.as_file().sync_data()?;
        Ok((file.persist(self.path.join(link.name()))?, result))
    }

    /// If this fails, the next start tries again.
    pub(super) fn remove(&self, link: Link) {
        _ = fs::remove_file(self.path.join(link.name()));
    }

    /// Deletes all other files, such as those that a crash or another version has left.
    pub(super) fn keep_only(&self, links: &[Link]) {
        for name in self.names().filter(|it| it != LOCK) {
            if Link::of_name(&name).is_none_or(|it| !links.contains(&it)) {
                _ = fs::remove_file(self.path.join(name));
            }
        }
    }
}

fn entries(folder: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}

/// Deletes indexes that have long been unused. Nothing else cleans up after a store that is gone.
fn delete_unused(root: &Path) {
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
