//! All spans of some OTLP requests in memory, for the naive answers about span metrics and sampling.

use std::collections::{BTreeMap, BTreeSet};

use opentelemetry_proto::tonic::common::v1::any_value::Value::StringValue;
use opentelemetry_proto::tonic::trace::v1::TracesData;
use prost::Message;
use serde_json::Value;

const BOUNDS_MILLIS: [u64; 16] =
    [2, 4, 6, 8, 10, 50, 100, 200, 400, 800, 1000, 1400, 2000, 5000, 10_000, 15_000];
const KINDS: [&str; 6] = ["UNSPECIFIED", "INTERNAL", "SERVER", "CLIENT", "PRODUCER", "CONSUMER"];
const STATUSES: [&str; 3] = ["UNSET", "OK", "ERROR"];

/// The value of each sample, by its name and labels as Prometheus's text format writes them.
pub type Samples = BTreeMap<String, f64>;

/// The samples of a `page` in Prometheus's text format. It panics if one is malformed, or is there twice.
pub fn parse_samples(page: &str) -> Samples {
    let mut samples = Samples::new();
    for line in page.lines().filter(|line| !line.starts_with('#')) {
        let (name, value) = line.rsplit_once(' ').expect("a sample has a value");
        assert!(samples.insert(name.into(), value.parse().expect("a number")).is_none(), "{line}");
    }
    samples
}

/// The fields of a span that the answers depend on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the fields are those of OTLP")]
pub struct PlainSpan {
    pub trace_id: u128,
    pub start_nanos: u64,
    pub end_nanos: u64,
    pub span_id: u128,
    pub service: Option<String>,
    pub name: String,
    pub kind: usize,
    pub status: usize,
}

/// Some requests, of which copies count once.
#[derive(Debug, Default)]
pub struct Traffic {
    requests: BTreeSet<Vec<PlainSpan>>,
}

