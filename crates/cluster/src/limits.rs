//! How nodes divide their memory budgets.

use etg_core::Format;
use etg_source::ReaderLimits;
use etg_store::Manifest;
use serde::{Deserialize, Serialize};

use crate::protocol::REPLY_BYTES_MAX;

/// The smallest memory budget that a node can keep to.
pub const MEMORY_BYTES_MIN: u64 = 64 << 20;

/// Kept free for the largest OTLP record and its index, beyond the slack that any budget has.
const GIANT_RECORD_BYTES: usize = 20 << 20;
/// The caches give way to that only down to this size, which holds a Collector's usual batch.
const BATCH_BYTES: usize = 8 << 20;
/// What one reader of a remote source takes for a fetch and its decompression.
const FETCH_BYTES: usize = 6 << 20;
/// With such a reach, a topic's lines have left the cache by the time that they are pulled.
const LONG_REACH_MILLIS: u64 = 60_000;

/// About what an assembler keeps of one busy stream's blocks, in its tables and in its planner.
const STREAM_BYTES: usize = 24 << 10;
/// The slack of any budget covers that for so many streams.
const FEW_STREAMS: usize = 128;

/// What an assembler takes from its budget for each stream beyond [`STREAMS_INCLUDED`]. A stream has up to 20 kB of summaries in
/// the planner, and its share of the plans and cuts that are in memory.
pub const STREAM_RESERVE_BYTES: u64 = 32 << 10;
/// The smallest budget covers so many streams.
pub const STREAMS_INCLUDED: usize = 512;
/// So much of what a budget has beyond the smallest pays for one partition that a topic may gain. An eighth of that is set aside.
pub(crate) const BUDGET_BYTES_PER_GAINED_STREAM: u64 = 8 * STREAM_RESERVE_BYTES;

/// Sets some of an assembler's `memory_bytes` aside for the partitions that a topic may gain, as a budget is divided only once.
/// Returns the rest, and how many streams there may be. A log of requests has too few slots to need that.
pub fn leave_room_for_partitions(memory_bytes: u64, manifest: &Manifest) -> (u64, usize) {
    if manifest.topic.is_none() {
        return (memory_bytes, usize::MAX);
    }
    let gained = (memory_bytes - MEMORY_BYTES_MIN) / BUDGET_BYTES_PER_GAINED_STREAM;
    let streams_max = manifest.streams.len().max(STREAMS_INCLUDED) + gained as usize;
    (memory_bytes - gained * STREAM_RESERVE_BYTES, streams_max)
}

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
                open_bytes: 0,
            },
        }
    }

    /// The same, but divided as suits the streams of the store that has this `manifest`.
    pub fn for_store(memory_bytes: u64, manifest: &Manifest) -> Self {
        let mut limits = Self::within(memory_bytes);
        if manifest.input != Format::Lines {
            let shared_bytes = limits.index_bytes + limits.reading.cached_bytes;
            let shared_bytes = shared_bytes.saturating_sub(GIANT_RECORD_BYTES).max(BATCH_BYTES);
            // The shards pull from a record up to a second apart, and it should be decompressed once for all.
            // A log's cache holds compressed bytes, and so needs less than a topic's.
            let cached_percent = if manifest.log.is_some() { 25 } else { 40 };
            limits.index_bytes = shared_bytes / 5;
            limits.reading.open_bytes = shared_bytes / 100 * (80 - cached_percent);
            limits.reading.cached_bytes = shared_bytes / 100 * cached_percent;
        }
        // Files are cached by the kernel.
        if !manifest.has_record_offsets() {
            let spare_bytes = std::mem::take(&mut limits.reading.cached_bytes);
            let is_lines = manifest.input == Format::Lines;
            limits.index_bytes += if is_lines { spare_bytes / 2 } else { spare_bytes };
        } else if manifest.input == Format::Lines
            && manifest.settings.bounds.reach.millis >= Some(LONG_REACH_MILLIS)
        {
            limits.reading.cached_bytes /= 2;
            limits.index_bytes += limits.reading.cached_bytes;
        }
        limits
    }
}

