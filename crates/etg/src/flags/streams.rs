//! `--streams`: a folder of files or a Kafka topic, and the flags that go with it.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use etg_cluster::CollectorLimits;
use etg_core::{Format, TopicOutset};
use etg_kafka::{Address, Client, Delimiter, Edge, Ending, Properties, Topic};
use etg_store::{Manifest, Store};
use etg_source::{Folder, Streams};

/// Where the streams are.
#[derive(Clone, Debug)]
pub enum Source {
    Folder(PathBuf),
    Topic(Address),
}

impl FromStr for Source {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.contains("://") {
            text.parse().map(Self::Topic)
        } else {
            Ok(Self::Folder(text.into()))
        }
    }
}

#[derive(clap::Args)]
pub struct KafkaConfigFlag {
    /// A file of settings for TLS and SASL, as librdkafka names them. Variables such as
    /// ETG_KAFKA_SASL_PASSWORD win over it
    #[arg(long, value_name = "FILE")]
    pub kafka_config: Option<PathBuf>,
}

impl KafkaConfigFlag {
    pub fn properties(&self) -> Result<Properties> {
        Ok(Properties::load(self.kafka_config.as_deref())?)
    }

    pub fn client(&self, address: &Address) -> Result<Client> {
        Client::new(address.clone(), &self.properties()?).context("the Kafka settings are wrong")
    }
}

#[derive(clap::Args)]
pub struct StreamsFlags {
    /// A folder with a *.log file for each stream, or kafka://HOST:PORT,../TOPIC
    #[arg(long = "streams", value_name = "DIR|TOPIC")]
    pub source: Source,
    #[command(flatten)]
    pub config: KafkaConfigFlag,
}

#[derive(clap::Args, Default)]
pub struct EndFlags {
    /// Keep reading as files grow: one ends when NAME.log.done appears. A topic is always followed
    #[arg(long)]
    pub follow: bool,
    /// Take the topic's present end for its last, and finish the store
    #[arg(long, conflicts_with_all = ["follow", "stop_file"])]
    pub stop_at_end: bool,
    /// Follow the topic until this file exists, then do as --stop-at-end
    #[arg(long, value_name = "FILE")]
    pub stop_file: Option<PathBuf>,
}

impl EndFlags {
    /// Whether it waits to be told of the streams' end, rather than taking their present one.
    pub fn follows(&self, source: &Source) -> bool {
        match source {
            Source::Folder(_) => self.follow,
            Source::Topic(_) => !self.stop_at_end,
        }
    }
}

/// The streams, ready for a collector.
pub struct OpenStreams {
    pub streams: Box<dyn Streams>,
    /// The same, if they are a topic.
    pub topic: Option<Topic>,
}

impl StreamsFlags {
    /// A manifest like `settings`, with the streams that there are now.
    pub fn describe(&self, settings: Manifest, start: Edge) -> Result<Manifest> {
        match &self.source {
            Source::Folder(folder) => {
                let shown = folder.display();
                let streams = Folder::list(folder).with_context(|| {
                    format!(
                        "cannot read {shown}; give --streams a folder with a *.log file for each stream"
                    )
                })?;
                ensure!(
                    !streams.is_empty(),
                    "{shown} has no *.log file; create every stream's file first"
                );
                Ok(Manifest { streams, ..settings })
            }
            Source::Topic(address) => {
                let mut client = self.config.client(address)?;
                let unreadable = || format!("cannot read {address}");
                let partitions = 0..client.count_partitions().with_context(unreadable)?;
                let starts =
                    partitions.clone().map(|partition| client.offset_once_led(partition, start));
                let starts = starts.collect::<Result<_, _>>().with_context(unreadable)?;
                Ok(Manifest {
                    streams: partitions
                        .map(|number| format!("{}-{number}", address.topic))
                        .collect(),
                    topic: Some(address.topic.clone()),
                    outset: Some(TopicOutset { id: client.topic_id(), starts }),
                    ..settings
                })
            }
        }
    }

    /// Fails unless the store was made from streams of this kind, and from this topic.
    pub fn check(&self, manifest: &Manifest) -> Result<()> {
        match (&self.source, &manifest.topic) {
            (Source::Folder(_), None) => Ok(()),
            (Source::Topic(address), Some(topic)) if address.topic == *topic => Ok(()),
            (_, Some(topic)) => {
                bail!("the store was made from topic {topic}; give that, or start a new store")
            }
            (_, None) => bail!("the store was made from files; give those, or start a new store"),
        }
    }

    /// The streams of `store`, for a collector with a budget of `memory_bytes`.
    pub async fn open(
        &self,
        store: &Store,
        manifest: &Manifest,
        end: &EndFlags,
        memory_bytes: u64,
    ) -> Result<OpenStreams> {
        self.check(manifest)?;
        let address = match &self.source {
            Source::Topic(address) => address,
            Source::Folder(folder) => {
                let streams = Box::new(Folder::new(folder, &manifest.streams, end.follow));
                return Ok(OpenStreams { streams, topic: None });
            }
        };
        let ending = match &end.stop_file {
            Some(file) => Ending::Once(file.clone()),
            None if end.stop_at_end => Ending::Now,
            None => Ending::Never,
        };
        let is_proto = manifest.input == Format::OtlpProto;
        let topic = Topic::new(
            self.config.client(address)?,
            manifest.outset.clone().unwrap_or_default(),
            if is_proto { Delimiter::Length } else { Delimiter::Newline },
            ending,
            CollectorLimits::recent_bytes(memory_bytes, manifest),
        );
        topic.accept(store.gaps().await?);
        Ok(OpenStreams { streams: Box::new(topic.clone()), topic: Some(topic) })
    }
}
