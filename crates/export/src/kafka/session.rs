//! One transactional producer, used until its first failure.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use rdkafka::client::DefaultClientContext;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::producer::{BaseProducer, BaseRecord, DeliveryResult, Producer, ProducerContext};
use rdkafka::{ClientContext, Message};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::failure::Failure;
use super::settings::Settings;
use crate::health::ShareHealth;

const QUEUE_BYTES_MIN: usize = 8 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The tags with which a record comes back in its delivery report.
const PLAIN: usize = 0;
const TO_LOCATE: usize = 1;

/// A transactional producer, which may write until another session fences it.
///
/// A session never aborts a transaction: it is dropped after any error. When the next session
/// starts, the broker completes or aborts the open transaction, and from then on rejects any of
/// this session's records that are still in flight.
pub struct Session {
    producer: BaseProducer<Events>,
    timeout: Duration,
    /// Is told whenever the brokers acknowledge a record.
    pub health: Option<ShareHealth>,
}

/// The newest record that was written to a partition.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct LastRecord {
    pub offset: i64,
    key_hash: u32,
}

impl LastRecord {
    pub fn of(record: &impl Message) -> Self {
        Self { offset: record.offset(), key_hash: xxh3_64(record.key().unwrap_or_default()) as u32 }
    }
}

/// What the client has told us while it was polled.
#[derive(Default)]
struct Events {
    /// The first delivery errors. One failed delivery makes the client purge other records, and it may
    /// report the purges first, so they are kept apart from the real cause.
    cause: OnceLock<KafkaError>,
    purge: OnceLock<KafkaError>,
    /// How often it has connected to the transaction coordinator. Only its debug log tells that.
    connections: AtomicU64,
    /// How many records the brokers have acknowledged.
    acknowledged: AtomicU64,
    /// The partition of the last record that was [to be located](Session::send_and_locate).
    located: AtomicI32,
    /// The topic of the traces, and its last records by partition.
    topic: String,
    last_records: Mutex<BTreeMap<i32, LastRecord>>,
}

impl ClientContext for Events {
    fn log(&self, level: RDKafkaLogLevel, facility: &str, message: &str) {
        if facility == "CONNECT"
            && message.contains("TxnCoordinator")
            && message.contains("Connected")
        {
            self.connections.fetch_add(1, Relaxed);
        }
        DefaultClientContext.log(level, facility, message);
    }
}

impl ProducerContext for Events {
    type DeliveryOpaque = usize;

    fn delivery(&self, result: &DeliveryResult<'_>, tag: usize) {
        use RDKafkaErrorCode::{PurgeInflight, PurgeQueue};
        self.acknowledged.fetch_add(result.is_ok().into(), Relaxed);
        if let Ok(record) = result
            && record.topic() == self.topic
        {
            self.last_records.lock().unwrap().insert(record.partition(), LastRecord::of(record));
            if tag == TO_LOCATE {
                self.located.store(record.partition(), Relaxed);
            }
        } else if let Err((error, _)) = result {
            let is_purge = matches!(error.rdkafka_error_code(), Some(PurgeQueue | PurgeInflight));
            let slot = if is_purge { &self.purge } else { &self.cause };
            slot.get_or_init(|| error.clone());
        }
    }
}

impl Session {
    /// Fences all earlier sessions of this topic and [`identity`](super::checkpoints::identity).
    pub fn begin(settings: &Settings, identity: &str) -> KafkaResult<Self> {
        let queue_bytes = QUEUE_BYTES_MIN.max(2 * settings.record_bytes_max);
        let mut config = settings.client.clone();
        // Use the Java client's partitioner, so that consumers can compute a trace ID's partition.
        for (key, value) in [("partitioner", "murmur2_random"), ("compression.type", "lz4")] {
            if config.get(key).is_none() {
                config.set(key, value);
            }
        }
        let debug = config.get("debug").map_or("broker".into(), |own| format!("{own},broker"));
        let mut id = format!("etg-{}-{identity}", settings.topic);
        if settings.is_fenced_apart {
            id += &format!("-{:08x}", xxh3_64(settings.checkpoints_topic.as_bytes()) as u32);
        }
        let producer: BaseProducer<_> = config
            .set("debug", debug)
            .set_log_level(RDKafkaLogLevel::Debug)
            .set("transactional.id", id)
            .set("acks", "all")
            .set("linger.ms", "2")
            .set("message.max.bytes", settings.record_bytes_max.to_string())
            .set("queue.buffering.max.kbytes", (queue_bytes >> 10).to_string())
            .create_with_context(Events { topic: settings.topic.clone(), ..Events::default() })?;
        producer.init_transactions(settings.timeout)?;
        Ok(Self { producer, timeout: settings.timeout, health: None })
    }

