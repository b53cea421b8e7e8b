//! The error with which the log refuses a request.

use std::time::Duration;

use etg_store::StoreError;

/// Why a request was not acknowledged. In each case the client should send it again later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    /// The log has reached its size limit or its share of the disk, and has yet to be trimmed or
    /// given more room. The request was not stored.
    #[error("the log has reached its size limit, or has taken its share of the disk")]
    Full,
    /// The log could not be written. The request may have been stored nevertheless.
    #[error("the log cannot be written: {0}")]
    Unavailable(String),
}

impl AppendError {
    /// How long the client should wait before it tries again.
    pub fn retry_after(&self) -> Duration {
        match self {
            Self::Full => Duration::from_secs(5),
            Self::Unavailable(_) => Duration::from_secs(1),
        }
    }
}

impl From<StoreError> for AppendError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Unavailable(reason) => Self::Unavailable(reason),
            error => Self::Unavailable(error.to_string()),
        }
    }
}
