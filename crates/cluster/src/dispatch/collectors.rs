//! The collectors as an assembler sees them: which one to ask about a block, and what.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use etg_core::{Block, DecodeError, Front, Position, Shard, Slice, StreamId};
use etg_store::Manifest;
use tokio::time::timeout;
use tracing::warn;

use super::holders::Holders;
use super::peers::{Handover, Peers};
use super::placement::{Placement, Readable, rotated};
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
/// A stand-in would be busy with more blocks for so long that its own calls became late too.
const HANDOVER_BLOCKS_MAX: usize = 12;
const WRONG_ANSWER: DecodeError = DecodeError("answer");

/// What the planner wants scanned.
pub struct ScanOrder<'a> {
    pub stream: StreamId,
    pub block: Block,
    pub bytes_max: usize,
    /// An earlier end of the stream, at which to stop.
    pub until: Option<u64>,
    pub needed_from: &'a Front,
    /// So many of the block's collectors are asked last instead of first.
    pub passed_over: usize,
}

pub struct Collectors {
    /// Replaced as a whole when collectors are added or removed. A call keeps the one it began with.
    members: Mutex<Arc<Membership>>,
    manifest: Manifest,
    notices: Throttle,
    stagger: Stagger,
}

pub struct Membership {
    pub peers: Peers,
    placement: Placement,
    holders: Holders,
}

impl Membership {
    fn new(collectors: Vec<(Arc<dyn Node>, Readable)>, manifest: &Manifest) -> Arc<Self> {
        let (nodes, readable): (_, Vec<_>) = collectors.into_iter().unzip();
        let placement = Placement::new(manifest.streams.len(), &readable);
        let peers = Peers::new("collector", nodes, PATIENCE_MIN);
        Arc::new(Self { peers, placement, holders: Holders::default() })
    }

    /// The order in which collectors are asked about a turn's blocks: first the one that has them.
    fn askable(&self, stream: StreamId, turn: u64) -> impl Iterator<Item = usize> + Clone {
        let stand_in = self.holders.stand_in(stream, turn);
        let others = self.placement.preference(stream, turn);
        stand_in.into_iter().chain(others.filter(move |&other| Some(other) != stand_in))
    }
}

impl Collectors {
    pub fn new(nodes: Vec<Arc<dyn Node>>, manifest: Manifest) -> Self {
        let members =
            Membership::new(nodes.into_iter().map(|node| (node, None)).collect(), &manifest);
        let stagger = Stagger::new(manifest.streams.len());
        Self {
            members: members.into(),
            stagger,
            manifest,
            notices: Throttle::new(16, Duration::from_secs(1)),
        }
    }

    pub fn replace(&self, collectors: Vec<(Arc<dyn Node>, Readable)>) {
        *self.members.lock().unwrap() = Membership::new(collectors, &self.manifest);
    }

    pub fn members(&self) -> Arc<Membership> {
        self.members.lock().unwrap().clone()
    }

    /// Splits `slice` by the collectors that hold its blocks, or are to, so that each is called once.
    pub fn split(&self, slice: Slice) -> Vec<Slice> {
        let members = self.members();
        let holder = |block: &Block| {
            let mut order = members.askable(slice.stream, block.turn);
            order.clone().find(|&node| !members.peers.is_down(node)).or(order.next())
        };
        let mut shares = BTreeMap::<_, Vec<Block>>::new();
        for (block, _) in slice.pieces() {
            shares.entry(holder(block)).or_default().push(*block);
        }
        let shares = shares.values();
        let calls = shares.flat_map(|share| share.chunks(CALL_BLOCKS_MAX));
        let (stream, positions) = (slice.stream, slice.positions);
        calls
            .map(|call| Slice { stream, blocks: call.into(), positions: positions.clone() })
            .collect()
    }

    pub async fn count_streams(&self) -> Result<usize, CallError> {
        let call = Call::CountStreams(wire::CountStreams {});
        match self.ask_in_turn(StreamId(0), 0, 0, call).await? {
            Answer::StreamCount(count) if count.streams <= STREAMS_MAX => {
                Ok(count.streams as usize)
            }
            _ => Err(WRONG_ANSWER.into()),
        }
    }

