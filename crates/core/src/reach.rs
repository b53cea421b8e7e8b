//! How far apart the spans of one trace can be, in lines or in time.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Position, StreamId};

/// A distance between spans. Where both measures are given, both hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Distance {
    /// Between their positions, over all streams.
    pub lines: Option<u64>,
    /// Between the moments when they entered the streams.
    pub millis: Option<u64>,
}

impl Distance {
    /// A distance in lines alone.
    pub fn lines(lines: u64) -> Self {
        Self { lines: Some(lines), millis: None }
    }

    /// A distance in time alone.
    pub fn millis(millis: u64) -> Self {
        Self { lines: None, millis: Some(millis) }
    }

    /// The larger of the two in each measure.
    pub fn max(self, other: Self) -> Self {
        Self { lines: self.lines.max(other.lines), millis: self.millis.max(other.millis) }
    }
}

impl fmt::Display for Distance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = self.millis.map(Duration::from_millis);
        match (self.lines, time) {
            (Some(lines), Some(time)) => write!(f, "{lines} lines and {time:?}"),
            (Some(lines), None) => write!(f, "{lines} lines"),
            (None, Some(time)) => write!(f, "{time:?}"),
            (None, None) => f.write_str("no limit"),
        }
    }
}

/// What producers promise, and how far we look in case they break it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// The spans of a trace are no further apart. It has at least one measure.
    pub reach: Distance,
    /// Up to this far from a trace's error, an earlier span is still gathered with the trace, and a
    /// later one becomes a late record.
    #[serde(alias = "horizon")]
    pub lookback: Option<Distance>,
}

impl Bounds {
    /// A reach in lines, and no lookback.
    pub fn lines(reach: u64) -> Self {
        Self { reach: Distance::lines(reach), lookback: None }
    }

    /// The reach in lines, if nothing else can prove a trace whole.
    pub fn lines_alone(&self) -> Option<u64> {
        self.reach.lines.filter(|_| self.reach.millis.is_none())
    }

    /// Whether it matters when spans entered the streams.
    pub fn needs_time(&self) -> bool {
        self.reach.millis.is_some()
            || self.lookback.is_some_and(|lookback| lookback.millis.is_some())
    }
}

/// A reading of the store's clock, in milliseconds.
///
/// That clock starts at 0 and is handed from planner to planner in the plans. It stands still
/// between planners and during outages, and never runs faster than real time. So whatever it says has
/// passed, at least that much has, and no wall clock has a say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

impl Moment {
    /// That much later.
    pub fn plus(self, millis: u64) -> Self {
        Self(self.0.saturating_add(millis))
    }

    /// The milliseconds from `earlier` up to now; none if it is not earlier.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// Where all streams were seen to end, and when what lies between the cut before and this one
/// entered them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// One for each stream that existed.
    pub positions: Vec<Position>,
    /// None of it entered before this.
    pub opened: Moment,
    /// All of it had entered by this.
    pub closed: Moment,
}

impl Cut {
    /// A stream that did not exist yet stood at its beginning.
    pub fn position(&self, stream: StreamId) -> Position {
        self.positions.get(stream.index()).copied().unwrap_or_default()
    }
}

/// What a plan knows of time. Empty where the bounds are in lines alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// From the cut at which the window starts to gather, oldest first.
    pub cuts: Vec<Cut>,
    /// Nothing after the last cut entered before this.
    pub opened: Moment,
    /// When the last outage of a stream ended. Its producers may have been retrying until then.
    pub resumed: Moment,
    /// When the last scan had answered.
    pub now: Moment,
}

impl Timeline {
    /// The earliest and the latest that the line at `position` can have entered `stream`.
    pub fn entry(&self, stream: StreamId, position: Position) -> (Moment, Moment) {
        let before = self.cuts.partition_point(|cut| cut.position(stream) <= position);
        self.cuts.get(before).map_or((self.opened, self.now), |cut| (cut.opened, cut.closed))
    }
}
