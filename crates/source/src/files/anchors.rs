//! Finds the [anchors](etg_core::KnownFile::anchors) in a file's bytes, and where its lines or records begin and end.
//!
//! An anchor is the bytes on both sides of a span's trace ID, as far as they lie within its line or record. Those have the span's own
//! ID and its times too. It depends on nothing outside that record, so a piece of a file has the same anchors as the whole.

use std::ops::Range;

use etg_core::Sample;
use etg_span::Format;
use etg_span::line::Span;
use etg_span::otlp::protobuf::Fields;
use etg_span::otlp::{Level, RECORD_BYTES_MAX};
use memchr::{memchr, memchr_iter, memmem, memrchr};

use super::first_time::first_child;
use crate::filled_tears::RESOURCE_SPANS_TAG;
use crate::long_records::pieces::LENGTH_BYTES;

/// An anchor has so many bytes on each side of the ID.
const SIDE_BYTES: usize = Sample::BYTES_MAX as usize / 2;
/// No more than this is parsed of a line, to tell a span from a header.
const PARSED_BYTES_MAX: usize = 64 << 10;
const TRACE_ID_FIELD: u32 = 1;

/// What a search for the first span has found.
#[derive(Debug, PartialEq, Eq)]
pub enum First {
    /// The bytes of its anchor.
    Span(Range<usize>),
    /// So many bytes are whole lines or records without a span, and the rest may yet become one.
    Unfinished(usize),
    /// The bytes do not begin with records.
    Unframed,
}

/// Searches `bytes`, which begin with a line or record.
pub fn first_span(bytes: &[u8], format: Format) -> First {
    let mut start = 0;
    while start < bytes.len() {
        let rest = &bytes[start..];
        let length = match format {
            Format::OtlpProto => match record_length(rest) {
                Some(length) => length,
                None => return First::Unframed,
            },
            _ => memchr(b'\n', rest).map_or(usize::MAX, |it| it + 1),
        };
        if let Some(id) = trace_id_in(&rest[..length.min(rest.len())], format) {
            let end = length.min(id + SIDE_BYTES);
            if end <= rest.len() {
                return First::Span(start + id.saturating_sub(SIDE_BYTES)..start + end);
            }
        }
        if length > rest.len() {
            break;
        }
        start += length;
    }
    First::Unfinished(start)
}

/// Where the first whole protobuf record with a span begins in `bytes`, which may begin anywhere.
pub fn first_record(bytes: &[u8]) -> Option<usize> {
    let tags = memchr_iter(RESOURCE_SPANS_TAG, bytes.get(LENGTH_BYTES..)?);
    tags.into_iter().find(|&start| {
        let rest = &bytes[start..];
        let Some(record) = record_length(rest).and_then(|it| rest.get(..it)) else { return false };
        let mut fields = Fields(&record[LENGTH_BYTES..]);
        while fields.bytes_if(1).is_some() {}
        fields.0.is_empty() && trace_id_in(record, Format::OtlpProto).is_some()
    })
}

/// The last whole line or record in `bytes`, of those that are not empty, and where the whole ones end. Unless the bytes
/// `begin_whole`, they may begin anywhere.
pub fn last_record(
    bytes: &[u8],
    format: Format,
    begin_whole: bool,
) -> Option<(Range<usize>, usize)> {
    if format != Format::OtlpProto {
        let whole = memrchr(b'\n', bytes).map(|it| it + 1).or(begin_whole.then_some(0))?;
        let text = bytes[..whole].trim_ascii_end();
        let start = memrchr(b'\n', text).map(|it| it + 1).or(begin_whole.then_some(0))?;
        return Some((start..whole, whole));
    }
    let mut whole = if begin_whole { 0 } else { first_record(bytes)? };
    let mut last = whole..whole;
    while let Some(length) = record_length(&bytes[whole..]).filter(|&it| it <= bytes.len() - whole)
    {
        last = if length > LENGTH_BYTES { whole..whole + length } else { last };
        whole += length;
    }
    Some((last, whole))
}

/// The length of the protobuf record with which `bytes` begin, unless none can begin so. It exceeds theirs if they are too few to tell.
fn record_length(bytes: &[u8]) -> Option<usize> {
    let Some((length, content)) = bytes.split_first_chunk() else { return Some(usize::MAX) };
    let length = u32::from_be_bytes(*length) as usize;
    let is_usual = content.first().is_none_or(|&it| it == RESOURCE_SPANS_TAG);
    let is_possible =
        length == 0 || length <= content.len() || length <= RECORD_BYTES_MAX && is_usual;
    is_possible.then_some(LENGTH_BYTES + length)
}

/// Where the first trace ID is in a line or `record`, or in as much of it as was written.
fn trace_id_in(record: &[u8], format: Format) -> Option<usize> {
    match format {
        Format::Lines => {
            let line = record[..record.len().min(PARSED_BYTES_MAX)].trim_ascii();
            Span::parse(line).is_ok().then_some(0)
        }
        Format::OtlpJson => memmem::find_iter(record, b"\"trace").find(|&at| {
            let mut keys = [&b"\"traceId\""[..], b"\"trace_id\""].into_iter();
            let value = keys.find_map(|key| record[at..].strip_prefix(key));
            value.is_some_and(|it| it.trim_ascii_start().starts_with(b":"))
        }),
        Format::OtlpProto => {
            let span = Level::ALL.into_iter().try_fold(record.get(LENGTH_BYTES..)?, first_child)?;
            let id = Fields(span).all(TRACE_ID_FIELD).next().filter(|it| it.len() == 16)?;
            Some(id.as_ptr().addr() - record.as_ptr().addr())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_anchor_lies_around_the_trace_id_and_is_known_as_soon_as_its_bytes_are() {
        let padding = "x".repeat(5_000);
        let text = format!(r#"{{"key":"traceId"}}{padding}{{"traceId" : "ab"}}{padding}"#);
        let (text, id) = (format!("\n{text}\n"), 1 + 17 + 5_000 + 1);
        for length in 0..=text.len() {
            let expected = match length >= id + SIDE_BYTES {
                true => First::Span(id - SIDE_BYTES..id + SIDE_BYTES),
                false => First::Unfinished(length.min(1)),
            };
            assert_eq!(first_span(&text.as_bytes()[..length], Format::OtlpJson), expected);
        }
    }

    #[test]
    fn headers_and_empty_lines_are_no_spans() {
        let text = b"# header\n\na|1|1|0|9|svc|op|h|error=1\n\nb|2";
        assert_eq!(first_span(text, Format::Lines), First::Span(10..37));
        assert_eq!(first_span(&text[..36], Format::Lines), First::Unfinished(10));
        assert_eq!(last_record(text, Format::Lines, false), Some((10..38, 38)));
        assert_eq!(last_record(&text[12..], Format::Lines, false), None);
    }
}
