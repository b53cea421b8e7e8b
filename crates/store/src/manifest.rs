//! The settings that a store keeps for life.

use etg_core::{Format, Rule};
use serde::{Deserialize, Serialize};

/// All that the output depends on, besides the streams' bytes and the plans.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of the store's format.
    pub format: u32,
    /// Chosen at random, so that the nodes of two stores never take each other's requests.
    pub id: u64,
    /// How the streams are encoded, and so the parts.
    #[serde(default)]
    pub input: Format,
    /// The streams' names, in order.
    pub streams: Vec<String>,
    /// The most that the positions of one trace's spans differ.
    pub reach: u64,
    /// The rules that the user added, sorted.
    pub error_rules: Vec<Rule>,
}

impl Manifest {
    /// The format that this program reads and writes.
    pub const FORMAT: u32 = 1;

    /// The manifest of a new store.
    pub fn new(id: u64, streams: Vec<String>, reach: u64, mut error_rules: Vec<Rule>) -> Self {
        error_rules.sort();
        error_rules.dedup();
        Self { format: Self::FORMAT, id, input: Format::Lines, streams, reach, error_rules }
    }
}
