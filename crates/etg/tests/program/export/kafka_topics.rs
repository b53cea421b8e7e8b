//! The Kafka exporter's topics, when they are missing or have lost records.

use etg_harness::{Kafka, KafkaOptions};

use super::kafka::{assert_lines_once, export, kafka_with};
use super::shares::{IN_TIME, Producer};
use super::topic::PARTITIONS;
use super::*;
use crate::harness::wait_for;

/// Restarts the only broker without the logs of the partitions whose names begin with `prefix`.
fn lose_logs(kafka: &mut Kafka, prefix: &str) {
    kafka.kill(0);
    for folder in fs::read_dir(kafka.folder().join("0.data")).unwrap().flatten() {
        if folder.file_name().to_string_lossy().starts_with(prefix) {
            fs::remove_dir_all(folder.path()).unwrap();
        }
    }
    kafka.restart().unwrap();
}

#[test]
fn it_waits_for_its_topic_and_makes_the_checkpoints_as_durable_as_that() {
    let properties =
        "auto.create.topics.enable=true\ndefault.replication.factor=1\nmin.insync.replicas=1"
            .into();
    let kafka =
        Kafka::start_with(&KafkaOptions { brokers: 3, properties, ..<_>::default() }).unwrap();
    let world = finished_world();
    let mut exporter = export(&world, &kafka.bootstrap(), "traces", "--format lines --takeover 1s");
    crate::harness::wait_for("a complaint", || {
        assert!(exporter.is_running(), "it has exported to a topic that nobody created");
        exporter.stderr().contains("traces does not exist").then_some(())
    });
    let tool = |arguments: &str| {
        kafka.tool("TopicCommand", &Vec::from_iter(arguments.split(' '))).unwrap()
    };
    let durably = "--replication-factor 3 --config min.insync.replicas=2";
    tool(&format!("--create --topic traces --partitions {PARTITIONS} {durably}"));
    exporter.succeeds();
    assert_lines_once(&world, &kafka, "traces");
    let topic = tool("--describe --topic traces-bookmarks");
    assert!(
        topic.contains("ReplicationFactor: 3") && topic.contains("min.insync.replicas=2"),
        "{topic}"
    );

    tool(
        "--create --topic single --partitions 1 --replication-factor 1 --config cleanup.policy=compact",
    );
    let flags = "--format lines --name single --checkpoints-topic single";
    let mut refused = export(&world, &kafka.bootstrap(), "traces", flags);
    crate::harness::wait_for("a complaint", || {
        assert!(refused.is_running(), "it has put its checkpoint on one disk");
        refused.stderr().contains("single has one replica and").then_some(())
    });
    assert_lines_once(&world, &kafka, "traces");
}

#[test]
fn a_running_export_repeats_nothing_when_its_checkpoints_are_lost() {
    let (world, mut kafka) = (World::new(1), kafka_with(&["traces"], &[]));
    let (mut up, brokers) = (world.up_live(IN_TIME), kafka.bootstrap());
    let mut exporter =
        export(&world, &brokers, "traces", "--format lines --takeover 1s --timeout 5s");
    let mut producer = Producer { world: &world, traces: 0 };
    producer.add(100);
    exporter.runs_until("the traces", || {
        topic::read(&brokers, "traces", "read_committed").len() == 100
    });
    // A later record shows that the exporter has heard of the commit of those.
    let bytes = kafka.topic_bytes("traces-bookmarks").unwrap();
    exporter.runs_until("heartbeats", || {
        kafka.topic_bytes("traces-bookmarks").unwrap() > bytes + 1_000
    });
    kafka.kill(0);
    let failures = exporter.stderr().matches("trying again").count();
    producer.until_logged(&mut exporter, "trying again", failures + 1);
    lose_logs(&mut kafka, "traces-bookmarks");
    world.end_streams();
    up.succeeds();
    assert!(exporter.succeeds().stderr().contains("has lost the checkpoint"));
    assert_lines_once(&world, &kafka, "traces");
}

#[test]
fn traces_are_sent_again_only_if_they_are_lost_too_or_the_checkpoint_topic_is_deleted() {
    let (world, mut kafka) = (finished_world(), kafka_with(&["traces"], &[]));
    let brokers = kafka.bootstrap();
    let run = |shares| {
        let flags = format!("--format lines --takeover 1s --shares {shares}");
        export(&world, &brokers, "traces", &flags).succeeds();
    };
    run(1);
    assert_lines_once(&world, &kafka, "traces");
    for (lost, shares) in [("traces", 1), ("traces-bookmarks", 2)] {
        lose_logs(&mut kafka, lost);
        run(shares);
        assert_lines_once(&world, &kafka, "traces");
    }
    kafka.tool("TopicCommand", &["--delete", "--topic", "traces-bookmarks"]).unwrap();
    run(2);
    assert_eq!(topic::read_committed(&brokers, "traces").len(), 2 * stored_traces(&world).len());
}

