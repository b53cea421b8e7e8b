//! The planner's second step: requesting blocks within the memory for their error spans, and giving
//! each block that comes back its positions and its times.
//!
//! A record cannot be divided, and its error spans may exceed that memory: 290,000 take 7 MB, where an assembler of
//! 64MiB has 2 MB. The request for such a *giant* block is made alone. Receiving and storing the list takes twice its
//! size, and so does assembling a window near an earlier giant, so the request also waits until all windows are
//! finished, and no window is planned until it is answered. The giant's window is then the only open one, as a call for
//! a later window could overtake its own, and the assembler would read its plan for both.

use std::time::Instant;

use etg_core::{BlockEntry, IndexOutcome, IndexRequest, IndexedBlock, Stop};
use etg_stream::{Cursor, Framing, Interval, StreamEnd, StreamId};

use super::cuts::Intake;
use super::intervals::Intervals;
use super::messages::{Action, Cause, Failure, Task};
use super::pace::Pace;
use super::state::{Planner, Setup};

/// With a reach in time, no stream is indexed further ahead of the slowest than this many cuts.
const CUTS_AHEAD_MAX: usize = 16;
/// A block is first given no more memory for error spans than this, which holds about 2,600.
const ERROR_BYTES_USUAL: usize = 64 << 10;
/// A request that needs no more memory for error spans than this is no giant, whatever the budget.
const GIANT_BYTES_MIN: usize = 2 << 20;

impl Planner {
    pub(super) fn is_giant(&self, error_bytes: usize) -> bool {
        error_bytes > self.setup.pace.error_bytes_max.max(GIANT_BYTES_MIN)
    }

    /// Whether the next block of some stream is known to be a giant.
    pub(super) fn awaits_giant(&self) -> bool {
        self.intervals.iter().any(|it| self.is_giant(it.error_bytes_needed()))
    }

    pub(super) fn is_giant_requested(&self) -> bool {
        self.intervals.iter().any(|it| self.is_giant(it.error_bytes_requested()))
    }

    pub(super) fn poll_index(&mut self, now: Instant) -> Option<Action> {
        if self.is_plan_full() {
            return None;
        }
        // With a reach in lines alone, nothing is gained by reading on while another stream lags.
        let stop = self.setup.settings.bounds.lines_alone().and(self.reach().lines).map(|reach| {
            let start = self.histories.iter().map(|history| history.owned_until).max();
            start.unwrap_or_default() + self.window_lines(reach) + reach
        });
        let pace = self.indexing_pace();
        let error_bytes_usual = (pace.error_bytes_max / 4 / self.ends.len()).min(ERROR_BYTES_USUAL);
        let mut error_bytes = self.intervals.iter().map(Intervals::error_bytes_held).sum::<usize>()
            + self.unplanned.error_bytes
            + self.storing.as_ref().map_or(0, |&(_, bytes)| bytes);
        let (mut requests, mut is_out_of_memory) = (Vec::<IndexRequest>::new(), false);
        // The streams that have waited longest go first, as memory may not suffice for all.
        let mut streams: Vec<_> = (0..self.ends.len() as u32).map(StreamId).collect();
        streams.retain(|it| stop.is_none_or(|stop| self.histories[it.index()].end() < stop));
        streams.retain(|it| {
            self.intervals[it.index()].covered < self.ends[it.index()].furthest
                || self.intervals[it.index()].count() > 0
        });
        streams.sort_by_key(|it| self.histories[it.index()].totals.positions);
        for &stream in &streams {
            self.add_intervals(stream, &pace, now);
        }
        // The table of traces fetches the entries of each block, which its collector should still have by then.
        let requests_max = match self.setup.settings.bounds.reach.millis {
            Some(_) => (self.capacity.searchable_spans / 4 / self.block_spans).max(1),
            None => u64::MAX,
        };
        // One request for each stream in turn, so that all streams get on before any gets far ahead.
        while !streams.is_empty() && !is_out_of_memory {
            streams.retain(|stream| {
                if (self.requests_under_way + requests.len()) as u64 >= requests_max {
                    return false;
                }
                let is_giant = self.is_giant(self.intervals[stream.index()].error_bytes_needed());
                let is_idle = self.requests_under_way + requests.len() == 0
                    && self.storing.is_none()
                    && (!is_giant || self.open_windows.is_empty());
                let reserve = |bytes| {
                    error_bytes += bytes;
                    is_out_of_memory |= error_bytes > pace.error_bytes_max && !is_idle;
                    !is_out_of_memory
                };
                let intervals = &mut self.intervals[stream.index()];
                let request = intervals.next_request(now, &pace, error_bytes_usual, reserve);
                requests.extend(request);
                request.is_some()
            });
        }
        self.requests_under_way += requests.len();
        for request in &requests {
            self.start_waiting(Task::Index(request.interval.stream), now);
        }
        (!requests.is_empty()).then_some(Action::Index(requests))
    }

    /// How many intervals of `stream` may be unfinished. The blocks of all but the first wait for their turn, and
    /// collectors should still have them when the table of traces fetches their entries.
    fn intervals_max(&self, stream: StreamId) -> usize {
        let Setup { intervals_per_stream, pace, settings, .. } = &self.setup;
        let totals = self.histories[stream.index()].totals;
        let interval_spans = pace.turn_bytes / (totals.bytes / totals.spans.max(1)).max(1);
        let waiting = self.capacity.searchable_spans
            / 4
            / self.histories.len() as u64
            / interval_spans.max(1);
        match settings.bounds.reach.millis {
            _ if !self.intervals[stream.index()].has_sample() => 1,
            Some(_) => (waiting as usize + 1).min(*intervals_per_stream),
            None => *intervals_per_stream,
        }
    }

