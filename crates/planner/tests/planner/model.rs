//! Streams, a store and a driver for the planner, all in memory and all deterministic.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use etg_core::{
    Block, BlockEntry, Bounds, Evidence, IndexOutcome, IndexRequest, IndexedBlock, PartSummary,
    Plan, Settings, Stop, TableSummary,
};
use etg_index::BlockIndex;
use etg_planner::{Action, Event, Pace, Planner, Setup};
use etg_span::{Format, Rule, Rules, Secret};
use etg_stream::{Cursor, Framing, Position, StreamEnd, StreamId};

use crate::table::Table;

/// The rule that makes an error of a span that [is suspect](Span::is_suspect).
pub const RULE: &str = "code=500";

/// One line of a stream. Its offset is its position.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub trace: usize,
    pub is_error: bool,
    /// It is an error while [`RULE`] applies.
    pub is_suspect: bool,
    /// When it enters its stream, in milliseconds.
    pub entered: u64,
}

/// A span's stream and position.
pub type Place = (usize, u64);
/// Traces or late records, each as its number and the places of its spans. One that is output twice
/// appears twice.
pub type Records = Vec<(usize, Vec<Place>)>;

/// The stored plans, each with its blocks.
pub type Plans = Vec<(Arc<Plan>, Vec<BlockEntry>)>;

/// An entry in the store's log of settings.
#[derive(Clone, Debug)]
pub struct Request {
    /// When it is appended, in milliseconds.
    pub at: u64,
    pub bounds: Bounds,
    pub has_rule: bool,
}

impl Request {
    pub fn settings(&self) -> Settings {
        Settings::new(
            self.bounds,
            self.has_rule.then(|| RULE.parse().unwrap()).into_iter().collect(),
        )
    }
}

/// What the driver does next.
#[derive(Clone, Copy, Debug)]
pub enum Move {
    /// Lets so many milliseconds pass.
    Wait(u64),
    /// Answers one of the actions that are under way, chosen by this number.
    Answer(usize),
    /// Drops the planner, and resumes from the stored plans.
    Restart,
}

#[derive(Clone, Debug)]
pub struct World {
    pub streams: Vec<Vec<Span>>,
    /// When the streams end.
    pub ends_at: u64,
    /// Whether a stream exists only from its first line on, as an added partition does.
    pub adds_streams: bool,
    pub intervals_per_stream: usize,
    pub block_lines: u64,
    /// The lines that are pieces of a divided record, other than its last.
    pub surplus: BTreeSet<Place>,
    pub moves: Vec<Move>,
    /// Revisions 1 and up of the settings, in order.
    pub requests: Vec<Request>,
}

/// An action that is under way, with the ends as they were when it was issued.
enum Pending {
    Ends(Vec<(StreamId, StreamEnd)>),
    Index(IndexRequest, Vec<Rule>),
    /// The leader's look at the log of settings.
    Settings(usize),
    Other(Action),
}

struct Run<'a> {
    world: &'a World,
    bounds: Bounds,
    start: Instant,
    millis: u64,
    planner: Planner,
    pending: Vec<Pending>,
    store: Plans,
    /// When each plan was stored.
    stored_at: Vec<u64>,
    /// How many requests there were at the last look.
    requests_seen: usize,
    table: Table,
    /// What each window has left in the table.
    summaries: Vec<TableSummary>,
}

impl World {
    /// The plans that a planner with `bounds` makes, with their blocks, up to the last.
    pub fn plans(&self, bounds: Bounds) -> Plans {
        self.plans_and_times(bounds).0
    }

    /// The same, and when each plan was stored. `bounds` are those of revision 0.
    #[allow(clippy::disallowed_methods, reason = "only differences of the time are used")]
    pub fn plans_and_times(&self, bounds: Bounds) -> (Plans, Vec<u64>) {
        let (start, store) = (Instant::now(), Vec::new());
        let planner = self.resume(bounds, &store, start);
        let (millis, pending, stored_at, requests_seen, table, summaries) = Default::default();
        let mut run = Run {
            world: self,
            bounds,
            start,
            millis,
            planner,
            pending,
            store,
            stored_at,
            requests_seen,
            table,
            summaries,
        };
        let to_the_end = [Move::Wait(20), Move::Answer(0), Move::Answer(0), Move::Answer(0)];
        for next in self.moves.iter().copied().chain(to_the_end.into_iter().cycle().take(100_000)) {
            run.make(next);
            if run.store.last().is_some_and(|(plan, _)| plan.is_last()) {
                return (run.store, run.stored_at);
            }
        }
        panic!("the planner has come to a standstill: {:?}", run.planner);
    }

