//! Exports to an OTLP endpoint, over gRPC or HTTP, at least once.
//!
//! Batches are sent ahead while the backend accepts them (`in_flight`).
//! The `grpc` and `http` modules turn each response into an
//! `Outcome`, following the OTLP specification, and the outcome decides whether the request is
//! retried or split (`delivery`). Spans that the backend does not accept go into the `backlog`, which is saved
//! with the checkpoint. They are read from the store again and retried, in the time that new traces leave. Those that
//! it refuses while it accepts others are `set_aside` instead, so that retention need not wait for them. If early pieces
//! are lost from either, `mending` makes their traces whole.

mod backlog;
mod client;
mod delivery;
mod foreign_encoding;
mod grpc;
mod http;
mod in_flight;
mod losses;
mod mending;
mod metrics;
mod metrics_round;
mod outcome;
mod pause;
mod probe;
mod progress;
mod rejections;
mod request;
mod response;
mod set_aside;
mod size_limit;
mod target;
mod tenant_header;
mod variables;

use std::cell::Cell;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub use ::http::HeaderName;
use etg_store::{ExporterName, Manifest, Share, Store, StoreError};
use futures::FutureExt;
use tokio::time::sleep;
use tracing::{info, warn};

use self::backlog::{Stretch, backoff};
use self::client::Client;
use self::delivery::{Delivery, Origin, Stack, Tally, groups_if_overtaken};
use self::in_flight::{Body, Entry, InFlight, is_accepted};
pub use self::losses::Losses;
use self::mending::{Mending, Pace};
pub use self::metrics::MetricsSender;
use self::progress::Progress;
use self::request::{Request, Spans};
pub use self::target::{Protocol, Target, parse_headers};
pub use self::tenant_header::tenant_header_name;
pub use self::variables::Variable;
use crate::claim::{Claim, Identity};
use crate::loss::Loss;
use crate::position::Position;
use crate::reading::{BATCH_BYTES, Batch, Batches, Reread, Sizes, Source, read_again};
use crate::registration::Registration;
use crate::sharing::{self, Ended, Job};
use crate::trace::ExportedTrace;
use crate::unavailable::retry_while_unavailable;
use crate::{ExportError, Health, Selection, early};

/// Batches are made to fit a request, but no smaller than this.
const BATCH_BYTES_MIN: usize = 256 << 10;
/// The backlog has a turn of this length between two batches of new traces.
const RETRY_TURN: Duration = Duration::from_millis(500);
/// At the end of a store, so many refusals in a row show that the backend refuses everything.
const LAST_REFUSALS_MAX: u32 = 10_000;

/// Where and how to export.
pub struct Settings {
    /// The receiver.
    pub target: Target,
    /// Which traces to send.
    pub selection: Selection,
    /// The name under which the checkpoint is kept in the store.
    pub name: String,
    /// Whether the user has chosen the name, and so says that its checkpoint is this export's. Otherwise a
    /// checkpoint that was saved for another target is refused.
    pub is_name_chosen: bool,
    /// The user says that the target is the backend to which the name's checkpoint belongs, however it differs.
    pub is_same_backend: bool,
    /// The export is divided into at least so many shares, which must be a power of two.
    pub shares: crate::Sharing,
    /// The maximum size of a request. It is lowered for a while if the receiver takes only smaller ones.
    pub request_bytes_max: usize,
    /// Whether to stop when the receiver calls spans invalid, instead of recording that and continuing.
    pub stops_on_rejection: bool,
}

struct Exporter<'a> {
    job: &'a Job,
    sizes: Sizes,
    delivery: Delivery,
    progress: Progress,
    logged_loss: Loss,
    registration: Registration<Progress>,
    set_aside: &'a set_aside::Queue,
    /// Whether the last batch had all that the store held.
    is_caught_up: bool,
    backlog_rests_until: Instant,
    mending_pace: Pace,
}

impl Settings {
    /// Fails if no export could start with these settings.
    pub fn check(&self) -> Result<(), ExportError> {
        Client::new(&self.target).map(drop)
    }

