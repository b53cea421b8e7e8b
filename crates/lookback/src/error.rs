//! Why the lookback could not be read.

use etg_source::SourceError;
use etg_store::StoreError;

/// Why the lookback could not be read.
#[derive(Debug, thiserror::Error)]
pub enum LookbackError {
    /// The plans or the saved postings could not be read.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A stream could not be read.
    #[error("cannot read a stream: {0}")]
    Source(SourceError),
    /// The streams have too much that no plan lists.
    #[error("the cluster is too far behind for a quick search; `etg show` reads all streams")]
    Behind,
    /// The end of some stream could not be read.
    #[error("the newest spans of some stream cannot be read")]
    Unsearched,
}
