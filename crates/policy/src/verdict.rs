//! Which policies keep an assembled trace.

use std::fmt;
use std::time::Duration;

use crate::model::Test;
use crate::{Demand, Evidence, Policies, Shares};

/// What the policies say of one trace. Policies are named by their place in [`Policies::list`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// The policies that keep it. If there are none, it is not kept.
    pub kept_by: Vec<usize>,
    /// The first `drop` policy that matches it. No policy keeps it then.
    pub dropped_by: Option<usize>,
    /// The lowest threshold among the policies that keep it.
    pub threshold: Threshold,
}

/// OpenTelemetry's rejection threshold: the part of 2^56 that a sampler leaves out. It displays as the value of `th` in
/// `tracestate`, so `0` stands for all traces, and `c` for a quarter.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Threshold(pub u64);

impl Threshold {
    const ALL: u64 = 1 << 56;

    /// The threshold that keeps traces with this `probability`.
    pub fn of(probability: f64) -> Self {
        Self(Self::ALL - ((probability * Self::ALL as f64).round() as u64).clamp(1, Self::ALL))
    }

    /// Reads the value of `th`.
    pub fn parse(digits: &str) -> Option<Self> {
        let is_valid = digits.len() <= 14 && digits.bytes().all(|it| it.is_ascii_hexdigit());
        let number = u64::from_str_radix(digits, 16).ok().filter(|_| is_valid)?;
        Some(Self(number << (4 * (14 - digits.len()))))
    }

    /// The share of traces that are kept.
    pub fn probability(self) -> f64 {
        Self::ALL.saturating_sub(self.0) as f64 / Self::ALL as f64
    }

    /// The threshold of the traces that pass this sampler and an independent `other`. It is no lower than either.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        let [a, b] = [self, other].map(|it| u128::from(Self::ALL.saturating_sub(it.0)));
        Self(Self::ALL - ((a * b / u128::from(Self::ALL)) as u64).max(1))
    }
}

impl fmt::Display for Threshold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = format!("{:014x}", self.0);
        f.write_str(&digits[..digits.trim_end_matches('0').len().max(1)])
    }
}

/// The probability with which a trace like this one passes a test. All limits use one hash, so the smallest share counts.
/// As in the Collector, so does the smallest draw. But draws and limits are independent of each other.
#[derive(Clone, Copy)]
struct Chance {
    drawn: f64,
    admitted: f64,
}

impl Chance {
    const CERTAIN: Self = Self { drawn: 1.0, admitted: 1.0 };

    fn and(self, other: Self) -> Self {
        Self { drawn: self.drawn.min(other.drawn), admitted: self.admitted.min(other.admitted) }
    }
}

/// Gives the share of the limit with this number, if that has room for the trace.
type Admit<'a> = dyn FnMut(usize) -> Option<f64> + 'a;

impl Policies {
    /// Judges the trace with this `id`, whose spans add up to `trace`, in a window with these `shares`.
    pub fn verdict(&self, id: [u8; 16], trace: &Evidence, shares: &Shares) -> Verdict {
        self.judge(id, trace, false, &mut |limit| shares.admit(limit, id))
    }

    /// The verdict on the next trace of a stream, whose earlier traces have made this `demand` in about a `window`. It adds the
    /// trace to that.
    pub fn next_verdict(
        &self,
        id: [u8; 16],
        trace: &Evidence,
        demand: &mut Demand,
        window: Duration,
    ) -> Verdict {
        let shares = self.shares(demand, window);
        self.note_limits(id, trace, demand, |limit| shares.admit(limit, id).is_some());
        self.verdict(id, trace, &shares)
    }

    /// If the limits' answers are `tentative`, a policy that has one hides the trace from no later policy.
    pub(crate) fn judge(
        &self,
        id: [u8; 16],
        trace: &Evidence,
        tentative: bool,
        admit: &mut Admit<'_>,
    ) -> Verdict {
        let (mut verdict, mut probability) = (Verdict::default(), 0f64);
        let of_kind =
            |drops| self.list().iter().enumerate().filter(move |(_, it)| it.drops == drops);
        for (number, policy) in of_kind(true).chain(of_kind(false)) {
            let Some(chance) = policy.test.chance(id, trace, admit) else { continue };
            if tentative && policy.test.has_limit() {
                continue;
            } else if policy.drops {
                return Verdict { dropped_by: Some(number), ..verdict };
            }
            verdict.kept_by.push(number);
            probability = probability.max(chance.drawn * chance.admitted);
            verdict.threshold = Threshold::of(probability);
            if self.stops_at_first_match {
                break;
            }
        }
        verdict
    }
}

impl Test {
    /// Returns `None` if the trace fails.
    fn chance(&self, id: [u8; 16], trace: &Evidence, admit: &mut Admit<'_>) -> Option<Chance> {
        let certain_if = |passes: bool| passes.then_some(Chance::CERTAIN);
        match self {
            Self::SomeSpan(condition) => certain_if(trace.met.has(*condition)),
            Self::Lasts(millis) => certain_if(millis.contains(&trace.millis())),
            Self::Spans(count) => certain_if(count.contains(&trace.spans)),
            Self::Drawn(draw) => {
                draw.takes(id).then_some(Chance { drawn: draw.probability, ..Chance::CERTAIN })
            }
            Self::Within(limit) => {
                admit(*limit).map(|admitted| Chance { admitted, ..Chance::CERTAIN })
            }
            Self::Not(inner) => certain_if(inner.chance(id, trace, admit).is_none()),
            Self::All(parts) => parts.iter().try_fold(Chance::CERTAIN, |all, part| {
                Some(all.and(part.chance(id, trace, admit)?))
            }),
            Self::First(parts) => {
                let (chance, limit) = parts
                    .iter()
                    .find_map(|(part, limit)| Some((part.chance(id, trace, admit)?, *limit)))?;
                Some(chance.and(Self::Within(limit).chance(id, trace, admit)?))
            }
        }
    }
}
