//! Exports that are divided among threads and processes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use etg_harness::Signal;

use super::receiver::{Answer, Receiver};
use super::*;
use crate::harness::Process;

/// Three shards do not divide evenly into any number of shares.
pub const IN_TIME: &str = "--collectors 1 --assemblers 3 --reach-time 300ms";

/// Adds traces to a live cluster.
pub struct Producer<'a> {
    pub world: &'a World,
    pub traces: u64,
}

impl Producer<'_> {
    pub fn add(&mut self, traces: u64) {
        let line = |number| format!("{:x}|1|1|0|9|svc|op|h|error=1\n", 0x1000 + number);
        self.world.append(0, String::from_iter((self.traces..self.traces + traces).map(line)));
        self.traces += traces;
    }

    /// Goes on until retention has deleted all the parts that there are now.
    pub fn outlive_all_parts(&mut self, up: &mut Process) {
        let parts = self.world.stored("part");
        up.runs_until("retention", || {
            self.add(1);
            parts.iter().all(|part| !part.exists())
        });
    }

    /// Goes on until `exporter` has logged `words` so many `times`.
    pub fn until_logged(&mut self, exporter: &mut Process, words: &str, times: usize) {
        crate::harness::wait_for(words, || {
            assert!(exporter.is_running(), "{}", exporter.stderr());
            self.add(10);
            std::thread::sleep(std::time::Duration::from_millis(100));
            (exporter.stderr().matches(words).count() >= times).then_some(())
        });
    }
}

#[test]
fn the_shares_together_have_each_trace_once_under_either_kind_of_reach() {
    let in_time = World::new(1);
    Producer { world: &in_time, traces: 0 }.add(500);
    append_trace(&in_time, "a11", 3_000, 10_000);
    in_time.up(IN_TIME).succeeds();
    for world in [in_time, finished_world()] {
        let receiver = Receiver::start(|_, _| Answer::Accept);
        // The second run finds the four shares by itself, and the third divides them again.
        for flags in ["--shares 4", "", "--shares 16"] {
            otlp::export(&world, &receiver, "grpc", flags).succeeds();
            assert_same(&receiver.taken(), &stored_span_ids(&world));
        }
    }
}

#[test]
fn failures_among_many_requests_in_flight_lose_and_repeat_nothing() {
    let world = World::new(1);
    (0x1000..0x1c00).for_each(|id| append_trace(&world, &format!("{id:x}"), 2, 4_000));
    world.up(IN_TIME).succeeds();
    for protocol in otlp::PROTOCOLS {
        let receiver = Receiver::start(|call, _| match call {
            20..24 | 70 => Answer::Unavailable,
            40 | 42 => Answer::Fail,
            _ => Answer::Accept,
        });
        otlp::export(&world, &receiver, protocol, "--request-size 400kB").succeeds();
        assert!(receiver.calls().len() > 70);
        assert_same(&receiver.taken(), &stored_span_ids(&world));
    }
}

#[test]
fn what_the_whole_export_had_left_over_is_sent_by_its_shares() {
    let world = World::new(1);
    Producer { world: &world, traces: 0 }.add(200);
    world.up(IN_TIME).succeeds();
    let bad = format!("{:032x}", 0x1007);
    // The first leaves everything in the backlog, and the second sets one trace aside.
    let picky = move |_, spans: &SpanIds| {
        if spans.contains_key(&bad) { Answer::Fail } else { Answer::Accept }
    };
    for (protocol, before) in
        [("grpc", Receiver::start(|_, _| Answer::Fail)), ("http", Receiver::start(picky))]
    {
        otlp::export(&world, &before, protocol, "").fails();
        let after = Receiver::start(|_, _| Answer::Accept);
        otlp::export(&world, &after, protocol, "--shares 4").succeeds();
        let taken = before.taken().into_iter().chain(after.taken());
        assert_same(&taken.collect(), &stored_span_ids(&world));
    }
}

#[test]
fn an_otlp_exporter_takes_the_shares_of_one_that_is_lost_and_retention_waits_for_that() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let mut up = world.up_live(&format!("{IN_TIME} --retain 1s"));
    let mut producer = Producer { world: &world, traces: 0 };
    let mut first = otlp::export(&world, &receiver, "grpc", "--shares 4");
    crate::harness::wait_for("its start", || first.stderr().contains("exporting as").then_some(()));
    producer.until_logged(&mut first, "is taken", 4);
    let mut second = otlp::export(&world, &receiver, "grpc", "--shares 4");
    producer.until_logged(&mut second, "exporting as", 2);
    producer.until_logged(&mut first, "is handed over", 2);
    drop(first);
    producer.until_logged(&mut second, "exporting as", 4);
    producer.outlive_all_parts(&mut up);
    world.end_streams();
    up.succeeds();
    second.succeeds();
    let expected = (0..producer.traces).map(|number| format!("{:032x}", 0x1000 + number));
    assert_eq!(BTreeSet::from_iter(receiver.taken().into_keys()), expected.collect());
}

