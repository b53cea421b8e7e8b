//! Triggers: what one span can show of whether its trace may be kept.
//!
//! Only a trace with a trigger is assembled and judged. So the invariant is that **every trace which a policy keeps has a
//! span that triggers it**. There is one exception: a slow trace may consist of short spans. It triggers once the evidence
//! of its first and its last span are added up, which [`Policies::slow_from_millis`](crate::Policies::slow_from_millis) asks the caller to do.

use crate::Evidence;
use crate::model::{Draw, Test};

/// A span triggers if its trace is in all these draws, and it shows the sign.
#[derive(Clone, Debug, Default)]
pub struct Trigger {
    draws: Vec<Draw>,
    sign: Sign,
}

/// From the best trigger to the worst. A condition comes before a duration, since one span settles it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Sign {
    /// It meets the condition of this number, which is of a kind that few spans meet.
    MeetsRare(usize),
    Meets(usize),
    /// It lasts at least so many milliseconds.
    Lasts(u64),
    #[default]
    None,
}

impl Trigger {
    /// The triggers of which a trace that passes `test` has one. `is_rare` judges a condition by its number.
    pub fn all_of(test: &Test, is_rare: &impl Fn(usize) -> bool) -> Vec<Self> {
        match test {
            Test::First(parts) => {
                parts.iter().flat_map(|(part, _)| Self::all_of(part, is_rare)).collect()
            }
            _ => vec![Self::of(test, is_rare)],
        }
    }

    fn of(test: &Test, is_rare: &impl Fn(usize) -> bool) -> Self {
        let by = |sign| Self { draws: Vec::new(), sign };
        match test {
            &Test::SomeSpan(number) if is_rare(number) => by(Sign::MeetsRare(number)),
            &Test::SomeSpan(number) => by(Sign::Meets(number)),
            Test::Lasts(millis) => by(Sign::Lasts(*millis.start())),
            &Test::Drawn(draw) => Self { draws: vec![draw], sign: Sign::None },
            // The parts may be met by different spans, so only one sign can be asked for. A draw holds for all spans.
            Test::All(parts) => parts.iter().map(|part| Self::of(part, is_rare)).fold(
                Self::default(),
                |all, part| Self {
                    draws: [all.draws, part.draws].concat(),
                    sign: all.sign.min(part.sign),
                },
            ),
            Test::Not(_) | Test::Spans(_) | Test::Within(_) | Test::First(_) => Self::default(),
        }
    }

    /// Whether every span of every trace triggers it.
    pub fn is_universal(&self) -> bool {
        self.sign == Sign::None && self.draws.iter().all(|draw| draw.probability == 1.0)
    }

    /// The duration that it asks for, if any.
    pub fn millis(&self) -> Option<u64> {
        if let Sign::Lasts(millis) = self.sign { Some(millis) } else { None }
    }

    #[inline]
    pub fn fires(&self, id: [u8; 16], evidence: &Evidence) -> bool {
        let has_sign = match self.sign {
            Sign::MeetsRare(condition) | Sign::Meets(condition) => evidence.met.has(condition),
            Sign::Lasts(millis) => evidence.millis() >= millis,
            Sign::None => true,
        };
        has_sign && self.draws.iter().all(|draw| draw.takes(id))
    }
}
