//! Damage to a store with a log of requests: what `etg repair` rebuilds, and what `etg accept-gap` gives up.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use etg_harness::{Node, Signal};
use etg_otlp::proto::trace::v1::Span;
use etg_otlp::proto::trace::v1::span::SpanKind;

use crate::harness::{Process, Sender, World, linger, long_span, span as line, wait_for};
use crate::hold::{self, callee, cat, exception, failed, span, timeout};
use crate::query::Query;

pub const SHORT: &str = "--run-dir run --reach-time 300ms --lookback 1s --hold 1s";
pub const LONG: &str = "--run-dir run --reach-time 300ms --lookback 10m --hold 10m";

pub fn flip_a_bit(path: &Path, place: impl FnOnce(usize) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let place = place(bytes.len());
    bytes[place] ^= 1;
    fs::write(path, bytes).unwrap();
}

pub fn segment(world: &World, number: u64) -> PathBuf {
    world.path(format!("store/log/segments/000/{number:012}"))
}

pub fn accept_gap(world: &World, flags: &str) -> String {
    let mut command = world.etg(&format!("accept-gap --store store {flags}"));
    String::from_utf8(command.succeeds().stdout()).unwrap()
}

/// What `etg verify` prints of a store that is right as far as it can tell.
#[track_caller]
fn verify(world: &World) -> String {
    let mut verify = world.etg("verify --store store");
    let (code, text) = (verify.exits().code(), String::from_utf8(verify.stdout()).unwrap());
    assert_eq!(code, Some(4), "{text}{}", verify.stderr());
    text
}

/// Sends a trace that is over, and waits for it. Returns all traces.
pub fn send_and_await(
    world: &World,
    up: &mut Process,
    sender: &Sender,
    trace: u128,
) -> Vec<String> {
    sender.send(&[exception(trace)]);
    let is_out = || cat(world, "").0.contains(&format!("{trace}:1"));
    up.runs_until("the store", || world.path("store/manifest").exists());
    up.runs_until(&format!("trace {trace}"), is_out);
    cat(world, "").0
}

/// Stops `etg up` in good order, so that its receiver's absence is no outage.
pub fn stop(world: &World, mut up: Process) {
    up.signal(Signal::TERM);
    up.exits();
    world.kill_everything();
}

#[test]
fn the_log_keeps_what_it_takes_to_rebuild_the_list_that_a_window_waits_for() {
    let (world, sender) = (World::new(0), Sender::new());
    let pages_of_newest_part = || -> Vec<PathBuf> {
        let newest = world.stored("part").pop().unwrap();
        let stem = newest.file_stem().unwrap().to_str().unwrap();
        world.stored("page").into_iter().filter(|it| it.to_str().unwrap().contains(stem)).collect()
    };
    let mut traces = 0;
    // A window in which nothing happened has no page to damage, so the run must end on another.
    let pages = loop {
        let mut up = world.up_receiving(&sender, SHORT);
        // Holds begin and end all the time, so that each window reads from further on than the last.
        up.runs_until("the log to be trimmed", || {
            traces += 1;
            sender.send(&timeout(traces, "seats"));
            !segment(&world, 0).exists() && !pages_of_newest_part().is_empty()
        });
        world.kill_everything();
        let pages = pages_of_newest_part();
        if !pages.is_empty() {
            break pages;
        }
    };
    // The newest window's list is damaged while nothing runs. If the next window has its plan already, it
    // is the one that waits.
    pages.iter().for_each(|page| flip_a_bit(page, |bytes| bytes / 2));

    let mut up = world.up_receiving(&sender, SHORT);
    let status = world.await_condition("store_unavailable");
    assert!(status["verdict"]["sentence"].as_str().unwrap().contains("`etg repair`"), "{status}");
    linger(4);
    world.etg("repair --store store").succeeds();
    up.runs_until("every trace", || cat(&world, "").0.len() as u128 == traces);
}

#[test]
fn every_reader_passes_a_part_that_can_no_longer_be_rebuilt_once_it_is_given_up() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, SHORT);
    send_and_await(&world, &mut up, &sender, 1);
    let earlier = world.stored("part");
    send_and_await(&world, &mut up, &sender, 2);
    let has_trace =
        |part: &PathBuf| !zstd::decode_all(fs::File::open(part).unwrap()).unwrap().is_empty();
    let part = world.stored("part").into_iter().find(|it| !earlier.contains(it) && has_trace(it));
    send_and_await(&world, &mut up, &sender, 3);
    up.runs_until("the log to be trimmed", || !segment(&world, 1).exists());
    assert!(verify(&world).contains("3 traces could not be checked in full"));
    assert!(accept_gap(&world, "").starts_with("nothing that is needed"));

    flip_a_bit(&part.unwrap(), |_| 12);
    assert!(world.etg("cat --store store").fails().contains("`etg accept-gap`"));
    let complaint = world.etg("repair --store store").fails();
    assert!(
        complaint.contains("1 part cannot be rebuilt") && complaint.contains("`etg accept-gap`")
    );
    assert!(accept_gap(&world, "--dry-run").contains("loses 1 trace"));
    world.etg("cat --store store").fails();
    assert!(accept_gap(&world, "").contains("accepted"));

    assert_eq!(send_and_await(&world, &mut up, &sender, 4), ["1:1", "3:1", "4:1"]);
    let is_warning = |text: String| text.contains("was given up, with its traces");
    assert!(is_warning(cat(&world, "").1));
    assert!(is_warning(world.etg("show 1 --store store").succeeds().stderr()));
    assert!(verify(&world).contains("given up 1 part"));
    world.etg("repair --store store").succeeds();
    Query::start(&world, "").await_traces(3);

    let (backend, to_backend) = (World::new(0), Sender::new());
    let mut backend_up = backend.up_receiving(&to_backend, SHORT);
    send_and_await(&backend, &mut backend_up, &to_backend, 9);
    let export =
        world.etg(&format!("export otlp --store store --to http://{}", to_backend.address));
    backend_up.runs_until("the exported traces", || cat(&backend, "").0.len() == 4);
    assert!(is_warning(export.stderr()));
}

#[test]
fn the_status_names_an_old_part_or_plan_at_which_a_reader_has_stopped_until_it_is_mended() {
    let (world, flags) = (World::new(1), "--collectors 1 --reach 0");
    let mut up = world.up_live(flags);
    for trace in 1..=4_u64 {
        world.append(0, line(&trace.to_string(), 1, "op", "error=1"));
        world.await_status("the trace", |status| status["counts"]["traces"] == trace);
    }
    let damage_and_mend = |kind: &str, command: &str, usual: &str| {
        let object = world.stored(kind).remove(0);
        flip_a_bit(&object, |bytes| bytes / 2);
        world.etg("cat --store store").fails();
        let status = world.await_condition("reader_failing");
        let sentence = status["verdict"]["sentence"].as_str().unwrap();
        let name = object.file_name().unwrap().to_str().unwrap();
        assert!(
            sentence.contains(name) && sentence.contains(&format!("`etg {command}`")),
            "{sentence}"
        );
        world.etg(&format!("{command} --store store --streams streams")).succeeds();
        world.await_condition(usual);
    };
    damage_and_mend("plan", "accept-gap", "flowing");
    world.end_streams();
    world.assert_completes(&mut up);
    damage_and_mend("part", "repair", "done");
}

#[test]
fn so_it_does_after_show_or_verify_which_name_the_damage_even_if_they_may_not_write() {
    let world = World::new(1);
    world.append(0, line("1", 1, "op", "error=1"));
    world.up("--collectors 1").succeeds();
    for (command, arguments) in [("show", "1"), ("verify", "--streams streams")] {
        let part = world.stored("part").remove(0);
        let name = part.file_name().unwrap().to_str().unwrap();
        flip_a_bit(&part, |bytes| bytes / 2);
        let meets_damage = || {
            let said = world.etg(&format!("{command} {arguments} --store store")).fails();
            assert!(said.contains(name) && said.contains("`etg repair`"), "{said}");
        };
        // Permissions would not stop a test that runs as root.
        let reports = world.path("store/readers");
        _ = fs::remove_dir(&reports);
        fs::write(&reports, "").unwrap();
        meets_damage();
        fs::remove_file(&reports).unwrap();

        meets_damage();
        let status = world.await_condition("reader_failing");
        let sentence = status["verdict"]["sentence"].as_str().unwrap();
        assert!(sentence.starts_with(&format!("`etg {command}` ")) && sentence.contains(name));
        world.etg("repair --store store --streams streams").succeeds();
        world.await_condition("done");
    }
}

