//! Makes a request that is too large for any buffer small enough, by cutting its longest values.
//!
//! The request is read as a stream, so only the result is ever in memory. As with the limits of OpenTelemetry's SDKs, only *values* are
//! cut: the strings, bytes and arrays of attributes, a status's message, and the lists of events and links. IDs, names, times and the
//! keys of attributes stay, and so does every span. A string that was cut says so at its end.

mod json;
mod protobuf;

use std::io::{self, BufRead};

use etg_span::Format;
use etg_span::otlp::RECORD_BYTES_MAX;

/// The largest result. It leaves room for a record's framing, and for what exporters add.
const BYTES_MAX: usize = RECORD_BYTES_MAX / 2;

/// How much of each value is kept.
#[derive(Clone, Copy, Debug)]
pub struct ValueLimits {
    text_bytes: usize,
    list_elements: usize,
}

impl ValueLimits {
    /// The limits to try, the mildest first.
    pub const ALL: [Self; 4] = [
        Self { text_bytes: 1 << 20, list_elements: usize::MAX },
        Self { text_bytes: 16 << 10, list_elements: usize::MAX },
        Self { text_bytes: 4 << 10, list_elements: 1024 },
        Self { text_bytes: 256, list_elements: 128 },
    ];

    /// The `request` of so many `bytes` within these limits. It fails with [`io::ErrorKind::InvalidData`] if the request is malformed or
    /// still too large.
    pub fn apply(self, format: Format, request: impl BufRead, bytes: u64) -> io::Result<Vec<u8>> {
        let request = request.take(bytes);
        let shortened = match format {
            Format::OtlpJson => json::shorten(request, self),
            _ => protobuf::shorten(request, self),
        };
        shortened.and_then(|it| ensure(it.len() <= BYTES_MAX).map(|()| it))
    }

    /// How many bytes are kept of a text or bytes in the field that has this `key` in JSON.
    fn text_bytes(self, key: &[u8]) -> usize {
        let is_value =
            matches!(key, b"stringValue" | b"string_value" | b"message") || is_binary(key);
        if is_value { self.text_bytes } else { usize::MAX }
    }

    /// How many elements are kept of a list in the field that has this `key` in JSON.
    fn list_elements(self, key: &[u8]) -> usize {
        if matches!(key, b"events" | b"links" | b"values") {
            self.list_elements
        } else {
            usize::MAX
        }
    }
}

fn is_binary(key: &[u8]) -> bool {
    matches!(key, b"bytesValue" | b"bytes_value")
}

/// Ends the text in `out`, which was cut from so many `bytes`, after its last whole character and with a note. Bytes get no note.
fn end_cut_text(key: &[u8], bytes: u64, out: &mut Vec<u8>) {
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

fn ensure(condition: bool) -> io::Result<()> {
    if condition { Ok(()) } else { Err(io::ErrorKind::InvalidData.into()) }
}

/// The next byte of `input`, which stays there.
fn peek(input: &mut impl BufRead) -> io::Result<u8> {
    Ok(*input.fill_buf()?.first().ok_or(io::ErrorKind::InvalidData)?)
}

fn take(input: &mut impl BufRead) -> io::Result<u8> {
    peek(input).inspect(|_| input.consume(1))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    const LIMITS: ValueLimits = ValueLimits { text_bytes: 8, list_elements: 2 };

    fn request(text: &str, bytes: &str, elements: usize) -> Value {
        let attribute = |value| json!({"key": "a key that is no value", "value": value});
        let attributes = [
            attribute(json!({"stringValue": text})),
            attribute(json!({"bytesValue": bytes})),
            attribute(json!({"arrayValue": {"values": vec![json!({"intValue": "7"}); elements]}})),
            attribute(json!({"doubleValue": 1.5})),
        ];
        let span = json!({
            "traceId": "ab".repeat(16), "name": "a name that is no value", "flags": 1, "attributes": attributes,
            "events": vec![json!({"attributes": attributes}); elements], "status": {"code": 2, "message": text},
        });
        let scope = json!({"spans": vec![span; 3]});
        json!({"resourceSpans": [{"resource": {"attributes": attributes}, "scopeSpans": vec![scope; 3]}]})
    }

    fn shortened(format: Format, request: &[u8]) -> io::Result<Vec<u8>> {
        LIMITS.apply(format, io::BufReader::with_capacity(3, request), request.len() as u64)
    }

    #[test]
    fn only_values_are_cut_and_never_within_a_character() {
        let protobuf =
            |json: Value| crate::request_from_json(json.to_string().as_bytes()).unwrap().0;
        for (text, kept) in
            [("12345678", "12345678"), ("1234567é9", "1234567 [etg: cut from 10 bytes]")]
        {
            let long = request(text, "AAAAAAAAAAAAAAAA", 5);
            let in_json = shortened(Format::OtlpJson, format!("{long:#}").as_bytes()).unwrap();
            assert_eq!(
                serde_json::from_slice::<Value>(&in_json).unwrap(),
                request(kept, "AAAAAAAA", 2)
            );
            let in_protobuf = shortened(Format::OtlpProto, &protobuf(long)).unwrap();
            assert_eq!(in_protobuf, protobuf(request(kept, "AAAAAAAAAAA=", 2)));
        }
    }

    #[test]
    fn no_escape_is_cut_in_two() {
        for before in 0..10 {
            let json =
                format!(r#"{{"message":"{}\ud83e\udd80\\\"\u00e9abcdefgh"}}"#, "x".repeat(before));
            let cut: Value =
                serde_json::from_slice(&shortened(Format::OtlpJson, json.as_bytes()).unwrap())
                    .unwrap();
            let (kept, _) = cut["message"].as_str().unwrap().split_once(" [etg").unwrap();
            assert!(("x".repeat(before) + "🦀\\\"éabcdefgh").starts_with(kept), "{kept}");
        }
    }

    #[test]
    fn a_request_that_is_cut_off_or_has_a_vast_name_is_refused() {
        let json = request("text", "", 1).to_string();
        let protobuf = crate::request_from_json(json.as_bytes()).unwrap().0;
        for (format, whole) in [(Format::OtlpJson, json.as_bytes()), (Format::OtlpProto, &protobuf)]
        {
            for cut in 1..whole.len() {
                assert_eq!(
                    shortened(format, &whole[..cut]).unwrap_err().kind(),
                    io::ErrorKind::InvalidData
                );
            }
        }
        let vast = json.replacen("a name", &"x".repeat(BYTES_MAX), 1);
        assert!(shortened(Format::OtlpJson, vast.as_bytes()).is_err());
        assert!(
            shortened(Format::OtlpProto, &crate::request_from_json(vast.as_bytes()).unwrap().0)
                .is_err()
        );
    }
}
