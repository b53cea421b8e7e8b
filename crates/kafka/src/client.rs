//! The requests about a topic that take more than one broker.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::future::{join, select_ok};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::{
    ApiVersionsRequest, DescribeClusterRequest, DescribeConfigsRequest, FindCoordinatorRequest,
    GroupId, ListOffsetsRequest, MetadataRequest, OffsetCommitRequest, TopicName,
};
use kafka_protocol::protocol::Request;

use crate::broker::{BACKOFF_MIN, Broker, Wait};
use crate::connection::check;
use crate::hung_writes::HungWrites;
use crate::metadata::{BrokerAddress, Metadata, host_and_port};
use crate::nearest::Nearest;
use crate::offsets::{Answer, Answers};
use crate::other_topics::OtherTopics;
use crate::security::Security;
use crate::{Address, ELECTION, Properties, failure, in_touch};

/// Longer than Kafka takes by default to replace a leader that has died.
pub const ELECTION_MAX: Duration = Duration::from_secs(30);
/// A question that any broker can answer goes to so many at once: a quorum, and two that may hang.
const BROKERS_AT_ONCE: usize = 5;
pub(crate) const READ_COMMITTED: i8 = 1;
const READ_UNCOMMITTED: i8 = 0;
const RESOURCE_TYPE_TOPIC: i8 = 2;
/// The timestamps with which ListOffsets is asked for the two ends of a partition.
const EARLIEST: i64 = -2;
const LATEST: i64 = -1;

/// An offset of a partition that its leader can list.
#[derive(Clone, Copy, Debug)]
pub enum Edge {
    /// The log start offset: the oldest record that retention has left.
    Start,
    /// The last stable offset: past the last record that no open transaction hides.
    End,
    /// The high watermark: past the last replicated record, even if a transaction hides it.
    HighWatermark,
}

/// What [`Client::describe`] returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicInfo {
    /// What tells the topic from an earlier one of its name.
    pub id: String,
    /// How many partitions it has.
    pub partitions: u32,
}

/// Requests about one topic. It does nothing between them, and any of its futures may be dropped.
pub struct Client {
    address: Address,
    security: Arc<Security>,
    brokers: Mutex<HashMap<BrokerAddress, Arc<Broker>>>,
    metadata: Mutex<Option<Arc<Metadata>>>,
    rotation: AtomicUsize,
    /// Where each node ID was listed last. A broker that is taken for dead is listed no more.
    addresses: Mutex<HashMap<i32, BrokerAddress>>,
    pub(crate) nearest: Nearest,
    pub(crate) hung_writes: Mutex<HungWrites>,
    /// The brokers that were last found to claim a partition of which they were deposed, by their node IDs.
    pub(crate) claimants: Mutex<HashMap<i32, Arc<OtherTopics>>>,
}

impl Client {
    /// A client that has yet to connect. Fails only if `properties` are wrong.
    pub fn new(address: Address, properties: &Properties) -> io::Result<Self> {
        let security = Arc::new(Security::new(properties)?);
        let (brokers, metadata, rotation, addresses, hung_writes, claimants) = Default::default();
        Ok(Self {
            address,
            security,
            brokers,
            metadata,
            rotation,
            addresses,
            nearest: Nearest::new(properties.get("client.rack")),
            hung_writes,
            claimants,
        })
    }

    /// The topic as it is now.
    pub async fn describe(&self) -> io::Result<TopicInfo> {
        let metadata = self.metadata(Duration::ZERO).await?;
        let id = metadata.topic_id.simple().to_string();
        Ok(TopicInfo { id, partitions: metadata.partitions.len() as u32 })
    }

    /// Whether the topic's `cleanup.policy` includes `compact`. Where there are ACLs, asking takes
    /// the permission `DescribeConfigs` on the topic.
    pub async fn is_compacted(&self) -> io::Result<bool> {
        let ask = |broker| {
            Box::pin(async move { self.setting(&broker, "cleanup.policy", Wait::Fully).await? })
        };
        let asked = Vec::from_iter(self.known_brokers().into_iter().take(BROKERS_AT_ONCE).map(ask));
        let (policy, _) = select_ok(asked).await?;
        Ok(policy.is_some_and(|it| it.contains("compact")))
    }

