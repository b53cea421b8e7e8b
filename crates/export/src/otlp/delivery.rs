//! Sends requests until each span is accepted, rejected or set aside.

use std::time::{Duration, Instant};

use bytes::Bytes;
use etg_store::Checkpoint;
use tokio::time::sleep;
use tracing::warn;

use super::client::Client;
use super::outcome::Outcome;
use super::rejections::{Rejections, describe};
use super::request::Request;
use super::set_aside::{FailedTrace, SetAside};
use crate::{ExportError, Health};

const BACKOFF_MIN: Duration = Duration::from_millis(200);
const BACKOFF_MAX: Duration = Duration::from_secs(10);
/// So many requests may fail in a row before the next one waits. That is enough to find a few bad traces in
/// a batch by halving it, and spares a backend that fails on everything.
const FAILURES_WITHOUT_PAUSE: u32 = 64;
/// So many traces that are rejected in a row mean that the export as a whole is failing.
const REJECTIONS_IN_A_ROW_MAX: u32 = 3;

pub struct Delivery {
    client: Client,
    health: Health,
    request_bytes_max: usize,
    stops_on_rejection: bool,
    pub set_aside: SetAside,
    pub rejections: Rejections,
    /// How many requests the backend has accepted.
    accepted: u64,
    /// What has happened since the last of those.
    failures_in_a_row: u32,
    rejections_in_a_row: u32,
    /// When a trace that is set aside is tried again, even if nothing is accepted until then.
    retry_at: Instant,
}

fn backoff(failures: u32) -> Duration {
    let backoff = BACKOFF_MAX.min(BACKOFF_MIN * 2_u32.pow(failures.min(16)));
    backoff.mul_f64(0.5 + fastrand::f64() / 2.0)
}

fn refusal(reason: &str) -> ExportError {
    ExportError::Refused(format!("the receiver answered {reason}"))
}

impl Delivery {
    pub fn new(
        client: Client,
        health: Health,
        request_bytes_max: usize,
        stops_on_rejection: bool,
    ) -> Self {
        let (set_aside, rejections, accepted, failures_in_a_row, rejections_in_a_row) =
            Default::default();
        Self {
            client,
            health,
            request_bytes_max,
            stops_on_rejection,
            set_aside,
            rejections,
            accepted,
            failures_in_a_row,
            rejections_in_a_row,
            retry_at: Instant::now(),
        }
    }

    /// Deals with every span of `request`, all of which lie after the checkpoint `before`.
    pub async fn deliver(
        &mut self,
        request: Request<'_>,
        before: Checkpoint,
    ) -> Result<(), ExportError> {
        let mut unsent = vec![request];
        while let Some(request) = unsent.pop() {
            let (body, halves) = (Bytes::from(request.encode()), request.halve());
            let (ids, spans) = (request.trace_ids(), request.span_count());
            if body.len() <= self.request_bytes_max || halves.is_none() {
                match self.send_until_answered(&body).await {
                    Outcome::TooLarge(reason) if halves.is_some() => {
                        self.request_bytes_max = body.len() / 2;
                        warn!(
                            "going on with requests of at most {} bytes: {reason}",
                            body.len() / 2
                        );
                    }
                    // Split the request, so that one bad trace does not take the others with it.
                    Outcome::Invalid(_) | Outcome::Failed(_) if ids.len() > 1 => {}
                    Outcome::Failed(reason) => {
                        warn!("setting trace {} aside, to try it again later: {reason}", ids[0]);
                        let (id, accepted_before) = (ids[0].into(), self.accepted);
                        let strikes = 0;
                        self.set_aside.push(FailedTrace {
                            id,
                            spans,
                            body,
                            before,
                            strikes,
                            accepted_before,
                        });
                        continue;
                    }
                    outcome => {
                        self.settle(outcome, &ids, spans)?;
                        self.retry_overtaken().await?;
                        continue;
                    }
                }
            }
            unsent.extend(halves.into_iter().flatten().rev());
        }
        Ok(())
    }

    /// Tries a trace that is set aside, if that is due. Goes on until there is room for more of them.
    pub async fn retry_if_due(&mut self) -> Result<(), ExportError> {
        while (self.set_aside.is_full() || self.retry_at <= Instant::now())
            && let Some(trace) = self.set_aside.pop()
        {
            self.retry(trace).await?;
            self.retry_overtaken().await?;
        }
        Ok(())
    }

