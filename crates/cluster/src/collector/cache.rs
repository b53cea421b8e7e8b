//! The block indexes that a collector holds, within its limit.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use etg_core::{Block, Entry, Offset, StreamId, WindowId};
use etg_source::CachedBlock;

/// About what the cache's own structures take for each block.
const OVERHEAD_BYTES: usize = size_of::<CachedBlock>() + 192;

/// Two planners, or a repeated call, may have made different blocks from one start.
type Key = (StreamId, Offset, u32, u64);

fn key(block: &Block) -> Key {
    (block.stream, block.start.offset, block.start.skip_bytes, block.digest)
}

/// Blocks leave in the order in which they came. One is wanted for about a reach after it was indexed, or for a
/// moment after it was read again, and having been pulled from says nothing for keeping it longer.
pub struct Cache {
    bytes_max: usize,
    bytes: usize,
    /// Each with the plan that lists it.
    blocks: BTreeMap<Key, (WindowId, Arc<CachedBlock>)>,
    by_age: VecDeque<Key>,
}

impl Cache {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, bytes: 0, blocks: BTreeMap::new(), by_age: VecDeque::new() }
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
        let held = self.blocks.get_mut(&key(block)).filter(|held| held.1.block == *block)?;
        held.0 = listed_in;
        Some(held.1.clone())
    }

    /// Keeps a block. It stays until the next is inserted, even if it alone is over the limit.
    pub fn insert(&mut self, listed_in: WindowId, cached: Arc<CachedBlock>) {
        let (key, bytes) = (key(&cached.block), Self::bytes_of(&cached));
        self.evict(self.bytes_max.saturating_sub(bytes), WindowId(0));
        self.bytes += bytes;
        match self.blocks.insert(key, (listed_in, cached)) {
            Some((_, replaced)) => self.bytes -= Self::bytes_of(&replaced),
            None => self.by_age.push_back(key),
        }
    }

    /// Drops the oldest blocks while only plans before `first_plan_needed` list them, and any excess over the limit.
    pub fn forget_before(&mut self, first_plan_needed: WindowId) {
        self.evict(self.bytes_max, first_plan_needed);
    }

    fn evict(&mut self, bytes_max: usize, first_plan_needed: WindowId) {
        while let Some(oldest) = self
            .by_age
            .pop_front_if(|it| self.bytes > bytes_max || self.blocks[it].0 < first_plan_needed)
        {
            self.bytes -= Self::bytes_of(&self.blocks.remove(&oldest).expect("it is listed").1);
        }
    }
}