#[test]
fn a_list_of_held_traces_that_cannot_be_rebuilt_is_given_up_beside_a_running_cluster() {
    let world = World::new(2);
    let flags = format!("{} --hold 1h", hold::FLAGS);
    let mut up = world.up_live(&flags);
    hold::send(&world, 0, &[timeout(1, "seats").as_slice(), &[exception(2)]].concat());
    up.runs_until("the trace that is over", || cat(&world, "").0 == ["2:1"]);
    world.kill_everything();
    // No list is left from which a later one could be rebuilt, and the stream is not what it was.
    world.stored("page").iter().for_each(|page| fs::remove_file(page).unwrap());
    let (stream, records) = (world.stream(0), fs::read(world.stream(0)).unwrap());
    let host = memchr::memmem::find(&records, b"seats").unwrap();

    let mut up = world.up_live(&flags);
    hold::send(&world, 1, &[failed(callee(1)), exception(3)]);
    world.await_condition("store_unavailable");
    // Only the command may see the change. A collector that happened to read it would rightly halt the cluster.
    world.collectors().iter().for_each(Node::pause);
    flip_a_bit(&stream, |_| host);
    let said = accept_gap(&world, "--streams streams");
    flip_a_bit(&stream, |_| host);
    world.collectors().iter().for_each(|collector| collector.signal(Signal::CONT));
    assert!(
        said.contains("loses 1 held trace") || said.contains("the traces that it held"),
        "{said}"
    );

    // The trace in a part whose list is lost is kept, and the held trace does not begin anew.
    up.runs_until("the next trace", || cat(&world, "").0 == ["2:1", "3:1"]);
    assert!(cat(&world, "").1.contains("was given up, with the traces that it held"));
    // The late record may be in a later part.
    up.runs_until("the late record", || !cat(&world, "--late").0.is_empty());
    assert_eq!(cat(&world, "--late").0, ["1:3"]);
    assert_eq!(cat(&world, "").0, ["2:1", "3:1"]);
}

#[test]
fn a_held_trace_outlives_a_part_whose_records_only_the_saved_table_has() {
    let world = World::new(1);
    let flags = format!("{} --hold 1h", hold::FLAGS.replace("--assemblers 2", "--assemblers 1"));
    let mut up = world.up_live(&flags);
    hold::send(&world, 0, &[timeout(1, "seats").as_slice(), &[exception(2)]].concat());
    up.runs_until("the trace that is over", || cat(&world, "").0 == ["2:1"]);
    let has_trace =
        |part: &PathBuf| !zstd::decode_all(fs::File::open(part).unwrap()).unwrap().is_empty();
    let part = world.stored("part").into_iter().find(has_trace).unwrap();
    let stem = part.file_stem().unwrap().to_str().unwrap();
    let window: u64 = stem.split('-').next().unwrap().parse().unwrap();
    up.runs_until("the table to be saved", || {
        hold::send(&world, 0, &[span(99, 1, 0, SpanKind::Server)]);
        let plan = fs::File::open(world.stored("plan").pop().unwrap()).unwrap();
        let plan = zstd::decode_all(plan).unwrap();
        let plan = plan.split(|&byte| byte == b'\n').next().unwrap();
        let plan: serde_json::Value = serde_json::from_slice(plan).unwrap();
        plan["table"]["finished"]["saved_below"].as_u64() > Some(window)
    });
    world.kill_everything();
    let pages = world.stored("page").into_iter().filter(|it| it.to_str().unwrap().contains(stem));
    pages.chain([part.clone()]).for_each(|object| fs::remove_file(object).unwrap());
    let (stream, records) = (world.stream(0), fs::read(world.stream(0)).unwrap());
    let host = memchr::memmem::find(&records, b"seats").unwrap();
    flip_a_bit(&stream, |_| host);
    let said = accept_gap(&world, "--streams streams");
    flip_a_bit(&stream, |_| host);
    assert!(said.contains("loses 1 trace\n"), "{said}");

    fs::remove_dir_all(world.path("store/tables")).unwrap();
    let mut up = world.up_live(&flags);
    hold::send(&world, 0, &[exception(2), failed(callee(1)), exception(3)]);
    up.runs_until("the next trace", || cat(&world, "").0.contains(&"3:1".into()));
    assert_eq!(cat(&world, "").0, ["1:1,2,3", "3:1"]);
    assert!(cat(&world, "--late").0.is_empty());
}

#[test]
fn only_the_lost_segments_of_a_backlog_are_given_up() {
    let (world, sender) = (World::new(0), Sender::new());
    world
        .etg("init --request-log --store store --reach-time 300ms --lookback 1s --hold 1s")
        .succeeds();
    let mut receiver =
        world.etg(&format!("receiver --store store --listen-otlp {}", sender.address));
    (1..=9).for_each(|trace| sender.send(&[exception(trace)]));
    receiver.signal(Signal::TERM);
    receiver.succeeds();
    // A missing segment looks like the slot's end, to collectors and to receivers.
    fs::remove_file(segment(&world, 1)).unwrap();
    let mut up = world.up_receiving(&sender, SHORT);
    let complaint = up.fails();
    assert_eq!(up.exits().code(), Some(3), "a supervisor must not start it again");
    assert!(complaint.contains("slot-0 has a damaged") && complaint.contains("`etg accept-gap`"));
    assert_eq!(world.json("status")["verdict"]["condition"], "halted");

    flip_a_bit(&segment(&world, 4), |bytes| bytes - 1);
    flip_a_bit(&segment(&world, 5), |_| 0);
    flip_a_bit(&segment(&world, 8), |_| 0);
    let said = accept_gap(&world, "");
    let lost =
        ["segment 1", "segments 4 to 5", "segment 8"].map(|it| format!("slot-0 has lost {it}\n"));
    assert!(said.starts_with(&lost.concat()), "{said}");
    assert!(accept_gap(&world, "").starts_with("nothing that is needed"));

    let mut up = world.up_receiving(&sender, SHORT);
    let traces = send_and_await(&world, &mut up, &sender, 10);
    assert_eq!(traces, ["1:1", "3:1", "4:1", "7:1", "8:1", "10:1"]);
    assert_eq!(cat(&world, "").1.matches("near a gap").count().min(5), 5);
    assert!(verify(&world).contains("accepted a gap"));
    up.runs_until("the log to be trimmed", || !segment(&world, 8).exists());
}

/// A bad sector shows as EIO. So does the start of `/proc/self/mem`, which stands in for the file.
#[test]
fn a_segment_that_cannot_be_read_is_given_up() {
    let (world, sender) = (World::new(0), Sender::new());
    world
        .etg("init --request-log --store store --reach-time 300ms --lookback 1s --hold 1s")
        .succeeds();
    let mut receiver =
        world.etg(&format!("receiver --store store --listen-otlp {}", sender.address));
    (1..=3).for_each(|trace| sender.send(&[exception(trace)]));
    receiver.signal(Signal::TERM);
    receiver.succeeds();
    fs::remove_file(segment(&world, 1)).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", segment(&world, 1)).unwrap();

    let mut command = world.etg("accept-gap --store store --yes");
    command.exits();
    let said = String::from_utf8(command.stdout()).unwrap() + &command.stderr();
    assert!(said.contains("slot-0 has lost segment 1\n"), "the segment was not given up: {said}");
    let mut up = world.up_receiving(&sender, SHORT);
    assert_eq!(send_and_await(&world, &mut up, &sender, 4), ["1:1", "3:1", "4:1"]);
}

/// Opening a named pipe hangs, as it can with one file of a distributed file system.
#[test]
fn a_segment_that_hangs_is_named_and_can_be_given_up() {
    let (world, sender) = (World::new(0), Sender::new());
    world
        .etg("init --request-log --store store --reach-time 300ms --lookback 1s --hold 1s")
        .succeeds();
    let mut receiver =
        world.etg(&format!("receiver --store store --listen-otlp {}", sender.address));
    (1..=3).for_each(|trace| sender.send(&[exception(trace)]));
    receiver.signal(Signal::TERM);
    receiver.succeeds();
    let hanging = segment(&world, 1);
    fs::remove_file(&hanging).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&hanging).status().unwrap().success());

    let up = world.up_receiving(&sender, SHORT);
    let warning = format!("segments/000/{}; if that", hanging.file_name().unwrap().display());
    crate::harness::wait_for("the warning", || up.stderr().contains(&warning).then_some(()));
    fs::rename(&hanging, world.path("away")).unwrap();
    stop(&world, up);
    assert!(accept_gap(&world, "").contains("slot-0 has lost segment 1\n"));
    let mut up = world.up_receiving(&sender, SHORT);
    assert_eq!(send_and_await(&world, &mut up, &sender, 4), ["1:1", "3:1", "4:1"]);
}

