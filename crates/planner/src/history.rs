//! What the planner remembers of one stream's blocks: enough to place windows, and no error spans.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use etg_core::{BlockEntry, Counts, RestartPoint, StreamPlan, WindowId};
use etg_stream::{Cursor, Framing, LogicalTime, Offset, Position, Positions};

/// At least so many of the newest summaries are not merged with the older ones, since a summary ripens only with its newest block.
const UNMERGED: usize = 64;
/// However many streams there are, each has room for so many older ones.
const OLDER_MIN: usize = 16;

/// The [`Counts`] that estimates need. Each summary holds them twice, so the others are left out.
#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    bytes: u64,
    spans: u64,
    empty_lines: u64,
    errors: u64,
    glued_lines: u64,
    stored_bytes: u64,
    skipped_records: u64,
}

impl Totals {
    fn plus(self, more: &Counts) -> Self {
        Self {
            bytes: self.bytes.saturating_add(more.bytes),
            spans: self.spans.saturating_add(more.spans),
            empty_lines: self.empty_lines.saturating_add(more.empty_lines),
            errors: self.errors.saturating_add(more.errors),
            glued_lines: self.glued_lines.saturating_add(more.glued_lines),
            stored_bytes: self.stored_bytes.saturating_add(more.stored_bytes),
            skipped_records: self.skipped_records.saturating_add(more.skipped_records),
        }
    }
}

/// One block, or several consecutive ones.
#[derive(Clone, Debug)]
pub struct Summary {
    pub positions: Positions,
    offsets: Range<Offset>,
    /// Running totals before and after it, from an arbitrary start.
    totals: Range<Totals>,
    /// From its first error span to just past its last.
    errors: Positions,
    pub entered: Range<LogicalTime>,
    /// The real time after which it entered, if this planner saw that.
    pub entered_after: Option<Instant>,
    /// The first plan that lists any of it.
    pub listed_in: WindowId,
    /// The last.
    pub last_listed_in: WindowId,
    /// The greatest [`ended_millis`](etg_core::IndexedBlock::ended_millis) in the stream so far.
    ended_millis: u64,
    /// The latest end among the spans that seemed to end after they were indexed.
    ended_ahead_millis: u64,
    /// How many blocks it stands for.
    blocks: usize,
}

impl Summary {
    /// Whether it may have an error span at `positions`.
    fn has_errors_at(&self, positions: &Positions) -> bool {
        self.errors.start.max(positions.start) < self.errors.end.min(positions.end)
    }

    /// What a quantity that grows evenly over `values` in this summary is at `position`.
    fn interpolate(&self, values: Range<u64>, position: Position) -> u64 {
        let Range { start, end } = self.positions;
        let growth = u128::from(values.end - values.start) * u128::from(position.min(end) - start);
        values.start + (growth / u128::from(end - start)) as u64
    }

    fn absorb(&mut self, next: &Self) {
        (self.positions.end, self.offsets.end) = (next.positions.end, next.offsets.end);
        (self.totals.end, self.entered.end) = (next.totals.end, next.entered.end);
        (self.blocks, self.ended_millis) = (self.blocks + next.blocks, next.ended_millis);
        (self.last_listed_in, self.ended_ahead_millis) =
            (next.last_listed_in, next.ended_ahead_millis);
        match (self.errors.is_empty(), next.errors.is_empty()) {
            (_, true) => {}
            (true, false) => self.errors = next.errors.clone(),
            (false, false) => self.errors.end = next.errors.end,
        }
    }
}

/// One stream, from the oldest block that a window may still read up to where it is indexed.
#[derive(Debug)]
pub struct History {
    /// Consecutive, and none without positions.
    summaries: VecDeque<Summary>,
    /// How far the stream is indexed.
    pub cursor: Cursor,
    /// What it holds up to there.
    pub totals: Counts,
    /// See [`StreamPlan::surplus_positions`].
    pub surplus_positions: u64,
    /// Where the next window's owned range starts.
    pub owned_until: Position,
    /// The last window's read range.
    pub read: Positions,
    /// See [`StreamPlan::reopened`].
    pub reopened: Option<Positions>,
    /// See [`StreamPlan::reopens_as`].
    pub reopens_as: Option<Framing>,
}

impl History {
    /// The stream as `last` left it. Its blocks must then be [added](Self::add) again.
    pub fn after(last: &StreamPlan) -> Self {
        Self {
            summaries: VecDeque::new(),
            cursor: last.indexed,
            totals: last.totals,
            surplus_positions: last.surplus_positions,
            owned_until: last.owned.end,
            read: last.read.clone(),
            reopened: last.reopened.clone(),
            reopens_as: last.reopens_as,
        }
    }

