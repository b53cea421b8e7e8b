//! The planner's sizes and intervals. None of them changes which traces are output.

use std::time::Duration;

use etg_core::{Block, ErrorSpan, Triggered};

use super::history::Summary;

/// The most that [`Pace::summaries_max`] can be.
pub(super) const SUMMARIES_MAX: usize = 32 << 10;
/// Those summaries get this share of a small budget.
const SUMMARIES_DIVISOR: u64 = 16;
/// One row is admitted for each [`BUDGET_BYTES_PER_ROW`] of an assembler's budget beyond this. Rows get three sixteenths of what it has
/// beyond 43 MiB, which is 700 bytes for each in a large budget, and 900 in the smallest. A row takes about 800 once it has a span.
const ROWLESS_BYTES: u64 = 48 << 20;
const BUDGET_BYTES_PER_ROW: u64 = 3_700;
/// No more than one row is admitted for every so many bytes of [`Pace::error_bytes_max`].
const PLANNED_BYTES_PER_ROW: usize = 128;
/// A budget of 256 MiB has room for so many rows. About an eighth of what a larger one adds is for the planner's error spans.
const ROWS_OF_SMALL_BUDGET: u64 = 60_000;
/// No plan then comes near the size of the largest object.
const ERROR_BYTES_MAX: usize = 128 << 20;
/// The smallest budget has this much for the blocks that wait to be owned, and larger ones an eighth of what they add.
const UNOWNED_BYTES_MIN: u64 = 12 << 20;
const BUDGET_BYTES_MIN: u64 = 64 << 20;
/// With the default budget, this makes 16 KiB.
const UNGROUPED_DIVISOR: usize = 1024;
/// About what such a block takes in one table.
const UNOWNED_BLOCK_BYTES: u64 = 500;
/// The smallest budget has room for so many tables, and a larger one for another in so many further bytes. Each takes about half a
/// megabyte that no limit divides, and a quarter of a budget is slack.
const TABLES_OF_SMALLEST_BUDGET: u64 = 16;
const BUDGET_BYTES_PER_TABLE: u64 = 2 << 20;

/// The planner's sizes and intervals. Only the simulator and tests use other than the defaults.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// How often the streams are cut. With a reach in time alone it is half as often, because there
    /// every cut makes a window that searches the whole lookback.
    pub cut_interval: Duration,
    /// Whatever has changed is recorded in a plan after this long, even if no window is due.
    pub plan_interval: Duration,
    /// When catching up, a window owns about this many spans, over all streams. With a table of traces, that
    /// is for every four shards.
    pub window_spans_max: u64,
    /// Backpressure: no plan is made while this many windows lack parts, unless shards have the memory
    /// to run ahead. Indexing then stops too, once another window's worth is waiting.
    pub unfinished_max: usize,
    /// The size of a block.
    pub block_bytes: usize,
    /// How much of a stream one collector indexes before the next takes its turn. The longer a turn,
    /// the fewer collectors a window has to call.
    pub turn_bytes: u64,
    /// The memory for error spans that were asked for, or have come, and are in no stored plan yet.
    pub error_bytes_max: usize,
    /// How many rows of the table of traces fit the memory of one assembler.
    /// A window goes through its rows several times, so if they are only a few too many, each is
    /// moved to a temporary file and back every time.
    pub rows_max: u64,
    /// With a reach in time, about so many blocks may wait to be owned, counted once for each shard. An assembler may
    /// have to stand in for all others. Beyond that the streams are indexed less often, so traces wait longer.
    pub unowned_blocks_max: u64,
    /// The table gets no more shards than this, unless [`Self::shards_min`] asks for them. An assembler may have to stand in for
    /// all others, and must then have the memory for all their tables. Any further assemblers are spares.
    pub tables_max: u64,
    /// How many summaries of blocks the planner keeps, over all streams. Beyond that they are merged, so windows read a little more.
    pub summaries_max: usize,
    /// A window gets a shard for about this much output, while there are assemblers to take them.
    pub shard_bytes: u64,
    /// With a table of traces, one shard keeps up with so much traffic if a fifth of its traces fail.
    pub shard_spans_per_second: u64,
    /// A [wave](super::waves) is released in pieces of about so many traces for each shard.
    pub wave_piece_rows: u64,
    /// Sampling policies that ask for less than this in a second are never [shed](super::shedding), however small the cluster.
    pub shed_min: Triggered,
    /// Sampled traces are [shed](super::shedding) when they would delay error traces. It is off by default, as it deletes
    /// acknowledged traces that a policy has asked for. Turn it on where prompt error traces matter more (`journal/shedding.md`).
    pub may_shed: bool,
    /// The table has at least so many shards, if there are threads for them.
    pub shards_min: u32,
    /// How many shards of the table one assembler can work on at once.
    pub threads: u32,
    /// Requests to the store cost money. So assemblers may go without a shard, and calm traffic makes a window only for
    /// every other cut.
    pub saves_requests: bool,
    /// A second assembler keeps each shard's table ready, so that a takeover costs no rebuilding. It is off by default, as every
    /// kept span is then pulled and examined twice. Turn it on where an assembler's loss must not delay traces during an incident
    /// (`journal/standbys.md`).
    pub has_standbys: bool,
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
            rows_max: u64::MAX,
            unowned_blocks_max: u64::MAX,
            tables_max: u64::MAX,
            summaries_max: SUMMARIES_MAX,
            shard_bytes: 32 << 20,
            shard_spans_per_second: 250_000,
            wave_piece_rows: 1_000,
            shed_min: Triggered { traces: 50_000, spans: 250_000 },
            may_shed: false,
            shards_min: 1,
            threads: 1,
            saves_requests: false,
            has_standbys: false,
        }
    }
}