#[test]
fn a_trace_whose_first_error_is_given_up_is_not_output_again_for_its_second() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 1);
    let before = send_and_await(&world, &mut up, &sender, 2);
    stop(&world, up);
    flip_a_bit(&segment(&world, 0), |bytes| bytes - 1);
    assert!(accept_gap(&world, "").starts_with("slot-0 has lost segment 0\n"));

    let mut up = world.up_receiving(&sender, LONG);
    sender.send(&[failed(span(1, 2, 1, SpanKind::Internal))]);
    assert_eq!(send_and_await(&world, &mut up, &sender, 3), [before, vec!["3:1".into()]].concat());
    assert_eq!(cat(&world, "--late").0, ["1:2"]);
    let warnings = cat(&world, "").1;
    assert!(warnings.contains("03 is possibly incomplete") && !warnings.contains("02 is"));
    assert_eq!(world.etg("show 77 --store store").exits().code(), Some(4));

    // A part from before the gap is made again as it was then, without a mark.
    let has_second = |part: &PathBuf| {
        let spans = zstd::decode_all(fs::File::open(part).unwrap()).unwrap();
        memchr::memmem::find(&spans, &2_u128.to_be_bytes()).is_some()
    };
    stop(&world, up);
    flip_a_bit(&segment(&world, 0), |bytes| bytes - 1);
    fs::remove_file(world.stored("part").into_iter().find(has_second).unwrap()).unwrap();
    world.etg("repair --store store").succeeds();
    assert_eq!(cat(&world, "").1.lines().count(), warnings.lines().count());
}

#[test]
fn a_deleted_log_is_begun_anew_under_a_running_receiver_or_before_a_restart() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, SHORT);
    let delete_log =
        || wait_for("the log to go", || fs::remove_dir_all(world.path("store/log")).ok());
    send_and_await(&world, &mut up, &sender, 1);
    // The receiver gets further than the plans, and would write beyond the end of a log that resumed there.
    world.collectors().iter().for_each(|node| node.signal(Signal::STOP));
    (0..5).for_each(|_| sender.send(&[span(99, 1, 0, SpanKind::Server)]));
    delete_log();
    world.collectors().iter().for_each(|node| node.signal(Signal::CONT));
    world.await_status("the remedy", |status| {
        status["verdict"]["sentence"].as_str().unwrap().contains("`etg accept-gap`")
    });
    assert!(accept_gap(&world, "--yes").contains("slot-0 has lost all segments from"));
    assert_eq!(send_and_await(&world, &mut up, &sender, 2), ["1:1", "2:1"]);

    stop(&world, up);
    delete_log();
    assert!(world.up_receiving(&sender, SHORT).fails().contains("`etg accept-gap`"));
    accept_gap(&world, "--dry-run");
    assert!(world.up_receiving(&sender, SHORT).fails().contains("`etg accept-gap`"));
    // An empty folder is what a volume leaves that is not mounted.
    for _ in ["empty", "missing"] {
        assert!(world.etg("accept-gap --store store").fails().contains("--yes"));
        assert!(
            fs::remove_dir(world.path("store/log")).is_ok() || !world.path("store/log").exists()
        );
    }
    accept_gap(&world, "--yes");
    let mut up = world.up_receiving(&sender, SHORT);
    assert_eq!(send_and_await(&world, &mut up, &sender, 3), ["1:1", "2:1", "3:1"]);
}

#[test]
fn receivers_are_fenced_off_before_the_gap_of_a_wiped_slot_is_recorded() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 1);
    world.collectors().iter().chain(&world.assemblers()).for_each(Node::pause);
    let id = || fs::read(world.path("store/log/id")).unwrap();
    let (known, folder) = (id(), world.path("store/log/segments/000"));
    fs::read_dir(folder).unwrap().for_each(|it| _ = fs::remove_file(it.unwrap().path()));
    // The command gets no further than this.
    fs::create_dir_all(world.path("store/gaps/000000")).unwrap();
    let _command = world.etg("accept-gap --store store");
    wait_for("the fence", || (id() != known).then_some(()));
    assert!(!sender.try_send(&[exception(2)]), "nobody will read that request");
}

#[test]
fn nothing_is_acknowledged_into_the_gap_of_a_wiped_slot_if_the_command_is_interrupted() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 1);
    // The receiver alone runs on.
    world.collectors().iter().chain(&world.assemblers()).for_each(Node::pause);
    let slot = world.path("store/log/segments/000");
    let segments = fs::read_dir(&slot).unwrap().count() as u64;
    fs::remove_dir_all(&slot).unwrap();
    // The command finds the slot empty, and gets as far as the header that is to end the gap.
    std::os::unix::fs::symlink("nowhere", &slot).unwrap();
    world.etg("accept-gap --store store").fails();
    assert!(world.path("store/gaps/000000").exists());
    let id = fs::read_to_string(world.path("store/log/id")).unwrap();
    assert_eq!(id, "being mended\n", "no fence keeps a busy receiver out of the gap");
    fs::remove_file(&slot).unwrap();
    fs::create_dir_all(&slot).unwrap();
    let is_acknowledged = sender.try_send(&[exception(2)]);
    // In a bucket, a receiver finds the fence only after it has written a segment.
    world.kill_everything();
    if !segment(&world, segments).exists() {
        fs::write(segment(&world, segments), "never acknowledged").unwrap();
    }
    accept_gap(&world, "");
    assert!(!is_acknowledged, "nobody will read that request");
    let mut up = world.up_receiving(&sender, LONG);
    assert_eq!(send_and_await(&world, &mut up, &sender, 3), ["1:1", "3:1"]);
}

#[test]
fn a_window_that_cannot_be_made_is_given_up_and_later_ones_come_out() {
    let world = World::new(1);
    // No assembler can sort this trace in memory, and none has a folder for temporary files.
    let no_room = [("TMPDIR", "/dev/null/absent")];
    (0..70).for_each(|n| world.append(0, long_span("a", 1_000_000, &format!("n={n}&error=1"))));
    world.pad_streams(200);
    let flags = "--follow --collectors 1 --reach 100 --assembler-memory 64MiB";
    let up = format!("up --streams streams --store store --run-dir run {flags}");
    let mut up = world.etg_with(&up, &no_room);
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    let remedy = wait_for("the remedy", || {
        let status = world.json("status");
        let (_, rest) = status["verdict"]["sentence"].as_str()?.split_once("`etg accept-gap")?;
        Some(format!("accept-gap{}", rest.split_once('`')?.0))
    });
    assert!(remedy.starts_with("accept-gap --window "), "{remedy}");

    let run = |command: &str| {
        world.etg_with(&format!("{command} --streams streams --store store"), &no_room)
    };
    // The window could be made with more room, so only an operator can say that it is hopeless.
    assert!(run("accept-gap --yes").fails().contains("TMPDIR"));
    assert!(!world.etg("cat --store store").succeeds().stderr().contains("was given up"));
    run(&remedy).succeeds();
    let later = line("b", 1, "later", "error=1");
    world.append(0, &later);
    world.end_streams();
    up.succeeds();
    assert_eq!(world.cat(), (later + "\n").as_bytes());
    assert!(world.etg("cat --store store").succeeds().stderr().contains("was given up"));
}

#[test]
fn a_part_is_not_given_up_for_lack_of_room_to_rebuild_it() {
    let world = World::new(1);
    (0..150).for_each(|n| world.append(0, long_span("a", 1_000_000, &format!("n={n}&error=1"))));
    let output = world.run("--collectors 1 --reach 200");
    world.stored("part").iter().for_each(|part| flip_a_bit(part, |bytes| bytes / 2));
    let (flags, no_room) = ("--streams streams --store store", [("TMPDIR", "/dev/null/absent")]);
    for command in ["repair", "accept-gap --yes"] {
        let error = world.etg_with(&format!("{command} {flags}"), &no_room).fails();
        assert!(error.contains("TMPDIR") && !error.contains("accept-gap"), "{error}");
    }
    world.etg(&format!("repair {flags}")).succeeds();
    assert!(world.cat() == output);
}

