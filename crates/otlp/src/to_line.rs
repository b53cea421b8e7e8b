//! An OTLP span as a span line, for people and for tools that work on lines. Much is left out.

use std::borrow::Cow;
use std::fmt::Write;

use etg_span::otlp::Level;
use etg_span::otlp::protobuf::{self, Fields};
use opentelemetry_proto::tonic::common::v1::KeyValue;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;

use crate::parts::Parts;

const USUAL_LINE_BYTES: usize = 768;
const SERVICE_KEY: &str = "service.name";
const HOST_KEY: &str = "host.name";
/// The attributes of a span's resource that its line shows.
pub const KEYS_IN_LINES: [&str; 2] = [SERVICE_KEY, HOST_KEY];

/// Decodes the span of an item in protobuf, and those attributes of its resource that a line shows.
/// Returns `None` if the strict decoder rejects any of them.
///
/// A real resource has some 25 attributes and is larger than its span, so decoding all of it would
/// be most of the cost of a line.
pub fn decode_shown(item: &Parts<'_>) -> Option<(Resource, Span)> {
    // The field `resource` of `ResourceSpans`, `attributes` of `Resource`, and `key` of `KeyValue`
    // all have the number 1.
    fn first_fields(message: &[u8]) -> impl Iterator<Item = &[u8]> {
        Fields(message).intact().filter_map(|field| match field {
            (1, protobuf::Value::Bytes(bytes)) => Some(bytes),
            _ => None,
        })
    }
    let is_shown = |key: &[u8]| key == SERVICE_KEY.as_bytes() || key == HOST_KEY.as_bytes();
    let pairs = first_fields(&item.context[Level::Resource as usize]).flat_map(first_fields);
    let shown = pairs.filter(|pair| first_fields(pair).any(is_shown));
    let attributes = shown.map(|pair| KeyValue::decode(pair).ok()).collect::<Option<_>>()?;
    Some((Resource { attributes, ..Resource::default() }, Span::decode(&*item.span).ok()?))
}

/// Formats `span` as a line, without a newline. If that `is_reversible`, `%` is percent-encoded like the separators.
pub fn line(resource: &Resource, span: &Span, is_error: bool, is_reversible: bool) -> String {
    let push_escaped = |out: &mut String, text: &str, separators| match is_reversible {
        true if text.contains('%') => push_escaped(out, &text.replace('%', "%25"), separators),
        _ => push_escaped(out, text, separators),
    };
    let resource = |key: &str| {
        resource.attributes.iter().find(|pair| pair.key == key).map(text).unwrap_or_default()
    };
    let [trace_id, id, parent] =
        [&span.trace_id, &span.span_id, &span.parent_span_id].map(const_hex::encode);
    let parent = if parent.is_empty() { "0" } else { &parent };
    let start = span.start_time_unix_nano / 1000;
    let duration = span.end_time_unix_nano.saturating_sub(span.start_time_unix_nano) / 1000;
    let mut out = String::with_capacity(USUAL_LINE_BYTES);
    write!(out, "{trace_id}|{start}|{id}|{parent}|{duration}|").expect("a string can grow");
    for field in [&*resource(SERVICE_KEY), &span.name, &resource(HOST_KEY)] {
        push_escaped(&mut out, field, *b"||");
        out.push('|');
    }
    let message = span.status.iter().map(|status| &status.message).filter(|text| !text.is_empty());
    let message = message.map(|message| ("error.message", message.into()));
    let (mut separator, mut shows_error) = ("", false);
    for (key, value) in message.chain(span.attributes.iter().map(|it| (&*it.key, text(it)))) {
        out.push_str(std::mem::replace(&mut separator, "&"));
        push_escaped(&mut out, key, *b"&=");
        out.push('=');
        push_escaped(&mut out, &value, *b"&&");
        shows_error |= key == "error" && matches!(&*value, "1" | "true");
    }
    if is_error && !shows_error {
        out.extend([separator, "error=true"]);
    }
    out
}

fn text(pair: &KeyValue) -> Cow<'_, str> {
    match pair.value.as_ref().and_then(|any| any.value.as_ref()) {
        Some(Value::StringValue(text)) => text.into(),
        other => value_text(other).into(),
    }
}

fn value_text(value: Option<&Value>) -> String {
    match value {
        Some(Value::StringValue(text)) => text.clone(),
        Some(Value::BoolValue(truth)) => truth.to_string(),
        Some(Value::IntValue(number)) => number.to_string(),
        Some(Value::DoubleValue(number)) => format!("{number:?}"),
        Some(Value::BytesValue(bytes)) => const_hex::encode(bytes),
        Some(Value::ArrayValue(array)) => {
            let values = array.values.iter().map(|any| value_text(any.value.as_ref()));
            format!("[{}]", values.collect::<Vec<_>>().join(","))
        }
        Some(Value::KvlistValue(list)) => {
            let pairs = list.values.iter().map(|pair| format!("{}:{}", pair.key, text(pair)));
            format!("{{{}}}", pairs.collect::<Vec<_>>().join(","))
        }
        _ => String::new(),
    }
}

/// Appends `text`, with newlines and two ASCII separators percent-encoded. The two may be the same.
fn push_escaped(out: &mut String, text: &str, [first, second]: [u8; 2]) {
    let mut start = 0;
    for at in memchr::memchr3_iter(b'\n', first, second, text.as_bytes()) {
        write!(out, "{}%{:02X}", &text[start..at], text.as_bytes()[at]).expect("a string can grow");
        start = at + 1;
    }
    out.push_str(&text[start..]);
}
