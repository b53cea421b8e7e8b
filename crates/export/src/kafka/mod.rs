//! Exports to a Kafka topic, exactly once for a `read_committed` consumer.
//!
//! An exporter works in sessions, each with its own transactional producer. All exporters of one
//! share of a store to a topic have the same transactional ID, so starting a session fences every earlier producer.
//! The session then reads the last committed checkpoint, and from there on commits each batch of
//! traces in one transaction with the checkpoint that follows it. The invariant is that the
//! committed checkpoint always marks exactly the end of the committed traces.
//!
//! Any failure ends the session, whether it is a lost broker, a commit with an unknown outcome, or
//! being fenced by another exporter. The exporter then stands by until nobody has committed for the
//! takeover time, and starts a new session. So there is a single recovery path, and it does not
//! need to know what went wrong.

mod checkpoints;
mod dividing;
mod failure;
mod partitions;
mod pin;
mod records;
mod session;
mod settings;

use std::time::{Duration, Instant};

use etg_core::Version;
use etg_store::{ExporterName, Manifest, Share, Store, StoreError};
pub use rdkafka::ClientConfig;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::types::RDKafkaConfRes;
use tokio::time::timeout_at;
use tracing::{info, warn};

use self::checkpoints::{Checkpoints, Committed, Progress, Target};
use self::failure::Failure;
use self::partitions::Partitions;
use self::pin::Pin;
use self::records::{Encoding, Pieces, RecordWriter};
use self::session::Session;
pub use self::settings::Settings;
use crate::claim::Claim;
use crate::count::Count;
use crate::position::Position;
use crate::reading::{BATCH_BYTES, Batch, Batches, Ready, Sizes, Source};
use crate::sharing::{self, Ended, Job};
use crate::{ExportError, Health};

/// The smallest limit on a record that leaves room for some of a trace.
pub const RECORD_BYTES_MIN: usize = 1_024;
/// An idle exporter commits its checkpoint this many times per takeover time, as a heartbeat.
const HEARTBEATS_PER_TAKEOVER: u32 = 5;
/// A commit takes several round trips, so in a burst a transaction takes further batches for this long.
const TRANSACTION_TIME: Duration = Duration::from_millis(300);
/// Each stored span repeats its resource, so a trace that fits into a record can be this many times
/// larger in the store.
const STORED_BYTES_PER_RECORD_BYTE: usize = 8;
/// The longest standby backoff. It exceeds Kafka's default transaction timeout of 60 s.
const STANDBY_BACKOFF_MAX: Duration = Duration::from_secs(120);

struct Exporter<'a> {
    job: &'a Job,
    settings: Settings,
    identity: String,
    checkpoints: Checkpoints,
    pin: Pin,
    /// How long to stand by before the next session. It doubles with each session that commits
    /// nothing, so that two exporters whose transactions outlast the takeover time do not fence
    /// each other forever.
    standby_backoff: Duration,
}

/// Exports everything that `store` holds, and follows it until its streams end.
pub async fn run(
    store: &Store,
    manifest: &Manifest,
    settings: Settings,
    health: &Health,
) -> Result<(), ExportError> {
    // An earlier release would halve such a share by partitions, and so lose traces.
    if settings.may_interleave && manifest.version < Version::V13 {
        return Err(ExportError::Refused(
            "--interleave needs a store of version 13; run `etg upgrade`".into(),
        ));
    }
    // This keeps the traces of the shares that have not begun.
    Pin::register(store, manifest, &settings.name, Share::WHOLE).await?;
    let shares = (Claim::new(store, ExporterName::Kafka(settings.name.clone())), settings.shares);
    let export = async move |job: &Job| export(job, settings.clone()).await;
    sharing::run((store, manifest), shares, health, export).await
}

