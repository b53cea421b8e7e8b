//! A span line as OTLP.

use etg_span::{Rules, TraceId};
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, Span, Status, status::StatusCode};
use prost::Message;

use crate::parts::Parts;

/// The tag that becomes the message of an error's status.
const MESSAGE_KEY: &[u8] = b"error.message";

/// Converts a line to a protobuf span with its resource. Returns `None` for a malformed line.
pub fn parts(line: &[u8], rules: &Rules, trace_state: &str) -> Option<Parts<'static>> {
    let line = rules.span_of(line).ok()?;
    let attributes = [("service.name", line.service), ("host.name", line.host)];
    let attributes = attributes.map(|(key, value)| attribute((key.as_bytes(), value))).into();
    let resource = Some(Resource { attributes, ..Resource::default() });
    let resource = ResourceSpans { resource, ..ResourceSpans::default() }.encode_to_vec();

    let message = || line.keys_and_values().find(|tag| tag.0 == MESSAGE_KEY);
    let status = rules.is_error(line.tags).then(|| Status {
        message: text(message().unwrap_or_default().1),
        code: StatusCode::Error.into(),
    });
    let span = Span {
        trace_id: TraceId::parse(line.trace_id)?.to_otlp().into(),
        span_id: line.id().to_be_bytes().into(),
        parent_span_id: line.parent_id().map_or(Vec::new(), |id| id.to_be_bytes().into()),
        trace_state: trace_state.into(),
        name: text(line.name),
        start_time_unix_nano: line.start_nanos(),
        end_time_unix_nano: line.start_nanos().saturating_add(line.duration_nanos()),
        attributes: line.keys_and_values().map(attribute).collect(),
        status,
        ..Span::default()
    };
    let context = [Vec::new(), resource, Vec::new()].map(Into::into);
    Some(Parts { context, span: span.encode_to_vec().into() })
}

fn attribute((key, value): (&[u8], &[u8])) -> KeyValue {
    let value = AnyValue { value: Some(any_value::Value::StringValue(text(value))) };
    KeyValue { key: text(key), value: Some(value), ..KeyValue::default() }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into()
}
