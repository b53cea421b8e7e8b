//! Which broker to ask about a topic, and what to ask it.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use etg_core::Anchor;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::list_offsets_response::ListOffsetsPartitionResponse;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{FetchRequest, ListOffsetsRequest, MetadataRequest, TopicName};
use kafka_protocol::protocol::Request;

use crate::connection::{Connection, check};
use crate::listing::{Follower, Leader, Listing};
use crate::security::Security;
use crate::{Address, Properties, failure};

/// For this long after a broker has failed, requests for it fail at once.
const REST_MIN: Duration = Duration::from_millis(250);
/// Longer than Kafka takes by default to replace a leader that has died.
const ELECTION_MAX: Duration = Duration::from_secs(30);
/// Far shorter than Kafka takes to depose a leader that has been cut off.
const LISTING_TRUSTED_FOR: Duration = Duration::from_secs(1);
/// So many brokers are asked for new partitions, or fewer if they are most of all brokers.
const WITNESSES_MAX: usize = 3;
const READ_UNCOMMITTED: i8 = 0;
const READ_COMMITTED: i8 = 1;
const LISTING_VERSION: i16 = 12;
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
    listing: Listing,
    /// The broker to ask first, as another's listing was in doubt.
    informant: Option<String>,
    /// For each partition, the epoch whose leader is known to show all that was committed.
    caught_up_epochs: HashMap<u32, i32>,
}

impl Client {
    /// A client that has yet to connect. Fails only if `properties` are wrong.
    pub fn new(address: Address, properties: &Properties) -> io::Result<Self> {
        let security = Security::new(properties)?;
        let (connections, resting, listing, informant, caught_up_epochs) = Default::default();
        Ok(Self { address, security, connections, resting, listing, informant, caught_up_epochs })
    }

    /// Asks afresh how many partitions there are, and who leads them.
    pub fn count_partitions(&mut self) -> io::Result<u32> {
        self.listing.leaders.clear();
        let reply = self.ask_any(&self.listing_request(), LISTING_VERSION)?;
        let partitions;
        (self.listing, partitions) = Listing::of(&self.address.topic, &reply)?;
        Ok(partitions)
    }

    /// The same of several brokers, as one that is cut off does not hear of new partitions.
    pub(crate) fn count_partitions_with_witnesses(&mut self) -> io::Result<u32> {
        let mut partitions = self.count_partitions()?;
        let mut others = self.brokers_to_ask();
        // By listed addresses alone, or one broker could be two witnesses.
        others.retain(|broker| self.listing.brokers.values().any(|listed| listed == broker));
        let needed = WITNESSES_MAX.min(others.len() / 2 + 1);
        if needed == 1 {
            return Ok(partitions);
        }
        let mut witnesses = 0;
        for broker in others {
            let Ok((listing, count)) = self.listing_by(&broker) else { continue };
            if count > partitions {
                (self.listing, self.informant, partitions) = (listing, Some(broker), count);
            }
            witnesses += 1;
            if witnesses == needed {
                return Ok(partitions);
            }
        }
        Err(failure(format!("only {witnesses} of its brokers answer")))
    }

    fn listing_request(&self) -> MetadataRequest {
        MetadataRequest::default()
            .with_topics(Some(vec![MetadataRequestTopic::default().with_name(Some(self.name()))]))
            .with_allow_auto_topic_creation(false)
    }

    /// What tells the topic from an earlier one of its name, as it was last listed.
    pub fn topic_id(&self) -> String {
        self.listing.topic_id.simple().to_string()
    }

    /// The offset at one end of a partition.
    pub fn offset(&mut self, partition: u32, edge: Edge) -> io::Result<u64> {
        let leader = self.leader(partition)?;
        self.list_offset(partition, &leader, edge, READ_COMMITTED)
    }

    /// Where a partition's committed records end, and those of open transactions, for certain.
    pub(crate) fn ends(&mut self, partition: u32) -> io::Result<(u64, u64)> {
        let leader = self.leader(partition)?;
        // In this order, only an open transaction can make the first greater.
        let written = self.list_offset(partition, &leader, Edge::End, READ_UNCOMMITTED)?;
        let stable = self.list_offset(partition, &leader, Edge::End, READ_COMMITTED)?;
        self.confirm_epoch(partition, leader.epoch)?;
        Ok((stable, written))
    }

    /// Fails unless the leader of `epoch` is still the partition's. One that is cut off from the
    /// controller never hears that it was deposed, and goes on naming the end that it had. But its
    /// successor knows, and is one of the replicas that were in sync with it. Where those were few,
    /// Kafka may also elect another (KIP-966), so at least half of all replicas must agree.
    pub(crate) fn confirm_epoch(&mut self, partition: u32, epoch: i32) -> io::Result<()> {
        // Replicas join a partition, and catch up with it, without a new epoch.
        if self.listing.made.is_none_or(|made| made.elapsed() > LISTING_TRUSTED_FOR) {
            self.count_partitions()?;
        }
        let leader = self.leader(partition)?;
        let deposed = || failure(format!("partition {partition} has a new leader"));
        let mut verdict = if leader.epoch == epoch { Ok(()) } else { Err(deposed()) };
        let mut witnesses = 0;
        for Follower { address, is_in_sync } in &leader.followers {
            if !is_in_sync && witnesses >= leader.witnesses_min {
                break;
            }
            match self.has_moved_on(address, partition, leader.epoch) {
                Ok(false) => witnesses += 1,
                Ok(true) => {
                    self.informant = Some(address.clone());
                    self.listing.leaders.clear();
                    return Err(deposed());
                }
                Err(error) if *is_in_sync => verdict = Err(error),
                Err(_) => {}
            }
        }
        if verdict.is_ok() && witnesses < leader.witnesses_min {
            verdict = Err(failure(format!("most replicas of partition {partition} are down")));
        }
        verdict.inspect_err(|_| self.doubt_listing())
    }

