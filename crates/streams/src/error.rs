//! What can go wrong with a stream.

use std::io;
use std::ops::Range;

/// Why a block could not be read.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// Someone else may be able to read it, or this node later.
    #[error(transparent)]
    Io(io::Error),
    /// No scan can have made the block that was asked for.
    #[error("no such block")]
    NoSuchBlock,
    /// The stream has lost bytes that were already read.
    #[error("has shrunk: it was truncated or replaced")]
    Shrunk,
    /// The stream holds other bytes than when they were first read.
    #[error("was replaced or rewritten: its bytes are not those that were read before")]
    Replaced,
    /// The stream has bytes past its recorded end.
    #[error("has grown after its end")]
    GrownAfterEnd,
    /// The topic no longer has these offsets.
    #[error("has lost what is still needed: Kafka has deleted offsets {} to {}", .0.start, .0.end - 1)]
    Deleted(Range<u64>),
}

impl ReadError {
    /// What happened to the stream, and what an operator can do about it.
    pub fn with_remedy(&self) -> String {
        match self {
            Self::Deleted(_) => format!("{self}; to go on without them, run `etg accept-gap`"),
            _ => format!("{self}; restore the stream, or start a new store"),
        }
    }
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::Shrunk,
            _ => error.downcast().unwrap_or_else(Self::Io),
        }
    }
}
