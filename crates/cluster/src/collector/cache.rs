//! The block indexes that a collector holds, within its limit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use etg_core::{Block, Offset, StreamId, WindowId};
use etg_source::CachedBlock;
use tracing::warn;

use super::merging::MergedList;
use crate::protocol::BlockListId;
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
///
/// When memory is short, what is cheapest to do without goes first. That is the index of a block that
/// has been merged, as such a block is asked about only if it matches. Next are the merged indexes,
/// which can be loaded from the store. The other blocks would have to be read again by every window.
pub struct Cache {
    bytes_max: usize,
    bytes: usize,
    blocks: BTreeMap<Key, (WindowId, Arc<CachedBlock>)>,
    by_age: BTreeSet<(WindowId, Key)>,
    /// Those of `by_age` that can be made smaller, which is tried before any is dropped.
    compressible: BTreeSet<(WindowId, Key)>,
    merged: BTreeMap<BlockListId, Arc<MergedList>>,
    /// The last plan that any merged index so far was for.
    merged_until: Option<WindowId>,
    warnings: Throttle,
}

impl Cache {
    pub fn new(bytes_max: usize) -> Self {
        let (blocks, by_age, compressible, merged) = Default::default();
        let warnings = Throttle::new(1, WARNING_INTERVAL);
        Self {
            bytes_max,
            bytes: 0,
            blocks,
            by_age,
            compressible,
            merged,
            merged_until: None,
            warnings,
        }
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

    /// Whether the index of `block` is held.
    pub fn has(&self, block: &Block) -> bool {
        self.blocks.contains_key(&key(block))
    }

    /// The merged index of a list of blocks, if it is held.
    pub fn merged(&self, id: BlockListId) -> Option<Arc<MergedList>> {
        self.merged.get(&id).cloned()
    }

    /// Keeps a merged index, unless there is room only for newer ones.
    pub fn insert_merged(&mut self, list: Arc<MergedList>) {
        self.merged_until = self.merged_until.max(Some(list.id.last_plan));
        self.bytes += list.bytes();
        self.bytes -= self.merged.insert(list.id, list).map_or(0, |old| old.bytes());
        self.shrink_to(self.bytes_max);
    }

    fn drop_oldest_merged(&mut self) {
        self.bytes -= self.merged.pop_first().map_or(0, |(_, list)| list.bytes());
    }

    /// Drops the blocks that only plans before `first_plan_needed` list, and any excess over the limit.
    pub fn forget_before(&mut self, first_plan_needed: WindowId) {
        while let Some(&(_, key)) =
            self.by_age.first().filter(|oldest| oldest.0 < first_plan_needed)
        {
            self.unlink(key);
        }
        while self.merged.first_key_value().is_some_and(|(id, _)| id.last_plan < first_plan_needed)
        {
            self.drop_oldest_merged();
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
            match self.by_age.first().copied() {
                Some((listed_in, key)) if Some(listed_in) <= self.merged_until => {
                    self.unlink(key);
                    continue;
                }
                _ if !self.merged.is_empty() => self.drop_oldest_merged(),
                Some((_, key)) => drop(self.unlink(key)),
                None => return,
            }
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

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use etg_core::planner::IndexRequest;
    use etg_core::{Cursor, Format, Interval, Rules};
    use etg_source::{BlockReader, Files, NewBlock, ReaderLimits};

    use super::*;

    /// The only block of each of so many files.
    async fn blocks(count: u32) -> Vec<Arc<CachedBlock>> {
        let folder = tempfile::tempdir().unwrap();
        let names = Vec::from_iter((0..count).map(|number| format!("{number}.log")));
        names.iter().for_each(|name| std::fs::write(folder.path().join(name), "\n").unwrap());
        let limits = ReaderLimits { readers: 1, cached_bytes: 0, item_bytes: 0 };
        let files = Box::new(Files::new(folder.path(), &names, true));
        let (reader, mut blocks) = (BlockReader::new(files, Format::Lines, limits), Vec::new());
        for stream in (0..count).map(StreamId) {
            let until = reader.source().ends(&[stream]).await.unwrap().ends.remove(0).unwrap();
            let interval = Interval { stream, from: Cursor::default(), until };
            let request = IndexRequest { interval, bytes_max: 100, error_bytes_max: 100, turn: 0 };
            let take = |_, block: Result<NewBlock, _>| {
                blocks.push(Arc::new(block.unwrap().cached));
                ControlFlow::Continue(())
            };
            reader.index(&[request], &Rules::new(&[]), take).await;
        }
        blocks
    }

    /// Evicting the least recently used block would miss all twenty each time.
    #[tokio::test]
    async fn a_lookback_a_little_too_long_is_read_again_only_in_part() {
        let blocks = blocks(20).await;
        let mut cache = Cache::new(18 * Cache::bytes_of(&blocks[0]));
        let mut pass = || {
            let missed = (0..).map(WindowId).zip(&blocks).filter(|&(listed_in, cached)| {
                let is_missed = cache.get(&cached.block, listed_in).is_none();
                if is_missed {
                    cache.insert(listed_in, cached.clone());
                }
                is_missed
            });
            missed.count()
        };
        assert_eq!([pass(), pass(), pass()], [20, 3, 3]);
    }
}
