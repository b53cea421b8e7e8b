//! From a stream's bytes to a block's index.

use std::ops::Range;

use etg_core::line::LINE_BYTES_MAX;
use etg_core::otlp::RECORD_BYTES_MAX;
use etg_core::{Block, BlockIndex, Cursor, RECORD_INDEX_BYTES_MAX, Rules};

use crate::{ByteStream, Extent, LoadedBlock, ReadError};

/// A scan stops once a block has this many bytes, or fewer if it is told so.
pub const BLOCK_BYTES_MAX: usize = 8 << 20;
/// It also stops at this many lines, so that short lines cannot make an index huge.
pub(crate) const BLOCK_LINES_MAX: u64 = 64 << 10;
/// And at this much index of OTLP records.
pub(crate) const BLOCK_INDEX_BYTES_MAX: usize = 1 << 20;
/// No block is larger, though the longest record may start just before a scan would stop.
pub const BLOCK_BYTES_POSSIBLE: usize = BLOCK_BYTES_MAX + SCRATCH_BYTES + RECORD_BYTES_MAX;
/// Bytes are indexed in steps that stay in the processor's cache.
pub(crate) const STEP_BYTES: usize = 128 << 10;
/// The most that a scan of lines holds unindexed: the longest, and a step. Records may need more.
const SCRATCH_BYTES: usize = LINE_BYTES_MAX + STEP_BYTES;
/// Vectors load faster if none lies across two of these.
const CACHE_LINE_BYTES: usize = 64;
/// What a giant record took is given back, as pulling its spans may need as much.
const SCRATCH_KEPT_BYTES_MAX: usize = 4 << 20;
/// How many bytes before a cursor go into its seal.
pub const SEAL_BYTES: usize = 512;

/// Checks that `stream` is still the one in which `cursor` was made.
pub(crate) fn check_cursor(stream: &dyn ByteStream, cursor: &Cursor) -> Result<(), ReadError> {
    if seal_at(stream, cursor.offset)? != cursor.seal {
        return Err(ReadError::Replaced);
    }
    if cursor.has_ended() && stream.extent()?.bytes > cursor.offset {
        return Err(ReadError::GrownAfterEnd);
    }
    Ok(())
}

fn seal_at(stream: &dyn ByteStream, offset: u64) -> Result<u64, ReadError> {
    if offset == 0 {
        return Ok(Cursor::default().seal);
    }
    let mut tail = [0; SEAL_BYTES];
    let tail = &mut tail[..offset.min(SEAL_BYTES as u64) as usize];
    stream.read_at(offset - tail.len() as u64, tail)?;
    Ok(xxhash_rust::xxh3::xxh3_64(tail))
}

/// Reads and indexes blocks.
#[derive(Debug)]
pub struct BlockReader {
    pub(crate) rules: Rules,
    /// Holds the bytes that are being indexed.
    pub(crate) scratch: Vec<u8>,
    pub(crate) read_bytes: u64,
}

/// Where a read stops.
struct Stop {
    offset: u64,
    ends_stream: bool,
    /// Earlier, if the block is full by then.
    block_bytes_max: Option<usize>,
}

impl BlockReader {
    /// A reader that marks errors by `rules`.
    pub fn new(rules: Rules) -> Self {
        Self { rules, scratch: vec![0; SCRATCH_BYTES + CACHE_LINE_BYTES], read_bytes: 0 }
    }

    /// How much it has read so far.
    pub fn read_bytes(&self) -> u64 {
        self.read_bytes
    }

    /// Lengthens `loaded` by what is new in the stream, until it has about `bytes_max` bytes.
    /// It reads nothing past `until`, which is an earlier end of the stream. Returns whether it
    /// caught up with that or the stream, rather than filling the block.
    pub fn scan(
        &mut self,
        stream: &dyn ByteStream,
        loaded: &mut LoadedBlock,
        bytes_max: usize,
        until: Option<u64>,
    ) -> Result<bool, ReadError> {
        let mut extent = stream.extent()?;
        if let Some(bytes) = until.filter(|&until| until < extent.bytes) {
            extent = Extent { bytes, has_ended: false };
        }
        check_cursor(stream, loaded.index.end())?;
        if loaded.index.end().has_ended() || extent.bytes < loaded.index.end().offset {
            return Ok(true);
        }
        let block_bytes_max = Some(bytes_max.clamp(1, BLOCK_BYTES_MAX));
        let stop = Stop { offset: extent.bytes, ends_stream: extent.has_ended, block_bytes_max };
        self.read(stream, &mut loaded.index, &stop)
    }

