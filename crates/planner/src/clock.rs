//! The planner's logical clock.
//!
//! It runs with the monotonic clock, but only a little way beyond the last news of the streams. Time
//! without any may be time in which nothing could enter, as when a whole machine is paused with its
//! senders. If that counted, the first cut after the pause would find every reach, hold and lookback used up.
//!
//! For the same reason it leaves out any time in which the planner's own process did not run. So it is no measure of a rate: see
//! [`real_clock`](super::real_clock).

use std::time::{Duration, Instant};

use etg_stream::LogicalTime;

/// The clock advances by no more than this without news of the streams.
const STEP_MILLIS_MAX: u64 = 2_000;
/// The planner is polled this often. If it is not for twice as long, its process has not been running.
pub const TICK: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub struct Clock {
    /// The clock read the first of these at the second.
    origin: (LogicalTime, Instant),
    /// It stands still at this time.
    limit: LogicalTime,
    /// That limit was given to it, and is not just the end of a step.
    is_held: bool,
    /// When the planner was last seen running.
    ticked: Option<Instant>,
}

impl Clock {
    /// Goes on from the `time` of a plan. That was rounded up, so the clock first lets a millisecond pass.
    pub fn new(time: LogicalTime, now: Instant) -> Self {
        let start = now + Duration::from_millis(time.0.min(1));
        Self {
            origin: (time, start),
            limit: time.plus(STEP_MILLIS_MAX),
            is_held: false,
            ticked: None,
        }
    }

    /// Leaves out the time in which this process was paused, as the senders may have been paused with it.
    pub fn tick(&mut self, now: Instant) {
        let since = self.ticked.replace(now).map(|last| now.saturating_duration_since(last));
        if let Some(since) = since.filter(|&since| since > 2 * TICK) {
            self.origin.1 += since;
        }
    }

    /// The present time, rounded down.
    pub fn read(&self, now: Instant) -> LogicalTime {
        let elapsed = now.saturating_duration_since(self.origin.1);
        self.origin.0.plus(elapsed.as_millis() as u64).min(self.limit)
    }

    /// For how long it has been held at the present time since it was last [let run](Self::run_on).
    pub fn held_millis(&self, now: Instant) -> u64 {
        let elapsed = now.saturating_duration_since(self.origin.1).as_millis() as u64;
        if self.is_held { self.origin.0.plus(elapsed).since(self.limit) } else { 0 }
    }

    /// Lets the clock run for another step from `now`, but not beyond `limit`.
    pub fn run_on(&mut self, now: Instant, limit: Option<LogicalTime>) {
        let time = self.read(now);
        if time == self.limit {
            self.origin = (time, now);
        }
        let step_end = time.plus(STEP_MILLIS_MAX);
        self.limit = limit.unwrap_or(step_end).clamp(time, step_end);
        self.is_held = limit.is_some_and(|it| it <= step_end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_pause_of_the_planner_takes_no_time_even_if_it_is_shorter_than_a_step() {
        let start = Instant::now();
        let mut clock = Clock::new(LogicalTime(0), start);
        let times = [0, 200, 1_200, 1_400].map(|millis| {
            let now = start + Duration::from_millis(millis);
            clock.tick(now);
            clock.read(now).0
        });
        assert_eq!(times, [0, 200, 200, 400]);
    }
}
