//! A capture of real services, played into Kafka with its own arrival spread.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::thread::sleep;
use std::time::{Duration, Instant};

use etg_harness::Kafka;
use etg_otlp::ExportTraceServiceRequest;
use etg_span::Format::OtlpProto;
use prost::Message;
use rdkafka::ClientConfig;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};

use crate::harness::{World, noise};

const TOPIC: &str = "spans";
/// One is busy, and the last is idle.
const PARTITIONS: [i32; 8] = [0, 0, 0, 0, 1, 2, 3, 4];
const SPEED: u32 = 10;
/// Some records of the capture are larger than Kafka allows by default.
const RECORD_BYTES_MAX: &str = "16777216";
/// The default reach at that speed. The lookback is longer than the capture on the slowest machine.
const BOUNDS: &str = "--reach-time 500ms --lookback 10m";

/// OTLP records from real SDKs, each after its length, and what must be output of them.
pub struct Capture {
    pub records: Vec<u8>,
    pub failing_traces: usize,
    /// How many spans the failing traces have in all.
    pub spans: usize,
}

impl Capture {
    /// `capture.zst`, which lies beside this file. It has 200 s of a shop in Java and Go, and in the second half also one in
    /// Node.js and Python, whose times were shifted for that. A run of requests is joined into one record of 5 MB.
    /// Many failing traces have no root or have spans that start together, and some go on for minutes.
    ///
    /// To try the OpenTelemetry demo instead, set `ETG_OTLP_CAPTURE` to the path of `astronomy-oteltraces.zst` from the
    /// project `splunk/stef`.
    pub fn read() -> Self {
        let own = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/program/capture.zst");
        let (path, failing_traces, spans) = match std::env::var_os("ETG_OTLP_CAPTURE") {
            Some(demo) => (demo, 1_258, 8_072),
            None => (own.into(), 2_691, 28_807),
        };
        let records = zstd::decode_all(File::open(path).unwrap()).unwrap();
        Self { records, failing_traces, spans }
    }
}

/// The capture has no times of arrival. A record came no earlier than its last span ended.
fn arrival(record: &[u8]) -> Duration {
    let request = ExportTraceServiceRequest::decode(record).unwrap();
    let scopes = request.resource_spans.iter().flat_map(|group| &group.scope_spans);
    let ends = scopes.flat_map(|scope| &scope.spans).map(|span| span.end_time_unix_nano);
    Duration::from_nanos(ends.max().unwrap())
}

fn play(records: &[u8], kafka: &Kafka) {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", kafka.bootstrap()).set("enable.idempotence", "true");
    config.set("message.max.bytes", RECORD_BYTES_MAX);
    let producer: BaseProducer = config.create().unwrap();
    let records: Vec<_> = OtlpProto.items(records).map(|it| (arrival(it), it)).collect();
    let (started, first) = (Instant::now(), records[0].0);
    for (number, (arrival, record)) in (0..).zip(records) {
        sleep((arrival.saturating_sub(first) / SPEED).saturating_sub(started.elapsed()));
        let partition = PARTITIONS[noise(number, 1) as usize % PARTITIONS.len()];
        producer.send(BaseRecord::to(TOPIC).partition(partition).key("").payload(record)).unwrap();
    }
    producer.flush(Duration::from_secs(180)).unwrap();
}

#[test]
fn each_error_trace_comes_out_once_and_late_records_hold_the_rest() {
    let Capture { records, failing_traces, spans } = Capture::read();
    let (world, kafka) = (World::new(0), Kafka::start().unwrap());
    kafka.create_topic(TOPIC, 6, &[&format!("max.message.bytes={RECORD_BYTES_MAX}")]).unwrap();
    let place = format!("--streams kafka://{}/{TOPIC} --store store", kafka.bootstrap());
    let mut up =
        world.etg(&format!("up {place} --run-dir run --stop-file stop --collectors 4 {BOUNDS}"));
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    play(&records, &kafka);
    // The end of the streams would prove every trace whole, so they must all come out before it.
    world.await_traces(&mut up, failing_traces as u64);
    fs::write(world.path("stop"), "").unwrap();
    up.succeeds();

    let cat =
        |flag| world.etg(&format!("cat --store store --format items {flag}")).succeeds().stdout();
    let (traces, late) = (cat(""), cat("--late"));
    let ids = |items| OtlpProto.items(items).filter_map(|it| Some(OtlpProto.sort_key(it)?.0));
    assert_eq!(OtlpProto.items(&traces).filter(|item| item.is_empty()).count(), failing_traces);
    assert_eq!(ids(&traces).collect::<BTreeSet<_>>().len(), failing_traces);
    assert_eq!(ids(&traces).count() + ids(&late).count(), spans);
    let verdict = world.etg(&format!("verify {place}")).succeeds().stdout();
    eprintln!("{}{}", String::from_utf8_lossy(&verdict), up.stderr());
}
