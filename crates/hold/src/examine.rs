//! Finds a trace's open ends by what was learned, and what the trace teaches in turn.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Awaited, Lack, Sighting, Signature, Tallies, Verdict, Verdicts};

use crate::behind::Unpaired;
use crate::expectation::{Fate, Signs};
use crate::messages::Consumers;
use crate::open_end::OpenEnd;
use crate::outline::{Exit, ExitKind, Outline, Sorted};
use crate::outlines::Outlines;
use crate::proxied::UnservedCalls;
use crate::served::Served;
use crate::span::SpanId;
use crate::upstream;

/// Any span may have handed work over. A release remembers so many of those that are not known to, in case a follow-up comes late.
const GUESSED_HANDOVERS_MAX: usize = 3;

/// What [`examine`] has found in a trace.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Examined {
    /// What its ends mean for its release.
    pub signs: Signs,
    /// In order, and without the names of peers.
    pub open_ends: Vec<OpenEnd>,
    /// The ends that are not awaited, and for which it is marked.
    pub doubted_ends: Vec<OpenEnd>,
    /// The requests for which it [has an unanswered call](Signs::has_unanswered_call).
    pub unanswered_calls: Vec<SpanId>,
    /// Each signature of the trace, with the most answers that any of its spans has.
    pub answers: Vec<(Signature, u16)>,
    /// Those of them that are of a call which got its reply.
    pub replied: BTreeSet<Signature>,
    /// Those of them of which some span has no answer although it would be awaited only if that were usual or slow.
    pub implied_lacks: BTreeSet<Signature>,
    /// The other signatures, of calls that a nested request has carried out. They must not be excused, but say nothing of what is usual.
    pub wrappers: BTreeSet<Signature>,
    /// For the answers that would be awaited only if they were usual or slow, if they have [arrived](Outline::arrived_at) after the
    /// span that announced them.
    pub delays: BTreeMap<Signature, Delay>,
    /// What it shows of a span [behind](Signature::behind) each peer that has not sent its own.
    pub sightings: BTreeMap<Signature, Sighting>,
    /// The ends of the signatures that have no answer, awaited or not, those that are doubted, and all messages. One of each signature comes
    /// first, and calls that got their reply come after the others.
    pub lacks: Vec<Lack>,
    /// A few spans that may have handed work over, although none like them is known to. They get the room that the lacks leave.
    pub guessed_lacks: Vec<Lack>,
}

/// By how much some spans have arrived after those that announced them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delay {
    /// The longest such time.
    pub millis: u64,
    /// When that time began.
    pub announced_at_millis: u64,
    /// The longest that is also due to the spans themselves, since one has ended so much later than the other by its own times.
    pub own_millis: u64,
}

impl Delay {
    /// The delay of `child`, which counts from the arrival of its `parent`, but not from before `earliest_millis`.
    fn of(child: &Outline, parent: &Outline, earliest_millis: u64) -> Self {
        let Some((arrival_millis, announced_at_millis)) =
            child.arrival_millis.zip(parent.arrival_millis)
        else {
            return Self::default();
        };
        let announced_at_millis = announced_at_millis.max(earliest_millis);
        let millis = arrival_millis.saturating_sub(announced_at_millis);
        let outlived_millis = child.times.1.saturating_sub(parent.times.1) / 1_000_000;
        Self { millis, announced_at_millis, own_millis: millis.min(outlived_millis) }
    }

    fn and(self, other: Self) -> Self {
        let longer = std::cmp::max_by_key(self, other, |it| it.millis);
        Self { own_millis: self.own_millis.max(other.own_millis), ..longer }
    }
}

impl Examined {
    /// Tallies what the trace shows however it came to be looked at, and however often: which peers reply, which calls have nested
    /// requests, and which spans have a delay that `is_late`.
    pub fn tally_beside_answers(&self, is_late: impl Fn(Delay) -> bool, tallies: &mut Tallies) {
        self.replied.iter().for_each(|&it| tallies.add_reply(it));
        self.wrappers.iter().for_each(|&it| tallies.add_further_answers(it, 1));
        let late = self.delays.iter().filter(|it| is_late(*it.1));
        late.for_each(|(&it, _)| tallies.add_lateness(it));
    }

    /// For a trace that has just begun to be held under these `verdicts`: counts the follow-ups that it waits for.
    pub fn tally_begun_waits(&self, verdicts: &Verdicts, tallies: &mut Tallies) {
        let is_awaited = |it: &&Signature| {
            it.awaited() == Awaited::FollowUp
                && matches!(verdicts.of(**it), Some(Verdict::Usual | Verdict::Slow))
        };
        self.implied_lacks.iter().filter(is_awaited).for_each(|&it| tallies.add_begun_wait(it));
    }

