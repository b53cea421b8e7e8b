//! One row of the table, and the decision on it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::plan::{Needs, TablePlan};
use super::records::{BlockId, Past, Posting};
use crate::time::FAILOVER_MILLIS;
use crate::{Doubt, Doubts, EntryHash, EntryKind, LogicalTime, Plan, TraceId, WindowId};

/// A trace with more [`held_bytes`] than this, about 5,000 usual spans, is not held.
pub const TRACE_BYTES_MAX: u64 = 4 << 20;
/// A row remembers no more hashes of spans than this, and no more entries that are ahead.
pub const HASHES_MAX: usize = 32 << 10;
/// A trace with so many spans is taken for an ID that has leaked into unrelated requests. Gathering all of it
/// would delay every other trace, so where it could be held, it gets only what entered within a reach
/// before its error, and the rest of the reach makes late records.
pub const LEAKED_SPANS_MIN: u64 = 256 << 10;

/// What a span counts towards [`TRACE_BYTES_MAX`], if it has so many bytes with its resource and scope.
pub fn held_bytes(span_bytes: usize) -> u64 {
    span_bytes as u64 + 256
}

/// What the decisions of one window depend on, besides a row.
#[derive(Clone, Copy, Debug)]
pub struct Window<'a> {
    /// Its plan.
    pub plan: &'a Plan,
    /// That plan's share for the table.
    pub table: &'a TablePlan,
    /// The blocks that are listed, and left for later windows to own, with the times when they entered.
    pub unowned: &'a BTreeMap<BlockId, Range<LogicalTime>>,
    /// Whether all streams have ended.
    pub has_ended: bool,
    /// Whether it is the last window.
    pub is_last: bool,
}

impl Window<'_> {
    fn reach(&self) -> u64 {
        self.plan.settings.bounds.reach.millis.unwrap_or(0)
    }

    fn hold(&self) -> u64 {
        self.plan.settings.hold.as_ref().map_or(0, |it| it.millis)
    }

    /// Whether the log of requests is too small for the errors of all held traces to stay in it.
    pub fn may_outlast_log(&self) -> bool {
        self.table.kept_millis.is_some_and(|kept| kept < self.hold() + 3 * self.reach())
    }

    /// A row is worth saving if it has a span that entered before this time. A trace that keeps the reach is released
    /// two reaches after its first span, and would be saved in vain. Where rows are many, saving takes more time than
    /// is free, and is left until the usual timeouts are over too.
    pub fn saves_rows_before(&self, are_many: bool) -> LogicalTime {
        self.plan.indexed_until.minus(self.reach() / 2 * if are_many { 11 } else { 5 })
    }

    /// Whether any trace can be held for longer than the reach.
    pub fn can_hold(&self) -> bool {
        self.hold() > self.reach()
    }

    /// When the hold runs out for a trace whose first error had entered by `first_error`.
    ///
    /// An awaited span cannot enter while the streams are out of reach or the log is full. So a hold that would
    /// run out during such a time lasts until producers have had time to retry.
    pub fn hold_limit(&self, first_error: LogicalTime) -> LogicalTime {
        let reach = self.reach();
        let (outages, hold) = (&self.plan.outages, self.hold().max(reach));
        let limit = outages.deadline(first_error.plus(hold - reach), reach);
        // A log that is full again and again must not stop the output.
        let due = first_error.plus(hold);
        let retried = outages.last_retried(due).min(due.plus(FAILOVER_MILLIS + reach));
        if self.can_hold() { limit.max(retried) } else { limit }
    }

    /// Whether `time` has come. In the last window, every time has.
    pub fn has_come(&self, time: LogicalTime) -> bool {
        time <= self.plan.indexed_until || self.is_last
    }

    fn is_ripe(&self, block: BlockId) -> bool {
        self.has_ended
            || self.has_come(self.plan.outages.deadline(self.unowned[&block].end, self.reach()))
    }
}

/// What all rows have in common whose first error one window admits.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// What they need.
    pub needs: Needs,

    /// That plan's [`TablePlan::forgotten_until_millis`].
    pub forgotten_until_millis: u64,
    /// That plan's [`TablePlan::indexed_at_millis`].
    pub indexed_at_millis: u64,
}

impl Origin {
    /// The [`Findings::age_millis`] of a trace whose first span began at this time on its host's clock. An age of
    /// over a day is taken to come from a replay or a wrong clock, and says nothing.
    pub fn age_millis(&self, start_millis: u64) -> u64 {
        const DAY_MILLIS: u64 = 24 * 3_600_000;
        Some(self.indexed_at_millis.saturating_sub(start_millis))
            .filter(|&it| it < DAY_MILLIS)
            .unwrap_or(0)
    }
}

