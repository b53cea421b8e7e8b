//! Finds the torn records of a file of protobuf.
//!
//! Only its length says where a record ends. If a producer dies within a write and then goes on appending, that length
//! covers the start of later records, and all lengths after it are read from the middle of some record. To skip such
//! "records" as malformed would lose the rest of the file.
//!
//! A record that cannot be used is therefore *torn* if a valid one begins within it. Nothing marks a start, but next to no
//! other place has a length that is followed by a request of just that size with spans in it, and then by another length.
//! The record before is searched too, since one that is torn within its last field still looks valid. But that one may only quote
//! records in an attribute. So it is torn only if those follow each other up to its end, or if no record begins at that end and the
//! length that is read there covers a valid one.
//!
//! A tear always ends at the first valid record in it, since a second tear may lie between that record and the later ones.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use etg_core::Gaps;
use etg_index::RecordIndex;
use etg_span::otlp::RECORD_BYTES_MAX;
use etg_span::{Format, Malformed, Rules, Secret};
use etg_stream::{Cursor, Framing, Offset, StreamId};

use crate::filled_tears::{RESOURCE_SPANS_TAG, seems_filled};

const LENGTH_BYTES: u64 = 4;
const SEARCH_STEP_BYTES: u64 = 256 << 10;

/// A file of protobuf records, up to the size that it had when it was opened.
pub struct RecordFile {
    file: File,
    size: u64,
    rules: Rules,
}

impl RecordFile {
    /// The records that `file` has now.
    pub fn new(file: File) -> io::Result<Self> {
        Ok(Self { size: file.metadata()?.len(), file, rules: Rules::new(&[]) })
    }

    /// All tears after `from` that are not among the `gaps` of this `stream` yet.
    pub fn tears(
        &self,
        from: Cursor,
        gaps: &Gaps,
        stream: StreamId,
    ) -> io::Result<Vec<Range<Offset>>> {
        let mut tears = Vec::new();
        for Range { start, end } in gaps.outside(stream, from.offset..self.size) {
            let mut next = if start == from.offset { from } else { Cursor::at(start) };
            while let Some(tear) = self.first_tear(next, end)? {
                next = Cursor::at(tear.end);
                tears.push(tear);
            }
        }
        Ok(tears)
    }

    /// The first tear after `from` that shows before `until`: from the start of the torn record to the next valid one.
    pub fn first_tear(&self, from: Cursor, until: Offset) -> io::Result<Option<Range<Offset>>> {
        let (until, mut start, mut previous) = (until.min(self.size), from.offset, None);
        if let Framing::InsideLongRecord { bytes_left } = from.framing {
            start += u64::from(bytes_left);
            if let Some(next) = self.first_valid(from.offset + 1..start.min(until))? {
                return Ok(Some(from.offset..next));
            }
        }
        while start + LENGTH_BYTES <= until {
            let end = start + LENGTH_BYTES + self.length_at(start)?;
            if end <= self.size && self.is_sound(start..end)? {
                if seems_filled(&self.read(start + LENGTH_BYTES..end)?)
                    && self.has_run_to_end(start..end)?
                    && let Some(next) = self.first_valid(start + 1..end)?
                {
                    return Ok(Some(start..next));
                }
                previous = Some(start);
            } else {
                let covered = self.first_valid(start + 1..end.min(until))?;
                if let Some(first) = previous.take()
                    && (covered.is_some() && !self.may_begin_record(start)?
                        || self.has_run_to_end(first..start)?)
                    && let Some(next) = self.first_valid(first + 1..start)?
                {
                    return Ok(Some(first..next));
                } else if let Some(next) = covered {
                    return Ok(Some(start..next));
                }
            }
            start = end;
        }
        Ok(None)
    }

    /// Whether the file ends within the record at `start`.
    pub(crate) fn is_unfinished_at(&self, start: Offset) -> io::Result<bool> {
        Ok(start + LENGTH_BYTES + self.length_at(start)? > self.size)
    }

    fn may_begin_record(&self, start: Offset) -> io::Result<bool> {
        Ok(begins_record(&self.read(start..start + LENGTH_BYTES + 1)?))
    }

    /// Whether `record` has a valid one within it, from which others follow each other at least up to its end.
    fn has_run_to_end(&self, record: Range<Offset>) -> io::Result<bool> {
        let mut next = record.start + 1;
        while let Some(first) = self.first_valid(next..record.end)? {
            let (mut last, mut end) = (first, first);
            while end + LENGTH_BYTES <= record.end && self.may_begin_record(end)? {
                (last, end) = (end, end + LENGTH_BYTES + self.length_at(end)?);
            }
            if end >= record.end || self.may_begin_record(end)? {
                return Ok(true);
            }
            // The last of this run may be torn too, and cover the start of the next run.
            next = last + 1;
        }
        Ok(false)
    }

