//! The public converters.

use std::borrow::Cow;

use etg_core::{Plan, Version};
use etg_span::otlp::{Item, Level};
use etg_span::{Format, Rules};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;

use crate::parts::{Parts, StoredSpan};
use crate::request::{JsonRequest, put_protobuf};
use crate::{from_json, from_line, schema, to_json, to_line};

/// Converts the items of one store.
#[derive(Clone, Debug)]
pub struct Encoder {
    format: Format,
    rules: Rules,
    /// The `tracestate` of each span that it makes of a line.
    trace_state: String,
}

impl Encoder {
    /// An encoder for a store with this input format. A line gets the status `ERROR` if `rules`
    /// match it.
    pub fn new(format: Format, rules: Rules) -> Self {
        Self { format, rules, trace_state: String::new() }
    }

    /// The same encoder, if each span that it makes of a line is to have this `trace_state`.
    #[must_use]
    pub fn with_trace_state(self, trace_state: String) -> Self {
        Self { trace_state, ..self }
    }

    /// Goes on with the rules of the window of `plan`. Returns whether they differ from those so far.
    pub fn follow(&mut self, plan: &Plan) -> bool {
        let differs = !self.has_rules_of(plan);
        if differs {
            self.rules = plan.rules_as_planned();
        }
        differs
    }

    /// The rules by which it tells errors.
    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Whether its rules are those of the window of `plan`.
    pub fn has_rules_of(&self, plan: &Plan) -> bool {
        self.rules.added().iter().eq(plan.error_rules())
            && self.rules.is_literal() == (plan.version < Version::V11)
    }

