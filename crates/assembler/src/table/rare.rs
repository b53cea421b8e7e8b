//! Chooses the healthy traces that are looked at because they have a rare span.
//!
//! Under heavy traffic the [random sample](super::sampling) can miss every trace in which some peer, caller or consumer
//! has sent its span, and would then confirm its silence. So the sample is also stratified: for each service, kind and name
//! of span, one [`Example`] is looked at in every hour in which there is any. Its spans are found through the postings a
//! reach after it was listed, and once more after the hold if it lacked a parent. Until the first look the trace is *watched*, so
//! that most of them are [gathered](super::looking) at no cost.
//!
//! The same makes up for what the random sample has lost in a fault: the traces that it could not pull, and those that an
//! earlier table was following.
//!
//! # Invariants
//!
//! - No part depends on it, and only answers count. So it can prevent or revoke an excuse, but never give or confirm one.
//! - Beyond a first burst, a shard takes one example a second, whatever the traffic. That also bounds what it remembers.
//! - A group whose names have IDs in them gets a small share of that, and gives way to groups that have been quiet.
//!   An example that finds no turn is dropped, and its stratum is taken up with a later one.
//! - A [`Look`] stays until its answers are on their way into a part, or its blocks are gone. Checkpoints have the looks that
//!   are left and the sample's [unexamined](super::sampling::Unexamined) picks, and a new table takes the examples of the later blocks again. So no takeover or failed pull loses one.
//! - Under heavy traffic, checkpoints also have the strata that have had their example, and the debt for those. Otherwise each new
//!   shard would begin with a burst of looks at blocks that are no longer open.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{BlockEntry, Look, Plan, WindowId};
use etg_index::Example;
use etg_span::{Fingerprint, TraceKey};
use etg_store::{Strata, TableCheckpoint};
use etg_stream::LogicalTime;
use etg_table::BlockId;

use super::wanted::Wanted;

const REMEMBERED_MILLIS: u64 = 3_600_000;
/// Token buckets allow one example a second in each shard, and one every 16 s in each group.
const SHARD_MILLIS: u64 = 1_000;
const GROUP_MILLIS: u64 = 16_000;
/// One is taken only while the shard owes for fewer examples than this, and those of its own group count fourfold on top.
/// A group that has had no turn of late may go a little further, so that no number of others takes all turns from it.
const BURST: u64 = 128;
const GROUP_WEIGHT: u64 = 4;
/// No more traces than this wait to be looked at, or are looked at together.
const WAITING_MAX: usize = 1_024;
const BATCH_LENGTH_MAX: usize = 64;
/// A checkpoint has no more strata than this. Those that were met first are the common ones.
const SAVED_STRATA_MAX: usize = 1_024;
/// Traces of the random sample are taken only while fewer than this wait, which leaves room for examples.
const MISSED_MAX: usize = WAITING_MAX / 4;

/// How a look has ended.
#[derive(Clone, Copy)]
pub enum Outcome {
    Done,
    /// The trace lacks a parent, which may come within the hold.
    Orphan,
    /// Some of its spans could not be pulled.
    Failed,
}

#[derive(Default)]
pub struct RareTraces {
    is_on: bool,
    now: LogicalTime,
    reach_millis: u64,
    /// The hold, as far as the postings last.
    hold_millis: u64,
    lookback_millis: u64,
    /// The windows are behind until then, or a table that has been rebuilt is catching up.
    busy_until: LogicalTime,
    /// When each stratum last had an example taken.
    taken_at: BTreeMap<u64, LogicalTime>,
    /// Until when the shard is in debt, and each group that has had a turn of late.
    owes_until: LogicalTime,
    groups: BTreeMap<u32, LogicalTime>,
    /// The looks that have not ended.
    waiting: BTreeSet<Look>,
    /// The examples whose first look has not begun, each with the time by which its newest listed span had entered.
    watched: BTreeMap<TraceKey, LogicalTime>,
    /// What the owned blocks have of those, until it is handed on.
    pub owned: Wanted,
    /// The traces of the newest examples. Collectors that are told to expect them need not open their records again.
    pub unannounced: Vec<Fingerprint>,
    /// Some of them are under way, and when the last batch began.
    pub is_looking: bool,
    looked_at: LogicalTime,
}

