//! Masks or hashes values in a request, before anything of it is stored.
//!
//! The request is rewritten field by field and not decoded, so unknown fields and text that is not UTF-8 stay as they
//! are. The same request always gives the same bytes, so a retry at another receiver is still a copy.

use std::borrow::Cow;

use etg_span::otlp::RECORD_BYTES_MAX;
use etg_span::otlp::protobuf::{Fields, Value, put_header};
use hmac::{Hmac, Mac};
use regex::bytes::Regex;
use sha2::Sha256;

use crate::refusal::Refusal;

/// What the Collector's `redaction` processor writes.
const MASK: &[u8] = b"****";
const HASH_BYTES: usize = 16;
/// A value that is nested in more messages than this is masked whole.
const DEPTH_MAX: usize = 100;
/// Takes the place of bytes that cannot be parsed, and so cannot be searched. Their message stays malformed.
const NO_FIELD: u8 = 0xff;
/// This attribute makes its span an error, so no wildcard may hide it.
const ERROR_KEY: &[u8] = b"error";
/// Hashes and masks can be longer than what they replace. A request may grow to twice its size, and by this much more.
const GROWTH_BYTES: usize = 4 << 20;
const STRING_VALUE: u32 = 1;

/// Which values are replaced, and by what.
#[derive(Clone, Default)]
pub struct Redaction {
    masked_keys: Option<Regex>,
    hashed_keys: Option<(Regex, Hmac<Sha256>)>,
    masked_text: Option<Regex>,
}

/// The messages of OTLP that can hold an attribute, and the text that is searched.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Request,
    ResourceSpans,
    Resource,
    ScopeSpans,
    Scope,
    Span,
    Event,
    Link,
    Status,
    KeyValue,
    AnyValue,
    Array,
    Map,
    Text,
}

impl Kind {
    fn of_field(self, number: u32) -> Option<Self> {
        use Kind::*;
        Some(match (self, number) {
            (Request, 1) => ResourceSpans,
            (ResourceSpans, 1) => Resource,
            (ResourceSpans, 2 | 1000) => ScopeSpans,
            (ScopeSpans, 1) => Scope,
            (ScopeSpans, 2) => Span,
            (Span, 11) => Event,
            (Span, 13) => Link,
            (Span, 15) => Status,
            (Resource | Map, 1) | (Scope | Event, 3) | (Link, 4) | (Span, 9) => KeyValue,
            (KeyValue, 2) | (Array, 1) => AnyValue,
            (AnyValue, 5) => Array,
            (AnyValue, 6) => Map,
            (AnyValue, 1 | 7) | (Event | Status, 2) | (Span, 5) => Text,
            _ => return None,
        })
    }
}

/// One expression for all `patterns`, unless there are none.
fn any_of(patterns: impl Iterator<Item = String>) -> Result<Option<Regex>, regex::Error> {
    let patterns = Vec::from_iter(patterns.map(|it| format!("(?:{it})")));
    (!patterns.is_empty()).then(|| Regex::new(&patterns.join("|"))).transpose()
}

/// Matches `keys`, in which `*` stands for anything, and their old or new names in the semantic conventions.
fn any_key_of(keys: &[String]) -> Result<Option<Regex>, regex::Error> {
    let names = keys.iter().flat_map(|key| etg_conventions::synonyms(key));
    any_of(names.map(|name| format!("^{}$", regex::escape(name).replace(r"\*", "(?s-u:.*)"))))
}

impl Redaction {
    /// Masks the values of the attributes with these `keys`, and whatever matches one of the regular expressions in `text`.
    pub fn masking(keys: &[String], text: &[String]) -> Result<Self, regex::Error> {
        let masked_text = any_of(text.iter().cloned())?;
        Ok(Self { masked_keys: any_key_of(keys)?, hashed_keys: None, masked_text })
    }

    /// Also replaces the values of the attributes with these `keys` by their HMAC under `secret`.
    pub fn hashing(self, keys: &[String], secret: &[u8]) -> Result<Self, regex::Error> {
        let hmac = Hmac::new_from_slice(secret).expect("HMAC takes a secret of any length");
        Ok(Self { hashed_keys: any_key_of(keys)?.map(|keys| (keys, hmac)), ..self })
    }