    fn resume(
        &self,
        bounds: Bounds,
        store: &[(Arc<Plan>, Vec<BlockEntry>)],
        now: Instant,
    ) -> Planner {
        let (cut_interval, plan_interval) = (Duration::from_millis(10), Duration::from_millis(50));
        let setup = Setup {
            settings: store
                .last()
                .map_or(Settings::new(bounds, Vec::new()), |(plan, _)| plan.settings.clone()),
            first_positions: Vec::new(),
            is_topic: false,
            start_offsets: vec![0; if self.adds_streams { 1 } else { self.streams.len() }],
            intervals_per_stream: self.intervals_per_stream,
            // With a reach in time, most planners that resume find another number of assemblers.
            assemblers: if bounds.reach.millis.is_some() { 1 + store.len() % 3 } else { 2 },
            shard_key: 1,
            pace: Pace {
                cut_interval,
                plan_interval,
                turn_bytes: 60,
                window_spans_max: 12,
                // In half of the worlds, the table has room for the rows of only a few errors.
                error_bytes_max: if self.block_lines.is_multiple_of(2)
                    && bounds.reach.millis.is_some()
                {
                    600
                } else {
                    Pace::default().error_bytes_max
                },
                ..Pace::default()
            },
        };
        let mut planner = Planner::new(setup, store.last().map(|(plan, _)| (plan.clone(), 0)), now);
        if let Some((last, _)) = store.last() {
            let since = |window: etg_core::WindowId| store[window.0 as usize..].iter();
            since(last.first_plan_needed)
                .for_each(|(plan, blocks)| planner.replay(plan.window, blocks));
            if let Some(finished) = last.finished_below.0.checked_sub(1) {
                planner.recall_finished(store[finished as usize].0.clone());
            }
            since(last.finished_below).for_each(|(plan, _)| planner.adopt(plan.clone(), now));
        }
        planner
    }

    fn end(&self, stream: usize, millis: u64) -> StreamEnd {
        let offset = self.streams[stream].partition_point(|span| span.entered < millis) as u64;
        StreamEnd { offset, is_final: millis > self.ends_at }
    }

    fn index(&self, request: IndexRequest, rules: &Rules) -> IndexOutcome {
        let etg_stream::Interval { stream, from, until } = request.interval;
        let end = until.offset.min(from.offset + self.block_lines);
        let piece = (from.offset..end).find(|&it| self.surplus.contains(&(stream.index(), it)));
        let end = piece.map_or(end, |it| it + 1);
        let mut index = BlockIndex::new(Format::Lines, Secret::NONE, Framing::LineStart);
        for Span { trace, is_error, is_suspect, .. } in
            &self.streams[stream.index()][from.offset as usize..end as usize]
        {
            let code = if *is_suspect { 500 } else { 200 };
            index.feed(
                format!("{trace:x}|1|||||||error={is_error}&code={code}\n").as_bytes(),
                rules,
            );
        }
        let framing = match piece {
            Some(_) => Framing::InsideDividedRecord { pieces_read: 1 },
            None if end == until.offset && until.is_final => Framing::Ended,
            None => Framing::LineStart,
        };
        let (counts, digest, (errors, malformed)) =
            (index.counts(), index.digest(), index.finish());
        let block = Block {
            stream,
            start: from,
            end: Cursor { framing, ..Cursor::at(end) },
            counts,
            digest,
        };
        let ended_millis =
            end.checked_sub(1).map_or(0, |last| self.span((stream.index(), last)).entered);
        let (indexed_by, indexed_at_millis) = Default::default();
        let block = IndexedBlock {
            block,
            errors,
            malformed,
            indexed_by,
            indexed_at_millis,
            ended_millis,
            notices: Vec::new(),
            triggered: Default::default(),
            skew: Default::default(),
            reopens_as: None,
            ambiguous: Vec::new(),
        };
        IndexOutcome::Block(block, if end == until.offset { Stop::IntervalEnd } else { Stop::Full })
    }

