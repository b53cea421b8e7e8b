//! The spans of a capture, grouped into traces.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use opentelemetry_proto::tonic::common::v1::KeyValue;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::trace::v1::Span;
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;

use crate::capture::Batch;

/// An ID in lower-case hexadecimal, as the shop's record and OTLP JSON have it.
pub fn hex(id: &[u8]) -> String {
    const_hex::encode(id)
}

/// A span that reached the streams.
pub struct ArrivedSpan<'a> {
    pub arrival: Duration,
    pub service: &'a str,
    pub span: &'a Span,
}

impl ArrivedSpan<'_> {
    /// Whether `etg` counts the span as an error by default.
    pub fn is_error(&self) -> bool {
        let is_tagged = match attribute(&self.span.attributes, "error") {
            Some(Value::BoolValue(value)) => *value,
            Some(Value::StringValue(value)) => value == "true" || value == "1",
            _ => false,
        };
        is_tagged || self.span.status.as_ref().is_some_and(|it| it.code() == StatusCode::Error)
    }
}

/// The spans of one trace in order of arrival. Of a span that arrived twice, it has the first copy.
#[derive(Default)]
pub struct Trace<'a> {
    pub spans: Vec<ArrivedSpan<'a>>,
}

impl Trace<'_> {
    /// The error span that arrived first. A trace that has one is a failing trace.
    pub fn first_error(&self) -> Option<&ArrivedSpan<'_>> {
        self.spans.iter().find(|span| span.is_error())
    }

    pub fn last_arrival(&self) -> Duration {
        self.spans.last().expect("a trace has a span").arrival
    }

    pub fn span_ids(&self) -> BTreeSet<String> {
        self.spans.iter().map(|arrived| hex(&arrived.span.span_id)).collect()
    }

    /// Stands in for the kind of failure where there is no record: the error span that ended first.
    pub fn describe_failure(&self) -> String {
        let errors = self.spans.iter().filter(|span| span.is_error());
        let first = errors.min_by_key(|arrived| arrived.span.end_time_unix_nano);
        first.map_or_else(String::new, |first| format!("{}: {}", first.service, first.span.name))
    }
}

/// All traces of `batches`, by their IDs in hexadecimal. The batches are in order of arrival.
pub fn group(batches: &[Batch]) -> BTreeMap<String, Trace<'_>> {
    let (mut traces, mut seen) = (BTreeMap::<_, Trace>::new(), BTreeSet::new());
    for Batch { arrival, request } in batches {
        for group in &request.resource_spans {
            let name =
                group.resource.as_ref().and_then(|it| attribute(&it.attributes, "service.name"));
            let service = if let Some(Value::StringValue(name)) = name { name } else { "unknown" };
            for span in group.scope_spans.iter().flat_map(|scope| &scope.spans) {
                if seen.insert((&span.trace_id, &span.span_id)) {
                    let arrived = ArrivedSpan { arrival: *arrival, service, span };
                    traces.entry(hex(&span.trace_id)).or_default().spans.push(arrived);
                }
            }
        }
    }
    traces
}

/// The IDs of the traces that have an error span.
pub fn failing_ids(traces: &BTreeMap<String, Trace>) -> BTreeSet<String> {
    let failing = traces.iter().filter(|(_, trace)| trace.first_error().is_some());
    failing.map(|(id, _)| id.clone()).collect()
}

fn attribute<'a>(attributes: &'a [KeyValue], key: &str) -> Option<&'a Value> {
    attributes.iter().find(|attribute| attribute.key == key)?.value.as_ref()?.value.as_ref()
}
