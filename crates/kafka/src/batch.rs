//! One batch of records, as Kafka has stored them since 0.11.
//!
//! Its values are read where they lie, or decompressed a piece at a time. So nothing is allocated for a
//! record, and memory does not grow with how well a batch was compressed.
//!
//! A batch whose checksum is right is what its producer wrote, so reading it again cannot help if it is malformed. Nor can
//! it be taken out of the topic. So it reads as what can be decompressed, followed by [`FILLER`] without end. Each record that
//! cannot be found in that gets one such byte as its value, which every format counts and reports as malformed.

use std::borrow::Cow;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};

use crate::dwindling::Dwindling;
use crate::failure;
use crate::unsnappy::Snappy;
use crate::unzstd::{Zstd, ZstdBudget, is_lack_of_room};

/// The base offset and the length, which counts what follows it.
const PREFIX_BYTES: usize = 12;
const HEADER_BYTES: usize = 61;
const FORMAT_AT: usize = 16;
const LAST_OFFSET_DELTA_AT: usize = 23;
const CODEC_BITS: u16 = 0b111;
const TRANSACTIONAL_BIT: u16 = 1 << 4;
const CONTROL_BIT: u16 = 1 << 5;
const DECOMPRESS_STEP_BYTES: usize = 64 << 10;
/// So many steps can be rewound.
const KEPT_PIECES_MAX: usize = 8;
/// No number ends with this byte, and no text has it.
const FILLER: u8 = 0xff;
/// A malformed batch may claim to have billions of records.
const MALFORMED_RECORDS_MAX: u32 = 100_000;

/// What can be learned of a batch without checking or decompressing it.
pub struct Outline {
    /// Up to past its last record, even if compaction has removed that.
    pub offsets: Range<u64>,
    pub wire_bytes: usize,
}

impl Outline {
    /// That of the first batch in `fetched`, unless the broker has cut it off.
    pub fn of(fetched: &[u8]) -> io::Result<Option<Self>> {
        let Some(mut prefix) = fetched.get(..PREFIX_BYTES) else { return Ok(None) };
        let (base_offset, wire_bytes) =
            (prefix.get_u64(), PREFIX_BYTES + prefix.get_u32() as usize);
        let Some(batch) = fetched.get(..wire_bytes) else { return Ok(None) };
        if wire_bytes < HEADER_BYTES || batch[FORMAT_AT] != 2 {
            return Err(failure(format!("the batch at offset {base_offset} has an old format")));
        }
        let offset_count = u64::from((&batch[LAST_OFFSET_DELTA_AT..]).get_u32()) + 1;
        Ok(Some(Self {
            offsets: base_offset..base_offset.saturating_add(offset_count),
            wire_bytes,
        }))
    }
}

/// A batch whose checksum is right, and whose records are still compressed.
pub struct Batch {
    pub offsets: Range<u64>,
    pub leader_epoch: i32,
    pub producer: i64,
    pub body: Bytes,
    pub checksum: u32,
    attributes: u16,
    count: u32,
}

impl Batch {
    /// Takes the first batch off `fetched`.
    pub fn split_from(fetched: &mut Bytes) -> io::Result<Self> {
        let Outline { offsets, wire_bytes } = Outline::of(fetched)?.ok_or_else(malformed)?;
        let mut batch = fetched.split_to(wire_bytes);
        batch.advance(PREFIX_BYTES);
        let (leader_epoch, _format, checksum) = (batch.get_i32(), batch.get_u8(), batch.get_u32());
        if crc32c::crc32c(&batch) != checksum {
            return Err(failure(format!("the batch at offset {} is damaged", offsets.start)));
        }
        let (attributes, _last_offset_delta) = (batch.get_u16(), batch.get_u32());
        let (_timestamps, producer) = (batch.get_u128(), batch.get_i64());
        let (_producer_epoch, _sequence, count) =
            (batch.get_u16(), batch.get_u32(), batch.get_u32());
        Ok(Self { offsets, leader_epoch, producer, body: batch, checksum, attributes, count })
    }

    pub fn is_transactional(&self) -> bool {
        self.attributes & TRANSACTIONAL_BIT != 0
    }

    /// Whether it is decompressed a piece at a time, and so cannot be read from the middle.
    pub fn is_streamed(&self) -> bool {
        self.attributes & CODEC_BITS != 0
    }

    /// Whether it only marks the end of a transaction.
    pub fn is_marker(&self) -> bool {
        self.attributes & CONTROL_BIT != 0
    }

