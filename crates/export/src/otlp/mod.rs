//! Exports to an OTLP endpoint, over gRPC or HTTP, at least once.
//!
//! Batches are sent ahead while the backend accepts them (`in_flight`).
//! The `grpc` and `http` modules turn each response into an
//! `Outcome`, following the OTLP specification, and the outcome decides whether the request is
//! retried or split (`delivery`). Spans that the backend does not accept go into the `backlog`, which is saved
//! with the checkpoint. They are read from the store again and retried, in the time that new traces leave. Those that
//! it refuses while it accepts others are `set_aside` instead, so that retention need not wait for them. If early pieces
//! are lost from either, `mending` makes their traces whole.
//!
//! If requests name their tenants, `tenants` takes the place of `in_flight` and keeps a backlog for each.

mod backlog;
mod by_tenant;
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
mod settings;
mod size_limit;
mod standing;
mod takeover;
mod target;
mod tenant_header;
mod tenants;
mod variables;

use std::cell::Cell;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub use ::http::HeaderName;
use etg_store::{ExporterName, Manifest, Share, Store, StoreError};
use futures::FutureExt;
use tokio::time::sleep;
use tracing::{info, warn};

use self::backlog::{STRETCHES_MAX, Stretch, Terms, backoff};
use self::client::{Attempt, Client};
use self::delivery::{Delivery, Origin, Tally, groups_if_overtaken};
use self::in_flight::{Body, Entry, InFlight};
use self::losses::BacklogLosses;
pub use self::losses::Losses;
use self::mending::{Mending, Pace};
pub use self::metrics::MetricsSender;
use self::progress::Progress;
use self::request::{Request, Spans};
pub use self::settings::Settings;
pub use self::target::{Protocol, Target, parse_headers};
pub use self::tenant_header::tenant_header_name;
use self::tenants::Pool;
pub use self::variables::Variable;
use crate::loss::Loss;
use crate::position::Position;
use crate::reading::{BATCH_BYTES, Batch, Batches, Reread, Rereader, Sizes, Source};
use crate::registration::Registration;
use crate::sharing::{self, Ended, Job};
use crate::unavailable::retry_while_unavailable;
use crate::{ExportError, Health, early};

/// Batches are made to fit a request, but no smaller than this.
const BATCH_BYTES_MIN: usize = 256 << 10;
/// The backlog has turns of this length. New traces are sent meanwhile if the backend accepts them, and otherwise in between.
const RETRY_TURN: Duration = Duration::from_millis(500);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);
/// At the end of a store, so many refusals in a row show that the backend refuses everything.
const LAST_REFUSALS_MAX: u32 = 10_000;

struct Exporter<'a> {
    job: &'a Job,
    sizes: Sizes,
    delivery: Delivery,
    progress: Progress,
    logged_loss: Loss,
    registration: Registration<Progress>,
    set_aside: &'a set_aside::Queue,
    rereader: &'a Rereader,
    /// Whether the last batch had all that the store held.
    is_caught_up: bool,
    /// Whether an earlier process has worked on its share.
    is_resumed: bool,
    backlog_rests_until: Instant,
    mending_pace: Pace,
    /// The reader's position, which lacks these losses.
    read_position: Position,
    backlog_losses: BacklogLosses,
    /// When it last looked whether retention has deleted unpinned stretches.
    expired_at: Instant,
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
    let shares = (takeover::claim(store, manifest, &settings).await?, settings.shares);
    early::declare(store, manifest, &shares.0.name, settings.selection.is_early).await?;
    let losses = Arc::<Mutex<Losses>>::default();
    let (noted, name) = (losses.clone(), shares.0.name.clone());
    // An acceptance shows that the address is right for the whole process, whichever shares it runs later.
    let (client, pool) =
        (Client::new(&settings.target)?, Pool::within(settings.shares.memory_bytes));
    let selection = settings.selection.clone();
    let export = async move |job: &Job| {
        export(job, (client.with_own_pause(), pool.clone()), &settings, &noted).await
    };
    sharing::run((store, manifest, selection), shares, health, export).await?;
    let losses = Losses { rejected_spans: health.rejected_spans(), ..*losses.lock().unwrap() };
    Ok(retry_while_unavailable(async || losses.and_recorded(store, &name).await).await?)
}

