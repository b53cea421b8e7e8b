//! What a store is made with, and keeps for life.

use etg_core::{Plan, Settings, Version};
use etg_span::{Format, Rules, Secret};
use etg_stream::{BootTime, Offset, Partitions, Position, StreamId};
use serde::{Deserialize, Serialize};

use crate::settings_origin::SettingsOrigin;
use crate::{Migrated, StoreError};

/// Which streams a store belongs to, and the settings with which it began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version in force. It can be [raised](crate::Store::raise_version).
    #[serde(rename = "format")]
    pub version: Version,
    /// Chosen at random, so that the nodes of two stores never take each other's requests.
    pub id: u64,
    /// Chosen at random, and never sent or written elsewhere. The nodes' own certificate follows from it and the ID. It can be 0 in a
    /// store of version 15 or earlier, until that is [raised](crate::Store::raise_version).
    #[serde(default)]
    pub node_secret: u64,
    /// Set in a folder of windows that a [rewind](crate::Store::rewind) has set aside: see [`Self::output_id`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rewound_id: Option<u64>,
    /// How the streams are encoded, and so the parts.
    pub input: Format,
    /// The names of the streams that the store was made with, in order.
    pub streams: Vec<String>,
    /// Set if the streams are files: their folder, on the machine that made the store. They may have moved since.
    /// A migrated store has none: see [`Store::streams_folder`](crate::Store::streams_folder).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub folder: Option<String>,
    /// Set if the streams are the files whose names match this pattern, in place of `*.log`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pattern: Option<String>,
    /// Set if files under a reach in lines had rotated when the store was made: the position at which each stream's live file began.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub first_file_positions: Vec<Position>,
    /// Set if the streams are a Kafka topic's partitions. More of them may then be added.
    pub topic: Option<TopicOrigin>,
    /// Set if the streams are the slots of a log of requests. More of them may then be added.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log: Option<LogOrigin>,
    /// When the store was made, on the machine that did so. Set if that had just found its files or its topic available.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub made_at: Option<BootTime>,
    /// Set if `etg migrate` has made the store.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migrated: Option<Migrated>,
    /// The settings with which the store began. [`Store::settings_log`](crate::Store::settings_log) has
    /// the later ones, and each plan records those of its own window.
    pub settings: Settings,
    /// Where those came from.
    #[serde(default, skip_serializing_if = "SettingsOrigin::is_unknown")]
    pub settings_origin: SettingsOrigin,
}

/// A topic as it was when a store was made from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicOrigin {
    /// The topic's name, or the sorted names of several, separated by commas.
    pub name: String,
    /// Kafka's ID of the topic, which tells it from a later topic of the same name. Several are separated by commas.
    pub id: String,
    /// Which partition each stream is.
    #[serde(default, skip_serializing_if = "Partitions::is_of_one_topic")]
    pub partitions: Partitions,
    /// The first offset that is read of each partition. Partitions that are added later start at 0.
    pub start_offsets: Vec<Offset>,
    /// The position at each of those offsets, unless all are 0. A reach in lines compares positions across partitions, so one that
    /// retention had shortened by more than another must start that much further on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub first_positions: Vec<Position>,
    /// Whether a record of indented JSON is read as one line. The positions of a store that began without that
    /// count each of its lines.
    #[serde(default)]
    pub joins_indented_json: bool,
    /// Whether that goes for any indented JSON. In a store that began without this, its first line must be a lone `{`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub joins_any_json: bool,
}

impl TopicOrigin {
    /// The name of the topic that `stream` is in, and its partition there.
    pub fn partition_of(&self, stream: StreamId) -> (&str, u32) {
        let (topic, partition) = self.partitions.of(stream);
        (self.name.split(',').nth(topic).unwrap_or_default(), partition)
    }

    /// What to call `stream`.
    pub fn stream_name(&self, stream: StreamId) -> String {
        let (topic, partition) = self.partition_of(stream);
        format!("{topic}-{partition}")
    }
}

