//! Finds a torn protobuf record that later records have filled up exactly, so that all lengths in its file are right.
//!
//! Such a record is valid in form: it ends with a value, which ends with another record and that one's length. A span may quote a
//! record in just that way, but only in a value of bytes, since a protobuf string must be UTF-8. So it is torn if that value is a
//! string, and no UTF-8. The IDs and times of nearly any record see to the latter.

use prost::encoding::{DecodeContext, WireType, decode_key, skip_field};

/// The number of `AnyValue.bytes_value`. No other field of a request that has a length has this number.
const BYTES_VALUE: u32 = 7;
/// A record's length, and the tag of its first field.
const HEAD_BYTES: usize = 5;
/// Each field of a request with spans begins with this byte.
pub const RESOURCE_SPANS_TAG: u8 = 0x0a;

/// Whether `request` ends with a string that is no UTF-8, and that ends with what looks like a record.
pub fn seems_filled(request: &[u8]) -> bool {
    let Some(quoted_bytes) = bytes_of_last_quote(request) else { return false };
    let mut value = request;
    while let Some((number, inner)) = last_field(value).filter(|it| it.1.len() >= quoted_bytes) {
        if number == BYTES_VALUE {
            return false;
        }
        value = inner;
    }
    str::from_utf8(value).is_err()
}

/// The size of the longest end of `request` that begins like a record of just that size.
fn bytes_of_last_quote(request: &[u8]) -> Option<usize> {
    let places = request.len().checked_sub(HEAD_BYTES)?;
    let length_at = |place: usize| (places + 1 - place) as u32;
    let is_head = |&place: &usize| {
        request[place..].starts_with(&length_at(place).to_be_bytes())
            && request[place + 4] == RESOURCE_SPANS_TAG
    };
    // Every record of a file gets here. This test of three bytes has no branch, so that it is vectorised.
    let may_have_head = |run: &std::ops::Range<usize>| {
        let [high, low, tags] = [0, 3, 4].map(|shift| &request[run.start + shift..run.end + shift]);
        let (mut expected, mut is_found) = (length_at(run.start) as u8, false);
        for ((&high, &low), &tag) in high.iter().zip(low).zip(tags) {
            is_found |= (high == 0) & (low == expected) & (tag == RESOURCE_SPANS_TAG);
            expected = expected.wrapping_sub(1);
        }
        is_found
    };
    let runs = (0..places).step_by(512).map(|start| start..places.min(start + 512));
    runs.filter(may_have_head).flatten().find(is_head).map(|place| request.len() - place)
}

/// The number and the content of the last field of `message`, if that is one and the field has a length.
fn last_field(mut message: &[u8]) -> Option<(u32, &[u8])> {
    loop {
        let (number, wire_type) = decode_key(&mut message).ok()?;
        let mut content = message;
        skip_field(wire_type, number, &mut message, DecodeContext::default()).ok()?;
        if message.is_empty() && wire_type == WireType::LengthDelimited {
            return prost::decode_length_delimiter(&mut content).ok().map(|_| (number, content));
        }
    }
}
