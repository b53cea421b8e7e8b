//! `etg cat` goes on from a checkpoint without skipping or cutting a trace.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use etg_otlp::proto::trace::v1::span::SpanKind;
use serde_json::{Value, json};

use crate::harness::{World, linger, wait_for};
use crate::hold::{self, cat, exception, send, span};

/// One part has three late spans, the error traces 11 to 13 and the sampled traces 21 and 22. Each has two spans.
fn world_with_a_mixed_part() -> World {
    let world = World::new(1);
    fs::write(world.path("policies.yaml"), "policies: [{name: all, type: always_sample}]").unwrap();
    let flags = "--input otlp-proto --collectors 1 --assemblers 1 --reach-time 300ms --hold 0s";
    let mut up = world.up_live(&format!("{flags} --lookback 10m --policies policies.yaml"));
    send(&world, 0, &[exception(1)]);
    up.runs_until("the first trace", || cat(&world, "").0.len() == 1);
    up.signal(etg_harness::Signal::TERM);
    up.exits();
    let child = |trace, number| span(trace, number, 1, SpanKind::Internal);
    let mut spans = Vec::from_iter((2..5).map(|number| child(1, number)));
    spans.extend((11..14).flat_map(|trace| [exception(trace), child(trace, 2)]));
    spans.extend((21..23).flat_map(|trace| [span(trace, 1, 0, SpanKind::Server), child(trace, 2)]));
    send(&world, 0, &spans);
    world.up(&format!("{flags} --lookback 10m --policies policies.yaml")).succeeds();
    world
}

/// The part of a `trace` as [`cat`] lists it, and how many spans precede it there, according to `etg show`.
fn place_of(world: &World, trace: &str) -> (String, u64) {
    let id: u128 = trace.split_once(':').unwrap().0.parse().unwrap();
    let shown = world.json(&format!("show {id:032x}"));
    let (part, spans) = shown["checkpoint"].as_str().unwrap().rsplit_once('-').unwrap();
    (part.into(), spans.parse().unwrap())
}

#[test]
fn every_class_begins_with_the_whole_trace_at_or_around_a_checkpoint() {
    let world = world_with_a_mixed_part();
    for (class, count) in [("error", 4), ("sampled", 2), ("all", 6)] {
        let traces = cat(&world, &format!("--class {class}")).0;
        assert_eq!(traces.len(), count);
        for (number, trace) in traces.iter().enumerate().filter(|it| it.1.contains(',')) {
            let (part, start) = place_of(&world, trace);
            for spans in [start, start + 1] {
                let flags = format!("--class {class} --from {part}-{spans}");
                assert_eq!(cat(&world, &flags).0, traces[number..], "{flags}");
            }
        }
    }
}

#[test]
fn a_file_is_resumed_exactly_whether_or_not_its_release_counted_late_spans() {
    let world = world_with_a_mixed_part();
    let all = cat(&world, "--class all --checkpoint place").0;
    let current: Value = serde_json::from_slice(&fs::read(world.path("place")).unwrap()).unwrap();
    let earlier = json!({"store": current["store"], "plan": current["plan"]});
    let [(part, second_error), (_, second_sampled)] = [2, 5].map(|it| place_of(&world, &all[it]));
    assert_eq!(second_error, 3 + 2);
    for (file, class, spans, expected) in [
        (&earlier, "all", 2, &all[2..]),
        (&earlier, "all", second_sampled, &all[5..]),
        (&earlier, "error", second_error, &all[2..4]),
        (&current, "all", second_error, &all[2..]),
    ] {
        let mut file = file.clone();
        file["checkpoint"] = format!("{part}-{spans}").into();
        fs::write(world.path("place"), file.to_string()).unwrap();
        assert_eq!(
            cat(&world, &format!("--class {class} --checkpoint place")).0,
            expected,
            "{file}"
        );
    }
}

#[test]
fn what_the_reader_of_a_pipe_or_a_socket_has_not_taken_is_printed_again() {
    let world = World::new(1);
    send(&world, 0, &Vec::from_iter((1..=30).map(exception)));
    world.up(hold::FLAGS).succeeds();
    let (pipe, socket) = (std::io::pipe().unwrap(), UnixStream::pair().unwrap());
    let ends: [(_, OwnedFd, OwnedFd); 2] =
        [("pipe", pipe.0.into(), pipe.1.into()), ("socket", socket.0.into(), socket.1.into())];
    for (name, reader, writer) in ends {
        let command = format!("cat --store store --format otlp-json --checkpoint {name}");
        let mut first = Command::new(env!("CARGO_BIN_EXE_etg"));
        first.args(command.split(' ')).current_dir(world.path("")).stdout(writer);
        let mut first = etg_harness::Process::spawn("etg cat", &mut first).unwrap();
        let mut reader = BufReader::with_capacity(1, File::from(reader)).lines();
        let mut traces = Vec::from_iter(reader.by_ref().take(10).map(Result::unwrap));
        linger(2);
        drop(reader);
        wait_for("it to exit", || first.try_exit().unwrap());

        let again = String::from_utf8(world.etg(&command).succeeds().stdout()).unwrap();
        assert!(!again.contains(&traces[0]), "nothing was saved");
        traces.retain(|trace| !again.contains(trace));
        assert_eq!(traces.len() + again.lines().count(), 30, "in a {name}");
    }
}

