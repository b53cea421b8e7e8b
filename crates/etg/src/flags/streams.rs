//! `--streams`: a folder of files or a Kafka topic, and the flags that go with it.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use etg_core::Format;
use etg_kafka::{Address, Client, Delimiter, Edge, Ending, Properties, Topic};
use etg_source::Files;
use etg_store::{Manifest, TopicOrigin};

/// The share of a budget that zstd's window may take. At the smallest budget that is 8 MiB, the window of
/// levels up to 19 and of Go's clients. It comes out of the slack, which grows twice as fast.
const BUDGET_PER_ZSTD_WINDOW: u64 = 8;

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

impl StreamsFlags {
    /// A manifest like `settings`, with the streams that there are now.
    pub async fn describe(&self, settings: Manifest, start: Edge) -> Result<Manifest> {
        match &self.source {
            Source::Folder(folder) => {
                let shown = folder.display();
                let streams = Files::list(folder).with_context(|| {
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
                let (client, name) = (self.config.client(address)?, address.topic.clone());
                let unreadable = || format!("cannot read {address}");
                let id = client.describe().await.with_context(unreadable)?.id;
                let start_offsets = client.offsets(start).await.with_context(unreadable)?;
                let streams =
                    (0..start_offsets.len()).map(|number| format!("{name}-{number}")).collect();
                Ok(Manifest {
                    streams,
                    topic: Some(TopicOrigin { name, id, start_offsets }),
                    ..settings
                })
            }
        }
    }

    /// Fails unless the store was made from streams of this kind, and from this topic.
    pub fn check(&self, manifest: &Manifest) -> Result<()> {
        match (&self.source, &manifest.topic) {
            (Source::Folder(_), None) => Ok(()),
            (Source::Topic(address), Some(topic)) if address.topic == topic.name => Ok(()),
            (_, Some(topic)) => {
                bail!(
                    "the store was made from topic {}; give that, or start a new store",
                    topic.name
                )
            }
            (_, None) => bail!("the store was made from files; give those, or start a new store"),
        }
    }

    /// The streams of `manifest`, for a reader with a budget of `memory_bytes`.
    pub fn open(
        &self,
        manifest: &Manifest,
        end: &EndFlags,
        memory_bytes: u64,
    ) -> Result<Box<dyn etg_source::Source>> {
        self.check(manifest)?;
        let address = match &self.source {
            Source::Topic(address) => address,
            Source::Folder(folder) => {
                return Ok(Box::new(Files::new(folder, &manifest.streams, end.follow)));
            }
        };
        let ending = match &end.stop_file {
            Some(file) => Ending::Once(file.clone()),
            None if end.stop_at_end => Ending::Now,
            None => Ending::Never,
        };
        let delimiter = if manifest.input == Format::OtlpProto {
            Delimiter::Length
        } else {
            Delimiter::Newline
        };
        let (client, id) =
            (self.config.client(address)?, manifest.topic.clone().unwrap_or_default().id);
        Ok(Box::new(Topic::new(
            client,
            id,
            delimiter,
            ending,
            memory_bytes / BUDGET_PER_ZSTD_WINDOW,
        )))
    }
}
