//! What a store can have learned about open ends from the traces that it has output, and from its sample.
//!
//! A store may learn late or forget, so there are two answers. A trace *surely* awaits what no earlier traces can have
//! excused. It *may* await that, and also what earlier traces can have taught the store to expect. The scripts in
//! `learning.rs` check that a store does learn.
//!
//! All this bears only on how long a trace waits. What it is called is judged without it, in `labels.rs`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::world::{Lack, Role, SdkSpan, lacks};

/// An excuse takes ten traces, and a share of three quarters takes eight of them.
const EXCUSING_TRACES: usize = 10;
const SHARE_TRACES: usize = 8;

/// The spans that a store awaits only once it has learned to expect them.
const EXPECTED: [(Lack, Role); 2] =
    [(Lack::FurtherConsumer, Role::Consumer), (Lack::AnsweredCallee, Role::Server)];

/// A store that meets no fault has learned from a trace this long after it was output.
const LEARNING_TIME: Duration = Duration::from_secs(4);

/// By this time it has stored that, even on silent streams.
const STORING_TIME: Duration = Duration::from_secs(15);

/// For each kind of span, the times at which the traces were read that can change its treatment.
pub struct Teaching {
    for_change: BTreeMap<Lack, Vec<Duration>>,
    /// When the first trace was read that had a callee, or a consumer, by which they can never be excused.
    first_answers: BTreeMap<Lack, Duration>,
    /// For each kind of span that is not awaited at first, the times at which traces showed one before their output.
    in_sample: BTreeMap<Lack, Vec<Duration>>,
}

/// The kinds of span whose treatment can have changed.
#[derive(Clone, Debug, Default)]
pub struct Lessons(BTreeSet<Lack>);

impl Teaching {
    /// Takes each trace's spans, those of them that were output, and when that was. It is given the time until which
    /// the store surely loses nothing that it learns.
    pub fn new<'a>(
        outputs: impl Iterator<Item = (&'a [SdkSpan], &'a [usize], Duration)>,
        calm_until: Duration,
    ) -> Self {
        let (mut for_change, mut first_answers) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (spans, output, read_at) in outputs {
            let present = output.iter().copied().collect();
            taught(spans, &present)
                .into_iter()
                .for_each(|it| for_change.entry(it).or_default().push(read_at));
            for lack in answered(spans, &present).filter(|_| read_at + STORING_TIME < calm_until) {
                let first = first_answers.entry(lack).or_insert(read_at);
                *first = read_at.min(*first);
            }
        }
        for_change.values_mut().for_each(|times| times.sort_unstable());
        Self { for_change, first_answers, in_sample: BTreeMap::new() }
    }

    /// Takes in a trace that the sample may have met, at any time until it was output and `read_at`.
    pub fn add_to_sample(&mut self, spans: &[SdkSpan], read_at: Duration) {
        let entered = |it: &SdkSpan| it.entered().filter(|&at| at < read_at);
        let shown =
            taught(spans, &(0..spans.len()).filter(|&it| entered(&spans[it]).is_some()).collect());
        for (lack, role) in EXPECTED.into_iter().filter(|it| shown.contains(&it.0)) {
            let answers = spans.iter().filter(|it| it.role == role && it.parent.is_some());
            self.in_sample.entry(lack).or_default().extend(answers.filter_map(entered).min());
        }
    }

    /// Takes in a trace whose `late` spans were in late records, and which was read at `read_at` with those of `output`.
    /// They can show that a message has a further consumer or that a call has a callee, once such a span has entered.
    pub fn add_late(
        &mut self,
        spans: &[SdkSpan],
        output: &[usize],
        late: &[usize],
        read_at: Duration,
    ) {
        let known = taught(spans, &output.iter().copied().collect());
        let all = taught(spans, &output.iter().chain(late).copied().collect());
        for (lack, role) in EXPECTED {
            let answers = late.iter().map(|&it| &spans[it]).filter(|it| it.role == role);
            if let Some(entered) = answers.filter_map(SdkSpan::entered).min()
                && all.contains(&lack)
                && !known.contains(&lack)
            {
                let times = self.for_change.entry(lack).or_default();
                times.push(entered.max(read_at));
                times.sort_unstable();
            }
        }
    }

    /// What can have been learned, and not revoked, when a trace is output that is read at `time`.
    pub fn lessons_by(&self, time: Duration) -> Lessons {
        let is_learned = |(lack, times): &(&Lack, &Vec<Duration>)| {
            let needed = match lack {
                Lack::Parent | Lack::FurtherAttempt => return false,
                Lack::UsualFollowUp | Lack::PossibleFollowUp => return false,
                Lack::Callee | Lack::Consumer | Lack::Proxy | Lack::BehindProxy => EXCUSING_TRACES,
                Lack::SharedParent | Lack::AnsweredCallee => SHARE_TRACES,
                Lack::FurtherConsumer => 1,
            };
            // An excuse counts only if it can have come before the first answer was learned.
            let answer =
                self.first_answers.get(lack).map_or(Duration::MAX, |&at| at + LEARNING_TIME);
            times.get(needed - 1).is_some_and(|&at| at <= time && at <= answer)
        };
        let is_expected = |(lack, times): &(&Lack, &Vec<Duration>)| {
            let needed = if **lack == Lack::AnsweredCallee { SHARE_TRACES } else { 1 };
            times.iter().filter(|&&at| at <= time).nth(needed - 1).is_some()
        };
        let expected = self.in_sample.iter().filter(is_expected);
        Lessons(self.for_change.iter().filter(is_learned).chain(expected).map(|it| *it.0).collect())
    }
}

