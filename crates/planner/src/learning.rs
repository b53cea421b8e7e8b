//! Adds up how open ends were answered, and decides which to await. [`etg_core::Verdicts`] has the invariants.
//!
//! - A **parent** is excused once three quarters of at least ten recent traces have lacked it, and as many of the
//!   sample. So an endpoint that is mostly called from outside does not wait for ever because of its few callers inside.
//!   But if a parent has come within a day, the next may be such a caller's, so the traces that lack it are marked.
//! - A **callee** or a **consumer** is excused after ten traces, and only if none has come for a day, in the sample
//!   either. One answer revokes the excuse, even a late one. A peer must also have replied to some call: one that only
//!   ever times out may be down, which says nothing about whether it sends spans.
//! - A peer is a **proxy** for a day after a span was surely seen behind it, or possibly so in half of at least three
//!   recent traces. Its own span may be excused, but a call to it that was abandoned awaits a span behind it.
//! - An excuse without any answer is unconfirmed until enough traces that were [drawn](Draw) at random have lacked the span.
//!   One that was too large to tell starts that count again.
//! - A message awaits as many consumers as its destination has had within a day, in the sample too.
//! - A call that got its reply awaits its server span if three quarters of at least ten recent traces had one. Until ten
//!   have failed, that goes by the sample.
//!
//! A verdict that goes by a share is revoked only once that has moved by an eighth, so that it does not flap. Only
//! verdicts are stored. A new leader starts its counts from those, and its day anew.

use std::collections::BTreeMap;

use etg_core::{
    Awaited, Draw, Plan, Share, Signature, TablePlan, Tallies, Tally, Verdict, Verdicts, WindowId,
};
use etg_stream::LogicalTime;

/// Counts are kept in fractions of a trace, as older traces fade.
const ONE_TRACE: u64 = 256;
const ENOUGH: u64 = 10 * ONE_TRACE;
/// Many endpoints have an ID in their name, and are met once. Those are only [seen](Verdict::Seen).
const RECURRING: u64 = 3 * ONE_TRACE;
/// Earlier traces fade so that all of them together count as no more than this.
const RECENT: u64 = 32 * ONE_TRACE;
const ANSWERS_COUNT_MILLIS: u64 = 24 * 3_600_000;
/// Beyond so many signatures, or verdicts that lengthen no wait, those are forgotten that were not seen for longest. Their
/// spans are then awaited, as at first.
const SIGNATURES_MAX: usize = 16 << 10;
const VERDICTS_MAX: usize = 4 << 10;
/// So many verdicts that [lengthen a wait](Verdict::lengthens) are kept besides. Beyond that, some are merged into one
/// [for the forgotten](Signature::of_forgotten), which makes all other ends of their kind wait as long, for a day.
const LENGTHENING_MAX: usize = 8 << 10;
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
}

#[derive(Clone, Copy, Debug, Default)]
struct History {
    released: Recent,
    sampled: Recent,
    /// The weight of the traces that were drawn at random since the last that may have had an answer, failing or not.
    drawn: u32,
    /// The most answers in one trace, and when that was last so.
    most: (u16, LogicalTime),
    has_reply: bool,
    seen_at: LogicalTime,
    verdict: Option<Verdict>,
}

/// The recent traces, and those of them that had an answer.
#[derive(Clone, Copy, Debug, Default)]
struct Recent {
    traces: u64,
    answered: u64,
}

impl Recent {
    fn add(&mut self, share: Share) {
        self.traces += u64::from(share.traces) * ONE_TRACE;
        self.answered = self.traces.min(self.answered + u64::from(share.answered) * ONE_TRACE);
        if self.traces > RECENT {
            (self.traces, self.answered) = (RECENT, self.answered * RECENT / self.traces);
        }
    }

    /// Whether `some` of them are most. That takes fewer if it `was_so` before.
    fn are_most(self, some: u64, was_so: bool) -> bool {
        8 * some >= if was_so { 5 } else { 6 } * self.traces
    }

    fn mostly_lack(self, was_so: bool) -> bool {
        self.are_most(self.traces - self.answered, was_so)
    }
}

