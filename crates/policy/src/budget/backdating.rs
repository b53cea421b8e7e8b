//! The bound on what [dated](super::Arrival::dated) traces take from the past.
//!
//! Hosts with different clocks spend many short pieces of the timeline, and a budget remembers only a few. So the total is bounded
//! too, by a leaky bucket: traces that are up to a minute old can get ahead of the limit by a minute, and no further.

use serde::{Deserialize, Serialize};

/// All amounts are in seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backdating {
    /// How far the spending is ahead of the time that has passed, since a dated trace began that.
    lead: f64,
    /// How far back the earliest dated period has reached since then.
    age_max: f64,
}

impl Backdating {
    /// Whether a trace may spend a period that began this `age` ago.
    pub fn allows(&mut self, age: f64) -> bool {
        self.age_max = self.age_max.max(age);
        self.lead < self.age_max
    }

    /// Notes the `cost` of any trace that passes.
    pub fn spend(&mut self, cost: f64) {
        self.lead += if self.age_max > 0.0 { cost } else { 0.0 };
    }

    pub fn pass(&mut self, elapsed: f64) {
        self.lead -= elapsed;
        if self.lead <= 0.0 {
            *self = Self::default();
        }
    }
}
