//! The bytes that were fetched last from a remote source. Nearly all wanted spans lie in them.

use std::sync::Mutex;

/// A ring buffer of chunks from any streams. The oldest are overwritten, so the allocator has no say in how
/// much memory it takes.
#[derive(Debug)]
pub struct ByteCache {
    capacity: usize,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    ring: Vec<u8>,
    /// How many bytes were ever pushed, and how many had been when the ring was last emptied.
    pushed: u64,
    emptied_at: u64,
}

impl ByteCache {
    /// An address, with room for a chunk after it, at which nothing is ever found.
    pub const NOWHERE: u64 = u64::MAX / 2;

    /// An empty ring. It takes its memory as it fills.
    pub fn new(capacity: usize) -> Self {
        let state = State { ring: Vec::with_capacity(capacity), pushed: 0, emptied_at: 0 };
        Self { capacity: capacity.max(1), state: Mutex::new(state) }
    }

    /// Forgets everything, and gives the memory back until it fills again.
    pub fn empty(&self) {
        let State { ring, pushed, emptied_at } = &mut *self.state.lock().unwrap();
        (*ring, *emptied_at) = (Vec::with_capacity(self.capacity), *pushed);
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// How many bytes were ever pushed.
    pub fn pushed(&self) -> u64 {
        self.state.lock().unwrap().pushed
    }

    /// Keeps `bytes` for a while, and returns the address of the first of them.
    pub fn push(&self, bytes: &[u8]) -> u64 {
        let address = self.reserve(bytes.len());
        self.write(address, bytes);
        address
    }

    /// Makes room for so many bytes, and returns their address. It must not be read before all of them
    /// were written.
    pub fn reserve(&self, bytes: usize) -> u64 {
        let State { ring, pushed, emptied_at } = &mut *self.state.lock().unwrap();
        *pushed += bytes as u64;
        ring.resize((*pushed - *emptied_at).min(self.capacity as u64) as usize, 0);
        *pushed - bytes as u64
    }

    /// Fills room that was reserved, except for what has been reserved again since.
    pub fn write(&self, address: u64, bytes: &[u8]) {
        let State { ring, pushed, emptied_at } = &mut *self.state.lock().unwrap();
        let lost_bytes = pushed.saturating_sub(address + self.capacity as u64);
        let Some(bytes) = bytes.get(lost_bytes as usize..) else { return };
        let Some(place) = address.checked_sub(*emptied_at) else { return };
        let at = ((place + lost_bytes) % self.capacity as u64) as usize;
        let (first, wrapped) = bytes.split_at(bytes.len().min(self.capacity - at));
        ring[at..at + first.len()].copy_from_slice(first);
        ring[..wrapped.len()].copy_from_slice(wrapped);
    }

    /// Fills `buffer` with what was pushed from `address` on. Returns false if that is overwritten.
    pub fn read(&self, address: u64, buffer: &mut [u8]) -> bool {
        let State { ring, pushed, emptied_at } = &*self.state.lock().unwrap();
        if pushed.checked_sub(address).is_none_or(|age| age > self.capacity as u64) {
            return false;
        }
        let Some(place) = address.checked_sub(*emptied_at) else { return false };
        let at = (place % self.capacity as u64) as usize;
        let (first, wrapped) = buffer.split_at_mut(buffer.len().min(self.capacity - at));
        first.copy_from_slice(&ring[at..at + first.len()]);
        wrapped.copy_from_slice(&ring[..wrapped.len()]);
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_slow_writer_spoils_nothing_that_was_pushed_meanwhile() {
        let (cache, mut read) = (ByteCache::new(8), [0; 6]);
        let (slow, newer) = (cache.reserve(6), cache.push(b"abcdef"));
        cache.write(slow, b"123");
        cache.write(slow + 3, b"456");
        assert!(!cache.read(slow, &mut read));
        assert!(cache.read(newer, &mut read) && read == *b"abcdef");
        assert!(cache.read(slow + 4, &mut read[..2]) && read[..2] == *b"56");
    }

    #[test]
    fn nothing_from_before_it_was_emptied_is_found_or_written() {
        let (cache, mut read) = (ByteCache::new(8), [0; 3]);
        let (old, slow) = (cache.push(b"abc"), cache.reserve(3));
        cache.empty();
        let new = cache.push(b"def");
        cache.write(slow, b"123");
        assert!(!cache.read(old, &mut read) && !cache.read(slow, &mut read));
        assert!(cache.read(new, &mut read) && read == *b"def");
    }

    proptest! {
        #[test]
        fn the_newest_bytes_are_found_and_no_wrong_ones(capacity in 1..200usize, chunks: Vec<Vec<u8>>) {
            let cache = ByteCache::new(capacity);
            let addresses: Vec<_> = chunks.iter().map(|chunk| cache.push(chunk)).collect();
            let mut newer_bytes = 0;
            for (chunk, address) in chunks.iter().zip(addresses).rev() {
                newer_bytes += chunk.len();
                let mut read = vec![0; chunk.len()];
                prop_assert_eq!(cache.read(address, &mut read), newer_bytes <= capacity);
                prop_assert!(newer_bytes > capacity || read == *chunk);
            }
        }
    }
}
