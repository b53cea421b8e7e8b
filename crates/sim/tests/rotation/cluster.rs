//! Collectors, a store, and as much of a planner as it takes to read each stream from its cursor on.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, MutexGuard};

use async_trait::async_trait;
use etg_core::{Block, FileMap, IndexRequest, RestartPoint, Stop, StreamPlan};
use etg_source::{BlockReader, Catalog, Ending, FileSet, Files, ReaderLimits, SourceError};
use etg_span::{Format, Rules, Secret};
use etg_stream::{Cursor, Interval, StreamEnd, StreamId};
use tempfile::TempDir;

use super::writers::{Rotation, Writers};

const COLLECTORS: usize = 3;
/// So many of a stream's last blocks are needed.
const LOOKBACK_BLOCKS: usize = 3;

/// The store, and the writers, who go on while a request to it is under way.
struct World(Mutex<(Writers, Option<FileMap>, Vec<StreamPlan>)>);

impl World {
    fn after_a_while(&self) -> MutexGuard<'_, (Writers, Option<FileMap>, Vec<StreamPlan>)> {
        let mut world = self.0.lock().unwrap();
        if world.0.random.u8(..3) == 0 {
            world.0.act();
        }
        world
    }
}

#[async_trait]
impl Catalog for World {
    async fn newest(&self, known: u64) -> Result<Option<FileMap>, SourceError> {
        Ok(self.after_a_while().1.clone().filter(|it| it.revision > known))
    }

    async fn propose(&self, map: &FileMap) -> Result<(), SourceError> {
        assert!(map.is_plausible(), "{map:?}");
        let stored = &mut self.after_a_while().1;
        if stored.as_ref().map_or(0, |it| it.revision) + 1 == map.revision {
            println!("stored {map:?}");
            *stored = Some(map.clone());
        }
        Ok(())
    }

    async fn planned(&self) -> Result<Vec<StreamPlan>, SourceError> {
        Ok(self.after_a_while().2.clone())
    }
}

/// What was read of one stream.
#[derive(Clone, Default)]
struct Progress {
    cursor: Cursor,
    end: StreamEnd,
    /// Each block with the numbers of its traces.
    blocks: Vec<(Block, Vec<u32>)>,
}

impl Progress {
    fn needed_blocks(&self) -> impl Iterator<Item = Block> {
        self.blocks.iter().rev().take(LOOKBACK_BLOCKS).map(|it| it.0)
    }

    fn plan(&self) -> StreamPlan {
        let offset = self.needed_blocks().last().map_or(self.cursor, |it| it.start).offset;
        let needed_from = RestartPoint { offset, ..RestartPoint::default() };
        StreamPlan { indexed: self.cursor, needed_from, ..StreamPlan::default() }
    }
}

pub struct Cluster {
    folder: TempDir,
    world: Arc<World>,
    set: FileSet,
    random: fastrand::Rng,
    collectors: Vec<BlockReader>,
    streams: Vec<Progress>,
    /// What the newest plan has of those.
    planned: Vec<Progress>,
}

impl Cluster {
    pub async fn start(seed: u64, format: Format, rotations: &[Rotation], is_timed: bool) -> Self {
        let folder = TempDir::new().unwrap();
        let mut writers = Writers::new(seed, folder.path(), format, rotations);
        // Files that were rotated before a store is made are none of its business.
        writers.have_ended = true;
        let (names, world) =
            (writers.names(), Arc::new(World(Mutex::new((writers, None, Vec::new())))));
        let streams = vec![Progress::default(); names.len()];
        let set =
            FileSet { names, format, is_timed, catalog: Some(world.clone()), ..FileSet::default() };
        let random = fastrand::Rng::with_seed(!seed);
        let mut cluster = Self {
            folder,
            world,
            set,
            random,
            collectors: Vec::new(),
            planned: streams.clone(),
            streams,
        };
        cluster.files().adopt(true).await.unwrap();
        cluster.writers(|it| it.have_ended = false);
        cluster.collectors = (0..COLLECTORS).map(|_| cluster.new_collector()).collect();
        cluster
    }

    fn writers<T>(&self, act: impl FnOnce(&mut Writers) -> T) -> T {
        act(&mut self.world.0.lock().unwrap().0)
    }

    fn files(&self) -> Files {
        Files::of(self.folder.path(), self.set.clone(), true)
    }

    fn new_collector(&self) -> BlockReader {
        let limits = ReaderLimits { readers: 1, cached_bytes: 0, open_bytes: 0 };
        BlockReader::new(
            Box::new(self.files().recording(Ending::Never)),
            self.set.format,
            Secret::NONE,
            limits,
        )
    }

    pub async fn step(&mut self) {
        self.writers(Writers::act);
        let (collector, stream) =
            (self.random.usize(..COLLECTORS), self.random.usize(..self.streams.len()));
        let step = self.random.u8(..20);
        println!(
            "step {step} of collector {collector} and stream {stream}, at {:?}",
            self.streams[stream].cursor
        );
        match step {
            0..5 => self.cut(collector).await,
            5..12 => self.index(collector, stream).await,
            12..15 => self.store_plan(),
            15 => self.collectors[collector] = self.new_collector(),
            16 => self.streams.clone_from(&self.planned),
            17 => self.delete_unneeded_files().await,
            _ => self.read_again(collector, stream).await,
        }
    }

