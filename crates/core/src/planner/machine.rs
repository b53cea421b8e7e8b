//! The state machine itself: which action is due, and what each event changes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use super::cuts::Cuts;
use super::history::History;
use super::intervals::Intervals;
use super::messages::{Action, Capacity, Cause, Event, Failure, IndexOutcome, IndexRequest, Task};
use super::pace::Pace;
use super::progress::{Progress, StreamProgress, Wait};
use super::windows::{Windows, ranges};
use crate::{
    BlockEntry, Counts, Cursor, IndexedBlock, Interval, Offset, OutputCounts, PartSummary, Plan,
    Position, Settings, StreamEnd, StreamId, StreamPlan, WindowId,
};

/// How many block summaries the planner keeps, over all streams.
const SUMMARIES_MAX: usize = 32 << 10;
/// A plan lists about this many blocks at most.
const PLAN_BLOCKS_MAX: usize = 4096;
/// With a reach in time, no stream is indexed further ahead of the slowest than this many cuts.
const CUTS_AHEAD_MAX: usize = 16;
/// A block is first given no more memory for error spans than this, which holds about 2,600.
const ERROR_BYTES_USUAL: usize = 64 << 10;
/// A guess at how many spans are output for each error span. Only speed depends on it.
const SPANS_PER_ERROR: u64 = 5;
/// A window has at most this many shards for each assembler.
const SHARDS_PER_ASSEMBLER: u64 = 8;

/// What a planner needs to know besides the plans.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The settings for everything that it indexes and plans.
    pub settings: Settings,
    /// For each stream that is known to exist, the offset before which nothing is to be indexed:
    /// where the store began, or the end of a gap.
    pub start_offsets: Vec<Offset>,
    /// How many intervals of one stream may be indexed at once. It must be 1 unless every offset of
    /// the source is the start of a record.
    pub intervals_per_stream: usize,
    /// How many assemblers share the windows' shards.
    pub assemblers: usize,
    /// The [`Plan::shard_key`].
    pub shard_key: u64,
    /// Sizes and intervals.
    pub pace: Pace,
}

/// What cuts have shown of one stream.
#[derive(Clone, Copy, Debug)]
struct KnownEnd {
    /// The furthest end that was reported. A copy of a file that lags may report an earlier one.
    furthest: StreamEnd,
    last_reported: Option<StreamEnd>,
    grown_at: Instant,
}

/// A window that has a stored plan, and that readers cannot get past yet.
#[derive(Debug)]
struct OpenWindow {
    plan: Arc<Plan>,
    /// Once all its parts are written.
    parts: Option<Vec<PartSummary>>,
}

/// The blocks that were indexed since the last plan.
#[derive(Debug, Default)]
struct Unplanned {
    entries: Vec<BlockEntry>,
    spans: u64,
    error_bytes: usize,
    /// Some cursor has moved, perhaps past bytes that make no line.
    has_moved: bool,
}

/// See the [module](super).
#[derive(Debug)]
pub struct Planner {
    setup: Setup,
    cuts: Cuts,
    // These three have one element for each stream.
    ends: Vec<KnownEnd>,
    intervals: Vec<Intervals>,
    histories: Vec<History>,
    capacity: Capacity,
    requests_under_way: usize,

    unplanned: Unplanned,
    /// The newest plan that is in the store.
    stored: Option<Arc<Plan>>,
    /// The plan that is on its way there, and the size of its error spans.
    storing: Option<(Arc<Plan>, usize)>,
    planned_at: Instant,
    is_window_growing: bool,
    open_windows: VecDeque<OpenWindow>,
    /// The parts of the windows that have finished since the last plan.
    finished_parts: Vec<PartSummary>,
    /// The size and the output of all that earlier plans have accounted for.
    stored_bytes: u64,
    output: OutputCounts,

    ready: VecDeque<Action>,
    waits: BTreeMap<Task, Wait>,
}

