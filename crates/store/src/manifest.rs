//! The settings that a store keeps for life.

use etg_core::{Bounds, Format, Rule, Rules, StreamId, TopicOutset};
use serde::{Deserialize, Serialize};

/// All that the output depends on, besides the streams' bytes and the plans.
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
    /// If the streams are a Kafka topic's partitions, its name. More of them may then be added.
    pub topic: Option<String>,
    /// And how it stood when the store was made.
    #[serde(rename = "origin", default, skip_serializing_if = "Option::is_none")]
    pub outset: Option<TopicOutset>,
    /// The reach and the lookback.
    pub bounds: Bounds,
    /// The rules that the user added, sorted.
    pub error_rules: Vec<Rule>,
}

impl Manifest {
    /// The version that this program reads and writes.
    pub const VERSION: u32 = 1;

    /// The manifest of a new store.
    pub fn new(id: u64, streams: Vec<String>, bounds: Bounds, mut error_rules: Vec<Rule>) -> Self {
        error_rules.sort();
        error_rules.dedup();
        Self {
            version: Self::VERSION,
            id,
            input: Format::Lines,
            streams,
            topic: None,
            outset: None,
            bounds,
            error_rules,
        }
    }

    /// Which spans are errors in this store.
    pub fn rules(&self) -> Rules {
        Rules::new(&self.error_rules)
    }

    /// What to call a stream, also one that was added since the store was made.
    pub fn stream_name(&self, stream: StreamId) -> String {
        let added = || format!("{}-{}", self.topic.as_deref().unwrap_or_default(), stream.0);
        self.streams.get(stream.index()).cloned().unwrap_or_else(added)
    }
}
