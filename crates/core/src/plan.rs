//! A window's plan: all that its output depends on, besides the streams' bytes.
//!
//! The plans form a log. Each is stored together with the [`BlockEntry`](crate::BlockEntry) of every
//! block that was indexed since the plan before it, and no block is listed twice. The blocks that a
//! window reads are therefore found in the plans from [`Plan::first_plan_needed`] up to its own.

use std::ops::Range;

use etg_senders::{Faults, Outages};
use etg_span::{Fingerprint, Rule, Rules, Secret, Shard, TraceId};
use etg_stream::{Cursor, Cut, Framing, LogicalTime, Offset, Position, Positions, StreamEnd};
use serde::{Deserialize, Serialize};

use crate::{
    Counts, Doubt, Doubts, KnownReceivers, Matches, Revision, Settings, TablePlan, TableSummary,
    Version, WindowId,
};

/// The plan of one window. That it exists is the evidence that the window's traces are whole. The
/// newest plan is also the checkpoint from which a planner resumes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Which window this is.
    pub window: WindowId,
    /// The version of the release that has made it.
    #[serde(default)]
    pub version: Version,
    /// The settings in force.
    pub settings: Settings,
    /// The last change of the settings.
    #[serde(default, skip_serializing_if = "Revision::is_first")]
    pub revision: Revision,
    /// The window's ranges in each stream.
    pub streams: Vec<StreamPlan>,
    /// Which traces are output before the window that owns their error: see
    /// [`Evidence`](crate::Evidence). Earlier windows have done so for traces that begin below
    /// `early.start`, and this one does for those that begin below `early.end`.
    pub early: Range<Position>,
    /// The last of those earlier windows has read all streams up to here: `early.start` plus the reach
    /// that it had.
    #[serde(default)]
    pub early_read_end: Position,
    /// The oldest plan that lists a block which this window, or a later one, may read.
    pub first_plan_needed: WindowId,
    /// How many parts the window has. 0 if it can have no output.
    pub shards: u32,
    /// Keys the hash that assigns traces to shards, so that producers cannot aim at one shard.
    pub shard_key: u64,
    /// At most this many error spans lie in what the window reads.
    pub errors_max: u64,
    /// Set if the reach is in time, so that the table of traces decides what is output.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub table: Option<TablePlan>,
    /// The logical time at which the plan was made.
    pub time: LogicalTime,
    /// Everything that entered any stream before this time had been indexed by then.
    pub indexed_until: LogicalTime,
    /// With a reach in time, the window reads the blocks that had not entered before this time. Older ones
    /// count as dropped, whether or not their stream still has them.
    pub reads_from: LogicalTime,
    /// See [`Self::faults`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub faults: Option<Faults>,
    /// The outages that follow from those.
    pub outages: Outages,
    /// The receivers whose faults those outages allow for.
    #[serde(default, skip_serializing_if = "KnownReceivers::is_empty")]
    pub receivers: KnownReceivers,
    /// Some of the cuts that were not yet indexed, oldest first, if indexing was behind.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pending_cuts: Vec<Cut>,

    /// Every window before this one had all its parts when the plan was made.
    pub finished_below: WindowId,
    /// The parts of the windows that no earlier plan knew to be finished.
    pub part_summaries: Vec<PartSummary>,
    /// So many windows just before `finished_below` have [nothing for any reader](PartSummary::is_empty).
    #[serde(default)]
    pub quiet_windows: u64,
    /// The latest [start](PartSummary::latest_start_nanos) in the summaries of this plan and of the earlier plans of its
    /// [group](Self::GROUP_LENGTH), if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_start_nanos: Option<u64>,
    /// The size of all earlier plans, and of all parts before `finished_below`.
    pub stored_bytes: u64,
    /// The output of all windows before `finished_below`.
    pub output: OutputCounts,
}

