//! Decodes an OTLP span in protobuf without copying its text.
//!
//! The numbers are those of the fields in OTLP's `trace.proto`, `resource.proto` and `common.proto`.
//!
//! This takes only what SDKs really send. For anything else, such as an unknown field, a status that comes twice or text
//! that is not UTF-8, it gives up, and the caller uses the general decoder. So both give the same span.

use std::borrow::Cow;

use etg_otlp::proto::common::v1::AnyValue;
use etg_span::otlp::Item;
use etg_span::otlp::protobuf::Fields;
use etg_span::otlp::protobuf::Value::{Bytes, Fixed32, Fixed64, Varint};
use etg_span::{Format, Rules, TraceId};
use prost::Message;

use crate::{Event, Link, Span, Tag, Value, from_otlp};

/// The span in a whole `item`, unless that is unusual.
pub(crate) fn span_of<'a>(item: &'a [u8], rules: &Rules) -> Option<Span<'a>> {
    let Item { context: [[], resource, scope], span: message, facts } =
        Item::parse(Format::OtlpProto, item, Some(rules))?
    else {
        return None;
    };
    let (mut span, mut fields) =
        (Span { is_error: facts.is_error, ..Span::default() }, inner(resource)?);
    while !fields.0.is_empty() {
        match fields.read()? {
            (1, Bytes(pair)) => span.context.push(tag(pair)?),
            (2, Varint(_)) => {}
            _ => return None,
        }
    }
    span.service = from_otlp::take_service(&mut span.context);
    let (mut fields, mut name, mut version) = (inner(scope)?, "", "");
    while !fields.0.is_empty() {
        match fields.read()? {
            (1, Bytes(bytes)) => name = text(bytes)?,
            (2, Bytes(bytes)) => version = text(bytes)?,
            (3, Bytes(pair)) => span.context.push(tag(pair)?),
            (4, Varint(_)) => {}
            _ => return None,
        }
    }
    span.fields.extend(from_otlp::scope_fields(name, version));
    read_span(message, &mut span).map(|()| span)
}

/// The fields of the `Resource` or the `InstrumentationScope` in a `context`.
pub(crate) fn inner(context: &[u8]) -> Option<Fields<'_>> {
    let (mut fields, mut inner) = (Fields(context), None);
    while !fields.0.is_empty() {
        match fields.read()? {
            (1, Bytes(message)) if inner.is_none() => inner = Some(message),
            (3, Bytes(_)) => {}
            _ => return None,
        }
    }
    Some(Fields(inner.unwrap_or_default()))
}

/// Adds a `Span` message to `span`. It is `None` if that is unusual.
pub(crate) fn read_span<'a>(message: &'a [u8], span: &mut Span<'a>) -> Option<()> {
    let (mut fields, mut end_nanos, mut status, mut state) = (Fields(message), 0, None, "");
    while !fields.0.is_empty() {
        match fields.read()? {
            (9, Bytes(pair)) => span.tags.push(tag(pair)?),
            (2, Bytes(id)) => span.id = from_otlp::span_id(id),
            (3, Bytes(bytes)) => state = text(bytes)?,
            (4, Bytes(id)) => span.parent_id = Some(from_otlp::span_id(id)).filter(|&id| id != 0),
            (5, Bytes(name)) => span.operation = text(name)?.into(),
            (6, Varint(kind)) => span.kind = from_otlp::kind(kind as i32),
            (7, Fixed64(nanos)) => span.start_nanos = nanos,
            (8, Fixed64(nanos)) => end_nanos = nanos,
            (11, Bytes(message)) => span.events.push(event(message)?),
            (13, Bytes(message)) => span.links.extend(link(message)?),
            (15, Bytes(message)) if status.is_none() => status = Some(code_and_message(message)?),
            (1, Bytes(_)) | (10 | 12 | 14, Varint(_)) | (16, Fixed32(_)) => {}
            _ => return None,
        }
    }
    let (code, message) = status.unwrap_or_default();
    span.duration_nanos = end_nanos.saturating_sub(span.start_nanos);
    span.message = message.into();
    span.fields.extend(from_otlp::own_fields(span.kind, code, message, state));
    Some(())
}

fn text(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes).ok()
}

