//! Retention waits for the exporters, unless an operator says otherwise.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use etg_harness::{Signal, free_port};
use etg_otlp::proto::trace::v1::span::SpanKind;
use etg_store::Disk;
use serde_json::Value;

use super::failing::{broken_backend, export_one_more, picky_backend};
use super::otlp::export;
use super::receiver::{Answer, Receiver};
use super::*;
use crate::full_disk::{is_stopped, on_a_small_disk, padded};
use crate::harness::{Process, linger, wait_for};
use crate::hold::{cat, exception, span};
use crate::storage::Tmpfs;

const FLAGS: &str = "--collectors 1 --reach-time 200ms --retain 1s";

/// A cluster that keeps its traces for a second, and the IDs of all that it was given.
struct ShortLived<'a> {
    world: &'a World,
    up: Process,
    ids: BTreeSet<String>,
}

impl<'a> ShortLived<'a> {
    fn start(world: &'a World, flags: &str) -> Self {
        Self { world, up: world.up_live(&format!("{FLAGS} {flags}")), ids: BTreeSet::new() }
    }

    /// Adds traces of two spans until `is_done`.
    fn add_traces_until(&mut self, what: &str, mut is_done: impl FnMut() -> bool) {
        self.up.runs_until(what, || {
            let id = format!("{:032x}", 0x10_0000 + self.ids.len());
            append_trace(self.world, &id, 2, 100);
            self.ids.insert(id);
            std::thread::sleep(std::time::Duration::from_millis(100));
            is_done()
        });
    }

    fn await_overdraft(&mut self, exporter: &str) {
        let (world, remedy) = (self.world, format!("`etg export release {exporter}`"));
        self.add_traces_until("the overdraft", || {
            world.json("status")["warnings"].to_string().contains(&remedy)
        });
    }

    /// Returns once retention has deleted all the parts that there are now.
    fn outlive_all_parts(&mut self) {
        let world = self.world;
        self.add_traces_until("a part", || !world.stored("part").is_empty());
        let parts = world.stored("part");
        self.add_traces_until("retention", || parts.iter().all(|part| !part.exists()));
    }

    fn missing_at(&self, receiver: &Receiver) -> usize {
        let taken = receiver.taken();
        self.ids.iter().filter(|&id| !taken.contains_key(id)).count()
    }
}

/// The sum of the numbers that precede `words` in `log`.
pub fn sum_before(log: &str, words: &str) -> usize {
    let number = |line: &str| line.split_once(words)?.0.rsplit(' ').next()?.parse::<usize>().ok();
    log.lines().filter_map(number).sum()
}

/// With 401 the exporter dies at its first request, again and again.
#[test]
fn a_backend_that_is_away_for_longer_than_the_retention_gets_every_trace() {
    for answer in [Answer::Unavailable, Answer::Unauthenticated] {
        let (world, (receiver, is_broken)) = (World::new(1), broken_backend(answer));
        let mut run =
            ShortLived::start(&world, &format!("--forward-to http://127.0.0.1:{}", receiver.port));
        run.await_overdraft(&format!("otlp-forward-127.0.0.1-{}", receiver.port));
        is_broken.store(false, SeqCst);
        run.outlive_all_parts();
        world.end_streams();
        run.up.succeeds();
        assert_eq!(run.missing_at(&receiver), 0);
    }
}

#[test]
fn retention_passes_an_exporter_only_when_told_to_and_the_loss_is_counted_exactly() {
    let (away, refusing) = (Answer::Unavailable, Answer::Unauthenticated);
    for (answer, restarts) in [(away, false), (away, true), (refusing, true)] {
        let (world, (receiver, is_broken)) = (World::new(1), broken_backend(answer));
        let name = format!("otlp-forward-127.0.0.1-{}", receiver.port);
        let mut run =
            ShortLived::start(&world, &format!("--forward-to http://127.0.0.1:{}", receiver.port));
        run.await_overdraft(&name);
        world.etg(&format!("export release --store store {name}")).succeeds();
        run.outlive_all_parts();
        let mut log = String::new();
        if restarts {
            run.up.signal(Signal::TERM);
            run.up.exits();
            log = run.up.stderr();
            is_broken.store(false, SeqCst);
            let to = format!("--forward-to http://127.0.0.1:{}", receiver.port);
            run.up = world.up(&format!("--follow --collectors 1 --reach-time 200ms {to}"));
        }
        is_broken.store(false, SeqCst);
        world.end_streams();
        log += &run.up.fails();
        let lost = sum_before(&log, " traces are lost") + sum_before(&log, " spans are lost") / 2;
        assert!(log.contains("not all traces were forwarded") && lost > 0, "{log}");
        assert_eq!(run.missing_at(&receiver), lost, "{log}");
    }
}