/// A window's ranges in one stream. ARCHITECTURE.md has a drawing of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPlan {
    /// An error span here makes its trace this window's business. Each position has one owner.
    pub owned: Positions,
    /// Where the other spans of those traces can be. From one window to the next, neither end of
    /// this range ever moves back.
    pub read: Positions,
    /// Neither this window nor a later one reads the stream before this.
    pub needed_from: RestartPoint,
    /// How far the stream was indexed.
    pub indexed: Cursor,
    /// What the stream holds up to `indexed`.
    pub totals: Counts,
    /// How many more positions than records it has up to there, as some records have [made several blocks](Framing::InsideDividedRecord).
    #[serde(default, skip_serializing_if = "crate::notes::is_zero")]
    pub surplus_positions: u64,
    /// With a reach in lines: positions that earlier windows have taken for absent, as the stream had ended before them and
    /// was opened again only later. It is set until all are owned, and only from version 14 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reopened: Option<Positions>,
    /// If the stream has ended within a line or record, the framing with which it would be opened again. Only the next planner reads this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reopens_as: Option<Framing>,
    /// How far copies of the file have lately been behind each other. Only the next planner reads this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_lag_millis: Option<u64>,
    /// How long the last two deliveries to its copies took, which tells a steady lag from a single delay. Only the next planner reads this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_deliveries_millis: Option<[u64; 2]>,
}

impl StreamPlan {
    /// A stream of which nothing is indexed, and whose positions count from `first`.
    pub fn beginning_at(first: Position) -> Self {
        let totals = Counts { positions: first.0, ..Counts::default() };
        Self { owned: first..first, read: first..first, totals, ..Self::default() }
    }
}

/// The start of a block, by both of a stream's ways of addressing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestartPoint {
    /// The position of the block's first line or record.
    pub position: Position,
    /// The offset from which the source must be read to get it.
    pub offset: Offset,
}

impl Plan {
    /// A *group* is so many consecutive plans, of which the first has a multiple of this as its window. A reader that seeks a
    /// time reads one plan of each group, and a span with a wrong clock is forgotten with its group.
    pub const GROUP_LENGTH: u64 = 1_024;

    /// The [`Self::latest_start_nanos`] of the plan that follows `previous` and has these `summaries`.
    pub fn latest_start_after(previous: Option<&Self>, summaries: &[PartSummary]) -> Option<u64> {
        let in_group = previous.filter(|it| !it.window.next().0.is_multiple_of(Self::GROUP_LENGTH));
        let earlier = in_group.map_or(Some(0), |it| it.latest_start_nanos)?;
        summaries.iter().try_fold(earlier, |latest, it| Some(latest.max(it.latest_start_nanos?)))
    }

    /// A plan without parts, in which none of so many `streams` has been read.
    pub fn empty(window: WindowId, settings: Settings, streams: usize) -> Self {
        Self {
            window,
            version: Version::NEWEST,
            settings,
            revision: Default::default(),
            streams: vec![StreamPlan::default(); streams],
            early: Default::default(),
            early_read_end: Default::default(),
            first_plan_needed: Default::default(),
            shards: 0,
            shard_key: 0,
            errors_max: 0,
            table: None,
            time: Default::default(),
            indexed_until: Default::default(),
            reads_from: Default::default(),
            faults: None,
            outages: Default::default(),
            receivers: Default::default(),
            pending_cuts: Vec::new(),
            finished_below: Default::default(),
            part_summaries: Vec::new(),
            quiet_windows: 0,
            latest_start_nanos: None,
            stored_bytes: 0,
            output: Default::default(),
        }
    }

    /// The faults that later windows must still allow for. A plan of version 10 has only their outages.
    pub fn faults(&self) -> Faults {
        self.faults.clone().unwrap_or_else(|| Faults::after(&self.outages))
    }

    /// Whether no window follows.
    pub fn is_last(&self) -> bool {
        self.owns_the_rest() && self.table.as_ref().is_none_or(|it| !it.keeping.has_sequel)
    }

    /// Whether every stream has ended, and no position is left for another window.
    pub fn owns_the_rest(&self) -> bool {
        let is_done =
            |it: &StreamPlan| it.indexed.has_ended() && it.owned.end.0 == it.totals.positions;
        self.streams.iter().all(is_done)
    }

