//! Notices that a node's store, or its log of requests, has been replaced by another.
//!
//! That happens when someone starts afresh beside a running node, or when a volume is mounted late. All that the
//! node knows is then of the old one, so it exits. Started again, it works for the new one.

use std::time::Duration;

use anyhow::{Error, anyhow};
use etg_log::Log;
use etg_store::{Manifest, Store};
use tokio::time::sleep;

const FOLDER_INTERVAL: Duration = Duration::from_secs(2);
/// Longer, because each request costs money.
const BUCKET_INTERVAL: Duration = Duration::from_secs(10);

/// Returns once `store` has another manifest than this one.
pub async fn store_is_replaced(store: &Store, manifest: &Manifest) -> Error {
    let is_so = async || matches!(store.manifest().await, Ok(Some(it)) if it.id != manifest.id);
    poll(store.is_billed(), is_so).await;
    anyhow!("the store has been replaced by another; start this node again to work for that")
}

/// Returns once `log` has another ID than it was opened with.
pub async fn log_is_replaced(log: &Log) -> Error {
    poll(log.is_billed(), async || matches!(log.is_replaced().await, Ok(true))).await;
    anyhow!("the log of requests has been replaced by that of another store")
}

async fn poll(is_billed: bool, is_so: impl AsyncFn() -> bool) {
    loop {
        sleep(if is_billed { BUCKET_INTERVAL } else { FOLDER_INTERVAL }).await;
        if is_so().await {
            return;
        }
    }
}