/// A trace that has an error.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    /// The trace.
    pub id: TraceId,
    /// Whether it is released.
    pub state: State,
    /// What was pulled from owned blocks. A rebuilt table finds it again, in a checkpoint or by a search.
    pub pulled: Pulled,
    ahead: Vec<(BlockId, EntryHash)>,
    /// Entries ahead of which only the number is known: those that were listed before the row was made, and
    /// those of a trace that has too many.
    unread: Vec<Posting>,
}

/// Whether a trace is released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum State {
    /// It is not.
    Pending(Pending),
    /// It is, and has a row only during one window that may find late spans of it.
    Released(Box<Released>),
}

/// A trace that is not output yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pending {
    /// The first window that has admitted an error of it.
    pub since: WindowId,
    /// By when its first error had entered, and the block of that error.
    pub first_error: (LogicalTime, BlockId),
    /// After when its first error entered.
    pub first_error_after: LogicalTime,
    /// As [`Past::shown`].
    pub shown: Option<(WindowId, u32)>,
}

/// A trace that an earlier window has output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Released {
    /// Its records.
    pub past: Past,
    /// Its spans may be copies of late spans from before the lookback.
    pub may_be_old: bool,
    /// The current window lists an error of it.
    pub has_failed_again: bool,
}

/// A summary of the spans that a row has from owned blocks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pulled {
    /// The lookback has been searched, so no owned block has anything else.
    pub is_complete: bool,
    /// The blocks that were pulled from, in order.
    pub blocks: Vec<BlockId>,
    /// When the oldest of those blocks entered.
    pub oldest: Option<Range<LogicalTime>>,

    /// By when the newest had entered.
    pub newest: LogicalTime,
    /// The hashes of the spans, unless they are more than [`HASHES_MAX`], and of the links. They are sorted.
    pub hashes: Vec<EntryHash>,
    /// The [`held_bytes`] of the spans without their copies.
    pub bytes: u64,
    /// It has had too many spans to remember them.
    pub has_overflowed: bool,
    /// The reasons for doubt that pulling has found.
    pub doubts: Doubts,
}

impl Pulled {
    /// Takes in an entry of `block`, which entered at these times. A span has so many `bytes`.
    pub fn add(
        &mut self,
        block: BlockId,
        entered: &Range<LogicalTime>,
        hash: EntryHash,
        bytes: usize,
    ) {
        if self.blocks.last() != Some(&block)
            && let Err(place) = self.blocks.binary_search(&block)
        {
            self.blocks.insert(place, block);
        }
        if self.oldest.as_ref().is_none_or(|it| (entered.end, entered.start) < (it.end, it.start)) {
            self.oldest = Some(entered.clone());
        }

        self.newest = self.newest.max(entered.end);
        self.doubts =
            self.doubts.with(Doubt::UndecodableSpan, hash.kind() == EntryKind::Undecodable);
        let place = self.hashes.binary_search(&hash).err();
        if let Some(place) = place.filter(|_| !self.has_overflowed) {
            self.hashes.insert(place, hash);
        }
        let is_new = place.is_some();
        self.bytes += if is_new && hash.kind() == EntryKind::Span { held_bytes(bytes) } else { 0 };
        if self.hashes.len() > HASHES_MAX {
            (self.hashes, self.has_overflowed) = (Vec::new(), true);
        }
    }

    /// Whether it remembers an entry with this `hash`.
    #[inline]
    pub fn has(&self, hash: EntryHash) -> bool {
        self.hashes.binary_search(&hash).is_ok()
    }

    /// Whether the trace is too large to be held.
    pub fn is_large(&self) -> bool {
        self.bytes > TRACE_BYTES_MAX || self.has_overflowed
    }
}

/// What a window must do with a pending row that it has touched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NextStep {
    /// Nothing, as the trace has a span that entered less than a reach ago.
    Wait,
    /// Look at the spans that were pulled, and [decide](Row::decide).
    Examine,
    /// Pull the spans that are ahead too, and then do so.
    PullAhead,
}

