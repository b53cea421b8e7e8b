//! OTLP records, by decoding every message into a list of all its fields.

mod json;
mod protobuf;

use crate::Rules;
use crate::decoded::{Decoded, Pieces};
use crate::entry::{Entry, Span};
use crate::line::{Digest, TraceId, digest};

/// A record is malformed if it has more unusual runs, counted once for each span within their message. Each run of
/// a message's other fields after the second is unusual.
const UNUSUAL_RUNS_MAX: usize = 128 * 1024;
/// A span that is larger with its resource and scope has its values cut.
pub const SPAN_BYTES_MAX: usize = 16 * 1024 * 1024;

/// How a request, a resource or a scope is decoded: into its children, and the runs of other bytes
/// between them.
type Split = for<'a> fn(&'a [u8], usize) -> Option<Pieces<'a>>;

pub fn protobuf(record: &[u8], rules: Option<&Rules>, visit: impl FnMut(Entry<'_>)) {
    visit_all(spans(record, protobuf::split), protobuf::span, rules, visit);
}

pub fn json(record: &[u8], rules: Option<&Rules>, mut visit: impl FnMut(Entry<'_>)) {
    let record = record.strip_prefix(b"\xef\xbb\xbf").unwrap_or(record);
    if record.iter().all(u8::is_ascii_whitespace) {
        return visit(Entry::Padding);
    }
    let request = request_in(record);
    if let Some(spans) = spans(request.as_bytes(), json::split) {
        return visit_all(Some(spans), json::span, rules, visit);
    }
    // Whole records may share the line with each other, with zeros and with torn ones.
    let (mut members, mut has_remains) = (Vec::new(), record.contains(&0));
    for piece in record.split(|&it| it == 0).flat_map(json::pieces) {
        let (first, rest) = json::split_off_value(piece);
        let whole = members_of(first);
        let rest = if whole.is_some() { rest } else { piece };
        let stray = || members_of(json::split_off_value(json::from_stray_resource(piece)?).0);
        members.extend(whole.or_else(stray));
        has_remains |= !rest.strip_prefix(b"\xef\xbb\xbf").unwrap_or(rest).trim_ascii().is_empty();
    }
    if has_remains || members.is_empty() {
        visit(Entry::Malformed);
    }
    let joined = format!("{{{}}}", members.join(","));
    visit_all(spans(joined.as_bytes(), json::split), json::span, rules, visit);
}

/// What the request of a `record` has between its braces, if it is whole and has spans.
fn members_of(record: &[u8]) -> Option<String> {
    let request = request_in(record);
    spans(request.as_bytes(), json::split).filter(|it| !it.is_empty())?;
    request.trim().strip_prefix('{')?.strip_suffix('}').map(String::from)
}

/// It is empty if `record` is nested too deeply.
fn request_in(record: &[u8]) -> String {
    let record = json::readable(record).unwrap_or_default();
    let unwrapped = json::unwrapped(&record);
    unwrapped.as_ref().map_or(record, |it| json::readable(it.as_bytes()).unwrap_or_default()).into()
}

/// Each span's bytes, a digest of the other fields of the three messages around it, and whether it is a giant.
fn spans(record: &[u8], split: Split) -> Option<Vec<(&[u8], Digest, bool)>> {
    let mut messages = vec![(record, Digest::default(), 0, 0)];
    for depth in 0..3 {
        for (message, outer, outer_runs, outer_bytes) in std::mem::take(&mut messages) {
            let (children, runs) = split(message, depth)?;
            let (others, unusual_runs) = (runs.concat(), runs.len().saturating_sub(2));
            let context = digest(&[&outer[..], &others].concat());
            let runs = outer_runs + unusual_runs;
            let bytes =
                outer_bytes + message.len() - children.iter().map(|it| it.len()).sum::<usize>();
            messages.extend(children.into_iter().map(|child| (child, context, runs, bytes)));
        }
    }
    let unusual_runs: usize = messages.iter().map(|(_, _, runs, _)| runs).sum();
    let spans = messages
        .into_iter()
        .map(|(span, context, _, around)| (span, context, span.len() + around > SPAN_BYTES_MAX));
    (unusual_runs <= UNUSUAL_RUNS_MAX).then(|| spans.collect())
}

fn visit_all(
    spans: Option<Vec<(&[u8], Digest, bool)>>,
    decode: fn(&[u8], bool) -> Option<Decoded<'_>>,
    rules: Option<&Rules>,
    mut visit: impl FnMut(Entry<'_>),
) {
    let cannot_be_cut =
        |&(bytes, _, is_giant): &(&[u8], Digest, bool)| is_giant && decode(bytes, false).is_none();
    let Some(spans) = spans.filter(|it| !it.iter().any(cannot_be_cut)) else {
        return visit(Entry::Malformed);
    };
    for (bytes, context, is_giant) in spans {
        let span = decode(bytes, rules.is_some()).and_then(|span| to_span(span, context, rules));
        visit(span.map_or(Entry::Malformed, |span| Entry::Span(Span { is_giant, ..span })));
    }
}

fn to_span<'a>(span: Decoded<'a>, context: Digest, rules: Option<&Rules>) -> Option<Span<'a>> {
    if span.trace_id.len() != 32 || span.trace_id.bytes().all(|digit| digit == b'0') {
        return None;
    }
    let is_error = rules.is_some_and(|rules| {
        span.status_code == 2
            || span.attributes.iter().any(|(key, value)| rules.is_error_attribute(key, value))
    });
    let trace_id = TraceId::parse(span.trace_id.to_ascii_lowercase().as_bytes())?;
    Some(Span {
        trace_id,
        start: span.start_ns,
        is_error,
        bytes: span.bytes,
        context,
        is_giant: false,
    })
}
