//! A Kafka broker that holds a trial's streams.

use std::path::Path;

use anyhow::Result;
use etg_harness::{Kafka, KafkaOptions};
use etg_reference::{Expected, Input, Rules};
use etg_traffic::Topic;
use rdkafka::ClientConfig;

use crate::bench::figures::Figures;

pub const TOPIC: &str = "spans";

pub struct Broker {
    kafka: Kafka,
    partitions: usize,
    pub topic: Topic,
}

impl Broker {
    /// Starts one with an empty topic, and its data under `folder`.
    pub fn start(folder: &Path, partitions: usize) -> Result<Self> {
        std::fs::create_dir_all(folder)?;
        // Where the generator batches a partition's spans by time, the busiest partitions get records
        // beyond Kafka's default limit of 1 MB.
        let properties = "num.network.threads=8\nmessage.max.bytes=100000000".into();
        let options = KafkaOptions { properties, scratch: folder.into(), ..Default::default() };
        let kafka = Kafka::start_with(&options)?;
        kafka.create_topic(TOPIC, partitions as u32, &[])?;
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", kafka.bootstrap());
        Ok(Self { kafka, partitions, topic: Topic { config, name: TOPIC.into() } })
    }

    /// The topic, as `--streams` takes it.
    pub fn address(&self) -> String {
        format!("kafka://{}/{TOPIC}", self.kafka.bootstrap())
    }

    /// Notes the topic's size, and how much was fetched. Nothing but the cluster may have read it.
    pub fn measure(&self, figures: &mut Figures) -> Result<()> {
        figures.stream_bytes = self.kafka.topic_bytes(TOPIC)?;
        figures.fetched_times = Some(self.fetched_times()?);
        Ok(())
    }

    /// What has been fetched, as a multiple of the topic.
    pub fn fetched_times(&self) -> Result<f64> {
        let topic_bytes = self.kafka.topic_bytes(TOPIC)?;
        let fetched_bytes = self.kafka.written_bytes()?.saturating_sub(topic_bytes);
        Ok(fetched_bytes as f64 / topic_bytes.max(1) as f64)
    }

    /// The broker's `HOST:PORT`.
    pub fn socket(&self) -> String {
        self.kafka.bootstrap()
    }

    pub fn expected(&self, input: Input, rules: &Rules) -> Result<Expected> {
        let all = vec![0..u64::MAX; self.partitions];
        Expected::from_topic(input, &self.topic.config, TOPIC, &all, rules)
    }
}
