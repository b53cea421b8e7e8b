//! Stored items as spans. Lines are read in place, and agree with what `etg-otlp` makes of them.

use std::borrow::Cow;

use etg_core::line::{self, parse_u64};
use etg_core::{Format, Rules, TraceId};
use etg_otlp::Encoder;
use etg_otlp::proto::common::v1::{AnyValue, KeyValue, any_value};
use etg_otlp::proto::trace::v1 as otlp;

use crate::{Event, Link, Span, Tag, Trace, Value};

/// Where libraries put the reason for a failure, if not in the status. The first that is there
/// wins.
const MESSAGE_KEYS: [&str; 3] = ["error.message", "exception.message", "error.type"];
const KINDS: [&str; 6] = ["", "internal", "server", "client", "producer", "consumer"];

/// Reads the items of one store.
#[derive(Clone, Debug)]
pub struct Decoder {
    format: Format,
    rules: Rules,
    encoder: Encoder,
}

impl Decoder {
    /// For a store with this input format and these error rules.
    pub fn new(format: Format, rules: Rules) -> Self {
        Self { format, encoder: Encoder::new(format, rules.clone()), rules }
    }

    /// The trace that consists of `items`, unless none of them is a span.
    pub fn trace<'a>(&self, items: impl IntoIterator<Item = &'a [u8]>) -> Option<Trace<'a>> {
        let mut items = items.into_iter().peekable();
        let (id, _) = self.format.sort_key(items.peek()?)?;
        Trace::new(id, items.filter_map(|item| self.span(item)).collect())
    }

    /// Whether `item` is an error span. This decodes nothing else of it.
    pub fn is_error(&self, item: &[u8]) -> bool {
        self.encoder.is_error(item)
    }

    /// The span in `item`.
    pub fn span<'a>(&self, item: &'a [u8]) -> Option<Span<'a>> {
        let mut span = match self.format {
            Format::Lines => self.of_line(item)?,
            Format::OtlpProto | Format::OtlpJson => self.of_otlp(item)?,
        };
        if span.is_error && span.message.is_empty() {
            let find = |key: &&str| span.all_tags().find(|tag| tag.key == *key);
            let message = MESSAGE_KEYS.iter().find_map(find).map(|tag| tag.value.text());
            span.message = message.unwrap_or_default().into_owned().into();
        }
        Some(span)
    }

    fn of_line<'a>(&self, item: &'a [u8]) -> Option<Span<'a>> {
        let line = line::Span::parse(item).ok()?;
        let tag = |key, value| Tag { key: text(key), value: Value::Text(text(value)) };
        let mut tags = Vec::with_capacity(1 + memchr::memchr_iter(b'&', line.tags).count());
        for pair in line.tags.split(|&byte| byte == b'&').filter(|pair| !pair.is_empty()) {
            let equals = memchr::memchr(b'=', pair);
            tags.push(
                equals.map_or_else(|| tag(pair, b""), |at| tag(&pair[..at], &pair[at + 1..])),
            );
        }
        let is_root = line.parent_span_id.iter().all(|&digit| digit == b'0');
        Some(Span {
            id: line_id(line.span_id),
            parent_id: (!is_root).then(|| line_id(line.parent_span_id)),
            service: text(line.service),
            operation: text(line.name),
            start_nanos: line.start_micros.saturating_mul(1000),
            duration_nanos: parse_u64(line.duration).unwrap_or(0).saturating_mul(1000),
            is_error: self.rules.is_error(line.tags),
            context: vec![tag(b"host.name", line.host)],
            tags,
            ..Span::default()
        })
    }

    fn of_otlp(&self, item: &[u8]) -> Option<Span<'static>> {
        let mut of_resource = self.encoder.decoded([item]).resource_spans.pop()?;
        let mut of_scope = of_resource.scope_spans.pop()?;
        let span = of_scope.spans.pop()?;
        let mut context = Tag::all_of_otlp(of_resource.resource.unwrap_or_default().attributes);
        let service = context.iter().position(|tag| tag.key == "service.name");
        let service = service.map(|at| context.remove(at).value.text().into_owned());
        context.extend(Tag::all_of_otlp(of_scope.scope.unwrap_or_default().attributes));
        let event = |event: otlp::span::Event| Event {
            time_nanos: event.time_unix_nano,
            name: event.name.into(),
            tags: Tag::all_of_otlp(event.attributes),
        };
        let link = |link: otlp::span::Link| {
            let trace_id = TraceId::of_otlp(link.trace_id.try_into().ok()?)?;
            Some(Link { trace_id, span_id: otlp_id(&link.span_id) })
        };
        Some(Span {
            id: otlp_id(&span.span_id),
            parent_id: Some(otlp_id(&span.parent_span_id)).filter(|&id| id != 0),
            service: service.map_or("unknown_service".into(), Cow::Owned),
            operation: span.name.into(),
            kind: KINDS.get(span.kind as usize).unwrap_or(&""),
            start_nanos: span.start_time_unix_nano,
            duration_nanos: span.end_time_unix_nano.saturating_sub(span.start_time_unix_nano),
            is_error: self.encoder.is_error(item),
            message: span.status.unwrap_or_default().message.into(),
            tags: Tag::all_of_otlp(span.attributes),
            context,
            events: span.events.into_iter().map(event).collect(),
            links: span.links.into_iter().filter_map(link).collect(),
        })
    }
}

