//! The sorted files of one shard, and lookups in them.
//!
//! What a window adds becomes a *local* file, in an arena. `saving` merges those into *stored* files, which a
//! checkpoint lists. The stored files answer for the windows before the checkpoint's, and the local ones for the rest.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use bytes::Bytes;
use etg_core::{TableSummary, WindowId};
use etg_lsm::{
    Arena, Extent, FileIndex, SortedFileWriter, SpilledIndex, SpilledIndexes, page_records,
};
use etg_rpc::protocol::CallError;
use etg_span::TraceKey;
use etg_store::{KeyRange, SortedFile, TableCheckpoint, TableFolder};
use etg_stream::LogicalTime;
use etg_table::IndexKind;
use futures::future::{try_join, try_join_all};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64;

use super::page_cache::PageCache;
use super::record_copies::RecordCopies;
use crate::Assembler;
use crate::sorter::SpillError;

/// One read of a lookup has no more pages than fit in this, of which so many in a row may be unwanted.
const READ_BYTES: usize = 256 << 10;
const GAP_PAGES_MAX: usize = 8;
const READS_AT_ONCE_MAX: usize = 64;
/// Copies of stored records take up to the memory for the indexes of files divided by this, on top of that.
const COPIES_DIVISOR: usize = 2;
/// No checkpoint has this number.
const NO_CHECKPOINT: u64 = u64::MAX;

/// A sorted file, wherever it is.
pub struct File {
    pub about: SortedFile,
    pub place: Place,
    /// Its index, if there was memory to keep that.
    pub index: OnceLock<Arc<FileIndex>>,
    /// Its index on disk, if there was not and the file is in the store.
    spilled: OnceLock<SpilledIndex>,
}

pub enum Place {
    /// At this start in the arena.
    Local(u64),
    /// In the shard's own folder.
    Stored,
    /// In the folder of a shard of the sharding before. Its values count only for the windows before this one.
    Inherited(TableFolder, WindowId),
}

pub struct Indexes {
    pub folder: TableFolder,
    pub state: Mutex<State>,
    /// The memory for the indexes of files, and how much of it they take.
    index_bytes_max: AtomicUsize,
    index_bytes: AtomicUsize,
    spilled: SpilledIndexes,
    pages: Mutex<PageCache>,
    copies: Mutex<RecordCopies<File>>,
    /// Set once a stored file was found damaged or missing: the number of the checkpoint that is to blame.
    pub damaged_in: OnceLock<u64>,
}

pub struct State {
    /// The newest checkpoint that is known. A table that could not use it has taken its files out.
    pub checkpoint: TableCheckpoint,
    /// The stored files answer for the windows before this one.
    pub stored_below: WindowId,
    pub files: Vec<Arc<File>>,
    /// The files have all postings from this window on.
    pub postings_from: WindowId,
    /// The windows whose postings the stored files had when the table was opened.
    pub saved_postings: std::ops::Range<WindowId>,
    /// See [`TableCheckpoint::unknown_before`].
    pub unknown_before: (LogicalTime, WindowId),
    /// Counts the checkpoints and parts of other assemblers that have taken the place of this table's. Those may have saved other rows than
    /// it has, so a row counts as saved only in the epoch in which that was done.
    pub epoch: u32,
    arena: Arena,
    /// All local files, oldest first. A lookup may still be reading one that has been saved.
    local: VecDeque<(u64, Weak<File>)>,
}

/// The last saving of rows, as a checkpoint must know it.
#[derive(Clone, Copy, Default)]
pub struct RowsSaved {
    /// The time of its plan.
    pub at: LogicalTime,
    /// See [`State::epoch`].
    pub epoch: u32,
    /// What a checkpoint of that epoch may give as its [`pulls_from`](etg_store::TableCheckpoint::pulls_from).
    pub pulls_from: LogicalTime,
    /// The parts get a second copy.
    pub is_in_parts: bool,
    /// In that epoch, this window has saved all rows anew. Later windows need no earlier file of rows.
    pub rewritten_in: Option<WindowId>,
}

/// Elements that are on their way into a local file.
#[derive(Default)]
pub struct Additions {
    elements: Vec<(TraceKey, Range<u32>)>,
    encoded: Vec<u8>,
}