impl Planner {
    /// A planner that goes on after `last`, which is the newest plan and its size in the store.
    ///
    /// If there is such a plan, the caller must then [`Self::replay`] all plans from its
    /// [`Plan::first_plan_needed`] on, and [`Self::adopt`] all from its [`Plan::finished_below`] on.
    pub fn new(setup: Setup, last: Option<(Arc<Plan>, u64)>, now: Instant) -> Self {
        let (stored, bytes) = last.unzip();
        let (time, indexed_until, outages, stored_bytes, output) = stored
            .as_ref()
            .map(|it| (it.time, it.indexed_until, it.outages.clone(), it.stored_bytes, it.output))
            .unwrap_or_default();
        let mut planner = Self {
            cuts: Cuts::resume(time, indexed_until, outages, now),
            ends: Vec::new(),
            intervals: Vec::new(),
            histories: Vec::new(),
            capacity: Capacity { searchable_spans: u64::MAX, pullable_spans: u64::MAX },
            requests_under_way: 0,
            unplanned: Unplanned::default(),
            storing: None,
            planned_at: now,
            is_window_growing: false,
            open_windows: VecDeque::new(),
            finished_parts: Vec::new(),
            stored_bytes: stored_bytes.saturating_add(bytes.unwrap_or(0)),
            output,
            ready: VecDeque::new(),
            waits: BTreeMap::new(),
            stored,
            setup,
        };
        let planned_streams = planner.stored.as_ref().map_or(0, |plan| plan.streams.len());
        planner.add_streams(planned_streams.max(planner.setup.start_offsets.len()), now);
        planner
    }

    /// Takes in the blocks that the stored plan of `window` lists. Plans must come in order.
    pub fn replay(&mut self, window: WindowId, entries: &[BlockEntry]) {
        let summaries_max = SUMMARIES_MAX / self.histories.len().max(1);
        for entry in entries {
            let history = &mut self.histories[entry.indexed.block.stream.index()];
            history.add(entry, window, None, summaries_max);
        }
    }

    /// Takes on a window that the last planner had not seen finished. Windows must come in order.
    pub fn adopt(&mut self, plan: Arc<Plan>, now: Instant) {
        self.open(plan, true, now);
    }

    fn add_streams(&mut self, count: usize, now: Instant) {
        for index in self.histories.len()..count {
            let planned = self.stored.as_ref().and_then(|plan| plan.streams.get(index));
            let mut history = History::after(planned.unwrap_or(&StreamPlan::default()));
            let start = self.setup.start_offsets.get(index).copied().unwrap_or(0);
            if history.cursor.offset < start && !history.cursor.has_ended() {
                (history.cursor, self.unplanned.has_moved) = (Cursor::at(start), planned.is_some());
            }
            self.ends.push(KnownEnd {
                furthest: history.cursor.end(),
                last_reported: None,
                grown_at: now,
            });
            self.intervals.push(Intervals::new(
                history.cursor,
                history.totals.bytes,
                &self.setup.pace,
            ));
            self.histories.push(history);
        }
    }

    /// The window that the next plan is for.
    pub fn next_window(&self) -> WindowId {
        let last = self.storing.as_ref().map(|(plan, _)| plan).or(self.stored.as_ref());
        last.map_or(WindowId(0), |plan| plan.window.next())
    }

    /// How many windows it knows to have a plan in the store.
    pub fn stored_windows(&self) -> WindowId {
        self.stored.as_ref().map_or(WindowId(0), |plan| plan.window.next())
    }

    /// No window will read a block again that an earlier plan than this one lists.
    pub fn first_plan_needed(&self) -> WindowId {
        self.oldest_needed_plan().map_or(WindowId(0), |plan| plan.first_plan_needed)
    }

    /// The stored plan that reads furthest back, of those whose reading may not be over.
    fn oldest_needed_plan(&self) -> Option<&Arc<Plan>> {
        self.open_windows.front().map(|window| &window.plan).or(self.stored.as_ref())
    }

    /// The next action, if any is due. Call it until it returns `None` after each event, and at
    /// [`Self::poll_timeout`].
    pub fn poll_action(&mut self, now: Instant) -> Option<Action> {
        let ready = self.ready.pop_front();
        ready
            .or_else(|| self.poll_cut(now))
            .or_else(|| self.poll_plan(now))
            .or_else(|| self.poll_index(now))
    }

