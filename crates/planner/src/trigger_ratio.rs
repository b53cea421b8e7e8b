//! How much of the recent traffic triggers a sampling policy.

use etg_core::{IndexedBlock, Triggered};

/// The ratio is that of about the last so many spans.
const SPANS_MAX: u64 = 1 << 20;

/// What the last blocks have triggered, and how many spans they had.
#[derive(Debug, Default)]
pub struct TriggerRatio {
    spans: u64,
    triggered: Triggered,
}

impl TriggerRatio {
    pub fn add(&mut self, IndexedBlock { block, triggered, .. }: &IndexedBlock) {
        let spans = block.counts.spans;
        self.spans += spans;
        self.triggered +=
            Triggered { traces: triggered.traces.min(spans), spans: triggered.spans.min(spans) };
        if self.spans > SPANS_MAX {
            *self = Self { spans: SPANS_MAX / 2, triggered: self.of(SPANS_MAX / 2) };
        }
    }

    /// What so many `spans` of such traffic trigger.
    pub fn of(&self, spans: u64) -> Triggered {
        let scaled = |count: u64| {
            (u128::from(count) * u128::from(spans) / u128::from(self.spans.max(1))) as u64
        };
        Triggered { traces: scaled(self.triggered.traces), spans: scaled(self.triggered.spans) }
    }
}
