//! Collectors, a store, and as much of a planner as it takes to read each stream from its cursor on.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, MutexGuard};

use async_trait::async_trait;
use etg_core::{Block, FileMap, IndexRequest, Stop, StreamState};
use etg_source::{
    BlockReader, Catalog, Ending, FileSet, Files, Followed, Inventory, PackedMap, Query,
    ReaderLimits, SourceError,
};
use etg_span::{Rules, Secret};
use etg_stream::{Cursor, Interval, StreamEnd, StreamId};
use tempfile::TempDir;

pub const COLLECTORS: usize = 3;
/// So many of a stream's last blocks are needed.
const LOOKBACK_BLOCKS: usize = 3;

/// The programs that change the files.
pub trait Actors: Send + 'static {
    fn random(&mut self) -> &mut fastrand::Rng;

    /// Does a few things.
    fn act(&mut self);

    /// Finishes all that takes several steps, as the time between those is short.
    fn finish_steps(&mut self);
}

/// The store, and the actors, who go on while a request to it is under way.
struct World<A>(Mutex<(A, Option<FileMap>, Vec<StreamState>)>);

impl<A: Actors> World<A> {
    fn after_a_while(&self) -> MutexGuard<'_, (A, Option<FileMap>, Vec<StreamState>)> {
        let mut world = self.0.lock().unwrap();
        if world.0.random().u8(..3) == 0 {
            world.0.act();
        }
        world
    }
}

#[async_trait]
impl<A: Actors> Catalog for World<A> {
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

    async fn planned(&self) -> Result<Vec<StreamState>, SourceError> {
        Ok(self.after_a_while().2.clone())
    }
}

/// What was read of one stream.
#[derive(Clone, Default)]
struct Progress {
    cursor: Cursor,
    end: StreamEnd,
    /// Up to here, all that lies beyond the cursor is half a line or record.
    examined: StreamEnd,
    /// Each block with the numbers of its traces.
    blocks: Vec<(Block, Vec<u32>)>,
    /// So many of the first have left the lookback by their age.
    expired: usize,
}

impl Progress {
    fn needed_blocks(&self) -> impl Iterator<Item = Block> {
        self.blocks[self.expired..].iter().rev().take(LOOKBACK_BLOCKS).map(|it| it.0)
    }

    fn plan(&self) -> StreamState {
        let needed_from = self.needed_blocks().last().map_or(self.cursor, |it| it.start).offset;
        StreamState {
            needed_from,
            indexed: self.cursor,
            furthest: self.cursor.end(),
            is_caught_up: true,
        }
    }
}

pub struct Cluster<A> {
    pub folder: TempDir,
    world: Arc<World<A>>,
    set: FileSet,
    pub random: fastrand::Rng,
    /// Whether a backup that ends within a record may be all that is left of its file.
    pub may_cut_records: bool,
    collectors: Vec<BlockReader>,
    streams: Vec<Progress>,
    /// What the newest plan has of those.
    planned: Vec<Progress>,
}

impl<A: Actors> Cluster<A> {
    /// Makes a store of the files that the `actors` have made in `folder`.
    pub async fn start(seed: u64, folder: TempDir, actors: A, set: FileSet) -> Self {
        let names = Files::list(folder.path(), &set.naming).unwrap();
        let world = Arc::new(World(Mutex::new((actors, None, Vec::new()))));
        let streams = vec![Progress::default(); names.len()];
        let mut cluster = Self {
            folder,
            set: FileSet { names, catalog: Some(world.clone()), ..set },
            world,
            random: fastrand::Rng::with_seed(!seed),
            may_cut_records: false,
            collectors: Vec::new(),
            planned: streams.clone(),
            streams,
        };
        cluster.files().adopt(true).await.unwrap();
        cluster.restart();
        cluster
    }

    pub fn restart(&mut self) {
        self.collectors = (0..COLLECTORS).map(|_| self.new_collector()).collect();
        self.streams.clone_from(&self.planned);
    }