    /// Starts intervals towards the cuts that `stream` has yet to reach.
    ///
    /// A reader checks the segment before its cursor only if the next has another writer. But the last write of a slot's old
    /// holder can land behind numbers that the new one has used again. So while the cursor is at such a writer, each interval
    /// gets a check.
    fn add_intervals(&mut self, stream: StreamId, pace: &Pace, now: Instant) {
        let count_max = self.intervals_max(stream);
        let Setup { intervals_per_stream, settings, .. } = &self.setup;
        let (intervals, cursor) =
            (&mut self.intervals[stream.index()], self.histories[stream.index()].cursor);
        let can_split = *intervals_per_stream > 1;
        let needs_check = self.cuts.receivers.may_be_superseded(stream, cursor.check);
        while intervals.count() < if needs_check { 1 } else { count_max } {
            let issued = intervals.issued();
            let mut ends = self.cuts.pending_ends(stream);
            // With a reach in time we go from cut to cut, so that a backlog keeps its times.
            let target = match settings.bounds.reach.millis {
                Some(_) => ends.take(CUTS_AHEAD_MAX).find(|&end| end > issued),
                None => ends.next_back().filter(|&end| end > issued),
            };
            let Some(target) = target else { return };
            let until = if can_split { intervals.split_towards(target, pace) } else { target };
            let from = if intervals.count() == 0 { cursor } else { Cursor::at(issued.offset) };
            match needs_check && from.skip_bytes == 0 {
                true => intervals.push_with_check(Interval { stream, from, until }, now),
                false => intervals.push(Interval { stream, from, until }, now),
            }
        }
    }

    pub(super) fn on_indexed(&mut self, now: Instant, interval: Interval, outcome: IndexOutcome) {
        let (stream, index) = (interval.stream, interval.stream.index());
        self.requests_under_way -= 1;
        if let IndexOutcome::Block(block, _) = &outcome {
            self.cuts.real_clock.on_indexed(now, block.indexed_at_millis);
        }
        match outcome {
            IndexOutcome::Block(_, Stop::OpenTransaction) => {
                let reason = "a producer's transaction is open".into();
                self.start_waiting(Task::Index(stream), now).failure =
                    Some(Failure { cause: Cause::OpenTransaction, reason });
            }
            IndexOutcome::BeyondEnd => {
                // A span has entered a stream only once it is in every copy, so we may take the end back.
                let (known, indexed) = (&mut self.ends[index], self.histories[index].cursor.end());
                let reported = known.last_reported.filter(|&end| end < interval.until);
                known.furthest = reported.unwrap_or_default().max(indexed);
                self.intervals[index].covered = self.intervals[index].covered.min(known.furthest);
                self.cuts.limit(stream, known.furthest);
            }
            _ => {}
        }
        self.intervals[index].on_outcome(now, interval, outcome, &self.setup.pace);
        let is_log = self.cuts.intake() == Intake::Receivers;
        while !is_log || self.intervals[index].check_handover(self.histories[index].cursor, now) {
            let covered = self.intervals[index].covered;
            let Some((blocks, until)) = self.intervals[index].take_blocks() else { break };
            if self.intervals[index].covered > covered {
                self.waits.remove(&Task::Index(stream));
            }
            blocks.into_iter().for_each(|block| self.append(block, covered, until));
        }
        if self.intervals[index].is_requested() {
            self.start_waiting(Task::Index(stream), now);
        } else if self.intervals[index].count() == 0 {
            self.waits.remove(&Task::Index(stream));
        }
        self.cuts.retire(|stream| self.intervals[stream].covered);
        if is_log && self.steady_senders.record_overdue(&mut self.cuts, &self.deliveries) {
            self.cuts.derive_outages(self.setup.settings.senders, self.reach_millis());
        }
    }

    /// Gives its positions and its times to a stream's next block, which lies between two ends.
    fn append(&mut self, indexed: IndexedBlock, after: StreamEnd, until: StreamEnd) {
        let (block, window) = (indexed.block, self.next_window());
        let bounds = (self.setup.pace.summaries_max / self.histories.len(), self.reach_millis());
        let history = &mut self.histories[block.stream.index()];
        self.unplanned.has_moved |= block.end != history.cursor;
        // A stream that ends anew without having grown still has the same fragment.
        let is_same_end = block.end.has_ended() && block.end.offset == history.cursor.offset;
        history.reopens_as = match history.cursor.framing {
            framing @ Framing::AfterFragment { .. } if is_same_end => Some(framing),
            _ => indexed.reopens_as,
        };
        if block.counts.positions > 0 {
            let entered_after = self.cuts.entered_after(block.stream, after);
            let entered = entered_after.logical..self.cuts.entered_by(block.stream, until);
            let entry = BlockEntry { indexed, first: history.end(), entered };
            history.add(&entry, window, entered_after.instant, bounds);
            let spans = block.counts.spans.max(block.counts.positions);
            self.block_spans = spans.max(self.block_spans - self.block_spans.div_ceil(16));
            self.unplanned.spans += spans;
            self.unplanned.error_bytes += entry.indexed.errors.bytes();
            self.deliveries.add(&entry);
            if self.steady_senders.add(&entry, &mut self.cuts, &self.deliveries, bounds.1) {
                self.cuts.derive_outages(self.setup.settings.senders, bounds.1);
            }
            self.trigger_ratio.add(&entry.indexed);
            self.unplanned.entries.push(entry);
        }
        history.cursor = block.end;
        history.totals += block.counts;
        history.surplus_positions += u64::from(block.end.pieces_read() > 0);
        self.reopen_unless_final(block.stream);
    }
}
