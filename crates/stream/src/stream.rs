//! Places in a stream.
//!
//! A stream is addressed in two ways. An [`Offset`] is the source's own address, and is known
//! without reading anything. A [`Position`] counts lines or records, and is known only once all
//! that lies before it was indexed. A reach in lines is a distance between positions.

use std::ops::{Add, Range, Sub};

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// A stream's place among the streams: a file's in the order of names, or a partition's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId(pub u32);

impl StreamId {
    /// For looking the stream up in a list of all streams.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// An address in a source's own unit: a byte of a file, or a Kafka offset.
pub type Offset = u64;

/// A line's or a record's number in its stream, from 0.
#[derive(
    Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize,
)]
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

    /// The number of lines from `earlier` up to here, or 0 if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// Where a stream was seen to end. Of two ends at one offset the final one is the greater, because
/// it makes a line of any bytes after the last newline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamEnd {
    /// A file's size, or a partition's high watermark.
    pub offset: Offset,
    /// The stream will never have more.
    pub is_final: bool,
}

impl StreamEnd {
    /// An end at `offset` of a stream that may still grow.
    pub fn at(offset: Offset) -> Self {
        Self { offset, is_final: false }
    }

    /// Whether any source can have such an end. One that passes is safe to compute with.
    pub fn is_possible(&self) -> bool {
        self.offset <= i64::MAX as u64
    }
}

/// All that is needed to go on reading from some point in a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The offset to resume at.
    pub offset: Offset,
    /// How many bytes of the record at `offset` lie before the cursor. Always 0 in a file.
    pub skip_bytes: u32,
    /// How the bytes after the cursor are to be split into lines or records.
    pub framing: Framing,
    /// Lets the source notice that the stream is no longer the one in which the cursor was made.
    /// In a file it is a checksum of the bytes just before the cursor, and in Kafka one more than
    /// the leader epoch of the last batch that was read. In a log of requests it is the
    /// [process](etg_core::ReceiverReport::process) that wrote the last record. 0 means that nothing is known.
    pub check: u64,
}

impl Cursor {
    /// The start of the record at `offset`.
    pub fn at(offset: Offset) -> Self {
        Self { offset, ..Self::default() }
    }

    /// Whether the stream has ended here, so that nothing may follow.
    pub fn has_ended(&self) -> bool {
        self.framing == Framing::Ended
    }

    /// How many pieces of the record at the cursor are in earlier blocks.
    pub fn pieces_read(&self) -> usize {
        if let Framing::InsideDividedRecord { pieces_read } = self.framing {
            pieces_read as usize
        } else {
            0
        }
    }

    /// The smallest end that the stream must have had for reading to get here.
    pub fn end(&self) -> StreamEnd {
        let is_within_record = self.skip_bytes > 0 || self.pieces_read() > 0;
        let offset = self.offset.saturating_add(u64::from(is_within_record));
        StreamEnd { offset, is_final: self.has_ended() }
    }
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
    /// A file had ended here within a line or record, and is open again. Only what follows shows where the next block starts. That
    /// is here, or before the fragment if this turns out to be the rest of it. It is used only from version 14 on.
    AfterFragment {
        /// How far it is back to the start of that line or record.
        bytes: u32,
    },
    /// An OTLP record starts here that has too many spans for one block, and earlier blocks have its first pieces.
    InsideDividedRecord {
        /// How many pieces those blocks have.
        pieces_read: u32,
    },
}

/// A range of one stream that is to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    /// The stream.
    pub stream: StreamId,
    /// Where reading starts.
    pub from: Cursor,
    /// Where reading stops, at the latest. The stream is known to reach at least this far.
    pub until: StreamEnd,
}