    /// The first of `offsets` at which a valid record with spans begins.
    pub fn first_valid(&self, offsets: Range<Offset>) -> io::Result<Option<Offset>> {
        for step in offsets.clone().step_by(SEARCH_STEP_BYTES as usize) {
            let end = offsets.end.min(step + SEARCH_STEP_BYTES);
            let bytes = self.read(step..end + LENGTH_BYTES)?;
            let tags = bytes.get(LENGTH_BYTES as usize..).unwrap_or_default();
            for place in memchr::memchr_iter(RESOURCE_SPANS_TAG, tags) {
                if begins_record(&bytes[place..]) && self.is_valid_at(step + place as u64)? {
                    return Ok(Some(step + place as u64));
                }
            }
        }
        Ok(None)
    }

    /// Whether a record with spans begins at `start`, perhaps after empty ones, if the bytes up to `until` suffice to tell.
    pub(crate) fn has_record_at(
        &self,
        mut start: Offset,
        until: Offset,
    ) -> io::Result<Option<bool>> {
        while start + LENGTH_BYTES <= until && self.length_at(start)? == 0 {
            start += LENGTH_BYTES;
        }
        if start + LENGTH_BYTES >= until {
            return Ok(None);
        } else if !begins_record(&self.read(start..start + LENGTH_BYTES + 1)?) {
            return Ok(Some(false));
        }
        let end = start + LENGTH_BYTES + self.length_at(start)?;
        (end <= until)
            .then(|| Ok(self.index(start..end)?.is_ok_and(|it| it.spans() > 0)))
            .transpose()
    }

    /// Whether the record at `start` ends by `until`, and is sound.
    pub(crate) fn is_whole_at(&self, start: Offset, until: Offset) -> io::Result<bool> {
        if start + LENGTH_BYTES > until {
            return Ok(false);
        }
        let end = start + LENGTH_BYTES + self.length_at(start)?;
        Ok(end <= until && self.is_sound(start..end)?)
    }

    fn is_valid_at(&self, start: Offset) -> io::Result<bool> {
        let end = start + LENGTH_BYTES + self.length_at(start)?;
        // The fields' lengths rule out nearly every place, without a read of megabytes.
        let mut field = start + LENGTH_BYTES;
        while field < end && end <= self.size {
            let head = self.read(field..field + 6)?;
            let Some(mut rest) = head.strip_prefix(&[RESOURCE_SPANS_TAG]) else { return Ok(false) };
            let Ok(length) = prost::decode_length_delimiter(&mut rest) else { return Ok(false) };
            field += (head.len() - rest.len() + length) as u64;
        }
        Ok(field == end
            && begins_record(&self.read(end..end + LENGTH_BYTES + 1)?)
            && self.index(start..end)?.is_ok_and(|index| index.spans() > 0))
    }

    /// Whether the fields of a `record` that is whole can all be told apart.
    fn is_sound(&self, record: Range<Offset>) -> io::Result<bool> {
        Ok(match self.index(record)? {
            Ok(index) => index.counts().invalid == 0,
            Err(defect) => !matches!(defect, Malformed::Record | Malformed::RecordTooLong),
        })
    }

    fn index(&self, record: Range<Offset>) -> io::Result<Result<RecordIndex, Malformed>> {
        let content = record.start + LENGTH_BYTES..record.end;
        if content.end - content.start > RECORD_BYTES_MAX as u64 {
            return Ok(Err(Malformed::RecordTooLong));
        }
        Ok(RecordIndex::of(Format::OtlpProto, &self.read(content)?, &self.rules, Secret::NONE))
    }

    fn length_at(&self, offset: Offset) -> io::Result<u64> {
        let mut length = [0; LENGTH_BYTES as usize];
        self.file.read_exact_at(&mut length, offset)?;
        Ok(u32::from_be_bytes(length).into())
    }

    /// As much of `range` as the file has.
    fn read(&self, range: Range<Offset>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; range.end.min(self.size).saturating_sub(range.start) as usize];
        self.file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
    }
}

