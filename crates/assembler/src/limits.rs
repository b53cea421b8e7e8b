//! How an assembler divides its memory budget.

use etg_core::{BATCH_BYTES, MEMORY_BYTES_MIN, data_bytes};
use etg_store::Manifest;
use serde::{Deserialize, Serialize};

/// An assembler steps one table at a time for so much of its data. The default budget makes that four.
const DATA_BYTES_PER_STEP: usize = 80 << 20;
const STEPS_MAX: usize = 16;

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
pub const BUDGET_BYTES_PER_GAINED_STREAM: u64 = 8 * STREAM_RESERVE_BYTES;

/// Sets some of an assembler's `memory_bytes` aside for the partitions that a topic may gain, or the files of a folder, as a budget is divided only once.
/// Returns the rest, and how many streams there may be. A log of requests has too few slots to need that.
pub fn leave_room_for_partitions(memory_bytes: u64, manifest: &Manifest) -> (u64, usize) {
    if manifest.log.is_some() || !manifest.may_gain_streams() {
        return (memory_bytes, usize::MAX);
    }
    let gained = (memory_bytes - MEMORY_BYTES_MIN) / BUDGET_BYTES_PER_GAINED_STREAM;
    let streams_max = manifest.streams.len().max(STREAMS_INCLUDED) + gained as usize;
    (memory_bytes - gained * STREAM_RESERVE_BYTES, streams_max)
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
        Self::divided(memory_bytes, if data_bytes(memory_bytes) < 128 << 20 { 1 } else { 2 })
    }

    fn divided(memory_bytes: u64, parts: usize) -> Self {
        let data_bytes = data_bytes(memory_bytes);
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

    /// Limits within `memory_bytes`, divided as suits the store that has this `manifest`.
    pub fn for_store(memory_bytes: u64, manifest: &Manifest) -> Self {
        let limits = Self::within(memory_bytes);
        if manifest.settings.bounds.reach.millis.is_none() {
            return limits;
        }
        let steps = (data_bytes(memory_bytes) / DATA_BYTES_PER_STEP).clamp(limits.parts, STEPS_MAX);
        let limits = Self::divided(memory_bytes, steps);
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
}
