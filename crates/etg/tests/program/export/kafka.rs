//! `etg export kafka`.

use etg_harness::{Kafka, KafkaOptions};
use rustix::process::Signal;

use super::proxy::{Loss, Proxy};
use super::topic::{self, PARTITIONS};
use super::*;
use crate::harness::{Process, count_traces, padding, span, wait_for};

const BEGINS_A_TERM: &str = "exporting to";

pub fn kafka_with(topics: &[&str], settings: &[&str]) -> Kafka {
    let kafka = Kafka::start().unwrap();
    topics.iter().for_each(|topic| kafka.create_topic(topic, PARTITIONS, settings).unwrap());
    kafka
}

pub fn export(world: &World, brokers: &str, topic: &str, flags: &str) -> Process {
    world.etg(&format!("export kafka --store store --to kafka://{brokers}/{topic} {flags}"))
}

fn terms(exporter: &Process) -> usize {
    exporter.stderr().matches(BEGINS_A_TERM).count()
}

#[track_caller]
pub fn assert_lines_once(world: &World, kafka: &Kafka, topic: &str) {
    let traces = topic::pieces_by_trace(topic::read_committed(&kafka.bootstrap(), topic));
    let joined = traces.into_iter().map(|(id, pieces)| (id, pieces.concat()));
    assert_same(&joined.collect(), &stored_traces(world));
}

#[test]
fn a_trace_is_a_record_in_each_format_unless_it_or_a_span_is_too_large() {
    let world = World::new(4);
    Traffic::SMALL.append(&world, 0..2_000);
    append_trace(&world, "a11", 3_000, 1_000);
    append_trace(&world, "fa7", 2, 900_000);
    world.run("--reach 3000 --collectors 2");
    // Less than the exporter's default, which it has to find out by itself.
    let kafka = kafka_with(&["proto", "json", "lines"], &["max.message.bytes=300000"]);
    let brokers = kafka.bootstrap();

    export(&world, &brokers, "lines", "--format lines").succeeds();
    assert_lines_once(&world, &kafka, "lines");
    let formats =
        [("proto", "", from_protobuf as fn(&[u8]) -> _), ("json", "--format otlp-json", from_json)];
    for (topic, flags, decode) in formats {
        let log = export(&world, &brokers, topic, flags).succeeds().stderr();
        assert!(log.contains("going on with at most") && !log.contains("Purge"), "{log}");
        // Run again, it finds nothing left to send.
        export(&world, &brokers, topic, flags).succeeds();
        let records = topic::read_committed(&brokers, topic);
        for record in &records {
            assert_eq!(record.headers.contains_key("etg-fragment"), record.key == "fa7");
            assert_eq!(record.headers.is_empty(), record.key != "fa7" && record.key != "a11");
        }
        let pieces = topic::pieces_by_trace(records).into_values().flatten();
        assert_same(&span_ids(pieces.map(|piece| decode(&piece))), &stored_span_ids(&world));
    }

    let forgetful = export(&world, &brokers, "lines", "--checkpoints-topic json").fails();
    assert!(forgetful.contains("set it to compact"), "{forgetful}");
}

#[test]
fn a_giant_trace_appears_all_at_once_and_takes_little_memory() {
    let world = World::new(1);
    append_trace(&world, "a11", 20_000, 10_000);
    world.pad_streams(50_000);
    let mut up = world.up_live("--collectors 1");
    let kafka = kafka_with(&["traces"], &[]);
    let brokers = kafka.bootstrap();
    let read = |isolation| topic::read(&brokers, "traces", isolation).len();
    world.await_all_traces(&mut up);

    // It runs in short bursts, so that the kill comes in the middle of the trace.
    let first = export(&world, &brokers, "traces", "--format lines");
    wait_for("a piece", || {
        first.signal(Signal::CONT);
        std::thread::sleep(std::time::Duration::from_millis(50));
        first.signal(Signal::STOP);
        (read("read_uncommitted") > 0).then_some(())
    });
    drop(first);
    assert_eq!(read("read_committed"), 0);

    let mut second = export(&world, &brokers, "traces", "--format lines");
    second.runs_until("the trace", || read("read_committed") > 0);
    assert!(second.peak_memory_bytes() < 128 << 20, "{}", second.peak_memory_bytes());
    world.end_streams();
    second.succeeds();
    world.assert_completes(&mut up);
    assert_lines_once(&world, &kafka, "traces");
}

