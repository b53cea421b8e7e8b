//! To a Kafka topic, exactly once for a `read_committed` consumer.
//!
//! An exporter works in *terms*. A term begins by fencing every other producer of this store and
//! topic, then reads the last committed checkpoint, and from there commits traces together with
//! their checkpoint. Any failure ends the term, be it a lost broker, a commit whose outcome is
//! unknown or a rival. The exporter then stands by until no one commits, and begins another.
//! So there is one way to recover, and it never has to know what went wrong.

mod checkpoints;
mod records;
mod term;

use std::time::{Duration, Instant};

use etg_core::Format;
use etg_store::{Checkpoint, Manifest, Store, StoreError};
pub use rdkafka::ClientConfig;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::types::RDKafkaConfRes;
use tracing::{info, warn};

use self::checkpoints::Checkpoints;
use self::records::RecordWriter;
use self::term::Term;
use crate::ExportError;
use crate::follower::Follower;

/// The smallest limit on a record that leaves room for some of a trace.
pub const RECORD_BYTES_MIN: usize = 1_024;
/// How often an exporter with nothing to send commits its checkpoint, within one takeover time.
const SIGNS_OF_LIFE_PER_TAKEOVER: u32 = 5;
/// Each stored span repeats its resource, so a trace that fits a record may be this much larger.
const STORED_BYTES_PER_RECORD_BYTE: usize = 8;
/// Longer than Kafka lets a transaction last by default.
const PATIENCE_MAX: Duration = Duration::from_secs(120);

/// Where and how to export.
#[derive(Clone)]
pub struct Settings {
    /// The brokers, and how to connect to them.
    pub client: ClientConfig,
    /// The topic for the traces, which must exist.
    pub topic: String,
    /// The compacted topic for the checkpoint, which is created if need be.
    pub checkpoints_topic: String,
    /// How a trace is written. Only a store of lines can give lines.
    pub format: Format,
    /// The most that a record takes. It is halved if the broker takes less.
    pub record_bytes_max: usize,
    /// How long no exporter has to commit before one that stands by takes over.
    pub takeover: Duration,
    /// How long to wait for an answer from Kafka before ending the term.
    pub timeout: Duration,
}

/// Why a term ended early.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Kafka(#[from] KafkaError),
    #[error("{0}")]
    Unready(String),
    #[error(transparent)]
    Fatal(#[from] ExportError),
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Self::Fatal(error.into())
    }
}

struct Exporter<'a> {
    store: &'a Store,
    manifest: &'a Manifest,
    settings: Settings,
    checkpoints: Checkpoints,
    /// How long to stand by. It doubles with each term that commits nothing, so that two exporters
    /// whose transactions take longer than the takeover time do not fence each other for ever.
    patience: Duration,
}

/// Exports all that `store` holds and will hold. It blocks its thread while it waits for Kafka.
pub async fn run(
    store: &Store,
    manifest: &Manifest,
    settings: Settings,
) -> Result<(), ExportError> {
    let checkpoints = Checkpoints::new(&settings, manifest.id);
    let patience = settings.takeover;
    let mut exporter = Exporter { store, manifest, settings, checkpoints, patience };
    loop {
        match exporter.serve_a_term().await {
            Ok(()) => return Ok(()),
            Err(Failure::Fatal(error)) => return Err(error),
            // The library would quote the value, which may be a password under a misspelt name.
            Err(Failure::Kafka(KafkaError::ClientConfig(code, _, name, _))) => {
                let is_unknown = code == RDKafkaConfRes::RD_KAFKA_CONF_UNKNOWN;
                let fault = if is_unknown { "is unknown" } else { "cannot have this value" };
                return Err(ExportError::Refused(format!("the Kafka setting {name} {fault}")));
            }
            Err(Failure::Kafka(error @ KafkaError::ClientCreation(_))) => {
                return Err(ExportError::Refused(error.to_string()));
            }
            Err(Failure::Kafka(error)) if is_too_large(&error) => exporter.halve_records()?,
            Err(failure) => {
                warn!("standing by until no other exporter is at work: {failure}");
                // At random, so that two that stand by do not take over together.
                let silence = exporter.patience.mul_f64(1.0 + fastrand::f64() / 2.0);
                exporter.checkpoints.wait_for_silence(silence);
            }
        }
    }
}

fn is_too_large(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::{MessageBatchTooLarge, MessageSizeTooLarge};
    matches!(error.rdkafka_error_code(), Some(MessageSizeTooLarge | MessageBatchTooLarge))
}

impl Exporter<'_> {
    async fn serve_a_term(&mut self) -> Result<(), Failure> {
        self.checkpoints.prepare(&self.settings.topic).await?;
        let term = Term::begin(&self.settings, self.manifest.id)?;
        self.patience = (2 * self.patience).min(PATIENCE_MAX.max(self.settings.takeover));
        let checkpoint: Checkpoint = self.checkpoints.claim(&term)?.unwrap_or_default();
        info!("exporting to {}, from {checkpoint}", self.settings.topic);

        let piece_bytes = STORED_BYTES_PER_RECORD_BYTE * self.settings.record_bytes_max;
        let mut follower = Follower::new(self.store, self.manifest, checkpoint, piece_bytes);
        let mut writer = RecordWriter::new(&term, &self.settings);
        let mut last_commit = Instant::now();
        loop {
            // Without a store it gives no sign of life, and a rival that has one can take over.
            let mut batch = follower.next_batch().await?;
            let is_due =
                last_commit.elapsed() > self.settings.takeover / SIGNS_OF_LIFE_PER_TAKEOVER;
            if batch.traces.is_empty() && !batch.is_last && !is_due {
                continue;
            }
            term.open()?;
            loop {
                batch.traces.iter().try_for_each(|found| writer.send(found, found.spans()))?;
                // All the pieces of a trace appear at once.
                if !batch.ends_within_a_trace() {
                    break;
                }
                batch.traces.clear();
                batch = follower.next_batch().await?;
            }
            self.checkpoints.send(&term, &batch.checkpoint)?;
            term.commit()?;
            (last_commit, self.patience) = (Instant::now(), self.settings.takeover);
            if batch.is_last {
                return Ok(());
            }
        }
    }

    fn halve_records(&mut self) -> Result<(), ExportError> {
        let Settings { topic, record_bytes_max, takeover, .. } = &mut self.settings;
        if *record_bytes_max <= RECORD_BYTES_MIN {
            let remedy = "raise its max.message.bytes";
            return Err(ExportError::Refused(format!("{topic} takes no record of use; {remedy}")));
        }
        self.patience = *takeover;
        *record_bytes_max = (*record_bytes_max / 2).max(RECORD_BYTES_MIN);
        warn!(
            "{topic} refused a record as too large; going on with at most {record_bytes_max} bytes"
        );
        Ok(())
    }
}
