//! How long windows and blocks are. None of it changes which traces are output.

use std::time::Duration;

/// The planner's sizes and intervals.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// How often streams that have caught up are scanned.
    pub round_interval: Duration,
    /// A window shorter than the reach gathers far more than it owns, so it waits for up to this
    /// long to grow.
    pub short_window_interval: Duration,
    /// The lines that a window owns when catching up, over all streams.
    pub window_lines_max: u64,
    /// Reading stops while this many windows lack parts.
    pub unfinished_max: usize,
    /// The size of a block.
    pub block_bytes: usize,
    /// A window gets a shard for this many error spans, while there are assemblers to take them.
    pub shard_errors: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            round_interval: Duration::from_millis(200),
            short_window_interval: Duration::from_secs(1),
            window_lines_max: 4 << 20,
            unfinished_max: 4,
            block_bytes: etg_streams::BLOCK_BYTES_MAX,
            shard_errors: 32 << 10,
        }
    }
}

impl Pace {
    /// Each shard asks about every block, so there are no more than time or memory calls for.
    pub(super) fn shards(&self, errors: u64, assemblers: usize) -> u32 {
        let for_time = errors.div_ceil(self.shard_errors).min(assemblers as u64);
        let for_memory = errors.div_ceil(4 * self.shard_errors);
        for_time.max(for_memory) as u32
    }

    /// The first blocks of a stream are smaller, so that all collectors share even a short one.
    pub(super) fn block_bytes_at(&self, offset: u64) -> usize {
        (offset as usize / 4).clamp(self.block_bytes.div_ceil(64), self.block_bytes)
    }
}
