//! The OTLP records that were opened last.
//!
//! Every shard pulls from the same records at about the same time. Keeping a record for a moment means
//! that it is fetched and decompressed once for all of them.
//!
//! That moment is about a third of a second of decompressing. When the shards go through many old blocks, they drift
//! further apart than that, each decompresses everything for itself, and they fall behind for good. So the leader then
//! says which traces have failed, and only their spans are kept. That makes the memory last five times as long in a burst.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use etg_core::Block;
use etg_index::{FingerprintSet, OpenRecord};
use etg_span::Fingerprint;
use etg_stream::{Offset, StreamId};

/// A larger record is not copied, as the memory may have no room for it twice.
const SHRUNK_BYTES_MAX: usize = 4 << 20;

/// About what the cache's own structures take for each record.
const OVERHEAD_BYTES: usize = size_of::<OpenRecord>() + 160;

/// The failed traces are remembered in two sets of this share of the memory each, and with two bytes for a trace.
const FAILED_DIVISOR: usize = 256;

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
    /// The traces that have lately failed, if it is told. The last set takes new ones, and has so many.
    failed: (VecDeque<FingerprintSet>, usize),
}

impl OpenRecords {
    pub fn new(bytes_max: usize) -> Self {
        Self {
            bytes_max,
            bytes: 0,
            records: BTreeMap::new(),
            by_age: VecDeque::new(),
            failed: Default::default(),
        }
    }

    /// Notes that these traces have failed.
    pub fn expect(&mut self, traces: &[Fingerprint]) {
        let ((sets, count), bytes) = (&mut self.failed, self.bytes_max / FAILED_DIVISOR);
        for &trace in traces {
            if sets.is_empty() || *count > bytes / 2 {
                sets.drain(..sets.len().saturating_sub(1));
                sets.push_back(FingerprintSet::new(u32::MAX.into(), bytes).unlisted());
                *count = 0;
            }
            sets.back_mut().expect("there is one").insert(trace);
            *count += 1;
        }
    }

    /// Keeps `record` with only the spans of failed traces, if those include the `wanted` ones. Otherwise what it was
    /// told is out of date. `traces` has the trace of each entry.
    pub fn shrink_record(
        &mut self,
        block: &Block,
        line: u32,
        traces: &[Fingerprint],
        mut wanted: impl Iterator<Item = usize>,
    ) {
        let has_failed =
            |number: usize| self.failed.0.iter().any(|it| it.may_contain(traces[number]));
        if !self.failed.0.is_empty()
            && let Some(record) =
                self.get(block, line).filter(|it| it.heap_bytes() < SHRUNK_BYTES_MAX)
            && wanted.all(has_failed)
        {
            self.insert(block, line, Arc::new(record.with_only(has_failed)));
        }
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

    /// By how much it is over the limit.
    pub fn excess_bytes(&self) -> usize {
        self.bytes.saturating_sub(self.bytes_max)
    }

    pub fn insert(&mut self, block: &Block, line: u32, record: Arc<OpenRecord>) {
        self.bytes += record.heap_bytes() + OVERHEAD_BYTES;
        match self.records.insert(key(block, line), record) {
            Some(replaced) => self.bytes -= replaced.heap_bytes() + OVERHEAD_BYTES,
            None => self.by_age.push_back(key(block, line)),
        }
    }
}
