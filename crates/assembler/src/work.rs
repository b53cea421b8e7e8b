//! Counts the work on held rows, so that tests can bound how it grows without measuring time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// What the tables of an assembler have done so far.
#[derive(Debug, Default)]
pub struct Work {
    /// How often a row was fetched only to see whether it needs something.
    pub row_checks: AtomicU64,
    /// How often all spans of a row were read and decoded.
    pub surveys: AtomicU64,
}

impl PartialEq for Work {
    fn eq(&self, other: &Self) -> bool {
        let counts = |work: &Self| [&work.row_checks, &work.surveys].map(|it| it.load(Relaxed));
        counts(self) == counts(other)
    }
}

impl Eq for Work {}
