//! Checks the two topics before a session, and creates that of the checkpoints.

use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::client::DefaultClientContext;
use rdkafka::error::{KafkaResult, RDKafkaErrorCode};
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

use super::failure::Failure;
use super::login;
use super::settings::Settings;
use super::topic_id::topic_id;
use crate::ExportError;
use crate::claim::Identity;

const BROKERS_DEFAULT_REPLICAS: i32 = -1;
const MIN_IN_SYNC: &str = "min.insync.replicas";

#[derive(Clone, Copy)]
pub struct Shape {
    pub partitions: u32,
    /// Those of the partition that has most.
    replicas: usize,
}

/// What the brokers say of the topics.
pub struct Topics<'a> {
    admin: AdminClient<DefaultClientContext>,
    settings: &'a Settings,
    pub traces: Shape,
    /// `None` if that topic does not exist.
    pub checkpoints: Option<Shape>,
}

impl<'a> Topics<'a> {
    /// Fails unless the topic of the traces exists.
    pub fn look(settings: &'a Settings) -> Result<Self, Failure> {
        let admin: AdminClient<DefaultClientContext> =
            settings.client.clone().set("allow.auto.create.topics", "false").create()?;
        let shape = |topic: &str| {
            let metadata = admin.inner().fetch_metadata(Some(topic), settings.timeout);
            let metadata =
                metadata.or_else(|error| login::check(settings).and(Err(error.into())))?;
            let partitions = || metadata.topics().iter().flat_map(|it| it.partitions());
            let error = metadata.topics().iter().find_map(|it| it.error());
            match (error.map(Into::into), partitions().map(|it| it.replicas().len()).max()) {
                (None, Some(replicas)) => {
                    Ok(Some(Shape { partitions: partitions().count() as u32, replicas }))
                }
                (None, None) => Err(Failure::NotReady(format!("{topic} has no partitions yet"))),
                (Some(RDKafkaErrorCode::UnknownTopicOrPartition), _) => Ok(None),
                (Some(code), _) => {
                    Err(Failure::NotReady(format!("cannot write to {topic}: {code}")))
                }
            }
        };
        let absent =
            || Failure::NotReady(format!("the topic {} does not exist; create it", settings.topic));
        let traces = shape(&settings.topic)?.ok_or_else(absent)?;
        let checkpoints = shape(&settings.checkpoints_topic)?;
        Ok(Self { admin, settings, traces, checkpoints })
    }

    /// Hashes of the cluster's ID with the names of both topics, and of that ID alone.
    pub fn identity(&self) -> Identity {
        let Settings { topic, checkpoints_topic, timeout, .. } = self.settings;
        let cluster = self.admin.inner().fetch_cluster_id(*timeout).unwrap_or_default();
        let target = xxh3_64(format!("{cluster}/{topic}/{checkpoints_topic}").as_bytes()) as u32;
        Identity { target, peer: xxh3_64(cluster.as_bytes()) as u32, port: None, selection: 0 }
    }

    /// Creates the checkpoint topic if necessary, and checks that it is compacted. With time-based retention, Kafka would
    /// eventually delete the checkpoint.
    pub async fn prepare(&self) -> Result<(), Failure> {
        let Settings { topic: traces, checkpoints_topic: topic, .. } = self.settings;
        match self.checkpoints {
            None => self.create().await?,
            Some(Shape { replicas: 1, .. }) if self.traces.replicas > 1 => {
                return Err(Failure::NotReady(format!(
                    "{topic} has one replica and {traces} has {}, so the loss of one disk could repeat \
                     traces; add replicas to {topic} with kafka-reassign-partitions",
                    self.traces.replicas
                )));
            }
            Some(Shape { replicas, .. }) if replicas < self.traces.replicas => warn!(
                "{topic} has {replicas} replicas and {traces} has {}, so the export stands still when \
                 fewer brokers fail; add replicas with kafka-reassign-partitions",
                self.traces.replicas
            ),
            Some(_) => {}
        }
        match self.setting(topic, "cleanup.policy").await?.as_deref() {
            Some("compact") => Ok(()),
            Some(policy) => Err(Failure::Fatal(ExportError::Refused(format!(
                "{topic} has cleanup.policy={policy} and would lose the checkpoint; set it to compact"
            )))),
            None => Err(Failure::NotReady(format!("cannot read the configuration of {topic}"))),
        }
    }

    /// The ID of the checkpoint topic, which must have been [prepared](Self::prepare).
    pub fn checkpoints_id(&self) -> Result<Option<u64>, Failure> {
        topic_id(self.admin.inner(), &self.settings.checkpoints_topic, self.settings.timeout)
    }

    /// Makes the checkpoints as durable as the traces.
    async fn create(&self) -> Result<(), Failure> {
        let Settings { topic: traces, checkpoints_topic: topic, .. } = self.settings;
        let replicas = match self.traces.replicas {
            ..=1 => BROKERS_DEFAULT_REPLICAS,
            replicas => replicas as i32,
        };
        let min_in_sync = self.setting(traces, MIN_IN_SYNC).await?;
        let mut new = NewTopic::new(topic, 1, TopicReplication::Fixed(replicas))
            .set("cleanup.policy", "compact")
            .set("segment.bytes", "16777216");
        new.config.extend(min_in_sync.as_deref().map(|it| (MIN_IN_SYNC, it)));
        match self.admin.create_topics([&new], &self.options()).await?.pop() {
            Some(Err((_, code))) if code != RDKafkaErrorCode::TopicAlreadyExists => {
                Err(Failure::NotReady(format!("cannot create the compacted topic {topic}: {code}")))
            }
            _ => Ok(()),
        }
    }

    /// A setting of `topic`, if this client may read it.
    async fn setting(&self, topic: &str, name: &str) -> KafkaResult<Option<String>> {
        let resource = ResourceSpecifier::Topic(topic);
        let described = self.admin.describe_configs([&resource], &self.options()).await?;
        Ok(described.iter().flatten().find_map(|topic| topic.get(name)?.value.clone()))
    }

    fn options(&self) -> AdminOptions {
        AdminOptions::new().request_timeout(Some(self.settings.timeout))
    }
}
