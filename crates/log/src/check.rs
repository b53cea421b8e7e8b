//! Checks a segment's claim while the writer goes on with the next segment.
//!
//! A segment counts only if its writer's claim is found to stand afterwards (`claims`), which takes a bucket a round trip. The next
//! segment need not wait for that: the log's second invariant only asks that its predecessor exists.
//!
//! # Invariants
//!
//! 1. **Only a proven claim is checked in this way**, so that a claim which stands is all that its segment needs.
//! 2. **A writer is at most one segment ahead of its checks.** It waits for the check of segment N before it lets N+1 count.
//! 3. **If a check fails or is dropped, the writer goes back to that segment's number**, as after any write with an unknown outcome.

use etg_core::{SlotClaim, SlotEnd};
use tokio::sync::oneshot;

use crate::append_error::AppendError;
use crate::claims;
use crate::floors::Mark;
use crate::log::Log;
use crate::objects::race;
use crate::view::View;

/// The check that a durable segment must pass before its requests are acknowledged.
pub struct Check {
    log: Log,
    claim: SlotClaim,
    holder: u64,
    /// The slot's end with that segment.
    end: SlotEnd,
    copies: usize,
    passed: oneshot::Sender<()>,
}

/// What the writer keeps of a segment whose [`Check`] is under way.
pub struct Unchecked {
    /// The point before the segment.
    pub at: Mark,
    pub end: SlotEnd,
    pub passed: oneshot::Receiver<()>,
}

/// What a [`Check`] has found.
pub enum Verdict {
    /// The segment counts, and so its slot has reached this end.
    Counts(SlotEnd),
    /// The requests must be written again.
    Void,
}

impl Verdict {
    pub fn end(&self) -> Option<SlotEnd> {
        match self {
            Self::Counts(end) => Some(*end),
            Self::Void => None,
        }
    }
}

impl Check {
    /// The check of the segment between `at` and `end`, which the process `holder` has written under `claim`. It sends so many
    /// `copies` of its reads at once.
    pub fn new(
        log: Log,
        (claim, holder): (SlotClaim, u64),
        (at, end): (Mark, SlotEnd),
        copies: usize,
    ) -> (Self, Unchecked) {
        let (sender, passed) = oneshot::channel();
        (Self { log, claim, holder, end, copies, passed: sender }, Unchecked { at, end, passed })
    }

    pub async fn run(self) -> Result<Verdict, AppendError> {
        if race(self.copies, || claims::stands(&self.log.objects, self.claim, self.holder)).await? {
            _ = self.passed.send(());
            return Ok(Verdict::Counts(self.end));
        }
        let floors = View::Whole.floors_with_id(&self.log).await?;
        floors.check_unsealed()?;
        match self.end.end > floors.of(self.end.slot).segment {
            true => Ok(Verdict::Void),
            false => Err(fallen_behind()),
        }
    }
}

/// The error for a segment below its slot's floor, which nobody would read.
pub fn fallen_behind() -> AppendError {
    AppendError::Unavailable("this receiver has fallen behind the deletion of old segments".into())
}
