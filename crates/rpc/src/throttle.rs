//! Keeps something that may happen very often, such as a log line or a hedge, to a rate.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// A token bucket on tokio's clock, so that it can be simulated.
#[derive(Debug)]
pub struct Throttle {
    interval: Duration,
    burst: f64,
    tokens_at: Mutex<(f64, Instant)>,
}

impl Throttle {
    /// Allows `burst` at once, and one more every `interval`.
    pub fn new(burst: usize, interval: Duration) -> Self {
        let burst = burst as f64;
        Self { interval, burst, tokens_at: Mutex::new((burst, Instant::now())) }
    }

    /// Whether it may happen now.
    pub fn allows(&self) -> bool {
        let (tokens, at) = &mut *self.tokens_at.lock().unwrap();
        let elapsed = std::mem::replace(at, Instant::now()).elapsed();
        *tokens = self.burst.min(*tokens + elapsed.div_duration_f64(self.interval));
        let allows = *tokens >= 1.0;
        *tokens -= f64::from(allows);
        allows
    }

    /// Allows a little more than time alone would.
    pub fn credit(&self, tokens: f64) {
        self.tokens_at.lock().unwrap().0 += tokens;
    }
}
