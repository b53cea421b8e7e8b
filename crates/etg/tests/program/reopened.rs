//! A stream that was ended, and whose producer comes back.

use std::fs;

use etg_span::Format;

use crate::harness::{Process, World, count_traces, padding, span};
use crate::listed_again::newest_plan;
use crate::otlp;

const BY_LINES: &str = "--collectors 2 --reach 10";
const BY_TIME: &str = "--collectors 2 --reach-time 2s";

/// A cluster that has output a trace after the second of its two streams has ended.
fn with_an_ended_stream(flags: &str) -> (World, Process) {
    let world = World::new(2);
    world.append(0, span("a", 1, "op", "error=1") + &padding(19));
    world.append(1, padding(20));
    world.end_stream(1);
    let mut up = world.up_live(flags);
    world.await_traces(&mut up, 1);
    (world, up)
}

/// Adds a trace that fails in the second stream.
fn write_on(world: &World) {
    world.append(1, span("b", 1, "op", "error=1") + &padding(19));
    world.append(0, span("b", 2, "op", "") + &padding(19));
}

/// Whether each stream has ended, by the newest plan.
fn ended(world: &World) -> Vec<bool> {
    let plan = newest_plan(world);
    let streams = plan["streams"].as_array().unwrap();
    streams.iter().map(|it| it["indexed"]["framing"] == "ended").collect()
}

fn remove_marker(world: &World) {
    fs::remove_file(world.stream(1).with_added_extension("done")).unwrap();
}

#[test]
fn growth_after_the_end_halts_the_work_until_the_marker_is_removed() {
    for flags in [BY_LINES, BY_TIME] {
        let (world, mut up) = with_an_ended_stream(flags);
        write_on(&world);
        for stderr in [up.fails(), world.up(&format!("--follow {flags}")).fails()] {
            assert!(stderr.contains("s01.log has grown after its end"), "{stderr}");
            assert!(stderr.contains("`.done` file"), "{stderr}");
        }
        world.await_condition("halted");

        remove_marker(&world);
        let mut up = world.up_live(flags);
        world.await_traces(&mut up, 2);
        world.finish(&mut up);
    }
}

#[test]
fn a_stream_whose_marker_was_removed_is_read_on_without_a_restart() {
    let (world, mut up) = with_an_ended_stream(BY_LINES);
    remove_marker(&world);
    write_on(&world);
    world.await_traces(&mut up, 2);
    world.finish(&mut up);
    assert!(!world.etg("cat --store store").succeeds().stderr().contains("possibly incomplete"));
}

#[test]
fn errors_at_positions_that_the_windows_have_passed_are_output_with_a_mark() {
    let (world, mut up) = with_an_ended_stream(BY_LINES);
    // Only its first span is a reach behind, so this trace is output early.
    let early = span("c", 1, "op", "") + &padding(4) + &span("c", 2, "op", "error=1");
    world.append(0, padding(69) + &early + &padding(5));
    world.await_traces(&mut up, 2);

    remove_marker(&world);
    world.append(1, span("b", 1, "op", "error=1") + &padding(19));
    world.await_traces(&mut up, 3);
    world.kill_everything();
    world.append(1, span("d", 1, "op", "error=1") + &padding(79));
    world.append(0, padding(20));
    let mut up = world.up_live(BY_LINES);
    assert_eq!(count_traces(&world.finish(&mut up)), 4);
    let marks = world.etg("cat --store store").succeeds().stderr();
    for (trace, is_marked) in [("a", false), ("b", true), ("d", true)] {
        let mark = format!("trace {trace} is possibly incomplete");
        assert_eq!(marks.contains(&mark), is_marked, "{marks}");
    }
}

#[test]
fn a_span_at_a_passed_position_does_not_make_a_pending_trace_seem_output() {
    let (world, mut up) = with_an_ended_stream(BY_LINES);
    let early = span("c", 1, "op", "") + &padding(4) + &span("c", 2, "op", "error=1");
    world.append(0, padding(69) + &early + &span("e", 2, "op", "error=1") + &padding(4));
    world.await_traces(&mut up, 2);

    remove_marker(&world);
    world.append(1, span("b", 1, "op", "error=1") + &padding(19));
    world.await_traces(&mut up, 3);
    world.append(1, padding(48) + &span("e", 1, "op", "") + &padding(31));
    world.append(0, padding(20));
    assert_eq!(count_traces(&world.finish(&mut up)), 4);
}

