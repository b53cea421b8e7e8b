//! Finds the writes that hang at a deposed leader.
//!
//! A broker that has lost the controller goes on taking records for the partitions that it led. Its followers have
//! left for the new leader, so it acknowledges none of them, and their producers wait until a request times out. The
//! new leader is healthy and looks idle. So a partition has no end while a replica that the controller takes for dead
//! claims to lead it, and has records beyond its high watermark, or refuses them for too few replicas in sync.
//!
//! Those records stay there after their producers have moved on, and nothing shows when they have. So they count for
//! [`RETRIES_MAX`] after this client has last seen more of them.
//!
//! A replica that is really dead must cost no wait. So one that has failed to answer is not awaited until it answers again.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use futures::future::{join, join_all};

use crate::broker::Wait;
use crate::client::{Client, Edge};
use crate::metadata::{BrokerAddress, Metadata};
use crate::offsets::Answer;
use crate::{ELECTION, failure};

/// How long producers go on trying by default: librdkafka's limit, which is longer than that of Java's client.
const RETRIES_MAX: Duration = Duration::from_secs(300);

/// The leader epoch and the log end that each deposed leader of a partition had last, and since when.
#[derive(Default)]
pub struct HungWrites(HashMap<(BrokerAddress, u32), ((i32, u64), Instant)>);

impl HungWrites {
    /// Notes where a log with unacknowledged records ends. Returns whether their producers may still be waiting.
    fn note(&mut self, replica: (BrokerAddress, u32), end: (i32, u64), now: Instant) -> bool {
        let last = self.0.entry(replica).or_insert((end, now));
        if last.0 != end {
            *last = (end, now);
        }
        now.saturating_duration_since(last.1) < RETRIES_MAX
    }
}

impl Client {
    /// Those of `partitions` whose writes hang at a deposed leader, each with the reason.
    pub(crate) async fn hung_partitions(
        &self,
        metadata: &Metadata,
        partitions: &[u32],
    ) -> HashMap<u32, io::Error> {
        let listed = partitions.iter().filter_map(|&it| metadata.partitions.get(it as usize));
        let dead = listed.flat_map(|it| it.dead_ids.iter().map(|&id| (id, it.leader.clone())));
        let dead = HashMap::<_, _>::from_iter(dead);
        let ask = async |(node_id, leader): (i32, Option<BrokerAddress>)| {
            let Some(broker) = self.address_of(node_id, leader.as_ref()).await else {
                return Vec::new();
            };
            let hung = self.hung_at(&broker, metadata).await.unwrap_or_default();
            Vec::from_iter(hung.into_iter().map(|partition| {
                let reason = format!(
                    "writes to partition {partition} hang at broker {broker}, which has lost the controller and \
                     still takes itself for the leader; reconnect or stop that broker"
                );
                (partition, failure(reason))
            }))
        };
        let hung = join_all(dead.into_iter().map(ask)).await;
        hung.into_iter().flatten().collect()
    }

    async fn hung_at(&self, broker: &BrokerAddress, metadata: &Metadata) -> io::Result<Vec<u32>> {
        if self.broker(broker).has_failed() {
            // Any request will do to learn that it is back.
            tokio::spawn(self.broker(broker).is_in_touch(Wait::Fully));
            return Ok(Vec::new());
        }
        let theirs = self.metadata_by(broker, Wait::Briefly).await?;
        let claimed = (0..).zip(&theirs.partitions).filter(|&(number, it)| {
            let ours = metadata.partitions.get(number as usize);
            it.leader.as_ref() == Some(broker)
                && ours.is_some_and(|ours| it.leader_epoch < ours.leader_epoch)
        });
        let claimed = Vec::from_iter(claimed);
        if claimed.is_empty() || theirs.topic_id != metadata.topic_id {
            return Ok(Vec::new());
        }
        let numbers = claimed.iter().map(|it| it.0).collect();
        let listed = self.ask_replica(broker, &theirs, numbers, Edge::HighWatermark, Wait::Briefly);
        let (listed, log_ends) = join(listed, self.log_ends_at(broker, &claimed)).await;
        let (listed, log_ends) = (listed?, log_ends?);

        let mut hung_writes = self.hung_writes.lock().unwrap();
        let hung = claimed.into_iter().filter(|(number, partition)| {
            let Some(&Answer::Offset(high_watermark)) = listed.get(number) else { return false };
            let end = match log_ends.get(number) {
                Some(&Ok(end)) if high_watermark < end => end,
                Some(Err(refusal)) if refusal.kind() != ELECTION => high_watermark,
                _ => return false,
            };
            hung_writes.note(
                (broker.clone(), *number),
                (partition.leader_epoch, end),
                Instant::now(),
            )
        });
        Ok(hung.map(|it| it.0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_hang_until_producers_have_given_up_on_the_last_of_them() {
        let (start, mut writes) = (Instant::now(), HungWrites::default());
        let mut hang =
            |second, end| writes.note(("a".into(), 0), end, start + Duration::from_secs(second));
        assert!(hang(0, (0, 5)) && hang(100, (0, 6)) && hang(399, (0, 6)));
        assert!(!hang(400, (0, 6)) && !hang(900, (0, 6)));
        assert!(hang(901, (2, 6)), "it was deposed anew");
    }
}
