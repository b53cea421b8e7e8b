//! Releases the traces that have waited for senders in pieces, those that ended first before the others.
//!
//! When a wait for senders ends, half a minute of traces becomes settled at once. In one window, none of them would be output
//! before the last was written, which takes 9 s for 110,000 traces. So the plans put a [`Wave`] of them off, and each further
//! window releases the next piece. The oldest traces then wait for one small window, and the others have the time to spare.
//!
//! The pieces go by when a trace's last span *ended*. By the time of entry, the very traces that the fault has delayed would come last.
//!
//! # Invariants
//!
//! 1. **A wave only puts off traces that could be released.** Senders' clocks decide the order, and nothing else.
//! 2. **A wave ends** after a number of windows that is fixed when it begins, and those follow each other without a pause.

use std::ops::Range;

use etg_core::Wave;
use etg_stream::LogicalTime;

use super::state::Planner;

/// A piece has at least this much traffic. Smaller pieces would take longer for their requests to the store than for their traces.
const STEP_MILLIS_MIN: u64 = 1_000;
const PIECES_MAX: u64 = 64;

impl Planner {
    /// The wave of the last plan, unless that has released its last piece.
    pub(super) fn unfinished_wave(&self) -> Option<&Wave> {
        self.last_table_plan()?.wave.as_ref().filter(|it| !it.is_last_piece())
    }

    /// The [`TablePlan::wave`](etg_core::TablePlan::wave) of the next window, which `settles` these times.
    pub(super) fn wave(&self, settles: Option<&Range<LogicalTime>>) -> Option<Wave> {
        if let Some(wave) = self.unfinished_wave() {
            return Some(wave.with_next_piece());
        }
        let settles = settles?;
        let entered = settles.start..settles.end.min(self.cuts.indexed_until.logical);
        let millis = entered.end.since(entered.start).saturating_sub(self.reach_millis());
        let piece_rows = self.setup.pace.wave_piece_rows.saturating_mul(self.shard_count());
        let pieces = (self.table.held / piece_rows).min(millis / STEP_MILLIS_MIN).min(PIECES_MAX);
        let newest_end = self.histories.iter().map(|it| it.ended_before(entered.start)).max()?;
        (pieces > 1 && newest_end > 0)
            .then(|| Wave::new(entered, newest_end, millis / pieces, pieces))
    }
}
