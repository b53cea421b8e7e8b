//! Decides which nodes are [excluded](crate::Standing). Only the leader does that, for one role at a time.
//!
//! A node is excluded if it is far more starved than the others. So is a collector that is far more *unreliable*, whatever the cause.
//! That gets *strikes* each time it becomes a suspect or its link is found full, and each such change has its blocks read again.
//!
//! A healthy cluster sends no message for this. A node tells of its starvation in the answers that the leader gets anyway, and only
//! then does the leader ask all of them.
//!
//! # Invariants
//!
//! 1. **Trouble that all share moves no work.** A node must be worse than the median of the others by a wide margin.
//! 2. **Nodes that compete with each other exclude nobody.** On a busy machine, the node with the most work waits most for a
//!    processor. So such waits are compared only with those on other machines.
//! 3. **No node is excluded beyond a quarter** of those that answer, rounded to the nearest. That is one of three, and none of two.
//! 4. **None watches the others drown.** An exclusion ends once the others are in trouble too, or are fewer than the excluded.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::peers::Peers;
use super::strikes::STRIKES_MAX;
use crate::protocol::{Call, Health};
use crate::standing::{Reason, Starvation};

/// A node that has lost less of its time than this is worth more than it costs to move its work.
const STARVED_PERCENT: u8 = 35;
/// How much more than the others it must have lost. Stops are averaged over a shorter time, and so vary more.
const STOPPED_MARGIN: u8 = 40;
const QUEUED_MARGIN: u8 = 25;
/// An unreliable collector has so many times the others' strikes.
const STRIKES_FACTOR: u8 = 4;
const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// A node that misses a survey is judged by an earlier answer for this long.
const HEALTH_KEPT: Duration = Duration::from_secs(3);

/// How many of so many `members` the others can stand in for.
pub fn absent_max(members: usize) -> usize {
    (members + 1) / 4
}

/// What the leader knows of one node.
#[derive(Clone, Copy)]
struct Surveyed {
    node: usize,
    health: Health,
    strikes: u8,
}

impl Peers {
    /// Takes in what some node has said of its `starvation`.
    pub fn hear_of(&self, starvation: Starvation) {
        if starvation.percent() >= STARVED_PERCENT {
            self.found_trouble.notify_one();
        }
    }

    /// Excludes the nodes that are far worse than the others, for as long as this runs.
    pub async fn exclude_outliers(&self) -> Infallible {
        loop {
            self.found_trouble.notified().await;
            let is_worth_asking = |&node: &usize| {
                !self.is_suspect(node)
                    || self.is_excluded(node)
                    || self.strikes(node) >= STRIKES_MAX
            };
            let asked = self.members().into_iter().filter(is_worth_asking);
            join_all(asked.map(|node| self.probe(node))).await;
            let surveyed = |node| {
                Some(Surveyed {
                    node,
                    health: self.health_within(node, HEALTH_KEPT)?,
                    strikes: self.strikes(node),
                })
            };
            let survey = Vec::from_iter(self.members().into_iter().filter_map(surveyed));
            join_all(judge(&survey).into_iter().map(|it| self.set_excluded(it))).await;
            sleep(SURVEY_INTERVAL).await;
        }
    }

    async fn set_excluded(&self, (node, reason): (usize, Option<Reason>)) {
        if let Some(reason) = reason.filter(|_| !self.is_excluded(node)) {
            let (role, place) = (self.role, self.place_of(node));
            warn!(role, peer = node, "{role} {node} is excluded, as it {reason}{place}");
        }
        // The probe tells this caller. If either call is lost, the next survey makes up for that.
        _ = timeout(self.silence(), self.call(node, Call::Exclude(reason))).await;
        self.probe(node).await;
    }
}

fn median(values: impl Iterator<Item = u8>) -> Option<u8> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

/// How one node compares with the others that work.
struct Comparison {
    /// Set if it is far worse.
    reason: Option<Reason>,
    are_others_in_trouble: bool,
}

