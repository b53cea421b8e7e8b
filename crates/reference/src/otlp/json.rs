//! OTLP JSON, through `serde_json`.

use std::borrow::Cow;
use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::{Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::decoded::{Decoded, Pieces, Value};

const DEPTH_MAX: i32 = 100;
const CHILDREN: [&[&str]; 3] = [
    &["resourceSpans", "resource_spans"],
    &["scopeSpans", "scope_spans", "instrumentationLibrarySpans", "instrumentation_library_spans"],
    &["spans"],
];

/// An object's keys and values as they are written. A key may be repeated.
#[derive(Default)]
struct Object<'a>(Vec<(&'a RawValue, &'a RawValue)>);

impl<'a> Visitor<'a> for Object<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}

impl<'a> Object<'a> {
    fn parse(json: &'a [u8]) -> Option<Self> {
        let mut parser = serde_json::Deserializer::from_slice(json);
        let object = parser.deserialize_map(Self::default()).ok()?;
        parser.end().is_ok().then_some(object)
    }

    /// Any other value counts as an empty object.
    fn of(value: &'a RawValue) -> Self {
        Self::parse(value.get().as_bytes()).unwrap_or_default()
    }

    fn all(&self, names: &[&str]) -> impl Iterator<Item = &'a RawValue> {
        self.0.iter().filter(|(key, _)| is_one_of(key, names)).map(|&(_, value)| value)
    }
}

fn is_one_of(key: &RawValue, names: &[&str]) -> bool {
    text(key).is_some_and(|key| names.contains(&&*key))
}

fn text(value: &RawValue) -> Option<Cow<'_, str>> {
    let plain = value.get().strip_prefix('"')?.strip_suffix('"')?;
    if !plain.contains('\\') {
        return Some(plain.into());
    }
    // A string with an unpaired surrogate is still a string, although no rule can match it.
    Some(serde_json::from_str::<String>(value.get()).map_or("\u{fffd}".into(), Cow::from))
}

fn integer(value: &RawValue) -> Option<i128> {
    let digits = text(value).unwrap_or(value.get().into());
    let float = digits.parse().ok().filter(|float: &f64| float.fract() == 0.0);
    digits.parse().ok().or(float.map(|float| float as i128))
}

fn elements(value: &RawValue) -> Option<Vec<&RawValue>> {
    serde_json::from_str::<Option<_>>(value.get()).ok().map(Option::unwrap_or_default)
}

/// The record as UTF-8, unless it is nested too deeply.
pub fn readable(record: &[u8]) -> Option<Cow<'_, str>> {
    let (mut depth, mut in_string, mut bytes) = (0, false, record.iter());
    while let Some(byte) = bytes.next().filter(|_| depth <= DEPTH_MAX) {
        match (byte, in_string) {
            (b'"', _) => in_string = !in_string,
            (b'\\', true) => _ = bytes.next(),
            (b'{' | b'[', false) => depth += 1,
            (b'}' | b']', false) => depth -= 1,
            _ => {}
        }
    }
    (depth <= DEPTH_MAX).then(|| String::from_utf8_lossy(record))
}

