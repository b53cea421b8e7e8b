//! Indexes blocks of any source, and copies spans out of them, within a memory budget.

use std::ops::{ControlFlow, Range};
use std::time::Duration;

use etg_core::planner::{IndexRequest, Stop};
use etg_core::{Block, ErrorSpans, Format, Interval, Item, MalformedLine, Rules};
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use crate::byte_cache::ByteCache;
use crate::cached_block::{CachedBlock, Copy};
use crate::indexer::{Indexer, Tools};
use crate::item_cache::ItemCache;
use crate::source::{Change, Source, SourceError, open_one};

/// Once it has one block, [`BlockReader::index`] starts on no other after this long. A slow server, or
/// a long backlog of one stream, then delays nothing else.
const INDEX_TIME_MAX: Duration = Duration::from_millis(100);
/// An item of over this size counts as a giant.
const GIANT_ITEM_BYTES_MIN: usize = 2 << 20;

/// The right to read from the source, and the scratch memory that comes with it.
type Turn<'a> = (MutexGuard<'a, Vec<u8>>, SemaphorePermit<'a>);

/// How a [`BlockReader`] may spend memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReaderLimits {
    /// How many requests may be reading from the source at once. Each takes a few megabytes.
    pub readers: usize,
    /// How many of the newest bytes of a remote source are kept.
    pub cached_bytes: usize,
    /// The memory for the items that were last pulled from a remote source, if they may be pulled again.
    pub item_bytes: usize,
}

/// A block that was just indexed.
#[derive(Debug)]
pub struct NewBlock {
    /// The block and its index.
    pub cached: CachedBlock,
    /// Why it ends where it does.
    pub stop: Stop,
    /// Its error spans.
    pub errors: ErrorSpans,
    /// Its first few malformed lines.
    pub malformed: Vec<MalformedLine>,
}

/// A source, and the memory for reading it.
pub struct BlockReader {
    source: Box<dyn Source>,
    format: Format,
    cache: Option<ByteCache>,
    pulled: Option<ItemCache>,
    /// One permit for each of the `scratches`.
    readers: Semaphore,
    scratches: Vec<Mutex<Vec<u8>>>,
    giant_lock: Mutex<()>,
}

impl BlockReader {
    /// A reader of `source`, whose streams are in `format`.
    pub fn new(source: Box<dyn Source>, format: Format, limits: ReaderLimits) -> Self {
        Self {
            cache: source.is_remote().then(|| ByteCache::new(limits.cached_bytes)),
            pulled: (source.is_remote() && limits.item_bytes > 0)
                .then(|| ItemCache::new(limits.item_bytes)),
            source,
            format,
            readers: Semaphore::new(limits.readers),
            scratches: (0..limits.readers).map(|_| Mutex::default()).collect(),
            giant_lock: Mutex::default(),
        }
    }

    /// The source.
    pub fn source(&self) -> &dyn Source {
        &*self.source
    }

    /// How many of the newest bytes it keeps, if the source is remote.
    pub fn cached_bytes(&self) -> Option<usize> {
        self.cache.as_ref().map(ByteCache::capacity)
    }