    /// The position after the last one that is indexed.
    pub fn end(&self) -> Position {
        Position(self.totals.positions)
    }

    /// About how many spans the newest block has, or 0 if no block is remembered.
    pub fn newest_block_spans(&self) -> u64 {
        let newest = self.summaries.back();
        newest.map_or(0, |it| (it.totals.end.spans - it.totals.start.spans) / it.blocks as u64)
    }

    /// Whether some window has yet to own a position of this stream.
    pub fn has_more(&self) -> bool {
        !self.cursor.has_ended() || self.owned_until < self.end()
    }

    /// [`Self::reopened`], if some window has yet to own one of those positions.
    pub fn unowned_reopened(&self) -> Option<Positions> {
        self.reopened.clone().filter(|it| self.owned_until < it.end && self.has_more())
    }

    /// Remembers the next block, within a bound of `summaries_max`. Older blocks are merged to keep
    /// that bound, which makes windows read a little more and never less. `reach_millis` is 0 if the reach is not in time.
    pub fn add(
        &mut self,
        entry: &BlockEntry,
        listed_in: WindowId,
        entered_after: Option<Instant>,
        (summaries_max, reach_millis): (usize, u64),
    ) {
        let block = &entry.indexed.block;
        let before = self.summaries.back().map(|last| last.totals.end).unwrap_or_default();
        let totals = before..before.plus(&block.counts);
        let mut errors = entry.indexed.errors.iter().map(|span| entry.first + span.line.into());
        let errors = errors.next().map(|first| first..errors.last().unwrap_or(first) + 1);
        // The outline of a plan may have only their count.
        let errors = errors.or((block.counts.errors > 0).then(|| entry.positions()));
        // Doubling would waste megabytes over hundreds of streams.
        if self.summaries.len() == self.summaries.capacity() {
            self.summaries.reserve_exact(self.summaries.len() / 8 + 1);
        }
        self.summaries.push_back(Summary {
            positions: entry.positions(),
            offsets: block.start.offset..block.end.offset,
            totals,
            errors: errors.unwrap_or_default(),
            entered: entry.entered.clone(),
            entered_after,
            listed_in,
            last_listed_in: listed_in,
            ended_millis: entry
                .indexed
                .ended_millis
                .max(self.summaries.back().map_or(0, |it| it.ended_millis)),
            ended_ahead_millis: entry
                .indexed
                .ended_ahead_millis()
                .max(self.summaries.back().map_or(0, |it| it.ended_ahead_millis)),
            blocks: 1,
        });
        let newest = self.merge_unripe(UNMERGED.max(summaries_max / 2), reach_millis).max(UNMERGED);
        let mut older = self.summaries.len().saturating_sub(newest);
        // Among hundreds of streams there is no room to spare those that are owned, for whose times no window waits.
        if summaries_max < 2 * UNMERGED {
            older = older.max(self.place_of(self.owned_until));
        }
        if older >= summaries_max.saturating_sub(newest).max(OLDER_MIN) {
            self.merge_older(older);
        }
    }

    /// If more than `count_max` summaries are within the reach of the newest, merges those that entered in the same step of
    /// time. Returns how many are left. So no trace waits longer by more than a step, which is at most a 63rd of the reach.
    fn merge_unripe(&mut self, count_max: usize, reach_millis: u64) -> usize {
        let now = self.summaries.back().map(|it| it.entered.end).unwrap_or_default();
        let ripe = self.summaries.partition_point(|it| it.entered.end.plus(reach_millis) <= now);
        if self.summaries.len() - ripe > count_max {
            let step = |it: &Summary| {
                it.entered.end.0 / reach_millis.div_ceil(count_max as u64 - 1).max(1)
            };
            self.merge(ripe..self.summaries.len(), |last, next| step(last) == step(next));
        }
        self.summaries.len() - ripe
    }

    /// Merges the first `older` summaries into at most two thirds as many, of about equal size.
    ///
    /// A summary is forgotten only once all of it has left the lookback. If the oldest were merged
    /// with its neighbour every time, its end would move forward faster than a long lookback does,
    /// and windows would go on reading from its start for ever.
    fn merge_older(&mut self, older: usize) {
        let blocks: usize = self.summaries.range(..older).map(|summary| summary.blocks).sum();
        let blocks_max = (3 * blocks).div_ceil(older);
        self.merge(0..older, |last, next| last.blocks + next.blocks <= blocks_max);
    }

