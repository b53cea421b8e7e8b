//! Joins items into one request. Consecutive spans with the same resource or scope share it.

use std::borrow::Cow;
use std::collections::BTreeMap;

use etg_span::otlp::json::Reader;
use etg_span::otlp::{Level, protobuf};

use crate::parts::Parts;

/// The maximum number of unknown top-level fields that a JSON request keeps. OTLP itself defines
/// only `resourceSpans` at that level.
const REQUEST_MEMBERS_MAX: usize = 64;

/// The outermost level at which two items differ.
fn first_difference(a: &[impl AsRef<[u8]>; 3], b: &[Cow<'_, [u8]>; 3]) -> Option<Level> {
    Level::ALL.into_iter().find(|&level| *a[level as usize].as_ref() != *b[level as usize])
}

/// Appends `spans` to the message of `level` in `out`. At the outermost level, requests that follow each other are one request.
pub fn put_protobuf(level: Level, spans: &[Parts<'_>], out: &mut Vec<u8>) {
    for run in runs(level, spans) {
        out.extend_from_slice(&run[0].context[level as usize]);
        match inner(level) {
            Some(inner) => runs(inner, run).for_each(|child| {
                protobuf::put_header(level.children_number(), message_bytes(inner, child), out);
                put_protobuf(inner, child, out);
            }),
            None => run.iter().for_each(|Parts { span, .. }| {
                protobuf::put_header(level.children_number(), span.len(), out);
                out.extend_from_slice(span);
            }),
        }
    }
}

/// The size of the message of `level` that has this `run` of spans.
fn message_bytes(level: Level, run: &[Parts<'_>]) -> usize {
    let field = |bytes: usize| 1 + prost::length_delimiter_len(bytes) + bytes;
    let children: usize = match inner(level) {
        Some(inner) => runs(inner, run).map(|child| field(message_bytes(inner, child))).sum(),
        None => run.iter().map(|it| field(it.span.len())).sum(),
    };
    run[0].context[level as usize].len() + children
}

/// Divides `spans` wherever their fields at `level` change.
fn runs<'a, 'b>(level: Level, spans: &'a [Parts<'b>]) -> impl Iterator<Item = &'a [Parts<'b>]> {
    spans.chunk_by(move |a, b| {
        let [a, b] = [a, b].map(|it| &*it.context[level as usize]);
        std::ptr::eq(a, b) || a == b
    })
}

fn inner(level: Level) -> Option<Level> {
    Level::ALL.get(level as usize + 1).copied()
}

/// Writes requests in OTLP JSON from items that are already converted to JSON.
#[derive(Debug, Default)]
pub struct JsonRequest {
    context: Option<[Vec<u8>; 3]>,
    /// Unknown top-level fields, by key, because a JSON object must not repeat a key.
    request_members: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl JsonRequest {
    /// Appends a span to the request in `out`, which may be emptied between calls.
    pub fn push(&mut self, Parts { context, span }: Parts<'_>, out: &mut Vec<u8>) {
        let (closing, opened): (&[u8], &[Level]) =
            match self.context.as_ref().map(|open| first_difference(open, &context)) {
                None => (br#"{"resourceSpans":["#, &[Level::Resource, Level::Scope]),
                Some(None) => (b",", &[]),
                Some(Some(Level::Scope)) => (b"]},", &[Level::Scope]),
                Some(Some(_)) => (b"]}]},", &[Level::Resource, Level::Scope]),
            };
        out.extend(closing);
        for &level in opened {
            let members = &context[level as usize];
            out.push(b'{');
            put_utf8(members, out);
            out.extend((!members.is_empty()).then_some(b','));
            out.extend(level.children_opening());
        }
        put_utf8(&span, out);
        if !opened.is_empty() {
            self.collect_request_members(&context[Level::Request as usize]);
            self.context = Some(context.map(Cow::into_owned));
        }
    }

    /// Ends the request. The next span starts another.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        let Self { context, request_members } = std::mem::take(self);
        out.extend(if context.is_some() { &b"]}]}]"[..] } else { br#"{"resourceSpans":[]"# });
        for member in request_members.into_values() {
            out.push(b',');
            put_utf8(&member, out);
        }
        out.push(b'}');
    }

    fn collect_request_members(&mut self, members: &[u8]) {
        let object = [b"{", members, b"}"].concat();
        Reader::new(&object).object(|reader, key, start| {
            reader.skip()?;
            let member = || object[start..reader.offset()].into();
            (self.request_members.len() < REQUEST_MEMBERS_MAX).then(|| {
                _ = self.request_members.entry(key.unescaped().into()).or_insert_with(member)
            })
        });
    }
}

/// Appends `json` as valid UTF-8, with carriage returns replaced by spaces. In JSON a raw carriage
/// return can only be white space, and some readers would treat it as the end of the line.
fn put_utf8(json: &[u8], out: &mut Vec<u8>) {
    let start = out.len();
    let text = str::from_utf8(json).map_or_else(|_| String::from_utf8_lossy(json), Cow::from);
    out.extend_from_slice(text.as_bytes());
    out[start..].iter_mut().for_each(|byte| *byte = if *byte == b'\r' { b' ' } else { *byte });
}