    /// The redacted `request`, within the [`Room`](crate::validate::Room) that has these `bytes_max` and `has_more`.
    pub(crate) fn apply_within(
        &self,
        request: &[u8],
        bytes_max: usize,
        has_more: &dyn Fn(usize) -> bool,
    ) -> Result<Vec<u8>, Refusal> {
        let bytes_max = bytes_max.min(2 * request.len() + GROWTH_BYTES);
        let beyond_budget = (request.len() + bytes_max).saturating_sub(RECORD_BYTES_MAX);
        if beyond_budget > 0 && !has_more(beyond_budget) {
            return Err(Refusal::Overloaded);
        }
        self.apply(request, bytes_max).ok_or(Refusal::TooLarge { bytes_max })
    }

    /// The redacted `request`, unless that takes more than `bytes_max`.
    fn apply(&self, request: &[u8], bytes_max: usize) -> Option<Vec<u8>> {
        let out = Vec::with_capacity(request.len());
        let mut writer = Writer { redaction: self, out, bytes_max };
        writer.message(Kind::Request, request, 0)?;
        Some(writer.out)
    }

    /// What replaces the whole value of an encoded `KeyValue`, if its key is one of the chosen.
    fn replacement(&self, pair: &[u8]) -> Option<Cow<'static, [u8]>> {
        let last = |number| {
            let fields = Fields(pair).intact().filter(|it| it.0 == number);
            fields.filter_map(|it| if let Value::Bytes(it) = it.1 { Some(it) } else { None }).last()
        };
        let key = last(1).filter(|&key| key != ERROR_KEY)?;
        if self.masked_keys.as_ref().is_some_and(|keys| keys.is_match(key)) {
            return Some(MASK.into());
        }
        let (_, hmac) = self.hashed_keys.as_ref().filter(|(keys, _)| keys.is_match(key))?;
        // One service may send an ID as a number, and another as text.
        let value: Cow<[u8]> = match Fields(last(2)?).intact().last() {
            Some((_, Value::Bytes(bytes))) => bytes.into(),
            Some((_, Value::Varint(number))) => (number as i64).to_string().into_bytes().into(),
            Some((_, Value::Fixed64(bits))) => f64::from_bits(bits).to_string().into_bytes().into(),
            _ => return Some(MASK.into()),
        };
        let hash = hmac.clone().chain_update(value).finalize().into_bytes();
        Some(const_hex::encode(&hash[..HASH_BYTES]).into_bytes().into())
    }
}

struct Writer<'a> {
    redaction: &'a Redaction,
    out: Vec<u8>,
    /// Each method returns `None` once the output is larger.
    bytes_max: usize,
}

impl Writer<'_> {
    fn message(&mut self, kind: Kind, message: &[u8], depth: usize) -> Option<()> {
        let replacement = match kind {
            Kind::Text => return self.text(message),
            Kind::AnyValue if depth > DEPTH_MAX => return self.string_value(MASK),
            Kind::KeyValue => self.redaction.replacement(message),
            _ => None,
        };
        let mut fields = Fields(message);
        while let before @ [_, ..] = fields.0 {
            let Some((number, value)) = fields.read() else { return self.push(&[NO_FIELD]) };
            let field = &before[..before.len() - fields.0.len()];
            let (Value::Bytes(content), Some(inner)) = (value, kind.of_field(number)) else {
                self.push(field)?;
                continue;
            };
            let header = &field[..field.len() - content.len()];
            self.push(header)?;
            let start = self.out.len();
            match &replacement {
                Some(text) => self.string_value(text)?,
                None => self.message(inner, content, depth + 1)?,
            }
            if self.out.len() - start != content.len() {
                self.correct_length(header, start);
            }
        }
        Some(())
    }

    /// Gives the field whose `header` ends at `start` the length of all that was written since.
    fn correct_length(&mut self, header: &[u8], start: usize) {
        let tag_bytes = header.iter().take_while(|&&byte| byte >= 0x80).count() + 1;
        let mut length = Vec::new();
        prost::encoding::encode_varint((self.out.len() - start) as u64, &mut length);
        self.out.splice(start - header.len() + tag_bytes..start, length);
    }

    fn text(&mut self, text: &[u8]) -> Option<()> {
        let mut copied = 0;
        let matches = self.redaction.masked_text.iter().flat_map(|it| it.find_iter(text));
        for found in matches.filter(|it| !it.is_empty()) {
            self.push(&text[copied..found.start()])?;
            self.push(MASK)?;
            copied = found.end();
        }
        self.push(&text[copied..])
    }

    fn string_value(&mut self, text: &[u8]) -> Option<()> {
        put_header(STRING_VALUE, text.len(), &mut self.out);
        self.push(text)
    }

    fn push(&mut self, bytes: &[u8]) -> Option<()> {
        (self.out.len() + bytes.len() <= self.bytes_max).then(|| self.out.extend_from_slice(bytes))
    }
}

