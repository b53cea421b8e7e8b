//! Which broker to ask about a topic, and what to ask it.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::time::{Duration, Instant};

use etg_core::Anchor;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{FetchRequest, ListOffsetsRequest, MetadataRequest, TopicName};
use kafka_protocol::protocol::Request;
use uuid::Uuid;

use crate::connection::{Connection, check};
use crate::security::Security;
use crate::{Address, Properties, failure};

/// For this long after a broker has failed, requests for it fail at once.
const REST_MIN: Duration = Duration::from_millis(250);
/// Longer than Kafka takes by default to replace a leader that has died.
const ELECTION_MAX: Duration = Duration::from_secs(30);
const READ_UNCOMMITTED: i8 = 0;
const READ_COMMITTED: i8 = 1;
/// The first version that names the topic by its ID, which a topic made anew does not share.
const FETCH_VERSION: i16 = 13;
/// The first in which a broker tells that its log has diverged from what was read.
const FETCH_VERSION_WITH_EPOCH: i16 = 12;

/// One end of a partition.
#[derive(Clone, Copy, Debug)]
pub enum Edge {
    /// The oldest record that retention has left.
    Start = -2,
    /// Past the last committed record.
    End = -1,
}

/// Blocking requests about one topic. It has no threads, and does nothing between requests.
pub struct Client {
    address: Address,
    security: Security,
    connections: HashMap<String, Connection>,
    /// Until when each broker that has failed is left alone, and why.
    resting: HashMap<String, (Instant, String)>,
    /// Every broker that was listed last, by its ID.
    brokers: BTreeMap<i32, String>,
    /// Each partition's leader and its epoch. Empty when they are in doubt.
    leaders: BTreeMap<u32, (i32, i32)>,
    /// For each partition, the epoch whose leader is known to show all that was committed.
    caught_up_epochs: HashMap<u32, i32>,
    topic_id: Uuid,
}

impl Client {
    /// A client that has yet to connect. Fails only if `properties` are wrong.
    pub fn new(address: Address, properties: &Properties) -> io::Result<Self> {
        let security = Security::new(properties)?;
        let (connections, resting, brokers, leaders, topic_id) = Default::default();
        let caught_up_epochs = HashMap::new();
        Ok(Self {
            address,
            security,
            connections,
            resting,
            brokers,
            leaders,
            caught_up_epochs,
            topic_id,
        })
    }

    /// Asks afresh how many partitions there are, and who leads them.
    pub fn count_partitions(&mut self) -> io::Result<u32> {
        self.leaders.clear();
        let request = MetadataRequest::default()
            .with_topics(Some(vec![MetadataRequestTopic::default().with_name(Some(self.name()))]))
            .with_allow_auto_topic_creation(false);
        let reply = self.ask_any(&request, 12)?;
        let topic = reply.topics.first().ok_or_else(|| failure("no topic was listed"))?;
        check(topic.error_code)
            .map_err(|error| failure(format!("topic {}: {error}", self.address.topic)))?;
        let brokers = reply.brokers.iter();
        self.brokers = brokers.map(|b| (b.node_id.0, host_and_port(&b.host, b.port))).collect();
        self.topic_id = topic.topic_id;
        let leaders = topic.partitions.iter().map(|partition| {
            (partition.partition_index as u32, (partition.leader_id.0, partition.leader_epoch))
        });
        self.leaders = leaders.collect();
        Ok(self.leaders.len() as u32)
    }

    /// What tells the topic from an earlier one of its name, as it was last listed.
    pub fn topic_id(&self) -> String {
        self.topic_id.simple().to_string()
    }

    /// The offset at one end of a partition.
    pub fn offset(&mut self, partition: u32, edge: Edge) -> io::Result<u64> {
        self.list_offset(partition, edge, READ_COMMITTED)
    }

    /// The end of a partition, with the records of open transactions.
    pub(crate) fn written_end(&mut self, partition: u32) -> io::Result<u64> {
        self.list_offset(partition, Edge::End, READ_UNCOMMITTED)
    }

    fn list_offset(&mut self, partition: u32, edge: Edge, isolation: i8) -> io::Result<u64> {
        let (leader, epoch) = self.leader(partition)?;
        let asked = ListOffsetsPartition::default()
            .with_partition_index(partition as i32)
            .with_current_leader_epoch(epoch)
            .with_timestamp(edge as i64);
        let topic = ListOffsetsTopic::default().with_name(self.name()).with_partitions(vec![asked]);
        let request = ListOffsetsRequest::default()
            .with_replica_id((-1).into())
            .with_isolation_level(isolation)
            .with_topics(vec![topic]);
        let reply = self.ask(&leader, 5, |_| request.clone())?;
        let found = reply.topics.first().and_then(|topic| topic.partitions.first());
        let found = found.ok_or_else(|| failure("no offset was listed"))?;
        check(found.error_code).inspect_err(|_| self.leaders.clear())?;
        Ok(found.offset as u64)
    }

