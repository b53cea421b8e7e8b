//! The planner's last two steps: closing a window with a plan, and following it until it is output.

use std::sync::Arc;
use std::time::Instant;

use super::history::History;
use super::messages::{Action, Task};
use super::state::{OpenWindow, Planner, Unplanned};
use super::windows::{Windows, ranges};
use crate::{CarriedSummary, Counts, PartSummary, Plan, Position, StreamPlan, WindowId};

/// A guess at how many spans are output for each error span. Only speed depends on it.
const SPANS_PER_ERROR: u64 = 5;
/// A window gets a shard for about this many traces that are handed on to it.
const CARRIED_PER_SHARD: u64 = 100_000;
/// A window has at most this many shards for each assembler.
const SHARDS_PER_ASSEMBLER: u64 = 8;
/// A guess at the work that one held trace causes in each window, on average, in bytes of output.
/// The trace is searched for in every window and pulled again in a few. Only speed depends on it.
const BYTES_PER_HELD_TRACE: u64 = 600;
/// Where traces can be held, an idle assembler gets a shard that is this many times smaller than usual.
const SMALL_SHARD_DIVISOR: u64 = 8;

impl Planner {
    /// Takes on a window that the last planner had not seen finished. Windows must come in order.
    pub fn adopt(&mut self, plan: Arc<Plan>, now: Instant) {
        self.open(plan, true, now);
    }

    /// Learns the plan of the window before the oldest that it adopts.
    pub fn recall_finished(&mut self, plan: Arc<Plan>) {
        self.last_finished = Some(plan);
    }

    /// The plan of the oldest window that is not finished, or else the newest plan.
    pub fn oldest_plan(&self) -> Option<&Plan> {
        self.open_windows.front().map(|open| &*open.plan).or(self.stored.as_deref())
    }

