//! Traffic as text lines, one span on each.
//!
//! Picture the streams as a grid, with a column for each stream and a row for each position.
//! `lanes` cuts that grid into tiles that are no taller than the reach, and `tile` fills each with
//! whole traces, whose call trees come from `calls`. So no trace can exceed the reach. `line`
//! writes one span.
//!
//! A tile depends on nothing but the settings and its own ID. Streams can therefore be written in
//! any order, at any pace and on separate machines, and still get the same bytes.
//!
//! Benchmarks compare commits on these bytes, so they must never change for a given seed. That
//! includes the order in which random numbers are drawn, here and in `services` and `tags`. A test
//! pins them.

mod calls;
mod lanes;
mod line;
mod model;
mod tile;

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use rayon::prelude::*;

use self::lanes::TileId;
use self::model::Model;
use self::tile::Tile;
use crate::settings::Settings;
use crate::writer::{Step, Writer};

/// Makes the lines of any of the streams.
pub struct LineSource {
    model: Model,
    /// The tiles that the last round needed. The next usually needs some of them again.
    tiles: HashMap<TileId, Tile>,
}

impl LineSource {
    pub fn new(settings: &Settings) -> Self {
        Self { model: Model::new(settings.clone()), tiles: HashMap::new() }
    }

    /// Has each writer take its step, in parallel. Tiles are filled first, as writers share them.
    pub fn write(&mut self, writers: &mut [Writer], steps: &[Step]) -> Result<()> {
        let (model, lanes) = (&self.model, self.model.lanes);
        let mut needed = HashSet::new();
        for step in steps.iter().filter(|step| !step.progress.is_empty()) {
            let tiles = (0..lanes.count()).flat_map(|lane| lanes.tiles(lane, &step.progress));
            needed.extend(tiles.map(|(id, _)| id));
        }
        if needed.is_empty() {
            return Ok(());
        }
        self.tiles.retain(|id, _| needed.remove(id));
        self.tiles.par_extend(needed.into_par_iter().map(|id| (id, Tile::fill(model, id))));

        let work = writers.par_iter_mut().zip(steps).filter(|(_, step)| !step.progress.is_empty());
        work.try_for_each(|(writer, step)| {
            writer.take_step(step, |writer| self.append_lines(writer, step))
        })
    }

    fn append_lines(&self, writer: &mut Writer, step: &Step) -> Result<()> {
        let (stream, positions, lanes) = (writer.stream, &step.progress, self.model.lanes);
        let spans_in = |lane| {
            let parts = lanes.tiles(lane, positions);
            parts.flat_map(move |(id, rows)| self.tiles[&id].spans(stream, rows))
        };
        let mut spans_by_lane: Vec<_> = (0..lanes.count()).map(spans_in).collect();
        for position in positions.clone() {
            let spans = &mut spans_by_lane[lanes.lane_at(position) as usize];
            let (trace, span) = spans.next().expect("tiles cover every position");
            writer.append(|out| line::write(out, &self.model, stream, trace, span))?;
        }
        Ok(())
    }
}
