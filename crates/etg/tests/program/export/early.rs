//! `etg export otlp --early`, as a backend sees it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use etg_harness::{Jaeger, Signal};
use etg_otlp::proto::trace::v1::span::SpanKind;

use super::otlp::export;
use super::pipeline::spans_in_jaeger;
use super::receiver::{Answer, Receiver};
use super::*;
use crate::harness::{Process, Sender};
use crate::hold::{FLAGS, callee, exception, send, span, timeout};

const TRACES: std::ops::Range<u128> = 1..41;

/// For each trace that the backend has, the numbers of its spans as they came.
fn numbers(receiver: &Receiver) -> Vec<String> {
    let digits = |ids: &Vec<String>| ids.iter().map(|it| it.trim_start_matches('0')).collect();
    receiver.taken().values().map(digits).collect()
}

#[track_caller]
fn assert_numbers(receiver: &Receiver, expected: &str) {
    assert_eq!(numbers(receiver), vec![expected; TRACES.count()]);
}

#[track_caller]
fn await_numbers(exporter: &mut Process, receiver: &Receiver, expected: &str) {
    exporter.runs_until(expected, || {
        let numbers = numbers(receiver);
        numbers.len() == TRACES.count() && numbers.iter().all(|it| it.len() >= expected.len())
    });
    assert_numbers(receiver, expected);
}

fn further(trace: u128) -> etg_otlp::proto::trace::v1::Span {
    span(trace, 4, 1, SpanKind::Internal)
}

/// The exporter starts when the traces are held already. Its second copy takes a share over, and then all.
#[test]
fn each_span_is_sent_once_and_before_its_trace_is_released() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let _up = world.up_live(&format!("{FLAGS} --hold 1h"));
    send(&world, 0, &Vec::from_iter(TRACES.flat_map(|it| timeout(it, "bank"))));
    world.await_status("held traces", |it| it["counts"]["arriving"] == TRACES.count());
    let mut first = export(&world, &receiver, "grpc", "--early --shares 4");
    await_numbers(&mut first, &receiver, "12");

    let mut second = export(&world, &receiver, "grpc", "--early --shares 4");
    send(&world, 0, &Vec::from_iter(TRACES.map(further)));
    await_numbers(&mut second, &receiver, "124");
    assert_eq!(world.cat(), b"");

    first.signal(Signal::TERM);
    first.exits();
    send(&world, 0, &Vec::from_iter(TRACES.map(callee)));
    await_numbers(&mut second, &receiver, "1243");
    world.end_streams();
    second.succeeds();
    assert_numbers(&receiver, "1243");
    assert_eq!(hold::cat(&world, "").0.len(), TRACES.count());
}

#[test]
fn a_mark_comes_with_one_span_again_and_an_exporter_without_the_flag_gets_whole_traces() {
    let world = World::new(1);
    let [early, plain] = [(); 2].map(|()| Receiver::start(|_, _| Answer::Accept));
    let _up = world.up_live(&format!("{FLAGS} --hold 1h"));
    let mut exporters =
        [export(&world, &early, "grpc", "--early"), export(&world, &plain, "http", "")];
    send(&world, 0, &Vec::from_iter(TRACES.flat_map(|it| timeout(it, "bank"))));
    await_numbers(&mut exporters[0], &early, "12");
    let marks = |receiver: &Receiver| {
        let resources = receiver.calls().into_iter().flat_map(|it| it.request.resource_spans);
        let marked = resources.filter(|it| format!("{:?}", it.resource).contains("hold_expired"));
        marked.flat_map(|it| it.scope_spans).map(|it| it.spans.len()).sum::<usize>()
    };
    assert_eq!((marks(&early), plain.calls().len()), (0, 0));
    world.end_streams();
    exporters.iter_mut().for_each(|it| _ = it.succeeds());
    assert_numbers(&early, "122");
    assert_numbers(&plain, "12");
    assert_eq!([marks(&early), marks(&plain)], [TRACES.count(), 2 * TRACES.count()]);
}

