//! Exporters whose backend fails, and what `etg status` says of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use etg_harness::{Signal, free_port};
use etg_store::CheckpointLog;
use serde_json::Value;

use super::otlp::{PROTOCOLS, export};
use super::receiver::{Answer, Receiver};
use super::*;
use crate::harness::wait_for;

/// A backend that gives `answer` while the returned flag is set, as it is at first.
pub fn broken_backend(answer: Answer) -> (Receiver, Arc<AtomicBool>) {
    let is_broken = Arc::new(AtomicBool::new(true));
    let flag = is_broken.clone();
    (
        Receiver::start(move |_, _| if flag.load(SeqCst) { answer } else { Answer::Accept }),
        is_broken,
    )
}

fn sentence(status: &Value) -> &str {
    status["verdict"]["sentence"].as_str().unwrap()
}

#[test]
fn traces_on_which_the_backend_fails_block_no_others() {
    let world = finished_world();
    let mut others = stored_span_ids(&world);
    // The very first trace is among them, so nothing has been accepted when it fails.
    let bad = [field(&world.cat(), 0), others.keys().nth(70).unwrap().clone()];
    let bad = bad.map(|id| format!("{id:0>32}"));
    others.retain(|id, _| !bad.contains(id));
    for protocol in PROTOCOLS {
        let is_bad = bad.clone();
        let receiver = Receiver::start(move |_, spans| {
            if is_bad.iter().any(|id| spans.contains_key(id)) {
                Answer::Fail
            } else {
                Answer::Accept
            }
        });
        let log = export(&world, &receiver, protocol, "").fails();
        assert!(log.contains(bad[0].trim_start_matches('0')) && log.contains("a crash"), "{log}");
        assert_same(&receiver.taken(), &others);
    }
}

#[test]
fn a_backend_that_fails_on_everything_for_a_while_loses_nothing_and_is_named() {
    let (world, (receiver, is_broken)) = (World::new(2), broken_backend(Answer::Fail));
    let mut up = world.up_live("--collectors 2 --reach-time 200ms");
    let exporter = export(&world, &receiver, "http", "");
    append_trace(&world, "a11", 2, 100);
    let status = world.await_condition("reader_failing");
    assert!(
        sentence(&status).contains("exporter otlp-http") && sentence(&status).contains("a crash")
    );
    append_trace(&world, "b22", 2, 100);
    wait_for("more failures", || (receiver.calls().len() > 8).then_some(()));

    // Its checkpoint must not have passed what it has set aside.
    drop(exporter);
    let mut exporter = export(&world, &receiver, "http", "");
    let calls = receiver.calls().len();
    wait_for("another failure", || (receiver.calls().len() > calls + 2).then_some(()));
    is_broken.store(false, SeqCst);
    world.await_condition("flowing");
    world.end_streams();
    up.succeeds();
    exporter.succeeds();
    assert_same(&receiver.taken(), &stored_span_ids(&world));
}

/// A backend that gives `answer` to the traces whose IDs are short and start with `bad`, while the returned flag is set.
pub fn picky_backend(answer: Answer) -> (Receiver, Arc<AtomicBool>) {
    let is_picky = Arc::new(AtomicBool::new(true));
    let flag = is_picky.clone();
    let receiver = Receiver::start(move |_, spans| {
        let mut ids = spans.keys().map(|id| id.trim_start_matches('0'));
        let has_bad = ids.any(|id| id.starts_with("bad") && id.len() < 10);
        if has_bad && flag.load(SeqCst) { answer } else { Answer::Accept }
    });
    (receiver, is_picky)
}

/// Adds a trace, and waits until the backend has it.
pub fn export_one_more(world: &World, receiver: &Receiver, id: &str) {
    append_trace(world, id, 2, 100);
    wait_for("the next trace", || receiver.taken().get(&format!("{id:0>32}")).map(drop));
}

/// Adds a `bad` trace, and then a `good` one, after which the export over HTTP sets the first aside.
pub fn set_one_aside(world: &World, receiver: &Receiver, bad: &str, good: &str) {
    let before = objects_set_aside(world);
    append_trace(world, bad, 1, 100);
    let sent = || span_ids(receiver.calls().into_iter().map(|it| it.request));
    wait_for("its refusal", || sent().remove(&format!("{bad:0>32}")));
    export_one_more(world, receiver, good);
    wait_for("its object", || (objects_set_aside(world) > before).then_some(()));
}

