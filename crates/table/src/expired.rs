//! The mark of a trace that seems to have begun before its lookback.

use etg_core::{Doubt, Doubts};

use crate::row::{Findings, Window};

/// Whether the [expired postings](etg_core::ExpiredPostings) show spans of a trace that its row lacks.
#[derive(Clone, Copy, Debug)]
pub enum ExpiredSpans {
    /// They do.
    Some,
    /// They do not.
    None,
    /// Some of them are lost, and the others do not.
    Unknown,
}

impl ExpiredSpans {
    /// The marks of a trace with these `findings` that has no other.
    pub fn doubts(self, window: &Window, findings: &Findings) -> Doubts {
        let may_be_shortened = window.is_log_short() || !window.plan.revision.is_first();
        let doubt = match self {
            Self::None if findings.predates_expired_postings => Doubt::BeganBeforeLookback,
            Self::None => return Doubts::default(),
            // A wrong clock makes any trace seem old, so that alone marks none.
            Self::Unknown if !findings.is_as_old_as_expired_postings => return Doubts::default(),
            Self::Unknown if may_be_shortened => Doubt::LookbackShortened,
            Self::Some | Self::Unknown => Doubt::BeganBeforeLookback,
        };
        Doubts::default().with(doubt, true)
    }
}
