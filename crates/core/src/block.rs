//! Blocks: the immutable ranges in which streams are indexed, cached and read again.

use std::ops::{AddAssign, Range};

use etg_span::otlp::LONG_RECORD_BYTES_MAX;
use etg_span::{MalformedLine, TraceId};
use etg_stream::{Cursor, Framing, Interval, LogicalTime, Position, Positions, StreamId};
use serde::{Deserialize, Serialize};

use crate::{ErrorSpan, ErrorSpans, Notice, Triggered};

/// What a range of a stream holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Counts {
    /// Lines or records, malformed and empty ones included.
    pub positions: u64,
    /// Their size with their framing, after any decompression.
    pub bytes: u64,
    /// The spans in them. In a stream of lines, every line that is not malformed counts.
    pub spans: u64,
    /// The empty lines among those. They take an entry in the index, but are only padding.
    #[serde(default)]
    pub empty_lines: u64,
    /// The error spans among those.
    pub errors: u64,
    /// Lines, records and spans that belong to no trace.
    pub malformed: u64,
    /// The room that it takes in a log of requests. It is 0 in any other source.
    #[serde(default)]
    pub stored_bytes: u64,
    /// The malformed OTLP records that were skipped whole, and may have had spans of any trace.
    #[serde(default)]
    pub skipped_records: u64,
    /// The lines that are read as valid spans, but were probably meant otherwise. Each runs into another line, or would be an error
    /// but for blanks at its end.
    #[serde(default)]
    pub ambiguous_lines: u64,
    /// Those of them that run into another line, which may be a span of any trace.
    #[serde(default)]
    pub glued_lines: u64,
    /// The empty lines or records that stand for the truncation of a file, which may have lost lines.
    #[serde(default)]
    pub truncations: u64,
}
crate::growable!(Counts);

impl Counts {
    /// Whether spans of unknown traces may be hidden here, so that the traces nearby are marked.
    pub fn may_hide_spans(&self) -> bool {
        self.skipped_records > 0 || self.glued_lines > 0
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        self.positions = self.positions.saturating_add(more.positions);
        self.bytes = self.bytes.saturating_add(more.bytes);
        self.spans = self.spans.saturating_add(more.spans);
        self.empty_lines = self.empty_lines.saturating_add(more.empty_lines);
        self.errors = self.errors.saturating_add(more.errors);
        self.malformed = self.malformed.saturating_add(more.malformed);
        self.stored_bytes = self.stored_bytes.saturating_add(more.stored_bytes);
        self.skipped_records = self.skipped_records.saturating_add(more.skipped_records);
        self.ambiguous_lines = self.ambiguous_lines.saturating_add(more.ambiguous_lines);
        self.glued_lines = self.glued_lines.saturating_add(more.glued_lines);
        self.truncations = self.truncations.saturating_add(more.truncations);
    }
}

/// A range of one stream that a collector has indexed. It never changes.
///
/// A block says nothing of what came before it, so the blocks of one partition can be indexed in
/// any order. Any collector can read a block again from this description alone, and must then
/// arrive at the same digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Block {
    /// The stream.
    pub stream: StreamId,
    /// Where the block starts.
    pub start: Cursor,
    /// Where the next block starts.
    pub end: Cursor,
    /// What it holds.
    pub counts: Counts,
    /// A hash of its entries and of the sizes of its lines or records. Error rules have no part in it.
    pub digest: u64,
}
crate::growable!(Block);

impl Block {
    /// Indexing stops once a block has this many bytes.
    pub const BYTES_MAX: usize = 8 << 20;
    /// No block is larger, although one of records whose index is stored is not limited by its bytes.
    const BYTES_POSSIBLE: u64 = 32 * Self::BYTES_MAX as u64;

    /// The interval that must be read to get the block's bytes again.
    pub fn interval(&self) -> Interval {
        Interval { stream: self.stream, from: self.start, until: self.end.end() }
    }

    /// Whether it has only some of the spans of a record that [makes several blocks](Framing::InsideDividedRecord).
    pub fn is_share(&self) -> bool {
        self.start.pieces_read() > 0 || self.end.pieces_read() > 0
    }

    /// Which of its lines or records lie at `positions`, if any do, given that it starts at `first`.
    pub fn lines_at(&self, first: Position, positions: &Positions) -> Option<Range<u32>> {
        let line = |at: Position| (at - first).min(self.counts.positions) as u32;
        Some(line(positions.start)..line(positions.end)).filter(|lines| !lines.is_empty())
    }

    /// Whether indexing could have made this block. What passes is safe to compute with.
    pub fn is_plausible(&self) -> bool {
        let Counts { positions, bytes, spans, errors, .. } = self.counts;
        let place = |cursor: Cursor| (cursor.offset, cursor.skip_bytes);
        place(self.start) <= place(self.end)
            && self.end.offset <= i64::MAX as u64
            && bytes <= if positions == 1 { LONG_RECORD_BYTES_MAX as u64 } else { Self::BYTES_POSSIBLE }
            // The bytes of an overlong last line may all lie in earlier blocks.
            && positions.max(spans) <= bytes + 1
            && errors <= spans
    }
}

/// One run of one collector's process. A collector that has restarted has an empty cache, so for
/// the purpose of finding a block's index it is another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeIncarnation {
    /// The collector's key: its place in a list, or a hash of the address that it has announced.
    pub node: u32,
    /// Greater for each later run of that collector.
    pub incarnation: u64,
}

