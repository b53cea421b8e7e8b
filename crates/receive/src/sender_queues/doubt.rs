//! How much of a busy sender's excess [lag](super::lag) may have another reason than a queue.
//!
//! Every busy proxy or gateway waits for acknowledgements most of the time, so that alone says little. Its lag also rises for these reasons:
//!
//! | Reason | Shows as | Explains an excess of |
//! |---|---|---|
//! | The traffic has stopped, and SDKs send what they still hold | Spans' times that stand still | One period of their timers |
//! | Its hosts' clocks differ | Lags that scatter | A few times that scatter. Its [fastest clock](super::fastest_clock) still shows a shorter queue |
//! | It replays recorded spans slowly | Old spans, and a lag that has grown from its first request on | Any size |
//!
//! A real queue is noticed once it exceeds that. Doubt never ends a wait that has begun.

use std::time::Duration;

use tokio::time::Instant;

use super::lag::{EXPORT_MILLIS, GROWTH_MILLIS_MIN, Lag, millis};
use super::recovery::PROBATION;
use super::saturation::IN_FLIGHT_MAX;

/// Spans' times stand still if, in such a period, they advance by less than one part in so many of it.
const PERIOD: Duration = Duration::from_millis(500);
const STANDSTILL_DIVISOR: i64 = 8;
/// An SDK's batch arrives within this time. It is less than the default reach, so a real queue is still noticed before it cuts a trace.
const HELD_BY_SDKS_MILLIS: i64 = EXPORT_MILLIS + 500;
/// The scatter is a moving average over about so many periods.
const SCATTER_PERIODS: i64 = 16;
/// Spans that are older than this without a queue may be a recording.
const RECORDING_AGE_MILLIS_MIN: i64 = 300_000;

pub struct Doubt {
    first_at: Instant,
    /// When the present period began, and the newest end of spans at that time.
    period: (Instant, i64),
    periods: i64,
    stood_still_at: Option<Instant>,
    scatter_millis: i64,
    /// Whether its spans' times have ever followed the clock for a while, as those of live traffic do.
    has_kept_pace: bool,
}

impl Doubt {
    pub fn new(lag: &Lag, now: Instant) -> Self {
        Self {
            first_at: now,
            period: (now, lag.newest_end_millis),
            periods: 0,
            stood_still_at: None,
            scatter_millis: 0,
            has_kept_pace: false,
        }
    }

    /// Takes in the `lag` after another request.
    pub fn follow(&mut self, lag: &Lag, now: Instant) {
        let (began_at, end_millis) = self.period;
        if now - began_at < PERIOD {
            return;
        }
        self.period = (now, lag.newest_end_millis);
        if (lag.newest_end_millis - end_millis) * STANDSTILL_DIVISOR < millis(now - began_at) {
            self.stood_still_at = Some(now);
        }
        self.periods = SCATTER_PERIODS.min(self.periods + 1);
        self.scatter_millis += (lag.scatter_millis() - self.scatter_millis) / self.periods;
        self.has_kept_pace |= now - self.first_at >= PROBATION
            && lag.median_millis - lag.usual_millis() < GROWTH_MILLIS_MIN;
    }

    /// Whether there may be no queue, although requests seem to have been `queued_for` this time.
    pub fn explains(&self, queued_for: Duration, now: Instant) -> bool {
        let has_stopped = self.stood_still_at.is_some_and(|it| now - it < PROBATION);
        let held_millis = if has_stopped { HELD_BY_SDKS_MILLIS } else { 0 };
        millis(queued_for) < held_millis.max(self.scatter_millis)
    }

    /// A prompt sender with a right clock has a lag of `prompt_millis`. One that has had as many requests in flight as a Collector
    /// is taken for a Collector whose hosts' clocks are wrong.
    pub fn is_replay(&self, lag: &Lag, prompt_millis: Option<i64>, in_flight_max: u32) -> bool {
        !self.has_kept_pace
            && in_flight_max < IN_FLIGHT_MAX
            && prompt_millis.is_some_and(|it| lag.usual_millis() - it >= RECORDING_AGE_MILLIS_MIN)
    }
}
