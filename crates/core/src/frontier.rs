//! The planner's knowledge: how far each stream was scanned, and where the next window starts.

use std::sync::Arc;

use crate::{
    Block, Bounds, Cursor, Cut, Distance, Moment, Plan, Position, StreamId, StreamPlan, Timeline,
    WindowId,
};

/// One position in each stream.
pub type Front = Vec<Position>;

/// Decides where windows may end, and what they must gather.
#[derive(Clone, Debug)]
pub struct Frontier {
    bounds: Bounds,
    window: WindowId,
    streams: Vec<Progress>,
    /// With the cuts that are not in `inherited`.
    timeline: Timeline,
    /// Earlier plans, with older blocks and cuts that coming windows can need.
    inherited: Vec<Arc<Plan>>,
    caught_up: CaughtUp,
}

/// How far in time all streams were scanned.
#[derive(Clone, Copy, Debug, Default)]
pub struct CaughtUp {
    /// All that entered any stream before this was scanned.
    pub asked: Moment,
    /// Nothing that entered after this was.
    pub closed: Moment,
    /// When the last outage until then had ended. The reach in time started anew there.
    pub resumed: Moment,
}

#[derive(Clone, Debug)]
struct Progress {
    /// Where the next window's own positions start.
    start: Position,
    /// What the last window gathered. Neither end ever moves back.
    gathered: crate::Positions,
    /// Never empty.
    blocks: Vec<Block>,
}

impl Progress {
    fn scanned(&self) -> &Cursor {
        &self.blocks[self.blocks.len() - 1].end
    }

    /// Whether any window is still to own something of it.
    fn has_more(&self) -> bool {
        !self.scanned().has_ended() || self.start < self.scanned().position
    }
}

impl Frontier {
    /// Before the first window.
    pub fn new(streams: usize, bounds: Bounds) -> Self {
        let (window, streams_so_far, timeline, inherited, caught_up) = Default::default();
        let mut frontier =
            Self { bounds, window, streams: streams_so_far, timeline, inherited, caught_up };
        frontier.grow_to(streams);
        frontier
    }

    /// After the window of `plan`, whoever made it. `inherited` are the plans that it names.
    ///
    /// If more than `listed_max` blocks of a stream, or cuts, are still needed, coming plans refer to
    /// `plan` for them instead of listing them again.
    pub fn after(
        plan: &Arc<Plan>,
        inherited: Vec<Arc<Plan>>,
        bounds: Bounds,
        listed_max: usize,
    ) -> Self {
        let streams = plan.streams.iter().map(|stream| Progress {
            start: stream.own.end,
            gathered: stream.gather.clone(),
            blocks: stream.blocks.clone(),
        });
        let mut frontier = Self {
            bounds,
            window: plan.window.next(),
            streams: streams.collect(),
            timeline: plan.timeline.clone(),
            inherited,
            caught_up: CaughtUp::default(),
        };
        frontier.forget_before(&frontier.gather_start());
        let listed = frontier.streams.iter().map(|stream| stream.blocks.len()).max();
        if listed.unwrap_or(0).max(frontier.timeline.cuts.len()) > listed_max {
            frontier.inherited.push(plan.clone());
            frontier.timeline.cuts.clear();
            for stream in &mut frontier.streams {
                stream.blocks.drain(..stream.blocks.len() - 1);
            }
        }
        frontier
    }

    fn forget_before(&mut self, front: &Front) {
        let is_passed = |block: &Block, start: &Position| block.end.position <= *start;
        for (stream, start) in self.streams.iter_mut().zip(front) {
            let passed = stream.blocks.partition_point(|block| is_passed(block, start));
            stream.blocks.drain(..passed.min(stream.blocks.len() - 1));
            stream.gathered.start = *start;
        }
        self.timeline.cuts.retain(|cut| !is_within(&cut.positions, front));
        let is_spent = |plan: &&Arc<Plan>| {
            let mut streams = plan.streams.iter().zip(front);
            streams.all(|(stream, start)| stream.scanned().position <= *start)
        };
        self.inherited.drain(..self.inherited.iter().take_while(is_spent).count());
    }

    /// Takes in streams that were added. Each starts at its beginning.
    pub fn grow_to(&mut self, streams: usize) {
        let (start, blocks) = (Position(0), vec![Block::default()]);
        let new = Progress { start, gathered: start..start, blocks };
        self.streams.resize(streams.max(self.streams.len()), new);
    }

    /// The number of the next window.
    pub fn window(&self) -> WindowId {
        self.window
    }

    /// Where the next window starts.
    pub fn start(&self) -> Front {
        self.streams.iter().map(|stream| stream.start).collect()
    }

    /// The plans that the next one will name.
    pub fn inherited(&self) -> &[Arc<Plan>] {
        &self.inherited
    }

    /// Each stream's newest blocks, for scans to lengthen and add to.
    pub fn blocks_mut(&mut self) -> impl Iterator<Item = &mut Vec<Block>> {
        self.streams.iter_mut().map(|stream| &mut stream.blocks)
    }

    /// How far each stream was scanned.
    pub fn scanned(&self) -> impl ExactSizeIterator<Item = &Cursor> {
        self.streams.iter().map(Progress::scanned)
    }

    /// Whether every stream was scanned to its end.
    pub fn has_ended(&self) -> bool {
        self.scanned().all(Cursor::has_ended)
    }

    /// The time of the store's clock, as far as is known here.
    pub fn now(&self) -> Moment {
        self.timeline.now
    }

    /// Takes note that scans were answered by `now`.
    pub fn note_time(&mut self, now: Moment) {
        self.timeline.now = self.timeline.now.max(now);
    }

