//! The compacted topic that holds the exporter's checkpoint.
//!
//! Each share of an export from a store to a topic has two keys in it: one for the checkpoint, and one for the
//! marker that an exporter commits at the start of a session. An active exporter commits its
//! checkpoint regularly even when idle, so the topic also serves as a heartbeat for standbys.

use std::time::{Duration, Instant};

use etg_store::Share;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::producer::BaseRecord;
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use serde::{Deserialize, Serialize};

use super::failure::Failure;
use super::session::Session;
use super::settings::Settings;
use crate::ExportError;
use crate::position::Position;
use crate::sharing::Job;

const PARTITION: i32 = 0;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How many offsets before the end of the topic the search for the checkpoint starts.
const LOOK_BACK_OFFSETS: i64 = 64;

/// If the marker stays hidden for this long, an open transaction lies before it.
const HIDDEN_TIME: Duration = Duration::from_secs(3);

/// Tells a share of one store from all others, in keys and transactional IDs.
pub fn identity(store_id: u64, share: Share) -> String {
    match share {
        Share::WHOLE => format!("{store_id:016x}"),
        _ => format!("{store_id:016x}-{}", share.number()),
    }
}

/// What is committed for a share.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Committed {
    /// Everything before this was sent.
    At(Progress),
    /// The share was halved here, and sends nothing more. Only its halves go on.
    Divided { divided_at: Progress },
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    #[serde(flatten)]
    pub position: Position,
    /// How many [partitions](super::partitions) the shares divide. Without that, they divide the store's keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partitions: Option<u32>,
    /// It was committed with [such a transactional ID](Settings::is_fenced_apart).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_fenced_apart: bool,
}

/// The settings of a consumer that reads a few records, with this `isolation.level`.
pub fn consumer_config(client: &ClientConfig, isolation: &str) -> ClientConfig {
    let mut config = client.clone();
    // librdkafka requires a group ID, although this consumer never joins a group.
    config.set("group.id", "etg-export").set("enable.auto.commit", "false");
    config.set("isolation.level", isolation).set("auto.offset.reset", "earliest");
    config.set("queued.max.messages.kbytes", "1024").set("fetch.queue.backoff.ms", "5");
    config.set("fetch.wait.max.ms", "100");
    config
}

/// The next record or error within `time`. That one broker cannot be reached is no error, as the consumer goes on with the others.
pub fn poll(consumer: &BaseConsumer, time: Duration) -> Option<KafkaResult<BorrowedMessage<'_>>> {
    use RDKafkaErrorCode::{AllBrokersDown, BrokerTransportFailure, Resolve};
    let deadline = Instant::now() + time;
    loop {
        match consumer.poll(deadline.checked_duration_since(Instant::now())?)? {
            Err(KafkaError::MessageConsumption(
                AllBrokersDown | BrokerTransportFailure | Resolve,
            )) => {}
            polled => return Some(polled),
        }
    }
}

pub struct Checkpoints {
    settings: Settings,
    identity: String,
    /// The identities of the shares that this one was cut from.
    ancestors: Vec<String>,
    topic: String,
    key: String,
    marker_key: String,
}

impl Checkpoints {
    pub fn new(settings: &Settings, store_id: u64, share: Share) -> Self {
        let key = format!("{}/{}", settings.topic, identity(store_id, share));
        Self {
            settings: settings.clone(),
            identity: identity(store_id, share),
            ancestors: share.lineage().skip(1).map(|it| identity(store_id, it)).collect(),
            topic: settings.checkpoints_topic.clone(),
            marker_key: format!("{key}/claim"),
            key,
        }
    }

    /// Returns the last committed checkpoint.
    ///
    /// This commits a random marker, and reads the topic up to that marker. A `read_committed`
    /// consumer that reaches the marker has seen every earlier commit. Reading up to the end offset
    /// would not prove that, because another store's open transaction can hold the last stable
    /// offset back. The search starts near the end of the topic, and widens until it finds a
    /// checkpoint.
    pub fn recover(&self, session: &Session) -> Result<Option<Committed>, Failure> {
        let consumer = self.consumer("read_committed")?;
        let (first, end) =
            consumer.fetch_watermarks(&self.topic, PARTITION, self.settings.timeout)?;
        let marker = format!("{:032x}", fastrand::u128(..));
        session.open()?;
        session.send(self.record(&self.marker_key, marker.as_bytes()))?;
        session.commit()?;
        let mut look_back = LOOK_BACK_OFFSETS;
        loop {
            let from = first.max(end - look_back);
            match self.last_before(&marker, from)? {
                Some(checkpoint) => return self.parse(&checkpoint).map(Some),
                None if from == first => return Ok(None),
                None => look_back *= 16,
            }
        }
    }