impl Additions {
    #[inline]
    pub fn push(&mut self, key: TraceKey, encode: impl FnOnce(&mut Vec<u8>)) -> &[u8] {
        let start = self.encoded.len();
        encode(&mut self.encoded);
        self.elements.push((key, start as u32..self.encoded.len() as u32));
        &self.encoded[start..]
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.elements[..]) + self.encoded.len()
    }

    /// The elements by key. Those of one key stay in their order.
    pub fn sorted(&mut self) -> impl Iterator<Item = (TraceKey, &[u8])> {
        self.elements.sort_by_key(|it| it.0);
        self.elements
            .iter()
            .map(|(key, at)| (*key, &self.encoded[at.start as usize..at.end as usize]))
    }

    /// Removes each element that repeats the one before it under its key.
    pub fn dedup(&mut self) {
        let bytes = |at: &Range<u32>| &self.encoded[at.start as usize..at.end as usize];
        self.elements.sort_by_key(|it| it.0);
        self.elements.dedup_by(|a, b| a.0 == b.0 && bytes(&a.1) == bytes(&b.1));
    }

    /// Empties it into a sorted file, unless it is empty.
    pub fn take_file(
        &mut self,
        kind: IndexKind,
        windows: Range<WindowId>,
    ) -> Option<(SortedFile, Vec<u8>, FileIndex)> {
        let mut writer = Some(SortedFileWriter::default()).filter(|_| !self.elements.is_empty())?;
        self.sorted().for_each(|(key, element)| writer.value_of(key).extend_from_slice(element));
        self.elements.clear();
        self.encoded.clear();
        let (bytes, index) = writer.finish();
        let checksum = xxh3_64(&bytes[index.pages_bytes() as usize..]);
        let at = index.pages_bytes()..bytes.len() as u32;
        Some((
            SortedFile {
                kind,
                written_for: 0,
                checksum,
                index: at,
                windows,
                keys: KeyRange::default(),
                level: 0,
            },
            bytes,
            index,
        ))
    }
}

/// The elements of one file, and the windows for which they count.
pub type Scanned<T> = (Vec<T>, Range<WindowId>);

/// Whether a lookup is to go on after a value, or why that value was of no use.
pub type Taken = Result<ControlFlow<()>, CallError>;

impl Indexes {
    /// The indexes in `folder`, whose `checkpoint` answers for the windows before `stored_below`.
    pub fn new(
        folder: TableFolder,
        checkpoint: TableCheckpoint,
        stored_below: WindowId,
        memory_bytes: usize,
    ) -> Self {
        let files =
            checkpoint.files.iter().map(|about| File::new(about.clone(), Place::Stored)).collect();
        let (unknown_before, arena, local) =
            (checkpoint.unknown_before, Arena::new(memory_bytes), VecDeque::new());
        let state = Mutex::new(State {
            postings_from: checkpoint.postings_from,
            saved_postings: Default::default(),
            checkpoint,
            stored_below,
            files,
            unknown_before,
            epoch: 0,
            arena,
            local,
        });
        let (index_bytes_max, index_bytes, spilled, pages, copies, damaged_in) = Default::default();
        Self { folder, state, index_bytes_max, index_bytes, spilled, pages, copies, damaged_in }
    }

    /// Sets the memory for the indexes of files, and for local files.
    pub fn set_memory(&self, index_bytes: usize, local_bytes: usize) {
        let State { files, arena, local, .. } = &mut *self.state.lock().unwrap();
        while local.pop_front_if(|(_, file)| file.strong_count() == 0).is_some() {}
        arena.forget_before(local.front().map_or(arena.end(), |it| it.0));
        arena.set_memory(local_bytes);
        let mut kept_bytes = self.spilled.bytes();
        for file in files.iter_mut().rev() {
            let bytes = file.index.get().map_or(0, |index| index.heap_bytes());
            match Arc::get_mut(file).filter(|_| kept_bytes + bytes > index_bytes) {
                Some(file) => file.index.take().into_iter().for_each(|it| self.spill(file, &it)),
                None => kept_bytes += bytes,
            }
        }
        self.copies.lock().unwrap().set_memory(index_bytes / COPIES_DIVISOR);
        self.index_bytes_max.store(index_bytes, Relaxed);
        self.index_bytes.store(kept_bytes, Relaxed);
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let copied_bytes = self.copies.lock().unwrap().bytes();
        self.index_bytes.load(Relaxed) + copied_bytes + self.state.lock().unwrap().arena.bytes()
    }

