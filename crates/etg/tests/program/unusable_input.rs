//! Input that cannot be used is refused, halts the work, or marks the traces that it may touch.

use std::fs;

use etg_otlp::proto::trace::v1::Span;
use etg_span::Format;

use crate::harness::{Sender, World};
use crate::hold::{cat, exception};
use crate::otlp::{garbled_giant, giant_record, record, span};

const PROTOBUF: Format = Format::OtlpProto;
const REACHES: [&str; 2] = ["--reach 5", "--reach-time 300ms --lookback 1s --hold 0s"];

fn failing(trace: u128) -> Vec<u8> {
    record(PROTOBUF, &[span(trace, 1, "failing", true)])
}

/// For each trace in the store, its number of spans, and whether it is marked as near a gap.
fn output(world: &World, trace: u128) -> (usize, bool) {
    let (mut cat, id) = (world.etg("cat --store store --format lines"), format!("{trace:032x}"));
    let spans =
        String::from_utf8(cat.succeeds().stdout()).unwrap().matches(&format!("{id}|")).count();
    (spans, cat.stderr().lines().any(|line| line.contains(&id) && line.contains("near a gap")))
}

#[test]
fn torn_records_halt_the_work_and_cost_only_themselves_once_they_are_given_up() {
    for reach in REACHES {
        let (world, flags) = (World::new(2), format!("--input otlp-proto --collectors 2 {reach}"));
        let torn = record(PROTOBUF, &[span(2, 2, "torn", false)]);
        world.append(0, [&failing(1), &torn[..30], &failing(3), &torn[..2], &failing(4)].concat());
        world.append(1, failing(2));
        let at = format!("stream s00.log has a torn record at byte {}", failing(1).len());
        let log = world.up(&flags).fails();
        assert!(log.contains(&at) && log.contains("etg accept-gap"), "{log}");
        assert_eq!(world.json("status")["verdict"]["condition"], "halted");
        assert!(world.etg("verify --streams streams --store store").fails().contains(&at));

        world.etg("accept-gap --streams streams --store store").succeeds();
        assert!(world.up(&flags).succeeds().stderr().contains("2 records of stream s00.log"));
        assert_eq!([1, 2, 3, 4].map(|trace| output(&world, trace)), [(1, true); 4]);
        let mut verify = world.etg("verify --streams streams --store store");
        assert_eq!(verify.exits().code(), Some(4));
        assert!(
            String::from_utf8(verify.stdout()).unwrap().contains("4 traces output, 4 expected")
        );
        world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
        world.etg("repair --streams streams --store store").succeeds();
    }
}

/// The records after the tear are far too few to fill the torn one up.
#[test]
fn a_followed_file_halts_at_the_first_record_after_a_tear_and_later_traces_are_not_marked() {
    for reach in REACHES {
        let (world, flags) = (World::new(1), format!("--input otlp-proto --collectors 1 {reach}"));
        let padding = [0; 4 * 6];
        let mut up = world.up_live(&flags);
        world.append(0, [&failing(1)[..], &padding].concat());
        world.await_traces(&mut up, 1);
        world.append(0, &giant_record(PROTOBUF, 2, 1, 1 << 20)[..500]);
        world.append(0, [&failing(2)[..], &padding].concat());
        assert!(up.fails().contains("has a torn record"));

        world.etg("accept-gap --streams streams --store store").succeeds();
        let (mut up, mut trace) = (world.up_live(&flags), 2);
        world.await_traces(&mut up, 2);
        assert_eq!([1, 2].map(|trace| output(&world, trace)), [(1, false), (1, true)]);
        crate::harness::wait_for("a trace without a mark", || {
            trace += 1;
            world.append(0, [&failing(trace)[..], &padding].concat());
            world.await_traces(&mut up, trace as u64);
            (output(&world, trace) == (1, false)).then_some(())
        });
    }
}

#[test]
fn a_record_that_is_skipped_marks_the_traces_near_it_and_shows_in_the_status() {
    for (format, reach) in [Format::OtlpProto, Format::OtlpJson]
        .into_iter()
        .zip(REACHES)
        .chain([(PROTOBUF, REACHES[1])])
    {
        let world = World::new(1);
        world.append(0, record(format, &[span(1, 1, "failing", true)]));
        world.append(0, garbled_giant(format));
        let mut up = world.up_live(&format!("--input {format} --collectors 1 {reach}"));
        world.await_warning("1 record of stream s00.log could not be used");
        world.end_streams();
        up.succeeds();
        assert_eq!(output(&world, 1), (1, true));
        let verdict = world.etg("verify --streams streams --store store").succeeds().stdout();
        let verdict = String::from_utf8(verdict).unwrap();
        assert!(
            verdict.contains("could not be used") && !verdict.contains("complete"),
            "{verdict}"
        );
    }
}

