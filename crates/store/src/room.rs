//! Tells whether `etg` itself or another program has filled the store's disk.
//!
//! The *room* is the free space plus all that `etg` keeps on that disk. Its own writing and deleting leave
//! the room as it is, and only other programs change it. The store records the most room that it has had.
//! Whatever is missing of that has been taken by others, and no trace is deleted to make up for it.
//!
//! For example, a store has had 300 MB of room, and wants 30 MB free. If `etg` grows to 280 MB, it deletes
//! 10 MB. If it has 100 MB and another program writes 180 MB, the free space is the same, and nothing is deleted.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use futures::future::try_join_all;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::envelope::Envelope;
use crate::names::{EXPORTS, LOW_WATERMARKS, WINDOWS};
use crate::tables::TABLES;
use crate::{Disk, Store, StoreError};

const ROOM: &str = "room";
const OWN_FOLDERS: &str = "own-folders";
/// The unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Room {
    bytes: u64,
    /// The disk's size. What was recorded on another disk does not count.
    total_bytes: u64,
}

impl Store {
    /// Records that `folder` holds data of `etg` alone, such as the log's segments or the page's index. It counts
    /// only if the leader finds it on the store's disk.
    pub async fn add_own_folder(&self, folder: &std::path::Path) -> Result<(), StoreError> {
        let folder = std::path::absolute(folder)?;
        let text = folder.to_string_lossy();
        let name = Path::from(format!("{OWN_FOLDERS}/{:016x}", xxh3_64(text.as_bytes())));
        if self.folder.is_none() || self.is_visible(&name).await? {
            return Ok(());
        }
        self.replace(&name, &Envelope::of_json(&text)).await
    }

    /// How much of [`Disk::shortage_bytes`] `etg` has caused itself, if `set_aside_bytes` more are to stay free. This visits all of its files.
    ///
    /// Call it now and then while there is no shortage too, so that the room is recorded.
    pub async fn own_shortage_bytes(&self, set_aside_bytes: u64) -> Result<u64, StoreError> {
        let Some((disk, own_bytes)) = self.measure_usage().await? else { return Ok(0) };
        let room = Room { bytes: disk.free_bytes + own_bytes, total_bytes: disk.total_bytes };
        let recorded = self.get_if_intact::<Room>(&ROOM.into()).await?;
        let most_bytes = match recorded.filter(|it| it.total_bytes == room.total_bytes) {
            Some(recorded) if recorded.bytes >= room.bytes => recorded.bytes,
            // Nothing shows who has filled this disk.
            None if disk.shortage_bytes() > 0 => return Ok(0),
            _ => {
                self.replace(&ROOM.into(), &Envelope::of_json(&room)).await.map(|()| room.bytes)?
            }
        };
        Ok(disk.less(set_aside_bytes).shortage_bytes().saturating_sub(most_bytes - room.bytes))
    }

    /// The store's disk, and how much `etg` keeps on it. If files come or go meanwhile, the room errs low.
    async fn measure_usage(&self) -> Result<Option<(Disk, u64)>, StoreError> {
        let Some((own, before)) = self.folder.as_ref().zip(self.disk().await?) else {
            return Ok(None);
        };
        let names = self.list(Some(&OWN_FOLDERS.into())).await?;
        let others = try_join_all(names.iter().map(|name| self.get_if_intact(name))).await?;
        let mut folders: Vec<PathBuf> = others.into_iter().flatten().collect();
        // The store's folder may be the top of a disk, where other programs keep files too.
        folders.extend([WINDOWS, TABLES, LOW_WATERMARKS, EXPORTS].map(|it| own.root().join(it)));
        let device = own.root().metadata()?.dev();
        let walk = tokio::task::spawn_blocking(move || bytes_in(folders, device));
        let own_bytes = walk.await.map_err(std::io::Error::from)?;
        let after = self.disk().await?.filter(|after| after.free_bytes < before.free_bytes);
        Ok(Some((after.unwrap_or(before), own_bytes)))
    }
}

/// The space that `folders` take on `device`. One that lies within another counts once.
fn bytes_in(folders: Vec<PathBuf>, device: u64) -> u64 {
    let mut folders = Vec::from_iter(folders.iter().flat_map(|folder| folder.canonicalize()));
    folders.retain(|folder| folder.metadata().is_ok_and(|it| it.dev() == device));
    folders.sort();
    folders.dedup_by(|inner, outer| inner.starts_with(outer));
    let entries = folders.iter().flat_map(|folder| WalkDir::new(folder).same_file_system(true));
    entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.blocks() * BLOCK_BYTES)).sum()
}