    /// Whether every stream has ended, and is indexed.
    pub fn has_ended(&self) -> bool {
        self.streams.iter().all(|it| it.indexed.has_ended())
    }

    /// Whether the window owns a [reopened](StreamPlan::reopened) position, whose trace may have spans before what is read.
    pub fn owns_reopened(&self) -> bool {
        self.streams.iter().any(|StreamPlan { owned, reopened, .. }| {
            reopened.as_ref().is_some_and(|it| it.start.max(owned.start) < it.end.min(owned.end))
        })
    }

    /// False only if neither this window nor an earlier one has had sampling policies, or has kept a trace on request.
    pub fn may_sample(&self) -> bool {
        self.settings.analysis.policies.is_some()
            || self.revision.has_removed_policies
            || self.last_request().is_some()
    }

    /// Whether a request to keep a trace is in force. One lasts for as long as its window is [watched](Self::watched_from).
    pub fn has_requests(&self) -> bool {
        self.last_request() >= Some(self.watched_from())
    }

    fn last_request(&self) -> Option<WindowId> {
        self.table.as_ref()?.keeping.last_listed_in
    }

    /// The settings by whose policies it judges traces, in the order of [`Revision::policies_apply`].
    pub fn judging_settings(&self) -> impl Iterator<Item = &Settings> {
        self.revision.replaced.iter().map(|it| &it.settings).chain([&self.settings])
    }

    /// The last finished windows, as far back as none has anything for any reader.
    pub fn quiet(&self) -> Range<WindowId> {
        WindowId(self.finished_below.0.saturating_sub(self.quiet_windows))..self.finished_below
    }

    /// The user's rules that may have made one of the window's spans an error.
    pub fn error_rules(&self) -> impl Iterator<Item = &Rule> {
        self.settings.error_rules.iter().chain(&self.revision.removed_rules)
    }

    /// The rules by which a reader should mark the errors in the window's traces.
    pub fn rules(&self) -> Rules {
        Rules::new(&self.error_rules().cloned().collect::<Vec<_>>())
    }

    /// How far back in time the window is sure to read from an error that had entered by `error`.
    /// That is less than the settings say for as long as a lookback that was raised is still growing.
    pub fn lookback_millis(&self, error: LogicalTime) -> Option<u64> {
        let kept = self.revision.kept_from.map_or(u64::MAX, |from| error.since(from));
        let kept = kept.max(self.revision.kept_millis.unwrap_or(0));
        self.settings.bounds.behind().millis.map(|millis| millis.min(kept))
    }

    /// Whether no span that enters from now on can be taken for one from before the reach was last shortened, or the
    /// policies were last replaced.
    pub fn is_past_change(&self) -> bool {
        self.revision.shortened_reach.is_none_or(|(at, _)| at < self.indexed_until)
            && self.revision.replaced.iter().all(|it| it.at.end < self.indexed_until)
    }

    /// The window looks among all its spans for those of the traces that were released or renewed from this window on.
    pub fn watched_from(&self) -> WindowId {
        let watched = self.table.as_ref().and_then(|it| it.watched.window());
        watched.map_or(self.first_plan_needed, |it| it.min(self.first_plan_needed))
    }

    /// Neither this window nor a later one counts the records of earlier windows than this.
    pub fn records_from(&self) -> WindowId {
        self.table.as_ref().map_or(self.window, |it| it.records_from)
    }

    /// Neither this window nor a later one counts the records that earlier windows than this have made of sampled traces.
    pub fn sampled_records_from(&self) -> WindowId {
        self.table.as_ref().map_or(self.window, TablePlan::sampled_records_from)
    }

