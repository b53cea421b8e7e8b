//! Fills a tile with whole traces, and decides which of them fail.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

use crate::calls::{CallTrees, TreeId};
use crate::lanes::TileId;
use crate::random::derive;
use crate::world::World;

/// One request.
pub struct Trace {
    /// No other trace has the same. Its ID and all its randomness follow from it.
    pub number: u64,
    pub start_us: u64,
    pub tree: TreeId,
    pub failure: Option<Failure>,
}

/// An error in one span, which some of its callers pass on.
#[derive(Clone, Copy)]
pub struct Failure {
    pub culprit: u32,
    /// Callers above this depth coped with it.
    pub depth_min: u8,
    pub in_burst: bool,
}

/// Which span stands at one position of one stream.
#[derive(Clone, Copy)]
struct Cell {
    trace: u32,
    span: u32,
}

/// Some rows of all streams, and the traces that fill them.
pub struct Tile {
    traces: Vec<Trace>,
    /// One stream's cells after another's.
    cells: Vec<Cell>,
    height: usize,
}

impl Tile {
    pub fn fill(world: &World, id: TileId) -> Self {
        let mut filler = Filler::new(world, id);
        filler.add_traces();
        filler.into_tile()
    }

    /// The spans of one stream in `rows`: each one's trace, and its index there.
    pub fn spans(&self, stream: usize, rows: Range<usize>) -> impl Iterator<Item = (&Trace, u32)> {
        let cells = &self.cells[stream * self.height..][rows];
        cells.iter().map(|cell| (&self.traces[cell.trace as usize], cell.span))
    }
}

/// A tile in the making. Its first traces are *stretched*: they have one span in the top row and
/// their root in the bottom row, so in the tallest tiles they use exactly the whole reach.
struct Filler<'a> {
    world: &'a World,
    id: TileId,
    rng: Rng,
    height: usize,
    first_number: u64,
    times: Range<Duration>,
    traces: Vec<Trace>,
    top: Vec<Cell>,
    middle: Vec<Cell>,
    bottom: Vec<Cell>,
}

impl<'a> Filler<'a> {
    fn new(world: &'a World, id: TileId) -> Self {
        let (settings, rows) = (&world.settings, world.lanes.rows(id));
        let time_at = |row| settings.time_at(world.lanes.position(id.lane, row));
        // A tile has no more traces than cells, so the numbers of two tiles cannot meet.
        let first_number = (id.lane << 56) + rows.start * settings.streams as u64;
        Self {
            world,
            id,
            rng: Rng::with_seed(derive(!settings.seed, first_number)),
            height: (rows.end - rows.start) as usize,
            first_number,
            times: time_at(rows.start)..time_at(rows.end - 1),
            traces: Vec::new(),
            top: Vec::new(),
            middle: Vec::new(),
            bottom: Vec::new(),
        }
    }

    fn middle_height(&self) -> usize {
        if self.height == 1 { 1 } else { self.height - 2 }
    }

    fn add_traces(&mut self) {
        let streams = self.world.settings.streams;
        let middle_cells = self.middle_height() * streams;
        self.middle.reserve(middle_cells);
        let mut giants = self.giants();
        loop {
            let edge_cells = if self.height > 1 && self.top.len() < streams { 2 } else { 0 };
            let room = middle_cells - self.middle.len() + edge_cells;
            if room == 0 {
                return;
            }
            let giant = giants > 0;
            giants -= u64::from(giant);
            let tree = if giant { CallTrees::GIANT } else { self.draw_tree(edge_cells) };
            let spans = self.world.trees.calls(tree).len().min(room) as u32;
            self.add_trace(tree, spans, giant);
            self.place_last_trace(spans, edge_cells > 0);
        }
    }

    fn draw_tree(&mut self, spans_min: usize) -> TreeId {
        loop {
            let tree = CallTrees::draw(&mut self.rng);
            if self.world.trees.calls(tree).len() >= spans_min {
                return tree;
            }
        }
    }

