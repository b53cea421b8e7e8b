//! No node behind a receiver exceeds its budget, whatever requests follow one another.

use etg_harness::{RECEIVER, Signal};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use prost::Message;

use crate::harness::{SMALL_BUDGET_BYTES, Sender, World, noise, wait_for};

/// A request of `count` failing traces from `first` on. Each is one span with `span_bytes` in its name,
/// under a resource of `resource_bytes`.
pub fn request(first: u64, count: u64, span_bytes: u64, resource_bytes: u64) -> Vec<u8> {
    let text = |bytes: u64, seed| -> String {
        (0..bytes).map(|it| char::from(noise(it, seed) as u8 & 0x7f)).collect()
    };
    let span = |trace: u64| Span {
        trace_id: [noise(trace, 0), trace].map(u64::to_be_bytes).concat(),
        name: text(span_bytes, trace),
        status: Some(Status { code: 2, ..Status::default() }),
        ..Span::default()
    };
    let spans = (first..first + count).map(span).collect();
    let scope_spans = vec![ScopeSpans { spans, ..ScopeSpans::default() }];
    let group = ResourceSpans { scope_spans, schema_url: text(resource_bytes, 0), resource: None };
    ExportTraceServiceRequest { resource_spans: vec![group] }.encode_to_vec()
}

/// Sends the requests that cost the most, and lets each meet the memory that the others have left behind.
fn the_costliest_requests_fit(budget_bytes: u64) {
    let world = World::new(0);
    let mut up = world.etg(&format!(
        "up --store store --run-dir run --listen-otlp 127.0.0.1:0 --reach-time 1s --no-restart \
         --collectors 1 --assemblers 1 --memory {budget_bytes} --assembler-memory {budget_bytes}"
    ));
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    let nodes = world.nodes();
    let address = &nodes.iter().find(|node| node.role == RECEIVER).unwrap().addr;
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let (usual, tiny) = ((500, 600, 1000), (290_000, 0, 0));
    let (giant, large_resource) = ((1, 16_700_000, 0), (20, 0, 1_000_000));
    let rounds =
        [vec![usual; 100], vec![tiny], vec![large_resource, giant], vec![tiny], vec![giant]];
    let mut traces = 0;
    for round in rounds {
        for (count, span_bytes, resource_bytes) in round {
            let body = request(traces + 1, count, span_bytes, resource_bytes);
            wait_for("an acknowledgement", || {
                let post = agent.post(format!("http://{address}/v1/traces"));
                post.content_type("application/x-protobuf").send(&body).ok()
            });
            traces += count;
        }
        world.await_status("every trace", |status| status["counts"]["traces"] == traces);
    }
    let peaks = Vec::from_iter(nodes.iter().map(|it| (&it.role, it.peak_memory_bytes().unwrap())));
    assert!(peaks.iter().all(|&(_, bytes)| bytes <= budget_bytes), "{peaks:?}");
}

#[test]
fn the_costliest_requests_fit_the_smallest_budget() {
    the_costliest_requests_fit(SMALL_BUDGET_BYTES);
}

#[test]
fn the_costliest_requests_fit_the_budget_of_a_bare_etg_up() {
    the_costliest_requests_fit(96_000_000);
}

/// No receiver has split these, and none may be skipped.
#[test]
fn a_file_of_the_densest_records_fits_the_smallest_budget() {
    const TRACES: u64 = 290_000;
    for reach in ["--reach-time 1s", "--reach 1"] {
        let world = World::new(1);
        for first in (0..4).map(|number| 1 + number * TRACES) {
            let record = request(first, TRACES, 28, 0);
            world.append(0, [&(record.len() as u32).to_be_bytes()[..], &record].concat());
        }
        world.append(0, [0; 8]);
        let nodes = "--collectors 1 --assemblers 1 --memory 64MiB --assembler-memory 64MiB";
        let _up = world.up_live(&format!("--input otlp-proto {reach} --no-restart {nodes}"));
        for records in 1..=4 {
            world.await_status("the traces of a record", |status| {
                for node in world.nodes() {
                    let (role, peak) = (&node.role, node.peak_memory_bytes().unwrap());
                    assert!(peak <= SMALL_BUDGET_BYTES, "{role} has {peak} bytes with {reach}");
                }
                status["counts"]["traces"].as_u64() >= Some(records * TRACES)
            });
        }
    }
}

/// It reads the plans of all these records again, and does not know beforehand how large they are.
#[test]
fn so_does_an_assembler_that_starts_after_the_densest_records() {
    const TRACES: u64 = 290_000;
    let world = World::new(1);
    let nodes = "--collectors 1 --assemblers 1 --memory 64MiB --assembler-memory 64MiB";
    let flags = format!("--input otlp-proto --reach 1000 --no-restart {nodes}");
    let await_positions = |positions: u64| {
        world.await_status("all records to be indexed", |status| {
            for node in world.nodes() {
                let (role, peak) = (&node.role, node.peak_memory_bytes().unwrap());
                assert!(peak <= SMALL_BUDGET_BYTES, "{role} has {peak} bytes");
            }
            status["streams"][0]["position"] == positions
        });
    };
    let mut up = world.up_live(&flags);
    for number in 0..8 {
        let record = request(1 + number * TRACES, TRACES, 0, 0);
        world.append(0, [&(record.len() as u32).to_be_bytes()[..], &record].concat());
        await_positions(number + 1);
    }
    world.append(0, [0; 4]);
    let store = etg_store::Store::in_folder(&world.path("store")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    up.runs_until("a small plan, which is the first that it will read", || {
        let plan = runtime.block_on(store.latest_plan()).unwrap();
        plan.is_some_and(|plan| plan.streams[0].totals.positions == 9)
    });
    up.signal(Signal::INT);
    up.exits();
    let _up = world.up_live(&flags);
    world.append(0, [0; 4]);
    await_positions(10);
}

/// Each request is as large as any may be, and as dense. They are all in the log when the other nodes start.
#[test]
fn a_backlog_of_the_densest_requests_fits_the_smallest_budget() {
    const TRACES: u64 = 290_000;
    let (world, sender) = (World::new(0), Sender::new());
    world.etg("init --request-log --store store --reach-time 1s").succeeds();
    let mut receiver =
        world.etg(&format!("receiver --store store --listen-otlp {}", sender.address));
    let span = |trace: u64| Span {
        trace_id: [noise(trace, 0), trace].map(u64::to_be_bytes).concat(),
        name: format!("{:016x}{:015x}", noise(trace, 1), noise(trace, 2) >> 4),
        status: Some(Status { code: 2, ..Status::default() }),
        ..Span::default()
    };
    let mut traces = 0;
    for first in (0..6).map(|number| 1 + number * TRACES) {
        let spans = Vec::from_iter((first..first + TRACES).map(span));
        traces += if sender.send_unless_too_large(&spans) { TRACES } else { 0 };
    }
    receiver.signal(Signal::INT);
    receiver.succeeds();

    let flags =
        "--run-dir run --reach-time 1s --no-restart --memory 64MiB --assembler-memory 64MiB";
    let mut up = world.up_receiving(&sender, flags);
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    world.await_status("every trace", |status| {
        for node in world.nodes() {
            let (role, peak) = (&node.role, node.peak_memory_bytes().unwrap());
            assert!(peak <= SMALL_BUDGET_BYTES, "a node is past its budget: {role}, {peak} bytes");
        }
        status["counts"]["traces"] == traces
    });
}
