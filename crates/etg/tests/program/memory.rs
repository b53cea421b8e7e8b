//! No node's peak resident memory exceeds the smallest budget, whatever the streams hold.

use std::collections::BTreeMap;

use crate::harness::{
    Process, SMALL_BUDGET_BYTES, Traffic, World, count_traces, linger, long_span, noise, span,
    wait_for,
};

/// Without restarts, so that a node cannot hide its peak by dying.
const FLAGS: &str = "--memory 64MiB --assembler-memory 64MiB --no-restart";

/// Ends the streams, and watches every node's peak until it exits. Returns the checked output.
#[track_caller]
fn finish_within_budget(world: &World, up: &mut Process) -> Vec<u8> {
    let nodes = world.nodes();
    let mut peaks_bytes = BTreeMap::new();
    let mut look = || {
        peaks_bytes.extend(
            nodes
                .iter()
                .filter_map(|node| Some(((&node.role, node.id), node.peak_memory_bytes()?))),
        );
    };
    look();
    world.end_streams();
    wait_for("the end of the work", || {
        look();
        (!up.is_running()).then_some(())
    });
    assert_eq!(peaks_bytes.len(), nodes.len(), "a node died early");
    assert!(peaks_bytes.values().all(|&bytes| bytes <= SMALL_BUDGET_BYTES), "{peaks_bytes:?}");
    world.assert_completes(up)
}

#[track_caller]
pub fn run_within_budget(world: &World, flags: &str) -> Vec<u8> {
    finish_within_budget(world, &mut world.up_live(&format!("{FLAGS} {flags}")))
}

#[test]
fn spans_of_8_kb() {
    let world = World::new(1);
    Traffic { reach: 20_000, failing_one_in: 5, span_bytes: 8192 }.append(&world, 0..50_000);
    run_within_budget(&world, "--collectors 1");
}

#[test]
fn a_reach_of_a_million_lines() {
    let world = World::new(2);
    Traffic { reach: 1_000_000, failing_one_in: 20, span_bytes: 0 }.append(&world, 0..2_500_000);
    run_within_budget(&world, "--collectors 1 --reach 1000000");
}

#[test]
fn every_trace_failing() {
    let world = World::new(4);
    Traffic { reach: 20_000, failing_one_in: 1, span_bytes: 270 }.append(&world, 0..250_000);
    run_within_budget(&world, "--collectors 2");
}

#[test]
fn millions_of_tiny_failing_traces_within_one_reach() {
    let world = World::new(4);
    for stream in 0..4 {
        world.append(
            stream,
            (0..800_000).map(|n| format!("{stream}{n:x}|1|||||||error=1\n")).collect::<String>(),
        );
    }
    run_within_budget(&world, "--collectors 1 --reach 1000000");
}

#[test]
fn one_collector_for_many_streams() {
    let world = World::new(100);
    Traffic { reach: 2000, failing_one_in: 5, span_bytes: 270 }.append(&world, 0..8000);
    run_within_budget(&world, "--collectors 1 --reach 2000");
}

#[test]
fn many_collectors_for_one_assembler() {
    let world = World::new(16);
    Traffic { reach: 2000, failing_one_in: 1, span_bytes: 2000 }.append(&world, 0..8000);
    run_within_budget(&world, "--collectors 64 --assemblers 1 --reach 2000");
}

#[test]
fn a_line_of_100_mb() {
    let world = World::new(1);
    world.append(0, span("a", 1, "before", "error=1"));
    world.append(0, long_span("a", 100_000_000, "error=1"));
    world.append(0, span("a", 2, "after", ""));
    assert!(run_within_budget(&world, "--collectors 2 --reach 2").len() < 1000);
}

#[test]
fn a_hundred_million_empty_lines() {
    let world = World::new(1);
    world.pad_streams(100_000_000);
    world.append(0, span("a", 1, "op", "error=1"));
    assert_eq!(count_traces(&run_within_budget(&world, "--collectors 1")), 1);
}