    /// The window's shards, one for each part.
    pub fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        let count = self.shards;
        (0..count).filter_map(move |index| Shard::new(index, count))
    }

    /// With a reach in lines, the shard of the traces with this fingerprint, unless the window has no parts.
    #[inline]
    pub fn shard_of(&self, fingerprint: Fingerprint) -> Option<Shard> {
        Shard::of(fingerprint, self.shard_key, self.shards)
    }

    /// The shard that has the trace `id`, in the store that has this `secret`, unless the window has no parts.
    pub fn shard_of_trace(&self, id: TraceId, secret: Secret) -> Option<Shard> {
        match self.table {
            Some(_) => Shard::new(id.key(secret).shard(self.shards), self.shards),
            None => self.shard_of(id.fingerprint()),
        }
    }

    /// The reach in lines, if there is one, [in positions](crate::Distance::in_positions).
    pub fn reach_in_positions(&self) -> Option<u64> {
        let surpluses = self.streams.iter().map(|it| it.surplus_positions);
        self.settings.bounds.reach.in_positions(surpluses).lines
    }

    /// Whether a planner could have made this plan. A checksum shows only that a plan is what
    /// someone wrote. What passes this test is also safe to compute with.
    pub fn is_plausible(&self) -> bool {
        let owning = self.streams.iter().filter(|it| !it.owned.is_empty());
        let highest_owned = owning.map(|it| it.owned.end).max().unwrap_or_default();
        let is_sound = |StreamPlan { owned, read, indexed, totals, .. }: &StreamPlan| {
            let indexed_to = Position(totals.positions);
            let is_past_reach = |reach| indexed.has_ended() || highest_owned + reach <= indexed_to;
            [read.start, owned.start, owned.end, read.end, indexed_to].is_sorted()
                && totals.positions.max(totals.bytes).max(indexed.offset) <= i64::MAX as u64
                && (highest_owned.0 == 0
                    || self.settings.bounds.lines_alone().is_none_or(is_past_reach))
        };
        self.streams.iter().all(is_sound)
            && self.first_plan_needed.max(self.finished_below) <= self.window
            && self.revision.number <= i64::MAX as u64
            && self.shards <= u16::MAX.into()
            && self.table.is_some() == self.settings.bounds.reach.millis.is_some()
            && self
                .table
                .as_ref()
                .map_or(u64::from(self.shards) <= self.errors_max, |it| self.is_table_plausible(it))
            && [self.reads_from, self.indexed_until, self.time].is_sorted()
            && self.time.0 <= i64::MAX as u64
            && self.are_cuts_plausible()
    }

    fn is_table_plausible(&self, table: &TablePlan) -> bool {
        let TablePlan { sharding, follows, .. } = *table;
        let mut shardings = table.earlier_sharding.iter().chain([&sharding]);
        shardings.all(|it| (1..=u16::MAX.into()).contains(&it.count) && it.since <= self.window)
            && (self.shards == 0 || self.shards == sharding.count)
            && follows <= self.window
            && table.compares.as_ref().is_none_or(|it| it.end <= self.window.next())
            && self.are_window_horizons_in_order(table)
    }

    /// Whether nothing is given up that something else in this new plan still needs, and nothing is needed again that the
    /// `previous` plan has given up. The planner stores no other plan.
    pub fn are_horizons_in_order(&self, previous: Option<&Self>) -> bool {
        let Some(table) = &self.table else { return true };
        let given_up = |plan: &Self, table: &TablePlan| {
            let TablePlan { records_from, looks_back_from, searches_from, .. } = table;
            let sampled_from = table.sampled_records_from();
            [records_from.0, sampled_from.0, looks_back_from.0, searches_from.0, plan.reads_from.0]
        };
        let before = previous.and_then(|it| Some(given_up(it, it.table.as_ref()?)));
        self.are_window_horizons_in_order(table)
            && [table.remembers_from, table.looks_back_from, table.searches_from].is_sorted()
            && [table.owed_from, self.reads_from].iter().all(|&it| it <= self.indexed_until)
            && before.into_iter().flatten().zip(given_up(self, table)).all(|(old, new)| old <= new)
    }

    /// The part of that order which holds for every stored plan, also for one that stands in for a lost one.
    fn are_window_horizons_in_order(&self, table: &TablePlan) -> bool {
        let TablePlan { pending_from, unowned_from, verdicts_in, ref admits, .. } = *table;
        let needed = self.first_plan_needed..=self.window;
        table.sampled_records_from() <= self.watched_from()
            && [pending_from, unowned_from].iter().chain(&verdicts_in).all(|it| needed.contains(it))
            && [pending_from, admits.start, admits.end, self.window.next()].is_sorted()
    }

    fn are_cuts_plausible(&self) -> bool {
        let is_sound = |cut: &Cut| {
            let is_possible = |end: &StreamEnd| !end.is_final && end.is_possible();
            [self.indexed_until, cut.covers_until, cut.answered_at, self.time].is_sorted()
                && cut.ends.len() <= self.streams.len()
                && cut.ends.iter().all(is_possible)
        };
        let is_in_order = |a: &Cut, b: &Cut| {
            a.covers_until <= b.covers_until
                && a.answered_at <= b.answered_at
                && a.ends.len() <= b.ends.len()
                && a.ends.iter().zip(&b.ends).all(|(a, b)| a <= b)
        };
        self.pending_cuts.iter().all(is_sound) && self.pending_cuts.is_sorted_by(is_in_order)
    }
}

