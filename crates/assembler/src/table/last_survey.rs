//! Spares a held row another survey of its spans while that could change nothing.
//!
//! A plan has all rows examined whenever a wait for some sender ends, which can be in every window. Whether a row stays held
//! depends on the window, on the row, and on four findings in its spans. Those findings change only with the row's entries,
//! the settings and the verdicts. So a row remembers them, and the decision is tried on them first.
//! Only the outcome "hold" is trusted, so no part depends on what a table remembers.

use etg_core::WindowId;
use etg_table::{Decision, Findings, Row, Window};
use serde::{Deserialize, Serialize};

/// What was found in the spans of a row that had nothing ahead.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LastSurvey {
    window: WindowId,
    /// How many entries had been pulled.
    entries: u64,
    spans: u32,
    is_large: bool,
    pub has_open_ends: bool,
    pub last_end_millis: u64,
}

impl LastSurvey {
    /// Remembers the `findings` of `window`, unless they rest on entries of `row` that are not owned yet.
    pub fn new(window: WindowId, row: &Row, findings: &Findings) -> Option<Self> {
        let Findings { spans, is_large, has_open_ends, last_end_millis, .. } = *findings;
        let entries = row.pulled.entries();
        (row.entries_ahead() == 0).then_some(Self {
            window,
            entries,
            spans,
            is_large,
            has_open_ends,
            last_end_millis,
        })
    }

    /// Whether it [still holds](Self::still_holds) for an open end, so that no end of a wait for senders can change that.
    pub fn keeps_open(self, row: &Row, window: &Window, alike_from: WindowId) -> bool {
        self.has_open_ends && window.can_hold() && self.still_holds(row, window, alike_from)
    }

    /// True only if `window` would do nothing with `row`. The windows from `alike_from` on all find the same in the same spans.
    pub fn still_holds(self, row: &Row, window: &Window, alike_from: WindowId) -> bool {
        let Self { spans, is_large, has_open_ends, last_end_millis, .. } = self;
        let findings =
            Findings { spans, is_large, has_open_ends, last_end_millis, ..Findings::default() };
        self.window >= alike_from
            && (row.pulled.entries(), row.entries_ahead()) == (self.entries, 0)
            && !row.lacks_snapshot(window)
            && row.decide(window, &findings, false) == Decision::Hold
    }
}
