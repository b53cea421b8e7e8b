//! The compacted topic that holds the checkpoint, and shows whether an exporter is at work.
//!
//! It has two keys for each store: one for the checkpoint, and one for the claims that begin terms.

use std::time::{Duration, Instant};

use etg_store::Checkpoint;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::client::DefaultClientContext;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaResult, RDKafkaErrorCode};
use rdkafka::producer::BaseRecord;
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

use super::term::Term;
use super::{Failure, Settings};
use crate::ExportError;

const PARTITION: i32 = 0;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How far from its end the topic is first searched for the checkpoint.
const LOOK_BACK_OFFSETS: i64 = 64;

pub struct Checkpoints {
    client: ClientConfig,
    topic: String,
    key: String,
    claim_key: String,
    timeout: Duration,
}

impl Checkpoints {
    pub fn new(settings: &Settings, store_id: u64) -> Self {
        let key = format!("{}/{store_id:016x}", settings.topic);
        Self {
            client: settings.client.clone(),
            topic: settings.checkpoints_topic.clone(),
            claim_key: format!("{key}/claim"),
            key,
            timeout: settings.timeout,
        }
    }

    /// Checks that `traces_topic` exists, and that ours does and will not forget the checkpoint.
    pub async fn prepare(&self, traces_topic: &str) -> Result<(), Failure> {
        let admin: AdminClient<DefaultClientContext> = self.client.create()?;
        let metadata = admin.inner().fetch_metadata(Some(traces_topic), self.timeout)?;
        if let Some(code) = metadata.topics().iter().find_map(|topic| topic.error()) {
            let code = RDKafkaErrorCode::from(code);
            return Err(Failure::Unready(format!("cannot write to {traces_topic}: {code}")));
        }
        let options = AdminOptions::new().request_timeout(Some(self.timeout));
        let new = NewTopic::new(&self.topic, 1, TopicReplication::Fixed(-1))
            .set("cleanup.policy", "compact")
            .set("segment.bytes", "16777216");
        // It is enough that it exists: we may have no right to create topics.
        let created = admin.create_topics([&new], &options).await?;
        let resource = ResourceSpecifier::Topic(&self.topic);
        let described = admin.describe_configs([&resource], &options).await?;
        let policy =
            described.iter().flatten().find_map(|topic| topic.get("cleanup.policy")?.value.clone());
        match policy.as_deref() {
            Some("compact") => Ok(()),
            Some(policy) => Err(Failure::Fatal(ExportError::Refused(format!(
                "{} has cleanup.policy={policy} and would lose the checkpoint; set it to compact",
                self.topic
            )))),
            None => {
                Err(Failure::Unready(format!("cannot see the settings of the topic {created:?}")))
            }
        }
    }

    /// Commits a claim, and returns the last checkpoint before it. Reading up to a record of our own
    /// proves that we saw every earlier commit, which no end offset does while others are open.
    pub fn claim(&self, term: &Term) -> Result<Option<Checkpoint>, Failure> {
        let consumer = self.consumer("read_committed")?;
        let (first, end) = consumer.fetch_watermarks(&self.topic, PARTITION, self.timeout)?;
        let claim = format!("{:032x}", fastrand::u128(..));
        term.open()?;
        term.send(self.record(&self.claim_key, claim.as_bytes()))?;
        term.commit()?;
        let mut look_back = LOOK_BACK_OFFSETS;
        loop {
            let from = first.max(end - look_back);
            match self.last_before(&claim, from)? {
                Some(checkpoint) => return self.parse(&checkpoint).map(Some),
                None if from == first => return Ok(None),
                None => look_back *= 16,
            }
        }
    }

    /// Adds `checkpoint` to the transaction, after the brokers have its traces. So if a broker
    /// without KIP-890 tears the transaction in two, traces may be repeated but are not lost.
    pub fn send(&self, term: &Term, checkpoint: &Checkpoint) -> KafkaResult<()> {
        term.flush()?;
        let checkpoint = serde_json::to_vec(checkpoint).expect("a checkpoint is plain data");
        term.send(self.record(&self.key, &checkpoint))
    }

    /// Returns once no exporter of this store has been heard for `silence`.
    pub fn wait_for_silence(&self, silence: Duration) {
        // Uncommitted records too, or another store's open transaction would hide ours.
        let consumer = self.consumer("read_uncommitted");
        let consumer = consumer.and_then(|consumer| self.assign(consumer, Offset::End));
        let Ok(consumer) = consumer else { return std::thread::sleep(silence) };
        let mut last_heard = Instant::now();
        while last_heard.elapsed() < silence {
            if let Some(Ok(record)) = consumer.poll(POLL_INTERVAL)
                && record.key().is_some_and(|key| key.starts_with(self.key.as_bytes()))
            {
                last_heard = Instant::now();
            }
        }
    }

    fn last_before(&self, claim: &str, from: i64) -> Result<Option<Vec<u8>>, Failure> {
        let consumer = self.assign(self.consumer("read_committed")?, Offset::Offset(from))?;
        let (mut checkpoint, mut last_heard) = (None, Instant::now());
        while last_heard.elapsed() < self.timeout {
            let Some(record) = consumer.poll(POLL_INTERVAL).transpose()? else { continue };
            last_heard = Instant::now();
            if record.payload() == Some(claim.as_bytes()) {
                return Ok(checkpoint);
            } else if record.key() == Some(self.key.as_bytes()) {
                checkpoint = record.payload().map(Vec::from);
            }
        }
        Err(Failure::Unready(format!("{} does not show our claim", self.topic)))
    }

    fn parse(&self, checkpoint: &[u8]) -> Result<Checkpoint, Failure> {
        serde_json::from_slice(checkpoint).map_err(|error| {
            let Self { topic, key, .. } = self;
            ExportError::Refused(format!("{key} in {topic} is not a checkpoint: {error}")).into()
        })
    }

    fn record<'a>(&'a self, key: &'a str, value: &'a [u8]) -> BaseRecord<'a, str, [u8]> {
        BaseRecord::to(&self.topic).partition(PARTITION).key(key).payload(value)
    }

    fn consumer(&self, isolation: &str) -> KafkaResult<BaseConsumer> {
        let mut config = self.client.clone();
        // The client wants a group's name, although it joins none.
        config.set("group.id", "etg-export").set("enable.auto.commit", "false");
        config.set("isolation.level", isolation).set("auto.offset.reset", "earliest");
        config.set("queued.max.messages.kbytes", "1024").set("fetch.queue.backoff.ms", "5");
        config.set("fetch.wait.max.ms", "100").create()
    }

    fn assign(&self, consumer: BaseConsumer, from: Offset) -> KafkaResult<BaseConsumer> {
        let mut partitions = TopicPartitionList::new();
        partitions.add_partition_offset(&self.topic, PARTITION, from)?;
        consumer.assign(&partitions).map(|()| consumer)
    }
}
