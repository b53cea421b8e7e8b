//! The collector: scans blocks, and answers questions about them.

mod cache;

use std::sync::Mutex;

use async_trait::async_trait;
use etg_core::{Block, Filter, Garbled, Position, Rules, Shard, StreamId};
use etg_streams::{BlockReader, Buffer, LoadedBlock, ReadError, Stream, Streams};

use self::cache::Cache;
use crate::protocol::{Answer, Call, CallError, Node, decode_block, decode_slice, wire};

/// How a collector spends its memory.
#[derive(Clone, Copy, Debug)]
pub struct CollectorLimits {
    /// How many blocks may have their bytes kept. Spans of the others are read again when pulled.
    pub buffers: usize,
    /// Beyond this, indexes are dropped too, and their blocks scanned again when asked about.
    pub index_bytes: usize,
    /// A reply takes no more spans once it has this many bytes.
    pub reply_bytes: usize,
}

impl CollectorLimits {
    /// Limits that keep the whole process within `memory_bytes`.
    pub fn within(memory_bytes: u64) -> Self {
        let data_bytes = crate::data_bytes(memory_bytes);
        Self {
            buffers: data_bytes / 2 / Buffer::BYTES,
            index_bytes: data_bytes / 2,
            reply_bytes: (data_bytes / 256).min(1 << 20),
        }
    }
}

/// A cache of some blocks of the streams. Losing it costs only the time to read them again.
pub struct Collector {
    streams: Box<dyn Streams>,
    reply_bytes: usize,
    /// One request at a time, so that the memory for reading is needed once.
    state: Mutex<(Cache, BlockReader)>,
}

impl Collector {
    /// A collector that has read nothing yet.
    pub fn new(streams: Box<dyn Streams>, rules: Rules, limits: CollectorLimits) -> Self {
        let state = Mutex::new((Cache::new(limits), BlockReader::new(rules)));
        Self { streams, reply_bytes: limits.reply_bytes, state }
    }

    fn scan(&self, scan: wire::Scan) -> Result<wire::Scanned, CallError> {
        let (stream, block) = decode_block(scan.block)?;
        self.state.lock().unwrap().0.prepare_scan(stream, &block, Position(scan.needed_from));
        let mut scanned = self.with_block(stream, &block, |stream, loaded, reader| {
            // Those that reading the block again turned up were reported by whoever scanned it.
            loaded.index.take_malformed();
            let caught_up = reader.scan(stream, loaded, scan.bytes_max as usize)?;
            let malformed = loaded.index.take_malformed().into_iter().map(|line| {
                wire::MalformedLine { position: line.position.0, defect: line.defect.to_string() }
            });
            let (end, malformed) = (Some((*loaded.index.end()).into()), malformed.collect());
            Ok(wire::Scanned { end, caught_up, is_crowded: false, malformed })
        })?;
        scanned.is_crowded = self.state.lock().unwrap().0.is_crowded();
        Ok(scanned)
    }

    fn list_errors(&self, list: wire::ListErrors) -> Result<wire::ErrorIds, CallError> {
        let (stream, block, positions) = decode_slice(list.slice)?;
        let shard = Shard::new(list.shard, list.shards).ok_or(Garbled("shard"))?;
        self.with_block(stream, &block, |_, loaded, _| {
            let mut packed = Vec::new();
            for id in loaded.index.error_ids(&positions, shard) {
                id.pack(&mut packed);
            }
            Ok(wire::ErrorIds { packed: packed.into() })
        })
    }

    fn pull(&self, pull: wire::Pull) -> Result<wire::Spans, CallError> {
        let (stream, block, positions) = decode_slice(pull.slice)?;
        let filter = Filter::decode(&pull.filter)?;
        self.with_block(stream, &block, |stream, loaded, _| {
            let (mut spans, mut bytes, mut resume_at) = (Vec::new(), 0, None);
            for (position, span) in loaded.index.matches(&positions, &filter) {
                if bytes > 0 && bytes + span.len() > self.reply_bytes {
                    resume_at = Some(position.0);
                    break;
                }
                bytes += span.len();
                spans.push((position, span));
            }
            let mut lines = Vec::with_capacity(bytes + 1);
            loaded.copy_spans(stream, &spans, &mut lines)?;
            Ok(wire::Spans { lines: lines.into(), resume_at })
        })
    }

    /// Runs `work` on `block`, after reading whatever part of it is not in the cache.
    fn with_block<T>(
        &self,
        id: StreamId,
        block: &Block,
        work: impl FnOnce(&dyn Stream, &mut LoadedBlock, &mut BlockReader) -> Result<T, ReadError>,
    ) -> Result<T, CallError> {
        let stream = self.streams.open(id).map_err(ReadError::Io)?;
        let (cache, reader) = &mut *self.state.lock().unwrap();
        let mut loaded = cache.take(id, block);
        let result = reader
            .read_up_to(&*stream, &mut loaded, block)
            .and_then(|()| work(&*stream, &mut loaded, reader));
        if result.is_ok() {
            cache.put(id, loaded);
        } else {
            cache.discard(loaded);
        }
        Ok(result?)
    }
}

#[async_trait]
impl Node for Collector {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        match call {
            Call::Probe(_) => Ok(Answer::Health(wire::Health::default())),
            Call::Scan(scan) => self.scan(scan).map(Answer::Scanned),
            Call::ListErrors(list) => self.list_errors(list).map(Answer::ErrorIds),
            Call::Pull(pull) => self.pull(pull).map(Answer::Spans),
            Call::Assemble(_) => Err(CallError::Unable("this node is a collector".into())),
        }
    }
}

impl From<ReadError> for CallError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Io(_) | ReadError::NoSuchBlock => Self::Unable(error.to_string()),
            ReadError::Shrunk | ReadError::Replaced | ReadError::GrownAfterEnd => {
                Self::StreamChanged(error.to_string())
            }
        }
    }
}
