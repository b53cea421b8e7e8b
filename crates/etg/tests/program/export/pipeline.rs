//! The whole way: an OpenTelemetry SDK, the stock Collector, this cluster, and the tools after it.

use std::time::{Duration, SystemTime};

use etg_harness::{Daemon, Jaeger, Kafka, Shop, free_port, start_otelcol};
use rustix::process::Signal;

use super::topic::{self, PARTITIONS, Record};
use super::*;
use crate::harness::{send, wait_for};

const REQUESTS_PER_SECOND: u32 = 200;
const REACH: Duration = Duration::from_secs(5);

/// A Collector that takes OTLP on `port`, and hands it to one exporter with these settings.
fn start_collector(world: &World, port: u16, exporter: &str, settings: &str) -> Daemon {
    let config = format!(
        r#"
        receivers: {{otlp: {{protocols: {{grpc: {{endpoint: "127.0.0.1:{port}"}}}}}}}}
        exporters: {{{exporter}: {{{settings}}}}}
        service:
          pipelines: {{traces: {{receivers: [otlp], exporters: [{exporter}]}}}}
          telemetry: {{metrics: {{level: none}}}}
        "#
    );
    start_otelcol(&config, &world.path("logs/otelcol")).unwrap()
}

fn sorted(mut traces: SpanIds) -> SpanIds {
    traces.values_mut().for_each(|spans| spans.sort());
    traces
}

fn distinct(traces: SpanIds) -> SpanIds {
    let mut traces = sorted(traces);
    traces.values_mut().for_each(Vec::dedup);
    traces
}

fn spans_in<'a>(records: impl IntoIterator<Item = &'a Record>) -> SpanIds {
    sorted(span_ids(records.into_iter().map(|record| from_protobuf(&record.value))))
}

#[test]
fn the_files_of_the_collector_are_streams() {
    for format in ["proto", "json"] {
        let (world, port) = (World::new(2), free_port().unwrap());
        let settings = format!("path: {:?}, format: {format}, append: true", world.stream(0));
        let collector = start_collector(&world, port, "file", &settings);
        Shop::prepare().unwrap();
        let mut up =
            world.up_live(&format!("--input otlp-{format} --reach-time 1h --collectors 2"));
        let shop = Shop::open(REQUESTS_PER_SECOND, port, &world.path("logs")).unwrap();
        linger(3);
        let failed = sorted(shop.close().unwrap().into_iter().collect());
        assert!(!failed.is_empty());
        // It writes what it has buffered as it shuts down.
        send(collector.pid(), Signal::TERM);
        wait_for("its end", || collector.log().contains("Shutdown complete").then_some(()));
        world.end_streams();
        up.succeeds();

        let output = world.etg("cat --store store --format otlp-json").succeeds().stdout();
        let lines: Vec<_> = etg_span::Format::OtlpJson.items(&output).collect();
        assert_eq!(lines.len(), failed.len());
        assert_same(&sorted(span_ids(lines.into_iter().map(from_json))), &failed);
    }
}

