//! OTLP protobuf. It does not use generated types, because those drop the unknown fields that the
//! output must preserve.

use crate::decoded::{Decoded, Pieces, Value};

const VARINT: u64 = 0;
const FIXED64: u64 = 1;
const BYTES: u64 = 2;
const GROUP_START: u64 = 3;
const GROUP_END: u64 = 4;
const FIXED32: u64 = 5;

/// The fields that hold the next level. 1000 is the deprecated `instrumentation_library_spans`.
const CHILDREN: [&[u64]; 3] = [&[1], &[2, 1000], &[2]];

struct Field<'a> {
    /// Its number and wire type.
    kind: (u64, u64),
    varint: u64,
    payload: &'a [u8],
    /// With its tag.
    whole: &'a [u8],
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0u128;
    for place in 0..10 {
        let byte = *bytes.split_off_first()?;
        value += u128::from(byte % 128) << (7 * place);
        if byte < 128 {
            return value.try_into().ok();
        }
    }
    None
}

/// All fields, or `None` if any is broken. A group's own fields are part of it.
fn fields(message: &[u8]) -> Option<Vec<Field<'_>>> {
    let (mut fields, mut rest, mut start, mut open_groups) = (Vec::new(), message, 0, 0u32);
    while !rest.is_empty() {
        let tag = varint(&mut rest).filter(|tag| (8..1 << 32).contains(tag))?;
        let kind = (tag / 8, tag % 8);
        let varint = if matches!(kind.1, VARINT | BYTES) { varint(&mut rest)? } else { 0 };
        let length = match kind.1 {
            VARINT | GROUP_START | GROUP_END => 0,
            FIXED32 => 4,
            FIXED64 => 8,
            BYTES => varint.try_into().ok()?,
            _ => return None,
        };
        let payload = rest.split_off(..length)?;
        open_groups += u32::from(kind.1 == GROUP_START);
        open_groups = open_groups.checked_sub(u32::from(kind.1 == GROUP_END))?;
        if open_groups == 0 {
            let end = message.len() - rest.len();
            fields.push(Field { kind, varint, payload, whole: &message[start..end] });
            start = end;
        }
    }
    (open_groups == 0).then_some(fields)
}

fn last<'a, 'b>(fields: &'a [Field<'b>], kind: (u64, u64)) -> Option<&'a Field<'b>> {
    fields.iter().rfind(|field| field.kind == kind)
}

/// The fields of a message that may be given in several parts.
fn merged<'a>(outer: &[Field<'a>], number: u64) -> Option<Vec<Field<'a>>> {
    let mut parts = outer.iter().filter(|field| field.kind == (number, BYTES));
    parts.try_fold(Vec::new(), |mut all, part| {
        all.extend(fields(part.payload)?);
        Some(all)
    })
}

pub fn split(message: &[u8], depth: usize) -> Option<Pieces<'_>> {
    let (mut children, mut others) = (Vec::new(), Vec::new());
    let is_child = |field: &Field| field.kind.1 == BYTES && CHILDREN[depth].contains(&field.kind.0);
    for run in fields(message)?.chunk_by(|a, b| !is_child(a) && !is_child(b)) {
        if is_child(&run[0]) {
            children.push(run[0].payload);
        } else {
            others.push(run.iter().flat_map(|field| field.whole).copied().collect());
        }
    }
    Some((children, others))
}

pub fn span(bytes: &[u8], with_attributes: bool) -> Option<Decoded<'_>> {
    let span = fields(bytes)?;
    let start = last(&span, (7, FIXED64)).map_or([0; 8], |time| time.payload.try_into().unwrap());
    let attributes = span.iter().filter(|field| with_attributes && field.kind == (9, BYTES));
    Some(Decoded {
        bytes,
        trace_id: format!(
            "{:032x}",
            u128::from_be_bytes(last(&span, (1, BYTES))?.payload.try_into().ok()?)
        ),
        start_ns: u64::from_le_bytes(start),
        status_code: last(&merged(&span, 15)?, (3, VARINT)).map_or(0, |code| code.varint as i32),
        attributes: attributes.filter_map(|field| attribute(field.payload)).collect(),
    })
}

fn attribute(bytes: &[u8]) -> Option<(Vec<u8>, Value)> {
    let pair = fields(bytes)?;
    let choice = merged(&pair, 2)?.into_iter().rfind(|field| {
        matches!(field.kind, (1 | 5 | 6 | 7, BYTES) | (2 | 3, VARINT) | (4, FIXED64))
    })?;
    let value = match choice.kind.0 {
        1 => Value::Text(choice.payload.into()),
        2 => Value::Bool(choice.varint != 0),
        3 => Value::Integer(choice.varint as i64),
        4 => Value::Double(f64::from_le_bytes(choice.payload.try_into().ok()?)),
        _ => return None,
    };
    Some((last(&pair, (1, BYTES))?.payload.into(), value))
}
