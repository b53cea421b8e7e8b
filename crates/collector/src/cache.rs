//! The block indexes that a collector holds, within its limit.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use etg_core::{Block, WindowId};
use etg_index::Entry;
use etg_source::CachedBlock;
use etg_span::Rules;
use etg_stream::{Offset, StreamId};

/// About what the cache's own structures take for each block.
const OVERHEAD_BYTES: usize = size_of::<CachedBlock>() + 192;

/// Two planners, or a repeated call, may have made different blocks from one start. Around a change of the policies, every
/// shard asks for a block's synopses under each set. So one block may have several indexes, by what has made their synopses.
type Key = (StreamId, Offset, u32, u64, Option<u64>);

fn key(block: &Block, synopses_made_by: Option<u64>) -> Key {
    (block.stream, block.start.offset, block.start.skip_bytes, block.digest, synopses_made_by)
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
        ((Entry::BYTES + size_of::<u32>()) as u64
            * (block.counts.spans + 4 * block.counts.positions)) as usize
            + OVERHEAD_BYTES
    }

    /// An index of `block` with the synopses that `rules` ask for, if one is held. The caller knows which plan lists the block, which was
    /// only a guess when it was indexed.
    pub fn get(
        &mut self,
        block: &Block,
        listed_in: WindowId,
        rules: Option<&Rules>,
    ) -> Option<Arc<CachedBlock>> {
        let all = self.blocks.range_mut(key(block, None)..=key(block, Some(u64::MAX)));
        let held = all
            .map(|it| it.1)
            .find(|it| it.1.block == *block && it.1.index.has_synopses_of(rules))?;
        held.0 = listed_in;
        Some(held.1.clone())
    }

    /// Keeps a block. It stays until the next is inserted, even if it alone is over the limit.
    pub fn insert(&mut self, listed_in: WindowId, cached: Arc<CachedBlock>) {
        let (key, bytes) =
            (key(&cached.block, cached.index.synopses_made_by()), Self::bytes_of(&cached));
        self.make_room(bytes);
        self.bytes += bytes;
        match self.blocks.insert(key, (listed_in, cached)) {
            Some((_, replaced)) => self.bytes -= Self::bytes_of(&replaced),
            None => self.by_age.push_back(key),
        }
    }

    /// Caches a block that was read again for the window rule. Each window goes through its blocks in order, so
    /// such a block must not push out the later ones. It stays only until a quarter of the others have left.
    pub fn insert_briefly(&mut self, listed_in: WindowId, cached: Arc<CachedBlock>) {
        let key = key(&cached.block, cached.index.synopses_made_by());
        self.insert(listed_in, cached);
        if self.by_age.pop_back_if(|last| *last == key).is_some() {
            self.by_age.insert(self.by_age.len() / 4, key);
        }
    }

    /// Drops the oldest blocks while only plans before `first_plan_needed` list them, and any excess over the limit.
    pub fn forget_before(&mut self, first_plan_needed: WindowId) {
        self.evict(self.bytes_max, first_plan_needed);
    }

    /// Drops any excess over the limit, and what must go for `bytes` more to fit.
    pub fn make_room(&mut self, bytes: usize) {
        self.evict(self.bytes_max.saturating_sub(bytes), WindowId(0));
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

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use etg_core::IndexRequest;
    use etg_source::{BlockReader, Files, NewBlock, ReaderLimits};
    use etg_span::{Format, Secret};
    use etg_stream::{Cursor, Interval};

    use super::*;

    /// The only block of each of so many files.
    async fn blocks(count: u32) -> Vec<Arc<CachedBlock>> {
        blocks_under(count, Format::Lines, &Rules::new(&[])).await
    }

    async fn blocks_under(count: u32, format: Format, rules: &Rules) -> Vec<Arc<CachedBlock>> {
        let folder = tempfile::tempdir().unwrap();
        let names = Vec::from_iter((0..count).map(|number| format!("{number}.log")));
        names.iter().for_each(|name| std::fs::write(folder.path().join(name), "\n").unwrap());
        let limits = ReaderLimits { readers: 1, cached_bytes: 0, open_bytes: 0 };
        let files = Box::new(Files::new(folder.path(), &names, true));
        let reader = BlockReader::new(files, format, Secret::NONE, limits);
        let mut blocks = Vec::new();
        for stream in (0..count).map(StreamId) {
            let until = reader.source().ends(&[stream]).await.unwrap().ends.remove(0).unwrap();
            let interval = Interval { stream, from: Cursor::default(), until };
            let request = IndexRequest { interval, bytes_max: 100, error_bytes_max: 100, turn: 0 };
            let take = |_, block: Result<NewBlock, _>| {
                blocks.push(Arc::new(block.unwrap().cached));
                ControlFlow::Continue(())
            };
            reader.index(&[request], rules, take).await;
        }
        blocks
    }

    /// A cache with room for `room` blocks, which was given those at `places`, each listed by the plan of that number.
    fn filled(blocks: &[Arc<CachedBlock>], room: usize, places: &[u64]) -> Cache {
        let mut cache = Cache::new(room * Cache::bytes_of(&blocks[0]));
        places.iter().for_each(|&it| cache.insert(WindowId(it), blocks[it as usize].clone()));
        cache
    }

    /// The places of the blocks that `cache` holds.
    fn held(cache: &mut Cache, blocks: &[Arc<CachedBlock>]) -> Vec<u64> {
        let is_held =
            |&it: &u64| cache.get(&blocks[it as usize].block, WindowId(it), None).is_some();
        let held = Vec::from_iter((0..blocks.len() as u64).filter(is_held));
        assert_eq!(cache.bytes, held.len() * Cache::bytes_of(&blocks[0]));
        held
    }

    #[tokio::test]
    async fn a_block_keeps_its_index_under_each_set_of_policies() {
        let rules = ["old", "new"].map(|name| {
            let policies =
                format!(r#"{{"policies":[{{"name":"{name}","type":"always_sample"}}]}}"#);
            let analysis = etg_core::Analysis { policies: Some(policies), ..Default::default() };
            etg_synopsis::rules(&[], &analysis).unwrap()
        });
        let (mut cache, mut all) = (Cache::new(1 << 20), Vec::new());
        for rules in &rules {
            all.extend(blocks_under(1, Format::OtlpJson, rules).await);
        }
        all.iter().for_each(|it| cache.insert(WindowId(0), it.clone()));
        for (rules, cached) in rules.iter().zip(&all) {
            let held = cache.get(&all[0].block, WindowId(0), Some(rules));
            assert!(held.is_some_and(|it| Arc::ptr_eq(&it, cached)));
        }
    }

    #[tokio::test]
    async fn blocks_leave_in_the_order_in_which_they_came_however_they_are_used() {
        let blocks = blocks(6).await;
        let mut cache = filled(&blocks, 3, &[4, 5, 0]);
        assert!(cache.get(&blocks[4].block, WindowId(4), None).is_some());
        cache.insert(WindowId(1), blocks[1].clone());
        assert_eq!(held(&mut cache, &blocks), [0, 1, 5]);
    }

    #[tokio::test]
    async fn a_block_that_is_inserted_twice_counts_once() {
        let blocks = blocks(4).await;
        assert_eq!(held(&mut filled(&blocks, 3, &[0, 0, 1, 0, 2]), &blocks), [0, 1, 2]);
        assert_eq!(held(&mut filled(&blocks, 3, &[0, 0, 1, 0, 2, 3]), &blocks), [1, 2, 3]);
    }

    #[tokio::test]
    async fn a_block_over_the_limit_stays_only_until_the_next_comes() {
        let blocks = blocks(2).await;
        let mut cache = filled(&blocks, 0, &[0, 1]);
        assert_eq!(held(&mut cache, &blocks), [1]);
        cache.forget_before(WindowId(0));
        assert_eq!(held(&mut cache, &blocks), [0; 0]);
    }

    #[tokio::test]
    async fn a_block_is_kept_for_the_plan_that_really_lists_it() {
        let blocks = blocks(4).await;
        let mut cache = filled(&blocks, 9, &[0, 1, 2, 3]);
        cache.get(&blocks[2].block, WindowId(3), None);
        cache.forget_before(WindowId(3));
        assert_eq!(held(&mut cache, &blocks), [2, 3]);
    }

    #[tokio::test]
    async fn another_block_from_the_same_start_is_not_taken_for_it() {
        let blocks = blocks(1).await;
        let longer = Block { end: Cursor::at(9), ..blocks[0].block };
        assert!(filled(&blocks, 9, &[0]).get(&longer, WindowId(0), None).is_none());
    }
}
