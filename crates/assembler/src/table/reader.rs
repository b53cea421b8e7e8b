//! Reads the spans of a large row, a chunk at a time.

use etg_lsm::Extent;

use super::rows::Kept;
use super::spans::{Span, Spans};
use crate::sorter::SpillError;

/// Gives a row's spans from owned blocks, and then those ahead that it does not know to be copies of them.
pub struct SpanReader<'a> {
    spans: &'a Spans,
    kept: &'a Kept,
    /// What is left of the current chain, and whether that is the one of the spans ahead.
    chain: (Extent, bool),
    chunk: Vec<u8>,
    /// Where the next span is in `chunk`, and in the arena.
    next: (usize, u64),
    from: u64,
}

/// A span as the arena has it.
pub struct Stored<'a> {
    pub span: Span<'a>,
    pub pushed_at: u64,
    /// Its block is not owned yet.
    pub is_ahead: bool,
    /// What [`Spans::parse`] takes.
    pub encoded: &'a [u8],
}

impl<'a> SpanReader<'a> {
    pub fn new(spans: &'a Spans, kept: &'a Kept) -> Self {
        Self { spans, kept, chain: (kept.spans, false), chunk: Vec::new(), next: (0, 0), from: 0 }
    }

    /// Gives only those ahead.
    pub fn ahead(spans: &'a Spans, kept: &'a Kept) -> Self {
        Self { chain: (kept.spans_ahead, true), ..Self::new(spans, kept) }
    }

    /// Leaves out the owned spans that were pushed before this `place` in the arena, or most of them.
    pub fn since(self, place: u64) -> Self {
        Self { from: place, ..self }
    }

    pub fn next(&mut self) -> Result<Option<Stored<'_>>, SpillError> {
        loop {
            let (at, pushed_at) = self.next;
            if at < self.chunk.len() {
                let (Span { hash, .. }, length) = self.spans.parse(&self.chunk[at..]);
                self.next = (at + length, pushed_at + length as u64);
                if self.chain.1 && self.kept.row.pulled.has(hash) {
                    continue;
                }
                let encoded = &self.chunk[at..at + length];
                let (span, is_ahead) = (self.spans.parse(encoded).0, self.chain.1);
                return Ok(Some(Stored { span, pushed_at, is_ahead, encoded }));
            }
            self.chunk.clear();
            // A chain leads from the newest chunk to the oldest.
            if !self.chain.1 && self.chain.0.end() <= self.from {
                self.chain.0 = Extent::default();
            }
            match self.spans.pop_chunk(&mut self.chain.0, &mut self.chunk)? {
                Some(next) => self.next = next,
                None if self.chain.1 => return Ok(None),
                None => self.chain = (self.kept.spans_ahead, true),
            }
        }
    }
}
