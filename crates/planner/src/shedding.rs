//! Keeps the traces that sampling policies ask for from delaying error traces.
//!
//! Both classes share the table of traces. So the planner counts triggers as it counts errors when it chooses the number of shards,
//! the size of windows and how far ahead rows are admitted. That suffices until the policies ask for more than all assemblers can
//! do, as `always_sample` does on a cluster that is sized for errors. All traces then fall behind, until the log is full and
//! refuses error spans too. With [`Pace::may_shed`](super::Pace::may_shed), plans [shed](Shedding) sampled traces instead.
//!
//! The *assured* load is what the assemblers have threads and memory for, beside the errors. Say that is 400,000 spans a second:
//!
//! | The policies ask for | What is kept |
//! |---|---|
//! | Up to 400,000 | All |
//! | Up to 800,000 | All while windows finish in time. Otherwise as below |
//! | More | A third of 400,000 at once, and from there slowly more |
//!
//! The assured load is a cautious estimate. If the share grows to all, the cluster has disproved it, and only late windows
//! begin the shedding again.
//!
//! While windows stay late, less is kept still. A trace is shed when its trigger is admitted, or a reach later when that is owned.
//! So a load that is noticed within a reach costs no pulling.
//!
//! # Invariants
//!
//! 1. **Only a lasting rate begins shedding.** It is measured in [real time](etg_stream::RealTime), so a backlog does not, nor do senders
//!    that catch up after a fault.
//! 2. **The share is in the plan,** so a window that is made twice keeps the same traces.

use std::ops::Range;
use std::time::{Duration, Instant};

use etg_core::{Counts, Plan, Shedding, Triggered};
use etg_stream::LogicalTime;

use super::sharding::{LOAD_MILLIS, per_second};
use super::state::Planner;

/// Assemblers can do at most about so many times the assured load.
const HEADROOM: f64 = 2.0;
/// A shard is sized for outputting one in so many of its spans in a burst, and half of that for good.
const SPANS_PER_OUTPUT: u64 = 5;
/// About so many spans are output for each error span.
const OUTPUT_PER_ERROR: u64 = 5;
/// A window that has been open for longer than this uses up the time that error traces can spare.
const OPEN_MAX: Duration = Duration::from_millis(1_500);
/// Shedding begins by keeping this much of the assured load. A late window costs seconds, and a low start only some samples.
const FIRST: f64 = 0.33;
/// While windows finish in time, this much more of that load is kept in each second.
const GROWTH_PER_SECOND: f64 = 0.01;
/// A plan that is made while they are late keeps at most this much of the share before, down to [`LOWEST`] of the assured load.
const DECREASE: f64 = 0.9;
const LOWEST: f64 = 0.02;
/// The memory that an assembler has for so many rows also holds the spans of a load of one span a second.
const ROWS_PER_SPAN_RATE: u64 = 2;

impl Planner {
    fn kept_share(&self) -> f64 {
        self.last_table_plan().map_or(1.0, |it| it.shedding.kept_share())
    }

    /// About how much is assembled for the policies, of so many `spans`.
    pub(super) fn sampled_of(&self, spans: u64) -> Triggered {
        self.trigger_ratio.of((spans as f64 * self.kept_share()) as u64)
    }

    /// About how many rows the errors and the triggers make in a range with these `counts`.
    pub(super) fn rows_in(&self, counts: Counts) -> u64 {
        counts.errors + self.sampled_of(counts.spans).traces
    }

    /// The rate of spans that would load the shards as much in a burst of errors as the policies do at a rate of `spans`.
    pub(super) fn load_of_policies(&self, spans: u64) -> u64 {
        self.sampled_of(spans).spans.min(self.assured_output()) * SPANS_PER_OUTPUT
    }

    /// How many spans a second the assemblers have the threads and the memory to output.
    fn assured_output(&self) -> u64 {
        let pace = &self.setup.pace;
        let by_threads =
            self.shards_max().saturating_mul(pace.shard_spans_per_second) / (2 * SPANS_PER_OUTPUT);
        by_threads.min(
            pace.rows_max.saturating_mul(pace.usable(self.setup.assemblers)) / ROWS_PER_SPAN_RATE,
        )
    }