impl RareTraces {
    pub fn begin_window(&mut self, plan: &Plan) {
        const TIDYING_MILLIS: u64 = 60_000;
        let now = plan.indexed_until;
        if std::mem::replace(&mut self.now, now).0 / TIDYING_MILLIS != now.0 / TIDYING_MILLIS {
            self.taken_at.retain(|_, at| now.since(*at) < REMEMBERED_MILLIS);
            self.groups.retain(|_, owes_until| now.since(*owes_until) < REMEMBERED_MILLIS);
        }
        self.is_on = plan.settings.hold.is_some();
        self.reach_millis = plan.settings.bounds.reach.millis.unwrap_or(0);
        if plan.table.as_ref().is_some_and(|it| it.puts_off_learning) {
            self.busy_until = now.plus(self.reach_millis);
        }
        let hold_millis = plan.settings.hold.as_ref().map_or(0, |it| it.millis);
        self.lookback_millis = plan.settings.bounds.behind().millis.unwrap_or(0);
        self.hold_millis =
            hold_millis.min(self.lookback_millis.saturating_sub(2 * self.reach_millis));
    }

    /// Gets ready for the examples that a table takes as it is rebuilt before the window of `plan`.
    pub fn begin_rebuild(&mut self, plan: &Plan) {
        self.begin_window(plan);
        if plan.window > WindowId(0) {
            self.busy_until = self.now.plus(self.reach_millis);
        }
    }

    /// Takes `example` if its stratum has had none of late, and it has its turn. It had `entered` by this time, which in a
    /// backlog lies ahead of what all streams have listed.
    pub fn offer(&mut self, example: Example, entered: LogicalTime) {
        if !self.is_on
            || self.taken_at.contains_key(&example.stratum())
            || self.waiting.len() >= WAITING_MAX
        {
            return;
        }
        let (now, group) = (self.now, self.groups.get(&example.group).copied().unwrap_or_default());
        let owed = self.owes_until.since(now) / SHARD_MILLIS;
        let is_new = !self.groups.contains_key(&example.group);
        let burst = BURST + GROUP_WEIGHT * u64::from(is_new);
        if owed + GROUP_WEIGHT * group.since(now).div_ceil(GROUP_MILLIS) < burst {
            self.owes_until = self.owes_until.max(now).plus(SHARD_MILLIS);
            self.groups.insert(example.group, group.max(now).plus(GROUP_MILLIS));
            self.taken_at.insert(example.stratum(), now);
            self.unannounced.push(example.key().fingerprint());
            let due = entered.plus(self.reach_millis);
            self.waiting.insert(Look { due, key: example.key().0, is_first: true });
            self.watched.insert(example.key(), entered);
        }
    }

    /// Notes that a block which had `entered` by this time has spans of the trace with `key`.
    #[inline]
    pub fn note_listed(&mut self, key: TraceKey, entered: LogicalTime) {
        if let Some(newest) = self.watched.get_mut(&key) {
            *newest = entered.max(*newest);
        }
    }

    /// Notes that a window owns `block`, which has spans of the trace with `key`.
    #[inline]
    pub fn note_owned(&mut self, key: TraceKey, block: BlockId, entry: &BlockEntry) {
        if self.watched.contains_key(&key) && self.owned.keys() < WAITING_MAX {
            self.owned.add(block, entry, [key]);
        }
    }

    /// Takes the traces with these `keys`, which the random sample has picked and could not pull.
    pub fn make_up_for(&mut self, keys: impl IntoIterator<Item = TraceKey>) {
        let looks = self.looks_for(keys);
        self.waiting.extend(looks);
    }

    fn looks_for(&self, keys: impl IntoIterator<Item = TraceKey>) -> Vec<Look> {
        let due = self.now.plus(self.reach_millis);
        let keys = keys.into_iter().take(MISSED_MAX.saturating_sub(self.waiting.len()));
        keys.map(|TraceKey(key)| Look { due, key, is_first: true }).collect()
    }

