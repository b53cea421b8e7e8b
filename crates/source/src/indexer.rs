//! From a reader's bytes to a block's index.

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use etg_core::{Block, Counts, FileMap, Stop};
use etg_index::{BlockIndex, Leniency, RECORD_INDEX_BYTES_MAX};
use etg_span::line::LINE_BYTES_MAX;
use etg_span::otlp::RECORD_BYTES_MAX;
use etg_span::{Format, Rules, Secret};
use etg_stream::{Cursor, Framing, Interval};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::byte_cache::ByteCache;
use crate::cached_block::{CachedBlock, Chunk, check_has_more};
use crate::filled_tears::seems_filled;
use crate::open_records::OpenRecords;
use crate::source::{Change, Filled, IndexedRecord, More, Reader, SourceError};

/// A block ends once its index has this size, so that short lines cannot make an index huge.
const INDEX_BYTES_MAX: usize = 1 << 20;
/// To use up what was already fetched, a block may grow by this much beyond its intended size.
const BUFFERED_BYTES_MAX: usize = 5 << 19;
/// A block also ends once it has taken this long. A call that runs out of time loses all its work, and a backlog of small segments
/// takes a round trip for every few spans.
const BLOCK_TIME_MAX: Duration = Duration::from_secs(4);
/// Bytes are indexed in steps that stay in the processor's cache.
const STEP_BYTES: usize = 128 << 10;
/// Vectors load faster if none lies across two of these.
const CACHE_LINE_BYTES: usize = 64;
/// The most that indexing lines holds at once: the longest line, and a step.
const SCRATCH_BYTES: usize = LINE_BYTES_MAX + STEP_BYTES + CACHE_LINE_BYTES;
/// A record that needs more scratch memory than this counts as a giant.
pub const GIANT_BYTES_MIN: usize = 4 << 20;
/// A list of error spans that exceeds both this and its allowance is only measured.
const LISTED_ERROR_BYTES_MIN: usize = 1 << 20;

/// Records whose index the source has stored are not read, so a block may have this many times more of them.
const UNREAD_BYTES_FACTOR: usize = 8;

static NO_RULES: LazyLock<Rules> = LazyLock::new(|| Rules::new(&[]));

/// What is needed to index a block, besides a reader.
pub struct Tools<'a> {
    pub format: Format,
    pub secret: Secret,
    /// `None` if errors are of no interest.
    pub rules: Option<&'a Rules>,
    /// Holds the bytes that are being indexed. It is reused, as fresh memory is slow to touch.
    pub scratch: &'a mut Vec<u8>,
    /// Held while a giant record is in memory, because a budget has room for only one.
    pub giant_lock: &'a Mutex<()>,
    /// These must give way to a giant record, if one of them is one too.
    pub open_records: &'a std::sync::Mutex<OpenRecords>,
    /// Whether the block is to be divided into chunks that can be fetched again.
    pub is_remote: bool,
    /// Where those chunks are to be kept, if at all.
    pub cache: Option<&'a ByteCache>,
}

/// The indexing of one block.
pub struct Indexer<'a, 'b> {
    tools: &'a mut Tools<'b>,
    reader: &'a mut dyn Reader,
    interval: Interval,
    index: BlockIndex,
    chunks: Vec<Chunk>,
    /// Where the next chunk starts.
    cursor: Cursor,
    /// The size of the records whose index came from the source.
    unread_bytes: usize,
    /// What the scratch memory holds that is not indexed yet: the beginning of a line or record.
    rest: Range<usize>,
    giant: Option<MutexGuard<'b, ()>>,
    /// See [`CachedBlock::may_have_filled_tear`].
    may_have_filled_tear: bool,
}

impl<'a, 'b> Indexer<'a, 'b> {
    /// `reader` must stand at the start of `interval`.
    pub fn new(tools: &'a mut Tools<'b>, reader: &'a mut dyn Reader, interval: Interval) -> Self {
        let mut index = BlockIndex::new(tools.format, tools.secret, interval.from.framing);
        tools.rules.inspect(|rules| index.note_rules(rules));
        Self {
            tools,
            reader,
            interval,
            index,
            chunks: Vec::new(),
            cursor: interval.from,
            unread_bytes: 0,
            rest: 0..0,
            giant: None,
            may_have_filled_tear: false,
        }
    }