/// Which log of requests a store was made from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogOrigin {
    /// The log's ID, which tells it from any other log.
    pub id: u64,
    /// Whether the log is kept under [`Self::DIRECTORY`] in the store. Otherwise, every command that
    /// needs the log is told where it is.
    pub is_with_store: bool,
    /// How much of the log calm traffic keeps at least, unless receivers are given a size. It is set when the store is made.
    pub budget_bytes: u64,
}

impl LogOrigin {
    /// Where in a store its log is kept.
    pub const DIRECTORY: &str = "log";

    /// What to call the stream that is a slot of a log.
    pub fn stream_name(slot: u32) -> String {
        format!("slot-{slot}")
    }
}

impl Manifest {
    /// The manifest of a new store for files of lines.
    pub fn new(id: u64, streams: Vec<String>, settings: Settings) -> Self {
        let (version, input) = (Version::NEWEST, Format::Lines);
        Self {
            version,
            id,
            node_secret: 0,
            rewound_id: None,
            input,
            streams,
            folder: None,
            pattern: None,
            first_file_positions: Vec::new(),
            topic: None,
            log: None,
            made_at: None,
            migrated: None,
            settings,
            settings_origin: SettingsOrigin::Unknown,
        }
    }

    /// A new [`Self::node_secret`].
    pub fn draw_node_secret() -> std::io::Result<u64> {
        Ok(getrandom::u64().map_err(std::io::Error::other)?.max(1))
    }

    /// What keys the hash of trace IDs. Receivers know only the log, so with one it follows from the log's ID.
    pub fn secret(&self) -> Secret {
        match self.settings.bounds.reach.millis {
            Some(_) => Secret::of_id(self.log.map_or(self.id, |log| log.id)),
            None => Secret::NONE,
        }
    }

    /// Tells this output from all others, for a checkpoint that is kept outside the store. A rewound folder needs its store's
    /// ID for the [secret](Self::secret), but has other traces under the same window numbers.
    pub fn output_id(&self) -> u64 {
        self.rewound_id.unwrap_or(self.id)
    }

    /// Whether every offset of a stream is the start of a record, so that reading can begin anywhere.
    pub fn has_record_offsets(&self) -> bool {
        self.topic.is_some() || self.log.is_some()
    }

    /// Whether the store was made from streams whose first records were skipped or already deleted.
    pub fn begins_in_mid_stream(&self) -> bool {
        !self.first_file_positions.is_empty()
            || self.topic.iter().flat_map(|topic| &topic.start_offsets).any(|&offset| offset > 0)
    }

    /// See [`TopicOrigin::first_positions`] and [`Self::first_file_positions`].
    pub fn first_positions(&self) -> &[Position] {
        self.topic.as_ref().map_or(&self.first_file_positions, |topic| &topic.first_positions)
    }

    /// Whether streams may be added after the store was made.
    pub fn may_gain_streams(&self) -> bool {
        self.has_record_offsets() || self.settings.bounds.reach.millis.is_some()
    }

    /// Fails if `plan` cannot have been made for this store's streams.
    pub fn check_plan(&self, plan: &Plan) -> Result<(), StoreError> {
        let has_added = plan.streams.len() > self.streams.len() && !self.may_gain_streams();
        if plan.streams.len() < self.streams.len() || has_added {
            let object = format!("the plan of window {}", plan.window);
            return Err(StoreError::Damaged {
                object,
                defect: "for other streams than the store's",
            });
        }
        Ok(())
    }

    /// Whether reading a span again means fetching or decompressing it again, so that collectors cache bytes.
    pub fn is_costly_to_read(&self) -> bool {
        self.topic.is_some() || self.log.is_some()
    }

    /// Which spans were errors when the store began. [`Plan::rules`](etg_core::Plan::rules) has a window's.
    pub fn rules(&self) -> Rules {
        self.settings.rules()
    }

    /// What to call a stream, also one that was added since the store was made.
    pub fn stream_name(&self, stream: StreamId) -> String {
        let added = || match &self.topic {
            Some(topic) => topic.stream_name(stream),
            None if self.log.is_some() => LogOrigin::stream_name(stream.0),
            None => format!("{}#{}", self.pattern.as_deref().unwrap_or("*.log"), stream.0),
        };
        self.streams.get(stream.index()).cloned().unwrap_or_else(added)
    }
}
