//! The settings of an export to Kafka.

use std::time::Duration;

use etg_span::Format;
use rdkafka::ClientConfig;

use crate::Selection;

/// Where and how to export.
#[derive(Clone)]
pub struct Settings {
    /// The brokers, and how to connect to them.
    pub client: ClientConfig,
    /// The topic for the traces, which must exist.
    pub topic: String,
    /// Which traces to send.
    pub selection: Selection,
    /// The name under which the store knows this exporter.
    pub name: String,
    /// Whether the user has chosen that name, and so lets this export take it from one to another cluster.
    pub is_name_chosen: bool,
    /// The compacted topic for the checkpoint, which is created if need be.
    pub checkpoints_topic: String,
    /// Whether the transactional IDs name that topic, so that exports with other checkpoints do not fence this one. The exporter
    /// sets this for each session, unless it is the default topic or the store may have exporters of version 15.
    pub is_fenced_apart: bool,
    /// The export is divided into at least so many shares, which must be a power of two.
    pub shares: crate::Sharing,
    /// If the export is not divided yet, its shares are to divide the store's keys, and not the topic's partitions. Each then reads
    /// only its own parts, but its records may lie between the pieces of another's trace.
    pub may_interleave: bool,
    /// How a trace is written. Only a store of lines can give lines.
    pub format: Format,
    /// The maximum size of a record. It is halved whenever the broker rejects a record as too
    /// large.
    pub record_bytes_max: usize,
    /// A standby takes over when no exporter has committed for this long.
    pub takeover: Duration,
    /// How long to wait for an answer from Kafka before ending the session.
    pub timeout: Duration,
}

/// The topic for the checkpoints of an export to `topic`, unless the user names another.
pub fn default_checkpoints_topic(topic: &str) -> String {
    format!("{topic}-bookmarks")
}