/// What was published as one part. A part that has to be made again must have the same digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct PartSummary {
    /// The part's window.
    pub window: WindowId,
    /// The part's shard.
    pub shard: u32,
    /// A hash of its text, however that is divided into pages and compressed.
    pub digest: u64,
    /// Its size in the store, pages included.
    pub bytes: u64,
    /// What it holds.
    pub output: OutputCounts,
    /// What it has left in the table of traces, if the store has one.
    #[serde(default)]
    pub table: Option<TableSummary>,
    /// How many [gaps](crate::Gaps) it was made under.
    #[serde(default)]
    pub gaps: u32,
    /// No span in it starts later, by its host's clock. That is not known of the parts of earlier releases.
    #[serde(default)]
    pub latest_start_nanos: Option<u64>,
}
crate::growable!(PartSummary);

impl PartSummary {
    /// Whether the part has no trace and no late record, and holds no trace of which it could have a snapshot.
    pub fn is_empty(&self) -> bool {
        self.output.is_empty() && self.table.is_none_or(|it| it.held == 0)
    }
}

/// How much was output. These counts are only ever shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[serde(remote = "Self")]
pub struct OutputCounts {
    /// Traces, late records aside.
    pub traces: u64,
    /// Late records: groups of spans that came after their trace was output.
    pub late_records: u64,
    /// The spans in late records.
    pub late_spans: u64,
    /// The traces that are possibly incomplete, for any reason.
    pub possibly_incomplete: u64,
    /// How many traces have each mark of [`Doubt::ALL`]. One trace may have several.
    #[serde(with = "crate::doubts::counts")]
    pub by_doubt: [u64; Doubt::ALL.len()],
    /// The traces that are not possibly incomplete, but [open-ended](crate::TraceNotes::is_open_ended).
    pub open_ended: u64,
    /// The traces of the class sampled, and their late records. No count above includes them.
    pub sampled_traces: u64,
    /// See [`Self::sampled_traces`].
    pub sampled_late_records: u64,
    /// The size in the store of all that is there only for the class sampled.
    pub sampled_bytes: u64,
    /// About how many sampled traces were left out by [shedding](crate::Shedding).
    pub shed_traces: u64,
    /// For each error rule of the settings, the error traces that have a span which it matches.
    pub by_rule: Matches<16>,
    /// For each sampling policy, the traces of either class that it has kept, or the assembled traces that it has dropped.
    pub by_policy: Matches<32>,
    /// The error traces that are not exported because of a `drop` policy.
    pub dropped_traces: u64,
    /// The error traces that are not exported because of the limit on exports.
    pub traces_over_limit: u64,
    /// The sampled traces that are not exported because of the limit on exports.
    pub sampled_over_limit: u64,
    /// The late records of those error traces.
    pub unexported_late_records: u64,
    /// The late records of those sampled traces.
    pub sampled_late_over_limit: u64,
    /// The traces of either class that were output and not exported, and were then given to exporters, on request or as they
    /// had outgrown a `drop` policy.
    pub resent_traces: u64,
    /// The traces that are to be kept because error traces link to them. One may count several times.
    pub linked_traces: u64,
}
crate::growable!(OutputCounts);