#[test]
fn the_status_counts_what_a_released_exporter_loses_while_it_cannot_reach_its_backend() {
    let world = World::new(1);
    let mut run = ShortLived::start(&world, "");
    let to = format!("--to http://127.0.0.1:{} --name away", free_port().unwrap());
    let _exporter = world.etg(&format!("export otlp --store store {to}"));
    run.await_overdraft("otlp-away");
    world.etg("export release --store store otlp-away").succeeds();
    run.outlive_all_parts();
    run.outlive_all_parts();
    world.await_warning(" traces before they were sent");
    world.await_status("the exporter's fault", |status| status["readers"][0]["state"] == "failing");
}

#[test]
fn retention_waits_again_for_a_released_exporter_that_has_caught_up_but_not_for_a_retired_one() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let mut run = ShortLived::start(&world, "");
    let mut exporter = export(&world, &receiver, "http", "");
    export_one_more(&world, &receiver, "1");
    world.etg("export release --store store otlp-http").succeeds();
    wait_for("the renewal", || (!world.path("store/exports/http/released").exists()).then_some(()));
    exporter.signal(Signal::TERM);
    exporter.succeeds();
    run.await_overdraft("otlp-http");

    world.etg("status --store store --forget otlp-http").succeeds();
    run.outlive_all_parts();
    assert!(world.etg("export release --store store http").fails().contains("otlp-http"));
}

#[test]
fn shares_that_retention_has_passed_say_how_much_they_can_have_lost() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let mut run = ShortLived::start(&world, "");
    let mut exporter = export(&world, &receiver, "http", "--shares 2");
    let has_begun = |share| world.path(format!("store/exports/http/share-{share}")).exists();
    exporter.runs_until("both shares", || has_begun(2) && has_begun(3));
    drop(exporter);
    world.etg("export release --store store otlp-http").succeeds();
    run.outlive_all_parts();
    world.end_streams();
    run.up.succeeds();
    let log = export(&world, &receiver, "http", "").succeeds().stderr();
    let bound = sum_before(&log, " traces and late records before this share");
    assert!(bound > 0 && bound == 2 * run.missing_at(&receiver), "{log}");
    let log = export(&world, &receiver, "http", "").succeeds().stderr();
    assert!(!log.contains("are lost") && log.contains("perhaps further traces"), "{log}");
}

#[test]
fn a_share_reports_no_loss_of_windows_that_had_no_trace() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let mut up = world.up_live(&format!("{FLAGS} --lookback 1s"));
    let mut exporter = export(&world, &receiver, "http", "--shares 2");
    let has_begun = |share| world.path(format!("store/exports/http/share-{share}")).exists();
    exporter.runs_until("both shares", || has_begun(2) && has_begun(3));
    drop(exporter);
    world.etg("export release --store store otlp-http").succeeds();
    for _ in 0..3 {
        let newest = world.stored("plan").into_iter().max();
        up.runs_until("retention", || {
            world.append(0, "f0|1|1|0|9|svc|op|h|\n");
            world.stored("plan").into_iter().min() > newest
        });
    }
    world.end_streams();
    up.succeeds();
    let log = export(&world, &receiver, "http", "").succeeds().stderr();
    assert!(!log.contains("lost to this export"), "{log}");
}

#[test]
fn an_exporter_is_forgotten_in_time_only_if_it_does_not_run() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Unavailable));
    let mut run = ShortLived::start(&world, "--forget-exporters-after 1s");
    let exporter = export(&world, &receiver, "http", "");
    run.await_overdraft("otlp-http");
    let (parts, began) = (world.stored("part"), std::time::Instant::now());
    run.add_traces_until("longer than that", || began.elapsed().as_secs() >= 7);
    assert!(parts.last().unwrap().exists(), "its backend is down, but it runs");
    drop(exporter);
    run.outlive_all_parts();
    assert!(run.up.stderr().contains("otlp-http has not run for longer than"));
}

#[test]
fn a_share_counts_exactly_what_retention_has_deleted_of_it() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let mut run = ShortLived::start(&world, "");
    let mut exporter = export(&world, &receiver, "http", "--shares 2");
    let has_begun = |share| world.path(format!("store/exports/http/share-{share}")).exists();
    exporter.runs_until("both shares", || has_begun(2) && has_begun(3));
    drop(exporter);
    world.etg("export release --store store otlp-http").succeeds();
    run.outlive_all_parts();
    world.end_streams();
    run.up.succeeds();
    let log = export(&world, &receiver, "http", "").succeeds().stderr();
    let (logged, lost) = (sum_before(&log, " traces are lost"), run.missing_at(&receiver));
    assert!(logged == lost, "the shares give only an upper bound of the {lost} lost traces");
}