    /// Starts to decompress it.
    pub fn open(self, zstd: &Arc<ZstdBudget>) -> io::Result<Values> {
        let (buffered, compressed): (_, Box<dyn Read + Send>) = match self.attributes & CODEC_BITS {
            0 => plain(self.body),
            1 => (
                Bytes::new(),
                Box::new(flate2::bufread::MultiGzDecoder::new(Dwindling::new(self.body))),
            ),
            2 => (Bytes::new(), Box::new(Snappy::new(self.body))),
            3 => (
                Bytes::new(),
                Box::new(lz4_flex::frame::FrameDecoder::new(Dwindling::new(self.body))),
            ),
            4 => (Bytes::new(), Box::new(Zstd::new(self.body, zstd.clone()))),
            codec => return Err(failure(format!("compression number {codec} is unknown"))),
        };
        let (taken_bytes, kept, replayed) = Default::default();
        let body = Body { buffered, compressed, taken_bytes, kept, replayed };
        let Self { offsets, checksum, count: records_left, .. } = self;
        let next_offset = offsets.start;
        let progress = Progress { records_left, next_offset, record_end: 0, is_malformed: false };
        Ok(Values { offsets, checksum, progress, body, mark: (progress, 0) })
    }
}

/// The buffered bytes of a body that needs no further decompressing, and what follows them.
fn plain(body: Bytes) -> (Bytes, Box<dyn Read + Send>) {
    match Dwindling::suits(&body) {
        true => (Bytes::new(), Box::new(Dwindling::new(body))),
        false => (body, Box::new(io::empty())),
    }
}

/// The values of a batch's records, in order.
pub struct Values {
    pub offsets: Range<u64>,
    pub checksum: u32,
    progress: Progress,
    body: Body,
    /// The progress and [`Self::taken_bytes`] as they were at the last [mark](Self::mark).
    mark: (Progress, u64),
}

#[derive(Clone, Copy)]
struct Progress {
    records_left: u32,
    /// The one after that of the current record.
    next_offset: u64,
    /// Where in the body the current record ends.
    record_end: u64,
    /// Whether a record could not be found, and so no further one can.
    is_malformed: bool,
}

impl Values {
    /// How much of the decompressed batch lies behind.
    pub fn taken_bytes(&self) -> u64 {
        self.body.taken_bytes
    }

    /// Notes the present place for [`Self::rewind`].
    pub fn mark(&mut self) {
        self.mark = (self.progress, self.body.taken_bytes);
        self.body.kept = vec![self.body.buffered.clone()];
    }

    /// Goes back to the last mark. Returns false if there is none, or too much was read since.
    pub fn rewind(&mut self) -> bool {
        let body = &mut self.body;
        if body.kept.is_empty() {
            return false;
        }
        (self.progress, body.taken_bytes) = self.mark;
        body.replayed.extend(body.kept.drain(..).rev().filter(|piece| !piece.is_empty()));
        body.buffered = Bytes::new();
        true
    }

    /// Moves to the next record. Returns its offset and its value's length, which is 0 for none.
    pub fn next_record(&mut self) -> io::Result<Option<(u64, usize)>> {
        if self.progress.records_left == 0 {
            return Ok(None);
        }
        self.progress.records_left -= 1;
        let (offset, value_bytes) = match self.find_record() {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                let Progress { records_left, next_offset, is_malformed, .. } = &mut self.progress;
                (*records_left, *is_malformed) = (MALFORMED_RECORDS_MAX.min(*records_left), true);
                (*next_offset, 1)
            }
            found => found?,
        };
        self.progress.next_offset = offset.saturating_add(1);
        Ok(self.offsets.contains(&offset).then_some((offset, value_bytes)))
    }

    fn find_record(&mut self) -> io::Result<(u64, usize)> {
        let (body, Progress { records_left, next_offset, record_end, is_malformed }) =
            (&mut self.body, &mut self.progress);
        let rest = record_end.checked_sub(body.taken_bytes).filter(|_| !*is_malformed);
        body.skip(rest.ok_or_else(malformed)?)?;
        *record_end = body.length()? + body.taken_bytes;
        let (_attributes, _timestamp, delta) = (body.byte()?, body.number()?, body.length()?);
        let key_bytes = body.length()?;
        body.skip(key_bytes)?;
        // Brokers do not check the deltas of an uncompressed batch. So a record gets the nearest offset that leaves one
        // for each of the others. Unless the batch was compacted, that numbers them in order.
        let last_possible = self.offsets.end.saturating_sub(u64::from(*records_left) + 1);
        let offset = self.offsets.start.saturating_add(delta).min(last_possible).max(*next_offset);
        Ok((offset, body.length()? as usize))
    }

    /// Frees the batch and its decoder if the current record is the last. All of its value must have been read.
    pub fn release_if_last(&mut self) {
        if self.progress.records_left == 0 {
            let Body { buffered, compressed, kept, replayed, .. } = &mut self.body;
            (*buffered, *kept, *replayed) = Default::default();
            *compressed = Box::new(io::empty());
        }
    }

    /// The next `bytes` of the current value, which are still to be read afterwards.
    pub fn peek(&mut self, bytes: usize) -> io::Result<Cow<'_, [u8]>> {
        self.body.peek(if self.progress.is_malformed { 0 } else { bytes })
    }

    /// Fills `buffer` with more of the current value.
    pub fn read(&mut self, mut buffer: &mut [u8]) -> io::Result<()> {
        if self.progress.is_malformed {
            buffer.fill(FILLER);
            return Ok(());
        }
        while !buffer.is_empty() {
            let bytes = self.body.available()?.min(buffer.len());
            let (filled, rest) = buffer.split_at_mut(bytes);
            filled.copy_from_slice(&self.body.buffered[..bytes]);
            self.body.advance(bytes);
            buffer = rest;
        }
        Ok(())
    }
}

