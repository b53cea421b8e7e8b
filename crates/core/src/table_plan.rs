//! What plans tell the table of traces, and what its parts tell the planner.

use std::ops::Range;

use etg_stream::{LogicalTime, RealTime};
use serde::{Deserialize, Serialize};

use super::learned::{Answers, Verdicts};
use crate::{Exposures, Horizon, Keeping, LatestClock, Shedding, Wave, WindowId};

/// The share of a [`Plan`](crate::Plan) that only the table of traces needs.
///
/// # How far back
///
/// | Field | Is the start of | Before it |
/// |---|---|---|
/// | [`Self::owed_from`] | The spans that are yet to be decided on | Every error has been taken in |
/// | [`Self::searches_from`] | The blocks from which a new error gets its spans | A span is not fetched, and marks its trace |
/// | [`Self::looks_back_from`] | A new error's lookback | A span is not looked for |
/// | [`Self::remembers_from`] | The lookback of any trace that is still held | Postings count as [expired](ExpiredPostings) |
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TablePlan {
    /// How the traces are divided. A window has a part for each shard, or none if nothing happens in it.
    pub sharding: Sharding,
    /// How they were divided before, until every new shard has saved a checkpoint.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_sharding: Option<Sharding>,
    /// The window after the last one that has parts.
    pub follows: WindowId,
    /// The window takes in the errors that these plans list. That is just its own, unless so many errors wait to
    /// be owned that their rows would not fit the assemblers' memory, as in a backlog. Each is then taken in
    /// shortly before it is owned.
    pub admits: Range<WindowId>,
    /// To find slow traces of short spans, the window compares the times that these plans list with those of the whole lookback. That
    /// is costly, so it is put off until one of their blocks is owned. Set from version 14 on, if there are policies.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compares: Option<Range<WindowId>>,
    /// No earlier plan lists the first error of a trace that is not released yet.
    pub pending_from: WindowId,
    /// No earlier plan lists a block that this window or a later one owns.
    pub unowned_from: WindowId,
    /// The windows that were output within the lookback: see [`Plan::watched_from`](crate::Plan::watched_from). Plans
    /// before version 14 have none. Once the lookback is turned off, it lasts until all that was listed by then is owned.
    #[serde(default, skip_serializing_if = "Horizon::is_none")]
    pub watched: Horizon,
    /// The windows whose traces may still have spans in senders' queues. Their records count even if retention has deleted
    /// those traces. Only plans that have [`Self::watched`], for OTLP, have it.
    #[serde(default, skip_serializing_if = "Horizon::is_none")]
    pub within_patience: Horizon,
    /// The records of earlier windows than this no longer count.
    pub records_from: WindowId,
    /// Records of sampled traces from earlier windows than this no longer count. See [`Self::sampled_records_from`].
    #[serde(default)]
    pub sampled_expired_below: WindowId,
    /// Which sampled traces the window leaves out.
    #[serde(default, skip_serializing_if = "Shedding::is_none")]
    pub shedding: Shedding,
    /// The time by which the limits on rates go. It is recorded from version 14 on, if there are policies or a limit on exports.
    #[serde(default, skip_serializing_if = "RealTime::is_empty")]
    pub real_time: RealTime,
    /// No span that this window or a later one owns was due to enter before this time.
    pub owed_from: LogicalTime,
    /// The lookback of a trace whose first error this window admits starts at this time.
    pub looks_back_from: LogicalTime,
    /// Such a trace gets the blocks from this time on, however long it is held. If it has anything in an earlier block
    /// of its lookback, it is marked.
    pub searches_from: LogicalTime,
    /// No trace that is not released yet has a lookback that starts before this time.
    pub remembers_from: LogicalTime,
    /// Which postings from before that time are still kept.
    #[serde(default, skip_serializing_if = "ExpiredPostings::is_none")]
    pub expired_postings: ExpiredPostings,
    /// When the newest span ended that entered before `looks_back_from`, in milliseconds on its host's clock.
    /// A trace that began before that may have had spans which can no longer be found.
    pub forgotten_until_millis: u64,
    /// As `forgotten_until_millis`, for hosts whose clocks are ahead. It would make all other traces seem old, so it marks
    /// no trace, and only decides which are looked up in the [`ExpiredPostings`].
    #[serde(default)]
    pub forgotten_ahead_until_millis: u64,
    /// When the newest block was indexed that this plan or an earlier one lists, on its collector's wall clock.
    #[serde(default)]
    pub indexed_at_millis: u64,
    /// Tells which spans were delayed, among the blocks that this plan lists. Before version 14, only their collectors' clocks do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_clock: Option<LatestClock>,
    /// Set while the log of requests is too small for the lookback: how far back it reaches.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_millis: Option<u64>,
    /// The log of requests is nearly full. It is trimmed only behind checkpoints, so this window is to be followed by one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_log_tight: bool,

    /// The plan that has the verdicts by which the window decides, unless nothing was learned yet. It is this plan if
    /// they have changed, or if the last that had them is no longer needed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verdicts_in: Option<WindowId>,
    /// Those verdicts, if this is that plan.
    #[serde(default, skip_serializing_if = "Verdicts::is_empty")]
    pub verdicts: Verdicts,
    /// The answers that have come since those verdicts. They decide nothing yet, and are for the next leader, which reads
    /// no part of a finished window.
    #[serde(default, skip_serializing_if = "Answers::is_empty")]
    pub answers: Answers,
    /// Any row may have become due: the settings have changed, an open end was excused, or senders have had time to retry after a full log.
    pub examines_all: bool,
    /// Set while rows may have to wait for senders, although their blocks are owned. The wait is now over for the traces
    /// whose last new span had entered by the end of this, and not by its start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settles: Option<Range<LogicalTime>>,
    /// Set while the traces that have waited for senders are released in pieces.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wave: Option<Wave>,
    /// The windows are behind, so no [look](crate::Look) at a healthy trace is to begin. No part depends on this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub puts_off_learning: bool,
    /// The plan lists a piece of a backlog.
    pub is_catching_up: bool,
    /// What the newest finished window had left in the table.
    pub finished: TableSummary,
    /// The senders for which only their own traces wait.
    #[serde(default, skip_serializing_if = "Exposures::is_empty")]
    pub exposures: Exposures,
    /// The traces that are kept on request.
    #[serde(default, skip_serializing_if = "Keeping::is_unused")]
    pub keeping: Keeping,
}

