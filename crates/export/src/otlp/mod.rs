//! Exports to an OTLP endpoint, over gRPC or HTTP, at least once.
//!
//! One request is in flight at a time. The `grpc` and `http` modules turn each response into an
//! `Outcome`, following the OTLP specification, and the outcome decides whether the request is
//! retried, split or recorded as rejected. The checkpoint only ever moves past spans that were
//! accepted, or whose rejection is stored.

mod client;
mod grpc;
mod http;
mod outcome;
mod request;
mod target;

use std::time::{Duration, Instant};

use bytes::Bytes;
use etg_store::{CheckpointLog, Manifest, Store};
use serde_json::json;
use tokio::time::sleep;
use tracing::{error, info, warn};

use self::client::Client;
use self::outcome::Outcome;
use self::request::Request;
pub use self::target::{Protocol, Target, parse_headers};
use crate::ExportError;
use crate::follower::{Follower, retry_while_unavailable};

/// How often the checkpoint is saved. After a crash, about this much of the export is repeated.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const BACKOFF_MIN: Duration = Duration::from_millis(200);
const BACKOFF_MAX: Duration = Duration::from_secs(10);

/// Where and how to export.
pub struct Settings {
    /// The receiver.
    pub target: Target,
    /// The name under which the checkpoint is kept in the store.
    pub name: String,
    /// The maximum size of a request. It is lowered if the receiver rejects a request as too large.
    pub request_bytes_max: usize,
    /// Whether to stop when the receiver rejects spans permanently, instead of recording the
    /// rejection and continuing.
    pub stops_on_rejection: bool,
}

struct Exporter {
    client: Client,
    checkpoint_log: CheckpointLog,
    settings: Settings,
    rejected_spans: u64,
}

/// Exports all that `store` holds and will hold. Returns how many spans the receiver rejected.
pub async fn run(
    store: &Store,
    manifest: &Manifest,
    settings: Settings,
) -> Result<u64, ExportError> {
    let client = Client::new(&settings.target)?;
    let (checkpoint_log, saved) =
        retry_while_unavailable(async || CheckpointLog::open(store, &settings.name).await).await?;
    let mut saved = saved.unwrap_or_default();
    info!("exporting as {}, from {saved}", settings.name);

    let mut follower = Follower::new(store, manifest, saved, settings.request_bytes_max);
    let mut exporter = Exporter { client, checkpoint_log, settings, rejected_spans: 0 };
    let mut last_save = Instant::now();
    loop {
        let batch = follower.next_batch().await?;
        if !batch.traces.is_empty() {
            exporter.deliver(Request::of(&batch.traces)).await?;
        }
        if batch.checkpoint != saved && (batch.is_last || last_save.elapsed() > SAVE_INTERVAL) {
            retry_while_unavailable(async || {
                exporter.checkpoint_log.save_checkpoint(&batch.checkpoint).await
            })
            .await?;
            (saved, last_save) = (batch.checkpoint, Instant::now());
        }
        if batch.is_last {
            return Ok(exporter.rejected_spans);
        }
    }
}

impl Exporter {
    /// Returns once every span has been either accepted or recorded as rejected.
    async fn deliver(&mut self, request: Request<'_>) -> Result<(), ExportError> {
        let mut unsent = vec![request];
        while let Some(request) = unsent.pop() {
            let body = Bytes::from(request.encode());
            let halves = request.halve();
            if body.len() <= self.settings.request_bytes_max || halves.is_none() {
                match self.send_until_answered(&body).await {
                    Outcome::Accepted => continue,
                    Outcome::TooLarge(reason) if halves.is_some() => {
                        self.settings.request_bytes_max = body.len() / 2;
                        warn!(
                            "going on with requests of at most {} bytes: {reason}",
                            body.len() / 2
                        );
                    }
                    // Split the request, so that one invalid trace does not get the others
                    // rejected.
                    Outcome::Invalid(_) if request.trace_ids().len() > 1 => {}
                    Outcome::TooLarge(reason) | Outcome::Invalid(reason) => {
                        self.reject(&request, request.span_count(), &reason).await?;
                        continue;
                    }
                    Outcome::Partial { rejected_spans, reason } => {
                        self.reject(&request, rejected_spans, &reason).await?;
                        continue;
                    }
                    Outcome::Refused(reason) | Outcome::Retry { reason, .. } => {
                        return Err(ExportError::Refused(format!(
                            "the receiver answered {reason}"
                        )));
                    }
                }
            }
            unsent.extend(halves.into_iter().flatten().rev());
        }
        Ok(())
    }

    async fn send_until_answered(&mut self, body: &Bytes) -> Outcome {
        let mut backoff = BACKOFF_MIN;
        loop {
            match self.client.send(body.clone()).await {
                Outcome::Retry { after, reason } => {
                    let pause = backoff.mul_f64(0.5 + fastrand::f64() / 2.0).max(after);
                    warn!("trying again in {pause:.1?}: {reason}");
                    sleep(pause).await;
                    backoff = BACKOFF_MAX.min(2 * backoff);
                }
                answer => return answer,
            }
        }
    }

    /// Records a rejection in the store. The report is durable before the checkpoint passes the
    /// spans.
    async fn reject(
        &mut self,
        request: &Request<'_>,
        spans: u64,
        reason: &str,
    ) -> Result<(), ExportError> {
        let ids = request.trace_ids();
        let traces = match ids[..] {
            [id] => format!("trace {id}"),
            _ => format!("{} traces", ids.len()),
        };
        let what = format!("the receiver rejected {spans} spans of {traces}: {reason}");
        if self.settings.stops_on_rejection {
            return Err(ExportError::Refused(what));
        }
        let report = json!({ "rejected_spans": spans, "reason": reason, "traces": ids });
        let object =
            retry_while_unavailable(async || self.checkpoint_log.record_rejection(&report).await)
                .await?;
        error!("{what}; recorded in the store as {object}");
        self.rejected_spans += spans;
        Ok(())
    }
}