impl Lessons {
    pub fn surely_awaits(&self, lack: Lack) -> bool {
        lack.is_awaited_at_first() && !self.0.contains(&lack)
    }

    pub fn may_await(&self, lack: Lack) -> bool {
        lack.is_awaited_at_first()
            || matches!(lack, Lack::FurtherAttempt | Lack::UsualFollowUp | Lack::PossibleFollowUp)
            || self.0.contains(&lack)
    }
}

/// The kinds of span about which a trace that was output with the `present` ones of its `spans` counts towards a change.
fn taught(spans: &[SdkSpan], present: &BTreeSet<usize>) -> BTreeSet<Lack> {
    let excusing = lacks(spans, present, &[]).into_iter().filter_map(|lack| match lack {
        Lack::AnsweredCallee => Some(Lack::Callee),
        lack => lack.is_awaited_at_first().then_some(lack),
    });
    let here = || present.iter().map(|&number| &spans[number]);
    let expecting = here().filter_map(|span| {
        let is_other_group = |it: &SdkSpan| it.parent == span.parent && it.group != span.group;
        match spans[span.parent.filter(|it| present.contains(it))?].role {
            _ if span.is_behind_proxy() => None,
            Role::Call | Role::Timeout => Some(Lack::AnsweredCallee),
            Role::Message if here().any(is_other_group) => Some(Lack::FurtherConsumer),
            _ => None,
        }
    });
    let has_proxy = here().any(|it| it.is_proxied && !it.is_behind_proxy());
    let of_proxy = [Lack::Proxy, Lack::BehindProxy].into_iter().filter(|_| has_proxy);
    excusing.chain(expecting).chain(of_proxy).collect()
}

/// The kinds of span of which such a trace has one, from a peer that is not named as silent.
fn answered(spans: &[SdkSpan], present: &BTreeSet<usize>) -> impl Iterator<Item = Lack> {
    let entries = present
        .iter()
        .map(|&it| &spans[it])
        .filter(|it| matches!(it.role, Role::Server | Role::Consumer));
    let parents = entries.filter_map(|span| span.parent.filter(|it| present.contains(it)));
    parents.map(|it| &spans[it]).filter(|it| !it.has_silent_peer).filter_map(|parent| match parent
        .role
    {
        Role::Call | Role::Timeout if parent.is_proxied => Some(Lack::BehindProxy),
        Role::Call | Role::Timeout => Some(Lack::Callee),
        Role::Message if !parent.is_error => Some(Lack::Consumer),
        _ => None,
    })
}
