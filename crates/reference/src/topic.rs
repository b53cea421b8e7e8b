//! A Kafka topic as streams, read with librdkafka, which the product's collectors do not use.

use std::collections::BTreeSet;
use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::KafkaError;
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

use crate::{Expected, Input, Rules};

const POLL_TIMEOUT: Duration = Duration::from_secs(60);
const SETTINGS: [(&str, &str); 8] = [
    ("group.id", "etg-verify"),
    ("enable.auto.commit", "false"),
    ("enable.partition.eof", "true"),
    ("auto.offset.reset", "error"),
    ("isolation.level", "read_committed"),
    ("queued.max.messages.kbytes", "8192"),
    ("fetch.queue.backoff.ms", "5"),
    // Before Kafka 3.8, this is also the time limit for a read from tiered storage.
    ("fetch.wait.max.ms", "1000"),
];

impl Expected {
    /// Reads the committed records at some `offsets` of each partition of `topic`.
    pub fn from_topic(
        input: Input,
        config: &ClientConfig,
        topic: &str,
        offsets: &[Range<u64>],
        rules: &Rules,
    ) -> Result<Self> {
        let partitions = (0..).map(|partition| (topic, partition)).zip(offsets.iter().cloned());
        Self::from_partitions(input, config, &Vec::from_iter(partitions), rules)
    }

    /// Reads the committed records at some offsets of `partitions`, each of which is given by its topic and its number.
    pub fn from_partitions(
        input: Input,
        config: &ClientConfig,
        partitions: &[((&str, u32), Range<u64>)],
        rules: &Rules,
    ) -> Result<Self> {
        let open = |stream: usize| {
            let ((topic, partition), offsets) = partitions[stream].clone();
            let consumer = consumer(config, topic, partition as i32, offsets.start)?;
            Ok(Partition { consumer, input, offsets, framed: Vec::new(), taken_bytes: 0 })
        };
        let topics = BTreeSet::from_iter(partitions.iter().map(|it| it.0.0));
        Self::build(input, partitions.len(), open, rules)
            .with_context(|| format!("cannot read topic {}", Vec::from_iter(topics).join(",")))
    }
}

fn consumer(
    config: &ClientConfig,
    topic: &str,
    partition: i32,
    offset: u64,
) -> io::Result<BaseConsumer> {
    let mut config = config.clone();
    config.extend(SETTINGS.map(|(name, value)| (name.into(), value.into())));
    let mut start = TopicPartitionList::new();
    let assigned = start.add_partition_offset(topic, partition, Offset::Offset(offset as i64));
    let consumer = assigned.and_then(|()| config.create::<BaseConsumer>());
    consumer.and_then(|consumer| consumer.assign(&start).map(|()| consumer)).map_err(|error| {
        match error {
            // librdkafka's message would quote the value, which may be a secret.
            KafkaError::ClientConfig(_, _, name, _) => io::Error::other(format!("{name} is wrong")),
            error => io::Error::other(error),
        }
    })
}

/// Reads a partition as the bytes that a file with the same records would hold.
struct Partition {
    consumer: BaseConsumer,
    input: Input,
    /// The offsets that are still to be read.
    offsets: Range<u64>,
    framed: Vec<u8>,
    taken_bytes: usize,
}

impl Partition {
    fn next_record(&mut self) -> io::Result<()> {
        let record = match self.consumer.poll(POLL_TIMEOUT).ok_or(io::ErrorKind::TimedOut)? {
            Ok(record) if self.offsets.contains(&(record.offset() as u64)) => record,
            Ok(_) | Err(KafkaError::PartitionEOF(_)) => {
                self.offsets.start = self.offsets.end;
                return Ok(());
            }
            Err(error) => return Err(io::Error::other(error)),
        };
        self.offsets.start = record.offset() as u64 + 1;
        let value = record.payload().unwrap_or_default();
        if self.input == Input::OtlpProto {
            self.framed.extend((value.len() as u32).to_be_bytes());
        }
        match self.input {
            Input::OtlpJson => self.framed.extend(unindented(value)),
            _ => self.framed.extend(value),
        }
        if self.input != Input::OtlpProto && !self.framed.ends_with(b"\n") {
            self.framed.push(b'\n');
        }
        Ok(())
    }
}

/// `value` with each JSON document on one line. A malformed one lasts until a line begins with `{`, and is one line if it is plainly indented.
fn unindented(value: &[u8]) -> Vec<u8> {
    let mut lines = value.to_vec();
    let mut rest = value.strip_prefix(b"\xef\xbb\xbf").unwrap_or(value).trim_ascii_start();
    loop {
        let mut documents =
            serde_json::Deserializer::from_slice(rest).into_iter::<&serde_json::value::RawValue>();
        let mut filled =
            rest.split(|&it| it == b'\n').map(<[u8]>::trim_ascii).filter(|it| !it.is_empty());
        let next_start = || rest.windows(2).position(|it| it == b"\n{").unwrap_or(rest.len());
        let (bytes, is_joined) = match (documents.next(), filled.next(), filled.next()) {
            (None, ..) => return lines,
            (Some(Ok(_)), ..) => (documents.byte_offset(), true),
            (_, Some(b"{"), Some([b'"', ..])) => (next_start(), true),
            _ => (next_start(), false),
        };
        let document = &mut lines[value.len() - rest.len()..][..bytes];
        document.iter_mut().filter(|it| is_joined && **it == b'\n').for_each(|it| *it = b' ');
        rest = rest[bytes..].trim_ascii_start();
    }
}

impl BufRead for Partition {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.taken_bytes == self.framed.len() && !self.offsets.is_empty() {
            self.framed.clear();
            self.taken_bytes = 0;
            self.next_record()?;
        }
        Ok(&self.framed[self.taken_bytes..])
    }

    fn consume(&mut self, bytes: usize) {
        self.taken_bytes += bytes;
    }
}

impl Read for Partition {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(buffer)?;
        self.consume(bytes);
        Ok(bytes)
    }
}
