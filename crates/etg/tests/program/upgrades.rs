//! The swap from an older release, node by node. `lab/scripts/upgrade.py` does the same under load, with the real older program.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use etg_core::Version;
use etg_harness::{Signal, free_address};
use etg_otlp::proto::trace::v1::span::SpanKind;
use etg_rpc::Node;
use etg_rpc::grpc::{CallLimits, Credentials, Remote, Tls};
use etg_rpc::protocol::Call;
use etg_store::{ExporterName, Manifest, Member, ReaderKind, ReaderReport};
use tokio::runtime::Runtime;

use crate::harness::{Process, Sender, World, wait_for};
use crate::hold::{callee, cat, exception};
use crate::old_stores::{
    NEWEST, begins_as_then, lose_parts, resume, unpack, version_of, with_store,
};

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
    let (world, sender) = (unpack(15, "requests"), Sender::new());
    forget_readers(&world);
    let [collector, assembler, metrics] = [(); 3].map(|()| free_address().unwrap());
    let members = format!("--collectors {collector} --assemblers {assembler} --metrics {metrics}");
    let stored = || ["plan", "part", "checkpoint"].map(|it| world.stored(it));
    let before = stored();
    let (mut receiver, others) = beside_an_older_receiver(&world, || {
        let listen = format!("--listen-otlp {}", sender.address);
        let receiver = world.etg(&format!("receiver --store store {listen}"));
        let collector = world.etg(&format!("collector --store store --listen {collector}"));
        let mut assembler =
            world.etg(&format!("assembler --store store --listen {assembler} {members}"));
        awaits(&assembler, "receiver 0 is of an older release");
        let agent = crate::up_receiving::agent();
        assert_eq!(agent.get(format!("http://{metrics}/readyz")).call().unwrap().status(), 200);
        sender.send(&[callee(10), exception(40)]);
        assert!(assembler.is_running());
        assert_eq!((version_of(&world), stored()), (15, before));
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

fn forget_readers(world: &World) {
    fs::remove_dir_all(world.path("store/readers")).unwrap();
}

/// Gives the reports in this folder of the store the date of so many minutes ago.
fn date_reports(world: &World, folder: &str, minutes_ago: u64) {
    for report in fs::read_dir(world.path("store").join(folder)).unwrap() {
        let date = SystemTime::now() - Duration::from_secs(60 * minutes_ago);
        fs::File::open(report.unwrap().path()).unwrap().set_modified(date).unwrap();
    }
}

/// Starts an assembler by hand, whose collector is at this address.
fn start_assembler(world: &World, collector: &str) -> Process {
    let address = free_address().unwrap();
    let members = format!("--collectors {collector} --assemblers {address}");
    world.etg(&format!("assembler --store store --listen {address} {members}"))
}

#[track_caller]
fn awaits(assembler: &Process, reason: &str) {
    wait_for(reason, || assembler.stderr().contains(reason).then_some(()));
}

/// Such a page would go on, and answer 404 for every later trace. It need not have reported.
#[test]
fn from_version_14_only_the_command_raises_the_version_and_not_beside_an_older_page() {
    let world = unpack(14, "lines");
    let mut assembler = start_assembler(&world, "127.0.0.1:1");
    awaits(&assembler, "then run `etg upgrade`");
    assert!(world.status_text().contains("assemblers of this release wait"));
    let (name, kind, health) = ("old".into(), ReaderKind::Index, Default::default());
    let report = ReaderReport { name, kind, nonce: 1, health, newest_version: Version::V14 };
    with_store(&world, async |store| store.write_reader_report(&report).await).unwrap();
    assert!(world.etg("upgrade --store store").fails().contains("index old was of an older"));
    assert_eq!(version_of(&world), 14);
    forget_readers(&world);
    world.etg("upgrade --store store").succeeds();
    awaits(&assembler, "now has version");
    assert!(assembler.is_running());
}

/// Its supervisor is about to restart it, and could not once the version has risen.
#[test]
fn an_older_process_that_has_just_died_holds_the_version_until_it_has_been_unheard_for_ten_minutes()
{
    for (minutes_ago, awaited) in [([1, 11], "receiver 0"), ([11, 1], "exporter otlp-backend")] {
        let world = unpack(15, "tenants");
        date_reports(&world, "log/receivers", minutes_ago[0]);
        date_reports(&world, "readers", minutes_ago[1]);
        let assembler = start_assembler(&world, "127.0.0.1:1");
        awaits(&assembler, &format!("{awaited} is of an older release and has fallen silent"));
        assert_eq!(version_of(&world), 15);
        drop(assembler);
        date_reports(&world, "log/receivers", 11);
        date_reports(&world, "readers", 11);
        start_assembler(&world, "127.0.0.1:1")
            .runs_until("the new version", || version_of(&world) == NEWEST);
    }
}

/// All copies of an exporter share one report, which a newer copy has written. The older one has only its heartbeat.
#[test]
fn an_older_copy_of_an_exporter_holds_the_version_although_a_newer_one_reports() {
    let world = unpack(15, "tenants");
    date_reports(&world, "log/receivers", 11);
    forget_readers(&world);
    let exporter = ExporterName::Otlp("backend".into());
    let older: Member = serde_json::from_str(r#"{"id":1,"beat":1,"beat_millis":1000}"#).unwrap();
    with_store(&world, async |store| store.write_member(&exporter, &older).await).unwrap();
    let assembler = start_assembler(&world, "127.0.0.1:1");
    wait_for("the assembler's decision", || {
        (version_of(&world) == NEWEST || assembler.stderr().contains("exporter otlp-backend"))
            .then_some(())
    });
    assert!(version_of(&world) == 15, "the version has risen beside the older copy");
}

#[test]
fn a_machine_restarts_its_nodes_while_its_assembler_waits_for_the_version() {
    let world = unpack(14, "lines");
    let mut up = world.up_live("--reach 10 --advertise 127.0.0.2 --no-tls");
    let first = world.collectors()[0].pid;
    world.collectors()[0].signal(Signal::KILL);
    up.runs_until("another collector", || world.collectors()[0].pid != first);
    assert_eq!(version_of(&world), 14);
    // Its announcement shows that the old cluster's ports refuse because those nodes are gone.
    up.runs_until("the upgrade", || world.etg("upgrade --store store").exits().success());
    world.await_traces(&mut up, 30);
}

/// The ID of a store is in the checkpoints of its readers.
#[test]
fn running_nodes_get_a_key_with_the_upgrade_that_does_not_follow_from_the_stores_id() {
    let world = unpack(14, "lines");
    let manifest = with_store(&world, async |store| store.manifest().await).unwrap().unwrap();
    let address = free_address().unwrap();
    let flags = format!("--streams streams --follow --listen {address} --store-tls");
    let mut collector = world.etg(&format!("collector --store store {flags}"));
    let runtime = Runtime::new().unwrap();
    let _context = runtime.enter();
    let tls = Some(Tls::of_store(&Manifest::new(manifest.id, Vec::new(), manifest.settings)));
    let credentials = Credentials { store_id: manifest.id, tls, zone: None };
    let connect = || Remote::new(&address, &credentials, CallLimits::COLLECTOR).unwrap();
    let is_served =
        |it: &Remote| runtime.block_on(it.call(Call::Probe { is_leaving: false })).is_ok();
    let connected_before = connect();
    collector.runs_until("an answer", || is_served(&connected_before));

    let mut assembler = start_assembler(&world, &address);
    world.etg("upgrade --store store --force").succeeds();
    collector.runs_until("a refusal", || !is_served(&connected_before));
    assert!(!is_served(&connect()));
    // The traces up to 90 have a reach of lines behind them.
    world.await_traces(&mut assembler, 30);
    assembler.runs_until("the status to reach it", || world.status_text().contains("planning"));
}

/// Version 15 gave addresses, and names with a number, other signatures.
#[test]
fn traces_stay_held_for_the_spans_that_an_earlier_release_has_learned_to_await() {
    for version in [14, 15] {
        let world = unpack(version, "lessons");
        // Span 1 is a root that has failed, and span 3 the child of span 2.
        let write = |trace: u32, number: u64, kind: SpanKind| {
            let is_root = number == 1;
            let span = serde_json::json!({
                "traceId": format!("{trace:032x}"), "spanId": format!("{number:016x}"),
                "parentSpanId": if is_root { "" } else { "0000000000000002" },
                "kind": kind as i32, "status": {"code": if is_root { 2 } else { 0 }},
            });
            let request =
                serde_json::json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]});
            world.append(0, format!("{request}\n"));
        };
        let flags = "--input otlp-json --reach-time 1s --lookback 10m --hold 10m --collectors 1";
        let mut up = world.up_live(flags);
        let sizes = || {
            let lines = world.etg("cat --store store --format lines").succeeds().stdout();
            let lines = String::from_utf8(lines).unwrap();
            [1, 2, 50].map(|trace| lines.matches(&format!("{trace:032x}|")).count())
        };
        write(50, 1, SpanKind::Server);
        up.runs_until("a new trace", || sizes()[2] > 0);
        assert_eq!(sizes(), [0, 0, 1], "version {version}");
        write(1, 3, SpanKind::Server);
        write(2, 3, SpanKind::Consumer);
        up.runs_until("the held traces", || !sizes().contains(&0));
        assert_eq!(sizes(), [3, 4, 1], "version {version}");
    }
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
fn nothing_is_given_up_before_the_version_has_risen() {
    let world = unpack(14, "requests");
    lose_parts(&world, 0);
    fs::write(world.path("store/log/segments/000/000000000000"), "damaged").unwrap();
    world.etg("accept-gap --store store --dry-run").succeeds();
    assert!(world.etg("accept-gap --store store").fails().contains("`etg upgrade` first"));
    assert!(version_of(&world) == 14 && !world.path("store/gaps/000000").exists());
    world.etg("upgrade --store store --force").succeeds();
    world.etg("accept-gap --store store").succeeds();
    assert!(world.path("store/gaps/000000").exists());
}

/// An operator copies the new program to all machines before restarting the first.
#[test]
fn a_node_that_dies_is_restarted_as_the_release_of_its_supervisor_although_that_file_was_replaced()
{
    let (world, sender) = (World::new(0), Sender::new());
    let program = world.path("etg");
    let copy =
        std::process::Command::new("cp").arg(env!("CARGO_BIN_EXE_etg")).arg(&program).status();
    assert!(copy.unwrap().success());
    let flags = format!("--listen-otlp {} --collectors 1 --reach-time 300ms", sender.address);
    let mut up =
        world.program_with(&program, &format!("up --store store --run-dir run {flags}"), &[]);
    sender.send(&[exception(1)]);
    up.runs_until("the first trace", || cat(&world, "").0.len() == 1);
    fs::remove_file(&program).unwrap();
    std::os::unix::fs::symlink("/bin/false", &program).unwrap();
    world.collectors()[0].signal(Signal::KILL);
    sender.send(&[exception(2)]);
    up.runs_until("the second trace", || cat(&world, "").0.len() == 2);
}
