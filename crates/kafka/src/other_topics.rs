//! The writes that hang in the other topics of a [deposed leader](crate::deposed).
//!
//! A broker answers the requests of a connection in order. So a producer's spans can be stuck behind its write to any
//! other partition, and then never reach the log of their own. If some topics are hidden from the collector,
//! or there are too many to list, writes are taken to hang in those.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use kafka_protocol::messages::{
    ListOffsetsRequest, MetadataRequest, OffsetForLeaderEpochRequest, TopicName,
};

use crate::broker::{Broker, Wait};

const LATEST: i64 = -1;
/// That is about 25,000 partitions, which take several times as much once they are decoded.
const METADATA_BYTES_MAX: usize = 1 << 20;
/// No such topic need exist. A client that may not describe it may not describe all.
const PROBED_TOPIC: &str = "__etg_any_topic";
/// Only consumers write there.
const CONSUMER_OFFSETS: &str = "__consumer_offsets";

/// What one broker claims to lead.
pub struct OtherTopics {
    /// The sum of the leader epochs that it had for our topic. A broker that is deposed anew has a greater one.
    pub epochs: i64,
    /// The partitions of each other topic, with their leader epochs.
    led: Vec<(TopicName, Vec<(i32, i32)>)>,
    are_some_hidden: bool,
}

impl OtherTopics {
    /// Those of `broker`, which has this `node_id`, in all topics but `ours`. It hears of no changes, so they stay the same.
    pub async fn list(
        broker: Arc<Broker>,
        node_id: i32,
        ours: &TopicName,
        epochs: i64,
    ) -> io::Result<Self> {
        let probed =
            MetadataRequestTopic::default().with_name(Some(TopicName(PROBED_TOPIC.into())));
        let request = MetadataRequest::default()
            .with_topics(Some(vec![probed]))
            .with_allow_auto_topic_creation(false);
        let probed = broker.clone().ask(request, 12, Wait::Briefly).await?.topics;
        let are_some_hidden =
            probed.iter().any(|it| it.error_code == ResponseError::TopicAuthorizationFailed.code());
        let request = MetadataRequest::default().with_topics(None);
        let Some(reply) = broker.ask_within(METADATA_BYTES_MAX, request, 12).await? else {
            return Ok(Self { epochs, led: Vec::new(), are_some_hidden: true });
        };
        let topics = reply.topics.into_iter().filter_map(|topic| {
            let led = topic.partitions.iter().filter(|it| it.leader_id.0 == node_id);
            let led = Vec::from_iter(led.map(|it| (it.partition_index, it.leader_epoch)));
            let is_other = |name: &TopicName| name != ours && name.as_str() != CONSUMER_OFFSETS;
            topic.name.filter(|name| is_other(name) && !led.is_empty()).map(|name| (name, led))
        });
        Ok(Self { epochs, led: topics.collect(), are_some_hidden })
    }

    /// The sum of the ends of their logs that go on beyond the high watermark. It is 0 only if none does, and none is hidden.
    pub async fn unacknowledged_ends(&self, broker: Arc<Broker>) -> io::Result<u64> {
        if self.led.is_empty() {
            return Ok(self.are_some_hidden.into());
        }
        // These come first, so that a record which is acknowledged in between does not seem to hang.
        let reply = broker.clone().ask(self.log_ends_request(), 4, Wait::Briefly).await?;
        let log_ends = reply.topics.iter().flat_map(|topic| {
            topic.partitions.iter().map(|it| ((&topic.topic, it.partition), it.end_offset))
        });
        let log_ends = HashMap::<_, _>::from_iter(log_ends);
        let reply = broker.ask(self.high_watermarks_request(), 5, Wait::Briefly).await?;
        let ends = reply.topics.iter().flat_map(|topic| {
            topic.partitions.iter().filter(|it| it.error_code == 0).filter_map(|it| {
                log_ends.get(&(&topic.name, it.partition_index)).filter(|&&end| it.offset < end)
            })
        });
        Ok(ends.fold(u64::from(self.are_some_hidden), |sum, &end| sum.wrapping_add(end as u64)))
    }

    fn log_ends_request(&self) -> OffsetForLeaderEpochRequest {
        let partition = |&(number, epoch): &(i32, i32)| {
            OffsetForLeaderPartition::default()
                .with_partition(number)
                .with_current_leader_epoch(epoch)
                .with_leader_epoch(epoch)
        };
        let topics = self.led.iter().map(|(name, led)| {
            OffsetForLeaderTopic::default()
                .with_topic(name.clone())
                .with_partitions(led.iter().map(partition).collect())
        });
        OffsetForLeaderEpochRequest::default()
            .with_replica_id((-1).into())
            .with_topics(topics.collect())
    }

    fn high_watermarks_request(&self) -> ListOffsetsRequest {
        let partition = |&(number, epoch): &(i32, i32)| {
            ListOffsetsPartition::default()
                .with_partition_index(number)
                .with_current_leader_epoch(epoch)
                .with_timestamp(LATEST)
        };
        let topics = self.led.iter().map(|(name, led)| {
            ListOffsetsTopic::default()
                .with_name(name.clone())
                .with_partitions(led.iter().map(partition).collect())
        });
        ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(topics.collect())
    }
}
