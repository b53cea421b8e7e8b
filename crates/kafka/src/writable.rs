//! Finds the partitions that answer, but cannot be written.
//!
//! To a consumer such a partition looks idle, as its high watermark stands still. If that were believed, time
//! would pass for its traces while their producers are stuck. So it has no end, just like a partition whose
//! broker is down, and the planner waits out an outage. There are three such states:
//!
//! - **Replication is stalled.** The leader has appended records that some follower in sync does not fetch, and
//!   Kafka tolerates that for 30 s by default. So an end counts only once the high watermark has reached the
//!   leader's log end as of the start of the call. That normally takes milliseconds. It is awaited for as long as
//!   the high watermark keeps moving, up to [`CATCH_UP_MAX`].
//! - **Too few replicas are in sync**, by `min.insync.replicas`, so the leader refuses writes.
//! - **Writes hang at a deposed leader**, which [`crate::deposed`] finds.
//!
//! No state depends on an earlier call to be found, as each may go to another collector. An open transaction is none of them,
//! since it holds back the last stable offset and not the high watermark.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use futures::future::{join_all, join3};
use kafka_protocol::messages::OffsetForLeaderEpochRequest;
use kafka_protocol::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use tokio::time::sleep;

use crate::broker::Wait;
use crate::client::{Client, Edge};
use crate::connection::check;
use crate::failure;
use crate::metadata::{BrokerAddress, Metadata, Partition};

/// A high watermark that is behind the log's end, and has stood still for this long, is stalled.
const STALL_MIN: Duration = Duration::from_secs(1);
/// One that is still moving after this long is believed, and the planner marks the traces that have waited. By default Kafka ceases to
/// wait for a follower after 30 s.
const CATCH_UP_MAX: Duration = crate::hung_writes::RETRIES_MAX;
/// A high watermark that is behind is asked for again after as long as it has been awaited, within these limits.
const POLL_DELAY_MIN: Duration = Duration::from_millis(5);
const POLL_DELAY_MAX: Duration = Duration::from_millis(100);

/// A partition whose high watermark has yet to reach its log's end.
struct Replicating {
    partition: u32,
    log_end: u64,
    high_watermark: u64,
    moved_at: Instant,
}

impl Client {
    /// The high watermark of each of `partitions`, or an error for one that cannot be written.
    pub(crate) async fn writable_ends(
        &self,
        metadata: &Metadata,
        partitions: &[u32],
    ) -> Vec<io::Result<u64>> {
        let listed = self.list_offsets(metadata, partitions, Edge::HighWatermark, Wait::Briefly);
        let hung = self.hung_partitions(metadata, partitions);
        let (listed, log_ends, hung) =
            join3(listed, self.log_ends(metadata, partitions), hung).await;
        let (mut ends, mut replicating) = (HashMap::new(), Vec::new());
        for (&partition, listed) in partitions.iter().zip(listed) {
            let log_end = || match log_ends.get(&partition) {
                Some(log_end) => log_end.as_ref().copied().map_err(copy),
                None => Err(failure(format!("partition {partition}: no end was listed"))),
            };
            match listed.and_then(|high_watermark| Ok((high_watermark, log_end()?))) {
                Ok((high_watermark, log_end)) if high_watermark < log_end => {
                    let moved_at = Instant::now();
                    replicating.push(Replicating { partition, log_end, high_watermark, moved_at });
                }
                end => _ = ends.insert(partition, end.map(|(high_watermark, _)| high_watermark)),
            }
        }
        ends.extend(self.await_replication(metadata, replicating).await);
        ends.extend(hung.into_iter().map(|(partition, reason)| (partition, Err(reason))));
        let take = |it| ends.remove(it).unwrap_or_else(|| Err(failure("it was asked for twice")));
        partitions.iter().map(take).collect()
    }

    async fn await_replication(
        &self,
        metadata: &Metadata,
        mut awaited: Vec<Replicating>,
    ) -> Vec<(u32, io::Result<u64>)> {
        let (started, mut ends) = (Instant::now(), Vec::new());
        while !awaited.is_empty() {
            sleep(started.elapsed().clamp(POLL_DELAY_MIN, POLL_DELAY_MAX)).await;
            let (asked_at, asked) = (Instant::now(), awaited.iter().map(|it| it.partition));
            let asked = Vec::from_iter(asked);
            let listed = self.list_offsets(metadata, &asked, Edge::HighWatermark, Wait::Briefly);
            for (mut it, listed) in std::mem::take(&mut awaited).into_iter().zip(listed.await) {
                match listed.and_then(|listed| it.advance(listed, asked_at, started)).transpose() {
                    Some(end) => ends.push((it.partition, end)),
                    None => awaited.push(it),
                }
            }
        }
        ends
    }

