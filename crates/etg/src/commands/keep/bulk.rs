//! Asks for more traces than one request has, or than may wait in the store at once.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use etg_core::KeepRequest;
use etg_span::TraceId;
use etg_store::{KeepError, Manifest, Store};

/// It gives up once the cluster has taken no request for so long.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Stores requests for all `ids`, in their order and as the cluster makes room. Returns whether it had to wait for that.
pub async fn request(store: &Store, manifest: &Manifest, ids: &[TraceId]) -> Result<bool> {
    let mut has_waited = false;
    for (number, chunk) in ids.chunks(KeepRequest::TRACES_MAX).enumerate() {
        let store_chunk = async {
            if number > 0 {
                has_waited |= await_room(store).await?;
            }
            anyhow::Ok(store.request_keeping(manifest, chunk, getrandom::u64()?).await?)
        };
        match (number * KeepRequest::TRACES_MAX, store_chunk.await) {
            (0, result) => result?,
            (stored, result) => result.with_context(|| {
                format!(
                    "only the oldest {stored} of {} traces are kept so far; run this again",
                    ids.len()
                )
            })?,
        }
    }
    Ok(has_waited)
}

/// Waits until a whole request fits into the store and leaves room for one of another person. Returns whether that took time.
async fn await_room(store: &Store) -> Result<bool> {
    let (began, mut has_waited) = (Instant::now(), false);
    loop {
        match store.check_room_to_keep(2 * KeepRequest::TRACES_MAX).await {
            Err(busy @ KeepError::Busy { .. }) => ensure!(began.elapsed() < PATIENCE, busy),
            checked => return Ok(checked.map(|()| has_waited)?),
        }
        has_waited = true;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
