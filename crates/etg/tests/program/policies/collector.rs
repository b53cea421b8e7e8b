//! The stock Collector and `etg`, on the same files and the same capture: what `etg policies` predicts, what reaches a backend,
//! and the span metrics.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use etg_harness::{free_port, start_otelcol_with};
use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::common::v1::{AnyValue, KeyValue, any_value};
use etg_otlp::proto::metrics::v1::{MetricsData, metric, number_data_point};
use etg_otlp::proto::trace::v1::Span;
use etg_reference::{Samples, parse_samples};
use etg_span::Format::OtlpProto;
use etg_span::otlp::{Level, SpanFields};
use prost::Message;
use serde_json::{Value, json};

use crate::capture::Capture;
use crate::export::receiver::{Answer, Receiver};
use crate::harness::World;

const FILES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/program/policies/files");

/// The threshold of each trace that is kept, by its ID.
type Kept = BTreeMap<String, String>;

/// The spans at a backend, by their trace and in the order of their IDs.
type Delivered = BTreeMap<String, Vec<Span>>;

pub(super) fn policy(kind: &str, settings: Value) -> Value {
    json!({"name": kind, "type": kind, kind: settings})
}

fn ottl(condition: &str) -> Value {
    policy("ottl_condition", json!({"error_mode": "ignore", "span": [condition]}))
}

