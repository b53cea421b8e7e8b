//! Lines that a file loses, with a reach in time.

use std::fs::{self, File};
use std::io::Write;

use crate::harness::{Process, World, count_traces, linger, span};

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

const PATTERN: &str = "up --streams streams/*.log --store store --run-dir run --follow --collectors 2 --reach-time 300ms --lookback 10m";

/// A cluster on a pattern that has read a span of trace `b2` from the first of two files, and has output one trace.
fn with_a_needed_span() -> (World, Process) {
    let world = World::new(2);
    let mut up = world.etg(PATTERN);
    world.append(0, span("b2", 1, "lost", "") + &span("a1", 1, "op", "error=1"));
    world.await_traces(&mut up, 1);
    (world, up)
}

/// Trace `b2` fails, and must come out marked, without a halt.
#[track_caller]
fn assert_goes_on(world: &World, up: &mut Process) {
    world.append(1, span("b2", 2, "kept", "error=1"));
    world.await_traces(up, 2);
    world.append(1, span("c3", 1, "later", "error=1"));
    assert_eq!(count_traces(&world.await_traces(up, 3)), 3);
    let marks = world.etg("cat --store store --format lines").succeeds().stderr();
    assert!(marks.contains("trace b2 is possibly incomplete"), "{marks}");
    world.await_warning("near_gap");
}

#[test]
fn a_patterns_file_that_is_truncated_without_a_copy_is_a_gap() {
    let (world, mut up) = with_a_needed_span();
    File::create(world.stream(0)).unwrap();
    assert_goes_on(&world, &mut up);
}

#[test]
fn so_it_is_if_no_cluster_runs_meanwhile() {
    let (world, _up) = with_a_needed_span();
    world.kill_everything();
    fs::write(world.stream(0), span("d4", 1, "new", "")).unwrap();
    assert_goes_on(&world, &mut world.etg(PATTERN));
}

#[test]
fn so_is_one_that_is_deleted() {
    let (world, _up) = with_a_needed_span();
    world.kill_everything();
    fs::remove_file(world.stream(0)).unwrap();
    assert_goes_on(&world, &mut world.etg(PATTERN));
}

#[test]
fn so_is_one_that_is_deleted_after_a_new_file_has_taken_its_stream() {
    let (world, mut up) = with_a_needed_span();
    for number in 0..12 {
        world.append(1, span("e5", number, "busy", ""));
        linger(1);
    }
    fs::write(world.path("streams/new.log"), span("d4", 1, "new", "")).unwrap();
    world.await_status("the new file", |it| it["streams"][0]["position"] == 3);
    fs::remove_file(world.stream(0)).unwrap();
    assert_goes_on(&world, &mut up);
}

#[test]
fn so_is_what_a_file_gains_between_its_copying_and_a_late_truncation() {
    let world = World::new(2);
    let mut up = world.up_live("--collectors 2 --reach-time 300ms --lookback 10m");
    world.append(0, span("b2", 1, "copied", ""));
    fs::copy(world.stream(0), world.path("streams/s00.log.1")).unwrap();
    world.append(0, span("b2", 3, "lost", "") + &span("a1", 1, "op", "error=1"));
    world.await_traces(&mut up, 1);
    File::create(world.stream(0)).unwrap();
    assert_goes_on(&world, &mut up);
    assert!(String::from_utf8(world.cat()).unwrap().contains("copied"));
}

#[test]
fn a_patterns_store_is_not_called_wrong_for_the_freed_start_of_a_file() {
    let world = World::new(1);
    let failing = |trace| span(&format!("a{trace}"), 1, "op", "error=1");
    world.append(0, String::from_iter((0..1_000).map(failing)));
    world.etg("up --streams streams/*.log --store store --run-dir run --reach-time 1s").succeeds();
    let mut file = File::options().write(true).open(world.stream(0)).unwrap();
    file.write_all(&[0; 10_000]).unwrap();
    let mut verify = world.etg("verify --store store --streams streams");
    assert_eq!(verify.exits().code(), Some(4), "{}", verify.stderr());
}

/// That is what a restored backup finds, if the start was freed as the newer store allowed.
#[test]
fn a_freed_start_that_is_needed_can_be_given_up_after_a_rotation() {
    let (world, flags) = (World::new(2), "--collectors 2 --reach-time 300ms --lookback 10m");
    let mut up = world.up_live(flags);
    world.append(0, span("f0", 1, "old", ""));
    fs::rename(world.stream(0), world.path("streams/s00.log.1")).unwrap();
    fs::write(world.stream(0), span("b2", 1, "lost", "") + &span("a1", 1, "op", "error=1"))
        .unwrap();
    world.await_traces(&mut up, 1);
    world.kill_everything();
    world.append(0, String::from_iter((0..1_000).map(|it| span("f1", it, "later", ""))));
    let mut file = File::options().write(true).open(world.stream(0)).unwrap();
    file.write_all(&[0; 10_000]).unwrap();
    let said = world.etg("accept-gap --store store --streams streams --yes").succeeds().stdout();
    assert!(String::from_utf8(said).unwrap().contains("the start of stream s00.log was freed"));
    let mut up = world.up_live(flags);
    world.append(0, span("c3", 1, "later", "error=1"));
    assert_eq!(count_traces(&world.await_traces(&mut up, 2)), 2);
}