    /// The [`TablePlan::shedding`](etg_core::TablePlan::shedding) of the next window.
    pub(super) fn shedding(&self, now: Instant) -> Shedding {
        let last = self.stored.as_ref().filter(|it| it.settings.analysis.policies.is_some());
        let Some(last) = last.filter(|_| self.setup.pace.may_shed) else {
            return Shedding::default();
        };
        let (spans, errors) = self.real_rates();
        let on_average = self.assured_share(spans, errors);
        let is_light = on_average >= 1.0 || self.is_below_shed_min(spans);
        let (kept, lateness) = (self.kept_share(), self.lateness(now));
        let share = if kept == 1.0 {
            let is_late = lateness > 1.0 && !self.is_working_off_a_fault();
            let assured = self.assured_share(self.lasting_rate(), errors);
            let is_far_too_much =
                assured * HEADROOM < 1.0 && (!self.has_outgrown_shedding || is_late);
            let is_too_much = is_far_too_much || assured < 1.0 && is_late;
            if is_too_much && !is_light && !self.may_senders_be_catching_up() {
                assured * FIRST
            } else {
                1.0
            }
        } else if lateness > 1.0 {
            (kept * DECREASE / lateness).max(kept.min(on_average * LOWEST))
        } else if is_light {
            1.0
        } else {
            let seconds = self.cuts.indexed_until.logical.since(last.indexed_until) as f64 / 1e3;
            (kept + on_average * GROWTH_PER_SECOND * seconds).min(on_average * HEADROOM * HEADROOM)
        };
        Shedding::keeping(share)
    }

    /// Call this for each plan.
    pub(super) fn note_shedding(&mut self, plan: &Plan) {
        if let Some(table) = plan.table.as_ref().filter(|it| !it.shedding.is_none()) {
            self.has_outgrown_shedding = table.shedding.kept_share() > DECREASE;
        }
    }

    /// Whether the policies ask for too little to be shed, at this rate of `spans`.
    fn is_below_shed_min(&self, spans: u64) -> bool {
        let (wanted, least) = (self.trigger_ratio.of(spans), self.setup.pace.shed_min);
        wanted.traces < least.traces && wanted.spans < least.spans
    }

    /// For how long the oldest unfinished window has been open, in units of [`OPEN_MAX`].
    fn lateness(&self, now: Instant) -> f64 {
        let planned_at = self.open_windows.front().and_then(|it| it.planned_at);
        planned_at.map_or(0.0, |at| now.saturating_duration_since(at).div_duration_f64(OPEN_MAX))
    }

    /// The share of what the policies ask for that is assured, at these rates of `spans` and `errors`. It may be above 1.
    fn assured_share(&self, spans: u64, errors: u64) -> f64 {
        let (pace, wanted) = (&self.setup.pace, self.trigger_ratio.of(spans));
        // A row lasts about two reaches.
        let rows = pace.rows_max.saturating_mul(pace.usable(self.setup.assemblers) * 1_000)
            / (2 * self.reach_millis()).max(1);
        // However many traces fail, some healthy ones are kept to compare them with.
        let share = |room: u64, taken: u64, wanted: u64| {
            room.saturating_sub(taken).max(room / 4) as f64 / wanted.max(1) as f64
        };
        share(rows, errors, wanted.traces).min(share(
            self.assured_output(),
            errors * OUTPUT_PER_ERROR,
            wanted.spans,
        ))
    }

    /// The real time in which the spans were due that have `entered` in this logical time.
    fn real_millis(&self, entered: Range<LogicalTime>) -> u64 {
        let due = self.cuts.outages.due_at_the_earliest(entered.start, self.reach_millis());
        let real_time = &self.cuts.real_clock.real_time;
        real_time.millis_at(entered.end).saturating_sub(real_time.millis_at(due))
    }

    /// The spans and the error spans that senders have lately made in a real second.
    fn real_rates(&self) -> (u64, u64) {
        let (counts, entered) = self.lately_entered(LOAD_MILLIS);
        per_second(counts, self.real_millis(entered).max(LOAD_MILLIS))
    }

    /// Whether the unfinished windows still have spans that a pause or an outage has piled up. They are then late at any load.
    fn is_working_off_a_fault(&self) -> bool {
        let Some(oldest) = self.oldest_plan().and_then(|it| it.table.as_ref()) else {
            return false;
        };
        let (from, now) = (oldest.owed_from, self.cuts.indexed_until.logical);
        self.cuts.outages.over_at(self.reach_millis()) > Some(from)
            || self.real_millis(from..now) > now.since(from) + OPEN_MAX.as_millis() as u64
    }

    /// The spans that have entered in the last second that is indexed, or in the one before if those are fewer.
    fn lasting_rate(&self) -> u64 {
        let (windows, now) = (self.windows(), self.cuts.indexed_until.logical);
        let [first, middle, last] =
            [2_000, 1_000, 0].map(|millis| windows.entered_before(now.minus(millis)));
        let rate = |start: &[_], end: &[_]| {
            let millis =
                self.real_millis(windows.earliest_entry(start)..windows.earliest_entry(end));
            per_second(windows.estimate(start, end), millis.max(500)).0
        };
        rate(&first, &middle).min(rate(&middle, &last))
    }

    fn may_senders_be_catching_up(&self) -> bool {
        let outages = &self.cuts.outages;
        outages.open_since.is_some()
            || outages.over_at(self.reach_millis()) > Some(self.cuts.indexed_until.logical)
    }
}
