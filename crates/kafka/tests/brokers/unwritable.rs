//! Partitions that take no writes although their leaders answer. They must not pass for idle.

use etg_harness::{Kafka, KafkaOptions};
use etg_kafka::Ending;
use etg_source::BlockReader;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};

use crate::{PATIENCE, Site, TOPIC, answer, end, only_if, send};

/// Three brokers, and two partitions with two replicas each.
fn site(properties: &str) -> Site {
    let (properties, default) = (properties.into(), KafkaOptions::default());
    let options = KafkaOptions { brokers: 3, is_separable: true, properties, ..default };
    let kafka = Kafka::start_with(&options).unwrap();
    let create = ["--create", "--topic", TOPIC, "--replica-assignment", "0:1,2:0"];
    kafka.tool("TopicCommand", &create).unwrap();
    Site { kafka }
}

async fn await_end(reader: &BlockReader, offset: u64) {
    answer(async || only_if(end(reader, 0).await?.offset == offset)).await;
}

fn send_bytes(producer: &BaseProducer, bytes: usize) {
    let payload = "x".repeat(bytes);
    producer.send(BaseRecord::<(), _>::to(TOPIC).partition(0).payload(&payload)).unwrap();
    producer.flush(PATIENCE).unwrap();
}

/// A follower's fetch returns only once it can have 100 kB, so a small record is not replicated.
#[tokio::test]
async fn a_partition_has_no_end_while_its_replication_stalls() {
    let site = site(
        "replica.fetch.min.bytes=100000
         replica.fetch.wait.max.ms=500000
         replica.socket.timeout.ms=600000
         replica.lag.time.max.ms=600000
         broker.session.timeout.ms=600000",
    );
    let reader = site.open(Ending::Never).await;
    let producer = site.producer(&[("enable.idempotence", "false"), ("acks", "1")]);
    // A fetch also returns if it has a new high watermark to tell, and may take a small record with it.
    let sent = std::cell::Cell::new(0);
    answer(async || {
        send_bytes(&producer, 10);
        sent.set(sent.get() + 1);
        match end(&reader, 0).await {
            Ok(end) => assert_eq!(end.offset, sent.get(), "a stalled partition seems idle"),
            Err(error) => return only_if(error.to_string().contains("replication stalls")),
        }
        only_if(false)
    })
    .await;
    assert_eq!(answer(async || end(&reader, 1).await).await.offset, 0);

    send_bytes(&producer, 200_000);
    await_end(&reader, sent.get() + 1).await;
}

#[tokio::test]
async fn a_partition_has_no_end_while_too_few_replicas_are_in_sync() {
    let mut site = site("");
    let reader = site.open(Ending::Never).await;
    send(&site.producer(&[]), 0..1, 0..10);
    await_end(&reader, 10).await;

    // At first the dead follower cannot confirm the leader, and then it is no longer in sync.
    site.kafka.kill(1);
    answer(async || {
        let error = end(&reader, 0).await.expect_err("a partition that refuses writes seems idle");
        only_if(error.to_string().contains("fewer replicas are in sync"))
    })
    .await;

    site.kafka.configure("--topic", TOPIC, "min.insync.replicas=1").unwrap();
    await_end(&reader, 10).await;
}
