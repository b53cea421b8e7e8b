//! Exports to an OTLP endpoint, over gRPC or HTTP, at least once.
//!
//! One request is in flight at a time. The `grpc` and `http` modules turn each response into an
//! `Outcome`, following the OTLP specification, and the outcome decides whether the request is
//! retried or split (`delivery`). Spans that the backend does not accept go into the `backlog`, which is saved
//! with the checkpoint. They are read from the store again and retried, in the time that new traces leave.

mod backlog;
mod client;
mod delivery;
mod grpc;
mod http;
mod outcome;
mod rejections;
mod request;
mod target;

use std::time::{Duration, Instant};

use etg_store::{CheckpointLog, Manifest, Store, StoreError};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tracing::{error, info, warn};

use self::backlog::{Backlog, RETRY_BACKOFF_MAX, Stretch, backoff};
use self::client::Client;
use self::delivery::{Delivery, Origin, Tally};
use self::request::Request;
pub use self::target::{Protocol, Target, parse_headers};
use crate::follower::{Follower, Position, read_again, retry_while_unavailable};
use crate::{ExportError, Health};

/// How often the checkpoint is saved. After a crash, about this much of the export is repeated.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// The backlog has a turn of this length between two batches of new traces.
const RETRY_TURN: Duration = Duration::from_millis(500);
/// After a retry of which nothing was accepted, the backlog rests this many times as long as that took.
const REST_PER_FAILED_RETRY: u32 = 4;
/// At the end of a store, so many refusals in a row show that the backend refuses everything.
const LAST_REFUSALS_MAX: u32 = 10_000;

/// Where and how to export.
pub struct Settings {
    /// The receiver.
    pub target: Target,
    /// The name under which the checkpoint is kept in the store.
    pub name: String,
    /// Whether the user has chosen the name, and so says that its checkpoint is this export's. Otherwise a
    /// checkpoint that was saved for another target is refused.
    pub is_name_chosen: bool,
    /// The maximum size of a request. It is lowered if the receiver rejects a request as too large.
    pub request_bytes_max: usize,
    /// Whether to stop when the receiver calls spans invalid, instead of recording that and continuing.
    pub stops_on_rejection: bool,
}

/// What the exporter saves in the store.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Progress {
    /// The [`Target::fingerprint`] of the receiver.
    target: u32,
    /// Every span before this was accepted, or is in the backlog.
    position: Position,
    spans_read: u64,
    backlog: Backlog,
    /// Whether some spans will never arrive, because the receiver has dropped them or the store has deleted them.
    has_losses: bool,
}

struct Exporter<'a> {
    store: &'a Store,
    manifest: &'a Manifest,
    health: &'a Health,
    piece_bytes: usize,
    delivery: Delivery,
    progress: Progress,
    log: CheckpointLog,
    saved: (Progress, Instant),
    backlog_rests_until: Instant,
}

impl Settings {
    /// Fails if no export could start with these settings.
    pub fn check(&self) -> Result<(), ExportError> {
        Client::new(&self.target).map(drop)
    }
}

/// What a finished export lacks.
pub struct Losses {
    /// How many spans the receiver has dropped from requests that it accepted, in this run.
    pub rejected_spans: u64,
    /// Whether that has happened in any run, or retention has deleted traces before they were accepted.
    pub has_any: bool,
}

/// Exports all that `store` holds and will hold.
pub async fn run(
    store: &Store,
    manifest: &Manifest,
    settings: Settings,
    health: &Health,
) -> Result<Losses, ExportError> {
    let Settings { target, name, is_name_chosen, request_bytes_max, stops_on_rejection } = settings;
    let delivery =
        Delivery::new(Client::new(&target)?, health.clone(), request_bytes_max, stops_on_rejection);
    let (patience, target) = (target.timeout, target.fingerprint(manifest.id));
    let (log, saved) =
        retry_while_unavailable(async || CheckpointLog::open(store, &name).await).await?;
    let (position, backlog) = (Position::first(manifest), Backlog::default());
    let first = Progress { target, position, spans_read: 0, backlog, has_losses: false };
    let mut saved = saved.unwrap_or_else(|| first.clone());
    match saved.position.check(store).await {
        Err(error @ StoreError::Diverged(_)) => {
            warn!("the export starts again from the oldest trace, because {error}");
            saved = first;
        }
        checked => checked?,
    }
    if saved.target != target && !is_name_chosen {
        return Err(ExportError::Refused(format!(
            "the checkpoint {name} belongs to an export with another URL or other headers; give \
             `--name {name}` to go on from it, or another --name to send every trace"
        )));
    }
    info!("exporting as {name}, from {}", saved.position.checkpoint);
    let mut exporter = Exporter {
        store,
        manifest,
        health,
        piece_bytes: request_bytes_max,
        delivery,
        progress: Progress { target, ..saved.clone() },
        log,
        saved: (saved, Instant::now()),
        backlog_rests_until: Instant::now(),
    };
    exporter.follow().await?;
    exporter.finish(patience).await?;
    Ok(Losses { rejected_spans: health.rejected_spans(), has_any: exporter.progress.has_losses })
}

