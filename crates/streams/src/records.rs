//! Streams that are found by record, not by byte: Kafka's partitions.
//!
//! To an index they look like files. But they can only be read forwards from an [`Anchor`], and how
//! many bytes they have shows only as they are read.

use std::sync::MutexGuard;

use etg_core::{Anchor, Block, Framing};

use crate::reader::{BLOCK_INDEX_BYTES_MAX, BLOCK_LINES_MAX, STEP_BYTES};
use crate::recent::Kept;
use crate::{BLOCK_BYTES_MAX, BlockReader, LoadedBlock, ReadError, Recent, ScanEnd};

/// A scan aims this far below a block's limit, so that it can stop where a fetch does.
const SLACK_BYTES: usize = 3 << 19;
/// A scan answers after this many reads that found only aborted records.
const EMPTY_READS_MAX: u32 = 64;

/// One open stream of records.
pub trait RecordStream {
    /// Where the newest bytes are kept.
    fn recent(&self) -> MutexGuard<'_, Recent>;

    /// Reading goes on at `from`. Any end that was seen before is forgotten.
    fn seek(&self, from: Anchor);

    /// Until the next seek, takes the stream to end at `offset`, where it once did.
    fn stop_at(&self, offset: u64);

    /// Fails unless the end that reading has caught up with was truly the stream's. Returns
    /// [`ScanEnd::written`].
    fn confirm_end(&self) -> Result<u64, ReadError>;

    /// Fills some of `buffer` with records in their framing, after at most one fetch. That fetch is
    /// sized for `wanted_bytes`.
    fn read(&self, buffer: &mut [u8], wanted_bytes: usize) -> Result<Filled, ReadError>;
}

/// What a [`RecordStream::read`] came to.
#[derive(Clone, Copy, Debug)]
pub struct Filled {
    /// How much it filled, which may be nothing.
    pub bytes: usize,
    /// Of the next byte.
    pub anchor: Anchor,
    /// All that was fetched has been read, so to stop here wastes nothing.
    pub is_drained: bool,
    /// Since the seek it has done much work for few bytes, so a scan should answer now.
    pub is_spent: bool,
    /// It has reached its stop, or an end that was observed since the seek.
    pub caught_up: bool,
    /// And nothing after that end counts.
    pub has_ended: bool,
    /// An open transaction has been hiding newer records for a while.
    pub is_held_back: bool,
}

/// How to get at a block's bytes again.
#[derive(Debug, Default)]
pub struct Marks {
    /// Places from which to fetch, each in bytes from the block's start.
    anchors: Vec<(usize, Anchor)>,
    pub(crate) kept: Kept,
}

impl Marks {
    const APART_BYTES_MIN: usize = 16 << 10;

    /// The memory that they hold.
    pub fn heap_bytes(&self) -> usize {
        self.anchors.capacity() * size_of::<(usize, Anchor)>() + self.kept.heap_bytes()
    }

    fn note(&mut self, at: usize, anchor: Anchor) {
        if self.anchors.last().is_none_or(|&(last, _)| at >= last + Self::APART_BYTES_MIN) {
            self.anchors.push((at, anchor));
        }
    }

    /// The marks on both sides of the byte `at`: where the first is with its anchor, and where the
    /// second is.
    pub(crate) fn around(&self, at: usize) -> (usize, Anchor, Option<usize>) {
        let next = self.anchors.partition_point(|&(mark, _)| mark <= at);
        let (mark, anchor) = self.anchors[next - 1];
        (mark, anchor, self.anchors.get(next).map(|&(mark, _)| mark))
    }
}

/// One pass that lengthens a block.
struct Pass<'a> {
    records: &'a dyn RecordStream,
    reader: &'a mut BlockReader,
    loaded: &'a mut LoadedBlock,
    /// How much at the start of the reader's scratch is not indexed yet: the beginning of a line.
    rest_bytes: usize,
    keeps_bytes: bool,
}

impl<'a> Pass<'a> {
    fn new(
        records: &'a dyn RecordStream,
        reader: &'a mut BlockReader,
        loaded: &'a mut LoadedBlock,
    ) -> Self {
        let anchor = loaded.index.end().anchor;
        records.seek(anchor);
        loaded.marks.note(indexed_bytes(loaded), anchor);
        Self { records, reader, loaded, rest_bytes: 0, keeps_bytes: true }
    }

    fn read_bytes(&self) -> usize {
        indexed_bytes(self.loaded) + self.rest_bytes
    }

