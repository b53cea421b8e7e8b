//! Translates a time into the windows that were output since.

use etg_stream::LogicalTime;
use serde::{Deserialize, Serialize};

use crate::WindowId;

/// The first window that may have been output after some moving time, such as the start of the lookback.
///
/// The promises on late spans count from a trace's output, and its records name only a window. Neither the time of that
/// window's plan nor that of its blocks says when its part was stored, and retention may have deleted the plan. So each
/// plan carries a few *steps* forward, oldest first: a time, and a window before which all were output by that time. The
/// first step is the horizon.
///
/// It never moves back, and never passes a window too early. It passes one late by at most an eighth of the time that it
/// covers. For a lookback of 300 s, a window that was output at 10 s is passed between 310 and 348 s.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon(Vec<(LogicalTime, WindowId)>);

impl Horizon {
    const STEPS: u64 = 8;

    /// Whether the plan keeps no such horizon.
    pub fn is_none(&self) -> bool {
        self.0.is_empty()
    }

    /// The first window that it has not passed.
    pub fn window(&self) -> Option<WindowId> {
        self.0.first().map(|it| it.1)
    }

    /// Whether it will not pass `window` before its start has passed `now`, which is the time of its plan.
    pub fn keeps_beyond(&self, window: WindowId, now: LogicalTime) -> bool {
        !self.is_none() && self.0.iter().all(|it| it.1 <= window || it.0 > now)
    }

    /// This horizon, or else a new one that stands at `window`.
    #[must_use]
    pub fn or_at(&self, window: WindowId) -> Self {
        if self.is_none() { Self(vec![(LogicalTime(0), window)]) } else { self.clone() }
    }

    /// This horizon without its further steps. It stands still until its start passes `now`, and then [ends](Self::unless_ended).
    #[must_use]
    pub fn ending_at(&self, (now, finished_below): (LogicalTime, WindowId)) -> Self {
        Self(self.0.first().map_or(Vec::new(), |&first| vec![first, (now, finished_below)]))
    }

    /// What is left at the time `start` of a horizon that is [ending](Self::ending_at).
    #[must_use]
    pub fn unless_ended(&self, start: LogicalTime) -> Self {
        if self.0.last().is_some_and(|it| start <= it.0) { self.clone() } else { Self::default() }
    }

    /// Notes that the windows before `finished_below` are output by `now`, and passes those that were output both by the
    /// time `start` and at least `millis` ago.
    pub fn advance(
        &mut self,
        (now, finished_below): (LogicalTime, WindowId),
        start: LogicalTime,
        millis: u64,
    ) {
        let (steps, start) = (&mut self.0, start.min(now.minus(millis)));
        match steps.last_mut() {
            Some(last) if last.1 >= finished_below => {}
            Some(last) if now < last.0 => last.1 = finished_below,
            // While a fault holds `start` back the steps grow longer, and so stay few.
            _ => steps.push((now.plus(now.since(start).max(millis) / Self::STEPS), finished_below)),
        }
        let passed = steps.partition_point(|it| it.0 <= start);
        steps.drain(..passed.saturating_sub(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The horizon after each second, if window N is output in second N, and the time `start` depends on the second.
    fn horizons(start: impl Fn(u64) -> u64) -> impl Iterator<Item = (u64, Horizon)> {
        let mut horizon = Horizon::default().or_at(WindowId(0));
        (1..4_000).map(move |second| {
            let output = (LogicalTime(1_000 * second), WindowId(second + 1));
            horizon.advance(output, LogicalTime(1_000 * start(second)), 80_000);
            (second, horizon.clone())
        })
    }

    #[test]
    fn a_window_is_passed_never_early_and_at_most_a_step_late() {
        for (second, horizon) in horizons(|it| it.saturating_sub(80)).skip(100) {
            let kept_seconds = second + 1 - horizon.window().unwrap().0;
            assert!((80..=90).contains(&kept_seconds) && horizon.0.len() <= 10, "{horizon:?}");
        }
    }

    #[test]
    fn a_horizon_that_is_held_back_for_an_hour_stays_small() {
        let (_, horizon) = horizons(|_| 0).last().unwrap();
        assert!(horizon.window() == Some(WindowId(0)) && horizon.0.len() < 50, "{horizon:?}");
    }
}
