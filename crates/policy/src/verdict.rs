//! Which policies keep an assembled trace.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::chance::{CERTAIN, chance_of};
use crate::model::{Draw, Test};
use crate::{Demand, Evidence, Policies, Policy, Shares};

/// What the policies say of one trace. Policies are named by their place in [`Policies::list`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// The policies that keep it. If there are none, it is not kept.
    pub kept_by: Vec<usize>,
    /// The first `drop` policy that matches it. No policy keeps it then.
    pub dropped_by: Option<usize>,
    /// If it is kept, that of the [chance](crate::Trial) that such a trace is.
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
    const ALL: u64 = CERTAIN;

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

/// A test that goes by a hash of the trace's ID.
#[derive(Clone, Copy)]
enum Lot {
    Draw(Draw),
    /// The limit with this number.
    Limit(usize),
}

/// What a trace is judged for.
#[derive(Clone, Copy, PartialEq)]
enum Aim {
    Verdict,
    /// Only whether it is kept, and not by which policies.
    Outcome,
    /// Which limits it reaches. Their answers are tentative, so a policy that has one hides the trace from no later policy.
    Limits,
}

/// Says whether the trace wins a lot.
type Luck<'a> = dyn FnMut(Lot) -> bool + 'a;

/// The luck of the trace with this `id`, if every limit takes it.
fn without_limits(id: [u8; 16]) -> impl FnMut(Lot) -> bool {
    move |lot| match lot {
        Lot::Draw(draw) => draw.takes(id),
        Lot::Limit(_) => true,
    }
}

impl Policies {
    /// Judges the trace with this `id`, whose spans add up to `trace`, in a window with these `shares`.
    pub fn verdict(&self, id: [u8; 16], trace: &Evidence, shares: &Shares) -> Verdict {
        let mut verdict = self.judge(trace, Aim::Verdict, &mut |lot| match lot {
            Lot::Draw(draw) => draw.takes(id),
            Lot::Limit(limit) => shares.admit(limit, id),
        });
        if !verdict.kept_by.is_empty() {
            verdict.threshold =
                Trial::threshold_of_kept(id, &[Trial { policies: self, trace, shares }]);
        }
        verdict
    }

    /// Whether a further span that is no trigger could make a policy keep this `trace`, which none has kept.
    ///
    /// A policy whose limit has refused it does not count. The traces that the limit took stand for this one already.
    pub fn awaits_more(&self, id: [u8; 16], trace: &Evidence) -> bool {
        self.awaiting(id, trace).next().is_some()
    }

    /// Whether a `new` span calls for another verdict on a trace whose spans added up to `judged` at the last one. It does if
    /// the span changes the answer to a question of a policy that [awaits more](Self::awaits_more), or if later spans might do so only
    /// together with it. So the spans that do not can be forgotten.
    pub fn is_advanced_by(&self, id: [u8; 16], judged: &Evidence, new: Evidence) -> bool {
        let mut sum = *judged;
        sum += new;
        self.awaiting(id, judged).any(|it| it.test.is_advanced(judged, &sum, it.drops))
    }

    /// Whether further spans can undo all the `drop` policies that match this `trace`.
    pub fn can_outgrow_drops(&self, id: [u8; 16], trace: &Evidence) -> bool {
        self.dropping(id, trace).all(Policy::can_turn)
    }

    /// As [`Self::is_advanced_by`], for an error trace that was dropped. That needs no policy to keep it.
    pub fn loosens_a_drop(&self, id: [u8; 16], judged: &Evidence, new: Evidence) -> bool {
        let mut sum = *judged;
        sum += new;
        self.can_outgrow_drops(id, judged)
            && self.dropping(id, judged).any(|it| it.test.is_advanced(judged, &sum, true))
    }

    fn dropping(&self, id: [u8; 16], trace: &Evidence) -> impl Iterator<Item = &Policy> {
        self.list()
            .iter()
            .filter(move |it| it.drops && it.test.passes(trace, &mut without_limits(id)))
    }

    /// The policies that a further span which is no trigger could make keep this `trace`, or cease to drop it.
    fn awaiting(&self, id: [u8; 16], trace: &Evidence) -> impl Iterator<Item = &Policy> {
        self.list().iter().filter(move |it| {
            let is_wanted = match it.drops {
                true => self.is_triggered(id, trace),
                false => it.triggers.iter().any(|it| it.fires(id, trace)),
            };
            it.can_turn() && is_wanted && it.test.passes(trace, &mut without_limits(id)) == it.drops
        })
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
        self.note_limits(id, trace, demand, |limit| shares.admit(limit, id));
        self.verdict(id, trace, &shares)
    }

    /// Calls `reach` with each limit that a trace reaches, and with the spans or bytes that it asks of that.
    pub(crate) fn reach_limits(
        &self,
        id: [u8; 16],
        trace: &Evidence,
        mut reach: impl FnMut(usize, u64),
    ) {
        self.judge(trace, Aim::Limits, &mut |lot| match lot {
            Lot::Draw(draw) => draw.takes(id),
            Lot::Limit(limit) => {
                reach(
                    limit,
                    if self.limits[limit].counts_bytes { trace.bytes } else { trace.spans },
                );
                true
            }
        });
    }

