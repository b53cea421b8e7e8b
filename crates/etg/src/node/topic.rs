//! Publishes a cluster's progress in a topic as the offsets of two consumer groups, for lag tools and
//! for whoever deletes old records. Also warns if the topic is compacted.

use std::convert::Infallible;
use std::time::Duration;

use etg_assembler::Assembler;
use etg_kafka::Client;
use etg_planner::StreamProgress;
use etg_status::Monitor;
use tokio::time::sleep;
use tracing::{debug, info, warn};

const PUBLISH_INTERVAL: Duration = Duration::from_secs(2);
/// How often the leader looks at the topic's `cleanup.policy`, which may be changed at any time.
const POLICY_INTERVAL: Duration = Duration::from_secs(60);
const LEADERSHIP_INTERVAL: Duration = Duration::from_millis(500);
const COMPACTED: &str = "The topic is compacted: Kafka deletes every record but the last with each key, \
    and spans that are deleted before they are output are lost without a report. Set the topic's \
    cleanup.policy to delete.";
pub const GROUP_DEFAULT: &str = "etg";

/// Keeps the offsets of `group` and of `GROUP-needed` up to date, while `assembler` is the leader.
/// Nothing reads them back, so a failure here holds nothing up.
pub async fn publish(assembler: &Assembler, client: Option<&Client>, group: &str) -> Infallible {
    let Some(client) = client else { return std::future::pending().await };
    let (needed_group, mut was_failing) = (format!("{group}-needed"), false);
    loop {
        sleep(PUBLISH_INTERVAL).await;
        // A stuck leader may have been replaced, and would set the offsets back.
        let Some(progress) = assembler.progress().filter(|_| assembler.health().is_fit()) else {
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

/// Warns in the log and in `etg status` while the topic is compacted and `assembler` is the leader.
///
/// The offsets that compaction leaves empty look just like those of transaction markers, so readers
/// cannot notice the loss, and the topic's configuration is the only sign of it.
pub async fn watch_compaction(
    assembler: &Assembler,
    client: Option<&Client>,
    monitor: &Monitor,
) -> Infallible {
    let Some(client) = client else { return std::future::pending().await };
    let mut was_compacted = false;
    loop {
        while assembler.progress().is_none() {
            monitor.set_warning(None);
            sleep(LEADERSHIP_INTERVAL).await;
        }
        match client.is_compacted().await {
            Ok(is_compacted) => {
                if is_compacted && !was_compacted {
                    warn!("{COMPACTED}");
                }
                monitor.set_warning(is_compacted.then(|| COMPACTED.into()));
                was_compacted = is_compacted;
            }
            // Reading needs no permission to see the configuration, so many clusters will refuse.
            Err(error) => debug!("cannot tell whether the topic is compacted: {error}"),
        }
        sleep(POLICY_INTERVAL).await;
    }
}
