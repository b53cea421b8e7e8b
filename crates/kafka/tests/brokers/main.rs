//! The client against a real Apache Kafka, which each test starts for itself. Tests that need the
//! `etg` program are in its own crate.

mod deposed;
mod faults;
mod oauth;
mod racks;
mod reading;
mod unwritable;

use std::fs;
use std::ops::{ControlFlow, Range};
use std::time::{Duration, Instant};

use etg_core::{Block, IndexRequest};
use etg_harness::{Kafka, KafkaOptions};
use etg_kafka::{Client, Delimiter, Ending, Properties, Topic};
use etg_source::{BlockReader, Ends, ReaderLimits, SourceError, Stop};
use etg_span::{Format, Rules};
use etg_stream::{Cursor, Interval, StreamEnd, StreamId};
use rdkafka::ClientConfig;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};

const TOPIC: &str = "spans";
const PATIENCE: Duration = Duration::from_secs(180);

/// A cluster with a topic.
struct Site {
    kafka: Kafka,
}

impl Site {
    fn new(partitions: u32) -> Self {
        Self::with(partitions, &KafkaOptions::default())
    }

    fn with(partitions: u32, options: &KafkaOptions) -> Self {
        let kafka = Kafka::start_with(options).unwrap();
        kafka.create_topic(TOPIC, partitions, &[]).unwrap();
        Self { kafka }
    }

    fn producer(&self, settings: &[(&str, &str)]) -> BaseProducer {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", self.kafka.bootstrap_in_touch());
        config.set("enable.idempotence", "true").set("queue.buffering.max.messages", "0");
        config.extend(settings.iter().map(|&(name, value)| (name.into(), value.into())));
        config.create().unwrap()
    }

    fn transactional_producer(&self) -> BaseProducer {
        let producer = self.producer(&[("transactional.id", "test")]);
        producer.init_transactions(PATIENCE).unwrap();
        producer
    }

    fn client(&self) -> Client {
        client_of(&self.kafka.bootstrap(), &Properties::default())
    }

    /// The topic as a collector of 64 MiB has it.
    async fn open(&self, ending: Ending) -> BlockReader {
        let client = self.client();
        let id = answer(async || Ok(client.describe().await?)).await.id;
        reader_of(client, id, ending)
    }

    /// Runs one of Kafka's tools with a file of JSON as its last argument.
    fn tool_with_file(&self, class: &str, arguments: &[&str], json: &serde_json::Value) {
        let file = self.kafka.folder().join("tool.json");
        fs::write(&file, json.to_string()).unwrap();
        self.kafka.tool(class, &[arguments, &[file.to_str().unwrap()]].concat()).unwrap();
    }
}

fn client_of(brokers: &str, properties: &Properties) -> Client {
    Client::new(format!("kafka://{brokers}/{TOPIC}").parse().unwrap(), properties).unwrap()
}

fn reader_of(client: Client, topic_id: String, ending: Ending) -> BlockReader {
    let topic = Topic::new(client, topic_id, Delimiter::Newline, ending, 8 << 20);
    let limits = ReaderLimits { readers: 4, cached_bytes: 24 << 20, open_bytes: 0 };
    BlockReader::new(Box::new(topic), Format::Lines, etg_span::Secret::NONE, limits)
}

/// A span of about 250 bytes, without a newline, that compresses to about a quarter.
fn span(number: u64) -> String {
    let id = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let noise = [17, 31, 47].map(|bits| format!("{:x}", id.rotate_left(bits).wrapping_mul(id)));
    format!("{id:x}|{number}|1f|0|1259|checkout|pay|10.0.3.7|a={}&b={:150}", noise.concat(), "")
}

/// Sends the spans with these numbers to each of `partitions`.
fn send(producer: &BaseProducer, partitions: Range<i32>, numbers: Range<u64>) {
    for partition in partitions {
        for span in numbers.clone().map(span) {
            let record = BaseRecord::to(TOPIC).partition(partition).key("key").payload(&span);
            producer.send(record).map_err(|error| error.0).unwrap();
        }
    }
    // A flush would poll for each record's receipt, a tenth of a second at a time.
    while producer.in_flight_count() > 0 {
        producer.poll(Duration::ZERO);
    }
    producer.flush(PATIENCE).unwrap();
}

fn interval(stream: u32, from: Cursor, until: u64) -> Interval {
    Interval { stream: StreamId(stream), from, until: StreamEnd::at(until) }
}

/// Indexes a block of each interval in one call. Those that the call has left out are `None`.
async fn index_all(
    reader: &BlockReader,
    intervals: &[Interval],
    bytes_max: usize,
) -> Vec<Option<Result<(Block, Stop), SourceError>>> {
    let request =
        |&interval| IndexRequest { interval, bytes_max, error_bytes_max: 1 << 20, turn: 0 };
    let (requests, mut blocks) =
        (Vec::from_iter(intervals.iter().map(request)), vec![None; intervals.len()]);
    let take = |place: usize, new: Result<etg_source::NewBlock, _>| {
        blocks[place] = Some(new.map(|new| (new.cached.block, new.stop)));
        ControlFlow::Continue(())
    };
    reader.index(&requests, &Rules::new(&[]), take).await;
    blocks
}

async fn index(reader: &BlockReader, interval: Interval) -> Result<(Block, Stop), SourceError> {
    index_all(reader, &[interval], Block::BYTES_MAX).await.remove(0).unwrap()
}

async fn ends(reader: &BlockReader, partitions: u32) -> Result<Ends, SourceError> {
    reader.source().ends(&Vec::from_iter((0..partitions).map(StreamId))).await
}

async fn end(reader: &BlockReader, partition: u32) -> Result<StreamEnd, SourceError> {
    reader.source().ends(&[StreamId(partition)]).await?.ends.remove(0)
}

/// The first answer other than [`SourceError::Unavailable`], which must be no error.
async fn answer<T>(ask: impl AsyncFn() -> Result<T, SourceError>) -> T {
    outcome(ask).await.unwrap()
}

/// The first outcome other than [`SourceError::Unavailable`], after which a planner asks again.
async fn outcome<T>(ask: impl AsyncFn() -> Result<T, SourceError>) -> Result<T, SourceError> {
    let started = Instant::now();
    loop {
        match ask().await {
            Err(
                SourceError::Unavailable(reason)
                | SourceError::Election(reason)
                | SourceError::WritesHang(reason),
            ) => {
                assert!(started.elapsed() < PATIENCE, "{reason}")
            }
            outcome => return outcome,
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Counts as unavailable unless `holds`.
fn only_if(holds: bool) -> Result<(), SourceError> {
    if holds { Ok(()) } else { Err(SourceError::Unavailable("what is awaited never came".into())) }
}