    /// For a released trace whose answers were tallied: notes which follow-ups it would have had without waiting for them.
    pub fn tally_prompt_follow_ups(&self, is_late: impl Fn(Delay) -> bool, tallies: &mut Tallies) {
        let answered =
            self.answers.iter().filter(|it| it.1 > 0 && it.0.awaited() == Awaited::FollowUp);
        let prompt = answered.filter(|it| !self.delays.get(&it.0).is_some_and(|&it| is_late(it)));
        prompt.for_each(|it| tallies.add_promptness(it.0));
    }
}

/// Finds the open ends among the outlines of a trace's spans, with the `verdicts` that were learned. `is_linked` tells which of
/// them a consumer links to.
pub fn examine(
    outlines: impl Into<Outlines>,
    is_linked: impl Fn(SpanId) -> bool,
    verdicts: &Verdicts,
) -> Examined {
    let Outlines { spans, linking_groups } = outlines.into();
    let mut spans = Sorted::new(spans);
    let upstreams = upstream::settle(&mut spans);
    let has_message = spans.iter().any(|it| it.exit.is_some_and(|it| it.kind == ExitKind::Message));
    let consumers = if has_message {
        Consumers::of(&spans, &linking_groups, &is_linked)
    } else {
        Consumers::default()
    };
    let served = Served::of(&spans, verdicts);
    let unserved = UnservedCalls::of(&spans, &served.calls, verdicts);
    let unpaired = Unpaired::of(&spans, &served.calls);
    let with_span_behind = unpaired.answered(verdicts);
    let mut ends = Ends::new(verdicts);
    for (span, children) in spans.iter().zip(Children::of_each(&spans)) {
        ends.add_parent(span, &spans, &unserved);
        if span.may_have_callee() && !children.has_answer && !served.has_span_of_callee(span.id) {
            ends.found.signs.has_unanswered_call = true;
            ends.found.unanswered_calls.push(span.id);
        }
        // Without these lacks, an application would pass for a proxy after ten calls that have no client span.
        if let Some((upstream, _)) = span.unnamed_upstream(verdicts).filter(|_| !span.is_error) {
            ends.add_answers(upstream, 0);
        }
        let (id, exit) = (span.id, span.learned_exit(verdicts));
        let (is_closed, has_answer) = match exit.kind {
            _ if exit.has_silent_peer && exit.kind == ExitKind::Message => {
                (!consumers.groups(id).is_empty(), false)
            }
            ExitKind::Message => {
                ends.add_message(id, exit, &consumers);
                continue;
            }
            ExitKind::Abandoned | ExitKind::Replied if served.wrappers.contains(&id) => {
                ends.found.wrappers.insert(exit.signature);
                continue;
            }
            ExitKind::Abandoned | ExitKind::Replied => {
                (served.calls.contains(&id), served.attempted.contains(&id))
            }
            ExitKind::GaveUp | ExitKind::ProxyGaveUp => {
                let attempts = upstreams.get(&id).copied().unwrap_or_default();
                (attempts.include_last(span), attempts.exist())
            }
            ExitKind::Forwarded | ExitKind::HandedOver => (children.delay.is_some(), false),
        };
        if exit.has_silent_peer {
            ends.found.signs.add(Some(exit.kind), Some(Verdict::Excused), is_closed.into());
            continue;
        }
        // With its span behind the proxy, a call lacks only the proxy's own.
        let verdict = match with_span_behind.contains(&id) {
            true => verdicts.of(exit.signature),
            false => exit.verdict(verdicts),
        };
        ends.add_exit((span, children), (exit, verdict), (is_closed, has_answer));
    }
    // A broker too may pass the trace on under an ID of its own. Its consumers then settle no message, but they do come.
    let jobs = spans
        .iter()
        .filter(|it| has_message && it.parent.is_some() && spans.parent_of(it).is_none());
    for queue in jobs.filter_map(|it| it.entry?.queue) {
        ends.answers.entry(queue).and_modify(|most| *most = 1.max(*most));
    }
    let messages =
        if has_message { consumers.lacks(&spans, is_linked) } else { Default::default() };
    ends.finish(messages, &unpaired)
}

