//! The items that were pulled last from a remote source.
//!
//! A trace that is held is pulled again when it is released, up to a minute later. Its bytes have left
//! the [`ByteCache`] by then, and a server sends whole batches, so each span would cost a fetch of a
//! hundred times its size. Only about one span in a hundred is ever pulled, so keeping just those
//! reaches back much further in the same memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;

use etg_core::{Block, Item, Offset, StreamId};

use crate::byte_cache::ByteCache;

/// About what it takes to find one item.
const ENTRY_BYTES: usize = 160;

/// A block's stream, start and digest, and where a span starts within the block.
type Key = (StreamId, Offset, u32, u64, u32);

fn key(block: &Block, item: &Item) -> Key {
    (block.stream, block.start.offset, block.start.skip_bytes, block.digest, item.span_start())
}

/// Framed items, of which the oldest are overwritten.
pub struct ItemCache {
    items: ByteCache,
    entries_max: usize,
    entries: Mutex<Entries>,
}

#[derive(Default)]
struct Entries {
    addresses: BTreeMap<Key, u64>,
    /// Oldest first. An item that was inserted again is here twice, with different addresses.
    by_age: VecDeque<(Key, u64)>,
}

impl ItemCache {
    /// A cache that takes up to `bytes_max`, of which an eighth is for finding the items.
    pub fn new(bytes_max: usize) -> Self {
        let (items, entries_max) = (ByteCache::new(bytes_max / 8 * 7), bytes_max / 8 / ENTRY_BYTES);
        Self { items, entries_max, entries: Mutex::default() }
    }

    /// Keeps the `framed` bytes of an item of `block`, unless they would push out many others.
    pub fn insert(&self, block: &Block, item: &Item, framed: &[u8]) {
        if framed.len() > self.items.capacity() / 8 {
            return;
        }
        let (key, address) = (key(block, item), self.items.push(framed));
        let Entries { addresses, by_age } = &mut *self.entries.lock().unwrap();
        addresses.insert(key, address);
        by_age.push_back((key, address));
        if by_age.len() > self.entries_max
            && let Some((oldest, address)) = by_age.pop_front()
            && addresses.get(&oldest) == Some(&address)
        {
            addresses.remove(&oldest);
        }
    }

    /// Fills `framed` with the bytes of an item of `block`. Returns false if they are not kept.
    pub fn read(&self, block: &Block, item: &Item, framed: &mut [u8]) -> bool {
        let address = self.entries.lock().unwrap().addresses.get(&key(block, item)).copied();
        address.is_some_and(|address| self.items.read(address, framed))
    }
}
