//! The collectors as an assembler sees them: which one to ask about a block, and what.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use etg_core::{Block, Front, Garbled, Position, Shard, Slice, StreamId};
use etg_store::Manifest;
use tokio::time::timeout;
use tracing::warn;

use super::peers::Peers;
use super::placement::{Placement, Readable};
use super::stagger::Stagger;
use crate::protocol::{Answer, Call, CallError, Node, wire};
use crate::throttle::Throttle;

/// Ten times what a call takes under the sale's load, and a tenth of the wait that a fault may cost.
const PATIENCE_MIN: Duration = Duration::from_millis(300);
/// Silent collectors take long to fail, the more so the more there are. The log need not wait.
const SILENCE_NOTICE: Duration = Duration::from_secs(3);
/// Keeps a request small, and its work short.
const CALL_BLOCKS_MAX: usize = 256;
const STREAMS_MAX: u32 = 100_000;
/// A collector that fetches a backlog's spans again is slow, but a stand-in would fetch every byte.
const BACKLOG_GRACE: Duration = Duration::from_secs(5);
const WRONG_ANSWER: Garbled = Garbled("answer");

/// What the planner wants scanned.
pub struct ScanOrder<'a> {
    pub stream: StreamId,
    pub block: Block,
    pub bytes_max: usize,
    pub needed_from: &'a Front,
    /// So many of the block's collectors are asked last instead of first.
    pub passed_over: usize,
}

pub struct Collectors {
    /// Replaced as a whole when collectors are added or removed. A call keeps the one it began with.
    roster: Mutex<Arc<Roster>>,
    manifest: Manifest,
    notices: Throttle,
    stagger: Stagger,
}

pub struct Roster {
    pub peers: Peers,
    placement: Placement,
}

impl Roster {
    fn new(collectors: Vec<(Arc<dyn Node>, Readable)>, manifest: &Manifest) -> Arc<Self> {
        let (nodes, readable): (_, Vec<_>) = collectors.into_iter().unzip();
        let placement = Placement::new(manifest.streams.len(), &readable);
        Arc::new(Self { peers: Peers::new("collector", nodes, PATIENCE_MIN), placement })
    }
}

impl Collectors {
    pub fn new(nodes: Vec<Arc<dyn Node>>, manifest: Manifest) -> Self {
        let roster = Roster::new(nodes.into_iter().map(|node| (node, None)).collect(), &manifest);
        let stagger = Stagger::new(manifest.streams.len());
        Self {
            roster: roster.into(),
            stagger,
            manifest,
            notices: Throttle::new(16, Duration::from_secs(1)),
        }
    }

    pub fn replace(&self, collectors: Vec<(Arc<dyn Node>, Readable)>) {
        *self.roster.lock().unwrap() = Roster::new(collectors, &self.manifest);
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster.lock().unwrap().clone()
    }

    /// Splits `slice` by the collectors that hold its blocks, so that each is called once.
    pub fn split(&self, slice: Slice) -> Vec<Slice> {
        let roster = self.roster();
        let seat = |block: &Block| roster.placement.seat(slice.stream, block.turn);
        let mut blocks = slice.blocks;
        blocks.sort_by_key(seat);
        let shares = blocks.chunk_by(|a, b| seat(a) == seat(b));
        let calls = shares.flat_map(|share| share.chunks(CALL_BLOCKS_MAX));
        let (stream, positions) = (slice.stream, slice.positions);
        calls
            .map(|call| Slice { stream, blocks: call.into(), positions: positions.clone() })
            .collect()
    }

    pub async fn count_streams(&self) -> Result<usize, CallError> {
        let call = Call::CountStreams(wire::CountStreams {});
        match self.ask(StreamId(0), &Block::default(), 0, call).await? {
            Answer::StreamCount(count) if count.streams <= STREAMS_MAX => {
                Ok(count.streams as usize)
            }
            _ => Err(WRONG_ANSWER.into()),
        }
    }