impl Traffic {
    /// The traffic of `requests`, each in protobuf or in OTLP's own JSON. One that cannot be decoded has no spans.
    pub fn of<'a>(requests: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let with_spans = |request: &[u8]| {
            let mut spans =
                if request.starts_with(b"{") { of_json(request) } else { of_protobuf(request) };
            spans.sort();
            spans
        };
        Self { requests: requests.into_iter().map(with_spans).collect() }
    }

    fn valid_spans(&self) -> impl Iterator<Item = &PlainSpan> {
        self.requests.iter().flatten().filter(|span| span.trace_id != 0)
    }

    /// The distinct spans of each trace.
    pub fn traces(&self) -> BTreeMap<u128, BTreeSet<&PlainSpan>> {
        let mut traces = BTreeMap::<_, BTreeSet<_>>::new();
        for span in self.valid_spans() {
            traces.entry(span.trace_id).or_default().insert(span);
        }
        traces
    }

    /// Whether a `latency` policy with this threshold keeps the trace of `spans`.
    pub fn is_slower_than(spans: &BTreeSet<&PlainSpan>, millis: u64) -> bool {
        let start = spans.iter().map(|it| it.start_nanos).filter(|&it| it > 0).min();
        let end = spans.iter().map(|it| it.end_nanos).max();
        start.zip(end).is_some_and(|(start, end)| end.saturating_sub(start) / 1_000_000 > millis)
    }

    /// Whether a `probabilistic` policy with this `percent` and the default salt keeps the trace `id`.
    pub fn is_drawn(id: u128, percent: f64) -> bool {
        let bytes = b"default-hash-seed".iter().copied().chain(id.to_be_bytes());
        let fnv = bytes.fold(0xcbf2_9ce4_8422_2325, |hash: u64, byte| {
            (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
        });
        fnv as f64 <= u64::MAX as f64 * percent / 100.0
    }

    /// What `etg metrics` must print with the default settings, if no series overflows.
    pub fn span_metrics(&self) -> Samples {
        let mut series = BTreeMap::<_, Vec<u64>>::new();
        for span in self.valid_spans() {
            let quoted =
                |text: &str| text.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
            let labels = format!(
                r#"service_name="{}",span_name="{}",span_kind="SPAN_KIND_{}",status_code="STATUS_CODE_{}""#,
                quoted(span.service.as_deref().unwrap_or("unknown_service")),
                quoted(&span.name),
                KINDS[span.kind],
                STATUSES[span.status]
            );
            series.entry(labels).or_default().push(span.end_nanos.saturating_sub(span.start_nanos));
        }
        let mut samples = Samples::new();
        for (labels, nanos) in series {
            let mut add = |name: &str, more: &str, value: f64| {
                samples.insert(format!("traces_span_metrics_{name}{{{labels}{more}}}"), value)
            };
            add("calls_total", "", nanos.len() as f64);
            add("duration_milliseconds_count", "", nanos.len() as f64);
            add(
                "duration_milliseconds_sum",
                "",
                nanos.iter().map(|&it| u128::from(it)).sum::<u128>() as f64 / 1e6,
            );
            add("duration_milliseconds_bucket", r#",le="+Inf""#, nanos.len() as f64);
            for bound in BOUNDS_MILLIS {
                let within = nanos.iter().filter(|&&it| it <= bound * 1_000_000).count();
                add("duration_milliseconds_bucket", &format!(r#",le="{bound}""#), within as f64);
            }
        }
        samples
    }
}

fn of_protobuf(request: &[u8]) -> Vec<PlainSpan> {
    let number = |id: &[u8]| id.iter().fold(0, |number, &byte| number << 8 | u128::from(byte));
    let mut spans = Vec::new();
    for group in TracesData::decode(request).unwrap_or_default().resource_spans {
        let named = group
            .resource
            .unwrap_or_default()
            .attributes
            .into_iter()
            .find(|it| it.key == "service.name");
        let service = named.and_then(|it| {
            if let StringValue(name) = it.value?.value? { Some(name) } else { None }
        });
        spans.extend(group.scope_spans.into_iter().flat_map(|it| it.spans).map(|span| PlainSpan {
            trace_id: number(&span.trace_id),
            start_nanos: span.start_time_unix_nano,
            end_nanos: span.end_time_unix_nano,
            span_id: number(&span.span_id),
            service: service.clone(),
            name: span.name,
            kind: span.kind as usize,
            status: span.status.unwrap_or_default().code as usize,
        }));
    }
    spans
}

fn of_json(request: &[u8]) -> Vec<PlainSpan> {
    fn list(value: &Value) -> impl Iterator<Item = &Value> {
        value.as_array().into_iter().flatten()
    }
    let id = |value: &Value| {
        value.as_str().and_then(|hex| u128::from_str_radix(hex, 16).ok()).unwrap_or(0)
    };
    let number =
        |value: &Value| value.as_u64().or_else(|| value.as_str()?.parse().ok()).unwrap_or(0);
    let (request, mut spans) =
        (serde_json::from_slice::<Value>(request).unwrap_or_default(), Vec::new());
    for group in list(&request["resourceSpans"]) {
        let service = list(&group["resource"]["attributes"]).find(|it| it["key"] == "service.name");
        spans.extend(list(&group["scopeSpans"]).flat_map(|it| list(&it["spans"])).map(|span| {
            PlainSpan {
                trace_id: id(&span["traceId"]),
                start_nanos: number(&span["startTimeUnixNano"]),
                end_nanos: number(&span["endTimeUnixNano"]),
                span_id: id(&span["spanId"]),
                service: service.and_then(|it| it["value"]["stringValue"].as_str()).map(Into::into),
                name: span["name"].as_str().unwrap_or_default().into(),
                kind: number(&span["kind"]) as usize,
                status: number(&span["status"]["code"]) as usize,
            }
        }));
    }
    spans
}