    /// One of the topic's settings, as `broker` has it. The inner error is that broker's refusal.
    pub(crate) async fn setting(
        &self,
        broker: &BrokerAddress,
        name: &'static str,
        wait: Wait,
    ) -> io::Result<io::Result<Option<String>>> {
        let resource = DescribeConfigsResource::default()
            .with_resource_type(RESOURCE_TYPE_TOPIC)
            .with_resource_name(self.topic_name().0)
            .with_configuration_keys(Some(vec![name.into()]));
        let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
        let mut reply = match self.broker(broker).ask(request, 4, wait).await {
            Err(refusal) if refusal.kind() == io::ErrorKind::Unsupported => {
                return Ok(Err(refusal));
            }
            reply => reply?,
        };
        let result = reply.results.pop().ok_or_else(|| failure("no topic was listed"))?;
        let config = result.configs.iter().find(|config| &*config.name == name);
        Ok(check(result.error_code).map(|()| Some(config?.value.as_ref()?.to_string())))
    }

    /// The offset at one end of every partition. It waits up to 30 s while partitions get their
    /// leaders, as they do in a new topic or after a broker has died.
    pub async fn offsets(&self, edge: Edge) -> io::Result<Vec<u64>> {
        let started = Instant::now();
        loop {
            let attempt = async {
                let metadata = self.metadata(Duration::ZERO).await?;
                let all = Vec::from_iter(0..metadata.partitions.len() as u32);
                self.list_offsets(&metadata, &all, edge, Wait::Fully).await.into_iter().collect()
            };
            match attempt.await {
                Err(_) if started.elapsed() < ELECTION_MAX => tokio::time::sleep(BACKOFF_MIN).await,
                offsets => return offsets,
            }
        }
    }

    /// Sets the offsets of a consumer group, one for each partition in order, for lag tools to read.
    /// No one joins the group.
    pub async fn commit(&self, group: &str, offsets: &[u64]) -> io::Result<()> {
        let find = FindCoordinatorRequest::default().with_key(group.to_owned().into());
        let ask = |broker| {
            let reply = self.broker(&broker).ask(find.clone(), 3, Wait::Fully);
            reply.map(|reply| reply.and_then(|it| check(it.error_code).map(|()| it))).boxed()
        };
        let asked = Vec::from_iter(self.known_brokers().into_iter().take(BROKERS_AT_ONCE).map(ask));
        let (coordinator, _) = select_ok(asked).await?;
        let partitions = (0..).zip(offsets).map(|(partition, &offset)| {
            OffsetCommitRequestPartition::default()
                .with_partition_index(partition)
                .with_committed_offset(offset as i64)
        });
        let topic = OffsetCommitRequestTopic::default()
            .with_name(self.topic_name())
            .with_partitions(partitions.collect());
        let commit = OffsetCommitRequest::default()
            .with_group_id(GroupId(group.to_owned().into()))
            .with_topics(vec![topic]);
        let coordinator = self.broker(&host_and_port(&coordinator.host, coordinator.port));
        let reply = coordinator.ask(commit, 8, Wait::Fully).await?;
        let mut partitions = reply.topics.iter().flat_map(|topic| &topic.partitions);
        partitions.try_for_each(|partition| check(partition.error_code))
    }

    /// Succeeds as soon as any broker has answered.
    pub(crate) async fn ping(&self) -> io::Result<()> {
        let ask = |broker| Box::pin(async move { self.metadata_by(&broker, Wait::Fully).await });
        let asked = Vec::from_iter(self.known_brokers().into_iter().take(BROKERS_AT_ONCE).map(ask));
        select_ok(asked).await.map(drop)
    }

    pub(crate) fn topic_name(&self) -> TopicName {
        TopicName(self.address.topic.clone().into())
    }

    pub(crate) fn broker(&self, address: &BrokerAddress) -> Arc<Broker> {
        let new = || Arc::new(Broker::new(address.clone(), self.security.clone()));
        self.brokers.lock().unwrap().entry(address.clone()).or_insert_with(new).clone()
    }