    /// What is saved, as a summary without rows. `listed_below` follows the last window that has listed a block.
    pub fn saved(&self, listed_below: WindowId) -> TableSummary {
        let State { checkpoint, files, .. } = &*self.state.lock().unwrap();
        let has_unsaved = checkpoint.below < listed_below
            || files.iter().any(|file| !matches!(file.place, Place::Stored));
        TableSummary {
            saved_below: checkpoint.below,
            saved_until: checkpoint.saved_until,
            pulls_from: checkpoint.pulls_from,
            has_unsaved,
            ..TableSummary::default()
        }
    }

    /// Makes a local file of `additions`, which are all of `window`.
    pub fn add(
        &self,
        kind: IndexKind,
        window: WindowId,
        additions: &mut Additions,
    ) -> Result<(), SpillError> {
        let Some((about, bytes, index)) = additions.take_file(kind, window..window.next()) else {
            return Ok(());
        };
        let State { files, arena, local, .. } = &mut *self.state.lock().unwrap();
        let start = arena.append(&bytes)?.start;
        let file = File::new(about, Place::Local(start));
        self.keep_index(&file, Arc::new(index));
        local.push_back((start, Arc::downgrade(&file)));
        files.push(file);
        Ok(())
    }

    /// Keeps the `index` of `file` in memory, or else on disk.
    pub fn keep_index(&self, file: &File, index: Arc<FileIndex>) {
        let bytes = index.heap_bytes();
        if self.index_bytes.load(Relaxed) + bytes > self.index_bytes_max.load(Relaxed) {
            self.spill(file, &index);
        } else if file.index.set(index).is_ok() {
            self.index_bytes.fetch_add(bytes, Relaxed);
        }
    }

    /// Keeps the `bytes` of a `file` that was just stored, if it has records and there is room.
    pub fn keep_copy(&self, file: &Arc<File>, bytes: &[u8]) {
        if file.about.kind == IndexKind::Records {
            let pages = Bytes::copy_from_slice(&bytes[..file.about.index.start as usize]);
            self.copies.lock().unwrap().insert(file, file.about.windows.end, pages);
        }
    }

    /// If the disk has no room for the `index` of `file`, it is fetched again when it is needed.
    fn spill(&self, file: &File, index: &FileIndex) {
        if !matches!(file.place, Place::Local(_))
            && file.spilled.get().is_none()
            && let Ok(spilled) = self.spilled.add(index)
        {
            _ = file.spilled.set(spilled);
        }
    }

    /// The files of `kind` that answer for some of `windows`, each with the windows that it answers for.
    fn files_for(
        &self,
        kind: IndexKind,
        windows: &Range<WindowId>,
    ) -> Vec<(Arc<File>, Range<WindowId>)> {
        let state = self.state.lock().unwrap();
        let files = state.files.iter().filter(|file| file.about.kind == kind).map(|file| {
            let below = match file.place {
                // A saved row stands by itself, whichever files there are beside it.
                _ if kind == IndexKind::Rows => windows.end,
                Place::Local(_) => windows.end,
                Place::Stored => state.stored_below,
                Place::Inherited(_, below) => below,
            };
            let held = &file.about.windows;
            (file.clone(), windows.start.max(held.start)..windows.end.min(held.end).min(below))
        });
        files.filter(|(_, windows)| !windows.is_empty()).collect()
    }

    /// Fetches the indexes of the newest files, as far as one round of requests and the memory for them go.
    pub async fn load(&self, assembler: &Assembler) -> Result<(), CallError> {
        let (mut files, mut bytes) = (self.state.lock().unwrap().files.clone(), 0);
        files.sort_by_key(|file| std::cmp::Reverse(file.about.windows.end));
        let bytes_max = self.index_bytes_max.load(Relaxed).min(assembler.limits.replies_bytes);
        let fitting = files.iter().take(READS_AT_ONCE_MAX).take_while(|file| {
            bytes += file.about.index.len();
            bytes <= bytes_max
        });
        let loads = try_join_all(fitting.map(|file| self.index_of(file)));
        assembler.watchdog.during(loads).await.map(drop)
    }

