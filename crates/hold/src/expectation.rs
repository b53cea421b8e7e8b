//! What an end awaits, given its kind and what was learned about it, and whether a trace that lacks that is marked.

use etg_core::Verdict;

use crate::outline::ExitKind;

/// A message awaits up to so many consumers. If its destination has had more, no number of them shows that all have come,
/// so its trace waits for the hold and is marked.
const CONSUMERS_MAX: u16 = 1_024;
/// How many consumers of one message are told apart.
pub(crate) const COUNTED_CONSUMERS_MAX: usize = CONSUMERS_MAX as usize + 1;

/// What the ends of a trace mean for its release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Signs {
    /// A span is awaited.
    pub has_open_ends: bool,
    /// So is one without which the trace is marked. The others are [slow](Verdict::Slow) spans, which often do not come.
    pub awaits_usual_span: bool,
    /// A span is not awaited although it may come, so the trace is marked.
    pub has_doubtful_excuse: bool,
    /// That is a [lossy](Verdict::Lossy) one, for which the trace may have been held until that was learned.
    pub lacks_lossy_span: bool,
    /// It awaits a usual span, or would have an open end if nothing had been learned and no peer were named as silent.
    pub is_open_ended: bool,
    /// It has a request that may have reached a callee, and no span of that, although the request needs no wait by itself.
    pub has_unanswered_call: bool,
}

/// What has become of one end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// It has its answers, or needs none.
    Closed,
    Awaited,
    /// It is not awaited, and marks its trace.
    Doubted,
}

impl Signs {
    /// Takes in an end that has `count` answers. It is that of a parent, unless it is of an exit of this `kind`.
    pub(crate) fn add(
        &mut self,
        kind: Option<ExitKind>,
        verdict: Option<Verdict>,
        count: usize,
    ) -> Fate {
        let is_implied = kind.is_some_and(ExitKind::is_implied);
        let is_doubted = match is_implied {
            true => verdict == Some(Verdict::Lossy),
            false => verdict.is_some_and(Verdict::is_doubtful),
        };
        self.is_open_ended |= count < expected(kind, None);
        if count < expected(kind, verdict) {
            let is_usual = !is_implied || verdict != Some(Verdict::Slow);
            self.has_open_ends = true;
            self.awaits_usual_span |= is_usual;
            self.is_open_ended |= is_usual;
            Fate::Awaited
        } else if count == 0 && is_doubted {
            self.has_doubtful_excuse = true;
            self.lacks_lossy_span |= is_implied;
            Fate::Doubted
        } else {
            Fate::Closed
        }
    }
}

/// How many answers an end awaits.
fn expected(kind: Option<ExitKind>, verdict: Option<Verdict>) -> usize {
    match (kind, verdict) {
        (_, Some(verdict)) if verdict.excuses() => 0,
        (Some(kind), _) if kind.is_implied() => {
            matches!(verdict, Some(Verdict::Usual | Verdict::Slow)).into()
        }
        (Some(ExitKind::Message), Some(Verdict::Answered(most))) if most > CONSUMERS_MAX => {
            u16::MAX.into()
        }
        (Some(ExitKind::Message), Some(Verdict::Answered(most))) => most.into(),
        _ => 1,
    }
}