/// What the children of one span add up to.
#[derive(Clone, Copy, Default)]
struct Children {
    exist: bool,
    /// One of them [answers](Outline::answers) it.
    has_answer: bool,
    /// These are set if one is a [follow-up](Outline::is_follow_up_of). This is the longest delay of any.
    delay: Option<Delay>,
    /// For how long the trace would have waited for a follow-up. The first one ends that wait, and none is needed before the
    /// trace's first error.
    wait: Option<Delay>,
}

impl Children {
    fn of_each(spans: &Sorted) -> Vec<Self> {
        let mut all = vec![Self::default(); spans.len()];
        let errors = spans.iter().filter(|it| it.is_error);
        let failed_at_millis = errors.filter_map(|it| it.arrival_millis).min().unwrap_or(0);
        for (child, place) in spans.iter().filter_map(|it| Some((it, it.parent_place()?))) {
            let (parent, children) = (&spans[place], &mut all[place]);
            children.exist = true;
            children.has_answer |= child.answers(parent);
            if child.is_follow_up_of(parent) {
                let [delay, wait] = [0, failed_at_millis].map(|it| Delay::of(child, parent, it));
                children.delay = Some(children.delay.unwrap_or_default().and(delay));
                children.wait = children.wait.into_iter().chain([wait]).min_by_key(|it| it.millis);
            }
        }
        all
    }
}

/// What [`examine`] has found so far.
struct Ends<'a> {
    verdicts: &'a Verdicts,
    found: Examined,
    answers: BTreeMap<Signature, u16>,
    /// Each after whether its span is only implied, and before whether it is recorded even if its signature has an answer.
    lacks: BTreeSet<(bool, SpanId, Signature, bool)>,
    /// The spans that may have handed work over. A span without children sorts first.
    guesses: Vec<(bool, u64, SpanId, Signature)>,
}

impl<'a> Ends<'a> {
    fn new(verdicts: &'a Verdicts) -> Self {
        let (found, answers, lacks, guesses) = Default::default();
        Self { verdicts, found, answers, lacks, guesses }
    }

    /// Takes in an end, which is that of a parent unless it is of an exit of this `kind`. It has `count` of the spans that it may
    /// await, and `answers` that show that such spans come.
    fn add(
        &mut self,
        (end, kind): (OpenEnd, Option<ExitKind>),
        (signature, verdict): (Signature, Option<Verdict>),
        (count, answers): (usize, usize),
    ) {
        self.add_answers(signature, answers);
        // A server span that has given up may have no upstream at all, which would never reply.
        self.found.replied.extend((kind == Some(ExitKind::Replied)).then_some(signature));
        let (id, is_implied) = (end.span(), kind.is_some_and(ExitKind::is_implied));
        let fate = self.judge((end, kind), verdict, count);
        if count == 0 && kind != Some(ExitKind::Message) {
            self.lacks.insert((is_implied, id, signature, fate == Fate::Doubted));
            self.found.implied_lacks.extend(is_implied.then_some(signature));
        }
    }

    /// Notes whether an end that has `count` of its spans holds or marks the trace.
    fn judge(
        &mut self,
        (end, kind): (OpenEnd, Option<ExitKind>),
        verdict: Option<Verdict>,
        count: usize,
    ) -> Fate {
        let fate = self.found.signs.add(kind, verdict, count);
        match fate {
            Fate::Awaited => self.found.open_ends.push(end),
            Fate::Doubted => self.found.doubted_ends.push(end),
            Fate::Closed => {}
        }
        fate
    }

    fn add_answers(&mut self, signature: Signature, answers: usize) {
        let most = self.answers.entry(signature).or_default();
        *most = (answers as u16).max(*most);
    }

    fn doubt(&mut self, end: OpenEnd) {
        self.found.signs.has_doubtful_excuse = true;
        self.found.doubted_ends.push(end);
    }

    fn add_parent(&mut self, span: &Outline, spans: &Sorted, unserved: &UnservedCalls) {
        let Some(parent) = span.parent else { return };
        let (end, found) = (OpenEnd::Parent { parent }, spans.parent_of(span));
        self.found.signs.is_open_ended |= found.is_none();
        self.answers
            .extend(found.and_then(|it| upstream::answered_by(span, it, spans)).zip(Some(1)));
        if span.entry.is_some_and(|it| it.is_from_outside) {
            return;
        } else if found.is_some() {
            return self.add_answers(span.parent_signature(), 1);
        }
        let verdict = span.verdict_on_parent(self.verdicts);
        let may_be_proxied = !span.entry.is_some_and(|it| it.is_job);
        match may_be_proxied.then(|| unserved.excuse(span, verdict)).flatten() {
            Some(true) => self.doubt(end),
            Some(false) => {}
            None => self.add((end, None), (span.parent_signature(), verdict), (0, 0)),
        }
    }