/// The backend refuses the pieces until the rest has been read, and the exporter is killed and loses the flag meanwhile.
#[test]
fn pieces_that_were_refused_are_sent_although_the_rest_has_left_their_spans_out() {
    let is_mended = Arc::new(AtomicBool::new(false));
    let accepts = is_mended.clone();
    let receiver = Receiver::start(move |_, _| match accepts.load(SeqCst) {
        true => Answer::Accept,
        false => Answer::Invalid,
    });
    let has_seen = |count| {
        span_ids(receiver.calls().into_iter().map(|it| it.request))
            .values()
            .any(|ids| BTreeSet::from_iter(ids).len() == count)
    };
    let world = World::new(1);
    let _up = world.up_live(&format!("{FLAGS} --hold 1h"));
    let mut exporter = export(&world, &receiver, "grpc", "--early");
    send(&world, 0, &timeout(1, "bank"));
    exporter.runs_until("the piece", || has_seen(2));
    send(&world, 0, &[callee(1)]);
    exporter.runs_until("the rest", || has_seen(3));
    linger(3);
    exporter.signal(Signal::KILL);
    is_mended.store(true, SeqCst);
    let mut exporter = export(&world, &receiver, "grpc", "");
    exporter.runs_until("all spans", || {
        numbers(&receiver).first().is_some_and(|it| BTreeSet::from_iter(it.chars()).len() == 3)
    });
    assert!(exporter.stderr().contains("turns early pieces of held traces off"));
}

#[test]
fn a_trace_is_sent_whole_if_retention_has_deleted_a_piece_that_was_refused() {
    let is_mended = Arc::new(AtomicBool::new(false));
    let accepts = is_mended.clone();
    let receiver = Receiver::start(move |_, _| match accepts.load(SeqCst) {
        true => Answer::Accept,
        false => Answer::Invalid,
    });
    let world = World::new(1);
    let _up = world.up_live(&format!("{FLAGS} --hold 1h --retain 1s"));
    let mut exporter = export(&world, &receiver, "grpc", "--early");
    send(&world, 0, &timeout(1, "bank"));
    exporter.runs_until("the piece", || !receiver.calls().is_empty());
    let parts = world.stored("part");
    world.etg("export release --store store otlp-grpc").succeeds();
    let mut others = 2..;
    exporter.runs_until("the deletion of the piece", || {
        send(&world, 0, &[exception(others.next().unwrap())]);
        linger(1);
        parts.iter().all(|it| !it.exists())
    });
    // Retention waits for the exporter again, so that it does not miss the release.
    fs::remove_file(world.path("store/exports/grpc/released")).unwrap();
    send(&world, 0, &[callee(1)]);
    is_mended.store(true, SeqCst);
    exporter.runs_until("the whole trace", || {
        let spans = receiver.taken().remove(&format!("{:032x}", 1)).unwrap_or_default();
        BTreeSet::from_iter(spans).len() == 3
    });
}

/// The distinct numbers of the spans that the backend has of a `trace`.
fn distinct(receiver: &Receiver, trace: u128) -> usize {
    let spans = receiver.taken().remove(&format!("{trace:032x}")).unwrap_or_default();
    BTreeSet::from_iter(spans).len()
}

fn objects_in(folder: &std::path::Path) -> Vec<std::path::PathBuf> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    files.filter(|it| !it.to_string_lossy().contains('#')).collect()
}

