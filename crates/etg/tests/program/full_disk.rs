//! A small disk under `etg up` with a receiver, which the log, the traces or another program fills.

use std::fs;

use etg_harness::{Signal, free_address};
use etg_otlp::proto::trace::v1::Span;
use etg_otlp::proto::trace::v1::span::SpanKind;
use serde_json::Value;

use crate::export::receiver::{Answer, Receiver};
use crate::harness::{Process, Sender, World, linger, noise, wait_for};
use crate::hold::{cat, exception, span};
use crate::storage::Tmpfs;

const FLAGS: &str = "--run-dir store/run --reach-time 300ms --hold 0s";

/// Runs `test` with the store on a disk of 24 MB.
pub fn on_a_small_disk(test: impl FnOnce(&World, &Sender)) {
    on_a_disk_of("24m", test);
}

fn on_a_disk_of(size: &str, test: impl FnOnce(&World, &Sender)) {
    let world = World::new(0);
    match Tmpfs::mount(world.path("store"), size) {
        Some(_mounted) => test(&world, &Sender::new()),
        None => etg_harness::skip("this user may not mount a tmpfs"),
    }
}

/// `span` with 200 kB of text that compresses to no less than half.
pub fn padded(span: Span) -> Span {
    let seed = u128::from_be_bytes(span.trace_id[..].try_into().unwrap()) as u64;
    Span { trace_state: (0..12_500).map(|n| format!("{:016x}", noise(n, seed))).collect(), ..span }
}

fn await_trace(world: &World, up: &mut Process, trace: u128) {
    up.runs_until(&format!("trace {trace}"), || cat(world, "").0.contains(&format!("{trace}:1")));
}

pub fn is_stopped(status: &Value) -> bool {
    let sentence = status["verdict"]["sentence"].as_str().unwrap_or_default();
    sentence.contains("free some of its disk") && sentence.contains("etg accept-gap")
}

/// Sends `span` until it is acknowledged, and accepts a gap whenever the status says that the log has stopped.
fn send_with_an_operator(world: &World, sender: &Sender, span: Span) {
    wait_for("an acknowledgement", || {
        let is_acknowledged = sender.try_send(std::slice::from_ref(&span));
        if !is_acknowledged && is_stopped(&world.json("status")) {
            world.etg("accept-gap --store store").exits();
        }
        is_acknowledged.then_some(())
    });
}

/// Sends trace 1, and then healthy spans until the log has stopped.
fn stop_the_log(world: &World, sender: &Sender) {
    sender.send(&[exception(1)]);
    // Requests get smaller until not even the smallest is taken.
    let healthy = |trace| span(trace, 1, 0, SpanKind::Server);
    let mut traces = 100..;
    wait_for("the stop", || {
        traces.find(|&trace| !sender.try_send(&[padded(healthy(trace))]));
        traces.by_ref().take(1_000).find(|&trace| !sender.try_send(&[healthy(trace)]));
        is_stopped(&world.json("status")).then_some(())
    });
}

#[test]
fn a_disk_that_the_log_has_filled_drains_once_a_gap_is_accepted() {
    on_a_small_disk(|world, sender| {
        let mut up = world.up_receiving(sender, &format!("{FLAGS} --lookback 5s"));
        stop_the_log(world, sender);
        send_with_an_operator(world, sender, padded(exception(2)));
        await_trace(world, &mut up, 2);
        assert_eq!(cat(world, "").0, ["1:1", "2:1"]);
    });
}

