//! How long things have lately taken at worst, as a yardstick for what is unusually slow.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// A sample counts for this long.
const MEMORY: Duration = Duration::from_secs(5);

/// The recent samples that are longer than all later ones, oldest first, each with when it was taken.
#[derive(Default)]
pub struct Slowest(Mutex<VecDeque<(Duration, Instant)>>);

impl Slowest {
    pub fn record(&self, sample: Duration) {
        let samples = &mut *self.0.lock().unwrap();
        samples.retain(|&(other, at)| other > sample && at.elapsed() < MEMORY);
        samples.push_back((sample, Instant::now()));
    }

    pub fn get(&self) -> Duration {
        let samples = self.0.lock().unwrap();
        let recent = samples.iter().find(|(_, at)| at.elapsed() < MEMORY);
        recent.map_or(Duration::ZERO, |&(sample, _)| sample)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_next_slowest_counts_once_the_slowest_is_too_old() {
        let slowest = Slowest::default();
        for seconds in [3, 2, 1] {
            slowest.record(Duration::from_secs(seconds));
            tokio::time::sleep(MEMORY * 2 / 5).await;
        }
        assert_eq!(slowest.get(), Duration::from_secs(2));
    }
}
