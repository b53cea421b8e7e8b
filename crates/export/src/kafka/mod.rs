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
mod login;
mod naming;
mod partitions;
mod pin;
mod receipt;
mod records;
mod session;
mod settings;
mod topic_id;
mod topics;
mod transaction_size;

use std::time::{Duration, Instant};

use etg_core::Version;
use etg_store::{ExporterName, Manifest, Share, Store, StoreError};
pub use rdkafka::ClientConfig;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::types::RDKafkaConfRes;
use tokio::time::timeout_at;
use tracing::{info, warn};

use self::checkpoints::{Checkpoints, Committed, Progress};
use self::failure::Failure;
pub use self::naming::{default_name, name_apart};
use self::partitions::Partitions;
use self::pin::Pin;
use self::receipt::{Destination, Receipt};
use self::records::{Encoding, Pieces, RecordWriter};
use self::session::Session;
pub use self::settings::{Settings, default_checkpoints_topic};
use self::topics::Topics;
use self::transaction_size::TransactionSize;
use crate::claim::Claim;
use crate::health::ShareHealth;
use crate::position::Position;
use crate::reading::{BATCH_BYTES, Batch, Batches, Ready, Sizes, Source};
use crate::sharing::{self, Ended, Job};
use crate::unavailable::retry_while_unavailable;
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
    /// Whether it leaves its name to an export to another cluster: see [`naming`].
    yields_name: bool,
    identity: String,
    checkpoints: Checkpoints,
    pin: Pin,
    /// How long to stand by before the next session. It doubles with each session that commits
    /// nothing, so that two exporters whose transactions outlast the takeover time do not fence
    /// each other forever.
    standby_backoff: Duration,
    transaction_size: TransactionSize,
}

/// Exports everything that `store` holds, and follows it until its streams end.
pub async fn run(
    store: &Store,
    manifest: &Manifest,
    mut settings: Settings,
    health: &Health,
) -> Result<(), ExportError> {
    // Otherwise the brokers would make a mistyped topic, or one that is yet to be created, with their defaults.
    settings.client.set("allow.auto.create.topics", "false");
    // Registering makes the name expected, also if an operator had retired its last holder.
    let name = ExporterName::Kafka(settings.name.clone());
    let expected = retry_while_unavailable(async || store.expected_exporters().await).await?;
    let yields_name = !settings.is_name_chosen && expected.contains(&name);
    // This keeps the traces of the shares that have not begun.
    Pin::register(store, manifest, &settings.name, Share::WHOLE).await?;
    let (shares, selection) =
        ((Claim::new(store, name), settings.shares), settings.selection.clone());
    let export = async move |job: &Job| export(job, settings.clone(), yields_name).await;
    sharing::run((store, manifest, selection), shares, health, export).await
}