impl Tag<'static> {
    /// OTLP attributes as tags.
    pub fn all_of_otlp(attributes: Vec<KeyValue>) -> Vec<Self> {
        let tag = |KeyValue { key, value, .. }| {
            let value = match value.and_then(|value| value.value) {
                Some(any_value::Value::StringValue(text)) => Value::Text(text.into()),
                Some(any_value::Value::BoolValue(truth)) => Value::Bool(truth),
                Some(any_value::Value::IntValue(number)) => Value::Integer(number),
                Some(any_value::Value::DoubleValue(number)) => Value::Float(number),
                Some(any_value::Value::BytesValue(bytes)) => Value::Bytes(bytes),
                None => Value::Text("".into()),
                value => Value::Text(json(AnyValue { value }).to_string().into()),
            };
            Tag { key: key.into(), value }
        };
        attributes.into_iter().map(tag).collect()
    }
}

/// The decoder of protobuf bounds the depth.
fn json(value: AnyValue) -> serde_json::Value {
    match value.value {
        Some(any_value::Value::StringValue(text)) => text.into(),
        Some(any_value::Value::BoolValue(truth)) => truth.into(),
        Some(any_value::Value::IntValue(number)) => number.into(),
        Some(any_value::Value::DoubleValue(number)) => number.into(),
        Some(any_value::Value::BytesValue(bytes)) => Value::Bytes(bytes).text().into(),
        Some(any_value::Value::ArrayValue(list)) => list.values.into_iter().map(json).collect(),
        Some(any_value::Value::KvlistValue(map)) => {
            let member = |pair: KeyValue| (pair.key, json(pair.value.unwrap_or_default()));
            map.values.into_iter().map(member).collect()
        }
        _ => serde_json::Value::Null,
    }
}

fn text(bytes: &[u8]) -> Cow<'_, str> {
    // The strict check is several times faster than the mending one.
    str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes), Cow::Borrowed)
}

fn line_id(text: &[u8]) -> u64 {
    let push = |id: u64, &digit: &u8| Some(id << 4 | u64::from(char::from(digit).to_digit(16)?));
    let hex = (1..=16).contains(&text.len()).then(|| text.iter().try_fold(0, push)).flatten();
    hex.unwrap_or_else(|| xxhash_rust::xxh3::xxh3_64(text))
}

fn otlp_id(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |id, &byte| id << 8 | u64::from(byte))
}
