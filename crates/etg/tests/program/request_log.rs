//! The log of requests under real receivers, a collector and an assembler, in a folder and in a bucket.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use etg_harness::{Fate, free_address};
use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use etg_span::Format;
use prost::Message;

use crate::bucket;
use crate::harness::{Process, SMALL_BUDGET_BYTES, World, noise, wait_for};

/// A receiver that starts on slot 0.
struct Receiver {
    address: String,
    process: Process,
}

impl Receiver {
    fn start(world: &World, flags: &str) -> Self {
        let address = free_address().unwrap();
        let command = format!("receiver --store store --listen-otlp {address} {flags}");
        Self { address, process: world.etg(&command) }
    }

    /// Sends one span, and returns the status of the answer once there is one.
    fn try_send(&self, trace: u64, fails: bool, name: &str) -> u16 {
        let span = Span {
            trace_id: u128::from(trace).to_be_bytes().into(),
            span_id: (1 + u64::from(fails)).to_be_bytes().into(),
            name: name.into(),
            status: fails.then(|| Status { message: String::new(), code: 2 }),
            ..Span::default()
        };
        let scope = ScopeSpans { spans: vec![span], ..ScopeSpans::default() };
        let resource = ResourceSpans { scope_spans: vec![scope], ..ResourceSpans::default() };
        let request = ExportTraceServiceRequest { resource_spans: vec![resource] };
        let body = zstd::encode_all(&request.encode_to_vec()[..], 1).unwrap();
        wait_for("an answer", || {
            let post = ureq::post(format!("http://{}/v1/traces", self.address)).config();
            let post = post.http_status_as_error(false).proxy(None).build();
            let post =
                post.content_type("application/x-protobuf").header("content-encoding", "zstd");
            post.send(&body).ok().map(|answer| answer.status().as_u16())
        })
    }

    /// Sends one span until it is acknowledged.
    fn send(&self, trace: u64, fails: bool, name: &str) {
        wait_for("an acknowledgement", || (self.try_send(trace, fails, name) == 200).then_some(()));
    }
}

/// A collector and an assembler, which finish the store once the file `stop` exists.
fn start_nodes(world: &World, streams: &str) -> [Process; 2] {
    let [collector, assembler] = [(); 2].map(|()| free_address().unwrap());
    [
        format!("collector --listen {collector} --memory 64MiB --stop-file stop"),
        format!("assembler --listen {assembler} --collectors {collector} --assemblers {assembler}"),
    ]
    .map(|command| world.etg(&format!("{command} --store store {streams}")))
}

fn finish(world: &World, nodes: &mut [Process; 2]) {
    fs::write(world.path("stop"), "").unwrap();
    nodes[1].succeeds();
}

/// How many spans of each trace were output.
fn output(world: &World) -> BTreeMap<u64, usize> {
    let items = world.etg("cat --store store --format items").succeeds().stdout();
    let mut spans = BTreeMap::new();
    for item in Format::OtlpProto.items(&items).filter(|item| !item.is_empty()) {
        let request = ExportTraceServiceRequest::decode(item).unwrap();
        let id = &request.resource_spans[0].scope_spans[0].spans[0].trace_id;
        *spans.entry(u64::from_be_bytes(id[8..].try_into().unwrap())).or_default() += 1;
    }
    spans
}

/// Text that compresses to no less than half.
fn hard_to_compress(bytes: u64, seed: u64) -> String {
    (0..bytes / 16).map(|n| format!("{:016x}", noise(n, seed))).collect()
}

/// Two receivers that want the same slot each take one span of every trace.
fn every_command_works(world: &World, streams: &str) {
    world.etg(&format!("init --request-log --store store --reach-time 5m {streams}")).succeeds();
    let mut receivers = [(); 2].map(|()| Receiver::start(world, streams));
    let mut nodes = start_nodes(world, streams);
    for trace in 1..=6 {
        receivers[0].send(trace, true, "fails");
        receivers[1].send(trace, false, "calls");
    }
    receivers[0].send(7, false, "healthy");
    finish(world, &mut nodes);
    receivers[0].process.succeeds();
    assert!(Receiver::start(world, streams).process.fails().contains("is finished"));
    let expected = BTreeMap::from_iter((1..=6).map(|trace| (trace, 2)));
    assert_eq!(output(world), expected);

    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    let etg = |command: &str| {
        let stdout = world.etg(&format!("{command} --store store")).succeeds().stdout();
        String::from_utf8(stdout).unwrap()
    };
    etg(&format!("repair {streams}"));
    assert!(etg(&format!("verify {streams}")).contains("the streams hold 13 spans"));
    assert_eq!(output(world), expected);
    assert!(etg("positions").contains("slot-1"));
    let mut show = world.etg(&format!("show {:032x} --store store {streams}", 7));
    show.exits();
    let shown = String::from_utf8(show.stdout()).unwrap() + &show.stderr();
    assert!(shown.contains("1 span of it, and no error"), "{shown}");
}

#[test]
fn every_command_works_on_a_log_in_a_folder_of_its_own() {
    every_command_works(&World::new(0), "--streams requests");
}

