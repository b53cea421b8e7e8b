//! OTLP JSON to protobuf. What is unknown, or of the wrong type, is left out.

use base64::prelude::{BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD, Engine};
use etg_core::otlp::json::{Reader, Value};
use etg_core::otlp::protobuf::put_header;
use prost::encoding::{bool, bytes, double, fixed32, fixed64, int32, int64, uint32};

use crate::schema::{Kind, Message, REQUEST};

/// Converts a whole `ExportTraceServiceRequest` from OTLP JSON to protobuf. Every field that OTLP
/// defines is kept. Unknown fields and values of the wrong type are left out.
pub fn request_from_json(json: &[u8]) -> Vec<u8> {
    message(&REQUEST, json)
}

/// Converts a JSON object to the protobuf message that `schema` describes.
pub fn message(schema: &Message, json: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    put_fields(schema, &mut Reader::new(json), &mut out);
    out
}

/// Like [`message`], for the members of an object without the enclosing braces.
pub fn members(schema: &Message, json: &[u8]) -> Vec<u8> {
    message(schema, &[b"{", json, b"}"].concat())
}

fn put_fields(schema: &Message, reader: &mut Reader<'_>, out: &mut Vec<u8>) -> Option<()> {
    reader.object(|reader, key, _| {
        let key = key.unescaped();
        // Before OTLP 0.19, the scopes of a resource had another name.
        let is_old_name = is_spelling_of(&key, "instrumentationLibrarySpans");
        let key = if is_old_name { b"scopeSpans" } else { &*key };
        match schema.fields.iter().find(|(_, name, _)| is_spelling_of(key, name)) {
            Some(&(number, _, kind)) => put_field(number, kind, reader, out),
            None => reader.skip(),
        }
    })
}

/// Whether `key` is the camel-case `name`, or that in snake case.
fn is_spelling_of(key: &[u8], name: &str) -> bool {
    let snake_case = name.bytes().flat_map(|letter| {
        letter.is_ascii_uppercase().then_some(b'_').into_iter().chain([letter.to_ascii_lowercase()])
    });
    key == name.as_bytes() || snake_case.eq(key.iter().copied())
}

fn put_field(number: u32, kind: Kind, reader: &mut Reader<'_>, out: &mut Vec<u8>) -> Option<()> {
    match (kind, reader.peek()?) {
        (Kind::List(&element), b'[') => {
            reader.array(|reader| put_field(number, element, reader, out))?;
        }
        (Kind::One(schema), b'{') => {
            // The message is written in place, and its header is inserted once its length is known.
            // A buffer for each level would double the memory that a large request takes.
            let start = out.len();
            if put_fields(schema, reader, out).is_none() {
                out.truncate(start);
                return None;
            }
            let length = out.len() - start;
            put_header(number, length, out);
            let header_bytes = out.len() - start - length;
            out[start..].rotate_right(header_bytes);
        }
        _ => _ = put_scalar(number, kind, reader.value()?, out),
    }
    Some(())
}

fn put_scalar(number: u32, kind: Kind, value: Value<'_>, out: &mut Vec<u8>) -> Option<()> {
    match (kind, value) {
        (Kind::Text, Value::Text(text)) => {
            let text = text.unescaped();
            let pieces = text.utf8_chunks().flat_map(|chunk| {
                [chunk.valid(), if chunk.invalid().is_empty() { "" } else { "\u{fffd}" }]
            });
            put_header(number, pieces.clone().map(str::len).sum(), out);
            pieces.for_each(|piece| out.extend_from_slice(piece.as_bytes()));
        }
        (Kind::Id, Value::Text(hex)) => {
            bytes::encode(number, &const_hex::decode(hex.unescaped()).ok()?, out);
        }
        (Kind::Bytes, Value::Text(text)) => {
            let text = text.unescaped();
            let digits = text.split(|&digit| digit == b'=').next()?;
            let decoded = BASE64_STANDARD_NO_PAD.decode(digits);
            let decoded = decoded.or_else(|_| BASE64_URL_SAFE_NO_PAD.decode(digits));
            bytes::encode(number, &decoded.ok()?, out);
        }
        (Kind::Enum(names), Value::Text(name)) if value.integer::<i32>().is_none() => {
            let choice = names.iter().position(|known| *known.as_bytes() == *name.unescaped())?;
            int32::encode(number, &(choice as i32), out);
        }
        (Kind::Enum(_), _) => int32::encode(number, &value.integer()?, out),
        (Kind::Bool, Value::Bool(truth)) => bool::encode(number, &truth, out),
        (Kind::Uint32, _) => uint32::encode(number, &value.integer()?, out),
        (Kind::Int64, _) => int64::encode(number, &value.integer()?, out),
        (Kind::Double, _) => double::encode(number, &value.number()?, out),
        (Kind::Time, _) => fixed64::encode(number, &value.integer()?, out),
        (Kind::Flags, _) => fixed32::encode(number, &value.integer()?, out),
        _ => {}
    }
    Some(())
}
