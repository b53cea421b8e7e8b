//! Nodes whose store or log is no longer the one that they know, or is being ended. None may acknowledge in vain.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use etg_harness::{Fate, Signal, free_address};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::bucket::serve;
use crate::harness::{Process, Sender, World, linger, wait_for};
use crate::hold::{cat, exception};

const SETTINGS: &str = "--request-log --reach-time 300ms --lookback 10m --hold 1s";

fn start_receiver(world: &World, sender: &Sender) -> Process {
    world.etg(&format!("receiver --store store --listen-otlp {} --drain 0s", sender.address))
}

/// A collector with these flags, and an assembler.
fn start_nodes(world: &World, flags: &str) -> [Process; 2] {
    let [collector, assembler] = [(); 2].map(|()| free_address().unwrap());
    [
        format!("collector --listen {collector} {flags}"),
        format!("assembler --listen {assembler} --collectors {collector} --assemblers {assembler}"),
    ]
    .map(|command| world.etg(&format!("{command} --store store")))
}

fn await_trace(world: &World, trace: u128) {
    wait_for("the trace", || cat(world, "").0.contains(&format!("{trace}:1")).then_some(()));
}

/// A store whose nodes have output one trace.
fn start_all(world: &World, sender: &Sender, flags: &str) -> (Process, [Process; 2]) {
    world.etg(&format!("init {SETTINGS} --store store")).succeeds();
    let started = (start_receiver(world, sender), start_nodes(world, flags));
    sender.send(&[exception(1)]);
    await_trace(world, 1);
    started
}

#[test]
fn nodes_neither_acknowledge_nor_plan_for_a_store_that_has_replaced_theirs() {
    let (world, sender) = (World::new(0), Sender::new());
    let (receiver, [collector, assembler]) = start_all(&world, &sender, "");
    world.etg(&format!("init {SETTINGS} --store other")).succeeds();
    // In one step, or a write that is under way could make the folder anew in between.
    renameat_with(CWD, world.path("other"), CWD, world.path("store"), RenameFlags::EXCHANGE)
        .unwrap();
    assert!(!sender.try_send(&[exception(2)]), "nobody will read that request");
    for mut node in [receiver, collector, assembler] {
        assert!(node.fails().contains("has been replaced"));
    }
}

#[test]
fn a_receiver_does_not_write_where_the_plans_have_read_already() {
    let (world, sender) = (World::new(0), Sender::new());
    let (mut receiver, nodes) = start_all(&world, &sender, "");
    sender.send(&[exception(2)]);
    await_trace(&world, 2);
    drop(nodes);
    receiver.signal(Signal::TERM);
    receiver.exits();
    let segments = fs::read_dir(world.path("store/log/segments/000")).unwrap();
    let mut segments = Vec::from_iter(segments.map(|entry| entry.unwrap().path()));
    segments.retain(|path| !path.to_string_lossy().contains('#'));
    segments.sort();
    // As when the log is put back from a copy. The lookback keeps all segments until now.
    segments[1..].iter().for_each(|path| fs::remove_file(path).unwrap());

    let _receiver = start_receiver(&world, &sender);
    wait_for("the port", || std::net::TcpStream::connect(&sender.address).ok());
    assert!(!sender.try_send(&[exception(3)]), "nobody will read that request");
    world.etg("accept-gap --store store --yes").succeeds();
    let _nodes = start_nodes(&world, "");
    sender.send(&[exception(4)]);
    await_trace(&world, 4);
}

/// No plan has the lost segment, but the last report of its receiver does.
#[test]
fn a_receiver_does_not_write_where_the_last_one_says_it_has() {
    let (world, sender) = (World::new(0), Sender::new());
    world.etg(&format!("init {SETTINGS} --store store")).succeeds();
    let mut receiver = start_receiver(&world, &sender);
    [2, 3].into_iter().for_each(|trace| sender.send(&[exception(trace)]));
    let names = |folder| {
        let entries = fs::read_dir(world.path("store/log").join(folder)).into_iter().flatten();
        entries.flatten().map(|entry| entry.file_name().to_string_lossy().into_owned())
    };
    let newest = names("segments/000").filter(|name| !name.contains('#')).max().unwrap();
    let end = format!("-{}", newest.parse::<u64>().unwrap() + 1);
    wait_for("its report", || names("receivers").find(|name| name.ends_with(&end)));
    receiver.signal(Signal::TERM);
    receiver.exits();
    let newest = world.path("store/log/segments/000").join(newest);
    fs::remove_file(&newest).unwrap();

    let _receiver = start_receiver(&world, &sender);
    sender.send(&[exception(4)]);
    assert!(!newest.exists(), "the number is used again");
    let given_up = world.etg("accept-gap --store store --yes").succeeds().stdout();
    let given_up = String::from_utf8_lossy(&given_up);
    assert!(given_up.contains("has lost segments"), "{given_up}");
    let _nodes = start_nodes(&world, "");
    await_trace(&world, 4);
}

