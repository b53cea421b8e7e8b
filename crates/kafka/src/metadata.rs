//! What brokers believe about a topic. A broker that is cut off from the controller goes on believing
//! what it heard last, so the beliefs of several are merged.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::sync::Arc;
use std::time::Instant;

use kafka_protocol::messages::MetadataResponse;
use uuid::Uuid;

use crate::connection::check;
use crate::{election, failure};

/// A quorum is a majority of the live brokers, but no more than this.
const QUORUM_MAX: usize = 3;

/// A broker's `host:port`.
pub type BrokerAddress = Arc<str>;

#[derive(Clone)]
pub struct Metadata {
    pub received_at: Instant,
    pub topic_id: Uuid,
    /// The brokers that are alive.
    pub brokers: Vec<BrokerAddress>,
    /// The `broker.rack` of those that have one.
    pub racks: BTreeMap<BrokerAddress, String>,
    pub partitions: Vec<Partition>,
    /// Whether a quorum of brokers has contributed, and agrees on the topic's ID.
    pub has_quorum: bool,
}

#[derive(Clone)]
pub struct Partition {
    pub leader: Option<BrokerAddress>,
    pub leader_epoch: i32,
    /// The live followers that are in sync, any of which could be next to lead.
    pub in_sync: Vec<BrokerAddress>,
    /// The other live followers.
    pub lagging: Vec<BrokerAddress>,
    /// The node IDs of the replicas that the controller takes for dead.
    pub dead_ids: Vec<i32>,
    /// With the leader, and with those that are dead.
    pub replica_count: usize,
}

impl Metadata {
    /// What one broker says of `topic`.
    pub fn new(topic: &str, mut reply: MetadataResponse) -> io::Result<Self> {
        let mut listed = reply.topics.pop().ok_or_else(|| failure("no topic was listed"))?;
        check(listed.error_code).map_err(|error| failure(format!("topic {topic}: {error}")))?;
        let brokers = reply.brokers.iter().map(|it| (it.node_id, host_and_port(&it.host, it.port)));
        let brokers = BTreeMap::from_iter(brokers);
        listed.partitions.sort_by_key(|partition| partition.partition_index);
        if !(0..).zip(&listed.partitions).all(|(index, it)| it.partition_index == index) {
            return Err(failure(format!("topic {topic}: some partitions were not listed")));
        }
        let partitions = listed.partitions.iter().map(|partition| {
            let followers = |is_in_sync| {
                let others =
                    partition.replica_nodes.iter().filter(|&&id| id != partition.leader_id);
                let chosen = others.filter(|id| partition.isr_nodes.contains(id) == is_in_sync);
                chosen.filter_map(|id| brokers.get(id).cloned()).collect()
            };
            let dead = partition.replica_nodes.iter().filter(|&id| !brokers.contains_key(id));
            Partition {
                leader: brokers.get(&partition.leader_id).cloned(),
                leader_epoch: partition.leader_epoch,
                in_sync: followers(true),
                lagging: followers(false),
                dead_ids: dead.map(|id| id.0).collect(),
                replica_count: partition.replica_nodes.len(),
            }
        });
        let racks = reply.brokers.iter().filter_map(|it| {
            Some((host_and_port(&it.host, it.port), it.rack.as_ref()?.to_string()))
        });
        Ok(Self {
            racks: racks.collect(),
            received_at: Instant::now(),
            topic_id: listed.topic_id,
            partitions: partitions.collect(),
            brokers: brokers.into_values().collect(),
            has_quorum: false,
        })
    }

    /// The first of `answers` that a quorum agrees with.
    pub fn agreed_in(answers: &[(BrokerAddress, Self)]) -> Option<&Self> {
        answers.iter().map(|(_, it)| it).find(|it| it.finds_quorum_in(answers))
    }

    /// Whether this answer and those of `answers` that agree with it come from a quorum. Only listed
    /// addresses count, or one broker could count twice under two names.
    fn finds_quorum_in(&self, answers: &[(BrokerAddress, Self)]) -> bool {
        let quorum = QUORUM_MAX.min(self.brokers.len() / 2 + 1);
        let agreeing = answers.iter().filter(|(_, other)| other.topic_id == self.topic_id);
        quorum == 1
            || agreeing.filter(|(broker, _)| self.brokers.contains(broker)).count() >= quorum
    }

    /// Whether every broker that any of `answers` lists has given one, and all agree with this on the topic's ID.
    pub fn is_unanimous_in(&self, answers: &[(BrokerAddress, Self)]) -> bool {
        let agreeing = answers.iter().filter(|(_, other)| other.topic_id == self.topic_id);
        let agreeing = HashSet::<_>::from_iter(agreeing.map(|(broker, _)| broker));
        answers.iter().flat_map(|(_, it)| &it.brokers).all(|it| agreeing.contains(it))
    }

    /// Takes over the partitions that only `other` has, or has with a later leader epoch. Followers
    /// change without a new epoch, so at equal epochs the leader's own word wins, if it is `author`.
    pub fn merge(&mut self, other: &Self, author: Option<&BrokerAddress>) {
        if other.topic_id != self.topic_id {
            return;
        }
        for (ours, theirs) in self.partitions.iter_mut().zip(&other.partitions) {
            let is_by_leader = author.is_some() && theirs.leader.as_ref() == author;
            if (theirs.leader_epoch, is_by_leader) > (ours.leader_epoch, false) {
                ours.clone_from(theirs);
            }
        }
        self.partitions.extend(other.partitions.iter().skip(self.partitions.len()).cloned());
    }

    /// The leader of `partition`, and its epoch.
    pub fn leader(&self, partition: u32) -> io::Result<(&BrokerAddress, i32)> {
        let listed = self.partitions.get(partition as usize);
        let leader = listed.and_then(|it| Some((it.leader.as_ref()?, it.leader_epoch)));
        leader.ok_or_else(|| election(format!("partition {partition} has no leader")))
    }
}

impl Partition {
    /// So many followers make, with the leader, at least half of all replicas.
    pub fn confirmations_min(&self) -> usize {
        self.replica_count.saturating_sub(1) / 2
    }

    /// The followers that are asked to confirm the leader: those in sync, and if they are too few,
    /// all the others.
    pub fn confirming_followers(&self) -> impl Iterator<Item = &BrokerAddress> {
        let are_too_few = self.in_sync.len() < self.confirmations_min();
        self.in_sync.iter().chain(self.lagging.iter().filter(move |_| are_too_few))
    }
}

pub fn host_and_port(host: &str, port: i32) -> BrokerAddress {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }.into()
}
