//! Reads the links of a span, in either encoding.

use super::json::Reader;
use super::protobuf::{Fields, Value};
use crate::{Format, TraceId};

pub(super) const SPAN_LINK: u32 = 13;
const LINK_TRACE_ID: u32 = 1;
const LINK_SPAN_ID: u32 = 2;

/// Calls `visit` with the trace ID and the span ID of each link of `span`, which is a `Span`
/// message. Links that lack either ID are left out.
///
/// The index and those who read the links of an item both use this function, so they always agree.
pub fn for_each_link(format: Format, span: &[u8], visit: impl FnMut(TraceId, [u8; 8])) {
    match format {
        Format::OtlpProto => in_protobuf(span, visit),
        Format::OtlpJson => in_json(span, visit),
        Format::Lines => {}
    }
}

fn in_protobuf(span: &[u8], mut visit: impl FnMut(TraceId, [u8; 8])) {
    for field in Fields(span).intact() {
        let (SPAN_LINK, Value::Bytes(link)) = field else { continue };
        let (mut trace_id, mut span_id) = (None, None);
        for field in Fields(link).intact() {
            match field {
                (LINK_TRACE_ID, Value::Bytes(id)) => trace_id = id.try_into().ok(),
                (LINK_SPAN_ID, Value::Bytes(id)) => span_id = id.try_into().ok(),
                _ => {}
            }
        }
        if let Some((trace_id, span_id)) = trace_id.and_then(TraceId::of_otlp).zip(span_id) {
            visit(trace_id, span_id);
        }
    }
}

fn in_json(span: &[u8], mut visit: impl FnMut(TraceId, [u8; 8])) {
    Reader::new(span).members(|reader, key| match key {
        b"links" if reader.peek()? == b'[' => reader.array(|reader| {
            let (mut trace_id, mut span_id) = (None, None);
            reader.members(|reader, key| match key {
                b"traceId" | b"trace_id" => reader.value().map(|id| trace_id = id.hex()),
                b"spanId" | b"span_id" => reader.value().map(|id| span_id = id.hex()),
                _ => reader.skip(),
            })?;
            if let Some((trace_id, span_id)) = trace_id.and_then(TraceId::of_otlp).zip(span_id) {
                visit(trace_id, span_id);
            }
            Some(())
        }),
        _ => reader.skip(),
    });
}
