//! Adopting new settings between two windows. [`Revision`] has the invariants.
//!
//! The planner keeps two sets of settings: those that were requested, and those in force, which the
//! plans record. They differ only for a while after a reach or a lookback was shortened.

use std::time::Instant;

use etg_core::{Bounds, Plan, Replaced, Revision, Settings, WindowId};
use etg_span::Rule;
use etg_stream::LogicalTime;

use super::cuts::Intake;
use super::history::History;
use super::state::Planner;

/// A lookback that is shortened before it has filled still marks the traces that lose by that, if it was no longer
/// than this. One that was mistyped must not keep its postings for days.
const UNFILLED_MILLIS_MAX: u64 = 600_000;
/// After an outage, a shorter reach waits no longer than this for senders to work off their queues. The old one may have
/// been mistyped.
const QUEUE_MILLIS_MAX: u64 = 60_000;
/// Error traces wait while a window [revisits](Replaced::revisits) earlier plans. So once it has so many spans, and two plans
/// so as to outrun the lookback, it leaves the others to the next windows.
const REVISITED_SPANS: u64 = 50_000;

impl Planner {
    /// The number of the newest revision of the settings that it knows.
    pub fn revision(&self) -> u64 {
        self.revision.number
    }

    /// The rules with which a block is to be indexed if it is requested now.
    pub fn error_rules(&self) -> &[Rule] {
        &self.setup.settings.error_rules
    }

    /// The policies and the span metrics with which a block is to be indexed if it is requested now.
    pub fn analysis(&self) -> &etg_core::Analysis {
        &self.setup.settings.analysis
    }

    /// Learns up to where each stream is in the saved span metrics, or that nothing is left to count.
    pub fn on_counted(&mut self, streams: Option<Vec<etg_core::RestartPoint>>) {
        self.counted_until = streams;
    }

    /// From where `stream` must be kept for the sake of the span metrics, if at all.
    pub(crate) fn uncounted_from(&self, stream: usize) -> Option<etg_core::RestartPoint> {
        let unknown = self.analysis().span_metrics.is_some().then_some(&[][..]);
        self.counted_until
            .as_deref()
            .or(unknown)
            .map(|it| it.get(stream).copied().unwrap_or_default())
    }

    /// Takes in the policies of a revision that a newer one has overtaken. Traces may have entered under those all the same.
    /// Call this for each such revision in turn, just before the planner is told of the newest.
    pub fn pass_policies_of(&mut self, now: Instant, overtaken: Settings) {
        let mut settings = self.setup.settings.clone();
        settings.analysis.policies = overtaken.analysis.policies;
        self.tick(now);
        self.put_in_force(self.cuts.time_at(now), settings);
    }

    pub(super) fn on_settings(&mut self, now: Instant, number: u64, requested: Settings) {
        if number < self.revision.number {
            return;
        }
        // All but the bounds apply at once. If more differs, a leader of an earlier release has adopted this revision
        // without the settings that it did not know.
        let in_force = Settings { bounds: requested.bounds, ..self.setup.settings.clone() };
        if number > self.revision.number || in_force != requested {
            let (old, time) = (&self.setup.settings, self.cuts.time_at(now));
            let mut removed_rules = [&old.error_rules[..], &self.revision.removed_rules].concat();
            removed_rules.retain(|rule| !requested.error_rules.contains(rule));
            removed_rules.sort();
            let mut settings = requested.clone();
            if settings.bounds.reach.lines.is_some() {
                settings.bounds.reach.lines =
                    settings.bounds.reach.lines.max(old.bounds.reach.lines);
            } else {
                settings.bounds.reach = settings.bounds.reach.max(old.bounds.reach);
                if requested.bounds.behind().millis < old.bounds.lookback.and_then(|it| it.millis) {
                    settings.bounds.lookback = old.bounds.lookback;
                }
            }
            self.revision = Revision {
                number,
                first_window: self.next_window(),
                time,
                position: None,
                removed_rules,
                ..self.revision.clone()
            };
            self.put_in_force(time, settings);
        }
        self.requested = requested;
    }