#[test]
fn half_a_line_of_json_marks_the_traces_near_it_but_a_stray_line_does_not() {
    let whole = record(Format::OtlpJson, &[span(1, 1, "failing", true)]);
    for (line, is_marked) in [(&whole[..whole.len() - 9], true), (b"Starting up", false)] {
        let world = World::new(1);
        world.append(0, [line, b"\n", &whole].concat());
        world.up("--input otlp-json --collectors 1").succeeds();
        assert_eq!(output(&world, 1), (1, is_marked));
    }
}

#[test]
fn a_line_that_is_torn_within_its_start_time_marks_the_traces_near_it() {
    let (failing, swallowed) =
        ("a1|1|1|0|9|svc|op|h|error=1\n", "b2|1589285985482007|1|0|9|svc|op|h|\n");
    for (line, is_marked) in
        [(["c3|15892", swallowed].concat(), true), ("c3|12x|1|0|9|svc|op|h|\n".into(), false)]
    {
        let world = World::new(1);
        world.append(0, line + failing);
        world.up("--collectors 1").succeeds();
        let marks = world.etg("cat --store store --format lines").succeeds().stderr();
        assert_eq!(marks.contains("trace a1 is possibly incomplete"), is_marked, "{marks}");
    }
}

#[test]
fn with_a_reach_in_lines_a_new_file_halts_the_work_once_it_has_something_in_it() {
    let (world, line) = (World::new(1), "a|1|1|0|9|svc|op|h|error=1\n");
    let mut up = world.up_live("--collectors 2 --reach 0");
    fs::write(world.path("streams/new.log"), "").unwrap();
    fs::write(world.path("streams/new.txt"), line).unwrap();
    world.append(0, line);
    world.await_traces(&mut up, 1);
    fs::write(world.path("streams/new.log"), line).unwrap();
    assert!(up.fails().contains("new file new.log"));
    assert!(world.json("status")["verdict"]["sentence"].to_string().contains("new file new.log"));
}

#[test]
fn a_stream_that_has_records_but_no_span_is_named() {
    let world = World::new(3);
    world.append(0, record(Format::OtlpJson, &[span(1, 1, "failing", true)]));
    world.append(1, "{\"resourceLogs\":[]}\n");
    world.append(2, "\n\n");
    let (mut up, warning) = (
        world.up_live("--input otlp-json --collectors 1"),
        "Nothing that was read of stream s01.log has a span",
    );
    world.await_warning(warning);
    world.end_streams();
    assert!(up.succeeds().stderr().contains(warning));
    world.await_warning(warning);
}

#[test]
fn a_receiver_refuses_a_request_with_a_span_of_over_16_mib_and_stores_none_of_it() {
    let (world, sender) = (World::new(0), Sender::new());
    let _up = world.up_receiving(&sender, "--run-dir run --reach-time 300ms");
    let giant = Span { name: "x".repeat(16 << 20), ..exception(2) };
    assert!(!sender.send_unless_too_large(&[exception(1), giant]));
    sender.send(&[exception(3)]);
    world.await_status("a trace", |status| status["counts"]["traces"].as_u64() > Some(0));
    assert_eq!(cat(&world, "").0, ["3:1"]);
}

#[test]
fn a_quoted_record_is_no_tear_if_its_writer_pauses_after_it_or_garbage_follows() {
    let world = World::new(1);
    let mut up = world.up_live(&format!("--input otlp-proto --collectors 1 {}", REACHES[1]));
    let quoted = failing(9);
    let quoting = Span { parent_span_id: quoted.repeat(2), ..span(2, 1, "quoting", true) };
    let quoting = record(PROTOBUF, &[quoting]);
    let pause = quoting.windows(quoted.len()).position(|it| it == quoted).unwrap() + quoted.len();
    world.append(0, failing(1));
    world.await_traces(&mut up, 1);
    world.append(0, &quoting[..pause]);
    crate::harness::linger(2);
    world.append(0, [&quoting[pause..], b"\0\0\0\x07garbage", &failing(3)].concat());
    world.end_streams();
    up.succeeds();
    assert_eq!([1, 2, 3].map(|trace| output(&world, trace).0), [1; 3]);
}

#[test]
fn a_tear_that_later_records_fill_exactly_halts_the_work() {
    let field = |number, bytes: Vec<u8>| {
        let mut field = Vec::new();
        etg_span::otlp::protobuf::put_header(number, bytes.len(), &mut field);
        [field, bytes].concat()
    };
    let named = [field(1, vec![7; 16]), field(5, vec![b'x'; 1_000])].concat();
    let request = field(1, field(2, field(2, named)));
    let torn = [&(request.len() as u32).to_be_bytes()[..], &request].concat();
    let (world, later) = (World::new(1), [failing(0xfe), failing(0xff)].concat());
    world.append(0, [&torn[..torn.len() - later.len()], &later, &failing(1)].concat());
    let flags = "--input otlp-proto --collectors 1";
    assert!(world.up(flags).fails().contains("has a torn record at byte 0"));
    world.etg("accept-gap --streams streams --store store").succeeds();
    world.up(flags).succeeds();
    assert_eq!([0xfe, 0xff, 1].map(|trace| output(&world, trace).0), [1; 3]);
}
