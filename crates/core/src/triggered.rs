//! The load that sampling policies put on the table of traces, and the means of shedding it.

use std::ops::AddAssign;

use etg_span::TraceKey;
use serde::{Deserialize, Serialize};

/// About how much the sampling policies have assembled because of some records. It is an estimate, since a record has only a part
/// of each trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Triggered {
    /// The traces that get a row.
    pub traces: u64,
    /// Their spans.
    pub spans: u64,
}

impl AddAssign for Triggered {
    fn add_assign(&mut self, more: Self) {
        self.traces = self.traces.saturating_add(more.traces);
        self.spans = self.spans.saturating_add(more.spans);
    }
}

/// The share of traces whose triggers a window ignores, because the assemblers could otherwise not output error traces in time.
///
/// It goes by a hash of the trace ID, so a trace is left out as a whole. The default leaves none out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shedding(u16);

impl Shedding {
    const WHOLE: f64 = (1 << u16::BITS) as f64;

    /// The shedding that keeps this `share` of the traces, from 0 to 1.
    pub fn keeping(share: f64) -> Self {
        Self(((1.0 - share) * Self::WHOLE) as u16)
    }

    /// The share of traces that it keeps, which is above 0.
    pub fn kept_share(self) -> f64 {
        1.0 - f64::from(self.0) / Self::WHOLE
    }

    /// Whether it keeps all traces.
    pub fn is_none(&self) -> bool {
        self.0 == 0
    }

    /// Whether it keeps the trace with this `key`.
    #[inline]
    pub fn keeps(self, key: TraceKey) -> bool {
        (key.0 >> u32::BITS) as u16 >= self.0
    }
}
