//! Cuts a resource or a scope down to the attributes that a reader looks at.

use etg_core::Format;
use etg_core::otlp::Level;
use etg_core::otlp::protobuf::{Fields, Value, put_header};

use crate::parts::with_current_scope_key;
use crate::{from_json, schema, to_json};

/// The number of `resource` in `ResourceSpans`, of `scope` in `ScopeSpans`, and of `key` in `KeyValue`.
const FIRST: u32 = 1;
const RESOURCE_ATTRIBUTES: u32 = 1;
const SCOPE_NAME_AND_VERSION: [u32; 2] = [1, 2];
const SCOPE_ATTRIBUTES: u32 = 3;

/// Of the `fields` of an item's [context](etg_core::otlp::Item::context), the attributes with one of `keys`, and a
/// scope's name and version. The result is in the same format. Nothing is decoded, so it takes little memory.
pub fn abridge(format: Format, level: Level, fields: &[u8], keys: &[impl AsRef<str>]) -> Vec<u8> {
    let is_wanted = |attribute| {
        let key = messages(attribute).filter(|it| it.0 == FIRST).last().unwrap_or_default().1;
        let key = String::from_utf8_lossy(key);
        keys.iter().any(|wanted| wanted.as_ref() == key)
    };
    let converted = (format == Format::OtlpJson).then(|| {
        let renamed = with_current_scope_key(fields).filter(|_| level == Level::Scope);
        from_json::members(schema::of_level(level), renamed.as_deref().unwrap_or(fields))
    });
    let outer = messages(converted.as_deref().unwrap_or(fields)).filter(|it| it.0 == FIRST);
    let (mut kept, mut abridged) = (Vec::new(), Vec::new());
    for (number, bytes) in outer.flat_map(|it| messages(it.1)) {
        let is_kept = match (level, number) {
            (Level::Resource, RESOURCE_ATTRIBUTES) | (Level::Scope, SCOPE_ATTRIBUTES) => {
                is_wanted(bytes)
            }
            (Level::Scope, number) => SCOPE_NAME_AND_VERSION.contains(&number),
            _ => false,
        };
        if is_kept {
            put_header(number, bytes.len(), &mut kept);
            kept.extend_from_slice(bytes);
        }
    }
    if !kept.is_empty() {
        put_header(FIRST, kept.len(), &mut abridged);
        abridged.append(&mut kept);
    }
    match format {
        Format::OtlpJson => to_json::members(schema::of_level(level), &abridged),
        _ => abridged,
    }
}

/// The fields of `message` that are messages or strings, with their numbers.
fn messages(message: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    Fields(message).intact().filter_map(|field| match field {
        (number, Value::Bytes(bytes)) => Some((number, bytes)),
        _ => None,
    })
}
