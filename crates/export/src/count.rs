//! How much of the output an export has passed, and what it has had of the sampled traces.

use std::fmt;

use etg_core::WindowId;
use etg_store::{Section, Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::trace::ExportedTrace;

/// A number of traces and of late records that are for exporters, of both classes.
///
/// The plans have the total before each window, and an exporter counts what it reads. So if retention passes the
/// exporter, the difference at the low watermark is exactly what it has missed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub traces: u64,
    pub late_records: u64,
}

impl Count {
    /// The output before `window`, which must be finished and retained.
    pub async fn before(store: &Store, window: WindowId) -> Result<Self, StoreError> {
        let (traces, late_records) = store.output_before(window).await?;
        Ok(Self { traces, late_records })
    }

    /// Counts a piece of a trace, or of a late record, if it is the last. A snapshot is no output.
    pub fn add(&mut self, piece: &ExportedTrace) {
        let count = if piece.section.is_late() { &mut self.late_records } else { &mut self.traces };
        *count += u64::from(piece.is_last && piece.section != Section::Arriving);
    }

    /// Applies `combine` to the numbers of each kind.
    pub fn with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            traces: combine(self.traces, other.traces),
            late_records: combine(self.late_records, other.late_records),
        }
    }

    pub fn sum(self) -> u64 {
        self.traces + self.late_records
    }

    pub fn is_zero(self) -> bool {
        self == Self::default()
    }
}

impl fmt::Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} traces", self.traces)?;
        match self.late_records {
            0 => Ok(()),
            count => write!(f, " and {count} late records"),
        }
    }
}

/// Sampled traces have a retention of their own, so an export may lack those of windows whose error traces it has.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct SampledFrom {
    /// Those before this window were deleted before the export began, and are no loss to it.
    pub expected: WindowId,
    /// It has had all from this window on. If an earlier one fails, it is sent whole.
    pub sent: WindowId,
}
