//! Protobuf's wire format, read without copying or allocating.

use std::io;

/// A field's value, as far as the wire format tells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    /// An integer, a boolean or an enum.
    Varint(u64),
    /// A time or a double.
    Fixed64(u64),
    /// Flags.
    Fixed32(u32),
    /// A string, bytes or a message.
    Bytes(&'a [u8]),
    /// A group, which OTLP never uses, though an unknown field may.
    Group,
}

/// The fields of a message that were not read yet.
#[derive(Clone, Copy, Debug)]
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    /// Reads the next field's number and value. Returns `None` at the end, or if the field is
    /// malformed.
    #[inline(always)]
    pub fn read(&mut self) -> Option<(u32, Value<'a>)> {
        let tag = self.tag()?;
        if tag & 7 == START_GROUP {
            self.0 = after_group(*self)?;
            return Some((tag >> 3, Value::Group));
        }
        Some((tag >> 3, self.value(tag)?))
    }

    /// Reads the next field only if it is length-delimited and has this `number`, which must be
    /// below 16. When fields come in their usual order, trying each in turn is faster than
    /// [`Self::read`] followed by a branch on the number.
    #[inline(always)]
    pub fn bytes_if(&mut self, number: u32) -> Option<&'a [u8]> {
        let mut after = self.after_tag(number << 3 | LENGTH_DELIMITED)?;
        let length = after.varint()?.try_into().ok()?;
        after.0.split_off(..length).inspect(|_| *self = after)
    }

    /// Like [`Self::bytes_if`], for a varint field.
    #[inline(always)]
    pub(crate) fn varint_if(&mut self, number: u32) -> Option<u64> {
        let mut after = self.after_tag(number << 3)?;
        after.varint().inspect(|_| *self = after)
    }

    /// Like [`Self::bytes_if`], for a `fixed64` field.
    #[inline(always)]
    pub(crate) fn fixed64_if(&mut self, number: u32) -> Option<u64> {
        let mut after = self.after_tag(number << 3 | 1)?;
        after.fixed().map(u64::from_le_bytes).inspect(|_| *self = after)
    }

    #[inline(always)]
    fn after_tag(self, tag: u32) -> Option<Self> {
        self.0.strip_prefix(&[tag as u8]).map(Self)
    }

    /// Iterates over the fields, and stops at the first malformed one.
    pub fn intact(mut self) -> impl Iterator<Item = (u32, Value<'a>)> {
        std::iter::from_fn(move || self.read()).fuse()
    }

    /// The strings or messages with this `number` among the [intact](Self::intact) fields.
    pub fn all(self, number: u32) -> impl Iterator<Item = &'a [u8]> {
        self.intact().filter_map(move |field| match field {
            (found, Value::Bytes(bytes)) if found == number => Some(bytes),
            _ => None,
        })
    }

    #[inline(always)]
    fn tag(&mut self) -> Option<u32> {
        u32::try_from(self.varint()?).ok().filter(|tag| tag >> 3 != 0)
    }

    #[inline(always)]
    fn value(&mut self, tag: u32) -> Option<Value<'a>> {
        match tag & 7 {
            LENGTH_DELIMITED => {
                let length = self.varint()?.try_into().ok()?;
                self.0.split_off(..length).map(Value::Bytes)
            }
            0 => self.varint().map(Value::Varint),
            1 => self.fixed().map(u64::from_le_bytes).map(Value::Fixed64),
            5 => self.fixed().map(u32::from_le_bytes).map(Value::Fixed32),
            _ => None,
        }
    }

    #[inline(always)]
    fn fixed<const BYTES: usize>(&mut self) -> Option<[u8; BYTES]> {
        let bytes;
        (bytes, self.0) = self.0.split_first_chunk()?;
        Some(*bytes)
    }

    #[inline(always)]
    fn varint(&mut self) -> Option<u64> {
        let value;
        (value, self.0) = match *self.0 {
            [low @ ..0x80, ..] => (low.into(), &self.0[1..]),
            [low, high @ ..0x80, ..] => {
                (u64::from(low & 0x7f) | u64::from(high) << 7, &self.0[2..])
            }
            _ => long_varint(self.0)?,
        };
        Some(value)
    }
}

const LENGTH_DELIMITED: u32 = 2;
const START_GROUP: u32 = 3;
const END_GROUP: u32 = 4;

#[cold]
fn long_varint(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (digits, rest) = bytes.split_at(bytes.iter().take(10).position(|&byte| byte < 0x80)? + 1);
    let value = digits.iter().rfold(0, |value, digit| value << 7 | u128::from(digit & 0x7f));
    Some((value.try_into().ok()?, rest))
}

#[cold]
fn after_group(mut fields: Fields<'_>) -> Option<&[u8]> {
    let mut depth = 1usize;
    while depth > 0 {
        match fields.tag()? {
            tag if tag & 7 == START_GROUP => depth += 1,
            tag if tag & 7 == END_GROUP => depth -= 1,
            tag => _ = fields.value(tag)?,
        }
    }
    Some(fields.0)
}

/// Reads a varint from a stream, whose bytes `next_byte` gives.
pub fn read_varint(mut next_byte: impl FnMut() -> io::Result<u8>) -> io::Result<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = next_byte()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(io::ErrorKind::InvalidData.into())
}

/// Appends the tag and length of a length-delimited field. `number` must be below 2,048.
#[inline]
pub fn put_header(number: u32, length: usize, out: &mut Vec<u8>) {
    write_header(number % 16, length, |header| match u8::try_from(number / 16) {
        Ok(0) => out.extend_from_slice(header),
        Ok(high @ ..0x80) => out.extend([header[0] | 0x80, high].iter().chain(&header[1..])),
        _ => panic!("the tag must fit two bytes"),
    });
}

/// As [`put_header`], but passes the bytes to `write`. `number` must be below 16.
#[inline]
pub fn write_header(number: u32, mut length: usize, write: impl FnOnce(&[u8])) {
    assert!(number < 16, "the tag must fit a byte");
    let (mut header, mut last) = ([(number << 3 | LENGTH_DELIMITED) as u8; 11], 1);
    while length >= 0x80 {
        (header[last], last, length) = (length as u8 | 0x80, last + 1, length >> 7);
    }
    header[last] = length as u8;
    write(&header[..=last]);
}

/// The encoded size of a length-delimited field of `length` bytes, including its header.
pub fn field_bytes(length: usize) -> usize {
    2 + length.max(1).ilog2() as usize / 7 + length
}
