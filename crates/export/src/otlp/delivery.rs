//! Sends a request, and halves it as need be, until each span is accepted or is known to be left over.
//!
//! Halving is too slow if each failure takes a timeout. So a request that has [stalled](Attempt::has_stalled) is
//! *scattered* instead: its traces are sent in 32 groups, side by side. New traces wait for one such round at most, and the groups
//! that stall again are left over. Once those are set aside, they are scattered further, beside the sending of new traces.
//!
//! The backend may also be just too slow for the whole request, and then all groups at once would stall too. So a round has a
//! slow start: it begins with four groups, and each prompt answer lets one more be in flight. A group that stalls ends that, as
//! the others would otherwise take a timeout for every four.
//!
//! If requests name their tenants, an answer that is [about the tenant](Delivery::is_about_tenant) ends the search at once.

use std::cell::LazyCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use etg_core::Tenant;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::warn;

use super::backlog::{RETRY_BACKOFF_MAX, backoff};
use super::client::{Attempt, Client};
use super::in_flight::{REQUESTS_MAX, is_accepted};
use super::outcome::Outcome;
use super::pause::Pause;
use super::rejections::{Rejections, describe};
use super::request::{Request, Spans};
use super::size_limit::SizeLimit;
use crate::ExportError;
use crate::health::ShareHealth;
use crate::trace::ExportedTrace;

/// The longest pause between two attempts to reach a backend that is unavailable.
const BACKOFF_MAX: Duration = Duration::from_secs(10);
/// So many groups of a scattered request are sent at first.
pub const FIRST_GROUPS: usize = 4;
/// After so many refusals in a row, the rest of a batch is left over unsent. That is enough to find
/// a few bad traces by halving, and spares a backend that refuses everything.
pub const REFUSALS_IN_A_ROW_MAX: u32 = 64;
/// A request for a retry counts as so many refusals. It mostly means that the backend needs a rest, but
/// one trace may also be all that it is unable to take.
const REFUSALS_PER_RETRY: u32 = 4;
/// After a batch of which nothing was accepted, the exporter rests this long for each refusal.
const REST_PER_REFUSAL: Duration = Duration::from_millis(100);
/// After a retry of which nothing was accepted, retries rest this many times as long as that took.
const REST_PER_FAILED_RETRY: u32 = 4;

/// Where the spans of a request come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    New,
    /// The backlog, where they have failed so many times.
    Backlog(u32),
    /// They were set aside, as the backend has accepted others. They have failed so many times.
    SetAside(u32),
}

/// The spans of a request that the backend has not accepted.
pub struct Leftover<'a, T> {
    /// Each was refused by itself, and has spans of only one trace.
    pub refused: Vec<Request<'a, T>>,
    /// The same, but the backend has asked for a retry. One that has stalled may have several traces.
    pub deferred: Vec<Request<'a, T>>,
    /// These follow all others, and have not failed by themselves.
    pub untried: Vec<Request<'a, T>>,
}

impl<'a, T> Leftover<'a, T> {
    /// Those that have failed by themselves.
    pub fn failed(&self) -> impl Iterator<Item = &Request<'a, T>> {
        self.refused.iter().chain(&self.deferred)
    }
}

/// Requests, with the next one last. Those that were sent already have their result.
pub type Stack<'a, T> = Vec<(Request<'a, T>, Option<Attempt>)>;

/// What became of the requests for one batch.
#[derive(Default)]
pub struct Tally {
    pub accepted: u32,
    pub refused: u32,
    /// How many of those refusals were [foreign](Outcome::Foreign).
    foreign: u32,
    /// Whether the backend has asked for a retry, or has not answered.
    pub is_retry_asked: bool,
    /// Whether some request has stalled.
    pub has_stalled: bool,
}

impl Tally {
    fn count_failure(&mut self, Attempt { outcome, has_stalled }: &Attempt) {
        self.refused += 1;
        self.is_retry_asked |= matches!(outcome, Outcome::Retry { .. } | Outcome::Unreachable(_));
        self.foreign += u32::from(matches!(outcome, Outcome::Foreign(_)));
        self.has_stalled |= has_stalled;
    }

    /// How long the backend should be left alone for its refusals.
    pub fn rest_for_refusals(&self) -> Duration {
        REST_PER_REFUSAL * self.refused
    }