/// What an assembler has seen in the spans of a trace.
#[derive(Clone, Copy, Debug, Default)]
pub struct Findings {
    /// How many they are, without copies.
    pub spans: u32,
    /// They are over [`TRACE_BYTES_MAX`], and so were not searched for open ends.
    pub is_large: bool,
    /// They give evidence of a span that has not come: see the crate `etg-hold`.
    pub has_open_ends: bool,
    /// The duration of the longest.
    pub longest_millis: u64,
    /// The time from the first start to the last.
    pub starts_millis: u64,
    /// The time from the first start until the first error was indexed, by the clocks of their hosts.
    pub age_millis: u64,
    /// One of them began before [`Origin::forgotten_until_millis`], so the trace may have had spans then.
    pub has_old_start: bool,
    /// One of the errors began before that time too, or was due within a lookback of it, and so should have found those spans.
    pub has_old_error: bool,
}

/// What becomes of a pending trace in one window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// It is output, with these marks.
    Release(Doubts),
    /// It stays.
    Hold,
    /// It stays, and a snapshot of it is worth storing.
    Show,
}

impl Row {
    /// The row for an error of `id` in `block`, which entered at these times. The window `since` admits it.
    pub fn pending(
        id: TraceId,
        since: WindowId,
        block: BlockId,
        entered: &Range<LogicalTime>,
    ) -> Self {
        let first_error = (entered.end, block);
        let pending = Pending { since, first_error, first_error_after: entered.start, shown: None };
        Self::new(id, State::Pending(pending))
    }

    /// The row of a trace that is released.
    pub fn released(id: TraceId, past: Past, may_be_old: bool) -> Self {
        let mut row = Self::new(
            id,
            State::Released(Box::new(Released { past, may_be_old, has_failed_again: false })),
        );
        row.pulled.is_complete = true;
        row
    }

    /// The same if `plan` lists a further error of it. Its spans were looked for only within the lookback of its
    /// last error, so if that has passed, the lookback of this one must be searched.
    pub fn failed_again(id: TraceId, past: Past, plan: &Plan) -> Self {
        let is_leak = past.release.is_some_and(|(_, has_all_listed)| !has_all_listed);
        let is_complete = past.failed_in >= Some(plan.first_plan_needed) || is_leak;
        let released = Released { past, may_be_old: true, has_failed_again: true };
        let pulled = Pulled { is_complete, ..Pulled::default() };
        Self { pulled, ..Self::new(id, State::Released(Box::new(released))) }
    }

    /// Whether `block` can have anything of the trace that is not output yet.
    #[inline]
    pub fn wants(&self, block: BlockId) -> bool {
        let State::Released(released) = &self.state else { return true };
        released.past.lacks(block)
    }

    /// The marks of a late record. It has one if spans that belong in it were dropped.
    pub fn late_doubts(&self) -> Doubts {
        let has_dropped = self.pulled.doubts.iter().any(|it| it == Doubt::LookbackShortened);
        Doubts::default().with(Doubt::LookbackShortened, has_dropped)
    }

    fn new(id: TraceId, state: State) -> Self {
        Self { id, state, pulled: Pulled::default(), ahead: Vec::new(), unread: Vec::new() }
    }

    /// Its state, unless it is released.
    pub fn as_pending(&self) -> Option<&Pending> {
        match &self.state {
            State::Pending(pending) => Some(pending),
            State::Released(_) => None,
        }
    }

    /// About the memory that it holds besides itself.
    pub fn heap_bytes(&self) -> usize {
        let released = match &self.state {
            State::Pending(_) => 0,
            State::Released(it) => size_of::<Released>() + size_of_val(&it.past.hashes[..]),
        };
        16 * (self.ahead.capacity() + self.unread.capacity())
            + 8 * (self.pulled.blocks.capacity() + self.pulled.hashes.capacity())
            + released
    }

    /// Takes in a further error, as for [`Self::pending`].
    pub fn add_error(&mut self, block: BlockId, entered: &Range<LogicalTime>) {
        if let State::Pending(pending) = &mut self.state {
            pending.first_error = pending.first_error.min((entered.end, block));
            pending.first_error_after = pending.first_error_after.min(entered.start);
        }
    }

    /// Takes in an entry of a block that is not owned yet.
    #[inline]
    pub fn add_ahead(&mut self, block: BlockId, hash: EntryHash) {
        if self.as_pending().is_none() {
            return;
        }
        self.ahead.push((block, hash));
        if self.ahead.len() > HASHES_MAX {
            self.ahead.sort_unstable_by_key(|it| it.0);
            let blocks = self.ahead.chunk_by(|a, b| a.0 == b.0);
            self.unread
                .extend(blocks.map(|it| Posting { block: it[0].0, entries: it.len() as u32 }));
            self.ahead = Vec::new();
        }
    }

