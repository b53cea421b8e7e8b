//! Follows the queue that a sender has built up while it was cut off from a healthy receiver.
//!
//! That is no fault of `etg`, so other traces do not wait for it. The sender's own traces wait for one backoff after its connection
//! [answers again](crate::evidence), but a long queue takes longer to drain. So they go on waiting until its lag is back at what it was before.

use std::time::Duration;

use tokio::time::Instant;

use super::lag::{EXPORT_MILLIS, GROWTH_MILLIS_MIN, Lag};
use super::saturation::QUIET_MAX;

/// A lag that has not shrunk for longer than any backoff is no queue that drains. The clock of a host that was suspended lags like that.
const STANDSTILL_MAX: Duration = Duration::from_secs(60);

pub struct Cut {
    ended_at: Instant,
    usual_millis: i64,
    /// The lag at the end of its last step down, or its peak since, and the time of that step.
    lag_millis: i64,
    shrunk_at: Option<Instant>,
}

impl Cut {
    /// A sender with this `lag` is cut off `now`. It may not have caught up after an `earlier` cut.
    pub fn new(earlier: Option<&Self>, lag: &Lag, now: Instant) -> Self {
        let usual_millis = earlier.map_or(lag.usual_millis(), |it| it.usual_millis);
        Self { ended_at: now, usual_millis, lag_millis: lag.median_millis, shrunk_at: None }
    }

    /// Takes in the `lag` after another request, and returns whether a queue may still be left.
    pub fn follow(&mut self, lag: &Lag, now: Instant, patience: Duration) -> bool {
        if lag.median_millis <= self.lag_millis - GROWTH_MILLIS_MIN {
            (self.lag_millis, self.shrunk_at) = (lag.median_millis, Some(now));
        }
        self.lag_millis = self.lag_millis.max(lag.median_millis);
        now - *self.shrunk_at.get_or_insert(now) < STANDSTILL_MAX && now - self.ended_at < patience
    }

    /// The age of the queue, once the wait for the sender's backoff may no longer cover it.
    pub fn queued_for(&self, lag: &Lag, now: Instant) -> Option<Duration> {
        let excess_millis = lag.median_millis - self.usual_millis;
        (excess_millis > EXPORT_MILLIS && now - self.ended_at >= QUIET_MAX)
            .then(|| Duration::from_millis(excess_millis as u64))
    }
}
