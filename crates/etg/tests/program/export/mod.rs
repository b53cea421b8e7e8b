//! Exporters, against real Kafka, the real OpenTelemetry Collector and the real Jaeger.

mod answers;
mod copies;
mod early;
mod failing;
mod forwarding;
mod identity;
mod kafka;
mod kafka_topics;
mod keeping;
mod otlp;
mod pipeline;
mod proxy;
mod random_orders;
pub mod receiver;
mod regions;
mod retention;
mod routing;
mod sampled;
mod shares;
mod stalls;
mod tenants;
mod topic;

use std::collections::BTreeMap;
use std::fs;

use etg_otlp::ExportTraceServiceRequest;
use prost::Message;

use crate::harness::{Traffic, World, linger, noise};
use crate::hold;

/// The IDs of each trace's spans, all as OTLP has them in hex.
pub type SpanIds = BTreeMap<String, Vec<String>>;

/// Each trace in the store: its ID and its lines.
fn stored_traces(world: &World) -> BTreeMap<String, Vec<u8>> {
    let output = world.cat();
    let mut traces = BTreeMap::<_, Vec<_>>::new();
    for line in output.split_inclusive(|&byte| byte == b'\n').filter(|line| line.len() > 1) {
        traces.entry(field(line, 0)).or_default().extend(line);
    }
    assert!(!traces.is_empty());
    traces
}

fn stored_span_ids(world: &World) -> SpanIds {
    let span_ids = |lines: &[u8]| {
        let lines = lines.split_inclusive(|&byte| byte == b'\n');
        lines.map(|line| format!("{:0>16}", field(line, 2))).collect()
    };
    let traces = stored_traces(world).into_iter();
    traces.map(|(id, lines)| (format!("{id:0>32}"), span_ids(&lines))).collect()
}

fn field(line: &[u8], index: usize) -> String {
    String::from_utf8(line.split(|&byte| byte == b'|').nth(index).unwrap().into()).unwrap()
}

/// The spans of these requests, in the order in which they come.
pub fn span_ids(requests: impl IntoIterator<Item = ExportTraceServiceRequest>) -> SpanIds {
    let resources = requests.into_iter().flat_map(|request| request.resource_spans);
    let spans = resources.flat_map(|it| it.scope_spans).flat_map(|scope| scope.spans);
    let mut traces = SpanIds::new();
    for span in spans {
        traces
            .entry(const_hex::encode(span.trace_id))
            .or_default()
            .push(const_hex::encode(span.span_id));
    }
    traces
}

fn from_protobuf(bytes: &[u8]) -> ExportTraceServiceRequest {
    ExportTraceServiceRequest::decode(bytes).unwrap()
}

fn from_json(bytes: &[u8]) -> ExportTraceServiceRequest {
    serde_json::from_slice(bytes).unwrap()
}

/// Without printing megabytes when they differ.
#[track_caller]
fn assert_same<T: PartialEq>(got: &BTreeMap<String, Vec<T>>, expected: &BTreeMap<String, Vec<T>>) {
    let ids = expected.keys().chain(got.keys());
    let wrong = ids.filter(|&id| got.get(id) != expected.get(id));
    let lengths = wrong.map(|id| (id, got.get(id).map(Vec::len), expected.get(id).map(Vec::len)));
    let lengths: Vec<_> = lengths.take(5).collect();
    assert!(lengths.is_empty(), "traces, with the lengths got and expected: {lengths:?}");
}

/// Appends a trace that fails, whose spans do not compress, to the first stream.
fn append_trace(world: &World, id: &str, spans: u64, span_bytes: u64) {
    for span in 1..=spans {
        let pad: String =
            (0..span_bytes / 16).map(|word| format!("{:016x}", noise(span, word))).collect();
        world.append(0, format!("{id}|{span}|{span:x}|0|9|svc|op|h|error=1&pad={pad}\n"));
    }
}

/// A store whose streams have ended, with some 200 small traces.
fn finished_world() -> World {
    let world = World::new(4);
    Traffic::SMALL.append(&world, 0..4_000);
    world.run("--reach 100 --collectors 2");
    world
}

/// A store of OTLP whose streams have ended. Trace 1 is complete, and the hold of trace 2 ran out.
fn world_with_a_doubt() -> World {
    let world = World::new(1);
    hold::send(&world, 0, &[&[hold::exception(1)][..], &hold::timeout(2, "bank")].concat());
    world.up(hold::FLAGS).succeeds();
    world
}

/// Appends to the streams for as long as it is told to.
struct Feeder<'a> {
    world: &'a World,
    position: u64,
}

impl Feeder<'_> {
    fn feed(&mut self, tenths_of_a_second: u64) {
        for _ in 0..tenths_of_a_second {
            Traffic::SMALL.append(self.world, self.position..self.position + 300);
            self.position += 300;
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    }

    /// Moves the store away for a while, as an unmounted volume would.
    fn hide_store(&mut self) {
        fs::rename(self.world.path("store"), self.world.path("away")).unwrap();
        self.feed(10);
        linger(1);
        // A write that had already begun may have made the folders anew.
        while fs::rename(self.world.path("away"), self.world.path("store")).is_err() {
            _ = fs::remove_dir_all(self.world.path("store"));
        }
    }
}
