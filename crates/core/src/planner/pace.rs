//! The planner's sizes and intervals. None of them changes which traces are output.

use std::time::Duration;

use crate::Block;

/// The planner's sizes and intervals. Only the simulator and tests use other than the defaults.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// How often the streams are cut. With a reach in time alone it is half as often, because there
    /// every cut makes a window that searches the whole lookback.
    pub cut_interval: Duration,
    /// Whatever has changed is recorded in a plan after this long, even if no window is due.
    pub plan_interval: Duration,
    /// When catching up, a window owns about this many spans, over all streams.
    pub window_spans_max: u64,
    /// Backpressure: no plan is made while this many windows lack parts. Indexing then stops too,
    /// once another window's worth is waiting.
    pub unfinished_max: usize,
    /// The size of a block.
    pub block_bytes: usize,
    /// How much of a stream one collector indexes before the next takes its turn. The longer a turn,
    /// the fewer collectors a window has to call.
    pub turn_bytes: u64,
    /// The memory for error spans that were asked for, or have come, and are in no stored plan yet.
    pub error_bytes_max: usize,
    /// A window gets a shard for about this much output, while there are assemblers to take them.
    pub shard_bytes: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            cut_interval: Duration::from_millis(200),
            plan_interval: Duration::from_secs(1),
            window_spans_max: 4 << 20,
            unfinished_max: 4,
            block_bytes: Block::BYTES_MAX,
            turn_bytes: 32 << 20,
            error_bytes_max: 16 << 20,
            shard_bytes: 32 << 20,
        }
    }
}

impl Pace {
    /// The defaults, for a planner in a process with a memory budget of `memory_bytes`.
    pub fn within(memory_bytes: u64) -> Self {
        let defaults = Self::default();
        Self {
            error_bytes_max: defaults.error_bytes_max.min((memory_bytes / 32) as usize),
            ..defaults
        }
    }
}
