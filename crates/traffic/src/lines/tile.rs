//! Fills a tile with whole traces, and decides which of them fail.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

use super::calls::{CallTrees, TreeId};
use super::lanes::TileId;
use super::model::Model;
use crate::random::derive;

/// One request.
pub struct Trace {
    /// No other trace has the same number. The trace's ID and all its random values follow from it.
    pub number: u64,
    pub start_us: u64,
    pub tree: TreeId,
    pub failure: Option<Failure>,
}

/// An error that begins in one span, and propagates to some of that span's ancestors.
#[derive(Clone, Copy)]
pub struct Failure {
    /// The index of the span in which it begins.
    pub origin: u32,
    /// Ancestors that are nearer to the root than this depth handled the error, and are healthy.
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
    /// All cells of the first stream, then all of the second, and so on.
    cells: Vec<Cell>,
    height: usize,
}

impl Tile {
    pub fn fill(model: &Model, id: TileId) -> Self {
        let mut builder = TileBuilder::new(model, id);
        builder.add_traces();
        builder.into_tile()
    }

    /// The spans of one stream in `rows`: each one's trace, and its index there.
    pub fn spans(&self, stream: usize, rows: Range<usize>) -> impl Iterator<Item = (&Trace, u32)> {
        let cells = &self.cells[stream * self.height..][rows];
        cells.iter().map(|cell| (&self.traces[cell.trace as usize], cell.span))
    }
}

/// A tile that is being filled.
///
/// Spans are collected in three groups, for the top row, the bottom row and all rows between, and
/// each group is shuffled at the end. The first traces, one for each stream, are *stretched*: their
/// last span goes in the top row and their root in the bottom row. In the tallest tiles such a
/// trace spans exactly the reach, which exposes off-by-one errors in a reader. The last trace is
/// cut short to fit.
struct TileBuilder<'a> {
    model: &'a Model,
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

impl<'a> TileBuilder<'a> {
    fn new(model: &'a Model, id: TileId) -> Self {
        let (settings, rows) = (&model.settings, model.lanes.rows(id));
        let time_at = |row| settings.time_at(model.lanes.position(id.lane, row));
        // A tile has no more traces than cells, so the trace numbers of two tiles cannot collide.
        let first_number = (id.lane << 56) + rows.start * settings.streams as u64;
        Self {
            model,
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
        let streams = self.model.settings.streams;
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
            let spans = self.model.trees.calls(tree).len().min(room) as u32;
            self.add_trace(tree, spans, giant);
            self.place_last_trace(spans, edge_cells > 0);
        }
    }

    fn draw_tree(&mut self, spans_min: usize) -> TreeId {
        loop {
            let tree = CallTrees::draw(&mut self.rng);
            if self.model.trees.calls(tree).len() >= spans_min {
                return tree;
            }
        }
    }

    /// Giants are spread evenly over the tallest tiles.
    fn giants(&self) -> u64 {
        if self.id.lane != 0 {
            return 0;
        }
        let (total, tiles) = (self.model.settings.giant_traces, self.model.lanes.tile_count(0));
        let before = |index: u64| total.saturating_mul(index).div_ceil(tiles);
        before(self.id.index + 1) - before(self.id.index)
    }

    fn add_trace(&mut self, tree: TreeId, spans: u32, giant: bool) {
        let settings = &self.model.settings;
        let (first_us, last_us) = (self.times.start.as_micros(), self.times.end.as_micros());
        let start_us = self.rng.u64(first_us as u64..=last_us as u64);
        let burst = settings.burst.filter(|burst| burst.covers(Duration::from_micros(start_us)));
        let share = burst.map_or(settings.failing, |burst| burst.share);

        let failure = if self.traces.is_empty() && !giant && self.fails_at_the_limit(share) {
            // The only error lies at one end of the reach, and a span at the other.
            let origin = if self.rng.bool() { 0 } else { spans - 1 };
            Some(Failure { origin, depth_min: u8::MAX, in_burst: false })
        } else if giant || self.rng.f64() < share {
            Some(self.draw_failure(tree, spans, burst.is_some()))
        } else {
            None
        };
        let number = self.first_number + self.traces.len() as u64;
        self.traces.push(Trace { number, start_us, tree, failure });
    }

    /// Left to chance, hardly any trace would both fail and span the whole reach. So the first
    /// trace of each tile in the tallest lane gets one extra chance to fail for every thousand
    /// spans in the tile.
    fn fails_at_the_limit(&mut self, share: f64) -> bool {
        let cells = self.height * self.model.settings.streams;
        self.id.lane == 0 && self.rng.f64() < share * cells as f64 / 1000.0
    }

    fn draw_failure(&mut self, tree: TreeId, spans: u32, in_burst: bool) -> Failure {
        let calls = &self.model.trees.calls(tree)[..spans as usize];
        let mut origin = self.rng.u32(..spans);
        // The cause of a burst is a database query, so it must be a leaf of the tree.
        while in_burst && calls[origin as usize].subtree_end.min(spans) > origin + 1 {
            origin += 1;
        }
        let depth_min = match self.model.settings.errors_in {
            Some(_) => u8::MAX,
            None => self.rng.u8(..=calls[origin as usize].depth),
        };
        Failure { origin, depth_min, in_burst: in_burst && origin > 0 }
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
            if let Some(stream) = self.model.settings.errors_in {
                move_errors_into(&mut self.traces, cells, stream * height..(stream + 1) * height);
            }
        }
        let mut cells = Vec::with_capacity(self.height * self.model.settings.streams);
        for stream in 0..self.model.settings.streams {
            cells.extend(self.top.get(stream));
            cells.extend(&self.middle[stream * height..][..height]);
            cells.extend(self.bottom.get(stream));
        }
        Tile { traces: self.traces, cells, height: self.height }
    }
}

/// Moves every error span among `cells` to an index in `target`, for `--errors-in`. If there is no
/// room left there, the span's trace becomes healthy.
fn move_errors_into(traces: &mut [Trace], cells: &mut [Cell], target: Range<usize>) {
    let is_origin = |traces: &[Trace], cell: Cell| {
        traces[cell.trace as usize].failure.is_some_and(|failure| failure.origin == cell.span)
    };
    let mut unvisited = target.clone();
    for index in (0..cells.len()).filter(|index| !target.contains(index)) {
        if is_origin(traces, cells[index]) {
            match unvisited.find(|&place| !is_origin(traces, cells[place])) {
                Some(place) => cells.swap(index, place),
                None => traces[cells[index].trace as usize].failure = None,
            }
        }
    }
}
