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
    /// The other replicas that are in sync, of which one would be next to lead.
    pub heirs: Vec<String>,
    /// When it was listed, if some replica was not in sync. That one may be an heir by now.
    pub short_of_heirs_at: Option<Instant>,
}

impl Listing {
    /// That of `topic` in `reply`, and how many partitions it has, with a leader or not.
    pub fn of(topic: &str, reply: &MetadataResponse) -> io::Result<(Self, u32)> {
        let listed = reply.topics.first().ok_or_else(|| failure("no topic was listed"))?;
        check(listed.error_code).map_err(|error| failure(format!("topic {topic}: {error}")))?;
        let brokers = reply.brokers.iter().map(|b| (b.node_id.0, host_and_port(&b.host, b.port)));
        let brokers: BTreeMap<_, _> = brokers.collect();
        let leaders = listed.partitions.iter().filter_map(|partition| {
            let heirs = partition.isr_nodes.iter().filter(|&&id| id != partition.leader_id);
            let heirs: Vec<_> = heirs.filter_map(|id| brokers.get(&id.0).cloned()).collect();
            let is_short = heirs.len() + 1 < partition.replica_nodes.len();
            let leader = Leader {
                address: brokers.get(&partition.leader_id.0)?.clone(),
                epoch: partition.leader_epoch,
                heirs,
                short_of_heirs_at: is_short.then(Instant::now),
            };
            Some((partition.partition_index as u32, leader))
        });
        let (topic_id, leaders) = (listed.topic_id, leaders.collect());
        Ok((Self { topic_id, brokers, leaders }, listed.partitions.len() as u32))
    }
}
