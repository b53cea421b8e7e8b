//! Translates between span lines and OTLP records. A span's name holds its whole line.

use etg_core::Format;
use prost::Message;
use serde_json::{Value, json};

const STATUS_CODE_ERROR: i32 = 2;
pub const SPANS_PER_RESOURCE: usize = 2;

#[derive(Message)]
struct Request {
    #[prost(message, repeated, tag = "1")]
    resources: Vec<ResourceSpans>,
}

#[derive(Message)]
struct ResourceSpans {
    #[prost(message, repeated, tag = "2")]
    scopes: Vec<ScopeSpans>,
    #[prost(string, tag = "3")]
    schema_url: String,
}

#[derive(Message)]
struct ScopeSpans {
    #[prost(message, repeated, tag = "2")]
    spans: Vec<Span>,
}

#[derive(Message)]
struct Span {
    #[prost(bytes, tag = "1")]
    trace_id: Vec<u8>,
    #[prost(string, tag = "5")]
    name: String,
    #[prost(fixed64, tag = "7")]
    start_time: u64,
    #[prost(message, optional, tag = "15")]
    status: Option<Status>,
}

#[derive(Message)]
struct Status {
    #[prost(int32, tag = "3")]
    code: i32,
}

/// The fields of a span line that OTLP keeps apart. A malformed line gets the invalid trace ID 0.
fn parse(line: &str) -> (u128, u64, i32) {
    let fields: Vec<_> = line.splitn(9, '|').collect();
    let &[id, start_time, _, _, _, _, _, _, tags] = &fields[..] else { return (0, 0, 0) };
    let (Ok(value), Ok(start_time)) = (u128::from_str_radix(id, 16), start_time.parse()) else {
        return (0, 0, 0);
    };
    // In lines, `0a` and `a` are two traces, so a short ID cannot simply be padded.
    let id = if id.len() == 32 { value } else { xxhash_rust::xxh3::xxh3_128(id.as_bytes()) };
    let is_error = tags.split('&').any(|tag| matches!(tag, "error=1" | "error=true"));
    (id, start_time, if is_error { STATUS_CODE_ERROR } else { 0 })
}

/// The record that holds the spans of `lines`, two to a resource, without its framing.
pub fn encode(format: Format, lines: &[String]) -> Vec<u8> {
    match lines {
        [line] if format == Format::Lines || parse(line).0 == 0 => return line.clone().into(),
        _ => assert_ne!(format, Format::Lines, "a line holds one span"),
    }
    let resources = lines
        .chunks(SPANS_PER_RESOURCE)
        .enumerate()
        .map(|(number, lines)| (format!("v{number}"), lines));
    if format == Format::OtlpJson {
        let span = |line: &String| {
            let (id, start_time, code) = parse(line);
            json!({"traceId": format!("{id:032x}"), "name": line,
                "startTimeUnixNano": start_time.to_string(), "status": {"code": code}})
        };
        let resources = resources.map(|(url, lines)| {
            json!({"schemaUrl": url, "scopeSpans": [{"spans": Vec::from_iter(lines.iter().map(span))}]})
        });
        return json!({"resourceSpans": Vec::from_iter(resources)}).to_string().into();
    }
    let span = |line: &String| {
        let (id, start_time, code) = parse(line);
        let (trace_id, status) = (id.to_be_bytes().into(), Some(Status { code }));
        Span { trace_id, name: line.clone(), start_time, status }
    };
    let resources = resources.map(|(schema_url, lines)| ResourceSpans {
        scopes: vec![ScopeSpans { spans: lines.iter().map(span).collect() }],
        schema_url,
    });
    Request { resources: resources.collect() }.encode_to_vec()
}

/// A page of output in `format`, as it would be if the input had been lines.
pub fn to_lines(format: Format, page: &[u8]) -> Vec<u8> {
    let name = |item: &[u8]| match format {
        Format::OtlpJson => {
            let request: Value = serde_json::from_slice(item).ok()?;
            Some(request.pointer("/resourceSpans/0/scopeSpans/0/spans/0/name")?.as_str()?.into())
        }
        _ => Some(Request::decode(item).ok()?.resources.pop()?.scopes.pop()?.spans.pop()?.name),
    };
    let line = |item: &[u8]| match item {
        [] => String::new(),
        _ => name(item).unwrap_or_else(|| "an item that does not decode".into()),
    };
    match format {
        Format::Lines => page.to_vec(),
        _ => format.items(page).flat_map(|item| (line(item) + "\n").into_bytes()).collect(),
    }
}
