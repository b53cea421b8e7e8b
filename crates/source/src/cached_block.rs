//! What a collector keeps of a block, and how it gets at the block's bytes again.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use etg_core::{Block, ConnectionId};
use etg_index::BlockIndex;
use etg_stream::{Cursor, StreamId};
use serde::{Deserialize, Serialize};

use crate::byte_cache::ByteCache;
use crate::long_records::pieces::LongRecord;
use crate::source::{Change, Filled, More, Reader, SourceError};

/// In a file, ranges this close are read in one call, which costs about as much as copying the gap.
const GAP_BYTES_MAX: u32 = 2 << 10;
/// One such call reads no more than this, which stays in the processor's cache.
const SPAN_GROUP_BYTES_MAX: u32 = 128 << 10;
/// From a remote source, one fetch is sized for all wanted ranges that are no further apart than this.
const FETCH_GAP_BYTES_MAX: u32 = 256 << 10;
/// A chunk is read in pieces of this size, so that a giant record is never held whole beside its items.
const PIECE_BYTES: usize = 1 << 20;

/// A block and its index. Its bytes are not part of it.
#[derive(Debug, Serialize, Deserialize)]
pub struct CachedBlock {
    /// Which block this is.
    pub block: Block,
    /// Finds its spans.
    pub index: BlockIndex,
    /// In a remote source, the whole block in order. Otherwise none.
    pub(crate) chunks: Vec<Chunk>,
    /// Set if the block is one record that is read in pieces.
    #[serde(skip)]
    pub(crate) long_record: Option<LongRecord>,
    /// Whether a record of this new block of a file [seems to be filled up](crate::filled_tears) by later ones.
    pub(crate) may_have_filled_tear: bool,
    /// Held while its lines are fetched or its records are opened, so that pulls which want the same ones wait for one reading.
    #[serde(skip)]
    pub(crate) opening: tokio::sync::Mutex<()>,
}

/// Some whole lines or records of a block: the unit that is cached, and fetched again.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    /// Counted from the block's start.
    pub bytes: Range<u32>,
    /// Where the source has it.
    pub cursor: Cursor,
    /// In a log of requests, a chunk is one record, which has come on this.
    pub connection: ConnectionId,
    /// Where it was last put in the [`ByteCache`].
    pub address: AtomicU64,
}

/// Some bytes of a block that are to be copied to a place in a reply.
#[derive(Debug)]
pub(crate) struct Copy {
    pub from: Range<u32>,
    pub to: usize,
}

impl Copy {
    fn target<'a>(&self, out: &'a mut [u8]) -> &'a mut [u8] {
        &mut out[self.to..self.to + self.from.len()]
    }

    /// Makes as much of the copy as lies in `bytes`, which are those of the block from `start` on.
    fn make(&self, start: u32, bytes: &[u8], out: &mut [u8]) {
        let common = self.from.start.max(start)..self.from.end.min(start + bytes.len() as u32);
        if !common.is_empty() {
            self.target(out)[(common.start - self.from.start) as usize..][..common.len()]
                .copy_from_slice(&bytes[(common.start - start) as usize..][..common.len()]);
        }
    }
}

impl CachedBlock {
    pub(crate) fn new(block: Block, index: BlockIndex, mut chunks: Vec<Chunk>) -> Self {
        chunks.shrink_to_fit();
        Self {
            block,
            index,
            chunks,
            long_record: None,
            may_have_filled_tear: false,
            opening: Default::default(),
        }
    }

    /// The memory that it holds.
    pub fn heap_bytes(&self) -> usize {
        self.index.bytes() + self.index.synopsis_bytes() + size_of_val(&self.chunks[..])
    }

    /// Whether serializing it keeps all that a pull needs. The pieces of a long record are not kept.
    pub fn can_be_serialized(&self) -> bool {
        self.long_record.is_none()
    }

    /// Whether two entries, each given by its record and its number in the block, are [opened](crate::BlockReader::open_records) together.
    pub fn opens_together(&self, a: (u32, usize), b: (u32, usize)) -> bool {
        a.0 == b.0
            && self.long_record.as_ref().is_none_or(|it| it.piece_of(a.1) == it.piece_of(b.1))
    }

