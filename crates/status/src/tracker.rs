//! The figures that must outlive any one leader: the age of the oldest error, the totals and their
//! recent history.
//!
//! A planner knows only what has happened since it started. A new leader cannot tell when a backlog
//! entered the streams, and it counts again whatever its predecessor had read but not yet recorded
//! in a plan. Every assembler therefore merges what it learns from three sources: its own planner,
//! the other assemblers' reports, and the cluster info in the store.
//!
//! Merging is safe because each figure moves in one direction only. "Every error that entered a
//! stream before time T is output" stays true once it is true, so the latest such T from any source
//! holds. Totals only grow, so the greatest holds. For example, if the leader reports an age of 2 s
//! and then dies, a standby reports 12 s ten seconds later, and so does the next leader until it has
//! caught up.

use std::collections::VecDeque;

use etg_planner::Progress;
use tokio::time::Instant;

use crate::report::{Overview, now_millis};
use crate::snapshot::{Counts, Reasons, Sample, StreamStatus};

const HISTORY_SAMPLES: usize = 300;

/// See the [module](self).
pub struct Tracker {
    /// The best known bound on the oldest error's age: a time, and the age in seconds at that time.
    age_bound: (Instant, f64),
    pub counts: Counts,
    /// How much had been malformed when the last span was read.
    malformed_before_last_span: u64,
    pub history: VecDeque<Sample>,
    /// When the current sample of the history began, and the totals at that time.
    sample_start: (Instant, Counts),
    /// The greatest age that the oldest error has had during the current sample.
    sample_peak_seconds: f64,
}

impl Tracker {
    /// A tracker that starts from an oldest error of this age.
    pub fn new(oldest_error_seconds: f64) -> Self {
        Self {
            age_bound: (Instant::now(), oldest_error_seconds),
            counts: Counts::default(),
            malformed_before_last_span: 0,
            history: VecDeque::new(),
            sample_start: (Instant::now(), Counts::default()),
            sample_peak_seconds: 0.0,
        }
    }

    pub fn oldest_error_seconds(&self) -> f64 {
        self.age_bound.0.elapsed().as_secs_f64() + self.age_bound.1
    }

    fn merge_age(&mut self, at: Instant, age_seconds: f64) {
        let known_seconds = self.oldest_error_seconds();
        self.sample_peak_seconds = self.sample_peak_seconds.max(known_seconds);
        if at.elapsed().as_secs_f64() + age_seconds < known_seconds {
            self.age_bound = (at, age_seconds);
        }
    }

    fn merge_counts(&mut self, other: Counts) {
        let own = self.counts;
        self.counts = Counts {
            spans: own.spans.max(other.spans),
            errors: own.errors.max(other.errors),
            malformed: own.malformed.max(other.malformed),
            traces: own.traces.max(other.traces),
            possibly_incomplete: own.possibly_incomplete.max(other.possibly_incomplete),
            reasons: Reasons(std::array::from_fn(|n| own.reasons.0[n].max(other.reasons.0[n]))),
            open_ended: own.open_ended.max(other.open_ended),
            late_spans: own.late_spans.max(other.late_spans),
            sampled_traces: own.sampled_traces.max(other.sampled_traces),
            shed_traces: own.shed_traces.max(other.shed_traces),
            dropped_traces: own.dropped_traces.max(other.dropped_traces),
            traces_over_limit: own.traces_over_limit.max(other.traces_over_limit),
            sampled_over_limit: own.sampled_over_limit.max(other.sampled_over_limit),
            ..if other.windows >= own.windows { other } else { own }
        };
        if other.spans > own.spans {
            self.malformed_before_last_span = self.counts.malformed;
        }
    }

    /// How many lines or records in a row were malformed, up to now.
    pub fn malformed_streak(&self) -> u64 {
        self.counts.malformed - self.malformed_before_last_span
    }

    /// Merges what this node's own planner says.
    pub fn merge_progress(&mut self, progress: &Progress, streams: &[StreamStatus]) {
        if let Some(output_until) = progress.output_until {
            self.merge_age(output_until.into(), 0.0);
        }
        let Progress { output, held, held_millis, windows, windows_open, .. } = *progress;
        let counts = Counts::new(streams, output, held, windows, windows_open);
        self.merge_counts(Counts { held_millis, ..counts });
    }

    /// Merges the answer of another assembler, which was asked at `asked_at`.
    pub fn merge_report(&mut self, overview: &Overview, asked_at: Instant) {
        self.merge_age(asked_at, overview.oldest_error_seconds.max(0.0));
        self.merge_counts(overview.counts);
        if overview.detail.history.len() > self.history.len() {
            self.history = overview.detail.history.iter().copied().take(HISTORY_SAMPLES).collect();
            (self.sample_start, self.sample_peak_seconds) = ((Instant::now(), self.counts), 0.0);
        }
    }

    /// Adds a sample to the history, for the time since the last one.
    pub fn finish_sample(&mut self) {
        let (counts, age) = (self.counts, self.oldest_error_seconds());
        let (start, before) = std::mem::replace(&mut self.sample_start, (Instant::now(), counts));
        let peak = std::mem::take(&mut self.sample_peak_seconds).max(age);
        // The first totals that this node learns of cover the store's whole life, not one sample.
        let rate = |now: u64, then: u64| match before.windows {
            0 => 0.0,
            _ => ((now - then) as f64 / start.elapsed().as_secs_f64().max(0.1)).round(),
        };
        self.history.drain(..self.history.len().saturating_sub(HISTORY_SAMPLES - 1));
        self.history.push_back(Sample {
            time_millis: now_millis(),
            oldest_error_seconds: (peak * 1e3).round() / 1e3,
            held_seconds: counts.held_millis as f64 / 1e3,
            spans_per_second: rate(counts.spans, before.spans),
            traces_per_second: rate(counts.traces, before.traces),
        });
    }
}
