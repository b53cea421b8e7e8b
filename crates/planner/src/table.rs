//! What the planner does for the [table of traces](etg_table): it keeps what the rows need, as far as
//! the log of requests has [room](super::room) for it.

use std::ops::Range;
use std::sync::Arc;

use etg_core::{Exposures, Needs, PartSummary, Plan, TablePlan, TableSummary, WindowId};
use etg_stream::{LogicalTime, Position, RealTime};

use super::history::History;
use super::state::Planner;
use super::windows::Windows;

/// While no checkpoint is saved, the planner keeps so many plans. The oldest of them stands for the rest.
const REPAIRABLE_MAX: usize = 32;
/// On quiet streams, a window is made after this long just so that the tables save what they have.
const SAVE_AFTER_MILLIS: u64 = 5_000;
/// That is sooner if the log is short of room, as it is trimmed only behind what they have saved. So is
/// the window after that one, whose parts report the checkpoint.
const SAVE_AFTER_MILLIS_SHORT: u64 = 1_000;

impl Planner {
    pub(super) fn last_table_plan(&self) -> Option<&TablePlan> {
        self.stored.as_ref()?.table.as_ref()
    }

    /// Whether some hold has run out since the last plan, as far as the finished windows show.
    pub(super) fn is_held_trace_due(&self) -> bool {
        let indexed_until = self.cuts.indexed_until.logical;
        self.table.next_due.is_some_and(|due| due <= indexed_until)
            && self
                .stored
                .as_ref()
                .is_none_or(|last| last.indexed_until < indexed_until || last.shards == 0)
    }

    /// What all rows need, including those that unfinished windows may have made.
    fn needs(&self) -> Option<Needs> {
        let unfinished =
            self.open_windows.iter().map(|open| &open.plan).filter(|plan| plan.shards > 0);
        let unfinished = unfinished.filter_map(|plan| Some(Needs::of(plan.table.as_ref()?)));
        unfinished.chain(self.table.needs).reduce(Needs::and)
    }

    /// Every trace whose first error or trigger entered before this time is released or dropped.
    pub(super) fn judged_until(&self) -> LogicalTime {
        let owed_from = self.last_table_plan().map(|it| it.owed_from).unwrap_or_default();
        self.needs().map_or(owed_from, |it| it.owed_from.min(owed_from))
    }

    /// Whether the next window may judge traces by some policies.
    fn has_policies(&self) -> bool {
        self.setup.settings.analysis.policies.is_some() || !self.revision.replaced.is_empty()
    }

    /// Whether the next window needs parts although it lists and owns nothing.
    pub(super) fn has_work_for_tables(&self, has_ended: bool) -> bool {
        let is_log_short = self.last_table_plan().is_some_and(|it| it.kept_millis.is_some());
        let is_overdue =
            self.cuts.indexed_until.logical > self.table.saved_until.plus(SAVE_AFTER_MILLIS);
        let save_after =
            if is_log_short || is_overdue { SAVE_AFTER_MILLIS_SHORT } else { SAVE_AFTER_MILLIS };
        let is_unsaved = (self.table.has_unsaved || is_log_short && self.table.needs.is_some())
            && self.open_windows.is_empty()
            && self.cuts.indexed_until.logical >= self.parts_planned_at.plus(save_after);

        self.is_held_trace_due()
            || (has_ended || self.must_examine_all()) && self.needs().is_some()
            || is_unsaved
            || self.is_piece_due()
            || self.has_new_cut() && self.log_progress().is_tight()
    }

    /// The [`TablePlan::examines_all`] of the next window.
    fn must_examine_all(&self) -> bool {
        let since = self.stored.as_ref().map(|it| it.indexed_until).unwrap_or_default();
        !self.revision.is_first() && self.revision.first_window == self.next_window()
            || self.stored.as_ref().is_some_and(|it| it.settings != self.setup.settings)
            || self.stored.as_ref().is_some_and(|it| it.version != etg_core::Version::NEWEST)
            || self.exposures().1
            || self.learner.is_examination_due(self.cuts.indexed_until.logical, self.table.held)
            || self
                .cuts
                .outages
                .ends_refusal(since..self.cuts.indexed_until.logical, self.reach_millis())
    }

    /// The [`TablePlan::exposures`] of the next window, and whether one of the last has ended.
    fn exposures(&self) -> (Exposures, bool) {
        let listed = (&self.unplanned.entries[..], self.cuts.indexed_until.logical);
        self.deliveries.exposures(
            self.stored.as_deref(),
            listed,
            &self.setup.settings,
            &self.cuts.faults,
        )
    }

    /// The [`TablePlan::real_time`] of the next window.
    fn planned_real_time(&self) -> RealTime {
        let analysis = &self.setup.settings.analysis;
        let may_limit = self.has_policies() || analysis.export_limit.is_some();
        match may_limit {
            true => self.cuts.real_clock.real_time.clone(),
            false => RealTime::default(),
        }
    }