#[test]
fn retention_waits_for_a_kafka_exporter_that_has_never_reached_its_brokers() {
    let world = World::new(1);
    let mut run = ShortLived::start(&world, "");
    let to = format!("kafka://127.0.0.1:{}/error_traces", free_port().unwrap());
    let _exporter = world.etg(&format!("export kafka --store store --to {to} --timeout 2s"));
    run.await_overdraft("kafka-error_traces");
}

#[test]
fn a_trace_that_the_backend_keeps_refusing_pins_nothing_and_outlives_its_window() {
    let (world, (receiver, is_picky)) = (World::new(1), picky_backend(Answer::Fail));
    let mut run = ShortLived::start(&world, "");
    let exporter = export(&world, &receiver, "http", "");
    export_one_more(&world, &receiver, "1");
    append_trace(&world, "bad1", 2, 100);
    world.await_status("a refusal", |status| status.to_string().contains("2 spans that"));
    run.outlive_all_parts();
    assert!(!String::from_utf8(world.cat()).unwrap().contains("bad1|"));
    world.await_warning("2 spans that its backend has refused will be sent again");

    drop(exporter);
    is_picky.store(false, SeqCst);
    world.end_streams();
    export(&world, &receiver, "http", "").succeeds();
    assert_eq!(receiver.taken()[&format!("{:0>32}", "bad1")].len(), 2);
    assert_eq!(run.missing_at(&receiver), 0);
    assert_eq!(fs::read_dir(world.path("store/exports/http/set-aside")).unwrap().count(), 0);
}

#[test]
fn a_span_that_the_backend_refuses_keeps_no_other_of_its_trace_from_it() {
    for answer in [Answer::Invalid, Answer::Fail, Answer::Unavailable] {
        let (world, bad) = (World::new(1), format!("{:016x}", 7));
        let has_bad = move |spans: &SpanIds| spans.values().any(|ids| ids.contains(&bad));
        let receiver =
            Receiver::start(move |_, spans| if has_bad(spans) { answer } else { Answer::Accept });
        let _up = world.up_live("--collectors 1 --reach-time 200ms");
        let _exporter = export(&world, &receiver, "grpc", "");
        append_trace(&world, "a", 20, 100);
        // Only the first answer blames the spans by itself.
        if answer != Answer::Invalid {
            wait_for("a refusal", || receiver.calls().pop());
            export_one_more(&world, &receiver, "b");
        }
        wait_for("the others", || {
            receiver.taken().get(&format!("{:0>32}", "a")).filter(|it| it.len() == 19).map(drop)
        });
        world.await_status("the bad span", |status| status.to_string().contains("1 spans that"));
    }
}

/// With files, nothing refuses input before the disk is down to its last bytes.
#[test]
fn a_refused_trace_does_not_keep_a_disk_full_that_has_only_its_last_bytes() {
    let (world, is_away) = (World::new(1), Arc::new(AtomicBool::new(true)));
    let Some(_disk) = Tmpfs::mount(world.path("store"), "6m") else {
        return etg_harness::skip("this user may not mount a tmpfs");
    };
    let (flag, bad) = (is_away.clone(), format!("{:0>32}", "bad"));
    let receiver =
        Receiver::start(move |_, spans| match (flag.load(SeqCst), spans.contains_key(&bad)) {
            (true, _) => Answer::Unauthenticated,
            (_, true) => Answer::Invalid,
            _ => Answer::Accept,
        });
    let to = format!("--forward-to http://127.0.0.1:{}", receiver.port);
    let mut up = world.up_live(&format!("--collectors 1 --reach 0 --retain-size 1MB {to}"));
    append_trace(&world, "bad", 1, 100);
    let sent = 100;
    for trace in 1..=sent {
        let pad = String::from_iter((0..2_500).map(|word| format!("{:016x}", noise(trace, word))));
        world.append(0, format!("{trace}|1|1|0|9|svc|op|h|error=1&pad={pad}\n"));
    }
    world.await_all_traces(&mut up);
    // Only a later plan records that window as finished, so that retention may delete it.
    for trace in 1..=2 {
        append_trace(&world, &format!("f{trace}"), 1, 100);
        world.await_all_traces(&mut up);
    }
    let free_bytes = Disk::of(&world.path("store")).unwrap().free_bytes;
    fs::write(world.path("store/other"), vec![1; (free_bytes - Disk::LAST_BYTES) as usize])
        .unwrap();
    append_trace(&world, "f3", 1, 100);
    is_away.store(false, SeqCst);
    wait_for("every other trace", || (receiver.taken().len() as u64 == sent + 3).then_some(()));
}

