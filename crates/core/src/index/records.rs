//! Indexing a stream of OTLP records, where a position holds any number of spans.

use std::borrow::Cow;
use std::ops::Range;

use super::layout::{Layout, PackedLayout};
use super::{BlockIndex, held};
use crate::otlp::{self, Facts, Level, RECORD_BYTES_MAX, Visitor};
use crate::{Filter, Format, Framing, Malformed, Position, Positions, Rules};

const LENGTH_BYTES: usize = 4;
const PACKED_BYTES_MAX: usize = 4 << 20;

/// What an index knows of OTLP records, beyond their spans' fingerprints.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct RecordIndex {
    /// For each record, how many spans the block has up to its end.
    pub span_ends: Vec<u32>,
    /// Empty while it is packed.
    pub layout: Layout,
    packed: Option<Box<PackedLayout>>,
}

impl RecordIndex {
    pub fn heap_bytes(&self) -> usize {
        let packed_bytes = self.packed.as_ref().map_or(0, |packed| packed.heap_bytes());
        held(&self.span_ends) + self.layout.heap_bytes() + packed_bytes
    }
}

impl BlockIndex {
    /// About the memory that its spans take, if they come in records and are not packed. Unlike the
    /// memory that it holds, this depends only on the block's bytes.
    pub fn records_bytes(&self) -> usize {
        if self.format == Format::Lines {
            return 0;
        }
        size_of_val(&self.records.span_ends[..])
            + size_of_val(&self.fingerprints[..])
            + size_of_val(&self.errors[..])
            + self.records.layout.bytes()
            + self.records.packed.as_ref().map_or(0, |packed| packed.unpacked_bytes)
    }

    /// Whether [`Self::pack`] is worth it. A giant record's would take too much memory to unpack.
    pub fn can_pack(&self) -> bool {
        (1..=PACKED_BYTES_MAX).contains(&self.records.layout.bytes())
    }

    /// Takes less memory, and from now on longer to give spans.
    pub fn pack(&mut self) {
        if self.can_pack() {
            let layout = std::mem::take(&mut self.records.layout);
            self.records.packed = Some(Box::new(layout.pack()));
            self.shrink_to_fit();
        }
    }

    fn unpack(&mut self) {
        if let Some(packed) = self.records.packed.take() {
            self.records.layout = packed.unpack();
        }
    }