/// What indexing an interval yields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct IndexedBlock {
    /// The range that was indexed.
    pub block: Block,
    /// Its error spans, by the rules that were in force.
    pub errors: ErrorSpans,
    /// Its first few malformed lines.
    pub malformed: Vec<MalformedLine>,
    /// The collector that has its index in memory. This only decides who is asked first.
    pub indexed_by: NodeIncarnation,
    /// When it was indexed, in milliseconds on that collector's wall clock. It serves to tell spans that were
    /// delivered long after they ended. A wrong clock can cost a lookup or add a mark.
    pub indexed_at_millis: u64,
    /// When its newest span ended, if that was in the day before it was indexed. Otherwise 0.
    pub ended_millis: u64,
    /// What a receiver has noted in it about its senders.
    #[serde(default)]
    pub notices: Vec<Notice>,
    /// What the sampling policies will have assembled because of it.
    #[serde(default)]
    pub triggered: Triggered,
    /// How far the times of its spans are from `indexed_at_millis`.
    #[serde(default)]
    pub skew: Skew,
    /// See [`StreamPlan::reopens_as`](crate::StreamPlan::reopens_as).
    #[serde(default)]
    pub reopens_as: Option<Framing>,
    /// The numbers of its first few [ambiguous lines](Counts::ambiguous_lines).
    #[serde(default)]
    pub ambiguous: Vec<u32>,
}
crate::growable!(IndexedBlock);

/// How far the ends of a block's spans are from the time at which it was indexed. That compares the clocks of two hosts, so it may
/// only ever add a wait or a lookup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Skew {
    /// The age of its oldest record, by that record's newest span. Records beyond [`Self::BEHIND_SECONDS_MAX`] do not count.
    pub behind_seconds: u32,
    /// How far its latest span seems to end in the future. Records that are over a day ahead do not count.
    pub ahead_seconds: u32,
    /// How far its [median record](Self::median) seems to end in the future, however far that is.
    #[serde(default)]
    pub median_ahead_seconds: u32,
}
crate::growable!(Skew);

impl Skew {
    /// Older requests say nothing about a receiver that has just failed.
    const BEHIND_SECONDS_MAX: u64 = 30;
    const AHEAD_SECONDS_MAX: u64 = 24 * 3_600;

    /// The skew at `now_millis` of records whose newest spans have ended at these times.
    pub fn of(ends_millis: &mut [u64], now_millis: u64) -> Self {
        let median_ahead_seconds = Self::median(ends_millis).saturating_sub(now_millis) / 1_000;
        let median_ahead_seconds = median_ahead_seconds.try_into().unwrap_or(u32::MAX);
        let within = |seconds: u64, max| if seconds <= max { seconds as u32 } else { 0 };
        ends_millis.iter().fold(Self::default(), |skew, &end| {
            let behind = within(now_millis.saturating_sub(end) / 1_000, Self::BEHIND_SECONDS_MAX);
            let ahead =
                within(end.saturating_sub(now_millis).div_ceil(1_000), Self::AHEAD_SECONDS_MAX);
            Self {
                behind_seconds: skew.behind_seconds.max(behind),
                ahead_seconds: skew.ahead_seconds.max(ahead),
                median_ahead_seconds,
            }
        })
    }

    /// The median of those times, which a few wrong clocks do not move, or 0 if there are none.
    pub fn median(ends_millis: &mut [u64]) -> u64 {
        let last = ends_millis.len().checked_sub(1);
        last.map_or(0, |last| *ends_millis.select_nth_unstable(last / 2).1)
    }
}

impl IndexedBlock {
    /// When its latest span ended, if that seems to be after it was indexed. Otherwise 0.
    pub fn ended_ahead_millis(&self) -> u64 {
        match self.skew.ahead_seconds {
            0 => 0,
            seconds => self.indexed_at_millis.saturating_add(1_000 * u64::from(seconds)),
        }
    }

    /// Whether indexing could have made this block and these error spans.
    pub fn is_plausible(&self) -> bool {
        let Counts { positions, errors, .. } = self.block.counts;
        self.block.is_plausible() && self.errors.fits(positions, errors)
    }
}

/// A block as a plan lists it, with its place in the stream and in time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct BlockEntry {
    /// The block.
    pub indexed: IndexedBlock,
    /// The position of its first line or record.
    pub first: Position,
    /// Everything in it entered the stream within this time, both ends included.
    pub entered: Range<LogicalTime>,
}
crate::growable!(BlockEntry);

impl BlockEntry {
    /// The positions that the block holds.
    pub fn positions(&self) -> Positions {
        self.first..self.first + self.indexed.block.counts.positions
    }

    /// Whether all of it lies before `position`. Windows own up to the end of a block, so only one that stands in for
    /// those of lost plans can lie across such an end. It then counts as owned by the window that owns the last of it.
    pub fn ends_by(&self, position: Position) -> bool {
        self.positions().end <= position
    }

    /// Whether it only takes up its positions, in the stand-in for a lost plan. No collector can read it.
    pub fn is_blank(&self) -> bool {
        let Block { digest, counts, .. } = self.indexed.block;
        digest == 0 && counts.spans == counts.errors
    }

    /// Makes a blank list an error of each of these traces, whose spans only their saved rows still have.
    pub fn list_errors_of(&mut self, traces: impl IntoIterator<Item = TraceId>) {
        let (mut list, counts) = (Vec::new(), &mut self.indexed.block.counts);
        for id in traces {
            ErrorSpan::append(&mut list, 0, id);
            counts.errors += 1;
        }
        (counts.spans, counts.bytes) = (counts.errors, counts.bytes.max(counts.errors));
        self.indexed.errors = ErrorSpans::from_packed(list);
    }

    /// Which of the block's lines or records, numbered from 0, lie at `positions`, if any do.
    pub fn lines_at(&self, positions: &Positions) -> Option<Range<u32>> {
        self.indexed.block.lines_at(self.first, positions)
    }
}
