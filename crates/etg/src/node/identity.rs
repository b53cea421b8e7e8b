//! Notices that a node's store, or its log of requests, has been replaced by another or by an older copy of itself.
//!
//! That happens when someone starts afresh or restores a backup beside a running node, or when a volume is mounted
//! late. All that the node knows is then of the old one, so it exits. Started again, it works for the new one.

use std::time::Duration;

use anyhow::{Error, anyhow};
use etg_core::WindowId;
use etg_log::Log;
use etg_rpc::grpc::Tls;
use etg_status::Role;
use etg_store::{Manifest, Store, StoreError, Witness};
use tokio::time::sleep;

const FOLDER_INTERVAL: Duration = Duration::from_secs(2);
/// Longer, because each request costs money.
const BUCKET_INTERVAL: Duration = Duration::from_secs(10);
const KEY_INTERVAL: Duration = Duration::from_millis(500);

/// Returns once `store` has another manifest than this one, has a version that this release does not know, or has
/// lost plans that a node of this `role` knows of. Until then, it has the node's `tls` [follow](Tls::follow) the manifest.
pub async fn store_is_replaced(
    store: &Store,
    manifest: &Manifest,
    role: Role,
    tls: Option<&Tls>,
) -> Error {
    let mut witness = Witness::new(store.clone());
    loop {
        // Collectors may be a thousand, and the leader's calls tell them of the newest plans for free.
        if role != Role::Collector
            && let Ok(latest) = store.latest_window().await
            && role == Role::Assembler
        {
            witness.probe_from(latest.map_or(WindowId(0), WindowId::next));
        }
        let is_put_back = matches!(witness.is_put_back().await, Ok(true));
        match store.manifest().await {
            Ok(Some(found)) if found.id != manifest.id => {
                return anyhow!(
                    "the store has been replaced by another; start this node again to work for that"
                );
            }
            Ok(Some(_)) if is_put_back => {
                return anyhow!(
                    "the store has lost plans, as when it is put back from a copy; start this node \
                     again once the copy is complete"
                );
            }
            Ok(Some(found)) => {
                tls.inspect(|it| it.follow(&found));
                // The output waits for this node's new key from the moment at which the version rises.
                let awaits_key = tls.is_some() && found.node_secret == 0;
                sleep(if awaits_key { KEY_INTERVAL } else { interval(store.is_billed()) }).await;
            }
            Err(newer @ StoreError::Newer(_)) => return newer.into(),
            _ => sleep(interval(store.is_billed())).await,
        }
    }
}

/// Returns once `log` has another ID than it was opened with.
pub async fn log_is_replaced(log: &Log) -> Error {
    loop {
        sleep(interval(log.is_billed())).await;
        if matches!(log.is_replaced().await, Ok(true)) {
            return anyhow!("the log of requests has been replaced by that of another store");
        }
    }
}

fn interval(is_billed: bool) -> Duration {
    if is_billed { BUCKET_INTERVAL } else { FOLDER_INTERVAL }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use etg_core::{Bounds, Distance, Settings};
    use object_store::memory::InMemory;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_has_long_been_idle_notices_another_store_in_a_bucket_within_ten_seconds() {
        let store = Store::new(Arc::new(InMemory::new())).billed();
        let settings =
            Settings::new(Bounds { reach: Distance::millis(1), lookback: None }, Vec::new());
        let [own, other] =
            [1, 2].map(|id| Manifest::new(id, vec!["a.log".into()], settings.clone()));
        let mut watch = std::pin::pin!(store_is_replaced(&store, &own, Role::Receiver, None));
        assert!(timeout(Duration::from_secs(1_000), &mut watch).await.is_err());
        store.initialise(&other).await.unwrap();
        assert!(timeout(Duration::from_secs(10), watch).await.is_ok());
    }
}
