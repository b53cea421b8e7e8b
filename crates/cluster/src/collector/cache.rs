//! The blocks that a collector holds, within its limits.

use std::collections::BTreeMap;

use etg_core::{Block, BlockIndex, Format, StreamId};
use etg_streams::{Buffer, LoadedBlock};

use super::CollectorLimits;

/// A block's stream and the offset of its start.
type Key = (StreamId, u64);

pub struct Cache {
    format: Format,
    limits: CollectorLimits,
    /// Each with the count of uses at which it was last used.
    blocks: BTreeMap<Key, (LoadedBlock, u64)>,
    uses: u64,
    index_bytes: usize,
    spare_buffers: Vec<Buffer>,
}

impl Cache {
    pub fn new(format: Format, limits: CollectorLimits) -> Self {
        let (blocks, spare_buffers) = Default::default();
        Self { format, limits, blocks, uses: 0, index_bytes: 0, spare_buffers }
    }

    /// Frees what finished windows held. Also forgets `block` if it was scanned further than the
    /// planner knows, as when a reply was lost: the planner must hear of all that is new to it.
    pub fn prepare_scan(&mut self, stream: StreamId, block: &Block, needed_from: &[u64]) {
        let scanned = (stream, block.start.offset);
        let stale = self.blocks.iter().filter(|&(key, (loaded, _))| {
            let end = loaded.index.end();
            let is_passed =
                needed_from.get(key.0.index()).is_some_and(|&from| end.position.0 < from);
            is_passed || (*key == scanned && *end != block.end)
        });
        for key in stale.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.evict(key);
        }
    }

    /// Whether any of `block` is held.
    pub fn holds(&self, stream: StreamId, block: &Block) -> bool {
        self.blocks.contains_key(&(stream, block.start.offset))
    }

    /// As much of `block` as is held, which may be nothing.
    pub fn take(&mut self, stream: StreamId, block: &Block) -> LoadedBlock {
        match self.remove((stream, block.start.offset)) {
            Some(loaded) if loaded.index.leads_to(block) => return loaded,
            Some(other) => self.discard(other),
            None => {}
        }
        // A giant record's index is kept though it is over the limit, but not beside the next one.
        self.shrink_to_limit();
        LoadedBlock::new(BlockIndex::of_format(self.format, block.start), self.buffer())
    }

    /// Keeps a block, and makes room by dropping those that were used longest ago.
    pub fn put(&mut self, stream: StreamId, loaded: LoadedBlock) {
        let offset = loaded.index.start().offset;
        if loaded.index.end().offset == offset {
            return self.discard(loaded);
        }
        self.index_bytes += Self::cost_bytes(&loaded);
        self.shrink_to_limit();
        self.uses += 1;
        self.blocks.insert((stream, offset), (loaded, self.uses));
    }

    pub fn discard(&mut self, loaded: LoadedBlock) {
        self.spare_buffers.extend(loaded.buffer);
    }

    /// Whether reading further ahead would soon push out indexes that are still needed.
    pub fn is_crowded(&self) -> bool {
        self.index_bytes > self.limits.index_bytes / 2
    }

    fn shrink_to_limit(&mut self) {
        while self.index_bytes > self.limits.index_bytes {
            let oldest = self.blocks.iter().min_by_key(|(_, (_, used))| used);
            let Some((&key, _)) = oldest else { break };
            self.evict(key);
        }
    }

    fn cost_bytes(loaded: &LoadedBlock) -> usize {
        loaded.index.heap_bytes() + loaded.marks.heap_bytes() + 2 * size_of::<LoadedBlock>()
    }

    fn buffer(&mut self) -> Option<Buffer> {
        // They are counted anew, as a block that outgrows its buffer drops it.
        let in_use = self.blocks.values().filter(|(loaded, _)| loaded.buffer.is_some());
        let allowed = self.limits.buffers;
        self.spare_buffers
            .pop()
            .or_else(|| (in_use.take(allowed).count() < allowed).then(Buffer::default))
    }

    fn remove(&mut self, key: Key) -> Option<LoadedBlock> {
        let (loaded, _) = self.blocks.remove(&key)?;
        self.index_bytes -= Self::cost_bytes(&loaded);
        Some(loaded)
    }

    fn evict(&mut self, key: Key) {
        if let Some(loaded) = self.remove(key) {
            self.discard(loaded);
        }
    }
}
