//! What it costs in memory and on disk that an error trace takes its earlier spans from its sampled output.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use etg_core::WindowId;
use etg_span::Format::OtlpProto;
use etg_store::{PartStatus, Store};

use crate::harness::{SMALL_BUDGET_BYTES, World, linger, noise};
use crate::otlp::{record, span};

/// The size by which retention goes, of all parts.
fn counted_bytes(world: &World) -> u64 {
    let count = async {
        let (store, mut window, mut bytes) =
            (Store::in_folder(&world.path("store")).unwrap(), WindowId(0), 0);
        while let Some(plan) = store.plan(window).await.unwrap() {
            for shard in plan.shards() {
                let status = store.part_status(window, shard).await.unwrap();
                let PartStatus::Written(summary) = status else { panic!("{status:?}") };
                bytes += summary.bytes;
            }
            window = window.next();
        }
        bytes
    };
    tokio::runtime::Runtime::new().unwrap().block_on(count)
}

#[test]
fn giant_spans_are_taken_within_the_smallest_budget_and_count_for_retention() {
    let world = World::new(1);
    let flags = "--input otlp-proto --reach-time 300ms --lookback 2s --hold 0s --keep-percent 100";
    let budgets = "--collectors 1 --assembler-memory 64MiB --no-restart";
    let mut up = world.up_live(&format!("{flags} {budgets}"));
    world.append(0, record(OtlpProto, &[span(1, 1, "root", false)]));
    world.await_status("the trace", |it| it["counts"]["sampled_traces"] == 1);
    let has_sampled_spans =
        |page: &PathBuf| page.file_name().unwrap().to_string_lossy().contains(".s");
    let sampled_pages = || world.stored("page").into_iter().filter(has_sampled_spans);
    for number in 1..=4 {
        let name = String::from_iter((0..12 << 16).map(|n| format!("{:016x}", noise(n, number))));
        world.append(0, record(OtlpProto, &[span(1, 1 + number, &name, false)]));
        let is_giant = |page: &PathBuf| page.metadata().unwrap().size() > 1 << 20;
        up.runs_until("the giant", || sampled_pages().filter(is_giant).count() as u64 == number);
    }
    for trace in 2..6 {
        linger(1);
        world.append(0, record(OtlpProto, &[span(trace, 1, "other", false)]));
        world.await_status("another trace", |it| it["counts"]["sampled_traces"] == trace as u64);
    }
    world.append(0, record(OtlpProto, &[span(1, 9, "error", true)]));
    world.await_status("the error trace", |it| it["counts"]["traces"] == 1);
    let assemblers = world.nodes().into_iter().filter(|it| it.role == "assembler");
    let peak_bytes = assemblers.filter_map(|it| it.peak_memory_bytes()).max().unwrap();
    assert!(peak_bytes <= SMALL_BUDGET_BYTES, "the assembler took {peak_bytes} bytes");
    world.end_streams();
    up.succeeds();

    let items = world.etg("cat --store store --format items").succeeds().stdout();
    assert_eq!(OtlpProto.items(&items).filter(|it| !it.is_empty()).count(), 6);
    let objects = [world.stored("part"), world.stored("page")].concat();
    let stored_bytes: u64 = objects.iter().map(|it| it.metadata().unwrap().size()).sum();
    assert!(stored_bytes <= counted_bytes(&world), "retention overlooks some of {stored_bytes}");
}