/// The names in a folder of the log, in order.
fn names_in_log(world: &World, folder: &str) -> Vec<String> {
    let entries = fs::read_dir(world.path("store/log").join(folder)).into_iter().flatten();
    let names = entries.flatten().map(|entry| entry.file_name().to_string_lossy().into_owned());
    let mut names = Vec::from_iter(names.filter(|name| !name.contains('#')));
    names.sort();
    names
}

/// Deletes the newest segment of slot 0, and returns its number.
fn delete_newest_segment(world: &World) -> u64 {
    let newest = names_in_log(world, "segments/000").pop().unwrap();
    fs::remove_file(world.path("store/log/segments/000").join(&newest)).unwrap();
    newest.parse().unwrap()
}

#[test]
fn a_lost_end_stops_the_work_although_its_receiver_writes_no_more() {
    let (world, sender) = (World::new(0), Sender::new());
    world.etg(&format!("init {SETTINGS} --store store")).succeeds();
    let _receiver = start_receiver(&world, &sender);
    [2, 3].into_iter().for_each(|trace| sender.send(&[exception(trace)]));
    let lost = delete_newest_segment(&world);
    let end = format!("-{}", lost + 1);
    let report = || names_in_log(&world, "receivers").into_iter().find(|it| it.ends_with(&end));
    wait_for("its report", report);

    let [_collector, mut assembler] = start_nodes(&world, "");
    assert!(assembler.fails().contains("run `etg accept-gap`"));
    let given_up = world.etg("accept-gap --store store --yes").succeeds().stdout();
    let given_up = String::from_utf8_lossy(&given_up);
    assert!(given_up.contains(&format!("has lost segment {lost}")), "{given_up}");
    let _nodes = start_nodes(&world, "");
    sender.send(&[exception(4)]);
    await_trace(&world, 4);
}

/// A receiver that has started before its predecessor's last write does not know the plan that lists it.
#[test]
fn a_request_that_gets_the_number_of_a_planned_segment_is_output() {
    let (world, sender, late_sender) = (World::new(0), Sender::new(), Sender::new());
    let (mut receiver, nodes) = start_all(&world, &sender, "");
    let reports = || names_in_log(&world, "receivers").into_iter();
    let predecessor = wait_for("a report", || reports().next());
    let _successor = start_receiver(&world, &late_sender);
    wait_for("its report", || reports().find(|it| !it.starts_with(&predecessor[..20])));
    sender.send(&[exception(2)]);
    await_trace(&world, 2);
    drop(nodes);
    receiver.signal(Signal::TERM);
    receiver.exits();
    delete_newest_segment(&world);
    for name in reports().filter(|it| it.starts_with(&predecessor[..20])) {
        fs::remove_file(world.path("store/log/receivers").join(name)).unwrap();
    }
    late_sender.send(&[exception(3)]);

    let [_collector, mut assembler] = start_nodes(&world, "");
    assert!(assembler.fails().contains("run `etg accept-gap`"));
    let given_up = world.etg("accept-gap --store store --yes").succeeds().stdout();
    let given_up = String::from_utf8_lossy(&given_up);
    assert!(given_up.contains("to a new slot"), "{given_up}");
    let _nodes = start_nodes(&world, "");
    late_sender.send(&[exception(4)]);
    [3, 4].into_iter().for_each(|trace| await_trace(&world, trace));
}

#[test]
fn a_store_is_not_ended_beside_a_receiver_that_reports() {
    let (world, sender) = (World::new(0), Sender::new());
    world.etg(&format!("init {SETTINGS} --store store")).succeeds();
    let _receiver = start_receiver(&world, &sender);
    sender.send(&[exception(1)]);
    let reports = || fs::read_dir(world.path("store/log/receivers")).into_iter().flatten();
    wait_for("a report", || reports().flatten().next());
    let refusal =
        world.etg(&format!("up --store store {SETTINGS} --run-dir run --stop-at-end")).fails();
    assert!(refusal.contains("a receiver is running"), "{refusal}");
    sender.send(&[exception(2)]);
}

#[test]
fn all_that_is_acknowledged_while_the_log_is_being_ended_is_output() {
    let (world, sender) = (World::new(0), Sender::new());
    let (mut receiver, [_collector, mut assembler]) =
        start_all(&world, &sender, "--stop-file stop");
    fs::write(world.path("stop"), "").unwrap();
    let traces = (2..).take_while(|_| receiver.is_running());
    let acknowledged = Vec::from_iter(traces.filter(|&trace| sender.try_send(&[exception(trace)])));
    assembler.succeeds();
    let output = cat(&world, "").0;
    let lost = acknowledged.iter().filter(|trace| !output.contains(&format!("{trace}:1")));
    assert_eq!(Vec::from_iter(lost), [&0; 0]);
}

/// Sends traces, each once the last is output, and returns the objects that this has added to `windows/`.
fn add_windows(world: &World, sender: &Sender, traces: Range<u128>) -> Vec<PathBuf> {
    let stored = || ["plan", "part", "page"].map(|it| world.stored(it)).concat();
    let before = stored();
    for trace in traces {
        sender.send(&[exception(trace)]);
        await_trace(world, trace);
    }
    Vec::from_iter(stored().into_iter().filter(|it| !before.contains(it)))
}

