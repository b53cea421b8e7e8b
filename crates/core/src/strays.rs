//! Traces whose producers broke the reach, and the reach that would have covered them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Distance, Moment, Position, StreamId, Timeline};

/// A count of broken promises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strays {
    /// Traces that stretched beyond the reach when they were output.
    pub early_traces: u64,
    /// Late records: traces that got more spans after they were output.
    pub late_traces: u64,
    /// The spans in those records.
    pub late_spans: u64,
    /// A reach that is enough for all of them, in the measures of the present one.
    pub covering: Distance,
}

impl Strays {
    /// Whether the reach was kept.
    pub fn is_empty(&self) -> bool {
        self.early_traces + self.late_traces == 0
    }

    /// Adds those of another part.
    pub fn add(&mut self, other: &Self) {
        self.early_traces = self.early_traces.saturating_add(other.early_traces);
        self.late_traces = self.late_traces.saturating_add(other.late_traces);
        self.late_spans = self.late_spans.saturating_add(other.late_spans);
        self.covering = self.covering.max(other.covering);
    }
}

impl fmt::Display for Strays {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { early_traces, late_traces, late_spans, covering } = self;
        write!(
            f,
            "{late_traces} late records with {late_spans} spans (`etg cat --late`), and \
             {early_traces} traces that were whole only by luck or the lookback; a reach of \
             {covering} would have covered them"
        )
    }
}

/// From the first to the last span of one trace, of those seen so far.
#[derive(Clone, Copy, Debug)]
pub struct Stretch {
    lowest: Position,
    highest: Position,
    /// The earliest and the latest that its first span can have entered.
    first: (Moment, Moment),
    last: (Moment, Moment),
}

impl Default for Stretch {
    fn default() -> Self {
        let (never, start) = (Moment(u64::MAX), Moment(0));
        let (lowest, highest) = (Position(u64::MAX), Position(0));
        Self { lowest, highest, first: (never, never), last: (start, start) }
    }
}

impl Stretch {
    /// Takes in one more span.
    pub fn include(&mut self, stream: StreamId, position: Position, timeline: &Timeline) {
        let entry = timeline.entry(stream, position);
        (self.lowest, self.highest) = (self.lowest.min(position), self.highest.max(position));
        (self.first, self.last) = (self.first.min(entry), self.last.max(entry));
    }

    /// Whether it is longer than `reach` for certain.
    pub fn exceeds(&self, reach: Distance) -> bool {
        reach.lines.is_some_and(|lines| self.highest - self.lowest > lines)
            || reach.millis.is_some_and(|millis| self.last.0.since(self.first.1) > millis)
    }

    /// A reach that covers it for certain, in the measures of `reach`.
    pub fn covering(&self, reach: Distance) -> Distance {
        Distance {
            lines: reach.lines.map(|_| self.highest - self.lowest),
            millis: reach.millis.map(|_| self.last.1.since(self.first.0)),
        }
    }
}