#[test]
fn every_command_works_on_a_log_in_a_bucket_that_leaves_writers_in_doubt() {
    let (mut world, writes) = (World::new(0), AtomicU64::new(0));
    let _bucket = bucket::serve(&mut world, move |method, path| {
        if method != "PUT" || !path.contains("/segments/") {
            return Fate::Pass;
        }
        let fates = [Fate::Misreport(500), Fate::Pass, Fate::Refuse(409), Fate::Misreport(403)];
        fates.into_iter().cycle().nth(writes.fetch_add(1, Relaxed) as usize).unwrap()
    });
    every_command_works(&world, "");
}

/// Fills the log, lets it drain, and then has a receiver write that has slept through all that.
fn drains_and_refuses_a_sleeper(world: &World) {
    world
        .etg("init --request-log --store store --reach-time 200ms --lookback 0s --hold 0s")
        .succeeds();
    let [sleeper, busy] = [(); 2].map(|()| Receiver::start(world, "--log-size 1MB"));
    sleeper.send(1, true, "before");
    // Otherwise its slot would be free only after it had slept for ten minutes.
    fs::remove_file(world.path("store/log/floors/claim-000-000000000001")).unwrap();
    let name = hard_to_compress(500_000, 1);
    let refused = (2..20).find(|&trace| busy.try_send(trace, true, &name) != 200).unwrap();
    assert!((4..=6).contains(&refused), "trace {refused} was the first to be refused");

    let mut nodes = start_nodes(world, "");
    // The refused request may belong to any trace in the log, so it drains only once that is given up.
    world.await_status("the stop", |status| {
        let sentence = status["verdict"]["sentence"].as_str().unwrap();
        sentence.contains("larger --log-size") && sentence.contains("etg accept-gap")
    });
    assert_ne!(busy.try_send(refused, true, &name), 200);
    let said = world.etg("accept-gap --store store").succeeds().stdout();
    assert!(String::from_utf8(said).unwrap().contains("the log takes requests again"));
    let segments = || fs::read_dir(world.path("store/log/segments/000")).unwrap();
    let is_segment = |entry: &fs::DirEntry| entry.path().is_file();
    nodes[1]
        .runs_until("the log to drain", || segments().flatten().filter(is_segment).count() == 1);
    assert_ne!(sleeper.try_send(100, true, "after"), 200);
    busy.send(refused, true, &name);
    sleeper.send(100, true, "after");
    finish(world, &mut nodes);
    assert_eq!(output(world), BTreeMap::from_iter((1..=refused).chain([100]).map(|it| (it, 1))));
    let mut verify = world.etg("verify --store store");
    assert_eq!(verify.exits().code(), Some(4));
    assert!(String::from_utf8(verify.stdout()).unwrap().contains("were deleted"));
}

#[test]
fn a_full_log_in_a_folder_drains_and_a_sleeper_loses_nothing() {
    drains_and_refuses_a_sleeper(&World::new(0));
}

#[test]
fn a_full_log_in_a_bucket_drains_and_a_sleeper_loses_nothing() {
    let mut world = World::new(0);
    let _bucket = bucket::serve(&mut world, |_, _| Fate::Pass);
    drains_and_refuses_a_sleeper(&world);
}

fn reads_the_largest_requests_within_the_smallest_budget(world: &World) {
    world.etg("init --request-log --store store --reach-time 200ms --hold 0s").succeeds();
    let receivers = [0, 1].map(|id| Receiver::start(world, &format!("--id {id}")));
    for trace in 1..=4 {
        let name = hard_to_compress((16 << 20) - 1024, trace);
        receivers[trace as usize % 2].send(trace, true, &name);
    }
    let mut nodes = start_nodes(world, "");
    nodes[0].runs_until("all traces", || output(world).len() == 4);
    let peak_bytes = nodes[0].peak_memory_bytes();
    println!("the collector took {peak_bytes} bytes");
    assert!(peak_bytes <= SMALL_BUDGET_BYTES, "{peak_bytes}");
    finish(world, &mut nodes);
    world.etg("verify --store store").succeeds();
}

#[test]
fn the_smallest_collector_reads_the_largest_requests_from_a_folder() {
    reads_the_largest_requests_within_the_smallest_budget(&World::new(0));
}

#[test]
fn the_smallest_collector_reads_the_largest_requests_from_a_bucket() {
    let mut world = World::new(0);
    let _bucket = bucket::serve(&mut world, |_, _| Fate::Pass);
    reads_the_largest_requests_within_the_smallest_budget(&world);
}

#[test]
fn a_log_that_is_not_the_stores_own_or_could_not_drain_is_refused() {
    let world = World::new(1);
    let refused = |command: &str, reason: &str| {
        let stderr = world.etg(command).fails();
        assert!(stderr.contains(reason), "{command}: {stderr}");
    };
    refused("init --store store", "give --streams");
    refused("init --store store --request-log --reach 100", "--reach-time");
    refused("init --store store --request-log --input lines", "otlp-proto");
    world.etg("init --store store --request-log --streams mine --lookback 0s").succeeds();
    world.etg("init --store other --request-log --streams theirs").succeeds();
    Receiver::start(&world, "--streams mine").send(1, true, "a");

    let receiver = format!("receiver --store store --listen-otlp {}", free_address().unwrap());
    refused(&receiver, "kept elsewhere");
    refused(&format!("{receiver} --streams theirs"), "is not the log");
    refused("init --store third --request-log --streams mine", "another store");
    refused("init --store store --streams streams", "made from a log");
    refused("reconfigure --store store --reach 100 --lookback 0", "--reach-time");
}