/// A tool that restores a bucket lists what the copy lacks, and then deletes that. The cluster has moved on by then.
#[test]
fn an_assembler_notices_that_its_bucket_is_put_back_object_by_object() {
    let (mut world, sender) = (World::new(0), Sender::new());
    let _bucket = serve(&mut world, |_, _| Fate::Pass);
    let (receiver, [collector, mut assembler]) = start_all(&world, &sender, "");
    let listed = add_windows(&world, &sender, 2..22);
    add_windows(&world, &sender, 22..24);
    listed.iter().for_each(|object| fs::remove_file(object).unwrap());
    let complaint = assembler.fails();
    assert!(complaint.contains("put back") || complaint.contains(".plan"), "{complaint}");

    // The log still has all that was acknowledged.
    drop((receiver, collector));
    world.etg("accept-gap --store store").succeeds();
    let _nodes = (start_receiver(&world, &sender), start_nodes(&world, ""));
    add_windows(&world, &sender, 24..25);
    let (mut traces, warnings) = cat(&world, "");
    let mut all = Vec::from_iter((1..25).map(|trace| format!("{trace}:1")));
    all.sort();
    traces.sort();
    assert_eq!(traces, all);
    assert!(!warnings.contains("traces are missing"), "{warnings}");
}

#[test]
fn every_node_notices_that_its_bucket_has_lost_its_newest_windows() {
    let (mut world, sender) = (World::new(0), Sender::new());
    let looks = Arc::new(AtomicU64::new(0));
    let counter = looks.clone();
    let _bucket = serve(&mut world, move |method, path| {
        counter.fetch_add(u64::from(method == "GET" && path.ends_with("/manifest")), SeqCst);
        Fate::Pass
    });
    let (receiver, [collector, assembler]) = start_all(&world, &sender, "");
    let lacking = add_windows(&world, &sender, 2..6);
    // The collector has heard of those windows from the leader. The receiver must have looked for itself.
    drop(assembler);
    let before = looks.load(SeqCst);
    wait_for("each node to look twice", || (looks.load(SeqCst) >= before + 4).then_some(()));
    let newest = world.stored("plan").into_iter().filter(|it| *it >= lacking[0]);
    newest.for_each(|plan| fs::remove_file(plan).unwrap());
    for mut node in [receiver, collector] {
        assert!(node.fails().contains("put back"));
    }
}

#[test]
fn a_saved_table_that_is_newer_than_the_windows_of_a_copy_is_not_believed() {
    let (world, sender) = (World::new(0), Sender::new());
    let (mut receiver, nodes) = start_all(&world, &sender, "");
    let checkpoints = || {
        let files = fs::read_dir(world.path("store/tables/0000000000-0")).into_iter().flatten();
        let files = files.map(|it| it.unwrap().path());
        files.filter(|it| it.extension().is_some_and(|it| it == "checkpoint")).max()
    };
    let (copied, mut next) = (world.stored("plan").len(), 2);
    // The first checkpoint from now on may have been begun already.
    for _ in 0..2 {
        let before = checkpoints();
        while checkpoints() == before {
            add_windows(&world, &sender, next..next + 1);
            next += 1;
        }
    }
    drop(nodes);
    // It would exit by itself once it noticed the loss.
    receiver.signal(Signal::TERM);
    receiver.exits();
    let first = format!("{copied:010}");
    let stored = ["plan", "part", "page"].map(|it| world.stored(it)).concat();
    let lacking = stored.iter().filter(|it| it.file_name().unwrap() >= first.as_str());
    lacking.for_each(|object| fs::remove_file(object).unwrap());

    let _receiver = start_receiver(&world, &sender);
    let [_collector, assembler] = start_nodes(&world, "");
    add_windows(&world, &sender, next..next + 1);
    assert!(assembler.stderr().contains("is rebuilt from the parts"), "{}", assembler.stderr());
    assert_eq!(cat(&world, "").0.len() as u128, next);
}

#[test]
fn a_receiver_that_was_paused_while_its_bucket_was_put_back_acknowledges_nothing() {
    let (mut world, sender, looks) = (World::new(0), Sender::new(), Arc::new(AtomicU64::new(0)));
    let counted = looks.clone();
    let _bucket = serve(&mut world, move |method, path| {
        counted.fetch_add((method == "GET" && path.ends_with("/manifest")).into(), SeqCst);
        Fate::Pass
    });
    let (mut receiver, nodes) = start_all(&world, &sender, "");
    drop(nodes);
    // Its look ends with the manifest. The second has seen all plans, and its next is not due for ten seconds.
    let before = looks.load(SeqCst);
    wait_for("the receiver's looks", || (looks.load(SeqCst) >= before + 2).then_some(()));
    linger(1);
    receiver.signal(Signal::STOP);
    world.stored("plan").iter().for_each(|plan| fs::remove_file(plan).unwrap());
    linger(6);
    receiver.signal(Signal::CONT);
    assert!(!sender.try_send(&[exception(2)]), "nobody will read that request");
    assert!(receiver.fails().contains("has lost plans"));
}
