//! How a collector divides its budget.

use etg_core::Format;
use etg_store::Manifest;

use crate::protocol::REPLY_BYTES_MAX;

/// Room to read the longest record, and to index it.
const READING_BYTES: usize = 40 << 20;
/// Kept free for the largest OTLP record and its index, beyond the slack that any budget has.
const GIANT_RECORD_BYTES: usize = 20 << 20;
/// With a longer reach, a topic's bytes are no longer in memory when their spans are pulled.
const RECENT_MILLIS_MAX: u64 = 60_000;

/// How a collector spends its memory.
#[derive(Clone, Copy, Debug)]
pub struct CollectorLimits {
    /// Beyond this, indexes are dropped, and their blocks scanned again when asked about.
    pub index_bytes: usize,
    /// A reply takes no more spans once it has this many bytes.
    pub reply_bytes: usize,
}

impl CollectorLimits {
    /// Limits that keep the whole process within `memory_bytes`.
    pub fn within(memory_bytes: u64) -> Self {
        let data_bytes = crate::data_bytes(memory_bytes);
        Self { index_bytes: data_bytes / 2, reply_bytes: (data_bytes / 128).min(REPLY_BYTES_MAX) }
    }

    /// The same, with more room for indexes where a store looks far back and nothing else needs it.
    pub fn for_store(memory_bytes: u64, manifest: &Manifest) -> Self {
        let (limits, data_bytes) = (Self::within(memory_bytes), crate::data_bytes(memory_bytes));
        let is_room_unused = match manifest.topic {
            Some(_) => manifest.bounds.reach.millis >= Some(RECENT_MILLIS_MAX),
            None => manifest.bounds.needs_time(),
        };
        let spare_bytes = (data_bytes / 2).saturating_sub(READING_BYTES);
        let more_bytes = if is_room_unused { spare_bytes } else { 0 };
        let index_bytes = limits.index_bytes + more_bytes;
        let record_bytes = if manifest.input == Format::Lines { 0 } else { GIANT_RECORD_BYTES };
        Self { index_bytes: index_bytes.min(data_bytes - record_bytes), ..limits }
    }

    /// What those limits leave a topic for its newest bytes, after a fetch and its unpacking.
    pub fn recent_bytes(memory_bytes: u64, manifest: &Manifest) -> usize {
        let index_bytes = Self::for_store(memory_bytes, manifest).index_bytes;
        let index_bytes = index_bytes.max(Self::within(memory_bytes).index_bytes);
        crate::data_bytes(memory_bytes) - index_bytes - (6 << 20)
    }
}

#[cfg(test)]
mod tests {
    use etg_core::{Bounds, Distance};

    use super::*;

    #[test]
    fn the_default_budget_holds_five_minutes_each_way_of_a_sale_for_two_collectors() {
        let bounds = Bounds { reach: Distance::millis(300_000), lookback: None };
        for topic in [None, Some("spans".to_owned())] {
            let manifest = Manifest { topic, ..Manifest::new(1, Vec::new(), bounds, Vec::new()) };
            let limits = CollectorLimits::for_store(512_000_000, &manifest);
            assert!(limits.index_bytes > 2 * 605 * 31_250 * 8);
        }
    }
}