    /// A fault may delay the work, but must not halt it.
    fn unless_delayed<T>(result: Result<T, SourceError>) -> Option<T> {
        result
            .inspect_err(|it| {
                assert!(
                    !matches!(it, SourceError::Changed(_) | SourceError::BeyondEnd),
                    "the work halts: {it}"
                )
            })
            .ok()
    }

    async fn cut(&mut self, collector: usize) {
        let asked = Vec::from_iter((0..self.streams.len() as u32).map(StreamId));
        let Some(ends) =
            Self::unless_delayed(self.collectors[collector].source().ends(&asked).await)
        else {
            return self.writers(Writers::finish_truncations);
        };
        for (stream, end) in self.streams.iter_mut().zip(ends.ends) {
            stream.end = Self::unless_delayed(end).unwrap_or_default().max(stream.end);
        }
        self.streams
            .resize_with(self.streams.len().max(ends.stream_count as usize), Progress::default);
    }

    async fn index(&mut self, collector: usize, number: usize) {
        let stream = &mut self.streams[number];
        for _ in 0..self.random.usize(1..8) {
            if stream.cursor.end() >= stream.end {
                return;
            }
            let interval = Interval {
                stream: StreamId(number as u32),
                from: stream.cursor,
                until: stream.end,
            };
            let request = IndexRequest {
                interval,
                bytes_max: self.random.usize(50..20_000),
                error_bytes_max: 1 << 20,
                turn: 0,
            };
            let mut new = None;
            let take = |_, block| {
                new = Self::unless_delayed(block);
                ControlFlow::Continue(())
            };
            self.collectors[collector].index(&[request], &Rules::new(&[]), take).await;
            let Some(new) = new else { return };
            let (block, traces) =
                (new.cached.block, new.errors.iter().map(|it| it.trace_id().value() as u32));
            assert!(
                block.is_plausible()
                    && block.end.end() <= stream.end
                    && block.counts.malformed == 0,
                "{block:?}"
            );
            stream.cursor = block.end;
            stream.blocks.extend((block.counts.positions > 0).then(|| (block, traces.collect())));
            if new.stop == Stop::IntervalEnd {
                return;
            }
        }
    }

    fn store_plan(&mut self) {
        self.planned.clone_from(&self.streams);
        self.world.0.lock().unwrap().2 = self.planned.iter().map(Progress::plan).collect();
    }

    async fn read_again(&self, collector: usize, stream: usize) {
        for block in self.streams[stream].needed_blocks() {
            Self::unless_delayed(self.collectors[collector].index_again(block).await);
        }
    }

    /// Deletes the rotated files that `etg positions` would not name, if they were quiet for long enough.
    async fn delete_unneeded_files(&self) {
        let had_ended = self.writers(|it| std::mem::replace(&mut it.have_ended, true));
        let files = self.files().inventory().await.unwrap();
        let needed_from = |stream: StreamId| {
            self.planned.get(stream.index()).map_or(0, |it| it.plan().needed_from.offset)
        };
        let needed =
            files.holdings().filter(|it| files.is_needed(it, needed_from(it.stream), false));
        let needed = BTreeSet::from_iter(needed.map(|it| it.name().to_owned()));
        // Only the oldest go, as with logrotate.
        let is_last = |name: &str| {
            let (stem, number) = name.rsplit_once('.').unwrap();
            number
                .parse::<u32>()
                .ok()
                .is_none_or(|it| !self.folder.path().join(format!("{stem}.{}", it + 1)).exists())
        };
        for holding in
            files.holdings().filter(|it| !needed.contains(it.name()) && is_last(it.name()))
        {
            if !self.writers(|it| {
                it.has_stragglers() || it.names().iter().any(|it| it == holding.name())
            }) {
                println!("{} is deleted", holding.name());
                _ = std::fs::remove_file(holding.path());
            }
        }
        self.writers(|it| it.have_ended = had_ended);
    }

    pub async fn finish_and_check(mut self) {
        self.writers(Writers::end);
        for name in self.writers(|it| it.names()) {
            std::fs::write(self.folder.path().join(format!("{name}.done")), "").unwrap();
        }
        for round in 0.. {
            assert!(round < 500, "the streams do not end");
            self.cut(round % COLLECTORS).await;
            if self.streams.iter().all(|it| it.cursor.has_ended()) {
                break;
            }
            for stream in 0..self.streams.len() {
                self.index((round + stream) % COLLECTORS, stream).await;
            }
        }
        let traces =
            |it: &Progress| Vec::from_iter(it.blocks.iter().flat_map(|it| it.1.iter().copied()));
        let (mut read, mut written) =
            (Vec::from_iter(self.streams.iter().map(traces)), self.writers(|it| it.lines()));
        if self.set.is_timed {
            for lines in [&mut read, &mut written] {
                *lines = vec![lines.concat()];
                lines[0].sort_unstable();
            }
        }
        assert_eq!(read, written, "some lines are not read once, or not in their order");
        let marks: u64 =
            self.streams.iter().flat_map(|it| &it.blocks).map(|it| it.0.counts.truncations).sum();
        let truncations = self.writers(|it| it.truncations);
        assert!(marks.min(1) == truncations.min(1), "{truncations} truncations have {marks} marks");
    }
}
