//! The index of one block, and the questions that it answers.

use std::borrow::Cow;
use std::ops::Range;

use super::layout::{CompressedLayout, Layout};
use crate::{
    Counts, ErrorSpan, ErrorSpans, Filter, Fingerprint, Format, Framing, Malformed, MalformedLine,
    TraceId,
};

/// Malformed lines beyond this many in a block are counted, but not kept for a report.
const MALFORMED_KEPT_MAX: usize = 32;
/// A larger layout stays as it is, because decompressing it would take too much memory.
const COMPRESSED_LAYOUT_BYTES_MAX: usize = 4 << 20;

/// The index of one block, built by feeding it the block's bytes in pieces of any size.
///
/// Lines and records are numbered from the block's start, and so are bytes.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct BlockIndex {
    pub(super) format: Format,
    /// How the next byte that is fed is to be read.
    pub(super) framing: Framing,
    pub(super) counts: Counts,
    pub(super) digest: u64,
    /// The block ends the stream with a line that has no newline.
    pub(super) lacks_last_newline: bool,
    /// One for each line, or for each span of the records and each other trace that it links to.
    pub(super) fingerprints: Vec<Fingerprint>,
    /// For each span that links to other traces, its fingerprints: its own, and then theirs.
    pub(super) linking_spans: Vec<Range<u32>>,
    /// For each line, the byte after its newline. For each record, the number of fingerprints up to its end.
    pub(super) line_ends: Vec<u32>,
    /// Where the spans of records lie. Empty for lines, and while it is compressed.
    pub(super) layout: Layout,
    compressed_layout: Option<Box<CompressedLayout>>,
    /// The packed [`ErrorSpans`], until they are taken.
    pub(super) errors: Vec<u8>,
    pub(super) malformed: Vec<MalformedLine>,
}

impl BlockIndex {
    /// The index of an empty block whose first byte is to be read according to `framing`.
    pub fn new(format: Format, framing: Framing) -> Self {
        Self { format, framing, ..Self::default() }
    }

    /// What was indexed so far.
    pub fn counts(&self) -> Counts {
        match self.format {
            Format::Lines => {
                Counts { spans: self.counts.positions - self.counts.malformed, ..self.counts }
            }
            _ => self.counts,
        }
    }

    /// The [`Block::digest`](crate::Block::digest) of what was indexed so far.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// A hash of the fingerprints in `lines`. Unlike [`Self::digest`], it can be had for any range
    /// afterwards, so it serves as the digest of a block that is a piece of this one.
    pub fn piece_digest(&self, lines: &Range<u32>) -> u64 {
        let mix = |digest: u64, it: Fingerprint| {
            (digest ^ u64::from(it.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
        };
        self.fingerprints(lines).fold(0, mix)
    }

    /// How the bytes after the indexed ones are to be read.
    pub fn framing(&self) -> Framing {
        self.framing
    }

    /// The memory that the index needs, error spans aside. It depends only on the block's bytes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.fingerprints[..])
            + size_of_val(&self.linking_spans[..])
            + size_of_val(&self.line_ends[..])
            + self.layout.bytes()
    }

    /// The size of the list that [`Self::finish`] will return.
    pub fn error_bytes(&self) -> usize {
        self.errors.len()
    }

    /// The memory that a finished index holds. [`Self::finish`] has left it no spare capacity.
    pub fn heap_bytes(&self) -> usize {
        self.bytes() + self.compressed_layout.as_ref().map_or(0, |layout| layout.heap_bytes())
    }

    /// Ends indexing. Returns the block's error spans and its first few malformed lines, which the
    /// index itself has no further use for.
    pub fn finish(&mut self) -> (ErrorSpans, Vec<MalformedLine>) {
        self.fingerprints.shrink_to_fit();
        self.linking_spans.shrink_to_fit();
        self.line_ends.shrink_to_fit();
        self.layout.shrink_to_fit();
        let errors = ErrorSpans::from_packed(std::mem::take(&mut self.errors));
        (errors, std::mem::take(&mut self.malformed))
    }

    /// Whether [`Self::compress`] would save memory.
    pub fn can_compress(&self) -> bool {
        (1..=COMPRESSED_LAYOUT_BYTES_MAX).contains(&self.layout.bytes())
    }

    /// Makes a finished index smaller, and from now on slower to give spans.
    pub fn compress(&mut self) {
        if self.can_compress() {
            self.compressed_layout = Some(Box::new(std::mem::take(&mut self.layout).compress()));
        }
    }

    /// For [`Self::item`].
    pub fn layout(&self) -> Cow<'_, Layout> {
        match &self.compressed_layout {
            Some(compressed) => Cow::Owned(compressed.decompress()),
            None => Cow::Borrowed(&self.layout),
        }
    }

    /// The fingerprints of the spans in `lines`, and of the traces that they link to.
    pub fn fingerprints(&self, lines: &Range<u32>) -> impl Iterator<Item = Fingerprint> {
        let all = self.fingerprints[self.spans_in(lines)].iter().copied();
        all.filter(|&fingerprint| fingerprint != Fingerprint::NONE)
    }

    /// The spans in `lines` whose trace passes `filter`, or that link to a trace that does. Each
    /// comes once and in order, as its line or record and its number for [`Self::item`].
    pub fn find<'a>(
        &'a self,
        lines: &Range<u32>,
        filter: &'a Filter,
    ) -> impl Iterator<Item = (u32, u32)> + use<'a> {
        let spans = self.spans_in(lines);
        let found = filter.find(&self.fingerprints[spans.clone()]).map(move |at| spans.start + at);
        let found = found.filter(|&entry| self.fingerprints[entry] != Fingerprint::NONE);
        let mut previous = None;
        let found = found.map(|entry| self.span_of(entry));
        found.filter(move |&span| previous.replace(span) != Some(span)).map(|span| {
            let line = match self.format {
                Format::Lines => span,
                _ => self.line_ends.partition_point(|&end| end as usize <= span),
            };
            (line as u32, span as u32)
        })
    }

    /// The span that a fingerprint belongs to, as its own or as that of one of its links.
    fn span_of(&self, entry: usize) -> usize {
        let next = self.linking_spans.partition_point(|entries| entries.end as usize <= entry);
        self.linking_spans.get(next).map_or(entry, |entries| entry.min(entries.start as usize))
    }

    /// The entry of `line_ends` before that of `line`.
    pub(super) fn line_start(&self, line: usize) -> u32 {
        line.checked_sub(1).map_or(0, |previous| self.line_ends[previous])
    }

    /// Which of the fingerprints belong to `lines`.
    fn spans_in(&self, lines: &Range<u32>) -> Range<usize> {
        let end = self.line_ends.len().min(lines.end as usize);
        let start = end.min(lines.start as usize);
        match self.format {
            Format::Lines => start..end,
            _ => self.line_start(start) as usize..self.line_start(end) as usize,
        }
    }

    /// Records an error span in the line or record that is being indexed.
    pub(super) fn record_error(&mut self, id: TraceId) {
        ErrorSpan::append(&mut self.errors, self.counts.positions as u32, id);
        self.counts.errors += 1;
    }

    /// Records a defect of the line or record that is being indexed.
    pub(super) fn record_malformed(&mut self, defect: Malformed) {
        if self.malformed.len() < MALFORMED_KEPT_MAX {
            self.malformed.push(MalformedLine { line: self.counts.positions as u32, defect });
        }
        self.counts.malformed += 1;
    }
}