    /// For [`Self::item`].
    pub fn layout(&self) -> Cow<'_, Layout> {
        let packed = self.records.packed.as_ref();
        packed.map_or(Cow::Borrowed(&self.records.layout), |packed| Cow::Owned(packed.unpack()))
    }

    /// The spans at `positions` that pass `filter`, in order: each one's position, and its number
    /// for [`Self::item`].
    pub fn matching_spans<'a>(
        &'a self,
        positions: &Positions,
        filter: &'a Filter,
    ) -> impl Iterator<Item = (Position, u32)> + 'a {
        let spans = self.spans_at(positions);
        let fingerprints = (spans.start as u32..).zip(&self.fingerprints[spans]);
        fingerprints.filter(|&(_, &print)| filter.passes(print)).map(|(span, _)| {
            let record = self.records.span_ends.partition_point(|&end| end <= span);
            (self.start.position + record as u64, span)
        })
    }

    /// As [`Self::feed`].
    pub(super) fn feed_records(&mut self, bytes: &[u8], rules: &Rules) -> usize {
        let mut rest = bytes;
        while let Some(taken) = match self.format {
            Format::OtlpProto => self.take_protobuf(rest, rules),
            _ => self.take_json(rest, rules),
        } {
            rest = &rest[taken..];
        }
        bytes.len() - rest.len()
    }

    /// As [`Self::end_stream`], when there is a last record.
    pub(super) fn push_last_record(&mut self, rest: &[u8], rules: &Rules) {
        let record = match (self.format, self.end.framing) {
            (Format::OtlpJson, Framing::LineStart) => Ok(rest),
            (_, Framing::LineStart) => Err(Malformed::RecordCutOff),
            _ => Err(Malformed::RecordTooLong),
        };
        self.push_record(record, rest.len(), rules);
    }

    /// Takes a record or some of one that is too long, and returns how many bytes that was.
    fn take_protobuf(&mut self, bytes: &[u8], rules: &Rules) -> Option<usize> {
        if let Framing::InsideLongRecord { bytes_left } = self.end.framing {
            if bytes.len() >= bytes_left as usize {
                self.push_record(Err(Malformed::RecordTooLong), bytes_left as usize, rules);
                return Some(bytes_left as usize);
            }
            let bytes_left = bytes_left - bytes.len() as u32;
            return self.pass_over(bytes.len(), Framing::InsideLongRecord { bytes_left });
        }
        let length = u32::from_be_bytes(*bytes.first_chunk()?);
        if length as usize > RECORD_BYTES_MAX {
            return self.pass_over(LENGTH_BYTES, Framing::InsideLongRecord { bytes_left: length });
        }
        let record = bytes[LENGTH_BYTES..].get(..length as usize)?;
        self.end.offset += LENGTH_BYTES as u64;
        self.push_record(Ok(record), record.len(), rules);
        Some(LENGTH_BYTES + record.len())
    }

    fn take_json(&mut self, bytes: &[u8], rules: &Rules) -> Option<usize> {
        let newline = memchr::memchr(b'\n', bytes);
        let length = newline.unwrap_or(bytes.len());
        let is_too_long = length > RECORD_BYTES_MAX || self.end.framing != Framing::LineStart;
        let record = match (newline, is_too_long) {
            (None, false) => return None,
            (None, true) => return self.pass_over(length, Framing::InsideLongLine),
            (Some(_), false) => Ok(&bytes[..length]),
            (Some(_), true) => Err(Malformed::RecordTooLong),
        };
        self.push_record(record, length + 1, rules);
        Some(length + 1)
    }

    fn pass_over(&mut self, bytes: usize, framing: Framing) -> Option<usize> {
        self.end.offset += bytes as u64;
        self.end.framing = framing;
        (bytes > 0).then_some(bytes)
    }

    /// `record` starts at the index's end, and the next one `stream_bytes` later.
    fn push_record(
        &mut self,
        record: Result<&[u8], Malformed>,
        stream_bytes: usize,
        rules: &Rules,
    ) {
        if let Err(defect) = record.and_then(|record| self.push_spans(record, rules)) {
            self.note_malformed(defect);
        }
        self.end.framing = Framing::LineStart;
        self.end.position.0 += 1;
        self.end.offset += stream_bytes as u64;
        self.end.digest = self.end.digest.rotate_left(7).wrapping_add(self.end.offset << 32);
        self.line_ends.push((self.end.offset - self.start.offset) as u32);
        self.records.span_ends.push(self.fingerprints.len() as u32);
    }

    /// Indexes all of a record, or nothing of it.
    fn push_spans(&mut self, record: &[u8], rules: &Rules) -> Result<(), Malformed> {
        if record.is_empty() {
            return Ok(());
        }
        self.unpack();
        self.make_room_for(record, rules)?;
        let (end, spans, errors, malformed) =
            (self.end, self.fingerprints.len(), self.errors.len(), self.malformed.len());
        let format = self.format;
        let offset = (end.offset - self.start.offset) as u32;
        let mut indexer = Indexer { index: self, offset, first_spans: [spans as u32; 3] };
        if otlp::walk(format, record, Some(rules), &mut indexer).is_some() {
            return Ok(());
        }
        self.end = end;
        self.fingerprints.truncate(spans);
        self.errors.truncate(errors);
        self.malformed.truncate(malformed);
        self.records.layout.spans.truncate(spans);
        self.records.layout.levels.iter_mut().for_each(|level| level.truncate(spans as u32));
        Err(Malformed::Record)
    }
}

/// Adds what the walk of one record finds.
struct Indexer<'a> {
    index: &'a mut BlockIndex,
    /// Of the record in the block.
    offset: u32,
    /// Of the open message of each level.
    first_spans: [u32; 3],
}

impl Indexer<'_> {
    #[inline(always)]
    fn in_block(&self, bytes: Range<usize>) -> Range<u32> {
        self.offset + bytes.start as u32..self.offset + bytes.end as u32
    }
}

impl Visitor for Indexer<'_> {
    #[inline(always)]
    fn span(&mut self, bytes: Range<usize>, facts: Result<Facts, Malformed>) {
        let bytes = self.in_block(bytes);
        let index = &mut *self.index;
        let Facts { trace_id, is_error, .. } = match facts {
            Ok(facts) => facts,
            Err(defect) => return index.note_malformed(defect),
        };
        if is_error {
            index.errors.push((index.fingerprints.len() as u32, trace_id));
            index.end.errors += 1;
        }
        let fingerprint = trace_id.fingerprint();
        index.end.spans += 1;
        index.end.digest = (index.end.digest.rotate_left(7) ^ u64::from(fingerprint.0))
            .wrapping_add((bytes.len() as u64) << 32);
        index.fingerprints.push(fingerprint);
        index.records.layout.spans.push(bytes);
    }

    #[inline(always)]
    fn fields(&mut self, level: Level, bytes: Range<usize>) {
        let bytes = self.in_block(bytes);
        self.index.records.layout.levels[level as usize].fields.push(bytes);
    }

    #[inline(always)]
    fn close(&mut self, level: Level) {
        let end = self.index.fingerprints.len() as u32;
        let spans = std::mem::replace(&mut self.first_spans[level as usize], end)..end;
        let level = &mut self.index.records.layout.levels[level as usize];
        let fields = level.closed_fields()..level.fields.len() as u32;
        if spans.is_empty() || fields.is_empty() {
            level.fields.truncate(fields.start as usize);
        } else {
            level.messages.push((spans, fields));
        }
    }
}