    /// Whether `broker` knows of a later epoch, or of no leader at all.
    fn has_moved_on(&mut self, broker: &str, partition: u32, epoch: i32) -> io::Result<bool> {
        // Of `epoch` itself, one that has handed its replica over would speak as a follower does.
        let found = self.ask_offset(broker, partition, epoch + 1, Edge::End, READ_COMMITTED)?;
        if found.error_code == ResponseError::UnknownLeaderEpoch.code() {
            return Ok(false);
        }
        let (listing, _) = self.listing_by(broker)?;
        Ok(listing.leaders.get(&partition).is_none_or(|leader| leader.epoch > epoch))
    }

    fn listing_by(&mut self, broker: &str) -> io::Result<(Listing, u32)> {
        let request = self.listing_request();
        let reply = self.ask(broker, LISTING_VERSION, |_| request.clone())?;
        Listing::of(&self.address.topic, &reply)
    }

    fn list_offset(
        &mut self,
        partition: u32,
        leader: &Leader,
        edge: Edge,
        isolation: i8,
    ) -> io::Result<u64> {
        let found = self.ask_offset(&leader.address, partition, leader.epoch, edge, isolation)?;
        check(found.error_code).inspect_err(|_| self.doubt_listing())?;
        Ok(found.offset as u64)
    }

    fn ask_offset(
        &mut self,
        broker: &str,
        partition: u32,
        epoch: i32,
        edge: Edge,
        isolation: i8,
    ) -> io::Result<ListOffsetsPartitionResponse> {
        let asked = ListOffsetsPartition::default()
            .with_partition_index(partition as i32)
            .with_current_leader_epoch(epoch)
            .with_timestamp(edge as i64);
        let topic = ListOffsetsTopic::default().with_name(self.name()).with_partitions(vec![asked]);
        let request = ListOffsetsRequest::default()
            .with_replica_id((-1).into())
            .with_isolation_level(isolation)
            .with_topics(vec![topic]);
        let reply = self.ask(broker, 5, |_| request.clone())?;
        let found = reply.topics.into_iter().flat_map(|topic| topic.partitions).next();
        found.ok_or_else(|| failure("no offset was listed"))
    }

    /// Leaders will be listed again, by the next broker, in case the last is out of touch.
    fn doubt_listing(&mut self) {
        let now = Instant::now();
        let is_rested = |it: &String| self.resting.get(it).is_none_or(|(until, _)| *until <= now);
        let brokers = self.brokers_to_ask().into_iter().filter(is_rested);
        // Round and round, in the order of their addresses.
        self.informant = brokers.min_by_key(|it| (Some(it) <= self.informant.as_ref(), it.clone()));
        if let Some(informant) = &self.informant {
            // Or one that has failed once would never be asked while a stale one answers.
            self.resting.remove(informant);
        }
        self.listing.leaders.clear();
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

    /// The batch that holds `from`, and more up to `bytes`, with the epoch of the leader that sent
    /// them. It does not wait for any to come.
    /// The only error code that it leaves to the caller is that of an offset out of range.
    pub(crate) fn fetch(
        &mut self,
        partition: u32,
        from: Anchor,
        bytes: usize,
    ) -> io::Result<(PartitionData, i32)> {
        // A leader that has merely moved is found by listing them again.
        self.try_fetch(partition, from, bytes).or_else(|_| self.try_fetch(partition, from, bytes))
    }

    fn try_fetch(
        &mut self,
        index: u32,
        from: Anchor,
        bytes: usize,
    ) -> io::Result<(PartitionData, i32)> {
        let leader = self.leader(index)?;
        let epoch = leader.epoch;
        if self.caught_up_epochs.get(&index) != Some(&epoch) {
            // For a moment, a new leader's fetches name an end before records that were committed.
            // It refuses to list its end for just as long (KIP-207).
            self.offset(index, Edge::End)?;
            self.caught_up_epochs.insert(index, epoch);
        }
        let topic =
            FetchTopic::default().with_topic(self.name()).with_topic_id(self.listing.topic_id);
        let reply = self.ask(&leader.address, FETCH_VERSION, |version| {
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
        Ok((checked.inspect_err(|_| self.doubt_listing())?, epoch))
    }

    pub(crate) fn name(&self) -> TopicName {
        TopicName(self.address.topic.clone().into())
    }

    fn leader(&mut self, partition: u32) -> io::Result<Leader> {
        if !self.listing.leaders.contains_key(&partition) {
            self.count_partitions()?;
        }
        self.listing.leaders.get(&partition).cloned().ok_or_else(|| {
            self.doubt_listing();
            failure(format!("partition {partition} has no leader"))
        })
    }

    /// Last those that have failed. Before them the informant, then those that are connected.
    fn brokers_to_ask(&self) -> Vec<String> {
        let known = self.address.brokers.iter().chain(self.listing.brokers.values());
        let mut brokers = Vec::<String>::new();
        for broker in known {
            if !brokers.contains(broker) {
                brokers.push(broker.clone());
            }
        }
        brokers.sort_by_key(|broker| {
            let is_informant = self.informant.as_ref() == Some(broker);
            (
                self.resting.contains_key(broker),
                !is_informant,
                !self.connections.contains_key(broker),
            )
        });
        brokers
    }

    /// Asks brokers until one answers.
    pub(crate) fn ask_any<R: Request + Clone>(
        &mut self,
        request: &R,
        version_max: i16,
    ) -> io::Result<R::Response> {
        let mut reply = Err(failure("no broker is known"));
        for broker in self.brokers_to_ask() {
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
            self.listing.leaders.clear();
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
