//! Where to read on in a file that was ended within a line or record, and is open again.
//!
//! The *fragment* before the old end has taken a position, as a last line or as a record that is cut off. If its writer had only
//! stalled, the rest of it follows. The next block then starts before the fragment, and has the whole record at the next position.
//! If a new writer has begun with a record of its own, or if only a newline was missing, the next block starts at the old end.
//!
//! That is decided once, before the block is indexed. Its start records the outcome, so it is read again like any other.

use std::fs::File;
use std::os::unix::fs::FileExt;

use etg_span::line::{LINE_BYTES_MAX, Span};
use etg_span::otlp::Envelope;
use etg_span::{Format, TraceId};
use etg_stream::{Framing, Interval, StreamEnd};

use crate::source::{Source, SourceError, open_one};
use crate::tears::RecordFile;

/// So much of a fragment's end is looked at, which is more than a trace ID.
const TAIL_BYTES_MAX: u64 = 64;
/// The lines in so many bytes before that show how long the stream's trace IDs are.
const SAMPLE_BYTES_MAX: u64 = 64 << 10;
/// If there are no such lines, IDs are taken to have 64 or 128 bits.
const USUAL_ID_DIGITS: [usize; 2] = [16, 32];

/// The interval to index in place of `interval`, whose start may follow a fragment. It is empty while too little has been written to tell.
pub async fn settle_start(
    source: &dyn Source,
    format: Format,
    interval: Interval,
) -> Result<Interval, SourceError> {
    let Interval { stream, mut from, until } = interval;
    let Framing::AfterFragment { bytes } = from.framing else { return Ok(interval) };
    from.framing = Framing::LineStart;
    if source.is_remote() {
        return Ok(Interval { from, ..interval });
    }
    // This checks that the file is still the same, and long enough.
    open_one(source, &[interval], 0).await?;
    let Some(file) = source.file(stream, from.offset).transpose()? else {
        return Ok(Interval { from, ..interval });
    };
    let within = file.within(interval);
    let (start, end) = (within.from.offset, within.until.offset);
    let starts_anew = match format {
        _ if until.offset <= from.offset => until.is_final.then_some(true),
        Format::OtlpProto => {
            let records = RecordFile::new(file.file.try_clone()?)?;
            match records.has_record_at(start, end)? {
                None if records.is_whole_at(start.saturating_sub(bytes.into()), end)? => {
                    Some(false)
                }
                found => found,
            }
        }
        _ => starts_line(&file.file, format, within, bytes.into())?,
    };
    Ok(match starts_anew {
        Some(true) => Interval { from, ..interval },
        None if !until.is_final => Interval { until: StreamEnd::at(from.offset), ..interval },
        _ => {
            let from = file.cursor_at(from.offset.saturating_sub(bytes.into()));
            Interval { from: from.map_err(SourceError::of_read)?, ..interval }
        }
    })
}

/// Whether `interval`, which is not empty, begins with a line of its own, if that can be told yet.
fn starts_line(
    file: &File,
    format: Format,
    Interval { from, until, .. }: Interval,
    fragment_bytes: u64,
) -> Result<Option<bool>, SourceError> {
    let tail_start = from.offset.saturating_sub(fragment_bytes.min(TAIL_BYTES_MAX));
    let start = tail_start.saturating_sub(SAMPLE_BYTES_MAX);
    let end = until.offset.min(from.offset + LINE_BYTES_MAX as u64);
    let mut bytes = vec![0; (end - start) as usize];
    file.read_exact_at(&mut bytes, start).map_err(SourceError::of_read)?;
    let (sample, rest) = bytes.split_at((tail_start - start) as usize);
    let (tail, next) = rest.split_at((from.offset - tail_start) as usize);
    let earlier = sample.split(|&byte| byte == b'\n').skip(usize::from(start > 0));
    let id_digits =
        Vec::from_iter(earlier.filter_map(|it| Some(Span::parse(it).ok()?.trace_id.len())));
    let id_digits = if id_digits.is_empty() { &USUAL_ID_DIGITS } else { &id_digits[..] };
    let is_all = until.is_final || end < until.offset;
    let line = format.split_first(next).map(|(line, _)| line).or(is_all.then_some(next));
    Ok(line.map(|line| is_own_line(format, id_digits, tail, line)))
}

/// Whether `line` is not the rest of the fragment that ends with `tail`, in a stream whose other IDs have these numbers of digits.
fn is_own_line(format: Format, id_digits: &[usize], tail: &[u8], line: &[u8]) -> bool {
    match format {
        _ if matches!(line, b"" | b"\r") => true,
        // The rest of a line that was cut within its trace ID is a valid span too. Its ID is then shorter than the others.
        Format::Lines => Span::parse(line).is_ok_and(|span| {
            let oddness = |id: &[u8]| id_digits.iter().map(|it| it.abs_diff(id.len())).min();
            let joined = [tail, span.trace_id].concat();
            TraceId::parse(&joined).is_none() || oddness(span.trace_id) < oddness(&joined)
        }),
        // No inner object has the keys of these two.
        _ if Envelope::of(line) == Some(Envelope::Wrapper) => true,
        _ if Envelope::of(line) == Some(Envelope::Request) => !Envelope::awaits_request(tail),
        _ => line.starts_with(b"{\"") && !matches!(tail.trim_ascii_end(), [.., b'[' | b',' | b':']),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rest_of_a_line_is_no_line_of_its_own_wherever_it_was_cut() {
        let json = br#"{"resourceSpans": [{"resource":{"a":1}}, {"b":2}]}"#;
        let wrapped = br#"{"result": {"resourceSpans":[]}}"#;
        assert!(!is_own_line(Format::OtlpJson, &[], &wrapped[..11], &wrapped[11..]));
        for line in [&wrapped[..], br#"{"batches":[]}"#] {
            assert!(is_own_line(Format::OtlpJson, &[], br#"{"batches":["#, line));
        }
        for (format, line) in
            [(Format::Lines, &b"a1b2|7|1f|0|3|pay|op|host|error=1"[..]), (Format::OtlpJson, json)]
        {
            let is_own = |tail, rest| is_own_line(format, &[4], tail, rest);
            for (tail, rest) in (1..line.len()).map(|cut| line.split_at(cut)) {
                assert!(!is_own(tail, rest), "after {}", tail.escape_ascii());
            }
            assert!(is_own(line, b"") && is_own(line, line));
        }
    }
}
