//! A temporary file for the indexes that no longer fit a collector's memory.
//!
//! The memory holds the indexes of some 16 s of heavy traffic. After a fault, traces wait for longer than that, and their
//! errors come late. Reading an index back from this file takes a few copies of it. Making it again takes a request to
//! the source and a sort, and a cluster that did so for every block never caught up (`journal/collapse.md`).
//!
//! The file is a ring of a fixed size, in which a new index overwrites the oldest.
//!
//! # Invariants
//!
//! 1. **The index of a block that no window has owned yet is never overwritten.** The new index is left out instead, since
//!    windows own the oldest blocks first.
//! 2. **The file is only a cache.** If it cannot be written or read, or an index comes back changed, the block is read again from its stream.
//! 3. **The file gives way to other users of its disk,** such as a log of requests. It is dropped while the disk is short of room.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use etg_core::{Block, WindowId};
use etg_rpc::Throttle;
use etg_source::CachedBlock;
use twox_hash::XxHash3_64;

use super::cache_key::{Key, Wanted};

/// An index takes at least this much of the ring, which bounds the memory for the list of indexes.
const PLACE_BYTES_MIN: u64 = 16 << 10;
/// The file is kept only while its disk has so many times its full size free.
const FREE_FACTOR: u64 = 4;
/// About the memory that listing one index takes.
const LISTED_BYTES: usize = 2 * size_of::<(Key, Place)>();

pub struct IndexFile {
    /// The size of the ring. With 0, there is no file.
    bytes_max: u64,
    /// It is created for the first index.
    file: Option<File>,
    places: BTreeMap<Key, Place>,
    by_age: VecDeque<Key>,
    /// Where the next index goes. Offsets count on from one lap of the ring to the next.
    end: u64,
    warnings: Throttle,
}

struct Place {
    block: Block,
    listed_in: WindowId,
    start: u64,
    bytes: usize,
    checksum: u64,
}

impl IndexFile {
    pub fn new(bytes_max: u64) -> Self {
        let (file, places, by_age, end) = Default::default();
        let warnings = Throttle::new(1, Duration::from_secs(600));
        Self { bytes_max, file, places, by_age, end, warnings }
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
        let Place { start, bytes, checksum, .. } = self.places[key];
        let mut encoded = vec![0; bytes];
        let read = self.file.as_ref()?.read_exact_at(&mut encoded, start % self.bytes_max);
        let cached = read.and_then(|()| match XxHash3_64::oneshot(&encoded) == checksum {
            true => postcard::from_bytes(&encoded).map_err(io::Error::other),
            false => Err(io::Error::other("an index has come back changed")),
        });
        cached.inspect_err(|error| self.start_anew(error)).ok()
    }

    /// Keeps `cached`, which the plan `listed_in` lists, unless that would overwrite a block which a plan from `unowned_from` on lists.
    pub fn write(&mut self, listed_in: WindowId, cached: &CachedBlock, unowned_from: WindowId) {
        let key = Key::of(cached);
        if self.bytes_max == 0 || self.places.contains_key(&key) || !cached.can_be_serialized() {
            return;
        }
        let encoded = Vec::with_capacity(cached.heap_bytes() + (1 << 10));
        let encoded = postcard::to_extend(cached, encoded).expect("an index is plain data");
        let taken_bytes = PLACE_BYTES_MIN.max(encoded.len() as u64);
        let Some(start) = self.make_room(taken_bytes, unowned_from) else { return };
        match self.write_at(&encoded, start % self.bytes_max) {
            Ok(()) => {
                let (bytes, checksum) = (encoded.len(), XxHash3_64::oneshot(&encoded));
                let place = Place { block: cached.block, listed_in, start, bytes, checksum };
                self.places.insert(key, place);
                self.by_age.push_back(key);
                self.end = start + taken_bytes;
            }
            Err(error) => self.start_anew(&error),
        }
    }

    /// Forgets the oldest indexes while only plans before `first_plan_needed` list their blocks.
    pub fn forget_before(&mut self, first_plan_needed: WindowId) {
        while self.forget_oldest_if(|it| it.listed_in < first_plan_needed) {}
    }

    /// Returns the offset at which so many `bytes` are free, unless blocks from `unowned_from` on are in the way.
    fn make_room(&mut self, bytes: u64, unowned_from: WindowId) -> Option<u64> {
        let fits_this_lap = self.end % self.bytes_max + bytes <= self.bytes_max;
        let start =
            if fits_this_lap { self.end } else { self.end.next_multiple_of(self.bytes_max) };
        let overwritten_until = (start + bytes).saturating_sub(self.bytes_max);
        let is_in_the_way = |place: &Place| place.start < overwritten_until;
        while self.forget_oldest_if(|it| is_in_the_way(it) && it.listed_in < unowned_from) {}
        let is_free = self.by_age.front().is_none_or(|it| !is_in_the_way(&self.places[it]));
        (is_free && bytes <= self.bytes_max).then_some(start)
    }

    fn forget_oldest_if(&mut self, may_go: impl Fn(&Place) -> bool) -> bool {
        let oldest = self.by_age.pop_front_if(|it| may_go(&self.places[it]));
        oldest.and_then(|it| self.places.remove(&it)).is_some()
    }

    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile()?),
        };
        let disk = rustix::fs::fstatvfs(file)?;
        if disk.f_bavail.saturating_mul(disk.f_frsize) / FREE_FACTOR < self.bytes_max {
            return Err(io::Error::other("its disk is short of room"));
        }
        file.write_all_at(bytes, offset)
    }

    /// Overwrites the byte at `offset`, as a bad sector would.
    #[cfg(test)]
    pub fn damage(&mut self, offset: u64) {
        self.write_at(&[0xa5], offset).unwrap();
    }

    /// Gives the file's room back, as others may need a full disk more than a cache does.
    fn start_anew(&mut self, error: &io::Error) {
        if self.warnings.allows() {
            tracing::warn!(
                "cannot keep indexes in a temporary file, so catching up after a fault will take longer; check TMPDIR: {error}"
            );
        }
        (self.file, self.places, self.by_age, self.end) = Default::default();
    }
}
