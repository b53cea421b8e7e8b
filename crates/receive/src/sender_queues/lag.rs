//! Measures for how long a sender's requests have been queued, from the times in their spans.
//!
//! A request's *lag* is by how much the receiver's clock is ahead of the end of its spans. The clocks need not agree, as only the excess
//! over the sender's *usual* lag counts. One request proves nothing, and one sender forwards the spans of many clocks. So:
//!
//! - The present lag is the median of the recent requests, and the usual lag is the lowest median so far.
//! - A queue's lag grows by at most a second in a second. A median that moves faster has *jumped* to another clock, and the excess
//!   stays as it was.
//! - SDKs hold their spans for up to 5 s. So a smaller excess shows a new queue only if every recent request has it.
//! - A queue delays a request's oldest spans as much as its newest. If only the newest get older, and each SDK exports only a few, the
//!   traffic may have thinned out.
//!
//! For example, the usual lag is 1 s, and the median has grown to 11 s. If the hosts' clocks are now set 60 s ahead, the median jumps
//! to -49 s, and the requests still count as queued for 10 s.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// A smaller excess is usual, and is covered by the wait for a slow write.
pub const GROWTH_MILLIS_MIN: i64 = 1_500;
/// An SDK exports this often by default.
pub const EXPORT_MILLIS: i64 = 5_000;
/// The recent requests are those of that time, but at least and at most so many.
const RECENT_MIN: usize = 3;
const RECENT_MAX: usize = 15;
/// Requests that follow each other in one queue differ by less than this.
const JITTER_MILLIS: i64 = 1_000;
/// The median of the recent lags stays within so many median absolute deviations of its lowest value.
const DEVIATIONS: i64 = 4;
/// The usual lag rises by a millisecond in this time, which is more than clocks drift.
const DRIFT_PERIOD: Duration = Duration::from_millis(500);

/// One request.
#[derive(Clone, Copy)]
pub struct Sample {
    pub arrived_at: Instant,
    /// When its spans ended, on their hosts' clocks.
    pub ended_millis: i64,
    pub lag_millis: i64,
    /// By how much its oldest span ended before that.
    pub width_millis: i64,
    /// See [`Ends::is_sparse`](super::Ends::is_sparse).
    pub is_sparse: bool,
}

pub struct Lag {
    /// The oldest is first. It is never empty.
    recent: VecDeque<Sample>,
    pub median_millis: i64,
    usual_millis: i64,
    /// The sum of the jumps since the excess was last small.
    jumped_millis: i64,
    /// The highest median of the requests' widths, up to what SDKs explain. It drifts down as the usual lag drifts up.
    usual_width_millis: i64,
    drifted_at: Instant,
    /// The latest median of the recent requests' ends.
    pub newest_end_millis: i64,
}

impl Lag {
    pub fn new(first: Sample) -> Self {
        Self {
            recent: [first].into(),
            median_millis: first.lag_millis,
            usual_millis: first.lag_millis,
            jumped_millis: 0,
            usual_width_millis: 0,
            drifted_at: first.arrived_at,
            newest_end_millis: first.ended_millis,
        }
    }

    /// Takes in a request, and returns whether the sender has advanced to newer spans. A prompt sender with a right clock has a lag
    /// of `prompt_millis`.
    pub fn add(&mut self, sample: Sample, prompt_millis: Option<i64>) -> bool {
        let age_millis = |it: &Sample| millis(sample.arrived_at - it.arrived_at);
        let step_millis_max = age_millis(&self.recent[0]) + JITTER_MILLIS;
        while self.recent.len() >= RECENT_MAX
            || self.recent.len() >= RECENT_MIN && age_millis(&self.recent[0]) > EXPORT_MILLIS
        {
            self.recent.pop_front();
        }
        self.recent.push_back(sample);

        let step_millis = self.median(|it| it.lag_millis) - self.median_millis;
        let end_millis = self.median(|it| it.ended_millis);
        self.median_millis += step_millis;
        let unexplained_millis = step_millis.abs() - step_millis_max;
        if unexplained_millis > 0 && unexplained_millis > self.scatter_millis() {
            self.jumped_millis += step_millis;
            self.newest_end_millis = end_millis;
        }
        // A queue also seems to jump if it is worked off in a rush, or has dropped spans. Then it ends at a lag that was expected.
        let is_near =
            |it: i64| (-JITTER_MILLIS..EXPORT_MILLIS).contains(&(self.median_millis - it));
        let is_expected = is_near(self.usual_millis) || prompt_millis.is_some_and(is_near);
        if self.median_millis - self.usual_millis() < GROWTH_MILLIS_MIN {
            self.usual_millis += std::mem::take(&mut self.jumped_millis);
        } else if is_expected {
            self.jumped_millis = 0;
        }
        self.drift(sample.arrived_at);
        if self.recent.len() >= RECENT_MIN {
            self.usual_millis += (self.median_millis - self.usual_millis()).min(0);
            let width_millis = self.median(|it| it.width_millis).min(EXPORT_MILLIS);
            self.usual_width_millis = self.usual_width_millis.max(width_millis);
        }
        let has_advanced = end_millis > self.newest_end_millis;
        self.newest_end_millis = self.newest_end_millis.max(end_millis);
        has_advanced
    }

