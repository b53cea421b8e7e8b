//! Indexing a stream of OTLP records, where a position holds any number of spans.

use std::ops::Range;

use super::block_index::BlockIndex;
use super::size_check::Expansion;
use crate::otlp::{self, BadSpan, Facts, Level, RECORD_BYTES_MAX, Visitor};
use crate::{Format, Framing, Malformed, Rules, TraceId};

/// The size of the length before each protobuf record.
const LENGTH_BYTES: usize = 4;

impl BlockIndex {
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
        let record = match (self.format, self.framing) {
            (Format::OtlpJson, Framing::LineStart) => Ok(rest),
            (_, Framing::LineStart) => Err(Malformed::RecordCutOff),
            _ => Err(Malformed::RecordTooLong),
        };
        self.push_record(record, rest.len(), rules);
    }

    /// Takes a record or some of one that is too long, and returns how many bytes that was.
    fn take_protobuf(&mut self, bytes: &[u8], rules: &Rules) -> Option<usize> {
        if let Framing::InsideLongRecord { bytes_left } = self.framing {
            if bytes.len() >= bytes_left as usize {
                self.push_record(Err(Malformed::RecordTooLong), bytes_left as usize, rules);
                return Some(bytes_left as usize);
            }
            let bytes_left = bytes_left - bytes.len() as u32;
            return self.skip(bytes.len(), Framing::InsideLongRecord { bytes_left });
        }
        let length = u32::from_be_bytes(*bytes.first_chunk()?);
        if length as usize > RECORD_BYTES_MAX {
            return self.skip(LENGTH_BYTES, Framing::InsideLongRecord { bytes_left: length });
        }
        let record = bytes[LENGTH_BYTES..].get(..length as usize)?;
        self.counts.bytes += LENGTH_BYTES as u64;
        self.push_record(Ok(record), record.len(), rules);
        Some(LENGTH_BYTES + record.len())
    }

    fn take_json(&mut self, bytes: &[u8], rules: &Rules) -> Option<usize> {
        let newline = memchr::memchr(b'\n', bytes);
        let length = newline.unwrap_or(bytes.len());
        let is_too_long = length > RECORD_BYTES_MAX || self.framing != Framing::LineStart;
        let record = match (newline, is_too_long) {
            (None, false) => return None,
            (None, true) => return self.skip(length, Framing::InsideLongLine),
            (Some(_), false) => Ok(&bytes[..length]),
            (Some(_), true) => Err(Malformed::RecordTooLong),
        };
        self.push_record(record, length + 1, rules);
        Some(length + 1)
    }

    fn skip(&mut self, bytes: usize, framing: Framing) -> Option<usize> {
        self.counts.bytes += bytes as u64;
        self.framing = framing;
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
            self.record_malformed(defect);
        }
        self.framing = Framing::LineStart;
        self.counts.positions += 1;
        self.counts.bytes += stream_bytes as u64;
        self.digest = self.digest.rotate_left(7).wrapping_add(self.counts.bytes << 32);
        self.line_ends.push(self.fingerprints.len() as u32);
    }

    /// Indexes all of a record, or nothing of it.
    fn push_spans(&mut self, record: &[u8], rules: &Rules) -> Result<(), Malformed> {
        if record.is_empty() {
            return Ok(());
        }
        self.reserve_for(record, rules)?;
        let (counts, digest) = (self.counts, self.digest);
        let (spans, errors, malformed) =
            (self.fingerprints.len(), self.errors.len(), self.malformed.len());
        let (format, linking_spans) = (self.format, self.linking_spans.len());
        let offset = counts.bytes as u32;
        let (first_spans, expansion) = ([spans as u32; 3], Expansion::default());
        let mut indexer = Indexer { index: self, record, offset, first_spans, expansion };
        let walked = otlp::walk(format, record, Some(rules), &mut indexer).ok_or(Malformed::Record);
        let Err(defect) = walked.and(indexer.expansion.check()) else { return Ok(()) };
        (self.counts, self.digest) = (counts, digest);
        self.fingerprints.truncate(spans);
        self.linking_spans.truncate(linking_spans);
        self.errors.truncate(errors);
        self.malformed.truncate(malformed);
        self.layout.spans.truncate(spans);
        self.layout.levels.iter_mut().for_each(|level| level.truncate(spans as u32));
        Err(defect)
    }
}

