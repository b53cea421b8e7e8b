//! Notices that a node's store, or its log of requests, has been replaced by another or by an older copy of itself.
//!
//! That happens when someone starts afresh or restores a backup beside a running node, or when a volume is mounted
//! late. All that the node knows is then of the old one, so it exits. Started again, it works for the new one.
//! After a time without its bucket, it [writes nothing](Fence) until it has looked.

use std::time::Duration;

use anyhow::{Error, anyhow};
use etg_core::WindowId;
use etg_log::Log;
use etg_rpc::grpc::Tls;
use etg_status::Role;
use etg_store::{Fence, Manifest, Store, StoreError, Witness};
use tokio::time::{Instant, sleep, timeout};

const FOLDER_INTERVAL: Duration = Duration::from_secs(2);
/// Longer, because each request costs money.
const BUCKET_INTERVAL: Duration = Duration::from_secs(10);
/// So often a node reads a manifest that has no secret yet.
pub const KEY_INTERVAL: Duration = Duration::from_millis(500);

/// Returns once `store` has another manifest than this one, has a version that this release does not know, or has
/// lost plans that a node of this `role` knows of. Until then, it has the node's `tls` [follow](Tls::follow) the manifest.
pub async fn store_is_replaced(
    store: &Store,
    manifest: &Manifest,
    role: Role,
    tls: Option<&Tls>,
) -> Error {
    let (mut witness, guard) = (Witness::new(store.clone()), Fence::of_process().guard());
    let error = loop {
        let began = Instant::now();
        // Collectors may be a thousand, and the leader's calls tell them of the newest plans for free.
        if role != Role::Collector
            && let Ok(latest) = store.latest_window().await
            && role == Role::Assembler
        {
            witness.probe_from(latest.map_or(WindowId(0), WindowId::next));
        }
        let is_put_back = witness.is_put_back().await;
        let mut rest = interval(store.is_billed());
        match store.manifest().await {
            Ok(Some(found)) if found.id != manifest.id => {
                break anyhow!(
                    "the store has been replaced by another; start this node again to work for that"
                );
            }
            Ok(Some(_)) if matches!(is_put_back, Ok(true)) => {
                break anyhow!(
                    "the store has lost plans, as when it is put back from a copy; start this node \
                     again once the copy is complete"
                );
            }
            Err(newer @ StoreError::Newer(_)) => break newer.into(),
            Ok(None) | Err(StoreError::Unavailable(_)) => guard.on_look(began, false),
            // Damage is no sign of another store.
            found => {
                guard.on_look(began, !matches!(is_put_back, Err(StoreError::Unavailable(_))));
                if let Some((tls, found)) = tls.zip(found.ok().flatten()) {
                    tls.follow(&found);
                    // The output waits for this node's new key from the moment at which the version rises.
                    rest = if found.node_secret == 0 { KEY_INTERVAL } else { rest };
                }
            }
        }
        _ = timeout(rest, guard.wanted()).await;
    };
    guard.close_for_good();
    error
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
