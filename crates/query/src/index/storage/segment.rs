//! A segment: the index of one stretch of the output. It never changes.
//!
//! Its bytes are its [tables](Tab), then its [`Head`] as one more block, and then the size of that. They lie in memory, in
//! a file, or only in the store. Within its tables rows count from 0, so a segment can be made before its place is known.

use std::fmt;
use std::fs::File;
use std::io::{self, Write};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use etg_core::WindowId;
use etg_span::Format;
use etg_store::{FrameCache, IndexPiece, Store, StoreError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::cache::Cache;
use super::chain::Link;
use super::extent::Extent;
use super::family::Family;
use super::posting_list;
use super::recent::RecentFrames;
use super::rows::Progress;
use super::table::{
    ALL_KEYS, Block, Blocks, Cursor, Key, Table, TableWriter, content_of, encode, keys,
};

/// One request to the store fetches up to so many blocks.
const FETCHED_BLOCKS_MAX: usize = 12;
const SILENCE_MAX: Duration = Duration::from_secs(3);
const STORE_TIMEOUT: Duration = Duration::from_secs(20);
/// Requests that wait for a store which seems down must not hold the workers for long.
const DOWN_TIMEOUT: Duration = Duration::from_secs(6);
pub const STORE_IS_DOWN: &str =
    "the store cannot be read, and only the newest traces open without it";

/// The tables of a segment, each with its key and its value. A half of a key that is not named is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Tab {
    /// The hash of a search term: [its rows](posting_list).
    Terms,
    /// As [`Self::Terms`], for trace IDs and kinds of rows. They are apart, so that they stay in the cache.
    Ids,
    /// The hash of a tag, and the term of a set of tags that has it: nothing.
    TagSets,
    /// A row: its [`Brief`](super::rows::Brief), unless it was removed within the segment.
    Briefs,
    /// A row: its [`Row`](super::rows::Row).
    Rows,
    /// A row: its ID, and the peers that had sent no span when its hold ran out, if there are any.
    Peers,
    /// The first row of a [`Source`](super::rows::Source): that.
    Sources,
    /// A slot of time, and a group: the number of its traces.
    Counts,
    /// A group: its [`GroupTally`](super::rows::GroupTally).
    Groups,
    /// The hash of a service: its [`Names`](super::rows::Names). The next two have those too.
    Services,
    /// The hashes of a service, and of an operation with its kind.
    Operations,
    /// A slot of time, and the hash of a caller with its callee.
    Calls,
    /// A window: what its traces have added under each key of [`Self::Calls`]. That is subtracted once the window has expired.
    CallsByWindow,
    /// A row, by its number in the whole index, that the segment [removes](super::removals) but some table still counts: how that
    /// is counted.
    Removals,
    /// As [`Self::Counts`], of those rows.
    RemovedCounts,
}

/// Consecutive rows, with the bounds by which a search passes over them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Zone {
    pub rows: Range<u64>,
    pub failed: Extent,
    pub first_start: i64,
    pub last_end: i64,
}

/// What is kept in memory of a segment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    pub link: Link,
    pub first_row: u64,
    pub first_window: WindowId,
    pub progress: Progress,
    /// In the order of [`Tab`].
    pub tables: [Table; 15],
    pub zones: Vec<Zone>,
    /// The rows in [`Tab::Removals`], and when their traces failed.
    pub removed_rows: Extent,
    pub removed_times: Extent,
    /// The first row for which one of its [merged](super::rows::Kind::Merged) rows stands.
    pub first_merged: Option<u64>,
    /// About when its last traces failed.
    pub last_failed: Option<i64>,
    /// In a segment of error traces: those of its windows that have sampled traces, and perhaps more.
    pub sampled_windows: Extent,
}

impl Head {
    pub fn rows(&self) -> Range<u64> {
        self.first_row..self.progress.rows
    }

    /// Ends the segment in `writer`.
    pub fn write<W: Write>(&self, mut writer: TableWriter<W>) -> io::Result<W> {
        let mut content = Vec::new();
        encode(self, &mut content);
        let block = writer.write_block(Key::default(), &content)?;
        writer.out.write_all(&block.bytes.to_le_bytes()).map(|()| writer.out)
    }
}

/// The store, and what is kept of all that was read from it or from a segment.
pub struct Backend {
    pub store: Store,
    pub format: Format,
    pub runtime: Handle,
    /// For all queries together, as each thread has buffers of its own.
    pub spare_threads: Semaphore,
    /// By the number of a segment and an offset, or by 0 and the hash of a page's frame.
    pub cache: Cache<(u64, u64), Arc<Vec<u8>>>,
    /// One for each [`Family`].
    pub recent: [RecentFrames; 2],
    /// Whether the store can fail while the index's folder works, as a bucket or another file system can.
    pub is_apart: bool,
    /// When the store last answered the follower, unless it has failed since.
    pub answered_at: Mutex<Option<Instant>>,
}