/// Exports one share. This blocks the thread while it waits for Kafka.
async fn export(job: &Job, settings: Settings, yields_name: bool) -> Result<Ended, ExportError> {
    let Job { source: Source { store, manifest, share, .. }, health, .. } = job;
    let identity = checkpoints::identity(manifest.output_id(), *share);
    let (checkpoints, standby_backoff) =
        (Checkpoints::new(&settings, manifest.output_id(), *share), settings.takeover);
    let pin = Pin::register(store, manifest, &settings.name, *share).await?;
    health.set_position(&Position { passed: job.source.own(pin.position.passed), ..pin.position });
    let mut exporter = Exporter {
        job,
        settings,
        yields_name,
        identity,
        checkpoints,
        pin,
        standby_backoff,
        transaction_size: TransactionSize::UNLIMITED,
    };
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

/// Sends `ready`, and the batches after it for as long as the store has more, up to [`TRANSACTION_TIME`] and `size`. All
/// pieces of a trace go into one transaction. It adds up their `bytes`, and returns the last batch.
async fn fill_transaction(
    writer: &mut RecordWriter<'_>,
    (bytes, size): (&mut usize, TransactionSize),
    mut ready: Ready<Pieces>,
    batches: &mut Batches<Pieces>,
    health: &ShareHealth,
) -> Result<Batch, Failure> {
    let deadline = Instant::now() + TRANSACTION_TIME;
    loop {
        *bytes += ready.batch.bytes;
        writer.send(&ready.batch, &ready.encoded)?;
        health.note_progress();
        let is_within_a_trace = ready.batch.ends_within_a_trace();
        let sent = Batch { traces: Vec::new(), ..ready.batch };
        drop(ready);
        ready = if is_within_a_trace {
            batches.next().await?
        } else if sent.caught_up_at.is_none()
            && *bytes < size.0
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
        let (destination, partitions_now) = self.prepare().await?;
        // A new session would fence the process that has taken the share meanwhile.
        if self.job.is_given_up() {
            return Ok(Ended::GivenUp);
        }
        self.job.health.note_progress();
        let mut session = Session::begin(&self.settings, &self.identity)?;
        session.health = Some(self.job.health.clone());
        self.job.health.note_progress();
        self.standby_backoff =
            (2 * self.standby_backoff).min(STANDBY_BACKOFF_MAX.max(self.settings.takeover));
        let Some(mut receipt) = self.recover(&session, destination, partitions_now).await? else {
            return Ok(Ended::Divided);
        };
        let Job { source, claim, .. } = self.job;
        self.pin.move_to(&receipt, false, claim).await;
        let ended = self.commit_batches(&session, &mut receipt, partitions_now).await;
        // The checkpoint may have been lost with a broker, so the pin must not stay behind the last commit.
        let stored = pin::receipt(source, source.share, destination).await?;
        if stored.is_some_and(|it| {
            it.progress.position.checkpoint < receipt.progress.position.checkpoint
        }) {
            self.pin.move_to(&receipt, false, claim).await;
        }
        ended
    }

    /// Gets the topics ready. It also returns how many partitions that of the traces has.
    async fn prepare(&mut self) -> Result<(Destination, u32), Failure> {
        let Source { store, manifest, share, router, .. } = &self.job.source;
        retry_while_unavailable(async || store.check_version().await).await?;
        self.settings.is_fenced_apart = store.version() >= Some(Version::V16)
            && self.settings.checkpoints_topic != default_checkpoints_topic(&self.settings.topic);
        self.checkpoints = Checkpoints::new(&self.settings, manifest.output_id(), *share);
        let topics = Topics::look(&self.settings)?;
        let (own, starts_over) = (topics.identity(), topics.checkpoints.is_none());
        let (claim, target) = (&self.job.claim, own.target);
        if self.yields_name
            && retry_while_unavailable(async || claim.has_other_peer(own).await).await?
        {
            return Err(ExportError::Displaced { name: claim.name.clone(), target }.into());
        }
        if router.selection.condition.is_some() {
            let folders = async || naming::route_folders(store, &self.settings, target).await;
            router.chosen.keep_in(retry_while_unavailable(folders).await?).await;
        }
        let destination = self.pin.destination(&self.job.source, target, starts_over).await?;
        topics.prepare().await?;
        let destination = Destination { checkpoints_id: topics.checkpoints_id()?, ..destination };
        self.pin.note(claim.take(own).await);
        let (source, partitions) = (&self.job.source, topics.traces.partitions);
        self.pin.note(partitions::note_growth(source, &self.settings.topic, partitions).await);
        Ok((destination, partitions))
    }

    /// Goes on from `receipt`, and keeps that at the last commit.
    async fn commit_batches(
        &mut self,
        session: &Session,
        receipt: &mut Receipt,
        partitions_now: u32,
    ) -> Result<Ended, Failure> {
        let Progress { position, partitions, .. } = receipt.progress;
        let Settings { ref topic, format, record_bytes_max, takeover, .. } = self.settings;
        info!("exporting to {topic}, from {}", position.checkpoint);
        position.loss.log_total(self.job.source.share);
        let mut logged_loss = position.loss;
        if partitions.is_some() && self.settings.may_interleave {
            warn!("--interleave has no effect, as this export was first divided without it");
        }

        let sizes = Sizes {
            piece_bytes: STORED_BYTES_PER_RECORD_BYTE * record_bytes_max,
            batch_bytes: BATCH_BYTES.min(self.transaction_size.0),
            shares_contexts: false,
        };
        let (Job { source, health, .. }, encoding) =
            (self.job, Encoding::new(format, record_bytes_max));
        let used = partitions.map(|it| Partitions::new(topic, partitions_now, it)).transpose()?;
        let source = Source { partitions, ..source.clone() };
        let mut batches =
            Batches::start(&source, (position, sizes), health, move |it| encoding.pieces(it));
        let mut writer = RecordWriter::new(session, topic, encoding, used);
        let mut last_commit = Instant::now();
        while !self.job.is_given_up() {
            health.note_progress();
            // This blocks while the store is unavailable. Heartbeats then stop, so that a standby
            // that can reach the store takes over.
            let first = batches.next().await?;
            let is_due = last_commit.elapsed() > takeover / HEARTBEATS_PER_TAKEOVER;
            if first.batch.traces.is_empty() && !first.batch.is_last && !is_due {
                first.batch.caught_up_at.inspect(|&time| health.set_caught_up(time));
                continue;
            }
            session.open()?;
            let (opened_at, mut bytes) = (Instant::now(), 0);
            let size = (&mut bytes, self.transaction_size);
            let filled = fill_transaction(&mut writer, size, first, &mut batches, health).await;
            let mut adapt =
                |is_done| self.transaction_size.adapt(bytes, opened_at.elapsed(), is_done);
            let Batch { position, caught_up_at, is_last, .. } =
                filled.inspect_err(|_| adapt(false))?;
            let checkpoint = Committed::At(Progress {
                position,
                partitions,
                is_fenced_apart: self.settings.is_fenced_apart,
            });
            self.checkpoints.send(session, &checkpoint).inspect_err(|_| adapt(false))?;
            retry_while_unavailable(async || source.router.chosen.save().await).await?;
            let logging = position.loss.delay_exit(logged_loss).await;
            let committed = session.commit();
            adapt(committed.is_ok());
            if let Ok(()) | Err(Failure::CommitRepeated) = committed {
                receipt.progress.position = position;
                receipt.last_records.extend(session.take_last_records());
                position.loss.log_beyond(&mut logged_loss);
            }
            drop(logging);
            committed?;
            health.set_trouble(None);
            caught_up_at.inspect(|&time| health.set_caught_up(time));
            (last_commit, self.standby_backoff) = (Instant::now(), takeover);
            if self.pin.is_due() || is_last {
                self.pin.move_to(receipt, caught_up_at.is_some(), &self.job.claim).await;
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
        destination: Destination,
        partitions_now: u32,
    ) -> Result<Option<Receipt>, Failure> {
        let source @ Source { store, manifest, share, .. } = &self.job.source;
        let mut stored = pin::receipt(source, *share, destination).await?;
        // A share that has run before keeps its division, also if Kafka has lost the mark of that.
        let division = stored.as_ref().map(|it| it.progress.partitions);
        let found = self.checkpoints.take_over(session)?;
        if let Some(Committed::At(progress)) = &found {
            self.check_selection(progress, stored.as_ref())?;
        }
        let progress = match receipt::reconcile(&self.settings, found, &mut stored)? {
            Some(Committed::At(progress)) => progress,
            Some(Committed::Divided { .. }) => return Ok(None),
            None => {
                let position = self.pin.first_position(store, manifest).await?;
                let divides_partitions = *share != Share::WHOLE && !self.settings.may_interleave;
                let first = Progress {
                    position,
                    partitions: division.unwrap_or(divides_partitions.then_some(partitions_now)),
                    is_fenced_apart: self.settings.is_fenced_apart,
                };
                dividing::beginning((&self.settings, destination), (source, session), first).await?
            }
        };
        let mut last_records = stored.map(|it| it.last_records).unwrap_or_default();
        // The traces before this checkpoint may have been committed by an earlier release, or under another name.
        if last_records.is_empty() && found.is_some() {
            match receipt::read_last_records(&self.settings) {
                Ok(records) => last_records = records,
                Err(failure) => info!(
                    "the checkpoint's copy in the store is of use only after the next trace: {failure}"
                ),
            }
        }
        match progress.position.checked(&self.job.source).await {
            Err(error @ StoreError::Diverged(_)) => Err(ExportError::Refused(format!(
                "{error}; to send all that it has now, of which {} may have some already, give \
                 another --checkpoints-topic",
                self.settings.topic
            ))
            .into()),
            checked => Ok(Some(Receipt {
                destination,
                progress: Progress { position: checked?, ..progress },
                last_records,
            })),
        }
    }

    /// Fails if the `committed` checkpoint is that of another export to the same topic, which selects other traces. An export
    /// with a name of its own may change its selection, and its `receipt` shows that the checkpoint is its own.
    fn check_selection(
        &self,
        committed: &Progress,
        receipt: Option<&Receipt>,
    ) -> Result<(), ExportError> {
        let (Settings { topic, selection, is_name_chosen, .. }, found) =
            (&self.settings, committed.position.selection);
        let is_own =
            *is_name_chosen && receipt.is_some_and(|it| it.progress.position.selection == found);
        match found.is_none_or(|it| it == selection.hash()) || is_own {
            true => Ok(()),
            false => Err(ExportError::Refused(format!(
                "{topic} has an export with another --class or --where; give this one a topic of its own, or the --name of \
                 that export to go on from its checkpoint"
            ))),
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
