//! The forms in which tools write OTLP JSON, when they do not write a plain request.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use memchr::memmem::Finder;
use regex::bytes::{Captures, Regex};

use super::json::Reader;
use super::visitor::Level;
use super::walk_json::holds_children;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// How the field for a resource's scopes began before OTLP 0.19, in either spelling.
const OLD_SCOPES: &[u8] = b"instrumentation";

/// The `ExportTraceServiceRequest` that a JSON `record` stands for. Only a record in one of these forms is changed:
///
/// | Form | Who writes it |
/// |---|---|
/// | After a byte-order mark, or white space alone | Editors and shells on Windows |
/// | A bare `ResourceSpans` | The `logging-otlp` exporter of the SDK for Java |
/// | Within `result` or `trace` | Jaeger's API v3, and Tempo's API v2 |
/// | `batches` for `resourceSpans`, with IDs in base64 | Tempo |
/// | The same spans in `scopeSpans` and `instrumentationLibrarySpans` | Senders from the time of that renaming |
pub fn as_request(record: &[u8]) -> Cow<'_, [u8]> {
    let record = record.strip_prefix(BYTE_ORDER_MARK).unwrap_or(record);
    if record.trim_ascii_start().is_empty() {
        return Cow::default();
    }
    let request = unwrapped(record).map_or(record.into(), Cow::from);
    without_old_scopes(&request).map_or(request, Cow::from)
}

/// What an object in JSON is, as far as its keys tell which of the [forms](as_request) it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Envelope {
    /// It has a request within `result` or `trace`.
    Wrapper,
    /// It has a list of resources.
    Request,
    /// It is a `ResourceSpans`, whether bare or within a request.
    Resource,
    /// It has none of those keys. This is a hash of its first one.
    Other(u64),
}

impl Envelope {
    /// Whether `text` begins with an object.
    pub fn is_at_start(text: &[u8]) -> bool {
        text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text).trim_ascii_start().starts_with(b"{")
    }

    /// Whether `text` ends where a wrapper has its request.
    pub fn awaits_request(text: &[u8]) -> bool {
        [&br#""result":"#[..], br#""trace":"#]
            .iter()
            .any(|key| text.trim_ascii_end().ends_with(key))
    }

    /// That of the object with which `text` begins, if it has a key. The text may end anywhere.
    pub fn of(text: &[u8]) -> Option<Self> {
        let mut found = None;
        Reader::new(text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text)).members(|reader, key| {
            found = Some(match (key, reader.peek()?) {
                (b"result" | b"trace", b'{') => Self::Wrapper,
                (b"batches", b'[') => Self::Request,
                (b"resource", b'{') => Self::Resource,
                _ if holds_children(Level::Request, key) => Self::Request,
                _ if holds_children(Level::Resource, key) => Self::Resource,
                _ => {
                    found.get_or_insert_with(|| Self::Other(xxhash_rust::xxh3::xxh3_64(key)));
                    return reader.skip();
                }
            });
            None
        });
        found
    }
}

/// Returns `None` for a request, and for what is in none of the other forms.
fn unwrapped(record: &[u8]) -> Option<Vec<u8>> {
    let (mut reader, mut request) = (Reader::new(record), None);
    let mut is_resource = false;
    reader.members(|reader, key| {
        // This ends the reading at the first key of a usual record.
        (!holds_children(Level::Request, key)).then_some(())?;
        let value = &record[skip(reader)?];
        is_resource |= holds_children(Level::Resource, key);
        match (key, value[0]) {
            (b"result", b'{') => request = Some(value.into()),
            (b"trace", b'{') => request = Some(with_hex_ids(value)),
            (b"batches", b'[') => {
                request = Some(with_hex_ids(&[br#"{"resourceSpans":"#, value, b"}"].concat()));
            }
            _ => {}
        }
        Some(())
    })?;
    reader.peek().is_none().then_some(())?;
    if is_resource { Some([br#"{"resourceSpans":["#, record, b"]}"].concat()) } else { request }
}

fn with_hex_ids(json: &[u8]) -> Vec<u8> {
    static ID: LazyLock<Regex> = LazyLock::new(|| {
        let id = r#"(?-u)("(?:traceId|spanId|parentSpanId)"\s*:\s*")([0-9A-Za-z+/]{11,22}==?)""#;
        Regex::new(id).expect("the pattern is valid")
    });
    let in_hex = |found: &Captures<'_>| match BASE64_STANDARD.decode(&found[2]) {
        Ok(id) => [&found[1], const_hex::encode(id).as_bytes(), b"\""].concat(),
        Err(_) => found[0].into(),
    };
    ID.replace_all(json, in_hex).into_owned()
}

/// Empties the old field of each resource that has scopes in the new one too, as OTLP tells receivers to.
/// Returns `None` if there is no such resource.
fn without_old_scopes(request: &[u8]) -> Option<Vec<u8>> {
    static OLD_KEY: LazyLock<Finder> =
        LazyLock::new(|| Finder::new(&[b"\"", OLD_SCOPES].concat()).into_owned());
    OLD_KEY.find(request)?;
    let mut copies = Vec::new();
    Reader::new(request).members(|reader, key| {
        match holds_children(Level::Request, key) && reader.peek()? == b'[' {
            true => reader.array(|reader| find_copies(reader, request, &mut copies)),
            false => reader.skip(),
        }
    })?;
    copies.first()?;
    let (mut kept, mut from) = (Vec::new(), 0);
    for copy in copies {
        kept.extend_from_slice(&request[from..=copy.start]);
        from = copy.end - 1;
    }
    kept.extend_from_slice(&request[from..]);
    Some(kept)
}

/// Reads a resource, and notes where its old lists of scopes are, if its new one is not empty.
fn find_copies(
    reader: &mut Reader<'_>,
    request: &[u8],
    copies: &mut Vec<Range<usize>>,
) -> Option<()> {
    let (earlier, mut has_new) = (copies.len(), false);
    reader.members(|reader, key| {
        let range = skip(reader)?;
        if let [b'[', scopes @ .., _] = &request[range.clone()]
            && holds_children(Level::Resource, key)
            && !scopes.trim_ascii_start().is_empty()
        {
            if key.starts_with(OLD_SCOPES) { copies.push(range) } else { has_new = true }
        }
        Some(())
    })?;
    if !has_new {
        copies.truncate(earlier);
    }
    Some(())
}

/// Skips a value, and returns where it is.
fn skip(reader: &mut Reader<'_>) -> Option<Range<usize>> {
    reader.peek()?;
    let start = reader.offset();
    reader.skip().map(|()| start..reader.offset())
}