    /// By partition, the last record of a trace that the brokers have acknowledged since the previous call.
    pub fn take_last_records(&self) -> BTreeMap<i32, LastRecord> {
        std::mem::take(&mut self.producer.context().last_records.lock().unwrap())
    }

    /// Opens a transaction.
    pub fn open(&self) -> KafkaResult<()> {
        self.producer.begin_transaction()
    }

    /// Adds a record to the transaction, and blocks while the producer's queue is full.
    pub fn send(&self, record: BaseRecord<'_, str, [u8]>) -> KafkaResult<()> {
        self.send_tagged(record, PLAIN)
    }

    /// As [`Self::send`], but it waits for the brokers, and returns the partition that the client has chosen.
    pub fn send_and_locate(&self, record: BaseRecord<'_, str, [u8]>) -> KafkaResult<i32> {
        self.send_tagged(record, TO_LOCATE)?;
        self.flush().map(|()| self.producer.context().located.load(Relaxed))
    }

    fn send_tagged(&self, record: BaseRecord<'_, str, [u8]>, tag: usize) -> KafkaResult<()> {
        let BaseRecord { topic, partition, payload, key, headers, .. } = record;
        let mut record = BaseRecord {
            partition,
            payload,
            key,
            headers,
            ..BaseRecord::with_opaque_to(topic, tag)
        };
        loop {
            match self.producer.send(record) {
                Ok(()) => return Ok(()),
                Err((KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull), unsent)) => {
                    record = unsent;
                    self.await_all_but(self.producer.in_flight_count() / 2)?;
                }
                // After a failed delivery, sending fails with a generic error. Flushing returns the
                // cause.
                Err((error, _)) => return self.flush().and(Err(error)),
            }
        }
    }

    /// Waits until the brokers have acknowledged every record. The client's own flush would take
    /// 100 ms.
    pub fn flush(&self) -> KafkaResult<()> {
        self.await_all_but(0)
    }

    /// The timeout counts from the last acknowledgement. Behind a quota one trace can take longer, and no transaction is smaller.
    fn await_all_but(&self, records: i32) -> KafkaResult<()> {
        let Events { cause, purge, acknowledged, .. } = &**self.producer.context();
        let mut progressed_at = Instant::now();
        loop {
            let in_flight = self.producer.in_flight_count();
            if let Some(failure) = cause.get().or(purge.get().filter(|_| in_flight == 0)) {
                return Err(failure.clone());
            } else if in_flight <= records {
                return Ok(());
            } else if progressed_at.elapsed() > self.timeout {
                return Err(KafkaError::Flush(RDKafkaErrorCode::OperationTimedOut));
            }
            let before = acknowledged.load(Relaxed);
            self.producer.poll(POLL_INTERVAL);
            if acknowledged.load(Relaxed) > before {
                progressed_at = Instant::now();
                self.health.iter().for_each(ShareHealth::note_progress);
            }
        }
    }

    /// Commits the transaction. After an error, it may or may not be committed.
    ///
    /// If the connection breaks, the client sends the commit again by itself. The first copy may then still be on
    /// its way. Without KIP-890, which the client lacks, a broker would take it for the commit of whatever
    /// transaction is open when it arrives, and so commit traces without their checkpoint. Only a new session
    /// fences that copy, so this one ends.
    pub fn commit(&self) -> Result<(), Failure> {
        // Flushing also hands us the client's log.
        let connections =
            || self.flush().map(|()| self.producer.context().connections.load(Relaxed));
        let before = connections()?;
        self.producer.commit_transaction(self.timeout)?;
        if connections()? == before { Ok(()) } else { Err(Failure::CommitRepeated) }
    }
}