#[test]
fn exactly_once_through_kills_pauses_and_outages_with_two_exporters() {
    let world = World::new(4);
    let mut kafka = kafka_with(&["traces"], &[]);
    let brokers = kafka.bootstrap();
    let start = || export(&world, &brokers, "traces", "--format lines --takeover 3s --timeout 5s");
    let mut exporters = [start(), start()];
    let mut up = world.up_live("--reach 100 --collectors 2");
    let mut feeder = Feeder { world: &world, position: 0 };

    // Two that fenced each other in turn would begin a term every 3 to 5 s.
    let all_terms = |exporters: &[Process]| exporters.iter().map(terms).sum::<usize>();
    wait_for("a term", || (all_terms(&exporters) > 0).then_some(()));
    feeder.feed(200);
    assert!(all_terms(&exporters) <= 3, "they fence each other");

    for round in 0..8 {
        let victim = &mut exporters[round as usize % 2];
        *victim = start();
        wait_for("a new exporter to take over", || (terms(victim) > 0).then_some(()));
        feeder.feed(1 + noise(round, 0) % 8);
    }

    // The one at work sleeps through a takeover, and wakes with a checkpoint that is out of date.
    let terms_before = terms(&exporters[0]);
    exporters[1].signal(Signal::STOP);
    while terms(&exporters[0]) == terms_before {
        assert!(exporters[0].is_running());
        feeder.feed(1);
    }
    feeder.feed(10);
    exporters[1].signal(Signal::CONT);
    feeder.feed(10);

    kafka.kill(0);
    feeder.feed(70);
    // The main job has not been waiting for the exporters.
    let traces = stored_traces(&world).len() as u64;
    feeder.feed(5);
    world.await_traces(&mut up, traces + 1);
    kafka.restart().unwrap();
    feeder.feed(30);
    feeder.hide_store();
    feeder.feed(10);

    world.end_streams();
    exporters.iter_mut().for_each(|exporter| _ = exporter.succeeds());
    world.assert_completes(&mut up);
    assert_lines_once(&world, &kafka, "traces");
}

#[test]
fn a_commit_of_unknown_outcome_neither_repeats_nor_loses_a_trace() {
    let world = World::new(4);
    let kafka = kafka_with(&["traces"], &[]);
    let proxy = Proxy::start(&kafka.bootstrap());
    let mut up = world.up_live("--reach 100 --collectors 2");
    let flags = "--format lines --takeover 2s --timeout 4s";
    let mut exporter = export(&world, &format!("127.0.0.1:{}", proxy.port), "traces", flags);
    let mut feeder = Feeder { world: &world, position: 0 };
    let count = |isolation| topic::read(&kafka.bootstrap(), "traces", isolation).len();

    for (round, loss) in
        [Loss::Reply, Loss::Request, Loss::Reply, Loss::Request].into_iter().enumerate()
    {
        wait_for("a term", || (terms(&exporter) > round).then_some(()));
        // A term that commits nothing would double the time until the next.
        let committed = count("read_committed");
        feeder.feed(5);
        exporter.runs_until("a commit", || count("read_committed") > committed);
        // With new traces waiting, the commit that is hit is not an empty one.
        exporter.signal(Signal::STOP);
        let traces = count_traces(&world.cat());
        feeder.feed(5);
        world.await_traces(&mut up, traces + 1);
        proxy.lose_after_records(loss, "traces");
        exporter.signal(Signal::CONT);
        exporter.runs_until("a fresh start", || proxy.is_done());
        // Twice in a row, so that a term is also hit while it makes up for the last.
        if round < 2 {
            proxy.lose(loss);
            exporter.runs_until("a second fresh start", || proxy.is_done());
        }
    }
    world.end_streams();
    exporter.succeeds();
    world.assert_completes(&mut up);
    assert_lines_once(&world, &kafka, "traces");
    assert!(count("read_uncommitted") > count("read_committed"), "no transaction was aborted");
}

