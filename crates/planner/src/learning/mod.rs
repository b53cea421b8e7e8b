//! Adds up how open ends were answered, and decides which to await. [`etg_core::Verdicts`] has the invariants.
//!
//! `history.rs` judges one signature. This module keeps a bounded number of them, and puts their verdicts into the plans. Only
//! verdicts are stored. A new leader starts its counts from those, and its day anew.

mod allowance;
mod history;
mod shares;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{
    Awaited, Plan, Signature, TablePlan, Tallies, Tally, Verdict, Verdicts, Version, WindowId,
};
use etg_stream::LogicalTime;

use self::history::{ANSWERS_COUNT_MILLIS, History};

/// Beyond so many signatures, or verdicts that lengthen no wait, those are forgotten that were not seen for longest. Their
/// spans are then awaited, as at first.
const SIGNATURES_MAX: usize = 16 << 10;
const VERDICTS_MAX: usize = 4 << 10;
/// So many verdicts that [lengthen a wait](Verdict::lengthens) are kept besides. Beyond that, some are merged into one
/// [for the forgotten](Signature::of_forgotten), which stands in for all other ends of their kind for a day. Excuses get the room
/// that is left of this, since a trace waits for the hold if the plans lack its excuse.
const LENGTHENING_MAX: usize = 8 << 10;
const LENGTHENING_KINDS: [Awaited; 4] =
    [Awaited::Consumer, Awaited::Behind, Awaited::FollowUp, Awaited::Callee];
/// Changed verdicts go into a plan no more often than this.
const PUBLISHING_MILLIS: u64 = 1_000;
/// If they have only gained signatures that are seen, that takes longer by this for each verdict, up to a minute.
const SEEN_MILLIS_PER_VERDICT: u64 = 15;
/// The plans in between have no more new answers than this, of signatures that are only seen and of others.
const SEEN_ANSWERS_MAX: usize = 128;
const NEW_ANSWERS_MAX: usize = 1_024;
/// A new excuse has all held traces examined again. For every so many of them, that is put off by a millisecond
/// after the last time, so that a stream of new endpoints cannot keep the tables at it.
const HELD_PER_MILLI: u64 = 4;

#[derive(Debug, Default)]
pub(super) struct Learner {
    signatures: BTreeMap<Signature, History>,
    /// The newest plan that has verdicts, and its time.
    published: Option<(WindowId, LogicalTime)>,
    has_changed: bool,
    /// The signatures that have more answers than that plan says. See [`TablePlan::answers`].
    new_answers: BTreeMap<Signature, u16>,
    /// A signature has come to be seen since that plan, and how many verdicts it has.
    has_seen: bool,
    published_count: u64,
    /// An excuse was revoked since the last plan.
    has_revoked: bool,
    /// A signature has been excused since all held traces were last examined, and when that was.
    has_excused: bool,
    examined_at: LogicalTime,
    /// As [`TablePlan::puts_off_learning`] in the last plan. The sample then lags, and so must not be outvoted.
    is_put_off: bool,
    /// The hold and the reach of the last plan, added up.
    wait_millis: u64,
}

impl Learner {
    /// Goes on from the verdicts of a stored plan.
    pub fn recall(&mut self, plan: &Plan, now: LogicalTime) {
        let verdicts = plan.table.iter().flat_map(|table| table.verdicts.as_slice());
        self.signatures =
            verdicts.map(|&(it, verdict)| (it, History::of(verdict, it.awaited(), now))).collect();
        self.on_planned(plan);
        if plan.version < Version::V15 {
            self.forget_addresses();
        }
    }

    /// Plans up to version 14 have a verdict for each address of a pod, which no span has as its signature any more. Those would take
    /// the room of others, and end up among the forgotten, for which every call waits. They cannot be told from the verdicts on
    /// named peers. So if there are many, all go, and the sample teaches the named ones again.
    fn forget_addresses(&mut self) {
        let is_of_peer = |it: &Signature| matches!(it.awaited(), Awaited::Callee | Awaited::Behind);
        let peers = BTreeSet::from_iter(self.lengthening().map(|it| it.1).filter(is_of_peer));
        if peers.len() > LENGTHENING_MAX / 2 {
            self.signatures.retain(|it, _| !peers.contains(it));
            (self.published, self.has_changed) = (None, true);
        }
    }

