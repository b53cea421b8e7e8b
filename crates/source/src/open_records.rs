//! The OTLP records that were opened last.
//!
//! Every shard pulls from the same records at about the same time. Keeping a record for a moment means
//! that it is fetched and decompressed once for all of them.
//!
//! Whole records would fill the memory in a third of a second of decompressing. Shards drift further apart than that,
//! each then decompresses everything for itself, and they fall behind for good. So the leader says which traces have
//! failed, and a record is *trimmed* to their spans. The memory then lasts five times as long in a burst, and for many
//! windows when calm. One buffer serves all records in turn, so none needs fresh pages.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use etg_core::Block;
use etg_index::{FingerprintSet, OpenRecord};
use etg_span::Fingerprint;
use etg_stream::{Offset, StreamId};

use crate::cached_block::CachedBlock;

/// A record is trimmed if it has at most so many bytes, or at most this share of the memory. Others may not fit it twice.
const TRIMMED_BYTES_MAX: usize = 4 << 20;
const TRIMMED_DIVISOR: usize = 8;
/// When a trimmed record has lacked a wanted span, so many of the next stay whole. If some shard always wants more than the
/// failed traces, few records are then decompressed twice.
const WHOLE_AFTER_MISS: usize = 8;

/// About what the cache's own structures take for each record.
const OVERHEAD_BYTES: usize = size_of::<OpenRecord>() + 160;

/// The failed traces are remembered in two sets of this share of the memory each, and with two bytes for a trace.
const FAILED_DIVISOR: usize = 32;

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
    /// So many records are still to stay whole.
    whole_records: usize,
    /// The buffer of the last record that was trimmed.
    spare: Vec<u8>,
}

impl OpenRecords {
    pub fn new(bytes_max: usize) -> Self {
        Self {
            bytes_max,
            bytes: 0,
            records: BTreeMap::new(),
            by_age: VecDeque::new(),
            failed: Default::default(),
            whole_records: 0,
            spare: Vec::new(),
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

    /// Keeps the record `line` of `block`. It is trimmed if the failed traces include the `wanted` spans, by their numbers
    /// in it. Otherwise what it was told is out of date.
    pub fn keep(
        &mut self,
        block: &CachedBlock,
        line: u32,
        mut record: OpenRecord,
        wanted: impl Iterator<Item = usize>,
    ) -> Arc<OpenRecord> {
        let (key, traces) = (key(&block.block, line), block.index.fingerprints_of(line));
        let is_miss = self.records.contains_key(&key);
        self.whole_records =
            if is_miss { WHOLE_AFTER_MISS } else { self.whole_records.saturating_sub(1) };
        let has_failed = |number: usize| {
            traces
                .get(number)
                .is_some_and(|&trace| self.failed.0.iter().any(|it| it.may_contain(trace)))
        };
        let spare_bytes_max = self.bytes_max / TRIMMED_DIVISOR;
        let mut wanted = wanted.peekable();
        if self.whole_records == 0
            && wanted.peek().is_some()
            && record.heap_bytes() < TRIMMED_BYTES_MAX.max(spare_bytes_max)
            && wanted.all(has_failed)
            && let Some(trimmed) = record.with_only(has_failed)
        {
            let buffer = std::mem::replace(&mut record, trimmed).into_bytes();
            self.spare =
                Some(buffer).filter(|it| it.capacity() <= spare_bytes_max).unwrap_or_default();
        }
        record.shrink_to_fit();
        self.bytes += record.heap_bytes() + OVERHEAD_BYTES;
        let record = Arc::new(record);
        match self.records.insert(key, record.clone()) {
            Some(replaced) => self.bytes -= replaced.heap_bytes() + OVERHEAD_BYTES,
            None => self.by_age.push_back(key),
        }
        record
    }

    pub fn get(&self, block: &Block, line: u32) -> Option<Arc<OpenRecord>> {
        self.records.get(&key(block, line)).cloned()
    }

    /// Drops records until one of `bytes` fits, and returns a buffer of that length. That is the spare one, or that of a
    /// dropped record if one has about the right size, as those need not be cleared.
    pub fn make_room(&mut self, bytes: usize) -> Vec<u8> {
        let mut buffer = Some(std::mem::take(&mut self.spare)).filter(|it| it.capacity() >= bytes);
        let failed_bytes = self.failed.0.len() * (self.bytes_max / FAILED_DIVISOR);
        while self.bytes + failed_bytes + bytes > self.bytes_max
            && let Some(oldest) = self.by_age.pop_front()
        {
            let record = self.records.remove(&oldest).expect("it is listed");
            self.bytes -= record.heap_bytes() + OVERHEAD_BYTES;
            let dropped = Arc::into_inner(record).map(OpenRecord::into_bytes);
            buffer = buffer.or(dropped.filter(|it| (bytes..bytes + bytes / 4).contains(&it.len())));
        }
        let Some(mut buffer) = buffer else { return vec![0; bytes] };
        buffer.resize(bytes, 0);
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
}