/// Exports one share. If that is finished and lacks spans, it notes that in `losses`.
async fn export(
    job: &Job,
    (client, pool): (Client, Pool),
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
    let is_resumed = saved.tenants.is_some() || saved.spans_read > 0;
    let progress = Progress { target, ..saved }.for_tenants(client.names_tenants());
    let checkpoint = (registration.log.clone(), &progress.pieces_set_aside[..]);
    let set_aside = &set_aside::Queue::open(&job.source, checkpoint).await?;
    let rereader = &Rereader::default();
    let mut exporter = Exporter {
        job,
        sizes: Sizes {
            piece_bytes: request_bytes_max,
            batch_bytes: (request_bytes_max / 4 * 3).clamp(BATCH_BYTES_MIN, BATCH_BYTES),
            shares_contexts: true,
        },
        delivery,
        logged_loss: progress.position.loss,
        read_position: progress.position,
        backlog_losses: BacklogLosses::default(),
        expired_at: Instant::now(),
        is_resumed,
        progress,
        registration,
        set_aside,
        rereader,
        is_caught_up: false,
        backlog_rests_until: Instant::now(),
        mending_pace: Pace::default(),
    };
    exporter.save().await?;
    let (is_over, second_delivery) = (Cell::new(false), exporter.delivery.beside());
    let follow = async {
        match client.names_tenants() {
            true => exporter.follow_by_tenant(pool, patience).await,
            false => exporter.follow(client).await,
        }
    };
    let (has_ended, ()) = tokio::try_join!(
        follow.inspect(|_| is_over.set(true)),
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

/// The request of a batch, unless it is empty or far over `bytes_max`.
fn encode(batch: &Batch, bytes_max: usize) -> Body {
    let request = Request::of(&batch.traces, 0).filter(|_| batch.bytes < 2 * bytes_max)?;
    let mut body = Vec::with_capacity(batch.bytes + batch.bytes / 16);
    Spans::encode(&request.parts, &mut body);
    Some(body.into())
}

impl Exporter<'_> {
    /// Sends new traces, and some of the backlog in between. Returns `true` once the output has ended, and `false` if the
    /// share is given up before that.
    async fn follow(&mut self, client: Client) -> Result<bool, ExportError> {
        let (Job { source, health, .. }, sizes) = (self.job, self.sizes);
        let encode = move |batch: &Batch| encode(batch, sizes.piece_bytes);
        let batches = Batches::start(source, (self.progress.position, sizes), health, encode);
        let mut in_flight = InFlight::new(batches, client, health.clone());
        while !self.job.is_given_up() || in_flight.drains() {
            let Entry { ready, accepted_spans, caught_up_at, attempt, is_overtaken, .. } =
                in_flight.next(self.delivery.allowed_bytes()).await?;
            let (batch, mut rest) = (&ready.batch, Duration::ZERO);
            if accepted_spans > 0 {
                self.progress.spans_read += accepted_spans;
                self.delivery.note_accepted_batch();
            }
            if let Some(request) = Request::of(&batch.traces, self.progress.spans_read) {
                self.progress.spans_read += request.span_count();
                if !(is_overtaken && self.set_overtaken_aside(&request, &attempt).await) {
                    let tally =
                        self.deliver(&request, attempt, (Origin::New, Terms::default())).await?;
                    rest = self.delivery.rest(&tally);
                }
            }
            health.note_progress();
            (self.read_position, self.is_caught_up) =
                (batch.position, batch.caught_up_at.is_some());
            self.progress.position = self.backlog_losses.applied_to(batch.position);
            if batch.is_last {
                return Ok(true);
            }
            caught_up_at.inspect(|&time| health.set_caught_up(time));
            drop(ready);
            if rest.is_zero() {
                // A save takes several round trips to a bucket, for which no new trace should wait.
                in_flight.during(self.delivery.allowed_bytes(), self.save_if_due()).await?;
            } else {
                self.save_if_due().await?;
                sleep(rest).await;
            }
            self.retry_for_a_turn(&mut in_flight).await?;
        }
        self.save().await.map(|()| false)
    }

    /// Sets a `request` aside whose `attempt` has stalled while later ones were accepted, and returns whether it could.
    async fn set_overtaken_aside(&self, request: &Request<'_>, attempt: &Option<Attempt>) -> bool {
        let groups = groups_if_overtaken(request, self.set_aside.is_busy());
        let is_set_aside = set_aside::fits(request)
            && self.set_aside.room().admits(request.tenant())
            && self.set_aside.add(std::slice::from_ref(request), groups).await.is_ok();
        if is_set_aside {
            let reason = attempt.as_ref().and_then(|it| it.outcome.failure()).unwrap_or_default();
            warn!("{} traces will be sent again later: {reason}", request.parts.len());
        }
        is_set_aside
    }

    /// Sends `request`, unless it has this `answer`. What the backend does not accept goes into the backlog. It is set aside or unpinned
    /// if it fails by itself while the backend has shown that it works: by accepting other spans of the request, or any later ones.
    async fn deliver(
        &mut self,
        request: &Request<'_>,
        answer: Option<Attempt>,
        (origin, terms): (Origin, Terms),
    ) -> Result<Tally, ExportError> {
        let sent = Stretch { terms, ..request.stretch() };
        let Progress { spans_read, backlog, .. } = &mut self.progress;
        let whole = Request { parts: request.parts.clone(), ..*request };
        let (tally, left) = self.delivery.deliver(vec![(whole, answer)], origin).await?;
        let later_spans = spans_read.saturating_sub(sent.spans_before + sent.spans);
        let is_apart = left.failed().next().is_some()
            && (tally.accepted > 0 || backlog.spans_after(sent.end) < later_spans);
        let has_room = is_apart && self.set_aside.room().admits(request.tenant());
        let is_set_aside = has_room
            && left.failed().all(set_aside::fits)
            && self
                .set_aside
                .add_apart([&left.refused, &left.deferred], tally.next_groups())
                .await
                .is_ok();
        if !is_set_aside {
            let failures = if let Origin::Backlog(failures) = origin { failures } else { 0 };
            let terms = Terms { is_unpinned: terms.is_unpinned || is_apart && !has_room, ..terms };
            let failed = request.stretches_of(left.failed()).into_iter();
            failed.for_each(|it| backlog.insert(Stretch { terms, ..it }.postponed(failures)));
        }
        let untried = request.stretches_of(&left.untried).into_iter();
        untried.for_each(|it| backlog.insert(Stretch { terms, ..it }));
        if origin != Origin::New && tally.refused == 0 {
            backlog.resume_after(&sent);
        }
        Ok(tally)
    }

    /// Rests spare a backend that refuses everything. One that accepts new traces gets them only for traces that have
    /// failed alone, as good ones may be waiting among the others.
    async fn retry_for_a_turn(&mut self, in_flight: &mut InFlight) -> Result<(), ExportError> {
        let began = Instant::now();
        while began.elapsed() < RETRY_TURN
            && let now = Instant::now()
            && (self.backlog_rests_until <= now
                || self.delivery.is_accepting && self.progress.backlog.has_untried())
            && let Some(stretch) = self.progress.backlog.take_due(now)
        {
            let is_beside = self.delivery.is_accepting;
            let tally = match is_beside {
                true => {
                    in_flight.during(self.delivery.allowed_bytes(), self.retry(stretch)).await?
                }
                false => self.retry(stretch).await?,
            };
            if let Some(rest) = self.delivery.rest_after_retry(&tally, now) {
                self.backlog_rests_until = Instant::now() + rest;
            }
            if is_beside && in_flight.is_held_up() {
                break;
            }
        }
        while began.elapsed() < RETRY_TURN && self.mend().await?.is_some() {}
        self.progress.backlog.shrink_to(STRETCHES_MAX);
        self.expire().await;
        Ok(())
    }

    /// Gives up the unpinned stretches that retention has deleted, if that is due.
    async fn expire(&mut self) {
        let Self { progress, backlog_losses, job, .. } = self;
        if self.expired_at.elapsed() > EXPIRY_INTERVAL
            && progress.backlog.has_unpinned()
            && let Ok(low_watermark) = job.source.store.low_watermark().await
        {
            for stretch in progress.backlog.take_expired(low_watermark.window) {
                backlog_losses.add_reread(&stretch, (stretch.spans, true), &job.health);
            }
            progress.position = backlog_losses.applied_to(self.read_position);
            self.expired_at = Instant::now();
        }
    }

    /// Makes one attempt with what is due at `now` in the backlog, or else with what is set aside or is to be mended.
    async fn retry_any(&mut self, now: Instant) -> Result<Option<Tally>, ExportError> {
        if self.progress.tenants.is_none()
            && let Some(stretch) = self.progress.backlog.take_due(now)
        {
            return self.retry(stretch).await.map(Some);
        }
        match self.set_aside.retry(now, &mut self.delivery, self.job).await? {
            None => self.mend().await,
            tally => Ok(tally),
        }
    }

    /// How many spans the backend has failed to take that are in a backlog.
    fn owed_spans(&self) -> u64 {
        self.progress
            .tenants
            .as_ref()
            .map_or_else(|| self.progress.backlog.spans(), |it| it.owed_spans)
    }

    fn waiting_spans(&self) -> u64 {
        self.owed_spans() + self.set_aside.spans()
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
        backlog.shrink_to(STRETCHES_MAX);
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
        let source = self.job.source.as_selected_by(stretch.terms.selection);
        let Reread { traces, goes_on_at, may_lack_pieces, has_gaps } =
            self.rereader.read(&source, range, self.sizes).await?;
        // The loss of an unpinned stretch is reported. To mend it would repeat other traces for as long as some are refused.
        if may_lack_pieces && !stretch.terms.is_unpinned {
            let end = goes_on_at.unwrap_or(stretch.end);
            self.progress.lose_pieces((stretch.start.window, end.window));
        }
        let request = Request::of(&traces, stretch.spans_before);
        let rest = stretch.after(request.as_ref().map_or(0, Request::span_count), goes_on_at);
        rest.into_iter().for_each(|it| self.progress.backlog.insert(it));
        let missing = rest.err().unwrap_or(0);
        if (missing > 0 || has_gaps)
            && (stretch.terms.is_unpinned
                || !source.is_done_by_another(stretch.start.window).await?)
        {
            self.backlog_losses.add_reread(&stretch, (missing, has_gaps), &self.job.health);
            self.progress.position = self.backlog_losses.applied_to(self.read_position);
        }
        let Some(request) = request else { return Ok(Tally::default()) };
        self.deliver(&request, None, (Origin::Backlog(stretch.failures), stretch.terms)).await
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
        let Reread { traces, goes_on_at, .. } =
            self.rereader.read(&source, range, self.sizes).await?;
        let mut tally = Tally::default();
        if let Some(request) = Request::of(&traces, 0) {
            // A tenant that fails must not keep the mending of the others waiting.
            let (client, mut requests) = (&self.delivery.client, self.delivery.divide(&request));
            let is_well = client.names_tenants() && !client.standings.well().is_empty();
            let is_failing =
                |it: &mut (Request, _)| is_well && client.standings.of(it.0.tenant()).failures > 0;
            let mut unsent = Vec::from_iter(requests.extract_if(.., is_failing).map(|it| it.0));
            let left;
            (tally, left) = self.delivery.deliver(requests, Origin::Backlog(0)).await?;
            unsent.extend(left.refused.into_iter().chain(left.deferred).chain(left.untried));
            let is_done = unsent.is_empty()
                || (tally.accepted > 0 || self.delivery.is_accepting || is_well)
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
        self.rereader.drop_idle();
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
        // Retention too can empty the backlog, while the backend is still down.
        let is_caught_up = self.is_caught_up
            && (self.progress.tenants.is_some() || self.progress.backlog.pinned().next().is_none());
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
            if delivery.client.standings.accepted_at().is_some() {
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
        if is_caught_up && !health.is_in_trouble() {
            retry_while_unavailable(async || registration.note_caught_up().await).await?;
        }
        Ok(())
    }
}
