//! Which spans an export leaves out, because it has sent them before their trace was released.

use serde::{Deserialize, Serialize};

use crate::{TraceNotes, WindowId};

const NEVER: WindowId = WindowId(u64::MAX);

/// The windows of which an export sends every [early piece](TraceNotes::is_early_piece). It is part of the export's checkpoint.
///
/// All that lies before a checkpoint was accepted, or is kept to be sent again. So if a trace's
/// [first piece](TraceNotes::first_piece_in) is of these windows, the backend gets all spans that its pieces have had. Any other
/// trace is sent whole. If a piece is lost before it was accepted, the export sends its spans once more when their trace is released.
///
/// For example, an export that is given `--early` in window 10 has the windows from 11 on. Of a trace
/// that is released in window 30, it sends only the new spans if the first piece was in window 12, and all if that was in window 9.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentEarly {
    from: WindowId,
    until: WindowId,
}

impl SentEarly {
    /// Whether it has no window.
    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }

    /// What it becomes if the export `is_early` or not from `window` on.
    #[must_use]
    pub fn switched(self, is_early: bool, window: WindowId) -> Self {
        match (self.until == NEVER, is_early) {
            (false, true) => Self { from: window, until: NEVER },
            (true, false) => Self { until: window, ..self },
            _ => self,
        }
    }

    /// The export may have missed a piece before `window`.
    pub fn miss_before(&mut self, window: WindowId) {
        if !self.is_none() {
            self.from = self.from.max(window);
        }
    }

    /// Whether it sends the pieces of `window`. That includes those before a miss, as it may have to send them again.
    pub fn sends_pieces_of(self, window: WindowId) -> bool {
        window < self.until
    }

    /// Whether it sends a snapshot with these `notes` in `window`.
    pub fn sends(self, notes: &TraceNotes, window: WindowId) -> bool {
        notes.is_early_piece && self.sends_pieces_of(window)
    }

    /// Whether it has sent the spans that are marked as having been in an earlier piece, of an output with these `notes` in `window`.
    pub fn has_had_pieces(self, notes: &TraceNotes, window: WindowId) -> bool {
        notes.first_piece_in.is_some_and(|first| self.from <= first && window <= self.until)
    }
}