    /// At the end of the store no other trace will come that could show whose fault a failure is.
    pub async fn finish(&mut self) -> Result<(), ExportError> {
        while let Some(trace) = self.set_aside.pop() {
            match self.send_until_answered(&trace.body).await {
                Outcome::Failed(reason) => {
                    let error = refusal(&format!("{reason}, for trace {}", trace.id));
                    self.set_aside.push(trace);
                    return Err(error);
                }
                outcome => self.settle(outcome, &[&trace.id], trace.spans)?,
            }
        }
        Ok(())
    }

    async fn retry_overtaken(&mut self) -> Result<(), ExportError> {
        while let Some(trace) = self.set_aside.pop_overtaken(self.accepted) {
            self.retry(trace).await?;
        }
        Ok(())
    }

    async fn retry(&mut self, mut trace: FailedTrace) -> Result<(), ExportError> {
        // Only a failure right after a success is evidence against the trace.
        let (was_well, accepted) = (self.failures_in_a_row == 0, self.accepted);
        let is_overtaken = trace.accepted_before < accepted;
        match self.send_until_answered(&trace.body).await {
            Outcome::Failed(reason) if trace.fail(accepted) => {
                self.reject(trace.spans, &[&trace.id], &reason)?;
            }
            Outcome::Failed(_) => self.set_aside.push(trace),
            outcome => return self.settle(outcome, &[&trace.id], trace.spans),
        }
        if was_well && is_overtaken {
            self.failures_in_a_row = 0;
            self.health.set_trouble(None);
        }
        Ok(())
    }

    /// Acts on an outcome that sending the same spans again would not change.
    fn settle(&mut self, outcome: Outcome, ids: &[&str], spans: u64) -> Result<(), ExportError> {
        match outcome {
            Outcome::Accepted => Ok(()),
            Outcome::TooLarge(reason) | Outcome::Invalid(reason) => {
                self.reject(spans, ids, &reason)
            }
            Outcome::Partial { rejected_spans, reason } => {
                self.reject(rejected_spans, ids, &reason)
            }
            Outcome::Refused(reason) | Outcome::Failed(reason) | Outcome::Retry { reason, .. } => {
                Err(refusal(&reason))
            }
        }
    }

    fn reject(&mut self, spans: u64, ids: &[&str], reason: &str) -> Result<(), ExportError> {
        if self.stops_on_rejection {
            return Err(ExportError::Refused(describe(spans, ids, reason)));
        }
        self.rejections.add(spans, ids, reason);
        self.health.count_rejected(spans);
        self.rejections_in_a_row += 1;
        let is_failing = self.rejections_in_a_row >= REJECTIONS_IN_A_ROW_MAX;
        self.health
            .set_trouble(is_failing.then(|| format!("the backend rejects traces: {reason}")));
        Ok(())
    }

    async fn send_until_answered(&mut self, body: &Bytes) -> Outcome {
        if let Some(excess) = self.failures_in_a_row.checked_sub(FAILURES_WITHOUT_PAUSE) {
            sleep(backoff(excess)).await;
        }
        let mut retries = 0;
        loop {
            let outcome = self.client.send(body.clone()).await;
            match &outcome {
                Outcome::Retry { after, reason } => {
                    let pause = backoff(retries).max(*after);
                    warn!("trying again in {pause:.1?}: {reason}");
                    self.health.set_trouble(Some(reason.clone()).filter(|_| retries > 0));
                    sleep(pause).await;
                    retries += 1;
                    continue;
                }
                Outcome::Accepted | Outcome::Partial { .. } => {
                    self.accepted += 1;
                    (self.failures_in_a_row, self.rejections_in_a_row) = (0, 0);
                    self.health.set_trouble(None);
                }
                Outcome::Failed(reason) => {
                    self.retry_at = Instant::now() + backoff(self.failures_in_a_row);
                    self.failures_in_a_row = self.failures_in_a_row.saturating_add(1);
                    self.health.set_trouble(Some(format!("the backend answers {reason}")));
                }
                Outcome::TooLarge(_) | Outcome::Invalid(_) | Outcome::Refused(_) => {}
            }
            return outcome;
        }
    }
}
