//! The text in which OTTL's `IsMatch` searches: JSON for arrays, maps and doubles, and hex digits for bytes.
//!
//! The JSON is that of the Collector's encoder, byte for byte. It sorts a map's keys, and escapes `<`, `>` and `&`.

use std::borrow::Cow;
use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use etg_span::attribute::{Attribute, Composite};
use etg_span::otlp::any_value;
use etg_span::otlp::protobuf::Fields;

/// An array, a map or bytes have no text if that would be longer, or nested more deeply. `IsMatch` then fails, so
/// that neither it nor its negation holds.
const TEXT_BYTES_MAX: usize = 1 << 20;
const DEPTH_MAX: usize = 64;
/// The numbers of the fields in `ArrayValue` and `KeyValueList`, and in `KeyValue`.
const ITEM: u32 = 1;
const KEY: u32 = 1;
const VALUE: u32 = 2;

/// The text of `value`. There is none if it holds a double that JSON cannot express.
pub fn text_of(value: Attribute<'_>) -> Option<Cow<'_, [u8]>> {
    let mut json = Json::default();
    match value {
        Attribute::Text(text) => return Some(text.into()),
        Attribute::Other(Composite::Bytes(bytes)) => {
            json.push(&const_hex::encode(short(bytes)?))?
        }
        _ => json.value(Some(value), 0)?,
    }
    Some(json.0.into_bytes().into())
}

fn short(bytes: &[u8]) -> Option<&[u8]> {
    (bytes.len() <= TEXT_BYTES_MAX).then_some(bytes)
}

#[derive(Default)]
struct Json(String);

impl Json {
    fn push(&mut self, text: &str) -> Option<()> {
        (self.0.len() + text.len() <= TEXT_BYTES_MAX).then(|| self.0.push_str(text))
    }

    fn value(&mut self, value: Option<Attribute<'_>>, depth: usize) -> Option<()> {
        match value {
            _ if depth > DEPTH_MAX => None,
            None | Some(Attribute::Other(Composite::Bytes([]))) => self.push("null"),
            Some(Attribute::Text(text)) => self.string(text),
            Some(Attribute::Bool(truth)) => self.push(&truth.to_string()),
            Some(Attribute::Integer(integer)) => self.push(&integer.to_string()),
            Some(Attribute::Double(double)) => self.double(double),
            Some(Attribute::Other(Composite::Bytes(bytes))) => {
                self.string(BASE64_STANDARD.encode(short(bytes)?).as_bytes())
            }
            Some(Attribute::Other(Composite::Array(items))) => {
                self.push("[")?;
                for (place, item) in Fields(items).all(ITEM).enumerate() {
                    self.push(if place == 0 { "" } else { "," })?;
                    self.value(any_value(item, None)?, depth + 1)?;
                }
                self.push("]")
            }
            Some(Attribute::Other(Composite::Map(pairs))) => self.map(pairs, depth),
        }
    }

    fn map(&mut self, pairs: &[u8], depth: usize) -> Option<()> {
        let mut sorted = BTreeMap::new();
        for pair in Fields(short(pairs)?).all(ITEM) {
            let [key, value] =
                [KEY, VALUE].map(|it| Fields(pair).all(it).last().unwrap_or_default());
            let mut quoted = Self::default();
            quoted.string(key)?;
            sorted.insert(quoted.0, any_value(value, None)?);
        }
        self.push("{")?;
        for (place, (key, value)) in sorted.into_iter().enumerate() {
            self.push(&format!("{}{key}:", if place == 0 { "" } else { "," }))?;
            self.value(value, depth + 1)?;
        }
        self.push("}")
    }

    fn double(&mut self, double: f64) -> Option<()> {
        if double == 0.0 || (1e-6..1e21).contains(&double.abs()) {
            return self.push(&double.to_string());
        }
        // Infinity and NaN are written without an exponent.
        let scientific = format!("{double:e}");
        let (digits, exponent) = scientific.split_once('e')?;
        self.push(&format!("{digits}e{:+03}", exponent.parse::<i32>().ok()?))
    }

    fn string(&mut self, text: &[u8]) -> Option<()> {
        self.push("\"")?;
        for chunk in text.utf8_chunks() {
            chunk.valid().chars().try_for_each(|it| match it {
                '"' | '\\' | '\n' | '\r' | '\t' => self.push(&it.escape_default().to_string()),
                ..' ' | '<' | '>' | '&' | '\u{2028}' | '\u{2029}' => {
                    self.push(&format!(r"\u{:04x}", u32::from(it)))
                }
                _ => self.push(it.encode_utf8(&mut [0; 4])),
            })?;
            chunk.invalid().iter().try_for_each(|_| self.push(r"\ufffd"))?;
        }
        self.push("\"")
    }
}
