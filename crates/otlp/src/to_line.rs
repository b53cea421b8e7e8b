//! An OTLP span as a span line, for people and for tools that work on lines. Much is left out.

use std::fmt::Write;

use opentelemetry_proto::tonic::common::v1::KeyValue;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::Span;

/// Formats `span` as a line, without a newline.
pub fn line(resource: &Resource, span: &Span, is_error: bool) -> String {
    let resource = |key: &str| {
        let mut attributes = resource.attributes.iter();
        escaped(&attributes.find(|pair| pair.key == key).map(text).unwrap_or_default(), "|")
    };
    let tag = |key: &str, value: &str| format!("{}={}", escaped(key, "&="), escaped(value, "&"));
    let message = span.status.iter().map(|status| &status.message).filter(|text| !text.is_empty());
    let mut tags: Vec<_> = message.map(|message| tag("error.message", message)).collect();
    tags.extend(span.attributes.iter().map(|pair| tag(&pair.key, &text(pair))));
    if is_error && !tags.iter().any(|tag| tag == "error=1" || tag == "error=true") {
        tags.push("error=true".into());
    }
    let fields = [
        const_hex::encode(&span.trace_id),
        (span.start_time_unix_nano / 1000).to_string(),
        const_hex::encode(&span.span_id),
        if span.parent_span_id.is_empty() {
            "0".into()
        } else {
            const_hex::encode(&span.parent_span_id)
        },
        (span.end_time_unix_nano.saturating_sub(span.start_time_unix_nano) / 1000).to_string(),
        resource("service.name"),
        escaped(&span.name, "|"),
        resource("host.name"),
        tags.join("&"),
    ];
    fields.join("|")
}

fn text(pair: &KeyValue) -> String {
    value_text(pair.value.as_ref().and_then(|any| any.value.as_ref()))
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

/// Percent-encodes newlines and the characters in `separators`.
fn escaped(text: &str, separators: &str) -> String {
    let mut out = String::with_capacity(text.len());
    for character in text.chars() {
        if character == '\n' || separators.contains(character) {
            write!(out, "%{:02X}", character as u8).expect("a string can grow");
        } else {
            out.push(character);
        }
    }
    out
}
