//! Writes and reads OTLP.

use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest as Request;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value::Value};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use prost::Message;

fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), ..Default::default() }
}

/// The span's ID picks one of the ways to be an error, or to look like one.
pub fn span(trace_id: u128, id: u64, start_ns: u64, error: bool) -> Span {
    let (code, attribute) = match (error, id % 5) {
        (true, 0) => (2, attribute("error", Value::BoolValue(false))),
        (true, 1) => (1, attribute("error", Value::BoolValue(true))),
        (true, 2) => (0, attribute("error", Value::StringValue("true".into()))),
        (true, 3) => (0, attribute("error", Value::StringValue("1".into()))),
        (true, _) if id.is_multiple_of(2) => (0, attribute("code", Value::DoubleValue(500.0))),
        (true, _) => (0, attribute("code", Value::IntValue(500))),
        (false, 0) => (1, attribute("error", Value::BoolValue(false))),
        (false, 1) => (0, attribute("db.error", Value::BoolValue(true))),
        (false, 2) => (0, attribute("error", Value::StringValue("10".into()))),
        (false, 3) => (0, attribute("code", Value::DoubleValue(499.5))),
        (false, _) => (0, attribute("code", Value::IntValue(499))),
    };
    Span {
        trace_id: trace_id.to_be_bytes().into(),
        span_id: id.to_be_bytes().into(),
        name: "pay".into(),
        start_time_unix_nano: start_ns,
        end_time_unix_nano: start_ns + 5_000,
        attributes: vec![attribute],
        status: Some(Status { code, message: String::new() }),
        ..Default::default()
    }
}

pub fn encode(spans: Vec<Span>, json: bool) -> Vec<u8> {
    // Only a span's own attributes make it an error.
    let attributes = vec![
        attribute("service.name", Value::StringValue("shop".into())),
        attribute("error", Value::BoolValue(true)),
    ];
    let request = Request {
        resource_spans: vec![ResourceSpans {
            resource: Some(Resource { attributes, ..Default::default() }),
            scope_spans: vec![ScopeSpans { spans, ..Default::default() }],
            ..Default::default()
        }],
    };
    if json {
        serde_json::to_vec(&request).expect("OTLP fits JSON")
    } else {
        request.encode_to_vec()
    }
}

/// The trace ID and span ID of each span, in hex.
pub fn decode(bytes: &[u8]) -> anyhow::Result<Vec<(String, Vec<u8>)>> {
    let hex = |id: &[u8]| id.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let scopes = Request::decode(bytes)?
        .resource_spans
        .into_iter()
        .flat_map(|resource| resource.scope_spans);
    Ok(scopes
        .flat_map(|scope| scope.spans)
        .map(|span| (hex(&span.trace_id), hex(&span.span_id).into_bytes()))
        .collect())
}
