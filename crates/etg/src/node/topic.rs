//! What only the nodes of a topic do: tell Kafka how far they are, and learn of accepted gaps.

use std::convert::Infallible;
use std::time::Duration;

use etg_cluster::Assembler;
use etg_kafka::{Client, Topic};
use etg_store::Store;
use tokio::time::sleep;
use tracing::{info, warn};

const PUBLISH_INTERVAL: Duration = Duration::from_secs(2);
const GAPS_INTERVAL: Duration = Duration::from_secs(2);
pub const GROUP_DEFAULT: &str = "etg";

/// Keeps the offsets of `group` and of `GROUP-needed` up to date, while `assembler` plans.
/// Nothing reads them back, so a failure here holds nothing up.
pub async fn publish(assembler: &Assembler, client: Option<Client>, group: &str) -> Infallible {
    let Some(mut client) = client else { return std::future::pending().await };
    let mut was_failing = false;
    loop {
        sleep(PUBLISH_INTERVAL).await;
        let Ok(Some(offsets)) = assembler.offsets_if_planning().await else { continue };
        let name = group.to_owned();
        let commit = tokio::task::spawn_blocking(move || {
            let done = client.commit(&name, &offsets.done);
            (done.and_then(|()| client.commit(&format!("{name}-needed"), &offsets.needed)), client)
        });
        let result;
        (result, client) = commit.await.expect("committing does not panic");
        match &result {
            Err(error) if !was_failing => warn!("cannot publish offsets as group {group}: {error}"),
            Ok(()) if was_failing => info!("offsets are published as group {group} again"),
            _ => {}
        }
        was_failing = result.is_err();
    }
}

/// Tells a collector's `topic`, if it has one, of the gaps that are accepted while it runs.
pub async fn watch_gaps(store: &Store, topic: Option<Topic>) -> Infallible {
    let Some(topic) = topic else { return std::future::pending().await };
    loop {
        sleep(GAPS_INTERVAL).await;
        if topic.has_missed_records()
            && let Ok(gaps) = store.gaps().await
        {
            topic.accept(gaps);
        }
    }
}