#[test]
fn no_window_is_rewound_while_a_stream_cannot_be_read() {
    let world = World::new(1);
    world.append(0, line("a", 1, "first", "error=1"));
    world.run("--collectors 1 --reach 200");
    world.stored("plan").iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    // Unlike a lack of rights, a link to itself also stops the superuser.
    fs::remove_file(world.stream(0)).unwrap();
    std::os::unix::fs::symlink(world.stream(0), world.stream(0)).unwrap();
    world.etg("accept-gap --streams streams --store store --yes").fails();
    assert!(!world.path("store/rewound").exists());
}

#[test]
fn a_later_hole_in_the_log_does_not_cost_the_traces_of_lost_windows() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    let objects = || ["plan", "part", "page"].map(|it| world.stored(it)).concat();
    send_and_await(&world, &mut up, &sender, 1);
    stop(&world, up);
    let (earlier, mut up) = (objects(), world.up_receiving(&sender, LONG));
    send_and_await(&world, &mut up, &sender, 2);
    let of_third = (0..).map(|it| segment(&world, it)).find(|it| !it.exists()).unwrap();
    send_and_await(&world, &mut up, &sender, 3);
    let lost = objects();
    (4..=6).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    stop(&world, up);
    let lost = lost.iter().filter(|it| !earlier.contains(it));
    lost.chain([&of_third]).for_each(|it| fs::remove_file(it).unwrap());
    accept_gap(&world, "--yes");
    world
        .etg(&format!("up --store store --request-log --stop-at-end --collectors 1 {LONG}"))
        .succeeds();
    let output = cat(&world, "").0;
    for trace in ["1:1", "2:1", "4:1", "5:1", "6:1"] {
        assert_eq!(output.iter().filter(|it| *it == trace).count(), 1, "{output:?}");
    }
}

/// A store of OTLP with the traces 1 to 6 whose cluster was stopped, and whose first plans are damaged.
fn world_with_damaged_plans(flags: &str) -> (World, Sender) {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, flags);
    (1..=2).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    let plans = world.stored("plan");
    (3..=6).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    stop(&world, up);
    plans.iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    (world, sender)
}

#[test]
fn damaged_plans_of_a_table_are_given_up_without_a_trace() {
    let (world, _) = world_with_damaged_plans(LONG);
    assert!(accept_gap(&world, "").contains("readers can go on"));
    assert_eq!(cat(&world, "").0, ["1:1", "2:1", "3:1", "4:1", "5:1", "6:1"]);
}

#[test]
fn a_cluster_goes_on_once_a_plan_within_its_lookback_is_given_up() {
    let (world, sender) = world_with_damaged_plans(LONG);
    accept_gap(&world, "");
    let mut up = world.up_receiving(&sender, LONG);
    up.runs_until("the cluster to go on", || {
        sender.try_send(&[exception(7)]);
        cat(&world, "").0.contains(&"7:1".into())
    });
}

/// Returns all traces, and the warnings of `etg cat`. Trace 7 has its second span in the first segment.
fn look_back_into_lost_plans(is_segment_lost: bool) -> (Vec<String>, String) {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    sender.send(&[span(7, 2, 1, SpanKind::Internal)]);
    (1..=2).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    let plans = world.stored("plan");
    sender.send(&[span(7, 3, 1, SpanKind::Internal)]);
    (3..=6).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    // The postings of the lost plans' blocks are saved by then.
    up.runs_until("a checkpoint", || world.path("store/tables").exists());
    stop(&world, up);
    plans.iter().for_each(|plan| fs::remove_file(plan).unwrap());
    if is_segment_lost {
        flip_a_bit(&segment(&world, 0), |_| 0);
    }
    assert_eq!(accept_gap(&world, "").contains("also gives up those spans"), is_segment_lost);
    assert!(accept_gap(&world, "").starts_with("nothing that is needed"));

    let mut up = world.up_receiving(&sender, LONG);
    sender.send(&[exception(7), failed(span(1, 2, 1, SpanKind::Internal))]);
    send_and_await(&world, &mut up, &sender, 8);
    assert_eq!(cat(&world, "--late").0, ["1:2"]);
    cat(&world, "")
}

#[test]
fn a_trace_that_looks_back_into_a_lost_plan_is_whole_and_none_comes_twice() {
    let (traces, warnings) = look_back_into_lost_plans(false);
    assert_eq!(traces, ["1:1", "2:1", "3:1", "4:1", "5:1", "6:1", "7:1,2,3", "8:1"]);
    assert!(!warnings.contains("incomplete"), "{warnings}");
}

#[test]
fn a_trace_that_looks_back_into_a_lost_plan_is_marked_if_the_log_has_lost_that_too() {
    let (traces, warnings) = look_back_into_lost_plans(true);
    assert_eq!(traces, ["1:1", "2:1", "3:1", "4:1", "5:1", "6:1", "7:1,3", "8:1"]);
    assert!(warnings.contains("07 is possibly incomplete"));
}

#[test]
fn a_trace_that_was_output_in_a_window_whose_plan_is_lost_still_gets_late_records() {
    let (world, sender) = world_with_damaged_plans(LONG);
    accept_gap(&world, "");
    let mut up = world.up_receiving(&sender, LONG);
    // A span that ended long ago would be looked up among all records.
    let ended = SystemTime::now() + Duration::from_secs(600);
    let end_time_unix_nano = ended.duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64;
    sender.send(&[Span { end_time_unix_nano, ..span(1, 2, 1, SpanKind::Internal) }]);
    send_and_await(&world, &mut up, &sender, 7);
    assert_eq!(cat(&world, "--late").0, ["1:2"]);
}

#[test]
fn spans_are_not_listed_again_beside_an_assembler() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    (1..=2).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    let plans = world.stored("plan");
    (3..=6).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    up.runs_until("the cluster info", || world.path("store/cluster-info").exists());
    world.assemblers().iter().for_each(Node::pause);
    plans.iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    assert!(world.etg("accept-gap --store store").fails().contains("stop the assemblers"));
}

/// Retention has kept no window from which those of the lost plans could be planned anew.
#[test]
fn a_held_trace_is_not_lost_with_all_plans_up_to_its_own() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, &format!("{LONG} --retain 1s"));
    sender.send(&[span(99, 4, 1, SpanKind::Internal)]);
    let mut output = 0;
    let mut output_one = || {
        output += 1;
        sender.send(&[exception(output)]);
        world.await_status("a trace", |status| status["counts"]["traces"] == output as u64);
    };
    up.runs_until("retention", || {
        output_one();
        world.path("store/low-watermarks/0000000000").exists()
    });
    sender.send(&timeout(99, "seats"));
    (0..2).for_each(|_| output_one());
    let lost = world.stored("plan");
    (0..3).for_each(|_| output_one());
    stop(&world, up);
    lost.iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    accept_gap(&world, "");
    let (before, _) = cat(&world, "");

    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 100);
    sender.send(&[callee(99)]);
    let traces = send_and_await(&world, &mut up, &sender, 101);
    assert_eq!(traces[before.len()..], ["100:1", "99:1,2,3,4", "101:1"]);
    assert_eq!((cat(&world, "").1, cat(&world, "--late").0), Default::default());
}

/// As above, but the lost plans also list blocks that no window owns yet.
#[test]
fn no_span_is_lost_with_all_plans_up_to_less_than_a_reach_ago() {
    let (world, flags) = (World::new(1), "--collectors 1 --reach-time 1h");
    let mut up = world.up_live(&format!("{flags} --retain 1s"));
    let add_a_window = |up: &mut Process| {
        let newest = world.stored("plan").pop();
        world.append(0, line("a", 1, "op", &format!("n={}", world.streams_bytes())));
        up.runs_until("a plan", || world.stored("plan").pop() > newest);
        world.await_status("all parts", |status| status["counts"]["windows_open"] == 0);
    };
    wait_for("retention", || {
        add_a_window(&mut up);
        world.path("store/low-watermarks/0000000000").exists().then_some(())
    });
    let lost = world.stored("plan");
    (0..4).for_each(|_| add_a_window(&mut up));
    world.kill_everything();
    // Retention deletes a plan only some time after it has written the low watermark.
    let lost = Vec::from_iter(lost.iter().filter(|it| it.exists()));
    assert!(!lost.is_empty(), "retention has left no plan to damage");
    lost.iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    let said = accept_gap(&world, "--streams streams");
    assert!(!said.contains("also gives up"), "spans that the stream has are given up: {said}");
    world.append(0, line("a", 2, "op", "error=1"));
    world.assert_completes(&mut world.up(flags));
}

