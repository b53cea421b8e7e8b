//! Picks one clock out of the requests of a sender that forwards several.
//!
//! If its hosts' clocks are far apart, the median [lag](super::lag) wanders between them by more than a short queue adds. But a queue delays
//! the requests of all hosts alike, so it also raises the lowest of the recent lags. That one keeps belonging to the clock that is furthest
//! ahead. It needs no resource to tell the hosts apart, which they may share.
//!
//! For example, five hosts have lags of 0, 15, 30, 45 and 60 s. The median of 15 requests is 15 s at one moment and 45 s at the next.
//! The lowest lag stays at 0 s, until a queue of 3 s makes it 3 s.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::lag::{GROWTH_MILLIS_MIN, Lag, Sample};

/// A clock with a fifth of the requests is missing from so many in under one case of a thousand.
const REQUESTS: usize = 32;
/// A sender has one clock again once its lags have not been scattered for this long.
const KEPT_FOR: Duration = Duration::from_secs(60);

pub struct FastestClock {
    /// The oldest is first. It is never empty.
    recent: VecDeque<Sample>,
    scattered_at: Instant,
}

impl FastestClock {
    /// Begins with the requests that `lag` remembers, if they show several clocks.
    pub fn of(lag: &Lag, now: Instant) -> Option<Self> {
        lag.has_several_clocks().then(|| Self { recent: lag.recent().clone(), scattered_at: now })
    }

    /// Takes in a request that `lag` has taken in too. Returns whether the sender still has several clocks.
    pub fn add(&mut self, sample: Sample, lag: &Lag) -> bool {
        if self.recent.len() == REQUESTS {
            self.recent.pop_front();
        }
        self.recent.push_back(sample);
        if lag.has_several_clocks() {
            self.scattered_at = sample.arrived_at;
        }
        sample.arrived_at - self.scattered_at < KEPT_FOR
    }

    /// The `last` request, as if its spans had come from the fastest clock.
    pub fn redate(&self, last: Sample) -> Sample {
        self.recent.iter().fold(last, |fastest, it| Sample {
            ended_millis: fastest.ended_millis.max(it.ended_millis),
            lag_millis: fastest.lag_millis.min(it.lag_millis),
            ..fastest
        })
    }

    /// A smaller rise of the lowest lag may be chance. The rarer requests are, the less each says about the present.
    pub fn margin(&self, now: Instant) -> Duration {
        Duration::from_millis(GROWTH_MILLIS_MIN as u64) + 2 * (now - self.recent[0].arrived_at)
    }
}