    /// As [`Self::recover`], for a `session` of this share. If the checkpoint was committed under the transactional ID of version 15,
    /// which that session has not fenced, it does so first.
    pub fn take_over(&self, session: &Session) -> Result<Option<Committed>, Failure> {
        match self.recover(session)? {
            Some(Committed::At(it)) if self.settings.is_fenced_apart && !it.is_fenced_apart => {
                Session::begin(
                    &Settings { is_fenced_apart: false, ..self.settings.clone() },
                    &self.identity,
                )?;
                self.recover(session)
            }
            found => Ok(found),
        }
    }

    /// Adds `checkpoint` to the transaction, once the brokers have acknowledged the traces before
    /// it.
    ///
    /// Should a broker ever split a transaction in two, the result is then at worst repeated traces, and
    /// never lost ones.
    pub fn send(&self, session: &Session, checkpoint: &Committed) -> KafkaResult<()> {
        session.flush()?;
        let checkpoint = serde_json::to_vec(checkpoint).expect("a checkpoint is plain data");
        session.send(self.record(&self.key, &checkpoint))
    }

    /// Blocks until no exporter of this share has written to the topic for `silence`, or the `job` is given up.
    pub fn wait_for_silence(&self, silence: Duration, job: &Job) {
        // Read uncommitted records too. Otherwise another store's open transaction would hide the
        // active exporter's heartbeats.
        let consumer = self.consumer("read_uncommitted");
        let consumer = consumer.and_then(|consumer| self.assign(consumer, Offset::End));
        let Ok(consumer) = consumer else { return std::thread::sleep(silence) };
        let mut last_heard = Instant::now();
        while last_heard.elapsed() < silence && !job.is_given_up() {
            if let Some(Ok(record)) = consumer.poll(POLL_INTERVAL)
                && [&self.key, &self.marker_key]
                    .iter()
                    .any(|key| record.key() == Some(key.as_bytes()))
            {
                last_heard = Instant::now();
                job.health.stand_by();
            }
        }
    }

    fn last_before(&self, marker: &str, from: i64) -> Result<Option<Vec<u8>>, Failure> {
        let consumer = self.assign(self.consumer("read_committed")?, Offset::Offset(from))?;
        let (mut checkpoint, mut last_heard) = (None, Instant::now());
        let (timeout, mut unfenced) = (self.settings.timeout, self.ancestors.iter());
        while last_heard.elapsed() < timeout {
            // An ancestor that was killed within a transaction has no successor to abort that. It is to send nothing more, so
            // fencing it is always safe. That fails if a sibling does so at the same time, which serves as well.
            if last_heard.elapsed() > HIDDEN_TIME.min(timeout / 2)
                && let Some(ancestor) = unfenced.next()
            {
                _ = Session::begin(&self.settings, ancestor);
            }
            let Some(record) = poll(&consumer, POLL_INTERVAL).transpose()? else { continue };
            last_heard = Instant::now();
            if record.payload() == Some(marker.as_bytes()) {
                return Ok(checkpoint);
            } else if record.key() == Some(self.key.as_bytes()) {
                checkpoint = record.payload().map(Vec::from);
            }
        }
        Err(Failure::NotReady(format!(
            "timed out reading our session marker back from {}",
            self.topic
        )))
    }

    fn parse(&self, checkpoint: &[u8]) -> Result<Committed, Failure> {
        serde_json::from_slice(checkpoint).map_err(|error| {
            let Self { topic, key, .. } = self;
            ExportError::Refused(format!("{key} in {topic} is not a checkpoint: {error}")).into()
        })
    }

    fn record<'a>(&'a self, key: &'a str, value: &'a [u8]) -> BaseRecord<'a, str, [u8]> {
        BaseRecord::to(&self.topic).partition(PARTITION).key(key).payload(value)
    }

    fn consumer(&self, isolation: &str) -> KafkaResult<BaseConsumer> {
        consumer_config(&self.settings.client, isolation).create()
    }

    fn assign(&self, consumer: BaseConsumer, from: Offset) -> KafkaResult<BaseConsumer> {
        let mut partitions = TopicPartitionList::new();
        partitions.add_partition_offset(&self.topic, PARTITION, from)?;
        consumer.assign(&partitions).map(|()| consumer)
    }
}