#[test]
fn a_commit_that_arrives_after_its_own_retry_repeats_no_trace() {
    let world = World::new(4);
    let kafka = kafka_with(&["traces"], &[]);
    let proxy = Proxy::start(&kafka.bootstrap());
    let mut up = world.up_live("--reach 100 --collectors 2");
    let flags = "--format lines --takeover 2s --timeout 8s";
    let mut exporter = export(&world, &format!("127.0.0.1:{}", proxy.port), "traces", flags);
    let mut feeder = Feeder { world: &world, position: 0 };
    wait_for("a term", || (terms(&exporter) > 0).then_some(()));
    proxy.delay_a_commit();
    exporter.runs_until("the delayed commit", || {
        feeder.feed(1);
        !proxy.is_delaying()
    });
    exporter.runs_until("a fresh start", || proxy.is_done());
    world.end_streams();
    exporter.succeeds();
    world.assert_completes(&mut up);
    assert_lines_once(&world, &kafka, "traces");
}

#[test]
fn a_late_record_follows_its_trace_under_the_same_key() {
    let world = World::new(1);
    let kafka = kafka_with(&["traces"], &[]);
    let mut up = world.up_live("--collectors 1 --reach-time 200ms --lookback 10m");
    let (error, late) = (span("a", 1, "pay", "error=1"), span("a", 2, "audit", ""));
    world.append(0, error.clone() + &padding(76));
    world.await_traces(&mut up, 1);
    world.append(0, &late);
    world.end_streams();
    export(&world, &kafka.bootstrap(), "traces", "--format lines").succeeds();
    let records = topic::read_committed(&kafka.bootstrap(), "traces");
    let records: Vec<_> = records.iter().map(|it| (&*it.key, &*it.value, it.is_late())).collect();
    assert_eq!(records, [("a", error.as_bytes(), false), ("a", late.as_bytes(), true)]);
}

#[test]
fn a_possibly_incomplete_trace_has_its_reasons_in_a_header() {
    let (world, kafka) = (world_with_a_doubt(), kafka_with(&["traces"], &[]));
    export(&world, &kafka.bootstrap(), "traces", "").succeeds();
    let mut records = topic::read_committed(&kafka.bootstrap(), "traces");
    records.sort_by(|a, b| a.key.cmp(&b.key));
    let headers = [("etg-possibly-incomplete", "true"), ("etg-reasons", "hold_expired")];
    assert_eq!(records[0].headers, BTreeMap::new());
    assert_eq!(records[1].headers, headers.map(|(key, value)| (key.into(), value.into())).into());
}

#[test]
fn a_trace_may_take_longer_than_the_timeout_while_its_records_are_acknowledged() {
    let (world, kafka) = (World::new(1), kafka_with(&["traces"], &[]));
    append_trace(&world, "a11", 3_000, 1_000);
    world.run("--reach 3000 --collectors 1");
    let proxy = Proxy::start(&kafka.bootstrap());
    proxy.throttle(250e3);
    let flags = "--format lines --record-size 100kB --timeout 5s --takeover 1s";
    export(&world, &format!("127.0.0.1:{}", proxy.port), "traces", flags).succeeds();
    assert_lines_once(&world, &kafka, "traces");
}

#[test]
fn a_wrong_password_ends_the_exporter() {
    let properties = "sasl.enabled.mechanisms=PLAIN\nlistener.name.secure.plain.sasl.jaas.config=\
        org.apache.kafka.common.security.plain.PlainLoginModule required user_etg=\"right\";"
        .into();
    let options =
        KafkaOptions { properties, secure_protocol: Some("SASL_PLAINTEXT"), ..<_>::default() };
    let (world, kafka) = (finished_world(), Kafka::start_with(&options).unwrap());
    kafka.create_topic("traces", PARTITIONS, &[]).unwrap();
    let log_in = |password, flags| {
        let client = "security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN\nsasl.username=etg";
        fs::write(world.path("client"), format!("{client}\nsasl.password={password}")).unwrap();
        export(
            &world,
            &kafka.secure_bootstrap(),
            "traces",
            &format!("--kafka-config client {flags}"),
        )
    };
    let log = log_in("mistyped", "--timeout 2s --takeover 1s").fails();
    assert!(log.contains("Kafka refuses the login") && !log.contains("mistyped"), "{log}");
    log_in("right", "--format lines").succeeds();
    assert_lines_once(&world, &kafka, "traces");
}