#[cfg(test)]
mod tests {
    use etg_otlp::ExportTraceServiceRequest;
    use proptest::prelude::*;
    use prost::Message;
    use serde_json::{Value as Json, json};

    use super::*;

    fn redaction() -> Redaction {
        let keys = ["card.*", "err*", "db.statement"].map(String::from);
        let masking = Redaction::masking(&keys, &[r"\w+@\w+\.com".into(), "(secret)?".into()]);
        masking.unwrap().hashing(&["user.id".into()], b"Jefe").unwrap()
    }

    /// A request with the attribute in every place that can have one, and with `text` in every name and message.
    fn request(key: &str, value: Json, text: &str) -> Vec<u8> {
        let pair = json!({"key": key, "value": value});
        let nested = json!({"arrayValue": {"values": [{"kvlistValue": {"values": [pair]}}]}});
        let all = json!([pair, {"key": "nested", "value": nested}]);
        let (trace, span) = ("01".repeat(16), "02".repeat(8));
        let span = json!({
            "traceId": trace, "spanId": span, "name": text, "attributes": all,
            "events": [{"name": text, "attributes": all}], "status": {"message": text},
            "links": [{"traceId": trace, "spanId": span, "attributes": all}],
        });
        let scopes = json!([{"scope": {"attributes": all}, "spans": [span, span]}]);
        let request =
            json!({"resourceSpans": [{"resource": {"attributes": all}, "scopeSpans": scopes}]});
        serde_json::from_value::<ExportTraceServiceRequest>(request).unwrap().encode_to_vec()
    }

    fn text(text: &str) -> Json {
        json!({"stringValue": text})
    }

    fn apply(request: &[u8]) -> Vec<u8> {
        redaction().apply(request, usize::MAX).unwrap()
    }

    #[test]
    fn chosen_values_are_replaced_wherever_they_are_and_others_stay() {
        for (key, sent, stored) in [
            ("card.number", json!({"intValue": "4"}), text("****")),
            ("db.query.text", text(&"long ".repeat(9_000)), text("****")),
            // Test case 2 of RFC 4231.
            (
                "user.id",
                text("what do ya want for nothing?"),
                text("5bdcc146bf60754e6a042426089575c7"),
            ),
            ("note", text("from a@b.com to c@d.com."), text("from **** to ****.")),
            ("my.card.number", text("4"), text("4")),
            ("error", json!({"boolValue": true}), json!({"boolValue": true})),
        ] {
            assert!(
                apply(&request(key, sent, "for a@b.com")) == request(key, stored, "for ****"),
                "{key}"
            );
        }
    }

    #[test]
    fn a_number_has_the_hash_of_its_text() {
        let [number, digits] =
            [json!({"intValue": "-7"}), text("-7")].map(|it| request("user.id", it, ""));
        assert_eq!(apply(&number), apply(&digits));
        assert_eq!(redaction().apply(&number, number.len()), None, "hashes make it longer");
    }

    #[test]
    fn what_cannot_be_searched_is_not_kept() {
        let wrap = |content: Vec<u8>, &number: &u32| {
            let mut field = Vec::new();
            put_header(number, content.len(), &mut field);
            [field, content].concat()
        };
        let deep = [1].iter().chain(&[1, 5].repeat(5_000)).fold(b"private".into(), wrap);
        for value in [deep, b"\x0a\x7fprivate".into()] {
            let request = [2, 9, 2, 2, 1].iter().fold(value, wrap);
            assert!(!apply(&request).windows(7).any(|it| it == b"private"));
        }
    }

    proptest! {
        #[test]
        fn damage_that_a_decoder_would_pass_stays_decodable(at: prop::sample::Index, byte: u8) {
            let mut request = request("user.id", text("7"), "a@b.com");
            *at.get_mut(&mut request) = byte;
            let [before, after] = [request.clone(), apply(&request)].map(|it| ExportTraceServiceRequest::decode(&it[..]));
            prop_assert!(before.is_err() || after.is_ok());
        }
    }
}
