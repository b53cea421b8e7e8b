//! The block indexes that a collector holds, within its limit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use etg_core::{Block, Offset, StreamId, WindowId};
use etg_source::CachedBlock;
use tracing::warn;

use crate::throttle::Throttle;

const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// About what the cache's own structures take for each block.
const OVERHEAD_BYTES: usize = size_of::<CachedBlock>() + 256;

/// Two planners, or a repeated call, may have made different blocks from one start.
type Key = (StreamId, Offset, u32, u64);

fn key(block: &Block) -> Key {
    (block.stream, block.start.offset, block.start.skip_bytes, block.digest)
}

/// Blocks are ordered by the plan that lists them, and the oldest go first. Every window goes through
/// its lookback from the start, so evicting the least recently used would always drop the very block
/// that is needed next.
pub struct Cache {
    bytes_max: usize,
    bytes: usize,
    blocks: BTreeMap<Key, (WindowId, Arc<CachedBlock>)>,
    by_age: BTreeSet<(WindowId, Key)>,
    /// Those of `by_age` that can be made smaller, which is tried before any is dropped.
    compressible: BTreeSet<(WindowId, Key)>,
    warnings: Throttle,
}

impl Cache {
    pub fn new(bytes_max: usize) -> Self {
        let (blocks, by_age, compressible) = Default::default();
        let warnings = Throttle::new(1, WARNING_INTERVAL);
        Self { bytes_max, bytes: 0, blocks, by_age, compressible, warnings }
    }

    /// The memory that `cached` takes in the cache.
    pub fn bytes_of(cached: &CachedBlock) -> usize {
        cached.heap_bytes() + OVERHEAD_BYTES
    }

    /// The index of `block`, if it is held. The caller knows which plan lists the block, which was
    /// only a guess when it was indexed.
    pub fn get(&mut self, block: &Block, listed_in: WindowId) -> Option<Arc<CachedBlock>> {
        let (guess, cached) =
            self.blocks.get(&key(block)).filter(|held| held.1.block == *block)?.clone();
        if guess != listed_in {
            self.link(listed_in, cached.clone());
        }
        Some(cached)
    }

    /// Keeps a block. It stays until the next is inserted, even if it alone is over the limit.
    pub fn insert(&mut self, listed_in: WindowId, cached: Arc<CachedBlock>) {
        self.shrink_to(self.bytes_max.saturating_sub(Self::bytes_of(&cached)));
        self.link(listed_in, cached);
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
        while self.bytes > bytes {
            if let Some((listed_in, key)) = self.compressible.pop_first() {
                let mut cached = self.unlink(key).expect("it is listed");
                // A block that is being pulled from stays as it is.
                Arc::get_mut(&mut cached).into_iter().for_each(|cached| cached.index.compress());
                self.link(listed_in, cached);
                self.compressible.remove(&(listed_in, key));
                continue;
            }
            let Some(&(_, oldest)) = self.by_age.first() else { return };
            self.unlink(oldest);
            if self.warnings.allows() {
                warn!(
                    "what windows look back on does not fit this collector's memory, so blocks are \
                     read again; if this goes on, give more --memory, or a shorter lookback or reach"
                );
            }
        }
    }

    fn link(&mut self, listed_in: WindowId, cached: Arc<CachedBlock>) {
        let key = key(&cached.block);
        self.unlink(key);
        self.bytes += Self::bytes_of(&cached);
        self.by_age.insert((listed_in, key));
        self.compressible.extend(cached.index.can_compress().then_some((listed_in, key)));
        self.blocks.insert(key, (listed_in, cached));
    }

    fn unlink(&mut self, key: Key) -> Option<Arc<CachedBlock>> {
        let (listed_in, cached) = self.blocks.remove(&key)?;
        self.bytes -= Self::bytes_of(&cached);
        self.by_age.remove(&(listed_in, key));
        self.compressible.remove(&(listed_in, key));
        Some(cached)
    }
}