    /// In how many groups to send the spans that have failed, next time.
    pub fn next_groups(&self) -> usize {
        if self.has_stalled { REQUESTS_MAX } else { 1 }
    }
}

/// In how many groups to send a request again that has stalled while later ones were accepted. If that `is_frequent`, it is more
/// likely a replica's fault than a trace's, and each group may meet that replica again. They are then the fewest from which one
/// more round would single a bad trace out.
pub fn groups_if_overtaken(request: &Request<'_>, is_frequent: bool) -> usize {
    let traces_each = if is_frequent { REQUESTS_MAX } else { 1 };
    request.parts.len().div_ceil(traces_each).min(REQUESTS_MAX)
}

pub struct Delivery {
    pub client: Client,
    health: ShareHealth,
    size_limit: SizeLimit,
    stops_on_rejection: bool,
    pub rejections: Rejections,
    /// What the backend said to the last request that it did not accept.
    pub last_failure: String,
    has_accepted: bool,
    /// Whether the backend has accepted anything of the last batch of new spans, or since.
    pub is_accepting: bool,
    /// Whether the output has ended, so that no later trace can show whether the backend works.
    pub is_ending: bool,
    /// After so many refusals in a row, the rest is left over unsent.
    pub refusals_max: u32,
    /// How many batches of new spans in a row have brought only requests for a retry.
    unavailable_batches: u32,
    /// The pause of the delivery of new traces, if this is [another](Self::beside).
    leader_pause: Pause,
    /// A permit for each request that this delivery and its [twins](Self::twin) may have in flight. Further ones wait.
    requests: Rc<Semaphore>,
}

impl Delivery {
    pub fn new(
        client: Client,
        health: ShareHealth,
        request_bytes_max: usize,
        stops_on_rejection: bool,
    ) -> Self {
        Self {
            client,
            health,
            size_limit: SizeLimit::new(request_bytes_max),
            stops_on_rejection,
            rejections: Rejections::default(),
            last_failure: String::new(),
            has_accepted: false,
            is_accepting: false,
            is_ending: false,
            refusals_max: REFUSALS_IN_A_ROW_MAX,
            unavailable_batches: 0,
            leader_pause: Pause::default(),
            requests: Semaphore::new(REQUESTS_MAX).into(),
        }
    }

    /// A delivery that works beside this one. It keeps the pauses that this one is asked for, but holds this one to none
    /// of its own.
    pub fn beside(&self) -> Self {
        Self {
            client: self.client.with_own_pause(),
            leader_pause: self.client.pause.clone(),
            ..self.limited_to(REQUESTS_MAX)
        }
    }

    /// A [twin](Self::twin), but with a limit of its own on `requests`.
    pub fn limited_to(&self, requests: usize) -> Self {
        Self { requests: Semaphore::new(requests).into(), ..self.twin() }
    }

    /// A delivery that shares this one's pauses and its limit on requests.
    pub fn twin(&self) -> Self {
        let (client, health) = (self.client.clone(), self.health.clone());
        let new =
            Self::new(client, health, self.size_limit.configured_bytes, self.stops_on_rejection);
        Self { leader_pause: self.leader_pause.clone(), requests: self.requests.clone(), ..new }
    }

