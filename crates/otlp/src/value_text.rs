//! The text by which an attribute's value is shown and searched, made from its protobuf without decoding that.
//!
//! A decoded list can take fifty times the memory of its bytes. Its text takes at most six times as much.

use std::borrow::Cow;
use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use etg_span::otlp::protobuf::Value::{Bytes, Fixed64, Varint};
use etg_span::otlp::protobuf::{Fields, Value};

/// The choices of `AnyValue`.
const STRING: u32 = 1;
const BOOL: u32 = 2;
const INT: u32 = 3;
const DOUBLE: u32 = 4;
const LIST: u32 = 5;
const MAP: u32 = 6;
const BYTES: u32 = 7;
/// No decoder goes deeper.
const DEPTH_MAX: usize = 50;

/// The key of a `KeyValue` message.
pub fn key_of(attribute: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(Fields(attribute).all(1).last().unwrap_or_default())
}

/// The text of the value of a `KeyValue` message. Bytes are in Base64, and lists and maps in JSON.
pub fn value_text(attribute: &[u8]) -> Cow<'_, str> {
    match value_of(attribute) {
        None => "".into(),
        Some((STRING, Bytes(text))) => String::from_utf8_lossy(text),
        Some((BYTES, Bytes(bytes))) => BASE64_STANDARD.encode(bytes).into(),
        Some((DOUBLE, Fixed64(bits))) => f64::from_bits(bits).to_string().into(),
        choice => {
            let mut text = String::new();
            write_json(choice, 0, &mut text);
            text.into()
        }
    }
}

fn value_of(attribute: &[u8]) -> Option<(u32, Value<'_>)> {
    Fields(attribute).all(2).filter_map(choice_of).last()
}

fn choice_of(any_value: &[u8]) -> Option<(u32, Value<'_>)> {
    Fields(any_value).intact().filter(|it| it.0 <= BYTES).last()
}

fn write_json(choice: Option<(u32, Value)>, depth: usize, out: &mut String) {
    let close = |out: &mut String, bracket| {
        out.truncate(out.strip_suffix(',').unwrap_or(out).len());
        out.push(bracket);
    };
    let scalar: serde_json::Value = match choice.filter(|_| depth < DEPTH_MAX) {
        Some((STRING, Bytes(text))) => String::from_utf8_lossy(text).into(),
        Some((BOOL, Varint(truth))) => (truth != 0).into(),
        Some((INT, Varint(number))) => (number as i64).into(),
        Some((DOUBLE, Fixed64(bits))) => f64::from_bits(bits).into(),
        Some((BYTES, Bytes(bytes))) => BASE64_STANDARD.encode(bytes).into(),
        Some((LIST, Bytes(list))) => {
            out.push('[');
            for element in Fields(list).all(1) {
                write_json(choice_of(element), depth + 1, out);
                out.push(',');
            }
            return close(out, ']');
        }
        Some((MAP, Bytes(map))) => {
            out.push('{');
            let mut members = BTreeMap::new();
            members.extend(Fields(map).all(1).map(|pair| (key_of(pair), pair)));
            for (key, pair) in members {
                *out += &format!("{}:", serde_json::Value::from(key));
                write_json(value_of(pair), depth + 1, out);
                out.push(',');
            }
            return close(out, '}');
        }
        _ => serde_json::Value::Null,
    };
    *out += &scalar.to_string();
}