impl TablePlan {
    /// The records that earlier windows than this have made of sampled traces no longer count.
    pub fn sampled_records_from(&self) -> WindowId {
        self.records_from.max(self.sampled_expired_below)
    }
}

/// Postings outlive the lookback, so that a trace which has lost spans to it can be marked even if the spans that it has
/// all entered recently, as the copy in a retried request does.
///
/// Each element is the [`TablePlan::remembers_from`] and the [`first_plan_needed`](crate::Plan::first_plan_needed) of an
/// earlier plan, oldest first. Plans before version 12 have none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiredPostings(Vec<(LogicalTime, WindowId)>);

impl ExpiredPostings {
    /// For so long an OpenTelemetry Collector retries a request by default.
    const RETRY_MILLIS: u64 = 300_000;
    /// The time for which they are kept moves on in so many steps.
    const STEPS: u64 = 8;

    fn is_none(&self) -> bool {
        self.0.is_empty()
    }

    /// The first window whose postings are kept.
    pub fn kept_from(&self) -> Option<WindowId> {
        self.0.first().map(|it| it.1)
    }

    /// For how long before the `start` of the lookback they are kept.
    pub fn millis_before(&self, start: LogicalTime) -> u64 {
        self.0.first().map_or(0, |it| start.since(it.0))
    }

