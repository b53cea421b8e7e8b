//! What the traces that policies keep are good for, as readers need to know it.

use crate::Policies;
use crate::model::Test;

impl Test {
    fn asks_for_slowness(&self) -> bool {
        match self {
            Self::Lasts(millis) => *millis.start() > 1,
            Self::All(parts) => parts.iter().any(Self::asks_for_slowness),
            _ => false,
        }
    }

    /// Whether a trace of so many `millis` that passes this test does so because it is slow.
    fn is_passed_as_slow(&self, millis: u64) -> bool {
        let is_met = |test: &Self| !matches!(test, Self::Lasts(range) if !range.contains(&millis));
        match self {
            Self::First(parts) => parts.iter().any(|(test, _)| match test {
                Self::All(inner) => test.asks_for_slowness() && inner.iter().all(is_met),
                _ => test.asks_for_slowness() && is_met(test),
            }),
            _ => self.asks_for_slowness(),
        }
    }
}

impl Policies {
    /// Whether a trace of so many `millis`, which the policies with these `names` keep, is kept for being slow.
    pub fn keeps_as_slow(&self, names: &[String], millis: u64) -> bool {
        self.list.iter().any(|it| it.test.is_passed_as_slow(millis) && names.contains(&it.name))
    }

    /// Whether a policy keeps the trace with this `id` whatever its spans are. Such traces are a fair sample of all.
    pub fn keeps_at_random(&self, id: [u8; 16]) -> bool {
        self.list.iter().filter(|it| !it.drops).any(|it| match &it.test {
            Test::Drawn(draw) => draw.takes(id),
            Test::All(parts) => parts.is_empty(),
            _ => false,
        })
    }
}
