//! What earlier traces have shown about which spans come, and which never do.
//!
//! A trace cannot tell a span that is slow from one that will never come: a caller outside the system looks like a
//! caller whose exporter is behind. So every open end is awaited at first. Each has a [`Signature`], and as a table
//! releases a trace, it [tallies](Tallies) how the trace's signatures were answered. The planner adds the tallies up
//! and puts its [`Verdicts`] into the plans.
//!
//! A kind of span that is no longer awaited is *excused*. Its traces then leave after the reach, so a slow span of that
//! kind would look missing and confirm the excuse. So would one that comes after the hold. Therefore the record of a
//! release keeps the trace's [`Lack`]s, excused or not, and a late span that answers one is tallied too.
//!
//! A peer that has crashed must not be taken for one that sends no spans. Failing traces cannot tell the two apart, so a sample of the others is tallied
//! as well. It can prevent an excuse and lengthen a wait, but never gives an excuse by itself.
//!
//! That the sample has shown no answer means little if it has hardly met the signature, as with a peer that is seldom
//! called under heavy traffic. So an excuse is [unconfirmed](Verdict::Unconfirmed), and its traces are marked, until the
//! lack has been seen in enough traces that were [drawn](Draw) at random, failing or not.
//!
//! Some spans are not awaited at first: the server span of a call that got its reply, and the [follow-up](Awaited::FollowUp) of
//! any other span. Whether those usually come decides the mark, and whether they ever come late decides the wait.
//!
//! | | Waiting has brought some, or has not been tried | Waiting has been in vain |
//! |---|---|---|
//! | They usually come | [`Verdict::Usual`]: awaited, and then marked | [`Verdict::Lossy`]: marked at once, if it is a server span |
//! | They often do not | [`Verdict::Slow`] if one came late: awaited, and not marked | [`Verdict::Answered`]: neither |
//!
//! # Invariants
//!
//! - A window decides by the verdicts that its plan names, and by nothing else that was learned. So tallies may be lost
//!   or counted twice, and a part is still a function of the plans and the streams.
//! - A lost answer could leave an excuse standing. So a part stores the [`Answers`] that are news, and the plans that count
//!   the part as finished have them until the verdicts do. Both have room for only so many, and keep revocations first.
//! - A plan names verdicts by [the plan that has them](crate::TablePlan::verdicts_in), and that is always among the
//!   plans that it needs anyway.

use std::collections::BTreeMap;

use etg_stream::LogicalTime;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A part reports no further signatures than so many, unless they have a verdict that may have to be revoked, or an
/// answer that may lengthen a wait. The others are learned from later traces.
const TALLIES_MAX: usize = 1_024;

/// A part stores no more answers than this.
const ANSWERS_MAX: usize = 128;

/// The span that an open end is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Awaited {
    /// The parent of a span with which the trace entered a process.
    Parent,
    /// The server span of a call.
    Callee,
    /// A consumer of a message.
    Consumer,
    /// A server span behind the peer of a call, which is then a proxy that sends no span of its own.
    Behind,
    /// The parent of a span within its process, which a filter may have dropped.
    LocalParent,
    /// A child that runs elsewhere or outlives its parent, where that parent is no call and no message.
    FollowUp,
}

impl Awaited {
    /// Whether it is a parent of either kind.
    pub fn is_parent(self) -> bool {
        matches!(self, Self::Parent | Self::LocalParent)
    }

    /// Whether a trace may have to wait for it although nothing in that trace says that it is unfinished.
    pub fn may_be_implied(self) -> bool {
        matches!(self, Self::Callee | Self::FollowUp)
    }
}

/// Stands for all open ends that are alike: the parents of one endpoint, the calls to one peer, or the messages to
/// one destination. It has an [`Awaited`] in its lowest two bits, and a hash of those names in the others.
///
/// Stores have signatures with all four values of those bits. So the last two kinds also have their highest 20 bits set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Signature(u64);

impl Signature {
    const FURTHER_KINDS: u64 = !(u64::MAX >> 20);