/// The fault is that no assembler runs. Its backlog fills the log in a second or so.
#[test]
fn a_fault_that_fills_a_small_disk_costs_no_span_once_there_is_more_room() {
    on_a_small_disk(|world, sender| {
        let flags = "--run-dir run --reach-time 300ms --hold 0s --lookback 1m";
        let mut up = world.up_receiving(sender, flags);
        sender.send(&[exception(1)]);
        await_trace(world, &mut up, 1);
        fs::write(world.path("store/other"), vec![1; 14 << 20]).unwrap();
        let assembler = world.nodes().into_iter().find(|it| it.role == "assembler").unwrap();
        assembler.signal(Signal::STOP);
        sender.send(&[span(2, 2, 1, SpanKind::Internal)]);
        (100..).find(|&trace| !sender.try_send(&[padded(span(trace, 1, 0, SpanKind::Server))]));
        assembler.signal(Signal::CONT);
        world.await_status("the stop", is_stopped);
        fs::remove_file(world.path("store/other")).unwrap();
        sender.send(&[exception(2)]);
        up.runs_until("trace 2", || cat(world, "").0.len() == 2);
        assert_eq!(cat(world, "").0, ["1:1", "2:1,2"]);
    });
}

#[test]
fn traces_and_their_index_make_room_for_new_ones_if_their_size_is_limited() {
    on_a_small_disk(|world, sender| {
        let page = free_address().unwrap();
        let flags = format!("{FLAGS} --lookback 1s --retain-size 100MB --page {page}");
        let mut up = world.up_receiving(sender, &flags);
        // The traces alone come to more than the disk holds.
        sender.send(&[padded(exception(1))]);
        (2..=250).for_each(|trace| send_with_an_operator(world, sender, padded(exception(trace))));
        await_trace(world, &mut up, 250);
        assert!(up.stderr().contains("traces are deleted before they reach --retain-size"));
        world.await_warning("deleted before they reached --retain-size");
        up.signal(Signal::KILL);
        world.kill_everything();
        world.await_warning("deleted before they reached --retain-size");

        // The next run knows that it was etg that filled the disk.
        let mut up = world.up_receiving(sender, &flags);
        (251..=400)
            .for_each(|trace| send_with_an_operator(world, sender, padded(exception(trace))));
        await_trace(world, &mut up, 400);
    });
}

/// No operator helps. The sender waits for its traces, so that the log alone never fills the disk.
#[test]
fn traces_that_fill_the_disk_leave_room_for_the_log_to_ride_out_a_fault() {
    on_a_disk_of("64m", |world, sender| {
        let flags = "--run-dir run --reach-time 300ms --hold 0s --lookback 1s --retain-size 100MB";
        let (up, mut sent) = (world.up_receiving(sender, flags), 0);
        let mut send_batch = || {
            sender.send(&Vec::from_iter((sent..sent + 20).map(|it| padded(exception(it + 1)))));
            sent += 20;
            world.await_status("the batch", |status| status["counts"]["traces"] == sent as u64);
        };
        while !up.stderr().contains("traces are deleted before they reach --retain-size") {
            send_batch();
        }
        (0..3).for_each(|_| send_batch());
        let assembler = world.nodes().into_iter().find(|it| it.role == "assembler").unwrap();
        assembler.signal(Signal::STOP);
        for trace in 10_000..10_040 {
            sender.send(&[padded(span(trace, 1, 0, SpanKind::Server))]);
        }
        assembler.signal(Signal::CONT);
        send_batch();
    });
}

/// The first trace lacks a parent. The others come to more than the log may take, and the sender waits for each.
#[test]
fn a_held_trace_does_not_keep_the_log_on_a_small_disk_from_being_trimmed() {
    on_a_disk_of("64m", |world, sender| {
        let flags = "--reach-time 300ms --hold 10m --lookback 10m --retain-size 5MB";
        let _up = world.up_receiving(sender, &format!("--run-dir run {flags}"));
        sender.send(&[exception(1_000), span(1_000, 2, 9, SpanKind::Server)]);
        for sent in (5..=300).step_by(5) {
            sender.send(&Vec::from_iter((sent - 5..sent).map(|it| padded(exception(it + 1)))));
            world.await_status("the batch", |status| status["counts"]["traces"] == sent as u64);
        }
    });
}

