//! The span line:
//! `traceId|startTime|spanId|parentSpanId|duration|serviceName|spanName|host|tags`.

pub use crate::format::LINE_BYTES_MAX;
use crate::{Malformed, TraceId};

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
    /// Parses a line without its newline. One carriage return at its end is no part of the tags.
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
            tags: line[start..].strip_suffix(b"\r").unwrap_or(&line[start..]),
        })
    }

    /// The span ID as a number, as in OTLP.
    #[inline]
    pub fn id(&self) -> u64 {
        id_of(self.span_id)
    }

    /// The parent span's ID, or `None` if that field is empty or all zeros.
    #[inline]
    pub fn parent_id(&self) -> Option<u64> {
        let is_root = self.parent_span_id.iter().all(|&digit| digit == b'0');
        (!is_root).then(|| id_of(self.parent_span_id))
    }

    /// The start time, in nanoseconds since the Unix epoch.
    #[inline]
    pub fn start_nanos(&self) -> u64 {
        self.start_micros.saturating_mul(1000)
    }

    /// The duration in nanoseconds, or 0 if the field is not a number.
    #[inline]
    pub fn duration_nanos(&self) -> u64 {
        parse_u64(self.duration).unwrap_or(0).saturating_mul(1000)
    }

    /// Whether another line seems to begin within `line`, which this was parsed from. That is so if a field ends like a trace ID, and
    /// is followed by a start time near this one's and by seven more fields.
    pub fn runs_into_another(&self, line: &[u8]) -> bool {
        const DAY_MICROS: u64 = 86_400_000_000;
        let fields = line.split(|&byte| byte == b'|');
        let ends_like_id = |field: &[u8]| {
            field.iter().rev().take_while(|it| it.is_ascii_hexdigit()).count()
                >= self.trace_id.len().min(8)
        };
        // A root's parent is 0, and follows an ID too.
        let is_near = |start: u64| {
            start > 0
                && start.checked_ilog10() == self.start_micros.checked_ilog10()
                && start.abs_diff(self.start_micros) <= DAY_MICROS
        };
        let candidates =
            fields.clone().zip(fields.clone().skip(1)).take(fields.count().saturating_sub(8));
        // A line that was torn within its first two fields is malformed, or has no field too many.
        candidates
            .skip(2)
            .any(|(before, start)| ends_like_id(before) && parse_u64(start).is_some_and(is_near))
    }

    /// Whether a malformed `line` is one that was torn within its start time, followed by a whole one. Its second field then ends in a
    /// trace ID as long as its first, and the rest of a span follows.
    pub fn is_torn_before_another(line: &[u8]) -> bool {
        let mut bars = memchr::memchr_iter(b'|', line);
        let (Some(id_bytes), Some(second_bar)) = (bars.next(), bars.next()) else { return false };
        let start = second_bar - id_bytes;
        start > id_bytes
            && TraceId::is_valid(&line[..id_bytes])
            && line[id_bytes + 1..start].iter().all(u8::is_ascii_digit)
            && Span::parse(&line[start..]).is_ok()
    }

    /// The key and value of each tag. A tag without `=` has an empty value.
    #[inline]
    pub fn keys_and_values(&self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        self.tags.split(|&byte| byte == b'&').filter(|tag| !tag.is_empty()).map(|tag| {
            memchr::memchr(b'=', tag).map_or((tag, &[][..]), |at| (&tag[..at], &tag[at + 1..]))
        })
    }
}

/// Converts a line's span ID, which may be any text, to a number. An ID that is not hexadecimal is
/// hashed, so that children still match their parent.
#[inline]
fn id_of(text: &[u8]) -> u64 {
    let push = |id: u64, &digit: &u8| Some(id << 4 | u64::from(char::from(digit).to_digit(16)?));
    let hex = (1..=16).contains(&text.len()).then(|| text.iter().try_fold(0, push)).flatten();
    hex.unwrap_or_else(|| xxhash_rust::xxh3::xxh3_64(text))
}

/// The trace ID and start time of a line that a scan has already found well formed.
pub fn sort_key(line: &[u8]) -> Option<(TraceId, u64)> {
    let mut bars = memchr::memchr_iter(b'|', line);
    let (first, second) = (bars.next()?, bars.next()?);
    Some((TraceId::parse(&line[..first])?, parse_u64(&line[first + 1..second])?))
}

/// Parses one or more ASCII digits, with no sign.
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
        let span = Span::parse(b"0a|007|s|p|d|svc|name|host|a=|&b=\r\r").unwrap();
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