    fn windows(&self) -> Windows<'_> {
        let (bounds, held_from) = (self.setup.settings.bounds, self.carried.reads_from);
        Windows { streams: &self.histories, cuts: &self.cuts, bounds, held_from }
    }

    pub(super) fn poll_plan(&mut self, now: Instant) -> Option<Action> {
        let is_blocked = self.storing.is_some()
            || self.open_windows.len() >= self.setup.pace.unfinished_max
            || self.open_windows.back().is_some_and(|open| open.plan.may_carry());
        if is_blocked || self.stored.as_ref().is_some_and(|plan| plan.is_last()) {
            return None;
        }
        self.retire_old_settings();
        let has_ended = self.histories.iter().all(|history| history.cursor.has_ended());
        let is_old = now >= self.planned_at + self.setup.pace.plan_interval;
        let windows = self.windows();
        let mut end = windows.watermark();
        let mut is_due = has_ended || self.is_window_due(&end, now);
        if !(is_due || is_old || self.is_plan_full()) {
            return None;
        }
        let is_growing = !has_ended && windows.should_grow(&end, self.capacity.searchable_spans);
        if is_growing {
            (end, is_due) = (windows.start(), false);
        }
        let is_postponed = !has_ended && self.should_postpone(&end, is_due, is_growing);
        is_due &= !is_postponed;
        let plan = self.plan(&end, is_old && !is_due, is_postponed, now);
        if !(is_due || self.is_plan_full() || is_old && self.has_news(&plan)) {
            return None;
        }
        for (history, stream) in self.histories.iter_mut().zip(&plan.streams) {
            (history.owned_until, history.read) = (stream.owned.end, stream.read.clone());
        }
        let reach_millis = plan.settings.bounds.reach.millis.unwrap_or(0);
        self.cuts.outages.forget_before(plan.reads_from, reach_millis);
        (self.stored_bytes, self.output, self.planned_at) = (plan.stored_bytes, plan.output, now);
        self.finished_parts.clear();
        let Unplanned { entries, error_bytes, .. } = std::mem::take(&mut self.unplanned);
        let plan = Arc::new(plan);
        self.storing = Some((plan.clone(), error_bytes));
        self.start_waiting(Task::CreatePlan, now);
        Some(Action::CreatePlan(plan, entries))
    }

    /// Whether the watermark, now at `end`, has advanced enough to close a window at once.
    fn is_window_due(&self, end: &[Position], now: Instant) -> bool {
        let windows = self.windows();
        let is_due_by_time =
            |history: &History| windows.watermark_by_time(history) > Some(history.owned_until);
        let is_due_by_lines = |reach: u64| {
            let lines =
                self.histories.iter().zip(end).map(|(history, &end)| end - history.owned_until);
            let lines = lines.max().unwrap_or(0);
            // The blocks of one cut come in one by one, and should make one window.
            let is_cut_indexed = self.requests_under_way == 0
                || now >= self.planned_at + 2 * self.setup.pace.cut_interval;
            // A window much shorter than the reach would mostly read what other windows own.
            lines >= self.window_lines(reach) || is_cut_indexed && lines >= (reach / 2).max(1)
        };
        // A link from another trace can release a held trace at once. On busy streams this adds no
        // window, as the watermark advances whenever a cut has been indexed.
        let may_settle_held_trace =
            self.unplanned.has_moved && self.requests_under_way == 0 && self.carried.held != 0;
        self.histories.iter().any(is_due_by_time)
            || self.is_held_trace_due()
            || may_settle_held_trace
            || windows.bounds.reach.lines.is_some_and(is_due_by_lines)
    }

    /// Whether a plan whose owned range ends at `end` should only list the new blocks.
    ///
    /// Where traces are held, even a window that owns nothing has work in proportion to all that it
    /// reads: one late span, or one trace that falls due, makes it search all of that. While a backlog
    /// is indexed, plans are made merely to get its error spans out of memory, and their number grows
    /// with the backlog too. The total would be quadratic. So such windows leave their work to a later
    /// one, which does it once.
    ///
    /// The delay has a bound. It takes some position that is indexed but not owned, the watermark
    /// passes that within a reach, and a window that owns anything is never postponed.
    fn should_postpone(&self, end: &[Position], is_due: bool, is_growing: bool) -> bool {
        let (windows, indexed) =
            (self.windows(), Vec::from_iter(self.histories.iter().map(History::end)));
        if self.setup.settings.reach_and_hold().is_none()
            || end != windows.start()
            || end == indexed
        {
            return false;
        }
        let is_still_indexing = self.is_plan_full() || !is_due && self.requests_under_way > 0;
        let would_read_again = is_growing
            || windows.estimate(end, &indexed).spans > self.capacity.searchable_spans / 2;
        is_still_indexing || would_read_again
    }

    fn is_held_trace_due(&self) -> bool {
        self.carried.next_due.is_some_and(|due| due <= self.cuts.indexed_until.logical)
    }

    /// Whether `plan` is worth storing although no window is due. Even one that owns nothing finds
    /// late spans, saves the next planner work and waiting, and releases old records for deletion.
    fn has_news(&self, plan: &Plan) -> bool {
        let has_changed = |(history, stream): (&History, &StreamPlan)| {
            history.owned_until != stream.owned.end || history.read != stream.read
        };
        let has_other_settings = self.stored.as_ref().map_or(!plan.revision.is_first(), |last| {
            last.revision.number != plan.revision.number || last.settings != plan.settings
        });
        self.unplanned.has_moved
            || has_other_settings
            || self.is_held_trace_due()
            || !plan.early.is_empty()
            || self.histories.iter().zip(&plan.streams).any(has_changed)
            || self.has_news_of_time(plan)
    }

    /// The clock, the pending cuts and the receivers' health are kept only in the plans. The next planner
    /// would lose what has become of them since the last.
    fn has_news_of_time(&self, plan: &Plan) -> bool {
        let Some(reach) = plan.settings.bounds.reach.millis else { return false };
        let Some(last) = &self.stored else {
            return !plan.receivers.is_empty() || !plan.pending_cuts.is_empty();
        };
        let is_waiting = self.carried.held > 0
            || plan.streams.iter().any(|stream| stream.owned.end.0 < stream.totals.positions)
            || plan.outages.over_at(reach) > Some(last.indexed_until);
        is_waiting && last.indexed_until < plan.indexed_until
            || !plan.pending_cuts.is_empty() && self.cuts.has_deadline() && last.time < plan.time
            || !plan.receivers.is_like(&last.receivers)
    }

    /// The plan of the next window, if its owned range ends at `end`.
    fn plan(
        &self,
        end: &[Position],
        is_watermark_slow: bool,
        is_postponed: bool,
        now: Instant,
    ) -> Plan {
        let (windows, window) = (self.windows(), self.next_window());
        let start = windows.start();
        let read_start = windows.read_start(&start);
        let read_end = match is_postponed {
            true => self.histories.iter().map(|history| history.read.end).collect(),
            false => windows.read_end(end),
        };
        let (streams, first_plan_needed) = self.stream_plans(&start, end, &read_start, &read_end);
        let early_start = self.stored.as_ref().map_or(Position(0), |last| last.early.end);
        let outputs_early = is_watermark_slow
            && windows.bounds.lines_alone().is_some()
            && windows.bounds.lookback.is_none()
            && windows.estimate(end, &read_end).errors > 0;
        let early_end = windows.watermark_by_lines().filter(|_| outputs_early);
        let early_read_end = self.stored.as_deref().map_or(Position(0), early_read_end_after);
        let early = early_start..early_end.unwrap_or_default().max(early_start);
        let wanted = windows.estimate(&start, if early.is_empty() { end } else { &read_end });
        let may_have_late_spans = windows.bounds.lookback.is_some()
            && self.histories.iter().zip(&read_end).any(|(history, &end)| history.read.end < end)
            && windows.estimate(&read_start, &start).errors > 0;
        let handed_on = self.stored.as_ref().filter(|_| !self.carried.is_empty());
        let carried_parts = handed_on.map_or(0, |last| last.shards);
        let carried_shards = self.carried.traces.div_ceil(CARRIED_PER_SHARD).min(self.shards_max());
        let errors_max = windows.estimate(&read_start, &read_end).errors;
        let carried_shards = carried_shards.min(errors_max.max(1)) as u32;
        let held_traces = if is_postponed { 0 } else { self.carried.held.min(errors_max) };
        let shards = self.shards_for(wanted, held_traces);
        let reads_from = windows.earliest_entry(&read_start);
        // A new planner knows less about its first blocks than the last one did about those before them,
        // so a later block can have an earlier bound on its time. The later of two bounds holds too.
        let own_start = Windows { held_from: None, ..windows }.read_start(&start);
        let looks_back_from = windows.earliest_entry(&own_start).max(reads_from);
        let reach = self.setup.settings.bounds.reach;
        let part_bytes = self.finished_parts.iter().map(|part| part.bytes);
        Plan {
            window,
            settings: self.setup.settings.clone(),
            revision: self.revision.clone(),
            streams,
            early,
            early_read_end,
            first_plan_needed,
            shards: shards.max(may_have_late_spans.into()).max(carried_shards),
            shard_key: self.setup.shard_key,
            errors_max,
            carried_parts,
            is_postponed,
            time: self.cuts.time_at(now),
            indexed_until: self.cuts.indexed_until.logical,
            reads_from,
            looks_back_from,
            outages: self.cuts.outages.clone(),
            receivers: self.cuts.receivers.saved(),
            pending_cuts: reach.millis.map(|_| self.cuts.saved()).unwrap_or_default(),
            finished_below: self.open_windows.front().map_or(window, |open| open.plan.window),
            part_summaries: self.finished_parts.clone(),
            stored_bytes: part_bytes.fold(self.stored_bytes, u64::saturating_add),
            output: self.output.plus(&self.finished_parts),
        }
    }

    /// The next window's ranges in each stream, and the oldest plan that lists a block in them.
    fn stream_plans(
        &self,
        start: &[Position],
        end: &[Position],
        read_start: &[Position],
        read_end: &[Position],
    ) -> (Vec<StreamPlan>, WindowId) {
        let window = self.next_window();
        let mut first_plan_needed = window;
        let streams =
            self.histories.iter().zip(ranges(start, end).zip(ranges(read_start, read_end)));
        let streams = streams.map(|(history, (owned, read))| {
            let (needed_from, listed_in) = history.restart_point(read.start);
            first_plan_needed = first_plan_needed.min(listed_in.unwrap_or(window));
            let (new_from, indexed, totals) = (history.read.end, history.cursor, history.totals);
            StreamPlan { owned, read, new_from, needed_from, indexed, totals }
        });
        let mut streams: Vec<_> = streams.collect();
        // Merged summaries may start earlier than what a plan has already released for deletion.
        if let Some(last) = &self.stored {
            first_plan_needed = first_plan_needed.max(last.first_plan_needed);
            for (stream, last) in streams.iter_mut().zip(&last.streams) {
                stream.needed_from = stream.needed_from.max(last.needed_from);
            }
        }
        (streams, first_plan_needed)
    }

    /// How many shards to make of the traces whose error spans lie in a range with these counts.
    /// Every shard calls every collector, so there are no more than speed calls for. Memory has no
    /// say, as an assembler can write a part of any size.
    ///
    /// Windows that may hold traces are assembled one after another, so other windows cannot keep
    /// the remaining assemblers busy. Such a window is split sooner, up to one shard for each
    /// assembler, and its work includes the `held_traces` that are handed on to it. There is never
    /// more than one shard for each error span or held trace.
    fn shards_for(&self, range: Counts, held_traces: u64) -> u32 {
        let can_hold = self.setup.settings.reach_and_hold().is_some();
        let output_spans = range.spans.min(range.errors.saturating_mul(SPANS_PER_ERROR));
        // Most traces that can be held are pulled twice: when their error is owned, and when over.
        let pulls = if can_hold { 2 } else { 1 };
        let output_bytes =
            (range.bytes / range.spans.max(1)).saturating_mul(output_spans.saturating_mul(pulls));
        // Where collectors must read the range again, they would do so once for each shard.
        let is_cached = range.spans <= self.capacity.pullable_spans;
        let shards_max = if is_cached { self.shards_max() } else { 1 };
        let mut shards = output_bytes.div_ceil(self.setup.pace.shard_bytes);
        if can_hold {
            let held_bytes = held_traces.saturating_mul(BYTES_PER_HELD_TRACE);
            let small_shard_bytes = self.setup.pace.shard_bytes.div_ceil(SMALL_SHARD_DIVISOR);
            let small_shards = output_bytes.saturating_add(held_bytes) / small_shard_bytes;
            shards = shards.max(small_shards.min(self.setup.assemblers as u64));
        }
        shards.clamp(1, shards_max).min(range.errors.max(held_traces)) as u32
    }

    fn shards_max(&self) -> u64 {
        SHARDS_PER_ASSEMBLER * self.setup.assemblers as u64
    }

    pub(super) fn on_plan_created(&mut self, now: Instant, bytes: u64) {
        let (plan, _) = self.storing.take().expect("a plan was being stored");
        self.waits.remove(&Task::CreatePlan);
        self.stored_bytes = self.stored_bytes.saturating_add(bytes);
        self.stored = Some(plan.clone());
        self.open(plan, false, now);
    }

    fn open(&mut self, plan: Arc<Plan>, is_adopted: bool, now: Instant) {
        self.start_waiting(Task::Assemble(plan.window), now);
        self.ready.push_back(Action::Assemble { plan: plan.clone(), is_adopted });
        self.open_windows.push_back(OpenWindow { plan, parts: None });
    }

    /// Readers take windows in order, so a window counts as output only once all before it are.
    pub(super) fn on_finished(&mut self, window: WindowId, parts: Vec<PartSummary>) {
        self.waits.remove(&Task::Assemble(window));
        let finished = self.open_windows.iter_mut().find(|open| open.plan.window == window);
        finished.expect("only open windows are assembled").parts = Some(parts);
        while let Some(OpenWindow { plan, parts }) =
            self.open_windows.pop_front_if(|it| it.parts.is_some())
        {
            let parts = parts.unwrap_or_default();
            self.carried = carried_by(&plan, &parts);
            self.finished_parts.extend(parts);
            for (history, stream) in self.histories.iter_mut().zip(&plan.streams) {
                history.forget_before(stream.read.start);
            }
            if plan.is_last() {
                let part_summaries = self.finished_parts.clone();
                self.ready.push_back(Action::Finish { last: plan.window, part_summaries });
            }
            self.last_finished = Some(plan);
        }
    }
}

/// The [`Plan::early_read_end`] of the window after that of `plan`.
fn early_read_end_after(plan: &Plan) -> Position {
    match plan.early.is_empty() {
        true => plan.early_read_end,
        false => plan.early.end + plan.settings.bounds.reach.lines.unwrap_or(0),
    }
}

/// What the `parts` of a finished window hand on. A part that was found damaged has no summary, and
/// is taken to hold a trace that is due, so that the next window asks for its list once it is repaired.
fn carried_by(plan: &Plan, parts: &[PartSummary]) -> CarriedSummary {
    let unknown = CarriedSummary {
        traces: 1,
        held: 0,
        next_due: Some(plan.indexed_until),
        reads_from: Some(plan.reads_from),
    };
    let lacks_part = plan.may_carry() && parts.len() < plan.shards as usize;
    let start = if lacks_part { unknown } else { CarriedSummary::default() };
    parts.iter().fold(start, |sum, part| sum.and(part.carried))
}
