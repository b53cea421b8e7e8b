//! The window rule: a trace belongs to the first window that owns one of its error spans.

use crate::{Fingerprint, TraceId};

/// The traces that one part must hold.
///
/// Made from the error IDs that the window owns, less those found in what it gathers from before.
/// The reach guarantees that an earlier error span of the same trace can be nowhere else.
#[derive(Debug)]
pub struct Wanted {
    /// Sorted. A trace's place here is its rank.
    ids: Vec<TraceId>,
    /// Whether an earlier window has the trace of that rank.
    ceded: Vec<bool>,
}

impl Wanted {
    /// Starts from the IDs of the error spans that the window owns, in any order and repeated.
    pub fn new(mut owned: Vec<TraceId>) -> Self {
        owned.sort_unstable();
        owned.dedup();
        Self { ceded: vec![false; owned.len()], ids: owned }
    }

    /// Leaves a trace with an error span before the window to the window that owns that span.
    pub fn cede(&mut self, id: TraceId) {
        if let Ok(rank) = self.ids.binary_search(&id) {
            self.ceded[rank] = true;
        }
    }

    /// Whether no trace is wanted.
    pub fn is_empty(&self) -> bool {
        self.ceded.iter().all(|&ceded| ceded)
    }

    /// A number that orders this trace within the part, if it is wanted.
    pub fn rank(&self, id: TraceId) -> Option<u32> {
        let rank = self.ids.binary_search(&id).ok()?;
        (!self.ceded[rank]).then_some(rank as u32)
    }

    /// The fingerprints of the wanted traces.
    pub fn fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        let kept = self.ids.iter().zip(&self.ceded).filter(|&(_, &ceded)| !ceded);
        kept.map(|(id, _)| id.fingerprint())
    }
}