    /// The signature of the open ends that await this kind of span and have these `names`.
    #[inline]
    pub fn new(awaited: Awaited, names: [&[u8]; 2]) -> Self {
        let hash = names.iter().fold(0, |seed, name| xxh3_64_with_seed(name, seed));
        Self::of_hash(awaited, hash)
    }

    /// The same for names that have this `hash`.
    #[inline]
    pub fn of_hash(awaited: Awaited, hash: u64) -> Self {
        let bits = hash << 2 | awaited as u64 & 3;
        Self(match awaited {
            Awaited::LocalParent | Awaited::FollowUp => bits | Self::FURTHER_KINDS,
            _ if bits >= Self::FURTHER_KINDS => bits & u64::MAX >> 1,
            _ => bits,
        })
    }

    /// A further signature of this kind, for those of its open ends that also have this `name`.
    pub fn variant(self, awaited: Awaited, name: &[u8]) -> Self {
        Self::new(awaited, [name, &self.0.to_le_bytes()])
    }

    /// The kind of span that it awaits.
    pub fn awaited(self) -> Awaited {
        match self.0 & 3 {
            0 if self.0 >= Self::FURTHER_KINDS => Awaited::LocalParent,
            1 if self.0 >= Self::FURTHER_KINDS => Awaited::FollowUp,
            0 => Awaited::Parent,
            1 => Awaited::Callee,
            2 => Awaited::Consumer,
            _ => Awaited::Behind,
        }
    }

    /// The signature of the spans behind the peer that has this one.
    pub fn behind(self) -> Self {
        Self(self.0 | Awaited::Behind as u64)
    }

    /// Stands for all signatures of this kind whose verdicts [lengthened a wait](Verdict::lengthens), and were forgotten for lack of room.
    pub fn of_forgotten(awaited: Awaited) -> Self {
        Self::of_hash(awaited, 0)
    }

    /// Whether it stands for [those that were forgotten](Self::of_forgotten).
    pub fn is_of_forgotten(self) -> bool {
        self == Self::of_forgotten(self.awaited())
    }

    /// The signature whose excuse an answer to this one calls into question: itself, or the peer that it is behind.
    pub fn concerns(self) -> Self {
        match self.awaited() {
            Awaited::Behind => Self(self.0 & !3 | Awaited::Callee as u64),
            _ => self,
        }
    }
}

/// What was learned about one signature. Without a verdict, it awaits one span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Its span does not come, and is not awaited.
    Excused,
    /// It was answered, but has hardly been met. It awaits one span, and only keeps a new leader from excusing that.
    Seen,
    /// It has been answered by so many services or consumer groups, and awaits as many.
    Answered(u16),
    /// Its peer usually sends a server span, so that is awaited even for a call that got its reply. Or it is a parent
    /// that the sample has too often for it to be excused.
    Usual,
    /// It is a parent that has come, but that most traces lack. It is not awaited, and a trace without it is marked.
    Rare,
    /// Its span has not been seen, but the sample may have missed it. It is not awaited, and a trace without it is marked.
    Unconfirmed,
    /// It would be [usual](Self::Usual), but those that were missing have never come. After a reply it is not awaited, and
    /// a trace without it is marked.
    Lossy,
    /// It often comes, and has come late. It is awaited even after a reply, but a trace without it is not marked.
    Slow,
}

impl Verdict {
    /// Whether its span is not awaited.
    pub fn excuses(self) -> bool {
        self == Self::Excused || self.is_doubtful()
    }

    /// The most answers that one trace is known to have had.
    pub fn answers(self) -> u16 {
        match self {
            Self::Excused | Self::Unconfirmed => 0,
            Self::Seen | Self::Usual | Self::Rare | Self::Lossy | Self::Slow => 1,
            Self::Answered(most) => most,
        }
    }

