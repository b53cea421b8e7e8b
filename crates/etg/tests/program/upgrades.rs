//! The swap from an older release, node by node. `lab/scripts/upgrade.py` does the same under load, with the real older program.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use etg_core::Version;
use etg_harness::{Signal, free_address};
use etg_store::{ReaderKind, ReaderReport, Store};
use tokio::runtime::Runtime;

use crate::harness::{Sender, World};
use crate::hold::{callee, cat, exception};
use crate::old_stores::{NEWEST, begins_as_then, lose_parts, resume, unpack, version_of};

/// Makes the killed receiver of an old store seem alive during `work`, by giving its report an ever higher uptime.
fn beside_an_older_receiver<T>(world: &World, work: impl FnOnce() -> T) -> T {
    let reports = fs::read_dir(world.path("store/log/receivers")).unwrap();
    let mut report: PathBuf = reports.map(|it| it.unwrap().path()).max().unwrap();
    let has_ended = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !has_ended.load(Relaxed) {
                let name = report.file_name().unwrap().to_str().unwrap();
                let mut fields = Vec::from_iter(name.split('-').map(String::from));
                fields[2] = format!("{:013}", fields[2].parse::<u64>().unwrap() + 50);
                let next = report.with_file_name(fields.join("-"));
                fs::write(&next, "").unwrap();
                fs::remove_file(std::mem::replace(&mut report, next)).unwrap();
                std::thread::sleep(Duration::from_millis(50));
            }
        });
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        has_ended.store(true, Relaxed);
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

#[test]
fn new_nodes_take_requests_and_change_nothing_else_until_the_last_older_receiver_has_gone() {
    let (world, sender) = (unpack(14, "requests"), Sender::new());
    let [collector, assembler, metrics] = [(); 3].map(|()| free_address().unwrap());
    let members = format!("--collectors {collector} --assemblers {assembler} --metrics {metrics}");
    let stored = || ["plan", "part", "checkpoint"].map(|it| world.stored(it));
    let before = stored();
    let (mut receiver, others) = beside_an_older_receiver(&world, || {
        let listen = format!("--listen-otlp {}", sender.address);
        let receiver = world.etg(&format!("receiver --store store --id 1 {listen}"));
        let collector = world.etg(&format!("collector --store store --listen {collector}"));
        let mut assembler =
            world.etg(&format!("assembler --store store --listen {assembler} {members}"));
        crate::harness::wait_for("the assembler to wait", || {
            assembler.stderr().contains("receiver 0 is of an older release").then_some(())
        });
        let agent = crate::up_receiving::agent();
        assert_eq!(agent.get(format!("http://{metrics}/readyz")).call().unwrap().status(), 200);
        sender.send(&[callee(10), exception(40)]);
        assert!(assembler.is_running());
        assert_eq!((version_of(&world), stored()), (14, before));
        (receiver, [collector, assembler])
    });
    receiver.runs_until("the new version", || version_of(&world) == NEWEST);
    sender.send(&[exception(41)]);
    receiver.signal(Signal::TERM);
    receiver.succeeds();
    drop(others);
    let nodes = format!("--run-dir run --collectors 1 {}", crate::old_stores::LONG);
    world.etg(&format!("up --store store --request-log --stop-at-end {nodes}")).succeeds();
    assert!(!begins_as_then(&world));
    let traces = cat(&world, "").0;
    for whole in ["10:1,2,3", "11:1,2,3", "30:1", "31:1", "40:1", "41:1"] {
        let id = whole.split_inclusive(':').next().unwrap();
        assert_eq!(Vec::from_iter(traces.iter().filter(|it| it.starts_with(id))), [whole]);
    }
}

/// Such a page would go on, and answer 404 for every later trace.
#[test]
fn the_version_does_not_rise_beside_an_older_page() {
    let world = unpack(14, "sharded");
    let (store, runtime) =
        (Store::in_folder(&world.path("store")).unwrap(), Runtime::new().unwrap());
    let mut nonces = 1..;
    let mut report = || {
        let (name, kind, health) = ("old".into(), ReaderKind::Index, Default::default());
        let (nonce, newest_version) = (nonces.next().unwrap(), Version::V14);
        let report = ReaderReport { name, kind, nonce, health, newest_version };
        runtime.block_on(store.write_reader_report(&report)).unwrap();
    };
    report();
    let [collector, address] = [(); 2].map(|()| free_address().unwrap());
    let members = format!("--collectors {collector} --assemblers {address}");
    let mut assembler = world.etg(&format!("assembler --store store --listen {address} {members}"));
    crate::harness::wait_for("the assembler to wait", || {
        report();
        assert_eq!(version_of(&world), 14);
        assembler.stderr().contains("the page old is of an older release").then_some(())
    });
    // The page has died, and has left its report behind.
    assembler.runs_until("the new version", || version_of(&world) == NEWEST);
}

#[test]
fn open_windows_of_which_only_some_shards_have_their_parts_are_finished() {
    for version in [14, 15] {
        let world = unpack(version, "sharded");
        let callees = Vec::from_iter((1..=200).step_by(2).map(callee));
        assert_eq!(resume(&world, crate::old_stores::LONG, &callees)[1], "");
        let expected =
            (1..=200).map(|id| if id % 2 == 1 { format!("{id}:1,2,3") } else { format!("{id}:1") });
        let (mut expected, mut traces) = (Vec::from_iter(expected), cat(&world, "").0);
        expected.sort();
        traces.sort();
        assert_eq!(traces, expected);
    }
}

#[test]
fn nothing_is_given_up_beside_an_older_receiver_and_giving_up_raises_the_version() {
    let world = unpack(14, "requests");
    lose_parts(&world, 0);
    fs::write(world.path("store/log/segments/000/000000000000"), "damaged").unwrap();
    world.etg("accept-gap --store store --dry-run").succeeds();
    let refusal =
        beside_an_older_receiver(&world, || world.etg("accept-gap --store store").fails());
    assert!(refusal.contains("receiver 0 is of an older release"), "{refusal}");
    assert!(version_of(&world) == 14 && !world.path("store/gaps/000000").exists());
    world.etg("accept-gap --store store").succeeds();
    assert_eq!(version_of(&world), NEWEST);
}
