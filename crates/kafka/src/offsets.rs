//! When a leader's answer to ListOffsets may be believed. There is no I/O here.
//!
//! A leader that is cut off from the controller never hears that it was deposed, and goes on naming
//! the high watermark that it had. Its partition would seem idle, and traces would be output without
//! their spans. But its successor knows, and is one of the replicas that were in sync with it. So an
//! offset counts only once every in-sync follower has said that it knows of no later leader epoch.
//! Where few are in sync, Kafka may also elect another replica (KIP-966), so with the leader at
//! least half of all replicas must have said so.
//!
//! The followers may answer before the leader does. Each answer is given after the call began, so no
//! successor had taken a record by then, which is all that the caller needs. A new leader's high
//! watermark lags for a moment, but it refuses to list offsets for just as long (KIP-207).

use std::collections::HashMap;
use std::io;

use crate::metadata::{BrokerAddress, Metadata};
use crate::{election, failure};

/// What one replica has said about one partition.
#[derive(Clone)]
pub enum Answer {
    /// From the leader.
    Offset(u64),
    /// From a follower that knows of no later epoch.
    Confirmed,
    /// From a follower that knows of a later epoch, or of no leader at all.
    Deposed,
    /// From a leader that is none any more, or not yet.
    NotLeading(String),
    Failed(String),
}

/// The answers of the brokers that have answered or failed so far, by partition.
#[derive(Default)]
pub struct Answers(pub HashMap<BrokerAddress, io::Result<HashMap<u32, Answer>>>);

impl Answers {
    fn of(&self, broker: &BrokerAddress, partition: u32) -> Option<Answer> {
        let missing = || Answer::Failed(format!("broker {broker}: no offset was listed"));
        Some(match self.0.get(broker)? {
            Ok(answers) => answers.get(&partition).cloned().unwrap_or_else(missing),
            Err(error) => Answer::Failed(error.to_string()),
        })
    }

    /// The confirmed offset of `partition`, or `None` while further answers could still confirm it.
    pub fn verdict(&self, metadata: &Metadata, partition: u32) -> io::Result<Option<u64>> {
        let offset = match self.of(metadata.leader(partition)?.0, partition) {
            Some(Answer::Offset(offset)) => Some(offset),
            Some(Answer::NotLeading(reason)) => return Err(election(reason)),
            Some(Answer::Failed(reason)) => return Err(failure(reason)),
            _ => None,
        };
        let listed = &metadata.partitions[partition as usize];
        let (mut confirmations, mut pending, mut awaits_in_sync) = (0, 0, false);
        for follower in listed.confirming_followers() {
            let is_in_sync = listed.in_sync.contains(follower);
            match self.of(follower, partition) {
                None => (pending, awaits_in_sync) = (pending + 1, awaits_in_sync || is_in_sync),
                Some(Answer::Confirmed) => confirmations += 1,
                Some(Answer::Failed(reason)) if is_in_sync => return Err(failure(reason)),
                Some(Answer::Failed(_)) => {}
                Some(_) => return Err(election(format!("partition {partition} has a new leader"))),
            }
        }
        if confirmations + pending < listed.confirmations_min() {
            return Err(failure(format!("most replicas of partition {partition} are down")));
        }
        Ok(offset.filter(|_| !awaits_in_sync && confirmations >= listed.confirmations_min()))
    }
}

#[cfg(test)]
mod tests {
    use super::Answer::{Confirmed, Deposed, Offset};
    use super::*;
    use crate::metadata::Partition;

    /// The verdict on a partition with three replicas, of which the first leads and so many followers
    /// are in sync. `None` as an answer is a broker that has not answered yet.
    fn verdict(in_sync: usize, answers: [Option<Answer>; 3]) -> Result<Option<u64>, ()> {
        let brokers = Vec::from(["a", "b", "c"].map(BrokerAddress::from));
        let partition = Partition {
            leader: Some(brokers[0].clone()),
            leader_epoch: 0,
            in_sync: brokers[1..=in_sync].into(),
            lagging: brokers[in_sync + 1..].into(),
            dead_ids: Vec::new(),
            replica_count: 3,
        };
        let answers = brokers.iter().zip(answers).filter_map(|(broker, answer)| {
            Some((broker.clone(), Ok(HashMap::from([(0, answer?)]))))
        });
        let answers = Answers(answers.collect());
        let (received_at, topic_id) = (std::time::Instant::now(), Default::default());
        let metadata = Metadata {
            received_at,
            topic_id,
            brokers,
            racks: Default::default(),
            partitions: vec![partition],
            has_quorum: true,
        };
        answers.verdict(&metadata, 0).map_err(drop)
    }

    #[test]
    fn an_offset_needs_every_follower_in_sync_and_half_of_all_replicas() {
        let down = || Some(Answer::Failed("down".into()));
        for (in_sync, first, second, expected) in [
            (2, Some(Confirmed), Some(Confirmed), Ok(Some(7))),
            (2, Some(Confirmed), None, Ok(None)),
            (2, Some(Confirmed), down(), Err(())),
            (2, None, Some(Deposed), Err(())),
            (1, Some(Confirmed), None, Ok(Some(7))),
            (0, down(), None, Ok(None)),
            (0, None, Some(Confirmed), Ok(Some(7))),
            (0, down(), down(), Err(())),
        ] {
            assert_eq!(verdict(in_sync, [Some(Offset(7)), first, second]), expected);
        }
        assert_eq!(verdict(2, [None, Some(Confirmed), Some(Confirmed)]), Ok(None));
    }
}