impl Exporter<'_> {
    /// Sends new traces, and some of the backlog in between, until the output ends.
    async fn follow(&mut self) -> Result<(), ExportError> {
        let from = self.progress.position;
        let mut follower =
            Follower::new(self.store, self.manifest, from, self.piece_bytes, self.health);
        loop {
            let batch = follower.next_batch().await?;
            let Progress { position, spans_read, backlog, .. } = &mut self.progress;
            let mut rest = Duration::ZERO;
            if let Some(request) = Request::of(&batch.traces, *spans_read) {
                *spans_read += request.span_count();
                let tally = self.delivery.deliver(request, Origin::New, backlog).await?;
                rest = self.delivery.rest(&tally);
            }
            *position = batch.position;
            if batch.is_last {
                return Ok(());
            }
            drop(batch);
            self.save_if_due().await?;
            sleep(rest).await;
            self.retry_for_a_turn().await?;
        }
    }

    /// Rests spare a backend that refuses everything. One that accepts new traces gets them only for traces that have
    /// failed alone, as good ones may be waiting among the others.
    async fn retry_for_a_turn(&mut self) -> Result<(), ExportError> {
        let began = Instant::now();
        while began.elapsed() < RETRY_TURN
            && let now = Instant::now()
            && (self.backlog_rests_until <= now
                || self.delivery.is_accepting && self.progress.backlog.has_untried())
            && let Some(stretch) = self.progress.backlog.take_due(now)
        {
            let tally = self.retry(stretch).await?;
            if tally.accepted == 0 && tally.refused > 0 {
                let rest = self.delivery.rest(&tally).max(REST_PER_FAILED_RETRY * now.elapsed());
                self.backlog_rests_until = Instant::now() + rest.min(RETRY_BACKOFF_MAX);
            }
        }
        self.progress.backlog.shrink();
        Ok(())
    }

    /// Passes over the backlog until it is empty, or a pass has brought only refusals. A backend that asks for
    /// a retry gets further passes, until it has accepted nothing for `patience`.
    async fn finish(&mut self, patience: Duration) -> Result<(), ExportError> {
        let (mut refusals_in_a_row, mut accepted_at) = (0, Instant::now());
        for pass in 0.. {
            self.progress.backlog.make_all_due();
            let (began, mut is_retry_asked) = (Instant::now(), false);
            while refusals_in_a_row < LAST_REFUSALS_MAX
                && let Some(stretch) = self.progress.backlog.take_due(began)
            {
                let tally = self.retry(stretch).await?;
                refusals_in_a_row += tally.refused;
                if tally.accepted > 0 {
                    (refusals_in_a_row, accepted_at) = (0, Instant::now());
                }
                is_retry_asked |= tally.is_retry_asked;
                self.save_if_due().await?;
                if tally.is_retry_asked && accepted_at.elapsed() < patience {
                    sleep(self.delivery.rest(&tally)).await;
                }
            }
            if accepted_at < began {
                if !is_retry_asked || began - accepted_at > patience {
                    break;
                }
                sleep(backoff(pass, patience / 4)).await;
            }
        }
        let spans = self.progress.backlog.spans();
        self.progress.backlog.shrink();
        self.save().await?;
        match spans {
            0 => Ok(()),
            _ => Err(ExportError::Refused(format!(
                "{spans} spans were not accepted, and the next run will send them again; the \
                 receiver answered {}",
                self.delivery.last_failure
            ))),
        }
    }

    /// Sends the first batch of a stretch again, and puts what remains of it back into the backlog.
    async fn retry(&mut self, stretch: Stretch) -> Result<Tally, ExportError> {
        let range = (stretch.start..stretch.end, self.progress.position.history);
        let (traces, goes_on_at) =
            read_again(self.store, self.manifest, range, self.piece_bytes).await?;
        let request = Request::of(&traces, stretch.spans_before);
        let read = request.as_ref().map_or(0, Request::span_count);
        let (backlog, spans) = (&mut self.progress.backlog, stretch.spans.saturating_sub(read));
        match goes_on_at {
            Some(start) => {
                let spans_before = stretch.spans_before + read;
                backlog.insert(Stretch { start, spans_before, spans, ..stretch });
            }
            None if spans > 0 => {
                error!("{spans} spans are lost to this export: the store no longer has them");
                self.health.count_expired(spans);
            }
            None => {}
        }
        let Some(request) = request else { return Ok(Tally::default()) };
        let sent = request.stretch();
        let tally =
            self.delivery.deliver(request, Origin::Backlog(stretch.failures), backlog).await?;
        if tally.refused == 0 {
            backlog.resume_after(&sent);
        }
        Ok(tally)
    }

    async fn save_if_due(&mut self) -> Result<(), ExportError> {
        self.health.set_waiting(self.progress.backlog.spans());
        if self.saved.1.elapsed() > SAVE_INTERVAL { self.save().await } else { Ok(()) }
    }

    async fn save(&mut self) -> Result<(), ExportError> {
        let Self { delivery, log, progress, saved, health, .. } = self;
        progress.has_losses |= health.has_lost_traces() || health.rejected_spans() > 0;
        delivery.rejections.save(log).await?;
        if *progress != saved.0 {
            retry_while_unavailable(async || log.save_checkpoint(progress).await).await?;
            *saved = (progress.clone(), Instant::now());
        }
        Ok(())
    }
}
