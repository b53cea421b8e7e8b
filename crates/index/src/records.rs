//! Indexing a stream of OTLP records, where a position holds any number of spans.

use etg_span::otlp::{RECORD_BYTES_MAX, SharedLine};
use etg_span::{Format, Malformed, Rules, TraceId};
use etg_stream::Framing;

use super::block_index::{BlockIndex, Leniency, RecordSummary};
use super::entry::EntryKind;
use super::record_index::RecordIndex;

/// The size of the length before each protobuf record.
const LENGTH_BYTES: usize = 4;
/// A large record's own index is freed in steps of this size.
const CONSUMED_BYTES: usize = 512 << 10;
/// The most spans and links of a record that is read in pieces. Its index then takes a third of the smallest budget, and the list of its
/// traces' keys 7 MB of a message between nodes.
const LONG_RECORD_ENTRIES_MAX: usize = 1_000_000;
/// About the memory that keeping a synopsis takes besides its bytes.
const SYNOPSIS_OVERHEAD_BYTES: usize = 56;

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
        let index = |request: &[u8]| RecordIndex::of(self.format, request, rules, self.secret);
        let index_line = |line| match index(&self.request_in(line)) {
            Err(Malformed::Record) if let Some(shared) = self.shared_line(line) => {
                Ok((index(&shared.request)?, shared.has_remains))
            }
            indexed => Ok((indexed?, false)),
        };
        match record.and_then(index_line) {
            Ok((index, has_remains)) => {
                if has_remains {
                    self.record_malformed(Malformed::Record);
                    self.counts.skipped_records += 1;
                }
                self.push_indexed(index, stream_bytes);
            }
            Err(defect) => {
                self.record_malformed(defect);
                self.counts.skipped_records += u64::from(!record.is_ok_and(is_unrelated));
                self.push_indexed(RecordIndex::default(), stream_bytes);
            }
        }
    }

    /// The whole records in a `line` that is not one record.
    pub(super) fn shared_line(&self, line: &[u8]) -> Option<SharedLine> {
        let is_read = self.format == Format::OtlpJson && self.leniency == Leniency::SharedLines;
        is_read.then(|| SharedLine::of(line))?
    }

    fn push_synopsis(&mut self, synopsis: Vec<u8>) {
        if !synopsis.is_empty() {
            self.synopsis_bytes += synopsis.len() + SYNOPSIS_OVERHEAD_BYTES;
            self.synopses.push((self.counts.positions as u32, synopsis.into_boxed_slice().into()));
        }
    }

    /// Adds a `piece` of the next record to the index of the `whole`, which is then [pushed](Self::push_indexed) like any other.
    /// Returns the number of the piece's first span. Each piece keeps a synopsis of its own.
    pub fn add_piece(
        &mut self,
        whole: &mut RecordIndex,
        piece: RecordIndex,
    ) -> Result<usize, Malformed> {
        let RecordIndex { entries, errors, ended, examples, synopsis } = piece;
        if whole.entries.len() + entries.len() > LONG_RECORD_ENTRIES_MAX {
            return Err(Malformed::RecordTooDense);
        }
        // The links of all pieces come after all their spans.
        let first_span = whole.entries.partition_point(|it| it.hash.kind() != EntryKind::Link);
        whole.entries.splice(first_span..first_span, entries);
        whole.errors.extend(errors);
        whole.examples.extend(examples.iter());
        let ends = whole.ended.take().into_iter().chain(ended);
        whole.ended = ends.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end()));
        self.push_synopsis(synopsis);
        Ok(first_span)
    }

    /// Adds the next record, which takes `stream_bytes` with its framing, by an index that was made with
    /// this block's secret. That has the same effect as feeding the record itself.
    pub fn push_indexed(&mut self, record: RecordIndex, stream_bytes: usize) {
        // Only a large record is worth an allocation of its own, which leaves no spare capacity.
        if record.entries.len() > self.fingerprints.len() {
            self.reserve_exact(&record);
        }
        record.defects().for_each(|defect| self.record_malformed(defect));
        self.counts.spans += record.spans() as u64;
        let RecordIndex { entries, errors, ended, examples, synopsis } = record;
        self.push_synopsis(synopsis);
        self.examples.extend(examples.iter());
        consume(entries, |entry| {
            self.digest = (self.digest.rotate_left(7) ^ entry.key.0).wrapping_add(entry.hash.0);
            self.push_key(entry.key);
            self.hashes.push(entry.hash);
        });
        consume(errors, |id| self.record_error(TraceId::of_otlp(id).expect("it was an ID")));
        self.counts.positions += 1;
        self.counts.bytes += stream_bytes as u64;
        self.framing = Framing::LineStart;
        self.digest = self.digest.rotate_left(7).wrapping_add(self.counts.bytes << 32);
        self.line_ends.push(self.counts.bytes as u32);
        let entries_end = self.fingerprints.len() as u32;
        self.records.push(RecordSummary { entries_end, ended });
    }
}

/// Whether a malformed `record` cannot have had a span, as a stray line of a program's log has not. A span in JSON
/// names its trace ID. A request in protobuf begins with a control character, and a damaged one is binary and has room for a trace ID.
fn is_unrelated(record: &[u8]) -> bool {
    let names_trace =
        ["traceId", "traceID", "trace_id"].map(|key| memchr::memmem::find(record, key.as_bytes()));
    let may_be_damaged = record.len() >= size_of::<u128>() && str::from_utf8(record).is_err();
    !record.starts_with(b"\n") && !may_be_damaged && names_trace == [None; 3]
}

/// Gives `take` the `items` in order, and frees their memory on the way. A collector has no room for the index of
/// the densest record twice.
fn consume<T>(mut items: Vec<T>, mut take: impl FnMut(T)) {
    let step = CONSUMED_BYTES / size_of::<T>();
    while items.len() > step {
        items.drain(..step).for_each(&mut take);
        items.shrink_to_fit();
    }
    items.into_iter().for_each(take);
}