#[test]
fn with_a_reach_in_lines_nothing_is_lost_with_plans_that_are_still_needed() {
    let (world, flags) = (World::new(2), "--collectors 1 --reach 1000");
    let mut up = world.up_live(flags);
    // The other stream is silent, so these plans list errors that no window owns yet.
    up.runs_until("some plans", || {
        world.append(0, line(&format!("{:x}", world.streams_bytes()), 1, "op", "error=1"));
        std::thread::sleep(std::time::Duration::from_millis(200));
        world.stored("plan").len() >= 4
    });
    world.kill_everything();
    world.stored("plan")[..3].iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    assert!(world.up(flags).fails().contains("`etg accept-gap`"));
    assert!(!accept_gap(&world, "--streams streams").contains("also gives up"));
    world.assert_completes(&mut world.up(flags));
}

#[test]
fn the_newest_windows_are_planned_anew_if_their_plans_are_lost() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 1);
    sender.send(&timeout(9, "seats"));
    send_and_await(&world, &mut up, &sender, 2);
    let earlier = world.stored("plan").len();
    send_and_await(&world, &mut up, &sender, 3);
    stop(&world, up);
    world.stored("plan")[earlier..].iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    assert!(world.up_receiving(&sender, LONG).fails().contains("`etg accept-gap`"));
    assert!(accept_gap(&world, "--dry-run").contains("with 1 trace,"));
    assert!(accept_gap(&world, "").contains("the cluster can go on from window"));

    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 4);
    sender.send(&[callee(9)]);
    up.runs_until("the held trace", || cat(&world, "").0.len() >= 5);
    let (traces, warnings) = cat(&world, "");
    assert_eq!(traces, ["1:1", "2:1", "3:1", "4:1", "9:1,2,3"]);
    assert!(warnings.is_empty() && cat(&world, "--late").0.is_empty(), "{warnings}");
}

#[test]
fn a_trace_that_was_kept_on_request_is_kept_again_when_its_windows_are_planned_anew() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    sender.send(&[etg_otlp::proto::trace::v1::Span { status: None, ..exception(7) }]);
    send_and_await(&world, &mut up, &sender, 1);
    let earlier = world.stored("plan").len();
    world.etg(&format!("keep --store store {:032x}", 7)).succeeds();
    let is_kept = || cat(&world, "--class sampled").0 == ["7:1"];
    up.runs_until("the kept trace", is_kept);
    up.runs_until("the request's deletion", || {
        let requests = fs::read_dir(world.path("store/keep")).unwrap().flatten();
        !requests.into_iter().any(|it| it.file_name().to_string_lossy().starts_with("asked"))
    });
    stop(&world, up);
    world.stored("plan")[earlier..].iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    assert!(accept_gap(&world, "").contains("the cluster can go on from window"));
    assert!(!is_kept());
    world.up_receiving(&sender, LONG).runs_until("the kept trace again", is_kept);
}

#[test]
fn damaged_settings_are_named_and_given_up_and_what_is_mended_is_said() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 1);
    stop(&world, up);
    fs::create_dir(world.path("store/settings")).unwrap();
    fs::write(world.path("store/settings/000001"), "damaged").unwrap();
    assert!(world.json("status")["verdict"].to_string().contains("settings/000001"));
    assert!(accept_gap(&world, "").contains("revision 1 of the settings is damaged"));
    fs::write(world.path("store/log/id"), "damaged").unwrap();
    assert_eq!(accept_gap(&world, ""), "mended the log of requests\nnothing had to be given up\n");
    let mut up = world.up_receiving(&sender, LONG);
    assert_eq!(send_and_await(&world, &mut up, &sender, 2), ["1:1", "2:1"]);
}

#[test]
fn a_deleted_revision_of_the_settings_is_given_up_like_a_damaged_one() {
    let (world, flags) = (World::new(1), "--collectors 1 --reach-time 300ms");
    let mut up = world.up_live(flags);
    let mut rules = String::new();
    for code in 1..=2_u64 {
        rules += &format!(" --error-rule code={code}");
        world.etg(&format!("reconfigure --store store {rules}")).succeeds();
        up.runs_until("a trace by that rule", || {
            let id = format!("{:x}", world.streams_bytes());
            world.append(0, line(&id, 1, "op", &format!("code={code}")));
            String::from_utf8(world.cat()).unwrap().contains(&format!("code={code}"))
        });
    }
    world.kill_everything();
    for revision in 1..=2 {
        fs::remove_file(world.path(format!("store/settings/{revision:06}"))).unwrap();
        let reconfigure = format!("reconfigure --store store {rules}");
        assert!(world.etg(&reconfigure).fails().contains("`etg accept-gap`"));
        let said = accept_gap(&world, "--streams streams");
        assert!(said.contains(&format!("revision {revision} of the settings")), "{said}");
        let said = String::from_utf8(world.etg(&reconfigure).succeeds().stdout()).unwrap();
        assert!(said.starts_with("nothing changes"), "{said}");
    }
}

#[test]
fn the_last_window_of_files_is_not_rewound_while_they_are_away_and_is_never_deleted() {
    let (world, flags) = (World::new(1), "--collectors 1 --reach 0");
    world.append(0, line("a", 1, "op", "error=1"));
    let output = world.run(flags);
    let parts = world.stored("part").len();
    world.stored("plan").iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    fs::rename(world.stream(0), world.path("archived")).unwrap();
    assert!(world.etg("accept-gap --store store --streams streams").fails().contains("--yes"));
    assert_eq!(world.stored("part").len(), parts);

    fs::rename(world.path("archived"), world.stream(0)).unwrap();
    assert!(accept_gap(&world, "--streams streams").contains("is in rewound/1/"));
    let aside = world.etg("cat --format lines --store ./store/rewound/1").succeeds().stdout();
    assert_eq!(aside, output);
    assert_eq!(world.run(flags), output);
}

#[test]
fn lost_plans_of_files_are_listed_again_from_the_middle_of_their_stretch() {
    let (world, flags) = (World::new(1), "--collectors 1 --reach 100");
    let mut up = world.up_live(flags);
    // Each round makes a window, which reads back into the two rounds before it.
    for round in 1..=8 {
        let plans = world.stored("plan").len();
        world.append(0, line(&round.to_string(), 1, "op", "error=1") + &"\n".repeat(59));
        up.runs_until("a plan", || world.stored("plan").len() > plans);
    }
    world.await_status("all parts", |status| status["counts"]["windows_open"] == 0);
    let plans = world.stored("plan");
    world.append(0, "\n");
    up.runs_until("a plan", || world.stored("plan").len() > plans.len());
    world.kill_everything();
    plans.iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    assert!(!accept_gap(&world, "--streams streams").contains("also gives up"));
    world.assert_completes(&mut world.up(flags));
}

#[test]
fn single_plans_are_restored_from_the_next_without_any_loss() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    sender.send(&timeout(9, "seats"));
    (1..=3).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    stop(&world, up);
    let plans = world.stored("plan");
    for first in [0, 1] {
        let lost = plans[..plans.len() - 1].iter().skip(first).step_by(2);
        // A plan that was restored has no copy of the one before, so the second round gets the originals back first.
        let originals = Vec::from_iter(lost.map(|plan| (plan, fs::read(plan).unwrap())));
        originals.iter().for_each(|(plan, _)| fs::remove_file(plan).unwrap());
        let said = accept_gap(&world, "");
        assert!(said.contains("restored it") && !said.contains("accepted"), "{said}");
        if first == 0 {
            originals.iter().for_each(|(plan, bytes)| fs::write(plan, bytes).unwrap());
        }
    }
    let mut up = world.up_receiving(&sender, LONG);
    sender.send(&[callee(9)]);
    up.runs_until("the held trace", || cat(&world, "").0.len() == 4);
    let (traces, warnings) = cat(&world, "");
    assert_eq!(traces, ["1:1", "2:1", "3:1", "9:1,2,3"]);
    assert_eq!(warnings, "");
}

#[test]
fn a_held_trace_is_not_lost_with_a_run_of_plans() {
    lose_the_plans_of_a_held_trace(false);
}