    /// Giants are spread evenly over the tallest tiles.
    fn giants(&self) -> u64 {
        if self.id.lane != 0 {
            return 0;
        }
        let (total, tiles) = (self.world.settings.giant_traces, self.world.lanes.tile_count(0));
        let before = |index: u64| total.saturating_mul(index).div_ceil(tiles);
        before(self.id.index + 1) - before(self.id.index)
    }

    fn add_trace(&mut self, tree: TreeId, spans: u32, giant: bool) {
        let settings = &self.world.settings;
        let (first_us, last_us) = (self.times.start.as_micros(), self.times.end.as_micros());
        let start_us = self.rng.u64(first_us as u64..=last_us as u64);
        let burst = settings.burst.filter(|burst| burst.covers(Duration::from_micros(start_us)));
        let share = burst.map_or(settings.failing, |burst| burst.share);

        let failure = if self.traces.is_empty() && !giant && self.is_hard_case(share) {
            // The only error lies at one end of the reach, and a span at the other.
            let culprit = if self.rng.bool() { 0 } else { spans - 1 };
            Some(Failure { culprit, depth_min: u8::MAX, in_burst: false })
        } else if giant || self.rng.f64() < share {
            Some(self.draw_failure(tree, spans, burst.is_some()))
        } else {
            None
        };
        let number = self.first_number + self.traces.len() as u64;
        self.traces.push(Trace { number, start_us, tree, failure });
    }

    /// Left to chance, hardly any trace would both fail and use the whole reach. So the first trace
    /// of a tall tile fails more often: as often as one in a thousand of the tile's spans would.
    fn is_hard_case(&mut self, share: f64) -> bool {
        let cells = self.height * self.world.settings.streams;
        self.id.lane == 0 && self.rng.f64() < share * cells as f64 / 1000.0
    }

    fn draw_failure(&mut self, tree: TreeId, spans: u32, in_burst: bool) -> Failure {
        let calls = &self.world.trees.calls(tree)[..spans as usize];
        let mut culprit = self.rng.u32(..spans);
        // The cause of a burst is a database, which calls nobody.
        while in_burst && calls[culprit as usize].subtree_end.min(spans) > culprit + 1 {
            culprit += 1;
        }
        let depth_min = match self.world.settings.errors_in {
            Some(_) => u8::MAX,
            None => self.rng.u8(..=calls[culprit as usize].depth),
        };
        Failure { culprit, depth_min, in_burst: in_burst && culprit > 0 }
    }

    fn place_last_trace(&mut self, spans: u32, stretched: bool) {
        let trace = self.traces.len() as u32 - 1;
        let mut cells = (0..spans).map(|span| Cell { trace, span });
        if stretched {
            self.bottom.extend(cells.next());
            self.top.extend(cells.next_back());
        }
        self.middle.extend(cells);
    }

    fn into_tile(mut self) -> Tile {
        let height = self.middle_height();
        for (cells, height) in
            [(&mut self.top, 1), (&mut self.middle, height), (&mut self.bottom, 1)]
        {
            self.rng.shuffle(cells);
            if let Some(stream) = self.world.settings.errors_in {
                confine_errors(&mut self.traces, cells, stream * height..(stream + 1) * height);
            }
        }
        let mut cells = Vec::with_capacity(self.height * self.world.settings.streams);
        for stream in 0..self.world.settings.streams {
            cells.extend(self.top.get(stream));
            cells.extend(&self.middle[stream * height..][..height]);
            cells.extend(self.bottom.get(stream));
        }
        Tile { traces: self.traces, cells, height: self.height }
    }
}

/// Moves every culprit among `cells` into `home`. A trace is spared if there is no room left.
fn confine_errors(traces: &mut [Trace], cells: &mut [Cell], home: Range<usize>) {
    let is_culprit = |traces: &[Trace], cell: Cell| {
        traces[cell.trace as usize].failure.is_some_and(|failure| failure.culprit == cell.span)
    };
    let mut unvisited = home.clone();
    for index in (0..cells.len()).filter(|index| !home.contains(index)) {
        if is_culprit(traces, cells[index]) {
            match unvisited.find(|&place| !is_culprit(traces, cells[place])) {
                Some(place) => cells.swap(index, place),
                None => traces[cells[index].trace as usize].failure = None,
            }
        }
    }
}