/// Leaves out staging files (`NAME#N`), since one exists before its object does and briefly beside it.
fn objects_set_aside(world: &World) -> usize {
    let files = fs::read_dir(world.path("store/exports/http/set-aside")).into_iter().flatten();
    files.flatten().filter(|file| !file.file_name().to_string_lossy().contains('#')).count()
}

/// A trace that is exported just before an exporter is killed can be sent twice.
pub fn assert_has_all(world: &World, receiver: &Receiver) {
    let as_sets = |mut traces: SpanIds| {
        for spans in traces.values_mut() {
            spans.sort();
            spans.dedup();
        }
        traces
    };
    assert_same(&as_sets(receiver.taken()), &as_sets(stored_span_ids(world)));
}

#[test]
fn a_trace_that_alone_fails_leaves_a_warning_and_is_sent_until_it_is_accepted() {
    for answer in [Answer::Fail, Answer::Invalid, Answer::Unavailable] {
        let (world, (receiver, is_picky)) = (World::new(2), picky_backend(answer));
        let mut up = world.up_live("--collectors 2 --reach-time 200ms");
        let exporter = export(&world, &receiver, "grpc", "");
        append_trace(&world, "bad", 2, 100);
        (1..=8).for_each(|number| export_one_more(&world, &receiver, &number.to_string()));
        world.await_warning("2 spans that its backend has refused will be sent again");
        export_one_more(&world, &receiver, "9");
        world.await_condition("flowing");

        // The list of what is waiting survives a crash.
        drop(exporter);
        is_picky.store(false, SeqCst);
        let mut exporter = export(&world, &receiver, "grpc", "");
        world.end_streams();
        exporter.succeeds();
        world.assert_completes(&mut up);
        assert_has_all(&world, &receiver);
    }
}

#[test]
fn a_copy_that_cannot_be_read_is_kept_and_is_sent_once_it_is_restored() {
    let (world, (receiver, is_picky)) = (World::new(1), picky_backend(Answer::Fail));
    let mut up = world.up_live(shares::IN_TIME);
    let exporter = export(&world, &receiver, "http", "");
    set_one_aside(&world, &receiver, "bad", "1");
    // Once the checkpoint has passed the trace, the copy is all that the export has of it.
    linger(3);
    drop(exporter);
    world.end_streams();
    up.succeeds();
    is_picky.store(false, SeqCst);
    let folder = fs::read_dir(world.path("store/exports/http/set-aside")).unwrap();
    let copies = BTreeMap::from_iter(folder.flatten().map(|it| (it.path(), fs::read(it.path()))));
    copies.keys().for_each(|path| fs::write(path, "damaged").unwrap());
    assert!(export(&world, &receiver, "http", "").fails().contains("cannot be read"));
    for (path, bytes) in copies {
        assert!(path.exists(), "it was deleted");
        fs::write(path, bytes.unwrap()).unwrap();
    }
    export(&world, &receiver, "http", "").succeeds();
    assert_has_all(&world, &receiver);
}

#[test]
fn neither_a_giant_trace_nor_hundreds_in_a_row_that_fail_block_the_export() {
    let (world, (receiver, is_picky)) = (World::new(2), picky_backend(Answer::Fail));
    append_trace(&world, "bad", 20, 1_000_000);
    (0..300).for_each(|number| append_trace(&world, &format!("bad{number}"), 1, 100));
    let mut up = world.up_live("--collectors 2 --reach-time 2s");
    let mut exporter = export(&world, &receiver, "http", "--request-size 1500KB");
    world.await_all_traces(&mut up);
    world.await_status("all to be refused", |status| status.to_string().contains("320 spans that"));
    export_one_more(&world, &receiver, "600d");
    is_picky.store(false, SeqCst);
    world.end_streams();
    exporter.succeeds();
    world.assert_completes(&mut up);
    assert_has_all(&world, &receiver);
}

/// Exports a new trace of many spans, and returns whether that came in one request.
fn is_sent_in_one_piece(world: &World, receiver: &Receiver, id: u64) -> bool {
    let id = format!("{id:032x}");
    let line = |span| format!("{id}|{span}|{span:x}|0|9|svc|op|h|error=1\n");
    world.append(0, String::from_iter((1..=200).map(line)));
    wait_for("the trace", || receiver.taken().get(&id).filter(|it| it.len() == 200).map(drop));
    let is_whole = |spans: SpanIds| spans.get(&id).is_some_and(|it| it.len() == 200);
    receiver.calls().into_iter().any(|call| is_whole(span_ids([call.request])))
}

