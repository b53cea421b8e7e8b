//! Fetching from a follower in the client's rack.

use std::time::Duration;

use etg_harness::{Kafka, KafkaOptions};
use etg_kafka::{Ending, Properties};
use etg_stream::Cursor;
use rustix::process::{Pid, Signal, kill_process};

use crate::{Site, TOPIC, answer, client_of, index, interval, reader_of, send};

#[tokio::test]
async fn a_follower_in_the_clients_rack_serves_its_fetches_until_it_fails() {
    // Both replicas stay in sync, and keep their roles, while one is paused or dead.
    let properties = "broker.session.timeout.ms=600000\nreplica.lag.time.max.ms=600000".to_owned();
    let options =
        KafkaOptions { brokers: 3, is_separable: true, properties, ..KafkaOptions::default() };
    let mut site = Site { kafka: Kafka::start_with(&options).unwrap() };
    let create = ["--create", "--topic", TOPIC, "--replica-assignment", "0:1"];
    site.kafka.tool("TopicCommand", &create).unwrap();
    send(&site.producer(&[]), 0..1, 0..1_000);
    let (whole, anywhere) = (interval(0, Cursor::at(0), 1_000), site.open(Ending::Never).await);
    let expected = answer(async || index(&anywhere, whole).await).await;

    let file = site.kafka.folder().join("client.properties");
    std::fs::write(&file, "client.rack=zone-1").unwrap();
    let client = client_of(&site.kafka.bootstrap(), &Properties::load(Some(&file)).unwrap());
    let id = answer(async || Ok(client.describe().await?)).await.id;
    let near = reader_of(client, id, Ending::Never);
    let leader = Pid::from_raw(site.kafka.pids()[0] as i32).unwrap();
    // A follower learns the high watermark only with its next fetch from the leader.
    let without_leader = async || {
        tokio::time::sleep(Duration::from_secs(1)).await;
        kill_process(leader, Signal::STOP).unwrap();
        let block = index(&near, whole).await;
        kill_process(leader, Signal::CONT).unwrap();
        block
    };
    assert_eq!(answer(without_leader).await, expected);

    site.kafka.kill(1);
    assert_eq!(answer(async || index(&near, whole).await).await, expected);
}
