//! A temporary file for the indexes that no longer fit a collector's memory.
//!
//! The memory holds the indexes of some 16 s of heavy traffic. After a fault, traces wait for longer than that, and their
//! errors come late. Reading an index back from this file takes a few copies of it. Making it again takes a request to
//! the source and a sort, and a cluster that did so for every block never caught up (`journal/collapse.md`).
//!
//! The file is a [ring](RingFile) of a fixed size, in which a new index overwrites the oldest.
//!
//! # Invariants
//!
//! 1. **The index of a block that no window has owned yet is never overwritten.** The new index is left out instead, since
//!    windows own the oldest blocks first.
//! 2. **The file is only a cache.** If it cannot be written or read, or an index comes back changed, the block is read again from its stream.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Duration;

use etg_core::{Block, WindowId};
use etg_rpc::Throttle;
use etg_source::{CachedBlock, RingFile, RingPlace};

use super::cache_key::{Key, Wanted};

/// An index takes at least this much of the ring, which bounds the memory for the list of indexes.
const PLACE_BYTES_MIN: u64 = 16 << 10;
/// About the memory that listing one index takes.
const LISTED_BYTES: usize = 2 * size_of::<(Key, Place)>();

pub struct IndexFile {
    ring: RingFile,
    places: BTreeMap<Key, Place>,
    by_age: VecDeque<Key>,
    warnings: Throttle,
}

struct Place {
    block: Block,
    listed_in: WindowId,
    in_ring: RingPlace,
}

impl IndexFile {
    /// With `bytes_max` of 0, there is no file.
    pub fn new(bytes_max: u64) -> Self {
        let (places, by_age) = Default::default();
        let warnings = Throttle::new(1, Duration::from_secs(600));
        Self { ring: RingFile::new(bytes_max), places, by_age, warnings }
    }

    /// The memory that the list of its indexes takes.
    pub fn heap_bytes(&self) -> usize {
        self.places.len() * LISTED_BYTES
    }

    /// The key of the `wanted` index, if the file has one. This also notes which plan lists the block.
    pub fn find(&mut self, wanted: Wanted) -> Option<Key> {
        let mut places = self.places.range_mut(wanted.keys());
        let (key, place) = places.find(|(key, place)| wanted.is(key, &place.block))?;
        place.listed_in = wanted.listed_in;
        Some(*key)
    }

    /// Reads the index that was [found](Self::find) under `key`. After a failure, the file starts anew.
    pub fn read(&mut self, key: &Key) -> Option<CachedBlock> {
        let decode = |encoded: Vec<u8>| postcard::from_bytes(&encoded).map_err(io::Error::other);
        let cached =
            self.ring.read(self.places[key].in_ring).and_then(|it| it.map(decode).transpose());
        cached.inspect_err(|error| self.start_anew(error)).ok()?
    }

    /// Keeps `cached`, which the plan `listed_in` lists, unless that would overwrite a block which a plan from `unowned_from` on lists.
    pub fn write(&mut self, listed_in: WindowId, cached: &CachedBlock, unowned_from: WindowId) {
        let key = Key::of(cached);
        if self.ring.bytes_max() == 0
            || self.places.contains_key(&key)
            || !cached.can_be_serialized()
        {
            return;
        }
        let encoded = Vec::with_capacity(cached.heap_bytes() + (1 << 10));
        let encoded = postcard::to_extend(cached, encoded).expect("an index is plain data");
        let taken_bytes = PLACE_BYTES_MIN.max(encoded.len() as u64);
        if !self.make_room(taken_bytes, unowned_from) {
            return;
        }
        match self.ring.write(&encoded, taken_bytes) {
            Ok(in_ring) => {
                self.places.insert(key, Place { block: cached.block, listed_in, in_ring });
                self.by_age.push_back(key);
            }
            Err(error) => self.start_anew(&error),
        }
    }

    /// Forgets the oldest indexes while only plans before `first_plan_needed` list their blocks.
    pub fn forget_before(&mut self, first_plan_needed: WindowId) {
        while let Some(key) =
            self.by_age.pop_front_if(|it| self.places[it].listed_in < first_plan_needed)
        {
            self.places.remove(&key);
        }
    }

    /// Forgets the indexes that so many `bytes` would overwrite. Returns false if blocks from `unowned_from` on are in the way.
    fn make_room(&mut self, bytes: u64, unowned_from: WindowId) -> bool {
        while let Some(place) = self.by_age.front().map(|it| &self.places[it])
            && !self.ring.keeps(place.in_ring, bytes)
        {
            if place.listed_in >= unowned_from {
                return false;
            }
            self.by_age.pop_front().and_then(|it| self.places.remove(&it));
        }
        bytes <= self.ring.bytes_max()
    }

    /// Overwrites the byte at `offset`, as a bad sector would.
    #[cfg(test)]
    pub fn damage(&mut self, offset: u64) {
        use std::os::unix::fs::FileExt;
        self.ring.file().unwrap().write_all_at(&[0xa5], offset).unwrap();
    }

    /// Gives the file's room back, as others may need a full disk more than a cache does.
    fn start_anew(&mut self, error: &io::Error) {
        if self.warnings.allows() {
            tracing::warn!(
                "cannot keep indexes in a temporary file, so catching up after a fault will take longer; check TMPDIR: {error}"
            );
        }
        self.ring.close();
        (self.places, self.by_age) = Default::default();
    }
}
