//! Gaps: ranges of the streams that were deleted or damaged while they were still needed.
//!
//! Work stops at such a range until an operator has given it up (`etg accept-gap`), or the leader has, if its file is
//! [lost for good](crate::Extent::is_lost_for_good). From then on it is
//! not indexed, and no block that overlaps it is read again. The traces that would have looked back
//! on it are marked as possibly incomplete.
//!
//! # Invariants
//!
//! 1. Gaps form a log that only grows, so a count names the gaps that were known at some moment.
//! 2. A part is made under all gaps that were accepted when its making began, and its
//!    [summary](crate::PartSummary) records their count. Whoever makes the part again uses that count.
//!    So shards differ only in a window that was unfinished when a gap was accepted, where those that
//!    were made before it had every span, and rightly have no mark.
//! 3. The plans keep the error IDs of a block that is given up, but such an error starts no trace. A trace
//!    that was output for it is not output again.
//! 4. A gap for lost plans holds only as long as their stand-ins do. The streams may well have those ranges, so once the
//!    windows are set aside to be planned anew, a further entry of the log [withdraws](Gap::withdraws) it.

use std::ops::Range;

use etg_stream::{Cursor, LogicalTime, Offset, Position, StreamId};
use serde::{Deserialize, Serialize};

use crate::{Block, Plan, WindowId};

/// An operator's consent that work may go on without some ranges of the streams.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The ranges. One that takes in the oldest offset that was still needed starts at 0.
    pub lost: Vec<(StreamId, Range<Offset>)>,
    /// For a range of a file that no plan lists, the cursor at its end. A file is recognised by the checksum in that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub resumes_at: Vec<(StreamId, Cursor)>,
    /// Whether the plans had listed all of it, so that they show which windows would have read it.
    pub was_indexed: bool,
    /// The first window that was not finished when the gap was accepted.
    pub window: WindowId,
    /// The logical time of the newest plan then. What was lost and never indexed had entered by
    /// that time, or while the clock stood still after it.
    pub time: LogicalTime,
    /// The furthest that any stream was indexed then.
    pub position: Position,
    /// For what came before the store began: the first position that every stream has. That gap is never stored.
    #[serde(skip)]
    pub whole_from: Position,
    /// Whether a full log of requests may drop what it keeps for the requests that it was refusing at `time`.
    #[serde(default)]
    pub unpins_log: bool,
    /// If only the plans that listed the ranges were lost, the last of their windows.
    #[serde(default)]
    pub lost_plan: Option<WindowId>,
    /// It only keeps the blocks of stand-ins from being read while the saved tables still name those of the lost plans.
    /// `etg accept-gap` withdraws it before it ends, or else in its next run.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_provisional: bool,
    /// Each range is a torn record of a file. It keeps its position, so it is listed like a block that is lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_of_tears: bool,
    /// If this is set, the entry is no gap itself. It undoes the one at that place in [`Gaps`].
    #[serde(default)]
    pub withdraws: Option<usize>,
    /// Nor is it one if this is set. It records that the store is planned anew from that window on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rewinds_to: Option<WindowId>,
}

/// All gaps of a store, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gaps(pub Vec<Gap>);

impl Gaps {
    /// The gaps that are not withdrawn, with their places.
    pub fn in_force(&self) -> impl Iterator<Item = (usize, &Gap)> {
        let withdrawn = Vec::from_iter(self.0.iter().filter_map(|it| it.withdraws));
        let gaps = self.0.iter().enumerate();
        let is_gap = |it: &Gap| it.withdraws.is_none() && it.rewinds_to.is_none();
        gaps.filter(move |&(place, gap)| is_gap(gap) && !withdrawn.contains(&place))
    }

    /// The first window that the newest rewind has left to be planned anew.
    pub fn rewound_to(&self) -> Option<WindowId> {
        self.0.iter().rev().find_map(|it| it.rewinds_to)
    }

    /// The ranges of `stream` that are given up, in no particular order.
    pub fn of(&self, stream: StreamId) -> impl Iterator<Item = Range<Offset>> {
        let lost = self.in_force().flat_map(|(_, gap)| &gap.lost);
        lost.filter(move |(of, _)| *of == stream).map(|(_, range)| range.clone())
    }

    /// Those of them that are torn records.
    pub fn tears(&self, stream: StreamId) -> impl Iterator<Item = Range<Offset>> {
        let lost = self.in_force().filter(|it| it.1.is_of_tears).flat_map(|(_, gap)| &gap.lost);
        lost.filter(move |(of, _)| *of == stream).map(|(_, range)| range.clone())
    }

    /// One more than the highest number of a stream that has lost anything.
    pub fn stream_count(&self) -> usize {
        let lost = self.0.iter().flat_map(|gap| &gap.lost);
        lost.map(|(stream, _)| stream.index() + 1).max().unwrap_or(0)
    }

    /// The first offset of `stream` from `offset` on that is not given up.
    pub fn skip(&self, stream: StreamId, mut offset: Offset) -> Offset {
        while let Some(range) = self.of(stream).find(|range| range.contains(&offset)) {
            offset = range.end;
        }
        offset
    }

    /// The offset below which all of `stream` is given up.
    pub fn resume_at(&self, stream: StreamId) -> Offset {
        self.skip(stream, 0)
    }

    /// The cursor from which `stream` is read on after a gap that ends at `offset`.
    pub fn cursor_at(&self, stream: StreamId, offset: Offset) -> Cursor {
        let known = self.in_force().flat_map(|(_, gap)| &gap.resumes_at);
        let known = known.filter(|(of, cursor)| (*of, cursor.offset) == (stream, offset));
        known.last().map_or(Cursor::at(offset), |it| it.1)
    }