    fn follows(&self) -> WindowId {
        match self.stored.as_deref() {
            Some(Plan { shards: 0, table: Some(table), .. }) => table.follows,
            _ => self.next_window(),
        }
    }

    /// The share for the table of the next window, which owns up to `end`, and the time before which it reads nothing. The caller sets
    /// which records count, the latest clock, and the shedding.
    pub(super) fn table_plan(
        &self,
        windows: &Windows,
        end: &[Position],
        has_parts: bool,
    ) -> (TablePlan, LogicalTime) {
        let (window, start) = (self.next_window(), windows.start());
        let last = self.last_table_plan().cloned().unwrap_or_default();
        let lookback = self.setup.settings.bounds.behind().millis.unwrap_or(0);
        let owed_from = windows.earliest_due(&windows.unsettled_start());
        let searched = self.revision.searched_millis(owed_from).max(lookback);
        let admits = self.admits(windows, end, has_parts);
        let errors_due = windows.earliest_error_due(admits.start);
        let errors_sent = self.cuts.outages.stranded_since(errors_due, self.reach_millis());
        let errors_sent = errors_sent.min(self.requests.oldest_came_at());
        // A write-off keeps postings for longer, so that a trace which lacks a span is marked. It keeps no blocks.
        let looks_back_from =
            self.cuts.outages.first_sent(errors_sent).minus(searched).max(last.looks_back_from);
        let searches_from = errors_sent.minus(lookback).max(looks_back_from);
        let own = Needs { window: admits.start, owed_from, searches_from, looks_back_from };
        let earlier = self.needs();
        let needs = earlier.map_or(own, |needs| needs.and(own));
        // The late spans of a released trace are found only when they are owned.
        let remembers_from = looks_back_from.minus(errors_due.since(owed_from));
        let remembers_from = remembers_from.max(last.remembers_from).min(needs.looks_back_from);
        let wanted_from = needs.owed_from.minus(lookback).max(needs.looks_back_from);
        let affordable_from = self.affordable_from(owed_from, wanted_from.min(needs.searches_from));
        let droppable_until = affordable_from.unwrap_or_default().min(owed_from);
        let searches_from = searches_from.max(last.searches_from).max(droppable_until);
        let needed_from = earlier.map_or(searches_from, |it| it.searches_from);
        // A dropped block is known only by its postings, so those must be safe first.
        let reads_from = needed_from
            .max(droppable_until.min(self.table.pulls_from))
            .min(self.table.saved_until.max(remembers_from));
        let (sharding, earlier_sharding) = self.sharding(&last, has_parts);
        let forgotten = self.histories.iter().map(|it| it.ended_before(looks_back_from));
        let forgotten_ahead =
            self.histories.iter().map(|it| it.ended_ahead_before(looks_back_from));
        let indexed_at = self.unplanned.entries.iter().map(|it| it.indexed.indexed_at_millis);
        let settles = self.settles(end);
        let table = TablePlan {
            sharding,
            earlier_sharding,
            follows: self.follows(),
            compares: self.compares(windows, end, admits.end),
            admits,
            pending_from: needs.window.min(window),
            unowned_from: windows.first_plan_listing(&start).unwrap_or(window),
            watched: last.watched,
            within_patience: last.within_patience,
            records_from: last.records_from,
            sampled_expired_below: last.sampled_expired_below,
            shedding: Default::default(),
            real_time: self.planned_real_time(),
            owed_from,
            looks_back_from,
            searches_from,
            remembers_from,
            expired_postings: last.expired_postings,
            forgotten_until_millis: forgotten.fold(last.forgotten_until_millis, Ord::max),
            forgotten_ahead_until_millis: forgotten_ahead
                .fold(last.forgotten_ahead_until_millis, Ord::max),
            indexed_at_millis: indexed_at.max().unwrap_or(last.indexed_at_millis),
            latest_clock: None,
            kept_millis: affordable_from.map(|from| self.cuts.indexed_until.logical.since(from)),
            is_log_tight: self.log_progress().is_tight(),
            verdicts_in: None,
            verdicts: Default::default(),
            answers: Default::default(),
            examines_all: self.must_examine_all(),
            wave: self.wave(settles.as_ref()),
            settles,
            puts_off_learning: false,
            is_catching_up: self.is_plan_full() || self.was_plan_full,
            finished: self.table,
            exposures: self.exposures().0,
            keeping: Default::default(),
        };
        (table, reads_from.max(self.stored.as_ref().map(|it| it.reads_from).unwrap_or_default()))
    }

    /// About how many error spans and triggers belong to traces that are not output yet.
    pub(super) fn pending_errors(&self) -> u64 {
        let indexed = Vec::from_iter(self.histories.iter().map(History::end));
        self.table.held + self.rows_in(self.windows().estimate(&self.windows().start(), &indexed))
    }

