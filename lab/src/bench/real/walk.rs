//! Finds the spans in an OTLP request in protobuf, without copying or allocating.
//!
//! This walk is part of the floor against which `etg` is measured, so a slow one would flatter `etg`.
//! The field numbers are those of `opentelemetry/proto/trace/v1/trace.proto`.

use anyhow::{Result, bail};
use etg_judge::Digest;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const RESOURCE_SPANS: u64 = 1;
const RESOURCE: u64 = 1;
/// `scope_spans` in a `ResourceSpans`, and `spans` in a `ScopeSpans`.
const CHILDREN: u64 = 2;
const STATUS_CODE_ERROR: u64 = 2;
/// How the attribute begins that marks an exported trace as possibly incomplete.
const MARK_KEY: &[u8] = b"\x0a\x17etg.possibly_incomplete";

pub type TraceId = u128;

/// One span, with the little that a tail sampler has to decode of it.
#[derive(Clone, Copy, Default)]
pub struct Span<'a> {
    pub trace_id: TraceId,
    id: u64,
    pub start_ns: u64,
    pub is_error: bool,
    /// Of its resource and its scope, with their schema URLs.
    context_hash: u64,
    bytes: &'a [u8],
}

impl Span<'_> {
    /// Covers every byte of the span, of its scope and of its resource.
    pub fn digest(&self) -> Digest {
        Digest::of_span(self.id, xxh3_64_with_seed(self.bytes, self.context_hash))
    }
}

/// Calls `visit` with each span of `request`.
pub fn spans<'a>(request: &'a [u8], mut visit: impl FnMut(Span<'a>)) -> Result<()> {
    children(request, RESOURCE_SPANS, |resource| {
        spans_of_resource(resource, hash_of_context(resource, 0)?, &mut visit)
    })
}

/// The same for a request of `etg export`, which marks a trace by an attribute of its resources. `visit` is told
/// whether the span is marked, and sees it as it would be without.
pub fn exported_spans<'a>(request: &'a [u8], mut visit: impl FnMut(Span<'a>, bool)) -> Result<()> {
    let mut unmarked = Vec::new();
    children(request, RESOURCE_SPANS, |resource_spans| {
        let (mut hash, mut is_marked) = (0, false);
        fields(resource_spans, |number, value| {
            hash = match (number, value) {
                (RESOURCE, Value::Bytes(resource)) => {
                    is_marked = copy_without_mark(resource, &mut unmarked)?;
                    hash_field(hash, number, Value::Bytes(&unmarked))
                }
                (_, value) => hash_field(hash, number, value),
            };
            Ok(())
        })?;
        spans_of_resource(resource_spans, hash, &mut |span| visit(span, is_marked))
    })
}

/// Returns whether there was a mark.
fn copy_without_mark(mut resource: &[u8], copy: &mut Vec<u8>) -> Result<bool> {
    let whole_bytes = resource.len();
    copy.clear();
    while !resource.is_empty() {
        let field = resource;
        match next_field(&mut resource) {
            Some((_, Value::Bytes(attribute))) if attribute.starts_with(MARK_KEY) => {}
            Some(_) => copy.extend_from_slice(&field[..field.len() - resource.len()]),
            None => bail!("malformed protobuf"),
        }
    }
    Ok(copy.len() < whole_bytes)
}

/// The hash of the last resource in `request`. In an SDK's export, that stands for its instance.
pub fn resource_hash(request: &[u8]) -> Result<u64> {
    let mut hash = 0;
    children(request, RESOURCE_SPANS, |it| hash_of_context(it, 0).map(|found| hash = found))?;
    Ok(hash)
}

fn spans_of_resource<'a>(
    resource: &'a [u8],
    resource_hash: u64,
    visit: &mut impl FnMut(Span<'a>),
) -> Result<()> {
    children(resource, CHILDREN, |scope| {
        let context_hash = hash_of_context(scope, resource_hash)?;
        children(scope, CHILDREN, |span| {
            visit(Span { context_hash, ..decode(span)? });
            Ok(())
        })
    })
}

fn decode(bytes: &[u8]) -> Result<Span<'_>> {
    let mut span = Span { bytes, ..Span::default() };
    fields(bytes, |number, value| {
        match (number, value) {
            (1, Value::Bytes(id)) => span.trace_id = u128::from_be_bytes(id.try_into()?),
            (2, Value::Bytes(id)) => span.id = u64::from_be_bytes(id.try_into()?),
            (7, Value::Number(start_ns)) => span.start_ns = start_ns,
            (9, Value::Bytes(attribute)) => span.is_error |= is_error_attribute(attribute)?,
            (15, Value::Bytes(status)) => fields(status, |number, value| {
                span.is_error |= matches!((number, value), (3, Value::Number(STATUS_CODE_ERROR)));
                Ok(())
            })?,
            _ => {}
        }
        Ok(())
    })?;
    Ok(span)
}

/// The generator writes an attribute's key first, so the value of any other key need not be read.
#[inline(always)]
fn is_error_attribute(attribute: &[u8]) -> Result<bool> {
    let Some(rest) = attribute.strip_prefix(b"\x0a\x05error") else { return Ok(false) };
    let mut is_true = false;
    children(rest, 2, |any_value| {
        fields(any_value, |number, value| {
            is_true = matches!(
                (number, value),
                (1, Value::Bytes(b"true" | b"1")) | (2, Value::Number(1))
            );
            Ok(())
        })
    })?;
    Ok(is_true)
}

/// Hashes all fields of `message` but its children, wherever they stand among those.
fn hash_of_context(message: &[u8], mut hash: u64) -> Result<u64> {
    fields(message, |number, value| {
        hash = hash_field(hash, number, value);
        Ok(())
    })?;
    Ok(hash)
}

#[inline(always)]
fn hash_field(hash: u64, number: u64, value: Value<'_>) -> u64 {
    match value {
        _ if number == CHILDREN => hash,
        Value::Bytes(bytes) => xxh3_64_with_seed(bytes, hash ^ number),
        Value::Number(value) => xxh3_64_with_seed(&value.to_le_bytes(), hash ^ number),
    }
}

enum Value<'a> {
    Number(u64),
    Bytes(&'a [u8]),
}

fn children<'a>(
    message: &'a [u8],
    wanted: u64,
    mut visit: impl FnMut(&'a [u8]) -> Result<()>,
) -> Result<()> {
    fields(message, |number, value| match value {
        Value::Bytes(child) if number == wanted => visit(child),
        _ => Ok(()),
    })
}

#[inline(always)]
fn fields<'a>(
    mut message: &'a [u8],
    mut visit: impl FnMut(u64, Value<'a>) -> Result<()>,
) -> Result<()> {
    while !message.is_empty() {
        let Some((number, value)) = next_field(&mut message) else { bail!("malformed protobuf") };
        visit(number, value)?;
    }
    Ok(())
}

#[inline(always)]
fn next_field<'a>(message: &mut &'a [u8]) -> Option<(u64, Value<'a>)> {
    let key = varint(message)?;
    let value = match key & 7 {
        0 => Value::Number(varint(message)?),
        1 => Value::Number(u64::from_le_bytes(*message.split_off(..8)?.as_array()?)),
        2 => {
            let length = varint(message)? as usize;
            Value::Bytes(message.split_off(..length)?)
        }
        5 => Value::Number(u32::from_le_bytes(*message.split_off(..4)?.as_array()?).into()),
        _ => return None,
    };
    Some((key >> 3, value))
}

#[inline(always)]
fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