    /// Takes over the `looks` of a checkpoint.
    fn resume(&mut self, looks: impl IntoIterator<Item = Look>) {
        self.waiting.extend(looks.into_iter().take(WAITING_MAX.saturating_sub(self.waiting.len())));
    }

    /// For a checkpoint: the strata that have had an example, by the minute in which that was.
    pub fn strata(&self) -> Strata {
        const MINUTE_MILLIS: u64 = 60_000;
        let mut all = Vec::from_iter(self.taken_at.iter().map(|(&stratum, at)| (at.0, stratum)));
        all.sort_unstable();
        all.truncate(SAVED_STRATA_MAX);
        let minutes = all.chunk_by(|a, b| a.0 / MINUTE_MILLIS == b.0 / MINUTE_MILLIS);
        let taken = minutes.map(|it| (LogicalTime(it[0].0), it.iter().map(|it| it.1).collect()));
        Strata { taken: taken.collect(), owes_until: self.owes_until }
    }

    /// Takes over the [`Self::strata`] of `checkpoint`, and its looks at the traces that are its own.
    pub fn inherit(&mut self, checkpoint: &TableCheckpoint, is_own: impl Fn(TraceKey) -> bool) {
        self.resume(checkpoint.looks.iter().copied().filter(|it| is_own(TraceKey(it.key))));
        let Some(Strata { taken, owes_until }) = &checkpoint.strata else { return };
        self.owes_until = self.owes_until.max(*owes_until);
        for (at, strata) in taken {
            self.taken_at.extend(strata.iter().map(|&it| (it, *at)));
        }
    }

    /// For a standby, which takes no looks: keeps those that a table would have if it were rebuilt from `checkpoint`.
    pub fn follow(&mut self, checkpoint: &TableCheckpoint) {
        self.waiting.retain(|it| it.due > checkpoint.saved_until);
        self.resume(checkpoint.looks.iter().copied());
        let keys = BTreeSet::from_iter(self.waiting.iter().map(|it| TraceKey(it.key)));
        self.watched.retain(|key, _| keys.contains(key));
        self.owned = Wanted::default();
    }

    /// The looks for a checkpoint: those that have not ended, and one for each of the sample's `unexamined` traces.
    pub fn left(&self, unexamined: impl IntoIterator<Item = TraceKey>) -> Vec<Look> {
        self.waiting.iter().copied().chain(self.looks_for(unexamined)).collect()
    }

    /// When it needs a window, even if the streams are quiet: to begin a look, or to store what one has found.
    pub fn next_due(&self) -> Option<LogicalTime> {
        Some(self.waiting.first()?.due.max(self.now.plus(self.reach_millis / 2)))
    }

    /// The looks to begin now. Each lookup of postings may read from the store, so they are gathered for half a reach.
    /// They give way to windows that are behind, as after a takeover, if their postings last long enough.
    ///
    /// If it is given the time at which the oldest `unowned` block had entered, a look waits for up to a reach until its spans are owned.
    pub fn next_batch(&mut self, unowned: Option<LogicalTime>) -> Vec<Look> {
        let lasts =
            |it: &Look| it.due.plus(self.lookback_millis) > self.busy_until.plus(self.reach_millis);
        let gives_way = self.now < self.busy_until && self.waiting.first().is_some_and(lasts);
        if gives_way || self.is_looking || self.now.since(self.looked_at) < self.reach_millis / 2 {
            return Vec::new();
        }
        let due = self.waiting.iter().take_while(|it| it.due <= self.now);
        let is_ready = |look: &&Look| {
            let newest = self.watched.get(&TraceKey(look.key));
            newest.zip(unowned).is_none_or(|(&newest, unowned)| newest < unowned)
                || look.due.plus(self.reach_millis) <= self.now
        };
        let batch = Vec::from_iter(due.filter(is_ready).take(BATCH_LENGTH_MAX).copied());
        batch.iter().for_each(|it| _ = self.watched.remove(&TraceKey(it.key)));
        if !batch.is_empty() {
            self.looked_at = self.now;
        }
        batch
    }