    /// Indexes a new block of about `bytes_max`, whose error spans are meant to fit `error_bytes_max`.
    pub async fn index(
        mut self,
        bytes_max: usize,
        error_bytes_max: usize,
    ) -> Result<(CachedBlock, Stop), SourceError> {
        self.index.limit_errors(error_bytes_max.max(LISTED_ERROR_BYTES_MIN));
        let deadline = Instant::now() + BLOCK_TIME_MAX;
        let stop = loop {
            let wanted_bytes = bytes_max.saturating_sub(self.read_bytes() - self.unread_bytes);
            let more = self.step(STEP_BYTES.min(bytes_max), wanted_bytes).await?;
            let (bytes, errors) = (self.index.counts().bytes as usize, self.index.error_bytes());
            let bytes = bytes - self.unread_bytes + self.unread_bytes / UNREAD_BYTES_FACTOR;
            let index_bytes = self.index.bytes() + self.index.synopsis_bytes();
            let is_full = bytes >= bytes_max
                || index_bytes >= INDEX_BYTES_MAX
                || errors > error_bytes_max / 2
                || bytes > 0 && Instant::now() >= deadline;
            let is_overfull = bytes >= bytes_max + BUFFERED_BYTES_MAX
                || index_bytes >= 2 * INDEX_BYTES_MAX
                || errors > error_bytes_max / 4 * 3;
            match more {
                More::None => break Stop::IntervalEnd,
                More::AfterTransaction => break Stop::OpenTransaction,
                More::AfterPause => break Stop::Full,
                More::Unbuffered if is_full => break Stop::Full,
                More::Buffered if is_overfull => break Stop::Full,
                More::Unbuffered | More::Buffered => {}
            }
        };
        if stop == Stop::IntervalEnd && self.interval.until.is_final {
            self.end_stream()?;
        }
        Ok((self.into_new_block()?, stop))
    }

    /// Indexes a new block of just the first so many `bytes`, which were read a moment ago and end with a line or record.
    pub async fn index_first(
        mut self,
        bytes: usize,
        error_bytes_max: usize,
    ) -> Result<CachedBlock, SourceError> {
        self.index.limit_errors(error_bytes_max.max(LISTED_ERROR_BYTES_MIN));
        self.read_up_to(bytes).await?;
        self.into_new_block()
    }

    fn into_new_block(self) -> Result<CachedBlock, SourceError> {
        let block = Block {
            stream: self.interval.stream,
            start: self.interval.from,
            end: Cursor { framing: self.index.framing(), ..self.reader.cursor(self.rest.len())? },
            counts: Counts { stored_bytes: self.reader.stored_bytes(), ..self.index.counts() },
            digest: self.index.digest(),
        };
        let cached = CachedBlock::new(block, self.index, self.chunks);
        Ok(CachedBlock { may_have_filled_tear: self.may_have_filled_tear, ..cached })
    }

    /// Indexes `block` again, and checks that this gives what it gave the first time.
    pub async fn index_again(
        mut self,
        block: Block,
        leniency: Leniency,
    ) -> Result<CachedBlock, SourceError> {
        self.index.set_leniency(leniency);
        self.index.limit_errors(0);
        self.read_up_to(block.counts.bytes as usize).await?;
        let skipped_offsets =
            (block.end.offset - block.start.offset).saturating_sub(block.counts.bytes);
        let ends_file = !self.tools.is_remote && skipped_offsets >= FileMap::STRIDE / 2;
        if block.end.has_ended() || ends_file {
            self.end_stream()?;
        }
        let (found, expected) = (self.index.counts(), block.counts);
        if (found.positions, found.bytes, self.index.digest())
            != (expected.positions, expected.bytes, block.digest)
        {
            return Err(Change::Replaced.into());
        }
        Ok(CachedBlock::new(block, self.index, self.chunks))
    }

    /// Indexes the first so many `bytes`, which the interval is known to have had.
    async fn read_up_to(&mut self, bytes: usize) -> Result<(), SourceError> {
        while self.read_bytes() < bytes {
            let left_bytes = bytes - self.read_bytes();
            let more = self.step(STEP_BYTES.min(left_bytes), left_bytes).await?;
            if self.read_bytes() < bytes {
                check_has_more(more)?;
            }
            // No block that was really indexed gets here. A made-up one must not break the budget.
            if self.index.bytes() > 4 * INDEX_BYTES_MAX + RECORD_INDEX_BYTES_MAX {
                return Err(Change::Replaced.into());
            }
        }
        Ok(())
    }

    fn read_bytes(&self) -> usize {
        self.index.counts().bytes as usize + self.rest.len()
    }