    fn chunk_of(&self, copy: &Copy) -> usize {
        self.chunks.partition_point(|chunk| chunk.bytes.end <= copy.from.start)
    }

    /// The nearest place before byte `at` of the block from which the source can be read, and its number.
    pub(crate) fn restart_before(&self, at: u32) -> (Cursor, u32) {
        match self.chunks.get(self.chunks.partition_point(|chunk| chunk.bytes.end <= at)) {
            Some(chunk) => (chunk.cursor, chunk.bytes.start),
            None => (self.block.start, 0),
        }
    }

    /// Where a remote source has the record `line`, or the nearest place before it.
    pub fn cursor_of(&self, line: u32) -> (StreamId, Cursor) {
        (self.block.stream, self.restart_before(self.index.bytes_of(line).start).0)
    }

    /// The connection on which the record `line` has come to a receiver.
    pub fn connection_of(&self, line: u32) -> ConnectionId {
        let at = self.index.bytes_of(line).start;
        let chunk = self.chunks.get(self.chunks.partition_point(|chunk| chunk.bytes.end <= at));
        chunk.map_or(ConnectionId::UNKNOWN, |it| it.connection)
    }

    /// Fills `record` with the block's bytes from `at` on. `reader` stands at byte `next`, which is not
    /// after `at`. The caller means to go on up to byte `until`.
    pub(crate) async fn read_record(
        &self,
        (reader, mut next): (&mut dyn Reader, u32),
        Range { start: at, end: until }: Range<u32>,
        record: &mut [u8],
    ) -> Result<(), SourceError> {
        let (cursor, start) = self.restart_before(at);
        if self.chunks.is_empty() {
            reader.seek(cursor, at.into());
            next = at;
        } else if start > next {
            reader.seek(cursor, 0);
            next = start;
        }
        while next < at {
            let unwanted = record.len().min((at - next) as usize);
            read_exact(reader, &mut record[..unwanted], (until - next) as usize).await?;
            next += unwanted as u32;
        }
        read_exact(reader, record, (until - at) as usize).await.map(drop)
    }

    /// Makes `copy` out of `cache`, and returns whether the bytes were still there.
    pub(crate) fn copy_cached(&self, copy: &Copy, cache: &ByteCache, out: &mut [u8]) -> bool {
        let chunk = &self.chunks[self.chunk_of(copy)];
        let address = chunk.address.load(Relaxed) + u64::from(copy.from.start - chunk.bytes.start);
        cache.read(address, copy.target(out))
    }

    /// Makes `copies`, which are in the order of the block, out of a local source.
    pub(crate) async fn copy_local(
        &self,
        mut copies: &[Copy],
        reader: &mut dyn Reader,
        out: &mut [u8],
    ) -> Result<(), SourceError> {
        let mut buffer = Vec::new();
        while let Some(first) = copies.first() {
            let (group, end) = nearby(copies, GAP_BYTES_MAX, SPAN_GROUP_BYTES_MAX);
            let (start, bytes) = (first.from.start, (end - first.from.start) as usize);
            reader.seek(self.block.start, start.into());
            if group == 1 {
                read_exact(reader, first.target(out), bytes).await?;
            } else {
                buffer.resize(buffer.len().max(bytes), 0);
                read_exact(reader, &mut buffer[..bytes], bytes).await?;
                copies[..group].iter().for_each(|copy| copy.make(start, &buffer, out));
            }
            copies = &copies[group..];
        }
        Ok(())
    }

    /// The cursor of the chunk that holds `copy`, and how much to fetch from there for it and for
    /// those of the later `copies` that are near.
    pub(crate) fn fetch_for(&self, copies: &[Copy]) -> (Cursor, usize) {
        let (group, _) = nearby(copies, FETCH_GAP_BYTES_MAX, u32::MAX);
        let [first, last] = [0, group - 1].map(|copy| &self.chunks[self.chunk_of(&copies[copy])]);
        (first.cursor, (last.bytes.end - first.bytes.start) as usize)
    }

