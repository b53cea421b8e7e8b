//! The fields of decoded OTLP messages, as a [`Span`](crate::Span) has them.

use etg_otlp::proto::common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value};
use etg_otlp::proto::resource::v1::Resource;
use etg_otlp::proto::trace::v1::Span;

use crate::{Tag, Value};

pub(crate) const STATUS_CODE: &str = "otel.status_code";
pub(crate) const STATUS_DESCRIPTION: &str = "otel.status_description";
const KINDS: [&str; 6] = ["", "internal", "server", "client", "producer", "consumer"];

/// The name of a span's kind. Empty if it has none.
pub fn kind(number: i32) -> &'static str {
    KINDS.get(number as usize).unwrap_or(&"")
}

/// A span's ID as a number.
pub fn span_id(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |id, &byte| id << 8 | u64::from(byte))
}

/// The name of a resource's service, and its other attributes.
pub fn service_and_tags(resource: Resource) -> (String, Vec<Tag<'static>>) {
    let mut tags = tags(resource.attributes);
    let service = tags.iter().position(|tag| tag.key == "service.name").map(|at| tags.remove(at));
    (service.map_or("unknown_service".into(), |tag| tag.value.text().into_owned()), tags)
}

/// The fields of a span and its scope for which Jaeger has tags.
pub fn fields(span: &Span, scope: &InstrumentationScope) -> Vec<Tag<'static>> {
    let (code, message) = span.status.as_ref().map_or((0, ""), |it| (it.code, &it.message));
    let texts = [
        ("otel.scope.name", &*scope.name),
        ("otel.scope.version", &scope.version),
        ("span.kind", kind(span.kind)),
        (STATUS_CODE, ["", "OK", "ERROR"].get(code as usize).unwrap_or(&"")),
        (STATUS_DESCRIPTION, message),
        ("w3c.tracestate", &span.trace_state),
    ];
    let tag = |(key, text): (&'static str, &str)| Tag {
        key: key.into(),
        value: Value::Text(text.to_owned().into()),
    };
    texts.into_iter().filter(|(_, text)| !text.is_empty()).map(tag).collect()
}

/// Attributes as tags.
pub fn tags(attributes: Vec<KeyValue>) -> Vec<Tag<'static>> {
    let tag = |KeyValue { key, value, .. }| {
        let value = match value.and_then(|value| value.value) {
            Some(any_value::Value::StringValue(text)) => Value::Text(text.into()),
            Some(any_value::Value::BoolValue(truth)) => Value::Bool(truth),
            Some(any_value::Value::IntValue(number)) => Value::Integer(number),
            Some(any_value::Value::DoubleValue(number)) => Value::Float(number),
            Some(any_value::Value::BytesValue(bytes)) => Value::Bytes(bytes),
            None => Value::Text("".into()),
            value => Value::Text(json(AnyValue { value }).to_string().into()),
        };
        Tag { key: key.into(), value }
    };
    attributes.into_iter().map(tag).collect()
}

/// Converts a value to JSON. The protobuf decoder has already bounded the depth of the recursion.
fn json(value: AnyValue) -> serde_json::Value {
    match value.value {
        Some(any_value::Value::StringValue(text)) => text.into(),
        Some(any_value::Value::BoolValue(truth)) => truth.into(),
        Some(any_value::Value::IntValue(number)) => number.into(),
        Some(any_value::Value::DoubleValue(number)) => number.into(),
        Some(any_value::Value::BytesValue(bytes)) => Value::Bytes(bytes).text().into(),
        Some(any_value::Value::ArrayValue(list)) => list.values.into_iter().map(json).collect(),
        Some(any_value::Value::KvlistValue(map)) => {
            let member = |pair: KeyValue| (pair.key, json(pair.value.unwrap_or_default()));
            map.values.into_iter().map(member).collect()
        }
        _ => serde_json::Value::Null,
    }
}
