//! Why spans are read again. That says who else will want their neighbours, and so how much is worth fetching and opening with them.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

/// What a pull is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// A window owns the blocks, or is about to. All shards want records from all over them now, and from the next blocks soon.
    #[default]
    Owned,
    /// Old blocks have their turn in a burst of late errors. All shards want records of them now, but not of the next blocks.
    Turn,
    /// One shard lacks a few spans of blocks that earlier windows have owned.
    Search,
    /// One shard needs a few spans of blocks that no window owns yet, as for a snapshot.
    Ahead,
    /// The traces are a random sample of the healthy ones.
    Sample,
    /// The traces are healthy, and have a rare span.
    Look,
}

impl Purpose {
    /// Whether the traces are healthy, so that no window waits for them and nobody else is likely to pull their like.
    pub fn is_learning(self) -> bool {
        matches!(self, Self::Sample | Self::Look)
    }

    /// The value of the label `purpose` in metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::Owned => "owned",
            Self::Turn => "turn",
            Self::Search => "search",
            Self::Ahead => "ahead",
            Self::Sample => "sample",
            Self::Look => "look",
        }
    }
}

/// A counter for each value of the label `purpose`.
#[derive(Debug)]
pub struct PurposeCounters(Family<[(&'static str, &'static str); 1], Counter>);

impl Default for PurposeCounters {
    fn default() -> Self {
        let counters = Self(Family::default());
        // So the metric exists before the first pull.
        counters.add(Purpose::Owned.label(), 0);
        counters
    }
}

impl PurposeCounters {
    /// Adds to the counter with this `label`.
    pub fn add(&self, label: &'static str, amount: u64) {
        self.0.get_or_create(&[("purpose", label)]).inc_by(amount);
    }

    /// Adds the counters to the registry of one scrape.
    pub fn register(&self, registry: &mut Registry, name: &str, help: &str) {
        registry.register(name, help, self.0.clone());
    }
}
