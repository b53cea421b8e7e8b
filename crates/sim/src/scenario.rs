//! All that decides a run, and the limits that the run must keep. This is plain data.

use std::time::Duration;

use etg_cluster::{AssemblerLimits, CollectorLimits, Retention};
use etg_core::planner::Pace;
use serde::{Deserialize, Serialize};

use crate::fault::{Episode, Fault, Host, Trap};
use crate::world::World;

/// All that decides a run.
///
/// Frozen scenarios are this type as JSON. A new field, here or in any type below, therefore needs a
/// `#[serde(default)]` that leaves their meaning as it was.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scenario {
    /// Decides the latencies, and which messages a fault hits.
    pub seed: u64,
    /// The streams.
    pub world: World,
    /// The nodes.
    pub layout: Layout,
    /// The faults that come by the clock.
    pub episodes: Vec<Episode>,
    /// A fault that comes at an exact moment. Only scripts have one, so it need not be frozen.
    #[serde(skip)]
    pub trap: Option<Trap>,
    /// Kafka deletes records as soon as a leader reports that they are no longer needed.
    pub deletes_released_records: bool,
    /// What is promised in this scenario, beyond what is always promised.
    pub limits: Limits,
}

/// The promises that hold only in some scenarios.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Limits {
    /// The longest that a trace may wait after its last span.
    pub wait_max: Option<Duration>,
    /// With a reach in lines: the longest that a trace may wait once it can be known to be whole.
    pub wait_after_proof_max: Option<Duration>,
    /// How many times over collectors may read the streams.
    pub passes_max: Option<f64>,
    /// No node may become a suspect, and the leader may not change.
    pub blames_no_node: bool,
}

/// The nodes and their limits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// How many streams there are at the start.
    pub streams: usize,
    /// One for each collector.
    pub collectors: Vec<CollectorLimits>,
    /// One for each assembler. They differ, so that two writers of a part make different pages.
    pub assemblers: Vec<AssemblerLimits>,
    /// That of every planner.
    #[serde(with = "FrozenPace")]
    pub pace: Pace,
    /// That of every planner.
    pub retention: Retention,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Pace")]
struct FrozenPace {
    cut_interval: Duration,
    plan_interval: Duration,
    window_spans_max: u64,
    unfinished_max: usize,
    block_bytes: usize,
    turn_bytes: u64,
    error_bytes_max: usize,
    shard_bytes: u64,
}

impl Scenario {
    /// A scenario without faults and without limits.
    pub(crate) fn new(seed: u64, world: World, layout: Layout) -> Self {
        let (episodes, trap, deletes_released_records, limits) = Default::default();
        Self { seed, world, layout, episodes, trap, deletes_released_records, limits }
    }

    /// Whether Kafka deletes records without regard to whether they are needed.
    pub(crate) fn loses_records(&self) -> bool {
        self.episodes.iter().any(|episode| matches!(episode.fault, Fault::RecordsDeleted(_)))
    }
}

impl Layout {
    /// So many nodes with the default budget. Blocks are small, in proportion to the simulated load.
    pub(crate) fn new(streams: usize, collectors: usize, assemblers: usize) -> Self {
        Self {
            streams,
            collectors: vec![CollectorLimits::within(512_000_000); collectors],
            assemblers: vec![AssemblerLimits::within(512_000_000); assemblers],
            pace: Pace { block_bytes: 512, ..Pace::default() },
            retention: Retention::default(),
        }
    }

    pub(crate) fn retains(&self) -> bool {
        self.retention.age.is_some() || self.retention.bytes.is_some()
    }

    /// The collectors, then the assemblers.
    pub fn hosts(&self) -> Vec<Host> {
        let collectors = (0..self.collectors.len()).map(Host::Collector);
        collectors.chain((0..self.assemblers.len()).map(Host::Assembler)).collect()
    }
}
