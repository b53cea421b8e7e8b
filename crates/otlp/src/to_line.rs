//! An OTLP span as a span line, for people and for tools that work on lines. Much is left out.

use std::borrow::Cow;
use std::io::Write;
use std::ops::Range;

use etg_span::otlp::protobuf::Fields;
use etg_span::otlp::protobuf::Value::Bytes;
use etg_span::otlp::{Level, SpanFields, resource_attributes};
use opentelemetry_proto::tonic::common::v1::KeyValue;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;

use crate::parts::Parts;

const USUAL_LINE_BYTES: usize = 768;
const USUAL_ATTRIBUTES: usize = 32;
/// The number of the field `key` in `KeyValue`.
const KEY: u32 = 1;
/// The attributes of a span's resource that its line shows.
pub const KEYS_IN_LINES: [&str; 2] = ["service.name", "host.name"];

/// What decides on a line, besides its span and its resource.
#[derive(Clone, Copy)]
pub struct Style {
    pub is_error: bool,
    /// Whether `%` is percent-encoded like the separators.
    pub is_reversible: bool,
}

/// All that a line shows but for the span's attributes.
struct Head<'a> {
    /// Those of the trace, the span and its parent.
    ids: [&'a [u8]; 3],
    nanos: Range<u64>,
    /// Those of the service, the span and the host.
    names: [&'a [u8]; 3],
    status_message: &'a [u8],
}

/// The key of an attribute, and the text of its value.
type Tag<'a> = (Cow<'a, [u8]>, Cow<'a, [u8]>);

/// The line of an item in protobuf, without a newline. Returns `None` if what it shows is malformed or is not UTF-8.
///
/// It reads the item in place. To decode a span takes some forty allocations, and a real resource is larger still.
pub fn of_encoded(item: &Parts<'_>, style: Style) -> Option<Vec<u8>> {
    const SPAN_ID: u32 = 2;
    let mut shown = [None, None];
    for pair in resource_attributes(&item.context[Level::Resource as usize]) {
        let key = last_bytes(pair, KEY);
        if let Some(place) = KEYS_IN_LINES.iter().position(|it| it.as_bytes() == key) {
            shown[place].get_or_insert(tag(pair)?.1);
        }
        if shown.iter().all(Option::is_some) {
            break;
        }
    }
    let ([service, host], mut tags) =
        (shown.map(Option::unwrap_or_default), Vec::with_capacity(USUAL_ATTRIBUTES));
    let span = SpanFields::read(&item.span, |pair| tags.push(pair))?;
    let id = last_bytes(&item.span, SPAN_ID);
    let head = Head {
        ids: [&span.trace_id, id, span.parent],
        nanos: span.start_nanos..span.end_nanos,
        names: [&service, span.name, &host],
        status_message: span.status_message,
    };
    // Each text is followed by ASCII, so the line is UTF-8 only if all of them are.
    line(head, tags.into_iter().map(tag), style).filter(|it| str::from_utf8(it).is_ok())
}

/// The line of a `span` that was decoded.
pub fn of_decoded(resource: &Resource, span: &Span, style: Style) -> Vec<u8> {
    let [service, host] = KEYS_IN_LINES.map(|key| {
        resource.attributes.iter().find(|pair| pair.key == key).map(text).unwrap_or_default()
    });
    let head = Head {
        ids: [&span.trace_id, &span.span_id, &span.parent_span_id],
        nanos: span.start_time_unix_nano..span.end_time_unix_nano,
        names: [&*service, &span.name, &host].map(str::as_bytes),
        status_message: span.status.as_ref().map_or(&[], |it| it.message.as_bytes()),
    };
    let tags = span.attributes.iter().map(|it| Some(decoded_tag(it)));
    line(head, tags, style).expect("it has every tag")
}

/// The field of `message` with this `number`, or nothing. Of a field that is repeated, the last counts.
#[inline(always)]
fn last_bytes(message: &[u8], number: u32) -> &[u8] {
    let (mut fields, mut last) = (Fields(message), &[][..]);
    while let Some(field) = fields.read() {
        match field {
            (found, Bytes(bytes)) if found == number => last = bytes,
            _ => {}
        }
    }
    last
}

/// Reads an encoded `KeyValue`. Only a string is read in place, as nearly all values are.
fn tag(pair: &[u8]) -> Option<Tag<'_>> {
    const VALUE: u32 = 2;
    const STRING: u32 = 1;
    let mut fields = Fields(pair);
    if let (Some((KEY, Bytes(key))), Some((VALUE, Bytes(value))), []) =
        (fields.read(), fields.read(), fields.0)
        && let mut choices = Fields(value)
        && let (Some((STRING, Bytes(text))), []) = (choices.read(), choices.0)
    {
        return Some((key.into(), text.into()));
    }
    KeyValue::decode(pair).ok().map(|it| decoded_tag(&it))
}

fn decoded_tag(pair: &KeyValue) -> Tag<'static> {
    (pair.key.clone().into_bytes().into(), text(pair).into_owned().into_bytes().into())
}

/// Returns `None` if one of the `tags` is.
fn line<'a>(
    Head { ids, nanos, names, status_message }: Head<'a>,
    tags: impl Iterator<Item = Option<Tag<'a>>>,
    Style { is_error, is_reversible }: Style,
) -> Option<Vec<u8>> {
    let percent = if is_reversible { b'%' } else { b'\n' };
    let [trace_id, id, parent] = ids.map(const_hex::encode);
    let parent = if parent.is_empty() { "0" } else { &parent };
    let (start, duration) = (nanos.start / 1000, nanos.end.saturating_sub(nanos.start) / 1000);
    let mut out = Vec::with_capacity(USUAL_LINE_BYTES);
    write!(out, "{trace_id}|{start}|{id}|{parent}|{duration}|").expect("a vector can grow");
    for name in names {
        push_escaped(&mut out, name, [b'|', b'|', percent]);
        out.push(b'|');
    }
    let message = (b"error.message".into(), status_message.into());
    let (mut separator, mut shows_error) = (None, false);
    for tag in (!status_message.is_empty()).then_some(Some(message)).into_iter().chain(tags) {
        let (key, value) = tag?;
        out.extend(separator.replace(b'&'));
        push_escaped(&mut out, &key, [b'&', b'=', percent]);
        out.push(b'=');
        push_escaped(&mut out, &value, [b'&', b'&', percent]);
        shows_error |= *key == *b"error" && matches!(&*value, b"1" | b"true");
    }
    if is_error && !shows_error {
        out.extend(separator.iter().chain(b"error=true"));
    }
    Some(out)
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

/// Appends `text`, with newlines and these ASCII characters percent-encoded. They need not differ.
#[inline]
fn push_escaped(out: &mut Vec<u8>, text: &[u8], [a, b, c]: [u8; 3]) {
    let is_special = |it: u8| (it == b'\n') | (it == a) | (it == b) | (it == c);
    // Without an early exit, this is compiled to vector instructions.
    if !text.iter().fold(false, |found, &it| found | is_special(it)) {
        return out.extend_from_slice(text);
    }
    for &byte in text {
        match is_special(byte) {
            true => write!(out, "%{byte:02X}").expect("a vector can grow"),
            false => out.push(byte),
        }
    }
}
