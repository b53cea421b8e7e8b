//! Makes a request that is too large for any buffer small enough, by cutting its longest values.
//!
//! The request is read as a stream, so only the result is ever in memory. As with the limits of OpenTelemetry's SDKs, mainly *values* are
//! cut: the strings, bytes and arrays of attributes, a status's message, and the lists of events and links. Names and keys keep at least
//! 4 KiB, and attributes are dropped last. IDs and times stay, and so does every span. A string that was cut says so at its end.

mod json;
mod limits;
mod protobuf;

use std::io::{self, BufRead};

use etg_span::Format;

pub use self::limits::ValueLimits;
use self::limits::{BYTES_MAX, ensure};

impl ValueLimits {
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
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    const LIMITS: ValueLimits = ValueLimits { text_bytes: 8, list_elements: 2, attributes: 9 };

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
    fn a_request_that_is_cut_off_is_refused() {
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
    }

    #[test]
    fn a_vast_name_or_key_is_cut() {
        for start in ["a name", "a key"] {
            let vast =
                request("text", "", 1).to_string().replacen(start, &"x".repeat(BYTES_MAX), 1);
            let protobuf = crate::request_from_json(vast.as_bytes()).unwrap().0;
            for (format, request) in
                [(Format::OtlpJson, vast.as_bytes()), (Format::OtlpProto, &protobuf)]
            {
                let cut = shortened(format, request).unwrap();
                let kept = format!("{} [etg: cut from", "x".repeat(4096));
                assert!(String::from_utf8_lossy(&cut).contains(&kept) && cut.len() < 20_000);
            }
        }
    }
}
