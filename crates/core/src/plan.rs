//! A window's plan: all that its output depends on, besides the streams' bytes.
//!
//! The plans form a log. Each is stored together with the [`BlockEntry`](crate::BlockEntry) of every
//! block that was indexed since the plan before it, and no block is listed twice. The blocks that a
//! window reads are therefore found in the plans from [`Plan::first_plan_needed`] up to its own.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    CarriedSummary, Counts, Cursor, Cut, Doubt, Doubts, Fingerprint, KnownReceivers, LogicalTime,
    Offset, Outages, Position, Positions, Revision, Rule, Rules, Settings, Shard, StreamEnd,
    WindowId,
};

/// The plan of one window. That it exists is the evidence that the window's traces are whole. The
/// newest plan is also the checkpoint from which a planner resumes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Which window this is.
    pub window: WindowId,
    /// The settings in force. For a while after a change, they have the larger of the old and the new
    /// reach, lookback and hold.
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
    /// How many parts the window before has, if they hand any traces on to this one. Otherwise 0.
    #[serde(default)]
    pub carried_parts: u32,
    /// The window leaves all decisions on held traces to a later one, even on those that are due. It
    /// owns nothing and has no new range, so its parts only hand on the lists that they were handed.
    #[serde(default)]
    pub is_postponed: bool,

    /// The logical time at which the plan was made.
    pub time: LogicalTime,
    /// Everything that entered any stream before this time had been indexed by then.
    pub indexed_until: LogicalTime,
    /// Nothing that the window reads entered its stream before this time.
    pub reads_from: LogicalTime,
    /// The same for the window's own lookback alone, without what it reads for the sake of held traces.
    /// A trace that it holds needs only this much. If that trace kept `reads_from` instead, then holds
    /// that overlap would pass the oldest time on to each other, and the lookback would never move.
    pub looks_back_from: LogicalTime,
    /// The outages that later windows must still allow for.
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
    /// Where the read range of the window before ended.
    pub new_from: Position,
    /// Neither this window nor a later one reads the stream before this.
    pub needed_from: RestartPoint,
    /// How far the stream was indexed.
    pub indexed: Cursor,
    /// What the stream holds up to `indexed`.
    pub totals: Counts,
}

/// The start of a block, by both of a stream's ways of addressing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestartPoint {
    /// The position of the block's first line or record.
    pub position: Position,
    /// The offset from which the source must be read to get it.
    pub offset: Offset,
}

impl StreamPlan {
    /// What is read from before the owned range.
    pub fn lookback(&self) -> Positions {
        self.read.start..self.owned.start
    }

    /// What no earlier window has read.
    pub fn new_range(&self) -> Positions {
        self.new_from..self.read.end
    }
}

impl Plan {
    /// Whether every stream has ended, and no position is left for another window.
    pub fn is_last(&self) -> bool {
        let is_done =
            |it: &StreamPlan| it.indexed.has_ended() && it.owned.end.0 == it.totals.positions;
        self.streams.iter().all(is_done)
    }

    /// Whether the window's parts may hand traces on to the next window.
    pub fn may_carry(&self) -> bool {
        self.settings.hold.is_some() && self.shards > 0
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

    /// The window's shards, one for each part.
    pub fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        let count = self.shards;
        (0..count).filter_map(move |index| Shard::new(index, count))
    }

    /// The shard of the traces with this fingerprint, unless the window has no parts.
    #[inline]
    pub fn shard_of(&self, fingerprint: Fingerprint) -> Option<Shard> {
        Shard::of(fingerprint, self.shard_key, self.shards)
    }

    /// Whether a planner could have made this plan. A checksum shows only that a plan is what
    /// someone wrote. What passes this test is also safe to compute with.
    pub fn is_plausible(&self) -> bool {
        let owning = self.streams.iter().filter(|it| !it.owned.is_empty());
        let highest_owned = owning.map(|it| it.owned.end).max().unwrap_or_default();
        let is_sound = |StreamPlan { owned, read, new_from, indexed, totals, .. }: &StreamPlan| {
            let indexed_to = Position(totals.positions);
            let is_past_reach = |reach| indexed.has_ended() || highest_owned + reach <= indexed_to;
            [read.start, owned.start, owned.end, read.end, indexed_to].is_sorted()
                && (owned.start..=read.end).contains(new_from)
                && totals.positions.max(totals.bytes).max(indexed.offset) <= i64::MAX as u64
                && (highest_owned.0 == 0
                    || self.settings.bounds.lines_alone().is_none_or(is_past_reach))
        };
        let has_no_work = |it: &StreamPlan| it.owned.is_empty() && it.new_range().is_empty();
        self.streams.iter().all(is_sound)
            && (!self.is_postponed || self.streams.iter().all(has_no_work) && !self.is_last())
            && self.first_plan_needed.max(self.finished_below) <= self.window
            && self.revision.number <= i64::MAX as u64
            && u64::from(self.shards)
                <= self.errors_max.max(self.carried_parts.into()).min(u16::MAX.into())
            && self.carried_parts <= if self.window.0 == 0 { 0 } else { u16::MAX.into() }
            && [self.reads_from, self.looks_back_from, self.indexed_until, self.time].is_sorted()
            && self.time.0 <= i64::MAX as u64
            && self.are_cuts_plausible()
    }

    fn are_cuts_plausible(&self) -> bool {
        let is_sound = |cut: &Cut| {
            let is_possible = |end: &StreamEnd| !end.is_final && end.offset <= i64::MAX as u64;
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
    /// The traces that it hands on to the next window.
    #[serde(default)]
    pub carried: CarriedSummary,
    /// How many [gaps](crate::Gaps) it was made under.
    #[serde(default)]
    pub gaps: u32,
}

/// How much was output. These counts are only ever shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct OutputCounts {
    /// Traces, late records aside.
    pub traces: u64,
    /// Late records: groups of spans that came after their trace was output.
    pub late_records: u64,
    /// The spans in late records.
    pub late_spans: u64,
    /// The traces that are possibly incomplete, for any reason.
    pub possibly_incomplete: u64,
    /// The same for each reason in [`Doubt::ALL`]. One trace may have several.
    pub by_doubt: [u64; Doubt::ALL.len()],
}

impl OutputCounts {
    /// The sum of these counts and `more`.
    pub fn and(self, more: Self) -> Self {
        Self {
            traces: self.traces.saturating_add(more.traces),
            late_records: self.late_records.saturating_add(more.late_records),
            late_spans: self.late_spans.saturating_add(more.late_spans),
            possibly_incomplete: self.possibly_incomplete.saturating_add(more.possibly_incomplete),
            by_doubt: std::array::from_fn(|n| self.by_doubt[n].saturating_add(more.by_doubt[n])),
        }
    }

    /// Counts one more trace.
    pub fn add_trace(&mut self, doubts: Doubts) {
        self.traces += 1;
        self.possibly_incomplete += u64::from(!doubts.is_empty());
        doubts.iter().for_each(|doubt| self.by_doubt[doubt as usize] += 1);
    }

    /// These counts, and what `parts` hold.
    pub fn plus(self, parts: &[PartSummary]) -> Self {
        parts.iter().fold(self, |sum, part| sum.and(part.output))
    }
}
