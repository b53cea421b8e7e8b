//! The planner's logical clock.
//!
//! It runs with the monotonic clock, but only a little way beyond the last news of the streams. Time
//! without any may be time in which nothing could enter, as when a whole machine is paused with its
//! senders. If that counted, the first cut after the pause would find every reach, hold and lookback used up.

use std::time::Instant;

use crate::LogicalTime;

/// The clock advances by no more than this without news of the streams.
const STEP_MILLIS_MAX: u64 = 2_000;

#[derive(Debug)]
pub struct Clock {
    /// The clock read the first of these at the second.
    origin: (LogicalTime, Instant),
    /// It stands still at this time.
    limit: LogicalTime,
}

impl Clock {
    pub fn new(time: LogicalTime, now: Instant) -> Self {
        Self { origin: (time, now), limit: time.plus(STEP_MILLIS_MAX) }
    }

    /// The present time, rounded down.
    pub fn read(&self, now: Instant) -> LogicalTime {
        let elapsed = now.saturating_duration_since(self.origin.1);
        self.origin.0.plus(elapsed.as_millis() as u64).min(self.limit)
    }

    /// Lets the clock run for another step from `now`, but not beyond `limit`.
    pub fn run_on(&mut self, now: Instant, limit: Option<LogicalTime>) {
        let time = self.read(now);
        if time == self.limit {
            self.origin = (time, now);
        }
        let step_end = time.plus(STEP_MILLIS_MAX);
        self.limit = limit.unwrap_or(step_end).clamp(time, step_end);
    }
}
