//! The same traffic as OTLP: a stream's lines become spans, and are batched into records.
//!
//! As in a batch of the OpenTelemetry Collector, a record has the spans of many services, and those
//! of one service share a resource.

mod json;
mod protobuf;

use std::collections::BTreeMap;

use crate::settings::Encoding;

const SCOPE: &str = "lanternfare.tracing";
const SCHEMA_URL: &str = "https://opentelemetry.io/schemas/1.26.0";
/// Beside `service.name`.
const RESOURCE: [(&str, &str); 3] = [
    ("service.version", "2026.5.28"),
    ("telemetry.sdk.language", "java"),
    ("k8s.namespace.name", "sale"),
];

/// The spans of the record that is being filled.
pub struct Batch {
    encoding: Encoding,
    /// The encoded spans of each service.
    services: BTreeMap<String, Vec<u8>>,
    spans: u64,
}

struct Span<'a> {
    trace_id: u128,
    span_id: u64,
    /// Zero for a root.
    parent_span_id: u64,
    name: &'a str,
    kind: u8,
    start_ns: u64,
    end_ns: u64,
    attributes: Vec<(&'a str, Value<'a>)>,
    /// The message of the status `ERROR`.
    failure: Option<&'a str>,
}

#[derive(Clone, Copy)]
enum Value<'a> {
    Text(&'a str),
    Integer(u64),
    True,
}

impl Batch {
    pub fn new(encoding: Encoding) -> Self {
        assert!(encoding != Encoding::Lines, "lines are not batched");
        Self { encoding, services: BTreeMap::new(), spans: 0 }
    }

    pub fn spans(&self) -> u64 {
        self.spans
    }

    /// Adds a line as `line::write` makes it.
    pub fn push(&mut self, line: &[u8]) {
        let line = str::from_utf8(line).ok().and_then(|line| line.strip_suffix('\n'));
        let (service, span) = line.and_then(Span::of_line).expect("our own lines are well formed");
        let spans = match self.services.get_mut(service) {
            Some(spans) => spans,
            None => self.services.entry(service.into()).or_default(),
        };
        match self.encoding {
            Encoding::OtlpProto => protobuf::span(&span, spans),
            _ => json::span(&span, spans),
        }
        self.spans += 1;
    }

    /// Appends the record with its framing, and starts the next.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        let services = self.services.iter().filter(|(_, spans)| !spans.is_empty());
        let services = services.map(|(service, spans)| (&service[..], &spans[..]));
        match self.encoding {
            Encoding::OtlpProto => protobuf::record(services, out),
            _ => json::record(services, out),
        }
        self.services.values_mut().for_each(Vec::clear);
        self.spans = 0;
    }
}

fn resource(service: &str) -> impl Iterator<Item = (&str, Value<'_>)> {
    let attributes = [("service.name", service)].into_iter().chain(RESOURCE);
    attributes.map(|(key, text)| (key, Value::Text(text)))
}

impl<'a> Span<'a> {
    /// The service too. Libraries differ: `error=1` becomes a status, `error=true` an attribute.
    fn of_line(line: &'a str) -> Option<(&'a str, Self)> {
        let mut fields = line.splitn(9, '|');
        let [trace_id, start, span_id, parent, duration, service, name, host, tags] =
            std::array::from_fn(|_| fields.next().unwrap_or_default());
        let start_ns = 1000 * start.parse::<u64>().ok()?;
        let mut span = Self {
            trace_id: u128::from_str_radix(trace_id, 16).ok()?,
            span_id: u64::from_str_radix(span_id, 16).ok()?,
            parent_span_id: u64::from_str_radix(parent, 16).ok()?,
            name,
            kind: 0,
            start_ns,
            end_ns: start_ns + 1000 * duration.parse::<u64>().ok()?,
            attributes: Vec::with_capacity(12),
            failure: None,
        };
        span.attributes.push(("server.address", Value::Text(host)));
        let mut message = "";
        for tag in tags.split('&') {
            match tag.split_once('=')? {
                ("span.kind", "server") => span.kind = 2,
                ("span.kind", "client") => span.kind = 3,
                ("span.kind", _) => span.kind = 5,
                ("error.message", text) => message = text,
                ("error", "1") => span.failure = Some(message),
                ("error", "true") => span
                    .attributes
                    .extend([("error", Value::True), ("error.message", Value::Text(message))]),
                (key, text) => {
                    let number =
                        text.parse().ok().filter(|_| text == "0" || !text.starts_with('0'));
                    span.attributes.push((key, number.map_or(Value::Text(text), Value::Integer)));
                }
            }
        }
        Some((service, span))
    }
}