#[test]
fn without_a_limit_by_size_no_trace_is_deleted_and_all_that_was_acknowledged_comes_out() {
    on_a_small_disk(|world, sender| {
        let mut up = world.up_receiving(sender, &format!("{FLAGS} --lookback 1s"));
        fs::write(world.path("store/other"), vec![1; 14 << 20]).unwrap();
        let (mut acknowledged, is_refusing) = (0, "limit the traces with --retain-size");
        wait_for("the remedy", || {
            acknowledged += u128::from(sender.try_send(&[padded(exception(acknowledged + 1))]));
            up.stderr().contains(is_refusing).then_some(())
        });
        fs::remove_file(world.path("store/other")).unwrap();
        sender.send(&[exception(acknowledged + 1)]);
        await_trace(world, &mut up, acknowledged + 1);
        assert_eq!(cat(world, "").0.len() as u128, acknowledged + 1);
        assert!(!up.stderr().contains("No space"), "the reserve did not suffice");
    });
}

#[test]
fn an_exporter_whose_flags_cannot_be_written_starts_once_there_is_room() {
    on_a_small_disk(|world, sender| {
        let backend = Receiver::start(|_, _| Answer::Accept);
        let flags = format!("{FLAGS} --forward-to http://127.0.0.1:{}", backend.port);
        let mut up = world.up_receiving(sender, &flags);
        sender.send(&[exception(1)]);
        up.runs_until("the first trace", || backend.taken().len() == 1);
        world.kill_everything();
        fs::remove_dir_all(world.path("store/run")).unwrap();
        fs::write(world.path("store/other"), vec![1; 24 << 20]).expect_err("the disk is too small");

        let mut up = world.up_receiving(sender, &flags);
        wait_for("a warning", || up.stderr().contains("once there is room").then_some(()));
        fs::remove_file(world.path("store/other")).unwrap();
        sender.send(&[exception(2)]);
        up.runs_until("the second trace", || backend.taken().len() == 2);
    });
}

#[test]
fn a_disk_that_another_program_has_filled_is_named_and_survived_also_through_a_restart() {
    on_a_small_disk(|world, sender| {
        let flags = format!("{FLAGS} --lookback 1m --retain-size 100MB");
        let mut up = world.up_receiving(sender, &flags);
        for trace in 1..=4 {
            sender.send(&[padded(exception(trace))]);
            await_trace(world, &mut up, trace);
        }
        sender.send(&[exception(5)]);
        up.signal(Signal::KILL);
        world.kill_everything();
        fs::remove_dir_all(world.path("store/run")).unwrap();
        fs::write(world.path("store/other"), vec![1; 24 << 20]).expect_err("the disk is too small");

        let mut up = world.up_receiving(sender, &flags);
        wait_for("the receiver to name the cause", || {
            assert!(!sender.try_send(&[exception(6)]));
            up.stderr().contains("its disk is full").then_some(())
        });
        // The nodes listen on other ports than before, and must be found there.
        let status = world.await_status("the nodes", |it| it["verdict"]["condition"] != "stopped");
        assert!(status["nodes"].as_array().is_some_and(|nodes| !nodes.is_empty()), "{status}");

        fs::remove_file(world.path("store/other")).unwrap();
        sender.send(&[exception(6)]);
        await_trace(world, &mut up, 6);
        assert_eq!(cat(world, "").0.len(), 6);
        up.runs_until("nodes.json", || world.path("store/run/nodes.json").exists());
    });
}

/// The other program leaves room for plans, which could give the lookback up, but none for any log.
#[test]
fn the_lookback_is_not_given_up_for_another_program() {
    on_a_small_disk(|world, sender| {
        let mut up = world.up_receiving(sender, &format!("{FLAGS} --lookback 5m"));
        sender.send(&[span(1, 2, 1, SpanKind::Internal)]);
        // These let the span's posting reach a checkpoint, without which its block would be kept anyway.
        for trace in 100..116 {
            sender.send(&[span(trace, 1, 0, SpanKind::Server)]);
            std::thread::sleep(std::time::Duration::from_millis(500));
        }
        let free_bytes = etg_store::Disk::of(&world.path("store")).unwrap().free_bytes;
        fs::write(world.path("store/other"), vec![1; free_bytes as usize - 2_000_000]).unwrap();
        assert!(!sender.try_send(&[exception(1)]));
        linger(14);
        fs::remove_file(world.path("store/other")).unwrap();
        sender.send(&[exception(1)]);
        up.runs_until("the trace", || !cat(world, "").0.is_empty());
        assert_eq!(cat(world, "").0, ["1:1,2"]);
    });
}