#[test]
fn an_exporter_that_wakes_reports_no_loss_of_what_another_has_sent_meanwhile() {
    let (world, is_up) = (World::new(1), Arc::new(AtomicBool::new(false)));
    let accepts = is_up.clone();
    let receiver =
        Receiver::start(
            move |_, _| if accepts.load(Relaxed) { Answer::Accept } else { Answer::Fail },
        );
    let mut up = world.up_live(&format!("{IN_TIME} --retain 1s"));
    let mut producer = Producer { world: &world, traces: 0 };
    let mut sleeper = otlp::export(&world, &receiver, "grpc", "--shares 2");
    producer.until_logged(&mut sleeper, "will be sent again later", 4);
    sleeper.signal(Signal::STOP);
    is_up.store(true, Relaxed);
    let mut other = otlp::export(&world, &receiver, "grpc", "--shares 2");
    producer.until_logged(&mut other, "exporting as", 2);
    producer.outlive_all_parts(&mut up);
    sleeper.signal(Signal::CONT);
    producer.add(10);
    world.end_streams();
    up.succeeds();
    for mut exporter in [sleeper, other] {
        exporter.succeeds();
        assert!(!exporter.stderr().contains("lost to this export"), "{}", exporter.stderr());
    }
    assert_eq!(receiver.taken().len() as u64, producer.traces);
}

#[test]
fn a_maintenance_page_does_not_end_a_process_that_has_had_another_share_accepted() {
    let (world, (receiver, is_down)) = (World::new(1), failing::broken_backend(Answer::Page));
    is_down.store(false, Relaxed);
    let _up = world.up_live(IN_TIME);
    let mut exporter = otlp::export(&world, &receiver, "http", "");
    failing::export_one_more(&world, &receiver, "1");
    is_down.store(true, Relaxed);
    let divider = otlp::export(&world, &receiver, "http", "--shares 2");
    crate::harness::wait_for("the division", || {
        exporter.stderr().contains("is taken").then_some(())
    });
    drop(divider);
    let mut producer = Producer { world: &world, traces: 0 };
    producer.until_logged(&mut exporter, "will be sent again later", 1);
    linger(3);
    is_down.store(false, Relaxed);
    exporter.runs_until("every trace", || receiver.taken().len() as u64 == producer.traces + 1);
}

#[test]
fn kafka_gets_each_trace_once_while_the_export_is_divided_and_its_processes_are_lost() {
    divide_and_lose_kafka_exporters("");
}

#[test]
fn so_it_does_if_the_shares_interleave() {
    divide_and_lose_kafka_exporters("--interleave");
}

#[test]
fn a_share_that_interleaves_reads_no_part_of_another_and_is_halved_in_the_same_way() {
    let (world, kafka) = (World::new(1), kafka::kafka_with(&["traces"], &[]));
    Producer { world: &world, traces: 0 }.add(500);
    world.up("--collectors 1 --assemblers 2 --reach-time 300ms").succeeds();
    let mut pages = world.stored("page");
    pages.retain(|it| it.file_name().unwrap().to_str().unwrap().contains("-0."));
    let contents = Vec::from_iter(pages.iter().map(|it| fs::read(it).unwrap()));
    let export = |flags| kafka::export(&world, &kafka.bootstrap(), "traces", flags);

    // A loop of links makes the first shard's pages unavailable, which an exporter waits out.
    for page in &pages {
        fs::remove_file(page).unwrap();
        std::os::unix::fs::symlink(page, page).unwrap();
    }
    let mut stuck = export("--format lines --shares 2 --interleave");
    stuck.runs_until("the second share's traces", || {
        !topic::read(&kafka.bootstrap(), "traces", "read_committed").is_empty()
    });
    drop(stuck);
    for (page, content) in pages.iter().zip(contents) {
        fs::remove_file(page).unwrap();
        fs::write(page, content).unwrap();
    }
    export("--format lines --shares 8").succeeds();
    kafka::assert_lines_once(&world, &kafka, "traces");
}

#[test]
fn a_process_that_loses_the_race_to_divide_adopts_the_winners_division() {
    let (world, kafka) = (World::new(1), kafka::kafka_with(&["traces"], &[]));
    kafka.create_topic("traces-bookmarks", topic::PARTITIONS, &["cleanup.policy=compact"]).unwrap();
    let proxy = proxy::Proxy::start(&kafka.bootstrap());
    let mut up = world.up_live(IN_TIME);
    let mut producer = Producer { world: &world, traces: 0 };
    let export = |brokers: &str, flag| {
        let flags = format!("--format lines --shares 2 --takeover 1s --timeout 3m {flag}");
        kafka::export(&world, brokers, "traces", &flags)
    };
    // This one has found no mark, and is about to write its own.
    proxy.hold_undivided_sessions(true);
    let mut loser = export(&format!("127.0.0.1:{}", proxy.port), "");
    loser.runs_until("the division", || proxy.is_holding_a_session());
    loser.signal(Signal::STOP);
    let mut winner = export(&kafka.bootstrap(), "--interleave");
    producer.until_logged(&mut winner, "exporting to", 2);
    world.end_streams();
    up.succeeds();
    winner.succeeds();
    proxy.hold_undivided_sessions(false);
    loser.signal(Signal::CONT);
    loser.succeeds();
    kafka::assert_lines_once(&world, &kafka, "traces");
    for record in topic::read_committed(&kafka.bootstrap(), "traces-bookmarks") {
        let checkpoint = String::from_utf8(record.value).unwrap();
        assert!(!checkpoint.contains("partitions"), "{} has {checkpoint}", record.key);
    }
}

