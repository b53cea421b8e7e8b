//! What a collector remembers of a block: eight bytes a line, and the IDs of its errors.
//!
//! A block of OTLP records takes twelve bytes a span, and 24 for each resource and scope, until it is
//! packed.

mod census;
mod item;
mod layout;
mod records;

use std::ops::Range;

use fearless_simd::{Level, Simd, dispatch};

pub use self::census::RECORD_INDEX_BYTES_MAX;
pub use self::item::ItemLayout;
pub use self::layout::Layout;
use self::records::RecordIndex;
use crate::line::{LINE_BYTES_MAX, Malformed, Span};
use crate::skim;
use crate::{
    Block, Cursor, Filter, Fingerprint, Format, Framing, Position, Positions, Rules, Shard, TraceId,
};

/// Malformed lines beyond this many are counted, but not kept for a report.
const MALFORMED_KEPT_MAX: usize = 32;

fn held<T>(items: &Vec<T>) -> usize {
    items.capacity() * size_of::<T>()
}

/// A line, a record or a span of one that belongs to no trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MalformedLine {
    /// Where it is.
    pub position: Position,
    /// What is wrong with it.
    pub defect: Malformed,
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
        if self.format != Format::Lines {
            return self.feed_records(bytes, rules);
        }
        let offset = self.end.offset;
        dispatch!(Level::new(), simd => self.push_lines(simd, bytes, rules));
        let rest = bytes.len() - (self.end.offset - offset) as usize;
        if rest > LINE_BYTES_MAX || self.end.framing == Framing::InsideLongLine {
            self.end.framing = Framing::InsideLongLine;
            self.end.offset += rest as u64;
            return bytes.len();
        }
        bytes.len() - rest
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

    /// The full parser sees only lines that may be errors, or malformed.
    #[inline(always)]
    fn push_lines<S: Simd>(&mut self, simd: S, bytes: &[u8], rules: &Rules) {
        let newlines = skim::newlines(simd, bytes);
        let whole_lines = &bytes[..newlines.last().map_or(0, |&end| end as usize)];
        let mut suspects = rules.suspects(simd, whole_lines).into_iter().peekable();
        let mut start = 0;
        for end in newlines.into_iter().map(|end| end as usize) {
            let mut is_plain = self.end.framing == Framing::LineStart;
            while suspects.next_if(|&at| at < end).is_some() {
                is_plain = false;
            }
            match skim::plain_trace_id(simd, &bytes[start..], end - start) {
                Some(id) if is_plain => self.push(Fingerprint::of(id), end + 1 - start),
                _ => self.push_line(&bytes[start..end], end + 1 - start, rules),
            }
            start = end + 1;
        }
    }

    #[inline(never)]
    fn push_line(&mut self, line: &[u8], stream_bytes: usize, rules: &Rules) {
        let span = match std::mem::take(&mut self.end.framing) {
            Framing::InsideLongLine => Err(Some(Malformed::TooLong)),
            _ if line.is_empty() => Err(None),
            _ => Span::parse(line).map_err(Some),
        };
        let fingerprint = match span {
            Ok(span) => {
                if rules.is_error(span.tags) {
                    self.note_error(span.trace_id);
                }
                Fingerprint::of(span.trace_id)
            }
            Err(defect) => {
                defect.inspect(|&defect| self.note_malformed(defect));
                Fingerprint::NONE
            }
        };
        self.push(fingerprint, stream_bytes);
    }

    #[inline(always)]
    fn push(&mut self, fingerprint: Fingerprint, stream_bytes: usize) {
        self.end.position.0 += 1;
        self.end.offset += stream_bytes as u64;
        self.end.digest = (self.end.digest.rotate_left(7) ^ u64::from(fingerprint.0))
            .wrapping_add(self.end.offset << 32);
        self.fingerprints.push(fingerprint);
        self.line_ends.push((self.end.offset - self.start.offset) as u32);
    }

    fn note_error(&mut self, trace_id: &[u8]) {
        let id = TraceId::parse(trace_id).expect("the line was validated");
        self.errors.push((self.fingerprints.len() as u32, id));
        self.end.errors += 1;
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

    /// The lines at `positions` that pass `filter`, in order: each one's position, and its bytes
    /// counted from the block's start, newline included.
    pub fn matches<'a>(
        &'a self,
        positions: &Positions,
        filter: &'a Filter,
    ) -> impl Iterator<Item = (Position, Range<usize>)> + 'a {
        let lines = self.lines_at(positions);
        let fingerprints = lines.clone().zip(&self.fingerprints[lines]);
        fingerprints.filter(|&(_, &print)| filter.passes(print) && print != Fingerprint::NONE).map(
            |(line, _)| {
                let bytes = self.line_start(line) as usize..self.line_ends[line] as usize;
                (self.start.position + line as u64, bytes)
            },
        )
    }

    /// Whether `line`, read from the stream again, is still the span indexed at `position`.
    pub fn recognises(&self, position: Position, line: &[u8]) -> bool {
        let id = &line[..memchr::memchr(b'|', line).unwrap_or(0)];
        self.fingerprints[(position - self.start.position) as usize] == Fingerprint::of(id)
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
