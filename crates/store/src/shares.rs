//! The shares into which readers divide the output.

use derive_more::Display;
use etg_core::Plan;
use etg_span::{Secret, Shard, TraceId, TraceKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One of the equal ranges of trace keys into which the output is divided. A trace and its late records are in the same.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[display("share {} of {count}", index + 1)]
pub struct Share {
    count: u32,
    index: u32,
}

impl Share {
    /// All of the output.
    pub const WHOLE: Self = Self { count: 1, index: 0 };
    /// The most shares that an export can have.
    pub const COUNT_MAX: u32 = 64;

    /// Each of `count` shares, which must be a power of two.
    pub fn all(count: u32) -> impl Iterator<Item = Self> {
        assert!(count.is_power_of_two());
        (0..count).map(move |index| Self { count, index })
    }

    /// How many shares of its size there are.
    pub fn count(self) -> u32 {
        self.count
    }

    /// Its number among the shares of all sizes: 1 is the whole, 2 and 3 are its halves, and so on.
    pub fn number(self) -> u32 {
        self.count + self.index
    }

    /// The share of which it is a half.
    pub fn parent(self) -> Option<Self> {
        (self.count > 1).then_some(Self { count: self.count / 2, index: self.index / 2 })
    }

    /// This share, its parent, and so on up to the whole.
    pub fn lineage(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |share| share.parent())
    }

    /// Whether it is the share with this [`number`](Self::number), or the first of those into which that was divided.
    pub(crate) fn inherits_from(self, number: u32) -> bool {
        let is_first = |it: Self| it.index * self.count == self.index * it.count;
        self.lineage().any(|it| it.number() == number && is_first(it))
    }

    /// Whether it has this `place`, if the shares divide so many `places` instead of the keys.
    pub fn has_place(self, place: u32, places: u32) -> bool {
        place * self.count / places == self.index
    }

    /// Whether a part may have traces of this share.
    pub(crate) fn has_part(self, plan: &Plan, shard: Shard) -> bool {
        if plan.table.is_some() {
            return shard.overlapping(plan.shards, self.count).any(|it| it.index() == self.index);
        }
        // A reach in lines makes no late records, so its parts go to the shares as wholes.
        let hash = xxh3_64_with_seed(&shard.index().to_le_bytes(), plan.window.0);
        TraceKey(hash).shard(self.count) == self.index
    }

    /// Whether a trace belongs to it, in a part that its [reader](crate::Output::with_share) has returned.
    pub fn has_trace(self, plan: &Plan, id: TraceId, secret: Secret) -> bool {
        self.count == 1 || plan.table.is_none() || id.key(secret).shard(self.count) == self.index
    }
}
