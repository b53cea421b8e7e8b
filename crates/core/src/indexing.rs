//! What the planner asks of collectors, and what they answer.

use etg_stream::Interval;
use serde::{Deserialize, Serialize};

use crate::IndexedBlock;

/// A request to index one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct IndexRequest {
    /// The block starts where this does, and ends there at the latest.
    pub interval: Interval,
    /// The block is to end once it has about this many bytes.
    pub bytes_max: usize,
    /// The planner has set aside this much memory for the block's error spans.
    pub error_bytes_max: usize,
    /// A stream's collectors take turns by this number.
    pub turn: u64,
}
crate::growable!(IndexRequest);

/// What became of an [`IndexRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every outcome is a block")]
pub enum IndexOutcome {
    /// A block, and why it ends where it does. Unless it is full, it may be empty.
    Block(IndexedBlock, Stop),
    /// The collector did not get to this request, which should be made again at once.
    Deferred,
    /// The block's error spans take this many bytes, which is more than was set aside.
    TooManyErrors(usize),
    /// No copy of the stream reaches the interval's end, although one once seemed to.
    BeyondEnd,
}

/// Why a block ends where it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stop {
    /// It is large enough, and its interval has more.
    Full,
    /// It has all that was left of its interval.
    IntervalEnd,
    /// An open transaction hides the rest of its interval.
    OpenTransaction,
}

/// How many spans collectors can keep in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Capacity {
    /// So many can be searched without reading their blocks again.
    pub searchable_spans: u64,
    /// So many can also be pulled without a fetch from a remote source.
    pub pullable_spans: u64,
}
crate::growable!(Capacity);

/// Whether producers could write to a stream throughout some time, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Availability {
    /// The stream has failed, or was not watched all the time.
    InDoubt,
    /// It was slow for a moment, or had no leader, but no request has failed.
    Stalled,
    /// Every query for its end was answered promptly.
    Steady,
}