    /// Takes in the `exit` of `span`, which is no message. It may have an answer without being closed, as after an earlier attempt.
    fn add_exit(
        &mut self,
        (span, children): (&Outline, Children),
        (exit @ Exit { kind, signature, .. }, verdict): (Exit, Option<Verdict>),
        (is_closed, has_answer): (bool, bool),
    ) {
        let interceptions = exit.interceptions(self.verdicts);
        // The peer's verdict says whether the span usually comes. This signature only learns whether to wait, so it counts as usual.
        self.answers.extend(interceptions.zip(Some(1)));
        let delay = if kind == ExitKind::HandedOver { children.wait } else { children.delay };
        if let Some(delay) = delay.filter(|it| it.millis > 0 && kind.is_implied()) {
            for signature in [signature].into_iter().chain(interceptions) {
                let longest = self.found.delays.entry(signature).or_default();
                *longest = longest.and(delay);
            }
        }
        if exit.may_be_intercepted && !is_closed {
            // The peer may be down, so this lack shows nothing about its spans. A late answer does.
            self.judge((OpenEnd::of_exit(span.id, kind), Some(kind)), verdict, 0);
            let signatures = [signature].into_iter().chain(interceptions);
            self.lacks.extend(signatures.map(|it| (true, span.id, it, true)));
            self.found.implied_lacks.extend(interceptions);
        } else if kind != ExitKind::HandedOver || verdict.is_some() {
            let counts = (is_closed.into(), (is_closed || has_answer).into());
            self.add((OpenEnd::of_exit(span.id, kind), Some(kind)), (signature, verdict), counts);
        } else if !is_closed {
            self.guesses.push((children.exist, span.lot(), span.id, signature));
        }
    }

    fn add_message(&mut self, id: SpanId, exit: Exit, consumers: &Consumers) {
        let (end, groups) = (OpenEnd::of_exit(id, exit.kind), consumers.groups(id).len());
        let mut counts = (groups, groups);
        if let Some(ambiguity) = consumers.ambiguity(id, exit.signature) {
            self.add_answers(ambiguity.of_consumers, groups);
            self.add_answers(ambiguity.of_workers, (groups == 0).into());
            let (is_consumer, is_doubted) = ambiguity.is_consumer(groups, self.verdicts);
            counts = (groups + usize::from(is_consumer), groups.max(1));
            if is_doubted {
                self.doubt(end.clone());
            }
        }
        self.add((end, Some(exit.kind)), (exit.signature, exit.verdict(self.verdicts)), counts);
    }

    fn finish(
        mut self,
        [mut lacks, below_messages]: [Vec<Lack>; 2],
        unpaired: &Unpaired,
    ) -> Examined {
        let lack = |(SpanId(span_id), signature)| Lack {
            signature,
            span_id,
            groups: Vec::new(),
            was_linked: false,
        };
        let sightings = unpaired.sightings(self.verdicts);
        let unanswered = self.lacks.into_iter().filter(|it| it.3 || self.answers[&it.2] == 0);
        let behind = unpaired.abandoned().into_iter();
        let behind = behind.filter(|it| self.answers.get(&it.0) == Some(&0));
        let behind = behind.map(|(peer, call)| (call, peer.behind()));
        let behind = behind.filter(|it| sightings[&it.1] < Sighting::Sure);
        lacks.extend(unanswered.map(|it| (it.1, it.2)).chain(behind).map(lack));
        let mut met = BTreeSet::new();
        let (mut lacks, further): (Vec<_>, Vec<_>) =
            lacks.into_iter().partition(|it| met.insert(it.signature));
        lacks.extend(further.into_iter().chain(below_messages));
        self.guesses.sort_unstable();
        let guesses = self.guesses.into_iter().take(GUESSED_HANDOVERS_MAX);
        self.found.guessed_lacks = guesses.map(|it| lack((it.2, it.3))).collect();

        for ends in [&mut self.found.open_ends, &mut self.found.doubted_ends] {
            ends.sort_unstable();
            ends.dedup();
        }
        self.found.wrappers.retain(|it| !self.answers.contains_key(it));
        debug_assert!(self.found.implied_lacks.iter().all(|it| it.awaited() != Awaited::Consumer));
        Examined { answers: self.answers.into_iter().collect(), sightings, lacks, ..self.found }
    }
}