/// Without an exporter, half of them would be kept.
#[test]
fn traces_that_are_exported_all_give_way_to_a_full_log() {
    on_a_small_disk(|world, sender| {
        let receiver = Receiver::start(|_, _| Answer::Accept);
        let flags = "--run-dir run --reach-time 300ms --hold 0s --lookback 5m --retain-size 100MB";
        let to = format!("--forward-to http://127.0.0.1:{}", receiver.port);
        let _up = world.up_receiving(sender, &format!("{flags} {to}"));
        for trace in 1..=12 {
            sender.send(&[padded(exception(trace))]);
            wait_for("the trace", || (receiver.taken().len() as u128 == trace).then_some(()));
        }
        let mut healthy = (100..).map(|trace| padded(span(trace, 1, 0, SpanKind::Server)));
        wait_for("the traces to go", || {
            healthy.find(|span| !sender.try_send(std::slice::from_ref(span)));
            (cat(world, "").0.len() < 4).then_some(())
        });
    });
}

#[test]
fn a_disk_that_unsent_traces_have_filled_loses_nothing_and_drains_once_the_backend_is_back() {
    fill_the_disk_with_unsent_traces(0);
}

#[test]
fn it_also_resumes_if_senders_have_queued_more_than_the_log_can_take_of_that_disk() {
    fill_the_disk_with_unsent_traces(120);
}

/// The deleted file stands for what a slow backend takes first. A log that took such room would fill all that is freed, and stop.
#[test]
fn a_full_log_stays_shut_while_the_exporter_is_behind_and_has_freed_only_a_little() {
    on_a_small_disk(|world, sender| {
        let (receiver, is_broken) = broken_backend(Answer::Unavailable);
        let flags = "--run-dir run --reach-time 300ms --hold 0s --lookback 5m --retain-size 2MB";
        let to = format!("--forward-to http://127.0.0.1:{}", receiver.port);
        let _up = world.up_receiving(sender, &format!("{flags} {to}"));
        sender.send(&[exception(1)]);
        fs::write(world.path("store/other"), vec![1; 2_000_000]).unwrap();
        let (batch, mut sent) = (|sent| [1, 2, 3, 4].map(|it| padded(exception(sent + it))), 1);
        wait_for("a full disk", || {
            if sender.try_send(&batch(sent)) {
                sent += 4;
                world.await_status("the batch", |it| it["counts"]["traces"] == sent as u64);
                return None;
            }
            linger(5);
            world.json("status")["verdict"].to_string().contains("export release").then_some(())
        });
        fs::remove_file(world.path("store/other")).unwrap();
        linger(3);
        assert!(!sender.try_send(&batch(sent)), "the log takes its room in sips");
        is_broken.store(false, SeqCst);
        sender.send(&batch(sent));
        wait_for("every trace", || (receiver.taken().len() as u128 == sent + 4).then_some(()));
    });
}

/// Once the backend is back, so many `queued` healthy requests come before the next error.
fn fill_the_disk_with_unsent_traces(queued: u128) {
    on_a_small_disk(|world, sender| {
        let (receiver, is_broken) = broken_backend(Answer::Unavailable);
        let flags = "--run-dir run --reach-time 300ms --hold 0s --lookback 1s --retain-size 2MB";
        let to = format!("--forward-to http://127.0.0.1:{}", receiver.port);
        let _up = world.up_receiving(sender, &format!("{flags} {to}"));
        let is_named = |status: Value| {
            status["verdict"]["sentence"].to_string().contains("etg export release otlp-forward")
        };
        sender.send(&[exception(1)]);
        let mut sent = 1;
        // The sender waits for its traces, so that the log alone never fills the disk.
        wait_for("a full disk", || {
            let batch = Vec::from_iter((1..=8).map(|it| padded(exception(sent + it))));
            if !sender.try_send(&batch) {
                return is_named(world.json("status")).then_some(());
            }
            sent += 8;
            world.await_status("the batch", |status| status["counts"]["traces"] == sent as u64);
            None
        });
        is_broken.store(false, SeqCst);
        for trace in 1_000..1_000 + queued {
            wait_for("room for the backlog", || {
                let is_taken = sender.try_send(&[padded(span(trace, 1, 0, SpanKind::Server))]);
                let needs_help = trace > 1_000 && !is_taken && is_stopped(&world.json("status"));
                assert!(!needs_help, "the log has stopped on the backlog");
                is_taken.then_some(())
            });
        }
        sender.send(&[padded(exception(sent + 1))]);
        wait_for("every trace", || (receiver.taken().len() as u128 == sent + 1).then_some(()));
    });
}