/// Exports one share. This blocks the thread while it waits for Kafka.
async fn export(job: &Job, settings: Settings) -> Result<Ended, ExportError> {
    let Job { source: Source { store, manifest, share, .. }, health, .. } = job;
    let identity = checkpoints::identity(manifest.id, *share);
    let (checkpoints, standby_backoff) =
        (Checkpoints::new(&settings, &identity), settings.takeover);
    let pin = Pin::register(store, manifest, &settings.name, *share).await?;
    health.set_position(&Position {
        passed: Count::of_share(pin.position.passed, *share),
        ..pin.position
    });
    let mut exporter = Exporter { job, settings, identity, checkpoints, pin, standby_backoff };
    while !job.is_given_up() {
        match exporter.run_session().await {
            Ok(ended) => return Ok(ended),
            Err(Failure::Fatal(error)) => return Err(error),
            // Do not print librdkafka's message: it quotes the value, which may be a password under
            // a misspelt key.
            Err(Failure::Kafka(KafkaError::ClientConfig(code, _, name, _))) => {
                let is_unknown = code == RDKafkaConfRes::RD_KAFKA_CONF_UNKNOWN;
                let fault = if is_unknown { "is unknown" } else { "cannot have this value" };
                return Err(ExportError::Refused(format!("the Kafka setting {name} {fault}")));
            }
            Err(Failure::Kafka(error @ KafkaError::ClientCreation(_))) => {
                return Err(ExportError::Refused(error.to_string()));
            }
            Err(Failure::Kafka(error)) if is_too_large(&error) => exporter.halve_records()?,
            // The commit has succeeded, so no other exporter is at work.
            Err(failure @ Failure::CommitRepeated) => info!("starting a new session: {failure}"),
            Err(failure) => {
                warn!("trying again in a while, unless another exporter is at work: {failure}");
                // Add jitter, so that two standbys do not take over at the same moment.
                let silence = exporter.standby_backoff.mul_f64(1.0 + fastrand::f64() / 2.0);
                health.set_trouble(Some(failure.to_string()));
                exporter.checkpoints.wait_for_silence(silence, job);
                health.take_over();
            }
        }
    }
    Ok(Ended::GivenUp)
}

/// Sends `ready`, and the batches after it for as long as the store has more, up to [`TRANSACTION_TIME`]. All pieces of a
/// trace go into one transaction. Returns the last batch.
async fn fill_transaction(
    writer: &mut RecordWriter<'_>,
    mut ready: Ready<Pieces>,
    batches: &mut Batches<Pieces>,
) -> Result<Batch, Failure> {
    let deadline = Instant::now() + TRANSACTION_TIME;
    loop {
        writer.send(&ready.batch, &ready.encoded)?;
        let is_within_a_trace = ready.batch.ends_within_a_trace();
        let sent = Batch { traces: Vec::new(), ..ready.batch };
        drop(ready);
        ready = if is_within_a_trace {
            batches.next().await?
        } else if sent.caught_up_at.is_none()
            && Instant::now() < deadline
            && let Ok(next) = timeout_at(deadline.into(), batches.next()).await
        {
            next?
        } else {
            return Ok(sent);
        };
    }
}

fn is_too_large(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::{MessageBatchTooLarge, MessageSizeTooLarge};
    matches!(error.rdkafka_error_code(), Some(MessageSizeTooLarge | MessageBatchTooLarge))
}

