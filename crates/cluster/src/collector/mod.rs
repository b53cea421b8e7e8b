//! The collector: scans blocks, and answers questions about them.

mod cache;
mod limits;
mod pull;
mod pull_records;

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use etg_core::{Block, Filter, Format, Position, Positions, Rules, Slice, StreamId};
use etg_source::{BlockReader, LoadedBlock, Measured, Opened, ReadError, ScanEnd, Streams};
use tokio::time::{Instant, sleep};

use self::cache::Cache;
pub use self::limits::CollectorLimits;
use crate::protocol::{
    Answer, Call, CallError, Node, decode_block, decode_shard, decode_slice, wire,
};

/// A call that makes the collector read again is answered in part after this much, or this long.
/// Scans then get their turn, and no caller takes the collector for silent.
const CALL_READ_BYTES_MAX: u64 = 32 << 20;
const CALL_READ_TIME_MAX: Duration = Duration::from_millis(50);
/// Long enough for the calls that are waiting to come in.
const GIVE_WAY: Duration = Duration::from_millis(1);

/// So many windows may be waiting for their spans.
const WINDOWS_PULLED: u64 = 4;

/// Longer than the time between two windows.
const UNASKED_FOR: Duration = Duration::from_millis(1500);

/// A cache of some blocks of the streams. Losing it costs only the time to read them again.
pub struct Collector {
    streams: Box<dyn Streams>,
    format: Format,
    reply_bytes: usize,
    /// One request at a time, so that the memory for reading is needed once.
    state: Mutex<(Cache, BlockReader)>,
    /// It reads nothing more, and only answers from its cache.
    is_leaving: AtomicBool,
    /// Counts the blocks that it has answered for.
    blocks_served: AtomicU64,
}

/// What a call asks about, and since when.
struct Asked {
    slice: Slice,
    arrived: Instant,
}

impl Collector {
    /// A collector that has read nothing yet.
    pub fn new(
        streams: Box<dyn Streams>,
        format: Format,
        rules: Rules,
        limits: CollectorLimits,
    ) -> Self {
        let state = Mutex::new((Cache::new(format, limits.index_bytes), BlockReader::new(rules)));
        let (is_leaving, blocks_served) = Default::default();
        Self { streams, format, reply_bytes: limits.reply_bytes, state, is_leaving, blocks_served }
    }

    /// Leaves new blocks to others, and returns once its own are no longer asked about. No one then
    /// has to read them again.
    pub async fn leave(&self) {
        self.is_leaving.store(true, Ordering::Relaxed);
        let mut served = None;
        while served.replace(self.blocks_served.load(Ordering::Relaxed)) != served {
            sleep(UNASKED_FOR).await;
        }
    }

    /// Whether it would rather that another collector answered for this block.
    fn declines(&self, stream: StreamId, block: &Block) -> bool {
        self.is_leaving.load(Ordering::Relaxed) && !self.holds(stream, block)
    }

    fn holds(&self, stream: StreamId, block: &Block) -> bool {
        self.state.lock().unwrap().0.holds(stream, block)
    }

    fn scan(&self, scan: wire::Scan) -> Result<wire::Scanned, CallError> {
        let (stream, block) = (StreamId(scan.stream), decode_block(scan.block)?);
        self.state.lock().unwrap().0.prepare_scan(stream, &block, &scan.needed_from);
        if let Some(end) = self.streams.closing(stream, &block, self.holds(stream, &block)) {
            return Ok(wire::Scanned { end: Some(end.into()), ..Default::default() });
        }
        let mut scanned = self.with_block(stream, &block, true, |stream, loaded, reader| {
            // Those that reading the block again turned up were reported by whoever scanned it.
            loaded.index.take_malformed();
            let ScanEnd { caught_up, written, is_held_back } =
                stream.scan(reader, loaded, scan.bytes_max as usize, scan.until)?;
            let malformed = loaded.index.take_malformed().into_iter().map(|line| {
                wire::MalformedLine { position: line.position.0, defect: line.defect.to_string() }
            });
            let (end, malformed) = (Some((*loaded.index.end()).into()), malformed.collect());
            Ok(wire::Scanned {
                end,
                caught_up,
                written,
                malformed,
                is_held_back,
                is_crowded: false,
            })
        })?;
        scanned.is_crowded = self.state.lock().unwrap().0.is_crowded();
        Ok(scanned)
    }

    async fn list_errors(&self, list: wire::ListErrors) -> Result<wire::ErrorIds, CallError> {
        let (asked, shard) = (self.admit(list.slice).await?, decode_shard(list.shard)?);
        let own_from = Position(list.own_from);
        // Calls for the windows just before may come later, and find the blocks read.
        let pulled_from =
            own_from.back(WINDOWS_PULLED.saturating_mul(asked.slice.positions.end - own_from));
        let (mut owned, mut earlier) = (Vec::new(), Vec::new());
        let resume_at = self.walk(&asked, pulled_from, |_, loaded, Range { start, end }| {
            if owned.len() + earlier.len() > self.reply_bytes / 2 {
                return Ok(Some(start));
            }
            let split = own_from.clamp(start, end);
            for (positions, list) in [(start..split, &mut earlier), (split..end, &mut owned)] {
                loaded.index.error_ids(&positions, shard).into_iter().for_each(|id| id.pack(list));
            }
            Ok(None)
        })?;
        Ok(wire::ErrorIds { owned: owned.into(), earlier: earlier.into(), resume_at })
    }

