//! Shows that a row has copies, although it has too many spans to remember them.
//!
//! Its [Bloom filter](super::bloom) counts 500,000 spans to within 1,250, and so cannot tell a few copies from new spans. But one span in
//! 64 is a *witness*, by its hash, and those are remembered. A request of 400 spans that comes twice has a witness in all but one
//! case of 500. Whether a witness has come twice does not depend on the order of pulling, so every table finds the same.
//!
//! Two witnesses look alike in one of 140 traces at the cap. That only lets such a trace grow by the filter's error before it is cut.

use etg_index::{EntryHash, EntryKind};
use serde::{Deserialize, Serialize};

const ONE_IN: u64 = 64;
/// They take 32 KiB. A trace that has more has about 524,000 spans, and is over the cap with or without copies.
const COUNT_MAX: usize = 8 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Witnesses {
    /// One has come twice, or they are too many.
    may_have_copy: bool,
    /// Their hashes in order, from when the row overflows until that is set. The box keeps all other rows small.
    #[expect(clippy::box_collection)]
    hashes: Option<Box<Vec<u32>>>,
}

/// A short hash of the entry with this `hash`, if it is a witness.
fn as_witness(hash: EntryHash) -> Option<u32> {
    let mixed = xxhash_rust::xxh3::xxh3_64_with_seed(&hash.0.to_le_bytes(), 1);
    (hash.kind() == EntryKind::Span && mixed.is_multiple_of(ONE_IN)).then_some((mixed >> 32) as u32)
}

impl Witnesses {
    /// Takes in an entry that the row does not remember.
    pub fn insert(&mut self, hash: EntryHash) {
        let Some(short) = as_witness(hash).filter(|_| !self.may_have_copy) else { return };
        let hashes = self.hashes.get_or_insert_default();
        match hashes.binary_search(&short) {
            Err(place) if hashes.len() < COUNT_MAX => hashes.insert(place, short),
            _ => self.note_copy(hash),
        }
    }

    /// Takes in an entry that is known to have come before.
    pub fn note_copy(&mut self, hash: EntryHash) {
        if as_witness(hash).is_some() {
            *self = Self { may_have_copy: true, hashes: None };
        }
    }

    pub fn may_have_copy(&self) -> bool {
        self.may_have_copy
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.hashes.as_ref().map_or(0, |it| 4 * it.capacity())
    }
}