#[test]
fn a_file_that_is_saved_among_error_traces_makes_no_release_skip_one() {
    let world = world_with_a_mixed_part();
    let all = cat(&world, "--class all").0;
    let (reader, writer) = std::io::pipe().unwrap();
    let mut first = Command::new(env!("CARGO_BIN_EXE_etg"));
    first.args("cat --store store --format otlp-json --class all --checkpoint place".split(' '));
    first.current_dir(world.path("")).stdout(writer);
    let mut first = etg_harness::Process::spawn("etg cat", &mut first).unwrap();
    // The portions at most double, so two or three traces are saved by the time the fourth begins.
    let mut reader = BufReader::with_capacity(1, reader);
    assert_eq!((&mut reader).lines().take(3).count(), 3);
    assert!(!reader.fill_buf().unwrap().is_empty());
    drop(reader);
    wait_for("it to exit", || first.try_exit().unwrap());

    let saved: Value = serde_json::from_slice(&fs::read(world.path("place")).unwrap()).unwrap();
    let understood =
        json!({"store": saved["store"], "plan": saved["plan"], "checkpoint": saved["checkpoint"]});
    fs::write(world.path("earlier"), understood.to_string()).unwrap();
    let rest = cat(&world, "--class all --checkpoint place").0;
    assert!(rest == all[2..] || rest == all[3..], "{saved} {rest:?}");
    assert!(cat(&world, "--class all --checkpoint earlier").0.ends_with(&rest), "{saved}");
}

#[test]
fn a_start_beyond_the_end_of_a_finished_store_prints_nothing_and_is_no_damage() {
    let world = World::new(1);
    send(&world, 0, &[exception(1)]);
    world.up(hold::FLAGS).succeeds();
    for plan in world.stored("plan") {
        File::open(plan).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    for flags in
        ["--from 9999-0-0", "--from 9999-0-5 --follow", "--since 1m", "--since 1m --follow"]
    {
        assert_eq!(world.etg(&format!("cat --store store {flags}")).succeeds().stdout(), b"");
    }
    assert_eq!(world.json("status")["verdict"]["condition"], "done");
}

#[test]
fn no_checkpoint_is_saved_before_the_printed_file_is_durable() {
    let world = World::new(1);
    send(&world, 0, &[exception(1)]);
    world.up(hold::FLAGS).succeeds();
    let preload = [("LD_PRELOAD", &*world.library("unsyncable_stdout"))];
    let log = world.etg_with("cat --store store --checkpoint place", &preload).fails();
    assert!(log.contains("cannot sync") && !world.path("place").exists(), "{log}");
}

/// The file is cut as a kill before the first checkpoint would have left it. In the last case, another program has then appended to it.
#[test]
fn a_trace_that_a_kill_has_torn_is_whole_in_the_file_after_the_next_run() {
    let world = world_with_a_mixed_part();
    let (archive, checkpoint) = (world.path("archive"), world.path("checkpoint"));
    for (format, foreign) in [("otlp-json", ""), ("lines", ""), ("items", ""), ("otlp-json", "?")] {
        let append = || {
            let file = File::options().create(true).append(true).open(&archive).unwrap();
            let mut cat = Command::new(env!("CARGO_BIN_EXE_etg"));
            cat.args(["cat", "--store", "store", "--checkpoint", "checkpoint", "--format", format]);
            assert!(cat.current_dir(world.path("")).stdout(file).status().unwrap().success());
            fs::read(&archive).unwrap()
        };
        let whole = append();
        let mut saved: Value = serde_json::from_slice(&fs::read(&checkpoint).unwrap()).unwrap();
        saved["checkpoint"] = "0-0-0".into();
        saved.get_mut("archive_bytes").into_iter().for_each(|it| *it = 0.into());
        fs::write(&checkpoint, saved.to_string()).unwrap();
        let torn = [&whole[..whole.len() - 20], foreign.as_bytes()].concat();
        fs::write(&archive, &torn).unwrap();
        let expected = if foreign.is_empty() { whole } else { [&torn[..], b"\n", &whole].concat() };
        assert!(append() == expected, "{format} {foreign}");
        [&archive, &checkpoint].into_iter().for_each(|it| fs::remove_file(it).unwrap());
    }
}