    /// Waits for a turn to read. The first scratch memory is preferred, so others are seldom touched.
    async fn turn(&self) -> Turn<'_> {
        let permit = self.readers.acquire().await.expect("the semaphore is never closed");
        let scratch = self.scratches.iter().find_map(|scratch| scratch.try_lock().ok());
        (scratch.expect("there is one for each permit"), permit)
    }

    fn tools<'a>(&'a self, rules: &'a Rules, scratch: &'a mut Vec<u8>) -> Tools<'a> {
        Tools {
            format: self.format,
            rules,
            scratch,
            giant_lock: &self.giant_lock,
            is_remote: self.cache.is_some(),
            cache: self.cache.as_ref(),
        }
    }

    /// Indexes one block for each of `requests`, which are of different streams, and gives each to
    /// `take` with the request's place. It leaves out the rest if that takes long, or `take` breaks.
    pub async fn index(
        &self,
        requests: &[IndexRequest],
        rules: &Rules,
        mut take: impl FnMut(usize, Result<NewBlock, SourceError>) -> ControlFlow<()>,
    ) {
        // A block's bytes should still be in the cache when the next block has been read.
        let bytes_limit =
            self.cached_bytes().map_or(Block::BYTES_MAX, |bytes| Block::BYTES_MAX.min(bytes / 3));
        let bytes_max = |request: &IndexRequest| request.bytes_max.min(bytes_limit).max(1);
        let intervals: Vec<Interval> = requests.iter().map(|request| request.interval).collect();
        let mut turn = self.turn().await;
        let mut tools = self.tools(rules, &mut turn.0);
        let mut readers =
            self.source.open(&intervals, requests.iter().map(bytes_max).max().unwrap_or(1));
        let (mut next, mut deadline) = (readers.next().await, None);
        while let Some((place, reader)) = next.take() {
            let request = &requests[place];
            let block = async {
                let mut reader = reader?;
                let indexer = Indexer::new(&mut tools, &mut *reader, request.interval);
                let (mut cached, stop) =
                    indexer.index(bytes_max(request), request.error_bytes_max).await?;
                tools.release_giant();
                let (errors, malformed) = cached.index.finish();
                Ok(NewBlock { cached, stop, errors, malformed })
            };
            let block = block.await;
            if block.is_ok() {
                deadline.get_or_insert(Instant::now() + INDEX_TIME_MAX);
            }
            // Probes must get through while a backlog is being indexed.
            let is_large = block.as_ref().is_ok_and(|new| new.cached.block.counts.bytes > 1 << 20);
            if take(place, block).is_break() || deadline.is_some_and(|at| Instant::now() >= at) {
                return;
            }
            if is_large && requests.len() > 1 {
                tokio::task::yield_now().await;
            }
            next = match deadline {
                Some(deadline) => timeout_at(deadline, readers.next()).await.ok().flatten(),
                None => readers.next().await,
            };
        }
    }

    /// Indexes a block that some collector has indexed before, and checks that it has not changed.
    /// Its bytes are cached only if `keeps_bytes`, so that old blocks do not push out new ones.
    pub async fn index_again(
        &self,
        block: Block,
        keeps_bytes: bool,
    ) -> Result<CachedBlock, SourceError> {
        let (mut turn, interval, rules) = (self.turn().await, [block.interval()], Rules::new(&[]));
        let reader = open_one(&*self.source, &interval, block.counts.bytes as usize).await;
        let (mut reader, mut tools) =
            (reader.map_err(shrunk_if_short)?, self.tools(&rules, &mut turn.0));
        tools.cache.take_if(|_| !keeps_bytes);
        let mut cached =
            Indexer::new(&mut tools, &mut *reader, interval[0]).index_again(block).await?;
        cached.index.finish();
        Ok(cached)
    }

    /// Appends `items` of `block` to `out`, with their framing. Returns whether that took a fetch.
    pub async fn copy_items(
        &self,
        block: &CachedBlock,
        items: &[Item<'_>],
        out: &mut Vec<u8>,
    ) -> Result<bool, SourceError> {
        // A giant item stays in memory while its bytes are fetched, so it waits for its turn before it
        // takes that memory. Otherwise every pull that is waiting for a turn could hold one.
        let has_giant = items.iter().any(|item| item.framed_bytes() > GIANT_ITEM_BYTES_MIN);
        let turn = if has_giant && self.cache.is_some() { Some(self.turn().await) } else { None };
        // First the items are laid out with blanks, which are then filled in the order of the block.
        let (mut copies, start) = (Vec::with_capacity(items.len()), out.len());
        out.reserve(items.iter().map(Item::framed_bytes).sum());
        let mut uncached = Vec::new();
        for item in items {
            if let Some(pulled) = &self.pulled {
                let at = out.len();
                out.resize(at + item.framed_bytes(), 0);
                if pulled.read(&block.block, item, &mut out[at..]) {
                    continue;
                }
                uncached.push((item, at..out.len()));
                out.truncate(at);
            }
            item.write(out, |from: Range<u32>, out| {
                let to = out.len();
                out.resize(to + from.len(), 0);
                copies.push(Copy { from, to });
            });
        }
        copies.retain(|copy| !copy.from.is_empty());
        if let Some(cache) = &self.cache {
            copies.retain(|copy| !block.copy_cached(copy, cache, out));
        }
        copies.sort_unstable_by_key(|copy| copy.from.start);
        if !copies.is_empty() {
            self.copy_from_source(block, &copies, turn, out).await.map_err(shrunk_if_short)?;
        }
        let mut rest = &out[start..];
        let is_unchanged = |item: &Item| {
            rest.split_off(..item.framed_bytes()).is_some_and(|it| item.recognises(it))
        };
        if !items.iter().all(is_unchanged) {
            return Err(Change::Replaced.into());
        }
        if let Some(pulled) = &self.pulled {
            uncached.into_iter().for_each(|(item, at)| pulled.insert(&block.block, item, &out[at]));
        }
        Ok(self.cache.is_some() && !copies.is_empty())
    }

    async fn copy_from_source(
        &self,
        block: &CachedBlock,
        copies: &[Copy],
        turn: Option<Turn<'_>>,
        out: &mut [u8],
    ) -> Result<(), SourceError> {
        let Some(cache) = &self.cache else {
            let interval = [block.block.interval()];
            let mut reader = open_one(&*self.source, &interval, 0).await?;
            return block.copy_local(copies, &mut *reader, out).await;
        };
        let _turn = match turn {
            Some(turn) => turn,
            None => self.turn().await,
        };
        let (from, wanted_bytes) = block.fetch_for(copies);
        let interval = [Interval { from, ..block.block.interval() }];
        let mut reader = open_one(&*self.source, &interval, wanted_bytes).await?;
        block.copy_remote(copies, &mut *reader, cache, out).await
    }
}

/// A stream that does not reach the end of a block that was once read has shrunk.
fn shrunk_if_short(error: SourceError) -> SourceError {
    if error == SourceError::BeyondEnd { Change::Shrunk.into() } else { error }
}
