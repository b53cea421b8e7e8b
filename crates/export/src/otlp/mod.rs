//! Exports to an OTLP endpoint, over gRPC or HTTP, at least once.
//!
//! One request is in flight at a time. The `grpc` and `http` modules turn each response into an
//! `Outcome`, following the OTLP specification, and the outcome decides whether the request is
//! retried, split, set aside or recorded as rejected (`delivery`). The checkpoint only ever moves past
//! spans that were accepted, or whose rejection is stored.

mod client;
mod delivery;
mod grpc;
mod http;
mod outcome;
mod rejections;
mod request;
mod set_aside;
mod target;

use std::time::{Duration, Instant};

use etg_store::{CheckpointLog, Manifest, Store};
use tracing::info;

use self::client::Client;
use self::delivery::Delivery;
use self::request::Request;
pub use self::target::{Protocol, Target, parse_headers};
use crate::follower::{Follower, retry_while_unavailable};
use crate::{ExportError, Health};

/// How often the checkpoint is saved. After a crash, about this much of the export is repeated.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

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

/// Exports all that `store` holds and will hold. Returns how many spans the receiver rejected.
pub async fn run(
    store: &Store,
    manifest: &Manifest,
    settings: Settings,
    health: &Health,
) -> Result<u64, ExportError> {
    let Settings { target, name, request_bytes_max, stops_on_rejection } = settings;
    let mut delivery =
        Delivery::new(Client::new(&target)?, health.clone(), request_bytes_max, stops_on_rejection);
    let (mut log, saved) =
        retry_while_unavailable(async || CheckpointLog::open(store, &name).await).await?;
    let mut saved = saved.unwrap_or_default();
    info!("exporting as {name}, from {saved}");

    let mut follower = Follower::new(store, manifest, saved, request_bytes_max, health);
    let (mut reached, mut last_save) = (saved, Instant::now());
    loop {
        let batch = follower.next_batch().await?;
        if !batch.traces.is_empty() {
            delivery.deliver(Request::of(&batch.traces), reached).await?;
        }
        reached = batch.checkpoint;
        delivery.retry_if_due().await?;
        let finished = if batch.is_last { delivery.finish().await } else { Ok(()) };
        delivery.rejections.save(&log).await?;
        let checkpoint = delivery.set_aside.checkpoint(reached);
        if checkpoint != saved && (batch.is_last || last_save.elapsed() > SAVE_INTERVAL) {
            retry_while_unavailable(async || log.save_checkpoint(&checkpoint).await).await?;
            (saved, last_save) = (checkpoint, Instant::now());
        }
        if batch.is_last {
            return finished.map(|()| health.rejected_spans());
        }
    }
}
