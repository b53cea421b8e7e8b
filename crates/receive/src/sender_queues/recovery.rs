//! Follows a sender that may be working off a queue which a fault has caused.
//!
//! A recovery begins when a sender appears whose usual lag is unknown, or whose lag has risen. It is *excused* if a [fault](super::faults)
//! explains that, and only then do traces wait for it. Two things bound the wait:
//!
//! - The queue is no older than the fault, less what the sender has made up since. That also bounds what a replay of old spans can cost.
//! - A queue grows, shrinks, or has a request ready for each answer. Otherwise the lag is the sender's usual one, as with a slow clock, and ends the recovery.
//!
//! If the usual lag is unknown, a lag that is shrinking shows a queue, which counts as having been as old as the fault. That holds whatever the
//! sender's clock says: one that is 20 s ahead makes the last 20 s of a queue look prompt. While the lag is not shrinking, the clock is taken
//! to be right, unless the lag rules that out.
//!
//! For example, the only receiver is away from 100 s to 160 s. At 170 s a Collector brings its successor spans that ended at 100 s, and at
//! 200 s those of 160 s. Time is held back by 70 s and then by 40 s, until the Collector has caught up at 240 s.

use std::time::Duration;

use etg_senders::Backoff;
use tokio::time::Instant;

use super::faults::Faults;
use super::lag::{EXPORT_MILLIS, GROWTH_MILLIS_MIN, Lag};

/// The reports show any fault within this time. A recovery ends if it has no excuse by then, or its lag has not moved for as long.
pub const PROBATION: Duration = Duration::from_secs(10);
/// A lag has moved if it is this much beyond its last extreme.
const STEP_MILLIS: i64 = 200;
/// A queue is still draining if its lag has left its range within this time, and so many requests have come. The median of fewer moves late.
const DRAINING_WITHIN: Duration = Duration::from_secs(5);
const DRAINING_REQUESTS_MIN: usize = 6;

pub struct Recovery {
    began_at: Instant,
    /// The lag at that time, less the excess that was explained without a fault.
    unexplained_millis: i64,
    /// The lowest that the usual lag can be, once a fault has excused the recovery.
    floor_millis: Option<i64>,
    /// For so long, some of the sender's requests may still be resting. The others may happen to just keep up.
    backoff: Duration,
    /// The last maximum of the lag, the minimum since then, and when either was reached.
    peak_millis: i64,
    trough_millis: i64,
    moved_at: Instant,
    has_shrunk: bool,
    /// The lag's *range*: its highest value of all and its lowest since, and when it last left that. One that merely wanders soon stays within.
    highest_millis: i64,
    lowest_millis: i64,
    left_range_at: Instant,
}

impl Recovery {
    pub fn new(lag: &Lag, explained_millis: i64, now: Instant) -> Self {
        Self {
            began_at: now,
            unexplained_millis: lag.median_millis - explained_millis,
            floor_millis: None,
            backoff: Duration::ZERO,
            peak_millis: lag.median_millis,
            trough_millis: lag.median_millis,
            moved_at: now,
            has_shrunk: false,
            highest_millis: lag.median_millis,
            lowest_millis: lag.median_millis,
            left_range_at: now,
        }
    }

    pub fn is_excused(&self) -> bool {
        self.floor_millis.is_some()
    }

    /// Takes in the `lag` after another request.
    pub fn follow(&mut self, lag: &Lag, faults: &Faults, now: Instant) {
        if let Some(delay_millis) = faults.delay_millis(self.began_at) {
            let floor = self.unexplained_millis - delay_millis as i64 - EXPORT_MILLIS;
            self.floor_millis = Some(self.floor_millis.map_or(floor, |it| it.min(floor)));
            self.backoff = Duration::from_millis(Backoff::Sender.catch_up_millis(delay_millis));
        }
        let median = lag.median_millis;
        if median >= (self.peak_millis + STEP_MILLIS).min(self.trough_millis + EXPORT_MILLIS) {
            (self.peak_millis, self.trough_millis, self.moved_at) = (median, median, now);
        } else if median <= self.trough_millis - STEP_MILLIS {
            (self.trough_millis, self.moved_at) = (median, now);
        }
        if median >= self.highest_millis + STEP_MILLIS || median <= self.lowest_millis - STEP_MILLIS
        {
            self.highest_millis = self.highest_millis.max(median);
            (self.lowest_millis, self.left_range_at) = (median, now);
        }
        self.has_shrunk |= lag.is_below(self.peak_millis);
    }

    /// A sender that `is_blocked` has a queue, even if its lag stands still.
    pub fn is_over(&self, now: Instant, patience: Duration, is_blocked: bool) -> bool {
        let age = now - self.began_at;
        // The longer a lag has moved, the longer it may stand still, as a peak of traffic halts a queue's draining.
        let still_max = ((self.moved_at - self.began_at) / 2).clamp(PROBATION, 3 * PROBATION);
        let is_steady = now - self.moved_at >= still_max && age >= self.backoff && !is_blocked;
        if self.is_excused() { is_steady || age >= patience } else { age >= PROBATION }
    }

    /// The lag that the sender would have without its queue, if the recovery is excused. `expected_millis` is a guess at it, and is
    /// given only if the sender's usual lag is unknown.
    pub fn base_millis(&self, lag: &Lag, expected_millis: Option<i64>, now: Instant) -> i64 {
        let is_draining = self.has_shrunk
            && now.checked_sub(DRAINING_WITHIN).is_some_and(|since| {
                since < self.left_range_at && lag.count_since(since) >= DRAINING_REQUESTS_MIN
            });
        let floor = self.floor_millis.unwrap_or(self.unexplained_millis - EXPORT_MILLIS);
        let assumed = match expected_millis {
            Some(expected) if !is_draining && self.is_plausible(lag, expected) => expected,
            Some(_) if self.has_shrunk => floor,
            _ => i64::MAX,
        };
        assumed.min(lag.usual_millis()).max(floor)
    }

    fn is_plausible(&self, lag: &Lag, expected_millis: i64) -> bool {
        self.floor_millis <= Some(expected_millis)
            && lag.median_millis > expected_millis - GROWTH_MILLIS_MIN
    }
}