#[test]
fn new_shares_do_not_wait_for_the_open_transaction_of_a_parent_that_was_killed() {
    let (world, kafka) = (finished_world(), kafka::kafka_with(&["traces"], &[]));
    let proxy = proxy::Proxy::start(&kafka.bootstrap());
    proxy.lose_after_records(proxy::Loss::Request, "traces");
    let to = format!("kafka://127.0.0.1:{}/traces", proxy.port);
    let variables = [("ETG_KAFKA_TRANSACTION_TIMEOUT_MS", "900000")];
    world
        .etg_with(&format!("export kafka --store store --format lines --to {to}"), &variables)
        .runs_until("its commit", || proxy.has_hit_a_commit());
    kafka::export(&world, &kafka.bootstrap(), "traces", "--format lines --shares 4").succeeds();
    kafka::assert_lines_once(&world, &kafka, "traces");
}

fn divide_and_lose_kafka_exporters(flags: &str) {
    let (world, kafka) = (World::new(1), kafka::kafka_with(&["traces"], &[]));
    let mut up = world.up_live(IN_TIME);
    let mut producer = Producer { world: &world, traces: 0 };
    let start = |shares| {
        kafka::export(
            &world,
            &kafka.bootstrap(),
            "traces",
            &format!("--format lines --takeover 2s --shares {shares} {flags}"),
        )
    };
    // This one sleeps through the division, and wakes with a checkpoint of the whole.
    let mut undivided = start(1);
    producer.until_logged(&mut undivided, "exporting to", 1);
    undivided.runs_until("a trace", || {
        !topic::read(&kafka.bootstrap(), "traces", "read_committed").is_empty()
    });
    undivided.signal(Signal::STOP);
    let mut lost = start(4);
    producer.until_logged(&mut lost, "exporting to", 4);
    undivided.signal(Signal::CONT);
    producer.until_logged(&mut undivided, "exporting to", 3);
    drop(lost);
    producer.until_logged(&mut undivided, "exporting to", 5);
    // Kafka alone still knows of the division.
    drop(undivided);
    fs::remove_dir_all(world.path("store/exports")).unwrap();
    producer.add(50);
    world.end_streams();
    up.succeeds();
    start(1).succeeds();
    kafka::assert_lines_once(&world, &kafka, "traces");
}

#[test]
fn no_batch_is_sent_ahead_while_the_backend_has_asked_for_a_pause() {
    let world = World::new(1);
    ["a1", "a2"].iter().for_each(|id| append_trace(&world, id, 1, 350_000));
    world.up(IN_TIME).succeeds();
    // The second answer is the last for the first batch, which is a single trace.
    let receiver =
        Receiver::start(|call, _| if call < 2 { Answer::Throttle } else { Answer::Accept });
    otlp::export(&world, &receiver, "grpc", "--request-size 400kB").succeeds();
    let calls = receiver.calls();
    assert!(calls[2].at - calls[1].at >= receiver::THROTTLE);
    assert_same(&receiver.taken(), &stored_span_ids(&world));
}

#[test]
fn the_records_of_a_trace_are_consecutive_in_the_partition_of_an_undivided_export() {
    let (world, kafka) = (World::new(1), kafka::kafka_with(&["whole", "shared"], &[]));
    (0x1000..0x1100).for_each(|id| append_trace(&world, &format!("{id:x}"), 3, 40_000));
    world.up(IN_TIME).succeeds();
    let keys = [("whole", 1), ("shared", 8)].map(|(topic, shares)| {
        let flags = format!("--format lines --record-size 2kB --shares {shares}");
        kafka::export(&world, &kafka.bootstrap(), topic, &flags).succeeds();
        kafka::assert_lines_once(&world, &kafka, topic);
        Vec::from_iter(
            topic::read_committed(&kafka.bootstrap(), topic).into_iter().map(|it| it.key),
        )
    });
    assert!(keys[0] == keys[1]);
}

#[test]
fn one_process_with_many_shares_keeps_to_its_memory() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let mut up = world.up_live(IN_TIME);
    for round in 0..20 {
        let line = |number: u64| {
            let pad = format!("{:016x}", noise(round, number)).repeat(600);
            format!("{:x}|1|1|0|9|svc|op|h|error=1&pad={pad}\n", 1_000 * round + number)
        };
        world.append(0, String::from_iter((1..=1_000).map(line)));
    }
    world.await_all_traces(&mut up);
    let mut exporter = otlp::export(&world, &receiver, "grpc", "--shares 32 --memory 96MiB");
    exporter.runs_until("all traces", || receiver.spans_taken() == 20_000);
    assert!(exporter.peak_memory_bytes() < 96 << 20, "{}", exporter.peak_memory_bytes());
}
