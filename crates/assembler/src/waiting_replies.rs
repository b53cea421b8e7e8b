//! Bounds the replies that were fetched ahead of need, for all tables of an assembler together.
//!
//! A step limits the replies that it is reading, but each table may also have several sets of calls made ahead. Most of those
//! replies are far smaller than was allowed, so each is charged by its real size as it arrives. One that does not fit is
//! dropped, and the step that needs it asks again.

use std::sync::Arc;

use bytes::Bytes;
use etg_rpc::protocol::Answer;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The room is at least this, however small the limits are.
const BYTES_MIN: usize = 1 << 20;

/// One permit for each byte that is free.
pub struct WaitingReplies(Arc<Semaphore>);

/// A reply that keeps its room until it is taken or dropped.
pub struct WaitingReply {
    /// The collector that has answered, and its answer.
    pub reply: (usize, Answer),
    _room: OwnedSemaphorePermit,
}

impl WaitingReplies {
    pub fn new(bytes_max: usize) -> Self {
        Self(Arc::new(Semaphore::new(bytes_max.clamp(BYTES_MIN, Semaphore::MAX_PERMITS))))
    }

    /// Charges `reply`, or drops it if there is no room.
    pub fn admit(&self, reply: (usize, Answer)) -> Option<WaitingReply> {
        let bytes: usize = match &reply.1 {
            Answer::Spans(it) => it.pieces.len() + size_of_val(&it.places[..]),
            Answer::Entries(it) => it.blocks.iter().map(Bytes::len).sum(),
            Answer::Keys(it) => {
                it.blocks.iter().flatten().chain(it.entries.values()).map(Bytes::len).sum()
            }
            // No other call is made ahead.
            _ => 0,
        };
        let room = self.0.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()?;
        Some(WaitingReply { reply, _room: room })
    }
}

#[cfg(test)]
mod tests {
    use etg_rpc::protocol::Entries;

    use super::*;

    #[test]
    fn a_reply_is_dropped_unless_those_that_wait_leave_room_for_it() {
        let replies = WaitingReplies::new(2 * BYTES_MIN);
        let admit = |bytes| {
            let entries = Entries { blocks: vec![vec![0; bytes].into()], resume: None };
            replies.admit((0, Answer::Entries(entries)))
        };
        let waiting = [admit(BYTES_MIN), admit(BYTES_MIN)];
        assert!(waiting.iter().all(Option::is_some) && admit(1).is_none());
        drop(waiting);
        assert!(admit(2 * BYTES_MIN).is_some());
    }
}
