//! Publishes a cluster's progress in a topic as the offsets of two consumer groups, for lag tools and
//! for whoever deletes old records. Also warns if the topic is compacted, and waits for elections at the start.

use std::convert::Infallible;
use std::time::Duration;

use etg_assembler::Assembler;
use etg_kafka::Clients;
use etg_planner::StreamProgress;
use etg_source::{Source, SourceError, check_cursor};
use etg_status::Monitor;
use etg_stream::{Cursor, StreamId};
use tokio::time::{Instant, sleep};
use tracing::{debug, info, warn};

const PUBLISH_INTERVAL: Duration = Duration::from_secs(2);
/// How often the leader looks at the topic's `cleanup.policy`, which may be changed at any time.
const POLICY_INTERVAL: Duration = Duration::from_secs(60);
const LEADERSHIP_INTERVAL: Duration = Duration::from_millis(500);
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(250);
const COMPACTED: &str = "The topic is compacted: Kafka deletes every record but the last with each key, \
    and spans that are deleted before they are output are lost without a report. Set the topic's \
    cleanup.policy to delete.";
pub const GROUP_DEFAULT: &str = "etg";

/// Keeps the offsets of `group` and of `GROUP-needed` up to date, while `assembler` is the leader.
/// Nothing reads them back, so a failure here holds nothing up.
pub async fn publish(assembler: &Assembler, client: Option<&Clients>, group: &str) -> Infallible {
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
    client: Option<&Clients>,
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

/// As [`check_cursor`], but tries a stream that is unavailable again until `deadline`.
pub async fn check_cursor_until(
    source: &dyn Source,
    stream: StreamId,
    cursor: Cursor,
    deadline: Instant,
) -> Result<(), SourceError> {
    loop {
        match check_cursor(source, stream, cursor).await {
            Err(SourceError::Unavailable(_) | SourceError::Election(_))
                if Instant::now() < deadline => {}
            outcome => return outcome,
        }
        sleep(ELECTION_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use etg_source::{Change, Ends, Readers};
    use futures::StreamExt;

    use super::*;

    /// A partition that has a leader from this time on, which then finds it shrunk.
    struct Electing(Instant);

    #[async_trait::async_trait]
    impl Source for Electing {
        fn is_remote(&self) -> bool {
            true
        }

        async fn ends(&self, _: &[StreamId]) -> Result<Ends, SourceError> {
            unreachable!("a cursor is checked without them")
        }

        async fn ping(&self) -> Result<(), SourceError> {
            Ok(())
        }

        fn open<'a>(&'a self, _: &'a [etg_stream::Interval], _: usize) -> Readers<'a> {
            let error = match Instant::now() < self.0 {
                true => SourceError::Unavailable("NotLeaderOrFollower".into()),
                false => Change::Shrunk.into(),
            };
            futures::stream::iter([(0, Err(error))]).boxed()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_check_at_the_start_waits_for_an_election_but_not_for_ever() {
        for (seconds, is_answered) in [(3, true), (60, false)] {
            let source = Electing(Instant::now() + Duration::from_secs(seconds));
            let deadline = Instant::now() + etg_kafka::ELECTION_MAX;
            let outcome = check_cursor_until(&source, StreamId(0), Cursor::at(1), deadline).await;
            assert_eq!(matches!(outcome, Err(SourceError::Changed(_))), is_answered);
        }
    }
}
