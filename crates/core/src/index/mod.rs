//! What a collector remembers of a block: eight bytes a line, and the IDs of its errors.
//!
//! A block of OTLP records takes twelve bytes a span, and 24 for each resource and scope, until it is
//! packed.
//!
//! `lines` and `records` each fill the index from their kind of stream, and find the spans to pull.

mod census;
mod item;
mod layout;
mod lines;
mod records;

use std::ops::Range;

pub use self::census::RECORD_INDEX_BYTES_MAX;
pub use self::item::ItemLayout;
pub use self::layout::Layout;
use self::records::RecordIndex;
use crate::{
    Block, Cursor, Fingerprint, Format, Framing, Malformed, MalformedLine, Position, Positions,
    Rules, Shard, TraceId,
};

/// Malformed lines beyond this many are counted, but not kept for a report.
const MALFORMED_KEPT_MAX: usize = 32;

fn held<T>(items: &Vec<T>) -> usize {
    items.capacity() * size_of::<T>()
}

/// The index of one block, built by feeding it the block's bytes in pieces of any size.
#[derive(Debug, PartialEq, Eq)]
pub struct BlockIndex {
    format: Format,
    start: Cursor,
    end: Cursor,
    /// One for each line, or for each span of the records.
    fingerprints: Vec<Fingerprint>,
    /// Where each line or record ends, after its newline, in bytes from the block's start.
    line_ends: Vec<u32>,
    /// The place among the fingerprints and the trace of each error span.
    errors: Vec<(u32, TraceId)>,
    malformed: Vec<MalformedLine>,
    records: RecordIndex,
}

impl BlockIndex {
    /// The index of an empty block of lines at `start`.
    pub fn new(start: Cursor) -> Self {
        Self::of_format(Format::Lines, start)
    }

    /// The index of an empty block at `start`.
    pub fn of_format(format: Format, start: Cursor) -> Self {
        Self {
            format,
            records: RecordIndex::default(),
            start,
            end: start,
            fingerprints: Vec::new(),
            line_ends: Vec::new(),
            errors: Vec::new(),
            malformed: Vec::new(),
        }
    }

    /// Where the block starts.
    pub fn start(&self) -> &Cursor {
        &self.start
    }

    /// How far it is indexed.
    pub fn end(&self) -> &Cursor {
        &self.end
    }

    /// The memory that it holds.
    pub fn heap_bytes(&self) -> usize {
        held(&self.fingerprints)
            + held(&self.line_ends)
            + held(&self.errors)
            + held(&self.malformed)
            + self.records.heap_bytes()
    }

    /// Gives back the room that it has kept for growing.
    pub fn shrink_to_fit(&mut self) {
        self.fingerprints.shrink_to_fit();
        self.line_ends.shrink_to_fit();
        self.errors.shrink_to_fit();
        self.records.layout.shrink_to_fit();
    }

    /// Indexes the whole lines in `bytes`, which follow [`Self::end`], and returns how many bytes
    /// that took. The rest is the beginning of a line, to be fed again once there is more.
    pub fn feed(&mut self, bytes: &[u8], rules: &Rules) -> usize {
        match self.format {
            Format::Lines => self.feed_lines(bytes, rules),
            _ => self.feed_records(bytes, rules),
        }
    }

    /// Ends the stream. `rest` is what [`Self::feed`] left: a last line without a newline.
    pub fn end_stream(&mut self, rest: &[u8], rules: &Rules) {
        if !rest.is_empty() || !matches!(self.end.framing, Framing::LineStart | Framing::Ended) {
            match self.format {
                Format::Lines => self.push_line(rest, rest.len(), rules),
                _ => self.push_last_record(rest, rules),
            }
        }
        self.end.framing = Framing::Ended;
    }

    /// Records the [`Cursor::seal`] of the end, which takes bytes from before the block.
    pub fn seal(&mut self, seal: u64) {
        self.end.seal = seal;
    }

    /// Records the [`Cursor::anchor`] of the end.
    pub fn anchor(&mut self, anchor: crate::Anchor) {
        self.end.anchor = anchor;
    }

    fn note_malformed(&mut self, defect: Malformed) {
        if self.malformed.len() < MALFORMED_KEPT_MAX {
            self.malformed.push(MalformedLine { position: self.end.position, defect });
        }
        self.end.malformed += 1;
    }

    /// The first few malformed lines that were found since the last call.
    pub fn take_malformed(&mut self) -> Vec<MalformedLine> {
        std::mem::take(&mut self.malformed)
    }

    /// Whether this is the index of `block`, of its beginning, or of what it has since grown to.
    pub fn leads_to(&self, block: &Block) -> bool {
        let is_shorter = self.end.offset < block.end.offset && !self.end.has_ended();
        self.start == block.start && (is_shorter || self.covers(&block.end))
    }

    /// Whether the index reaches `cursor`, and agrees with it on where the lines lie.
    pub fn covers(&self, cursor: &Cursor) -> bool {
        if cursor.offset >= self.end.offset || cursor.framing != Framing::LineStart {
            // An anchor also moves past what leaves no bytes.
            return Cursor { anchor: self.end.anchor, ..*cursor } == self.end;
        }
        let lines = (cursor.position - self.start.position) as usize;
        lines <= self.line_ends.len()
            && self.start.offset + u64::from(self.line_start(lines)) == cursor.offset
    }

    /// The traces of `shard` that have an error span at `positions`, each once.
    pub fn error_ids(&self, positions: &Positions, shard: Shard) -> Vec<TraceId> {
        let spans = self.spans_at(positions);
        let errors = self.errors.iter().filter(|&&(span, _)| {
            spans.contains(&(span as usize)) && shard.holds(self.fingerprints[span as usize])
        });
        let mut ids: Vec<TraceId> = errors.map(|&(_, id)| id).collect();
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// The fingerprints of the spans of `shard` at `positions`.
    pub fn fingerprints(
        &self,
        positions: &Positions,
        shard: Shard,
    ) -> impl Iterator<Item = Fingerprint> {
        let all = self.fingerprints[self.spans_at(positions)].iter().copied();
        all.filter(move |&print| shard.holds(print) && print != Fingerprint::NONE)
    }

    fn line_start(&self, line: usize) -> u32 {
        line.checked_sub(1).map_or(0, |previous| self.line_ends[previous])
    }

    /// Which of the fingerprints are at `positions`.
    fn spans_at(&self, positions: &Positions) -> Range<usize> {
        let lines = self.lines_at(positions);
        let spans_before = |record: usize| {
            record.checked_sub(1).map_or(0, |previous| self.records.span_ends[previous] as usize)
        };
        match self.format {
            Format::Lines => lines,
            _ => spans_before(lines.start)..spans_before(lines.end),
        }
    }

    fn lines_at(&self, positions: &Positions) -> Range<usize> {
        let line =
            |position: Position| (position.min(self.end.position) - self.start.position) as usize;
        line(positions.start)..line(positions.end.max(positions.start))
    }
}
