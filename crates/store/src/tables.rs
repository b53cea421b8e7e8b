//! The saved state of the [table of traces](etg_table): sorted files, and checkpoints that list them.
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
use etg_core::{DecodeError, Sharding, WindowId};
use etg_lsm::{FileIndex, page_records};
use etg_span::TraceKey;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::content::Content;
use crate::envelope::Envelope;
use crate::names::number_of;
use crate::{SortedFile, Store, StoreError, TableCheckpoint, v10};

pub(crate) const TABLES: &str = "tables";

/// The header of a checkpoint's object. One of version 10 has none.
#[derive(Serialize, Deserialize)]
enum Encoding {
    Json,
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
            let decode = |object: Envelope| match object.header()? {
                Some(Encoding::Json) => object.json::<TableCheckpoint>(),
                None => v10::table_checkpoint(&object.content()?),
            };
            match self.store.get_as(&self.checkpoint_name(number), decode).await {
                Ok(Some(found)) => return StoreError::unless_known(found.version).map(|()| found),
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
        let mut content = Content::default();
        serde_json::to_writer(&mut content, next).expect("it is plain data");
        let object = Envelope::new(&Encoding::Json, content);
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
        mut take: impl FnMut(TraceKey, &[u8]) -> Result<(), DecodeError>,
    ) -> Result<(), StoreError> {
        let bytes = self.read(file, 0..file.index.end).await?;
        let index =
            bytes.get(file.index.start as usize..).filter(|it| xxh3_64(it) == file.checksum);
        let index = index.and_then(FileIndex::decode).ok_or_else(|| self.damaged(file))?;
        for page in index.pages_between(TraceKey(0), TraceKey(u64::MAX)) {
            let page = index.page(page, 0, &bytes).ok_or_else(|| self.damaged(file))?;
            if page_records(page).try_for_each(|(key, value)| take(key, value)).is_err() {
                self.store.check_version().await?;
                return Err(self.damaged(file));
            }
        }
        Ok(())
    }

    /// The error for a sorted file that is missing, or fails its checksum.
    pub fn damaged(&self, file: &SortedFile) -> StoreError {
        StoreError::damaged(&self.file_name(file), "missing or damaged")
    }
}
