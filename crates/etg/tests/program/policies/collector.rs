//! The stock Collector and `etg policies`, on the same files and the same capture.

use std::collections::BTreeMap;
use std::fs;

use etg_harness::{free_port, start_otelcol_with};
use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::common::v1::{AnyValue, KeyValue, any_value};
use etg_otlp::proto::trace::v1::Span;
use etg_span::Format::OtlpProto;
use prost::Message;
use serde_json::{Value, json};

use crate::capture::Capture;
use crate::harness::World;

const FILES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/program/policies/files");

/// The threshold of each trace that is kept, by its ID.
type Kept = BTreeMap<String, String>;

fn policy(kind: &str, settings: Value) -> Value {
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
fn run_collector(world: &World, files: &BTreeMap<String, String>, request: &[u8]) {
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
    collector.finish().unwrap();
}

fn kept_by_collector(world: &World, name: &str) -> Kept {
    let (records, mut kept) = (fs::read(world.path(format!("{name}.out"))).unwrap(), Kept::new());
    for record in OtlpProto.items(&records) {
        let request = ExportTraceServiceRequest::decode(record).unwrap();
        let span = &request.resource_spans[0].scope_spans[0].spans[0];
        let threshold =
            span.trace_state.split([',', ';', '=']).find_map(|it| it.strip_prefix("th:"));
        kept.insert(const_hex::encode(&span.trace_id), threshold.unwrap_or("none").into());
    }
    kept
}

fn kept_by_etg(world: &World, file: &str) -> Kept {
    let lines = world.etg(&format!("policies {file} traffic --kept")).succeeds().stdout();
    let traces =
        serde_json::Deserializer::from_slice(&lines).into_iter::<Value>().map(Result::unwrap);
    traces
        .map(|it| {
            (it["trace_id"].as_str().unwrap().into(), it["threshold"].as_str().unwrap().into())
        })
        .collect()
}

#[test]
fn both_keep_the_same_traces_with_the_same_thresholds() {
    let (world, request, mut files) = (World::new(0), traffic(), BTreeMap::new());
    fs::write(
        world.path("traffic"),
        [&(request.len() as u32).to_be_bytes(), &request[..]].concat(),
    )
    .unwrap();
    let mut add = |name: String, text: String| {
        let file = world.path(format!("{name}.yaml")).display().to_string();
        fs::write(&file, text).unwrap();
        files.insert(name, file);
    };
    for entry in fs::read_dir(FILES).unwrap().map(|it| it.unwrap().path()) {
        add(entry.file_stem().unwrap().display().to_string(), fs::read_to_string(entry).unwrap());
    }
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
    run_collector(&world, &files, &request);

    let mut wrong = Vec::new();
    for name in files.keys() {
        let (ours, theirs) =
            (kept_by_etg(&world, &format!("{name}.yaml")), kept_by_collector(&world, name));
        let is_right = match name.strip_prefix("meant") {
            Some(number) => ours == kept_by_collector(&world, &format!("spelt{number}")),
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
