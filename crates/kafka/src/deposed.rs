//! Finds the writes that hang at a deposed leader.
//!
//! A broker that has lost the controller goes on taking records for the partitions that it led. Its followers have
//! left for the new leader, so it acknowledges none of them, and their producers wait until a request times out. The
//! new leader is healthy and looks idle. So a partition has no end while a replica that the controller takes for dead
//! claims to lead it, and has records beyond its high watermark, or refuses them for too few replicas in sync. Records in
//! its [other topics](crate::other_topics) count too.
//!
//! Those records stay there after their producers have moved on, and nothing shows when they have. So they count for
//! [five minutes](crate::hung_writes) after this client has last seen more of them.
//!
//! A replica that is really dead must cost no wait. So one that has failed to answer is not awaited until it answers again.
//! What it had shown by then still counts, unless its machine refuses connections. And a broker is asked for as long as it
//! makes such a claim, even if the partition has been moved off it.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use futures::future::{join_all, join3};

use crate::broker::Wait;
use crate::client::{Client, Edge};
use crate::metadata::{BrokerAddress, Metadata};
use crate::offsets::Answer;
use crate::other_topics::OtherTopics;
use crate::{ELECTION, WRITES_HANG, failure};

impl Client {
    /// Those of `partitions` whose writes hang at a deposed leader, each with the reason.
    pub(crate) async fn hung_partitions(
        &self,
        metadata: &Metadata,
        partitions: &[u32],
    ) -> HashMap<u32, io::Error> {
        let listed = partitions.iter().filter_map(|&it| metadata.partitions.get(it as usize));
        let dead = listed.flat_map(|it| it.dead_ids.iter().map(|&id| (id, it.leader.clone())));
        let mut dead = HashMap::<_, _>::from_iter(dead);
        dead.extend(self.claimants.lock().unwrap().keys().map(|&id| (id, None)));
        let ask = async |(node_id, leader): (i32, Option<BrokerAddress>)| {
            let Some(broker) = self.address_of(node_id, leader.as_ref()).await else {
                return Vec::new();
            };
            let hung = self.hung_at(node_id, &broker, metadata).await;
            let hung = hung.unwrap_or_else(|_| self.hung_before(node_id, &broker));
            Vec::from_iter(hung.into_iter().map(|partition| {
                let reason = format!(
                    "writes to partition {partition} hang at broker {broker}, which has lost the controller and \
                     still takes itself for the leader; reconnect or stop that broker"
                );
                (partition, io::Error::new(WRITES_HANG, reason))
            }))
        };
        let hung = join_all(dead.into_iter().map(ask)).await;
        hung.into_iter().flatten().collect()
    }

    /// The partitions in which writes were seen to hang at a broker that does not answer now.
    fn hung_before(&self, node_id: i32, broker: &BrokerAddress) -> Vec<u32> {
        let mut hung_writes = self.hung_writes.lock().unwrap();
        if self.broker(broker).is_gone() {
            hung_writes.forget(broker, &[]);
            self.claimants.lock().unwrap().remove(&node_id);
        }
        hung_writes.at(broker, Instant::now())
    }

    /// What `broker` leads besides, by `theirs`, which is its own metadata.
    async fn other_topics(
        &self,
        node_id: i32,
        broker: &BrokerAddress,
        theirs: &Metadata,
    ) -> io::Result<Arc<OtherTopics>> {
        let epochs = theirs.partitions.iter().map(|it| i64::from(it.leader_epoch)).sum();
        let known = self.claimants.lock().unwrap().get(&node_id).cloned();
        if let Some(known) = known.filter(|it| it.epochs == epochs) {
            return Ok(known);
        }
        let listed =
            OtherTopics::list(self.broker(broker), node_id, &self.topic_name(), epochs).await;
        let listed = Arc::new(listed?);
        self.claimants.lock().unwrap().insert(node_id, listed.clone());
        Ok(listed)
    }

    async fn hung_at(
        &self,
        node_id: i32,
        broker: &BrokerAddress,
        metadata: &Metadata,
    ) -> io::Result<Vec<u32>> {
        if self.broker(broker).has_failed() {
            // Any request will do to learn that it is back.
            tokio::spawn(self.broker(broker).is_in_touch(Wait::Fully));
            return Err(failure("it has failed"));
        }
        let theirs = self.metadata_by(broker, Wait::Briefly).await?;
        let claimed = (0..).zip(&theirs.partitions).filter(|&(number, it)| {
            let ours = metadata.partitions.get(number as usize);
            it.leader.as_ref() == Some(broker)
                && ours.is_some_and(|ours| it.leader_epoch < ours.leader_epoch)
        });
        let claimed = Vec::from_iter(claimed);
        if claimed.is_empty() || theirs.topic_id != metadata.topic_id {
            self.hung_writes.lock().unwrap().forget(broker, &[]);
            self.claimants.lock().unwrap().remove(&node_id);
            return Ok(Vec::new());
        }
        let numbers = claimed.iter().map(|it| it.0).collect();
        let listed = self.ask_replica(broker, &theirs, numbers, Edge::HighWatermark, Wait::Briefly);
        let elsewhere = async {
            let others = self.other_topics(node_id, broker, &theirs).await?;
            others.unacknowledged_ends(self.broker(broker)).await
        };
        let (listed, log_ends, elsewhere) =
            join3(listed, self.log_ends_at(broker, &claimed), elsewhere).await;
        let (listed, log_ends) = (listed?, log_ends?);
        // Without an answer for the other topics, our own still counts, and so does what was seen before.
        let (is_complete, elsewhere) = (elsewhere.is_ok(), elsewhere.unwrap_or(0));

        let (now, mut hung_writes) = (Instant::now(), self.hung_writes.lock().unwrap());
        let mut noted = Vec::new();
        for (number, partition) in claimed {
            let Some(&Answer::Offset(high_watermark)) = listed.get(&number) else { continue };
            let end = match log_ends.get(&number) {
                Some(&Ok(end)) if high_watermark < end || elsewhere > 0 => end,
                Some(Err(refusal)) if refusal.kind() != ELECTION => high_watermark,
                _ => continue,
            };
            let end = (partition.leader_epoch, end.wrapping_add(elsewhere));
            hung_writes.note((broker.clone(), number), end, now);
            noted.push(number);
        }
        if is_complete {
            hung_writes.forget(broker, &noted);
        }
        Ok(hung_writes.at(broker, now))
    }
}
