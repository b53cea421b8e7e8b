//! The saved state of the [table of traces](etg_core::table): sorted files, and checkpoints that list them.
//!
//! All of it can be worked out again from the records in the parts and from the streams, as far as the streams still
//! reach. It is saved so that another assembler can take a shard over without doing that, and so that a small log can be trimmed.
//! Each shard has a folder:
//!
//! | Object | Holds |
//! |---|---|
//! | `tables/W-S/N.checkpoint` | Checkpoint N of shard S, in the sharding that began with window W |
//! | `tables/W-S/N-HASH.sorted` | A sorted file that was written for checkpoint N |
//!
//! # Invariants
//!
//! 1. Checkpoint N+1 lists only files that N lists, and files that were written for N+1. Checkpoints are
//!    created only if absent, so two assemblers that work on one shard still make a single chain.
//! 2. So a file that was written for N or earlier, and that N does not list, is never listed again. Anyone may
//!    delete it.
//! 3. Deleting a checkpoint frees its number, and an assembler that has slept may create it anew. A checkpoint
//!    therefore counts only if a listing that is made afterwards shows none with a higher number.

use std::ops::Range;

use bytes::Bytes;
use etg_core::table::{FileIndex, IndexKind, Look, Sharding, page_records};
use etg_core::{LogicalTime, TraceKey, WindowId};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::envelope::Envelope;
use crate::{Store, StoreError};

pub(crate) const TABLES: &str = "tables";

/// The files that hold one shard's indexes, up to some window.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableCheckpoint {
    /// Its place in the chain, from 1.
    pub number: u64,
    /// The files have what the windows before this one have added.
    pub below: WindowId,
    /// That includes the postings of all that entered before this time.
    pub saved_until: LogicalTime,
    /// The postings of earlier plans than this may have been deleted.
    pub postings_from: WindowId,
    /// The same for records and late spans.
    pub records_from: WindowId,
    /// The same for saved rows.
    pub rows_from: WindowId,
    /// The saved rows have all that any row needs of the blocks that entered before this time.
    pub pulls_from: LogicalTime,
    /// Some block that entered before this time was dropped while its postings were lost, as this window has found.
    pub unknown_before: (LogicalTime, WindowId),
    /// The healthy traces of those windows whose answers are in no part yet.
    pub looks: Vec<Look>,
    /// The files.
    pub files: Vec<SortedFile>,
}

/// Describes a sorted file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortedFile {
    /// The index that it is part of.
    pub kind: IndexKind,
    /// The checkpoint that it was written for.
    pub written_for: u64,
    /// A hash of its [`FileIndex`](etg_core::table::FileIndex), which has a checksum for each page.
    pub checksum: u64,
    /// Where that index lies. It ends the file.
    pub index: Range<u32>,
    /// All its values come from these windows.
    pub windows: Range<WindowId>,
    /// All its keys lie in this range.
    pub keys: KeyRange,
    /// How often its values have been merged since they were first saved.
    pub level: u8,
}

/// The keys that begin with the same so many bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    first: u64,
    bits: u32,
}

impl KeyRange {
    /// Its lowest and its highest key.
    pub fn ends(self) -> (TraceKey, TraceKey) {
        (TraceKey(self.first), TraceKey(self.first | u64::MAX.unbounded_shr(self.bits)))
    }

    /// Divides it into a power of two of equal ranges, which is at least `count` if there are enough keys.
    pub fn split(self, count: u64) -> impl Iterator<Item = Self> {
        let bits = (self.bits + count.next_power_of_two().ilog2()).min(32).max(self.bits);
        (0..1u64 << (bits - self.bits))
            .map(move |n| Self { first: self.first | n.unbounded_shl(64 - bits), bits })
    }
}

/// The folder of one shard.
#[derive(Clone, Debug)]
pub struct TableFolder {
    store: Store,
    path: String,
}

impl Store {
    /// The folder of shard number `shard` of `sharding`.
    pub fn table(&self, sharding: Sharding, shard: u32) -> TableFolder {
        TableFolder {
            store: self.clone(),
            path: format!("{TABLES}/{:010}-{shard}", sharding.since.0),
        }
    }

    /// Deletes the folders of all shardings that began before `window`.
    pub async fn delete_tables_before(&self, window: WindowId) -> Result<(), StoreError> {
        let folders = self.objects.list_with_delimiter(Some(&TABLES.into())).await?.common_prefixes;
        for folder in
            folders.iter().filter(|it| number_of(it).is_some_and(|since| since < window.0))
        {
            self.delete_table(folder).await?;
        }
        Ok(())
    }

    /// Deletes the folders that have anything of `window` or a later one.
    pub async fn delete_tables_beyond(&self, window: WindowId) -> Result<(), StoreError> {
        let folders = self.objects.list_with_delimiter(Some(&TABLES.into())).await?.common_prefixes;
        for folder in &folders {
            let table = TableFolder { store: self.clone(), path: folder.to_string() };
            if table.newest().await?.below > window {
                self.delete_table(folder).await?;
            }
        }
        Ok(())
    }

