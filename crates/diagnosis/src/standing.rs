//! How urgent a group is within the period that someone is looking at.

use std::ops::Range;

use crate::{Bin, Incident};

/// Ongoing incidents are compared by this much of their latest time.
const LATEST_SECONDS: i64 = 60;
/// A trace in an incident that is over counts as this many usual ones.
const PAST_INCIDENT_WEIGHT: u64 = 10;
/// Incidents that end within so many seconds of each other are probably one outage, and go by their traces.
const TOGETHER_SECONDS: i64 = 15;
/// An incident of fewer seconds than the first number is the latest only for as many seconds as the second.
const BRIEF_SECONDS: (i64, i64) = (10, 300);

/// Orders groups, least urgent first.
///
/// A group with an ongoing incident comes above all others, by how many more traces than usual it has had in the last
/// minute. Next come those whose incidents have [ended last](Self::beside). The rest go by their traces. So neither a stray
/// new error nor a brief past surge hides a large failure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Standing {
    excess: Option<u64>,
    is_latest: bool,
    weight: u64,
    /// The end of its last incident in the period.
    ended: Option<i64>,
}

impl Standing {
    /// For a group with so many `traces` in the period, and with these `bins` and `incidents` up to its end.
    pub fn new(traces: u64, period: &Range<i64>, bins: &[Bin], incidents: &[Incident]) -> Self {
        let within = |seconds: Range<i64>| -> u64 {
            bins.iter()
                .filter(|it| it.end() > seconds.start && it.start < seconds.end)
                .map(|it| it.traces)
                .sum()
        };
        let excess = incidents.iter().find(|it| it.is_ongoing).map(|incident| {
            let latest = incident.start_second.max(incident.end_second - LATEST_SECONDS)
                ..incident.end_second;
            let usual = incident.usual_rate * (latest.end - latest.start) as f64;
            within(latest).saturating_sub(usual as u64)
        });
        let surged =
            incidents.iter().map(|it| within(it.start_second.max(period.start)..it.end_second));
        let is_notable = |it: &&Incident| {
            it.end_second - it.start_second >= BRIEF_SECONDS.0
                || period.end - it.end_second <= BRIEF_SECONDS.1
        };
        let ends = incidents.iter().filter(is_notable).map(|it| it.end_second);
        Self {
            excess,
            is_latest: false,
            ended: ends.filter(|&end| excess.is_none() && end > period.start).max(),
            weight: traces + (PAST_INCIDENT_WEIGHT - 1) * surged.sum::<u64>().min(traces),
        }
    }

    /// The second at which its last incident has ended, unless one goes on.
    pub fn ended(self) -> Option<i64> {
        self.ended
    }

    /// The standing among groups whose last incident has [ended](Self::ended) at the second `last`.
    #[must_use]
    pub fn beside(self, last: Option<i64>) -> Self {
        let is_latest =
            self.ended.zip(last).is_some_and(|(own, last)| last - own <= TOGETHER_SECONDS);
        Self { is_latest, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::incidents;

    fn standing(seconds: Range<i64>, traces: u64) -> Standing {
        let bins = Vec::from_iter(seconds.map(|start| Bin { start, seconds: 1, traces }));
        let shown = bins.iter().filter(|it| it.start >= 1_100).map(|it| it.traces).sum();
        Standing::new(shown, &(1_100..2_000), &bins, &incidents(&bins, 0..2_000))
    }

    #[test]
    fn what_fails_now_comes_first_and_then_what_has_failed_most() {
        let order = [
            standing(1_999..2_000, 1),
            standing(1_500..1_505, 2),
            standing(0..2_000, 1),
            standing(1_500..1_600, 50),
            standing(1_995..2_000, 3),
            standing(600..2_000, 2),
        ];
        assert!(order.is_sorted_by(|a, b| a < b), "{order:?}");
    }
}
