//! A consumer group's offsets, written for lag tools to read. No one joins the group.

use std::io;

use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::{FindCoordinatorRequest, GroupId, OffsetCommitRequest};

use crate::Client;
use crate::client::host_and_port;
use crate::connection::check;

impl Client {
    /// Sets the offsets of `group`, one for each partition in order.
    pub fn commit(&mut self, group: &str, offsets: &[u64]) -> io::Result<()> {
        let find = FindCoordinatorRequest::default().with_key(group.to_owned().into());
        let coordinator = self.ask_any(&find, 3)?;
        check(coordinator.error_code)?;
        let partitions = (0..).zip(offsets).map(|(partition, &offset)| {
            OffsetCommitRequestPartition::default()
                .with_partition_index(partition)
                .with_committed_offset(offset as i64)
        });
        let topic = OffsetCommitRequestTopic::default()
            .with_name(self.name())
            .with_partitions(partitions.collect());
        let commit = OffsetCommitRequest::default()
            .with_group_id(GroupId(group.to_owned().into()))
            .with_topics(vec![topic]);
        let coordinator = host_and_port(&coordinator.host, coordinator.port);
        let reply = self.ask(&coordinator, 8, |_| commit.clone())?;
        let mut partitions = reply.topics.iter().flat_map(|topic| &topic.partitions);
        partitions.try_for_each(|partition| check(partition.error_code))
    }
}
