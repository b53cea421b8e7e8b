//! The ways in which the repair of a part fails.

use etg_core::Version;
use etg_rpc::protocol::CallError;
use etg_source::SourceError;
use etg_store::StoreError;

/// Why a part was not rebuilt.
///
/// Every variant but [`Self::Unavailable`] is evidence that something is gone, and lets an operator give the part up. So it
/// must come from an answer of the store or the streams. A failure that shows nothing about the data is `Unavailable`.
#[derive(Debug, thiserror::Error)]
pub enum RebuildError {
    /// Neither the part nor a later plan has its digest.
    #[error("no record of its text is left; if no stream has changed, give --trust-streams")]
    NoDigest,
    /// It came out with another digest. The text names the ranges that its window reads.
    #[error("it would not be what was output, so a stream has changed; restore lines {0}")]
    Differs(String),
    /// Its plan is of this older version, and neither its digest nor its records confirm what today's rules give.
    #[error(
        "it was made under version {0}, and too little is left of it to tell what those rules gave; restore it from a backup"
    )]
    OtherRules(Version),
    /// The streams no longer have what its window reads. The text says what they lack.
    #[error("{0}")]
    InputIsGone(String),
    /// The part was made with the help of a saved table, which knew of segments that a short log has dropped.
    #[error("the streams no longer have all that it was made from, nor has the saved table")]
    TableIsGone,
    /// Only a stand-in is left of its plan.
    #[error("its plan is lost")]
    PlanIsGone,
    /// The records of an earlier part are lost too.
    #[error("it needs the records of an earlier part: {0}")]
    RecordsAreGone(String),
    /// Neither the log nor a saved row has the spans of a held trace.
    #[error("{0}")]
    HeldSpansAreGone(String),
    /// The attempt itself has failed, as for lack of room, rights, descriptors or a network. Another may succeed.
    #[error("{0}")]
    Unavailable(String),
}

impl RebuildError {
    /// Whether every attempt would fail, on any machine, unless an operator restores something.
    pub fn is_lasting(&self) -> bool {
        !matches!(self, Self::Unavailable(_))
    }
}

impl From<CallError> for RebuildError {
    fn from(error: CallError) -> Self {
        match error {
            CallError::StreamChanged(how) => Self::InputIsGone(how),
            CallError::Damaged(reason) => Self::RecordsAreGone(reason),
            CallError::Lost(reason) => Self::HeldSpansAreGone(reason),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<SourceError> for RebuildError {
    fn from(error: SourceError) -> Self {
        match error {
            SourceError::Changed(_) => Self::InputIsGone(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<StoreError> for RebuildError {
    fn from(error: StoreError) -> Self {
        Self::Unavailable(error.to_string())
    }
}
