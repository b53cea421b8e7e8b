//! Spreads the scans of a round over a moment, rather than starting them all at once.
//!
//! Collectors that share a kernel contend for its page lists when they read fresh pages together:
//! sixteen at once pay nearly three times as much for the same bytes (`journal/cpu-a-span.md`).

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use etg_core::StreamId;

/// What it adds to the wait.
const SPREAD: Duration = Duration::from_millis(40);
/// A smaller scan is over before it can get in another's way.
const BUSY_BYTES_MIN: u64 = 64 << 10;

/// Delays only streams that are busy and yet have caught up, so it never slows a backlog.
pub struct Stagger {
    slots: u32,
    delayed: Mutex<BTreeSet<StreamId>>,
}

impl Stagger {
    pub fn new(streams: usize) -> Self {
        Self { slots: streams.max(1) as u32, delayed: Mutex::default() }
    }

    /// Returns when `stream` may be scanned.
    pub async fn wait(&self, stream: StreamId) {
        let slot = stream.0 % self.slots;
        let is_delayed = self.delayed.lock().unwrap().remove(&stream);
        if is_delayed && slot > 0 {
            tokio::time::sleep(SPREAD * slot / self.slots).await;
        }
    }

    /// Takes note of what a scan found.
    pub fn note(&self, stream: StreamId, new_bytes: u64, caught_up: bool) {
        if caught_up && new_bytes >= BUSY_BYTES_MIN {
            self.delayed.lock().unwrap().insert(stream);
        }
    }
}