#[test]
fn one_trace_of_several_budgets_in_the_longest_lines() {
    let world = World::new(4);
    for n in 0..200 {
        world.append(
            n % 4,
            long_span("a", 1_048_576, &format!("n={n}&error={}", u8::from(n == 150))),
        );
    }
    assert_eq!(count_traces(&run_within_budget(&world, "--collectors 2")), 1);
}

#[test]
fn one_trace_of_several_budgets_in_millions_of_spans() {
    let world = World::new(4);
    for stream in 0..4 {
        let spans = (0..1_000_000).map(|n| span("a", noise(n, stream) % 1_000_000, "op", ""));
        world.append(stream, spans.collect::<String>());
    }
    world.append(2, span("a", 0, "op", "error=1"));
    assert_eq!(count_traces(&run_within_budget(&world, "--collectors 2 --reach 1000000")), 1);
}

#[test]
fn two_traces_with_millions_of_error_spans() {
    let world = World::new(4);
    let pair = format!("{}|1|||||||error=1\n{}|1|||||||error=1\n", "a".repeat(32), "b".repeat(32));
    (0..4).for_each(|stream| world.append(stream, pair.repeat(500_000)));
    assert_eq!(count_traces(&run_within_budget(&world, "--collectors 2 --reach 1000000")), 2);
}

#[test]
fn one_stream_stalled_while_another_runs_far_ahead() {
    let (world, traffic) = (World::new(2), Traffic { span_bytes: 270, ..Traffic::SMALL });
    let mut up = world.up_live(&format!("{FLAGS} --collectors 2 --reach 100"));
    traffic.append_to(&world, 0, 0..800_000);
    linger(3);
    Traffic { span_bytes: 0, ..traffic }.append_to(&world, 1, 0..800_000);
    finish_within_budget(&world, &mut up);
}

/// Each cut makes a block of each stream. The leader remembers those of the lookback, and the table those of the reach.
#[test]
fn hundreds_of_streams_that_all_keep_growing() {
    const STREAMS: u64 = 500;
    let world = World::new(STREAMS);
    let mut up = world.up_live(&format!("{FLAGS} --collectors 2 --assemblers 1 --reach-time 15s"));
    let mut round = 0;
    up.runs_until("the cuts of a lookback", || {
        round += 1;
        for stream in 0..STREAMS {
            let tags = if stream == round % STREAMS { "error=1" } else { "" };
            world.append(stream, span(&format!("{round:x}{stream:03x}"), 1, "step", tags));
        }
        std::thread::sleep(std::time::Duration::from_millis(100));
        world.stored("plan").len() > 100
    });
    finish_within_budget(&world, &mut up);
}

/// Each table has replies waiting for its next step: of the blocks that ripen, and of the old ones that late errors want.
#[test]
fn an_assembler_that_stands_in_for_seven_others_in_a_burst_with_late_errors() {
    const STREAMS: u64 = 8;
    const TRACES: u64 = 6_000;
    const BUDGET_BYTES: u64 = 512_000_000;
    let world = World::new(STREAMS);
    let mut up = world.up_live(&format!(
        "--reach-time 2s --collectors 8 --assemblers 8 --assembler-memory {BUDGET_BYTES} --no-restart"
    ));
    let assemblers = world.assemblers();
    assemblers[1..].iter().for_each(|node| node.kill());
    let send = |stream, traces: std::ops::Range<u64>, bytes, tag| {
        world.append(
            stream,
            String::from_iter(traces.map(|it| long_span(&format!("{:x}", it + 1), bytes, tag))),
        );
    };
    (0..STREAMS).for_each(|stream| send(stream, 0..TRACES, 8_000, "error=0"));
    send(0, 2 * TRACES..2 * TRACES + 1, 100, "error=1");
    world.await_traces(&mut up, 1);
    send(0, 0..TRACES, 100, "error=1");
    (0..STREAMS).for_each(|stream| send(stream, TRACES..2 * TRACES, 8_000, "error=1"));
    world.await_status("every trace", |status| status["counts"]["traces"] == 2 * TRACES + 1);
    let peak_bytes = assemblers[0].peak_memory_bytes().unwrap();
    assert!(peak_bytes <= BUDGET_BYTES, "its peak is {peak_bytes} bytes");
}