    /// So many of the stream's collectors are `passed_over`, and asked last instead of first.
    pub async fn measure(
        &self,
        stream: StreamId,
        passed_over: usize,
    ) -> Result<wire::Measured, CallError> {
        let call = Call::Measure(wire::Measure { stream: stream.0 });
        match self.ask_in_turn(stream, 0, passed_over, call).await? {
            Answer::Measured(measured) => Ok(measured),
            _ => Err(WRONG_ANSWER.into()),
        }
    }

    /// A stream's extent. It asks one collector once, so that it has no bearing on who does the work.
    pub async fn glance_at(&self, stream: StreamId) -> Option<u64> {
        let members = self.members();
        let mut order = members.placement.preference(stream, 0);
        let node = order.find(|&node| !members.peers.is_suspect(node))?;
        match members.peers.tell(node, Call::Measure(wire::Measure { stream: stream.0 })).await? {
            Answer::Measured(measured) => Some(measured.extent),
            _ => None,
        }
    }

    pub async fn scan(&self, order: &ScanOrder<'_>) -> Result<wire::Scanned, CallError> {
        let ScanOrder { stream, block, bytes_max, until, needed_from, passed_over } = *order;
        let scan = wire::Scan {
            stream: stream.0,
            block: Some((&block).into()),
            bytes_max: bytes_max as u32,
            until,
            needed_from: needed_from.iter().map(|position| position.0).collect(),
        };
        self.stagger.wait(stream).await;
        let Answer::Scanned(scanned) =
            self.ask_in_turn(stream, block.turn, passed_over, Call::Scan(scan)).await?
        else {
            return Err(WRONG_ANSWER.into());
        };
        let new_bytes = scanned.end.map_or(0, |end| end.offset.saturating_sub(block.end.offset));
        self.stagger.note(stream, new_bytes, scanned.caught_up && until.is_none());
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
        match self.ask_holder(slice, call).await? {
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
        match self.ask_holder(slice, Call::ListSpans(list)).await? {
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
    ) -> Result<wire::Spans, CallError> {
        let call =
            Call::Pull(wire::Pull { slice: Some(slice.into()), filter, skip_bytes, is_brief });
        match self.ask_holder(slice, call).await? {
            Answer::Spans(spans) => Ok(spans),
            _ => Err(WRONG_ANSWER.into()),
        }
    }

    /// Asks the collector whose turn it is, or the one that is so many places after it.
    async fn ask_in_turn(
        &self,
        stream: StreamId,
        turn: u64,
        passed_over: usize,
        call: Call,
    ) -> Result<Answer, CallError> {
        let members = self.members();
        let order = rotated(members.placement.preference(stream, turn), passed_over);
        let asking = members.peers.ask(order, call, Handover::After(Duration::ZERO));
        Ok(self.await_answer(stream, asking).await?.1)
    }

    /// Asks the collector that holds the start of `slice`, and remembers who answered for what.
    async fn ask_holder(&self, slice: &Slice, call: Call) -> Result<Answer, CallError> {
        let (members, stream) = (self.members(), slice.stream);
        let turn = slice.pieces().next().map_or(0, |(block, _)| block.turn);
        let is_dear = slice.pieces().count() > HANDOVER_BLOCKS_MAX;
        let handover = if is_dear { Handover::LastResort } else { Handover::After(Duration::ZERO) };
        let asking = members.peers.ask(members.askable(stream, turn), call, handover);
        let (node, answer) = self.await_answer(stream, asking).await?;
        let resume_at = match &answer {
            Answer::ErrorIds(wire::ErrorIds { resume_at, .. })
            | Answer::Fingerprints(wire::Fingerprints { resume_at, .. })
            | Answer::Spans(wire::Spans { resume_at, .. }) => resume_at.unwrap_or(u64::MAX),
            _ => 0,
        };
        for (block, _) in slice.pieces().take_while(|(_, piece)| piece.start.0 < resume_at) {
            let is_owner = members.placement.preference(stream, block.turn).next() == Some(node);
            members.holders.note(stream, block.turn, (!is_owner).then_some(node));
        }
        Ok(answer)
    }

    /// Names the stream if `answer` is long in coming, or fails.
    async fn await_answer<T>(
        &self,
        stream: StreamId,
        answer: impl Future<Output = Result<T, CallError>>,
    ) -> Result<T, CallError> {
        let name = self.manifest.stream_name(stream);
        let mut answer = std::pin::pin!(answer);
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
