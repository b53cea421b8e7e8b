//! A Bloom filter for the spans of a row that has too many to remember them.

use etg_index::EntryHash;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// As much as the hashes that it replaces. It mistakes one new span in 300 for a copy among 280,000, and one in 50
/// among 500,000.
const BYTES: usize = 512 << 10;
const PROBES: u64 = 4;

/// It takes no memory while it is empty.
#[derive(Clone, Debug, Default)]
pub(super) struct Bloom(Vec<u8>);

/// The bytes that stand for `hash`, and the bit in each.
fn bits(hash: EntryHash) -> impl Iterator<Item = (usize, u8)> {
    let mixed = xxhash_rust::xxh3::xxh3_64(&hash.0.to_le_bytes());
    let bits = (0..PROBES).map(move |n| mixed.wrapping_add(n * (mixed >> 32 | 1)) as usize);
    bits.map(|bit| (bit / 8 % BYTES, 1 << (bit % 8)))
}

impl Bloom {
    pub fn insert(&mut self, hash: EntryHash) {
        self.0.resize(BYTES, 0);
        bits(hash).for_each(|(byte, bit)| self.0[byte] |= bit);
    }

    pub fn may_contain(&self, hash: EntryHash) -> bool {
        self.0.len() == BYTES && bits(hash).all(|(byte, bit)| self.0[byte] & bit != 0)
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity()
    }
}

impl Serialize for Bloom {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Bloom {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Self(bytes.into()))
    }
}