    /// The value for the next plan, whose lookback of `lookback_millis` starts at `start`. Expired postings are kept for as long
    /// as a sender usually retries, but for at least one lookback and at most four. If they are few, they are kept for `affordable_millis`.
    #[must_use]
    pub fn next(
        &self,
        start: (LogicalTime, WindowId),
        lookback_millis: u64,
        affordable_millis: u64,
    ) -> Self {
        let usual_millis =
            Self::RETRY_MILLIS.clamp(lookback_millis, lookback_millis.saturating_mul(4));
        let millis = usual_millis.max(affordable_millis);
        let mut starts = self.0.clone();
        if starts.last().is_none_or(|last| start.0.since(last.0) > millis / Self::STEPS) {
            starts.push(start);
        }
        let old = starts.partition_point(|it| it.0.plus(millis) <= start.0);
        Self(starts.split_off(old.saturating_sub(1)))
    }
}

/// A division of all traces into shards, by their keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sharding {
    /// The first window that is divided in this way.
    pub since: WindowId,
    /// How many shards there are.
    pub count: u32,
}

/// The state of one shard's table after a window, or of all of them. Nothing in it changes what that window
/// has output, so it is no part of a digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TableSummary {
    /// How many traces are held: their first error entered over a reach ago, and they are not released.
    pub held: u64,
    /// No hold of theirs runs out before this time. It has come if some of them still lack a snapshot.
    /// It is earlier if the table needs a window for a [look](crate::Look) at a healthy trace.
    pub next_due: Option<LogicalTime>,
    /// What its rows still need, if it has any.
    pub needs: Option<Needs>,
    /// The postings and records of all earlier windows than this are in a checkpoint.
    pub saved_below: WindowId,
    /// So are the postings of all that entered before this time.
    pub saved_until: LogicalTime,
    /// A checkpoint has all that the rows need of the blocks that entered before this time.
    pub pulls_from: LogicalTime,
    /// A later window than those has listed a block or made a record.
    pub has_unsaved: bool,
    /// Something that was saved is lost, and so are its blocks. The table has marked traces for that, which an
    /// earlier one may not have done in the same window.
    pub is_degraded: bool,
    /// Its rows want much from old blocks, which the next windows are to pull.
    pub has_deferred: bool,
    /// While rows [wait for senders](TablePlan::settles), about the size of their spans.
    #[serde(default)]
    pub held_bytes: u64,
    /// When the first error of the oldest held trace entered.
    #[serde(default)]
    pub held_since: Option<LogicalTime>,
}
crate::growable!(TableSummary);

/// How far back some rows reach. Each field is the least of that field in the plans that made them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// The start of its [`TablePlan::admits`].
    pub window: WindowId,
    /// Its [`TablePlan::owed_from`].
    pub owed_from: LogicalTime,
    /// Its [`TablePlan::searches_from`].
    pub searches_from: LogicalTime,
    /// Its [`TablePlan::looks_back_from`].
    pub looks_back_from: LogicalTime,
}

impl Needs {
    /// What the rows need that the window of `plan` makes.
    pub fn of(plan: &TablePlan) -> Self {
        Self {
            window: plan.admits.start,
            owed_from: plan.owed_from,
            searches_from: plan.searches_from,
            looks_back_from: plan.looks_back_from,
        }
    }

    /// What the rows of both need.
    pub fn and(self, more: Self) -> Self {
        Self {
            window: self.window.min(more.window),
            owed_from: self.owed_from.min(more.owed_from),
            searches_from: self.searches_from.min(more.searches_from),
            looks_back_from: self.looks_back_from.min(more.looks_back_from),
        }
    }
}

impl TableSummary {
    /// The summary of both shards together.
    pub fn and(self, more: Self) -> Self {
        Self {
            held: self.held.saturating_add(more.held),
            next_due: self.next_due.into_iter().chain(more.next_due).min(),
            needs: self.needs.into_iter().chain(more.needs).reduce(Needs::and),
            saved_below: self.saved_below.min(more.saved_below),
            saved_until: self.saved_until.min(more.saved_until),
            pulls_from: self.pulls_from.min(more.pulls_from),
            has_unsaved: self.has_unsaved || more.has_unsaved,
            is_degraded: self.is_degraded || more.is_degraded,
            has_deferred: self.has_deferred || more.has_deferred,
            held_bytes: self.held_bytes.saturating_add(more.held_bytes),
            held_since: self.held_since.into_iter().chain(more.held_since).min(),
        }
    }
}
