//! Finds the writes that hang at a deposed leader.
//!
//! A broker that has lost the controller goes on taking records for the partitions that it led. Its followers have
//! left for the new leader, so it acknowledges none of them, and their producers wait until a request times out. The
//! new leader is healthy and looks idle. So a partition has no end while a replica that the controller takes for dead
//! claims to lead it, and has records beyond its high watermark, or refuses them for too few replicas in sync.
//!
//! Those records stay there after their producers have moved on, and nothing shows when they have. So they count for
//! [five minutes](crate::hung_writes) after this client has last seen more of them.
//!
//! A replica that is really dead must cost no wait. So one that has failed to answer is not awaited until it answers again.

use std::collections::HashMap;
use std::io;
use std::time::Instant;

use futures::future::{join, join_all};

use crate::broker::Wait;
use crate::client::{Client, Edge};
use crate::metadata::{BrokerAddress, Metadata};
use crate::offsets::Answer;
use crate::{ELECTION, failure};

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