/// Each type of policy by itself.
fn single_policies() -> Vec<Value> {
    let errors = policy("status_code", json!({"status_codes": ["ERROR"]}));
    vec![
        json!({"name": "all", "type": "always_sample"}),
        json!({"name": "flags", "type": "trace_flags"}),
        errors.clone(),
        policy("not", json!({"not_sub_policy": errors})),
        policy("latency", json!({"threshold_ms": 25})),
        policy("probabilistic", json!({"sampling_percentage": 10})),
        policy("probabilistic", json!({"sampling_percentage": 50, "hash_salt": "pepper"})),
        policy("string_attribute", json!({"key": "service.name", "values": ["payments", "order"]})),
        policy(
            "string_attribute",
            json!({"key": "service.name", "values": ["^pay", "filme"], "enabled_regex_matching": true}),
        ),
        policy(
            "string_attribute",
            json!({"key": "service.name", "values": ["orders"], "invert_match": true}),
        ),
        policy("numeric_attribute", json!({"key": "app.items", "min_value": 3, "max_value": 5})),
        policy(
            "numeric_attribute",
            json!({"key": "app.items", "min_value": 5, "max_value": 0, "invert_match": true}),
        ),
        policy(
            "boolean_attribute",
            json!({"key": "app.force_sample", "value": true, "invert_match": true}),
        ),
        policy("span_count", json!({"min_spans": 3, "max_spans": 12})),
        policy("trace_state", json!({"key": "tenant", "values": ["t1"]})),
        policy("rate_limiting", json!({"spans_per_second": 100_000_000})),
        policy("bytes_limiting", json!({"bytes_per_second": 1_000_000_000})),
        ottl(r#"span.attributes["app.ratio"] >= 1.5 and not (4 < span.attributes["app.items"])"#),
        ottl(r#"end_time - start_time > Duration("150ms") and attributes["app.items"] == nil"#),
        ottl(
            r#"HasPrefix(name, "SELECT") and IsMatch(instrumentation_scope.name, "jdbc") == true"#,
        ),
    ]
}

/// Where `etg` reads a policy by what it means: each with one that makes the Collector do the same.
fn differences() -> [(Value, Value); 3] {
    let text = |key, values| policy("string_attribute", json!({"key": key, "values": values}));
    let at_least = |key, min| policy("numeric_attribute", json!({"key": key, "min_value": min}));
    [
        (
            at_least("http.status_code", 500),
            ottl(
                r#"attributes["http.status_code"] >= 500 or attributes["http.response.status_code"] >= 500"#,
            ),
        ),
        (at_least("app.ratio", 2), ottl(r#"attributes["app.ratio"] >= 2"#)),
        (text("app.items", ["3"]), ottl(r#"attributes["app.items"] == 3"#)),
    ]
}

/// An eighth of the capture's traces as one request. Some get the kinds of value that the capture lacks.
fn traffic() -> Vec<u8> {
    let records = Capture::read().records;
    let mut request = ExportTraceServiceRequest::default();
    OtlpProto.items(&records).for_each(|record| request.merge(record).unwrap());
    for scope in request.resource_spans.iter_mut().flat_map(|it| &mut it.scope_spans) {
        scope.spans.retain(|span| span.trace_id[15] % 8 == 0);
        scope.spans.iter_mut().filter(|span| span.span_id[7] % 16 == 0).for_each(enrich);
    }
    request.encode_to_vec()
}

fn enrich(span: &mut Span) {
    use any_value::Value::{BoolValue, DoubleValue, IntValue};
    let number = span.span_id[6] % 8;
    let values = [
        ("app.items", IntValue(number.into())),
        ("app.ratio", DoubleValue(f64::from(number) / 2.0)),
        ("app.force_sample", BoolValue(number < 6)),
    ];
    span.attributes.extend(values.map(|(key, value)| KeyValue {
        key: key.into(),
        value: Some(AnyValue { value: Some(value) }),
        ..KeyValue::default()
    }));
    span.trace_state = format!("vendor=x,tenant=t{number}");
}

/// Runs each processor in a pipeline of its own. `files` gives the file of each by its name.
///
/// No trace is decided before the Collector is stopped, so the result does not depend on the speed of the machine.
pub(super) fn run_collector(world: &World, files: &BTreeMap<String, String>, request: &[u8]) {
    let port = free_port().unwrap();
    let http = json!({"endpoint": format!("127.0.0.1:{port}"), "max_request_body_size": 1 << 30});
    let mut config = json!({"receivers": {"otlp": {"protocols": {"http": http}}}, "service": {"telemetry": {"metrics": {"level": "none"}}}});
    for name in files.keys() {
        let (processor, exporter) = (format!("tail_sampling/{name}"), format!("file/{name}"));
        config["processors"][&processor] = json!({"decision_wait": "20m"});
        config["exporters"][&exporter] =
            json!({"path": world.path(format!("{name}.out")), "format": "proto"});
        config["service"]["pipelines"][format!("traces/{name}")] =
            json!({"receivers": ["otlp"], "processors": [processor], "exporters": [exporter]});
    }
    config["connectors"]["spanmetrics"] = json!({"metrics_flush_interval": "500ms", "resource_metrics_key_attributes": ["service.name"]});
    config["exporters"]["file/metrics"] =
        json!({"path": world.path("metrics.out"), "format": "proto"});
    config["service"]["pipelines"]["traces"] =
        json!({"receivers": ["otlp"], "exporters": ["spanmetrics"]});
    config["service"]["pipelines"]["metrics"] =
        json!({"receivers": ["spanmetrics"], "exporters": ["file/metrics"]});
    let collector = start_otelcol_with(&config.to_string(), &world.path("otelcol"), |command| {
        command.arg("--feature-gates=processor.tailsamplingprocessor.usetracestate");
        command.args(files.values().flat_map(|file| ["--config", file]));
    });
    let collector = collector.unwrap();
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    agent
        .post(format!("http://127.0.0.1:{port}/v1/traces"))
        .content_type("application/x-protobuf")
        .send(request)
        .unwrap();
    crate::harness::wait_for("span metrics", || counted_by_collector(world));
    collector.finish().unwrap();
}

fn sent_by_collector(world: &World, name: &str) -> Vec<ExportTraceServiceRequest> {
    let records = fs::read(world.path(format!("{name}.out"))).unwrap();
    OtlpProto.items(&records).map(|it| Message::decode(it).unwrap()).collect()
}

/// The connector's calls and buckets as Prometheus has them, once it has written any. They are of the one request.
fn counted_by_collector(world: &World) -> Option<Samples> {
    let (records, mut samples) = (fs::read(world.path("metrics.out")).ok()?, Samples::new());
    let resources = MetricsData::decode(OtlpProto.items(&records).last()?).ok()?.resource_metrics;
    let labels = |attributes: &[KeyValue]| {
        let label = |key: &str| match &attributes.iter().find(|it| it.key == key).unwrap().value {
            Some(AnyValue { value: Some(any_value::Value::StringValue(text)) }) => {
                format!("{}={text:?}", key.replace('.', "_"))
            }
            other => panic!("{other:?}"),
        };
        ["service.name", "span.name", "span.kind", "status.code"].map(label).join(",")
    };
    for metric in resources.into_iter().flat_map(|it| it.scope_metrics).flat_map(|it| it.metrics) {
        match metric.data? {
            metric::Data::Sum(sum) => {
                for point in sum.data_points {
                    let number_data_point::Value::AsInt(calls) = point.value? else {
                        panic!("{point:?}")
                    };
                    // The connector's first flush gives each new counter as 0.
                    if calls == 0 {
                        return None;
                    }
                    samples.insert(
                        format!("traces_span_metrics_calls_total{{{}}}", labels(&point.attributes)),
                        calls as f64,
                    );
                }
            }
            metric::Data::Histogram(histogram) => {
                for point in histogram.data_points {
                    let (labels, mut below) = (labels(&point.attributes), 0);
                    let bounds =
                        point.explicit_bounds.iter().map(f64::to_string).chain(["+Inf".into()]);
                    for (bound, count) in bounds.zip(point.bucket_counts) {
                        below += count;
                        let name = "traces_span_metrics_duration_milliseconds_bucket";
                        samples.insert(format!("{name}{{{labels},le={bound:?}}}"), below as f64);
                    }
                }
            }
            other => panic!("{other:?}"),
        }
    }
    Some(samples).filter(|it| !it.is_empty())
}

pub(super) fn record(request: &[u8]) -> Vec<u8> {
    [&(request.len() as u32).to_be_bytes(), request].concat()
}

fn delivered(requests: impl IntoIterator<Item = ExportTraceServiceRequest>) -> Delivered {
    let resources = requests.into_iter().flat_map(|it| it.resource_spans);
    let mut traces = Delivered::new();
    for span in resources.flat_map(|it| it.scope_spans).flat_map(|it| it.spans) {
        traces.entry(const_hex::encode(&span.trace_id)).or_default().push(span);
    }
    traces.values_mut().for_each(|spans| spans.sort_by_cached_key(Message::encode_to_vec));
    traces
}

fn error_traces(request: &[u8]) -> Delivered {
    let mut traces = delivered([Message::decode(request).unwrap()]);
    traces.retain(|_, spans| {
        spans.iter().any(|it| it.status.as_ref().is_some_and(|it| it.code == 2))
    });
    traces
}

/// What the Collector has sent for a `file`, with the two differences that are meant: `etg` writes no threshold of 0,
/// and keeps all `errors` for certain. Each file that drops some also has a policy that keeps the rest.
fn as_etg_sends(mut traces: Delivered, errors: &Delivered, file: &str) -> Delivered {
    for state in traces.values_mut().flatten().map(|it| &mut it.trace_state) {
        *state = Vec::from_iter(state.split(',').filter(|&it| it != "ot=th:0")).join(",");
    }
    if !file.contains("type: drop") {
        traces.extend(errors.clone());
    }
    traces
}

/// What a backend gets of `request` under the policies in `file`, and the calls and buckets of its span metrics.
fn run_etg(file: &str, request: &[u8]) -> (Delivered, Samples) {
    let (world, backend) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    world.append(0, record(request));
    let flags = "--input otlp-proto --collectors 1 --assemblers 1 --reach-time 1s --span-metrics";
    world
        .up(&format!("{flags} --policies {file} --forward-to http://127.0.0.1:{}", backend.port))
        .succeeds();
    let mut samples = parse_samples(
        str::from_utf8(&world.etg("metrics --store store").succeeds().stdout()).unwrap(),
    );
    samples.retain(|name, _| name.contains("_total{") || name.contains("_bucket{"));
    (delivered(backend.calls().into_iter().map(|it| it.request)), samples)
}

pub(super) fn kept_by_collector(world: &World, name: &str) -> Kept {
    let mut kept = Kept::new();
    let records = fs::read(world.path(format!("{name}.out"))).unwrap();
    // The requests are not decoded, as their text need not be UTF-8.
    for request in OtlpProto.items(&records) {
        let span = Level::ALL.iter().fold(request, |it, level| level.children(it).next().unwrap());
        let span = SpanFields::read(span, drop).unwrap();
        let state = str::from_utf8(span.trace_state).unwrap();
        let threshold = state.split([',', ';', '=']).find_map(|it| it.strip_prefix("th:"));
        kept.insert(const_hex::encode(span.trace_id), threshold.unwrap_or("none").into());
    }
    kept
}

pub(super) fn kept_by_etg(world: &World, file: &str) -> Kept {
    let lines = world.etg(&format!("policies {file} traffic --kept")).succeeds().stdout();
    let traces =
        serde_json::Deserializer::from_slice(&lines).into_iter::<Value>().map(Result::unwrap);
    traces
        .map(|it| {
            (it["trace_id"].as_str().unwrap().into(), it["threshold"].as_str().unwrap().into())
        })
        .collect()
}

/// Returns the path of each file by the name of its processor.
fn write_policy_files(world: &World) -> BTreeMap<String, String> {
    let mut files = BTreeMap::new();
    let mut add = |name: String, text: String| {
        let file = world.path(format!("{name}.yaml")).display().to_string();
        fs::write(&file, text).unwrap();
        files.insert(name, file);
    };
    for entry in fs::read_dir(FILES).unwrap().map(|it| it.unwrap().path()) {
        add(entry.file_stem().unwrap().display().to_string(), fs::read_to_string(entry).unwrap());
    }
    // With `sample_on_first_match`, the Collector's threshold overlooks a later policy that would keep the trace for certain.
    let first = fs::read_to_string(format!("{FILES}/first.yaml")).unwrap();
    add(
        "every".into(),
        first
            .replace("sampling/first", "sampling/every")
            .replace("first_match: true", "first_match: false"),
    );
    let (meant, spelt_out): (Vec<_>, Vec<_>) = differences().into_iter().unzip();
    let bounded = vec![policy("latency", json!({"threshold_ms": 5, "upper_threshold_ms": 50}))];
    for (kind, policies) in [
        ("single", single_policies()),
        ("meant", meant),
        ("spelt", spelt_out),
        ("bounded", bounded),
    ] {
        for (number, policy) in policies.into_iter().enumerate() {
            let processor = format!("tail_sampling/{kind}{number}");
            add(
                format!("{kind}{number}"),
                json!({"processors": {processor: {"policies": [policy]}}}).to_string(),
            );
        }
    }
    files
}

#[test]
fn both_keep_the_same_traces_with_the_same_thresholds() {
    let (world, request) = (World::new(0), traffic());
    fs::write(world.path("traffic"), record(&request)).unwrap();
    let files = write_policy_files(&world);
    run_collector(&world, &files, &request);

    let (errors, counts) = (error_traces(&request), counted_by_collector(&world).unwrap());
    let cases = Vec::from_iter(files.iter().filter(|it| it.0 != "bounded0").map(|(name, file)| {
        let theirs = delivered(sent_by_collector(&world, &name.replace("meant", "spelt")));
        (file, as_etg_sends(theirs, &errors, &fs::read_to_string(file).unwrap()))
    }));
    let differences = |cases: &[(&String, Delivered)]| {
        Vec::from_iter(cases.iter().filter_map(|(file, expected)| {
            let (sent, counted) = run_etg(file, &request);
            let other =
                expected.keys().chain(sent.keys()).filter(|&id| sent.get(id) != expected.get(id));
            let (traces, samples) = (
                BTreeSet::from_iter(other),
                counts.iter().filter(|it| counted.get(it.0) != Some(it.1)).count(),
            );
            (!traces.is_empty() || counted != counts).then(|| {
                format!(
                    "{file}: {samples} samples and {} traces differ, such as {:?}",
                    traces.len(),
                    traces.first()
                )
            })
        }))
    };
    let mut wrong = std::thread::scope(|scope| {
        let runs = Vec::from_iter(cases.chunks(9).map(|it| scope.spawn(|| differences(it))));
        Vec::from_iter(runs.into_iter().flat_map(|it| it.join().unwrap()))
    });
    for name in files.keys() {
        let (ours, theirs) =
            (kept_by_etg(&world, &format!("{name}.yaml")), kept_by_collector(&world, name));
        let is_right = match name.strip_prefix("meant") {
            Some(number) => ours == kept_by_collector(&world, &format!("spelt{number}")),
            None if name == "first" => {
                ours.keys().eq(theirs.keys()) && ours == kept_by_collector(&world, "every")
            }
            // The Collector also keeps a longer trace if its first spans happen to lie within the bounds.
            None if name == "bounded0" => ours.keys().all(|id| theirs.contains_key(id)),
            None => ours == theirs,
        };
        let counts =
            format!("{name}: etg keeps {}, and the Collector {}", ours.len(), theirs.len());
        println!("{counts}");
        wrong.extend((!is_right || ours.is_empty()).then_some(counts));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}
