//! Tells an assembler that is cut off from one that is busy or has nothing to do.
//!
//! An assembler that has lost the store, or all collectors, still answers probes. So it times each
//! step that depends on them, and calls itself stuck while one has shown no sign of life for too
//! long. Others then take over its planning and its parts.
//!
//! A collector that answers but waits for its source counts as a sign of life. Another assembler
//! would do no better, so the loss of a Kafka broker changes no leader.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// The steps that are under way.
#[derive(Default)]
pub struct Watchdog {
    /// When each last showed a sign of life.
    steps: Mutex<Vec<Instant>>,
}

/// One step's entry in the watchdog, which goes when this is dropped.
pub struct Step<'a> {
    watchdog: &'a Watchdog,
    alive_at: Mutex<Instant>,
}

impl Watchdog {
    /// Starts timing a step.
    pub fn step(&self) -> Step<'_> {
        let now = Instant::now();
        self.steps.lock().unwrap().push(now);
        Step { watchdog: self, alive_at: Mutex::new(now) }
    }

    /// Awaits `work` as one step.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let _step = self.step();
        work.await
    }

    /// Whether any step has shown no sign of life for `limit`. The progress of other steps is no
    /// excuse for it, as a window needs them all.
    pub fn is_stuck(&self, limit: Duration) -> bool {
        self.steps.lock().unwrap().iter().any(|alive_at| alive_at.elapsed() > limit)
    }

    fn remove(&self, alive_at: Instant) {
        let mut steps = self.steps.lock().unwrap();
        let place = steps.iter().position(|&other| other == alive_at);
        steps.swap_remove(place.expect("only a step removes its entry"));
    }
}

impl Step<'_> {
    /// Records a sign of life.
    pub fn refresh(&self) {
        let now = Instant::now();
        self.watchdog.steps.lock().unwrap().push(now);
        self.watchdog.remove(std::mem::replace(&mut self.alive_at.lock().unwrap(), now));
    }
}

impl Drop for Step<'_> {
    fn drop(&mut self) {
        self.watchdog.remove(*self.alive_at.get_mut().unwrap());
    }
}