#[test]
fn a_store_that_was_made_on_a_full_disk_keeps_its_lookback_once_there_is_room() {
    on_a_small_disk(|world, sender| {
        fs::write(world.path("store/other"), vec![1; 22_000_000]).unwrap();
        world.etg("init --store store --request-log --reach-time 300ms --hold 0s").succeeds();
        fs::remove_file(world.path("store/other")).unwrap();
        let mut up = world.up_receiving(sender, FLAGS);
        sender.send(&[span(1, 2, 1, SpanKind::Internal)]);
        for trace in 100..140 {
            sender.send(&[span(trace, 1, 0, SpanKind::Server)]);
            std::thread::sleep(std::time::Duration::from_millis(500));
        }
        sender.send(&[exception(1)]);
        up.runs_until("the trace", || !cat(world, "").0.is_empty());
        assert_eq!(cat(world, "").0, ["1:1,2"]);
    });
}

/// A budget above the limit would keep calm traffic from being trimmed before the log is full.
#[test]
fn room_that_the_disk_has_had_for_a_moment_does_not_stay_in_the_budget() {
    on_a_disk_of("100m", |world, sender| {
        let fill = || fs::write(world.path("store/other"), vec![1; 70_000_000]).unwrap();
        fill();
        let _up = world.up_receiving(sender, FLAGS);
        let log = etg_store::Location::Folder(world.path("store/log"));
        let (runtime, mut traces) = (tokio::runtime::Runtime::new().unwrap(), 1..);
        let mut await_budget = |what, holds: fn(u64) -> bool| {
            wait_for(what, || {
                sender.send(&[span(traces.next()?, 1, 0, SpanKind::Server)]);
                let reports = runtime.block_on(etg_log::Log::open(&log).ok()?.reports()).ok()?;
                holds(reports.first()?.room.budget_bytes).then_some(())
            })
        };
        await_budget("a small budget", |it| it < 8_000_000);
        fs::remove_file(world.path("store/other")).unwrap();
        await_budget("a larger one", |it| it > 12_000_000);
        fill();
        await_budget("the small one again", |it| it < 8_000_000);
    });
}

