//! One small index for many old blocks, which says only which of them hold a trace.
//!
//! A [`BlockIndex`](crate::BlockIndex) is searched by testing each of its spans. That suits the last few seconds, where
//! most wanted spans are. But a lookback of five minutes has a hundred times as many spans, and next
//! to none of them is wanted. A merged index is searched by the wanted fingerprints instead, at two
//! memory accesses each, so the cost of a search does not depend on how many spans it covers.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Fingerprint;

/// How many entries a bucket has on average, at most. These fill about one cache line.
const ENTRIES_PER_BUCKET: usize = 16;
/// The bits for a block's number.
const BLOCK_BITS: u32 = MergedIndex::BLOCKS_MAX.ilog2();

/// The distinct pairs of a trace's fingerprint and a block that has a span with it.
///
/// Blocks are numbered from 0 in the order in which they were added. The pairs are sorted, and
/// divided into buckets by the top bits of the fingerprint. An entry need not repeat those bits, and
/// has the block's number in their place. So a pair takes little more than four bytes, although all
/// 32 bits of the fingerprint are kept. They are all needed, as each false match costs a fetch.
#[derive(Debug, PartialEq, Eq)]
pub struct MergedIndex {
    /// How many top bits of a fingerprint choose its bucket.
    bucket_bits: u32,
    /// Where each bucket starts among the entries, and where the last one ends.
    starts: Vec<u32>,
    /// The rest of the fingerprint, shifted to the top, and below it the block's number.
    entries: Vec<u32>,
}

/// A [`MergedIndex`] to which blocks are still being added.
#[derive(Debug, Default)]
pub struct MergedIndexBuilder {
    blocks: usize,
    /// Each is a fingerprint, followed by [`BLOCK_BITS`] for a block's number.
    pairs: Vec<u64>,
}

/// A [`MergedIndex`] as it is saved: the gaps between its sorted pairs, which make short varints.
#[derive(Debug, Serialize, Deserialize)]
pub struct PackedIndex(Vec<u64>);

impl MergedIndexBuilder {
    /// The memory that it needs so far.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.pairs[..])
    }

    /// Adds the next block, whose spans have these `fingerprints`.
    pub fn add(&mut self, fingerprints: impl Iterator<Item = Fingerprint>) {
        assert!(self.blocks < MergedIndex::BLOCKS_MAX, "a block's number must fit its bits");
        let mut distinct = Vec::from_iter(fingerprints);
        // The spans of a trace are often neighbours, and those need not be sorted.
        distinct.dedup();
        distinct.sort_unstable();
        distinct.dedup();
        let pair = |it: &Fingerprint| u64::from(it.0) << BLOCK_BITS | self.blocks as u64;
        self.pairs.extend(distinct.iter().map(pair));
        self.blocks += 1;
    }

    /// The index of the blocks that were added, in the form in which it is saved.
    pub fn finish(mut self) -> PackedIndex {
        self.pairs.sort_unstable();
        let mut previous = 0;
        for pair in &mut self.pairs {
            (*pair, previous) = (*pair - previous, *pair);
        }
        PackedIndex(self.pairs)
    }
}

impl MergedIndex {
    /// The most blocks that one index covers.
    pub const BLOCKS_MAX: usize = 8192;

    /// The index that `packed` describes. `None` unless it is a well-formed one of so many `blocks`.
    pub fn unpack(packed: &PackedIndex, blocks: usize) -> Option<Self> {
        let buckets = (packed.0.len() / ENTRIES_PER_BUCKET).max(blocks).max(2);
        let bucket_bits = buckets.next_power_of_two().ilog2();
        let mut starts = Vec::with_capacity((1 << bucket_bits) + 1);
        let (mut entries, mut pair) = (Vec::with_capacity(packed.0.len()), 0u64);
        for &gap in &packed.0 {
            pair = pair.checked_add(gap)?;
            let fingerprint = u32::try_from(pair >> BLOCK_BITS).ok()?;
            let block = Some(pair as usize % Self::BLOCKS_MAX).filter(|&block| block < blocks)?;
            starts.resize((fingerprint >> (32 - bucket_bits)) as usize + 1, entries.len() as u32);
            entries.push(fingerprint << bucket_bits | block as u32);
        }
        starts.resize((1 << bucket_bits) + 1, entries.len() as u32);
        Some(Self { bucket_bits, starts, entries })
    }

    /// The memory that it holds.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.starts[..]) + size_of_val(&self.entries[..])
    }

    /// The numbers of the blocks that have a span with any of the `wanted` fingerprints.
    pub fn find(&self, wanted: &[Fingerprint]) -> BTreeSet<usize> {
        let mut found = BTreeSet::new();
        for fingerprint in wanted {
            let bucket = (fingerprint.0 >> (32 - self.bucket_bits)) as usize;
            let bucket = self.starts[bucket] as usize..self.starts[bucket + 1] as usize;
            for entry in &self.entries[bucket] {
                // If the rest of the fingerprint is the same, only the block's number is left.
                let block = entry ^ fingerprint.0 << self.bucket_bits;
                if block >> self.bucket_bits == 0 {
                    found.insert(block as usize);
                }
            }
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn fingerprints() -> impl Strategy<Value = Vec<Fingerprint>> {
        let alike = (0..40u32, 0..32u32).prop_map(|(value, shift)| value.rotate_left(shift));
        vec(prop_oneof![any::<u32>(), alike, u32::MAX - 40..].prop_map(Fingerprint), 0..60)
    }

    proptest! {
        #[test]
        fn finds_exactly_the_blocks_with_a_wanted_fingerprint(
            blocks in vec(fingerprints(), 0..40), wanted in fingerprints(),
        ) {
            let mut builder = MergedIndexBuilder::default();
            blocks.iter().for_each(|block| builder.add(block.iter().copied()));
            let index = MergedIndex::unpack(&builder.finish(), blocks.len()).unwrap();
            let has_wanted = |&block: &usize| blocks[block].iter().any(|it| wanted.contains(it));
            prop_assert_eq!(index.find(&wanted), BTreeSet::from_iter((0..blocks.len()).filter(has_wanted)));
        }

        #[test]
        fn garbage_names_no_block_that_is_not_there(
            gaps in vec(prop_oneof![any::<u64>(), 0..5u64, 0..1u64 << 42], 0..5), blocks in 0..=MergedIndex::BLOCKS_MAX,
        ) {
            if let Some(index) = MergedIndex::unpack(&PackedIndex(gaps), blocks) {
                prop_assert!(index.find(&[Fingerprint(0)]).iter().all(|&block| block < blocks));
            }
        }
    }
}