impl Pace {
    /// The defaults, for a planner in a process with a memory budget of `memory_bytes`.
    pub fn within(memory_bytes: u64) -> Self {
        let defaults = Self::default();
        let further_bytes = memory_bytes.saturating_sub(BUDGET_BYTES_MIN);
        Self {
            unowned_blocks_max: (UNOWNED_BYTES_MIN + further_bytes / 8) / UNOWNED_BLOCK_BYTES,
            tables_max: TABLES_OF_SMALLEST_BUDGET + further_bytes / BUDGET_BYTES_PER_TABLE,
            summaries_max: SUMMARIES_MAX
                .min((memory_bytes / SUMMARIES_DIVISOR) as usize / size_of::<Summary>()),
            error_bytes_max: defaults.error_bytes_max.min((memory_bytes / 32) as usize),
            rows_max: (memory_bytes.saturating_sub(ROWLESS_BYTES) / BUDGET_BYTES_PER_ROW).max(1),
            ..defaults
        }
    }

    /// Whether a plan whose error spans take so many bytes is to have them in a group for each shard. A few are better left in
    /// its blocks, as every assembler then has them in its cache for a takeover.
    pub fn groups_errors(&self, error_bytes: usize) -> bool {
        error_bytes > self.error_bytes_max / UNGROUPED_DIVISOR
    }

    /// The most shards that the table gets on so many `assemblers`.
    pub(super) fn shards_max(&self, assemblers: usize) -> u64 {
        (assemblers as u64 * u64::from(self.threads))
            .min(self.tables_max.max(self.shards_min.into()))
    }

    /// How many of so many `assemblers` can have a shard at once.
    pub(super) fn usable(&self, assemblers: usize) -> u64 {
        self.shards_max(assemblers).min(assemblers as u64)
    }

    /// This pace, fitted to the table of traces on so many `assemblers`. A window admits whole plans, so the errors of a full
    /// plan, which take a quarter of `error_bytes_max`, must be no more than half of the rows that fit.
    pub(super) fn for_table(self, assemblers: usize) -> Self {
        let error_bytes_max = match self.rows_max {
            u64::MAX => self.error_bytes_max,
            rows => self.error_bytes_max.max(
                rows.saturating_sub(ROWS_OF_SMALL_BUDGET) as usize * 4 * PLANNED_BYTES_PER_ROW,
            ),
        };
        let rows_max = self.rows_max.min((error_bytes_max / PLANNED_BYTES_PER_ROW) as u64);
        let fitting =
            self.rows_max.saturating_mul(2 * self.usable(assemblers) * ErrorSpan::BYTES_MAX as u64);
        Self {
            rows_max,

            error_bytes_max: fitting.min(error_bytes_max.min(ERROR_BYTES_MAX) as u64) as usize,
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_are_no_more_shards_than_one_assembler_has_the_memory_for_unless_more_are_asked_for() {
        let smallest = Pace::within(64 << 20);
        assert_eq!([2, 16, 48].map(|it| smallest.shards_max(it)), [2, 16, 16]);
        assert_eq!(Pace { shards_min: 24, ..smallest }.shards_max(48), 24);
        assert_eq!(Pace { threads: 4, ..Pace::within(512_000_000) }.shards_max(48), 192);
    }

    #[test]
    fn the_rows_of_two_full_plans_fit_the_smallest_assemblers() {
        const ROWS_BYTES: usize = 4 << 20;
        const ROW_BYTES: usize = 700;
        for assemblers in [1, 2] {
            let pace = Pace::within(64 << 20).for_table(assemblers);
            let errors = pace.error_bytes_max / 4 / ErrorSpan::BYTES_MAX;
            assert!(2 * errors <= pace.rows_max as usize * assemblers);
            assert!(pace.rows_max as usize * ROW_BYTES <= ROWS_BYTES);
        }
    }
}