struct Body {
    buffered: Bytes,
    /// What follows the buffered bytes.
    compressed: Box<dyn Read + Send>,
    taken_bytes: u64,
    /// All pieces since the mark, unless they have become too many.
    kept: Vec<Bytes>,
    /// After a rewind or a peek, those that come before any of `compressed`. The last is next.
    replayed: Vec<Bytes>,
}

impl Body {
    /// How much is buffered: at least one byte.
    #[inline]
    fn available(&mut self) -> io::Result<usize> {
        if self.buffered.is_empty() {
            self.refill()?;
        }
        Ok(self.buffered.len())
    }

    #[cold]
    fn refill(&mut self) -> io::Result<()> {
        self.buffered = match self.replayed.pop() {
            Some(piece) => piece,
            None => self.decompress()?,
        };
        match self.kept.len() {
            1..KEPT_PIECES_MAX => self.kept.push(self.buffered.clone()),
            _ => self.kept.clear(),
        }
        Ok(())
    }

    fn decompress(&mut self) -> io::Result<Bytes> {
        let mut piece = Vec::with_capacity(DECOMPRESS_STEP_BYTES);
        let mut step = self.compressed.by_ref().take(DECOMPRESS_STEP_BYTES as u64);
        match step.read_to_end(&mut piece) {
            Err(error) if is_lack_of_room(&error) => return Err(failure(error)),
            // What came before is kept. Brokers ignore anything after the last record.
            Err(_) => self.compressed = Box::new(io::empty()),
            Ok(_) => {}
        }
        Ok(if piece.is_empty() { Bytes::from_static(&[FILLER; 4096]) } else { piece.into() })
    }

    fn peek(&mut self, bytes: usize) -> io::Result<Cow<'_, [u8]>> {
        if bytes <= self.buffered.len() {
            return Ok(Cow::Borrowed(&self.buffered[..bytes]));
        }
        while self.buffered.len() + self.replayed.iter().map(Bytes::len).sum::<usize>() < bytes {
            let piece = self.decompress()?;
            self.replayed.insert(0, piece);
        }
        let mut head = self.buffered.to_vec();
        for piece in self.replayed.iter().rev() {
            head.extend_from_slice(&piece[..piece.len().min(bytes - head.len())]);
        }
        Ok(head.into())
    }

    fn advance(&mut self, bytes: usize) {
        self.buffered.advance(bytes);
        self.taken_bytes += bytes as u64;
    }

    fn skip(&mut self, mut bytes: u64) -> io::Result<()> {
        while bytes > 0 {
            let step = bytes.min(self.available()? as u64);
            self.advance(step as usize);
            bytes -= step;
        }
        Ok(())
    }

    fn byte(&mut self) -> io::Result<u8> {
        self.available()?;
        let byte = self.buffered[0];
        self.advance(1);
        Ok(byte)
    }

    /// A [number](Self::number) of 32 bits.
    fn length(&mut self) -> io::Result<u64> {
        Some(self.number()?).filter(|&it| it <= i32::MAX as u64).ok_or_else(malformed)
    }

    /// A zigzag number. A negative one, which stands for "none", reads as 0.
    fn number(&mut self) -> io::Result<u64> {
        let mut zigzag = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.byte()?;
            zigzag |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(if zigzag & 1 == 0 { zigzag >> 1 } else { 0 });
            }
        }
        Err(malformed())
    }
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a batch is malformed")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::unsnappy::SNAPPY_MAGIC;

    fn decompress_snappy(body: &[u8]) -> Vec<u8> {
        let mut output = Vec::new();
        Snappy::new(body.to_vec().into()).read_to_end(&mut output).unwrap();
        output
    }

    #[test]
    fn snappy_may_not_claim_more_than_it_could_hold() {
        let zeros = vec![0; 1 << 20];
        let compressed = snap::raw::Encoder::new().compress_vec(&zeros).unwrap();
        assert!(decompress_snappy(&compressed) == zeros);
        let four_gigabytes = [0xff, 0xff, 0xff, 0xff, 0x0f, 0, 0];
        assert_eq!(decompress_snappy(&four_gigabytes).capacity(), 0);
    }

    #[test]
    fn snappy_may_have_several_streams_and_keeps_what_precedes_a_defect() {
        let stream = [SNAPPY_MAGIC, &[0; 8], &[0, 0, 0, 3], &[1, 0, b'x']].concat();
        assert_eq!(decompress_snappy(&[&stream[..], &stream, b"garbage"].concat()), b"xx");
    }
}