    /// When an action may become due although no event has come.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let cut =
            self.cuts.next_query().filter(|_| self.ends.iter().any(|it| !it.furthest.is_final));
        let plan = Some(self.planned_at + self.setup.pace.plan_interval).filter(|&at| at > now);
        let retries = self.intervals.iter().filter_map(|intervals| intervals.next_retry(now));
        retries.chain(cut).chain(plan).min()
    }

    /// Takes in something that has happened.
    pub fn handle(&mut self, now: Instant, event: Event) {
        match event {
            Event::Ends(ends) => self.on_ends(now, &ends),
            Event::Indexed(interval, outcome) => self.on_indexed(now, interval, outcome),
            Event::Capacity(capacity) => self.capacity = capacity,
            Event::PlanCreated { bytes } => {
                let (plan, _) = self.storing.take().expect("a plan was being stored");
                self.waits.remove(&Task::CreatePlan);
                self.stored_bytes = self.stored_bytes.saturating_add(bytes);
                self.stored = Some(plan.clone());
                self.open(plan, false, now);
            }
            Event::WindowFinished(window, parts) => self.on_finished(window, parts),
            Event::Delayed(task, failure) => {
                if task == Task::QueryEnds && failure.cause == Cause::Source {
                    self.cuts.on_slow_source(now);
                }
                self.waits.entry(task).and_modify(|wait| wait.failure = Some(failure));
            }
        }
    }

    fn start_waiting(&mut self, task: Task, now: Instant) -> &mut Wait {
        self.waits.entry(task).or_insert(Wait { task, since: now, failure: None })
    }
}

/// Cutting.
impl Planner {
    fn poll_cut(&mut self, now: Instant) -> Option<Action> {
        self.cuts.next_query().filter(|&due| due <= now)?;
        let open = (0..).map(StreamId).zip(&self.ends).filter(|(_, end)| !end.furthest.is_final);
        let streams: Vec<_> = open.map(|(stream, _)| stream).collect();
        if streams.is_empty() {
            return None;
        }
        self.cuts.start_query(now);
        self.start_waiting(Task::QueryEnds, now);
        Some(Action::QueryEnds { streams, known: self.ends.len() })
    }

    fn on_ends(&mut self, now: Instant, reported: &[(StreamId, StreamEnd)]) {
        self.waits.remove(&Task::QueryEnds);
        self.add_streams(
            reported.iter().map(|(stream, _)| stream.index() + 1).max().unwrap_or(0),
            now,
        );
        let mut is_new = false;
        for &(stream, end) in reported {
            let (known, intervals) =
                (&mut self.ends[stream.index()], &mut self.intervals[stream.index()]);
            known.last_reported = Some(end);
            if end > known.furthest {
                (known.furthest, known.grown_at, is_new) = (end, now, true);
            } else if end < intervals.covered && intervals.count() == 0 {
                // Either that copy of the stream lags, or the stream has shrunk. Reading on from our
                // cursor tells which.
                let from = self.histories[stream.index()].cursor;
                intervals.push(Interval { stream, from, until: intervals.covered }, now);
            }
        }
        let reach = self.setup.settings.bounds.reach;
        let interval = self.setup.pace.cut_interval * if reach.lines.is_some() { 1 } else { 2 };
        let ends = self.ends.iter().map(|end| end.furthest).collect();
        self.cuts.finish_query(now, ends, is_new, interval, reach.millis);
        self.cuts.retire(|stream| self.intervals[stream].covered);
    }
}

/// Indexing.
impl Planner {
    /// How many spans a window owns when catching up: few enough that collectors still have them in
    /// memory when all unfinished windows pull theirs.
    fn window_spans(&self) -> u64 {
        self.setup.pace.window_spans_max.min(self.capacity.pullable_spans / 8).max(1)
    }

    /// The same in positions of one stream, and never so few that a window reads mostly what others own.
    fn window_lines(&self, reach: u64) -> u64 {
        let mut totals = Counts::default();
        self.histories.iter().for_each(|history| totals += history.totals);
        let spans_per_position = totals.spans.div_ceil(totals.positions.max(1)).max(1);
        let share = self.window_spans() / self.histories.len() as u64 / spans_per_position;
        share.max(reach.saturating_mul(2)).max(1)
    }

