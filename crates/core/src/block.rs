//! Places in a stream, and the stretches between them.

use std::fmt;
use std::ops::{Add, Range, Sub};

use serde::{Deserialize, Serialize};

use crate::Anchor;

/// A stream's place among the streams, which are ordered by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId(pub u32);

impl StreamId {
    /// For looking the stream up in a list of all streams.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A line's or a record's number in its stream, from 0. Not a byte offset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub u64);

/// Consecutive positions, the last one excluded.
pub type Positions = Range<Position>;

impl Position {
    /// The position that many lines earlier, or the first one.
    pub fn back(self, lines: u64) -> Self {
        Self(self.0.saturating_sub(lines))
    }
}

impl Add<u64> for Position {
    type Output = Self;

    fn add(self, lines: u64) -> Self {
        Self(self.0.saturating_add(lines))
    }
}

impl Sub for Position {
    type Output = u64;

    /// The lines from `earlier` up to here; none if it is not earlier.
    fn sub(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// All that a reader needs to go on from some point in a stream.
///
/// Its totals run from the stream's start, so they depend on the bytes before it and not on who
/// read them in which pieces. Reading a block again must therefore arrive at an equal cursor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The position of the next line.
    pub position: Position,
    /// The bytes before this point.
    pub offset: u64,
    /// What the next byte means.
    pub framing: Framing,
    /// The spans before this point, if they come in records. Lines are not counted.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub spans: u64,
    /// The error spans before this point.
    pub errors: u64,
    /// The malformed lines before this point.
    pub malformed: u64,
    /// A running hash of the lines' trace IDs and lengths.
    pub digest: u64,
    /// A hash of the last bytes before this point. It tells a replaced stream at a glance.
    pub seal: u64,
    /// In a Kafka partition, where that is. It has no seal.
    #[serde(default, skip_serializing_if = "Anchor::is_unset")]
    pub anchor: Anchor,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// How the bytes after a [`Cursor`] are to be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Framing {
    /// A line or a record starts here.
    #[default]
    LineStart,
    /// A line that is already too long goes on here, and is being skipped.
    InsideLongLine,
    /// A record whose length is too great goes on here, and is being skipped.
    InsideLongRecord {
        /// How far it is to the next record.
        bytes_left: u32,
    },
    /// The stream has ended here.
    Ended,
}

impl Cursor {
    /// Whether nothing may follow.
    pub fn has_ended(&self) -> bool {
        self.framing == Framing::Ended
    }
}

/// A stretch of one stream that one collector reads. A stream's newest block may still grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// A stream's collectors take turns by this number. A turn lasts one block or a few.
    pub turn: u64,
    /// Where it starts, which is where the block before it ends.
    pub start: Cursor,
    /// Where it ends.
    pub end: Cursor,
}

impl Block {
    /// The empty block that follows this one, in the next turn.
    pub fn next(&self) -> Self {
        Self { turn: self.turn + 1, start: self.end, end: self.end }
    }

    /// Its length in bytes.
    pub fn bytes(&self) -> u64 {
        self.end.offset.saturating_sub(self.start.offset)
    }

    /// Its length in lines.
    pub fn lines(&self) -> u64 {
        self.end.position - self.start.position
    }

    /// The error spans in it.
    pub fn errors(&self) -> u64 {
        self.end.errors.saturating_sub(self.start.errors)
    }

    /// About how many spans are at `piece`, which lies in this block.
    fn spans_at(&self, piece: &Positions) -> u64 {
        let spans_each = self.end.spans.saturating_sub(self.start.spans).div_ceil(self.lines());
        spans_each.max(1).saturating_mul(piece.end - piece.start)
    }

    /// At most this many error spans are at `piece`. One record may hold all of the block's.
    fn errors_max_at(&self, piece: &Positions) -> u64 {
        let has_records = self.end.spans > 0;
        if has_records { self.errors() } else { self.errors().min(piece.end - piece.start) }
    }

    /// Those of `positions` that lie in this block, if any do.
    pub fn overlap(&self, positions: &Positions) -> Option<Positions> {
        let overlap =
            positions.start.max(self.start.position)..positions.end.min(self.end.position);
        (!overlap.is_empty()).then_some(overlap)
    }
}

/// Those of some `positions` of a stream that lie in some `blocks`: what one call asks about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    /// The stream.
    pub stream: StreamId,
    /// In order, but not always next to each other.
    pub blocks: Vec<Block>,
    /// The positions.
    pub positions: Positions,
}

impl Slice {
    /// Each block that holds some of the positions, and which of them.
    pub fn pieces(&self) -> impl Iterator<Item = (&Block, Positions)> {
        self.blocks.iter().filter_map(|block| Some((block, block.overlap(&self.positions)?)))
    }

    /// How many lines it has.
    pub fn lines(&self) -> u64 {
        self.pieces().map(|(_, piece)| piece.end - piece.start).sum()
    }

    /// About how many spans it has.
    pub fn spans(&self) -> u64 {
        self.pieces().map(|(block, piece)| block.spans_at(&piece)).sum()
    }

    /// About how many bytes it has.
    pub fn bytes(&self) -> u64 {
        let line_bytes = |block: &Block| block.bytes() / block.lines();
        self.pieces().map(|(block, piece)| line_bytes(block) * (piece.end - piece.start)).sum()
    }

    /// It has at most this many error spans.
    pub fn errors_max(&self) -> u64 {
        self.pieces().map(|(block, piece)| block.errors_max_at(&piece)).sum()
    }
}
