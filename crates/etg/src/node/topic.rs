//! Publishes a cluster's progress in a topic as the offsets of two consumer groups, for lag tools and
//! for whoever deletes old records.

use std::convert::Infallible;
use std::time::Duration;

use etg_cluster::Assembler;
use etg_core::planner::StreamProgress;
use etg_kafka::Client;
use tokio::time::sleep;
use tracing::{info, warn};

const PUBLISH_INTERVAL: Duration = Duration::from_secs(2);
pub const GROUP_DEFAULT: &str = "etg";

/// Keeps the offsets of `group` and of `GROUP-needed` up to date, while `assembler` is the leader.
/// Nothing reads them back, so a failure here holds nothing up.
pub async fn publish(assembler: &Assembler, client: Option<Client>, group: &str) -> Infallible {
    let Some(client) = client else { return std::future::pending().await };
    let (needed_group, mut was_failing) = (format!("{group}-needed"), false);
    loop {
        sleep(PUBLISH_INTERVAL).await;
        // A stuck leader may have been replaced, and would set the offsets back.
        let Some(progress) = assembler.progress().filter(|_| !assembler.health().is_stuck) else {
            continue;
        };
        let offsets =
            |of: fn(&StreamProgress) -> u64| Vec::from_iter(progress.streams.iter().map(of));
        let (output, needed) = (offsets(|it| it.output_offset), offsets(|it| it.needed_offset));
        let result = async {
            client.commit(group, &output).await?;
            client.commit(&needed_group, &needed).await
        };
        let result = result.await;
        match &result {
            Err(error) if !was_failing => warn!("cannot publish offsets as group {group}: {error}"),
            Ok(()) if was_failing => info!("offsets are published as group {group} again"),
            _ => {}
        }
        was_failing = result.is_err();
    }
}
