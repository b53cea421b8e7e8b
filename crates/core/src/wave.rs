//! The bound by which a plan releases a piece of the traces that have waited for senders.

use std::ops::Range;

use etg_stream::LogicalTime;
use serde::{Deserialize, Serialize};

/// Many traces whose wait for senders is over, and which of them a window may release. The planner's module `waves` says why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wave {
    /// A trace is in the wave if its last new span had entered by the end of this, and not by its start.
    pub entered: Range<LogicalTime>,
    /// The window releases those whose spans had all ended by this time, in milliseconds on their hosts' clocks.
    ended_by_millis: u64,
    /// That bound rises by this in each window.
    step_millis: u64,
    /// How many windows follow. The last releases all that are left.
    pieces_left: u64,
}

impl Wave {
    /// The first of so many `pieces`, for traces whose ends go on from about `from_millis`.
    pub fn new(
        entered: Range<LogicalTime>,
        from_millis: u64,
        step_millis: u64,
        pieces: u64,
    ) -> Self {
        Self { entered, ended_by_millis: from_millis, step_millis, pieces_left: pieces }
            .with_next_piece()
    }

    /// The wave in the next window.
    #[must_use]
    pub fn with_next_piece(&self) -> Self {
        Self {
            ended_by_millis: self.ended_by_millis.saturating_add(self.step_millis),
            pieces_left: self.pieces_left.saturating_sub(1),
            ..self.clone()
        }
    }

    /// Whether the window puts no trace off.
    pub fn is_last_piece(&self) -> bool {
        self.pieces_left == 0
    }

    /// Whether it has a trace whose last new span had entered by `grown_at`.
    pub fn has(&self, grown_at: LogicalTime) -> bool {
        self.entered.start < grown_at && grown_at <= self.entered.end
    }

    /// Whether the window may release one of its traces whose last span ended at `end_millis`.
    pub fn releases(&self, end_millis: u64) -> bool {
        self.is_last_piece() || end_millis <= self.ended_by_millis
    }
}
