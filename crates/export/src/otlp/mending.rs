//! Makes traces whole at the backend after [early pieces](etg_core::SentEarly) of them were lost.
//!
//! The export leaves a piece's spans out of what follows, even while the piece waits in the backlog or is set aside. Retention, damage
//! or an operator can then remove the piece. But the released trace has all spans. So a second reader follows the export from the
//! place of the loss, and sends only those spans that pieces have had, and only of the traces that were held at that place.
//!
//! For example, the pieces of window 10 are lost. A trace with pieces in the windows 9 and 10 is released in window 30, and the
//! spans of both are sent again. Nothing is sent again of a trace whose first piece is in window 11.

use std::time::Instant;

use etg_core::WindowId;
use etg_store::{Checkpoint, Store, StoreError};
use serde::{Deserialize, Serialize};

use super::backlog::{RETRY_BACKOFF_MAX, backoff};

/// How far that second reader is. It is saved with the checkpoint, and retention waits for its `start`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mending {
    /// Where it goes on.
    pub start: Checkpoint,
    /// The last window of which a piece is lost.
    pub last_lost: WindowId,
}

impl Mending {
    /// What a mending that is `under_way` becomes once pieces of the windows from `first` to `last` are lost.
    pub fn after_loss(under_way: Option<Self>, (first, last): (WindowId, WindowId)) -> Self {
        let start = Checkpoint { window: first, ..Checkpoint::default() };
        under_way.map_or(Self { start, last_lost: last }, |it| Self {
            start: start.min(it.start),
            last_lost: last.max(it.last_lost),
        })
    }

    /// Whether every trace that may have lost a piece was released before its start.
    pub async fn is_over(self, store: &Store) -> Result<bool, StoreError> {
        // The export may be waiting for the plan of the start itself.
        let Some(previous) = self.start.window.0.checked_sub(1) else { return Ok(false) };
        match store.plan_outline(WindowId(previous)).await {
            Err(StoreError::Damaged { .. } | StoreError::Expired { .. }) => Ok(false),
            plan => Ok(plan?.is_some_and(|plan| {
                plan.table.as_ref().is_some_and(|it| it.pending_from > self.last_lost)
            })),
        }
    }
}

/// When the mending may go on. It rests while the backend refuses its spans.
#[derive(Default)]
pub struct Pace {
    failures: u32,
    due: Option<Instant>,
}

impl Pace {
    pub fn is_due(&self) -> bool {
        self.due <= Some(Instant::now())
    }

    pub fn postpone(&mut self) {
        self.due = Some(Instant::now() + backoff(self.failures, RETRY_BACKOFF_MAX));
        self.failures += 1;
    }
}