#[test]
fn from_an_sdk_to_jaeger_and_a_topic_while_collectors_exporters_and_the_broker_are_killed() {
    let world = World::new(0);
    Shop::prepare().unwrap();
    let jaeger = Jaeger::start(&world.path("logs")).unwrap();
    let mut kafka = Kafka::start().unwrap();
    kafka
        .create_topic("otlp_spans", PARTITIONS, &["message.timestamp.type=LogAppendTime"])
        .unwrap();
    kafka.create_topic("errors", PARTITIONS, &[]).unwrap();
    let (brokers, port) = (kafka.bootstrap(), free_port().unwrap());
    // As docs/sending.md has it.
    let settings = format!(
        "brokers: [{brokers:?}], producer: {{required_acks: all, compression: lz4}}, \
         retry_on_failure: {{initial_interval: 200ms, max_interval: 1s, max_elapsed_time: 0}}, \
         sending_queue: {{block_on_overflow: true}}"
    );
    let _collector = start_collector(&world, port, "kafka", &settings);

    let streams = format!("--streams kafka://{brokers}/otlp_spans --input otlp-proto");
    let flags = format!("--collectors 4 --reach-time {}s --lookback 5m", REACH.as_secs());
    let mut up = world.etg(&format!("up {streams} --store store --run-dir run {flags}"));
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    let targets = [
        format!("kafka --to kafka://{brokers}/errors"),
        format!("otlp --to http://127.0.0.1:{}", jaeger.grpc_port),
    ];
    let export = |target: &String| world.etg(&format!("export {target} --store store"));
    let mut exporters = targets.each_ref().map(export);
    let shop = Shop::open(REQUESTS_PER_SECOND, port, &world.path("logs")).unwrap();

    up.runs_until("the first trace", || {
        !topic::read(&brokers, "errors", "read_committed").is_empty()
    });
    for collector in world.collectors() {
        collector.kill();
        linger(1);
    }
    for (exporter, target) in exporters.iter_mut().zip(&targets) {
        exporter.signal(Signal::KILL);
        linger(1);
        *exporter = export(target);
        linger(2);
    }
    let outage = SystemTime::now();
    kafka.kill(0);
    linger(REACH.as_secs());
    kafka.restart().unwrap();
    linger(5);
    let failed = sorted(shop.close().unwrap().into_iter().collect());

    // The Collector may have written a span twice, not knowing that the dying broker had it.
    let (input, expected) = wait_for("the Collector to have sent all", || {
        let input = topic::read(&brokers, "otlp_spans", "read_committed");
        let mut expected = spans_in(&input);
        expected.retain(|id, _| failed.contains_key(id));
        (distinct(expected.clone()) == failed).then_some((input, expected))
    });
    let read = || topic::read(&brokers, "errors", "read_committed");
    up.runs_until("every span in the topic", || distinct(spans_in(&read())) == failed);
    // Time for whatever would come twice, and for the last of what the Collector repeats.
    linger(REACH.as_secs() + 3);
    let output = read();
    assert_same(&spans_in(&output), &expected);
    assert_late_only_by_the_outage(&input, output, outage);

    for (id, spans) in &failed {
        wait_for("a whole trace in Jaeger", || {
            (spans_in_jaeger(&jaeger, id)? == *spans).then_some(())
        });
    }
    assert!(exporters.iter_mut().all(|exporter| exporter.is_running()));
}

/// Each trace has one record, and late ones only if the outage made its producer break the reach.
fn assert_late_only_by_the_outage(input: &[Record], output: Vec<Record>, outage: SystemTime) {
    let mut arrivals = BTreeMap::<_, Vec<_>>::new();
    for record in input {
        spans_in([record])
            .into_keys()
            .for_each(|id| arrivals.entry(id).or_default().push(record.time));
    }
    let (late, traces): (Vec<_>, Vec<_>) = output.into_iter().partition(Record::is_late);
    println!("{} traces, and {} late records", traces.len(), late.len());
    let traces = topic::pieces_by_trace(traces);
    for Record { key, .. } in late {
        assert!(traces.contains_key(&key), "{key} has a late record and no trace");
        let (first, last) =
            (arrivals[&key].iter().min().unwrap(), arrivals[&key].iter().max().unwrap());
        assert!(*first + REACH < *last && outage < *last, "{key} was cut short for no reason");
    }
}

/// Without repeats, which an exporter that was killed may have caused.
pub fn spans_in_jaeger(jaeger: &Jaeger, id: &str) -> Option<Vec<String>> {
    let url = format!("http://127.0.0.1:{}/api/traces/{id}?raw=true", jaeger.query_port);
    let answer = reqwest::blocking::get(url).ok()?.bytes().ok()?;
    let answer: serde_json::Value = serde_json::from_slice(&answer).ok()?;
    let spans = answer["data"][0]["spans"].as_array()?.iter();
    let ids: std::collections::BTreeSet<_> =
        spans.map(|span| span["spanID"].as_str().unwrap().into()).collect();
    Some(ids.into_iter().collect())
}
