//! What a checkpoint of a [saved table](crate::tables) says.

use std::ops::Range;

use etg_core::{Look, Version, WindowId};
use etg_span::TraceKey;
use etg_stream::LogicalTime;
use etg_table::IndexKind;
use serde::{Deserialize, Serialize};

/// The files that hold one shard's indexes, up to some window. It is stored as JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableCheckpoint {
    /// That of the newest plan that it covers.
    pub version: Version,
    /// Its place in the chain, from 1.
    pub number: u64,
    /// The files have what the windows before this one have added.
    pub below: WindowId,
    /// That includes the postings of all that entered before this time.
    pub saved_until: LogicalTime,
    /// The postings of earlier plans than this may have been deleted.
    pub postings_from: WindowId,
    /// The records and late spans of earlier windows than this may have been deleted.
    pub records_from: WindowId,
    /// The records that earlier windows than this have made of sampled traces may have been deleted.
    #[serde(default)]
    pub sampled_records_from: WindowId,
    /// The rows that earlier windows than this have saved may have been deleted.
    pub rows_from: WindowId,
    /// The saved rows have all that any row needs of the blocks that entered before this time.
    pub pulls_from: LogicalTime,
    /// Some block that entered before this time was dropped while its postings were lost, as this window has found.
    pub unknown_before: (LogicalTime, WindowId),
    /// The healthy traces of those windows whose answers are in no part yet.
    pub looks: Vec<Look>,
    /// Under heavy traffic, what has had a look.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub strata: Option<Strata>,
    /// Some healthy traces that still lack an answer, as the assembler encodes them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub followed: Vec<u8>,
    /// The files.
    pub files: Vec<SortedFile>,
}

/// The kinds of span of which a shard has looked at an example.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strata {
    /// Their hashes, by about the time of that.
    pub taken: Vec<(LogicalTime, Vec<u64>)>,
    /// Those looks have used up the shard's turns until this time.
    pub owes_until: LogicalTime,
}

/// Describes a sorted file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortedFile {
    /// The index that it is part of.
    pub kind: IndexKind,
    /// The checkpoint that it was written for.
    pub written_for: u64,
    /// A hash of its [`FileIndex`](etg_lsm::FileIndex), which has a checksum for each page.
    pub checksum: u64,
    /// Where that index lies. It ends the file.
    pub index: Range<u32>,
    /// All its values come from these windows.
    pub windows: Range<WindowId>,
    /// All its keys lie in this range.
    pub keys: KeyRange,
    /// How often its values have been merged since they were first saved.
    pub level: u8,
}

/// The keys that begin with the same so many bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    first: u64,
    bits: u32,
}

impl KeyRange {
    /// Its lowest and its highest key.
    pub fn ends(self) -> (TraceKey, TraceKey) {
        (TraceKey(self.first), TraceKey(self.first | u64::MAX.unbounded_shr(self.bits)))
    }

    /// Divides it into a power of two of equal ranges, which is at least `count` if there are enough keys.
    pub fn split(self, count: u64) -> impl Iterator<Item = Self> {
        let bits = (self.bits + count.next_power_of_two().ilog2()).min(32).max(self.bits);
        (0..1u64 << (bits - self.bits))
            .map(move |n| Self { first: self.first | n.unbounded_shl(64 - bits), bits })
    }
}
