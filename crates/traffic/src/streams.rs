//! The stream files, and the rounds in which they are written.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use crate::lanes::TileId;
use crate::line;
use crate::otlp::Batch;
use crate::settings::{Encoding, Settings};
use crate::tile::Tile;
use crate::timeline::Mark;
use crate::topic::{Partition, Topic};
use crate::world::World;

/// The most lines that a stream gains in one round. It bounds the tiles held in memory.
pub const ROUND_LINES_MAX: u64 = 16_384;
/// Small enough to stay in the processor's cache between being filled and being written.
const WRITE_BYTES: usize = 256 << 10;

/// Stream files that exist and are still empty, so that a cluster can be started on them.
pub struct Streams {
    pub(crate) world: World,
    pub(crate) writers: Vec<Writer>,
    tiles: HashMap<TileId, Tile>,
}

/// What one stream is to do in a round.
#[derive(Clone)]
pub struct Step {
    pub positions: Range<u64>,
    /// Keep back so many bytes of the last line until the next round.
    pub held_bytes: usize,
}

impl Streams {
    /// Creates `dir` and a file for every stream. Files that hold spans already are refused.
    pub fn create(dir: &Path, settings: &Settings) -> Result<Self> {
        Self::create_only(dir, settings, &Vec::from_iter(0..settings.streams))
    }

    /// Creates just some of the streams. They get the bytes that they would have among all.
    pub fn create_only(dir: &Path, settings: &Settings, only: &[usize]) -> Result<Self> {
        settings.validate()?;
        only.iter().try_for_each(|&stream| settings.validate_stream(stream))?;
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let writers = (0..settings.streams)
            .filter(|stream| only.contains(stream))
            .map(|stream| Writer::create(dir, stream, settings))
            .collect::<Result<_>>()?;
        Ok(Self { world: World::new(settings.clone()), writers, tiles: HashMap::new() })
    }

    /// Streams in the partitions of `topic`, or `only` in some of them if any are named.
    pub fn in_topic(topic: &Topic, settings: &Settings, only: &[usize]) -> Result<Self> {
        only.iter().try_for_each(|&stream| settings.validate_stream(stream))?;
        let mut streams = Self::in_memory(settings)?;
        let partitions = topic.partitions(settings.streams, settings.format)?;
        for (writer, partition) in streams.writers.iter_mut().zip(partitions) {
            writer.partition = Some(partition);
        }
        streams.writers.retain(|writer| only.is_empty() || only.contains(&writer.stream));
        Ok(streams)
    }

    /// Streams without files, whose bytes stay in their writers' buffers.
    pub(crate) fn in_memory(settings: &Settings) -> Result<Self> {
        settings.validate()?;
        let writers = (0..settings.streams).map(|stream| Writer::new(stream, settings)).collect();
        Ok(Self { world: World::new(settings.clone()), writers, tiles: HashMap::new() })
    }

    /// Writes all spans as fast as it can, ends the streams and returns their size in bytes.
    pub fn write_backlog(self) -> Result<u64> {
        self.write_backlog_reporting(|_| Ok(()))
    }

    /// The same, while telling `progress` now and then how many lines each stream has.
    /// An error from it stops the writing.
    pub fn write_backlog_reporting(
        mut self,
        mut progress: impl FnMut(u64) -> Result<()>,
    ) -> Result<u64> {
        let lines = self.world.settings.lines_per_stream();
        for start in (0..lines).step_by(ROUND_LINES_MAX as usize) {
            let end = lines.min(start + ROUND_LINES_MAX);
            self.write_positions(start..end)?;
            progress(end)?;
        }
        self.writers.iter_mut().try_for_each(Writer::end)?;
        Ok(self.writers.iter().map(|writer| writer.written_bytes).sum())
    }

    /// Writes the next positions of every stream, for a caller with a pace of its own.
    pub fn write_positions(&mut self, positions: Range<u64>) -> Result<()> {
        self.round(&vec![Step { positions, held_bytes: 0 }; self.writers.len()])
    }

    /// Takes one step in each stream. Tiles are filled first, so that writers can share them.
    pub(crate) fn round(&mut self, steps: &[Step]) -> Result<()> {
        let (world, lanes) = (&self.world, self.world.lanes);
        let mut needed = HashSet::new();
        for step in steps.iter().filter(|step| !step.positions.is_empty()) {
            let tiles = (0..lanes.count()).flat_map(|lane| lanes.tiles(lane, &step.positions));
            needed.extend(tiles.map(|(id, _)| id));
        }
        if needed.is_empty() {
            return Ok(());
        }
        self.tiles.retain(|id, _| needed.remove(id));
        self.tiles.par_extend(needed.into_par_iter().map(|id| (id, Tile::fill(world, id))));

        let work = self.writers.par_iter_mut().zip(steps);
        work.filter(|(_, step)| !step.positions.is_empty())
            .try_for_each(|(writer, step)| writer.step(world, &self.tiles, step))
    }
}

