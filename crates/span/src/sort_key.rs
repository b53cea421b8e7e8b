//! The key by which items are ordered in a part.

use crate::{Format, TraceId, line, otlp};

impl Format {
    /// An item's trace ID and start time: microseconds for lines, nanoseconds for OTLP.
    #[inline]
    pub fn sort_key(self, item: &[u8]) -> Option<(TraceId, u64)> {
        match self {
            Self::Lines => line::sort_key(item),
            _ => otlp::Item::parse(self, item, None)
                .map(|item| (item.facts.trace_id, item.facts.start_nanos)),
        }
    }
}
