//! What a store can have learned about open ends from the traces that it has output.
//!
//! A store may learn late or forget, so there are two answers. A trace *surely* awaits what no earlier traces can have
//! excused. It *may* await that, and also what earlier traces can have taught the store to expect. The scripts in
//! `learning.rs` check that a store does learn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::world::{Lack, Role, SdkSpan, lacks};

/// An excuse takes ten traces, and a share of three quarters takes eight of them.
const EXCUSING_TRACES: usize = 10;
const SHARE_TRACES: usize = 8;

/// For each kind of span, when so many traces had been read that its treatment can have changed.
#[derive(Clone, Debug, Default)]
pub struct Lessons(BTreeMap<Lack, Duration>);

impl Lessons {
    /// Takes each trace's spans, those of them that were output, and when that was.
    pub fn new<'a>(outputs: impl Iterator<Item = (&'a [SdkSpan], &'a [usize], Duration)>) -> Self {
        let mut times = BTreeMap::<Lack, Vec<Duration>>::new();
        for (spans, output, read_at) in outputs {
            for lack in taught(spans, &output.iter().copied().collect()) {
                times.entry(lack).or_default().push(read_at);
            }
        }
        let learned_at = |(lack, mut times): (Lack, Vec<Duration>)| {
            let needed = match lack {
                Lack::Parent => return None,
                Lack::Callee | Lack::Consumer => EXCUSING_TRACES,
                Lack::SharedParent | Lack::AnsweredCallee => SHARE_TRACES,
                Lack::FurtherConsumer => 1,
            };
            times.sort_unstable();
            Some((lack, *times.get(needed - 1)?))
        };
        Self(times.into_iter().filter_map(learned_at).collect())
    }

    /// Those that can have been learned by `time`.
    pub fn by(&self, time: Duration) -> Self {
        Self(self.0.iter().filter(|it| *it.1 <= time).map(|(&lack, &at)| (lack, at)).collect())
    }

    pub fn surely_awaits(&self, lack: Lack) -> bool {
        lack.is_awaited_at_first() && !self.0.contains_key(&lack)
    }

    pub fn may_await(&self, lack: Lack) -> bool {
        lack.is_awaited_at_first() || self.0.contains_key(&lack)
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
            Role::Call | Role::Timeout => Some(Lack::AnsweredCallee),
            Role::Message if here().any(is_other_group) => Some(Lack::FurtherConsumer),
            _ => None,
        }
    });
    excusing.chain(expecting).collect()
}