    async fn delete_table(&self, folder: &Path) -> Result<(), StoreError> {
        self.delete_all(self.list(Some(folder)).await?).await?;
        if let Some(local) = &self.folder {
            local.remove(folder).await?;
        }
        Ok(())
    }
}

/// The number that a name begins with.
fn number_of(name: &Path) -> Option<u64> {
    name.filename()?.split(['-', '.']).next()?.parse().ok()
}

fn newest_checkpoint(names: &[Path]) -> u64 {
    let checkpoints = names.iter().filter(|name| name.extension() == Some("checkpoint"));
    checkpoints.filter_map(number_of).max().unwrap_or(0)
}

impl TableFolder {
    fn checkpoint_name(&self, number: u64) -> Path {
        format!("{}/{number:010}.checkpoint", self.path).into()
    }

    fn file_name(&self, file: &SortedFile) -> Path {
        format!("{}/{:010}-{:016x}.sorted", self.path, file.written_for, file.checksum).into()
    }

    async fn list(&self) -> Result<Vec<Path>, StoreError> {
        self.store.list(Some(&self.path.as_str().into())).await
    }

    /// The newest checkpoint. If there is none, or it is damaged, the result has no files and covers nothing,
    /// but has the number that the next must follow.
    pub async fn newest(&self) -> Result<TableCheckpoint, StoreError> {
        loop {
            let number = newest_checkpoint(&self.list().await?);
            let empty = TableCheckpoint { number, ..TableCheckpoint::default() };
            if number == 0 {
                return Ok(empty);
            }
            let decode = |object: Envelope| postcard::from_bytes(&object.content()?).ok();
            match self.store.get_as(&self.checkpoint_name(number), decode).await {
                Ok(Some(checkpoint)) => return Ok(checkpoint),
                Ok(None) => {}
                Err(StoreError::Damaged { .. }) => return Ok(empty),
                Err(error) => return Err(error),
            }
        }
    }

    /// Makes `next` follow `previous`, and deletes what neither needs. Returns false if another checkpoint has
    /// taken its place, or a later one exists.
    ///
    /// The files of `previous` stay until the next time, for the sake of lookups that are under way.
    pub async fn append(
        &self,
        previous: &TableCheckpoint,
        next: &TableCheckpoint,
    ) -> Result<bool, StoreError> {
        let object = Envelope::of_bytes(&postcard::to_stdvec(next).expect("it is plain data"));
        if !self.store.create(&self.checkpoint_name(next.number), &object).await? {
            return Ok(false);
        }
        let mut names = self.list().await?;
        if newest_checkpoint(&names) != next.number {
            return Ok(false);
        }
        let mut kept = std::collections::BTreeSet::from_iter(
            previous.files.iter().map(|it| self.file_name(it)),
        );
        kept.insert(self.checkpoint_name(previous.number));
        names.retain(|name| {
            number_of(name).is_some_and(|it| it <= previous.number) && !kept.contains(name)
        });
        self.store.delete_all(names).await.map(|_| true)
    }

    /// Stores a sorted file.
    pub async fn create(&self, file: &SortedFile, bytes: Bytes) -> Result<(), StoreError> {
        self.store.create_bytes(&self.file_name(file), bytes).await.map(drop)
    }

    /// Reads some bytes of a sorted file. The caller verifies them.
    pub async fn read(&self, file: &SortedFile, bytes: Range<u32>) -> Result<Bytes, StoreError> {
        let name = self.file_name(file);
        let range = u64::from(bytes.start)..bytes.end.into();
        match self.store.read(&name, Some(range.into())).await {
            Ok(bytes) => bytes.ok_or_else(|| self.damaged(file)),
            Err(error) => match self.store.size(&name).await? {
                Some(size) if size < file.index.end.into() => Err(self.damaged(file)),
                _ => Err(error),
            },
        }
    }

    /// Verifies all of a sorted file, and shows each key with its value to `take`.
    pub(crate) async fn scan(
        &self,
        file: &SortedFile,
        mut take: impl FnMut(TraceKey, &[u8]),
    ) -> Result<(), StoreError> {
        let bytes = self.read(file, 0..file.index.end).await?;
        let index =
            bytes.get(file.index.start as usize..).filter(|it| xxh3_64(it) == file.checksum);
        let index = index.and_then(FileIndex::decode).ok_or_else(|| self.damaged(file))?;
        for page in index.pages_between(TraceKey(0), TraceKey(u64::MAX)) {
            let page = index.page(page, 0, &bytes).ok_or_else(|| self.damaged(file))?;
            page_records(page).for_each(|(key, value)| take(key, value));
        }
        Ok(())
    }

    /// The error for a sorted file that is missing, or fails its checksum.
    pub fn damaged(&self, file: &SortedFile) -> StoreError {
        StoreError::damaged(&self.file_name(file), "missing or damaged")
    }
}