#[test]
fn spans_that_are_called_too_large_do_not_shrink_the_requests_of_others() {
    let (world, (receiver, _)) = (World::new(1), picky_backend(Answer::TooLarge));
    append_trace(&world, "bad", 4, 100);
    let _up = world.up_live("--collectors 1 --reach-time 200ms");
    let _exporter = export(&world, &receiver, "http", "");
    wait_for("a refusal", || receiver.calls().pop());
    assert!(is_sent_in_one_piece(&world, &receiver, 1));
}

#[test]
fn requests_grow_again_once_the_backend_takes_larger_ones() {
    let world = World::new(1);
    let receiver =
        Receiver::start(|call, _| if call == 0 { Answer::TooLarge } else { Answer::Accept });
    append_trace(&world, "a11", 2, 100);
    let _up = world.up_live("--collectors 1 --reach-time 200ms");
    let (mut exporter, mut ids) = (export(&world, &receiver, "http", ""), 0x1000..);
    wait_for("a lower size", || exporter.stderr().contains("requests of at most").then_some(()));
    exporter.runs_until("a large request", || {
        is_sent_in_one_piece(&world, &receiver, ids.next().unwrap())
    });
}

#[test]
fn a_pause_that_the_backend_asks_of_a_trace_that_is_set_aside_holds_no_other_back() {
    let (world, is_banned) = (World::new(1), Arc::new(AtomicBool::new(false)));
    let (bad, flag) = (format!("{:0>32}", "bad"), is_banned.clone());
    let receiver =
        Receiver::start(move |_, spans| match (spans.contains_key(&bad), flag.load(SeqCst)) {
            (false, _) => Answer::Accept,
            (true, false) => Answer::Fail,
            (true, true) => Answer::Ban,
        });
    append_trace(&world, "bad", 1, 100);
    let _up = world.up_live("--collectors 1 --reach-time 200ms");
    let mut exporter = export(&world, &receiver, "http", "");
    wait_for("a refusal", || receiver.calls().pop());
    export_one_more(&world, &receiver, "1");
    exporter
        .runs_until("it to be set aside", || world.path("store/exports/http/set-aside").exists());
    is_banned.store(true, SeqCst);
    exporter.runs_until("the ban", || receiver.calls().iter().any(|it| it.answer == Answer::Ban));
    export_one_more(&world, &receiver, "2");
}

/// How long the backend has gone without a refused request, in pauses of a second or more that lie after `since`.
fn rest_between_refusals(receiver: &Receiver, since: Instant) -> Duration {
    let refused = receiver.calls().into_iter().filter(|call| call.answer != Answer::Accept);
    let times = Vec::from_iter(refused.map(|call| call.at.max(since)).chain([Instant::now()]));
    let pauses = times.windows(2).map(|pair| pair[1] - pair[0]);
    pauses.filter(|pause| pause.as_secs() >= 1).sum()
}

/// The backend gives `answer` to all but three of a burst of so many `traces`, and accepts every later trace.
///
/// To find the three may take a request for each trace, so neither the requests nor their time are bounded here.
/// Only the rests are, which a backend does not need while it accepts new traces.
fn assert_searches_a_burst_without_resting(answer: Answer, traces: usize) {
    let world = World::new(1);
    (0..traces).for_each(|number| append_trace(&world, &format!("b{number}"), 1, 16));
    let mut up = world.up_live("--collectors 1 --reach-time 200ms");
    let output = world.await_all_traces(&mut up);
    let lines = output.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
    let burst = Vec::from_iter(lines.map(|line| format!("{:0>32}", field(line, 0))));
    let good = [1, 2, 3].map(|thirds| burst[thirds * traces / 3 - 1].clone());
    let bad = BTreeSet::from_iter(burst.into_iter().filter(|id| !good.contains(id)));
    let receiver = Receiver::start(move |_, spans| {
        if spans.keys().any(|id| bad.contains(id)) { answer } else { Answer::Accept }
    });
    let _exporter = export(&world, &receiver, "http", "");
    wait_for("the first request", || receiver.calls().pop());
    export_one_more(&world, &receiver, "c0");

    let (accepts_since, mut round) = (Instant::now(), 0);
    while !good.iter().all(|id| receiver.taken().contains_key(id)) {
        let rest = rest_between_refusals(&receiver, accepts_since);
        assert!(rest.as_secs() < 10, "good traces wait while the exporter rests for {rest:?}");
        round += 1;
        export_one_more(&world, &receiver, &format!("c{round}"));
    }
}

#[test]
fn good_traces_among_thousands_that_get_a_500_wait_for_no_needless_rest() {
    assert_searches_a_burst_without_resting(Answer::Fail, 3_000);
}