    async fn list_spans(&self, list: wire::ListSpans) -> Result<wire::Fingerprints, CallError> {
        let (asked, shard) = (self.admit(list.slice).await?, decode_shard(list.shard)?);
        let mut held = Vec::new();
        let resume_at = self.walk(&asked, Position(0), |_, loaded, positions| {
            // Few enough that a filter of all of them fits a request.
            if held.len() > self.reply_bytes / 32 {
                return Ok(Some(positions.start));
            }
            held.extend(loaded.index.fingerprints(&positions, shard));
            Ok(None)
        })?;
        let fingerprints = Filter::encode(list.bits.clamp(1, u32::BITS), held.into_iter()).into();
        Ok(wire::Fingerprints { fingerprints, resume_at })
    }

    /// If some of the slice must be read again, other calls go first. Many want the same blocks, and
    /// so wait for one reading, not for one each. This is the only point at which calls interleave.
    async fn admit(&self, slice: Option<wire::Slice>) -> Result<Asked, CallError> {
        let (slice, arrived) = (decode_slice(slice)?, Instant::now());
        if !slice.pieces().all(|(block, _)| self.holds(slice.stream, block)) {
            sleep(GIVE_WAY).await;
        }
        Ok(Asked { slice, arrived })
    }

    /// Visits the blocks of a slice until `visit` returns a position to resume at, or until so much
    /// had to be read again that the caller should hear from us. Returns where to resume.
    /// Few spans will be pulled from before `pulled_from`.
    fn walk(
        &self,
        asked: &Asked,
        pulled_from: Position,
        mut visit: impl FnMut(&Opened, &LoadedBlock, Positions) -> Result<Option<Position>, ReadError>,
    ) -> Result<Option<u64>, CallError> {
        let Asked { slice, arrived } = asked;
        let read_bytes =
            || self.state.lock().unwrap().1.read_bytes() + self.streams.fetched_bytes();
        let read_before = read_bytes();
        for (number, (block, positions)) in slice.pieces().enumerate() {
            if self.streams.past_gap(slice.stream, block.start.anchor).is_some() {
                continue;
            }
            let declines = self.declines(slice.stream, block);
            if declines && number == 0 {
                return Err(leaving());
            }
            let read_bytes = read_bytes() - read_before;
            let is_reading = read_bytes > 0 || !self.holds(slice.stream, block);
            let is_overdue = number > 0 && is_reading && arrived.elapsed() > CALL_READ_TIME_MAX;
            if declines || is_overdue || read_bytes > CALL_READ_BYTES_MAX {
                return Ok(Some(positions.start.0));
            }
            self.blocks_served.fetch_add(1, Ordering::Relaxed);
            let will_be_pulled = block.end.position > pulled_from;
            let work =
                |stream: &Opened, loaded: &mut _, _: &mut _| visit(stream, loaded, positions);
            if let Some(position) = self.with_block(slice.stream, block, will_be_pulled, work)? {
                return Ok(Some(position.0));
            }
        }
        Ok(None)
    }

    /// Runs `work` on `block`, after reading whatever part of it is not in the cache.
    fn with_block<T>(
        &self,
        id: StreamId,
        block: &Block,
        will_be_pulled: bool,
        work: impl FnOnce(&Opened, &mut LoadedBlock, &mut BlockReader) -> Result<T, ReadError>,
    ) -> Result<T, CallError> {
        let stream = self.streams.open(id).map_err(ReadError::Io)?;
        let (cache, reader) = &mut *self.state.lock().unwrap();
        let mut loaded = cache.take(id, block);
        let result = stream
            .read_up_to(reader, &mut loaded, block, will_be_pulled)
            .and_then(|()| work(&stream, &mut loaded, reader));
        if result.is_ok() {
            cache.put(id, loaded);
        }
        Ok(result?)
    }
}

#[async_trait]
impl Node for Collector {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        match call {
            Call::Probe(_) => Ok(Answer::Health(wire::Health::default())),
            Call::CountStreams(_) => {
                let streams = self.streams.count().map_err(ReadError::Io)? as u32;
                Ok(Answer::StreamCount(wire::StreamCount { streams }))
            }
            Call::Scan(_) if self.is_leaving.load(Ordering::Relaxed) => Err(leaving()),
            Call::Scan(scan) => self.scan(scan).map(Answer::Scanned),
            Call::ListErrors(list) => self.list_errors(list).await.map(Answer::ErrorIds),
            Call::ListSpans(list) => self.list_spans(list).await.map(Answer::Fingerprints),
            Call::Pull(pull) => self.pull(pull).await.map(Answer::Spans),
            Call::Measure(wire::Measure { stream }) => {
                let Measured { extent, written, is_held_back } =
                    self.streams.measure(StreamId(stream))?;
                Ok(Answer::Measured(wire::Measured { extent, written, is_held_back }))
            }
            Call::Assemble(_) | Call::Report(_) => {
                Err(CallError::Unable("this node is a collector".into()))
            }
        }
    }
}

fn leaving() -> CallError {
    CallError::Unable("it is leaving".into())
}

impl From<ReadError> for CallError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Io(_) | ReadError::NoSuchBlock => Self::Unable(error.to_string()),
            _ => Self::StreamChanged(error.with_remedy()),
        }
    }
}