#[test]
fn nor_is_it_if_the_newest_plans_are_lost_too_and_that_takes_no_yes() {
    lose_the_plans_of_a_held_trace(true);
}

fn lose_the_plans_of_a_held_trace(are_newest_lost: bool) {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 1);
    let first = world.stored("plan").len() - 1;
    sender.send(&timeout(9, "seats"));
    (2..=3).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    let mut lost = world.stored("plan").split_off(first);
    (4..=5).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    let newest = world.stored("plan").len();
    send_and_await(&world, &mut up, &sender, 6);
    stop(&world, up);
    lost.extend(world.stored("plan").drain(newest..).filter(|_| are_newest_lost));
    lost.iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    accept_gap(&world, "");

    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 7);
    sender.send(&[callee(9)]);
    let traces = send_and_await(&world, &mut up, &sender, 8);
    assert!(traces.contains(&"9:1,2,3".into()), "the held trace is lost: {traces:?}");
    assert_eq!((traces.len(), &*cat(&world, "").1), (9, ""));
    assert!(cat(&world, "--late").0.is_empty());
}

#[test]
fn traces_that_the_log_no_longer_has_are_set_aside_only_with_yes_and_stay_readable() {
    for (kept, is_half_trimmed) in [(0, false), (1, false), (0, true)] {
        let (world, sender) = (World::new(0), Sender::new());
        let mut up = world.up_receiving(&sender, SHORT);
        sender.send(&[exception(1)]);
        let first = fs::read(segment(&world, 0)).unwrap();
        (1..=3).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
        up.runs_until("the log to be trimmed", || !segment(&world, 1).exists());
        stop(&world, up);
        if is_half_trimmed {
            fs::write(segment(&world, 0), first).unwrap();
        }
        let (parts, output) = (world.stored("part"), world.cat());
        world.stored("plan")[kept..].iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
        assert!(world.etg("accept-gap --store store").fails().contains("add --yes"));
        assert_eq!(world.stored("part"), parts);
        accept_gap(&world, "--yes");
        let aside = world.etg("cat --format lines --store ./store/rewound/1").succeeds().stdout();
        assert_eq!([world.cat(), aside].concat(), output);
        let mut up = world.up_receiving(&sender, SHORT);
        send_and_await(&world, &mut up, &sender, 4);
    }
}

#[test]
fn so_are_traces_whose_segment_is_lost_in_the_middle_of_the_log() {
    for is_given_up_first in [false, true] {
        let (world, sender) = (World::new(0), Sender::new());
        let mut up = world.up_receiving(&sender, LONG);
        (1..=4).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
        stop(&world, up);
        fs::remove_file(segment(&world, 2)).unwrap();
        if is_given_up_first {
            accept_gap(&world, "");
        }
        world.stored("plan").iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
        assert!(world.etg("accept-gap --store store").fails().contains("add --yes"));
    }
}

#[test]
fn readers_are_warned_of_lost_windows_whose_spans_the_log_no_longer_has() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, SHORT);
    (1..=3).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    let lost = ["plan", "part", "page"].map(|it| world.stored(it)).concat();
    (4..=6).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    up.runs_until("the log to be trimmed", || !segment(&world, 3).exists());
    stop(&world, up);
    lost.iter().for_each(|object| fs::remove_file(object).unwrap());
    accept_gap(&world, "");
    let mut up = world.up_receiving(&sender, SHORT);
    assert_eq!(send_and_await(&world, &mut up, &sender, 7), ["4:1", "5:1", "6:1", "7:1"]);
    assert!(cat(&world, "").1.contains("traces are missing"));
}

#[test]
fn a_damaged_manifest_gap_or_id_of_the_log_is_restored() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    (1..=2).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    stop(&world, up);
    fs::remove_file(segment(&world, 0)).unwrap();
    accept_gap(&world, "");
    for name in ["manifest", "gaps/000000", "log/id"] {
        let path = world.path(format!("store/{name}"));
        let intact = fs::read(&path).unwrap();
        // The ID of the log stays a number.
        let damaged = [if intact[0] == b'0' { b"1" } else { b"0" }, &intact[1..]].concat();
        fs::write(&path, damaged).unwrap();
        let complaint = world.up_receiving(&sender, LONG).fails();
        assert!(complaint.contains("`etg accept-gap`"), "no way on is named: {complaint}");
        let mut status = world.etg("status --store store --json");
        status.exits();
        let said = String::from_utf8(status.stdout()).unwrap() + &status.stderr();
        assert!(said.contains("`etg accept-gap`"), "the status names no way on for {name}: {said}");
        accept_gap(&world, "");
        assert_eq!(fs::read(&path).unwrap(), intact);
    }
    fs::remove_file(world.path("store/manifest")).unwrap();
    assert!(world.etg("status --store store").fails().contains("`etg accept-gap`"));
    assert!(world.up_receiving(&sender, LONG).fails().contains("`etg accept-gap`"));
    assert!(accept_gap(&world, "").ends_with("nothing had to be given up\n"));
    let mut up = world.up_receiving(&sender, LONG);
    assert_eq!(send_and_await(&world, &mut up, &sender, 3), ["1:1", "2:1", "3:1"]);
}

#[test]
fn windows_are_not_planned_anew_beside_an_assembler_that_uses_tls() {
    let (world, sender) = (World::new(0), Sender::new());
    world.etg("certs certs").succeeds();
    let mut up = world.up_receiving(&sender, &format!("{LONG} --tls certs"));
    send_and_await(&world, &mut up, &sender, 1);
    up.runs_until("the cluster info", || world.path("store/cluster-info").exists());
    let assemblers = world.assemblers();
    assemblers.iter().for_each(Node::pause);
    let parts = world.stored("part");
    flip_a_bit(&world.stored("plan").pop().unwrap(), |bytes| bytes / 2);
    assert!(world.etg("accept-gap --store store").fails().contains("stop the assemblers"));
    assert_eq!(world.stored("part"), parts);
}

#[test]
fn nor_beside_one_that_cannot_be_reached_from_here() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 1);
    world.assemblers().iter().for_each(Node::pause);
    let elsewhere =
        serde_json::json!({"addresses": {"assemblers": ["127.0.0.1:1"], "collectors": []}});
    fs::write(world.path("store/cluster-info"), etg_store::Envelope::of_json(&elsewhere).bytes())
        .unwrap();
    let parts = world.stored("part");
    flip_a_bit(&world.stored("plan").pop().unwrap(), |bytes| bytes / 2);
    assert!(world.etg("accept-gap --store store").fails().contains("stop the assemblers"));
    assert_eq!(world.stored("part"), parts);
}

#[test]
fn nor_while_the_machine_of_an_assembler_gives_no_answer() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 1);
    stop(&world, up);
    // A port with a full queue drops new connections, as a machine does that is cut off.
    let silent = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    silent.bind(&std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    silent.listen(0).unwrap();
    let address = silent.local_addr().unwrap().as_socket().unwrap();
    let _queued = std::net::TcpStream::connect(address).unwrap();
    let info = serde_json::json!({"addresses": {"assemblers": [address], "collectors": []}});
    fs::write(world.path("store/cluster-info"), etg_store::Envelope::of_json(&info).bytes())
        .unwrap();
    let parts = world.stored("part");
    flip_a_bit(&world.stored("plan").pop().unwrap(), |bytes| bytes / 2);
    let refusal = world.etg("accept-gap --store store").fails();
    assert!(refusal.contains(&format!("may be running at {address}")), "{refusal}");
    assert_eq!(world.stored("part"), parts);
    world.etg("accept-gap --store store --assume-stopped").succeeds();
    assert!(world.path("store/rewound").exists());
}

