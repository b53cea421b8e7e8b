//! Fetching parts ahead changes nothing that a reader sees.

mod common;

use std::sync::Arc;
use std::time::Duration;

use etg_core::{PartSummary, WindowId};
use etg_span::{Format, Shard};
use etg_store::{Next, Output, PartWriter, Section, Sections, Store, StoredPlan};
use object_store::throttle::{ThrottleConfig, ThrottledStore};

/// A part of one trace with `shard + 1` spans, and a page for each.
async fn write(store: &Store, plan: &StoredPlan, shard: u32) {
    let shard = Shard::new(shard, plan.shards).unwrap();
    let mut part = PartWriter::new(store, plan, shard, Format::Lines, 1);
    for span in 0..=shard.index() {
        assert!(part.push_span(format!("{}{span}", shard.index()).as_bytes()));
        part.flush_pages().await.unwrap();
    }
    part.end_trace();
    part.finish().await.unwrap();
}

async fn read(output: &mut Output) -> String {
    let mut text = Vec::new();
    while let Next::Page(page) = output.next().await.unwrap() {
        text.extend(page.0);
    }
    String::from_utf8(text).unwrap().replace('\n', " ")
}

#[tokio::test]
async fn parts_come_in_order_and_never_past_one_that_is_missing() {
    let store = Store::new(Arc::new(object_store::memory::InMemory::new()));
    let plan = store.create_plan(common::plan(0, 4), &[]).await.unwrap().unwrap();
    for shard in [0, 1, 3] {
        write(&store, &plan, shard).await;
    }
    let mut output = Output::new(store.clone()).with_prefetch(3);
    assert_eq!(read(&mut output).await, "00  10 11  ");
    write(&store, &plan, 2).await;
    assert_eq!(read(&mut output).await, "20 21 22  30 31 32 33  ");
}

/// Window `loud` has a part, which is not written. So the reader must stop there, wherever it has leapt from.
#[tokio::test]
async fn a_reader_leaps_up_to_a_window_with_output_and_never_over_it() {
    for loud in [3, 9, 24, 25, 100, 777, 998] {
        let store = Store::new(Arc::new(object_store::memory::InMemory::new())).billed();
        // A reader that went through all plans would stop at the one that is left out.
        for window in (0..1_000_u64).filter(|&it| it != 300 || loud < 500) {
            let mut plan = Arc::unwrap_or_clone(common::plan(window, (window == loud).into()));
            let finished_below = window - window % 3;
            plan.finished_below = WindowId(finished_below);
            plan.quiet_windows = finished_below.checked_sub(loud + 1).unwrap_or(finished_below);
            store.create_plan(Arc::new(plan), &[]).await.unwrap().unwrap();
        }
        let mut output = Output::new(store);
        assert!(matches!(output.next().await, Ok(Next::Pending)));
        assert_eq!(output.awaited(), (WindowId(loud), 0));
    }
}

/// The time is simulated, so it counts round trips.
#[tokio::test(start_paused = true)]
async fn a_reader_that_is_behind_fetches_many_small_parts_at_once_and_few_large_ones() {
    for (bytes, round_trips) in [(1_000, 0..60), (20 << 20, 150..400)] {
        let config = ThrottleConfig { wait_get_per_call: Duration::from_secs(1), ..<_>::default() };
        let objects = ThrottledStore::new(object_store::memory::InMemory::new(), config);
        let (store, mut part_summaries) = (Store::new(Arc::new(objects)).billed(), Vec::new());
        for window in 0..200 {
            let mut plan = Arc::unwrap_or_clone(common::plan(window, 8));
            (plan.finished_below, plan.part_summaries) =
                (plan.window, std::mem::take(&mut part_summaries));
            let plan = store.create_plan(Arc::new(plan), &[]).await.unwrap().unwrap();
            for shard in plan.shards() {
                let mut part = PartWriter::new(&store, &plan, shard, Format::Lines, 1_000);
                assert!(!part.push_span(b"a"));
                part.end_trace();
                part_summaries.push(PartSummary { bytes, ..part.finish().await.unwrap() });
            }
        }
        let began = tokio::time::Instant::now();
        assert_eq!(read(&mut Output::new(store)).await, "a  ".repeat(1_600));
        assert!(round_trips.contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    }
}

/// No plan has the sizes of the newest window's parts.
#[tokio::test(start_paused = true)]
async fn a_wide_prefetch_reads_a_window_of_many_shards_in_few_round_trips() {
    let config = ThrottleConfig { wait_get_per_call: Duration::from_secs(1), ..<_>::default() };
    let objects = ThrottledStore::new(object_store::memory::InMemory::new(), config);
    let store = Store::new(Arc::new(objects)).billed();
    let plan = store.create_plan(common::plan(0, 160), &[]).await.unwrap().unwrap();
    for shard in plan.shards() {
        let mut part = PartWriter::new(&store, &plan, shard, Format::Lines, 1_000);
        assert!(!part.push_span(b"a"));
        part.end_trace();
        part.finish().await.unwrap();
    }
    let mut round_trips = Vec::new();
    // Without room for further parts, it is a plain reader.
    for bytes in [0, 64 << 20] {
        let began = tokio::time::Instant::now();
        let mut output = Output::new(store.clone()).with_wide_prefetch(bytes);
        assert_eq!(read(&mut output).await, "a  ".repeat(160));
        round_trips.push(began.elapsed().as_secs());
    }
    assert!(2 * round_trips[1] < round_trips[0], "{round_trips:?}");
}

#[tokio::test(start_paused = true)]
async fn the_pages_of_all_sections_of_a_part_take_one_round_trip() {
    let config = ThrottleConfig { wait_get_per_call: Duration::from_secs(1), ..<_>::default() };
    let objects = ThrottledStore::new(object_store::memory::InMemory::new(), config);
    let store = Store::new(Arc::new(objects));
    let plan = store.create_plan(common::plan(0, 1), &[]).await.unwrap().unwrap();
    let shard = Shard::new(0, 1).unwrap();
    let mut part = PartWriter::new(&store, &plan, shard, Format::Lines, 1_000);
    for section in [Section::Late, Section::Arriving, Section::SampledLate, Section::Sampled] {
        part.select(section);
        assert!(!part.push_span(b"a"));
        part.end_trace();
    }
    part.finish().await.unwrap();
    let began = tokio::time::Instant::now();
    store.open_part(plan.into(), shard, Sections::Everything).await.unwrap().unwrap();
    assert_eq!(began.elapsed().as_secs(), 2, "one is for the part's own object");
}