    pub fn span(&self, (stream, position): Place) -> Span {
        self.streams[stream][position as usize]
    }

    /// The traces that have an error span, by a model that knows no windows.
    pub fn failing_traces(&self) -> Records {
        let mut traces = self.traces();
        traces.retain(|(_, places)| places.iter().any(|&place| self.span(place).is_error));
        traces
    }

    pub fn traces(&self) -> Records {
        let lengths = self.streams.iter().map(Vec::len).enumerate();
        self.group(
            lengths.flat_map(|(stream, length)| (0..length as u64).map(move |at| (stream, at))),
        )
    }

    fn group(&self, places: impl Iterator<Item = Place>) -> Records {
        let mut records = BTreeMap::<_, BTreeSet<_>>::new();
        places
            .for_each(|place| _ = records.entry(self.span(place).trace).or_default().insert(place));
        records.into_iter().map(|(trace, places)| (trace, places.into_iter().collect())).collect()
    }

    /// The table of traces after all plans, which have a reach in time.
    pub fn table(&self, store: &Plans) -> Table {
        let mut table = Table::default();
        store.iter().for_each(|(plan, blocks)| table.step(self, plan, blocks));
        table.traces.sort();
        table.late.sort();
        table
    }

    /// The traces and the late records of all windows, each sorted. Like an assembler, it knows only
    /// the blocks and the error spans that the plans list.
    pub fn output(&self, store: &Plans) -> (Records, Records) {
        if store[0].0.table.is_some() {
            let Table { traces, late, .. } = self.table(store);
            return (traces, late);
        }
        let mut traces = Records::new();
        for (plan, _) in store.iter().filter(|(plan, _)| plan.shards > 0) {
            assert!(plan.is_plausible(), "{plan:?}");
            let listed = &store[plan.first_plan_needed.0 as usize..=plan.window.0 as usize];
            let blocks = || listed.iter().flat_map(|(_, blocks)| blocks);
            let spans = self.group(blocks().flat_map(|entry| {
                let stream = entry.indexed.block.stream.index();
                let lines: Range<u32> =
                    entry.lines_at(&plan.streams[stream].read).unwrap_or_default();
                lines.map(move |line| (stream, entry.first.0 + u64::from(line)))
            }));
            let mut errors = BTreeMap::<usize, Evidence>::new();
            for (entry, span) in
                blocks().flat_map(|entry| entry.indexed.errors.iter().map(move |it| (entry, it)))
            {
                let evidence = errors.entry(span.trace_id().value() as usize).or_default();
                *evidence |= Evidence::of_error(
                    plan,
                    entry.indexed.block.stream,
                    entry.first + span.line.into(),
                );
            }
            let of_errors = |trace: &usize| errors.get(trace).copied().unwrap_or_default();
            traces.extend(spans.into_iter().filter(|(trace, places)| {
                let of_spans = places.iter().map(|&(stream, at)| {
                    Evidence::of_span(plan, StreamId(stream as u32), Position(at))
                });
                of_spans.fold(of_errors(trace), |all, more| all | more).is_output()
            }));
        }
        traces.sort();
        (traces, Records::new())
    }
}