pub(crate) fn tag(pair: &[u8]) -> Option<Tag<'_>> {
    let mut fields = Fields(pair);
    let ((1, Bytes(key)), (2, Bytes(any)), []) = (fields.read()?, fields.read()?, fields.0) else {
        return None;
    };
    let mut choices = Fields(any);
    let value = match (choices.read(), choices.0) {
        (Some((1, Bytes(bytes))), []) => Value::Text(text(bytes)?.into()),
        (Some((2, Varint(truth))), []) => Value::Bool(truth != 0),
        (Some((3, Varint(number))), []) => Value::Integer(number as i64),
        _ => from_otlp::value(AnyValue::decode(any).ok()?),
    };
    Some(Tag { key: text(key)?.into(), value })
}

fn event(message: &[u8]) -> Option<Event<'_>> {
    let mut fields = Fields(message);
    let mut event = Event { time_nanos: 0, name: Cow::default(), tags: Vec::new() };
    while !fields.0.is_empty() {
        match fields.read()? {
            (1, Fixed64(nanos)) => event.time_nanos = nanos,
            (2, Bytes(name)) => event.name = text(name)?.into(),
            (3, Bytes(pair)) => event.tags.push(tag(pair)?),
            (4, Varint(_)) => {}
            _ => return None,
        }
    }
    Some(event)
}

/// A link without a valid trace ID is passed over.
fn link(message: &[u8]) -> Option<Option<Link>> {
    let (mut fields, mut trace_id, mut span_id) = (Fields(message), None, 0);
    while !fields.0.is_empty() {
        match fields.read()? {
            (1, Bytes(id)) => trace_id = id.try_into().ok().and_then(TraceId::of_otlp),
            (2, Bytes(id)) => span_id = from_otlp::span_id(id),
            (3 | 4, Bytes(_)) | (5, Varint(_)) | (6, Fixed32(_)) => {}
            _ => return None,
        }
    }
    Some(trace_id.map(|trace_id| Link { trace_id, span_id }))
}

fn code_and_message(status: &[u8]) -> Option<(i32, &str)> {
    let (mut fields, mut code, mut message) = (Fields(status), 0, "");
    while !fields.0.is_empty() {
        match fields.read()? {
            (2, Bytes(bytes)) => message = text(bytes)?,
            (3, Varint(number)) => code = number as i32,
            _ => return None,
        }
    }
    Some((code, message))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::Decoder;

    pub(crate) const REQUEST: &str = r#"{"resourceSpans": [{
        "resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}, {"key": "up", "value": {"boolValue": true}}]},
        "scopeSpans": [{"scope": {"name": "lib", "version": "1", "attributes": [{"key": "n", "value": {"intValue": "-3"}}]}, "spans": [{
            "traceId": "11111111111111111111111111111111", "spanId": "2222222222222222", "parentSpanId": "3333333333333333",
            "traceState": "a=b", "name": "pay", "kind": 3, "startTimeUnixNano": "5", "endTimeUnixNano": "9", "flags": 1,
            "attributes": [{"key": "span.kind", "value": {"stringValue": "x"}}, {"key": "n", "value": {"intValue": 300}}, {"key": "error", "value": {"boolValue": false}}, {"key": "w", "value": {"arrayValue": {"values": [{"stringValue": "a"}, {"stringValue": "b"}]}}}, {"key": "f", "value": {"doubleValue": 0.5}}, {"key": "l", "value": {"arrayValue": {"values": [{"intValue": 1}]}}}],
            "events": [{"name": "exception", "timeUnixNano": "6", "attributes": [{"key": "b", "value": {"bytesValue": "AA=="}}]}],
            "links": [{"traceId": "44444444444444444444444444444444", "spanId": "5555555555555555"}],
            "status": {"code": 2, "message": "no"}}]}]}]}"#;

    #[test]
    fn whatever_it_takes_it_decodes_as_the_general_decoder_does() {
        let (item, rules) =
            (etg_otlp::request_from_json(REQUEST.as_bytes()).unwrap().0, Rules::new(&[]));
        let decoder = Decoder::new(Format::OtlpProto, rules.clone());
        assert!(span_of(&item, &rules).is_some());
        for (at, byte) in (0..item.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut item = item.clone();
            item[at] = byte;
            if let Some(span) = span_of(&item, &rules) {
                assert_eq!(
                    format!("{:?}", Some(span)),
                    format!("{:?}", decoder.of_otlp(&item)),
                    "{at} {byte}"
                );
            }
        }
    }
}
