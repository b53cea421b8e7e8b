//! Turns the failing traces of a capture into what the rule takes.

use std::collections::BTreeMap;
use std::time::Duration;

use opentelemetry_proto::tonic::common::v1::{KeyValue, any_value};
use opentelemetry_proto::tonic::trace::v1::span;

use crate::hold_rule::{SpanFacts, SpanId, SpanKind, Value};
use crate::record::Record;
use crate::traces::{ArrivedSpan, Trace, hex};

/// A consumer's link to a span of a failing trace.
#[derive(Clone, Copy)]
pub struct Link {
    pub arrival: Duration,
    pub target: SpanId,
    pub is_from_same_trace: bool,
}

/// A failing trace, with all that ever arrives for it.
pub struct FailingTrace<'a> {
    pub kind: String,
    pub trace: &'a Trace<'a>,
    /// One for each of the trace's spans, in the same order.
    pub facts: Vec<SpanFacts<'a>>,
    pub links: Vec<Link>,
}

pub fn failing_traces<'a>(
    traces: &'a BTreeMap<String, Trace<'a>>,
    record: Option<&Record>,
) -> Vec<FailingTrace<'a>> {
    let mut links = consumer_links(traces);
    let failing = traces.iter().filter(|(_, trace)| trace.first_error().is_some());
    failing
        .map(|(id, trace)| FailingTrace {
            kind: record.and_then(|it| it.kind_of(id)).unwrap_or_else(|| trace.describe_failure()),
            trace,
            facts: trace.spans.iter().map(facts).collect(),
            links: links.remove(id).unwrap_or_default(),
        })
        .collect()
}

/// The links of all consumers, by the trace that they point into.
fn consumer_links(traces: &BTreeMap<String, Trace>) -> BTreeMap<String, Vec<Link>> {
    let mut links = BTreeMap::<_, Vec<_>>::new();
    let spans = traces.values().flat_map(|trace| &trace.spans);
    for consumer in spans.filter(|it| !it.span.links.is_empty() && facts(it).is_consumer()) {
        for link in &consumer.span.links {
            links.entry(hex(&link.trace_id)).or_default().push(Link {
                arrival: consumer.arrival,
                target: span_id(&link.span_id),
                is_from_same_trace: link.trace_id == consumer.span.trace_id,
            });
        }
    }
    links
}

fn facts<'a>(arrived: &ArrivedSpan<'a>) -> SpanFacts<'a> {
    let span = arrived.span;
    SpanFacts {
        id: span_id(&span.span_id),
        parent: Some(span_id(&span.parent_span_id)).filter(|id| id.0 != [0; 8]),
        kind: match span.kind() {
            span::SpanKind::Unspecified | span::SpanKind::Internal => SpanKind::Internal,
            span::SpanKind::Server => SpanKind::Server,
            span::SpanKind::Client => SpanKind::Client,
            span::SpanKind::Producer => SpanKind::Producer,
            span::SpanKind::Consumer => SpanKind::Consumer,
        },
        flags: span.flags,
        is_error: arrived.is_error(),
        duration: Duration::from_nanos(
            span.end_time_unix_nano.saturating_sub(span.start_time_unix_nano),
        ),
        conventions: span.attributes.iter().filter_map(attribute).collect(),
    }
}

/// An ID that is absent or has the wrong length becomes OpenTelemetry's invalid ID, which is zeros.
fn span_id(bytes: &[u8]) -> SpanId {
    SpanId(bytes.try_into().unwrap_or_default())
}

fn attribute(attribute: &KeyValue) -> Option<(&str, Value<'_>)> {
    let value = match attribute.value.as_ref()?.value.as_ref()? {
        any_value::Value::StringValue(text) => Value::Text(text),
        any_value::Value::IntValue(integer) => Value::Integer(*integer),
        _ => return None,
    };
    Some((&attribute.key, value))
}