    /// A long queue is left out, or it would seem ever shorter.
    fn drift(&mut self, now: Instant) {
        let periods = (now - self.drifted_at).div_duration_f64(DRIFT_PERIOD) as u32;
        self.drifted_at += DRIFT_PERIOD * periods;
        self.usual_width_millis = 0.max(self.usual_width_millis - i64::from(periods));
        if self.median_millis - self.usual_millis() < EXPORT_MILLIS {
            self.usual_millis += i64::from(periods);
        }
    }

    fn median(&self, value: impl Fn(&Sample) -> i64) -> i64 {
        let (mut values, count) = ([0; RECENT_MAX], self.recent.len());
        values.iter_mut().zip(&self.recent).for_each(|(it, sample)| *it = value(sample));
        *values[..count].select_nth_unstable(count / 2).1
    }

    /// How far the median can wander because the recent lags differ from each other.
    pub fn scatter_millis(&self) -> i64 {
        DEVIATIONS * self.median(|it| (it.lag_millis - self.median_millis).abs())
    }

    /// Whether a quarter of the recent lags are further from their median than SDKs' timers explain.
    pub fn has_several_clocks(&self) -> bool {
        let is_far = |it: &&Sample| (it.lag_millis - self.median_millis).abs() >= EXPORT_MILLIS;
        self.recent.len() == RECENT_MAX
            && self.recent.iter().filter(is_far).count() > RECENT_MAX / 4
    }

    pub fn recent(&self) -> &VecDeque<Sample> {
        &self.recent
    }

    pub fn usual_millis(&self) -> i64 {
        self.usual_millis + self.jumped_millis
    }

    /// Takes all but `excess_millis` of the present lag for usual.
    pub fn settle(&mut self, excess_millis: i64) {
        self.usual_millis += (self.median_millis - excess_millis - self.usual_millis()).max(0);
    }

    /// Whether the lag is above `base_millis` by more than chance explains.
    pub fn is_above(&self, base_millis: i64) -> bool {
        self.differs(|lag_millis| lag_millis - base_millis)
    }

    /// Whether the lag is below `base_millis` by more than chance explains.
    pub fn is_below(&self, base_millis: i64) -> bool {
        self.differs(|lag_millis| base_millis - lag_millis)
    }

    fn differs(&self, distance: impl Fn(i64) -> i64) -> bool {
        self.recent.len() >= RECENT_MIN
            && (distance(self.median_millis) >= EXPORT_MILLIS
                || self.recent.iter().all(|it| distance(it.lag_millis) >= GROWTH_MILLIS_MIN))
    }

    /// For how long the last request was queued, if a lag of `base_millis` means no queue. It takes more evidence unless the sender
    /// `was_behind` already.
    pub fn queued_for(&self, base_millis: i64, was_behind: bool) -> Option<Duration> {
        let is_still_behind = was_behind && self.median_millis - base_millis >= GROWTH_MILLIS_MIN;
        let from_median = self.recent.back()?.lag_millis - self.median_millis;
        let lag_millis = self.median_millis + from_median.clamp(-JITTER_MILLIS, JITTER_MILLIS);
        (is_still_behind || self.is_above(base_millis))
            .then(|| Duration::from_millis(lag_millis.abs_diff(base_millis)))
    }

    /// Whether thin traffic may explain the excess. Most recent requests are then sparse, and the SDKs' timers run as before. So some of
    /// the oldest spans are about as old as the oldest usually are, and none is much older. One may have a slow clock.
    pub fn is_thin(&self) -> bool {
        let usual_millis = self.usual_millis() + self.usual_width_millis;
        let count_beyond = |millis| {
            let is_beyond = |it: &&Sample| it.lag_millis + it.width_millis - usual_millis >= millis;
            self.recent.iter().filter(is_beyond).count()
        };
        self.median(|it| it.is_sparse.into()) == 1
            && count_beyond(-GROWTH_MILLIS_MIN / 2) > 0
            && count_beyond(GROWTH_MILLIS_MIN) <= 1
    }

    /// How many of the recent requests have arrived `since` then.
    pub fn count_since(&self, since: Instant) -> usize {
        self.recent.iter().filter(|it| it.arrived_at >= since).count()
    }
}

pub fn millis(time: Duration) -> i64 {
    time.as_millis() as i64
}
