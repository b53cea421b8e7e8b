//! The span line:
//! `traceId|startTime|spanId|parentSpanId|duration|serviceName|spanName|host|tags`.

use crate::TraceId;
use crate::otlp::RECORD_BYTES_MAX;

/// The longest line that is still a span, without its newline.
pub const LINE_BYTES_MAX: usize = 1 << 20;

/// Why a line, a record or one span of a record belongs to no trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// Longer than [`LINE_BYTES_MAX`].
    #[error("it is longer than {LINE_BYTES_MAX} bytes")]
    TooLong,
    /// Fewer than nine fields.
    #[error("it has fewer than nine fields")]
    TooFewFields,
    /// A bad first field.
    #[error("its traceId is not 1 to 32 lower-case hex digits")]
    TraceId,
    /// A bad second field.
    #[error("its startTime is not a number that fits 64 bits")]
    StartTime,
    /// A record longer than [`RECORD_BYTES_MAX`].
    #[error("it is longer than {RECORD_BYTES_MAX} bytes")]
    RecordTooLong,
    /// A record that the end of its stream cuts off.
    #[error("the stream ends in the middle of it")]
    RecordCutOff,
    /// A record of so many tiny spans or fields that its index would be larger than itself.
    #[error("it has too many spans; send at most 100,000 a record")]
    RecordTooDense,
    /// A record whose spans cannot be told apart.
    #[error("it is not an OTLP trace request in the encoding that --input names")]
    Record,
    /// A span of a record, with fields that cannot be told apart.
    #[error("one of its spans cannot be decoded; the others are kept")]
    Span,
    /// A span of a record, without a valid ID.
    #[error("one of its spans has a trace ID that is zero or not 16 bytes; the others are kept")]
    SpanTraceId,
}

/// A well-formed line, split into its fields. Only the first two are validated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of the format")]
pub struct Span<'a> {
    pub trace_id: &'a [u8],
    pub start_micros: u64,
    pub span_id: &'a [u8],
    pub parent_span_id: &'a [u8],
    pub duration: &'a [u8],
    pub service: &'a [u8],
    pub name: &'a [u8],
    pub host: &'a [u8],
    pub tags: &'a [u8],
}

impl<'a> Span<'a> {
    /// Parses a line without its newline.
    pub fn parse(line: &'a [u8]) -> Result<Self, Malformed> {
        if line.len() > LINE_BYTES_MAX {
            return Err(Malformed::TooLong);
        }
        let mut fields = [&line[..0]; 8];
        let mut bars = memchr::memchr_iter(b'|', line);
        let mut start = 0;
        for field in &mut fields {
            let bar = bars.next().ok_or(Malformed::TooFewFields)?;
            *field = &line[start..bar];
            start = bar + 1;
        }
        let [trace_id, start_time, span_id, parent_span_id, duration, service, name, host] = fields;
        if !TraceId::is_valid(trace_id) {
            return Err(Malformed::TraceId);
        }
        Ok(Self {
            trace_id,
            start_micros: parse_u64(start_time).ok_or(Malformed::StartTime)?,
            span_id,
            parent_span_id,
            duration,
            service,
            name,
            host,
            tags: &line[start..],
        })
    }
}

/// The trace ID and start time of a line that a scan has already found well formed.
pub fn sort_key(line: &[u8]) -> Option<(TraceId, u64)> {
    let mut bars = memchr::memchr_iter(b'|', line);
    let (first, second) = (bars.next()?, bars.next()?);
    Some((TraceId::parse(&line[..first])?, parse_u64(&line[first + 1..second])?))
}

/// The newline-terminated lines of `text`, without their newlines. What follows the last is left.
pub fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    memchr::memchr_iter(b'\n', text).map(move |end| {
        let line = &text[start..end];
        start = end + 1;
        line
    })
}

/// One or more ASCII digits, with no sign.
pub fn parse_u64(text: &[u8]) -> Option<u64> {
    if text.is_empty() {
        return None;
    }
    text.iter().try_fold(0u64, |value, digit| {
        let digit = digit.is_ascii_digit().then(|| digit - b'0')?;
        value.checked_mul(10)?.checked_add(digit.into())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tags_are_all_that_follows_the_eighth_bar() {
        let span = Span::parse(b"0a|007|s|p|d|svc|name|host|a=|&b=\r").unwrap();
        assert_eq!((span.start_micros, span.tags), (7, &b"a=|&b=\r"[..]));
    }

    #[test]
    fn each_defect_is_named() {
        for (line, defect) in [
            ("a|1||||||", Malformed::TooFewFields),
            ("|1|||||||", Malformed::TraceId),
            ("a||||||||", Malformed::StartTime),
            ("a|+1|||||||", Malformed::StartTime),
            ("a|18446744073709551616|||||||", Malformed::StartTime),
        ] {
            assert_eq!(Span::parse(line.as_bytes()), Err(defect), "{line}");
        }
        assert!(Span::parse(b"a|0018446744073709551615|||||||").is_ok());
    }
}
