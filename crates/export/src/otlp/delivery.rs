//! Sends a request, and halves it as need be, until each span is accepted or is in the backlog.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::time::{sleep, sleep_until};
use tracing::warn;

use super::backlog::{Backlog, backoff};
use super::client::Client;
use super::outcome::Outcome;
use super::rejections::{Rejections, describe};
use super::request::Request;
use crate::{ExportError, Health};

/// The longest pause between two attempts to reach a backend that is unavailable.
const BACKOFF_MAX: Duration = Duration::from_secs(10);
/// A backend that asks for a longer pause gets this one.
const QUIET_MAX: Duration = Duration::from_secs(3_600);
/// How often new spans are sent to a backend that asks for a retry, before others get their turn. One trace
/// may be all that it is unable to take.
const ATTEMPTS_MAX: u32 = 5;
/// After so many refusals in a row, the rest of a batch goes into the backlog unsent. That is enough to find
/// a few bad traces by halving, and spares a backend that refuses everything.
const REFUSALS_IN_A_ROW_MAX: u32 = 64;
/// After a batch of which nothing was accepted, the exporter rests this long for each refusal.
const REST_PER_REFUSAL: Duration = Duration::from_millis(100);

/// Where the spans of a request come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    New,
    /// They have failed so many times.
    Backlog(u32),
}

/// What became of the requests for one batch.
#[derive(Default)]
pub struct Tally {
    pub accepted: u32,
    pub refused: u32,
    /// The pause that is due, if the batch was cut short because the backend asked for a retry.
    pub retry_pause: Option<Duration>,
}

impl Tally {
    pub fn is_all_accepted(&self) -> bool {
        self.refused == 0 && self.retry_pause.is_none()
    }

    /// How long to leave the backend alone with spans of the same origin.
    pub fn rest(&self) -> Duration {
        let after_refusals = REST_PER_REFUSAL * if self.accepted == 0 { self.refused } else { 0 };
        after_refusals.max(self.retry_pause.unwrap_or_default())
    }
}

pub struct Delivery {
    client: Client,
    health: Health,
    request_bytes_max: usize,
    stops_on_rejection: bool,
    pub rejections: Rejections,
    /// What the backend said to the last request that it did not accept.
    pub last_failure: String,
    has_accepted: bool,
    /// How many requests in a row have found the backend unavailable.
    retries_in_a_row: u32,
    /// The backend has asked for no request before this time.
    quiet_until: Instant,
}

impl Delivery {
    pub fn new(
        client: Client,
        health: Health,
        request_bytes_max: usize,
        stops_on_rejection: bool,
    ) -> Self {
        Self {
            client,
            health,
            request_bytes_max,
            stops_on_rejection,
            rejections: Rejections::default(),
            last_failure: String::new(),
            has_accepted: false,
            retries_in_a_row: 0,
            quiet_until: Instant::now(),
        }
    }

