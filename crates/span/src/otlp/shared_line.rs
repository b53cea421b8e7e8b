//! Finds the whole JSON records in a line that is not one record.
//!
//! A writer that is killed may leave a record without its newline, or only the beginning of one, and then goes on in the same line.
//! A loss of power may leave zeros in place of the last bytes. So such a line is cut at zeros, and before each object that cannot
//! be part of what precedes it: one that has a request's key, or that follows something else than `[`, `,` or `:`.
//! A bare `ResourceSpans` has no such key. It is found at the end of a torn record, unless it may be that record's own.

use super::exports::{Envelope, as_request};
use super::json::Reader;
use super::visitor::{BadSpan, Facts, Level, Visitor};
use super::walk_json::walk;

/// How a request or its wrapper begins, and nothing within one.
const OUTER_KEYS: [&str; 5] =
    [r#""resourceSpans""#, r#""resource_spans""#, r#""batches""#, r#""result""#, r#""trace""#];

/// The keys of a request's list.
const LIST_KEYS: &[&str] = OUTER_KEYS.split_at(3).0;
/// How a `ResourceSpans` begins, and nothing within one.
const RESOURCE_KEYS: [&str; 3] = [r#""resource""#, r#""scopeSpans""#, r#""scope_spans""#];

/// The whole records of a line.
#[derive(Debug, PartialEq, Eq)]
pub struct SharedLine {
    /// One request with the members of them all.
    pub request: Vec<u8>,
    /// Whether the line has other bytes too, which may have been spans.
    pub has_remains: bool,
}

impl SharedLine {
    /// Returns `None` if `line` has no whole record with a span.
    pub fn of(line: &[u8]) -> Option<Self> {
        let (mut request, mut has_remains) = (b"{".to_vec(), line.contains(&0));
        for piece in line.split(|&byte| byte == 0).flat_map(pieces) {
            let whole = first_record(piece);
            has_remains |= whole.is_none() && !as_request(piece).is_empty();
            let Some((record, rest)) = whole.or_else(|| bare_record_after_tear(piece)) else {
                continue;
            };
            has_remains |= !as_request(rest).is_empty();
            let record = record.trim_ascii();
            request.extend_from_slice(&record[1..record.len() - 1]);
            request.push(b',');
        }
        *request.last_mut().filter(|it| **it == b',')? = b'}';
        Some(Self { request, has_remains })
    }
}

fn pieces(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let begins_record = |&at: &usize| {
        let (before, object) = text.split_at(at);
        // A quote before a letter ends no string, so this brace is not within one.
        let key = object[1..].trim_ascii_start();
        let is_request = OUTER_KEYS.iter().any(|it| key.starts_with(it.as_bytes()));
        matches!(key, [b'"', first, ..] if first.is_ascii_alphabetic())
            && (is_request && !Envelope::awaits_request(before)
                || !matches!(before.trim_ascii_end(), [.., b'[' | b',' | b':']))
    };
    let ends = Vec::from_iter(memchr::memchr_iter(b'{', text).filter(begins_record));
    let ends = ends.into_iter().chain([text.len()]);
    ends.scan(0, |start, end| Some(&text[std::mem::replace(start, end)..end]))
}

/// The request that the object at the start of `piece` stands for, if it is whole and has spans, and the bytes after it.
fn first_record(piece: &[u8]) -> Option<(Vec<u8>, &[u8])> {
    let mut reader = Reader::new(piece);
    reader.peek().filter(|&first| first == b'{')?;
    reader.skip()?;
    let (object, rest) = piece.split_at(reader.offset());
    let (request, mut spans) = (as_request(object), SpanCount(0));
    walk(&request, None, &mut spans)?;
    (spans.0 > 0).then(|| (request.into_owned(), rest))
}

/// The `ResourceSpans` with which a `torn` record ends, unless it stands where that record has its own.
fn bare_record_after_tear(torn: &[u8]) -> Option<(Vec<u8>, &[u8])> {
    let mut starts = memchr::memrchr_iter(b'{', torn).filter(|&at| {
        let key = torn[at + 1..].trim_ascii_start();
        RESOURCE_KEYS.iter().any(|it| key.starts_with(it.as_bytes()))
    });
    let (before, last) = torn.split_at(starts.next()?);
    let list = before.trim_ascii_end().strip_suffix(b"[");
    let key = list.and_then(|it| it.trim_ascii_end().strip_suffix(b":")).unwrap_or_default();
    let is_first = LIST_KEYS.iter().any(|it| key.trim_ascii_end().ends_with(it.as_bytes()));
    let is_next = starts.next().is_some_and(|previous| {
        let mut reader = Reader::new(&before[previous..]);
        reader.skip().is_some() && before[previous + reader.offset()..].trim_ascii() == b","
    });
    if is_first || is_next { None } else { first_record(last) }
}

struct SpanCount(usize);

impl Visitor for SpanCount {
    fn span(&mut self, _: std::ops::Range<usize>, _: Result<Facts, BadSpan>) {
        self.0 += 1;
    }

    fn fields(&mut self, _: Level, _: std::ops::Range<usize>) {}

    fn close(&mut self, _: Level) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resource(name: &str) -> String {
        format!(r#"{{"scopeSpans":[{{"spans":[{{"name":"{name} }}{{\"a{{","kind":1}}]}}]}}"#)
    }

    fn members(name: &str) -> String {
        format!(r#""resourceSpans":[{}]"#, resource(name))
    }

    fn of(line: &str) -> Option<(String, bool)> {
        let SharedLine { request, has_remains } = SharedLine::of(line.as_bytes())?;
        Some((String::from_utf8(request).unwrap(), has_remains))
    }

    #[test]
    fn records_of_any_form_may_share_a_line() {
        let forms = |name| {
            let request = format!("{{{}}}", members(name));
            [format!(r#"{{"result": {request}}}"#), resource(name), request]
        };
        let both = format!("{{{},{}}}", members("a"), members("b"));
        for (first, second) in forms("a").iter().flat_map(|a| forms("b").map(|b| (a, b))) {
            for between in ["", "\r", "\u{feff}", "\0\0\0"] {
                let expected = Some((both.clone(), between.contains('\0')));
                assert_eq!(of(&format!("{first}{between}{second}")), expected);
            }
        }
    }

    /// Where a request's list begins or goes on, the same bytes are that request, torn after its own element.
    #[test]
    fn a_bare_record_is_found_after_any_tear_but_between_the_resources_of_a_request() {
        let (first, whole) = (resource("first"), format!("{{{}}}", members("whole")));
        let request = format!(r#"{{"resourceSpans":[{first},{}]}}"#, resource("second"));
        let list = r#"{"resourceSpans":["#.len();
        let missed = |record: &str| {
            let read = |length: &usize| of(&[&record[..*length], &resource("whole")].concat());
            Vec::from_iter((1..record.len()).filter(|it| read(it) != Some((whole.clone(), true))))
        };
        assert_eq!(
            (missed(&request), missed(&first)),
            (vec![list, list + first.len() + 1], vec![])
        );
    }

    #[test]
    fn a_whole_record_is_found_beside_one_that_was_cut_anywhere() {
        let [torn, whole] = ["torn", "whole"].map(|it| format!("{{{}}}", members(it)));
        for torn in (1..torn.len()).map(|length| &torn[..length]) {
            for line in [[torn, &whole].concat(), [&whole, torn].concat()] {
                assert_eq!(of(&line), Some((whole.clone(), true)), "{line}");
            }
            assert_eq!(of(torn), None);
            assert_eq!(of(&format!(r#"{torn}{{"result":{whole}}}"#)), Some((whole.clone(), true)));
        }
    }
}