impl Backend {
    /// Whether a request should do without the store if it can.
    pub fn seems_down(&self) -> bool {
        self.answered_at.lock().unwrap().is_none_or(|at| at.elapsed() > SILENCE_MAX)
    }

    /// Waits for a request to the store on behalf of somebody who waits too.
    pub fn wait_for<T>(&self, request: impl Future<Output = T>) -> Result<T> {
        let timeout = if self.seems_down() { DOWN_TIMEOUT } else { STORE_TIMEOUT };
        let timed = async { tokio::time::timeout(timeout, request).await };
        self.runtime.block_on(timed).context(STORE_IS_DOWN)
    }
}

impl FrameCache for Backend {
    fn frame(&self, hash: u64) -> Option<Arc<Vec<u8>>> {
        self.cache.get(&(0, hash)).or_else(|| {
            let content = self.recent.iter().find_map(|it| it.content(hash));
            content.map(Arc::new).inspect(|it| self.keep_frame(hash, it.clone()))
        })
    }

    fn keep_frame(&self, hash: u64, content: Arc<Vec<u8>>) {
        self.cache.put((0, hash), content.clone(), content.len());
    }
}

#[derive(Clone)]
pub enum Body {
    Memory(Arc<[u8]>),
    File(Arc<File>),
    Store,
}

/// The error for a segment that cannot be read.
#[derive(Clone, Copy, Debug)]
pub struct Damaged(pub Link);

impl fmt::Display for Damaged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the index is damaged, and is being rebuilt")
    }
}

pub struct Segment {
    /// It is unique within the process.
    pub number: u64,
    pub head: Head,
    pub bytes: u64,
    /// When the traces of its rows failed.
    pub failed: Extent,
    /// When the oldest of its rows were indexed, or it was opened.
    pub made_at: Instant,
    /// Whether the store is known to have it.
    pub is_shared: AtomicBool,
    body: Mutex<Body>,
    backend: Arc<Backend>,
}

impl Segment {
    pub fn new(backend: &Arc<Backend>, head: Head, body: Body, bytes: u64) -> Self {
        static NUMBERS: AtomicU64 = AtomicU64::new(1);
        Self {
            number: NUMBERS.fetch_add(1, Relaxed),
            failed: Extent::of_all(head.zones.iter().map(|it| &it.failed)),
            head,
            bytes,
            made_at: Instant::now(),
            is_shared: false.into(),
            body: body.into(),
            backend: backend.clone(),
        }
    }

    /// Reads the head of the segment that has so many `bytes` in `body`.
    pub fn open(backend: &Arc<Backend>, link: Link, body: Body, bytes: u64) -> Result<Self> {
        let blank = Self::new(backend, Head { link, ..Head::default() }, body.clone(), bytes);
        let end = bytes.checked_sub(8).context(Damaged(link))?;
        let length = blank.read_bytes(end..bytes)?.try_into().ok().map(u64::from_le_bytes);
        let start = length.and_then(|it| end.checked_sub(it)).context(Damaged(link))?;
        let content = content_of(&blank.read_bytes(start..end)?);
        let head = content.and_then(|it| postcard::from_bytes::<Head>(&it).ok());
        Ok(Self::new(
            backend,
            head.filter(|it| it.link == link).context(Damaged(link))?,
            body,
            bytes,
        ))
    }

    pub fn body(&self) -> Body {
        self.body.lock().unwrap().clone()
    }

    pub fn move_to(&self, body: Body) {
        *self.body.lock().unwrap() = body;
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(*self.body.lock().unwrap(), Body::Memory(_))
    }

    pub fn is_only_in_store(&self) -> bool {
        matches!(*self.body.lock().unwrap(), Body::Store)
    }

    pub fn is_remote(&self) -> bool {
        self.backend.is_apart && self.is_only_in_store()
    }

    pub fn piece(&self) -> IndexPiece {
        self.head.link.piece(self.bytes)
    }