    /// Ends `look`, and plans the next at its trace if that needs one.
    pub fn end(&mut self, look: Look, outcome: Outcome) {
        self.is_looking = false;
        let next = match outcome {
            Outcome::Failed => Some(Look { due: self.now.plus(self.reach_millis), ..look }),
            Outcome::Orphan if look.is_first => {
                Some(Look { due: self.now.plus(self.hold_millis), is_first: false, ..look })
            }
            Outcome::Orphan | Outcome::Done => None,
        };
        if self.waiting.remove(&look) {
            self.watched.remove(&TraceKey(look.key));
            self.waiting.extend(next);
        }
    }
}

#[cfg(test)]
mod tests {
    use etg_span::otlp::Operation;

    use super::*;

    #[test]
    fn names_with_ids_take_few_turns_and_leave_one_for_a_quiet_group() {
        [8, 20, 40, 200].into_iter().for_each(assert_a_turn_is_left_by);
    }

    #[test]
    fn a_look_waits_for_up_to_a_reach_until_its_spans_are_owned() {
        let mut rare = RareTraces { is_on: true, reach_millis: 6_000, ..RareTraces::default() };
        for (name, newest) in [(1, 0), (2, 2_000), (3, 8_000)] {
            let key = TraceKey(name.into());
            rare.offer(Example::new(Operation { kind: 2, name }, key), LogicalTime(0));
            rare.note_listed(key, LogicalTime(newest));
        }
        for (now, key) in [(6_000, 1), (9_000, 2), (12_000, 3)] {
            rare.now = LogicalTime(now);
            let batch = rare.next_batch(Some(LogicalTime(now - 5_500)));
            assert_eq!(Vec::from_iter(batch.iter().map(|it| it.key)), [key]);
            rare.end(batch[0], Outcome::Done);
        }
    }

    #[test]
    fn a_new_table_looks_only_at_the_strata_that_its_predecessor_had_not_taken() {
        let example = |name: u32| Example::new(Operation { kind: 2, name }, TraceKey(name.into()));
        let [mut old, mut new] =
            [(); 2].map(|()| RareTraces { is_on: true, ..RareTraces::default() });
        (1..4).for_each(|name| old.offer(example(name), old.now));
        new.inherit(&TableCheckpoint { strata: Some(old.strata()), ..Default::default() }, |_| {
            true
        });
        (1..5).for_each(|name| new.offer(example(name), new.now));
        assert_eq!(Vec::from_iter(new.next_batch(None).iter().map(|it| it.key)), [4]);
    }

    #[test]
    fn a_new_table_gets_no_burst_that_its_predecessor_had_used_up() {
        let offer = |rare: &mut RareTraces, names: std::ops::Range<u32>| {
            for name in names {
                let example =
                    Example::new(Operation { kind: name as u8, name }, TraceKey(name.into()));
                rare.offer(example, rare.now);
            }
        };
        let [mut old, mut new] =
            [(); 2].map(|()| RareTraces { is_on: true, ..RareTraces::default() });
        offer(&mut old, 0..1_000);
        new.inherit(&TableCheckpoint { strata: Some(old.strata()), ..Default::default() }, |_| {
            true
        });
        new.now = LogicalTime(3 * SHARD_MILLIS);
        offer(&mut new, 1_000..2_000);
        assert_eq!(new.waiting.len(), 3);
    }

    fn assert_a_turn_is_left_by(groups: u32) {
        let (mut rare, mut names, mut taken) =
            (RareTraces { is_on: true, ..RareTraces::default() }, 0.., 0);
        for second in 0..600 {
            rare.now = LogicalTime(second * 1_000);
            for (kind, name) in (0..800).map(|n| (n % groups) as u8).zip(&mut names) {
                rare.offer(Example::new(Operation { kind, name }, TraceKey(name.into())), rare.now);
            }
            for look in rare.next_batch(None) {
                rare.end(look, Outcome::Done);
                taken += 1;
            }
        }
        assert!(taken < BURST + 600, "{taken} examples were taken");
        rare.offer(
            Example::new(Operation { kind: u8::MAX, name: 0 }, TraceKey(u64::MAX)),
            rare.now,
        );
        assert_eq!(Vec::from_iter(rare.next_batch(None).iter().map(|it| it.key)), [u64::MAX]);
    }
}
