//! A window's plan: all that its output depends on, besides the streams.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Block, Cursor, Positions, Shard, Slice, StreamId};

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
    /// How many parts the window has. None if it owns no error span.
    pub shards: u32,
    /// One for each stream.
    pub streams: Vec<StreamPlan>,
}

/// A window's share of one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPlan {
    /// The error spans here make traces this window's business. Each line has one owner.
    pub own: Positions,
    /// Where the other spans of those traces can be.
    pub gather: Positions,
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

    /// What is gathered from before `own`.
    pub fn behind(&self) -> Positions {
        self.gather.start..self.own.start
    }
}

impl Plan {
    /// The plan of a window that owns `own` of each stream, or `None` while some stream has
    /// neither ended nor been scanned to `reach` lines past the highest owned position.
    ///
    /// `blocks` are each stream's, from `reach` lines before the lowest owned position.
    pub fn new(
        window: WindowId,
        own: Vec<Positions>,
        blocks: Vec<Vec<Block>>,
        reach: u64,
    ) -> Option<Self> {
        let owned = || own.iter().filter(|own| !own.is_empty());
        let lowest = owned().map(|own| own.start.back(reach)).min();
        let highest = owned().map(|own| own.end + reach).max();
        let mut streams = Vec::with_capacity(own.len());
        for (own, blocks) in own.into_iter().zip(blocks) {
            let scanned = blocks.last()?.end;
            let (start, end) = (lowest.unwrap_or(own.start), highest.unwrap_or(own.end));
            if scanned.position < end && !scanned.has_ended() {
                return None;
            }
            let gather = start.min(scanned.position)..end.min(scanned.position);
            assert!(blocks[0].start.position <= gather.start, "a needed block was forgotten");
            streams.push(StreamPlan { own, gather, blocks });
        }
        Some(Self { window, finished_below: WindowId(0), shards: 1, streams })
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
