//! Lets the traces pass that meet the user's conditions.

use std::collections::BTreeSet;

use etg_span::TraceId;
use etg_store::{Manifest, TracePiece};
use etg_trace::{Criteria, Decoder};

use crate::commands::show::spellings;

/// A very large trace is matched against the criteria by this much of its beginning, and is then
/// printed either whole or not at all.
const MATCHED_BYTES_MAX: usize = 64 << 20;

pub struct TraceFilter {
    criteria: Criteria,
    /// The spellings of the wanted ID, if there is one.
    ids: Option<BTreeSet<TraceId>>,
    decoder: Decoder,
    /// The pieces of the current trace, buffered until it is known whether the trace matches.
    buffered: Vec<TracePiece>,
    passes: Option<bool>,
}

impl TraceFilter {
    pub fn new(criteria: Criteria, manifest: &Manifest) -> Self {
        let decoder = Decoder::new(manifest.input, manifest.rules());
        let ids = criteria.id.map(|id| spellings(id, manifest.input));
        Self { criteria, ids, decoder, buffered: Vec::new(), passes: None }
    }

    /// Takes the next piece, and returns those that are now known to pass.
    pub fn take(&mut self, piece: TracePiece) -> impl Iterator<Item = TracePiece> {
        self.decoder.follow(&piece.plan);
        let is_last = piece.is_last;
        self.buffered.push(piece);
        let passes = self.passes.or_else(|| self.evaluate());
        self.passes = passes.filter(|_| !is_last);
        let decided = passes.map_or(0, |_| self.buffered.len());
        self.buffered.drain(..decided).filter(move |_| passes == Some(true))
    }

    /// Whether the current trace matches, or `None` until enough of it is buffered.
    fn evaluate(&self) -> Option<bool> {
        let piece = self.buffered.last()?;
        if self.ids.as_ref().is_some_and(|ids| !ids.contains(&piece.id)) {
            return Some(false);
        }
        if self.criteria == (Criteria { id: self.criteria.id, ..Criteria::default() }) {
            return Some(true);
        }
        let bytes: usize = self.buffered.iter().map(|it| it.whole_bytes).sum();
        let trace = || self.decoder.trace(self.buffered.iter().flat_map(TracePiece::items));
        (piece.is_last || bytes >= MATCHED_BYTES_MAX)
            .then(|| trace().is_some_and(|trace| self.criteria.matches(&trace)))
    }
}