#[test]
fn a_checkpoint_without_a_receipt_gets_one_before_any_new_trace() {
    let (world, mut kafka) = (finished_world(), kafka_with(&["traces"], &[]));
    let brokers = kafka.bootstrap();
    let run = || _ = export(&world, &brokers, "traces", "--format lines --takeover 1s").succeeds();
    run();
    fs::remove_dir_all(world.path("store/exports/kafka_traces")).unwrap();
    run();
    lose_logs(&mut kafka, "traces-bookmarks");
    run();
    assert_lines_once(&world, &kafka, "traces");
}

#[test]
fn a_rewound_folder_and_its_store_have_a_checkpoint_each() {
    let (world, kafka) = (finished_world(), kafka_with(&["traces"], &[]));
    let (brokers, traces) = (kafka.bootstrap(), stored_traces(&world).len());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let store = etg_store::Store::in_folder(&world.path("store")).unwrap();
        let manifest = store.manifest().await.unwrap().unwrap();
        store.rewind(&manifest, etg_core::WindowId(0)).await.unwrap();
        store.finish_rewind(&manifest).await.unwrap();
    });
    world.run("--reach 100 --collectors 2");
    export(&world, &brokers, "traces", "").succeeds();
    world
        .etg(&format!("export kafka --store ./store/rewound/1 --to kafka://{brokers}/traces"))
        .runs_until("the folder's traces", || {
            topic::read(&brokers, "traces", "read_committed").len() == 2 * traces
        });
    export(&world, &brokers, "traces", "").succeeds();
    assert_eq!(topic::read_committed(&brokers, "traces").len(), 2 * traces);
}

#[test]
fn a_checkpoint_topic_that_is_made_anew_by_hand_has_everything_sent_again() {
    let (world, kafka) = (finished_world(), kafka_with(&["traces"], &[]));
    let brokers = kafka.bootstrap();
    let run = || _ = export(&world, &brokers, "traces", "--takeover 1s").succeeds();
    run();
    kafka.tool("TopicCommand", &["--delete", "--topic", "traces-bookmarks"]).unwrap();
    kafka.create_topic("traces-bookmarks", 1, &["cleanup.policy=compact"]).unwrap();
    run();
    assert_eq!(topic::read_committed(&brokers, "traces").len(), 2 * stored_traces(&world).len());
}

#[test]
fn the_pieces_of_a_trace_stay_in_one_partition_while_the_topic_grows() {
    let (world, kafka) = (World::new(1), Kafka::start().unwrap());
    kafka.create_topic("traces", 1, &[]).unwrap();
    append_trace(&world, "a11", 3_000, 10_000);
    world.run("--reach 3000 --collectors 1");
    let proxy = proxy::Proxy::start(&kafka.bootstrap());
    proxy.throttle(500e3);
    let to = format!("kafka://127.0.0.1:{}/traces", proxy.port);
    let mut exporter = world.etg_with(
        &format!("export kafka --store store --format lines --to {to}"),
        &[
            ("ETG_KAFKA_TOPIC_METADATA_REFRESH_INTERVAL_MS", "200"),
            ("ETG_KAFKA_METADATA_MAX_AGE_MS", "900000"),
        ],
    );
    exporter.runs_until("the first piece", || kafka.topic_bytes("traces").unwrap() > 100_000);
    let partitions = PARTITIONS.to_string();
    kafka
        .tool("TopicCommand", &["--alter", "--topic", "traces", "--partitions", &partitions])
        .unwrap();
    proxy.throttle(4e6);
    exporter.succeeds();
    assert_lines_once(&world, &kafka, "traces");
    let records = topic::read_committed(&kafka.bootstrap(), "traces");
    assert!(records.iter().all(|it| it.partition == records[0].partition));
    let mut again = export(&world, &kafka.bootstrap(), "traces", "--format lines");
    again.succeeds();
    assert!((exporter.stderr() + &again.stderr()).contains("traces has grown from 1 to"));
}

/// Each of its consumers tries the addresses in a random order.
#[test]
fn addresses_of_brokers_that_are_down_end_no_session() {
    let (world, kafka) = (finished_world(), kafka::kafka_with(&["traces"], &[]));
    let dead = (0..8).map(|_| format!("127.0.0.1:{}", etg_harness::free_port().unwrap()));
    let brokers = Vec::from_iter(dead.chain([kafka.bootstrap()])).join(",");
    let mut exporter = kafka::export(&world, &brokers, "traces", "--format lines");
    wait_for("its end", || {
        assert!(!exporter.stderr().contains("Message consumption error"), "{}", exporter.stderr());
        (!exporter.is_running()).then_some(())
    });
    exporter.succeeds();
    kafka::assert_lines_once(&world, &kafka, "traces");
}