#[test]
fn a_lost_low_watermark_is_written_again() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, &format!("{SHORT} --retain 3s"));
    let low_watermarks = || {
        let entries = fs::read_dir(world.path("store/low-watermarks")).into_iter().flatten();
        let mut paths = Vec::from_iter(entries.map(|it| it.unwrap().path()));
        paths.retain(|it| !it.to_string_lossy().contains('#'));
        paths.sort();
        paths
    };
    let mut traces = 0;
    up.runs_until("retention to delete a plan", || {
        traces += 1;
        sender.send(&[exception(traces)]);
        low_watermarks().len() > 1 && !world.path("store/windows/000000/0000000001.plan").exists()
    });
    stop(&world, up);
    world.etg("repair --store store").succeeds();
    let (output, mut mended) = (world.cat(), None);
    for lost in [0..1, 1..2, 0..2] {
        low_watermarks()[lost].iter().for_each(|it| fs::remove_file(it).unwrap());
        assert!(world.etg("repair --store store").fails().contains("`etg accept-gap`"));
        assert!(world.etg("cat --store store").fails().contains("`etg accept-gap`"));
        assert!(accept_gap(&world, "").ends_with("nothing had to be given up\n"));
        // The command also makes a window that the cluster has left unfinished.
        assert!(world.cat().starts_with(&output));
        let numbers = cat(&world, "").0.into_iter().map(|it| it.strip_suffix(":1")?.parse().ok());
        let mut numbers: Vec<u128> = numbers.collect::<Option<_>>().unwrap();
        numbers.sort();
        assert!(
            numbers.is_sorted_by(|a, b| a < b) && numbers.last() <= Some(&traces),
            "{numbers:?}"
        );
        assert!(world.cat().starts_with(&mended.replace(world.cat()).unwrap_or_default()));
    }
    let mut up = world.up_receiving(&sender, SHORT);
    send_and_await(&world, &mut up, &sender, traces + 1);
}

#[test]
fn a_store_goes_on_without_the_plans_of_all_windows_that_retention_has_kept() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, &format!("{SHORT} --retain 1s"));
    let mut traces = 0;
    up.runs_until("retention", || {
        traces += 1;
        sender.send(&[exception(traces)]);
        world.path("store/low-watermarks/0000000000").exists()
    });
    stop(&world, up);
    world.stored("plan").iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    assert!(world.etg("accept-gap --store store").fails().contains("add --yes"));
    let mut command = world.etg("accept-gap --store store --yes");
    assert!(command.exits().success(), "there is no way on: {}", command.stderr());
    assert!(accept_gap(&world, "").starts_with("nothing that is needed"));
    let mut up = world.up_receiving(&sender, SHORT);
    let output = send_and_await(&world, &mut up, &sender, traces + 1);
    assert!(output.contains(&format!("{traces}:1")), "the log had this trace: {output:?}");
}

#[test]
fn a_store_that_starts_over_keeps_its_traces_readable_and_tells_its_readers() {
    let (world, flags) = (World::new(1), "--collectors 1 --reach-time 300ms --lookback 1s");
    let mut up = world.up_live(&format!("{flags} --retain 2s"));
    let mut output = 0_u64;
    up.runs_until("retention", || {
        output += 1;
        world.append(0, line(&output.to_string(), 1, "op", "error=1"));
        world.await_status("a trace", |status| status["counts"]["traces"] == output);
        world.path("store/low-watermarks/0000000000").exists()
    });
    world.kill_everything();
    let kept = world.cat();
    world.etg("cat --store store --checkpoint reader").succeeds();
    world.stored("plan").iter().for_each(|plan| fs::remove_file(plan).unwrap());
    assert!(accept_gap(&world, "--streams streams --yes").contains("go on from window 0;"));
    let aside = world.etg("cat --format lines --store ./store/rewound/1").succeeds().stdout();
    assert_eq!(aside, kept);
    world.assert_completes(&mut world.up(flags));
    let complaint = world.etg("cat --store store --checkpoint reader").fails();
    assert!(complaint.contains("put back"), "{complaint}");
}

const FILE_BY_TIME: &str = "--collectors 1 --reach-time 300ms --lookback 1h";

/// Trace a has a span in the start of the file, which is freed. Returns the command, once it has met the loss of all plans.
fn lose_all_plans_and_the_start_of_a_file(world: &World, flags: &str, consent: &str) -> Process {
    let mut up = world.up_live(flags);
    let first = line("a", 1, "op", "n=1");
    world.append(
        0,
        [first.clone(), line("b", 1, "op", "n=2"), line("a", 2, "op", "error=1")].concat(),
    );
    world.pad_streams(10);
    world.await_traces(&mut up, 1);
    world.kill_everything();
    let mut lines = fs::read(world.stream(0)).unwrap();
    lines[..first.len()].fill(0);
    fs::write(world.stream(0), lines).unwrap();
    world.stored("plan").iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    world.etg(&format!("accept-gap --store store --streams streams {consent}"))
}

/// With a reach in lines, no consent can bring back the numbers of the lines.
#[test]
fn a_file_whose_start_was_freed_is_not_read_from_there_again() {
    for (flags, consent) in [(FILE_BY_TIME, ""), ("--collectors 1 --reach 5", "--yes")] {
        let world = World::new(1);
        let mut command = lose_all_plans_and_the_start_of_a_file(&world, flags, consent);
        let complaint = command.fails() + &String::from_utf8(command.stdout()).unwrap();
        assert!(
            complaint.contains("was freed") && !world.path("store/rewound").exists(),
            "{complaint}"
        );
    }
}

#[test]
fn a_store_goes_on_without_all_its_plans_and_the_start_of_a_file() {
    let world = World::new(1);
    let mut command = lose_all_plans_and_the_start_of_a_file(&world, FILE_BY_TIME, "--yes");
    assert!(command.exits().success(), "there is no way on: {}", command.stderr());
    let mut up = world.up_live(FILE_BY_TIME);
    world.await_traces(&mut up, 1);
    assert!(world.etg("cat --store store").succeeds().stderr().contains("possibly incomplete"));
    assert_eq!(world.json("status")["counts"]["malformed"], 0);
}

/// Frees the file up to the start of trace c, as its owner may once later windows are finished, and loses their plans.
/// `margin` more bytes are kept. The plans that are left have read trace a, and with `has_read_b` trace b too.
fn lose_the_newest_plans_and_the_start_of_a_file(
    world: &World,
    flags: &str,
    (has_read_b, margin): (bool, usize),
) -> Process {
    let mut up = world.up_live(flags);
    let mut kept = Vec::new();
    let mut freed = 0;
    for (count, id) in (1..).zip(["a", "b", "c"]) {
        freed = world.streams_bytes() as usize;
        if id == "b" || id == "c" && has_read_b {
            kept = world.stored("plan");
        }
        world.append(0, line(id, 1, "op", &format!("error=1&text={}", "x".repeat(600))));
        world.await_traces(&mut up, count);
    }
    world.kill_everything();
    let mut lines = fs::read(world.stream(0)).unwrap();
    lines[..freed - margin].fill(0);
    fs::write(world.stream(0), lines).unwrap();
    let lost = world.stored("plan").into_iter().filter(|it| !kept.contains(it));
    lost.for_each(|plan| flip_a_bit(&plan, |bytes| bytes / 2));
    world.etg("accept-gap --store store --streams streams --yes")
}

#[test]
fn a_store_goes_on_without_its_newest_plans_and_the_start_of_a_file() {
    for (has_read_b, margin) in [(false, 512), (true, 512), (true, 100)] {
        let (world, kept) = (World::new(1), (has_read_b, margin));
        let mut command = lose_the_newest_plans_and_the_start_of_a_file(&world, FILE_BY_TIME, kept);
        let said = String::from_utf8(command.succeeds().stdout()).unwrap();
        assert!(
            said.contains("gives up its bytes"),
            "the cluster cannot go on, with {kept:?}: {said}"
        );
        assert!(accept_gap(&world, "--streams streams").starts_with("nothing that is needed"));
        world.append(0, [line("a", 2, "op", "error=1"), line("d", 1, "op", "error=1")].concat());
        world.up(FILE_BY_TIME).succeeds();
        let lines = String::from_utf8(world.cat()).unwrap();
        let traces = String::from_iter(lines.split_terminator("\n\n").map(|it| &it[..1]));
        // The line after a cursor whose checksum is broken is given up too.
        let expected = match kept {
            (false, _) => "acd",
            (true, 512) => "abcd",
            (true, _) => "abd",
        };
        let mut sorted = Vec::from_iter(traces.chars());
        sorted.sort_unstable();
        assert_eq!(String::from_iter(sorted), expected, "{kept:?}");
        assert_eq!(world.json("status")["counts"]["malformed"], 0);
    }
}

#[test]
fn with_a_reach_in_lines_the_command_then_refuses_and_sets_nothing_aside() {
    let (world, flags) = (World::new(1), "--collectors 1 --reach 0");
    let mut command = lose_the_newest_plans_and_the_start_of_a_file(&world, flags, (false, 512));
    let complaint = command.fails();
    assert!(complaint.contains("was freed") && !world.path("store/rewound").exists());
}