    /// Asks one collector once, so that it has no bearing on who does the work.
    pub async fn measure(&self, stream: StreamId) -> Option<u64> {
        let roster = self.roster();
        let mut order = roster.placement.preference(stream, 0);
        let node = order.find(|&node| !roster.peers.is_suspect(node))?;
        match roster.peers.tell(node, Call::Measure(wire::Measure { stream: stream.0 })).await? {
            Answer::Measured(measured) => Some(measured.extent),
            _ => None,
        }
    }

    pub async fn scan(&self, order: &ScanOrder<'_>) -> Result<wire::Scanned, CallError> {
        let ScanOrder { stream, block, bytes_max, needed_from, passed_over } = *order;
        let scan = wire::Scan {
            stream: stream.0,
            block: Some((&block).into()),
            bytes_max: bytes_max as u32,
            needed_from: needed_from.iter().map(|position| position.0).collect(),
        };
        self.stagger.wait(stream).await;
        let Answer::Scanned(scanned) =
            self.ask(stream, &block, passed_over, Call::Scan(scan)).await?
        else {
            return Err(WRONG_ANSWER.into());
        };
        let new_bytes = scanned.end.map_or(0, |end| end.offset.saturating_sub(block.end.offset));
        self.stagger.note(stream, new_bytes, scanned.caught_up);
        Ok(scanned)
    }

    pub async fn list_errors(
        &self,
        slice: &Slice,
        shard: Shard,
        own_from: Position,
    ) -> Result<wire::ErrorIds, CallError> {
        let (shard, own_from) = (Some(shard.into()), own_from.0);
        let call =
            Call::ListErrors(wire::ListErrors { slice: Some(slice.into()), shard, own_from });
        match self.ask(slice.stream, &slice.blocks[0], 0, call).await? {
            Answer::ErrorIds(ids) => Ok(ids),
            _ => Err(WRONG_ANSWER.into()),
        }
    }

    pub async fn list_spans(
        &self,
        slice: &Slice,
        shard: Shard,
        bits: u32,
    ) -> Result<wire::Fingerprints, CallError> {
        let list = wire::ListSpans { slice: Some(slice.into()), shard: Some(shard.into()), bits };
        match self.ask(slice.stream, &slice.blocks[0], 0, Call::ListSpans(list)).await? {
            Answer::Fingerprints(fingerprints) => Ok(fingerprints),
            _ => Err(WRONG_ANSWER.into()),
        }
    }

    pub async fn pull(
        &self,
        slice: &Slice,
        filter: Bytes,
        skip_bytes: u64,
        is_brief: bool,
        is_backlog: bool,
    ) -> Result<wire::Spans, CallError> {
        let call =
            Call::Pull(wire::Pull { slice: Some(slice.into()), filter, skip_bytes, is_brief });
        let grace = BACKLOG_GRACE * is_backlog.into();
        match self.ask_with_grace(slice.stream, &slice.blocks[0], 0, call, grace).await? {
            Answer::Spans(spans) => Ok(spans),
            _ => Err(WRONG_ANSWER.into()),
        }
    }

    async fn ask(
        &self,
        stream: StreamId,
        block: &Block,
        passed_over: usize,
        call: Call,
    ) -> Result<Answer, CallError> {
        self.ask_with_grace(stream, block, passed_over, call, Duration::ZERO).await
    }

    async fn ask_with_grace(
        &self,
        stream: StreamId,
        block: &Block,
        passed_over: usize,
        call: Call,
        grace: Duration,
    ) -> Result<Answer, CallError> {
        let roster = self.roster();
        let order = roster.placement.preference(stream, block.turn);
        let order = order.clone().skip(passed_over).chain(order.take(passed_over));
        let name = self.manifest.stream_name(stream);
        let mut answer = std::pin::pin!(roster.peers.ask(order, call, grace));
        let answer = match timeout(SILENCE_NOTICE, &mut answer).await {
            Ok(answer) => answer,
            Err(_) => {
                if self.notices.allows() {
                    warn!(
                        stream = name,
                        "traces are waiting: no collector answers for stream {name}"
                    );
                }
                answer.await
            }
        };
        answer.map_err(|error| match error {
            CallError::StreamChanged(how) => {
                CallError::StreamChanged(format!("stream {name} {how}"))
            }
            _ => CallError::Unable(format!("no collector can read stream {name} ({error})")),
        })
    }
}