    /// Reads up to `step_bytes`, and indexes the lines or records that are whole by then.
    async fn step(&mut self, step_bytes: usize, wanted_bytes: usize) -> Result<More, SourceError> {
        let is_between_records = self.rest.is_empty() && self.index.framing() == Framing::LineStart;
        if is_between_records
            && let Some(IndexedRecord { index, bytes, more }) =
                self.reader.take_index(self.tools.rules).await?
        {
            self.index.push_indexed(index, bytes);
            self.unread_bytes += bytes;
            return self.add_chunk(bytes, ByteCache::NOWHERE).map(|()| more);
        }
        self.make_room(step_bytes).await;
        let buffer = &mut self.tools.scratch[self.rest.end..][..step_bytes];
        let Filled { bytes, more } = self.reader.read(buffer, wanted_bytes).await?;
        self.rest.end += bytes;
        let fed_bytes = self
            .index
            .feed(&self.tools.scratch[self.rest.clone()], self.tools.rules.unwrap_or(&NO_RULES));
        if self.tools.format == Format::OtlpProto && !self.tools.is_remote {
            let fed = &self.tools.scratch[self.rest.start..][..fed_bytes];
            self.may_have_filled_tear |= Format::OtlpProto.items(fed).any(seems_filled);
        }
        self.consume(fed_bytes)?;
        Ok(more)
    }

    fn end_stream(&mut self) -> Result<(), SourceError> {
        self.index.end_stream(
            &self.tools.scratch[self.rest.clone()],
            self.tools.rules.unwrap_or(&NO_RULES),
        );
        self.consume(self.rest.len())
    }

    /// Moves past bytes that were just indexed. In a remote source, they become a cached chunk.
    fn consume(&mut self, bytes: usize) -> Result<(), SourceError> {
        let consumed = self.rest.start..self.rest.start + bytes;
        self.rest.start = consumed.end;
        if self.tools.is_remote && bytes > 0 {
            let chunk = &self.tools.scratch[consumed];
            let cache = self.tools.cache.filter(|it| !overwhelms(bytes, it));
            self.add_chunk(bytes, cache.map_or(ByteCache::NOWHERE, |it| it.push(chunk)))?;
        }
        Ok(())
    }

    /// Makes a chunk of the last so many `bytes` that were indexed.
    fn add_chunk(&mut self, bytes: usize, address: u64) -> Result<(), SourceError> {
        let end = self.index.counts().bytes as u32;
        let next = Cursor { framing: self.index.framing(), ..self.reader.cursor(self.rest.len())? };
        let cursor = std::mem::replace(&mut self.cursor, next);
        let (bytes, connection) = (end - bytes as u32..end, self.reader.connection());
        self.chunks.push(Chunk { bytes, cursor, connection, address: address.into() });
        Ok(())
    }

    /// Moves the rest to the start of the scratch memory, and makes room for `step_bytes` after it.
    async fn make_room(&mut self, step_bytes: usize) {
        let scratch = &mut *self.tools.scratch;
        scratch.resize(scratch.len().max(SCRATCH_BYTES), 0);
        let aligned = scratch.as_ptr().addr().wrapping_neg() % CACHE_LINE_BYTES;
        if self.rest.start > aligned || self.rest.is_empty() {
            scratch.copy_within(self.rest.clone(), aligned);
            self.rest = aligned..aligned + self.rest.len();
        }
        let needed_bytes = self.rest.end + step_bytes;
        if needed_bytes > GIANT_BYTES_MIN && self.giant.is_none() {
            self.giant = Some(self.tools.giant_lock.lock().await);
            self.tools.open_records.lock().unwrap().shrink();
        }
        if let Some(cache) = self.tools.cache.filter(|it| overwhelms(self.rest.len(), it)) {
            cache.empty();
        }
        if scratch.len() < needed_bytes {
            // It is moved only once, as each move leaves used pages with the allocator.
            scratch.reserve_exact((RECORD_BYTES_MAX + SCRATCH_BYTES).saturating_sub(scratch.len()));
            scratch.resize(needed_bytes, 0);
        }
    }
}

/// Whether a record of so many `bytes` is a giant that would only overwrite all of `cache`, which then gives way to it.
fn overwhelms(bytes: usize, cache: &ByteCache) -> bool {
    bytes > GIANT_BYTES_MIN.max(cache.capacity())
}

impl Tools<'_> {
    /// Gives back what a giant record has taken, as pulling its spans may need as much.
    pub fn release_giant(&mut self) {
        if self.scratch.len() > GIANT_BYTES_MIN {
            self.scratch.truncate(SCRATCH_BYTES);
            self.scratch.shrink_to_fit();
        }
    }
}

impl Drop for Tools<'_> {
    fn drop(&mut self) {
        self.release_giant();
    }
}