    /// Where a broker is, even one that is taken for dead. If that is not known, `informant` is asked.
    pub(crate) async fn address_of(
        &self,
        node_id: i32,
        informant: Option<&BrokerAddress>,
    ) -> Option<BrokerAddress> {
        let known = || self.addresses.lock().unwrap().get(&node_id).cloned();
        if let Some(address) = known() {
            return Some(address);
        }
        self.registered_brokers(informant?).await.ok()?;
        known()
    }

    /// All brokers, with those that Kafka takes for dead. `informant` can tell only from Kafka 4.0 on (KIP-1073).
    async fn registered_brokers(
        &self,
        informant: &BrokerAddress,
    ) -> io::Result<Option<Vec<BrokerAddress>>> {
        let informant = self.broker(informant);
        let versions = informant.clone().ask(ApiVersionsRequest::default(), 0, Wait::Briefly);
        let mut versions = versions.await?.api_keys.into_iter();
        if !versions.any(|it| it.api_key == DescribeClusterRequest::KEY && it.max_version >= 2) {
            return Ok(None);
        }
        let request = DescribeClusterRequest::default().with_include_fenced_brokers(true);
        let listed = informant.ask(request, 2, Wait::Briefly).await?.brokers;
        let listed = listed.iter().map(|it| (it.broker_id.0, host_and_port(&it.host, it.port)));
        self.addresses.lock().unwrap().extend(listed.clone());
        Ok(Some(listed.map(|(_, address)| address).collect()))
    }

    /// The brokers that Kafka has dropped from `metadata`. If it is too old to tell, these are the bootstrap brokers that it does not list.
    pub(crate) async fn dropped_brokers(
        &self,
        metadata: &Metadata,
    ) -> io::Result<Vec<BrokerAddress>> {
        let informants = self.known_brokers();
        let asked = informants.iter().take(BROKERS_AT_ONCE);
        let asked = Vec::from_iter(asked.map(|it| Box::pin(self.registered_brokers(it))));
        let bootstrap = || self.address.brokers.iter().map(|it| it[..].into()).collect();
        let mut brokers = select_ok(asked).await?.0.unwrap_or_else(bootstrap);
        brokers.retain(|it| !metadata.brokers.contains(it));
        Ok(brokers)
    }

    /// The bootstrap brokers and the live ones. Each call starts with another, so that no stale or
    /// hanging broker is always asked.
    fn known_brokers(&self) -> Vec<BrokerAddress> {
        let mut known = BTreeSet::from_iter(self.address.brokers.iter().map(|it| it[..].into()));
        known.extend(self.metadata.lock().unwrap().iter().flat_map(|it| it.brokers.clone()));
        let mut known = Vec::from_iter(known);
        let first = self.rotation.fetch_add(1, Relaxed) % known.len().max(1);
        known.rotate_left(first);
        known
    }

    /// Metadata that is younger than `age_max`. To renew it, brokers are asked concurrently until a
    /// quorum has answered. If none does, the answers that there are make do, and are marked so.
    pub(crate) async fn metadata(&self, age_max: Duration) -> io::Result<Arc<Metadata>> {
        let cached = self.metadata.lock().unwrap().clone();
        if let Some(cached) = cached.filter(|it| it.received_at.elapsed() < age_max) {
            return Ok(cached);
        }
        let (answers, _) = self.survey(Wait::Fully, false).await?;
        Ok(self.adopt(&answers))
    }

