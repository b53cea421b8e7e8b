//! The state machine's interface: which action is due, and which step each event is for.

use std::time::Instant;

use super::clock::TICK;
use super::messages::{Action, Cause, Event, Task};
use super::state::Planner;

impl Planner {
    /// The next action, if any is due. Call it until it returns `None` after each event, and at
    /// [`Self::poll_timeout`].
    pub fn poll_action(&mut self, now: Instant) -> Option<Action> {
        self.tick(now);
        self.ready
            .pop_front()
            .or_else(|| self.poll_cut(now))
            // A giant waits for a moment without windows, which further plans must not take from it.
            .or_else(|| self.awaits_giant().then(|| self.poll_index(now))?)
            .or_else(|| self.poll_plan(now))
            .or_else(|| self.poll_index(now))
    }

    /// When an action may become due although no event has come.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let cut =
            self.cuts.next_query().filter(|_| self.ends.iter().any(|it| !it.furthest.is_final));
        let plan = Some(self.planned_at + self.setup.pace.plan_interval).filter(|&at| at > now);
        let retries = self.intervals.iter().filter_map(|intervals| intervals.next_retry(now));
        let is_timed = self.setup.settings.bounds.reach.millis.is_some();
        let has_open_stream = self.ends.iter().any(|it| !it.furthest.is_final);
        let tick = (is_timed && has_open_stream).then(|| now + TICK);
        retries
            .chain(cut)
            .chain(plan)
            .chain(self.put_off_until.filter(|&at| at > now))
            .chain(tick)
            .min()
    }

    pub(super) fn tick(&mut self, now: Instant) {
        if self.setup.settings.bounds.reach.millis.is_some() {
            self.cuts.tick(now);
        }
    }

    /// Takes in something that has happened.
    pub fn handle(&mut self, now: Instant, event: Event) {
        self.tick(now);
        match event {
            Event::Ends(ends, reports) => self.on_ends(now, &ends, &reports),
            Event::Watched { until, availability } => self.cuts.on_watched(until, availability),
            Event::Compared(copies) => self.cuts.copy_lag.found = Some(copies),
            Event::Indexed(interval, outcome) => self.on_indexed(now, interval, outcome),
            Event::Capacity(capacity) => self.capacity = capacity,
            Event::PlanCreated { bytes } => self.on_plan_created(now, bytes),
            Event::WindowFinished(window, parts) => self.on_finished(now, window, parts),
            Event::Tallied(tallies) => self.learner.add(tallies, self.cuts.indexed_until.logical),
            Event::Settings { revision, settings } => self.on_settings(now, revision, settings),
            Event::Expired(window) => self.expired_below = self.expired_below.max(window),
            Event::RecordsUnaffordable(window) => self.unaffordable_below = window,
            Event::SampledExpired(window) => self.sampled_expired_below = window,
            Event::LogUnpinned(time) => {
                self.cuts.receivers.unpin_log(time, &mut self.cuts.faults);
                self.cuts.derive_outages(self.setup.settings.senders, self.reach_millis());
            }
            Event::TrimmingFailed => self.has_trimming_failed = true,
            Event::SourceFailed => self.cuts.on_failed_source(),
            Event::Delayed(task, failure) => {
                if task == Task::QueryEnds && failure.cause == Cause::Source {
                    self.cuts.on_slow_source(now);
                }
                self.waits.entry(task).and_modify(|wait| wait.failure = Some(failure));
            }
        }
    }
}
