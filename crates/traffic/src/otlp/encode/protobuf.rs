//! OTLP in protobuf. The field numbers are those of `opentelemetry/proto/trace/v1/trace.proto`.

use prost::encoding::{
    WireType, encode_key, encode_varint, encoded_len_varint, fixed32, fixed64, uint64,
};

use super::messages::{Encoder, Event, Owner, Scope, Span, Value};

const STATUS_CODE_ERROR: u64 = 2;

pub struct Protobuf;

impl Encoder for Protobuf {
    fn attribute(&self, owner: Owner, key: &str, value: Value<'_>, out: &mut Vec<u8>) {
        message(owner as u32, out, |out| {
            text(1, key, out);
            message(2, out, |out| any_value(value, out));
        });
    }

    fn event(&self, event: &Event<'_>, out: &mut Vec<u8>) {
        message(11, out, |out| {
            fixed64::encode(1, &event.time_ns, out);
            text(2, event.name, out);
            out.extend_from_slice(event.attributes);
        });
    }

    fn span(&self, span: &Span<'_>, out: &mut Vec<u8>) {
        message(2, out, |out| {
            bytes(1, &span.trace_id.to_be_bytes(), out);
            bytes(2, &span.span_id.to_be_bytes(), out);
            if let Some(parent) = span.parent_span_id {
                bytes(4, &parent.to_be_bytes(), out);
            }
            text(5, span.name, out);
            uint64::encode(6, &(span.kind as u64), out);
            fixed64::encode(7, &span.start_ns, out);
            fixed64::encode(8, &span.end_ns, out);
            out.extend_from_slice(span.attributes);
            out.extend_from_slice(span.events);
            if let Some((trace_id, span_id)) = span.link {
                message(13, out, |out| {
                    bytes(1, &trace_id.to_be_bytes(), out);
                    bytes(2, &span_id.to_be_bytes(), out);
                });
            }
            message(15, out, |out| {
                if let Some(error) = span.error {
                    text(2, error, out);
                    uint64::encode(3, &STATUS_CODE_ERROR, out);
                }
            });
            if span.flags != 0 {
                fixed32::encode(16, &span.flags, out);
            }
        });
    }

    fn scope_spans(&self, scope: Scope, spans: &[u8], out: &mut Vec<u8>) {
        message(2, out, |out| {
            message(1, out, |out| {
                text(1, scope.name, out);
                text(2, scope.version, out);
            });
            out.extend_from_slice(spans);
        });
    }

    fn resource_spans(&self, attributes: &[u8], scopes: &[u8], schema: &str, out: &mut Vec<u8>) {
        message(1, out, |out| {
            bytes(1, attributes, out);
            out.extend_from_slice(scopes);
            text(3, schema, out);
        });
    }

    fn record(&self, resources: &[u8], out: &mut Vec<u8>) {
        let length = u32::try_from(resources.len()).expect("the settings limit a batch's size");
        out.extend_from_slice(&length.to_be_bytes());
        out.extend_from_slice(resources);
    }
}

fn any_value(value: Value<'_>, out: &mut Vec<u8>) {
    match value {
        Value::Text(text) => bytes(1, text.as_bytes(), out),
        Value::Bool(truth) => uint64::encode(2, &truth.into(), out),
        Value::Integer(integer) => uint64::encode(3, &integer, out),
        Value::Texts(texts) => message(5, out, |out| {
            for text in texts {
                message(1, out, |out| any_value(Value::Text(text), out));
            }
        }),
    }
}

/// Appends a string field, unless it is empty, which is the default in protobuf.
#[inline]
fn text(field: u32, text: &str, out: &mut Vec<u8>) {
    if !text.is_empty() {
        bytes(field, text.as_bytes(), out);
    }
}

#[inline]
fn bytes(field: u32, bytes: &[u8], out: &mut Vec<u8>) {
    encode_key(field, WireType::LengthDelimited, out);
    encode_varint(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

/// Appends a nested message, whose content `fill` appends. Its length stands before it but is known
/// only afterwards, so one byte is reserved, and the content is moved if the length needs more.
#[inline]
fn message(field: u32, out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    encode_key(field, WireType::LengthDelimited, out);
    let at = out.len();
    out.push(0);
    fill(out);
    let length = out.len() - at - 1;
    if length < 0x80 {
        out[at] = length as u8;
        return;
    }
    let more = encoded_len_varint(length as u64) - 1;
    out.resize(out.len() + more, 0);
    out.copy_within(at + 1..at + 1 + length, at + 1 + more);
    encode_varint(length as u64, &mut &mut out[at..]);
}