#[test]
fn a_file_of_protobuf_is_read_on_from_its_first_whole_record() {
    let (world, flags) = (World::new(1), format!("{FILE_BY_TIME} --input otlp-proto"));
    let mut up = world.up_live(&flags);
    hold::send(&world, 0, &[span(2, 2, 1, SpanKind::Internal), exception(1)]);
    let freed = world.streams_bytes() as usize / 2;
    (2..=3).for_each(|trace| hold::send(&world, 0, &[exception(trace)]));
    up.runs_until("all traces", || cat(&world, "").0.len() == 3);
    world.kill_everything();
    let mut records = fs::read(world.stream(0)).unwrap();
    records[..freed].fill(0);
    fs::write(world.stream(0), records).unwrap();
    // The second time, the gap is there already.
    for _ in 0..2 {
        world.stored("plan").iter().for_each(|plan| fs::remove_file(plan).unwrap());
        accept_gap(&world, "--streams streams --yes");
        let mut up = world.up_live(&flags);
        up.runs_until("the traces", || cat(&world, "").0.len() == 2);
        let (mut traces, warnings) = cat(&world, "");
        traces.sort();
        assert_eq!(traces, ["2:1", "3:1"]);
        assert!(warnings.contains("02 is possibly incomplete"), "{warnings}");
        world.kill_everything();
    }
}

#[test]
fn one_run_deals_with_lost_plans_at_both_ends_of_a_store() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    (1..=6).for_each(|trace| _ = send_and_await(&world, &mut up, &sender, trace));
    stop(&world, up);
    let plans = world.stored("plan");
    plans[..3].iter().for_each(|plan| fs::remove_file(plan).unwrap());
    flip_a_bit(&plans[plans.len() - 1], |bytes| bytes / 2);
    let said = accept_gap(&world, "");
    assert!(said.contains("so they are listed again"), "{said}");
    let said = accept_gap(&world, "");
    assert!(said.starts_with("nothing that is needed"), "the first run has left this: {said}");
    let mut up = world.up_receiving(&sender, LONG);
    send_and_await(&world, &mut up, &sender, 7);
    up.runs_until("every trace", || cat(&world, "").0.len() == 7);
}

/// The first stand-ins list nothing, as no window needs them any more. One that is planned anew does.
#[test]
fn stand_ins_that_a_rewind_makes_needed_again_cost_no_trace() {
    rewind_into_stand_ins(false);
}

#[test]
fn nor_do_they_if_the_rewind_is_interrupted_and_what_it_has_set_aside_is_readable() {
    rewind_into_stand_ins(true);
}

fn rewind_into_stand_ins(is_interrupted: bool) {
    let (world, flags) = (World::new(1), "--collectors 1 --reach 100");
    let mut up = world.up_live(flags);
    let mut plans_by_round = Vec::new();
    for round in 1..=14 {
        let plans = world.stored("plan").len();
        plans_by_round.push(plans);
        world.append(0, line(&round.to_string(), 1, "op", "error=1") + &"\n".repeat(59));
        up.runs_until("a plan", || world.stored("plan").len() > plans);
        world.await_status("all parts", |status| status["counts"]["windows_open"] == 0);
    }
    world.kill_everything();
    let (plans, later) = (world.stored("plan"), plans_by_round[6]);
    let (output, aside) = (world.cat(), world.path("store/rewound/1"));
    for lost in [&plans[1..later], &plans[later..]] {
        lost.iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
        if is_interrupted && lost[0] == plans[later] {
            // Something that is in the way stops the command: before the renames, among them, and after them.
            let fail = || world.etg("accept-gap --store store --streams streams").fails();
            fs::create_dir(world.path("store/rewound")).unwrap();
            fs::write(&aside, "").unwrap();
            fail();
            fs::remove_file(&aside).unwrap();
            let plan = plans[later + 2].strip_prefix(world.path("store")).unwrap();
            for obstacle in [aside.join(plan), aside.join("manifest")] {
                fs::create_dir_all(&obstacle).unwrap();
                fail();
                fs::remove_dir(&obstacle).unwrap();
            }
        }
        assert!(!accept_gap(&world, "--streams streams").contains("also gives up"));
    }
    let aside = world.etg("cat --format lines --store ./store/rewound/1").succeeds().stdout();
    assert_eq!([world.cat(), aside].concat(), output);
    world.assert_completes(&mut world.up(flags));
}

#[test]
fn files_can_be_planned_anew_from_before_the_gap_of_earlier_lost_plans() {
    let (world, flags) = (World::new(1), "--collectors 1 --reach-time 300ms --lookback 1h");
    let mut up = world.up_live(flags);
    let mut plans_by_round = Vec::new();
    for round in 1..=8_u64 {
        world.append(0, line(&round.to_string(), 1, "op", "error=1"));
        world.await_status("the trace", |status| status["counts"]["traces"] == round);
        plans_by_round.push(world.stored("plan").len());
    }
    up.runs_until("a checkpoint", || world.path("store/tables").exists());
    world.kill_everything();
    let (plans, [first, second, last]) =
        (world.stored("plan"), [0, 1, 4].map(|it| plans_by_round[it]));
    let lose = |lost: &[PathBuf]| {
        lost.iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
        accept_gap(&world, "--streams streams")
    };
    // The stream is empty for a while, so that the first loss makes a gap. No window may need it then.
    wait_for("all windows", || {
        accept_gap(&world, "--streams streams");
        (world.json("status")["counts"]["windows_open"] == 0).then_some(())
    });
    let lines = fs::read(world.stream(0)).unwrap();
    fs::write(world.stream(0), "").unwrap();
    assert!(lose(&plans[second..last]).contains("also gives up those spans"));
    fs::write(world.stream(0), lines).unwrap();
    lose(&plans[first..]);
    world.end_streams();
    let mut up = world.up(flags);
    assert!(up.exits().success(), "the cluster halts at the old gap: {}", up.stderr());
    world.assert_completes(&mut up);
    assert_eq!(world.etg("cat --store store").succeeds().stderr(), "");
    world.etg("verify --store store --streams streams").succeeds();
}

/// The second loss begins before the gap of the first if `is_before_gap`. Returns what `etg cat` prints in the end.
fn lose_plans_of_a_log_twice(is_before_gap: bool) -> (Vec<String>, String) {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, LONG);
    let mut plans_by_round = Vec::new();
    for trace in 1..=8 {
        if trace == 4 {
            sender.send(&[span(9, 2, 1, SpanKind::Internal)]);
        }
        send_and_await(&world, &mut up, &sender, trace);
        plans_by_round.push(world.stored("plan").len());
    }
    up.runs_until("a checkpoint", || world.path("store/tables").exists());
    stop(&world, up);
    let plans = world.stored("plan");
    let lose = |lost: &[PathBuf]| {
        lost.iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
        accept_gap(&world, "")
    };
    // The segment with that span of trace 9 cannot be read for a while, so that the first loss makes a gap.
    let intact = fs::read(segment(&world, 3)).unwrap();
    flip_a_bit(&segment(&world, 3), |_| 0);
    assert!(lose(&plans[plans_by_round[1]..plans_by_round[4]]).contains("also gives up those"));
    fs::write(segment(&world, 3), intact).unwrap();
    lose(&plans[plans_by_round[if is_before_gap { 0 } else { 6 }]..]);
    assert!(accept_gap(&world, "").starts_with("nothing that is needed"));

    let mut up = world.up_receiving(&sender, LONG);
    sender.send(&[exception(9)]);
    up.runs_until("trace 9", || cat(&world, "").0.iter().any(|it| it.starts_with("9:")));
    let (mut traces, warnings) = cat(&world, "");
    traces.sort();
    (traces, warnings)
}

#[test]
fn a_log_that_is_planned_anew_from_before_such_a_gap_gives_every_trace_whole() {
    let (traces, warnings) = lose_plans_of_a_log_twice(true);
    assert_eq!(traces, ["1:1", "2:1", "3:1", "4:1", "5:1", "6:1", "7:1", "8:1", "9:1,2"]);
    assert_eq!(warnings, "");
}

#[test]
fn such_a_gap_stays_if_only_later_windows_are_planned_anew() {
    let (traces, warnings) = lose_plans_of_a_log_twice(false);
    assert_eq!(traces, ["1:1", "2:1", "3:1", "4:1", "5:1", "6:1", "7:1", "8:1", "9:1"]);
    assert!(warnings.contains("09 is possibly incomplete"), "{warnings}");
}