    /// The requests in which the spans of `request` are sent at first.
    pub fn divide<'a, T: Spans>(&self, request: &Request<'a, T>) -> Stack<'a, T> {
        request.divided(self.client.names_tenants()).into_iter().map(|it| (it, None)).collect()
    }

    /// As [`Self::deliver`], for a `request` of one tenant that is encoded as this `body`. The first attempt is made on
    /// another thread.
    pub async fn deliver_encoded<'a>(
        &mut self,
        (request, body): (Request<'a>, Option<Bytes>),
        origin: Origin,
    ) -> Result<(Tally, Leftover<'a, ExportedTrace>), ExportError> {
        // It ends the request if this future is dropped.
        let mut first = JoinSet::new();
        if let Some(body) = body.filter(|it| it.len() <= self.allowed_bytes()) {
            let (mut client, tenant) =
                (self.client.with_same_connection(), request.tenant().clone());
            first.spawn(async move { client.attempt(body, &tenant).await });
        }
        let answer = first.join_next().await.map(|it| it.expect("a panic ends the process"));
        self.deliver(vec![(request, answer)], origin).await
    }

    /// As [`Self::deliver`], but in so many `groups`, for spans that have stalled when they were sent together.
    pub async fn deliver_scattered<'a, T: Spans>(
        &mut self,
        request: Request<'a, T>,
        origin: Origin,
        groups: usize,
    ) -> Result<(Tally, Leftover<'a, T>), ExportError> {
        let groups = self.scatter(&request, groups).await;
        self.deliver(groups, origin).await
    }

    /// Sends the traces of `request` in `count` groups, side by side, but for groups that are too large.
    async fn scatter<'a, T: Spans>(
        &mut self,
        request: &Request<'a, T>,
        count: usize,
    ) -> Stack<'a, T> {
        self.client.disconnect();
        let groups = request.groups(count);
        let mut groups = Vec::from_iter(groups.iter().flat_map(|it| self.divide(it)));
        let (this, mut unsent) = (&*self, 0..groups.len());
        let (mut in_flight, mut in_flight_max) = (FuturesUnordered::new(), FIRST_GROUPS);
        loop {
            while in_flight.len() < in_flight_max
                && let Some(place) = unsent.next()
            {
                let (body, tenant) = (groups[place].0.encode(), groups[place].0.tenant());
                if body.len() <= this.size_limit.bytes() {
                    in_flight.push(async move {
                        let _permit = this.requests.acquire().await;
                        this.await_end_of_pause().await;
                        (place, this.client.clone().attempt(body.into(), tenant).await)
                    });
                }
            }
            let Some((place, attempt)) = in_flight.next().await else { break };
            in_flight_max += if attempt.has_stalled { REQUESTS_MAX } else { 1 };
            groups[place].1 = Some(attempt);
        }
        groups.reverse();
        groups.sort_by_key(|it| is_accepted(&it.1));
        groups
    }

    /// Sends the `unsent` requests, and returns what the backend has not accepted of them. An answer stands for the first attempt.
    pub async fn deliver<'a, T: Spans>(
        &mut self,
        mut unsent: Stack<'a, T>,
        origin: Origin,
    ) -> Result<(Tally, Leftover<'a, T>), ExportError> {
        let (mut tally, mut refusals_in_a_row) = (Tally::default(), 0);
        let mut left = Leftover { refused: Vec::new(), deferred: Vec::new(), untried: Vec::new() };
        // No run of refusals may leave a request over that was accepted.
        unsent.sort_by_key(|it| is_accepted(&it.1));
        while refusals_in_a_row < self.refusals_max
            && let Some((request, answer)) = unsent.pop()
        {
            let body = LazyCell::new(|| Bytes::from(request.encode()));
            let mut halves = request.halve();
            if answer.is_some() || body.len() <= self.size_limit.bytes() || halves.is_none() {
                let is_first = origin == Origin::New && tally.accepted + tally.refused == 0;
                let attempt =
                    self.send((|| Bytes::clone(&body), request.tenant()), answer, is_first).await;
                if self.is_about_tenant(&attempt, request.tenant()) {
                    tally.count_failure(&attempt);
                    self.give_up_on_tenant((&request, &attempt), &mut unsent, &mut left);
                    continue;
                }
                match attempt.outcome {
                    Outcome::Refused(_) => return Err(self.refusal()),
                    Outcome::TooLarge(reason) if halves.is_some() => {
                        self.size_limit.suspect(body.len(), reason, unsent.len());
                    }
                    outcome @ (Outcome::Accepted | Outcome::Partial { .. }) => {
                        if let Outcome::Partial { rejected_spans, reason } = outcome {
                            let rejected_spans = rejected_spans.min(request.span_count());
                            self.note_rejection(rejected_spans, &request.trace_ids(), &reason)?;
                            self.health.count_rejected(rejected_spans);
                            self.size_limit.acquit();
                        }
                        self.size_limit.note_accepted(unsent.len());
                        (tally.accepted, refusals_in_a_row, halves) = (tally.accepted + 1, 0, None);
                    }
                    ref failure => {
                        let is_retry = matches!(failure, Outcome::Retry { .. });
                        refusals_in_a_row += if is_retry { REFUSALS_PER_RETRY } else { 1 };
                        let may_scatter =
                            !tally.has_stalled || matches!(origin, Origin::SetAside(_));
                        tally.count_failure(&attempt);
                        // Several traces are split, so that a bad one does not take the others with it.
                        let is_split = match request.parts.len() {
                            1 => halves.is_some() && self.splits_trace(failure, origin),
                            _ if attempt.has_stalled && may_scatter => {
                                self.size_limit.acquit();
                                unsent.extend(self.scatter(&request, REQUESTS_MAX).await);
                                continue;
                            }
                            _ => !attempt.has_stalled,
                        };
                        if !is_split {
                            self.note_failure(&request, failure, origin)?;
                            self.size_limit.acquit();
                            drop(body);
                            if is_retry { &mut left.deferred } else { &mut left.refused }
                                .push(request);
                            halves = None;
                        }
                    }
                }
            }
            unsent.extend(halves.into_iter().flatten().rev().map(|half| (half, None)));
        }
        self.conclude(&tally, origin)?;
        left.untried.extend(unsent.into_iter().rev().map(|it| it.0));
        Ok((tally, left))
    }

    /// Whether an `attempt` has failed in a way that smaller requests for its `tenant` would too. Any sender can name a tenant that
    /// the backend does not know, so not even a refusal of the credentials stops an export by tenants.
    fn is_about_tenant(&self, attempt: &Attempt, tenant: &Tenant) -> bool {
        self.client.names_tenants()
            && match attempt.outcome {
                Outcome::Refused(_) | Outcome::Unreachable(_) => true,
                _ if attempt.has_stalled => {
                    let accepted_at = self.client.standings.of(tenant).accepted_at;
                    accepted_at.is_none_or(|it| it.elapsed() > self.client.stall_time)
                }
                Outcome::Retry { after, .. } => !after.is_zero(),
                _ => false,
            }
    }

    /// Leaves the `request` over, and all that is `unsent` for its tenant.
    fn give_up_on_tenant<'a, T: Spans>(
        &mut self,
        (request, attempt): (&Request<'a, T>, &Attempt),
        unsent: &mut Stack<'a, T>,
        left: &mut Leftover<'a, T>,
    ) {
        self.size_limit.acquit();
        // One trace may be all that hangs, in a tenant that has no further ones to show that.
        match attempt.has_stalled && self.refusals_max > 1 {
            true => left.deferred.extend(request.groups(FIRST_GROUPS)),
            false => left.untried.extend(request.groups(1)),
        }
        let same =
            unsent.extract_if(.., |it| it.0.tenant() == request.tenant() && !is_accepted(&it.1));
        left.untried.extend(Vec::from_iter(same).into_iter().rev().map(|it| it.0));
    }

    /// Takes the place of [`Self::deliver`] for new spans that were all accepted at their first attempt.
    pub fn note_accepted_batch(&mut self) {
        self.note_acceptance();
        self.is_accepting = true;
    }

    fn note_acceptance(&mut self) {
        (self.has_accepted, self.unavailable_batches) = (true, 0);
        self.health.set_trouble(None);
        self.health.note_progress();
    }

    /// The largest request that may be sent right now.
    pub fn allowed_bytes(&self) -> usize {
        self.size_limit.bytes()
    }

    /// Draws the conclusions about the backend from the `tally` of one batch.
    fn conclude(&mut self, tally: &Tally, origin: Origin) -> Result<(), ExportError> {
        // A suspect whose halves were not all sent has shown nothing.
        self.size_limit.acquit();
        if self.client.names_tenants() {
            return Ok(());
        }
        // A foreign answer means a wrong address only if nothing has ever been accepted. Otherwise it may be
        // a firewall's page for one trace, which must not keep the others back.
        if tally.foreign > 0
            && origin == Origin::New
            && self.client.standings.accepted_at().is_none()
        {
            return Err(self.refusal());
        }
        self.is_accepting = tally.accepted > 0 || self.is_accepting && origin != Origin::New;
        // That an old trace still fails says nothing about a backend that takes new ones.
        let is_telling = match origin {
            Origin::New => true,
            Origin::Backlog(_) => !self.has_accepted,
            Origin::SetAside(_) => false,
        };
        if tally.accepted == 0 && is_telling {
            self.health.set_trouble(Some(format!("the backend answers {}", self.last_failure)));
        }
        if tally.accepted == 0 && tally.is_retry_asked && origin == Origin::New {
            self.unavailable_batches = self.unavailable_batches.saturating_add(1);
        }
        Ok(())
    }

    fn refusal(&self) -> ExportError {
        ExportError::Refused(format!("the receiver answered {}", self.last_failure))
    }

    /// Whether to halve a single trace after this `failure`, so that a bad span keeps no other from the backend.
    ///
    /// That takes up to two requests for each span, so a new trace is never halved. And the less an answer blames the
    /// spans, the more evidence it takes: a backend that is only unwell should get each trace in one piece.
    fn splits_trace(&self, failure: &Outcome, origin: Origin) -> bool {
        match (failure, origin) {
            (_, Origin::New) => false,
            (Outcome::Retry { .. }, _) => matches!(origin, Origin::SetAside(3..)),
            (Outcome::Failed(_) | Outcome::Forbidden(_) | Outcome::Foreign(_), _) => {
                self.is_ending || matches!(origin, Origin::SetAside(2..))
            }
            _ => self.is_ending || origin != Origin::Backlog(0),
        }
    }

    /// How long to leave the backend alone after a batch, with spans of the same origin.
    pub fn rest(&self, tally: &Tally) -> Duration {
        match (tally.accepted, tally.is_retry_asked) {
            (1.., _) => Duration::ZERO,
            (0, false) => tally.rest_for_refusals(),
            (0, true) => {
                backoff(self.unavailable_batches, BACKOFF_MAX).max(tally.rest_for_refusals())
            }
        }
    }

    /// How long retries rest after one that `began` then, if nothing of it was accepted.
    pub fn rest_after_retry(&self, tally: &Tally, began: Instant) -> Option<Duration> {
        let rest = self.rest(tally).max(REST_PER_FAILED_RETRY * began.elapsed());
        (tally.accepted == 0 && tally.refused > 0).then_some(rest.min(RETRY_BACKOFF_MAX))
    }

    /// Reports a request that has failed by itself.
    fn note_failure(
        &mut self,
        request: &Request<impl Spans>,
        failure: &Outcome,
        origin: Origin,
    ) -> Result<(), ExportError> {
        let ids = request.trace_ids();
        if let Outcome::Invalid(reason) | Outcome::TooLarge(reason) = failure
            && (origin == Origin::New || self.stops_on_rejection)
        {
            self.note_rejection(request.span_count(), &ids, reason)?;
        }
        if matches!(origin, Origin::New | Origin::Backlog(0)) {
            let others = if ids.len() > 1 { ", with the others of its request," } else { "" };
            warn!("trace {}{others} will be sent again later: {}", ids[0], self.last_failure);
        }
        Ok(())
    }

    fn note_rejection(
        &mut self,
        spans: u64,
        ids: &[String],
        reason: &str,
    ) -> Result<(), ExportError> {
        if self.stops_on_rejection {
            return Err(ExportError::Refused(describe(spans, ids, reason)));
        }
        self.rejections.add(spans, ids, reason);
        Ok(())
    }

    async fn await_end_of_pause(&self) {
        let pauses = [&self.client.pause, &self.leader_pause];
        while let Some(pause) = pauses.iter().find(|it| !it.is_over()) {
            pause.wait().await;
        }
    }

    /// Sends `body` for as long as the backend cannot be reached, which is never the fault of the spans. The first
    /// request of a batch is also repeated once if the backend asks for that. A tenant's request is never repeated here.
    async fn send(
        &mut self,
        (body, tenant): (impl Fn() -> Bytes, &Tenant),
        mut answer: Option<Attempt>,
        mut may_repeat: bool,
    ) -> Attempt {
        let mut attempts = 0;
        loop {
            let attempt = match answer.take() {
                Some(attempt) => attempt,
                None => {
                    let _permit = self.requests.acquire().await;
                    self.await_end_of_pause().await;
                    self.client.attempt(body(), tenant).await
                }
            };
            let Some(reason) = attempt.outcome.failure() else {
                self.note_acceptance();
                return attempt;
            };
            self.last_failure = reason.into();
            let mut pause = backoff(attempts, BACKOFF_MAX);
            match attempt.outcome {
                _ if attempt.has_stalled => {
                    self.client.disconnect();
                    return attempt;
                }
                _ if self.client.names_tenants() => return attempt,
                Outcome::Unreachable(_) => {}
                Outcome::Retry { .. } => {
                    pause = pause.max(self.client.pause.remaining());
                    if !std::mem::take(&mut may_repeat) {
                        return attempt;
                    }
                }
                _ => return attempt,
            }
            warn!("trying again in {pause:.1?}: {reason}");
            if attempts > 0 {
                self.health.set_trouble(Some(reason.into()));
            }
            attempts = attempts.saturating_add(1);
            sleep(pause).await;
        }
    }
}