/// Thin traffic makes small files, which use up the inodes while most of the bytes are free.
#[test]
fn traces_make_room_for_new_ones_if_their_own_files_use_up_the_inodes() {
    on_a_disk_of("48m,nr_inodes=600", |world, sender| {
        let flags = format!("{FLAGS} --lookback 1s --retain-size 24MB");
        let mut up = world.up_receiving(sender, &flags);
        sender.send(&[exception(1)]);
        for trace in 2..=300 {
            send_with_an_operator(world, sender, exception(trace));
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
        await_trace(world, &mut up, 300);
        assert!(up.stderr().contains("traces are deleted before they reach --retain-size"));
    });
}

/// The lookback's segments alone would take more inodes than there are, so it must be shortened.
#[test]
fn thin_traffic_does_not_fill_a_log_that_has_few_inodes() {
    on_a_disk_of("100m,nr_inodes=400", |world, sender| {
        let _up = world.up_receiving(sender, &format!("{FLAGS} --lookback 10m --retain-size 1MB"));
        sender.send(&[exception(1)]);
        for trace in 2..=400 {
            let is_taken = sender.try_send(&[span(trace, 1, 0, SpanKind::Server)]);
            assert!(is_taken, "calm traffic has filled the log");
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
    });
}

/// The other program leaves room for a log of half the size.
#[test]
fn the_lookback_is_not_shortened_for_another_program() {
    on_a_small_disk(|world, sender| {
        let mut up = world.up_receiving(sender, &format!("{FLAGS} --lookback 5m"));
        sender.send(&[span(1, 2, 1, SpanKind::Internal)]);
        for trace in 100..112 {
            sender.send(&[padded(span(trace, 1, 0, SpanKind::Server))]);
            std::thread::sleep(std::time::Duration::from_millis(500));
        }
        let free_bytes = etg_store::Disk::of(&world.path("store")).unwrap().free_bytes;
        fs::write(world.path("store/other"), vec![1; free_bytes as usize - 4_100_000]).unwrap();
        assert!(!sender.try_send(&[exception(1)]));
        linger(30);
        fs::remove_file(world.path("store/other")).unwrap();
        sender.send(&[exception(1)]);
        up.runs_until("the trace", || !cat(world, "").0.is_empty());
        assert_eq!(cat(world, "").0, ["1:1,2"]);
    });
}

/// Has trace 1 output, and then deleted by retention. A healthy span of it is delayed until `meanwhile` is over.
fn assert_a_delayed_span_is_output(meanwhile: impl FnOnce(&World, &Sender, &mut Process)) {
    on_a_small_disk(|world, sender| {
        let mut up =
            world.up_receiving(sender, &format!("{FLAGS} --lookback 1s --retain-size 1MB"));
        sender.send(&[exception(1)]);
        await_trace(world, &mut up, 1);
        // Its plan must be gone too, which takes a lookback.
        for trace in 100..130 {
            sender.send(&[padded(exception(trace))]);
            await_trace(world, &mut up, trace);
        }
        up.runs_until("retention", || !cat(world, "").0.contains(&"1:1".into()));
        meanwhile(world, sender, &mut up);
        send_with_an_operator(world, sender, span(1, 2, 1, SpanKind::Internal));
        send_with_an_operator(world, sender, exception(2));
        up.runs_until("trace 2", || cat(world, "").0.contains(&"2:1".into()));
        assert!(cat(world, "--late").0.contains(&"1:2".into()), "the delayed span is lost");
    });
}

#[test]
fn no_deleted_trace_is_forgotten_for_another_program() {
    assert_a_delayed_span_is_output(|world, _, _| {
        let free_bytes = etg_store::Disk::of(&world.path("store")).unwrap().free_bytes;
        fs::write(world.path("store/other"), vec![1; free_bytes as usize - 6_000_000]).unwrap();
        linger(12);
        fs::remove_file(world.path("store/other")).unwrap();
    });
}

#[test]
fn nor_is_one_forgotten_for_the_records_of_a_burst() {
    assert_a_delayed_span_is_output(|_, sender, up| {
        for first in (1_000..1_000_000).step_by(1_000) {
            sender.try_send(&Vec::from_iter((first..first + 1_000).map(exception)));
            if up.stderr().contains("deleted traces are forgotten early") {
                break;
            }
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        linger(5);
    });
}

/// The other program leaves room to record a deletion, as one does that fills the disk bit by bit.
#[test]
fn no_trace_is_deleted_to_make_room_for_another_program() {
    on_a_small_disk(|world, sender| {
        let flags = format!("{FLAGS} --lookback 1s --retain-size 100MB");
        let mut up = world.up_receiving(sender, &flags);
        for trace in 1..=12 {
            sender.send(&[padded(exception(trace))]);
            await_trace(world, &mut up, trace);
        }
        let fill = |name: &str, left_bytes: u64| {
            let free_bytes = etg_store::Disk::of(&world.path("store")).unwrap().free_bytes;
            fs::write(world.path(name), vec![1; (free_bytes - left_bytes) as usize]).unwrap();
            linger(3);
        };
        fill("store/other", 6_000_000);
        sender.send(&[padded(exception(13))]);
        await_trace(world, &mut up, 13);
        fill("store/more", 2_000_000);
        assert!(!sender.try_send(&[exception(14)]));
        assert_eq!(cat(world, "").0.len(), 13);
        world.await_warning("disk is nearly full");

        up.signal(Signal::KILL);
        world.kill_everything();
        let mut up = world.up_receiving(sender, &flags);
        linger(4);
        ["store/other", "store/more"]
            .iter()
            .for_each(|it| fs::remove_file(world.path(it)).unwrap());
        sender.send(&[exception(14)]);
        await_trace(world, &mut up, 14);
        assert_eq!(cat(world, "").0.len(), 14);
    });
}
