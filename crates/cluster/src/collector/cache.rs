//! The block indexes that a collector holds, within its limit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use etg_core::{Block, Entry, Offset, StreamId, WindowId};
use etg_source::CachedBlock;

/// About what the cache's own structures take for each block.
const OVERHEAD_BYTES: usize = size_of::<CachedBlock>() + 256;

/// Two planners, or a repeated call, may have made different blocks from one start.
type Key = (StreamId, Offset, u32, u64);

fn key(block: &Block) -> Key {
    (block.stream, block.start.offset, block.start.skip_bytes, block.digest)
}

/// Blocks are ordered by the plan that lists them, and the oldest go first. Windows go through the blocks
/// in that order too, so evicting the least recently used would always drop the very block that is
/// needed next.
pub struct Cache {
    bytes_max: usize,
    bytes: usize,
    blocks: BTreeMap<Key, (WindowId, Arc<CachedBlock>)>,
    by_age: BTreeSet<(WindowId, Key)>,
    /// The blocks that were read again last. They are old, and would otherwise push each other out while
    /// the shards are still pulling from them.
    read_again: std::collections::VecDeque<Key>,
    read_again_bytes: usize,
}

impl Cache {
    pub fn new(bytes_max: usize) -> Self {
        let (bytes, blocks, by_age, read_again, read_again_bytes) = Default::default();
        Self { bytes_max, bytes, blocks, by_age, read_again, read_again_bytes }
    }

    /// The memory that `cached` takes in the cache.
    pub fn bytes_of(cached: &CachedBlock) -> usize {
        cached.heap_bytes() + OVERHEAD_BYTES
    }

    /// About the memory that the index of a block of records will take.
    pub fn estimate(block: &Block) -> usize {
        (Entry::BYTES as u64 * (block.counts.spans + 4 * block.counts.positions)) as usize
            + OVERHEAD_BYTES
    }

    /// The index of `block`, if it is held. The caller knows which plan lists the block, which was
    /// only a guess when it was indexed.
    pub fn get(&mut self, block: &Block, listed_in: WindowId) -> Option<Arc<CachedBlock>> {
        let (guess, cached) =
            self.blocks.get(&key(block)).filter(|held| held.1.block == *block)?.clone();
        if guess != listed_in && self.by_age.contains(&(guess, key(block))) {
            self.link(listed_in, cached.clone());
        }
        Some(cached)
    }

    /// Keeps a block. It stays until the next is inserted, even if it alone is over the limit.
    pub fn insert(&mut self, listed_in: WindowId, cached: Arc<CachedBlock>) {
        self.shrink_to(self.bytes_max.saturating_sub(Self::bytes_of(&cached)));
        self.link(listed_in, cached);
    }

    /// The same for a block that was read again. The last few of those are spared from eviction.
    pub fn insert_again(&mut self, listed_in: WindowId, cached: Arc<CachedBlock>) {
        const SPARED_DIVISOR: usize = 4;
        let (spared, bytes) = (key(&cached.block), Self::bytes_of(&cached));
        while self.read_again_bytes + bytes > self.bytes_max / SPARED_DIVISOR
            && self.release_oldest_spared()
        {}
        self.insert(listed_in, cached);
        self.by_age.remove(&(listed_in, spared));
        self.read_again.push_back(spared);
        self.read_again_bytes += bytes;
    }

    fn release_oldest_spared(&mut self) -> bool {
        let Some(key) = self.read_again.pop_front() else { return false };
        let (listed_in, cached) = &self.blocks[&key];
        self.read_again_bytes -= Self::bytes_of(cached);
        self.by_age.insert((*listed_in, key));
        true
    }

    /// Drops the blocks that only plans before `first_plan_needed` list, and any excess over the limit.
    pub fn forget_before(&mut self, first_plan_needed: WindowId) {
        while let Some(&(_, key)) =
            self.by_age.first().filter(|oldest| oldest.0 < first_plan_needed)
        {
            self.unlink(key);
        }
        self.shrink_to(self.bytes_max);
    }

    fn shrink_to(&mut self, bytes: usize) {
        while self.bytes > bytes && (!self.by_age.is_empty() || self.release_oldest_spared()) {
            let &(_, key) = self.by_age.first().expect("it is not empty");
            self.unlink(key);
        }
    }

    fn link(&mut self, listed_in: WindowId, cached: Arc<CachedBlock>) {
        let key = key(&cached.block);
        self.unlink(key);
        self.bytes += Self::bytes_of(&cached);
        self.by_age.insert((listed_in, key));
        self.blocks.insert(key, (listed_in, cached));
    }

    fn unlink(&mut self, key: Key) {
        let Some((listed_in, cached)) = self.blocks.remove(&key) else { return };
        self.bytes -= Self::bytes_of(&cached);
        if !self.by_age.remove(&(listed_in, key)) {
            self.read_again.retain(|&it| it != key);
            self.read_again_bytes -= Self::bytes_of(&cached);
        }
    }
}