fn compare(Surveyed { node, health, strikes }: Surveyed, working: &[Surveyed]) -> Comparison {
    let Starvation { stopped_percent, queued_percent, machine } = health.starvation;
    let others = || working.iter().filter(|it| it.node != node);
    let is_elsewhere = |it: &&Surveyed| it.health.starvation.machine != machine;
    let lost = |it: &Surveyed| match is_elsewhere(&it) {
        true => it.health.starvation.percent(),
        false => it.health.starvation.stopped_percent,
    };
    let (usual, usual_elsewhere) =
        (median(others().map(lost)), median(others().filter(is_elsewhere).map(lost)));
    let usual_strikes = median(others().map(|it| it.strikes));
    let exceeds = |own: u8, usual: Option<u8>, margin| {
        own >= STARVED_PERCENT && usual.is_some_and(|usual| own.saturating_sub(usual) >= margin)
    };
    let reason = if exceeds(stopped_percent, usual, STOPPED_MARGIN) {
        Some(Reason::Stopped(stopped_percent))
    } else if exceeds(queued_percent, usual_elsewhere, QUEUED_MARGIN) {
        Some(Reason::Queued(queued_percent))
    } else {
        let is_outlier = usual_strikes.is_some_and(|usual| usual <= strikes / STRIKES_FACTOR);
        (strikes >= STRIKES_MAX && is_outlier).then_some(Reason::Unreliable)
    };
    let are_others_in_trouble =
        usual >= Some(STARVED_PERCENT) || usual_strikes >= Some(STRIKES_MAX);
    Comparison { reason, are_others_in_trouble }
}

/// The nodes whose exclusion is to begin or be renewed, each with the reason, and those without one, whose exclusion is to end.
fn judge(survey: &[Surveyed]) -> Vec<(usize, Option<Reason>)> {
    let working = Vec::from_iter(survey.iter().copied().filter(|it| it.health.is_fit()));
    let excluded =
        Vec::from_iter(survey.iter().copied().filter(|it| it.health.excluded_for.is_some()));
    if excluded.len() > working.len() {
        return excluded.iter().map(|it| (it.node, None)).collect();
    }
    let mut worse = working.clone();
    worse.retain(|&it| compare(it, &working).reason.is_some());
    worse.sort_by_key(|it| Reverse((it.health.starvation.percent(), it.strikes)));
    worse.truncate(absent_max(survey.len()).saturating_sub(excluded.len()));
    let verdict = |it: Surveyed| {
        let Comparison { reason, are_others_in_trouble } = compare(it, &working);
        (reason.is_some() || are_others_in_trouble).then_some((it.node, reason))
    };
    excluded.into_iter().chain(worse).filter_map(verdict).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which nodes are told what, if they are so `starved` and the first so many are `excluded`.
    fn told<const N: usize>(starved: [Starvation; N], excluded: usize) -> Vec<(usize, bool)> {
        let health = |(node, starvation)| {
            let excluded_for = (node < excluded).then_some(Duration::ZERO);
            Surveyed {
                node,
                health: Health { starvation, excluded_for, ..Health::default() },
                strikes: 0,
            }
        };
        let healths = Vec::from_iter(starved.into_iter().enumerate().map(health));
        judge(&healths).into_iter().map(|(node, reason)| (node, reason.is_some())).collect()
    }

    fn stopped(stopped_percent: u8) -> Starvation {
        Starvation { stopped_percent, ..Starvation::default() }
    }

    #[test]
    fn only_the_worst_quarter_is_excluded_and_only_if_the_rest_are_far_better() {
        assert_eq!(told([0, 60, 0, 80, 5, 70, 0, 0].map(stopped), 0), [(3, true), (5, true)]);
        assert_eq!(told([0, 60, 0, 80, 5, 70, 0, 0].map(stopped), 1), [(3, true)]);
        assert_eq!(told([50, 60, 70, 95, 40, 80].map(stopped), 0), []);
        assert_eq!(told([0, 90].map(stopped), 0), []);
    }

    #[test]
    fn waits_for_a_processor_count_only_against_other_machines() {
        let queued =
            |(queued_percent, machine)| Starvation { queued_percent, machine, stopped_percent: 0 };
        assert_eq!(told([(70, 1), (5, 1), (5, 1), (0, 1)].map(queued), 0), []);
        assert_eq!(told([(70, 1), (5, 1), (5, 2), (0, 2)].map(queued), 0), [(0, true)]);
        assert_eq!(told([stopped(80), queued((60, 0)), queued((60, 0))], 0), [(0, true)]);
    }

    #[test]
    fn strikes_count_only_if_the_others_have_few() {
        let judged = |strikes: [u8; 4]| {
            judge(&[0, 1, 2, 3].map(|node| Surveyed {
                node,
                health: Health::default(),
                strikes: strikes[node],
            }))
        };
        assert_eq!(judged([0, 6, 2, 0]), [(1, Some(Reason::Unreliable))]);
        assert_eq!([judged([0, 4, 0, 0]), judged([2, 6, 3, 5])], [[], []]);
    }

    #[test]
    fn an_exclusion_ends_early_only_if_the_others_cannot_do_without_the_node() {
        assert_eq!(told([80, 0, 0].map(stopped), 1), [(0, true)]);
        assert_eq!(told([0, 0, 0].map(stopped), 1), []);
        assert_eq!(told([0, 60, 60].map(stopped), 1), [(0, false)]);
        assert_eq!(told([80, 80, 0].map(stopped), 2), [(0, false), (1, false)]);
    }
}
