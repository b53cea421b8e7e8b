//! Tells whether `etg` itself or another program has filled the store's disk.
//!
//! The *room* is the free space plus all that `etg` keeps on that disk. Its own writing and deleting leave
//! the room as it is, and only other programs change it. The store records the most room that it has had.
//! Whatever is missing of that has been taken by others, and no trace is deleted to make up for it.
//!
//! For example, a store has had 300 MB of room, and wants 30 MB free. If `etg` grows to 280 MB, it deletes
//! 10 MB. If it has 100 MB and another program writes 180 MB, the free space is the same, and nothing is deleted.
//!
//! The inodes have an account of their own, in which each file counts as its share of the disk.

use std::cmp::min_by_key;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use futures::future::try_join_all;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::Resources;
use crate::envelope::Envelope;
use crate::names::{EXPORTS, LOW_WATERMARKS, WINDOWS};
use crate::tables::TABLES;
use crate::{Disk, Store, StoreError};

const ROOM: &str = "room";
const PEAK: &str = "peak";
const OWN_FOLDERS: &str = "own-folders";
/// The unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Room {
    bytes: u64,
    /// The same by the account of inodes. If it is absent, `bytes` stands for both.
    #[serde(default)]
    inode_bytes: Option<u64>,
    /// The disk's size. What was recorded on another disk does not count.
    total_bytes: u64,
}

/// The largest size that the output has had on a disk of `total_bytes`.
#[derive(Serialize, Deserialize)]
struct Peak {
    bytes: u64,
    total_bytes: u64,
}

impl Store {
    /// The largest size that the output has had on the store's disk, which is `bytes` at least. Retention keeps half of that whatever
    /// the shortage, so it must outlive a leader. It is recorded only once it has grown by a sixteenth.
    pub async fn peak_output_bytes(&self, bytes: u64) -> Result<u64, StoreError> {
        let Some(Disk { total_bytes, .. }) = self.disk().await? else { return Ok(bytes) };
        let recorded = self.get_if_intact::<Peak>(&PEAK.into()).await?;
        let recorded = recorded.filter(|it| it.total_bytes == total_bytes).map_or(0, |it| it.bytes);
        if bytes > recorded + recorded / 16 {
            // A disk that is full must not keep retention from making room.
            _ = self.replace(&PEAK.into(), &Envelope::of_json(&Peak { bytes, total_bytes })).await;
        }
        Ok(bytes.max(recorded))
    }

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
        let Some((disk, own)) = self.measure_usage().await? else { return Ok(0) };
        let Some(taken) = self.lost_room(disk, &own).await? else { return Ok(0) };
        let [of_blocks, of_inodes] = [(0, disk.blocks), (1, disk.inodes)].map(|(at, disk)| {
            disk.less(set_aside_bytes).shortage_bytes().saturating_sub(taken[at])
        });
        // As many files must go as there are inodes lacking, and those are of the average size.
        let files = of_inodes.div_ceil(disk.bytes_per_inode.max(1));
        Ok(of_blocks.max(files * own.bytes.div_ceil(own.files.max(1))))
    }

    /// The store's disk as it would be without what other programs have taken, unless that is unknown. This visits all of its files.
    pub async fn disk_without_others(&self) -> Result<Option<Disk>, StoreError> {
        let Some((mut disk, own)) = self.measure_usage().await? else { return Ok(None) };
        Ok(self.lost_room(disk, &own).await?.map(|[bytes, inode_bytes]| {
            disk.blocks.free_bytes += bytes;
            disk.inodes.free_bytes += inode_bytes;
            disk.scarcer()
        }))
    }

    /// How much of the room on `disk` other programs have taken, in blocks and by the account of inodes. It records the room.
    async fn lost_room(
        &self,
        disk: Resources,
        own: &Usage,
    ) -> Result<Option<[u64; 2]>, StoreError> {
        let own_inode_bytes = own.files * disk.bytes_per_inode;
        let total_bytes = disk.blocks.total_bytes;
        let room = [disk.blocks.free_bytes + own.bytes, disk.inodes.free_bytes + own_inode_bytes];
        let recorded = self.get_if_intact::<Room>(&ROOM.into()).await?;
        let recorded = recorded.filter(|it| it.total_bytes == total_bytes);
        let recorded = match recorded.map(|it| [it.bytes, it.inode_bytes.unwrap_or(it.bytes)]) {
            // Nothing shows who has filled this disk.
            None if disk.scarcer().shortage_bytes() > 0 => return Ok(None),
            recorded => recorded.unwrap_or_default(),
        };
        let most = [0, 1].map(|it| recorded[it].max(room[it]));
        if most != recorded {
            let room = Room { bytes: most[0], inode_bytes: Some(most[1]), total_bytes };
            self.replace(&ROOM.into(), &Envelope::of_json(&room)).await?;
        }
        Ok(Some([0, 1].map(|it| most[it] - room[it])))
    }

    /// The store's disk, and how much `etg` keeps on it. If files come or go meanwhile, the room errs low.
    async fn measure_usage(&self) -> Result<Option<(Resources, Usage)>, StoreError> {
        let Some(own) = &self.folder else { return Ok(None) };
        let names = self.list(Some(&OWN_FOLDERS.into())).await?;
        let others = try_join_all(names.iter().map(|name| self.get_if_intact(name))).await?;
        let mut folders: Vec<PathBuf> = others.into_iter().flatten().collect();
        // The store's folder may be the top of a disk, where other programs keep files too.
        folders.extend([WINDOWS, TABLES, LOW_WATERMARKS, EXPORTS].map(|it| own.root().join(it)));
        let (root, device) = (own.root().to_owned(), own.root().metadata()?.dev());
        let measure = move || {
            let (before, usage) = (Resources::of(&root)?, usage_of(folders, device));
            let after = Resources::of(&root)?;
            Some((min_by_key(before, after, |it| it.scarcer().free_bytes), usage))
        };
        Ok(tokio::task::spawn_blocking(measure).await.map_err(std::io::Error::from)?)
    }
}

#[derive(Default)]
struct Usage {
    bytes: u64,
    files: u64,
}

/// What `folders` take on `device`. One that lies within another counts once.
fn usage_of(folders: Vec<PathBuf>, device: u64) -> Usage {
    let mut folders = Vec::from_iter(folders.iter().flat_map(|folder| folder.canonicalize()));
    folders.retain(|folder| folder.metadata().is_ok_and(|it| it.dev() == device));
    folders.sort();
    folders.dedup_by(|inner, outer| inner.starts_with(outer));
    let entries = folders.iter().flat_map(|folder| WalkDir::new(folder).same_file_system(true));
    let sizes =
        entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.blocks() * BLOCK_BYTES));
    sizes.fold(Usage::default(), |sum, it| Usage { bytes: sum.bytes + it, files: sum.files + 1 })
}