    /// Makes `copies`, which are in the order of the block, out of a remote source. `reader` stands at
    /// the cursor that [`Self::fetch_for`] has named.
    ///
    /// A server sends whole batches, and a dense pull is answered in several replies. So the chunks
    /// that a fetch brings go into `cache` again, those after the last wanted one included.
    pub(crate) async fn copy_remote(
        &self,
        mut copies: &[Copy],
        reader: &mut dyn Reader,
        cache: &ByteCache,
        out: &mut [u8],
    ) -> Result<(), SourceError> {
        let (mut buffer, mut next, mut more) =
            (Vec::new(), self.chunk_of(&copies[0]), More::Unbuffered);
        let mut unwanted_bytes_max = cache.capacity() / 3;
        loop {
            let wanted_bytes = match copies.first() {
                Some(copy) => {
                    let (cursor, wanted_bytes) = self.fetch_for(copies);
                    if std::mem::replace(&mut next, self.chunk_of(copy)) != next {
                        reader.seek(cursor, 0);
                    }
                    wanted_bytes
                }
                None if more == More::Buffered
                    && next < self.chunks.len()
                    && unwanted_bytes_max > 0 =>
                {
                    unwanted_bytes_max =
                        unwanted_bytes_max.saturating_sub(self.chunks[next].bytes.len());
                    1
                }
                None => return Ok(()),
            };
            let chunk = &self.chunks[next];
            let within = copies.partition_point(|copy| copy.from.start < chunk.bytes.end);
            let is_cached = chunk.bytes.len() <= cache.capacity();
            let address = is_cached.then(|| cache.reserve(chunk.bytes.len()));
            for start in chunk.bytes.clone().step_by(PIECE_BYTES) {
                buffer.resize(PIECE_BYTES.min((chunk.bytes.end - start) as usize), 0);
                let done_bytes = (start - chunk.bytes.start) as usize;
                more = read_exact(reader, &mut buffer, wanted_bytes.saturating_sub(done_bytes))
                    .await?;
                copies[..within].iter().for_each(|copy| copy.make(start, &buffer, out));
                if let Some(address) = address {
                    cache.write(address + done_bytes as u64, &buffer);
                }
            }
            if let Some(address) = address {
                chunk.address.store(address, Relaxed);
            }
            (copies, next) = (&copies[within..], next + 1);
        }
    }
}

/// How many of the first `copies` form a group without larger gaps than `gap_bytes`, and no larger in
/// all than `bytes_max` unless it is a single one. Also returns where that group ends.
fn nearby(copies: &[Copy], gap_bytes: u32, bytes_max: u32) -> (usize, u32) {
    let Range { start, mut end } = copies[0].from;
    let joining = copies[1..].iter().take_while(|Copy { from, .. }| {
        let joins = from.start <= end + gap_bytes && from.end.max(end) - start <= bytes_max;
        end = if joins { end.max(from.end) } else { end };
        joins
    });
    (1 + joining.count(), end)
}

/// Fills all of `buffer` with bytes that were read before. Returns what follows them.
async fn read_exact(
    reader: &mut dyn Reader,
    mut buffer: &mut [u8],
    mut wanted_bytes: usize,
) -> Result<More, SourceError> {
    loop {
        let Filled { bytes, more } = reader.read(buffer, wanted_bytes.max(buffer.len())).await?;
        (buffer, wanted_bytes) = (&mut buffer[bytes..], wanted_bytes.saturating_sub(bytes));
        if buffer.is_empty() {
            return Ok(more);
        }
        check_has_more(more)?;
    }
}

/// Fails if a reader has nothing more of a block that was once read in full.
pub(crate) fn check_has_more(more: More) -> Result<(), SourceError> {
    match more {
        More::None => Err(Change::Replaced.into()),
        // A new leader may not know yet that a transaction has ended.
        More::AfterTransaction => {
            Err(SourceError::Unavailable("its server does not have all of it yet".into()))
        }
        More::Buffered | More::Unbuffered | More::AfterPause => Ok(()),
    }
}