impl OutputCounts {
    /// The sum of these counts and `more`.
    pub fn and(self, more: Self) -> Self {
        Self {
            traces: self.traces.saturating_add(more.traces),
            late_records: self.late_records.saturating_add(more.late_records),
            late_spans: self.late_spans.saturating_add(more.late_spans),
            possibly_incomplete: self.possibly_incomplete.saturating_add(more.possibly_incomplete),
            by_doubt: std::array::from_fn(|n| self.by_doubt[n].saturating_add(more.by_doubt[n])),
            open_ended: self.open_ended.saturating_add(more.open_ended),
            sampled_traces: self.sampled_traces.saturating_add(more.sampled_traces),
            sampled_late_records: self
                .sampled_late_records
                .saturating_add(more.sampled_late_records),
            dropped_traces: self.dropped_traces.saturating_add(more.dropped_traces),
            traces_over_limit: self.traces_over_limit.saturating_add(more.traces_over_limit),
            sampled_over_limit: self.sampled_over_limit.saturating_add(more.sampled_over_limit),
            unexported_late_records: self
                .unexported_late_records
                .saturating_add(more.unexported_late_records),
            sampled_late_over_limit: self
                .sampled_late_over_limit
                .saturating_add(more.sampled_late_over_limit),
            resent_traces: self.resent_traces.saturating_add(more.resent_traces),
            linked_traces: self.linked_traces.saturating_add(more.linked_traces),
            sampled_bytes: self.sampled_bytes.saturating_add(more.sampled_bytes),
            shed_traces: self.shed_traces.saturating_add(more.shed_traces),
            by_rule: self.by_rule.and(more.by_rule),
            by_policy: self.by_policy.and(more.by_policy),
        }
    }

    /// Whether no trace and no late record of either class is counted.
    pub fn is_empty(&self) -> bool {
        [self.traces, self.late_records, self.sampled_traces, self.sampled_late_records] == [0; 4]
            && self.resent_traces == 0
    }

    /// These counts, which were made under the `old` settings, as they stand under the `new` ones. The matches of rules and of
    /// policies begin at zero if their list has changed.
    #[must_use]
    pub fn carried_over(mut self, old: &Settings, new: &Settings) -> Self {
        if old.error_rules != new.error_rules {
            self.by_rule = Matches::default();
        }
        if old.analysis.policies != new.analysis.policies {
            self.by_policy = Matches::default();
        }
        self
    }

    /// How many traces and how many late records, of both classes, are for exporters.
    pub fn exported(&self) -> (u64, u64) {
        let (sampled, sampled_late) = self.exported_sampled();
        (
            self.traces.saturating_sub(self.dropped_traces + self.traces_over_limit)
                + sampled
                + self.resent_traces,
            self.late_records.saturating_sub(self.unexported_late_records) + sampled_late,
        )
    }

    /// How many sampled traces, and how many of their late records, are for exporters.
    pub fn exported_sampled(&self) -> (u64, u64) {
        (
            self.sampled_traces.saturating_sub(self.sampled_over_limit),
            self.sampled_late_records.saturating_sub(self.sampled_late_over_limit),
        )
    }

    /// Counts one more trace.
    pub fn add_trace(&mut self, doubts: Doubts, is_open_ended: bool) {
        self.traces += 1;
        self.open_ended += u64::from(is_open_ended && doubts.is_empty());
        self.possibly_incomplete += u64::from(!doubts.is_empty());
        doubts.iter().for_each(|doubt| self.by_doubt[doubt as usize] += 1);
    }

    /// These counts, and what `parts` hold.
    pub fn plus(self, parts: &[PartSummary]) -> Self {
        parts.iter().fold(self, |sum, part| sum.and(part.output))
    }
}