    /// Adds the spans of `request` that the backend does not accept to `backlog`.
    pub async fn deliver(
        &mut self,
        request: Request<'_>,
        origin: Origin,
        backlog: &mut Backlog,
    ) -> Result<Tally, ExportError> {
        let (mut unsent, mut tally, mut refusals_in_a_row) = (vec![request], Tally::default(), 0);
        while refusals_in_a_row < REFUSALS_IN_A_ROW_MAX
            && tally.retry_pause.is_none()
            && let Some(request) = unsent.pop()
        {
            let (body, mut halves) = (Bytes::from(request.encode()), request.halve());
            let (ids, body_bytes) = (request.trace_ids(), body.len());
            if body_bytes <= self.request_bytes_max || halves.is_none() {
                match self.send(body, origin).await {
                    Outcome::Refused(reason) => {
                        return Err(ExportError::Refused(format!(
                            "the receiver answered {reason}"
                        )));
                    }
                    Outcome::TooLarge(reason) if halves.is_some() => {
                        self.request_bytes_max = body_bytes / 2;
                        warn!(
                            "going on with requests of at most {} bytes: {reason}",
                            body_bytes / 2
                        );
                    }
                    outcome @ (Outcome::Accepted | Outcome::Partial { .. }) => {
                        if let Outcome::Partial { rejected_spans, reason } = outcome {
                            self.note_rejection(rejected_spans, &ids, &reason)?;
                            self.health.count_rejected(rejected_spans);
                        }
                        (tally.accepted, refusals_in_a_row, halves) = (tally.accepted + 1, 0, None);
                    }
                    failure => {
                        match failure {
                            Outcome::Retry { .. } => tally.retry_pause = Some(self.retry_pause()),
                            _ => tally.refused += 1,
                        }
                        refusals_in_a_row += 1;
                        // Several traces are halved, so that a bad one does not take the others with it.
                        if ids.len() == 1 {
                            self.set_aside(&request, &failure, origin, backlog)?;
                            halves = None;
                        }
                    }
                }
            }
            unsent.extend(halves.into_iter().flatten().rev());
        }
        unsent.iter().for_each(|request| backlog.insert(request.stretch()));
        // That an old trace still fails says nothing about a backend that takes new ones.
        if tally.accepted == 0 && (origin == Origin::New || !self.has_accepted) {
            self.health.set_trouble(Some(format!("the backend answers {}", self.last_failure)));
        }
        Ok(tally)
    }

    /// Puts a single trace that has failed into the backlog.
    fn set_aside(
        &mut self,
        request: &Request,
        failure: &Outcome,
        origin: Origin,
        backlog: &mut Backlog,
    ) -> Result<(), ExportError> {
        let (ids, stretch) = (request.trace_ids(), request.stretch());
        let failures = if let Origin::Backlog(failures) = origin { failures } else { 0 };
        if let Outcome::Invalid(reason) | Outcome::TooLarge(reason) = failure
            && (origin == Origin::New || self.stops_on_rejection)
        {
            self.note_rejection(stretch.spans, &ids, reason)?;
        }
        if failures == 0 {
            warn!("trace {} will be sent again later: {}", ids[0], self.last_failure);
        }
        backlog.insert(stretch.postponed(failures));
        Ok(())
    }

    fn note_rejection(
        &mut self,
        spans: u64,
        ids: &[&str],
        reason: &str,
    ) -> Result<(), ExportError> {
        if self.stops_on_rejection {
            return Err(ExportError::Refused(describe(spans, ids, reason)));
        }
        self.rejections.add(spans, ids, reason);
        Ok(())
    }

    fn retry_pause(&self) -> Duration {
        backoff(self.retries_in_a_row.saturating_sub(1), BACKOFF_MAX)
    }

    /// Sends `body` for as long as the backend cannot be reached, which is never the fault of the spans, and
    /// a few times if it asks for a retry.
    async fn send(&mut self, body: Bytes, origin: Origin) -> Outcome {
        let mut attempts_left = if origin == Origin::New { ATTEMPTS_MAX } else { 1 };
        loop {
            sleep_until(self.quiet_until.into()).await;
            let outcome = self.client.send(body.clone()).await;
            match outcome.failure() {
                Some(reason) => self.last_failure = reason.into(),
                None => {
                    self.has_accepted = true;
                    self.health.set_trouble(None);
                }
            }
            let after = match outcome {
                Outcome::Unreachable(_) => Duration::ZERO,
                Outcome::Retry { after, .. } => {
                    attempts_left -= 1;
                    after
                }
                _ => {
                    self.retries_in_a_row = 0;
                    return outcome;
                }
            };
            self.quiet_until = Instant::now() + after.min(QUIET_MAX);
            self.retries_in_a_row = self.retries_in_a_row.saturating_add(1);
            if attempts_left == 0 {
                return outcome;
            }
            let pause = self.retry_pause();
            warn!("trying again in {:.1?}: {}", pause.max(after), self.last_failure);
            if self.retries_in_a_row > 1 {
                self.health.set_trouble(Some(self.last_failure.clone()));
            }
            sleep(pause).await;
        }
    }
}
