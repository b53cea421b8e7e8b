//! One transactional producer, used until its first failure.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use rdkafka::ClientContext;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::producer::{BaseProducer, BaseRecord, DeliveryResult, Producer, ProducerContext};

use super::settings::Settings;

const QUEUE_BYTES_MIN: usize = 8 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A transactional producer, which may write until another session fences it.
///
/// A session never aborts a transaction: it is dropped after any error. When the next session
/// starts, the broker completes or aborts the open transaction, and from then on rejects any of
/// this session's records that are still in flight.
pub struct Session {
    producer: BaseProducer<Failures>,
    timeout: Duration,
}

/// The first delivery errors. One failed delivery makes the client purge other records, and it may
/// report the purges first, so they are kept apart from the real cause.
#[derive(Default)]
struct Failures {
    cause: OnceLock<KafkaError>,
    purge: OnceLock<KafkaError>,
}

impl ClientContext for Failures {}

impl ProducerContext for Failures {
    type DeliveryOpaque = ();

    fn delivery(&self, result: &DeliveryResult<'_>, (): ()) {
        use RDKafkaErrorCode::{PurgeInflight, PurgeQueue};
        if let Err((error, _)) = result {
            let is_purge = matches!(error.rdkafka_error_code(), Some(PurgeQueue | PurgeInflight));
            let slot = if is_purge { &self.purge } else { &self.cause };
            slot.get_or_init(|| error.clone());
        }
    }
}

impl Session {
    /// Fences all earlier sessions of this store and topic.
    pub fn begin(settings: &Settings, store_id: u64) -> KafkaResult<Self> {
        let queue_bytes = QUEUE_BYTES_MIN.max(2 * settings.record_bytes_max);
        let mut config = settings.client.clone();
        // Use the Java client's partitioner, so that consumers can compute a trace ID's partition.
        for (key, value) in [("partitioner", "murmur2_random"), ("compression.type", "lz4")] {
            if config.get(key).is_none() {
                config.set(key, value);
            }
        }
        let producer: BaseProducer<_> = config
            .set("transactional.id", format!("etg-{}-{store_id:016x}", settings.topic))
            .set("acks", "all")
            .set("linger.ms", "2")
            .set("message.max.bytes", settings.record_bytes_max.to_string())
            .set("queue.buffering.max.kbytes", (queue_bytes >> 10).to_string())
            .create_with_context(Failures::default())?;
        producer.init_transactions(settings.timeout)?;
        Ok(Self { producer, timeout: settings.timeout })
    }

    /// Opens a transaction.
    pub fn open(&self) -> KafkaResult<()> {
        self.producer.begin_transaction()
    }

    /// Adds a record to the transaction, and blocks while the producer's queue is full.
    pub fn send(&self, mut record: BaseRecord<'_, str, [u8]>) -> KafkaResult<()> {
        loop {
            match self.producer.send(record) {
                Ok(()) => return Ok(()),
                Err((KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull), unsent)) => {
                    record = unsent;
                    self.flush()?;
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
        let (started, Failures { cause, purge }) = (Instant::now(), &**self.producer.context());
        loop {
            let is_flushed = self.producer.in_flight_count() == 0;
            if let Some(failure) = cause.get().or(purge.get().filter(|_| is_flushed)) {
                return Err(failure.clone());
            } else if is_flushed {
                return Ok(());
            } else if started.elapsed() > self.timeout {
                return Err(KafkaError::Flush(RDKafkaErrorCode::OperationTimedOut));
            }
            self.producer.poll(POLL_INTERVAL);
        }
    }

    /// Commits the transaction. After an error, it may or may not be committed.
    pub fn commit(&self) -> KafkaResult<()> {
        self.flush()?;
        self.producer.commit_transaction(self.timeout)
    }
}
