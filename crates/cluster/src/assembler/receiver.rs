//! Follows the replies to one pull: where to resume, and the fragments of a giant span.

use bytes::Bytes;
use etg_core::{DecodeError, Format, Position, Slice};
use tokio::sync::{Mutex, MutexGuard};

use crate::protocol::wire;

const MALFORMED: DecodeError = DecodeError("answer");

pub struct Receiver<'a> {
    format: Format,
    /// What was received of the position at which the slice now starts.
    pub skip_bytes: u64,
    /// Shared by all pulls of a part, so that there is one giant span in memory at a time.
    room: &'a Mutex<()>,
    giant: Option<(Vec<u8>, MutexGuard<'a, ()>)>,
}

impl<'a> Receiver<'a> {
    pub fn new(format: Format, room: &'a Mutex<()>) -> Self {
        Self { format, skip_bytes: 0, room, giant: None }
    }

    /// Moves `slice` past the reply, and returns an item for each of its steps, framed. They must
    /// be dropped before anything else is awaited.
    pub async fn receive(
        &mut self,
        slice: &mut Slice,
        spans: &wire::Spans,
    ) -> Result<Bytes, DecodeError> {
        let resume = match spans.resume_at.map(Position) {
            None => (slice.positions.end, 0),
            Some(position) if position < slice.positions.end => (position, spans.skip_bytes),
            Some(_) => return Err(MALFORMED),
        };
        // An answer must have got somewhere.
        if resume <= (slice.positions.start, self.skip_bytes) {
            return Err(MALFORMED);
        }
        (slice.positions.start, self.skip_bytes) = resume;

        let is_fragment = spans.steps.is_empty() && !spans.items.is_empty();
        if !is_fragment && self.giant.is_none() {
            return Ok(spans.items.clone());
        }
        let (mut giant, room) = match self.giant.take() {
            Some(giant) => giant,
            None => (Vec::new(), self.room.lock().await),
        };
        giant.extend_from_slice(&spans.items);
        if !spans.steps.is_empty() {
            return Ok(giant.into());
        }
        if self.skip_bytes == 0 || giant.len() > self.format.record_bytes_max() + size_of::<u32>() {
            return Err(MALFORMED);
        }
        self.giant = Some((giant, room));
        Ok(Bytes::new())
    }
}