/// Appends to one stream.
pub struct Writer {
    pub stream: usize,
    /// The position of the next line to be made.
    pub position: u64,
    pub written_bytes: u64,
    pub marks: Vec<Mark>,
    pub ended: bool,
    pub buffer: Vec<u8>,
    /// The lines or records that were made.
    records: u64,
    batch: Option<Batch>,
    file: Option<(PathBuf, File)>,
    pub(crate) partition: Option<Partition>,
}

impl Writer {
    fn new(stream: usize, settings: &Settings) -> Self {
        let batch = (settings.format != Encoding::Lines).then(|| Batch::new(settings.format));
        let (position, written_bytes, marks, ended, buffer, records, file) = Default::default();
        Self {
            stream,
            position,
            written_bytes,
            marks,
            ended,
            buffer,
            records,
            batch,
            file,
            partition: None,
        }
    }

    fn create(dir: &Path, stream: usize, settings: &Settings) -> Result<Self> {
        let path = dir.join(format!("stream-{stream:03}.log"));
        let file = File::options().create(true).append(true).open(&path);
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        ensure!(
            file.metadata()?.len() == 0 && !path.with_added_extension("done").exists(),
            "{} has been written before: choose an empty folder",
            path.display()
        );
        Ok(Self { file: Some((path, file)), ..Self::new(stream, settings) })
    }

    fn step(&mut self, world: &World, tiles: &HashMap<TileId, Tile>, step: &Step) -> Result<()> {
        let (stream, positions) = (self.stream, &step.positions);
        assert_eq!(positions.start, self.position, "stream {stream} would skip or repeat lines");
        let spans_in = |lane| {
            let parts = world.lanes.tiles(lane, positions);
            parts.flat_map(move |(id, rows)| tiles[&id].spans(stream, rows))
        };
        let mut spans_by_lane: Vec<_> = (0..world.lanes.count()).map(spans_in).collect();
        for position in positions.clone() {
            if self.buffer.len() >= WRITE_BYTES {
                self.flush(0)?;
            }
            let spans = &mut spans_by_lane[world.lanes.lane_at(position) as usize];
            let (trace, span) = spans.next().expect("tiles cover every position");
            let line_start = self.buffer.len();
            line::write(&mut self.buffer, world, stream, trace, span);
            self.position += 1;
            self.records += u64::from(self.completes_record(line_start, &world.settings));
        }
        self.flush(step.held_bytes.min(self.buffer.len()))
    }

    /// Moves the newest line into the batch, if there is one, and that into the buffer once full.
    fn completes_record(&mut self, line_start: usize, settings: &Settings) -> bool {
        let Some(batch) = &mut self.batch else { return true };
        batch.push(&self.buffer[line_start..]);
        self.buffer.truncate(line_start);
        let is_full =
            batch.spans() == settings.batch || self.position == settings.lines_per_stream();
        if is_full {
            batch.finish(&mut self.buffer);
        }
        is_full
    }

    fn flush(&mut self, held_bytes: usize) -> Result<()> {
        if let Some(partition) = &self.partition {
            // A record cannot be torn, so nothing is held back.
            self.marks.push(Mark { lines: self.records, at: Instant::now() });
            self.written_bytes += self.buffer.len() as u64;
            return partition.send(&self.buffer).map(|()| self.buffer.clear());
        }
        let Some((path, file)) = &mut self.file else { return Ok(()) };
        // The time is taken before the write, so that a wait is never measured too short.
        let mark = Mark { lines: self.records - u64::from(held_bytes > 0), at: Instant::now() };
        let bytes = self.buffer.len() - held_bytes;
        let written = file.write_all(&self.buffer[..bytes]);
        written.with_context(|| format!("cannot write {}", path.display()))?;
        self.buffer.drain(..bytes);
        self.written_bytes += bytes as u64;
        self.marks.push(mark);
        Ok(())
    }

    /// Writes what was held back, and says that the stream will not grow again.
    pub fn end(&mut self) -> Result<()> {
        self.flush(0)?;
        if let Some(partition) = &self.partition {
            self.ended = true;
            return partition.flush();
        }
        let (path, _) = self.file.as_ref().expect("only files are ended");
        let path = path.with_added_extension("done");
        File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
        self.ended = true;
        Ok(())
    }
}
