//! OTLP in JSON. Every element of a list is written with a comma after it, so that encoded elements
//! can be joined in any order. The last comma is dropped when the list is put in brackets.

use super::messages::{Encoder, Event, Owner, Scope, Span, Value};

pub struct Json;

impl Encoder for Json {
    fn attribute(&self, _: Owner, key: &str, value: Value<'_>, out: &mut Vec<u8>) {
        Text(out).raw(r#"{"key":""#).raw(key).raw(r#"","value":"#).any_value(value).raw("},");
    }

    fn event(&self, event: &Event<'_>, out: &mut Vec<u8>) {
        let mut text = Text(out);
        text.raw(r#"{"timeUnixNano":""#).number(event.time_ns);
        text.raw(r#"","name":"#).string(event.name);
        text.raw(r#","attributes":"#).list(event.attributes).raw("},");
    }

    fn span(&self, span: &Span<'_>, out: &mut Vec<u8>) {
        let mut text = Text(out);
        text.raw("{").ids(span.trace_id, span.span_id);
        if let Some(parent) = span.parent_span_id {
            text.raw(r#","parentSpanId":"#).hex(&parent.to_be_bytes());
        }
        if span.flags != 0 {
            text.raw(r#","flags":"#).number(span.flags.into());
        }
        text.raw(r#","name":"#).string(span.name).raw(r#","kind":"#).number(span.kind as u64);
        text.raw(r#","startTimeUnixNano":""#).number(span.start_ns);
        text.raw(r#"","endTimeUnixNano":""#).number(span.end_ns);
        text.raw(r#"","attributes":"#).list(span.attributes);
        if !span.events.is_empty() {
            text.raw(r#","events":"#).list(span.events);
        }
        if let Some((trace_id, span_id)) = span.link {
            text.raw(r#","links":[{"#).ids(trace_id, span_id).raw("}]");
        }
        match span.error {
            None => text.raw(r#","status":{}},"#),
            Some("") => text.raw(r#","status":{"code":2}},"#),
            Some(error) => {
                text.raw(r#","status":{"message":"#).string(error).raw(r#","code":2}},"#)
            }
        };
    }

    fn scope_spans(&self, scope: Scope, spans: &[u8], out: &mut Vec<u8>) {
        let mut text = Text(out);
        text.raw(r#"{"scope":{"name":"#).string(scope.name);
        text.raw(r#","version":"#).string(scope.version);
        text.raw(r#"},"spans":"#).list(spans).raw("},");
    }

    fn resource_spans(&self, attributes: &[u8], scopes: &[u8], schema: &str, out: &mut Vec<u8>) {
        let mut text = Text(out);
        text.raw(r#"{"resource":{"attributes":"#).list(attributes);
        text.raw(r#"},"scopeSpans":"#).list(scopes);
        if !schema.is_empty() {
            text.raw(r#","schemaUrl":"#).string(schema);
        }
        text.raw("},");
    }

    fn record(&self, resources: &[u8], out: &mut Vec<u8>) {
        if !resources.is_empty() {
            Text(out).raw(r#"{"resourceSpans":"#).list(resources).raw("}");
        }
        out.push(b'\n');
    }
}

/// JSON text that is being appended to.
struct Text<'a>(&'a mut Vec<u8>);

impl Text<'_> {
    #[inline]
    fn raw(&mut self, text: &str) -> &mut Self {
        self.0.extend_from_slice(text.as_bytes());
        self
    }

    fn string(&mut self, text: &str) -> &mut Self {
        serde_json::to_writer(&mut *self.0, text).expect("writing to memory cannot fail");
        self
    }

    fn number(&mut self, number: u64) -> &mut Self {
        self.raw(itoa::Buffer::new().format(number))
    }

    fn hex<const BYTES: usize>(&mut self, bytes: &[u8; BYTES]) -> &mut Self {
        self.raw("\"").raw(const_hex::Buffer::<BYTES>::new().format(bytes)).raw("\"")
    }

    fn ids(&mut self, trace_id: u128, span_id: u64) -> &mut Self {
        self.raw(r#""traceId":"#).hex(&trace_id.to_be_bytes());
        self.raw(r#","spanId":"#).hex(&span_id.to_be_bytes())
    }

    fn list(&mut self, elements: &[u8]) -> &mut Self {
        self.raw("[").0.extend_from_slice(elements.strip_suffix(b",").unwrap_or(elements));
        self.raw("]")
    }

    fn any_value(&mut self, value: Value<'_>) -> &mut Self {
        match value {
            Value::Text(text) => self.raw(r#"{"stringValue":"#).string(text).raw("}"),
            Value::Integer(integer) => self.raw(r#"{"intValue":""#).number(integer).raw(r#""}"#),
            Value::Bool(true) => self.raw(r#"{"boolValue":true}"#),
            Value::Bool(false) => self.raw(r#"{"boolValue":false}"#),
            Value::Texts(texts) => {
                let mut elements = Vec::new();
                for text in texts {
                    Text(&mut elements).any_value(Value::Text(text)).raw(",");
                }
                self.raw(r#"{"arrayValue":{"values":"#).list(&elements).raw("}}")
            }
        }
    }
}