/// Whether a usual record can begin with `bytes`, of which there may be too few to tell.
fn begins_record(bytes: &[u8]) -> bool {
    let Some((length, [first, ..])) = bytes.split_first_chunk() else { return true };
    let length = u32::from_be_bytes(*length) as usize;
    length == 0 || length <= RECORD_BYTES_MAX && *first == RESOURCE_SPANS_TAG
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn field(number: u8, bytes: &[u8]) -> Vec<u8> {
        let mut field = vec![number << 3 | 2];
        prost::encode_length_delimiter(bytes.len(), &mut field).unwrap();
        [&field, bytes].concat()
    }

    /// A record of two spans, each of which ends with this `name`.
    fn record(name: &[u8]) -> Vec<u8> {
        let span = field(2, &[field(1, &[7; 16]), field(5, name)].concat());
        framed(&field(1, &field(2, &span.repeat(2))))
    }

    fn framed(request: &[u8]) -> Vec<u8> {
        [&(request.len() as u32).to_be_bytes(), request].concat()
    }

    fn first_tear(pieces: &[&[u8]]) -> Option<Range<Offset>> {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&pieces.concat()).unwrap();
        RecordFile::new(file).unwrap().first_tear(Cursor::at(0), Offset::MAX).unwrap()
    }

    #[test]
    fn a_tear_at_any_byte_costs_only_the_torn_record() {
        let torn = record(&[b'x'; 150]);
        for whole in [record(b"short"), record(&[b'y'; 400])] {
            for kept in 1..torn.len() {
                let found = first_tear(&[&whole, &torn[..kept], &whole.repeat(3)]);
                // The later records may fill it up exactly, and are then part of its last name.
                let is_filled = (torn.len() - kept).is_multiple_of(whole.len()) && found.is_none();
                let start = whole.len() as u64;
                assert!(
                    found == Some(start..start + kept as u64) || is_filled,
                    "{kept}: {found:?}"
                );
            }
        }
    }

    #[test]
    fn a_second_tear_within_the_length_of_the_first_costs_no_whole_record() {
        let (long, whole) = (record(&[b'x'; 900]), record(b"short"));
        let (kept, size) = (long.len() - 800, whole.len());
        for (between, kept_of_second) in (2..14).flat_map(|it| (5..size).map(move |at| (it, at))) {
            let (run, second) = (whole.repeat(between), &whole[..kept_of_second]);
            let found = first_tear(&[&long[..kept], &run, second, &whole.repeat(30)]);
            let is_filled = (800 - kept_of_second).is_multiple_of(size) && found.is_none();
            assert!(
                found == Some(0..kept as u64) || is_filled,
                "{between}, {kept_of_second}: {found:?}"
            );
        }
    }

    #[test]
    fn a_record_that_ends_with_another_is_torn_unless_a_span_may_quote_it_there() {
        let (whole, binary) = (record(b"a"), record(b"\xff"));
        for (kind, quoted, is_torn) in [(1, &binary, true), (7, &binary, false), (1, &whole, false)]
        {
            let value = field(2, &field(kind, &[&[b'x'; 700], &quoted[..]].concat()));
            let span = [field(1, &[7; 16]), field(9, &value)].concat();
            let outer = framed(&field(1, &field(2, &field(2, &span))));
            let tear = is_torn.then_some(0..(outer.len() - quoted.len()) as u64);
            assert_eq!(first_tear(&[&outer, &whole]), tear);
        }
    }

    #[test]
    fn zeros_that_a_crash_has_left_are_a_tear_unless_they_are_empty_records() {
        let whole = record(&[b'x'; 150]);
        for zeros in 1..10 {
            let end = first_tear(&[&whole, &vec![0; zeros], &whole, &whole]).map(|it| it.end);
            assert_eq!(end, (zeros % 4 != 0).then_some((whole.len() + zeros) as u64));
        }
    }

    #[test]
    fn a_record_that_was_finished_after_the_cut_is_not_torn() {
        let (whole, mut file) = (record(b"a"), tempfile::tempfile().unwrap());
        file.write_all(&whole.repeat(2)).unwrap();
        let file = RecordFile::new(file).unwrap();
        for until in 0..2 * whole.len() as u64 {
            assert_eq!(file.first_tear(Cursor::at(0), until).unwrap(), None, "{until}");
        }
    }

    #[test]
    fn nor_is_one_that_has_an_invalid_span_beside_a_valid_one() {
        let spans = [field(2, &field(1, &[7; 16])), field(2, &field(1, b"short"))].concat();
        let (whole, mixed) = (record(b"a"), framed(&field(1, &field(2, &spans))));
        assert_eq!(first_tear(&[&whole, &mixed, &whole]), None);
    }

    #[test]
    fn a_record_that_is_only_malformed_or_unfinished_is_not_torn() {
        let (whole, quoting) =
            (record(b"a"), record(&[&record(b"quoted")[..], b" and more"].concat()));
        assert_eq!(first_tear(&[&whole, &framed(b"no request"), &whole, &whole[..9]]), None);
        assert_eq!(first_tear(&[&quoting, &quoting[..quoting.len() - 1]]), None);
    }
}