    /// Reads and indexes up to `step_bytes`, with fetches that aim at `goal_bytes` for the block.
    fn step(&mut self, step_bytes: usize, goal_bytes: usize) -> Result<Filled, ReadError> {
        let (start, wanted_bytes) =
            (indexed_bytes(self.loaded), goal_bytes.saturating_sub(self.read_bytes()));
        let (LoadedBlock { index, marks, .. }, scratch) =
            (&mut *self.loaded, &mut self.reader.scratch);
        scratch.resize(scratch.len().max(self.rest_bytes + step_bytes), 0);
        let read =
            self.records.read(&mut scratch[self.rest_bytes..][..step_bytes], wanted_bytes)?;
        self.reader.read_bytes += read.bytes as u64;
        let filled = self.rest_bytes + read.bytes;
        let fed = index.feed(&scratch[..filled], &self.reader.rules);
        if self.keeps_bytes {
            self.records.recent().push(&mut marks.kept, start, &scratch[..fed]);
        }
        if fed > 0 {
            scratch.copy_within(fed..filled, 0);
        }
        self.rest_bytes = filled - fed;
        // A record ends in a whole line, so the rest is all of the anchor's record.
        let skip_bytes = read.anchor.skip_bytes.checked_sub(self.rest_bytes as u32);
        let anchor = Anchor { skip_bytes: skip_bytes.ok_or(ReadError::Replaced)?, ..read.anchor };
        index.anchor(anchor);
        marks.note(start + fed, anchor);
        Ok(read)
    }

    fn end_stream(self) {
        self.loaded.index.end_stream(&[], &self.reader.rules);
    }
}

pub(crate) fn indexed_bytes(loaded: &LoadedBlock) -> usize {
    (loaded.index.end().offset - loaded.index.start().offset) as usize
}

/// See [`BlockReader::scan`].
pub(crate) fn scan(
    records: &dyn RecordStream,
    reader: &mut BlockReader,
    loaded: &mut LoadedBlock,
    bytes_max: usize,
    until: Option<u64>,
) -> Result<ScanEnd, ReadError> {
    if loaded.index.end().has_ended() {
        return Ok(ScanEnd { caught_up: true, ..ScanEnd::default() });
    }
    let goal_bytes = bytes_max.min(BLOCK_BYTES_MAX - SLACK_BYTES);
    let (mut pass, mut empty_reads) = (Pass::new(records, reader, loaded), 0);
    if let Some(offset) = until {
        records.stop_at(offset);
    }
    while !is_full(pass.loaded) {
        let Filled { bytes, is_drained, is_spent, caught_up, has_ended, is_held_back, .. } =
            pass.step(STEP_BYTES, goal_bytes)?;
        empty_reads += u32::from(bytes == 0);
        let has_enough = pass.read_bytes() >= goal_bytes || empty_reads >= EMPTY_READS_MAX;
        if caught_up || is_spent || is_drained && has_enough {
            let written = if caught_up { records.confirm_end()? } else { 0 };
            if has_ended {
                pass.end_stream();
            }
            return Ok(ScanEnd { caught_up, written, is_held_back });
        }
    }
    Ok(ScanEnd::default())
}

fn is_full(loaded: &LoadedBlock) -> bool {
    let lines = loaded.index.end().position - loaded.index.start().position;
    indexed_bytes(loaded) >= BLOCK_BYTES_MAX
        || lines >= BLOCK_LINES_MAX
        || loaded.index.records_bytes() >= BLOCK_INDEX_BYTES_MAX
}

/// See [`BlockReader::read_up_to`].
pub(crate) fn read_up_to(
    records: &dyn RecordStream,
    reader: &mut BlockReader,
    loaded: &mut LoadedBlock,
    block: &Block,
    keeps_bytes: bool,
) -> Result<(), ReadError> {
    if !crate::reader::could_be_scanned(block) {
        return Err(ReadError::NoSuchBlock);
    }
    if loaded.index.covers(&block.end) {
        return Ok(());
    }
    let goal_bytes = block.bytes() as usize;
    let mut pass = Pass { keeps_bytes, ..Pass::new(records, reader, loaded) };
    while let left_bytes @ 1.. = goal_bytes.saturating_sub(pass.read_bytes()) {
        if is_full(pass.loaded) && left_bytes > STEP_BYTES {
            return Err(ReadError::NoSuchBlock);
        }
        let read = pass.step(left_bytes.min(STEP_BYTES), goal_bytes)?;
        if read.caught_up && pass.read_bytes() < goal_bytes {
            return Err(falls_short(records, read.anchor, block.end.anchor));
        }
    }
    if block.end.framing == Framing::Ended {
        pass.end_stream();
    }
    // The scan may have gone on past markers and aborted records, which leave no bytes.
    loaded.index.anchor(block.end.anchor);
    if *loaded.index.end() == block.end { Ok(()) } else { Err(ReadError::Replaced) }
}

pub(crate) fn falls_short(
    records: &dyn RecordStream,
    reached: Anchor,
    needed: Anchor,
) -> ReadError {
    // It also turns the reader away from a broker that will never have more.
    if let Err(error) = records.confirm_end() {
        return error;
    }
    if reached.record < needed.record {
        return ReadError::Io(std::io::Error::other("its broker does not have all of it yet"));
    }
    ReadError::Shrunk
}