    /// Encodes one protobuf request. Consecutive spans with the same resource or scope share it.
    pub fn protobuf<'a>(&self, items: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
        let mut out = Vec::new();
        self.write_protobuf(items.into_iter().map(StoredSpan::item), None, &mut out);
        out
    }

    /// Appends `spans` to the protobuf request in `out`. Each resource gets this further `attribute`, if there is one.
    pub fn write_protobuf<'a>(
        &self,
        spans: impl Iterator<Item = StoredSpan<'a>>,
        attribute: Option<(&str, &str)>,
        out: &mut Vec<u8>,
    ) {
        let addition = attribute.map(|(key, text)| {
            let value = Some(AnyValue { value: Some(any_value::Value::StringValue(text.into())) });
            let attributes = vec![KeyValue { key: key.into(), value, ..KeyValue::default() }];
            Resource { attributes, ..Resource::default() }.encode_to_vec()
        });
        if addition.is_none() && self.format != Format::OtlpJson {
            let mut all = Vec::with_capacity(spans.size_hint().0);
            all.extend(spans.filter_map(|span| self.as_protobuf(span)));
            return put_protobuf(Level::Request, &all, out);
        }
        // A context that is converted or added to is a copy, so each run of spans gets only one.
        let spans = Vec::from_iter(spans);
        let runs = spans.chunk_by(StoredSpan::shares_context_with).filter_map(|run| {
            let mut first = self.as_protobuf(run[0])?;
            if let Some(addition) = &addition {
                first = first.with_resource_fields(addition);
            }
            Some((first, &run[1..]))
        });
        let (runs, mut all) = (Vec::from_iter(runs), Vec::with_capacity(spans.len()));
        for (first, others) in &runs {
            let bare = others
                .iter()
                .filter_map(|it| self.as_protobuf(StoredSpan { context: Some([&[]; 3]), ..*it }));
            let context = first.context.each_ref().map(|it| Cow::from(&**it));
            let spans = std::iter::once(Cow::from(&*first.span)).chain(bare.map(|it| it.span));
            all.extend(spans.map(|span| Parts { context: context.clone(), span }));
        }
        put_protobuf(Level::Request, &all, out);
    }

    /// A request in OTLP JSON, on one line and without a newline. It is always UTF-8.
    pub fn json<'a>(&self, items: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
        let mut out = Vec::new();
        self.write_json(items.into_iter().map(StoredSpan::item), &mut out);
        out
    }

    /// Appends a whole [request in JSON](Self::json) to `out`.
    pub fn write_json<'a>(&self, spans: impl Iterator<Item = StoredSpan<'a>>, out: &mut Vec<u8>) {
        let mut request = JsonRequest::default();
        spans.flat_map(|span| self.as_json(span)).for_each(|parts| request.push(parts, out));
        request.finish(out);
    }

    /// A request, decoded. Bytes in strings that are not UTF-8 become U+FFFD.
    pub fn decoded<'a>(
        &self,
        items: impl IntoIterator<Item = &'a [u8]>,
    ) -> ExportTraceServiceRequest {
        let protobuf = self.protobuf(items);
        ExportTraceServiceRequest::decode(&protobuf[..]).unwrap_or_else(|_| {
            // A round trip through JSON drops or repairs whatever the strict decoder rejects.
            let json = to_json::message(&schema::REQUEST, &protobuf);
            let repaired = from_json::message(&schema::REQUEST, &json);
            ExportTraceServiceRequest::decode(&repaired[..]).unwrap_or_default()
        })
    }

    /// Decodes one item, in the same lenient way as [`Self::decoded`].
    pub fn decoded_span(&self, item: &[u8]) -> Option<(Resource, InstrumentationScope, Span)> {
        let mut of_resource = self.decoded([item]).resource_spans.pop()?;
        let mut of_scope = of_resource.scope_spans.pop()?;
        let (resource, scope) = (of_resource.resource, of_scope.scope);
        Some((resource.unwrap_or_default(), scope.unwrap_or_default(), of_scope.spans.pop()?))
    }

    /// Formats an item as a span line, without a newline. An OTLP span keeps its attributes but
    /// loses its events.
    pub fn line<'a>(&self, item: &'a [u8]) -> Cow<'a, [u8]> {
        self.escaped_line(item, false)
    }

    /// As [`Self::line`], but percent-decoding a field of an OTLP span's line gives exactly the span's text.
    pub fn reversible_line<'a>(&self, item: &'a [u8]) -> Cow<'a, [u8]> {
        self.escaped_line(item, true)
    }

    fn escaped_line<'a>(&self, item: &'a [u8], is_reversible: bool) -> Cow<'a, [u8]> {
        if self.format == Format::Lines {
            return item.into();
        }
        let Some(Item { context, span, facts }) = Item::parse(self.format, item, Some(&self.rules))
        else {
            return Cow::default();
        };
        let style = to_line::Style { is_error: facts.is_error, is_reversible };
        let parts = self.as_protobuf(StoredSpan { context: Some(context), bytes: span });
        let lenient = || {
            let (resource, _, span) = self.decoded_span(item)?;
            Some(to_line::of_decoded(&resource, &span, style))
        };
        let line = parts.and_then(|it| to_line::of_encoded(&it, style)).or_else(lenient);
        line.unwrap_or_default().into()
    }

    /// Whether this item is an error span, by its status or by the store's rules.
    pub fn is_error(&self, item: &[u8]) -> bool {
        match self.format {
            Format::Lines => {
                self.rules.span_of(item).is_ok_and(|span| self.rules.is_error(span.tags))
            }
            format => {
                Item::parse(format, item, Some(&self.rules)).is_some_and(|item| item.facts.is_error)
            }
        }
    }

    fn as_protobuf<'a>(&self, item: StoredSpan<'a>) -> Option<Parts<'a>> {
        match self.format {
            Format::Lines => from_line::parts(item.bytes, &self.rules, &self.trace_state),
            Format::OtlpProto => Parts::of(self.format, item),
            Format::OtlpJson => {
                Some(Parts::of(self.format, item)?.convert(from_json::members, from_json::message))
            }
        }
    }

    fn as_json<'a>(&self, item: StoredSpan<'a>) -> Option<Parts<'a>> {
        match self.format {
            Format::OtlpJson => Parts::of(self.format, item),
            _ => Some(self.as_protobuf(item)?.convert(to_json::members, to_json::message)),
        }
    }
}

/// Writes requests in OTLP JSON one span at a time, so that a trace need not fit in memory.
#[derive(Debug, Default)]
pub struct JsonWriter(JsonRequest);

impl JsonWriter {
    /// Appends a span to the request in `out`, which may be emptied between calls.
    pub fn push(&mut self, encoder: &Encoder, item: &[u8], out: &mut Vec<u8>) {
        if let Some(parts) = encoder.as_json(StoredSpan::item(item)) {
            self.0.push(parts, out);
        }
    }

    /// Ends the request. The next span starts another.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        self.0.finish(out);
    }
}
