//! Which values are cut and how, in either encoding.

use std::io::{self, BufRead};

use etg_span::otlp::RECORD_BYTES_MAX;

/// The largest result. It leaves room for a record's framing, and for what exporters add.
pub const BYTES_MAX: usize = RECORD_BYTES_MAX / 2;

/// Names, keys and other texts that are no values keep at least this much, as groups, metrics and rules go by them.
const NAME_BYTES_MIN: usize = 4 << 10;

/// How much of each value is kept.
#[derive(Clone, Copy, Debug)]
pub struct ValueLimits {
    pub(super) text_bytes: usize,
    pub(super) list_elements: usize,
    pub(super) attributes: usize,
}

impl ValueLimits {
    /// The limits to try, the mildest first.
    pub const ALL: [Self; 5] = [
        Self { text_bytes: 1 << 20, list_elements: usize::MAX, attributes: usize::MAX },
        Self { text_bytes: 16 << 10, list_elements: usize::MAX, attributes: usize::MAX },
        Self { text_bytes: 4 << 10, list_elements: 1024, attributes: usize::MAX },
        Self { text_bytes: 256, list_elements: 128, attributes: usize::MAX },
        Self { text_bytes: 256, list_elements: 8, attributes: 128 },
    ];

    /// How many bytes are kept of a text or bytes in the field that has this `key` in JSON.
    pub(super) fn text_bytes(self, key: &[u8]) -> usize {
        let is_value =
            matches!(key, b"stringValue" | b"string_value" | b"message") || is_binary(key);
        if is_value { self.text_bytes } else { self.text_bytes.max(NAME_BYTES_MIN) }
    }

    /// How many elements are kept of a list in the field that has this `key` in JSON.
    pub(super) fn list_elements(self, key: &[u8]) -> usize {
        match key {
            b"events" | b"links" | b"values" => self.list_elements,
            b"attributes" => self.attributes,
            _ => usize::MAX,
        }
    }
}

fn is_binary(key: &[u8]) -> bool {
    matches!(key, b"bytesValue" | b"bytes_value")
}

/// Ends the text in `out`, which was cut from so many `bytes`, after its last whole character and with a note. Bytes get no note.
pub fn end_cut_text(key: &[u8], bytes: u64, out: &mut Vec<u8>) {
    if !is_binary(key) {
        let tail = out.len().saturating_sub(3);
        let torn = (tail..out.len()).find(|&at| {
            str::from_utf8(&out[at..])
                .is_err_and(|it| it.valid_up_to() == 0 && it.error_len().is_none())
        });
        out.truncate(torn.unwrap_or(out.len()));
        out.extend(format!(" [etg: cut from {bytes} bytes]").bytes());
    }
}

pub fn ensure(condition: bool) -> io::Result<()> {
    if condition { Ok(()) } else { Err(io::ErrorKind::InvalidData.into()) }
}

/// The next byte of `input`, which stays there.
pub fn peek(input: &mut impl BufRead) -> io::Result<u8> {
    Ok(*input.fill_buf()?.first().ok_or(io::ErrorKind::InvalidData)?)
}

pub fn take(input: &mut impl BufRead) -> io::Result<u8> {
    peek(input).inspect(|_| input.consume(1))
}