    /// New metadata. Unless it is [current](crate::in_touch), also why not, for an operator.
    pub(crate) async fn current_metadata(&self) -> io::Result<(Arc<Metadata>, Option<String>)> {
        let (mut answers, mut is_current) = self.survey(Wait::Briefly, true).await?;
        // An advance takes two recent answers, and the last call may have been long ago.
        if !is_current && Metadata::agreed_in(&answers).is_some() {
            tokio::time::sleep(in_touch::INTERVAL).await;
            (answers, is_current) = self.survey(Wait::Briefly, true).await?;
        }
        let listed = BTreeSet::from_iter(answers.iter().flat_map(|(_, it)| &it.brokers));
        let mut silent = listed.into_iter().filter(|&it| answers.iter().all(|(by, _)| by != it));
        let doubt = (!is_current).then(|| {
            let silent = silent.next().map_or("a broker".into(), |it| format!("broker {it}"));
            format!(
                "{silent} does not answer, and the others may be cut off from the controller; start or resume that \
                 broker or the controller, which `kafka-metadata-quorum.sh describe --status` checks"
            )
        });
        Ok((self.adopt(&answers), doubt))
    }

    /// Asks brokers until a quorum has answered, and one that is in touch too if it `needs_current`. Returns at least
    /// one answer, and whether they are current.
    async fn survey(
        &self,
        wait: Wait,
        needs_current: bool,
    ) -> io::Result<(Vec<(BrokerAddress, Metadata)>, bool)> {
        let ask = |broker: BrokerAddress| async move {
            let is_in_touch =
                async { needs_current && self.broker(&broker).is_in_touch(wait).await };
            (join(self.metadata_by(&broker, wait), is_in_touch).await, broker)
        };
        let (mut brokers, mut asked_count) = (self.known_brokers(), 0);
        let (mut pending, mut answers) = (FuturesUnordered::new(), Vec::new());
        let (mut error, mut ids_in_touch) = (failure("no broker is known"), Vec::new());
        loop {
            while pending.len() < BROKERS_AT_ONCE && asked_count < brokers.len() {
                pending.push(ask(brokers[asked_count].clone()));
                asked_count += 1;
            }
            match pending.next().await {
                Some(((Ok(answer), is_in_touch), broker)) => {
                    let new = answer.brokers.iter().filter(|it| !brokers.contains(it));
                    brokers.extend(Vec::from_iter(new.cloned()));
                    ids_in_touch.extend(is_in_touch.then_some(answer.topic_id));
                    answers.push((broker, answer));
                }
                Some(((Err(reason), _), _)) => error = reason,
                None => {
                    let is_unanimous = answers.first().ok_or(error)?.1.is_unanimous_in(&answers);
                    return Ok((answers, is_unanimous));
                }
            }
            if let Some(agreed) = Metadata::agreed_in(&answers) {
                let is_current = ids_in_touch.contains(&agreed.topic_id);
                if is_current || !needs_current {
                    return Ok((answers, is_current));
                }
            }
        }
    }

    /// Merges `answers` with what was known, and keeps the result.
    fn adopt(&self, answers: &[(BrokerAddress, Metadata)]) -> Arc<Metadata> {
        let agreed = Metadata::agreed_in(answers);
        let base = agreed.unwrap_or(&answers[0].1).clone();
        let mut merged =
            Metadata { has_quorum: agreed.is_some(), received_at: Instant::now(), ..base };
        answers.iter().for_each(|(broker, answer)| merged.merge(answer, Some(broker)));
        let mut cached = self.metadata.lock().unwrap();
        cached.iter().for_each(|cached| merged.merge(cached, None));
        cached.insert(Arc::new(merged)).clone()
    }

    pub(crate) async fn metadata_by(
        &self,
        broker: &BrokerAddress,
        wait: Wait,
    ) -> io::Result<Metadata> {
        let topic = MetadataRequestTopic::default().with_name(Some(self.topic_name()));
        let request = MetadataRequest::default()
            .with_topics(Some(vec![topic]))
            .with_allow_auto_topic_creation(false);
        let reply = self.broker(broker).ask(request, 12, wait).await?;
        let listed =
            reply.brokers.iter().map(|it| (it.node_id.0, host_and_port(&it.host, it.port)));
        self.addresses.lock().unwrap().extend(listed);
        Metadata::new(&self.address.topic, reply)
    }

