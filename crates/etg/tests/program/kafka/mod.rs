//! Streams in a real Apache Kafka, which each test starts for itself.
//!
//! A test writes its lines to the world's files, where the reference reads them, and a [`Site`] sends
//! the same lines to the topic.

mod absent_broker;
mod backlog;
mod broker_loss;
mod deposed;
mod failures;
mod reading;
mod released;
mod requests;
mod retention;
mod security;
mod topics;
mod transactions;

use std::fs;
use std::time::Duration;

use etg_harness::{Kafka, KafkaOptions};
use rdkafka::ClientConfig;
use rdkafka::error::KafkaError;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use rdkafka::types::RDKafkaErrorCode;

use crate::harness::{Process, World};

const TOPIC: &str = "spans";
const PATIENCE: Duration = Duration::from_secs(180);
/// Suits [`Traffic::SMALL`](crate::harness::Traffic::SMALL), however slowly it is sent.
const BY_LINES: &str = "--reach 100 --collectors 4";

/// A world with a topic.
struct Site {
    world: World,
    kafka: Kafka,
    /// How much of each file has been sent.
    sent_bytes: Vec<usize>,
    /// Each record gets this many lines.
    record_lines: usize,
}

impl Site {
    fn new(partitions: u64) -> Self {
        Self::with(partitions, &KafkaOptions::default())
    }

    fn with(partitions: u64, options: &KafkaOptions) -> Self {
        let kafka = Kafka::start_with(options).unwrap();
        kafka.create_topic(TOPIC, partitions as u32, &[]).unwrap();
        let sent_bytes = vec![0; partitions as usize];
        Self { world: World::new(partitions), kafka, sent_bytes, record_lines: 1 }
    }

    fn producer(&self, settings: &[(&str, &str)]) -> BaseProducer {
        let mut config = ClientConfig::new();
        config
            .set("bootstrap.servers", self.kafka.bootstrap_in_touch())
            .set("enable.idempotence", "true");
        config.extend(settings.iter().map(|&(name, value)| (name.into(), value.into())));
        config.create().unwrap()
    }

    /// Sends the lines that are new in the files.
    fn send(&mut self) {
        self.send_with(&self.producer(&[]));
    }

    fn send_with(&mut self, producer: &BaseProducer) {
        for (partition, sent_bytes) in self.sent_bytes.iter_mut().enumerate() {
            let file = fs::read(self.world.stream(partition as u64)).unwrap();
            let lines: Vec<_> = file[*sent_bytes..].split_inclusive(|&b| b == b'\n').collect();
            for lines in lines.chunks(self.record_lines) {
                let value = lines.concat();
                // One line needs no newline. Several may have their last.
                put(producer, partition, &value[..value.len() - usize::from(lines.len() == 1)]);
            }
            *sent_bytes = file.len();
        }
        producer.flush(PATIENCE).unwrap();
    }

    fn address(&self) -> String {
        format!("kafka://{}/{TOPIC}", self.kafka.bootstrap())
    }

    /// Starts a command that takes the topic and the store.
    fn etg(&self, command: &str) -> Process {
        self.world.etg(&format!("{command} --streams {} --store store", self.address()))
    }

    /// Starts a cluster that follows the topic until [`Self::finish`].
    fn up(&self, flags: &str) -> Process {
        self.etg(&format!("up --run-dir run --input lines --stop-file stop {flags}"))
    }

    #[track_caller]
    fn up_live(&self, flags: &str) -> Process {
        fs::remove_dir_all(self.world.path("run")).ok();
        let mut up = self.up(flags);
        up.runs_until("nodes.json", || self.world.path("run/nodes.json").exists());
        up
    }

    /// Lets the cluster run to the topic's end, and checks its output against the files.
    #[track_caller]
    fn finish(&self, up: &mut Process) -> Vec<u8> {
        fs::write(self.world.path("stop"), "").unwrap();
        self.world.assert_completes(up)
    }

    /// Each partition's offset and lag in `group`, as Kafka's own tool shows them.
    fn group(&self, group: &str) -> Vec<(u64, u64)> {
        let arguments = ["--describe", "--group", group];
        let table = self.kafka.tool("consumer.group.ConsumerGroupCommand", &arguments);
        let table = table.unwrap_or_default();
        let mut rows: Vec<_> =
            table.lines().map(|row| Vec::from_iter(row.split_whitespace())).collect();
        rows.retain(|row| row.get(1) == Some(&TOPIC));
        rows.sort();
        rows.iter().map(|row| (row[3].parse().unwrap(), row[5].parse().unwrap())).collect()
    }

    /// Does what retention would, to the records before each partition's offset.
    fn delete_before(&self, offsets: &[u64]) {
        let partitions = offsets.iter().enumerate().map(|(partition, offset)| {
            serde_json::json!({"topic": TOPIC, "partition": partition, "offset": offset})
        });
        let order = serde_json::json!({"version": 1, "partitions": Vec::from_iter(partitions)});
        let file = self.world.path("deletion.json");
        fs::write(&file, order.to_string()).unwrap();
        let arguments = ["--offset-json-file", file.to_str().unwrap()];
        self.kafka.tool("DeleteRecordsCommand", &arguments).unwrap();
    }
}

fn put(producer: &BaseProducer, partition: usize, value: &[u8]) {
    let record = || BaseRecord::to(TOPIC).partition(partition as i32).key("key").payload(value);
    while let Err((error, _)) = producer.send(record()) {
        assert_eq!(error, KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull));
        producer.poll(Duration::from_millis(10));
    }
}