#[test]
fn good_traces_among_hundreds_that_get_a_503_wait_for_no_needless_rest() {
    assert_searches_a_burst_without_resting(Answer::Unavailable, 300);
}

/// Each round adds an object that is never accepted, and more refusals than the rests between those allow for.
#[test]
fn a_trace_that_has_failed_once_is_sent_again_while_others_keep_being_refused() {
    for answer in [Answer::Unavailable, Answer::Fail] {
        let (world, has_failed) = (World::new(1), AtomicBool::new(false));
        let receiver = Receiver::start(move |_, spans| match Vec::from_iter(spans.keys())[..] {
            _ if spans.keys().any(|id| id.contains("bad")) => Answer::Invalid,
            [id] if id.ends_with("600d") && has_failed.swap(true, SeqCst) => Answer::Accept,
            _ if spans.keys().any(|id| id.ends_with("600d")) => answer,
            _ => Answer::Accept,
        });
        let _up = world.up_live(shares::IN_TIME);
        let (_exporter, mut round) = (export(&world, &receiver, "http", ""), 0);
        wait_for("the trace", || {
            round += 1;
            let ids = (0..15)
                .map(|it| format!("bad{round}f{it}"))
                .chain((round == 5).then(|| "600d".into()));
            let ids = ids.chain((0..3).map(|it| format!("{round}f{it}")));
            world.append(
                0,
                String::from_iter(ids.map(|id| format!("{id}|1|1|0|9|svc|op|h|error=1\n"))),
            );
            std::thread::sleep(Duration::from_millis(200));
            receiver.taken().remove(&format!("{:0>32}", "600d"))
        });
    }
}

#[test]
fn a_trickle_of_traces_that_always_get_a_503_blocks_no_others_nor_the_end() {
    let (world, (receiver, _)) = (World::new(1), picky_backend(Answer::Unavailable));
    let mut up = world.up_live("--collectors 1 --reach-time 200ms");
    let mut exporter = export(&world, &receiver, "http", "--timeout 3s");
    let mut round = 0;
    wait_for("the traces of twenty rounds", || {
        round += 1;
        append_trace(&world, &format!("bad{round}"), 1, 16);
        (0..20).for_each(|number| append_trace(&world, &format!("{round}f{number}"), 1, 16));
        std::thread::sleep(Duration::from_millis(200));
        let taken = receiver.taken();
        let has =
            |round, number| taken.contains_key(&format!("{:0>32}", format!("{round}f{number}")));
        (1..=20).all(|round| (0..20).all(|number| has(round, number))).then_some(())
    });
    world.end_streams();
    up.succeeds();
    assert!(exporter.fails().contains("spans were not accepted"));
}

#[test]
fn a_backend_that_calls_everything_invalid_gets_all_of_it_once_it_is_mended() {
    let (world, (receiver, is_broken)) = (finished_world(), broken_backend(Answer::Invalid));
    assert!(export(&world, &receiver, "http", "").fails().contains("a bad span"));
    is_broken.store(false, SeqCst);
    export(&world, &receiver, "http", "").succeeds();
    assert_same(&receiver.taken(), &stored_span_ids(&world));
}

#[test]
fn a_backend_that_fails_two_requests_in_three_gets_every_trace_once() {
    let world = finished_world();
    let receiver = Receiver::start(|call, _| match noise(call as u64, 0) % 3 {
        1.. if call < 1_500 => Answer::Fail,
        _ => Answer::Accept,
    });
    wait_for("a run that succeeds", || {
        export(&world, &receiver, "http", "--request-size 1KiB").exits().success().then_some(())
    });
    assert_has_all(&world, &receiver);
    let count = |traces: SpanIds| traces.values().map(Vec::len).sum::<usize>();
    assert_eq!(count(receiver.taken()), count(stored_span_ids(&world)));
}

#[test]
fn an_exporter_is_missed_until_it_is_forgotten_however_it_was_stopped() {
    let (world, receiver) = (World::new(2), Receiver::start(|_, _| Answer::Accept));
    let _up = world.up_live("--collectors 2 --reach-time 200ms");
    let await_readers = |count: usize| {
        world.await_status("readers", |status| {
            status["readers"].as_array().unwrap().len() == count
                && status["verdict"]["condition"] == "flowing"
        })
    };
    let [mut stopped, killed] = PROTOCOLS.map(|protocol| export(&world, &receiver, protocol, ""));
    await_readers(2);
    stopped.signal(Signal::TERM);
    stopped.succeeds();
    let status = world.await_condition("reader_failing");
    assert!(sentence(&status).contains("etg status --forget otlp-grpc"), "{status}");
    world.etg("status --store store --forget otlp-grpc").succeeds();
    await_readers(1);

    killed.signal(Signal::KILL);
    let status = world.await_condition("reader_failing");
    assert!(sentence(&status).contains("etg status --forget otlp-http"), "{status}");
    world.etg("status --store store --forget otlp-http").succeeds();
    await_readers(0);
}

