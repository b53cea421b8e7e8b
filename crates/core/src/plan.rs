//! A window's plan: all that its output depends on, besides the streams.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Block, Cursor, Position, Positions, Shard, Slice, StreamId, Timeline};

/// A window's number, from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WindowId(pub u64);

impl WindowId {
    /// The window after this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for WindowId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The plan of one window. That it exists is the evidence that the window's traces are whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Which window this is.
    pub window: WindowId,
    /// Every window before this number had all its parts when the plan was made.
    pub finished_below: WindowId,
    /// For the parts of the windows that no earlier plan knew to be finished.
    #[serde(alias = "receipts")]
    pub part_summaries: Vec<PartSummary>,
    /// The size of all earlier plans, and of the parts of all part summaries up to these.
    pub stored_bytes: u64,
    /// The output of all windows before `finished_below`.
    #[serde(default, alias = "tally")]
    pub output: OutputCounts,
    /// How many parts the window has. None if it can have no output.
    pub shards: u32,
    /// Earlier plans that list its older blocks and cuts, so that a long look back does not make
    /// every plan long. See [`Self::with_inherited`].
    pub inherits: Vec<WindowId>,
    /// When the lines entered the streams.
    pub timeline: Timeline,
    /// One for each stream.
    pub streams: Vec<StreamPlan>,
}

/// What was published as one part. It is the measure for a part that has to be made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSummary {
    /// The part's window.
    pub window: WindowId,
    /// The part's shard.
    pub shard: u32,
    /// A hash of its text, however that is cut into pages and compressed.
    pub digest: u64,
    /// Its size in the store, pages included.
    pub bytes: u64,
    /// What it holds.
    #[serde(default, alias = "tally")]
    pub output: OutputCounts,
}

/// A count of output. It is only ever shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputCounts {
    /// Traces, late records aside.
    pub traces: u64,
    /// The spans in late records.
    pub late_spans: u64,
}

impl OutputCounts {
    /// This, and what the parts with these `part_summaries` hold.
    pub fn plus(self, part_summaries: &[PartSummary]) -> Self {
        part_summaries.iter().fold(self, |sum, PartSummary { output, .. }| Self {
            traces: sum.traces.saturating_add(output.traces),
            late_spans: sum.late_spans.saturating_add(output.late_spans),
        })
    }
}

/// A window's share of one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPlan {
    /// The error spans here make traces this window's business. Each line has one owner.
    pub own: Positions,
    /// Where the other spans of those traces can be.
    pub gather: Positions,
    /// No earlier window gathered anything from here on.
    pub fresh_from: Position,
    /// Consecutive blocks that cover `gather`, up to where the stream was scanned. At least one.
    pub blocks: Vec<Block>,
}

impl StreamPlan {
    /// How far the stream was scanned: the saved position from which a restart goes on.
    pub fn scanned(&self) -> Cursor {
        self.blocks.last().map(|block| block.end).unwrap_or_default()
    }

    /// Where the error spans are that decide which traces the window has: `own`, and all before it.
    pub fn deciding(&self) -> Positions {
        self.gather.start..self.own.end
    }

    /// What no earlier window could see. A span here is late if its trace has an error span behind.
    pub fn fresh(&self) -> Positions {
        self.fresh_from..self.gather.end
    }

    /// What is gathered from before `own`.
    pub fn behind(&self) -> Positions {
        self.gather.start..self.own.start
    }
}

impl Plan {
    /// This plan with all its blocks and cuts listed, taken from the plans that it inherits.
    pub fn with_inherited(&self, inherited: &[Arc<Plan>]) -> Self {
        let mut whole = Self { inherits: Vec::new(), ..self.clone() };
        let cuts =
            inherited.iter().map(AsRef::as_ref).chain([self]).flat_map(|plan| &plan.timeline.cuts);
        whole.timeline.cuts = cuts.cloned().collect();
        for (index, stream) in whole.streams.iter_mut().enumerate() {
            let mut newest_first: Vec<Block> = stream.blocks.drain(..).rev().collect();
            for earlier in inherited.iter().rev().filter_map(|plan| plan.streams.get(index)) {
                // A plan's last block is its heir's first, unless the heir no longer needed it.
                match (earlier.blocks.split_last(), newest_first.last()) {
                    (Some((last, rest)), Some(first)) if last.start == first.start => {
                        newest_first.extend(rest.iter().rev());
                    }
                    _ => break,
                }
            }
            stream.blocks.extend(newest_first.into_iter().rev());
        }
        whole
    }

    /// Whether every stream has ended, and no line is left for another window.
    pub fn is_last(&self) -> bool {
        self.streams.iter().all(|stream| {
            let scanned = stream.scanned();
            scanned.has_ended() && stream.own.end == scanned.position
        })
    }

    /// The window's shards, one for each part.
    pub fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        let count = self.shards;
        (0..count).filter_map(move |index| Shard::new(index, count))
    }

    /// At most this many error spans have a say in which traces the window has.
    pub fn errors_max(&self) -> u64 {
        self.slices(StreamPlan::deciding).map(|slice| slice.errors_max()).sum()
    }

    /// The `chosen` positions of each stream, with the blocks that hold them.
    pub fn slices(&self, chosen: fn(&StreamPlan) -> Positions) -> impl Iterator<Item = Slice> {
        (0..).map(StreamId).zip(&self.streams).map(move |(stream, plan)| {
            let positions = chosen(plan);
            let blocks = plan.blocks.iter().filter(|block| block.overlap(&positions).is_some());
            Slice { stream, blocks: blocks.copied().collect(), positions }
        })
    }
}