    /// Whether a trace waits or is marked for a span of this kind, for which it would be neither without the verdict.
    pub fn lengthens(self, awaited: Awaited) -> bool {
        match awaited {
            Awaited::Parent | Awaited::LocalParent => false,
            Awaited::Callee | Awaited::FollowUp => {
                matches!(self, Self::Usual | Self::Lossy | Self::Slow)
            }
            Awaited::Consumer => self.answers() > 1,
            Awaited::Behind => true,
        }
    }

    /// Whether it holds even while verdicts of its kind are [forgotten](Signature::of_forgotten), since it excuses or marks by itself.
    pub fn overrides_forgotten(self, awaited: Awaited) -> bool {
        self.excuses() || self.lengthens(awaited) && self != Self::Slow
    }

    /// Whether its span is not awaited although it may come.
    pub fn is_doubtful(self) -> bool {
        matches!(self, Self::Rare | Self::Unconfirmed)
    }
}

/// The verdicts, in the order of their signatures.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts(Vec<(Signature, Verdict)>);

impl Verdicts {
    /// Nothing was learned.
    pub const NONE: Self = Self(Vec::new());

    /// The verdict on `signature`.
    #[inline]
    pub fn of(&self, signature: Signature) -> Option<Verdict> {
        self.0.binary_search_by_key(&signature, |it| it.0).ok().map(|place| self.0[place].1)
    }

    /// The verdict by which an end with `signature` waits. While some that lengthened a wait are [forgotten](Signature::of_forgotten),
    /// it may have had one of those, unless its own [overrides that](Verdict::overrides_forgotten).
    #[inline]
    pub fn for_waiting(&self, signature: Signature) -> Option<Verdict> {
        let (own, awaited) = (self.of(signature), signature.awaited());
        match own {
            Some(it) if it.overrides_forgotten(awaited) => own,
            _ => match self.of(Signature::of_forgotten(awaited)) {
                // A slow span is still awaited, and may have been usual before it was forgotten.
                Some(_) if own == Some(Verdict::Slow) => Some(Verdict::Usual),
                forgotten => forgotten.or(own),
            },
        }
    }

    /// Whether a span has been seen behind `peer`, so that a call to it which was abandoned is never excused.
    pub fn is_proxy(&self, peer: Signature) -> bool {
        self.for_waiting(peer.behind()).is_some()
    }

    /// Those on [local parents](Awaited::LocalParent) and [follow-ups](Awaited::FollowUp). Every span has those two
    /// signatures, so they are tallied in full only once they have a verdict.
    #[must_use]
    pub fn on_any_span(&self) -> Self {
        Self(self.0[self.0.partition_point(|it| it.0.0 < Signature::FURTHER_KINDS)..].into())
    }

    /// All of them.
    pub fn as_slice(&self) -> &[(Signature, Verdict)] {
        &self.0
    }

    /// Whether nothing was learned.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<(Signature, Verdict)> for Verdicts {
    fn from_iter<T: IntoIterator<Item = (Signature, Verdict)>>(verdicts: T) -> Self {
        Self(BTreeMap::from_iter(verdicts).into_iter().collect())
    }
}

/// A parent or a callee that a trace was released without, or a message of it, which may always get a further consumer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lack {
    /// Its signature.
    pub signature: Signature,
    /// The ID of the missing parent, of the call, or of the span that has sent the message.
    pub span_id: [u8; 8],
    /// The groups that had consumed the message. `None` stands for all that link to it from other traces.
    pub groups: Vec<Option<u32>>,
    /// Some consumer had linked to it, perhaps one of those groups.
    pub was_linked: bool,
}

/// How a trace came to be looked at, which decides what its lack of a span says about the traces that were not.
///
/// A sample of `n` traces misses a span that comes in a share `p` of them with a chance of `(1 - p)^n`. So it takes
/// hundreds to confirm an excuse: 300 miss a share of a hundredth once in twenty times, and a thirtieth all but never.
/// Under light traffic the sample takes every trace and has missed nothing, so ten will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Draw {
    /// It is not part of a random sample, or was not followed to its end.
    Biased,
    /// It is one of a random sample.
    Random,
    /// All other traces of its time are looked at too.
    Exhaustive,
}

