//! Turns the failing traces of a capture into what the rule takes.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_hold::{SpanFacts, SpanId};
use etg_span::Format;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, TracesData};
use prost::Message;

use crate::record::Record;
use crate::traces::{Trace, hex};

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
    items: Vec<Vec<u8>>,
    pub links: Vec<Link>,
}

impl FailingTrace<'_> {
    /// The arrival and the facts of each span that has a valid ID, in order of arrival.
    pub fn facts(&self) -> (Vec<Duration>, Vec<SpanFacts<'_>>) {
        let facts = self.items.iter().map(|item| SpanFacts::of_item(Format::OtlpProto, item));
        let spans = self.trace.spans.iter().zip(facts);
        spans.filter_map(|(span, facts)| Some((span.arrival, facts?))).unzip()
    }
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
            items: trace.spans.iter().map(|arrived| item(arrived.span)).collect(),
            links: links.remove(id).unwrap_or_default(),
        })
        .collect()
}

/// The links of all consumers, by the trace that they point into.
fn consumer_links(traces: &BTreeMap<String, Trace>) -> BTreeMap<String, Vec<Link>> {
    let mut links = BTreeMap::<_, Vec<_>>::new();
    let spans = traces.values().flat_map(|trace| &trace.spans);
    for consumer in spans.filter(|it| !it.span.links.is_empty()) {
        for (trace_id, target) in etg_hold::consumer_links(Format::OtlpProto, &item(consumer.span))
        {
            links.entry(hex(&trace_id.to_otlp())).or_default().push(Link {
                arrival: consumer.arrival,
                target,
                is_from_same_trace: consumer.span.trace_id == trace_id.to_otlp(),
            });
        }
    }
    links
}

/// A span as the engine would give it to the rule, except for its resource and scope.
fn item(span: &Span) -> Vec<u8> {
    let scope = ScopeSpans { spans: vec![span.clone()], ..ScopeSpans::default() };
    let resource = ResourceSpans { scope_spans: vec![scope], ..ResourceSpans::default() };
    TracesData { resource_spans: vec![resource] }.encode_to_vec()
}