impl History {
    /// The least history that leads to `verdict`.
    fn of(verdict: Verdict, now: LogicalTime) -> Self {
        let (traces, answered) = match verdict {
            Verdict::Excused | Verdict::Unconfirmed | Verdict::Rare => (ENOUGH, 0),
            Verdict::Seen | Verdict::Answered(_) => (0, 0),
            Verdict::Usual => (ENOUGH, ENOUGH),
        };
        Self {
            released: Recent { traces, answered },
            sampled: Recent { traces: answered, answered },
            drawn: if verdict == Verdict::Excused { Draw::CONFIRMING_WEIGHT } else { 0 },
            most: (verdict.answers(), now),
            has_reply: verdict.excuses(),
            seen_at: now,
            verdict: Some(verdict),
        }
    }

    fn add(&mut self, awaited: Awaited, mut tally: Tally, now: LogicalTime) {
        self.released.add(tally.released);
        self.sampled.add(tally.sampled);
        let Recent { traces, answered } = self.sampled;
        if awaited == Awaited::Behind && traces >= RECURRING && 2 * answered >= traces {
            tally.most = 1;
        }
        let may_be_answered = tally.most > 0 || tally.is_unsure;
        self.drawn = if may_be_answered { 0 } else { self.drawn.saturating_add(tally.drawn) };
        if tally.most >= self.most.0 || now.since(self.most.1) > ANSWERS_COUNT_MILLIS {
            self.most = (tally.most, now);
        }
        self.has_reply |= tally.has_reply;
        self.seen_at = now;
    }

    fn lengthens(&self, signature: Signature) -> bool {
        self.verdict.is_some_and(|it| it.lengthens(signature.awaited()))
    }

    fn judge(&self, awaited: Awaited) -> Option<Verdict> {
        let Self { released, sampled, most: (most, _), verdict, .. } = *self;
        let (is_enough, was_excused) =
            (released.traces >= ENOUGH, verdict.is_some_and(Verdict::excuses));
        let is_lacking = is_enough && released.mostly_lack(was_excused);
        let witnesses = if is_enough { released } else { sampled };
        let is_usual = witnesses.traces >= ENOUGH
            && witnesses.are_most(witnesses.answered, verdict == Some(Verdict::Usual));
        let is_recurring = verdict.is_some_and(|it| it != Verdict::Seen)
            || most > 1
            || released.traces + sampled.traces >= RECURRING
            || awaited != Awaited::Parent && released.traces > 0;
        match (awaited, most) {
            (Awaited::Behind, _) => (most > 0).then_some(Verdict::Answered(1)),
            (Awaited::Callee, 0) if !self.has_reply => None,
            (_, 0) if self.drawn < Draw::CONFIRMING_WEIGHT => {
                is_lacking.then_some(Verdict::Unconfirmed)
            }
            (_, 0) => is_lacking.then_some(Verdict::Excused),
            _ if !is_recurring => Some(Verdict::Seen),
            (Awaited::Parent, _) if !sampled.mostly_lack(was_excused) => Some(Verdict::Usual),
            (Awaited::Parent, _) if is_lacking => Some(Verdict::Rare),
            (Awaited::Callee, _) if is_usual => Some(Verdict::Usual),
            _ => Some(Verdict::Answered(most)),
        }
    }
}

impl Learner {
    /// Goes on from the verdicts of a stored plan.
    pub fn recall(&mut self, plan: &Plan, now: LogicalTime) {
        let verdicts = plan.table.iter().flat_map(|table| table.verdicts.as_slice());
        self.signatures = verdicts.map(|&(it, verdict)| (it, History::of(verdict, now))).collect();
        self.on_planned(plan);
    }

