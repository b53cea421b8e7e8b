//! Gaps: records that the source deleted while they were still needed.

use serde::{Deserialize, Serialize};

use crate::{Block, LogicalTime, Offset, Plan, Position, StreamId, WindowId};

/// An operator's consent that work may go on without deleted records (`etg accept-gap`).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// For each stream, the oldest offset that it still had, or 0 if it had lost nothing.
    pub resume_at: Vec<Offset>,
    /// The first window that was not finished when the gap was accepted.
    pub window: WindowId,
    /// The logical time of the newest plan then. The deleted records that were never indexed
    /// entered after it, while the clock stood still.
    pub time: LogicalTime,
    /// The furthest that any stream was indexed then.
    pub position: Position,
}

/// All gaps of a store, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gaps(pub Vec<Gap>);

impl Gaps {
    /// The offset below which `stream` is given up.
    pub fn resume_at(&self, stream: StreamId) -> Offset {
        let offsets = self.0.iter().filter_map(|gap| gap.resume_at.get(stream.index()));
        offsets.copied().max().unwrap_or(0)
    }

    /// Whether `block` begins in a gap, so that it cannot be read again and must be left out.
    pub fn has_lost(&self, block: &Block) -> bool {
        block.start.offset < self.resume_at(block.stream)
    }

    /// Whether the window of `plan` reads from so close to a gap that its traces may have had
    /// spans among records that were deleted before anyone indexed them.
    pub fn are_near(&self, plan: &Plan) -> bool {
        let reach = plan.settings.bounds.reach;
        self.0.iter().filter(|gap| gap.window <= plan.window).any(|gap| {
            let is_near_in_lines = plan.streams.iter().all(|it| it.read.start <= gap.position);
            reach.millis.is_some_and(|millis| plan.reads_from <= gap.time.plus(millis))
                || reach.lines.is_some() && is_near_in_lines
        })
    }
}
