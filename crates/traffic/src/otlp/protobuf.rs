//! Records in protobuf. Building generated messages first would take most of the generator's time.

use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint, fixed64, uint64};

use super::{SCHEMA_URL, SCOPE, Span, Value, resource};

/// Appends an element of `ScopeSpans.spans`.
pub fn span(span: &Span<'_>, out: &mut Vec<u8>) {
    message(2, out, |out| {
        bytes(1, &span.trace_id.to_be_bytes(), out);
        bytes(2, &span.span_id.to_be_bytes(), out);
        if span.parent_span_id != 0 {
            bytes(4, &span.parent_span_id.to_be_bytes(), out);
        }
        bytes(5, span.name, out);
        uint64::encode(6, &span.kind.into(), out);
        fixed64::encode(7, &span.start_ns, out);
        fixed64::encode(8, &span.end_ns, out);
        span.attributes.iter().for_each(|&pair| attribute(9, pair, out));
        message(15, out, |out| {
            if let Some(text) = span.failure {
                bytes(2, text, out);
                uint64::encode(3, &2, out);
            }
        });
    });
}

pub fn record<'a>(services: impl Iterator<Item = (&'a str, &'a [u8])>, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend([0; 4]);
    for (service, spans) in services {
        message(1, out, |out| {
            message(1, out, |out| resource(service).for_each(|pair| attribute(1, pair, out)));
            message(2, out, |out| {
                message(1, out, |out| bytes(1, SCOPE, out));
                out.extend_from_slice(spans);
            });
            bytes(3, SCHEMA_URL, out);
        });
    }
    let length = u32::try_from(out.len() - start - 4).expect("batches are limited");
    out[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

fn attribute(number: u32, (key, value): (&str, Value<'_>), out: &mut Vec<u8>) {
    message(number, out, |out| {
        bytes(1, key, out);
        message(2, out, |out| match value {
            Value::Text(text) => bytes(1, text, out),
            Value::True => uint64::encode(2, &1, out),
            Value::Integer(integer) => uint64::encode(3, &integer, out),
        });
    });
}

#[inline]
fn bytes(number: u32, bytes: &(impl AsRef<[u8]> + ?Sized), out: &mut Vec<u8>) {
    message(number, out, |out| out.extend_from_slice(bytes.as_ref()));
}

/// Leaves one byte for the length, and makes room afterwards if that was too little.
#[inline]
fn message(number: u32, out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    encode_key(number, WireType::LengthDelimited, out);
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