#[test]
fn a_stream_whose_marker_was_removed_is_open_before_it_grows() {
    for flags in [BY_LINES, BY_TIME] {
        let (world, mut up) = with_an_ended_stream(flags);
        remove_marker(&world);
        world.end_stream(0);
        up.runs_until("only the first stream to have ended", || ended(&world) == [true, false]);
        world.append(1, span("b", 1, "op", "error=1"));
        assert_eq!(count_traces(&world.finish(&mut up)), 2);
    }
}

/// A line or a record that is a failing trace, whose ID is 32 times this `digit`.
fn failing(format: Format, digit: u128) -> Vec<u8> {
    let id = u128::MAX / 15 * digit;
    match format {
        Format::Lines => span(&format!("{id:x}"), 1, "op", "error=1").into(),
        _ => otlp::record(format, &[otlp::span(id, 1, "op", true)]),
    }
}

/// The trace ID of each span that is output, if a stream is ended after trace 1 and `before`, and then goes on with `after`.
fn output_around_an_end(format: Format, before: &[u8], after: &[u8]) -> Vec<String> {
    let world = World::new(2);
    let flags = format!("--input {format} --collectors 1 --reach-time 300ms");
    world.append(1, [&failing(format, 1), before].concat());
    world.end_stream(1);
    let mut up = world.up_live(&flags);
    world.await_traces(&mut up, 1);
    world.kill_everything();
    remove_marker(&world);
    world.append(1, &after[..1]);
    let mut up = world.up_live(&flags);
    up.runs_until("the stream to be open", || ended(&world) == [false, false]);
    world.append(1, &after[1..]);
    world.end_streams();
    up.succeeds();
    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    world.etg("repair --streams streams --store store").succeeds();
    let cat =
        |flag| world.etg(&format!("cat --store store --format lines {flag}")).succeeds().stdout();
    let output = String::from_utf8([cat(""), cat("--late")].concat()).unwrap();
    let mut ids =
        Vec::from_iter(output.lines().filter_map(|it| Some(it.split_once('|')?.0.to_owned())));
    ids.sort();
    ids
}

const FORMATS: [Format; 3] = [Format::Lines, Format::OtlpJson, Format::OtlpProto];

#[test]
fn a_record_within_which_its_stream_was_ended_is_read_whole() {
    for format in FORMATS {
        let records = [failing(format, 2), failing(format, 3)].concat();
        let output = output_around_an_end(format, &records[..10], &records[10..]);
        assert_eq!(output, ["1", "2", "3"].map(|it| it.repeat(32)), "{format}");
    }
}

#[test]
fn a_new_record_at_the_old_end_is_not_joined_to_half_of_another() {
    for format in FORMATS {
        let output = output_around_an_end(format, &failing(format, 2)[..10], &failing(format, 3));
        assert_eq!(output, ["1", "3"].map(|it| it.repeat(32)), "{format}");
    }
}

#[test]
fn nor_is_it_if_it_could_go_on_from_there() {
    let (format, torn) = (Format::OtlpJson, failing(Format::OtlpJson, 2));
    for last in *b":[," {
        let cut = torn.iter().position(|&it| it == last).unwrap();
        let output = output_around_an_end(format, &torn[..=cut], &failing(format, 3));
        assert_eq!(output, ["1", "3"].map(|it| it.repeat(32)), "after {}", last as char);
    }
}

#[test]
fn the_length_of_other_ids_tells_a_new_line_from_the_rest_of_an_id() {
    let [second, third] = ["2", "3"].map(|it| span(&it.repeat(16), 1, "op", "error=1"));
    for after in [&third[..], &third[14..]] {
        let before = format!("{second}{}", &third[..14]);
        let output = output_around_an_end(Format::Lines, before.as_bytes(), after.as_bytes());
        assert_eq!(output, ["1".repeat(32), "2".repeat(16), "3".repeat(16)]);
    }
}
