//! Catching up must cost in proportion to the backlog.
//!
//! A backlog that built up while no cluster ran has no times, so with a reach in time any of its
//! spans may belong to any of its traces. The temptation is to split the failing traces into groups
//! that fit into memory, and to read the whole backlog once for each group. That is quadratic.

use super::{Site, TOPIC};
use crate::harness::{SMALL_BUDGET_BYTES, Traffic};

const FETCHED_TIMES_MAX: f64 = 3.0;

/// Even the smaller backlog is several times what the collectors can keep. One span in eight is an
/// error.
#[track_caller]
fn assert_fetched_at_most_three_times(spans: u64) {
    let mut site = Site::new(2);
    site.record_lines = 100;
    Traffic { reach: 100, failing_one_in: 2, span_bytes: 110 }.append(&site.world, 0..spans / 2);
    site.send();
    let traces = site.world.expected().traces();

    let sent_before_bytes = site.kafka.written_bytes().unwrap();
    // Without restarts, so that a collector cannot hide its peak by dying.
    let mut up = site.up_live("--reach-time 1s --collectors 2 --memory 64MiB --no-restart");
    up.runs_until("the backlog's traces", || {
        std::thread::sleep(std::time::Duration::from_millis(200));
        site.world.json("status")["counts"]["traces"] == traces
    });
    for collector in site.world.collectors() {
        let peak_bytes = collector.peak_memory_bytes().expect("the collector is alive");
        assert!(peak_bytes <= SMALL_BUDGET_BYTES, "a collector took {peak_bytes} bytes");
    }
    site.finish(&mut up);

    let fetched_bytes = site.kafka.written_bytes().unwrap() - sent_before_bytes;
    let times = fetched_bytes as f64 / site.kafka.topic_bytes(TOPIC).unwrap() as f64;
    eprintln!("a backlog of {spans} spans was fetched {times:.2} times");
    assert!(times >= 0.99, "the broker's bytes are not being counted");
    assert!(times <= FETCHED_TIMES_MAX, "the topic was fetched {times:.2} times");
}

#[test]
fn a_backlog_of_one_and_a_half_million_spans_is_fetched_at_most_three_times() {
    assert_fetched_at_most_three_times(1_500_000);
}

#[test]
fn a_backlog_of_four_million_spans_is_fetched_at_most_three_times() {
    assert_fetched_at_most_three_times(4_000_000);
}
