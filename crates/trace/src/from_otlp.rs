//! The fields of decoded OTLP messages, as a [`Span`](crate::Span) has them.

use std::borrow::Cow;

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
#[inline]
pub fn span_id(bytes: &[u8]) -> u64 {
    let of_any_length = |_| bytes.iter().fold(0, |id, &byte| id << 8 | u64::from(byte));
    bytes.try_into().map_or_else(of_any_length, u64::from_be_bytes)
}

/// The name of a resource's service, and its other attributes.
pub fn service_and_tags(resource: Resource) -> (String, Vec<Tag<'static>>) {
    let mut tags = tags(resource.attributes);
    (take_service(&mut tags).into_owned(), tags)
}

/// Takes the name of the service out of a resource's `tags`.
pub(crate) fn take_service<'a>(tags: &mut Vec<Tag<'a>>) -> Cow<'a, str> {
    match tags.iter().position(|tag| tag.key == "service.name").map(|at| tags.remove(at).value) {
        Some(Value::Text(name)) => name,
        other => other.map_or("unknown_service".into(), |it| it.text().into_owned().into()),
    }
}

/// The fields of a span and its scope for which Jaeger has tags.
pub fn fields(span: &Span, scope: &InstrumentationScope) -> Vec<Tag<'static>> {
    let (code, message) = span.status.as_ref().map_or((0, ""), |it| (it.code, &it.message));
    let all = scope_fields(&scope.name, &scope.version).chain(own_fields(
        kind(span.kind),
        code,
        message,
        &span.trace_state,
    ));
    let own = |it: Tag| Tag {
        key: it.key.into_owned().into(),
        value: Value::Text(it.value.text().into_owned().into()),
    };
    all.map(own).collect()
}

pub(crate) fn scope_fields<'a>(name: &'a str, version: &'a str) -> impl Iterator<Item = Tag<'a>> {
    with_text([("otel.scope.name", name), ("otel.scope.version", version)])
}

/// Those of [`fields`] that do not come from the scope.
pub(crate) fn own_fields<'a>(
    kind: &'a str,
    code: i32,
    message: &'a str,
    trace_state: &'a str,
) -> impl Iterator<Item = Tag<'a>> {
    with_text(own_texts(kind, code, message, trace_state))
}

/// The keys and the texts of [`own_fields`]. An empty text makes no tag.
#[inline]
pub(crate) fn own_texts<'a>(
    kind: &'a str,
    code: i32,
    message: &'a str,
    trace_state: &'a str,
) -> [(&'a str, &'a str); 4] {
    [
        ("span.kind", kind),
        (STATUS_CODE, ["", "OK", "ERROR"].get(code as usize).unwrap_or(&"")),
        (STATUS_DESCRIPTION, message),
        ("w3c.tracestate", trace_state),
    ]
}

fn with_text<'a, const N: usize>(pairs: [(&'a str, &'a str); N]) -> impl Iterator<Item = Tag<'a>> {
    let pairs = pairs.into_iter().filter(|(_, text)| !text.is_empty());
    pairs.map(|(key, text)| Tag { key: key.into(), value: Value::Text(text.into()) })
}

/// Attributes as tags.
pub fn tags(attributes: Vec<KeyValue>) -> Vec<Tag<'static>> {
    let tag = |it: KeyValue| Tag { key: it.key.into(), value: value(it.value.unwrap_or_default()) };
    attributes.into_iter().map(tag).collect()
}

pub(crate) fn value(any: AnyValue) -> Value<'static> {
    match any.value {
        Some(any_value::Value::StringValue(text)) => Value::Text(text.into()),
        Some(any_value::Value::BoolValue(truth)) => Value::Bool(truth),
        Some(any_value::Value::IntValue(number)) => Value::Integer(number),
        Some(any_value::Value::DoubleValue(number)) => Value::Float(number),
        Some(any_value::Value::BytesValue(bytes)) => Value::Bytes(bytes),
        None => Value::Text("".into()),
        value => Value::Text(json(AnyValue { value }).to_string().into()),
    }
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
