//! One span. Its text is borrowed from the stored item where the format allows.

use std::borrow::Cow;

use base64::prelude::{BASE64_STANDARD, Engine};
use etg_core::TraceId;

/// A span. Bytes that are not UTF-8 have become U+FFFD.
#[derive(Clone, Debug, Default)]
pub struct Span<'a> {
    /// Its ID as OTLP has it. A line's ID that is not hex is hashed.
    pub id: u64,
    /// Its caller's ID, unless it says that it has none.
    pub parent_id: Option<u64>,
    /// The service that it ran in.
    pub service: Cow<'a, str>,
    /// Its name.
    pub operation: Cow<'a, str>,
    /// `server`, `client`, `producer`, `consumer`, `internal`, or empty.
    pub kind: &'static str,
    /// Since 1970, by its host's clock.
    pub start_nanos: u64,
    /// 0 if it is unknown.
    pub duration_nanos: u64,
    /// By its status or by the store's rules.
    pub is_error: bool,
    /// Why it failed, if it says so.
    pub message: Cow<'a, str>,
    /// Its own attributes.
    pub tags: Vec<Tag<'a>>,
    /// Those of its resource and its scope, without the service's name.
    pub context: Vec<Tag<'a>>,
    /// What it logged.
    pub events: Vec<Event<'a>>,
    /// Spans that it refers to, besides its caller.
    pub links: Vec<Link>,
}

/// A key and a value.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct Tag<'a> {
    pub key: Cow<'a, str>,
    pub value: Value<'a>,
}

/// A tag's value. Lists and maps are text, in JSON.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Value<'a> {
    Text(Cow<'a, str>),
    Bool(bool),
    Integer(i64),
    Float(f64),
    Bytes(Vec<u8>),
}

/// Something that happened during a span.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Event<'a> {
    pub time_nanos: u64,
    pub name: Cow<'a, str>,
    pub tags: Vec<Tag<'a>>,
}

/// A reference to a span, usually of another trace.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Link {
    pub trace_id: TraceId,
    pub span_id: u64,
}

impl<'a> Span<'a> {
    /// When it ended.
    pub fn end_nanos(&self) -> u64 {
        self.start_nanos.saturating_add(self.duration_nanos)
    }

    /// All that a search by tag looks at: its own tags, its context's and its events'.
    pub fn all_tags(&self) -> impl Iterator<Item = &Tag<'a>> {
        let of_events = self.events.iter().flat_map(|event| &event.tags);
        self.tags.iter().chain(&self.context).chain(of_events)
    }

    /// Whether it has this tag. `error=true` stands for every way of being an error.
    pub fn has_tag(&self, key: &str, value: &str) -> bool {
        if (key, value) == ("error", "true") {
            return self.is_error;
        }
        self.all_tags().any(|tag| tag.key == key && tag.value.text() == value)
    }
}

impl Value<'_> {
    /// As it is shown and searched for. Bytes are in Base64.
    pub fn text(&self) -> Cow<'_, str> {
        match self {
            Self::Text(text) => Cow::Borrowed(text),
            Self::Bool(truth) => truth.to_string().into(),
            Self::Integer(number) => number.to_string().into(),
            Self::Float(number) => number.to_string().into(),
            Self::Bytes(bytes) => BASE64_STANDARD.encode(bytes).into(),
        }
    }
}

/// `text` with a `*` for each word that looks like an ID, so that `GET /seat/17` and `GET /seat/18`
/// count as one operation. That is a number, a UUID, or eight or more hex digits with a digit.
pub fn without_ids(text: &str) -> String {
    let is_id = |word: &str| {
        let is_hex = word.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-');
        let digits = word.bytes().filter(u8::is_ascii_digit).count();
        digits > 0 && (digits == word.len() || (is_hex && word.len() >= 8))
    };
    let is_separator = |character: char| !character.is_alphanumeric() && character != '-';
    let pieces = text.split_inclusive(is_separator).flat_map(|piece| {
        let word = piece.trim_end_matches(is_separator);
        [if is_id(word) { "*" } else { word }, &piece[word.len()..]]
    });
    pieces.collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn ids_are_starred_and_names_are_not() {
        let text = "GET /v2/seat/17/550e8400-e29b-41d4-a716-446655440000?s3=deadbeef é9";
        assert_eq!(super::without_ids(text), "GET /v2/seat/*/*?s3=deadbeef é9");
    }
}