    /// Fails unless this export may go on from a checkpoint that was saved for another target.
    fn allow_takeover(&self) -> Result<(), ExportError> {
        let name = &self.name;
        match self.is_name_chosen || self.is_same_backend {
            true => Ok(()),
            false => Err(ExportError::Refused(format!(
                "the checkpoint {name} belongs to an export with another URL, other headers or another \
                 client certificate; give `--name {name}` to go on from it, or another --name to send every trace"
            ))),
        }
    }
}

/// Makes retention wait for an export that is yet to be [run], unless it is registered already.
pub async fn register(
    store: &Store,
    manifest: &Manifest,
    settings: &Settings,
) -> Result<(), StoreError> {
    let name = ExporterName::Otlp(settings.name.clone());
    let mut registration = Registration::<Progress>::open(store, &name, Share::WHOLE).await?;
    let progress = match registration.saved.clone() {
        // Only a name that the user has chosen says that a migrated checkpoint is this export's.
        Some(saved) if settings.is_name_chosen || !saved.is_migrated() => saved,
        _ => Progress::first(store, manifest, settings.target.fingerprint(manifest.id)).await?,
    };
    registration.register(&progress).await
}

/// Exports all that `store` holds and will hold.
pub async fn run(
    store: &Store,
    manifest: &Manifest,
    settings: Settings,
    health: &Health,
) -> Result<Losses, ExportError> {
    settings.check()?;
    if settings.selection.is_early {
        early::check(store, manifest).await?;
    }
    retry_while_unavailable(async || register(store, manifest, &settings).await).await?;
    let shares = (claim(store, manifest, &settings).await?, settings.shares);
    early::declare(store, manifest, &shares.0.name, settings.selection.is_early).await?;
    let losses = Arc::<Mutex<Losses>>::default();
    let (noted, name) = (losses.clone(), shares.0.name.clone());
    // An acceptance shows that the address is right for the whole process, whichever shares it runs later.
    let has_accepted = Arc::default();
    let selection = settings.selection.clone();
    let export = async move |job: &Job| {
        let mut client = Client::new(&settings.target)?;
        client.has_accepted = Arc::clone(&has_accepted);
        export(job, client, &settings, &noted).await
    };
    sharing::run((store, manifest, selection), shares, health, export).await?;
    let losses = Losses { rejected_spans: health.rejected_spans(), ..*losses.lock().unwrap() };
    Ok(retry_while_unavailable(async || losses.and_recorded(store, &name).await).await?)
}

/// Takes the export's name for its target, which displaces every process that has another.
async fn claim(
    store: &Store,
    manifest: &Manifest,
    settings: &Settings,
) -> Result<Claim, ExportError> {
    let mut claim = Claim::new(store, ExporterName::Otlp(settings.name.clone()));
    claim.accepts_any_peer = settings.is_same_backend;
    let target = &settings.target;
    // Two processes that select different traces must not share a checkpoint either. The lower half stands for the query.
    let selection = settings.selection.hash() & !u32::from(u16::MAX);
    let identity = Identity {
        target: target.identity(manifest.id) ^ selection,
        peer: target.peer(manifest.id),
    };
    let fingerprint = target.fingerprint(manifest.id);
    let holder = retry_while_unavailable(async || claim.holder().await).await?;
    let begun =
        retry_while_unavailable(async || Progress::targets_begun(store, &claim.name).await).await?;
    // An earlier release moves the checkpoints to a new target and leaves the holder. So the holder counts only for what
    // the checkpoints cannot tell.
    let has_another_query =
        holder.is_some_and(|it| target.differs_only_by_query(it ^ selection, manifest.id));
    let has_other_peer =
        retry_while_unavailable(async || claim.has_other_peer(identity).await).await?;
    if begun.iter().any(|&it| it != fingerprint || has_another_query || has_other_peer) {
        settings.allow_takeover()?;
    }
    if !settings.is_same_backend
        && !begun.is_empty()
        && retry_while_unavailable(async || claim.is_returning(identity).await).await?
    {
        return Err(ExportError::Refused(format!(
            "since this target last had the checkpoint {}, traces were sent to another, and this one would \
             lack them; give each target a --name of its own, or --same-backend if both are one",
            settings.name
        )));
    }
    // A request without spans has no tenant to name.
    if (has_other_peer || holder.is_some_and(|it| it != identity.target))
        && target.tenant_header.is_none()
    {
        probe::await_admission(Client::new(target)?).await?;
    }
    retry_while_unavailable(async || claim.take(identity).await).await?;
    Ok(claim)
}

