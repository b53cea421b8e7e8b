//! When a held trace gets an *early piece*: a snapshot that exporters with `--early` send.
//!
//! There are pieces only while the settings [ask for them](etg_core::Settings::exports_early). A piece is due once the
//! trace has new spans and has been quiet for a reach, or has kept growing for [`GROWING_MILLIS`]. The other snapshots
//! are only for the page. They would divide traces that are released seconds later.
//!
//! Each piece has all spans so far. Later pieces, and the trace itself, mark the spans that an earlier piece has had. So an
//! exporter sends each span once without remembering any trace: see [`etg_core::SentEarly`]. A trace that is
//! [too large for snapshots](crate::Pulled::is_giant) gets pieces of only its new spans, so that each is written once before the release.
//!
//! # Invariants
//!
//! 1. **Only a span that a piece has had is in [`Pieces`].** The part that has a piece also has its record.
//! 2. **Pieces change no release**, and no trace's tenant.

use etg_core::{Tenant, TraceNotes, WindowId};
use etg_index::EntryHash;
use etg_stream::LogicalTime;
use serde::{Deserialize, Serialize};

/// A trace that keeps growing gets a piece with its first span after this time, counted from its error or its last piece.
/// At the default reach that span comes within a further 6 s, which leaves 4 s of the promised 20 s for the delivery.
pub(crate) const GROWING_MILLIS: u64 = 10_000;

/// One or more early pieces of a trace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pieces {
    /// The window of the first.
    first_in: WindowId,
    /// How far the streams were indexed at the last.
    pub last_at: LogicalTime,
    /// The [`Findings::spans`](crate::Findings::spans) of the last.
    pub spans: u32,
    /// Their tenant, unless they differ in that. A span that comes later can change it.
    tenant: Option<Tenant>,
    /// The hashes of their spans, sorted. The record of a piece has only those that were new.
    hashes: Vec<[u8; 8]>,
}

impl Pieces {
    /// A piece of so many `spans` in the window of `plan`, of which those with these `hashes` were in no earlier one.
    pub fn new(plan: &etg_core::Plan, spans: u32, tenant: Tenant, hashes: &[EntryHash]) -> Self {
        let mut hashes = Vec::from_iter(hashes.iter().map(|it| it.0.to_le_bytes()));
        hashes.sort_unstable();
        Self {
            first_in: plan.window,
            last_at: plan.indexed_until,
            spans,
            tenant: Some(tenant),
            hashes,
        }
    }

    /// Adds itself to the `others` of its trace. The order does not matter.
    pub fn join(mut self, others: &mut Option<Box<Self>>) {
        let Some(others) = others else { return *others = Some(Box::new(self)) };
        others.first_in = others.first_in.min(self.first_in);
        others.last_at = others.last_at.max(self.last_at);
        others.spans = others.spans.max(self.spans);
        others.tenant.take_if(|it| self.tenant.as_ref() != Some(it));
        others.hashes.append(&mut self.hashes);
        // A stable sort merges the two runs.
        others.hashes.sort();
        others.hashes.dedup();
    }

    /// Adds what exporters must know of them to the `notes` of a later piece, or of the trace itself.
    pub fn add_to(&self, notes: &mut TraceNotes) {
        notes.first_piece_in = Some(self.first_in);
        notes.has_changed_tenant = self.tenant.as_ref() != Some(&notes.tenant);
    }

    /// Whether one of them has had the span with this `hash`.
    #[inline]
    pub fn have_had(&self, hash: EntryHash) -> bool {
        self.hashes.binary_search(&hash.0.to_le_bytes()).is_ok()
    }

    /// About the memory that it takes in a box.
    pub(crate) fn boxed_bytes(&self) -> usize {
        size_of::<Self>()
            + 8 * self.hashes.capacity()
            + self.tenant.as_ref().map_or(0, Tenant::heap_bytes)
    }
}