/// How an assembler spends its memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AssemblerLimits {
    /// For the blocks and error spans of recent plans. Older ones are read from the store again.
    pub plan_cache_bytes: usize,
    /// With a reach in time, for the tables of traces all together: their rows, their spans and the filters of their files.
    pub table_bytes: usize,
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
            table_bytes: (data_bytes / 2).saturating_sub(BATCH_BYTES / 2),
            parts,
            // Each reply is held twice for a moment.
            replies_bytes: part_bytes / 8,
            sort_bytes: part_bytes / 4,
            set_bytes: part_bytes / 16,
            // Every reader of the store holds a page, whatever its own budget.
            page_bytes: (part_bytes / 8).min(16 << 20),
        }
    }

    /// The same, but divided as suits the store that has this `manifest`.
    pub fn for_store(memory_bytes: u64, manifest: &Manifest) -> Self {
        let limits = Self::within(memory_bytes);
        if manifest.settings.bounds.reach.millis.is_none() {
            return limits;
        }
        let streams_bytes = manifest.streams.len().saturating_sub(FEW_STREAMS) * STREAM_BYTES;
        // A step of a table sorts little, and its sets and replies are small beside what stays in the table.
        Self {
            table_bytes: limits.table_bytes - streams_bytes.min(limits.table_bytes / 2),
            replies_bytes: limits.replies_bytes / 4 * 3,
            sort_bytes: limits.sort_bytes / 3,
            page_bytes: limits.page_bytes / 2,
            ..limits
        }
    }

    /// What the tables have left once the store that has this `manifest` has grown to so many `streams`.
    pub(crate) fn table_bytes_for(&self, streams: usize, manifest: &Manifest) -> usize {
        let gained = streams.saturating_sub(manifest.streams.len().max(FEW_STREAMS));
        self.table_bytes - (gained * STREAM_BYTES).min(self.table_bytes / 2)
    }
}

#[cfg(test)]
mod tests {
    use etg_core::{Bounds, Distance, Settings};

    use super::*;

    #[test]
    fn the_tables_leave_room_for_the_blocks_of_many_streams() {
        let bounds = Bounds { reach: Distance::millis(3_000), lookback: None };
        let [few, many] = [16, 500].map(|streams| {
            let (streams, settings) =
                (vec![String::new(); streams], Settings::new(bounds, Vec::new()));
            AssemblerLimits::for_store(MEMORY_BYTES_MIN, &Manifest::new(1, streams, settings))
        });
        assert!(many.table_bytes + (4 << 20) <= few.table_bytes);
    }

    #[test]
    fn each_partition_that_a_topic_may_gain_has_its_memory() {
        let bounds = Bounds { reach: Distance::millis(3_000), lookback: None };
        let manifest = Manifest::new(1, vec![String::new()], Settings::new(bounds, Vec::new()));
        let manifest = Manifest { topic: Some(Default::default()), ..manifest };
        assert_eq!(leave_room_for_partitions(64 << 20, &manifest), (64 << 20, 512));
        // The planner's tests show that 32 KiB for each of these are enough.
        let set_aside = (2_000 - 512) * (32 << 10);
        assert_eq!(
            leave_room_for_partitions(436 << 20, &manifest),
            ((436 << 20) - set_aside, 2_000)
        );
        let limits = AssemblerLimits::for_store(MEMORY_BYTES_MIN, &manifest);
        assert!(limits.table_bytes_for(500, &manifest) + (4 << 20) <= limits.table_bytes);
    }

    #[test]
    fn the_default_budget_holds_a_reach_of_five_minutes_of_a_sale_for_two_collectors() {
        let bounds = Bounds { reach: Distance::millis(300_000), lookback: None };
        for topic in [None, Some(Default::default())] {
            let manifest = Manifest::new(1, Vec::new(), Settings::new(bounds, Vec::new()));
            let limits = CollectorLimits::for_store(512_000_000, &Manifest { topic, ..manifest });
            assert!(limits.index_bytes > 2 * 305 * 31_250 * 12);
        }
    }
}