impl Draw {
    /// The weight of the lacks that confirm an excuse.
    pub const CONFIRMING_WEIGHT: u32 = 300;

    fn weight(self) -> u32 {
        match self {
            Self::Biased => 0,
            Self::Random => 1,
            Self::Exhaustive => Self::CONFIRMING_WEIGHT / 10,
        }
    }
}

/// What one trace shows of a server span behind a peer that it has called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sighting {
    /// It has no server span that could be.
    None,
    /// One lacks its parent, but its times do not single that peer out.
    Possible,
    /// One lacks its parent, and began during a call to that peer and to no other.
    Sure,
}

/// A healthy trace that a table is yet to look at, for the answers in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Look {
    /// When it is due.
    pub due: LogicalTime,
    /// The [key](etg_span::TraceKey) of the trace.
    pub key: u64,
    /// If the trace lacks a parent, it gets another look after the hold.
    pub is_first: bool,
}

/// So many traces that had one signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// How many they are.
    pub traces: u32,
    /// In how many of them it had an answer.
    pub answered: u32,
}

impl Share {
    /// One trace, which has so many `answers`.
    pub fn of_one(answers: u16) -> Self {
        Self { traces: 1, answered: (answers > 0).into() }
    }

    fn add(&mut self, answers: u16) {
        self.traces += 1;
        self.answered += u32::from(answers > 0);
    }
}

/// How one signature was answered in some traces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Tally {
    /// In those that were released.
    pub released: Share,
    /// The weight of the [draws](Draw) of all these traces, released or sampled.
    pub drawn: u32,
    /// In a sample of the others.
    pub sampled: Share,
    /// The most answers that it had in one.
    pub most: u16,
    /// It is that of a peer, and a call to that got its reply.
    pub has_reply: bool,
    /// A trace of the sample was too large to tell whether it had an answer.
    pub is_unsure: bool,
    /// Its span has come over a reach after the span that announced it, although that had not timed out.
    #[serde(default)]
    pub was_late: bool,
    /// So many released traces, and so many of the sample, have [implied](Awaited::may_be_implied) its span and never had it.
    #[serde(default)]
    pub in_vain: [u32; 2],
    /// So many traces that the sample has counted without an answer have failed since, so that it could not have seen one.
    #[serde(default)]
    pub retracted: u32,
    /// So many of the answers in [`Self::released`] came in late records, so their traces were counted by earlier tallies.
    #[serde(default)]
    pub late_answers: u32,
    /// For a follow-up: so many of the answers in [`Self::released`] were not [late](Self::was_late), so no wait has brought them.
    #[serde(default)]
    pub prompt_answers: u32,
    /// In about so many traces, its span [was late](Self::was_late).
    #[serde(default)]
    pub late_spans: u32,
    /// For a follow-up: so many traces have begun to wait for it.
    #[serde(default)]
    pub begun_waits: u32,
}
crate::growable!(Tally);

/// The tallies of the traces that were released or sampled for one part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tallies(pub BTreeMap<Signature, Tally>);

/// Signatures, each with the most answers that it has had in one trace. It does no harm to count them twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answers(Vec<(Signature, u16)>);

impl Answers {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<(Signature, u16)> for Answers {
    fn from_iter<T: IntoIterator<Item = (Signature, u16)>>(answers: T) -> Self {
        Self(answers.into_iter().collect())
    }
}

impl From<Answers> for Tallies {
    fn from(Answers(answers): Answers) -> Self {
        let tally = |(signature, most)| (signature, Tally { most, ..Tally::default() });
        Self(answers.into_iter().map(tally).collect())
    }
}

impl Tallies {
    /// Its answers that the `verdicts` do not know of. If they are too many, those that overturn a verdict come first,
    /// and then those of peers and destinations.
    pub fn answers_beyond(&self, verdicts: &Verdicts) -> Answers {
        let answers = self.0.iter().map(|(&signature, tally)| (signature, tally.most));
        let known = |signature| verdicts.of(signature).map_or(0, Verdict::answers);
        let mut news = Vec::from_iter(answers.filter(|&(it, most)| most > known(it)));
        news.retain(|&(it, _)| it.awaited() != Awaited::LocalParent || verdicts.of(it).is_some());
        news.sort_by_key(|&(it, _)| {
            (verdicts.of(it.concerns()).is_none(), it.awaited().is_parent())
        });
        news.truncate(ANSWERS_MAX);
        Answers(news)
    }