    /// Lets each summary at `places` absorb those that follow it, for as long as they `belong_together`.
    fn merge(
        &mut self,
        places: Range<usize>,
        belong_together: impl Fn(&Summary, &Summary) -> bool,
    ) {
        let mut last = places.start;
        for place in last + 1..places.end {
            let next = self.summaries[place].clone();
            if belong_together(&self.summaries[last], &next) {
                self.summaries[last].absorb(&next);
            } else {
                last += 1;
                self.summaries[last] = next;
            }
        }
        self.summaries.drain(last + 1..places.end);
    }

    pub fn forget_before(&mut self, position: Position) {
        self.summaries.drain(..self.place_of(position));
    }

    fn place_of(&self, position: Position) -> usize {
        self.summaries.partition_point(|summary| summary.positions.end <= position)
    }

    /// The summary that holds `position`, or the oldest if that one is forgotten.
    pub fn at(&self, position: Position) -> Option<&Summary> {
        self.summaries.get(self.place_of(position))
    }

    /// The last summary that passes `is_old`. The test must be true of the older summaries and false of the
    /// newer ones.
    fn last_old(&self, is_old: impl Fn(&Summary) -> bool) -> Option<&Summary> {
        self.summaries.get(self.summaries.partition_point(is_old).checked_sub(1)?)
    }

    /// The position after that summary, or 0 if there is none.
    pub fn end_of_old(&self, is_old: impl Fn(&Summary) -> bool) -> Position {
        self.last_old(is_old).map_or(Position(0), |last| last.positions.end)
    }

    /// When the newest span ended of those that had entered before `time`, or 0 if that is unknown.
    pub fn ended_before(&self, time: LogicalTime) -> u64 {
        self.last_old(|it| it.entered.end < time).map_or(0, |last| last.ended_millis)
    }

    /// As [`Self::ended_before`], for the spans of hosts whose clocks are ahead.
    pub fn ended_ahead_before(&self, time: LogicalTime) -> u64 {
        self.last_old(|it| it.entered.end < time).map_or(0, |last| last.ended_ahead_millis)
    }

    /// Where the source must be read from to get at `position`.
    pub fn restart_point(&self, position: Position) -> RestartPoint {
        match self.at(position) {
            Some(it) => RestartPoint { position: it.positions.start, offset: it.offsets.start },
            None => RestartPoint { position: self.end(), offset: self.cursor.offset },
        }
    }

    /// About the offset of `position`. It is exact between blocks.
    pub fn offset_near(&self, position: Position) -> Offset {
        let near = |summary: &Summary| summary.interpolate(summary.offsets.clone(), position);
        self.at(position).map_or(self.cursor.offset, near)
    }

    /// The oldest summary with an error span at or after `position`.
    pub fn first_with_errors(&self, position: Position) -> Option<&Summary> {
        self.summaries.range(self.place_of(position)..).find(|it| position < it.errors.end)
    }

    /// A position at or before the first error span that the plan of `window` or a later one lists, if there is one.
    pub fn first_error_listed_from(&self, window: WindowId) -> Option<Position> {
        let listed = self.end_of_old(|it| it.last_listed_in < window);
        Some(self.first_with_errors(listed)?.errors.start)
    }