    /// Where the leaders' logs end, or why they take no writes. Each leader gets one request.
    async fn log_ends(
        &self,
        metadata: &Metadata,
        partitions: &[u32],
    ) -> HashMap<u32, io::Result<u64>> {
        let mut by_leader = HashMap::<_, Vec<_>>::new();
        for &number in partitions {
            if let Ok((leader, _)) = metadata.leader(number) {
                let partition = &metadata.partitions[number as usize];
                by_leader.entry(leader).or_default().push((number, partition));
            }
        }
        let ask = async |(leader, led): (_, Vec<_>)| match self.log_ends_at(leader, &led).await {
            Ok(ends) => ends,
            Err(error) => led.iter().map(|it| (it.0, Err(copy(&error)))).collect(),
        };
        join_all(by_leader.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub(crate) async fn log_ends_at(
        &self,
        leader: &BrokerAddress,
        led: &[(u32, &Partition)],
    ) -> io::Result<HashMap<u32, io::Result<u64>>> {
        // The present epoch ends where the log does.
        let asked = led.iter().map(|&(number, partition)| {
            OffsetForLeaderPartition::default()
                .with_partition(number as i32)
                .with_current_leader_epoch(partition.leader_epoch)
                .with_leader_epoch(partition.leader_epoch)
        });
        let topic = OffsetForLeaderTopic::default()
            .with_topic(self.topic_name())
            .with_partitions(asked.collect());
        let request = OffsetForLeaderEpochRequest::default()
            .with_replica_id((-1).into())
            .with_topics(vec![topic]);
        let reply = self.broker(leader).ask(request, 4, Wait::Briefly).await?;
        let of_leader = |it: io::Error| io::Error::new(it.kind(), format!("broker {leader}: {it}"));
        let ends = reply.topics.into_iter().flat_map(|topic| topic.partitions).map(|it| {
            let end = check(it.error_code).map(|()| it.end_offset.max(0) as u64);
            (it.partition as u32, end.map_err(of_leader))
        });
        let mut ends = HashMap::from_iter(ends);

        if led.iter().any(|(_, it)| it.in_sync_count() < it.replica_count) {
            let setting = self.setting(leader, "min.insync.replicas", Wait::Briefly).await?;
            let setting = setting.ok().flatten().and_then(|text| text.parse().ok());
            for (number, _) in led.iter().filter(|(_, it)| !it.has_enough_in_sync(setting)) {
                let reason = "cannot be written, as fewer replicas are in sync than it needs";
                ends.insert(*number, Err(failure(format!("partition {number} {reason}"))));
            }
        }
        Ok(ends)
    }
}

fn copy(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

impl Partition {
    fn in_sync_count(&self) -> usize {
        self.in_sync.len() + 1
    }

    /// If the topic's `min.insync.replicas` may not be read, it is taken to be half of the replicas.
    fn has_enough_in_sync(&self, setting: Option<usize>) -> bool {
        let needed = setting.unwrap_or(self.replica_count.div_ceil(2));
        self.in_sync_count() >= needed.min(self.replica_count)
    }
}

impl Replicating {
    /// Takes in a high watermark that was asked for at `now`. Returns the partition's end, once that is known.
    fn advance(&mut self, listed: u64, now: Instant, started: Instant) -> io::Result<Option<u64>> {
        let has_moved = listed > self.high_watermark;
        if has_moved {
            (self.high_watermark, self.moved_at) = (listed, now);
        }
        if listed >= self.log_end || (has_moved && now - started >= CATCH_UP_MAX) {
            Ok(Some(listed))
        } else if now - self.moved_at >= STALL_MIN {
            let partition = self.partition;
            Err(failure(format!("partition {partition} cannot be written, as replication stalls")))
        } else {
            Ok(None)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Polls a partition whose log ends at 1,000 ten times a second. Returns when that ends, and how.
    fn outcome(high_watermark_at: impl Fn(u64) -> u64) -> (u64, Option<u64>) {
        let started = Instant::now();
        let mut partition =
            Replicating { partition: 0, log_end: 1_000, high_watermark: 0, moved_at: started };
        let poll = |millis| {
            let now = started + Duration::from_millis(millis);
            let end = partition.advance(high_watermark_at(millis), now, started).transpose()?;
            Some((millis, end.ok()))
        };
        (0..).step_by(100).find_map(poll).unwrap()
    }

    #[test]
    fn a_high_watermark_is_awaited_while_it_moves_but_not_for_ever() {
        assert_eq!(outcome(|millis| millis / 2), (2_000, Some(1_000)));
        assert_eq!(outcome(|millis| millis / 100), (100_000, Some(1_000)));
        assert_eq!(outcome(|millis| millis / 500), (300_000, Some(600)));
        assert_eq!(outcome(|_| 0), (1_000, None));
        assert_eq!(outcome(|millis| millis.min(3_500) / 100), (4_500, None));
    }
}
