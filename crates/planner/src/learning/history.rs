//! What the traces have shown of one signature, and the verdict that follows.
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
//! - A callee or a **follow-up** is *usual* for a day after three quarters of at least ten recent traces had it, among the failing
//!   ones or in the sample. So no number of traces that a bad pod or a stuck Collector leaves without it revokes that.
//!   But a callee that comes in 60% of the traces passes that test sooner or later. So until its share is clear of chance, it is usual only
//!   while two thirds of the traces of the last minutes have it.
//! - A usual callee is awaited even after its reply. So is any callee or follow-up that has come late, and in a quarter of the traces.
//!   That ends when ten waits have been in vain, and begins again with one span that is late. A follow-up also has an [`Allowance`], and marks
//!   traces only while it is awaited.
//! - Failing traces speak for a follow-up only if the sample has hardly met its signature. `shares.rs` says how they are counted, and why a follow-up takes more of them.
//!
//! A parent's verdict is revoked only once its share has moved by an eighth, so that it does not flap.

use etg_core::{Awaited, Draw, Signature, Tally, Verdict};
use etg_stream::LogicalTime;

use super::allowance::Allowance;
use super::shares::{ENOUGH, FailingTraces, ONE_TRACE, RECENT, Recent, Streak};

/// Many endpoints have an ID in their name, and are met once. Those are only [seen](Verdict::Seen).
const RECURRING: u64 = 3 * ONE_TRACE;
/// The sample counts a call when it sees that, and the answer when that comes. SDKs send both in batches, which must not outweigh all else.
const RECENT_CALLS: u64 = 256 * ONE_TRACE;
pub const ANSWERS_COUNT_MILLIS: u64 = 24 * 3_600_000;
/// Waits that were in vain do not count for so long after a span was late. Those of forgotten peers, which no answer makes up for,
/// count only for so long after the last of them. Others count for a day.
const WAITS_COUNT_MILLIS: u64 = 600_000;
/// So many traces with an answer make up for one wait in vain. Rarer losses cost too few waits to give up the late spans for.
const ANSWERS_PER_VAIN_WAIT: u64 = 32;

#[derive(Clone, Copy, Debug, Default)]
pub struct History {
    released: Recent,
    sampled: Recent,
    sampled_streak: Streak,
    /// The released traces again, counted so that no verdict distorts their share. Only callees and follow-ups have that.
    failing: FailingTraces,
    /// The weight of the traces that were drawn at random since the last that may have had an answer, failing or not.
    drawn: u32,
    /// The most answers in one trace, and when that was last so.
    most: (u16, LogicalTime),
    has_reply: bool,
    /// When most traces last had its span.
    usual_at: Option<LogicalTime>,
    /// That may have been chance.
    is_provisional: bool,
    /// When its span last came late, unless enough waits have been in vain since.
    late_at: Option<LogicalTime>,
    /// Those of released traces, and those of the sample.
    vain_waits: [VainWaits; 2],
    allowance: Allowance,
    pub seen_at: LogicalTime,
    pub verdict: Option<Verdict>,
}

/// A leaky bucket, which each wait in vain fills and each answer drains.
#[derive(Clone, Copy, Debug, Default)]
struct VainWaits {
    level: u64,
    last_at: LogicalTime,
}

impl VainWaits {
    fn add(&mut self, waits: u32, answers: u32, now: LogicalTime, kept_millis: u64) {
        let kept = if now.since(self.last_at) > kept_millis { 0 } else { self.level };
        let drained = u64::from(answers) * ONE_TRACE / ANSWERS_PER_VAIN_WAIT;
        self.level = (kept + u64::from(waits) * ONE_TRACE).saturating_sub(drained).min(2 * ENOUGH);
        if waits > 0 {
            self.last_at = now;
        }
    }
}

fn is_within(millis: u64, time: Option<LogicalTime>, now: LogicalTime) -> bool {
    time.is_some_and(|it| now.since(it) <= millis)
}

