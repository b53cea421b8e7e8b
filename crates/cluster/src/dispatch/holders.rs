//! Which collector has each turn's blocks now, where that is not the one whose turn it was.
//!
//! A stand-in has read them again at some cost. If they went back to their owner on its return, with
//! its empty cache, the whole lookback would be read a third time.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use etg_core::StreamId;
use tokio::time::Instant;

/// By then no window needs the turn, or its holder has had time to forget it.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Holders(Mutex<BTreeMap<(StreamId, u64), (usize, Instant)>>);

impl Holders {
    /// The stand-in that last answered for this turn.
    pub fn stand_in(&self, stream: StreamId, turn: u64) -> Option<usize> {
        self.0.lock().unwrap().get(&(stream, turn)).map(|&(collector, _)| collector)
    }

    /// Takes note of who answered for a turn: a stand-in, or else its owner.
    pub fn note(&self, stream: StreamId, turn: u64, stand_in: Option<usize>) {
        let mut turns = self.0.lock().unwrap();
        let Some(collector) = stand_in else {
            turns.remove(&(stream, turn));
            return;
        };
        if turns.insert((stream, turn), (collector, Instant::now())).is_none() {
            turns.retain(|_, (_, answered)| answered.elapsed() < FORGOTTEN_AFTER);
        }
    }
}