    /// Whether enough was indexed for a plan. Indexing pauses until that plan is on its way.
    fn is_plan_full(&self) -> bool {
        let Unplanned { entries, spans, error_bytes, .. } = &self.unplanned;
        *spans >= self.window_spans()
            || *error_bytes >= self.setup.pace.error_bytes_max / 4
            || entries.len() >= PLAN_BLOCKS_MAX
    }

    fn poll_index(&mut self, now: Instant) -> Option<Action> {
        if self.is_plan_full() {
            return None;
        }
        // With a reach in lines alone, nothing is gained by reading on while another stream lags.
        let stop = self.setup.settings.bounds.lines_alone().map(|reach| {
            let start = self.histories.iter().map(|history| history.owned_until).max();
            start.unwrap_or_default() + self.window_lines(reach) + reach
        });
        let pace = self.setup.pace;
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
            self.add_intervals(stream, now);
        }
        // One request for each stream in turn, so that all streams get on before any gets far ahead.
        while !streams.is_empty() && !is_out_of_memory {
            streams.retain(|stream| {
                let is_idle =
                    self.requests_under_way + requests.len() == 0 && self.storing.is_none();
                let reserve = |bytes| {
                    error_bytes += bytes;
                    is_out_of_memory |= error_bytes > pace.error_bytes_max && !is_idle;
                    !is_out_of_memory
                };
                let request = self.intervals[stream.index()].next_request(
                    now,
                    &pace,
                    error_bytes_usual,
                    reserve,
                );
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

    /// Starts intervals towards the cuts that `stream` has yet to reach.
    fn add_intervals(&mut self, stream: StreamId, now: Instant) {
        let Setup { intervals_per_stream, pace, settings, .. } = &self.setup;
        let (intervals, cursor) =
            (&mut self.intervals[stream.index()], self.histories[stream.index()].cursor);
        while intervals.count() < if intervals.has_sample() { *intervals_per_stream } else { 1 } {
            let issued = intervals.issued();
            let mut ends = self.cuts.pending_ends(stream);
            // With a reach in time we go from cut to cut, so that a backlog keeps its times.
            let target = match settings.bounds.reach.millis {
                Some(_) => ends.take(CUTS_AHEAD_MAX).find(|&end| end > issued),
                None => ends.next_back().filter(|&end| end > issued),
            };
            let Some(target) = target else { return };
            let until = if *intervals_per_stream > 1 {
                intervals.split_towards(target, pace)
            } else {
                target
            };
            let from = if intervals.count() == 0 { cursor } else { Cursor::at(issued.offset) };
            intervals.push(Interval { stream, from, until }, now);
        }
    }

    fn on_indexed(&mut self, now: Instant, interval: Interval, outcome: IndexOutcome) {
        let (stream, index) = (interval.stream, interval.stream.index());
        self.requests_under_way -= 1;
        match outcome {
            IndexOutcome::OpenTransaction(_) => {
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
        loop {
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
    }

    /// Gives its positions and its times to a stream's next block, which lies between two ends.
    fn append(&mut self, indexed: IndexedBlock, after: StreamEnd, until: StreamEnd) {
        let (block, window) = (indexed.block, self.next_window());
        let summaries_max = SUMMARIES_MAX / self.histories.len();
        let history = &mut self.histories[block.stream.index()];
        self.unplanned.has_moved |= block.end != history.cursor;
        if block.counts.positions > 0 {
            let entered_after = self.cuts.entered_after(block.stream, after);
            let entered = entered_after.logical..self.cuts.entered_by(block.stream, until);
            let entry = BlockEntry { indexed, first: history.end(), entered };
            history.add(&entry, window, entered_after.instant, summaries_max);
            self.unplanned.spans += block.counts.spans.max(block.counts.positions);
            self.unplanned.error_bytes += entry.indexed.errors.bytes();
            self.unplanned.entries.push(entry);
        }
        history.cursor = block.end;
        history.totals += block.counts;
    }
}

/// Planning and assembling.
impl Planner {
    fn windows(&self) -> Windows<'_> {
        Windows { streams: &self.histories, cuts: &self.cuts, bounds: self.setup.settings.bounds }
    }

    fn poll_plan(&mut self, now: Instant) -> Option<Action> {
        let is_blocked =
            self.storing.is_some() || self.open_windows.len() >= self.setup.pace.unfinished_max;
        if is_blocked || self.stored.as_ref().is_some_and(|plan| plan.is_last()) {
            return None;
        }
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
        let plan = self.plan(&end, is_old && !is_due, now);
        self.is_window_growing = is_growing;
        if !(is_due || self.is_plan_full() || is_old && self.has_news(&plan)) {
            return None;
        }
        for (history, stream) in self.histories.iter_mut().zip(&plan.streams) {
            (history.owned_until, history.read) = (stream.owned.end, stream.read.clone());
        }
        self.cuts
            .outages
            .forget_before(plan.reads_from, plan.settings.bounds.reach.millis.unwrap_or(0));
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
        self.histories.iter().any(is_due_by_time)
            || windows.bounds.reach.lines.is_some_and(is_due_by_lines)
    }

    /// Whether `plan` is worth storing although no window is due. Even one that owns nothing finds
    /// late spans, saves the next planner work and waiting, and releases old records for deletion.
    fn has_news(&self, plan: &Plan) -> bool {
        let has_changed = |(history, stream): (&History, &StreamPlan)| {
            history.owned_until != stream.owned.end || history.read != stream.read
        };
        let is_waiting =
            plan.streams.iter().any(|stream| stream.owned.end.0 < stream.totals.positions);
        let has_time_passed =
            self.stored.as_ref().is_some_and(|last| last.indexed_until < plan.indexed_until);
        self.unplanned.has_moved
            || !plan.early.is_empty()
            || self.histories.iter().zip(&plan.streams).any(has_changed)
            || plan.settings.bounds.reach.millis.is_some() && is_waiting && has_time_passed
    }

    /// The plan of the next window, if its owned range ends at `end`.
    fn plan(&self, end: &[Position], is_watermark_slow: bool, now: Instant) -> Plan {
        let (windows, window) = (self.windows(), self.next_window());
        let start = windows.start();
        let (read_start, read_end) = (windows.read_start(&start), windows.read_end(end));
        let mut first_plan_needed = window;
        let streams =
            self.histories.iter().zip(ranges(&start, end).zip(ranges(&read_start, &read_end)));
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

        let early_start = self.stored.as_ref().map_or(Position(0), |last| last.early.end);
        let outputs_early = is_watermark_slow
            && windows.bounds.lines_alone().is_some()
            && windows.bounds.lookback.is_none()
            && windows.estimate(end, &read_end).errors > 0;
        let early = early_start
            ..windows
                .watermark_by_lines()
                .filter(|_| outputs_early)
                .unwrap_or_default()
                .max(early_start);

        let wanted = windows.estimate(&start, if early.is_empty() { end } else { &read_end });
        let may_have_late_spans = windows.bounds.lookback.is_some()
            && self.histories.iter().zip(&read_end).any(|(history, &end)| history.read.end < end)
            && windows.estimate(&read_start, &start).errors > 0;
        let part_bytes = self.finished_parts.iter().map(|part| part.bytes);
        Plan {
            window,
            settings: self.setup.settings.clone(),
            streams,
            early,
            first_plan_needed,
            shards: self.shards_for(wanted).max(may_have_late_spans.into()),
            shard_key: self.setup.shard_key,
            errors_max: windows.estimate(&read_start, &read_end).errors,
            time: self.cuts.time_at(now),
            indexed_until: self.cuts.indexed_until.logical,
            reads_from: windows.earliest_entry(&read_start),
            outages: self.cuts.outages.clone(),
            finished_below: self.open_windows.front().map_or(window, |open| open.plan.window),
            part_summaries: self.finished_parts.clone(),
            stored_bytes: part_bytes.fold(self.stored_bytes, u64::saturating_add),
            output: self.output.plus(&self.finished_parts),
        }
    }

    /// How many shards to make of the traces whose error spans lie in a range with these counts.
    /// Every shard calls every collector, so there are no more than speed calls for. Memory has no
    /// say, as an assembler can write a part of any size.
    fn shards_for(&self, range: Counts) -> u32 {
        let output_spans = range.spans.min(range.errors.saturating_mul(SPANS_PER_ERROR));
        let output_bytes = (range.bytes / range.spans.max(1)).saturating_mul(output_spans);
        // Where collectors must read the range again, they would do so once for each shard.
        let is_cached = range.spans <= self.capacity.pullable_spans;
        let shards_max =
            if is_cached { SHARDS_PER_ASSEMBLER * self.setup.assemblers as u64 } else { 1 };
        output_bytes.div_ceil(self.setup.pace.shard_bytes).clamp(1, shards_max).min(range.errors)
            as u32
    }

    fn open(&mut self, plan: Arc<Plan>, is_adopted: bool, now: Instant) {
        self.start_waiting(Task::Assemble(plan.window), now);
        self.ready.push_back(Action::Assemble { plan: plan.clone(), is_adopted });
        self.open_windows.push_back(OpenWindow { plan, parts: None });
    }

    /// Readers take windows in order, so a window counts as output only once all before it are.
    fn on_finished(&mut self, window: WindowId, parts: Vec<PartSummary>) {
        self.waits.remove(&Task::Assemble(window));
        let finished = self.open_windows.iter_mut().find(|open| open.plan.window == window);
        finished.expect("only open windows are assembled").parts = Some(parts);
        while let Some(OpenWindow { plan, parts }) =
            self.open_windows.pop_front_if(|it| it.parts.is_some())
        {
            self.finished_parts.extend(parts.into_iter().flatten());
            for (history, stream) in self.histories.iter_mut().zip(&plan.streams) {
                history.forget_before(stream.read.start);
            }
            if plan.is_last() {
                let part_summaries = self.finished_parts.clone();
                self.ready.push_back(Action::Finish { last: plan.window, part_summaries });
            }
        }
    }

    /// How far the work has got, and what it is waiting for.
    pub fn progress(&self) -> Progress {
        let streams: Vec<_> =
            (0..self.ends.len() as u32).map(|n| self.stream_progress(StreamId(n))).collect();
        let waiting_since = self.histories.iter().zip(&streams).filter_map(|(history, stream)| {
            let waiting =
                history.first_with_errors(stream.output_position).map(|it| it.entered_after);
            waiting.or((!stream.has_ended).then_some(stream.indexed_until))
        });
        Progress {
            settings: self.setup.settings.clone(),
            // `None` is less than any time.
            output_until: waiting_since.min().unwrap_or(Some(self.planned_at)),
            streams,
            waits: self.waits.values().cloned().collect(),
            is_window_growing: self.is_window_growing,
            windows: self.stored_windows().0,
            windows_open: self.open_windows.len() as u64,
            output: self.output.plus(&self.finished_parts),
        }
    }

    fn stream_progress(&self, stream: StreamId) -> StreamProgress {
        let index = stream.index();
        let (history, known, covered) =
            (&self.histories[index], self.ends[index], self.intervals[index].covered);
        let oldest = self.oldest_needed_plan().and_then(|plan| plan.streams.get(index));
        let is_finished = self.open_windows.is_empty();
        let output_position = oldest
            .map_or(Position(0), |it| if is_finished { it.owned.end } else { it.owned.start });
        let start_offset = self.setup.start_offsets.get(index).copied().unwrap_or(0);
        StreamProgress {
            totals: history.totals,
            has_ended: history.cursor.has_ended(),
            indexed_offset: history.cursor.offset,
            unindexed_offsets: (known.last_reported.is_some() || covered.is_final)
                .then(|| known.furthest.offset.saturating_sub(covered.offset)),
            indexed_until: self.cuts.entered_after(stream, covered).instant,
            grown_at: known.grown_at,
            output_position,
            output_offset: history.offset_near(output_position),
            needed_offset: oldest.map_or(start_offset, |it| it.needed_from.offset),
        }
    }
}
