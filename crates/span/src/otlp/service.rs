//! Tells the service of a resource, in either encoding.

use xxhash_rust::xxh3::xxh3_64;

use super::json::Reader;
use super::links::text_attribute;
use super::protobuf::{Fields, Value};
use super::walk_protobuf::key_and_value;
use crate::Format;
use crate::attribute::Attribute;

const RESOURCE: u32 = 1;
const ATTRIBUTE: u32 = 1;
const SERVICE_NAME: &[u8] = b"service.name";

/// A hash of the first `service.name` in the other `fields` of a `ResourceSpans` message, or else 0.
pub fn service_hash(format: Format, fields: &[u8]) -> u64 {
    if format == Format::OtlpJson { in_json(fields) } else { in_protobuf(fields) }.unwrap_or(0)
}

fn in_protobuf(fields: &[u8]) -> Option<u64> {
    let children = |message, number| {
        Fields(message).intact().filter_map(move |field| match field {
            (found, Value::Bytes(child)) if found == number => Some(child),
            _ => None,
        })
    };
    let mut pairs = children(fields, RESOURCE).flat_map(|resource| children(resource, ATTRIBUTE));
    pairs.find_map(|pair| match key_and_value(pair)? {
        (SERVICE_NAME, Attribute::Text(name)) => Some(xxh3_64(name)),
        _ => None,
    })
}

/// The members come without their braces, and may be too large to copy. Nothing is read beyond the name.
fn in_json(members: &[u8]) -> Option<u64> {
    const KEY: &[u8] = br#""resource""#;
    let after_key = &members[memchr::memmem::find(members, KEY)? + KEY.len()..];
    let (resource, mut hash) = (after_key.trim_ascii_start().strip_prefix(b":")?, None);
    Reader::new(resource).members(|reader, key| match key {
        b"attributes" if reader.peek()? == b'[' => reader.array(|reader| {
            hash = name_in_json(reader)?;
            hash.is_none().then_some(())
        }),
        _ => reader.skip(),
    });
    hash
}

/// Reads an attribute, and returns the hash of its text if that names the service.
fn name_in_json(reader: &mut Reader<'_>) -> Option<Option<u64>> {
    let (key, text) = text_attribute(reader)?.unzip();
    let is_name = key.is_some_and(|key| *key.unescaped() == *SERVICE_NAME);
    Some(text.filter(|_| is_name).map(|text| xxh3_64(&text.unescaped())))
}