    pub fn add(&mut self, Tallies(tallies): Tallies, now: LogicalTime) {
        let mut has_lengthened = false;
        for (signature, tally) in tallies {
            let concerned = self.signatures.get(&signature.concerns());
            let was_excused = concerned.and_then(|it| it.verdict).is_some_and(Verdict::excuses);
            let history = self.signatures.entry(signature).or_default();
            history.add(signature.awaited(), tally, now);
            let verdict = history.judge(signature.awaited());
            let [known, answers] =
                [history.verdict, verdict].map(|it| it.map_or(0, Verdict::answers));
            let room =
                if verdict == Some(Verdict::Seen) { SEEN_ANSWERS_MAX } else { NEW_ANSWERS_MAX };
            self.has_revoked |= answers > known && was_excused;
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
        if has_lengthened && self.lengthening().count() > LENGTHENING_MAX {
            self.merge_lengthening();
        }
        for signature in
            [Awaited::Callee, Awaited::Consumer, Awaited::Behind].map(Signature::of_forgotten)
        {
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

    /// Merges an eighth of those, which were not met for longest, into the verdicts for the forgotten.
    fn merge_lengthening(&mut self) {
        let mut all = Vec::from_iter(self.lengthening().filter(|it| !it.1.is_of_forgotten()));
        all.sort_unstable();
        for (seen_at, signature) in all.into_iter().take(LENGTHENING_MAX / 8) {
            let verdict = self.signatures.remove(&signature).and_then(|it| it.verdict);
            let merged =
                self.signatures.entry(Signature::of_forgotten(signature.awaited())).or_default();
            merged.verdict =
                merged.verdict.into_iter().chain(verdict).max_by_key(|it| it.answers());
            merged.seen_at = merged.seen_at.max(seen_at);
        }
    }

    /// So many signatures: first those whose verdict lengthens a wait, then those with another than seen, then those of
    /// released traces, and then the most recently met. All are `wanted`.
    fn most_valuable(
        &self,
        count: usize,
        wanted: fn(&History) -> bool,
    ) -> Vec<(Signature, History)> {
        let all = self.signatures.iter().map(|(&it, &history)| (it, history));
        let mut all = Vec::from_iter(all.filter(|it| wanted(&it.1)));
        let value = |it: &History| {
            let is_weighty = it.verdict.is_some_and(|it| it != Verdict::Seen);
            (is_weighty, it.released.traces > 0, it.seen_at)
        };
        all.sort_by_key(|(signature, it)| std::cmp::Reverse((it.lengthens(*signature), value(it))));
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
        let count = VERDICTS_MAX + self.lengthening().count();
        let signatures = self.most_valuable(count, |it| it.verdict.is_some()).into_iter();
        signatures.filter_map(|(signature, it)| Some((signature, it.verdict?))).collect()
    }

    pub fn on_planned(&mut self, plan: &Plan) {
        self.has_revoked = false;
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after traces with so many answers each, which come so many seconds apart.
    fn after(awaited: Awaited, seconds: u64, answers: &[&[u16]]) -> Option<Verdict> {
        let (signature, mut learner) = (Signature::new(awaited, [b"a", b"b"]), Learner::default());
        for (number, answers) in (0..).zip(answers.concat()) {
            let mut tallies = Tallies::default();
            tallies.add(signature, answers, Draw::Exhaustive, &Verdicts::NONE);
            tallies.add_reply(signature);
            learner.add(tallies, LogicalTime(number * seconds * 1_000));
        }
        learner.verdicts().of(signature)
    }

    #[test]
    fn a_parent_is_excused_while_most_recent_traces_lack_it() {
        let verdict = |answers: &[&[u16]]| after(Awaited::Parent, 1, answers);
        assert_eq!([verdict(&[&[0; 9]]), verdict(&[&[0; 10]])], [None, Some(Verdict::Excused)]);
        assert_eq!(verdict(&[&[1; 3], &[0; 9]]), Some(Verdict::Rare));
        assert_eq!(verdict(&[&[1; 100], &[0; 30]]), Some(Verdict::Answered(1)));
        assert_eq!(verdict(&[&[1; 100], &[0; 50]]), Some(Verdict::Rare));
        assert_eq!(verdict(&[&[0; 100], &[1; 20]]), Some(Verdict::Answered(1)));
        assert_eq!(after(Awaited::Parent, 100, &[&[1], &[0; 1_000]]), Some(Verdict::Excused));
    }

    #[test]
    fn a_peer_is_excused_only_if_it_has_not_answered_for_a_day() {
        let verdict = |seconds, answers: &[&[u16]]| after(Awaited::Callee, seconds, answers);
        assert_eq!(verdict(1, &[&[0; 10]]), Some(Verdict::Excused));
        assert_eq!(verdict(1, &[&[0; 10], &[1]]), Some(Verdict::Answered(1)));
        assert_eq!(verdict(1, &[&[1], &[0; 1_000]]), Some(Verdict::Answered(1)));
        assert_eq!(verdict(100, &[&[1], &[0; 1_000]]), Some(Verdict::Excused));
        assert_eq!(verdict(1, &[&[1; 8], &[0; 2]]), Some(Verdict::Usual));
    }

    #[test]
    fn healthy_traces_alone_make_a_peer_usual() {
        let (peer, mut learner) =
            (Signature::new(Awaited::Callee, [b"a", b""]), Learner::default());
        let tally =
            Tally { sampled: Share { traces: 10, answered: 10 }, most: 1, ..Tally::default() };
        learner.add(Tallies([(peer, tally)].into()), LogicalTime(0));
        assert_eq!(learner.verdicts().of(peer), Some(Verdict::Usual));
    }

    #[test]
    fn a_message_awaits_the_most_consumers_of_the_last_day() {
        let verdict = |seconds| after(Awaited::Consumer, seconds, &[&[1, 3, 2], &[1; 1_000]]);
        assert_eq!([1, 100].map(verdict), [3, 1].map(|it| Some(Verdict::Answered(it))));
    }

    #[test]
    fn verdicts_that_lengthen_a_wait_outlast_any_crowd_of_endpoints() {
        let tally =
            |most| Tally { released: Share { traces: 10, answered: 10 }, most, ..Tally::default() };
        let [peer, queue] =
            [Awaited::Callee, Awaited::Consumer].map(|it| Signature::new(it, [b"a", b""]));
        let mut learner = Learner::default();
        let lessons = [(peer, tally(1)), (peer.behind(), tally(1)), (queue, tally(2))];
        learner.add(Tallies(lessons.into()), LogicalTime(0));
        for n in 1..2 * SIGNATURES_MAX as u32 {
            let endpoint = Signature::new(Awaited::Parent, [&n.to_le_bytes(), b""]);
            learner.add(Tallies([(endpoint, tally(1))].into()), LogicalTime(n.into()));
        }
        let verdicts = learner.verdicts();
        assert_eq!(
            [peer, queue].map(|it| verdicts.of(it)),
            [Verdict::Usual, Verdict::Answered(2)].map(Some)
        );
        assert!(verdicts.is_proxy(peer));
    }

    #[test]
    fn beyond_the_cap_on_those_every_end_that_may_have_had_one_waits_for_a_day() {
        for (awaited, most, verdict) in
            [(Awaited::Callee, 1, Verdict::Usual), (Awaited::Consumer, 3, Verdict::Answered(3))]
        {
            let signature = |n: usize| Signature::new(awaited, [&n.to_le_bytes(), b""]);
            let tally =
                Tally { released: Share { traces: 10, answered: 10 }, most, ..Tally::default() };
            let mut learner = Learner::default();
            learner.add(
                Tallies((0..LENGTHENING_MAX).map(|n| (signature(n), tally)).collect()),
                LogicalTime(0),
            );
            assert_eq!(learner.verdicts().for_waiting(signature(usize::MAX)), None);
            learner.add(Tallies([(signature(LENGTHENING_MAX), tally)].into()), LogicalTime(1));
            let verdicts = learner.verdicts();
            assert!(verdicts.as_slice().len() <= LENGTHENING_MAX);
            assert!(
                (0..=LENGTHENING_MAX).all(|n| verdicts.for_waiting(signature(n)) == Some(verdict))
            );
            learner.add(Tallies::default(), LogicalTime(ANSWERS_COUNT_MILLIS + 1));
            assert_eq!(learner.verdicts().for_waiting(signature(usize::MAX)), None);
        }
    }

    #[test]
    fn a_flood_of_signatures_is_forgotten_and_takes_no_verdict_with_it() {
        let signature = |n: u32| Signature::new(Awaited::Parent, [&n.to_le_bytes(), b""]);
        let (mut learner, tally) = (Learner::default(), |traces| Tally {
            released: Share { traces, answered: 0 },
            drawn: Draw::CONFIRMING_WEIGHT,
            ..Tally::default()
        });
        for n in 0..3 * SIGNATURES_MAX as u32 {
            let tallies = Tallies([(signature(n), tally(if n == 0 { 10 } else { 1 }))].into());
            learner.add(tallies, LogicalTime(n.into()));
        }
        assert!(learner.signatures.len() <= SIGNATURES_MAX);
        assert_eq!(learner.verdicts().as_slice(), [(signature(0), Verdict::Excused)]);
    }
}