/// The backend refuses the pieces of the traces 1 and 2, and takes the rest of the first. Then the copies of those pieces are
/// lost, and the second trace is released. Trace 9 was never held.
fn assert_whole_after_a_loss(is_stopped: bool, lose: fn(&std::path::Path)) {
    let is_mended = Arc::new(AtomicBool::new(false));
    let accepts = is_mended.clone();
    let receiver = Receiver::start(move |_, spans| {
        let is_refused = |(trace, ids): (&String, &Vec<String>)| {
            !trace.ends_with('9') && ids.iter().any(|it| !it.ends_with('3'))
        };
        match accepts.load(SeqCst) || !spans.iter().any(is_refused) {
            true => Answer::Accept,
            false => Answer::Invalid,
        }
    });
    let world = World::new(1);
    let _up = world.up_live(&format!("{FLAGS} --hold 1h"));
    let mut exporter = export(&world, &receiver, "grpc", "--early");
    send(&world, 0, &[timeout(1, "bank"), timeout(2, "bank")].concat());
    exporter.runs_until("the pieces", || !receiver.calls().is_empty());
    send(&world, 0, &[callee(1), exception(9)]);
    let folder = world.path("store/exports/grpc");
    let spans_in = |it: &std::path::PathBuf| -> u32 {
        it.file_name().unwrap().to_str().unwrap().split('-').next().unwrap().parse().unwrap()
    };
    let objects = || objects_in(&folder.join("set-aside"));
    exporter.runs_until("the pieces to be set aside", || {
        objects().iter().map(spans_in).sum::<u32>() == 4
            && [distinct(&receiver, 1), distinct(&receiver, 9)] == [1, 1]
    });
    // The first new checkpoint may have been under way, but the second has passed all that.
    let checkpoints = || {
        let files = objects_in(&folder).into_iter();
        files.filter(|it| it.extension().is_some_and(|it| it == "checkpoint")).max()
    };
    for _ in 0..2 {
        let known = checkpoints();
        exporter.runs_until("a checkpoint", || {
            send(&world, 0, &[span(7, 1, 0, SpanKind::Server)]);
            checkpoints() > known
        });
    }
    exporter.signal(if is_stopped { Signal::KILL } else { Signal::STOP });
    objects().iter().for_each(|it| lose(it));
    if is_stopped {
        exporter.exits();
        is_mended.store(true, SeqCst);
        exporter = export(&world, &receiver, "grpc", "--early");
    } else {
        is_mended.store(true, SeqCst);
        exporter.signal(Signal::CONT);
    }
    exporter.runs_until("the first trace, whole", || distinct(&receiver, 1) == 3);
    send(&world, 0, &[callee(2)]);
    exporter.runs_until("the second trace, whole", || distinct(&receiver, 2) == 3);
    assert_eq!(numbers(&receiver)[2], "1", "other output is sent again");
}

#[test]
fn a_trace_becomes_whole_if_a_piece_that_was_set_aside_is_damaged() {
    assert_whole_after_a_loss(false, |object| fs::write(object, "damaged").unwrap());
}

#[test]
fn a_trace_becomes_whole_if_a_piece_that_was_set_aside_is_removed_while_no_exporter_runs() {
    assert_whole_after_a_loss(true, |object| fs::remove_file(object).unwrap());
}

/// Each round adds 35 MB, so the second piece is of a trace of over 64 MiB, and so is the third.
#[test]
fn a_giant_trace_gets_pieces_which_have_only_its_new_spans() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let _up = world.up_live(&format!("{FLAGS} --hold 1h"));
    let mut exporter = export(&world, &receiver, "grpc", "--early");
    let step = |number, bytes| etg_otlp::proto::trace::v1::Span {
        name: "a".repeat(bytes),
        ..span(1, number, 1, SpanKind::Internal)
    };
    let count = || receiver.taken().into_values().flatten().count();
    send(&world, 0, &timeout(1, "bank"));
    let mut sent = 2;
    for (numbers, bytes) in [(10..45, 1 << 20), (45..80, 1 << 20), (80..81, 1)] {
        sent += numbers.clone().count();
        numbers.for_each(|it| send(&world, 0, &[step(it, bytes)]));
        exporter.runs_until("a piece", || {
            linger(1);
            count() >= sent
        });
    }
    let mut show = world.etg(&format!("show --store store {:032x} --json", 1));
    let shown: serde_json::Value = serde_json::from_slice(&show.succeeds().stdout()).unwrap();
    assert!(shown.to_string().contains("server.address"), "the last piece is taken for a snapshot");
    send(&world, 0, &[callee(1)]);
    world.end_streams();
    exporter.succeeds();
    assert_eq!((count(), distinct(&receiver, 1)), (sent + 1, sent + 1));
}

