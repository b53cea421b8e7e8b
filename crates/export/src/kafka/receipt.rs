//! What lets an export go on when the checkpoint topic has lost records.
//!
//! A broker that comes back with an empty or an old disk can leave that topic with no checkpoint, or with an earlier one.
//! Resuming there would write traces twice. So the [pin](super::pin) in the store has a [`Receipt`] for a recent commit.
//! It is written only after the commit, so one that is ahead of Kafka's checkpoint proves a loss.
//!
//! The traces may have been lost too, and must then be sent again. So the export resumes from a receipt only if the topic
//! of the traces still has the last record that was committed to each partition.

use std::collections::BTreeMap;
use std::time::Duration;

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{Offset, TopicPartitionList};
use serde::{Deserialize, Serialize};
use tracing::error;

use super::checkpoints::{Committed, Progress, consumer_config};
use super::failure::Failure;
use super::session::LastRecord;
use super::settings::Settings;

/// The topics to which a commit went.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Destination {
    /// Their [identity](super::topics::Topics::identity).
    pub target: u32,
    /// It rises when the checkpoint topic is deleted, which is how an operator has everything sent again.
    pub generation: u32,
    /// The ID of the checkpoint topic, if it is known. It shows a deletion also if the topic was made anew before any exporter looked.
    #[serde(default)]
    pub checkpoints_id: Option<u64>,
}

impl Destination {
    /// Whether nothing shows `other` to be another.
    pub fn matches(self, other: Self) -> bool {
        (self.target, self.generation) == (other.target, other.generation)
            && self.checkpoints_id.zip(other.checkpoints_id).is_none_or(|(own, other)| own == other)
    }
}

/// Says that all traces before a checkpoint were committed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub destination: Destination,
    pub progress: Progress,
    /// By partition.
    pub last_records: BTreeMap<i32, LastRecord>,
}

/// What was committed for a share, given what the checkpoint topic has `found` for it. The `receipt` must have been read
/// before that, as another exporter may commit in between. It is dropped if its traces are lost.
pub fn reconcile(
    settings: &Settings,
    found: Option<Committed>,
    receipt: &mut Option<Receipt>,
) -> Result<Option<Committed>, Failure> {
    let is_ahead = |receipt: &&Receipt| match found {
        Some(Committed::At(it)) => receipt.progress.position.checkpoint > it.position.checkpoint,
        Some(Committed::Divided { .. }) => false,
        None => true,
    };
    let ahead = receipt.as_ref().filter(is_ahead).filter(|it| !it.last_records.is_empty());
    let Some(Receipt { progress, last_records, .. }) = ahead else { return Ok(found) };
    let Settings { topic, checkpoints_topic, .. } = settings;
    let lost =
        format!("{checkpoints_topic} has lost the checkpoint {}", progress.position.checkpoint);
    match has_records(settings, last_records) {
        Ok(true) => {
            error!(
                "{lost}; going on from its copy in the store, so traces that were committed after that copy are repeated"
            );
            Ok(Some(Committed::At(*progress)))
        }
        Ok(false) => {
            error!(
                "{lost}, and {topic} has lost traces; sending them again, with some that it may still have"
            );
            *receipt = None;
            Ok(found)
        }
        Err(failure) => Err(Failure::NotReady(format!(
            "{lost}, and whether {topic} still has its traces cannot be read: {failure}; if that \
             lasts, another --checkpoints-topic sends everything again"
        ))),
    }
}

/// A consumer of all records, and one of those that are committed.
fn consumers(Settings { client, .. }: &Settings) -> Result<(BaseConsumer, BaseConsumer), Failure> {
    let [all, committed] = ["read_uncommitted", "read_committed"].map(|isolation| {
        consumer_config(client, isolation)
            .set("enable.partition.eof", "true")
            .create::<BaseConsumer>()
    });
    Ok((all?, committed?))
}

/// The last committed record in each partition of the topic of the traces, whoever wrote it. A log loses records only from
/// its end, so each vouches for all before it.
pub fn read_last_records(settings: &Settings) -> Result<BTreeMap<i32, LastRecord>, Failure> {
    let Settings { ref topic, timeout, .. } = *settings;
    let ((all, committed), mut records) = (consumers(settings)?, BTreeMap::new());
    let metadata = all.fetch_metadata(Some(topic), timeout)?;
    for partition in metadata.topics().iter().flat_map(|it| it.partitions()).map(|it| it.id()) {
        let (first, end) = all.fetch_watermarks(topic, partition, timeout)?;
        if committed.fetch_watermarks(topic, partition, timeout)?.1 < end {
            return Err(Failure::NotReady("a transaction is still open".into()));
        }
        // Transactions' markers and aborted records have offsets too, so the search widens.
        let mut from = end;
        while from > first && !records.contains_key(&partition) {
            from = first.max(from - 2 - 4 * (end - from));
            seek(&committed, topic, partition, from)?;
            while let Some(record) = next_record(&committed, timeout)? {
                records.insert(partition, record);
                if record.offset + 2 >= end {
                    break;
                }
            }
        }
    }
    Ok(records)
}

fn seek(consumer: &BaseConsumer, topic: &str, partition: i32, offset: i64) -> Result<(), Failure> {
    let mut place = TopicPartitionList::new();
    place.add_partition_offset(topic, partition, Offset::Offset(offset))?;
    Ok(consumer.assign(&place)?)
}

/// Returns `None` at the end of the partition.
fn next_record(consumer: &BaseConsumer, timeout: Duration) -> Result<Option<LastRecord>, Failure> {
    match super::checkpoints::poll(consumer, timeout) {
        Some(Ok(found)) => Ok(Some(LastRecord::of(&found))),
        Some(Err(KafkaError::PartitionEOF(_))) => Ok(None),
        Some(Err(error)) => Err(error.into()),
        None => Err(Failure::NotReady("a fetch has timed out".into())),
    }
}

/// Whether each of these `records` is committed in the topic of the traces, or has been deleted by its retention.
fn has_records(settings: &Settings, records: &BTreeMap<i32, LastRecord>) -> Result<bool, Failure> {
    let Settings { ref topic, timeout, .. } = *settings;
    let (all, committed) = consumers(settings)?;
    for (&partition, record) in records {
        let (first, end) = match all.fetch_watermarks(topic, partition, timeout) {
            Err(KafkaError::MetadataFetch(RDKafkaErrorCode::UnknownPartition)) => (0, 0),
            offsets => offsets?,
        };
        if record.offset < first {
            continue;
        } else if record.offset >= end {
            return Ok(false);
        } else if record.offset >= committed.fetch_watermarks(topic, partition, timeout)?.1 {
            return Err(Failure::NotReady("a transaction is still open".into()));
        }
        seek(&committed, topic, partition, record.offset)?;
        if next_record(&committed, timeout)? != Some(*record) {
            return Ok(false);
        }
    }
    Ok(true)
}
