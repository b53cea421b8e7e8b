//! How long things have lately taken at worst, as a yardstick for what is unusually slow.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// A sample counts for this long.
const MEMORY: Duration = Duration::from_secs(5);

/// The longest of the recent samples, and when it was taken.
#[derive(Default)]
pub struct Slowest(Mutex<Option<(Duration, Instant)>>);

impl Slowest {
    pub fn record(&self, sample: Duration) {
        if sample >= self.get() {
            *self.0.lock().unwrap() = Some((sample, Instant::now()));
        }
    }

    pub fn get(&self) -> Duration {
        let recent = self.0.lock().unwrap().filter(|(_, at)| at.elapsed() < MEMORY);
        recent.map_or(Duration::ZERO, |(sample, _)| sample)
    }
}