    /// All its answers, without the counts that another assembler may have reported too.
    #[must_use]
    pub fn answers_alone(self) -> Self {
        let mut answers = Self::default();
        answers.add_answers(self);
        answers
    }

    /// Takes in the answers of `others`, and nothing else. That can shorten no wait.
    pub fn add_answers(&mut self, others: Self) {
        for (signature, Tally { most, was_late, .. }) in
            others.0.into_iter().filter(|it| it.1.most > 0)
        {
            let tally = self.0.entry(signature).or_default();
            (tally.most, tally.was_late) = (tally.most.max(most), tally.was_late | was_late);
        }
    }

    /// Counts a late answer to a [`Lack`], with which that has so many `answers`. Unless that is a consumer, it takes back
    /// the lack that was counted at the release.
    pub fn add_late_answer(&mut self, signature: Signature, answers: u16) {
        let tally = self.0.entry(signature).or_default();
        if signature.awaited() != Awaited::Consumer {
            tally.released.answered += 1;
            tally.late_answers += 1;
        }
        (tally.most, tally.was_late) = (tally.most.max(answers), true);
        tally.late_spans += 1;
    }

    /// Notes that the span of `signature` [was late](Tally::was_late) in some trace.
    pub fn add_lateness(&mut self, signature: Signature) {
        if self.has_room_for_answers(signature, 1) {
            let tally = self.0.entry(signature).or_default();
            (tally.most, tally.was_late) = (tally.most.max(1), true);
            tally.late_spans += 1;
        }
    }

    /// Counts a trace that [has begun to wait](Tally::begun_waits) for the follow-up of `signature`.
    pub fn add_begun_wait(&mut self, signature: Signature) {
        if self.has_room_for_answers(signature, 1) {
            self.0.entry(signature).or_default().begun_waits += 1;
        }
    }

    /// Notes that an answer to `signature` which was just counted is [prompt](Tally::prompt_answers).
    pub fn add_promptness(&mut self, signature: Signature) {
        if let Some(tally) = self.0.get_mut(&signature) {
            tally.prompt_answers = tally.released.answered.min(tally.prompt_answers + 1);
        }
    }

    /// Counts a trace that has implied the span of `signature` [in vain](Tally::in_vain). It was released, unless it `is_of_sample`.
    pub fn add_vain_wait(&mut self, signature: Signature, is_of_sample: bool) {
        if self.has_room_for_answers(signature, 1) {
            self.0.entry(signature).or_default().in_vain[usize::from(is_of_sample)] += 1;
        }
    }

    /// [Retracts](Tally::retracted) a trace of the sample that has lacked the span of `signature`.
    pub fn retract(&mut self, signature: Signature) {
        if self.has_room_for_answers(signature, 1) {
            self.0.entry(signature).or_default().retracted += 1;
        }
    }

    /// Notes that `signature` had so many `answers` in a trace that a policy has chosen. As in the sample, that can prevent an excuse.
    /// It counts towards no share, since policies do not choose at random.
    pub fn add_chosen_answer(&mut self, signature: Signature, answers: u16, verdicts: &Verdicts) {
        if self.has_room_for_answers(signature, answers) || verdicts.of(signature).is_some() {
            let tally = self.0.entry(signature).or_default();
            tally.most = tally.most.max(answers);
        }
    }