    /// An offset of each of `partitions`, confirmed as [`crate::offsets`] explains. Each broker gets
    /// one request, for the partitions that it leads and those that it follows.
    pub(crate) async fn list_offsets(
        &self,
        metadata: &Metadata,
        partitions: &[u32],
        edge: Edge,
        wait: Wait,
    ) -> Vec<io::Result<u64>> {
        let mut by_broker = HashMap::<_, BTreeSet<u32>>::new();
        for &partition in partitions {
            let Ok((leader, _)) = metadata.leader(partition) else { continue };
            let followers = metadata.partitions[partition as usize].confirming_followers();
            for broker in followers.chain([leader]) {
                by_broker.entry(broker.clone()).or_default().insert(partition);
            }
        }
        let (mut pending, mut answers) = (FuturesUnordered::new(), Answers::default());
        for (broker, asked) in by_broker {
            pending.push(async move {
                (self.ask_replica(&broker, metadata, asked, edge, wait).await, broker)
            });
        }
        loop {
            let verdicts = partitions.iter().map(|&it| answers.verdict(metadata, it).transpose());
            if let Some(verdicts) = verdicts.collect() {
                return verdicts;
            }
            let (answer, broker) = pending.next().await.expect("all answers decide everything");
            answers.0.insert(broker, answer);
        }
    }

    pub(crate) async fn ask_replica(
        &self,
        broker: &BrokerAddress,
        metadata: &Metadata,
        partitions: BTreeSet<u32>,
        edge: Edge,
        wait: Wait,
    ) -> io::Result<HashMap<u32, Answer>> {
        let (timestamp, isolation_level) = match edge {
            Edge::Start => (EARLIEST, READ_COMMITTED),
            Edge::End => (LATEST, READ_COMMITTED),
            Edge::HighWatermark => (LATEST, READ_UNCOMMITTED),
        };
        let epoch = |partition: u32| metadata.partitions[partition as usize].leader_epoch;
        let leads = |partition| metadata.leader(partition).is_ok_and(|(it, _)| it == broker);
        // A follower is asked about the next epoch, and UNKNOWN_LEADER_EPOCH proves that it knows of
        // none. About the current one, a former replica would answer just as a follower does.
        let asked = partitions.iter().map(|&partition| {
            ListOffsetsPartition::default()
                .with_partition_index(partition as i32)
                .with_current_leader_epoch(
                    epoch(partition).saturating_add((!leads(partition)).into()),
                )
                .with_timestamp(timestamp)
        });
        let topic = ListOffsetsTopic::default()
            .with_name(self.topic_name())
            .with_partitions(asked.collect());
        let request = ListOffsetsRequest::default()
            .with_replica_id((-1).into())
            .with_isolation_level(isolation_level)
            .with_topics(vec![topic]);
        let reply = self.broker(broker).ask(request, 5, wait).await?;

        let (mut answers, mut doubtful) = (HashMap::new(), Vec::new());
        for listed in reply.topics.into_iter().flat_map(|topic| topic.partitions) {
            let partition = listed.partition_index as u32;
            if leads(partition) {
                let offset = check(listed.error_code)
                    .and_then(|()| listed.offset.try_into().map_err(|_| failure("no offset")));
                let failed = |error: io::Error| match error.kind() {
                    ELECTION => Answer::NotLeading(format!("broker {broker}: {error}")),
                    _ => Answer::Failed(format!("broker {broker}: {error}")),
                };
                answers.insert(partition, offset.map_or_else(failed, Answer::Offset));
            } else if listed.error_code == ResponseError::UnknownLeaderEpoch.code() {
                answers.insert(partition, Answer::Confirmed);
            } else if partitions.contains(&partition) {
                doubtful.push(partition);
            }
        }
        // Any other error may mean a new leader. The follower's own metadata tells, and names it.
        if !doubtful.is_empty() {
            let theirs = self.metadata_by(broker, wait).await?;
            for partition in doubtful {
                let stays = theirs.leader(partition).is_ok_and(|(_, it)| it <= epoch(partition));
                answers.insert(partition, if stays { Answer::Confirmed } else { Answer::Deposed });
            }
            if let Some(cached) = &mut *self.metadata.lock().unwrap() {
                Arc::make_mut(cached).merge(&theirs, None);
            }
        }
        Ok(answers)
    }
}
