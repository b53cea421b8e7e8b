//! What a store is made with, and keeps for life.

use etg_core::{Format, Offset, Rules, Settings, StreamId};
use serde::{Deserialize, Serialize};

/// Which streams a store belongs to, and the settings with which it began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of the store's format.
    #[serde(rename = "format")]
    pub version: u32,
    /// Chosen at random, so that the nodes of two stores never take each other's requests.
    pub id: u64,
    /// How the streams are encoded, and so the parts.
    pub input: Format,
    /// The names of the streams that the store was made with, in order.
    pub streams: Vec<String>,
    /// Set if the streams are a Kafka topic's partitions. More of them may then be added.
    pub topic: Option<TopicOrigin>,
    /// The settings with which the store began. [`Store::settings_log`](crate::Store::settings_log) has
    /// the later ones, and each plan records those of its own window.
    pub settings: Settings,
}

/// A topic as it was when a store was made from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicOrigin {
    /// The topic's name.
    pub name: String,
    /// Kafka's ID of the topic, which tells it from a later topic of the same name.
    pub id: String,
    /// The offset of position 0 in each partition. Partitions that are added later start at 0.
    pub start_offsets: Vec<Offset>,
}

impl Manifest {
    /// The version that this program reads and writes.
    pub const VERSION: u32 = 2;

    /// The manifest of a new store for files of lines.
    pub fn new(id: u64, streams: Vec<String>, settings: Settings) -> Self {
        Self { version: Self::VERSION, id, input: Format::Lines, streams, topic: None, settings }
    }

    /// Whether every offset of a stream is the start of a record, so that reading can begin anywhere.
    pub fn has_record_offsets(&self) -> bool {
        self.topic.is_some()
    }

    /// Which spans were errors when the store began. [`Plan::rules`](etg_core::Plan::rules) has a window's.
    pub fn rules(&self) -> Rules {
        self.settings.rules()
    }

    /// What to call a stream, also one that was added since the store was made.
    pub fn stream_name(&self, stream: StreamId) -> String {
        let added = || format!("{}-{}", self.topic.as_ref().map_or("", |it| &it.name), stream.0);
        self.streams.get(stream.index()).cloned().unwrap_or_else(added)
    }
}