/// Exports one share. If that is finished and lacks spans, it notes that in `losses`.
async fn export(
    job: &Job,
    client: Client,
    settings: &Settings,
    losses: &Mutex<Losses>,
) -> Result<Ended, ExportError> {
    let Settings { ref target, ref name, request_bytes_max, stops_on_rejection, .. } = *settings;
    let Source { store, manifest, share, .. } = &job.source;
    let delivery =
        Delivery::new(client.clone(), job.health.clone(), request_bytes_max, stops_on_rejection);
    let (patience, target) = (target.timeout, target.fingerprint(manifest.id));
    let exporter = ExporterName::Otlp(name.clone());
    let registration =
        retry_while_unavailable(async || Registration::open(store, &exporter, *share).await)
            .await?;
    let saved = Progress::resume(&job.source, &exporter, target).await?;
    // The process that was displaced may have saved just before that.
    if saved.target != target && saved.spans_read > 0 {
        settings.allow_takeover()?;
    }
    info!("exporting as {name}, from {}", saved.position.checkpoint);
    saved.position.loss.log_total(*share);
    let progress = Progress { target, ..saved };
    let checkpoint = (registration.log.clone(), &progress.pieces_set_aside[..]);
    let set_aside = &set_aside::Queue::open(store, &exporter, *share, checkpoint).await?;
    let mut exporter = Exporter {
        job,
        sizes: Sizes {
            piece_bytes: request_bytes_max,
            batch_bytes: (request_bytes_max / 4 * 3).clamp(BATCH_BYTES_MIN, BATCH_BYTES),
            shares_contexts: true,
        },
        delivery,
        logged_loss: progress.position.loss,
        progress,
        registration,
        set_aside,
        is_caught_up: false,
        backlog_rests_until: Instant::now(),
        mending_pace: Pace::default(),
    };
    exporter.save().await?;
    let (is_over, second_delivery) = (Cell::new(false), exporter.delivery.beside());
    let (has_ended, ()) = tokio::try_join!(
        exporter.follow(client).inspect(|_| is_over.set(true)),
        set_aside.keep_retrying(second_delivery, job, &is_over),
    )?;
    if !has_ended {
        // The last attempts may have had objects accepted, which the next run would take for lost.
        return exporter.save().await.map(|()| Ended::GivenUp);
    }
    // The share that this one was cut from may have set more aside before it stopped.
    exporter.set_aside.list().await?;
    exporter.finish(patience).await?;
    let mut losses = losses.lock().unwrap();
    losses.has_any |= exporter.progress.has_losses;
    losses.has_rejections |= exporter.progress.has_rejections;
    Ok(Ended::Finished)
}

/// The requests of a batch, unless it is empty or far over `bytes_max`.
fn encode(batch: &Batch, bytes_max: usize, by_tenant: bool) -> Body {
    let whole = Request::of(&batch.traces, 0).filter(|_| batch.bytes < 2 * bytes_max);
    let requests = whole.map(|it| it.divided(by_tenant)).unwrap_or_default();
    let encode = |request: &Request| {
        let bytes = batch.bytes.min(request.whole_bytes());
        let mut body = Vec::with_capacity(bytes + bytes / 16);
        Spans::encode(&request.parts, &mut body);
        (request.tenant().clone(), body.into())
    };
    requests.iter().map(encode).collect()
}

