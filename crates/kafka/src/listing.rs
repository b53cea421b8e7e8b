//! What one broker believes about a topic. It goes on believing it when cut off from the controller.

use std::collections::BTreeMap;
use std::io;
use std::time::Instant;

use kafka_protocol::messages::MetadataResponse;
use uuid::Uuid;

use crate::client::host_and_port;
use crate::connection::check;
use crate::failure;

#[derive(Default)]
pub struct Listing {
    pub made: Option<Instant>,
    pub topic_id: Uuid,
    /// The addresses of the brokers that are alive, by their IDs.
    pub brokers: BTreeMap<i32, String>,
    /// For each partition. Empty when they are in doubt.
    pub leaders: BTreeMap<u32, Leader>,
}

/// Who leads a partition.
#[derive(Clone)]
pub struct Leader {
    pub address: String,
    pub epoch: i32,
    /// The other replicas that are alive. First come those in sync.
    pub followers: Vec<Follower>,
    /// So many of them make, with the leader, at least half of all replicas.
    pub witnesses_min: usize,
}

#[derive(Clone)]
pub struct Follower {
    pub address: String,
    /// So it could be next to lead.
    pub is_in_sync: bool,
}

impl Listing {
    /// That of `topic` in `reply`, and how many partitions it has, with a leader or not.
    pub fn of(topic: &str, reply: &MetadataResponse) -> io::Result<(Self, u32)> {
        let listed = reply.topics.first().ok_or_else(|| failure("no topic was listed"))?;
        check(listed.error_code).map_err(|error| failure(format!("topic {topic}: {error}")))?;
        let brokers = reply.brokers.iter().map(|b| (b.node_id.0, host_and_port(&b.host, b.port)));
        let brokers: BTreeMap<_, _> = brokers.collect();
        let leaders = listed.partitions.iter().filter_map(|partition| {
            let others = partition.replica_nodes.iter().filter(|&&id| id != partition.leader_id);
            let mut followers = Vec::from_iter(others.filter_map(|id| {
                let is_in_sync = partition.isr_nodes.contains(id);
                Some(Follower { address: brokers.get(&id.0)?.clone(), is_in_sync })
            }));
            followers.sort_by_key(|follower| !follower.is_in_sync);
            let leader = Leader {
                address: brokers.get(&partition.leader_id.0)?.clone(),
                epoch: partition.leader_epoch,
                followers,
                witnesses_min: partition.replica_nodes.len().saturating_sub(1) / 2,
            };
            Some((partition.partition_index as u32, leader))
        });
        let (made, topic_id, leaders) = (Some(Instant::now()), listed.topic_id, leaders.collect());
        Ok((Self { made, topic_id, brokers, leaders }, listed.partitions.len() as u32))
    }
}