#[test]
fn a_kafka_exporter_without_its_brokers_is_named() {
    let world = World::new(2);
    let _up = world.up_live("--collectors 2 --reach-time 200ms");
    let to = format!("kafka://127.0.0.1:{}/errors", free_port().unwrap());
    let _exporter = world.etg(&format!("export kafka --store store --to {to} --timeout 2s"));
    let status = world.await_condition("reader_failing");
    assert!(sentence(&status).contains("exporter kafka-errors"), "{status}");
}

#[test]
fn an_exporter_that_fails_on_a_finished_store_is_named_until_it_has_sent_that() {
    let (world, port) = (finished_world(), free_port().unwrap());
    let exporter =
        world.etg(&format!("export otlp --store store --to http://127.0.0.1:{port} --name grpc"));
    assert!(sentence(&world.await_condition("reader_failing")).contains("otlp-grpc"));
    drop(exporter);
    export(&world, &Receiver::start(|_, _| Answer::Accept), "grpc", "").succeeds();
    world.await_condition("done");
}

#[test]
fn an_exporter_of_a_finished_store_is_missed_however_it_was_stopped() {
    for signal in [Signal::KILL, Signal::TERM] {
        let (world, receiver) = (finished_world(), Receiver::start(|_, _| Answer::Silence));
        let mut exporter = export(&world, &receiver, "grpc", "--timeout 1h");
        exporter.runs_until("its report", || world.path("store/readers/otlp-grpc").exists());
        exporter.signal(signal);
        exporter.exits();
        let status = world.await_status("its absence", |it| it["readers"][0]["state"] == "absent");
        assert!(sentence(&status).contains("`etg status --forget otlp-grpc`"));
        world.etg("status --store store --forget otlp-grpc").succeeds();
        world.await_condition("done");
    }
}

#[test]
fn a_rejection_fails_later_runs_too() {
    let (world, receiver) = (finished_world(), Receiver::start(|_, _| Answer::Partial));
    export(&world, &receiver, "http", "").fails();
    assert!(export(&world, &receiver, "http", "").fails().contains("rejected in an earlier run"));
}

#[test]
fn so_does_the_rejection_of_a_trace_that_was_set_aside_if_no_checkpoint_follows() {
    let (world, is_stuck) = (World::new(1), AtomicBool::new(false));
    // The request with trace 2 hangs, which keeps the exporter from saving.
    let receiver = Receiver::start(move |_, spans| {
        if spans.keys().any(|id| id.ends_with("bad")) {
            if is_stuck.load(SeqCst) { Answer::Partial } else { Answer::Fail }
        } else if spans.keys().any(|id| id.ends_with('2')) && !is_stuck.swap(true, SeqCst) {
            Answer::Silence
        } else {
            Answer::Accept
        }
    });
    let mut up = world.up_live(shares::IN_TIME);
    let mut exporter = export(&world, &receiver, "http", "--timeout 1h");
    set_one_aside(&world, &receiver, "bad", "1");
    linger(3);
    append_trace(&world, "2", 1, 100);
    exporter.runs_until("its rejection", || objects_set_aside(&world) == 0);
    drop(exporter);
    world.end_streams();
    up.succeeds();
    assert!(export(&world, &receiver, "http", "").fails().contains("were rejected"));
}

#[test]
fn reports_of_rejections_take_bounded_room() {
    let world = finished_world();
    let folder = world.path("store/exports/grpc/rejected");
    fs::create_dir_all(&folder).unwrap();
    let old = |number| folder.join(format!("{number:012}-0"));
    (0..CheckpointLog::REJECTIONS_KEPT).for_each(|number| fs::write(old(number), "").unwrap());
    export(&world, &Receiver::start(|_, _| Answer::Invalid), "grpc", "").fails();
    assert_eq!(fs::read_dir(&folder).unwrap().count(), CheckpointLog::REJECTIONS_KEPT);
    assert!(!old(0).exists() && old(10).exists(), "some 200 traces should share a few reports");
}