impl History {
    /// The least history that leads to `verdict`.
    pub fn of(verdict: Verdict, awaited: Awaited, now: LogicalTime) -> Self {
        let (traces, answered) = match verdict {
            Verdict::Excused | Verdict::Unconfirmed | Verdict::Rare => (ENOUGH, 0),
            Verdict::Seen | Verdict::Answered(_) => (0, 0),
            Verdict::Usual | Verdict::Lossy => (ENOUGH, ENOUGH),
            Verdict::Slow => (RECENT, RECENT / 2),
        };
        let was_late =
            verdict == Verdict::Slow || (verdict, awaited) == (Verdict::Usual, Awaited::FollowUp);
        // The late records that come first are of traces that an earlier leader has counted, and has found not worth a wait.
        let failing = match (awaited, verdict) {
            (Awaited::FollowUp, Verdict::Answered(_)) => Recent::new(RECENT, 0),
            _ => Recent::new(traces, answered),
        };
        let level = if verdict == Verdict::Lossy { 2 * ENOUGH } else { 0 };
        Self {
            released: Recent::new(traces, answered),
            sampled: if verdict == Verdict::Slow {
                Recent::default()
            } else {
                Recent::new(answered, answered)
            },
            sampled_streak: Streak::default(),
            failing: FailingTraces::of(failing),
            drawn: if verdict == Verdict::Excused { Draw::CONFIRMING_WEIGHT } else { 0 },
            most: (verdict.answers(), now),
            has_reply: verdict.excuses(),
            usual_at: matches!(verdict, Verdict::Usual | Verdict::Lossy).then_some(now),
            is_provisional: false,
            allowance: if was_late { Allowance::INHERITED } else { Allowance::default() },
            late_at: was_late.then_some(now),
            vain_waits: [VainWaits { level, last_at: now }; 2],
            seen_at: now,
            verdict: Some(verdict),
        }
    }

    /// Takes in a `tally`. A trace that awaits a span in vain is released after at most `wait_millis`.
    pub fn add(&mut self, awaited: Awaited, mut tally: Tally, now: LogicalTime, wait_millis: u64) {
        self.released.add(tally.released);
        self.released.fade_to(RECENT);
        if awaited.may_be_implied() {
            let elapsed_millis = now.since(self.seen_at);
            self.failing.add(tally, self.is_awaited(), now, elapsed_millis);
            self.sampled.fade_over_time(elapsed_millis, RECENT_CALLS);
            self.sampled.add(tally.sampled);
        } else {
            self.sampled.add(tally.sampled);
            self.sampled.fade_to(RECENT);
        }
        let kept = self.sampled.traces.saturating_sub(u64::from(tally.retracted) * ONE_TRACE);
        self.sampled.traces = kept.max(self.sampled.answered);
        let Recent { traces, answered, .. } = self.sampled;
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
        if awaited.may_be_implied() {
            self.sampled_streak.note(self.sampled, now);
            self.note_if_usual(awaited, now, wait_millis);
            self.add_waits(tally, now, ANSWERS_COUNT_MILLIS);
        }
        if awaited == Awaited::FollowUp {
            self.allowance.add(tally, self.is_awaited());
            if self.late_at.is_none() || self.allowance.is_used_up() {
                (self.late_at, self.allowance) = Default::default();
            }
        }
    }

    fn is_awaited(&self) -> bool {
        matches!(self.verdict, Some(Verdict::Usual | Verdict::Slow))
    }

    fn note_if_usual(&mut self, awaited: Awaited, now: LogicalTime, wait_millis: u64) {
        let was_sure = is_within(ANSWERS_COUNT_MILLIS, self.usual_at, now) && !self.is_provisional;
        if self.usually_comes(awaited, now, wait_millis) {
            // A follow-up has passed a test for chance already.
            let is_sure = awaited == Awaited::FollowUp
                || self.sampled.all_have()
                || self.sampled.are_clear_of_chance()
                || self.failing.surely_have(now, wait_millis);
            // The last few traces must not outvote those of the last minutes by chance.
            if is_sure || self.sampled.usually_have() || self.failing.all.usually_have() {
                (self.usual_at, self.is_provisional) = (Some(now), !was_sure && !is_sure);
            }
        }
        if self.is_provisional
            && !self.sampled.two_thirds_have()
            && !self.failing.all.two_thirds_have()
        {
            self.usual_at = None;
        }
    }

    /// Earlier waits count if the last of them was within `kept_millis`.
    fn add_waits(&mut self, tally: Tally, now: LogicalTime, kept_millis: u64) {
        if tally.was_late {
            (self.late_at, self.vain_waits) = (Some(now), Default::default());
        }
        if !is_within(WAITS_COUNT_MILLIS, self.late_at, now) {
            self.vain_waits[0].add(tally.in_vain[0], tally.released.answered, now, kept_millis);
            self.vain_waits[1].add(tally.in_vain[1], tally.sampled.answered, now, kept_millis);
        }
        if self.has_waited_in_vain() {
            self.late_at = None;
        }
    }

    /// For the history that stands for [forgotten](Signature::of_forgotten) peers: takes in the waits of all the calls that go by its
    /// verdict. Once those have been in vain, their traces are marked without a wait. Returns whether the verdict has changed.
    pub fn add_waits_of_forgotten(&mut self, waits: Tally, now: LogicalTime) -> bool {
        self.add_waits(waits, now, WAITS_COUNT_MILLIS);
        let verdict = Some(if self.has_waited_in_vain() { Verdict::Lossy } else { Verdict::Usual });
        std::mem::replace(&mut self.verdict, verdict) != verdict
    }