    /// Counts a trace in which `signature` had so many `answers`, in a window that has these `verdicts`.
    pub fn add(&mut self, signature: Signature, answers: u16, draw: Draw, verdicts: &Verdicts) {
        // Nearly every span has its local parent. Until some trace has lacked that, a random few are enough to show it.
        let is_routine =
            answers > 0 && signature.awaited() == Awaited::LocalParent && draw == Draw::Biased;
        if !is_routine && self.has_room_for_answers(signature, answers)
            || verdicts.of(signature).is_some()
        {
            let tally = self.0.entry(signature).or_default();
            tally.released.add(answers);
            tally.drawn = tally.drawn.saturating_add(draw.weight());
            tally.most = tally.most.max(answers);
        }
    }

    /// Adds to the `share` of the sample for `signature`, which has so many `answers` in a trace of that.
    pub fn add_sampled(
        &mut self,
        (signature, answers): (Signature, u16),
        share: Share,
        draw: Draw,
        verdicts: &Verdicts,
    ) {
        if self.has_room_for_answers(signature, answers) || verdicts.of(signature).is_some() {
            let tally = self.0.entry(signature).or_default();
            tally.sampled.traces += share.traces;
            tally.sampled.answered += share.answered;
            tally.drawn = tally.drawn.saturating_add(draw.weight());
            tally.most = tally.most.max(answers);
        }
    }

    /// Notes that `signature` has come to have so many `answers` in a trace of the sample that is tallied already.
    pub fn add_further_answers(&mut self, signature: Signature, answers: u16) {
        self.add_chosen_answer(signature, answers, &Verdicts::NONE);
    }

    /// Counts a trace, released or sampled, that has this `sighting` [behind](Signature::behind) a peer.
    pub fn add_sighting(&mut self, signature: Signature, sighting: Sighting) {
        if self.has_room_for_answers(signature, (sighting == Sighting::Sure).into()) {
            let tally = self.0.entry(signature).or_default();
            tally.sampled.add((sighting > Sighting::None).into());
            tally.most = tally.most.max((sighting == Sighting::Sure).into());
        }
    }

    /// Notes that `signature` may have had an answer in a trace of the sample that was not examined as a whole.
    pub fn add_unsure(&mut self, signature: Signature) {
        if self.has_room_for(signature) {
            self.0.entry(signature).or_default().is_unsure = true;
        }
    }

    /// Notes that a call with `signature` got its reply.
    pub fn add_reply(&mut self, signature: Signature) {
        if self.has_room_for(signature) {
            self.0.entry(signature).or_default().has_reply = true;
        }
    }

    /// These tallies of released traces, together with those of a `sample`.
    #[must_use]
    pub fn and(mut self, sample: Self) -> Self {
        for (signature, more) in sample.0 {
            let Tally { drawn, sampled, most, has_reply, is_unsure, was_late, in_vain, .. } = more;
            let tally = self.0.entry(signature).or_default();
            tally.was_late |= was_late;
            tally.retracted += more.retracted;
            tally.late_spans += more.late_spans;
            tally.in_vain[1] += in_vain[1];
            tally.sampled.traces += sampled.traces;
            tally.sampled.answered += sampled.answered;
            tally.most = tally.most.max(most);
            tally.drawn = tally.drawn.saturating_add(drawn);
            tally.has_reply |= has_reply;
            tally.is_unsure |= is_unsure;
        }
        self
    }

    /// The answers of peers and destinations can lengthen a wait, so a crowd of endpoints must leave room for them.
    /// The parents within processes in turn leave room for all others.
    fn has_room_for_answers(&self, signature: Signature, answers: u16) -> bool {
        let room = match signature.awaited() {
            _ if answers == 0 => TALLIES_MAX,
            Awaited::LocalParent => TALLIES_MAX / 2,
            Awaited::Parent => TALLIES_MAX,
            _ => 2 * TALLIES_MAX,
        };
        self.0.len() < room || self.0.contains_key(&signature)
    }

    fn has_room_for(&self, signature: Signature) -> bool {
        self.has_room_for_answers(signature, 0)
    }
}
