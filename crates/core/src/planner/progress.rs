//! The planner's account of how far it has got and what it is waiting for.

use std::time::Instant;

use super::messages::{Failure, Task};
use crate::{Counts, Offset, OutputCounts, Position, Settings};

/// A snapshot of a planner. Nothing that is output depends on it.
#[derive(Clone, Debug)]
pub struct Progress {
    /// The settings in force.
    pub settings: Settings,
    /// One for each stream.
    pub streams: Vec<StreamProgress>,
    /// Every error span that entered a stream before this is output, with its trace. Unknown while
    /// some that may have entered before this planner's first cut are not.
    pub output_until: Option<Instant>,
    /// The tasks that are under way.
    pub waits: Vec<Wait>,
    /// Whether the next window is held back to take in more of a backlog.
    pub is_window_growing: bool,
    /// How many windows have a plan.
    pub windows: u64,
    /// How many of them are not yet output.
    pub windows_open: u64,
    /// What all finished windows have output.
    pub output: OutputCounts,
}

/// How far one stream has got.
#[derive(Clone, Copy, Debug)]
pub struct StreamProgress {
    /// What was indexed of it.
    pub totals: Counts,
    /// Whether that is all that it will ever hold.
    pub has_ended: bool,
    /// The offset up to which it is indexed.
    pub indexed_offset: Offset,
    /// How many offsets it is known to have beyond that, an incomplete last line aside. Unknown
    /// before the first cut.
    pub unindexed_offsets: Option<u64>,
    /// Everything that entered it before this is indexed. Unknown until that is true of some cut.
    pub indexed_until: Option<Instant>,
    /// When its end was last seen to move, or else when the planner started.
    pub grown_at: Instant,
    /// Every error span before this position is output.
    pub output_position: Position,
    /// About the offset of `output_position`.
    pub output_offset: Offset,
    /// According to the stored plans, nothing before this offset will be read again.
    pub needed_offset: Offset,
}

/// A task that is under way.
#[derive(Clone, Debug)]
pub struct Wait {
    /// Which.
    pub task: Task,
    /// Since when it has made no progress.
    pub since: Instant,
    /// What it was last found to be waiting for, if anything was found.
    pub failure: Option<Failure>,
}