impl Exporter<'_> {
    async fn run_session(&mut self) -> Result<Ended, Failure> {
        let Target { identity, partitions: partitions_now } =
            self.checkpoints.prepare(&self.settings.topic).await?;
        self.pin.note(self.job.claim.take(identity).await);
        let session = Session::begin(&self.settings, &self.identity)?;
        self.standby_backoff =
            (2 * self.standby_backoff).min(STANDBY_BACKOFF_MAX.max(self.settings.takeover));
        let Some(Progress { position, partitions }) =
            self.recover(&session, partitions_now).await?
        else {
            return Ok(Ended::Divided);
        };
        self.pin.move_to(position, false, &self.job.claim).await;
        let Settings { ref topic, format, record_bytes_max, takeover, .. } = self.settings;
        info!("exporting to {topic}, from {}", position.checkpoint);
        if partitions.is_some() && self.settings.may_interleave {
            warn!("--interleave has no effect, as this export was first divided without it");
        }

        let sizes = Sizes {
            piece_bytes: STORED_BYTES_PER_RECORD_BYTE * record_bytes_max,
            batch_bytes: BATCH_BYTES,
        };
        let (Job { source, health, .. }, encoding) =
            (self.job, Encoding::new(format, record_bytes_max));
        let used = partitions.map(|it| Partitions::new(topic, partitions_now, it)).transpose()?;
        let source = Source { partitions, ..source.clone() };
        let mut batches =
            Batches::start(&source, (position, sizes), health, move |it| encoding.pieces(it));
        let mut writer = RecordWriter::new(&session, topic, encoding, used);
        let mut last_commit = Instant::now();
        while !self.job.is_given_up() {
            // This blocks while the store is unavailable. Heartbeats then stop, so that a standby
            // that can reach the store takes over.
            let first = batches.next().await?;
            let is_due = last_commit.elapsed() > takeover / HEARTBEATS_PER_TAKEOVER;
            if first.batch.traces.is_empty() && !first.batch.is_last && !is_due {
                first.batch.caught_up_at.inspect(|&time| health.set_caught_up(time));
                continue;
            }
            session.open()?;
            let Batch { position, caught_up_at, is_last, .. } =
                fill_transaction(&mut writer, first, &mut batches).await?;
            self.checkpoints.send(&session, &Committed::At(Progress { position, partitions }))?;
            session.commit()?;
            health.set_trouble(None);
            caught_up_at.inspect(|&time| health.set_caught_up(time));
            (last_commit, self.standby_backoff) = (Instant::now(), takeover);
            if self.pin.is_due() || is_last {
                self.pin.move_to(position, caught_up_at.is_some(), &self.job.claim).await;
            }
            if is_last {
                return Ok(Ended::Finished);
            }
        }
        Ok(Ended::GivenUp)
    }

    /// Where the share goes on, unless it was divided. If that place is not in the store's history, starting again
    /// would repeat traces, so that is left to the operator.
    async fn recover(
        &self,
        session: &Session,
        partitions_now: u32,
    ) -> Result<Option<Progress>, Failure> {
        let Source { store, manifest, share, .. } = &self.job.source;
        let progress = match self.checkpoints.recover(session)? {
            Some(Committed::At(progress)) => progress,
            Some(Committed::Divided { .. }) => return Ok(None),
            None => {
                let position = self.pin.first_position(store, manifest).await?;
                let divides_partitions = *share != Share::WHOLE && !self.settings.may_interleave;
                let first =
                    Progress { position, partitions: divides_partitions.then_some(partitions_now) };
                dividing::beginning((&self.settings, manifest.id), (*share, session), first).await?
            }
        };
        match progress.position.checked(&self.job.source).await {
            Err(error @ StoreError::Diverged(_)) => Err(ExportError::Refused(format!(
                "{error}; to send all that it has now, of which {} may have some already, give \
                 another --checkpoints-topic",
                self.settings.topic
            ))
            .into()),
            checked => Ok(Some(Progress { position: checked?, ..progress })),
        }
    }

    fn halve_records(&mut self) -> Result<(), ExportError> {
        let Settings { topic, record_bytes_max, takeover, .. } = &mut self.settings;
        if *record_bytes_max <= RECORD_BYTES_MIN {
            let remedy = "raise its max.message.bytes";
            return Err(ExportError::Refused(format!(
                "{topic} rejects even records of {RECORD_BYTES_MIN} bytes; {remedy}"
            )));
        }
        self.standby_backoff = *takeover;
        *record_bytes_max = (*record_bytes_max / 2).max(RECORD_BYTES_MIN);
        warn!(
            "{topic} refused a record as too large; going on with at most {record_bytes_max} bytes"
        );
        Ok(())
    }
}
