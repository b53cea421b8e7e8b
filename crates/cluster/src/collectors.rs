//! The collectors as an assembler sees them: which one to ask about a block, and what.

use std::iter::StepBy;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use etg_core::{Block, Front, Garbled, Position, Shard, Slice, StreamId};
use etg_store::Manifest;
use tokio::time::timeout;
use tracing::warn;

use crate::peers::Peers;
use crate::protocol::{Answer, Call, CallError, Node, wire};
use crate::stagger::Stagger;
use crate::throttle::Throttle;

/// Ten times what a call takes under the sale's load, and a tenth of the wait that a fault may cost.
const PATIENCE_MIN: Duration = Duration::from_millis(300);
/// Silent collectors take long to fail, the more so the more there are. The log need not wait.
const SILENCE_NOTICE: Duration = Duration::from_secs(3);
/// Keeps a request small, and its work short.
const CALL_BLOCKS_MAX: usize = 256;
const STREAMS_MAX: u32 = 100_000;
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
    pub peers: Peers,
    /// Collectors stay at home on their streams when more are added.
    manifest: Manifest,
    notices: Throttle,
    stagger: Stagger,
}

impl Collectors {
    pub fn new(nodes: Vec<Arc<dyn Node>>, manifest: Manifest) -> Self {
        Self {
            peers: Peers::new("collector", nodes, PATIENCE_MIN),
            stagger: Stagger::new(manifest.streams.len()),
            manifest,
            notices: Throttle::new(16, Duration::from_secs(1)),
        }
    }

    /// Splits `slice` by the collectors that hold its blocks, so that each is called once.
    pub fn split(&self, slice: Slice) -> Vec<Slice> {
        let seats = self.seats(slice.stream);
        let mut blocks = slice.blocks;
        blocks.sort_by_key(|block| block.turn % seats);
        let shares = blocks.chunk_by(|a, b| a.turn % seats == b.turn % seats);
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
    ) -> Result<wire::Spans, CallError> {
        let call = Call::Pull(wire::Pull { slice: Some(slice.into()), filter, skip_bytes });
        match self.ask(slice.stream, &slice.blocks[0], 0, call).await? {
            Answer::Spans(spans) => Ok(spans),
            _ => Err(WRONG_ANSWER.into()),
        }
    }

    fn seats(&self, stream: StreamId) -> u64 {
        at_home(stream, self.manifest.streams.len(), self.peers.count()).len() as u64
    }

    async fn ask(
        &self,
        stream: StreamId,
        block: &Block,
        passed_over: usize,
        call: Call,
    ) -> Result<Answer, CallError> {
        let order = preference(stream, block.turn, self.manifest.streams.len(), self.peers.count());
        let order = order.clone().skip(passed_over).chain(order.take(passed_over));
        let name = self.manifest.stream_name(stream);
        let mut answer = std::pin::pin!(self.peers.ask(order, call));
        let answer = match timeout(SILENCE_NOTICE, &mut answer).await {
            Ok(answer) => answer,
            Err(_) => {
                if self.notices.allows() {
                    warn!("traces are waiting: no collector answers for stream {name}");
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

/// Collector `c` is at home on stream `c % streams`. With fewer collectors than streams, each is at
/// home on several.
fn at_home(stream: StreamId, streams: usize, collectors: usize) -> StepBy<Range<usize>> {
    (stream.index() % collectors..collectors).step_by(streams)
}

/// Every collector once, in the order in which they are asked for the blocks of a turn.
///
/// Those at home on the stream take turns and stand in for each other. The rest follow, from a
/// different start for each of them, so that no one gets all of an orphaned stream.
fn preference(
    stream: StreamId,
    turn: u64,
    streams: usize,
    collectors: usize,
) -> impl Iterator<Item = usize> + Clone {
    let home = at_home(stream, streams, collectors);
    let (seats, seat) = (home.len(), turn as usize % home.len());
    let first = stream.index() % collectors;
    let others = (0..collectors).map(move |rank| (first + seat * streams + rank) % collectors);
    let is_stranger = move |&node: &usize| node < first || !(node - first).is_multiple_of(streams);
    home.cycle().skip(seat).take(seats).chain(others.filter(is_stranger))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn everyone_has_a_share_and_can_stand_in(streams in 1..20usize, collectors in 1..70usize) {
            let mut preferred = BTreeSet::new();
            for (stream, turn) in (0..streams as u32 + 3).flat_map(|s| (0..70).map(move |t| (s, t))) {
                let mut order: Vec<_> =
                    preference(StreamId(stream), turn, streams, collectors).collect();
                preferred.insert(order[0]);
                order.sort_unstable();
                prop_assert!(order.into_iter().eq(0..collectors));
            }
            prop_assert_eq!(preferred.len(), collectors);
        }
    }
}
