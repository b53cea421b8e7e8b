//! Lines that a file loses, with a reach in time.

use std::fs::{self, File};

use crate::harness::{World, linger, span};

#[test]
fn a_truncation_marks_a_long_trace_that_was_under_way_and_no_short_one_beside_it() {
    let world = World::new(1);
    let mut up = world.up_live("--collectors 2 --reach-time 1s --lookback 10m");
    world.append(0, span("a1", 1, "op", "error=1"));
    world.await_traces(&mut up, 1);
    fs::copy(world.stream(0), world.path("streams/s00.log.1")).unwrap();
    File::create(world.stream(0)).unwrap();
    world.append(0, span("b2", 1, "op", "error=1"));
    world.await_traces(&mut up, 2);
    linger(4);
    let long = span("c3", 1, "op", "error=1").replace("|1259|", "|300000000|");
    world.append(0, long + &span("d4", 1, "op", "error=1"));
    world.await_traces(&mut up, 4);
    let marks = world.etg("cat --store store --format lines").succeeds().stderr();
    assert!(marks.contains("trace c3 is possibly incomplete") && !marks.contains("d4"), "{marks}");
}

#[test]
fn a_line_that_follows_zeros_marks_the_traces_nearby() {
    let world = World::new(1);
    world.append(0, span("a1", 1, "op", "error=1") + "\0\0\0\0" + &span("a1", 2, "op", ""));
    world.up("--collectors 1 --reach-time 1s").succeeds();
    let marks = world.etg("cat --store store --format lines").succeeds().stderr();
    assert!(marks.contains("trace a1 is possibly incomplete"), "{marks}");
}
