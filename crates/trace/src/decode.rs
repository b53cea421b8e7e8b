//! Decodes stored items into spans. Lines are parsed in place, with the same result as converting
//! them with `etg-otlp`.

use std::borrow::Cow;

use etg_core::Plan;
use etg_otlp::Encoder;
use etg_otlp::proto::trace::v1 as otlp;
use etg_span::otlp::{Facts, write_item};
use etg_span::{Format, Rules, TraceId, line};

use crate::{Event, Link, Span, Tag, Trace, Value, from_otlp, in_place, outline};

/// The attributes in which libraries put an error message, if not in the status. The first one
/// present is used.
const MESSAGE_KEYS: [&str; 3] = ["error.message", "exception.message", "error.type"];

/// The attributes of a resource or a scope on which a span's other fields depend. The rest are only its tags.
pub const DECISIVE_KEYS: [&str; 4] =
    ["service.name", MESSAGE_KEYS[0], MESSAGE_KEYS[1], MESSAGE_KEYS[2]];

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

    /// Goes on with the rules of the window of `plan`.
    pub fn follow(&mut self, plan: &Plan) {
        if self.encoder.follow(plan) {
            self.rules = plan.rules();
        }
    }

    /// The trace that consists of `items`, unless none of them is a span.
    pub fn trace<'a>(&self, items: impl IntoIterator<Item = &'a [u8]>) -> Option<Trace<'a>> {
        let mut items = items.into_iter().peekable();
        let (id, _) = self.format.sort_key(items.peek()?)?;
        Trace::new(id, items.filter_map(|item| self.span(item)).collect())
    }

    /// Whether `item` is an error span. This is cheaper than decoding the span.
    pub fn is_error(&self, item: &[u8]) -> bool {
        self.encoder.is_error(item)
    }

    /// Whether a `span`, as [`Self::read_bare`] takes it, is an error.
    pub fn is_bare_error(&self, span: &[u8]) -> bool {
        match self.format {
            Format::Lines => self.is_error(span),
            format => {
                Facts::of(format, span, Some(self.encoder.rules())).is_some_and(|it| it.is_error)
            }
        }
    }

    /// The span in `item`.
    pub fn span<'a>(&self, item: &'a [u8]) -> Option<Span<'a>> {
        let mut span = match self.format {
            Format::Lines => {
                let mut span = Span::default();
                self.read_line(item, &mut span).map(|()| span)?
            }
            Format::OtlpProto => {
                in_place::span_of(item, self.encoder.rules()).or_else(|| self.of_otlp(item))?
            }
            Format::OtlpJson => self.of_otlp(item)?,
        };
        find_message(&mut span);
        Some(span)
    }

    /// Decodes a span that is stored apart from its resource and its scope, which the caller decodes once for many spans.
    /// A line is given whole, and has its own service.
    ///
    /// The result replaces `span`, whose lists are used again, so that a usual span needs no allocation. It has no
    /// fields of its scope, and it has a `context` only if it is an error.
    pub fn read_bare<'a>(
        &self,
        bytes: &'a [u8],
        service: &'a str,
        context: impl Iterator<Item = Tag<'a>>,
        span: &mut Span<'a>,
    ) -> Option<()> {
        span.clear();
        if self.format == Format::Lines {
            self.read_line(bytes, span)?;
        } else {
            if self.format == Format::OtlpProto && in_place::read_span(bytes, span).is_some() {
                span.is_error = Facts::of(self.format, bytes, Some(self.encoder.rules()))?.is_error;
            } else {
                let mut item = Vec::with_capacity(bytes.len() + 64);
                write_item(self.format, [&[]; 3], bytes, |it| item.extend_from_slice(it));
                *span = self.of_otlp(&item)?;
            }
            span.service = service.into();
            span.context.extend(span.is_error.then_some(context).into_iter().flatten());
        }
        find_message(span);
        Some(())
    }

    /// The [outline](Span::take_outline) that a bare span would have without an error, and with no service. It does say
    /// whether it is an error. This is several times quicker than [`Self::read_bare`], since it only shows the key and the text
    /// of each of the span's own [searched tags](Span::searched_tags_but_service) to `visit`.
    ///
    /// It is `None` for any but a usual span in protobuf. What was shown by then does not count.
    #[inline(always)]
    pub fn skim<'a>(&self, bytes: &'a [u8], visit: impl FnMut(&[u8], &[u8])) -> Option<Span<'a>> {
        let rules = Some(self.encoder.rules()).filter(|_| self.format == Format::OtlpProto)?;
        outline::of_span(bytes, rules, visit)
    }

    /// Fills an empty `span`.
    fn read_line<'a>(&self, item: &'a [u8], span: &mut Span<'a>) -> Option<()> {
        let line = line::Span::parse(item).ok()?;
        let tag = |key, value| Tag { key: text(key), value: Value::Text(text(value)) };
        span.tags.reserve_exact(1 + memchr::memchr_iter(b'&', line.tags).count());
        span.tags.extend(line.keys_and_values().map(|(key, value)| tag(key, value)));
        span.is_error = self.rules.is_error(line.tags);
        if span.is_error {
            span.fields.push(tag(from_otlp::STATUS_CODE.as_bytes(), b"ERROR"));
            let message = line.keys_and_values().find(|tag| tag.0 == b"error.message");
            span.fields
                .extend(message.map(|it| tag(from_otlp::STATUS_DESCRIPTION.as_bytes(), it.1)));
        }
        span.context.reserve_exact(1);
        span.context.push(tag(b"host.name", line.host));
        (span.id, span.parent_id) = (line.id(), line.parent_id());
        (span.service, span.operation) = (text(line.service), text(line.name));
        (span.start_nanos, span.duration_nanos) = (line.start_nanos(), line.duration_nanos());
        Some(())
    }

    pub(crate) fn of_otlp(&self, item: &[u8]) -> Option<Span<'static>> {
        let (resource, scope, span) = self.encoder.decoded_span(item)?;
        let (service, mut context) = from_otlp::service_and_tags(resource);
        let fields = from_otlp::fields(&span, &scope);
        context.extend(from_otlp::tags(scope.attributes));
        let event = |event: otlp::span::Event| Event {
            time_nanos: event.time_unix_nano,
            name: event.name.into(),
            tags: from_otlp::tags(event.attributes),
        };
        let link = |link: otlp::span::Link| {
            let trace_id = TraceId::of_otlp(link.trace_id.try_into().ok()?)?;
            Some(Link { trace_id, span_id: from_otlp::span_id(&link.span_id) })
        };
        Some(Span {
            id: from_otlp::span_id(&span.span_id),
            parent_id: Some(from_otlp::span_id(&span.parent_span_id)).filter(|&id| id != 0),
            service: service.into(),
            operation: span.name.into(),
            kind: from_otlp::kind(span.kind),
            start_nanos: span.start_time_unix_nano,
            duration_nanos: span.end_time_unix_nano.saturating_sub(span.start_time_unix_nano),
            has_impossible_time: false,
            is_error: self.encoder.is_error(item),
            message: span.status.unwrap_or_default().message.into(),
            tags: from_otlp::tags(span.attributes),
            context,
            fields,
            events: span.events.into_iter().map(event).collect(),
            links: span.links.into_iter().filter_map(link).collect(),
        })
    }
}

/// Gives an error span whose status has no message the one in its attributes.
fn find_message(span: &mut Span) {
    if span.is_error && span.message.is_empty() {
        let find = |key: &&str| span.all_tags().find(|tag| tag.key == *key);
        let message = MESSAGE_KEYS.iter().find_map(find).map(|tag| tag.value.text());
        span.message = message.unwrap_or_default().into_owned().into();
    }
}

fn text(bytes: &[u8]) -> Cow<'_, str> {
    // Strict validation is several times faster than lossy conversion, so try it first.
    str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes), Cow::Borrowed)
}