    /// Takes note that some stream was out of reach until `resumed`, for whoever plans next.
    pub fn note_outage(&mut self, resumed: Moment) {
        self.timeline.resumed = self.timeline.resumed.max(resumed);
    }

    /// When the last outage that is known here ended.
    pub fn resumed(&self) -> Moment {
        self.timeline.resumed
    }

    /// Takes note of how far in time the scans have got. That makes a cut, unless nothing is new or
    /// the last closed less than `interval_millis` earlier.
    pub fn note_caught_up(&mut self, caught_up: CaughtUp, interval_millis: u64) {
        self.caught_up = caught_up;
        let CaughtUp { asked, closed, resumed } = caught_up;
        let positions: Front = self.scanned().map(|cursor| cursor.position).collect();
        let opened = self.timeline.opened;
        let last = self.cuts().next_back();
        // Cuts that are forgotten lie before what was gathered.
        let floor: Front = self.streams.iter().map(|stream| stream.gathered.start).collect();
        if !is_within(&positions, last.map_or(&floor, |cut| &cut.positions)) {
            if last.is_some_and(|cut| closed.since(cut.closed) < interval_millis) {
                return;
            }
            self.timeline.cuts.push(Cut { positions, opened, closed });
        }
        // What producers retry after an outage may belong with spans from before it.
        let retried_by = resumed.plus(self.bounds.reach.millis.unwrap_or(0));
        if resumed == Moment(0) || asked >= retried_by {
            self.timeline.opened = asked;
        }
    }

    fn cuts(&self) -> impl DoubleEndedIterator<Item = &Cut> {
        let inherited = self.inherited.iter().flat_map(|plan| &plan.timeline.cuts);
        inherited.chain(&self.timeline.cuts)
    }

    /// The furthest that the next window can end, with its traces known to be whole.
    pub fn provable_end(&self) -> Front {
        let growing = self.scanned().filter(|cursor| !cursor.has_ended());
        let by_lines = match growing.map(|cursor| cursor.position).min() {
            Some(slowest) => self.bounds.reach.lines.map(|reach| slowest.back(reach)),
            None => Some(Position(u64::MAX)),
        };
        let by_time = self.last_proven_cut();
        let ends = (0..).map(StreamId).zip(&self.streams).map(|(id, stream)| {
            let end = by_lines.max(by_time.map(|cut| cut.position(id))).unwrap_or_default();
            end.min(stream.scanned().position).max(stream.start)
        });
        ends.collect()
    }

    /// Whether time alone proves whole something that no window owns yet.
    pub fn is_due_by_time(&self) -> bool {
        self.last_proven_cut().is_some_and(|cut| !is_within(&cut.positions, &self.start()))
    }

    fn last_proven_cut(&self) -> Option<&Cut> {
        let (reach, CaughtUp { asked, resumed, .. }) = (self.bounds.reach.millis?, self.caught_up);
        self.cuts().rfind(|cut| cut.closed.max(resumed).plus(reach) <= asked)
    }

    /// Where the next window starts to gather. Nothing before that is needed any more.
    pub fn gather_start(&self) -> Front {
        let reach = self.back_from_start(self.bounds.reach);
        let lookback = self.bounds.lookback.map(|lookback| self.back_from_start(lookback));
        let starts = self.streams.iter().enumerate().map(|(index, stream)| {
            let start = lookback.as_ref().map_or(reach[index], |far| far[index].min(reach[index]));
            start.max(stream.gathered.start).min(stream.start)
        });
        starts.collect()
    }

    /// All that lies before the result is further than `spread` from all that is still to be owned.
    fn back_from_start(&self, spread: Distance) -> Front {
        let unowned = self.streams.iter().filter(|stream| stream.has_more());
        let lowest = unowned.map(|stream| stream.start).min().unwrap_or(Position(u64::MAX));
        let by_lines = spread.lines.map(|lines| lowest.back(lines));
        let by_time = spread.millis.and_then(|millis| {
            let start = self.start();
            let first_unowned = self.cuts().find(|cut| !is_within(&cut.positions, &start));
            let earliest = first_unowned.map_or(self.timeline.opened, |cut| cut.opened);
            self.cuts().rfind(|cut| cut.closed.plus(millis) < earliest)
        });
        let back = |id| by_lines.max(by_time.map(|cut| cut.position(id))).unwrap_or_default();
        (0..self.streams.len() as u32).map(StreamId).map(back).collect()
    }

    /// The plan of the next window, if it ends at `end`, which must not be past a provable end.
    /// It has no shards yet.
    pub fn plan(&self, end: &Front) -> Plan {
        assert!(is_within(end, &self.provable_end()), "these traces are not known to be whole");
        let highest = end.iter().copied().max().unwrap_or_default();
        // In time, only the scans that proved the window whole say where to stop.
        let gather_end = highest + self.bounds.lines_alone().unwrap_or(u64::MAX);
        let streams = self.streams.iter().zip(self.gather_start()).zip(end);
        let streams = streams.map(|((stream, start), &end)| StreamPlan {
            own: stream.start..end,
            gather: start..gather_end.clamp(stream.gathered.end, stream.scanned().position),
            fresh_from: stream.gathered.end,
            blocks: stream.blocks.clone(),
        });
        Plan {
            window: self.window,
            finished_below: WindowId(0),
            part_summaries: Vec::new(),
            stored_bytes: 0,
            output: Default::default(),
            shards: 0,
            inherits: self.inherited.iter().map(|plan| plan.window).collect(),
            timeline: self.timeline.clone(),
            streams: streams.collect(),
        }
    }
}

/// Whether `front` is nowhere past `limit`.
fn is_within(front: &[Position], limit: &[Position]) -> bool {
    let limits = limit.iter().copied().chain(std::iter::repeat(Position(0)));
    front.iter().zip(limits).all(|(&position, limit)| position <= limit)
}
