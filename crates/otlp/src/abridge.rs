//! Cuts a resource or a scope down to the attributes that a reader looks at.

use std::borrow::Cow;

use etg_span::Format;
use etg_span::otlp::Level;
use etg_span::otlp::protobuf::{Fields, Value, put_header};

use crate::parts::with_current_scope_key;
use crate::{KEPT_TEXT_BYTES, abbreviate, from_json, schema, to_json};

/// The number of `resource` in `ResourceSpans`, of `scope` in `ScopeSpans`, of `key` in `KeyValue`, and
/// of `string_value` in `AnyValue`.
const FIRST: u32 = 1;
const ATTRIBUTE_VALUE: u32 = 2;
const RESOURCE_ATTRIBUTES: u32 = 1;
const SCOPE_NAME_AND_VERSION: [u32; 2] = [1, 2];
const SCOPE_ATTRIBUTES: u32 = 3;

/// Of the `fields` of an item's [context](etg_span::otlp::Item::context), the attributes with one of `keys`, and a
/// scope's name and version. Long strings among them are [abbreviated](abbreviate()). The result is in the same format.
/// Nothing is decoded, so it takes little memory.
pub fn abridge(format: Format, level: Level, fields: &[u8], keys: &[impl AsRef<str>]) -> Vec<u8> {
    abridge_keeping(format, level, fields, keys, KEPT_TEXT_BYTES)
}

/// As [`abridge`], but at least `text_bytes` of each string are kept.
pub fn abridge_keeping(
    format: Format,
    level: Level,
    fields: &[u8],
    keys: &[impl AsRef<str>],
    text_bytes: usize,
) -> Vec<u8> {
    let is_wanted = |attribute| {
        let key = String::from_utf8_lossy(key_of(attribute));
        keys.iter().any(|wanted| wanted.as_ref() == key)
    };
    let converted = (format == Format::OtlpJson).then(|| {
        let renamed = with_current_scope_key(fields).filter(|_| level == Level::Scope);
        from_json::members(schema::of_level(level), renamed.as_deref().unwrap_or(fields))
    });
    let outer = messages(converted.as_deref().unwrap_or(fields)).filter(|it| it.0 == FIRST);
    let (mut kept, mut abridged) = (Vec::new(), Vec::new());
    for (number, bytes) in outer.flat_map(|it| messages(it.1)) {
        let shorter = match (level, number) {
            (Level::Resource, RESOURCE_ATTRIBUTES) | (Level::Scope, SCOPE_ATTRIBUTES)
                if is_wanted(bytes) =>
            {
                abbreviated_attribute(bytes, text_bytes)
            }
            (Level::Scope, number) if SCOPE_NAME_AND_VERSION.contains(&number) => {
                abbreviated_string(bytes, text_bytes)
            }
            _ => continue,
        };
        put_field(number, shorter.as_deref().unwrap_or(bytes), &mut kept);
    }
    if !kept.is_empty() {
        put_field(FIRST, &kept, &mut abridged);
    }
    match format {
        Format::OtlpJson => to_json::members(schema::of_level(level), &abridged),
        _ => abridged,
    }
}

/// `None` unless the attribute's value is one long string.
fn abbreviated_attribute(attribute: &[u8], text_bytes: usize) -> Option<Vec<u8>> {
    let (_, value) = only(messages(attribute).filter(|it| it.0 == ATTRIBUTE_VALUE))?;
    let (FIRST, Value::Bytes(text)) = only(Fields(value).intact())? else { return None };
    let (mut value, mut shorter) = (Vec::new(), Vec::new());
    put_field(FIRST, &abbreviated_string(text, text_bytes)?, &mut value);
    put_field(FIRST, key_of(attribute), &mut shorter);
    put_field(ATTRIBUTE_VALUE, &value, &mut shorter);
    Some(shorter)
}

/// `None` unless `text` is long, and is UTF-8.
fn abbreviated_string(text: &[u8], text_bytes: usize) -> Option<Vec<u8>> {
    match abbreviate(str::from_utf8(text).ok()?, text_bytes) {
        Cow::Borrowed(_) => None,
        Cow::Owned(shorter) => Some(shorter.into_bytes()),
    }
}

fn key_of(attribute: &[u8]) -> &[u8] {
    messages(attribute).filter(|it| it.0 == FIRST).last().unwrap_or_default().1
}

fn only<T>(mut all: impl Iterator<Item = T>) -> Option<T> {
    all.next().filter(|_| all.next().is_none())
}

fn put_field(number: u32, bytes: &[u8], out: &mut Vec<u8>) {
    put_header(number, bytes.len(), out);
    out.extend_from_slice(bytes);
}

/// The fields of `message` that are messages or strings, with their numbers.
fn messages(message: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    Fields(message).intact().filter_map(|field| match field {
        (number, Value::Bytes(bytes)) => Some((number, bytes)),
        _ => None,
    })
}
