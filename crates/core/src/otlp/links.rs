//! Reads the links of a span, in either encoding.

use super::json::Reader;
use super::protobuf::{Fields, Value};
use crate::{Format, TraceId};

pub(super) const SPAN_LINK: u32 = 13;
const LINK_TRACE_ID: u32 = 1;
const LINK_SPAN_ID: u32 = 2;

/// The trace ID and the span ID of each link of `span`, which is a `Span` message. Links that lack
/// either ID are left out.
pub fn links(format: Format, span: &[u8]) -> Vec<(TraceId, [u8; 8])> {
    match format {
        Format::OtlpProto => in_protobuf(span),
        Format::OtlpJson => in_json(span),
        Format::Lines => Vec::new(),
    }
}

fn in_protobuf(span: &[u8]) -> Vec<(TraceId, [u8; 8])> {
    let links = Fields(span).intact().filter_map(|field| {
        let (SPAN_LINK, Value::Bytes(link)) = field else { return None };
        let (mut trace_id, mut span_id) = (None, None);
        for field in Fields(link).intact() {
            match field {
                (LINK_TRACE_ID, Value::Bytes(id)) => trace_id = id.try_into().ok(),
                (LINK_SPAN_ID, Value::Bytes(id)) => span_id = id.try_into().ok(),
                _ => {}
            }
        }
        Some((TraceId::of_otlp(trace_id?)?, span_id?))
    });
    links.collect()
}

fn in_json(span: &[u8]) -> Vec<(TraceId, [u8; 8])> {
    let mut links = Vec::new();
    Reader::new(span).members(|reader, key| match key {
        b"links" if reader.peek()? == b'[' => reader.array(|reader| {
            let (mut trace_id, mut span_id) = (None, None);
            reader.members(|reader, key| match key {
                b"traceId" | b"trace_id" => reader.value().map(|id| trace_id = id.hex()),
                b"spanId" | b"span_id" => reader.value().map(|id| span_id = id.hex()),
                _ => reader.skip(),
            })?;
            links.extend(trace_id.and_then(TraceId::of_otlp).zip(span_id));
            Some(())
        }),
        _ => reader.skip(),
    });
    links
}
