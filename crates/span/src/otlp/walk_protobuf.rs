//! Walks a record in OTLP protobuf.
//!
//! Fields may come in any order. If a scalar field is repeated, the last value counts, and if a
//! message field is repeated, its parts are merged. A field with an unexpected wire type is treated
//! as unknown.

use std::ops::Range;

use super::protobuf::{Fields, Value};
use super::visitor::{BadSpan, Facts, Level, Operation, STATUS_CODE_ERROR, Visitor};
use crate::attribute::{Attribute, Composite};
use crate::{Rules, TraceId};

pub(super) const SPAN_TRACE_ID: u32 = 1;
pub(super) const SPAN_ID: u32 = 2;
pub(super) const SPAN_TRACE_STATE: u32 = 3;
pub(super) const SPAN_PARENT: u32 = 4;
pub(super) const SPAN_NAME: u32 = 5;
pub(super) const SPAN_KIND: u32 = 6;
pub(super) const SPAN_START_TIME: u32 = 7;
pub(super) const SPAN_END_TIME: u32 = 8;
pub(super) const SPAN_ATTRIBUTE: u32 = 9;
pub(super) const SPAN_LINK: u32 = 13;
pub(super) const SPAN_STATUS: u32 = 15;
pub(super) const STATUS_CODE: u32 = 3;
const KEY: u32 = 1;
const VALUE: u32 = 2;

pub fn walk(record: &[u8], rules: Option<&Rules>, visitor: &mut impl Visitor) -> Option<()> {
    message(record, Level::Request, 0..record.len(), rules, visitor)
}

fn message<V: Visitor>(
    record: &[u8],
    level: Level,
    bytes: Range<usize>,
    rules: Option<&Rules>,
    visitor: &mut V,
) -> Option<()> {
    let mut fields = Fields(&record[bytes.clone()]);
    let mut others = bytes.start..bytes.start;
    while !fields.0.is_empty() {
        let field = fields.read()?;
        let end = bytes.end - fields.0.len();
        match field {
            (number, Value::Bytes(child)) if level.holds_children(number) => {
                if !others.is_empty() {
                    visitor.fields(level, others);
                }
                others = end..end;
                if level == Level::Scope {
                    prefetch(record, end - child.len()..end);
                }
                match level.inner() {
                    Some(inner) => message(record, inner, end - child.len()..end, rules, visitor)?,
                    None if V::NEEDS_FACTS => {
                        visitor.span(end - child.len()..end, span(child, rules))
                    }
                    None => visitor.span(end - child.len()..end, Err(BadSpan { trace_id: None })),
                }
            }
            _ => others.end = end,
        }
    }
    if !others.is_empty() {
        visitor.fields(level, others);
    }
    visitor.close(level);
    Some(())
}

/// Has the processor fetch the bytes that lie a few spans after those in `passed`. A Collector's batch is larger than the nearest
/// caches, and each length must have been read before the next can be found, so no cache miss would overlap another.
#[inline(always)]
fn prefetch(record: &[u8], passed: Range<usize>) {
    const AHEAD_BYTES: usize = 4 << 10;
    const CACHE_LINE_BYTES: usize = 64;
    let end = (passed.end + AHEAD_BYTES).min(record.len());
    let ahead = record.get((passed.start + AHEAD_BYTES).max(passed.end)..end).unwrap_or_default();
    for _byte in ahead.iter().step_by(CACHE_LINE_BYTES) {
        #[cfg(target_arch = "x86_64")]
        #[allow(unsafe_code, reason = "the instruction has no safe interface")]
        // SAFETY: every x86-64 processor has the instruction, and it changes no memory.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(_byte).cast());
        }
    }
}