    /// The same, but it waits while the partition gets a leader: that of a new topic, or one for a
    /// broker that has died. For commands, which unlike nodes have nobody to ask them again.
    pub fn offset_once_led(&mut self, partition: u32, edge: Edge) -> io::Result<u64> {
        let started = Instant::now();
        loop {
            match self.offset(partition, edge) {
                Err(_) if started.elapsed() < ELECTION_MAX => std::thread::sleep(REST_MIN),
                answer => return answer,
            }
        }
    }

    /// The batch that holds `from`, and more up to `bytes`. It does not wait for any to come.
    /// The only error code that it leaves to the caller is that of an offset out of range.
    pub(crate) fn fetch(
        &mut self,
        partition: u32,
        from: Anchor,
        bytes: usize,
    ) -> io::Result<PartitionData> {
        // A leader that has merely moved is found by listing them again.
        self.try_fetch(partition, from, bytes).or_else(|_| self.try_fetch(partition, from, bytes))
    }

    fn try_fetch(&mut self, index: u32, from: Anchor, bytes: usize) -> io::Result<PartitionData> {
        let (leader, epoch) = self.leader(index)?;
        if self.caught_up_epochs.get(&index) != Some(&epoch) {
            // For a moment, a new leader's fetches name an end before records that were committed.
            // It refuses to list its end for just as long (KIP-207).
            self.offset(index, Edge::End)?;
            self.caught_up_epochs.insert(index, epoch);
        }
        let topic = FetchTopic::default().with_topic(self.name()).with_topic_id(self.topic_id);
        let reply = self.ask(&leader, FETCH_VERSION, |version| {
            let read_epoch = if version >= FETCH_VERSION_WITH_EPOCH { from.epochs } else { 0 };
            let partition = FetchPartition::default()
                .with_partition(index as i32)
                .with_current_leader_epoch(epoch)
                .with_fetch_offset(from.record as i64)
                .with_last_fetched_epoch(read_epoch.wrapping_sub(1) as i32)
                .with_partition_max_bytes(bytes as i32);
            FetchRequest::default()
                .with_isolation_level(READ_COMMITTED)
                .with_topics(vec![topic.clone().with_partitions(vec![partition])])
        })?;
        let data = reply.responses.into_iter().flat_map(|topic| topic.partitions).next();
        let data = check(reply.error_code).and(data.ok_or_else(|| failure("it is over its quota")));
        let checked = data.and_then(|data| match data.error_code {
            code if code == ResponseError::OffsetOutOfRange.code() => Ok(data),
            code => check(code).map(|()| data),
        });
        checked.inspect_err(|_| self.leaders.clear())
    }

    pub(crate) fn name(&self) -> TopicName {
        TopicName(self.address.topic.clone().into())
    }

    fn leader(&mut self, partition: u32) -> io::Result<(String, i32)> {
        if !self.leaders.contains_key(&partition) {
            self.count_partitions()?;
        }
        let leader = self.leaders.get(&partition);
        let leader = leader.and_then(|(id, epoch)| Some((self.brokers.get(id)?.clone(), *epoch)));
        leader.ok_or_else(|| {
            self.leaders.clear();
            failure(format!("partition {partition} has no leader"))
        })
    }

    /// Asks brokers until one answers: first those that are connected, last those that have failed.
    pub(crate) fn ask_any<R: Request + Clone>(
        &mut self,
        request: &R,
        version_max: i16,
    ) -> io::Result<R::Response> {
        let mut brokers: Vec<_> =
            self.address.brokers.iter().chain(self.brokers.values()).cloned().collect();
        brokers.sort_by_key(|b| (!self.connections.contains_key(b), self.resting.contains_key(b)));
        let mut reply = Err(failure("no broker is known"));
        for broker in brokers {
            reply = reply.or_else(|_| self.ask(&broker, version_max, |_| request.clone()));
        }
        reply
    }

    /// Sends what `request` makes for the version that is agreed on.
    pub(crate) fn ask<R: Request>(
        &mut self,
        broker: &str,
        version_max: i16,
        request: impl Fn(i16) -> R,
    ) -> io::Result<R::Response> {
        let started = Instant::now();
        let call = |mut connection: Connection| -> io::Result<_> {
            let version = connection.version::<R>(version_max);
            Ok((connection.call(&request(version), version)?, connection))
        };
        let result: io::Result<_> = match self.resting.get(broker) {
            Some((until, reason)) if started < *until => Err(failure(reason)),
            _ => match self.connections.remove(broker).map(call) {
                Some(Ok(answered)) => Ok(answered),
                Some(Err(error)) if error.kind() == io::ErrorKind::TimedOut => Err(error),
                // Brokers close connections that are idle, or whose login has expired.
                _ => Connection::open(broker, &self.security).and_then(call),
            }
            .inspect_err(|error| {
                let until = Instant::now() + started.elapsed().max(REST_MIN);
                self.resting.insert(broker.into(), (until, error.to_string()));
            }),
        };
        let (reply, connection) = result.map_err(|error| {
            self.leaders.clear();
            failure(format!("broker {broker}: {error}"))
        })?;
        self.resting.remove(broker);
        self.connections.insert(broker.into(), connection);
        Ok(reply)
    }
}

pub(crate) fn host_and_port(host: &str, port: i32) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}
