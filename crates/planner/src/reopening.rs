//! Reads on in a stream that had ended, once its source no longer calls it final. That does not wait for it to grow, as the
//! store would be finished if all other streams ended first.
//!
//! That happens when an operator ends a silent file, its producer comes back, and the `.done` file is removed. It also
//! happens to the partitions that a run with `--stop-at-end` had ended before it was interrupted.
//!
//! With a reach in time nothing more is needed: the new spans have just entered, and those of traces that are out become late
//! records. With a reach in lines, windows may have passed positions that the stream gets only now. For example, it ended at 20,
//! the reach is 10, and windows have owned the others up to 90. Its positions 20 to 100 are then
//! [`reopened`](etg_core::StreamPlan::reopened): their errors are still output, but the other streams are not read so far back again.

use etg_core::StreamState;
use etg_stream::{Framing, Position, StreamEnd, StreamId};

use super::state::Planner;

impl Planner {
    /// The streams that have ended. No cut waits for their ends, but [`Event::Ends`](super::Event::Ends) should have them.
    pub fn ended_streams(&self) -> Vec<StreamId> {
        let ended = (0..).map(StreamId).zip(&self.ends).filter(|(_, end)| end.furthest.is_final);
        ended.map(|(stream, _)| stream).collect()
    }

    /// What it knows of each stream.
    pub fn stream_states(&self) -> Vec<StreamState> {
        let progress = |stream: usize| {
            let planned = self.stored.as_ref().and_then(|it| it.streams.get(stream));
            let furthest = self.ends[stream].furthest;
            StreamState {
                needed_from: planned.map_or(0, |it| it.needed_from.offset),
                indexed: self.histories[stream].cursor,
                furthest,
                is_caught_up: self.intervals[stream].covered >= furthest,
            }
        };
        (0..self.ends.len()).map(progress).collect()
    }

    /// Whether `stream` has ended before `end`.
    pub fn is_past_final_end(&self, stream: StreamId, end: StreamEnd) -> bool {
        let known = self.ends.get(stream.index()).map(|it| it.furthest);
        known.is_some_and(|known| known.is_final && known.offset < end.offset)
    }

    /// Whether `end` takes back the end of `stream`, and adds nothing to it.
    pub fn withdraws_final_end(&self, stream: StreamId, end: StreamEnd) -> bool {
        let known = self.ends.get(stream.index()).map(|it| it.furthest);
        !end.is_final && known == Some(StreamEnd { is_final: true, ..end })
    }

    /// Forgets that any cut has found `stream` ended.
    pub(super) fn withdraw_final_end(&mut self, stream: StreamId) {
        self.ends[stream.index()].furthest.is_final = false;
        self.cuts.limit(stream, self.ends[stream.index()].furthest);
        self.reopen_unless_final(stream);
    }

    /// Opens `stream` again if it is indexed up to an end that no longer holds. This must follow each change of either, as no
    /// plan may take the stream for ended in between.
    pub(super) fn reopen_unless_final(&mut self, stream: StreamId) {
        let cursor = self.histories[stream.index()].cursor;
        let furthest = self.ends[stream.index()].furthest;
        if !cursor.has_ended() || furthest == cursor.end() {
            return;
        }
        self.intervals[stream.index()].covered.is_final = false;
        let passed_until = self.passed_until();
        let history = &mut self.histories[stream.index()];
        let framing = history.reopens_as.take();
        (history.cursor.framing, self.unplanned.has_moved) =
            (framing.unwrap_or(Framing::LineStart), true);
        if history.end() < passed_until {
            let earlier = history.unowned_reopened().unwrap_or(history.end()..passed_until);
            history.reopened = Some(earlier.start..earlier.end.max(passed_until));
        }
    }

    /// With a reach in lines, the windows so far have relied on having every span below this position.
    fn passed_until(&self) -> Position {
        let Some(plan) = self.storing.as_ref().map(|it| &it.0).or(self.stored.as_ref()) else {
            return Position(0);
        };
        let decided_until =
            plan.streams.iter().map(|it| it.owned.end).fold(plan.early.end, Ord::max);
        let reach = plan.reach_in_positions().filter(|_| decided_until > Position(0));
        reach.map_or(Position(0), |reach| plan.early_read_end.max(decided_until + reach))
    }
}
