//! The OTLP records that were opened last.
//!
//! Every shard pulls from the same records at about the same time. Keeping a record for a moment means
//! that it is fetched and decompressed once for all of them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use etg_core::{Block, Offset, OpenRecord, StreamId};

/// About what the cache's own structures take for each record.
const OVERHEAD_BYTES: usize = size_of::<OpenRecord>() + 160;

/// A block's stream, start and digest, and a record's number in it.
type Key = (StreamId, Offset, u32, u64, u32);

fn key(block: &Block, line: u32) -> Key {
    (block.stream, block.start.offset, block.start.skip_bytes, block.digest, line)
}

/// Records, of which the oldest are dropped. The newest stays even if it alone is over the limit, because
/// a large record is pulled in many replies.
#[derive(Debug)]
pub struct OpenRecords {
    bytes_max: usize,
    bytes: usize,
    records: BTreeMap<Key, Arc<OpenRecord>>,
    by_age: VecDeque<Key>,
}

impl OpenRecords {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, bytes: 0, records: BTreeMap::new(), by_age: VecDeque::new() }
    }

    pub fn get(&self, block: &Block, line: u32) -> Option<Arc<OpenRecord>> {
        self.records.get(&key(block, line)).cloned()
    }

    /// Drops records until one of `bytes` fits, and returns a buffer of that length. That is the buffer
    /// of a dropped record if one has about the right size, as it need not be cleared.
    pub fn make_room(&mut self, bytes: usize) -> Vec<u8> {
        let mut buffer = Vec::new();
        while self.bytes + bytes > self.bytes_max
            && let Some(oldest) = self.by_age.pop_front()
        {
            let record = self.records.remove(&oldest).expect("it is listed");
            self.bytes -= record.heap_bytes() + OVERHEAD_BYTES;
            let spare = Arc::into_inner(record).map(OpenRecord::into_bytes);
            buffer =
                spare.filter(|it| (bytes..bytes + bytes / 4).contains(&it.len())).unwrap_or(buffer);
        }
        if buffer.is_empty() {
            return vec![0; bytes];
        }
        buffer.truncate(bytes);
        buffer
    }

    /// Drops any excess over the limit.
    pub fn shrink(&mut self) {
        self.make_room(0);
    }

    pub fn insert(&mut self, block: &Block, line: u32, record: Arc<OpenRecord>) {
        if self.get(block, line).is_none() {
            self.bytes += record.heap_bytes() + OVERHEAD_BYTES;
            self.records.insert(key(block, line), record);
            self.by_age.push_back(key(block, line));
        }
    }
}