    /// Takes in the postings of blocks that are not owned yet, and were listed before the row was made.
    pub fn set_earlier_ahead(&mut self, postings: impl Iterator<Item = Posting>) {
        let Some(since) = self.as_pending().map(|it| it.since) else { return };
        self.ahead.retain(|(block, _)| block.window() >= since);
        self.unread.retain(|it| it.block.window() >= since);
        self.unread.extend(postings);
    }

    /// Forgets all that is ahead, and returns the blocks that have it.
    pub fn take_ahead(&mut self) -> BTreeSet<BlockId> {
        let unread = self.unread.drain(..).map(|posting| posting.block);
        self.ahead.drain(..).map(|(block, _)| block).chain(unread).collect()
    }

    /// Forgets the entries that are no longer ahead. Call it before any of the methods below.
    pub fn pass_owned(&mut self, window: &Window) {
        self.ahead.retain(|(block, _)| window.unowned.contains_key(block));
        self.unread.retain(|it| window.unowned.contains_key(&it.block));
        if self.entries_ahead() == 0 {
            (self.ahead, self.unread) = Default::default();
        }
    }

    fn blocks_ahead(&self) -> impl Iterator<Item = BlockId> {
        self.ahead.iter().map(|it| it.0).chain(self.unread.iter().map(|it| it.block))
    }

    /// The last plan that lists something of it that is ahead.
    fn grown_in(&self) -> Option<WindowId> {
        self.blocks_ahead().map(BlockId::window).max()
    }

    /// How many entries are ahead.
    pub fn entries_ahead(&self) -> u64 {
        self.ahead.len() as u64 + self.unread.iter().map(|it| u64::from(it.entries)).sum::<u64>()
    }

    /// Whether a consumer links to the trace's span with this ID.
    pub fn is_linked(&self, span_id: [u8; 8]) -> bool {
        let link = EntryHash::of_link(span_id);
        self.pulled.has(link) || self.ahead.iter().any(|it| it.1 == link)
    }

    /// Whether a reach has passed since the first error, and every block that is as old has been pulled. The
    /// second can be false only in a backlog, which is owned a piece at a time.
    pub fn is_ready(&self, window: &Window) -> bool {
        self.as_pending().is_some_and(|it| !window.unowned.contains_key(&it.first_error.1))
            && !self.blocks_ahead().any(|block| window.is_ripe(block))
    }

    /// The spans ahead that are not copies of a pulled one.
    fn new_spans(&self) -> impl Iterator<Item = (BlockId, EntryHash)> {
        let is_new = |it: &(_, EntryHash)| it.1.kind() == EntryKind::Span && !self.pulled.has(it.1);
        self.ahead.iter().copied().filter(is_new)
    }

    /// Whether it is worth pulling ahead for the sake of a snapshot, in a window that has touched the row.
    /// The larger its last snapshot, the longer a trace waits for the next.
    pub fn wants_snapshot(&self, window: &Window, is_error_new: bool) -> bool {
        const SPANS_PER_WINDOW_WAITED: u32 = 16;
        let Some((Pending { shown, .. }, grown_in)) = self.as_pending().zip(self.grown_in()) else {
            return false;
        };
        let may_follow = |(last, spans): (WindowId, u32)| {
            last < grown_in
                && last.0 + u64::from(spans / SPANS_PER_WINDOW_WAITED) <= window.plan.window.0
        };
        window.can_hold()
            && !window.table.is_catching_up
            && self.entries_ahead() <= HASHES_MAX as u64
            && shown.map_or(is_error_new || grown_in == window.plan.window, may_follow)
    }

    /// Whether it cannot be held any longer, however many spans may still come.
    pub fn must_go(&self, window: &Window) -> bool {
        self.pulled.is_large()
            || self
                .as_pending()
                .is_some_and(|it| window.has_come(window.hold_limit(it.first_error.0)))
    }

    /// What to do with a row that [is ready](Self::is_ready) and whose [`Pulled`] is complete.
    pub fn next_step(&self, window: &Window) -> NextStep {
        let is_growing =
            self.new_spans().next().is_some() || self.entries_ahead() > HASHES_MAX as u64;
        match (is_growing, self.must_go(window)) {
            (true, false) => NextStep::Wait,
            (false, _) if self.unread.is_empty() => NextStep::Examine,
            _ => NextStep::PullAhead,
        }
    }