    /// Applies `new` from the next window on, and records what traces can lose by that.
    fn put_in_force(&mut self, time: LogicalTime, new: Settings) {
        let old = &self.setup.settings;
        let old_millis = old.bounds.behind().millis;
        let grows_from = old_millis.filter(|_| old_millis < new.bounds.behind().millis);
        let kept_from = grows_from.and_then(|millis| time.0.checked_sub(millis).map(LogicalTime));
        let old_reach = old.bounds.reach.millis.filter(|&it| Some(it) > new.bounds.reach.millis);
        let last = self.stored.as_ref().and_then(|it| it.table.as_ref());
        let (looks_back_from, owed_from) =
            last.map(|it| (it.looks_back_from, it.owed_from)).unwrap_or_default();
        // The lookback has gone on filling since the last plan.
        let filled = old_millis
            .map(|millis| millis.min(time.since(looks_back_from).max(UNFILLED_MILLIS_MAX)));
        let covered = filled.max(Some(owed_from.since(looks_back_from)));
        // In a young store that is next to nothing, but a trace that began before now was promised its reach.
        // An earlier change may have promised more.
        let searched = self.revision.searched_millis(owed_from);
        let covered = covered.max(old.bounds.reach.millis.map(|reach| reach.max(searched)));
        let covered = covered.filter(|_| new.bounds.behind().millis < old_millis);
        self.revision = Revision {
            kept_from: kept_from.max(self.revision.kept_from),
            kept_millis: grows_from.into_iter().chain(self.revision.kept_millis).min(),
            shortened_reach: self.revision.shorten_reach(time, old_reach),
            hold_ended_at: (old.can_hold() && !new.can_hold())
                .then_some(time)
                .or(self.revision.hold_ended_at),
            hold_shortened_at: old
                .may_hold_longer_than(&new)
                .then_some(time)
                .or(self.revision.hold_shortened_at),
            has_removed_policies: self.revision.has_removed_policies
                || old.analysis.policies.is_some() && new.analysis.policies.is_none(),
            shortened_lookback: covered.map(|it| (time, it)).or(self.revision.shortened_lookback),
            ..self.revision.clone()
        };
        if old.bounds.reach.millis.is_some() && old.analysis.policies != new.analysis.policies {
            let planned_until = self.stored.as_ref().map(|it| it.indexed_until).unwrap_or_default();
            let (millis, next_from) =
                (old.overlap_millis().max(new.overlap_millis()), self.next_window());
            self.revision.replaced.push(Replaced {
                settings: old.clone(),
                at: planned_until..time,
                overlap: planned_until.minus(millis)..time.plus(millis),
                next_from,
                revisits: next_from..next_from,
            });
        }
        self.setup.settings = new;
        self.cuts.derive_outages(self.setup.settings.senders, self.reach_millis());
    }

    /// Applies a shorter reach in time once all spans are indexed that were due before it was adopted, and a shorter
    /// lookback once the errors among them have their rows. A full log cannot wait for that, as it refuses those spans.
    fn shorten_times(&mut self, now: Instant) {
        let (old, requested) = (self.setup.settings.bounds, self.requested.bounds);
        if old == requested || old.reach.lines.is_some() {
            return;
        }
        let (outages, queue_millis) =
            (&self.cuts.outages, self.reach_millis().min(QUEUE_MILLIS_MAX));
        let is_after_change =
            |due| self.revision.time <= due || self.cuts.receivers.is_log_pinned();
        let indexed_until = self.cuts.indexed_until.logical;
        if !is_after_change(outages.due_at_the_earliest(indexed_until, queue_millis)) {
            return;
        }
        let errors_due = outages.due_at_the_earliest(self.unadmitted_from(), queue_millis);
        let has_rows = is_after_change(outages.stranded_since(errors_due, queue_millis));
        let bounds = if has_rows { requested } else { Bounds { reach: requested.reach, ..old } };
        if bounds != old {
            self.put_in_force(
                self.cuts.time_at(now),
                Settings { bounds, ..self.requested.clone() },
            );
        }
    }

    /// Sets what the next `plan` [revisits](Replaced::revisits). The triggers that are found there count as if they were in a
    /// block of that plan, so it must list one.
    pub(super) fn plan_revisits(&mut self, plan: &mut Plan) {
        let windows = self.windows();
        let start_of = |window| {
            Vec::from_iter(
                self.histories.iter().map(|it| it.end_of_old(|it| it.listed_in < window)),
            )
        };
        for Replaced { overlap, revisits, .. } in &mut plan.revision.replaced {
            revisits.end = revisits.start;
            let oldest = windows.first_plan_listing(&windows.entered_before(overlap.start));
            let Some(oldest) = oldest.filter(|_| !self.unplanned.entries.is_empty()) else {
                continue;
            };
            let (end, mut spans) = (start_of(revisits.end), 0);
            while oldest < revisits.start
                && (spans < REVISITED_SPANS || revisits.start.next() == revisits.end)
            {
                revisits.start = WindowId(revisits.start.0 - 1);
                spans = windows.estimate(&start_of(revisits.start), &end).spans;
                overlap.end = overlap.end.max(plan.time);
            }
        }
        self.revision.replaced.clone_from(&plan.revision.replaced);
    }

    /// Lets go of whatever is left of earlier settings, as far as the next window can do without it.
    pub(super) fn retire_old_settings(&mut self, now: Instant) {
        if self.revision.is_first() {
            return;
        }
        self.shorten_times(now);
        // What files or a topic have before a store's first plan was accepted under no policies.
        if self.stored.is_none()
            && !self.unplanned.entries.is_empty()
            && self.cuts.intake() != Intake::Receivers
        {
            self.revision.replaced.clear();
        }
        let judged_until = self.judged_until();
        self.revision.replaced.retain(|it| judged_until <= it.overlap.end);
        if self.revision.position.is_none() && self.cuts.indexed_until.logical > self.revision.time
        {
            self.revision.position = self.histories.iter().map(History::end).max();
        }
        if self.stored.as_ref().is_some_and(|plan| plan.reads_from > self.revision.time) {
            self.revision.removed_rules.clear();
        }
        let windows = self.windows();
        if let Some((changed_at, reach)) = self.revision.position.zip(windows.reach.lines)
            && changed_at + reach <= windows.lowest_unowned(&windows.start())
        {
            self.setup.settings.bounds = self.requested.bounds;
        }
    }
}