impl Exporter<'_> {
    /// Sends new traces, and some of the backlog in between. Returns `true` once the output has ended, and `false` if the
    /// share is given up before that.
    async fn follow(&mut self, client: Client) -> Result<bool, ExportError> {
        let (Job { source, health, .. }, sizes) = (self.job, self.sizes);
        let by_tenant = client.names_tenants();
        let encode = move |batch: &Batch| encode(batch, sizes.piece_bytes, by_tenant);
        let batches = Batches::start(source, (self.progress.position, sizes), health, encode);
        let mut in_flight = InFlight::new(batches, client, health.clone());
        while !self.job.is_given_up() || in_flight.drains() {
            let Entry { ready, attempts, is_overtaken, .. } =
                in_flight.next(self.delivery.allowed_bytes()).await?;
            let (batch, mut rest) = (&ready.batch, Duration::ZERO);
            if let Some(request) = Request::of(&batch.traces, self.progress.spans_read) {
                self.progress.spans_read += request.span_count();
                let mut requests = self.delivery.divide(&request, attempts);
                if is_overtaken && set_aside::fits(&request) {
                    let groups = groups_if_overtaken(&request, self.set_aside.is_busy());
                    self.set_overtaken_aside(&mut requests, groups).await;
                }
                if !requests.is_empty() {
                    let tally = self.deliver(&request, requests, Origin::New).await?;
                    rest = self.delivery.rest(&tally);
                }
            }
            health.note_progress();
            // The follower does not know what has become of the backlog.
            let refused_spans = self.progress.position.loss.refused_spans;
            let loss = Loss { refused_spans, ..batch.position.loss };
            (self.progress.position, self.is_caught_up) =
                (Position { loss, ..batch.position }, batch.caught_up_at.is_some());
            if batch.is_last {
                return Ok(true);
            }
            batch.caught_up_at.inspect(|&time| health.set_caught_up(time));
            drop(ready);
            if rest.is_zero() {
                // A save takes several round trips to a bucket, for which no new trace should wait.
                in_flight.during(self.delivery.allowed_bytes(), self.save_if_due()).await?;
            } else {
                self.save_if_due().await?;
                sleep(rest).await;
            }
            self.retry_for_a_turn().await?;
        }
        self.save().await.map(|()| false)
    }

    /// Takes those of the `requests` out that were not accepted, if they can be set aside, to be sent in so many `groups`.
    async fn set_overtaken_aside(&self, requests: &mut Stack<'_, ExportedTrace>, groups: usize) {
        let failed = requests.iter().filter(|it| !is_accepted(&it.1));
        let reason = failed.clone().find_map(|it| it.1.as_ref()?.outcome.failure());
        let failed = Vec::from_iter(failed.map(|it| Request { parts: it.0.parts.clone(), ..it.0 }));
        if self.set_aside.add(&failed, groups).await.is_ok() {
            let traces: usize = failed.iter().map(|it| it.parts.len()).sum();
            warn!("{traces} traces will be sent again later: {}", reason.unwrap_or_default());
            requests.retain(|it| is_accepted(&it.1));
        }
    }

    /// Sends the `requests` into which `request` was divided. What the backend does not accept goes into the backlog, or is set aside if it fails by itself
    /// while the backend has shown that it works: by accepting other spans of the request, or any later ones.
    async fn deliver<'t>(
        &mut self,
        request: &Request<'t>,
        requests: Stack<'t, ExportedTrace>,
        origin: Origin,
    ) -> Result<Tally, ExportError> {
        let (sent, Progress { spans_read, backlog, .. }) = (request.stretch(), &mut self.progress);
        let (tally, leftover) = self.delivery.deliver(requests, origin).await?;
        let later_spans = spans_read.saturating_sub(sent.spans_before + sent.spans);
        let is_backend_well = || tally.accepted > 0 || backlog.spans_after(sent.end) < later_spans;
        let is_set_aside = !leftover.failed.is_empty()
            && is_backend_well()
            && leftover.failed.iter().all(set_aside::fits)
            && self.set_aside.add(&leftover.failed, tally.next_groups()).await.is_ok();
        if !is_set_aside {
            let failures = if let Origin::Backlog(failures) = origin { failures } else { 0 };
            let failed = request.stretches_of(&leftover.failed).into_iter();
            failed.for_each(|it| backlog.insert(it.postponed(failures)));
        }
        request.stretches_of(&leftover.untried).into_iter().for_each(|it| backlog.insert(it));
        if origin != Origin::New && tally.refused == 0 {
            backlog.resume_after(&sent);
        }
        Ok(tally)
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
            if let Some(rest) = self.delivery.rest_after_retry(&tally, now) {
                self.backlog_rests_until = Instant::now() + rest;
            }
        }
        while began.elapsed() < RETRY_TURN && self.mend().await?.is_some() {}
        self.progress.backlog.shrink();
        Ok(())
    }

    /// Makes one attempt with what is due at `now` in the backlog, or else with what is set aside or is to be mended.
    async fn retry_any(&mut self, now: Instant) -> Result<Option<Tally>, ExportError> {
        if let Some(stretch) = self.progress.backlog.take_due(now) {
            return self.retry(stretch).await.map(Some);
        }
        match self.set_aside.retry(now, &mut self.delivery, self.job).await? {
            None => self.mend().await,
            tally => Ok(tally),
        }
    }

    fn waiting_spans(&self) -> u64 {
        self.progress.backlog.spans() + self.set_aside.spans()
    }

    /// Passes over all that is waiting until none is left, or a pass has brought only refusals. A backend that asks for
    /// a retry gets further passes, until it has accepted nothing for `patience`.
    async fn finish(&mut self, patience: Duration) -> Result<(), ExportError> {
        let (mut refusals_in_a_row, mut accepted_at) = (0, Instant::now());
        self.delivery.is_ending = true;
        for pass in 0.. {
            self.set_aside.make_all_due();
            self.progress.backlog.make_all_due();
            self.mending_pace = Pace::default();
            let (began, mut is_retry_asked) = (Instant::now(), false);
            while refusals_in_a_row < LAST_REFUSALS_MAX
                && let Some(tally) = self.retry_any(began).await?
            {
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
        let Progress { mending, position, backlog, .. } = &mut self.progress;
        mending.take_if(|it| it.start >= position.checkpoint);
        backlog.shrink();
        self.save().await?;
        let spans = match self.waiting_spans() {
            0 if self.progress.mending.is_none() => return Ok(()),
            0 => "some".to_owned(),
            spans => spans.to_string(),
        };
        Err(ExportError::Refused(format!(
            "{spans} spans were not accepted, and the next run will send them again; the \
             receiver answered {}",
            self.delivery.last_failure
        )))
    }

    /// Sends the first batch of a stretch again, and puts what remains of it back into the backlog.
    async fn retry(&mut self, stretch: Stretch) -> Result<Tally, ExportError> {
        let range = (stretch.start..stretch.end, self.progress.position);
        let Reread { traces, goes_on_at, may_lack_pieces } =
            read_again(&self.job.source, range, self.sizes).await?;
        if may_lack_pieces {
            let end = goes_on_at.unwrap_or(stretch.end);
            self.progress.lose_pieces((stretch.start.window, end.window));
        }
        let request = Request::of(&traces, stretch.spans_before);
        let read = request.as_ref().map_or(0, Request::span_count);
        let (backlog, spans) = (&mut self.progress.backlog, stretch.spans.saturating_sub(read));
        match goes_on_at {
            Some(start) => {
                let spans_before = stretch.spans_before + read;
                backlog.insert(Stretch { start, spans_before, spans, ..stretch });
            }
            None if spans > 0
                && !self.job.source.is_done_by_another(stretch.start.window).await? =>
            {
                self.job.health.count_expired(spans);
                self.progress.position.loss.refused_spans += spans;
            }
            None => {}
        }
        let Some(request) = request else { return Ok(Tally::default()) };
        let requests = self.delivery.divide(&request, Vec::new());
        self.deliver(&request, requests, Origin::Backlog(stretch.failures)).await
    }

    /// Takes the [mending] one batch on, unless there is none, or it must wait for the export or for the backend.
    async fn mend(&mut self) -> Result<Option<Tally>, ExportError> {
        if self.set_aside.has_lost_pieces() {
            self.take_inventory();
        }
        let position = self.progress.position;
        let is_due = |it: &Mending| it.start < position.checkpoint && self.mending_pace.is_due();
        let Some(mending) = self.progress.mending.filter(is_due) else { return Ok(None) };
        let source =
            Source { only_pieces_until: Some(mending.last_lost), ..self.job.source.clone() };
        let range = (mending.start..position.checkpoint, position);
        let Reread { traces, goes_on_at, .. } = read_again(&source, range, self.sizes).await?;
        let mut tally = Tally::default();
        if let Some(request) = Request::of(&traces, 0) {
            let requests = self.delivery.divide(&request, Vec::new());
            let leftover;
            (tally, leftover) = self.delivery.deliver(requests, Origin::Backlog(0)).await?;
            let unsent = Vec::from_iter(leftover.failed.into_iter().chain(leftover.untried));
            let is_done = unsent.is_empty()
                || (tally.accepted > 0 || self.delivery.is_accepting)
                    && self.set_aside.add(&unsent, tally.next_groups()).await.is_ok();
            if !is_done {
                self.mending_pace.postpone();
                return Ok(Some(tally));
            }
        }
        let mending = Mending { start: goes_on_at.unwrap_or(position.checkpoint), ..mending };
        let is_over =
            retry_while_unavailable(async || mending.is_over(&source.store).await).await?;
        (self.progress.mending, self.mending_pace) =
            ((!is_over).then_some(mending), Pace::default());
        Ok(Some(tally))
    }

    /// Brings the progress in line with the early pieces that are set aside.
    fn take_inventory(&mut self) {
        let lost;
        (self.progress.pieces_set_aside, lost) = self.set_aside.take_inventory();
        lost.into_iter().for_each(|windows| self.progress.lose_pieces(windows));
    }

    async fn save_if_due(&mut self) -> Result<(), ExportError> {
        self.job.health.set_waiting(self.waiting_spans());
        let has_sent = self
            .registration
            .saved
            .as_ref()
            .is_none_or(|it| it.spans_read != self.progress.spans_read);
        if self.registration.is_due(has_sent) { self.save().await } else { Ok(()) }
    }

    /// Saves the progress, unless another process of the export has got further.
    async fn save(&mut self) -> Result<(), ExportError> {
        self.take_inventory();
        let Self { delivery, registration, progress, logged_loss, job, .. } = self;
        let Job { health, source, claim, .. } = job;
        let known = (progress.has_rejections, progress.has_losses);
        progress.has_rejections |= health.rejected_spans() > 0;
        progress.has_losses |= health.has_lost_traces() || progress.has_rejections;
        if known != (progress.has_rejections, progress.has_losses) {
            // The checkpoint says the same, and must not wait for room that only it can make.
            _ = losses::record(job).await;
        }
        delivery.rejections.save(&registration.log).await?;
        retry_while_unavailable(async || source.router.chosen.save().await).await?;
        let oldest = progress.oldest_needed().window;
        let logging = progress.position.loss.delay_exit(*logged_loss).await;
        while registration.saved.as_ref() != Some(progress) {
            claim.confirm().await?;
            if registration.saved.as_ref().is_some_and(|it| it.spans_read < progress.spans_read) {
                // The checkpoint must not wait for room that only it can make. The next save tries again.
                _ = claim.note_sending().await;
            }
            // Retention follows the other process, so an older checkpoint would make what it deletes look lost.
            if registration.is_contested && source.is_done_by_another(oldest).await? {
                registration.postpone();
                return Ok(());
            }
            retry_while_unavailable(async || registration.try_save(progress).await).await?;
        }
        progress.position.loss.log_beyond(logged_loss);
        drop(logging);
        // Retention too can empty the backlog, while the backend is still down.
        if self.is_caught_up && progress.backlog.spans() == 0 && !health.is_in_trouble() {
            retry_while_unavailable(async || registration.note_caught_up().await).await?;
        }
        Ok(())
    }
}