    /// The times between which the last span entered, if that was less than a reach ago. A span counts as
    /// having entered with its earliest copy, so a copy prolongs no wait.
    fn last_arrival(&self, window: &Window) -> Option<(LogicalTime, LogicalTime)> {
        let entered = |block| (window.unowned[&block].end, window.unowned[&block].start);
        let mut spans =
            Vec::from_iter(self.new_spans().map(|(block, hash)| (hash, entered(block))));
        spans.sort_unstable();
        spans.dedup_by_key(|it| it.0);
        let unread = self.unread.iter().map(|it| entered(it.block));
        spans.into_iter().map(|it| it.1).chain(unread).max()
    }

    /// Decides on a pending trace, given what was found in its spans. `is_chosen` says that this window has
    /// pulled ahead because the row [wants a snapshot](Self::wants_snapshot).
    pub fn decide(&self, window: &Window, findings: &Findings, is_chosen: bool) -> Decision {
        let pending = self.as_pending().expect("a released trace needs no decision");
        let (reach, limit) = (window.reach(), window.hold_limit(pending.first_error.0));
        let last_arrival = self.last_arrival(window);
        let has_open_ends = findings.has_open_ends && window.plan.settings.hold.is_some();
        // After a fault, the time of a span is known only roughly. If the last one may have come early
        // enough, then it is the fault that has used up the hold, and the trace gets its reach.
        let may_be_in_time = last_arrival.is_some_and(|(_, after)| after.plus(reach) < limit);
        // Silence says nothing while a full log refuses the senders.
        let due = self.pulled.newest.plus(reach);
        let retried = window.plan.outages.last_retried(due);
        let is_quiet = last_arrival.is_none()
            && (retried == due || window.has_ended || window.has_come(retried));
        let is_over = match window.has_come(limit) {
            true => has_open_ends || findings.is_large || !may_be_in_time || !window.can_hold(),
            false => findings.is_large || !has_open_ends && is_quiet,
        };
        if is_over {
            let is_cut_short = has_open_ends || last_arrival.is_some() && window.can_hold();
            let doubts = self.doubts(window, findings);
            return Decision::Release(
                doubts.with(Doubt::HoldExpired, is_cut_short && !findings.is_large),
            );
        }
        // A trace that merely waits out the reach will be output within seconds. Most do, and a snapshot of
        // each would double what is stored.
        let is_awaited = has_open_ends
            || pending.shown.is_some()
            || self.grown_in() == Some(window.plan.window)
                && window.has_come(pending.first_error.0.plus(2 * reach));
        let has_more = pending.shown.is_none_or(|(_, spans)| spans < findings.spans);
        match (is_chosen || last_arrival.is_none()) && is_awaited && has_more && !findings.is_large
        {
            true => Decision::Show,
            false => Decision::Hold,
        }
    }

    fn doubts(&self, window: &Window, findings: &Findings) -> Doubts {
        let (plan, reach) = (window.plan, window.reach());
        let Pending { first_error: (first_error, _), first_error_after, .. } =
            *self.as_pending().expect("it is");
        // The trace began no earlier than a reach before its first error entered, less its own length, unless
        // the network has held its error up, which its age shows. Clocks that disagree can only add a mark.
        let length = findings.starts_millis.saturating_add(findings.longest_millis);
        let began = first_error_after.minus(reach.saturating_add(length).max(findings.age_millis));
        let lookback = plan.lookback_millis(first_error).unwrap_or(reach);
        let first_entry = self.pulled.oldest.as_ref().map_or(first_error_after, |it| it.start);
        let was_hurried = plan.revision.shortened_reach.is_some_and(|(changed_at, old_reach)| {
            first_entry <= changed_at
                && !window.has_come(first_error.max(changed_at).plus(old_reach))
        });
        let is_examined = plan.settings.hold.is_some();
        let has_undecodable = self.ahead.iter().any(|it| it.1.kind() == EntryKind::Undecodable);
        self.pulled
            .doubts
            .with(Doubt::UndecodableSpan, has_undecodable)
            .with(
                Doubt::TooLargeToHold,
                findings.is_large && window.can_hold() && !window.has_ended,
            )
            .with(Doubt::ReceiverOutage, plan.outages.may_have_lost(began..plan.indexed_until))
            .with(Doubt::BeganBeforeLookback, is_examined && findings.longest_millis > lookback)
            .with(Doubt::DeliveredLate, findings.has_old_start && findings.has_old_error)
            .with(Doubt::ReachShortened, was_hurried)
    }
}
