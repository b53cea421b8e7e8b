//! Dates the requests that a full log refuses, so that the log is kept for as long as a sender's queue can need it.
//!
//! A Collector counts its patience from a request's first try, and tries only a few at once. So its queue can outlast any
//! patience that is declared. The age of the requests that it keeps trying shows that.

use std::collections::VecDeque;

use etg_core::ReceiverReport;

/// Refusals are forgotten in steps of this length.
const PERIOD_MILLIS: u64 = 15_000;
/// Spans that ended this long before the last accepted request have a wrong clock, or are replayed. They would otherwise keep the
/// log stopped for as long as they are old.
const WRONG_CLOCK_MILLIS_MIN: u64 = 3_600_000;

/// When the spans of the recently refused requests have ended. All times are milliseconds on wall clocks.
#[derive(Debug, Default)]
pub struct RefusedAges {
    /// The start of each recent period, and the earliest end among the requests that were refused in that period.
    periods: VecDeque<(u64, Option<u64>)>,
    /// How many requests the receiver has accepted, and when a report first counted the last of them.
    accepted: (u64, u64),
}

impl RefusedAges {
    /// Notes a refused request whose spans had `ended_millis`.
    pub fn note(&mut self, ended_millis: u64) {
        let is_plausible = self.accepted.1.saturating_sub(WRONG_CLOCK_MILLIS_MIN) <= ended_millis;
        if let Some((_, earliest)) = self.periods.back_mut().filter(|_| is_plausible) {
            *earliest = Some(earliest.unwrap_or(u64::MAX).min(ended_millis));
        }
    }

    /// Returns the [`ReceiverReport::refused_age_millis`] of a report that is made at `now_millis`.
    pub fn for_report(&mut self, now_millis: u64, accepted_requests: u64) -> u64 {
        if accepted_requests > self.accepted.0 {
            self.accepted = (accepted_requests, now_millis);
        }
        if self.periods.back().is_none_or(|&(start, _)| start + PERIOD_MILLIS <= now_millis) {
            self.periods.push_back((now_millis, None));
        }
        // Counting periods, and not their age, keeps a pause of the receiver from hiding a queue.
        if self.periods.len() as u64 > ReceiverReport::RETRIED_WITHIN_MILLIS / PERIOD_MILLIS + 1 {
            self.periods.pop_front();
        }
        let earliest = self.periods.iter().filter_map(|&(_, earliest)| earliest).min();
        earliest.map_or(0, |ended_millis| now_millis.saturating_sub(ended_millis))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STOP_MILLIS: u64 = 1_800_000_000_000;

    fn stopped_log() -> RefusedAges {
        let mut ages = RefusedAges::default();
        ages.for_report(STOP_MILLIS, 1);
        ages
    }

    #[test]
    fn the_oldest_request_is_reported_for_a_minute_after_its_last_try() {
        let mut ages = stopped_log();
        ages.note(STOP_MILLIS - 1_000);
        ages.note(STOP_MILLIS - 5_000);
        ages.note(STOP_MILLIS);
        let reported =
            Vec::from_iter((1..=75).map(|n| ages.for_report(STOP_MILLIS + n * 1_000, 1)));
        assert_eq!([reported[0], reported[59], reported[74]], [6_000, 65_000, 0]);
    }

    #[test]
    fn a_clock_that_is_days_behind_neither_counts_nor_hides_a_queue() {
        let mut ages = stopped_log();
        ages.note(STOP_MILLIS - 2 * 86_400_000);
        assert_eq!(ages.for_report(STOP_MILLIS + 1_000, 1), 0);
        ages.note(STOP_MILLIS);
        assert_eq!(ages.for_report(STOP_MILLIS + 7_200_000, 1), 7_200_000);
    }
}
