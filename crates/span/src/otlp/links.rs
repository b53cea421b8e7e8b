//! Reads the links of a span, in either encoding.

use super::json::{self, Reader};
use super::protobuf::{Fields, Value};
use super::visitor::SPAN_KIND_CONSUMER;
use super::walk_protobuf::{SPAN_ATTRIBUTE, SPAN_KIND, SPAN_LINK, key_and_value};
use crate::attribute::Attribute;
use crate::{Format, TraceId};

const LINK_TRACE_ID: u32 = 1;
const LINK_SPAN_ID: u32 = 2;

/// Calls `visit` with the trace ID and the span ID of each link of `span`, which is a `Span`
/// message. Links that lack either ID are left out.
///
/// The index and those who read the links of an item both use this function, so they always agree.
pub fn for_each_link(format: Format, span: &[u8], visit: impl FnMut(TraceId, [u8; 8])) {
    match format {
        Format::OtlpProto => in_protobuf(span, visit),
        Format::OtlpJson => in_json(span, visit),
        Format::Lines => {}
    }
}

fn in_protobuf(span: &[u8], mut visit: impl FnMut(TraceId, [u8; 8])) {
    for field in Fields(span).intact() {
        let (SPAN_LINK, Value::Bytes(link)) = field else { continue };
        let (mut trace_id, mut span_id) = (None, None);
        for field in Fields(link).intact() {
            match field {
                (LINK_TRACE_ID, Value::Bytes(id)) => trace_id = id.try_into().ok(),
                (LINK_SPAN_ID, Value::Bytes(id)) => span_id = id.try_into().ok(),
                _ => {}
            }
        }
        if let Some((trace_id, span_id)) = trace_id.and_then(TraceId::of_otlp).zip(span_id) {
            visit(trace_id, span_id);
        }
    }
}

fn in_json(span: &[u8], mut visit: impl FnMut(TraceId, [u8; 8])) {
    Reader::new(span).members(|reader, key| match key {
        b"links" if reader.peek()? == b'[' => reader.array(|reader| {
            let (mut trace_id, mut span_id) = (None, None);
            reader.members(|reader, key| match key {
                b"traceId" | b"trace_id" => reader.value().map(|id| trace_id = id.hex()),
                b"spanId" | b"span_id" => reader.value().map(|id| span_id = id.hex()),
                _ => reader.skip(),
            })?;
            if let Some((trace_id, span_id)) = trace_id.and_then(TraceId::of_otlp).zip(span_id) {
                visit(trace_id, span_id);
            }
            Some(())
        }),
        _ => reader.skip(),
    });
}

/// Whether an attribute with this `key` and `text` says that its span receives or processes messages.
pub fn takes_messages(key: &[u8], text: &[u8]) -> bool {
    matches!(key, b"messaging.operation.type" | b"messaging.operation")
        && [&b"receive"[..], b"process", b"deliver"].iter().any(|it| text.eq_ignore_ascii_case(it))
}

/// Whether `span` receives or processes messages. Only the links of such a span show that a message was
/// consumed: a batch's `send` span links to its messages too.
pub fn is_consumer(format: Format, span: &[u8]) -> bool {
    let (mut has_kind, mut has_attribute) = (false, false);
    if format == Format::OtlpProto {
        for field in Fields(span).intact() {
            if let (SPAN_KIND, Value::Varint(kind)) = field {
                has_kind = kind == SPAN_KIND_CONSUMER;
            }
        }
        return has_kind
            || Fields(span).intact().any(|field| {
                let (SPAN_ATTRIBUTE, Value::Bytes(pair)) = field else { return false };
                matches!(key_and_value(pair), Some((key, Attribute::Text(text))) if takes_messages(key, text))
            });
    }
    Reader::new(span).members(|reader, key| match key {
        b"kind" => reader.value().map(|kind| {
            has_kind = kind.integer() == Some(SPAN_KIND_CONSUMER)
                || matches!(kind, json::Value::Text(it) if *it.unescaped() == *b"SPAN_KIND_CONSUMER");
        }),
        b"attributes" if reader.peek()? == b'[' => {
            reader.array(|reader| json_takes_messages(reader).map(|it| has_attribute |= it))
        }
        _ => reader.skip(),
    });
    has_kind || has_attribute
}

fn json_takes_messages(reader: &mut Reader<'_>) -> Option<bool> {
    let attribute = text_attribute(reader)?;
    Some(attribute.is_some_and(|(key, text)| takes_messages(&key.unescaped(), &text.unescaped())))
}

/// Reads an attribute in JSON, and returns its key and its value if that is a text.
pub(super) fn text_attribute<'a>(
    reader: &mut Reader<'a>,
) -> Option<Option<(json::Text<'a>, json::Text<'a>)>> {
    let [mut key, mut text] = [json::Value::Null; 2];
    reader.members(|reader, name| match name {
        b"key" => reader.value().map(|value| key = value),
        b"value" => reader.members(|reader, choice| match choice {
            b"stringValue" | b"string_value" => reader.value().map(|value| text = value),
            _ => reader.skip(),
        }),
        _ => reader.skip(),
    })?;
    let [json::Value::Text(key), json::Value::Text(text)] = [key, text] else { return Some(None) };
    Some(Some((key, text)))
}