    pub fn scan(&self, tab: Tab, range: RangeInclusive<Key>) -> Cursor<'_, &Self> {
        Cursor::new(self, &self.head.tables[tab as usize], range)
    }

    /// All of a table, without displacing anything from the cache.
    pub fn stream(&self, tab: Tab) -> Cursor<'_, Uncached<'_>> {
        Cursor::new(Uncached(self), &self.head.tables[tab as usize], ALL_KEYS)
    }

    pub fn get<T: DeserializeOwned>(&self, tab: Tab, key: u64) -> Result<Option<T>> {
        Ok(self.scan(tab, keys(key..=key)).entries().next().transpose()?.map(|it| it.1))
    }

    /// The entries of `rows` in a table whose keys are rows. Here they are numbered as in the whole index.
    pub fn rows_in<T: DeserializeOwned>(
        &self,
        tab: Tab,
        rows: Range<u64>,
        is_wanted: impl Fn(u64) -> bool,
    ) -> impl Iterator<Item = Result<(u64, T)>> {
        let first = self.head.first_row;
        let last = rows.end.checked_sub(first + 1).filter(|_| !rows.is_empty());
        let cursor = last.map(|last| self.scan(tab, keys(rows.start.saturating_sub(first)..=last)));
        let entries = cursor
            .map(|it| it.entries_with(move |key| is_wanted(first + key.0)))
            .into_iter()
            .flatten();
        entries.map(move |entry| entry.map(|((row, _), value)| (first + row, value)))
    }

    /// Visits the rows that have one of these `terms`, counted from the segment's first.
    pub fn for_each_posting(
        &self,
        tab: Tab,
        terms: RangeInclusive<u64>,
        mut visit: impl FnMut(u64),
    ) -> Result<()> {
        let mut cursor = self.scan(tab, keys(terms));
        while cursor.advance()?.is_some() {
            posting_list::rows_in(cursor.value()).for_each(&mut visit);
        }
        Ok(())
    }

    fn read_bytes(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let (start, end, damaged) =
            (range.start as usize, range.end as usize, Damaged(self.head.link));
        match self.body() {
            Body::Memory(bytes) => Ok(bytes[start..end].into()),
            Body::File(file) => {
                let mut bytes = vec![0; end - start];
                file.read_exact_at(&mut bytes, range.start).context(damaged).map(|()| bytes)
            }
            Body::Store => {
                let piece = self.piece();
                self.unless_damaged(
                    self.backend.wait_for(self.backend.store.read_index_piece(&piece, range))?,
                )
            }
        }
    }

    /// Takes it for [`Damaged`] if the store has lost a slice of it.
    pub fn unless_damaged<T>(&self, read: Result<T, StoreError>) -> Result<T> {
        if !matches!(read, Err(StoreError::Damaged { .. })) {
            return Ok(read?);
        } else if self.head.link.family == Family::Sampled {
            let low_watermark =
                self.backend.wait_for(self.backend.store.sampled_low_watermark())??.window;
            if self.head.link.has_expired(low_watermark) {
                bail!(StoreError::Expired { window: self.piece().window, low_watermark });
            }
        }
        Err(anyhow::Error::msg(Damaged(self.head.link)))
    }

    /// Nothing, if retention has just deleted the segment. Its rows have then expired too.
    fn read_blocks(&self, blocks: &[Block]) -> Result<Vec<Arc<Vec<u8>>>> {
        let (start, last) = (blocks[0].offset, blocks[blocks.len() - 1]);
        let bytes = match self.read_bytes(start..last.offset + last.bytes) {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::Expired { .. })) => {
                return Ok(Vec::new());
            }
            read => read?,
        };
        let content = |block: &Block| {
            let bytes =
                bytes.get((block.offset - start) as usize..)?.get(..block.bytes as usize)?;
            content_of(bytes).map(Arc::new)
        };
        blocks.iter().map(content).collect::<Option<_>>().context(Damaged(self.head.link))
    }
}

/// The room that they take on a disk. That in a store on the same file system counts too.
pub fn own_bytes(segments: &[Arc<Segment>]) -> u64 {
    segments.iter().filter(|it| !it.is_remote()).map(|it| it.bytes).sum()
}

impl Blocks for &Segment {
    fn read(&self, blocks: &[Block]) -> Result<Vec<Arc<Vec<u8>>>> {
        let cache = &self.backend.cache;
        if let Some(content) = cache.get(&(self.number, blocks[0].offset)) {
            return Ok(vec![content]);
        }
        let count = if self.is_only_in_store() { FETCHED_BLOCKS_MAX.min(blocks.len()) } else { 1 };
        let contents = self.read_blocks(&blocks[..count])?;
        for (block, content) in blocks.iter().zip(&contents) {
            cache.put((self.number, block.offset), content.clone(), content.len());
        }
        Ok(contents)
    }
}

pub struct Uncached<'a>(&'a Segment);

impl Blocks for Uncached<'_> {
    fn read(&self, blocks: &[Block]) -> Result<Vec<Arc<Vec<u8>>>> {
        self.0.read_blocks(&blocks[..1])
    }
}
