//! A planner's signs of life. Its assembler shows them to whoever probes it.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

/// A planner is stuck after waiting for this many times its patience with a collector, which is
/// enough to get past a few silent ones.
const STUCK_FACTOR: u32 = 3;

/// Tells a planner that is cut off from streams or store from one that merely has nothing to do.
#[derive(Default)]
pub struct Pulse {
    /// When each step that is under way began, oldest first.
    steps: Mutex<Vec<Instant>>,
    /// Another assembler has said that it is leaving, so a standby should look now.
    pub senior_leaves: Notify,
    beats: Notify,
    has_beaten: AtomicBool,
}

/// A step's entry in the pulse, which goes when the step ends or is dropped.
struct Step<'a>(&'a Pulse, Instant);

impl Pulse {
    /// Awaits something that the planner cannot go on without. Other steps' progress is no excuse
    /// for this one, as a window needs them all.
    pub async fn during<T>(&self, step: impl Future<Output = T>) -> T {
        let entry = Step(self, Instant::now());
        self.steps.lock().unwrap().push(entry.1);
        let result = step.await;
        self.beats.notify_waiters();
        self.has_beaten.store(true, Relaxed);
        result
    }

    /// Returns when the next step ends.
    pub async fn next_beat(&self) {
        self.beats.notified().await;
    }

    /// Whether a step has ended since this was last asked.
    pub fn has_beaten(&self) -> bool {
        self.has_beaten.swap(false, Relaxed)
    }

    pub fn is_stuck(&self, patience: Duration) -> bool {
        let oldest = self.steps.lock().unwrap().first().copied();
        oldest.is_some_and(|since| since.elapsed() > patience * STUCK_FACTOR)
    }
}

impl Drop for Step<'_> {
    fn drop(&mut self) {
        let mut steps = self.0.steps.lock().unwrap();
        let place = steps.iter().position(|&since| since == self.1);
        steps.remove(place.expect("only a step removes its entry"));
    }
}