    fn judge(&self, trace: &Evidence, aim: Aim, luck: &mut Luck<'_>) -> Verdict {
        let mut verdict = Verdict::default();
        let of_kind =
            |drops| self.list().iter().enumerate().filter(move |(_, it)| it.drops == drops);
        for (number, policy) in of_kind(true).chain(of_kind(false)) {
            if !policy.test.passes(trace, luck) || aim == Aim::Limits && policy.test.has_limit() {
                continue;
            } else if policy.drops {
                return Verdict { dropped_by: Some(number), ..verdict };
            }
            verdict.kept_by.push(number);
            if self.stops_at_first_match || aim == Aim::Outcome {
                break;
            }
        }
        verdict
    }
}

/// A trace before one set of policies, whatever its ID is.
#[derive(Clone, Copy)]
pub struct Trial<'a> {
    /// The policies.
    pub policies: &'a Policies,
    /// What its spans add up to under those.
    pub trace: &'a Evidence,
    /// The share of such traces that each of their limits takes.
    pub shares: &'a Shares,
}

impl Trial<'_> {
    /// That of the chance that any of the `trials` keeps the trace. Its `id` only seeds an estimate, if one is needed.
    pub fn threshold_of_kept(id: [u8; 16], trials: &[Self]) -> Threshold {
        Self::threshold(id, trials, |it| !it.kept_by.is_empty())
    }

    /// That of the chance that any of them does not drop it, which is all that an error trace needs.
    pub fn threshold_of_spared(id: [u8; 16], trials: &[Self]) -> Threshold {
        match trials.iter().all(|it| it.policies.can_drop()) {
            true => Self::threshold(id, trials, |it| it.dropped_by.is_none()),
            false => Threshold::default(),
        }
    }

    fn threshold(id: [u8; 16], trials: &[Self], is_exported: fn(&Verdict) -> bool) -> Threshold {
        let chance = chance_of(&id, |is_below| {
            trials.iter().any(|Self { policies, trace, shares }| {
                is_exported(&policies.judge(trace, Aim::Outcome, &mut |lot| {
                    // Draws with one salt share a hash, and so do all limits.
                    let (hash, probability) = match lot {
                        Lot::Draw(draw) => (Some(draw.salted), draw.probability),
                        Lot::Limit(limit) => (None, shares.of(limit)),
                    };
                    is_below(hash, (probability * CERTAIN as f64).round() as u64)
                }))
            })
        });
        Threshold(CERTAIN - chance.max(1))
    }
}

impl Policy {
    /// Whether a span that is no trigger can turn its answer in favour of a trace.
    pub(crate) fn can_turn(&self) -> bool {
        if self.drops { self.test.can_become(false) } else { self.test.questions() > 1 }
    }
}

impl Test {
    /// Whether further spans can change its answer to `passed`.
    fn can_become(&self, passed: bool) -> bool {
        match self {
            Self::SomeSpan(_) => passed,
            Self::Lasts(range) | Self::Spans(range) => passed || *range.end() < u64::MAX,
            Self::Drawn(_) | Self::Within(_) => false,
            Self::Not(inner) => inner.can_become(!passed),
            Self::All(parts) => parts.iter().any(|it| it.can_become(passed)),
            Self::First(parts) => parts.iter().any(|it| it.0.can_become(passed)),
        }
    }

    /// See [`Policies::is_advanced_by`]. `is_negated` says that the trace is wanted to fail this test.
    fn is_advanced(&self, judged: &Evidence, sum: &Evidence, is_negated: bool) -> bool {
        // A trace only grows, so it can enter a range from below, or leave one at its end.
        let next_bound = |range: &RangeInclusive<u64>, value: u64| match is_negated {
            false => Some(*range.start()).filter(|&it| value < it),
            true => range.end().checked_add(1).filter(|_| range.contains(&value)),
        };
        match self {
            Self::SomeSpan(it) => !is_negated && sum.met.has(*it) && !judged.met.has(*it),
            Self::Lasts(millis) => next_bound(millis, judged.millis())
                .is_some_and(|it| sum.millis() >= it || sum.start_nanos < judged.start_nanos),
            // Only a verdict can count the spans, as it alone tells copies.
            Self::Spans(count) => next_bound(count, judged.spans).is_some(),
            Self::Drawn(_) | Self::Within(_) => false,
            Self::Not(inner) => inner.is_advanced(judged, sum, !is_negated),
            Self::All(parts) => parts.iter().any(|it| it.is_advanced(judged, sum, is_negated)),
            Self::First(parts) => parts.iter().any(|it| it.0.is_advanced(judged, sum, is_negated)),
        }
    }

    /// Whether the trace passes.
    fn passes(&self, trace: &Evidence, luck: &mut Luck<'_>) -> bool {
        match self {
            Self::SomeSpan(condition) => trace.met.has(*condition),
            Self::Lasts(millis) => millis.contains(&trace.millis()),
            Self::Spans(count) => count.contains(&trace.spans),
            Self::Drawn(draw) => luck(Lot::Draw(*draw)),
            Self::Within(limit) => luck(Lot::Limit(*limit)),
            Self::Not(inner) => !inner.passes(trace, luck),
            Self::All(parts) => parts.iter().all(|part| part.passes(trace, luck)),
            Self::First(parts) => {
                let first = parts.iter().find(|(part, _)| part.passes(trace, luck));
                first.is_some_and(|&(_, limit)| luck(Lot::Limit(limit)))
            }
        }
    }
}
