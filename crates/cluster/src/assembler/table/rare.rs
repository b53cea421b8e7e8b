//! Chooses the healthy traces that are looked at because they have a rare span.
//!
//! Under heavy traffic the [random sample](super::sampling) can miss every trace in which some peer, caller or consumer
//! has sent its span, and would then confirm its silence. So the sample is also stratified: for each service, kind and name
//! of span, one [`Example`] is looked at in every hour in which there is any. Its spans are found through the postings a
//! reach after it was listed, and once more after the hold if it lacked a parent.
//!
//! # Invariants
//!
//! - No part depends on it, and only answers count. So it can prevent or revoke an excuse, but never give or confirm one.
//! - Beyond a first burst, a shard takes one example a second, whatever the traffic. That also bounds what it remembers.
//! - A group whose names have IDs in them gets a small share of that, and gives way to groups that have been quiet.
//!   An example that finds no turn is dropped, and its stratum is taken up with a later one.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Example, LogicalTime, Plan, TraceKey};

const REMEMBERED_MILLIS: u64 = 3_600_000;
/// Each example puts the shard and its group into debt for so long.
const SHARD_MILLIS: u64 = 1_000;
const GROUP_MILLIS: u64 = 16_000;
/// One is taken only while the shard owes for fewer examples than this, and those of its own group count fourfold on top.
const BURST: u64 = 128;
const GROUP_WEIGHT: u64 = 4;
/// No more traces than this wait to be looked at, or are looked at together.
const WAITING_MAX: usize = 1_024;
const BATCH_LENGTH_MAX: usize = 64;

#[derive(Default)]
pub struct RareTraces {
    now: LogicalTime,
    reach_millis: u64,
    /// The hold, as far as the postings last.
    hold_millis: u64,
    /// When each stratum last had an example taken.
    taken_at: BTreeMap<u64, LogicalTime>,
    /// Until when the shard is in debt, and each group that is.
    owes_until: LogicalTime,
    groups: BTreeMap<u32, LogicalTime>,
    /// The traces by when they are due, each with whether that is its first look.
    waiting: BTreeSet<(LogicalTime, TraceKey, bool)>,
    /// Those of the last two batches that have had only their first, and when the last was.
    seen_once: [BTreeSet<TraceKey>; 2],
    looked_at: LogicalTime,
}

impl RareTraces {
    pub fn begin_window(&mut self, plan: &Plan) {
        const TIDYING_MILLIS: u64 = 60_000;
        let now = plan.indexed_until;
        if std::mem::replace(&mut self.now, now).0 / TIDYING_MILLIS != now.0 / TIDYING_MILLIS {
            self.taken_at.retain(|_, at| now.since(*at) < REMEMBERED_MILLIS);
            self.groups.retain(|_, owes_until| now < *owes_until);
        }
        self.reach_millis = plan.settings.bounds.reach.millis.unwrap_or(0);
        let hold_millis = plan.settings.hold.as_ref().map_or(0, |it| it.millis);
        let lookback_millis = plan.settings.bounds.behind().millis.unwrap_or(0);
        self.hold_millis = hold_millis.min(lookback_millis.saturating_sub(2 * self.reach_millis));
    }

    /// Takes `example` if its stratum has had none of late, and it has its turn. It had `entered` by this time, which in a
    /// backlog lies ahead of what all streams have listed.
    pub fn offer(&mut self, example: Example, entered: LogicalTime) {
        if self.taken_at.contains_key(&example.stratum()) || self.waiting.len() >= WAITING_MAX {
            return;
        }
        let (now, group) = (self.now, self.groups.get(&example.group).copied().unwrap_or_default());
        let owed = self.owes_until.since(now) / SHARD_MILLIS;
        if owed + GROUP_WEIGHT * group.since(now).div_ceil(GROUP_MILLIS) < BURST {
            self.owes_until = self.owes_until.max(now).plus(SHARD_MILLIS);
            self.groups.insert(example.group, group.max(now).plus(GROUP_MILLIS));
            self.taken_at.insert(example.stratum(), now);
            self.waiting.insert((now.max(entered).plus(self.reach_millis), example.key(), true));
        }
    }

    /// The trace with `key` has lacked a parent, which may come within the hold.
    pub fn note_orphan(&mut self, key: TraceKey) {
        if self.seen_once.iter_mut().any(|keys| keys.remove(&key)) {
            self.waiting.insert((self.now.plus(self.hold_millis), key, false));
        }
    }

    /// Takes out the traces that are due, in order. Each lookup of postings may read from the store, so they are
    /// gathered for half a reach.
    pub fn take_due(&mut self) -> Vec<TraceKey> {
        let mut due = BTreeMap::new();
        while self.now.since(self.looked_at) >= self.reach_millis / 2
            && due.len() < BATCH_LENGTH_MAX
            && let Some(&(_, key, is_first)) = self.waiting.first().filter(|it| it.0 <= self.now)
        {
            self.waiting.pop_first();
            *due.entry(key).or_default() |= is_first;
        }
        if !due.is_empty() {
            let firsts = due.iter().filter(|it| *it.1).map(|it| *it.0).collect();
            self.seen_once = [std::mem::take(&mut self.seen_once[1]), firsts];
            self.looked_at = self.now;
        }
        due.into_keys().collect()
    }
}

#[cfg(test)]
mod tests {
    use etg_core::otlp::Operation;

    use super::*;

    #[test]
    fn names_with_ids_take_few_turns_and_leave_one_for_a_quiet_group() {
        let (mut rare, mut names, mut taken) = (RareTraces::default(), 0.., 0);
        for second in 0..600 {
            rare.now = LogicalTime(second * 1_000);
            for (kind, name) in (0..800).map(|n| (n % 8) as u8).zip(&mut names) {
                rare.offer(Example::new(Operation { kind, name }, TraceKey(name.into())), rare.now);
            }
            taken += rare.take_due().len() as u64;
        }
        assert!(taken < BURST + 600, "{taken} examples were taken");
        rare.offer(Example::new(Operation { kind: 8, name: 0 }, TraceKey(u64::MAX)), rare.now);
        assert_eq!(rare.take_due(), [TraceKey(u64::MAX)]);
    }
}
