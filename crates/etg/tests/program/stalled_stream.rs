//! A stream stalls while the reach is in lines.
//!
//! A trace is provably whole once every stream holds the line that lies a reach past the trace's
//! *first* span. Its error span may come up to a reach later than that first span, so a cluster that
//! counts from the error keeps whole traces waiting for as long as the stall lasts.

use std::collections::BTreeMap;

use crate::harness::{Process, World, count_traces, linger, span};

const FLAGS: &str = "--reach 100 --collectors 2";
/// The second stream stalls with this many lines, so its last position is 1119.
const STALLED_AT: u64 = 1120;
/// The traces that are provably whole during the stall.
const WHOLE: [&str; 4] = ["a0", "a1", "a2", "a3"];

/// Each span's trace, stream, position and tags. All other lines are empty.
const SPANS: [(&str, u64, u64, &str); 16] = [
    // Whole by any rule: its error is more than a reach before the stall.
    ("a0", 0, 500, "error=1"),
    // Whole, though its error is only 29 lines before the stall.
    ("a1", 0, 1010, ""),
    ("a1", 0, 1090, "error=1"),
    // Whole by the narrowest margin: its error is the stalled stream's last line.
    ("a2", 0, 1019, ""),
    ("a2", 1, 1119, "error=1"),
    // Whole, with two errors. Neither may bring it out again after the stall.
    ("a3", 1, 1005, ""),
    ("a3", 0, 1030, "error=1"),
    ("a3", 1, 1100, "error=1"),
    // Short of being whole by one line, which is indeed one of its spans.
    ("b1", 0, 1020, ""),
    ("b1", 0, 1060, "error=1"),
    ("b1", 1, 1120, ""),
    // Its first span is its error, and its last comes well after the stall.
    ("b2", 1, 1070, "error=1"),
    ("b2", 1, 1170, ""),
    // It lies wholly after the stall.
    ("b3", 0, 1500, "error=1"),
    ("b3", 1, 1550, ""),
    // Healthy, and as near to the stall as the others.
    ("f0", 0, 1011, ""),
];

fn append(world: &World, stream: u64, positions: std::ops::Range<u64>) {
    let spans = SPANS.iter().filter(|&&(_, in_stream, _, _)| in_stream == stream);
    let lines: BTreeMap<_, _> =
        spans.map(|&(id, _, position, tags)| (position, span(id, position, "op", tags))).collect();
    let line = |position| lines.get(&position).map_or("\n", String::as_str);
    world.append(stream, positions.map(line).collect::<String>());
}

#[track_caller]
fn assert_only_whole_traces_are_out(world: &World) -> Vec<u8> {
    // Time for a trace to come out too early, or twice.
    linger(3);
    let output = world.cat();
    let traces = str::from_utf8(&output).unwrap().split_terminator("\n\n");
    let mut ids: Vec<_> = traces.map(|trace| trace.split('|').next().unwrap()).collect();
    ids.sort_unstable();
    assert_eq!(ids, WHOLE);
    output
}

/// Runs a cluster into the stall, and returns once it has output the traces that are whole.
fn stall(world: &World) -> (Process, Vec<u8>) {
    let mut up = world.up_live(FLAGS);
    append(world, 0, 0..5000);
    append(world, 1, 0..STALLED_AT);
    world.await_traces(&mut up, WHOLE.len() as u64);
    (up, assert_only_whole_traces_are_out(world))
}

#[track_caller]
fn resume_and_finish(world: &World, up: &mut Process, output_in_stall: &[u8]) {
    append(world, 1, STALLED_AT..5000);
    world.await_all_traces(up);
    let output = world.finish(up);
    assert!(output.starts_with(output_in_stall), "an earlier read is a prefix of a later one");
    assert_eq!(count_traces(&output), 7);
}

#[test]
fn a_trace_comes_out_once_every_stream_is_a_reach_past_its_first_span() {
    let world = World::new(2);
    let (mut up, output) = stall(&world);
    resume_and_finish(&world, &mut up, &output);
}

#[test]
fn a_trace_that_came_out_during_a_stall_is_not_repeated_by_a_restarted_cluster() {
    let world = World::new(2);
    let (_killed, output) = stall(&world);
    world.kill_everything();
    let mut up = world.up_live(FLAGS);
    assert_only_whole_traces_are_out(&world);
    resume_and_finish(&world, &mut up, &output);
}