/// The root fails too, in another tenant, and comes last.
#[test]
fn a_trace_whose_tenant_changes_goes_whole_to_the_new_one() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let _up = world.up_live("--input otlp-json --collectors 1 --reach-time 1s --hold 1h");
    let mut exporter = export(&world, &receiver, "grpc", "--early --tenant-header x-team");
    for (id, parent, team) in [(2, format!("{:016x}", 1), "child"), (1, String::new(), "root")] {
        let span = serde_json::json!({
            "traceId": format!("{:032x}", 1), "spanId": format!("{id:016x}"), "parentSpanId": parent,
            "name": "op", "startTimeUnixNano": id, "endTimeUnixNano": id, "status": {"code": 2},
        });
        let team = serde_json::json!({"key": "deployment.environment.name", "value": {"stringValue": team}});
        let resource = serde_json::json!({"resource": {"attributes": [team]}, "scopeSpans": [{"spans": [span]}]});
        world.append(0, format!("{}\n", serde_json::json!({"resourceSpans": [resource]})));
        exporter.runs_until("a request", || receiver.calls().len() == 3 - id);
    }
    let spans = |request| span_ids([request]).into_values().flatten().count();
    let sent =
        receiver.calls().into_iter().map(|it| (it.headers["x-team"].clone(), spans(it.request)));
    assert_eq!(format!("{:?}", Vec::from_iter(sent)), r#"[("child", 1), ("root", 2)]"#);
}

#[test]
fn it_excludes_a_condition_a_limit_and_a_drop_policy() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let drop =
        "{name: none, type: drop, drop: {drop_sub_policy: [{name: all, type: always_sample}]}}";
    let config = format!("policies: [{drop}]");
    fs::write(world.path("drop.yaml"), config).unwrap();
    let reconfigure = |flags: &str| world.etg(&format!("reconfigure --store store {flags}"));
    let early = |flags: &str| export(&world, &receiver, "grpc", &format!("--early {flags}"));
    let _up = world.up_live(FLAGS);
    assert!(early("--where name==\"a\"").fails().contains("cannot be used with"));

    let mut exporter = early("");
    send(&world, 0, &[exception(1)]);
    exporter.runs_until("a trace", || !receiver.calls().is_empty());
    let conflicts = [("--export-limit 100", "--export-limit"), ("--policies drop.yaml", "`drop`")];
    for (flags, named) in conflicts {
        let refusal = reconfigure(flags).fails();
        assert!(refusal.contains(named) && refusal.contains("otlp-grpc has --early"), "{refusal}");
    }
    reconfigure("--hold 2m").succeeds();

    exporter.signal(Signal::KILL);
    exporter.exits();
    world.etg("status --store store --forget otlp-grpc").succeeds();
    for (flags, named) in conflicts.into_iter().rev() {
        reconfigure(flags).succeeds();
        let refusal = early("").fails();
        assert!(refusal.contains("--early cannot be used") && refusal.contains(named), "{refusal}");
    }
}

#[test]
fn jaeger_gets_held_traces_through_a_killed_receiver_and_a_killed_exporter() {
    let (world, sender) = (World::new(0), Sender::new());
    let jaeger = Jaeger::start(&world.path("logs")).unwrap();
    let _up = world.up_receiving(&sender, "--run-dir run --reach-time 1s --hold 1h");
    let to = format!("--to http://127.0.0.1:{}", jaeger.grpc_port);
    let start = || world.etg(&format!("export otlp --store store {to} --early --shares 2"));
    let have = |spans: usize| {
        let ids = |trace| spans_in_jaeger(&jaeger, &format!("{trace:032x}"));
        TRACES.map(ids).all(|it| it.is_some_and(|it| it.len() == spans))
    };
    let mut exporters = [start(), start()];
    sender.send(&Vec::from_iter(TRACES.flat_map(|it| timeout(it, "bank"))));
    exporters[0].runs_until("the first pieces", || have(2));

    world.nodes().iter().find(|it| it.role == "receiver").unwrap().kill();
    sender.send(&Vec::from_iter(TRACES.map(further)));
    exporters[0].signal(Signal::KILL);
    exporters[1].runs_until("the second pieces", || have(3));
    assert_eq!(world.cat(), b"");

    exporters[1].signal(Signal::KILL);
    sender.send(&Vec::from_iter(TRACES.map(callee)));
    let mut exporter = start();
    exporter.runs_until("whole traces", || have(4));
    exporter.runs_until("their release", || hold::cat(&world, "").0.len() == TRACES.count());
}
