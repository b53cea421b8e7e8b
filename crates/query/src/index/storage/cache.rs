//! A cache that threads share, and that is limited in bytes.

use std::hash::Hash;
use std::sync::Mutex;

use lru::LruCache;

pub struct Cache<K, V> {
    pub bytes_max: usize,
    kept: Mutex<Kept<K, V>>,
}

/// Each value with its size, and the sum of those.
type Kept<K, V> = (LruCache<K, (V, usize)>, usize);

/// What an entry takes beside its value's own bytes.
const ENTRY_BYTES: usize = 160;

impl<K: Eq + Hash, V: Clone> Cache<K, V> {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, kept: Mutex::new((LruCache::unbounded(), 0)) }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        Some(self.kept.lock().unwrap().0.get(key)?.0.clone())
    }

    pub fn put(&self, key: K, value: V, bytes: usize) {
        let (entries, total) = &mut *self.kept.lock().unwrap();
        *total += ENTRY_BYTES + bytes;
        *total -= entries.put(key, (value, ENTRY_BYTES + bytes)).map_or(0, |old| old.1);
        while *total > self.bytes_max {
            *total -= entries.pop_lru().expect("some entry has those bytes").1.1;
        }
    }
}