/// Adds what the walk of one record finds.
struct Indexer<'a> {
    index: &'a mut BlockIndex,
    record: &'a [u8],
    /// Of the record in the block.
    offset: u32,
    /// Of the open message of each level.
    first_spans: [u32; 3],
    expansion: Expansion,
}

impl Indexer<'_> {
    #[inline(always)]
    fn in_block(&self, bytes: Range<usize>) -> Range<u32> {
        self.offset + bytes.start as u32..self.offset + bytes.end as u32
    }

    #[inline(always)]
    fn push_entry(&mut self, bytes: Range<usize>, trace_id: TraceId) {
        let (in_block, fingerprint) = (self.in_block(bytes), trace_id.fingerprint());
        let index = &mut *self.index;
        index.digest = (index.digest.rotate_left(7) ^ u64::from(fingerprint.0))
            .wrapping_add((in_block.len() as u64) << 32);
        index.fingerprints.push(fingerprint);
        index.layout.spans.push(in_block);
    }

    /// Adds an entry for each other trace that the span at `bytes` links to. It was just indexed.
    ///
    /// Whether the span is a consumer is left to those who find it, as that takes its attributes.
    #[cold]
    fn push_links(&mut self, bytes: Range<usize>, own_trace: TraceId) {
        let end = self.in_block(bytes.clone()).end;
        let BlockIndex { format, fingerprints, linking_spans, layout, .. } = &mut *self.index;
        let first = fingerprints.len();
        otlp::for_each_link(*format, &self.record[bytes], |trace_id, _| {
            if trace_id != own_trace {
                fingerprints.push(trace_id.fingerprint());
            }
        });
        let mut linked = fingerprints.split_off(first);
        linked.sort_unstable();
        linked.dedup();
        if !linked.is_empty() {
            fingerprints.extend(linked);
            layout.spans.resize(fingerprints.len(), end..end);
            linking_spans.push(first as u32 - 1..fingerprints.len() as u32);
        }
    }
}

impl Visitor for Indexer<'_> {
    #[inline(always)]
    fn span(&mut self, bytes: Range<usize>, facts: Result<Facts, BadSpan>) {
        self.expansion.span(bytes.clone(), facts);
        let Facts { trace_id, is_error, has_links, .. } = match facts {
            Ok(facts) => facts,
            Err(bad) => {
                if let Some(trace_id) = bad.trace_id {
                    self.push_entry(bytes, trace_id);
                }
                return self.index.record_malformed(bad.defect());
            }
        };
        if is_error {
            self.index.record_error(trace_id);
        }
        self.index.counts.spans += 1;
        self.push_entry(bytes.clone(), trace_id);
        if has_links {
            self.push_links(bytes, trace_id);
        }
    }

    #[inline(always)]
    fn fields(&mut self, level: Level, bytes: Range<usize>) {
        self.expansion.fields(level, bytes.clone());
        let bytes = self.in_block(bytes);
        self.index.layout.levels[level as usize].fields.push(bytes);
    }

    #[inline(always)]
    fn close(&mut self, level: Level) {
        self.expansion.close(level);
        let end = self.index.fingerprints.len() as u32;
        let spans = std::mem::replace(&mut self.first_spans[level as usize], end)..end;
        let level = &mut self.index.layout.levels[level as usize];
        let fields = level.closed_fields()..level.fields.len() as u32;
        if spans.is_empty() || fields.is_empty() {
            level.fields.truncate(fields.start as usize);
        } else {
            level.messages.push((spans, fields));
        }
    }
}
