//! Tells when one cause of slowness has ended while others go on.
//!
//! Slow traces are counted as one group, and their sites are known only from samples of the newest ones. A site that a larger
//! cause crowds out is missing from a sample too. So it has ended only once the samples without it have covered enough time to
//! have had many of its traces.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::course::SETTLING_SECONDS;

/// Chance leaves out so many expected traces less than once in a million times.
const MISSING_TRACES_MIN: f64 = 14.0;

/// What the samples have shown of one site. It is stored, so new fields need defaults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Presence {
    /// The most traces a second that it has had.
    pub(crate) rate: f64,
    /// The end of the last sample that had it, and of the last one of all.
    pub(crate) seen_until: i64,
    sampled_until: i64,
    /// The seconds that the samples between those two have covered.
    absent_seconds: i64,
}

impl Presence {
    /// Takes in a sample of all slow traces of these `seconds`, with so many `traces` of the site.
    pub(crate) fn note(&mut self, seconds: &Range<i64>, traces: usize) {
        if traces > 0 {
            self.rate = self.rate.max(traces as f64 / (seconds.end - seconds.start).max(1) as f64);
            (self.seen_until, self.absent_seconds) = (seconds.end, 0);
        } else {
            self.absent_seconds += (seconds.end - seconds.start.max(self.sampled_until)).max(0);
        }
        self.sampled_until = seconds.end;
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.sampled_until - self.seen_until >= SETTLING_SECONDS
            && self.rate * self.absent_seconds as f64 >= MISSING_TRACES_MIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_that_short_samples_lack_has_not_ended() {
        let ends_at = |sampled_seconds| {
            let mut presence = Presence::default();
            presence.note(&(-100..0), 100);
            (10..).step_by(10).find(|&now| {
                presence.note(&(now - sampled_seconds..now), 0);
                presence.has_ended()
            })
        };
        assert_eq!([ends_at(10), ends_at(1)], [Some(30), Some(140)]);
    }
}