    /// The size of the files of `kind`.
    pub fn file_bytes(&self, kind: IndexKind) -> u64 {
        let files = &self.state.lock().unwrap().files;
        files
            .iter()
            .filter(|it| it.about.kind == kind)
            .map(|it| u64::from(it.about.index.end))
            .sum()
    }

    /// Whether [`Self::find`] could find anything.
    pub fn has_any(&self, kind: IndexKind, windows: &Range<WindowId>) -> bool {
        !self.files_for(kind, windows).is_empty()
    }

    /// Gives `take` the values that the index `kind` has for `keys`, which are sorted and distinct, in any order.
    /// Each comes with the part of `windows` for which its elements count. It ends early if `take` breaks.
    pub async fn find(
        &self,
        assembler: &Assembler,
        (kind, windows): (IndexKind, Range<WindowId>),
        keys: &[TraceKey],
        mut take: impl FnMut(TraceKey, &[u8], &Range<WindowId>) -> Taken + Send,
    ) -> Result<ControlFlow<()>, CallError> {
        let at_once = (assembler.limits.replies_bytes / READ_BYTES).clamp(2, READS_AT_ONCE_MAX);
        let cached_bytes_max = self.index_bytes_max.load(Relaxed) / 16;
        // A page with a saved row can be much larger than a usual read.
        let room = Semaphore::new(at_once * READ_BYTES);
        let lookups = self.files_for(kind, &windows).into_iter().filter_map(|(file, windows)| {
            let (first, last) = file.about.keys.ends();
            let keys = &keys
                [keys.partition_point(|&it| it < first)..keys.partition_point(|&it| it <= last)];
            (!keys.is_empty()).then_some(Lookup { file, windows, keys })
        });
        let reads = stream::iter(Vec::from_iter(lookups))
            .map(|lookup| self.plan_reads(assembler, lookup))
            .buffer_unordered(at_once);
        let reads = reads.map_ok(|reads| stream::iter(reads).map(Ok)).try_flatten();
        let mut reads = reads
            .map_ok(|read| async {
                let bytes = read.bytes();
                let room = room.acquire_many(bytes.len().min(at_once * READ_BYTES) as u32).await;
                let bytes = match read.cached.clone() {
                    Some(page) => page,
                    None => assembler.watchdog.during(self.read(&read.file, bytes)).await?,
                };
                Ok::<_, CallError>((read, bytes, room))
            })
            .try_buffer_unordered(at_once)
            .boxed();
        while let Some((Read { file, windows, index, wanted, .. }, bytes, _room)) =
            reads.try_next().await?
        {
            for in_page in wanted.chunk_by(|a, b| a.0 == b.0) {
                let page = index
                    .page(in_page[0].0, wanted[0].0, &bytes)
                    .ok_or_else(|| self.damaged(&file))?;
                let mut keys = in_page.iter().map(|it| it.1).peekable();
                for (key, value) in page_records(page) {
                    while keys.next_if(|&it| it < key).is_some() {}
                    let Some(&next) = keys.peek() else { break };
                    if next == key
                        && matches!(kind, IndexKind::Records | IndexKind::SampledRecords)
                        && !matches!(file.place, Place::Local(_))
                    {
                        let id = (file.about.checksum, in_page[0].0);
                        self.pages.lock().unwrap().insert(id, page, cached_bytes_max);
                    }
                    if next == key && take(key, value, &windows)?.is_break() {
                        return Ok(ControlFlow::Break(()));
                    }
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// All elements in the files of `kind` that answer for some of `windows`, a file at a time. Those of each file come
    /// with the part of `windows` for which they count.
    pub fn scan<'a, T: serde::de::DeserializeOwned + Send + 'a>(
        &'a self,
        assembler: &'a Assembler,
        kind: IndexKind,
        windows: Range<WindowId>,
    ) -> BoxStream<'a, Result<Scanned<T>, CallError>> {
        let read = move |(file, windows): (Arc<File>, _)| async move {
            let (index, bytes) =
                try_join(self.index_of(&file), self.read(&file, 0..file.about.index.start)).await?;
            Ok((file, windows, index, bytes))
        };
        let at_once = (assembler.limits.replies_bytes / assembler.limits.set_bytes.max(1) * 3)
            .clamp(1, READS_AT_ONCE_MAX);
        let files = stream::iter(self.files_for(kind, &windows)).map(read).buffered(at_once);
        let decode = move |(file, windows, index, bytes): (Arc<File>, _, Arc<FileIndex>, Bytes)| async move {
            let mut elements = Vec::new();
            for page in index.pages_between(TraceKey(0), TraceKey(u64::MAX)) {
                for (_, value) in
                    page_records(index.page(page, 0, &bytes).ok_or_else(|| self.damaged(&file))?)
                {
                    IndexKind::decode(value).try_for_each(|it| it.map(|it| elements.push(it)))?;
                }
            }
            Ok((elements, windows))
        };
        files.and_then(decode).boxed()
    }

    async fn plan_reads(
        &self,
        assembler: &Assembler,
        lookup: Lookup<'_>,
    ) -> Result<Vec<Read>, CallError> {
        let Lookup { file, windows, keys } = lookup;
        let Some(index) = assembler.watchdog.during(self.index_for(&file, keys)).await? else {
            return Ok(Vec::new());
        };
        let mut reads = Vec::<Read>::new();
        for (page, key) in index.find(keys) {
            let is_near = |it: &&mut Read| {
                index.bytes_of(&(it.wanted[0].0..page + 1)).len() <= READ_BYTES
                    && page <= it.wanted[it.wanted.len() - 1].0 + GAP_PAGES_MAX
                    || page == it.wanted[it.wanted.len() - 1].0
            };
            let cached = self.pages.lock().unwrap().get((file.about.checksum, page));
            let can_join =
                |it: &&mut Read| it.cached.is_none() && cached.is_none() || it.wanted[0].0 == page;
            match reads.last_mut().filter(is_near).filter(can_join) {
                Some(read) => read.wanted.push((page, key)),
                None => reads.push(Read {
                    file: file.clone(),
                    windows: windows.clone(),
                    index: index.clone(),
                    wanted: vec![(page, key)],
                    cached,
                }),
            }
        }
        Ok(reads)
    }

    /// As much of the index of `file` as it takes to find the sorted `keys`, unless the file is known to have none.
    async fn index_for(
        &self,
        file: &File,
        keys: &[TraceKey],
    ) -> Result<Option<Arc<FileIndex>>, CallError> {
        match file.spilled.get().filter(|_| file.index.get().is_none()) {
            Some(spilled) => Ok(spilled.part_for(keys).map_err(SpillError::from)?.map(Arc::new)),
            None => self.index_of(file).await.map(Some),
        }
    }

    pub async fn index_of(&self, file: &File) -> Result<Arc<FileIndex>, CallError> {
        if let Some(index) = file.index.get() {
            return Ok(index.clone());
        }
        let bytes = self.read(file, file.about.index.clone()).await?;
        let index = Some(bytes)
            .filter(|it| xxh3_64(it) == file.about.checksum)
            .and_then(|it| FileIndex::decode(&it));
        let index = Arc::new(index.ok_or_else(|| self.damaged(file))?);
        self.keep_index(file, index.clone());
        Ok(index)
    }

    pub async fn read(&self, file: &File, bytes: Range<u32>) -> Result<Bytes, CallError> {
        let copy = self.copies.lock().unwrap().get(file).cloned();
        if let Some(pages) = copy.filter(|it| bytes.end as usize <= it.len()) {
            return Ok(pages.slice(bytes.start as usize..bytes.end as usize));
        }
        let folder = match &file.place {
            Place::Local(start) => {
                let (extent, mut read) = (
                    Extent { start: start + u64::from(bytes.start), bytes: bytes.len() as u32 },
                    Vec::new(),
                );
                self.state
                    .lock()
                    .unwrap()
                    .arena
                    .read(extent, &mut read)
                    .map_err(SpillError::from)?;
                return Ok(read.into());
            }
            Place::Stored => &self.folder,
            Place::Inherited(folder, _) => folder,
        };
        folder.read(&file.about, bytes).await.map_err(|error| match error.into() {
            CallError::Damaged(_) => self.damaged(file),
            error => error,
        })
    }

    /// Notes that this table must be dropped, and that the next must do without the checkpoint unless there is a newer
    /// one by then. The checkpoint is not to blame for a file that it does not list: a table that is behind another
    /// assembler's goes on using files which that one is free to delete.
    pub fn damaged(&self, file: &File) -> CallError {
        let checkpoint = &self.state.lock().unwrap().checkpoint;
        let is_to_blame = checkpoint.files.contains(&file.about) || checkpoint.below == WindowId(0);
        _ = self.damaged_in.set(if is_to_blame { checkpoint.number } else { NO_CHECKPOINT });
        CallError::Declined(format!(
            "it is rebuilding its table, as {}",
            self.folder.damaged(&file.about)
        ))
    }
}

impl File {
    pub fn new(about: SortedFile, place: Place) -> Arc<Self> {
        Arc::new(Self { about, place, index: OnceLock::new(), spilled: OnceLock::new() })
    }
}

/// The keys that one file is to be searched for.
struct Lookup<'a> {
    file: Arc<File>,
    windows: Range<WindowId>,
    keys: &'a [TraceKey],
}

/// Some neighbouring pages of a file, and the keys that they may have.
struct Read {
    file: Arc<File>,
    windows: Range<WindowId>,
    index: Arc<FileIndex>,
    wanted: Vec<(usize, TraceKey)>,
    /// Its only page, if that is in memory.
    cached: Option<Bytes>,
}

impl Read {
    fn bytes(&self) -> Range<u32> {
        self.index.bytes_of(&(self.wanted[0].0..self.wanted[self.wanted.len() - 1].0 + 1))
    }
}

#[cfg(test)]
mod tests {
    use etg_core::Sharding;
    use etg_store::Store;

    use super::*;

    #[tokio::test]
    async fn an_index_that_does_not_fit_the_memory_is_fetched_only_once() {
        assert_fetched_once(IndexKind::Records).await;
        assert_fetched_once(IndexKind::Postings).await;
    }

    async fn assert_fetched_once(kind: IndexKind) {
        let root = tempfile::tempdir().unwrap();
        std::fs::write(root.path().join("manifest"), "").unwrap();
        let folder = Store::in_folder(root.path()).unwrap().table(Sharding::default(), 0);
        let (mut additions, key) = (Additions::default(), |n: u64| TraceKey(n << 40));
        (0..5_000).for_each(|n| _ = additions.push(key(2 * n), |value| value.push(1)));
        let (about, bytes, _) = additions.take_file(kind, WindowId(0)..WindowId(1)).unwrap();
        folder.create(&about, bytes.into()).await.unwrap();
        let indexes = Indexes::new(folder, TableCheckpoint::default(), WindowId(1), 0);
        let file = File::new(about, Place::Stored);
        assert!(indexes.index_for(&file, &[key(1)]).await.is_ok());
        assert!(indexes.index_for(&file, &[key(1), key(7_000)]).await.unwrap().is_some());

        std::fs::remove_dir_all(root.path().join("tables")).unwrap();
        let absent = Vec::from_iter((0..5_000).map(|n| key(2 * n + 1)));
        assert!(indexes.index_for(&file, &absent).await.unwrap().is_none());
        let index = indexes.index_for(&file, &[key(7_000)]).await.unwrap().unwrap();
        assert_eq!(index.find(&[key(7_000)]).len(), 1);
    }

    #[test]
    fn a_checkpoint_is_not_blamed_for_a_missing_file_that_it_does_not_list() {
        let folder = tempfile::tempdir().unwrap();
        let folder = Store::in_folder(folder.path()).unwrap().table(Sharding::default(), 0);
        let [old, listed] = [1, 2].map(|key| {
            let mut additions = Additions::default();
            additions.push(TraceKey(key), |value| value.push(1));
            additions.take_file(IndexKind::Records, WindowId(0)..WindowId(1)).unwrap().0
        });
        let (below, files) = (WindowId(9), vec![listed.clone()]);
        let checkpoint = TableCheckpoint { number: 7, below, files, ..TableCheckpoint::default() };
        for (about, is_blamed) in [(old, false), (listed, true)] {
            let indexes = Indexes::new(folder.clone(), checkpoint.clone(), below, 0);
            indexes.damaged(&File::new(about, Place::Stored));
            assert_eq!(indexes.damaged_in.get().map(|&it| it == 7), Some(is_blamed));
        }
    }
}
