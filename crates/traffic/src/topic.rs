//! Sends the streams to a Kafka topic instead of files: a record for each line or OTLP request.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rdkafka::error::KafkaError;
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};
use rdkafka::types::RDKafkaErrorCode;
use rdkafka::{ClientConfig, ClientContext};

use crate::encoding::Encoding;

/// A producer has only one thread for each broker, which cannot send 2M spans a second. So the
/// partitions are divided among several producers.
const PRODUCERS_MAX: usize = 8;
const METADATA_TIMEOUT: Duration = Duration::from_secs(10);
/// librdkafka's settings, where the user has not set them.
const DEFAULTS: [(&str, &str); 5] = [
    ("enable.idempotence", "true"),
    ("linger.ms", "10"),
    ("message.max.bytes", "100000000"),
    ("queue.buffering.max.kbytes", "131072"),
    ("queue.buffering.max.messages", "500000"),
];

/// A topic that exists, with a partition for each stream.
#[derive(Clone)]
pub struct Topic {
    /// librdkafka's settings, with the brokers among them.
    pub config: ClientConfig,
    /// The topic's name.
    pub name: String,
}

/// Where one stream's records go.
pub struct Partition {
    producer: Arc<ThreadedProducer<Deliveries>>,
    topic: String,
    number: i32,
    format: Encoding,
}

/// Receives the producer's delivery reports, and keeps the first failure.
#[derive(Default)]
struct Deliveries(Mutex<Option<KafkaError>>);

impl ClientContext for Deliveries {}

impl ProducerContext for Deliveries {
    type DeliveryOpaque = ();

    fn delivery(&self, result: &DeliveryResult<'_>, (): ()) {
        if let Err((error, _)) = result {
            self.0.lock().unwrap().get_or_insert_with(|| error.clone());
        }
    }
}

impl Topic {
    /// Connects, and returns a sender for each of the first `streams` partitions.
    pub fn partitions(&self, streams: usize, format: Encoding) -> Result<Vec<Partition>> {
        let mut config = self.config.clone();
        for (name, value) in
            DEFAULTS.into_iter().filter(|(name, _)| self.config.get(name).is_none())
        {
            config.set(name, value);
        }
        // The error's own text would show the value of a wrong setting, which may be a secret.
        let create = |_| match config.create_with_context(Deliveries::default()) {
            Err(KafkaError::ClientConfig(_, _, name, _)) => {
                Err(anyhow!("the setting {name} is wrong"))
            }
            created => Ok(Arc::<ThreadedProducer<_>>::new(created?)),
        };
        let producers: Vec<_> =
            (0..streams.min(PRODUCERS_MAX)).map(create).collect::<Result<_>>()?;
        for producer in &producers {
            let metadata = producer.client().fetch_metadata(Some(&self.name), METADATA_TIMEOUT);
            let metadata = metadata.context("cannot reach Kafka")?;
            let found = metadata.topics().first().map_or(0, |topic| topic.partitions().len());
            ensure!(found >= streams, "create topic {} with {streams} partitions first", self.name);
        }
        let partitions = (0..streams as i32).zip(producers.into_iter().cycle());
        let partition =
            |(number, producer)| Partition { producer, topic: self.name.clone(), number, format };
        Ok(partitions.map(partition).collect())
    }
}

impl Partition {
    /// Sends whole lines or records, framed as in a file.
    pub fn send(&self, framed: &[u8]) -> Result<()> {
        self.format.records(framed).try_for_each(|value| self.enqueue(value))?;
        self.check()
    }

    /// Sends one record, which is not framed. [`Self::flush`] tells whether it has arrived.
    pub fn enqueue(&self, value: &[u8]) -> Result<()> {
        let mut record = BaseRecord::<(), _>::to(&self.topic).partition(self.number).payload(value);
        while let Err((error, refused)) = self.producer.send(record) {
            ensure!(error.rdkafka_error_code() == Some(RDKafkaErrorCode::QueueFull), error);
            thread::sleep(Duration::from_millis(1));
            record = refused;
        }
        Ok(())
    }

    /// Waits until the brokers have all that was sent.
    pub fn flush(&self) -> Result<()> {
        while self.producer.in_flight_count() > 0 {
            thread::sleep(Duration::from_millis(1));
        }
        self.check()
    }

    fn check(&self) -> Result<()> {
        let failure = self.producer.context().0.lock().unwrap().clone();
        failure.map_or(Ok(()), Err).with_context(|| format!("cannot write topic {}", self.topic))
    }
}