    fn usually_comes(&self, awaited: Awaited, now: LogicalTime, wait_millis: u64) -> bool {
        let is_usual_in_sample = match self.verdict {
            // The traces that a policy keeps are held like failing ones, and join the sample only as they are released.
            Some(Verdict::Slow) => {
                self.sampled_streak.outlasts(wait_millis, now)
                    && self.sampled.show_as_usual_in_sample(awaited)
            }
            _ => self.sampled.show_as_usual_in_sample(awaited),
        };
        // Failing traces overstate a follow-up, which may be the very span that has failed.
        let trusts_failing = awaited == Awaited::Callee || !self.is_sampled();
        is_usual_in_sample || trusts_failing && self.failing.usually_have(awaited, now, wait_millis)
    }

    /// Whether the sample has met the signature often enough to speak for it.
    fn is_sampled(&self) -> bool {
        self.sampled.traces >= ENOUGH
    }

    /// Whether a span that has come late comes so often that the traces without one should wait.
    fn is_worth_awaiting(&self, awaited: Awaited) -> bool {
        if self.is_sampled() {
            self.sampled.often_have()
        } else if awaited == Awaited::Callee {
            self.failing.all.often_have()
        } else if self.failing.mostly_have() {
            true
        } else if self.verdict == Some(Verdict::Slow) {
            self.failing.all.often_have() && self.failing.all.still_gain_late()
        } else {
            // Many kinds of failure share the signature of one failing span. If some have a prompt child and others a
            // rare late one, waiting would hold most traces and complete hardly any.
            self.failing.all.often_gain_late()
        }
    }

    fn has_waited_in_vain(&self) -> bool {
        let enough = if self.verdict == Some(Verdict::Lossy) { ENOUGH / 2 } else { ENOUGH };
        self.vain_waits.iter().any(|it| it.level >= enough)
    }

    pub fn lengthens(&self, signature: Signature) -> bool {
        self.verdict.is_some_and(|it| it.lengthens(signature.awaited()))
    }

    pub fn is_excused(&self) -> bool {
        self.verdict.is_some_and(Verdict::excuses)
    }

    /// Whether a released trace has had it, and not only one of the sample.
    pub fn was_released(&self) -> bool {
        self.released.traces > 0
    }

    pub fn judge(&self, awaited: Awaited, now: LogicalTime) -> Option<Verdict> {
        let Self { released, sampled, most: (most, _), verdict, .. } = *self;
        let was_excused = verdict.is_some_and(Verdict::excuses);
        let is_lacking = released.traces >= ENOUGH && released.mostly_lack(was_excused);
        let is_recurring = verdict.is_some_and(|it| it != Verdict::Seen)
            || most > 1
            || released.traces + sampled.traces >= RECURRING
            || !awaited.is_parent() && released.traces > 0;
        match (awaited, most) {
            (Awaited::Behind, _) => (most > 0).then_some(Verdict::Answered(1)),
            (Awaited::FollowUp, _) => (most > 0).then(|| self.judge_implied(awaited, now)),
            (Awaited::Callee, 0) if !self.has_reply => None,
            (_, 0) if self.drawn < Draw::CONFIRMING_WEIGHT => {
                is_lacking.then_some(Verdict::Unconfirmed)
            }
            (_, 0) => is_lacking.then_some(Verdict::Excused),
            // The plans have no room for the name of every span.
            (Awaited::LocalParent, _)
                if verdict.is_none() && released.answered == released.traces =>
            {
                None
            }
            _ if !is_recurring => Some(Verdict::Seen),
            _ if awaited.is_parent() && !sampled.mostly_lack(was_excused) => Some(Verdict::Usual),
            _ if awaited.is_parent() && is_lacking => Some(Verdict::Rare),
            (Awaited::Callee, _) => Some(self.judge_implied(awaited, now)),
            _ => Some(Verdict::Answered(most)),
        }
    }

    /// The verdict on a callee or a follow-up that has come within a day.
    fn judge_implied(&self, awaited: Awaited, now: LogicalTime) -> Verdict {
        let is_usual = is_within(ANSWERS_COUNT_MILLIS, self.usual_at, now);
        let was_late = self.late_at.is_some();
        if is_usual && awaited == Awaited::Callee && self.has_waited_in_vain() {
            Verdict::Lossy
        } else if is_usual && (was_late || awaited == Awaited::Callee) {
            Verdict::Usual
        } else if was_late && self.is_worth_awaiting(awaited) {
            Verdict::Slow
        } else {
            Verdict::Answered(1)
        }
    }
}