    /// What is left of `offsets` in `stream`, in order.
    pub fn outside(&self, stream: StreamId, offsets: Range<Offset>) -> Vec<Range<Offset>> {
        let (mut kept, mut start) = (Vec::new(), self.skip(stream, offsets.start));
        while start < offsets.end {
            let later = self.of(stream).map(|range| range.start).filter(|&it| it > start);
            let end = later.fold(offsets.end, Ord::min);
            kept.push(start..end);
            start = self.skip(stream, end);
        }
        kept
    }

    /// What is given up of `offsets` in `stream`, in order.
    pub fn within(&self, stream: StreamId, offsets: Range<Offset>) -> Vec<Range<Offset>> {
        let kept = self.outside(stream, offsets.clone());
        let starts = std::iter::once(offsets.start).chain(kept.iter().map(|it| it.end));
        let ends = kept.iter().map(|it| it.start).chain([offsets.end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|it| !it.is_empty()).collect()
    }

    /// Whether any of `offsets` in `stream` is given up.
    pub fn overlap(&self, stream: StreamId, offsets: &Range<Offset>) -> bool {
        self.of(stream).any(|lost| lost.start < offsets.end && offsets.start < lost.end)
    }

    /// Whether `block` overlaps a gap, so that it cannot be read again and must be left out.
    pub fn has_lost(&self, block: &Block) -> bool {
        self.overlap(block.stream, &(block.start.offset..block.end.end().offset))
    }

    /// Whether the window of `plan` reads from so close to a gap that its traces may have had
    /// spans among records that were lost before anyone indexed them.
    pub fn are_near(&self, plan: &Plan) -> bool {
        let reads_from = plan.table.as_ref().map_or(plan.reads_from, |it| it.remembers_from);
        self.are_near_from(plan, reads_from)
    }

    /// If all that is missing is rotated files from before the store began, the position from which an error in `plan` is out of their
    /// reach. Traces are then marked one by one, as the first window of a backlog is long. Sampled traces have no error to go by.
    pub fn start_reaches_until(&self, plan: &Plan) -> Option<Position> {
        let [start] = &self.0[..] else { return None };
        let is_of_files = *start == Gap { whole_from: start.whole_from, ..Gap::default() };
        let reach =
            plan.settings.bounds.lines_alone().filter(|_| is_of_files && !plan.may_sample())?;
        Some(Position(start.whole_from.0.saturating_add(reach)))
    }

    /// Whether a gap may touch those traces of `plan` that look back no further than `reads_from`.
    pub fn are_near_from(&self, plan: &Plan, reads_from: LogicalTime) -> bool {
        let reach = plan.settings.bounds.reach;
        let gaps = self.in_force().map(|(_, gap)| gap);
        gaps.filter(|gap| !gap.was_indexed && gap.window <= plan.window).any(|gap| {
            // Lost records take no positions, so a gap shifts a stream against the others for good. One at the
            // very start only sets where positions are counted from.
            let is_near_in_lines = gap.position > Position(0)
                || plan.streams.iter().all(|it| it.read.start <= gap.whole_from);
            reach.millis.is_some_and(|millis| reads_from <= gap.time.plus(millis))
                || reach.lines.is_some() && is_near_in_lines
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_are_near_an_uneven_start_until_they_read_only_what_every_partition_has() {
        let gaps = Gaps(vec![Gap { whole_from: Position(90), ..Gap::default() }]);
        let bounds = crate::Bounds { reach: crate::Distance::lines(5), lookback: None };
        let mut plan = Plan::empty(WindowId(0), crate::Settings::new(bounds, Vec::new()), 0);
        for (read_from, is_near) in [([0, 90], true), ([89, 90], true), ([91, 91], false)] {
            plan.streams = read_from.map(|it| crate::StreamPlan::beginning_at(Position(it))).into();
            assert_eq!(gaps.are_near(&plan), is_near, "{read_from:?}");
        }
    }

    #[test]
    fn ranges_that_touch_or_overlap_are_passed_together() {
        let gap = |stream, range| Gap { lost: vec![(StreamId(stream), range)], ..Gap::default() };
        let gaps = Gaps(vec![gap(0, 8..9), gap(0, 2..4), gap(0, 0..3), gap(0, 6..8), gap(1, 4..5)]);
        assert_eq!([0, 1].map(|stream| gaps.resume_at(StreamId(stream))), [4, 0]);
        assert_eq!(gaps.outside(StreamId(0), 1..12), [4..6, 9..12]);
        assert_eq!(gaps.within(StreamId(0), 1..12), [1..4, 6..9]);
        assert_eq!(gaps.outside(StreamId(0), 6..9), []);
        assert!(gaps.overlap(StreamId(1), &(3..5)) && !gaps.overlap(StreamId(1), &(5..6)));
    }

    #[test]
    fn a_range_can_be_given_up_again_after_its_gap_was_withdrawn() {
        let gap = |range| Gap { lost: vec![(StreamId(0), range)], ..Gap::default() };
        let withdrawal = Gap { withdraws: Some(1), ..Gap::default() };
        let gaps = Gaps(vec![gap(1..2), gap(3..8), withdrawal, gap(5..6)]);
        assert_eq!(gaps.outside(StreamId(0), 0..9), [0..1, 2..5, 6..9]);
        assert_eq!(gaps.in_force().count(), 2);
    }
}