impl Run<'_> {
    fn make(&mut self, next: Move) {
        match next {
            Move::Wait(millis) => self.millis += millis,
            Move::Answer(_) if self.pending.is_empty() => {}
            Move::Answer(choice) => {
                let pending = self.pending.remove(choice % self.pending.len());
                self.answer(pending)
                    .into_iter()
                    .for_each(|event| self.planner.handle(self.now(), event));
            }
            Move::Restart => {
                self.pending.clear();
                self.planner = self.world.resume(self.bounds, &self.store, self.now());
                if let Some(event) = self.answer(Pending::Settings(self.requests_made())) {
                    self.planner.handle(self.now(), event);
                }
            }
        }
        self.check_release();
        if self.requests_seen < self.requests_made() {
            self.requests_seen = self.requests_made();
            self.pending.push(Pending::Settings(self.requests_seen));
        }
        while let Some(action) = self.planner.poll_action(self.now()) {
            match action {
                Action::QueryEnds { streams, known } => {
                    let exists = |&stream: &usize| {
                        self.world.end(stream, self.millis) > StreamEnd::default()
                    };
                    let count =
                        (0..self.world.streams.len()).rfind(exists).map_or(0, |last| last + 1);
                    let streams =
                        streams.into_iter().chain((known as u32..count as u32).map(StreamId));
                    let ends =
                        streams.map(|stream| (stream, self.world.end(stream.index(), self.millis)));
                    self.pending.push(Pending::Ends(ends.collect()));
                }
                Action::Index(requests) => {
                    let rules = self.planner.error_rules();
                    self.pending
                        .extend(requests.into_iter().map(|it| Pending::Index(it, rules.into())))
                }
                other => self.pending.push(Pending::Other(other)),
            }
        }
        self.check_backpressure();
    }

    /// The planner names a reason whenever more windows are open than it may ever have, and none without an open one.
    fn check_backpressure(&self) {
        let (reason, open) = (self.planner.backpressure(), self.planner.progress().windows_open);
        let factor = if self.bounds.reach.millis.is_some() { 4 } else { 1 };
        let open_max = factor * Pace::default().unfinished_max as u64;
        assert!(if open == 0 { reason.is_none() } else { reason.is_some() || open < open_max });
    }

    /// A takeover reads the records of the newest finished window, so that must stay repairable.
    fn check_release(&self) {
        let progress = self.planner.progress();
        let finished = self.store.len().checked_sub(1 + progress.windows_open as usize);
        let finished =
            finished.map(|it| &self.store[it].0).filter(|it| it.table.is_some() && it.shards > 0);
        for (stream, planned) in
            progress.streams.iter().zip(finished.iter().flat_map(|it| &it.streams))
        {
            assert!(stream.needed_offset <= planned.needed_from.offset);
        }
    }

    fn requests_made(&self) -> usize {
        self.world.requests.partition_point(|request| request.at <= self.millis)
    }

    fn now(&self) -> Instant {
        self.start + Duration::from_millis(self.millis)
    }

    fn answer(&mut self, pending: Pending) -> Option<Event> {
        Some(match pending {
            Pending::Ends(mut ends) => {
                // The first stream is looked at as late as can be, and the others as early.
                for (_, end) in
                    ends.iter_mut().filter(|(stream, end)| stream.0 == 0 && !end.is_final)
                {
                    end.offset = self.world.end(0, self.millis).offset;
                }
                Event::Ends(ends, Vec::new())
            }
            Pending::Index(request, rules) => {
                Event::Indexed(request.interval, self.world.index(request, &Rules::new(&rules)))
            }
            Pending::Settings(revision) => Event::Settings {
                revision: revision as u64,
                settings: self.world.requests[revision.checked_sub(1)?].settings(),
            },
            Pending::Other(Action::CreatePlan(plan, blocks)) => {
                if plan.table.is_some() {
                    self.table.step(self.world, &plan, &blocks);
                }
                self.summaries.push(self.table.summary);
                self.store.push((plan, blocks));
                self.stored_at.push(self.millis);
                Event::PlanCreated { bytes: 1 }
            }
            Pending::Other(Action::Assemble { plan, .. }) => {
                let (window, table) = (plan.window, self.summaries[plan.window.0 as usize]);
                let part = |shard| {
                    let (digest, bytes, output, gaps, latest_start_nanos) = Default::default();
                    let table = Some(if shard == 0 {
                        table
                    } else {
                        TableSummary { held: 0, next_due: None, needs: None, ..table }
                    });
                    PartSummary {
                        window,
                        shard,
                        digest,
                        bytes,
                        output,
                        table,
                        gaps,
                        latest_start_nanos,
                    }
                };
                // Now and then a part was damaged, and has no summary.
                let is_known =
                    |shard: &u32| plan.table.is_some() && (window.0 + u64::from(*shard)) % 11 != 10;
                Event::WindowFinished(window, (0..plan.shards).filter(is_known).map(part).collect())
            }
            Pending::Other(_) => return None,
        })
    }
}
