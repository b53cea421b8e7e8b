//! The blocks that a collector holds, within its limits.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_core::{Block, BlockIndex, Format, StreamId};
use etg_source::LoadedBlock;
use tracing::warn;

use crate::throttle::Throttle;

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// A block's stream and the offset of its start.
type Key = (StreamId, u64);

pub struct Cache {
    format: Format,
    index_bytes_max: usize,
    blocks: BTreeMap<Key, LoadedBlock>,
    index_bytes: usize,
    warnings: Throttle,
}

impl Cache {
    pub fn new(format: Format, index_bytes_max: usize) -> Self {
        let warnings = Throttle::new(1, WARNING_INTERVAL);
        Self { format, index_bytes_max, blocks: BTreeMap::new(), index_bytes: 0, warnings }
    }

    /// Frees what finished windows held. Also forgets `block` if it was scanned further than the
    /// planner knows, as when a reply was lost: the planner must hear of all that is new to it.
    pub fn prepare_scan(&mut self, stream: StreamId, block: &Block, needed_from: &[u64]) {
        let scanned = (stream, block.start.offset);
        let stale = self.blocks.iter().filter(|&(key, loaded)| {
            let end = loaded.index.end();
            let is_passed =
                needed_from.get(key.0.index()).is_some_and(|&from| end.position.0 < from);
            is_passed || (*key == scanned && *end != block.end)
        });
        for key in stale.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.remove(key);
        }
    }

    /// Whether any of `block` is held.
    pub fn holds(&self, stream: StreamId, block: &Block) -> bool {
        self.blocks.contains_key(&(stream, block.start.offset))
    }

    /// As much of `block` as is held, which may be nothing.
    pub fn take(&mut self, stream: StreamId, block: &Block) -> LoadedBlock {
        let held = self.remove((stream, block.start.offset));
        if let Some(loaded) = held.filter(|loaded| loaded.index.leads_to(block)) {
            return loaded;
        }
        // A giant record's index is kept though it is over the limit, but not beside the next one.
        self.shrink_to_limit();
        LoadedBlock::new(BlockIndex::of_format(self.format, block.start))
    }

    /// Keeps a block, and makes room by packing others, and then by dropping them.
    pub fn put(&mut self, stream: StreamId, mut loaded: LoadedBlock) {
        let offset = loaded.index.start().offset;
        if loaded.index.end().offset == offset {
            return;
        }
        if self.is_crowded() {
            loaded.index.shrink_to_fit();
        }
        self.index_bytes += Self::cost_bytes(&loaded);
        self.shrink_to_limit();
        self.blocks.insert((stream, offset), loaded);
    }

    fn shrink_to_limit(&mut self) {
        while self.index_bytes > self.index_bytes_max {
            if let Some(earliest) = self.blocks.values_mut().find(|loaded| loaded.index.can_pack())
            {
                self.index_bytes -= Self::cost_bytes(earliest);
                earliest.index.pack();
                self.index_bytes += Self::cost_bytes(earliest);
                continue;
            }
            let Some(key) = self.first_to_go() else { break };
            self.remove(key);
            if self.warnings.allows() {
                warn!(
                    "what windows look back on does not fit this collector's memory, so blocks are \
                     read again; if this goes on, give more --memory, or a shorter lookback or reach"
                );
            }
        }
    }

    /// The earliest block of the stream that has the most. Every window goes through the lookback from
    /// its start, so the block that was used longest ago is the very one to be needed next.
    fn first_to_go(&self) -> Option<Key> {
        let keys: Vec<Key> = self.blocks.keys().copied().collect();
        keys.chunk_by(|a, b| a.0 == b.0).max_by_key(|stream| stream.len()).map(|stream| stream[0])
    }

    /// Whether reading further ahead would soon push out indexes that are still needed.
    pub fn is_crowded(&self) -> bool {
        self.index_bytes > self.index_bytes_max / 2
    }

    fn cost_bytes(loaded: &LoadedBlock) -> usize {
        loaded.index.heap_bytes() + loaded.marks.heap_bytes() + 2 * size_of::<LoadedBlock>()
    }

    fn remove(&mut self, key: Key) -> Option<LoadedBlock> {
        let loaded = self.blocks.remove(&key)?;
        self.index_bytes -= Self::cost_bytes(&loaded);
        Some(loaded)
    }
}

#[cfg(test)]
mod tests {
    use etg_core::{Cursor, Rules};

    use super::*;

    #[test]
    fn a_lookback_a_little_too_long_is_read_again_only_in_part() {
        let load = |offset| {
            let mut index = BlockIndex::new(Cursor { offset, ..Cursor::default() });
            index.feed(b"\n", &Rules::new(&[]));
            LoadedBlock::new(index)
        };
        let index_bytes = 18 * Cache::cost_bytes(&load(0));
        let mut cache = Cache::new(Format::Lines, index_bytes);
        let mut pass = || {
            let missed = (0..20).filter(|&offset| {
                let is_missed = cache.remove((StreamId(0), offset)).is_none();
                cache.put(StreamId(0), load(offset));
                is_missed
            });
            missed.count()
        };
        assert_eq!([pass(), pass(), pass()], [20, 3, 3]);
    }
}
