//! Cuts a resource or a scope down to the attributes that a reader looks at.

use std::collections::{BTreeMap, BTreeSet};

use etg_span::Format;
use etg_span::otlp::Level;
use etg_span::otlp::protobuf::{Fields, Value, put_header};

use crate::parts::with_current_scope_key;
use crate::value_text::{key_of, value_text};
use crate::{KEPT_TEXT_BYTES, abbreviate, from_json, schema, to_json};

/// The number of `resource` in `ResourceSpans`, of `scope` in `ScopeSpans`, of `key` in `KeyValue`, and
/// of `string_value` in `AnyValue`.
const FIRST: u32 = 1;
const ATTRIBUTE_VALUE: u32 = 2;
const RESOURCE_ATTRIBUTES: u32 = 1;
const SCOPE_NAME_AND_VERSION: [u32; 2] = [1, 2];
const SCOPE_ATTRIBUTES: u32 = 3;

/// Of the values of one key, readers show the first or the last. A service's first name is no tag, so its second counts too.
const FIRST_VALUES_KEPT: usize = 2;

/// What a reader needs of the values, beyond what it takes to show them in a list or a call tree.
#[derive(Clone, Copy)]
pub enum Kept<'a> {
    /// Whether any value of a key is one of these texts.
    Matches(&'a [String]),
    /// The values that are shown, to their ends.
    WholeValues,
}

/// Of the `fields` of an item's [context](etg_span::otlp::Item::context), the attributes with one of `keys`, and a
/// scope's name and version. Long values among them become [abbreviated](abbreviate()) strings, and a key that is repeated
/// keeps only a few. The result is in the same format. Nothing is decoded, so it takes little memory.
pub fn abridge(format: Format, level: Level, fields: &[u8], keys: &[impl AsRef<str>]) -> Vec<u8> {
    abridge_keeping(format, level, fields, keys, Kept::Matches(&[]))
}

/// As [`abridge`], but more is `kept`.
pub fn abridge_keeping(
    format: Format,
    level: Level,
    fields: &[u8],
    keys: &[impl AsRef<str>],
    kept: Kept,
) -> Vec<u8> {
    let converted = (format == Format::OtlpJson).then(|| {
        let renamed = with_current_scope_key(fields).filter(|_| level == Level::Scope);
        from_json::members(schema::of_level(level), renamed.as_deref().unwrap_or(fields))
    });
    let outer = messages(converted.as_deref().unwrap_or(fields)).filter(|it| it.0 == FIRST);
    let (mut inner, mut abridged) = (Vec::new(), Vec::new());
    for (number, bytes) in select(level, outer.flat_map(|it| messages(it.1)), keys, kept) {
        let shorter = shortened(is_attribute(level, number), bytes, kept);
        put_field(number, shorter.as_deref().unwrap_or(bytes), &mut inner);
    }
    if !inner.is_empty() {
        put_field(FIRST, &inner, &mut abridged);
    }
    match format {
        Format::OtlpJson => to_json::members(schema::of_level(level), &abridged),
        _ => abridged,
    }
}

fn is_attribute(level: Level, number: u32) -> bool {
    matches!(
        (level, number),
        (Level::Resource, RESOURCE_ATTRIBUTES) | (Level::Scope, SCOPE_ATTRIBUTES)
    )
}

/// Those `fields` of a resource or a scope that stay, in their order.
fn select<'a>(
    level: Level,
    fields: impl Iterator<Item = (u32, &'a [u8])>,
    keys: &[impl AsRef<str>],
    kept: Kept,
) -> Vec<(u32, &'a [u8])> {
    let (mut selected, mut by_name, mut matched) =
        (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
    for (place, field @ (number, bytes)) in fields.enumerate() {
        let key = is_attribute(level, number).then(|| key_of(bytes));
        let key = key.and_then(|key| keys.iter().position(|it| it.as_ref() == key));
        if key.is_none() && !(level == Level::Scope && SCOPE_NAME_AND_VERSION.contains(&number)) {
            continue;
        }
        let values: &mut Vec<_> = by_name.entry((number, key)).or_default();
        values.truncate(FIRST_VALUES_KEPT);
        values.push((place, field));
        if let (Some(key), Kept::Matches(sought @ [_, ..])) = (key, kept)
            && let text = value_text(bytes)
            && sought.iter().position(|it| *it == text).is_some_and(|it| matched.insert((key, it)))
        {
            selected.insert(place, field);
        }
    }
    selected.extend(by_name.into_values().flatten());
    selected.into_values().collect()
}

/// What stands for an attribute, or else for a string, if that is long.
fn shortened(is_attribute: bool, bytes: &[u8], kept: Kept) -> Option<Vec<u8>> {
    let Kept::Matches(sought) = kept else { return None };
    // Only what is longer than each of these is abbreviated, and it equals none of them before or after.
    let text_bytes = sought.iter().map(String::len).fold(KEPT_TEXT_BYTES, usize::max);
    if bytes.len() <= text_bytes {
        return None;
    } else if !is_attribute {
        return Some(abbreviate(&String::from_utf8_lossy(bytes), text_bytes).as_bytes().into());
    }
    let (mut value, mut shorter) = (Vec::new(), Vec::new());
    put_field(FIRST, abbreviate(&value_text(bytes), text_bytes).as_bytes(), &mut value);
    put_field(FIRST, key_of(bytes).as_bytes(), &mut shorter);
    put_field(ATTRIBUTE_VALUE, &value, &mut shorter);
    Some(shorter)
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