    pub fn add(&mut self, Tallies(tallies): Tallies, now: LogicalTime) {
        let (mut has_lengthened, mut of_forgotten) = (false, Tally::default());
        for (signature, tally) in tallies {
            let concerned = self.signatures.get(&signature.concerns());
            let was_excused = concerned.is_some_and(History::is_excused);
            let history = self.signatures.entry(signature).or_default();
            if signature.awaited() == Awaited::Callee
                && !history.verdict.is_some_and(|it| it.overrides_forgotten(Awaited::Callee))
            {
                of_forgotten.in_vain[0] += tally.in_vain[0];
                of_forgotten.in_vain[1] += tally.in_vain[1];
            }
            history.add(signature.awaited(), tally, now, self.wait_millis);
            let verdict = history.judge(signature.awaited(), now);
            let must_wait =
                self.is_put_off && shortens_wait(signature.awaited(), history.verdict, verdict);
            let verdict = if must_wait { history.verdict } else { verdict };
            let [known, answers] =
                [history.verdict, verdict].map(|it| it.map_or(0, Verdict::answers));
            let room =
                if verdict == Some(Verdict::Seen) { SEEN_ANSWERS_MAX } else { NEW_ANSWERS_MAX };
            self.has_revoked |= answers > known && was_excused
                || history.verdict == Some(Verdict::Lossy) && verdict == Some(Verdict::Usual);
            if answers > known && self.new_answers.len() < room {
                self.new_answers.insert(signature, answers);
            }
            let has_changed = std::mem::replace(&mut history.verdict, verdict) != verdict;
            match verdict {
                Some(Verdict::Seen) => self.has_seen |= has_changed,
                _ => self.has_changed |= has_changed,
            }
            self.has_excused |= has_changed && verdict.is_some_and(Verdict::excuses);
            has_lengthened |= has_changed && history.lengthens(signature);
        }
        while has_lengthened && self.lengthening().count() > LENGTHENING_MAX {
            self.merge_lengthening();
        }
        let forgotten_peers = self.signatures.get_mut(&Signature::of_forgotten(Awaited::Callee));
        if let Some(history) = forgotten_peers.filter(|_| !self.is_put_off) {
            self.has_changed |= history.add_waits_of_forgotten(of_forgotten, now);
        }
        for signature in LENGTHENING_KINDS.map(Signature::of_forgotten) {
            let is_over = |it: &History| now.since(it.seen_at) > ANSWERS_COUNT_MILLIS;
            if self.signatures.get(&signature).is_some_and(is_over) {
                self.signatures.remove(&signature);
                self.has_changed = true;
            }
        }
        if self.signatures.len() > SIGNATURES_MAX {
            let kept = self.most_valuable(SIGNATURES_MAX / 8 * 7, |_| true);
            self.signatures = kept.into_iter().collect();
        }
    }

    /// The signatures whose verdicts lengthen a wait, each after when it was last met.
    fn lengthening(&self) -> impl Iterator<Item = (LogicalTime, Signature)> {
        let all = self.signatures.iter().filter(|(it, history)| history.lengthens(**it));
        all.map(|(&it, history)| (history.seen_at, it))
    }

    /// Merges an eighth of their room into the verdict for the forgotten. It takes those that were not met for longest, and only of
    /// the kind that has the most, so that a crowd of peers makes no message wait.
    fn merge_lengthening(&mut self) {
        let of_kind = |awaited| {
            let all = self.lengthening().filter(|it| !it.1.is_of_forgotten());
            Vec::from_iter(all.filter(|it| it.1.awaited() == awaited))
        };
        let most = LENGTHENING_KINDS.map(of_kind).into_iter().max_by_key(Vec::len);
        let mut all = most.expect("there are several kinds");
        all.sort_unstable();
        for (seen_at, signature) in all.into_iter().take(LENGTHENING_MAX / 8) {
            let verdict = self.signatures.remove(&signature).and_then(|it| it.verdict);
            let merged =
                self.signatures.entry(Signature::of_forgotten(signature.awaited())).or_default();
            merged.verdict = match signature.awaited() {
                Awaited::Callee => merged.verdict.or(Some(Verdict::Usual)),
                // Any span may be one of the forgotten, so every trace would wait for the hold.
                Awaited::FollowUp => Some(Verdict::Lossy),
                _ => merged.verdict.into_iter().chain(verdict).max_by_key(|it| it.answers()),
            };
            merged.seen_at = merged.seen_at.max(seen_at);
        }
    }

