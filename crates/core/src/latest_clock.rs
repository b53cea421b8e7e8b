//! The wall clock by which a window tells delayed spans from prompt ones.

use etg_stream::LogicalTime;
use serde::{Deserialize, Serialize};

/// The latest of the wall clocks that the planner has seen, of nodes and of senders, carried forward by the logical clock.
///
/// A span counts as delayed if it ended long before it entered. By a clock that is behind it seems prompt, and is lost if its
/// trace is no longer watched. By one that is ahead prompt spans seem delayed, which only costs lookups. So the latest
/// clock is the safe one. Logical time is never faster than real time, so this clock is not ahead unless another was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestClock {
    /// What it reads at the logical time 0.
    offset_millis: u64,
    /// When some clock last read about as much.
    confirmed_at: LogicalTime,
}

impl LatestClock {
    /// Wall clocks that are no further apart than this seem right.
    pub const SKEW_MILLIS_MAX: u64 = 5_000;

    /// What it reads at `time`, in milliseconds since 1970.
    pub fn millis_at(self, time: LogicalTime) -> u64 {
        self.offset_millis.saturating_add(time.0)
    }

    /// This clock, once another is seen `now` that is `offset_millis` ahead of the logical clock. It is set back to that one
    /// only if none has confirmed it for over `kept_millis`.
    #[must_use]
    pub fn after_seeing(self, offset_millis: u64, now: LogicalTime, kept_millis: u64) -> Self {
        if offset_millis.saturating_add(Self::SKEW_MILLIS_MAX) >= self.offset_millis {
            Self { offset_millis: offset_millis.max(self.offset_millis), confirmed_at: now }
        } else if now.since(self.confirmed_at) > kept_millis {
            Self { offset_millis, confirmed_at: now }
        } else {
            self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_a_jump_ahead_at_once_and_one_back_only_after_a_while() {
        let mut clock = LatestClock::default();
        let seen = [(0, 100), (1, 700), (2, 100), (30, 697), (90, 100), (91, 100)];
        let offsets = seen.map(|(second, offset)| {
            clock = clock.after_seeing(1_000 * offset, LogicalTime(1_000 * second), 60_000);
            clock.millis_at(LogicalTime(0)) / 1_000
        });
        assert_eq!(offsets, [100, 700, 700, 700, 700, 100]);
    }
}
