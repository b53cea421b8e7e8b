//! A Bloom filter for the spans of a row that has too many to remember them.

use etg_index::EntryHash;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// With the [witnesses](super::witnesses), this is as much as the hashes that it replaces. It mistakes one new span in 260 for a
/// copy among 280,000, and one in 40 among 500,000.
const BYTES: usize = 480 << 10;
const PROBES: u64 = 4;
/// Among 500,000 hashes, [`Bloom::estimated_count`] has a standard deviation of under 200. This is over six of those.
pub(super) const COUNT_ERROR_MAX: u64 = 1_250;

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

    /// About how many distinct hashes it has had, going by the share of its bits that are still clear. Neither copies
    /// nor the order change that. It uses only integers, so that every machine gets the same result.
    pub fn estimated_count(&self) -> u64 {
        const HASHES_PER_STEP: u64 = 64;
        const FRACTION_BITS: u32 = 24;
        let words = self.0.as_chunks().0.iter();
        let set_bits: u64 = words.map(|&it| u64::from(u64::from_le_bytes(it).count_ones())).sum();
        let (bits, mut count) = (8 * BYTES as u64, 0);
        let mut expected_clear = bits << FRACTION_BITS;
        while expected_clear >> FRACTION_BITS > bits - set_bits {
            expected_clear -= expected_clear * PROBES * HASHES_PER_STEP / bits;
            count += HASHES_PER_STEP;
        }
        count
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