    /// So many signatures: first those whose verdict lengthens a wait, then the excused, then those with another than seen, then any but
    /// local parents, then those of released traces, and then the most recently met. All are `wanted`.
    fn most_valuable(
        &self,
        count: usize,
        wanted: fn(&History) -> bool,
    ) -> Vec<(Signature, History)> {
        let all = self.signatures.iter().map(|(&it, &history)| (it, history));
        let mut all = Vec::from_iter(all.filter(|it| wanted(&it.1)));
        let value = |&(signature, it): &(Signature, History)| {
            let is_weighty = it.verdict.is_some_and(|it| it != Verdict::Seen);
            let is_local = signature.awaited() == Awaited::LocalParent;
            let rank = [it.lengthens(signature), it.is_excused(), is_weighty, !is_local];
            (rank, it.was_released(), it.seen_at)
        };
        all.sort_by_key(|it| std::cmp::Reverse(value(it)));
        all.truncate(count);
        all
    }

    /// Whether the next plan should have the `held` traces examined, as some may be waiting for what is now excused.
    pub fn is_examination_due(&self, now: LogicalTime, held: u64) -> bool {
        self.has_excused && now.since(self.examined_at) >= PUBLISHING_MILLIS + held / HELD_PER_MILLI
    }

    /// Whether a plan should be stored just for what was learned. An answer from the sample is in no part.
    pub fn has_news(&self) -> bool {
        self.has_revoked
    }

    /// Names the verdicts in the `table` of `plan`, which is about to be made, and puts them there if need be.
    pub fn fill(&self, table: &mut TablePlan, plan: &Plan) {
        let seen_millis = PUBLISHING_MILLIS + SEEN_MILLIS_PER_VERDICT * self.published_count;
        let is_due = self.published.map_or(self.has_changed || self.has_seen, |(window, time)| {
            window < plan.first_plan_needed
                || self.has_seen && plan.time.since(time) >= seen_millis
                || self.has_changed
                    && (table.examines_all || plan.time.since(time) >= PUBLISHING_MILLIS)
        });
        table.verdicts_in = if is_due { Some(plan.window) } else { self.published.map(|it| it.0) };
        table.verdicts = if is_due { self.verdicts() } else { Verdicts::NONE };
        table.answers =
            self.new_answers.iter().filter(|_| !is_due).map(|(&it, &most)| (it, most)).collect();
    }

    fn verdicts(&self) -> Verdicts {
        let excuses = self.signatures.values().filter(|it| it.is_excused()).count();
        let count = VERDICTS_MAX + LENGTHENING_MAX.min(self.lengthening().count() + excuses);
        let signatures = self.most_valuable(count, |it| it.verdict.is_some()).into_iter();
        signatures.filter_map(|(signature, it)| Some((signature, it.verdict?))).collect()
    }

    pub fn on_planned(&mut self, plan: &Plan) {
        self.has_revoked = false;
        self.wait_millis = plan.settings.hold.as_ref().map_or(0, |it| it.millis)
            + plan.settings.bounds.reach.millis.unwrap_or(0);
        self.is_put_off = plan.table.as_ref().is_some_and(|it| it.puts_off_learning);
        if plan.table.as_ref().is_some_and(|table| table.examines_all) {
            (self.has_excused, self.examined_at) = (false, plan.indexed_until);
        }
        if let Some(table) = plan.table.as_ref().filter(|it| it.verdicts_in == Some(plan.window)) {
            self.published = Some((plan.window, plan.time));
            self.published_count = table.verdicts.as_slice().len() as u64;
            (self.has_changed, self.has_seen) = (false, false);
            self.new_answers.clear();
        }
    }
}

/// Whether some trace would wait less for this kind of span by the `new` verdict than by the `old` one.
fn shortens_wait(awaited: Awaited, old: Option<Verdict>, new: Option<Verdict>) -> bool {
    let patience = |verdict| match verdict {
        Some(it) if Verdict::excuses(it) => 0,
        Some(Verdict::Usual | Verdict::Slow) if awaited.may_be_implied() => 2,
        Some(Verdict::Answered(most)) if awaited == Awaited::Consumer => most,
        _ => 1,
    };
    patience(new) < patience(old)
}
