//! One span. Its text is borrowed from the stored item where the format allows.

use std::borrow::Cow;

use base64::prelude::{BASE64_STANDARD, Engine};
use etg_conventions::{Ending, Key};
use etg_span::TraceId;

use crate::shared_ids::Identity;
use crate::times::Timing;

/// The attribute of a resource that names its service.
pub const SERVICE_KEY: &str = "service.name";
const KIND_KEY: &str = "span.kind";
/// The name of an event is searched as a tag with this key.
pub(crate) const EVENT_KEY: &str = "event";
/// Marks the spans in which Python's ASGI servers send a response.
pub(crate) const REPLY_KEY: &str = "asgi.event.type";

/// A span. Bytes that are not UTF-8 have become U+FFFD.
#[derive(Clone, Debug, Default)]
pub struct Span<'a> {
    /// The span ID. If a line's ID is not hexadecimal, this is a hash of it.
    pub id: u64,
    /// The parent span's ID, or `None` for a root span.
    pub parent_id: Option<u64>,
    /// The name of the service that emitted the span.
    pub service: Cow<'a, str>,
    /// The span's name.
    pub operation: Cow<'a, str>,
    /// `server`, `client`, `producer`, `consumer`, `internal`, or empty.
    pub kind: &'static str,
    /// Nanoseconds since the Unix epoch, by the clock of the span's host.
    pub start_nanos: u64,
    /// 0 if it is unknown.
    pub duration_nanos: u64,
    /// Whether its own start or end [cannot be true](crate::PossibleTimes), and its trace has replaced them.
    pub has_impossible_time: bool,
    /// Whether the span is an error, by its status or by the store's rules.
    pub is_error: bool,
    /// The error message, or empty if there is none.
    pub message: Cow<'a, str>,
    /// The span's own attributes.
    pub tags: Vec<Tag<'a>>,
    /// The attributes of the span's resource and scope, except for the service name.
    pub context: Vec<Tag<'a>>,
    /// What OTLP has fields for, and Jaeger shows as tags, such as `span.kind`. Searches find these too.
    pub fields: Vec<Tag<'a>>,
    /// The span's events.
    pub events: Vec<Event<'a>>,
    /// Links to spans other than the parent.
    pub links: Vec<Link>,
}

/// By its index, gives all of an error span of which a trace has only an [outline](crate::Decoder::skim). It gives `None` for any
/// other span.
pub type WholeSpans<'a, 'b> = dyn Fn(usize) -> Option<Span<'a>> + 'b;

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
    /// Empties it, and keeps the room in its lists.
    pub(crate) fn clear(&mut self) {
        let [tags, context, fields] =
            [&mut self.tags, &mut self.context, &mut self.fields].map(|list| {
                list.clear();
                std::mem::take(list)
            });
        *self = Self { tags, context, fields, ..Self::default() };
    }

    /// Takes what decides a trace's tree, its origin and its cause. That is all of an error span, and little of any other.
    pub fn take_outline(&mut self) -> Self {
        if self.is_error {
            return std::mem::take(self);
        }
        let is_read = |tag: &Tag| is_outlined(tag.key.as_bytes());
        Self {
            service: std::mem::take(&mut self.service),
            operation: std::mem::take(&mut self.operation),
            tags: self.tags.drain(..).filter(is_read).collect(),
            message: Cow::default(),
            context: Vec::new(),
            fields: Vec::new(),
            events: Vec::new(),
            links: Vec::new(),
            ..*self
        }
    }

    /// The end time, in nanoseconds since the Unix epoch.
    pub fn end_nanos(&self) -> u64 {
        self.start_nanos.saturating_add(self.duration_nanos)
    }

    /// Its kind. A line has no field for that, but may have the tag `span.kind`.
    pub fn role(&self) -> &str {
        let tagged = || match &self.tags.iter().find(|tag| tag.key == KIND_KEY)?.value {
            Value::Text(kind) => Some(&**kind),
            _ => None,
        };
        if self.kind.is_empty() { tagged().unwrap_or_default() } else { self.kind }
    }

    /// The value of its attribute with this meaning, under the newest name that it has.
    pub fn attribute(&self, key: Key) -> Option<Cow<'_, str>> {
        let find = |name: &&str| self.tags.iter().find(|tag| tag.key == *name);
        key.names().iter().find_map(find).map(|tag| tag.value.text()).filter(|it| !it.is_empty())
    }

    /// What its attributes say about how its request ended.
    pub fn ending(&self) -> Ending {
        let mut ending = Ending::default();
        for tag in &self.tags {
            if let Some(key) = Key::of(tag.key.as_bytes()) {
                ending.read(key, (&*tag.value.text()).into());
            }
        }
        ending
    }

    /// What decides its place in the call tree.
    pub fn identity(&self) -> Identity {
        Identity::new(
            self.id,
            self.parent_id,
            self.role(),
            self.service.as_bytes(),
            self.start_nanos,
        )
    }

    pub(crate) fn timing(&self) -> Timing {
        Timing { start_nanos: self.start_nanos, duration_nanos: self.duration_nanos }
    }

    /// The attributes of the span, its resource, its scope and its events.
    pub fn all_tags(&self) -> impl Iterator<Item = &Tag<'a>> {
        let of_events = self.events.iter().flat_map(|event| &event.tags);
        self.tags.iter().chain(&self.context).chain(of_events)
    }

    /// Every key and value that a search considers: all that the page or Jaeger's API shows as a tag.
    pub fn searched_tags(&self) -> impl Iterator<Item = (&str, Cow<'_, str>)> {
        self.searched_tags_but_service().chain([(SERVICE_KEY, Cow::Borrowed(&*self.service))])
    }

    /// The same without the name of its service.
    pub fn searched_tags_but_service(&self) -> impl Iterator<Item = (&str, Cow<'_, str>)> {
        let tags = self.all_tags().chain(&self.fields).map(|tag| (&*tag.key, tag.value.text()));
        let events = self.events.iter().map(|event| (EVENT_KEY, Cow::Borrowed(&*event.name)));
        tags.chain(events)
    }

    /// Whether the span has this tag. `error=true` matches every error span, however it is marked.
    pub fn has_tag(&self, key: &str, value: &str) -> bool {
        if (key, value) == ("error", "true") {
            return self.is_error;
        }
        self.searched_tags().any(|tag| tag.0 == key && tag.1 == value)
    }
}

/// Whether the [outline](Span::take_outline) of a span without an error keeps the attribute with this `key`.
#[inline(always)]
pub(crate) fn is_outlined(key: &[u8]) -> bool {
    key == KIND_KEY.as_bytes() || key == REPLY_KEY.as_bytes()
}

impl Value<'_> {
    /// The value as it is displayed and searched. Bytes are in Base64.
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

/// Replaces each word that looks like an ID with `*`, so that `GET /seat/17` and `GET /seat/18`
/// count as one operation. An ID is a number, a UUID, or eight or more hex digits of which at least
/// one is 0 to 9.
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
