//! A trace's place on the timeline of a [budget](super).

use std::ops::Range;

/// The times from before a store's start lie this far below those of its own clock.
const BEFORE_START_NANOS: i64 = 1 << 62;
/// Later times, which are over a century from 1970 or from a store's start, count as this one.
const MILLIS_MAX: u64 = 4_000_000_000_000;

/// When a trace has come in, or would have but for a fault. The times are in nanoseconds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub(super) entered: Range<i64>,
    pub(super) dated: Option<Range<i64>>,
}

fn nanos_of(millis: u64) -> i64 {
    millis.min(MILLIS_MAX) as i64 * 1_000_000
}

/// The whole second that has this time. Traces that share one spend adjacent time, which is remembered as one interval.
fn second_of(millis: u64) -> Range<i64> {
    let start = nanos_of(millis - millis % 1_000);
    start..start + 1_000_000_000
}

impl Arrival {
    /// It was at one of these real times, in milliseconds since the store began.
    pub fn within(millis: Range<u64>) -> Self {
        Self { entered: nanos_of(millis.start.min(millis.end))..nanos_of(millis.end), dated: None }
    }

    /// By its host's clock it was over at this real time. That is the only sign of a backlog whose cause no node has seen, as when
    /// senders were cut off. The clock may be wrong, so this only ever adds to what the trace may spend.
    #[must_use]
    pub fn dated(self, millis: Option<u64>) -> Self {
        Self { dated: millis.map(second_of), ..self }
    }

    /// It was in its stream before the store began, so only its own end tells, in milliseconds on its host's clock.
    pub fn before_start(end_millis: u64) -> Self {
        let Range { start, end } = second_of(end_millis);
        Self { entered: start - BEFORE_START_NANOS..end - BEFORE_START_NANOS, dated: None }
    }
}