#[inline(always)]
pub(super) fn span(bytes: &[u8], rules: Option<&Rules>) -> Result<Facts, BadSpan> {
    let is_match =
        |pair| rules.is_some_and(|rules| rules.filter().may_be(pair) && matches(pair, rules));
    let mut fields = Fields(bytes);

    // A fast path for fields in the order of their numbers, which is how most encoders write them.
    let mut id = fields.bytes_if(SPAN_TRACE_ID).unwrap_or_default();
    let mut has_bad_id = fields.bytes_if(SPAN_ID).is_some_and(is_bad_id::<8>);
    fields.bytes_if(SPAN_TRACE_STATE);
    let mut parent = fields.bytes_if(SPAN_PARENT).unwrap_or_default();
    let mut name = fields.bytes_if(SPAN_NAME).unwrap_or_default();
    let mut kind = fields.varint_if(SPAN_KIND).unwrap_or(0);
    let mut start_nanos = fields.fixed64_if(SPAN_START_TIME).unwrap_or(0);
    let mut end_nanos = fields.fixed64_if(SPAN_END_TIME).unwrap_or(0);
    let (mut code, mut is_error, mut has_links) = (0, false, false);
    while let Some(pair) = fields.bytes_if(SPAN_ATTRIBUTE) {
        is_error |= is_match(pair);
    }

    let trace_id = |id: &[u8]| id.try_into().ok().and_then(TraceId::of_otlp);
    let mut has_bad_status = false;
    while !fields.0.is_empty() {
        match fields.read().ok_or_else(|| BadSpan { trace_id: trace_id(id) })? {
            (SPAN_ATTRIBUTE, Value::Bytes(pair)) => is_error |= is_match(pair),
            (SPAN_TRACE_ID, Value::Bytes(bytes)) => id = bytes,
            (SPAN_PARENT, Value::Bytes(bytes)) => parent = bytes,
            (SPAN_NAME, Value::Bytes(bytes)) => name = bytes,
            (SPAN_KIND, Value::Varint(number)) => kind = number,
            (SPAN_START_TIME, Value::Fixed64(nanos)) => start_nanos = nanos,
            (SPAN_END_TIME, Value::Fixed64(nanos)) => end_nanos = nanos,
            (SPAN_ID, Value::Bytes(id)) => has_bad_id |= is_bad_id::<8>(id),
            (SPAN_LINK, link) => (has_links, has_bad_id) = (true, has_bad_id || is_bad_link(link)),
            (SPAN_STATUS, Value::Bytes(status)) => match status_code(status, code) {
                Some(last) => code = last,
                None => has_bad_status = true,
            },
            _ => {}
        }
    }
    is_error |= code == STATUS_CODE_ERROR && Rules::count_status(rules);
    match trace_id(id) {
        Some(trace_id) if !has_bad_status => {
            let operation = Operation::of(kind, name, !parent.is_empty(), has_links);
            has_bad_id |= is_bad_id::<8>(parent);
            Ok(Facts {
                trace_id,
                start_nanos,
                end_nanos,
                is_error,
                has_links,
                has_bad_id,
                operation,
            })
        }
        trace_id => Err(BadSpan { trace_id }),
    }
}

#[inline(always)]
fn is_bad_id<const BYTES: usize>(id: &[u8]) -> bool {
    !id.is_empty() && id.len() != BYTES
}

/// A link has its IDs under the same numbers as a span.
#[inline(never)]
fn is_bad_link(link: Value) -> bool {
    let Value::Bytes(link) = link else { return false };
    Fields(link).intact().any(|field| match field {
        (SPAN_TRACE_ID, Value::Bytes(id)) => is_bad_id::<16>(id),
        (SPAN_ID, Value::Bytes(id)) => is_bad_id::<8>(id),
        _ => false,
    })
}

#[inline(always)]
fn status_code(status: &[u8], mut code: i32) -> Option<i32> {
    let mut fields = Fields(status);
    while !fields.0.is_empty() {
        if let (STATUS_CODE, Value::Varint(value)) = fields.read()? {
            code = value as i32;
        }
    }
    Some(code)
}

/// Whether an attribute makes its span an error. A malformed attribute matches no rule.
#[inline(never)]
pub(super) fn matches(pair: &[u8], rules: &Rules) -> bool {
    key_and_value(pair).is_some_and(|(key, value)| rules.is_error_attribute(key, value))
}

/// Decodes a `KeyValue` message, unless it is malformed or has no value.
pub fn key_and_value(pair: &[u8]) -> Option<(&[u8], Attribute<'_>)> {
    let (mut key, mut value) = (&pair[..0], None);
    let mut fields = Fields(pair);
    while !fields.0.is_empty() {
        match fields.read()? {
            (KEY, Value::Bytes(bytes)) => key = bytes,
            (VALUE, Value::Bytes(message)) => value = any_value(message, value)?,
            _ => {}
        }
    }
    Some((key, value?))
}

/// Decodes an `AnyValue` message, unless it is malformed. An empty one leaves `value` as it is.
#[inline(always)]
pub fn any_value<'a>(
    message: &'a [u8],
    mut value: Option<Attribute<'a>>,
) -> Option<Option<Attribute<'a>>> {
    let mut choices = Fields(message);
    while !choices.0.is_empty() {
        value = Some(match choices.read()? {
            (1, Value::Bytes(text)) => Attribute::Text(text),
            (2, Value::Varint(truth)) => Attribute::Bool(truth != 0),
            (3, Value::Varint(number)) => Attribute::Integer(number as i64),
            (4, Value::Fixed64(bits)) => Attribute::Double(f64::from_bits(bits)),
            (5, Value::Bytes(items)) => Attribute::Other(Composite::Array(items)),
            (6, Value::Bytes(pairs)) => Attribute::Other(Composite::Map(pairs)),
            (7, Value::Bytes(bytes)) => Attribute::Other(Composite::Bytes(bytes)),
            _ => continue,
        });
    }
    Some(value)
}
