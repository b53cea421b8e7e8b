//! How much there is to decode in an item, told without decoding it.
//!
//! An empty tag is stored in two bytes and decoded into fifty or more. So an item's length is no
//! bound on the memory that it takes, and any service can write such a span.

use etg_core::Format;
use etg_core::otlp::protobuf::{Fields, Value};

use crate::schema::{DEPTH_MAX, Kind, Message, REQUEST};

/// About what an ordinary tag takes when stored.
const ELEMENT_BYTES: usize = 24;
const FIELD_BYTES: usize = 4;

/// The length of an ordinary item that takes as much to decode as this one. At least its own.
pub fn bulk_bytes(format: Format, item: &[u8]) -> usize {
    let count = |separator| memchr::memchr_iter(separator, item).count();
    item.len().max(match format {
        Format::Lines => ELEMENT_BYTES * count(b'&'),
        Format::OtlpJson => ELEMENT_BYTES * count(b','),
        Format::OtlpProto => of_message(&REQUEST, item, 0),
    })
}

fn of_message(schema: &Message, protobuf: &[u8], depth: usize) -> usize {
    if depth == DEPTH_MAX {
        // Decoders go a little deeper, so the worst is assumed.
        return ELEMENT_BYTES * protobuf.len() / 2;
    }
    let of_field = |(number, value)| {
        let &(_, _, kind) = schema.fields.iter().find(|field| field.0 == number)?;
        let (own_bytes, kind) = match kind {
            Kind::List(&element) => (ELEMENT_BYTES, element),
            kind => (FIELD_BYTES, kind),
        };
        Some(match (kind, value) {
            (Kind::One(inner), Value::Bytes(bytes)) => {
                own_bytes + of_message(inner, bytes, depth + 1)
            }
            _ => own_bytes,
        })
    };
    Fields(protobuf).intact().filter_map(of_field).sum()
}
