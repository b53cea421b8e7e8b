//! Tells an assembler that is cut off from one that is busy or has nothing to do.
//!
//! An assembler that has lost the store, or all collectors, still answers probes. So it times each
//! step that depends on them, and calls itself stuck while one has shown no sign of life for too
//! long. Others then take over its planning and its parts.
//!
//! A collector that answers but waits for its source counts as a sign of life. Another assembler
//! would do no better, so the loss of a Kafka broker changes no leader.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::time::Instant;

/// The steps that are under way.
#[derive(Default)]
pub struct Watchdog {
    /// When each last showed a sign of life. The entry of a step that was dropped no longer counts.
    steps: Mutex<Vec<Weak<Mutex<Instant>>>>,
}

/// One step's entry in the watchdog, which goes when this is dropped.
pub struct Step(Arc<Mutex<Instant>>);

impl Watchdog {
    /// Starts timing a step.
    pub fn step(&self) -> Step {
        let (alive_at, mut steps) =
            (Arc::new(Mutex::new(Instant::now())), self.steps.lock().unwrap());
        steps.retain(|step| step.strong_count() > 0);
        steps.push(Arc::downgrade(&alive_at));
        Step(alive_at)
    }

    /// Awaits `work` as one step.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let _step = self.step();
        work.await
    }

    /// Whether any step has shown no sign of life for `limit`. The progress of other steps is no
    /// excuse for it, as a window needs them all.
    pub fn is_stuck(&self, limit: Duration) -> bool {
        let steps = self.steps.lock().unwrap();
        steps.iter().filter_map(Weak::upgrade).any(|step| step.lock().unwrap().elapsed() > limit)
    }
}

impl Step {
    /// Records a sign of life.
    pub fn refresh(&self) {
        *self.0.lock().unwrap() = Instant::now();
    }
}