    /// Lengthens `loaded`, if need be, to the end of `block`, which some collector has scanned
    /// before, and checks that this gives what that scan gave.
    pub fn read_up_to(
        &mut self,
        stream: &dyn ByteStream,
        loaded: &mut LoadedBlock,
        block: &Block,
    ) -> Result<(), ReadError> {
        if !could_be_scanned(block) {
            return Err(ReadError::NoSuchBlock);
        }
        if loaded.index.covers(&block.end) {
            return Ok(());
        }
        assert!(loaded.index.end().offset <= block.end.offset, "this is another block's index");
        let end = &block.end;
        let stop = Stop { offset: end.offset, ends_stream: end.has_ended(), block_bytes_max: None };
        self.read(stream, &mut loaded.index, &stop)?;
        if loaded.index.end() == end { Ok(()) } else { Err(ReadError::Replaced) }
    }

    /// Returns whether it got to the stop's offset.
    fn read(
        &mut self,
        stream: &dyn ByteStream,
        index: &mut BlockIndex,
        stop: &Stop,
    ) -> Result<bool, ReadError> {
        let block_bytes = |index: &BlockIndex| (index.end().offset - index.start().offset) as usize;
        let (bytes_max, lines_max, index_bytes_max) = match stop.block_bytes_max {
            Some(bytes_max) => (bytes_max, BLOCK_LINES_MAX, BLOCK_INDEX_BYTES_MAX),
            None => (
                usize::MAX,
                BLOCK_LINES_MAX + STEP_BYTES as u64,
                BLOCK_INDEX_BYTES_MAX + RECORD_INDEX_BYTES_MAX + 16 * STEP_BYTES,
            ),
        };
        // What was read but is not indexed yet: the beginning of a line.
        let mut rest = 0..0;
        let got_there = loop {
            let offset = index.end().offset + rest.len() as u64;
            if offset == stop.offset {
                break true;
            }
            let lines = index.end().position - index.start().position;
            if block_bytes(index) >= bytes_max
                || lines >= lines_max
                || index.records_bytes() >= index_bytes_max
            {
                break false;
            }
            let step = (stop.offset - offset).min(STEP_BYTES.min(bytes_max) as u64) as usize;
            let room = room_for(step, &mut rest, &mut self.scratch);
            stream.read_at(offset, &mut room[rest.end..rest.end + step])?;
            rest.end += step;
            self.read_bytes += step as u64;
            rest.start += index.feed(&room[rest.clone()], &self.rules);
        };
        if got_there && stop.ends_stream {
            let room = room_for(0, &mut rest, &mut self.scratch);
            index.end_stream(&room[rest], &self.rules);
        }
        if self.scratch.len() > SCRATCH_KEPT_BYTES_MAX {
            self.scratch.truncate(SCRATCH_BYTES);
            self.scratch.shrink_to_fit();
        }
        index.seal(seal_at(stream, index.end().offset)?);
        Ok(got_there)
    }
}

/// `scratch`, holding `rest`, with room for `step` more bytes after it.
fn room_for<'a>(step: usize, rest: &mut Range<usize>, scratch: &'a mut Vec<u8>) -> &'a mut [u8] {
    let aligned = scratch.as_ptr().addr().wrapping_neg() % CACHE_LINE_BYTES;
    if rest.start > aligned {
        scratch.copy_within(rest.clone(), aligned);
        *rest = aligned..aligned + rest.len();
    }
    if scratch.len() < rest.end + step {
        // Moved only once, as each move leaves used pages with the allocator.
        scratch.reserve_exact((RECORD_BYTES_MAX + SCRATCH_BYTES).saturating_sub(scratch.len()));
        scratch.resize(rest.end + step, 0);
    }
    scratch
}

/// Keeps a made-up request from making a reader overrun its buffer or its counters.
pub(crate) fn could_be_scanned(block: &Block) -> bool {
    let Cursor { position, offset, spans, errors, malformed, .. } = block.start;
    position.0.max(spans).max(errors).max(malformed) <= offset
        && (offset..=i64::MAX as u64).contains(&block.end.offset)
        && block.bytes() <= BLOCK_BYTES_POSSIBLE as u64
}
