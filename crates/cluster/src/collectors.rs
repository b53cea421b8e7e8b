//! The collectors as an assembler sees them: which one to ask about a block, and what.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use etg_core::{Block, Garbled, Position, Positions, Shard, StreamId, TraceId};
use tokio::time::timeout;
use tracing::warn;

use crate::peers::Peers;
use crate::protocol::{Answer, Call, CallError, Node, encode_block, encode_slice, wire};
use crate::throttle::Throttle;

/// Ten times what a call takes under the sale's load, and a tenth of the wait that a fault may cost.
const PATIENCE_MIN: Duration = Duration::from_millis(300);
/// Silent collectors take long to fail, the more so the more there are. The log need not wait.
const SILENCE_NOTICE: Duration = Duration::from_secs(3);
const WRONG_ANSWER: Garbled = Garbled("answer");

pub struct Collectors {
    pub peers: Peers,
    stream_names: Vec<String>,
    notices: Throttle,
}

impl Collectors {
    pub fn new(nodes: Vec<Arc<dyn Node>>, stream_names: Vec<String>) -> Self {
        Self {
            peers: Peers::new("collector", nodes, PATIENCE_MIN),
            stream_names,
            notices: Throttle::new(16, Duration::from_secs(1)),
        }
    }

    /// The first `passed_over` of the block's collectors are asked last.
    pub async fn scan(
        &self,
        stream: StreamId,
        block: &Block,
        bytes_max: usize,
        needed_from: Position,
        passed_over: usize,
    ) -> Result<wire::Scanned, CallError> {
        let (bytes_max, needed_from) = (bytes_max as u32, needed_from.0);
        let scan = wire::Scan { block: encode_block(stream, block), bytes_max, needed_from };
        match self.ask(stream, block, passed_over, Call::Scan(scan)).await? {
            Answer::Scanned(scanned) => Ok(scanned),
            _ => Err(WRONG_ANSWER.into()),
        }
    }

    pub async fn error_ids(
        &self,
        (stream, block, positions): (StreamId, &Block, Positions),
        shard: Shard,
    ) -> Result<Vec<TraceId>, CallError> {
        let slice = encode_slice(stream, block, &positions);
        let list = wire::ListErrors { slice, shard: shard.index(), shards: shard.count() };
        match self.ask(stream, block, 0, Call::ListErrors(list)).await? {
            Answer::ErrorIds(ids) => Ok(TraceId::unpack(&ids.packed)?),
            _ => Err(WRONG_ANSWER.into()),
        }
    }

    pub async fn pull(
        &self,
        (stream, block, positions): (StreamId, &Block, Positions),
        filter: Bytes,
    ) -> Result<wire::Spans, CallError> {
        let pull = wire::Pull { slice: encode_slice(stream, block, &positions), filter };
        match self.ask(stream, block, 0, Call::Pull(pull)).await? {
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
        let order = preference(stream, block.turn, self.stream_names.len(), self.peers.count());
        let order = order.clone().skip(passed_over).chain(order.take(passed_over));
        let name = &self.stream_names[stream.index()];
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

/// Every collector once, in the order in which they are asked for a block.
///
/// Collector `c` is at home on stream `c % streams`. Those at home take turns by blocks and stand
/// in for each other. The rest follow, from a start that moves, so that no one gets all of an
/// orphaned stream.
fn preference(
    stream: StreamId,
    turn: u64,
    streams: usize,
    collectors: usize,
) -> impl Iterator<Item = usize> + Clone {
    let first = stream.index() % collectors;
    let at_home = (collectors - first).div_ceil(streams);
    let turn = turn as usize % (at_home * collectors);
    // The first stand-in changes from round to round, which spreads a dead node's share.
    let stand_in = move |rank: usize| 1 + (turn / at_home + rank) % (at_home - 1);
    let ranks = std::iter::once(0).chain((0..at_home - 1).map(stand_in));
    let home = ranks.map(move |rank| first + (turn + rank) % at_home * streams);
    let others = (0..collectors).map(move |rank| (first + turn + rank) % collectors);
    home.chain(others.filter(move |node| node % streams != first))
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
            for (stream, turn) in (0..streams as u32).flat_map(|s| (0..70).map(move |t| (s, t))) {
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
