//! Records in OTLP JSON. No text of this generator needs an escape.

use std::io::Write;

use super::{SCHEMA_URL, SCOPE, Span, Value, resource};

const IN_MEMORY: &str = "writing to memory cannot fail";

/// Appends an element of `spans`.
pub fn span(span: &Span<'_>, out: &mut Vec<u8>) {
    let Span { trace_id, span_id, parent_span_id, name, kind, start_ns, end_ns, .. } = span;
    out.extend((!out.is_empty()).then_some(b','));
    write!(out, r#"{{"traceId":"{trace_id:032x}","spanId":"{span_id:016x}","#).expect(IN_MEMORY);
    if *parent_span_id != 0 {
        write!(out, r#""parentSpanId":"{parent_span_id:016x}","#).expect(IN_MEMORY);
    }
    write!(out, r#""name":"{name}","kind":{kind},"startTimeUnixNano":"{start_ns}","#)
        .and_then(|()| write!(out, r#""endTimeUnixNano":"{end_ns}","#))
        .expect(IN_MEMORY);
    attributes(span.attributes.iter().copied(), out);
    match span.failure {
        Some(message) => put(&[r#","status":{"message":""#, message, r#"","code":2}}"#], out),
        None => put(&[r#","status":{}}"#], out),
    }
}

pub fn record<'a>(services: impl Iterator<Item = (&'a str, &'a [u8])>, out: &mut Vec<u8>) {
    put(&[r#"{"resourceSpans":["#], out);
    for (count, (service, spans)) in services.enumerate() {
        put(&[comma(count), r#"{"resource":{"#], out);
        attributes(resource(service), out);
        put(&[r#"},"scopeSpans":[{"scope":{"name":""#, SCOPE, r#""},"spans":["#], out);
        out.extend_from_slice(spans);
        put(&[r#"]}],"schemaUrl":""#, SCHEMA_URL, r#""}"#], out);
    }
    put(&["]}\n"], out);
}

fn attributes<'a>(pairs: impl Iterator<Item = (&'a str, Value<'a>)>, out: &mut Vec<u8>) {
    put(&[r#""attributes":["#], out);
    let mut digits = itoa::Buffer::new();
    for (count, (key, value)) in pairs.enumerate() {
        put(&[comma(count), r#"{"key":""#, key, r#"","value":{"#], out);
        match value {
            Value::Text(text) => put(&[r#""stringValue":""#, text, r#""}}"#], out),
            Value::Integer(n) => put(&[r#""intValue":""#, digits.format(n), r#""}}"#], out),
            Value::True => put(&[r#""boolValue":true}}"#], out),
        }
    }
    out.push(b']');
}

fn comma(count: usize) -> &'static str {
    if count == 0 { "" } else { "," }
}

#[inline]
fn put(texts: &[&str], out: &mut Vec<u8>) {
    texts.iter().for_each(|text| out.extend_from_slice(text.as_bytes()));
}
