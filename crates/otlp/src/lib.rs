//! Turns stored spans of any [`Format`] into OTLP.
//!
//! An [`Encoder`] takes a trace's items and gives one `ExportTraceServiceRequest`: as protobuf, as
//! JSON, or decoded. A [`JsonWriter`] writes one request for a trace that comes in pieces.
//!
//! ```
//! use etg_core::{Format, Rules};
//!
//! let encoder = etg_otlp::Encoder::new(Format::Lines, Rules::new(&[]));
//! let request = encoder.decoded([&b"a1|1000|2|0|5|db|get|10.0.0.1|error=1"[..]]);
//! assert_eq!(request.resource_spans[0].scope_spans[0].spans[0].name, "get");
//! ```
//!
//! In the input's own encoding every field is kept byte for byte, unknown ones too. In the other,
//! all that OTLP defines is kept. Nothing here fails: a collector does not look at most of a span,
//! so it may be broken, and then as much of it is converted as can be read.

mod bulk;
mod from_json;
mod from_line;
mod request;
mod schema;
mod to_json;
mod to_line;

use std::borrow::Cow;

use etg_core::otlp::{Item, Level};
use etg_core::{Format, Rules};
pub use opentelemetry_proto::tonic as proto;
use prost::Message;
pub use proto::collector::trace::v1::ExportTraceServiceRequest;
use proto::common::v1::InstrumentationScope;
use proto::resource::v1::Resource;
use proto::trace::v1::Span;

pub use self::bulk::bulk_bytes;
pub use self::request::JsonWriter;
use self::request::ProtobufWriter;

/// Converts the items of one store.
#[derive(Clone, Debug)]
pub struct Encoder {
    format: Format,
    rules: Rules,
}

/// An item in one of the two encodings, taken apart as an [`Item`] is.
#[derive(Debug, Default)]
struct Parts<'a> {
    context: [Cow<'a, [u8]>; 3],
    span: Cow<'a, [u8]>,
}

impl Encoder {
    /// For a store with this input format and these rules, by which a line gets the status `ERROR`.
    pub fn new(format: Format, rules: Rules) -> Self {
        Self { format, rules }
    }

    /// A request in protobuf. Neighbours with the same resource or scope share it.
    pub fn protobuf<'a>(&self, items: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
        let mut request = ProtobufWriter::default();
        items
            .into_iter()
            .flat_map(|item| self.as_protobuf(item))
            .for_each(|item| request.push(item));
        request.finish()
    }

    /// A request in OTLP JSON, on one line and without a newline. It is always UTF-8.
    pub fn json<'a>(&self, items: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
        let (mut writer, mut out) = (JsonWriter::default(), Vec::new());
        items.into_iter().for_each(|item| writer.push(self, item, &mut out));
        writer.finish(&mut out);
        out
    }

    /// A request, decoded. Bytes in strings that are not UTF-8 become U+FFFD.
    pub fn decoded<'a>(
        &self,
        items: impl IntoIterator<Item = &'a [u8]>,
    ) -> ExportTraceServiceRequest {
        let protobuf = self.protobuf(items);
        ExportTraceServiceRequest::decode(&protobuf[..]).unwrap_or_else(|_| {
            // The way through JSON leaves out or mends whatever a strict decoder refuses.
            let json = to_json::message(&schema::REQUEST, &protobuf);
            let mended = from_json::message(&schema::REQUEST, &json);
            ExportTraceServiceRequest::decode(&mended[..]).unwrap_or_default()
        })
    }

    /// One item, decoded likewise.
    pub fn decoded_span(&self, item: &[u8]) -> Option<(Resource, InstrumentationScope, Span)> {
        let mut of_resource = self.decoded([item]).resource_spans.pop()?;
        let mut of_scope = of_resource.scope_spans.pop()?;
        let (resource, scope) = (of_resource.resource, of_scope.scope);
        Some((resource.unwrap_or_default(), scope.unwrap_or_default(), of_scope.spans.pop()?))
    }

    /// A span line, without a newline. Of an OTLP span it has the attributes but not the events.
    pub fn line<'a>(&self, item: &'a [u8]) -> Cow<'a, [u8]> {
        if self.format == Format::Lines {
            return item.into();
        }
        let Some((resource, _, span)) = self.decoded_span(item) else { return Cow::default() };
        to_line::line(&resource, &span, self.is_error(item)).into_bytes().into()
    }

    /// Whether this item is an error span, by its status or by the store's rules.
    pub fn is_error(&self, item: &[u8]) -> bool {
        match self.format {
            Format::Lines => {
                etg_core::line::Span::parse(item).is_ok_and(|span| self.rules.is_error(span.tags))
            }
            format => {
                Item::parse(format, item, Some(&self.rules)).is_some_and(|item| item.facts.is_error)
            }
        }
    }

    fn as_protobuf<'a>(&self, item: &'a [u8]) -> Option<Parts<'a>> {
        match self.format {
            Format::Lines => from_line::parts(item, &self.rules),
            Format::OtlpProto => Parts::of(self.format, item),
            Format::OtlpJson => {
                Some(Parts::of(self.format, item)?.convert(from_json::members, from_json::message))
            }
        }
    }

    fn as_json<'a>(&self, item: &'a [u8]) -> Option<Parts<'a>> {
        match self.format {
            Format::OtlpJson => Parts::of(self.format, item),
            _ => Some(self.as_protobuf(item)?.convert(to_json::members, to_json::message)),
        }
    }
}

type Conversion = fn(&schema::Message, &[u8]) -> Vec<u8>;

impl<'a> Parts<'a> {
    fn of(format: Format, item: &'a [u8]) -> Option<Self> {
        let Item { context, span, .. } = Item::parse(format, item, None)?;
        Some(Self { context: context.map(Cow::from), span: span.into() })
    }

    fn convert(&self, context: Conversion, span: Conversion) -> Self {
        let of_level = |level| context(schema::of_level(level), &self.context[level as usize]);
        let span = span(&schema::SPAN, &self.span).into();
        Self { context: Level::ALL.map(of_level).map(Cow::from), span }
    }
}
