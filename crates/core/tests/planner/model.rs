//! Streams, a store and a driver for the planner, all in memory and all deterministic.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use etg_core::planner::{Action, Event, IndexOutcome, IndexRequest, Pace, Planner, Setup, Stop};
use etg_core::{
    Block, BlockEntry, BlockIndex, Bounds, Cursor, Evidence, Format, Framing, IndexedBlock, Plan,
    Position, Positions, Rules, Settings, StreamEnd, StreamId, StreamPlan,
};

/// One line of a stream. Its offset is its position.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub trace: usize,
    pub is_error: bool,
    /// When it enters its stream, in milliseconds.
    pub entered: u64,
}

/// A span's stream and position.
pub type Place = (usize, u64);
/// Traces or late records, each as its number and the places of its spans. One that is output twice
/// appears twice.
pub type Records = Vec<(usize, Vec<Place>)>;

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
    pub moves: Vec<Move>,
}

/// An action that is under way, with the ends as they were when it was issued.
enum Pending {
    Ends(Vec<(StreamId, StreamEnd)>),
    Index(IndexRequest),
    Other(Action),
}

struct Run<'a> {
    world: &'a World,
    bounds: Bounds,
    start: Instant,
    millis: u64,
    planner: Planner,
    pending: Vec<Pending>,
    store: Vec<(Arc<Plan>, Vec<BlockEntry>)>,
}

impl World {
    /// The plans that a planner with `bounds` makes, with their blocks, up to the last.
    #[allow(clippy::disallowed_methods, reason = "only differences of the time are used")]
    pub fn plans(&self, bounds: Bounds) -> Vec<(Arc<Plan>, Vec<BlockEntry>)> {
        let (start, store) = (Instant::now(), Vec::new());
        let planner = self.resume(bounds, &store, start);
        let mut run =
            Run { world: self, bounds, start, millis: 0, planner, pending: Vec::new(), store };
        let to_the_end = [Move::Wait(20), Move::Answer(0), Move::Answer(0), Move::Answer(0)];
        for next in self.moves.iter().copied().chain(to_the_end.into_iter().cycle().take(100_000)) {
            run.make(next);
            if run.store.last().is_some_and(|(plan, _)| plan.is_last()) {
                return run.store;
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
            settings: Settings::new(bounds, Vec::new()),
            start_offsets: vec![0; if self.adds_streams { 1 } else { self.streams.len() }],
            intervals_per_stream: self.intervals_per_stream,
            assemblers: 2,
            shard_key: 1,
            pace: Pace {
                cut_interval,
                plan_interval,
                turn_bytes: 60,
                window_spans_max: 12,
                ..Pace::default()
            },
        };
        let mut planner = Planner::new(setup, store.last().map(|(plan, _)| (plan.clone(), 0)), now);
        if let Some((last, _)) = store.last() {
            let since = |window: etg_core::WindowId| store[window.0 as usize..].iter();
            since(last.first_plan_needed)
                .for_each(|(plan, blocks)| planner.replay(plan.window, blocks));
            since(last.finished_below).for_each(|(plan, _)| planner.adopt(plan.clone(), now));
        }
        planner
    }

    fn end(&self, stream: usize, millis: u64) -> StreamEnd {
        let offset = self.streams[stream].partition_point(|span| span.entered < millis) as u64;
        StreamEnd { offset, is_final: millis > self.ends_at }
    }

    fn index(&self, request: IndexRequest) -> IndexOutcome {
        let etg_core::Interval { stream, from, until } = request.interval;
        let end = until.offset.min(from.offset + self.block_lines);
        let mut index = BlockIndex::new(Format::Lines, Framing::LineStart);
        for Span { trace, is_error, .. } in
            &self.streams[stream.index()][from.offset as usize..end as usize]
        {
            index
                .feed(format!("{trace:x}|1|||||||error={is_error}\n").as_bytes(), &Rules::new(&[]));
        }
        let framing =
            if end == until.offset && until.is_final { Framing::Ended } else { Framing::LineStart };
        let (counts, digest, (errors, malformed)) =
            (index.counts(), index.digest(), index.finish());
        let block = Block {
            stream,
            start: from,
            end: Cursor { framing, ..Cursor::at(end) },
            counts,
            digest,
        };
        let block = IndexedBlock { block, errors, malformed, indexed_by: Default::default() };
        IndexOutcome::Block(block, if end == until.offset { Stop::IntervalEnd } else { Stop::Full })
    }

    pub fn span(&self, (stream, position): Place) -> Span {
        self.streams[stream][position as usize]
    }

    /// The traces that have an error span, by a model that knows no windows.
    pub fn failing_traces(&self) -> Records {
        let lengths = self.streams.iter().map(Vec::len).enumerate();
        let mut traces = self.group(
            lengths.flat_map(|(stream, length)| (0..length as u64).map(move |at| (stream, at))),
        );
        traces.retain(|(_, places)| places.iter().any(|&place| self.span(place).is_error));
        traces
    }

    fn group(&self, places: impl Iterator<Item = Place>) -> Records {
        let mut records = BTreeMap::<_, BTreeSet<_>>::new();
        places
            .for_each(|place| _ = records.entry(self.span(place).trace).or_default().insert(place));
        records.into_iter().map(|(trace, places)| (trace, places.into_iter().collect())).collect()
    }

    /// The traces and the late records of all windows, each sorted. Like an assembler, it knows only
    /// the blocks and the error spans that the plans list.
    pub fn output(&self, store: &[(Arc<Plan>, Vec<BlockEntry>)]) -> (Records, Records) {
        let (mut traces, mut late) = (Records::new(), Records::new());
        for (plan, _) in store.iter().filter(|(plan, _)| plan.shards > 0) {
            assert!(plan.is_plausible(), "{plan:?}");
            let listed = &store[plan.first_plan_needed.0 as usize..=plan.window.0 as usize];
            let blocks = || listed.iter().flat_map(|(_, blocks)| blocks);
            let spans = |range: fn(&StreamPlan) -> Positions| {
                self.group(blocks().flat_map(|entry| {
                    let stream = entry.indexed.block.stream.index();
                    let lines: Range<u32> =
                        entry.lines_at(&range(&plan.streams[stream])).unwrap_or_default();
                    lines.map(move |line| (stream, entry.first.0 + u64::from(line)))
                }))
            };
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
            traces.extend(spans(|it| it.read.clone()).into_iter().filter(|(trace, places)| {
                let of_spans = places.iter().map(|&(_, at)| Evidence::of_span(plan, Position(at)));
                of_spans.fold(of_errors(trace), |all, more| all | more).is_output()
            }));
            let has_lookback = plan.settings.bounds.lookback.is_some();
            late.extend(
                spans(StreamPlan::new_range)
                    .into_iter()
                    .filter(|(it, _)| has_lookback && of_errors(it).is_late()),
            );
        }
        traces.sort();
        late.sort();
        (traces, late)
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
            }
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
                    self.pending.extend(requests.into_iter().map(Pending::Index))
                }
                other => self.pending.push(Pending::Other(other)),
            }
        }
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
                Event::Ends(ends)
            }
            Pending::Index(request) => Event::Indexed(request.interval, self.world.index(request)),
            Pending::Other(Action::CreatePlan(plan, blocks)) => {
                self.store.push((plan, blocks));
                Event::PlanCreated { bytes: 1 }
            }
            Pending::Other(Action::Assemble { plan, .. }) => {
                Event::WindowFinished(plan.window, Vec::new())
            }
            Pending::Other(_) => return None,
        })
    }
}
