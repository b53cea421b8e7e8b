//! How nodes divide their memory budgets.

use etg_core::Format;
use etg_source::ReaderLimits;
use etg_store::Manifest;
use serde::{Deserialize, Serialize};

use crate::protocol::REPLY_BYTES_MAX;

/// The smallest memory budget that a node can keep to.
pub const MEMORY_BYTES_MIN: u64 = 64 << 20;

/// What reading the longest record and indexing it take.
const READING_BYTES: usize = 40 << 20;
/// Kept free for the largest OTLP record and its index, beyond the slack that any budget has.
const GIANT_RECORD_BYTES: usize = 20 << 20;
/// What one reader of a remote source takes for a fetch and its decompression.
const FETCH_BYTES: usize = 6 << 20;
/// With a longer reach, a topic's bytes have left the cache by the time their spans are pulled.
const CACHED_MILLIS_MAX: u64 = 60_000;
/// About 13 s on busy streams. Until its segment is complete, a plan is searched span by span, and a
/// collector that is lost has saved no index of it. Shorter segments would make more objects in the store.
const SEGMENT_PLANS: u64 = 32;

/// What a budget leaves for data, after the program itself, its connections, the messages on their
/// way, and the allocator's waste.
fn data_bytes(memory_bytes: u64) -> usize {
    assert!(memory_bytes >= MEMORY_BYTES_MIN, "the budget is too small to keep");
    ((memory_bytes - (32 << 20)) / 4 * 3) as usize
}

/// How a collector spends its memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CollectorLimits {
    /// Beyond this, indexes are dropped, and their blocks are read again when asked about.
    pub index_bytes: usize,
    /// A reply takes no more spans once it has this many bytes.
    pub reply_bytes: usize,
    /// For reading the source.
    pub reading: ReaderLimits,
}

impl CollectorLimits {
    /// Limits that keep the whole process within `memory_bytes`, with half of the data for indexes.
    pub fn within(memory_bytes: u64) -> Self {
        let data_bytes = data_bytes(memory_bytes);
        let readers = (data_bytes / (80 << 20)).clamp(1, 4);
        Self {
            index_bytes: data_bytes / 2,
            reply_bytes: (data_bytes / 128).min(REPLY_BYTES_MAX),
            reading: ReaderLimits {
                readers,
                cached_bytes: data_bytes / 2 - readers * FETCH_BYTES,
                item_bytes: 0,
            },
        }
    }

    /// The same, with more for indexes where a store looks far back and the byte cache is of no use.
    pub fn for_store(memory_bytes: u64, manifest: &Manifest) -> Self {
        let (mut limits, data_bytes) = (Self::within(memory_bytes), data_bytes(memory_bytes));
        let is_cache_unused = match manifest.is_costly_to_read() {
            true => manifest.settings.bounds.reach.millis >= Some(CACHED_MILLIS_MAX),
            false => manifest.settings.bounds.needs_time(),
        };
        if is_cache_unused {
            let spare_bytes = (data_bytes / 2).saturating_sub(READING_BYTES);
            limits.index_bytes += spare_bytes;
            limits.reading.cached_bytes -= spare_bytes;
        }
        let record_bytes = if manifest.input == Format::Lines { 0 } else { GIANT_RECORD_BYTES };
        limits.index_bytes = limits.index_bytes.min(data_bytes - record_bytes);
        // Only OTLP's traces are held, and so pulled more than once.
        let bounds = manifest.settings.bounds;
        if manifest.is_costly_to_read()
            && manifest.input != Format::Lines
            && bounds.lookback.is_some()
        {
            limits.reading.item_bytes = limits.index_bytes / 4;
            limits.index_bytes -= limits.reading.item_bytes;
        }
        limits
    }
}

/// How an assembler spends its memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AssemblerLimits {
    /// For the blocks and error spans of recent plans. Older ones are read from the store again.
    pub plan_cache_bytes: usize,
    /// How many plans make a segment of a long lookback. All assemblers should agree on it, or
    /// collectors keep a merged index for each size. Only tests use another than the default.
    pub segment_plans: u64,
    /// How many parts it works on at once. The limits below are for each of them.
    pub parts: usize,
    /// For the replies of all pulls that are under way.
    pub replies_bytes: usize,
    /// Beyond this, spans are sorted in temporary files. Trace IDs get a quarter as much again.
    pub sort_bytes: usize,
    /// For each set of fingerprints, and for the list of blocks that are being pulled from.
    pub set_bytes: usize,
    /// The size of a page of a part, before compression.
    pub page_bytes: usize,
}

impl AssemblerLimits {
    /// Limits that keep the whole process within `memory_bytes`.
    pub fn within(memory_bytes: u64) -> Self {
        let data_bytes = data_bytes(memory_bytes);
        let parts = if data_bytes < 128 << 20 { 1 } else { 2 };
        let plan_cache_bytes = data_bytes / 8;
        let part_bytes = ((data_bytes - plan_cache_bytes) / parts).min(1 << 30);
        Self {
            plan_cache_bytes,
            segment_plans: SEGMENT_PLANS,
            parts,
            // Each reply is held twice for a moment.
            replies_bytes: part_bytes / 8,
            sort_bytes: part_bytes / 4,
            set_bytes: part_bytes / 16,
            // Every reader of the store holds a page, whatever its own budget.
            page_bytes: (part_bytes / 8).min(16 << 20),
        }
    }
}

#[cfg(test)]
mod tests {
    use etg_core::{Bounds, Distance, Settings};

    use super::*;

    #[test]
    fn the_default_budget_holds_five_minutes_each_way_of_a_sale_for_two_collectors() {
        let bounds = Bounds { reach: Distance::millis(300_000), lookback: None };
        for topic in [None, Some(Default::default())] {
            let manifest = Manifest::new(1, Vec::new(), Settings::new(bounds, Vec::new()));
            let limits = CollectorLimits::for_store(512_000_000, &Manifest { topic, ..manifest });
            assert!(limits.index_bytes > 2 * 605 * 31_250 * 8);
        }
    }
}