/// `text`, cut before each object that begins a record.
pub fn pieces(text: &[u8]) -> Vec<&[u8]> {
    let (mut pieces, mut start) = (Vec::new(), 0);
    for at in (0..text.len()).filter(|&at| text[at] == b'{') {
        let (before, after) = (text[..at].trim_ascii_end(), text[at + 1..].trim_ascii_start());
        let Some(key) = after.strip_prefix(b"\"") else { continue };
        let is_request = CHILDREN[0]
            .iter()
            .chain(&["batches", "result", "trace"])
            .any(|it| key.starts_with(&[it.as_bytes(), b"\""].concat()));
        let is_wrapped = before.ends_with(br#""result":"#) || before.ends_with(br#""trace":"#);
        let is_nested = before.last().is_some_and(|it| b"[,:".contains(it));
        let is_key = key.first().is_some_and(u8::is_ascii_alphabetic);
        if is_key && !is_nested || is_request && !is_wrapped {
            pieces.push(&text[std::mem::replace(&mut start, at)..at]);
        }
    }
    pieces.push(&text[start..]);
    pieces
}

/// The end of `torn` from its last `ResourceSpans` on, unless that begins or continues the list of a request.
pub fn from_stray_resource(torn: &[u8]) -> Option<&[u8]> {
    let begins_resource = |&at: &usize| {
        let after = torn[at + 1..].trim_ascii_start();
        let keys = [r#""resource""#, r#""scopeSpans""#, r#""scope_spans""#];
        torn[at] == b'{' && keys.iter().any(|it| after.starts_with(it.as_bytes()))
    };
    let mut starts = Vec::from_iter((0..torn.len()).filter(begins_resource));
    let last = starts.pop()?;
    let before =
        Vec::from_iter(torn[..last].iter().copied().filter(|it| !it.is_ascii_whitespace()));
    let mut lists = CHILDREN[0].iter().chain(&["batches"]).map(|it| format!(r#""{it}":["#));
    let continues = |previous: usize| split_off_value(&torn[previous..last]).1.trim_ascii() == b",";
    let is_own =
        lists.any(|it| before.ends_with(it.as_bytes())) || starts.pop().is_some_and(continues);
    (!is_own).then(|| &torn[last..])
}

/// The value with which `text` begins, or nothing, and the rest.
pub fn split_off_value(text: &[u8]) -> (&[u8], &[u8]) {
    let mut values = serde_json::Deserializer::from_slice(text).into_iter::<IgnoredAny>();
    let is_value = matches!(values.next(), Some(Ok(_)));
    text.split_at(if is_value { values.byte_offset() } else { 0 })
}

/// The request within `record`, if a tool has wrapped or renamed it.
pub fn unwrapped(record: &str) -> Option<String> {
    let object =
        Object::parse(record.as_bytes()).filter(|it| it.all(CHILDREN[0]).next().is_none())?;
    if object.all(CHILDREN[1]).next().is_some() {
        return Some(format!(r#"{{"resourceSpans":[{record}]}}"#));
    }
    object.0.iter().rev().find_map(|(key, value)| match (&*text(key)?, value.get()) {
        ("result", request) if request.starts_with('{') => Some(request.into()),
        ("trace", request) if request.starts_with('{') => Some(without_base64(request)),
        ("batches", list) if list.starts_with('[') => {
            Some(without_base64(&format!(r#"{{"resourceSpans":{list}}}"#)))
        }
        _ => None,
    })
}

fn without_base64(json: &str) -> String {
    let mut pieces = Vec::from_iter(json.split('"').map(String::from));
    for at in 2..pieces.len() {
        if ["traceId", "spanId", "parentSpanId"].contains(&&*pieces[at - 2])
            && pieces[at - 1].trim() == ":"
            && pieces[at].ends_with('=')
            && let Ok(id) = BASE64_STANDARD.decode(&pieces[at])
        {
            pieces[at] = id.iter().map(|byte| format!("{byte:02x}")).collect();
        }
    }
    pieces.join("\"")
}

/// An item keeps the white space within a run of other members, and spans are copies only if their
/// items are the same bytes. So the other members are returned with that white space.
pub fn split(message: &[u8], depth: usize) -> Option<Pieces<'_>> {
    let offset = |part: &RawValue| part.get().as_ptr().addr() - message.as_ptr().addr();
    let holds_children = |key| is_one_of(key, CHILDREN[depth]);
    let (mut children, mut others) = (Vec::new(), Vec::new());
    let members = Object::parse(message)?.0;
    let is_old = |key| depth == 1 && is_one_of(key, &CHILDREN[1][2..]);
    let has_new = members.iter().any(|&(key, value)| {
        holds_children(key) && !is_old(key) && elements(value).is_some_and(|it| !it.is_empty())
    });
    for run in members.chunk_by(|a, b| !holds_children(a.0) && !holds_children(b.0)) {
        let ((key, _), (_, value)) = (run[0], run[run.len() - 1]);
        if is_old(key) && has_new {
            elements(value)?;
        } else if holds_children(key) {
            children.extend(elements(value)?.into_iter().map(|child| child.get().as_bytes()));
        } else {
            others.push([&message[offset(key)..offset(value) + value.get().len()], b","].concat());
        }
    }
    Some((children, others))
}

pub fn span(bytes: &[u8], with_attributes: bool) -> Option<Decoded<'_>> {
    let span = Object::parse(bytes)?;
    let start = span.all(&["startTimeUnixNano", "start_time_unix_nano"]).last().and_then(integer);
    let statuses = span.all(&["status"]).map(Object::of);
    let code = statuses.filter_map(|status| status.all(&["code"]).last()).last();
    let is_error = code.is_some_and(|code| {
        integer(code) == Some(2)
            || text(code).is_some_and(|it| {
                ["STATUS_CODE_ERROR", "ERROR"].contains(&&*it.to_ascii_uppercase())
            })
    });
    let attributes =
        span.all(&["attributes"]).filter(|_| with_attributes).filter_map(elements).flatten();
    Some(Decoded {
        bytes,
        trace_id: text(span.all(&["traceId", "trace_id"]).last()?)?.into(),
        start_ns: start.and_then(|start| start.try_into().ok()).unwrap_or(0),
        status_code: if is_error { 2 } else { 0 },
        attributes: attributes.filter_map(attribute).flatten().collect(),
    })
}

/// A value should have one type. If it has several, each counts.
fn attribute(pair: &RawValue) -> Option<Vec<(Vec<u8>, Value)>> {
    let pair = Object::of(pair);
    let key = text(pair.all(&["key"]).last()?)?;
    let any = Object::of(pair.all(&["value"]).last()?);
    let texts = any.all(&["stringValue", "string_value"]).filter_map(text);
    let truths = any.all(&["boolValue", "bool_value"]).filter_map(|truth| truth.get().parse().ok());
    let integers = any.all(&["intValue", "int_value"]).filter_map(|n| integer(n)?.try_into().ok());
    let values = texts.map(|text| Value::Text(text.as_bytes().into()));
    let values = values.chain(truths.map(Value::Bool)).chain(integers.map(Value::Integer));
    let doubles = any.all(&["doubleValue", "double_value"]);
    let values = values.chain(
        doubles.filter_map(|n| text(n).unwrap_or(n.get().into()).parse().ok()).map(Value::Double),
    );
    Some(values.map(|value| (key.as_bytes().into(), value)).collect())
}
