//! Divides a request in JSON. Only its brackets, commas and strings are told apart here. Indexing the pieces checks the rest.

use std::io;
use std::ops::Range;

use etg_stream::Offset;

use super::pieces::{PIECE_BYTES, Part, Piece, Scanner, add_child, ensure};

/// The keys on the way to a list of spans, in a request and in the [other forms](etg_span::otlp::as_request) that tools write.
const OUTER_KEYS: [&[u8]; 9] = [
    b"resourceSpans",
    b"resource_spans",
    b"scopeSpans",
    b"scope_spans",
    b"instrumentationLibrarySpans",
    b"instrumentation_library_spans",
    b"result",
    b"trace",
    b"batches",
];
const SPANS_KEY: &[u8] = b"spans";
const KEY_BYTES_MAX: u64 = 32;
/// The objects around a span: a wrapper, the request, its resource and its scope.
const DEPTH_MAX: usize = 4;

pub fn divide(scanner: &mut Scanner, record: Range<Offset>) -> io::Result<Vec<Piece>> {
    divide_object(scanner, record, 1)
}

/// Divides the largest member of the object in `text` that leads to spans. Each piece has all the text around that member.
fn divide_object(
    scanner: &mut Scanner,
    text: Range<Offset>,
    depth: usize,
) -> io::Result<Vec<Piece>> {
    let (end, mut largest) = (text.end, (text.start..text.start, false));
    scanner.go_to(text.start)?;
    scanner.skip_until(end, |bytes| memchr::memchr(b'{', bytes))?;
    while scanner.byte(end)? != b'}' {
        let key = key(scanner, end)?;
        let value = value(scanner, end)?;
        let leads_to_spans = key == SPANS_KEY || OUTER_KEYS.contains(&&key[..]);
        if leads_to_spans && value.end - value.start > largest.0.end - largest.0.start {
            largest = (value, key == SPANS_KEY);
        }
    }
    let (mut member, are_spans) = largest;
    ensure(depth <= DEPTH_MAX)?;
    scanner.go_to(member.start)?;
    let pieces = if scanner.byte(member.end)? == b'[' {
        let pieces = divide_list(scanner, member.end, depth, are_spans)?;
        member = member.start + 1..scanner.offset() - 1;
        pieces
    } else {
        divide_object(scanner, member.clone(), depth + 1)?
    };
    let [before, after] = [text.start..member.start, member.end..end].map(|it| [Part::File(it)]);
    pieces.into_iter().map(|piece| piece.within(&before, &after)).collect()
}

/// Divides the elements of a list. `scanner` goes from after its opening bracket to after its closing one.
fn divide_list(
    scanner: &mut Scanner,
    end: Offset,
    depth: usize,
    are_spans: bool,
) -> io::Result<Vec<Piece>> {
    let (mut pieces, mut previous_end) = (Vec::new(), 0);
    loop {
        let element = value(scanner, end)?;
        if are_spans || element.end - element.start <= PIECE_BYTES {
            add_child(&mut pieces, previous_end, element.clone());
        } else {
            pieces.extend(divide_object(scanner, element.clone(), depth + 1)?);
        }
        previous_end = element.end;
        scanner.go_to(previous_end)?;
        if scanner.byte(end)? != b',' {
            return Ok(pieces);
        }
    }
}

/// Passes a key and its colon, and returns the start of that key.
fn key(scanner: &mut Scanner, end: Offset) -> io::Result<Vec<u8>> {
    let start = scanner.skip_until(end, |bytes| memchr::memchr(b'"', bytes))? + 1;
    scanner.byte(end)?;
    pass_string(scanner, end)?;
    let quote = scanner.offset() - 1;
    scanner.go_to(start)?;
    let key = (start..quote.min(start + KEY_BYTES_MAX)).map(|_| scanner.byte(end)).collect();
    scanner.go_to(quote)?;
    scanner.skip_until(end, |bytes| memchr::memchr(b':', bytes))?;
    scanner.byte(end).and(key)
}

/// Passes a value, up to the comma or the bracket after it.
fn value(scanner: &mut Scanner, end: Offset) -> io::Result<Range<Offset>> {
    let start =
        scanner.skip_until(end, |bytes| bytes.iter().position(|it| !it.is_ascii_whitespace()))?;
    let mut depth = 0_u64;
    loop {
        let at =
            scanner.skip_until(end, |bytes| bytes.iter().position(|it| b"\"[]{},".contains(it)))?;
        match scanner.byte(end)? {
            b'"' => pass_string(scanner, end)?,
            b'[' | b'{' => depth += 1,
            _ if depth == 0 => return scanner.go_to(at).map(|()| start..at),
            b']' | b'}' => depth -= 1,
            _ => {}
        }
    }
}

/// Passes the rest of a string, with its closing quote.
fn pass_string(scanner: &mut Scanner, end: Offset) -> io::Result<()> {
    loop {
        scanner.skip_until(end, |bytes| memchr::memchr2(b'"', b'\\', bytes))?;
        if scanner.byte(end)? == b'"' {
            return Ok(());
        }
        scanner.byte(end)?;
    }
}
