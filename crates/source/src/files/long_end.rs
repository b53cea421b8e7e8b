//! Finds a file's last line or record if that is long. It reads in small steps, as no budget has room for it beside the record that
//! is being indexed.

use std::fs::File;
use std::io;
use std::ops::Range;

use etg_span::Format;
use memchr::{memchr_iter, memrchr};

use super::anchors::{First, first_span};
use super::content::{SEARCHED_BYTES_MAX, read};
use crate::filled_tears::RESOURCE_SPANS_TAG;
use crate::long_records::pieces::LENGTH_BYTES;

const STEP_BYTES: u64 = 32 << 10;
/// The most that a field's tag and length take.
const HEADER_BYTES: u64 = 6;

/// What [`super::anchors::last_record`] finds in these `bytes` of `file`.
pub fn last_long_record(
    file: &File,
    bytes: Range<u64>,
    format: Format,
    begin_whole: bool,
) -> io::Result<Option<(Range<u64>, u64)>> {
    let mut window = Window { file, bounds: bytes, start: 0, held: Vec::new() };
    let start = begin_whole.then_some(window.bounds.start);
    if format != Format::OtlpProto {
        return window.last_line(start);
    }
    let first = if begin_whole { start } else { window.first_record()? };
    let Some(mut whole) = first else { return Ok(None) };
    let mut last = whole..whole;
    while let Some(record) = window.record_at(whole)? {
        whole = record.end;
        last = if record.end - record.start > LENGTH_BYTES as u64 { record } else { last };
    }
    Ok(Some((last, whole)))
}

/// As much of a line or `record` as is searched for its first span.
pub fn searched_part(file: &File, record: Range<u64>) -> io::Result<Vec<u8>> {
    read(file, record.start..record.end.min(record.start + SEARCHED_BYTES_MAX))
}

/// The bytes of a file within `bounds`, of which it holds a few from `start` on.
struct Window<'a> {
    file: &'a File,
    bounds: Range<u64>,
    start: u64,
    held: Vec<u8>,
}

impl Window<'_> {
    /// The last whole line that is not empty, and where the whole ones end. One is known to begin at `first`.
    fn last_line(&self, first: Option<u64>) -> io::Result<Option<(Range<u64>, u64)>> {
        let newline = |bytes: &[u8]| memrchr(b'\n', bytes);
        let text = |bytes: &[u8]| bytes.trim_ascii_end().len().checked_sub(1);
        let Some(whole) = self.after_last(self.bounds.end, newline)?.or(first) else {
            return Ok(None);
        };
        let text_end = self.after_last(whole, text)?.unwrap_or(self.bounds.start);
        Ok(self.after_last(text_end, newline)?.or(first).map(|start| (start..whole, whole)))
    }

    /// The position after the last byte before `end` that `find` finds.
    fn after_last(
        &self,
        mut end: u64,
        find: impl Fn(&[u8]) -> Option<usize>,
    ) -> io::Result<Option<u64>> {
        while end > self.bounds.start {
            let start = end.saturating_sub(STEP_BYTES).max(self.bounds.start);
            if let Some(found) = find(&read(self.file, start..end)?) {
                return Ok(Some(start + found as u64 + 1));
            }
            end = start;
        }
        Ok(None)
    }

    /// Where the first whole protobuf record with a span begins.
    fn first_record(&mut self) -> io::Result<Option<u64>> {
        for from in self.bounds.clone().step_by(STEP_BYTES as usize) {
            let tags = from + LENGTH_BYTES as u64;
            let tags = read(self.file, tags..self.bounds.end.min(tags + STEP_BYTES))?;
            for start in memchr_iter(RESOURCE_SPANS_TAG, &tags).map(|it| from + it as u64) {
                if let Some(record) = self.record_at(start)?
                    && self.is_request(&record)?
                    && let First::Span(_) =
                        first_span(&searched_part(self.file, record)?, Format::OtlpProto)
                {
                    return Ok(Some(start));
                }
            }
        }
        Ok(None)
    }

    /// The record whose length is at `start`, if it is whole.
    fn record_at(&mut self, start: u64) -> io::Result<Option<Range<u64>>> {
        let length = self.header_at(start)?.first_chunk().map(|it| u32::from_be_bytes(*it));
        let record = length.map(|it| start..start + LENGTH_BYTES as u64 + u64::from(it));
        Ok(record.filter(|it| it.end <= self.bounds.end))
    }

    /// Whether `record` consists of just the fields of a request.
    fn is_request(&mut self, record: &Range<u64>) -> io::Result<bool> {
        let mut next = record.start + LENGTH_BYTES as u64;
        while next < record.end {
            let [RESOURCE_SPANS_TAG, rest @ ..] = self.header_at(next)? else { return Ok(false) };
            let Some(last) = rest.iter().position(|&it| it < 0x80) else { return Ok(false) };
            let length = rest[..=last].iter().rfold(0, |sum, it| sum << 7 | u64::from(it & 0x7f));
            next += 2 + last as u64 + length;
        }
        Ok(next == record.end)
    }

    /// The [`HEADER_BYTES`] from `start` on, or as many as there are.
    fn header_at(&mut self, start: u64) -> io::Result<&[u8]> {
        let end = self.bounds.end.min(start + HEADER_BYTES);
        if start < self.start || end > self.start + self.held.len() as u64 {
            self.held = read(self.file, start..self.bounds.end.min(start + STEP_BYTES))?;
            self.start = start;
        }
        let rest = &self.held[(start - self.start) as usize..];
        Ok(&rest[..rest.len().min(HEADER_BYTES as usize)])
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::super::anchors::last_record;
    use super::*;

    fn field(number: u8, content: &[u8]) -> Vec<u8> {
        let length = [0, 7, 14].map(|shift| (content.len() >> shift) as u8 & 0x7f);
        [&[number << 3 | 2, length[0] | 0x80, length[1] | 0x80, length[2]], content].concat()
    }

    fn assert_same_as_in_memory(bytes: &[u8], format: Format) {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(bytes).unwrap();
        let ends = (0..bytes.len()).step_by(9_973).chain(bytes.len() - 12..=bytes.len());
        for (from, end) in ends.flat_map(|end| [0, end / 9, end / 2].map(|from| (from, end))) {
            let at = |place: usize| (from + place) as u64;
            let expected = last_record(&bytes[from..end], format, from == 0)
                .map(|(record, whole)| (at(record.start)..at(record.end), at(whole)));
            let found = last_long_record(&file, from as u64..end as u64, format, from == 0);
            assert_eq!(found.unwrap(), expected, "{from}..{end}");
        }
    }

    #[test]
    fn steps_find_the_same_record_as_one_read() {
        let record = |spans: usize| {
            let span = field(2, &[&[0x0a, 16][..], &[7; 16], &field(5, b"name")].concat());
            let request = field(1, &field(2, &span.repeat(spans))).repeat(2);
            [&(request.len() as u32).to_be_bytes()[..], &request].concat()
        };
        let records = [record(900), record(1), vec![0; 4], record(2_000), vec![0; 8]];
        assert_same_as_in_memory(&records.concat(), Format::OtlpProto);
    }

    #[test]
    fn steps_find_the_same_line_as_one_read() {
        let text = ["a".repeat(50_000), "b".into(), "c".repeat(90_000), " \n".repeat(20_000)];
        assert_same_as_in_memory(text.join("\n").as_bytes(), Format::OtlpJson);
    }
}