    /// About how many rows each shard has.
    pub fn rows_per_shard(&self) -> u64 {
        self.pending_errors().min(self.admitted_errors_max().max(self.table.held))
            / self.shard_count()
    }

    /// About how many held rows of each shard do not fit their assembler's memory.
    pub fn spilled_rows(&self) -> u64 {
        self.table.held.saturating_sub(self.admitted_errors_max()) / self.busy_assemblers()
    }

    /// The time after which the blocks have entered whose errors no window has admitted yet.
    pub(super) fn unadmitted_from(&self) -> LogicalTime {
        let window = self.last_table_plan().map_or(WindowId(0), |last| last.admits.end);
        let admitted =
            self.histories.iter().map(|it| it.end_of_old(|it| it.last_listed_in < window));
        self.windows().earliest_entry(&Vec::from_iter(admitted))
    }

    /// How many errors may have been admitted without being owned.
    pub(super) fn admitted_errors_max(&self) -> u64 {
        self.setup.pace.rows_max.saturating_mul(self.busy_assemblers())
    }

    /// The [`TablePlan::admits`] of the next window, which owns up to `end`.
    fn admits(&self, windows: &Windows, end: &[Position], has_parts: bool) -> Range<WindowId> {
        let window = self.next_window();
        let from = self.last_table_plan().map_or(window, |last| last.admits.end);
        if !has_parts {
            // It lists nothing, so it need never be admitted.
            let next = if from == window { window.next() } else { from };
            return next..next;
        }
        let indexed = Vec::from_iter(self.histories.iter().map(History::end));
        let fitting = windows.last_plan_within(&indexed, window, |it| {
            self.rows_in(it) <= self.admitted_errors_max()
        });
        from..from.max(fitting.max(windows.last_plan_listing(end)).next())
    }

    /// The [`TablePlan::compares`] of the next window, which owns up to `end`, and admits the plans below `admitted_below`.
    fn compares(
        &self,
        windows: &Windows,
        end: &[Position],
        admitted_below: WindowId,
    ) -> Option<Range<WindowId>> {
        if !self.has_policies() {
            return None;
        }
        let start = windows.start();
        let last = self.last_table_plan().and_then(|it| it.compares.as_ref());
        let from = last
            .map(|it| it.end)
            .max(windows.first_plan_listing(&start))
            .unwrap_or(admitted_below)
            .min(admitted_below);
        let is_due = end != start && windows.last_plan_listing(end) >= from;
        Some(from..if is_due { admitted_below } else { from })
    }

    /// Whether finished windows are kept repairable only until a plan says that they have left nothing to save.
    pub(super) fn has_unrecorded_saving(&self) -> bool {
        !self.table.has_unsaved && self.repairable.len() > 1 && self.open_windows.is_empty()
    }

    /// Takes in the plan of a window that has finished.
    ///
    /// A takeover can do without a damaged part that no checkpoint covers only if a stored plan says that it had no records.
    pub(super) fn keep_repairable(&mut self, plan: Arc<Plan>) {
        let TableSummary { saved_below, has_unsaved, .. } = self.table;
        let is_recorded =
            !has_unsaved && self.last_table_plan().is_some_and(|it| !it.finished.has_unsaved);
        let recorded_below =
            self.stored.as_ref().filter(|_| is_recorded).map(|it| it.finished_below);
        let needed_from = saved_below.max(recorded_below.unwrap_or_default());
        if self.repairable.len() == REPAIRABLE_MAX {
            self.repairable.pop_back();
        }
        self.repairable.extend(plan.table.is_some().then_some(plan));
        while self.repairable.get(1).is_some_and(|next| next.window <= needed_from) {
            self.repairable.pop_front();
        }
    }

    /// Takes in the `parts` of a finished window.
    ///
    /// A part that was found damaged or was given up has no summary. All that was needed before then stays so,
    /// and some trace is taken to be due, so that the next window finds out.
    pub(super) fn on_tables_stepped(&mut self, plan: &Plan, parts: &[PartSummary]) {
        let Some(table) = plan.table.as_ref().filter(|_| plan.shards > 0) else { return };
        let summaries = Vec::from_iter(parts.iter().filter_map(|part| part.table));
        let own = Needs::of(table);
        let unknown = (summaries.len() < plan.shards as usize).then(|| TableSummary {
            held: 0,
            next_due: Some(plan.indexed_until),
            needs: Some(self.table.needs.map_or(own, |needs| needs.and(own))),
            ..self.table
        });
        let all =
            summaries.into_iter().chain(unknown).reduce(TableSummary::and).unwrap_or_default();
        // A table that was rebuilt may know less about what is saved than the one before it did.
        let saved_below = all.saved_below.max(self.table.saved_below);
        let saved_until = all.saved_until.max(self.table.saved_until);
        let pulls_from = all.pulls_from.max(self.table.pulls_from);
        self.table = TableSummary { saved_below, saved_until, pulls_from, ..all };
    }
}