    pub fn actors<T>(&self, act: impl FnOnce(&mut A) -> T) -> T {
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

    /// Lets the actors and one node do something. Returns whether it is the turn of a cleaner instead of a node.
    pub async fn step(&mut self) -> bool {
        self.actors(A::act);
        let (collector, stream) =
            (self.random.usize(..COLLECTORS), self.random.usize(..self.streams.len()));
        let step = self.random.u8(..20);
        println!(
            "step {step} of collector {collector} and stream {stream}, at {:?}",
            self.streams[stream].cursor
        );
        match step {
            0..5 => drop(self.cut_at(collector).await),
            5..12 => self.index(collector, stream).await,
            12..15 => self.store_plan(),
            15 => self.collectors[collector] = self.new_collector(),
            16 => self.streams.clone_from(&self.planned),
            17 => return true,
            _ => self.read_again(collector, stream).await,
        }
        false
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

    pub async fn cut(&mut self) -> bool {
        let collector = self.random.usize(..COLLECTORS);
        self.cut_at(collector).await
    }

    /// Asks a collector where the streams end, and returns whether it has told that of all.
    pub async fn cut_at(&mut self, collector: usize) -> bool {
        let asked = Vec::from_iter((0..self.streams.len() as u32).map(StreamId));
        let map = self.world.0.lock().unwrap().1.clone().unwrap();
        let progress = (0..self.streams.len()).map(|it| self.progress(it)).collect();
        let query = Query {
            revision: map.revision,
            map: self.random.bool().then(|| PackedMap::of(&map)),
            progress,
        };
        let followed = self.collectors[collector].source().follow(&asked, query).await;
        let ends = match Self::unless_delayed(followed) {
            Some(Followed::Ends(ends)) => ends,
            Some(Followed::Revised(..)) if self.random.u8(..10) == 0 => {
                println!("the answer is lost");
                return Box::pin(self.cut()).await;
            }
            Some(Followed::Revised(ends, map, losses)) => {
                println!("{losses:?}");
                self.world.propose(&map.unpack().unwrap()).await.unwrap();
                ends
            }
            Some(Followed::Outdated) => panic!("the leader has the newest map"),
            Some(Followed::Undecided) | None => {
                self.actors(A::finish_steps);
                return false;
            }
        };
        let is_whole = ends.ends.iter().all(Result::is_ok);
        for (stream, end) in self.streams.iter_mut().zip(ends.ends) {
            stream.end = Self::unless_delayed(end).unwrap_or_default().max(stream.end);
        }
        if ends.stream_count as usize > self.streams.len() {
            self.streams.resize_with(ends.stream_count as usize, Progress::default);
            return Box::pin(self.cut_at(collector)).await;
        }
        is_whole
    }

    fn progress(&self, stream: usize) -> StreamState {
        let Progress { cursor, end, examined, .. } = self.streams[stream];
        let needed_from = self.planned.get(stream).map_or(0, |it| it.plan().needed_from);
        let is_caught_up = examined >= end;
        StreamState { needed_from, indexed: cursor, furthest: end.max(cursor.end()), is_caught_up }
    }

    /// Reads all streams up to the last cut.
    pub async fn catch_up(&mut self) {
        for stream in 0..self.streams.len() {
            for round in 0.. {
                assert!(round < 1_000, "stream {stream} cannot be read");
                if self.streams[stream].examined >= self.streams[stream].end {
                    break;
                }
                let collector = self.random.usize(..COLLECTORS);
                self.index(collector, stream).await;
            }
        }
    }

    /// Stores a plan that needs nothing which was read.
    pub fn pass_lookback(&mut self) {
        println!("a lookback passes");
        self.streams.iter_mut().for_each(|it| it.expired = it.blocks.len());
        self.store_plan();
    }

    pub async fn index(&mut self, collector: usize, number: usize) {
        let stream = &mut self.streams[number];
        for _ in 0..self.random.usize(1..8) {
            if stream.cursor.end() >= stream.end {
                stream.examined = stream.end;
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
                    && (block.counts.malformed == 0 || self.may_cut_records),
                "{block:?}"
            );
            stream.cursor = block.end;
            stream.blocks.extend((block.counts.positions > 0).then(|| (block, traces.collect())));
            if new.stop == Stop::IntervalEnd {
                stream.examined = stream.end;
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

    pub async fn inventory(&self) -> Inventory {
        self.files().inventory().await.unwrap()
    }

    /// What `etg positions` lists: each file that is needed, and from which byte. Files that were just written count if it `awaits_writers`.
    pub async fn positions(&self, awaits_writers: bool) -> BTreeMap<String, u64> {
        let (files, mut needed) = (self.inventory().await, BTreeMap::new());
        for holding in files.holdings() {
            let planned = self.planned.get(holding.stream.index());
            let from = planned.map_or(0, |it| it.plan().needed_from);
            if files.is_needed(&holding, from, awaits_writers) {
                let byte = files.needed_byte(&holding, from);
                for name in holding.names() {
                    let least = needed.entry(name.into()).or_insert(byte);
                    *least = byte.min(*least);
                }
            }
        }
        needed.extend(files.awaited().map(|it| (it.into(), 0)));
        needed
    }

    pub fn stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn has_ended(&self) -> bool {
        self.streams.iter().all(|it| it.cursor.has_ended())
    }

    /// The numbers of the traces that were read in each stream, in their order.
    pub fn traces(&self) -> Vec<Vec<u32>> {
        let traces = |it: &Progress| it.blocks.iter().flat_map(|it| it.1.iter().copied()).collect();
        self.streams.iter().map(traces).collect()
    }

    /// How many possible losses were read.
    pub fn marks(&self) -> u64 {
        self.streams.iter().flat_map(|it| &it.blocks).map(|it| it.0.counts.truncations).sum()
    }
}
