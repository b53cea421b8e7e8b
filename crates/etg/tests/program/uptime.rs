//! What a node needs must not grow with the time for which it has run, or with what is no longer needed.

use std::fs;
use std::os::unix::fs::MetadataExt;

use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::common::v1::KeyValue;
use etg_otlp::proto::resource::v1::Resource;
use etg_otlp::proto::trace::v1::span::SpanKind;
use etg_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span};
use etg_span::Format;
use etg_store::Store;
use etg_table::IndexKind;
use prost::Message;

use crate::harness::{Node, SMALL_BUDGET_BYTES, World};
use crate::hold::{callee, cat, exception, send, span, timeout};
use crate::retention::add_round;

fn assembler(world: &World) -> Node {
    world.nodes().into_iter().find(|node| !node.is_collector()).unwrap()
}

/// The room that a node's temporary files take, which have no names.
fn temporary_bytes(node: &Node) -> u64 {
    let open = fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap();
    let files = open.filter_map(|entry| fs::metadata(entry.ok()?.path()).ok());
    files.filter(|file| file.is_file() && file.nlink() == 0).map(|file| 512 * file.blocks()).sum()
}

#[test]
fn a_held_trace_keeps_no_spans_of_later_traces_on_disk() {
    let world = World::new(1);
    let flags = "--input otlp-proto --collectors 1 --assemblers 1 --reach-time 1s --hold 1h";
    let mut up = world.up_live(&format!("{flags} --assembler-memory 64MiB"));
    // Its spans start at one time, so only their order in the request sorts them, and they share a large resource.
    let siblings =
        (4..300).map(|n| Span { start_time_unix_nano: 4, ..span(1, n, 1, SpanKind::Internal) });
    let spans = Vec::from_iter(timeout(1, "seats").into_iter().chain(siblings));
    let attributes = vec![KeyValue { key: "large".repeat(2_000), ..KeyValue::default() }];
    let resource = Some(Resource { attributes, ..Resource::default() });
    let scope_spans = vec![ScopeSpans { spans: spans.clone(), ..ScopeSpans::default() }];
    let group =
        ResourceSpans { resource: resource.clone(), scope_spans, ..ResourceSpans::default() };
    let request = ExportTraceServiceRequest { resource_spans: vec![group] }.encode_to_vec();
    Format::OtlpProto.frame(&request, |bytes| world.append(0, bytes));

    let mut sent = 0;
    let mut release = |count: u64, bytes: usize| {
        let large =
            |trace| Span { trace_state: "x".repeat(bytes), ..exception(u128::from(trace) + 2) };
        send(&world, 0, &Vec::from_iter((sent..sent + count).map(large)));
        sent += count;
        world.await_status("their release", |status| status["counts"]["traces"] == sent);
    };
    (0..4).for_each(|_| release(4_000, 10_000));
    let assembler = assembler(&world);
    up.runs_until("the temporary files to go", || {
        release(1, 0);
        temporary_bytes(&assembler) < 16 << 20
    });

    send(&world, 0, &[callee(1)]);
    world.end_streams();
    up.succeeds();
    let output = world.etg("cat --store store --format items").succeeds().stdout();
    let groups = Format::OtlpProto
        .items(&output)
        .flat_map(|it| ExportTraceServiceRequest::decode(it).unwrap().resource_spans);
    let held = groups
        .filter(|it| it.resource == resource)
        .flat_map(|it| it.scope_spans)
        .flat_map(|it| it.spans);
    assert!(held.eq(spans));
}

#[test]
fn changes_in_the_number_of_assemblers_do_not_multiply_the_saved_tables() {
    let (world, mut sent) = (World::new(1), 0);
    let large = |trace| {
        (2..300).map(move |n| span(trace, n, 1, SpanKind::Internal)).chain([exception(trace)])
    };
    let spans = Vec::from_iter((1..=200).flat_map(large));
    send(&world, 0, &spans);
    let sizes = [4, 5, 4, 5, 4].map(|assemblers| {
        let flags =
            format!("--input otlp-proto --collectors 1 --reach-time 1s --assemblers {assemblers}");
        let mut up = world.up_live(&flags);
        let mut newest = Vec::new();
        up.runs_until("a checkpoint of each shard", || {
            sent += 1;
            send(&world, 0, &[exception(1_000 + sent)]);
            world.await_status("the trace", |status| {
                status["counts"]["traces"] == 200 + sent as u64
            });
            newest = newest_tables(&world);
            newest.len() == assemblers && newest.iter().all(|&(checkpoint, _)| checkpoint >= 2)
        });
        world.kill_everything();
        newest.iter().map(|&(_, bytes)| bytes).sum::<u64>()
    });
    assert!(sizes[4] < sizes[0] / 10 * 11, "{sizes:?}");

    // Copies of the spans count once, so the tables must still know them all.
    send(&world, 0, &spans);
    send(&world, 0, &[span(1, 300, 1, SpanKind::Internal), exception(1)]);
    world.end_streams();
    world.up_live("--input otlp-proto --collectors 1 --reach-time 1s --assemblers 3").succeeds();
    assert_eq!(cat(&world, "--late").0, ["1:300"]);
}

/// For each shard of the newest sharding: the number of its checkpoint, and the size of its index of spans.
fn newest_tables(world: &World) -> Vec<(u64, u64)> {
    let store = Store::in_folder(&world.path("store")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let sharding = store.latest_plan().await.unwrap().unwrap().table.as_ref().unwrap().sharding;
        let mut tables = Vec::new();
        for shard in 0..sharding.count {
            let checkpoint = store.table(sharding, shard).newest().await.unwrap();
            let files = checkpoint.files.iter().filter(|it| it.kind == IndexKind::LateSpans);
            tables.push((checkpoint.number, files.map(|it| u64::from(it.index.end)).sum()));
        }
        tables
    })
}

#[test]
fn retention_keeps_the_smallest_budget_in_a_folder_of_many_objects() {
    let world = World::new(2);
    let follower = world.follow();
    let mut up = world
        .up_live("--collectors 2 --reach 100 --assemblers 1 --assembler-memory 64MiB --retain 5s");
    add_round(&world, &mut up, &follower, 0);
    // As many as 8 shards write into one folder. They belong to no window, so they stay. Links cost the disk nothing.
    let windows = world.path("store/windows/000000");
    let other = |number: u64| windows.join(format!("of-no-window.{number:016x}.other"));
    for number in 0..330_000 {
        match number % 10_000 {
            0 => fs::write(other(number), "").unwrap(),
            _ => fs::hard_link(other(number - 1), other(number)).unwrap(),
        }
    }
    let expired = windows.join("0000000000-7.0000000000000000.page");
    fs::write(&expired, "").unwrap();
    let mut round = 0;
    while expired.exists() {
        round += 1;
        add_round(&world, &mut up, &follower, round);
    }
    assert!(assembler(&world).peak_memory_bytes().unwrap() <= SMALL_BUDGET_BYTES);
}