    /// About how many spans and bytes lie at `positions`, and at most how many error spans.
    pub fn estimate(&self, positions: &Positions) -> Counts {
        let oldest = self.summaries.front().map_or(Position(0), |it| it.positions.start);
        let positions = &(positions.start.max(oldest)..positions.end);
        let last = self.at(positions.end.back(1)).filter(|_| !positions.is_empty());
        let Some((first, last)) = self.at(positions.start).zip(last) else {
            return Counts::default();
        };
        let between = |of: fn(&Totals) -> u64| {
            let at = |it: &Summary, position| {
                it.interpolate(of(&it.totals.start)..of(&it.totals.end), position)
            };
            at(last, positions.end) - at(first, positions.start)
        };
        let before =
            if first.has_errors_at(positions) { first.totals.start } else { first.totals.end };
        let after = if last.has_errors_at(positions) { last.totals.end } else { last.totals.start };
        Counts {
            positions: positions.end - positions.start,
            bytes: between(|counts| counts.bytes),
            spans: between(|counts| counts.spans),
            empty_lines: between(|counts| counts.empty_lines),
            errors: after.errors.saturating_sub(before.errors),
            malformed: 0,
            ambiguous_lines: 0,
            truncations: 0,
            glued_lines: between(|counts| counts.glued_lines),
            stored_bytes: between(|counts| counts.stored_bytes),
            skipped_records: between(|counts| counts.skipped_records),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use etg_core::{Block, IndexedBlock, MEMORY_BYTES_MIN};
    use etg_stream::StreamId;

    use super::super::pace::{Pace, SUMMARIES_MAX};
    use super::*;

    /// The memory for the histories of so many `streams`, each with so many `blocks` in the lookback.
    fn bytes(streams: usize, blocks: u64) -> usize {
        bytes_with_unowned(streams, blocks, blocks)
    }

    /// The memory that the summaries take if all but the newest `unowned` blocks are owned.
    fn bytes_with_unowned(streams: usize, blocks: u64, unowned: u64) -> usize {
        streams * history_of(streams, blocks, unowned).summaries.capacity() * size_of::<Summary>()
    }

    /// The block of one span that enters in the millisecond with this `number`.
    fn entry(number: u64) -> BlockEntry {
        let (start, end) = (Cursor::at(number), Cursor::at(number + 1));
        let counts = Counts { positions: 1, spans: 1, ..Counts::default() };
        let indexed = IndexedBlock {
            block: Block { stream: StreamId(0), start, end, counts, digest: 0 },
            errors: Default::default(),
            malformed: Vec::new(),
            indexed_by: Default::default(),
            indexed_at_millis: 0,
            ended_millis: 0,
            notices: Vec::new(),
            triggered: Default::default(),
            skew: Default::default(),
            reopens_as: None,
            ambiguous: Vec::new(),
        };
        let entered = LogicalTime(number)..LogicalTime(number + 1);
        BlockEntry { indexed, first: Position(number), entered }
    }

    #[test]
    fn merging_delays_no_block_by_more_than_a_fiftieth_of_a_long_reach() {
        for (streams, reach) in [(16, 150), (200, 150), (400, 150), (2_000, 1_000)] {
            let (mut history, summaries_max) =
                (History::after(&StreamPlan::default()), SUMMARIES_MAX / streams);
            for number in 0..10_000 {
                history.add(&entry(number), WindowId(number), None, (summaries_max, reach));
                history.owned_until =
                    history.end_of_old(|it| it.entered.end.0 + reach <= number + 1);
                let waiting = number + 1 - history.owned_until.0;
                assert!(
                    waiting <= reach + reach / 50,
                    "{waiting} blocks wait, with {streams} streams"
                );
                assert!(history.summaries.len() <= summaries_max.max(UNMERGED + OLDER_MIN));
            }
        }
    }

    /// One of those histories. It has a block of one span for each millisecond.
    pub(crate) fn history_of(streams: usize, blocks: u64, unowned: u64) -> History {
        let mut history = History::after(&StreamPlan::default());
        for number in 0..blocks {
            history.owned_until = Position(number.saturating_sub(unowned));
            history.add(&entry(number), WindowId(number), None, (SUMMARIES_MAX / streams, 0));
            let waiting = history.summaries.range(history.place_of(history.owned_until)..);
            let is_exact = waiting.rev().take(UNMERGED).all(|it| it.blocks == 1);
            assert!(is_exact, "a window would wait for later blocks");
        }
        history.totals.positions = blocks;
        history
    }

    #[test]
    fn a_history_takes_little_more_memory_than_its_summaries() {
        assert!(bytes(500, 65) <= 500 * 75 * size_of::<Summary>());
    }

    #[test]
    fn the_summaries_take_a_sixteenth_of_the_smallest_budget() {
        const STREAMS: usize = 128;
        let summaries_max = Pace::within(MEMORY_BYTES_MIN).summaries_max / STREAMS;
        let mut history = History::after(&StreamPlan::default());
        for number in 0..1_000 {
            history.add(&entry(number), WindowId(number), None, (summaries_max, 15));
            let bytes = STREAMS * history.summaries.len() * size_of::<Summary>();
            assert!(bytes as u64 <= MEMORY_BYTES_MIN / 16, "they take {bytes} bytes");
        }
    }

    /// That is with a reach of 6 s and a lookback of 5 minutes.
    #[test]
    fn the_histories_of_hundreds_of_streams_take_a_third_of_the_smallest_budget_at_most() {
        for streams in [300, 500, 900] {
            let bytes = bytes_with_unowned(streams, 750, 15);
            assert!(bytes <= 8 << 20, "{streams} streams take {bytes} bytes");
        }
    }

    /// An assembler sets 32 KiB of its budget aside for each stream beyond 512, and does not start if that is too much.
    #[test]
    fn the_histories_of_two_thousand_streams_fit_what_is_set_aside_for_them() {
        let bytes = bytes(2_000, 1_000);
        assert!(bytes <= (2_000 - 512) * (32 << 10), "the histories take {bytes} bytes");
    }
}
