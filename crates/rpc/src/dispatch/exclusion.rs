//! Decides which [starved](crate::Standing) nodes are excluded. Only the leader does that, for one role at a time.
//!
//! A healthy cluster sends no message for this. A node tells of its starvation in the answers that the leader gets anyway, and only
//! then does the leader ask all of them.
//!
//! # Invariants
//!
//! 1. **Starvation that all share moves no work.** A node must have lost [`STARVED_PERCENT`] more of its time than the median of the others.
//! 2. **Nodes that compete with each other exclude nobody.** On a busy machine, the node with the most work waits most for a
//!    processor. So such waits are compared only with those on other machines.
//! 3. **No node is excluded beyond a quarter** of those that answer, rounded to the nearest. That is one of three, and none of two.
//! 4. **None watches the others drown.** An exclusion ends once the others are starved too, or are fewer than the excluded.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::peers::Peers;
use crate::protocol::{Call, Health};
use crate::standing::{STARVED_PERCENT, Starvation};

const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// A node that misses a survey is judged by an earlier answer for this long.
const HEALTH_KEPT: Duration = Duration::from_secs(3);

/// How many of so many `members` the others can stand in for.
pub fn absent_max(members: usize) -> usize {
    (members + 1) / 4
}

impl Peers {
    /// Excludes the nodes that are far more starved than the others, for as long as this runs.
    pub async fn exclude_starved(&self) -> Infallible {
        loop {
            self.found_starved.notified().await;
            let is_worth_asking = |&node: &usize| !self.is_suspect(node) || self.is_excluded(node);
            let asked = self.members().into_iter().filter(is_worth_asking);
            join_all(asked.map(|node| self.probe(node))).await;
            let health = |node| Some((node, self.health_within(node, HEALTH_KEPT)?));
            let healths = Vec::from_iter(self.members().into_iter().filter_map(health));
            join_all(judge(&healths).into_iter().map(|it| self.set_excluded(it))).await;
            sleep(SURVEY_INTERVAL).await;
        }
    }

    async fn set_excluded(&self, (node, reason): (usize, Option<Starvation>)) {
        if let Some(reason) = reason.filter(|_| !self.is_excluded(node)) {
            let (role, place) = (self.role, self.place_of(node));
            warn!(role, peer = node, "{role} {node} is excluded, as it {reason}{place}");
        }
        // The probe tells this caller. If either call is lost, the next survey makes up for that.
        _ = timeout(self.silence(), self.call(node, Call::Exclude(reason.is_some()))).await;
        self.probe(node).await;
    }
}

fn median(percents: impl Iterator<Item = u8>) -> Option<u8> {
    let mut percents = Vec::from_iter(percents);
    percents.sort_unstable();
    percents.get(percents.len() / 2).copied()
}

/// How one node compares with the others that work.
struct Comparison {
    is_far_worse: bool,
    are_others_starved: bool,
}

fn compare((node, health): &(usize, Health), working: &[&(usize, Health)]) -> Comparison {
    let own = health.starvation;
    let others = || working.iter().filter(|it| it.0 != *node).map(|it| it.1.starvation);
    let is_elsewhere = |it: &Starvation| it.machine != own.machine;
    let lost = |it: Starvation| if is_elsewhere(&it) { it.percent() } else { it.stopped_percent };
    let (usual, usual_elsewhere) =
        (median(others().map(lost)), median(others().filter(is_elsewhere).map(lost)));
    let exceeds = |own: u8, usual: Option<u8>| {
        usual.is_some_and(|usual| own.saturating_sub(usual) >= STARVED_PERCENT)
    };
    Comparison {
        is_far_worse: exceeds(own.stopped_percent, usual)
            || exceeds(own.queued_percent, usual_elsewhere),
        are_others_starved: usual >= Some(STARVED_PERCENT),
    }
}

/// The nodes whose exclusion is to begin or be renewed, each with the reason, and those without one, whose exclusion is to end.
fn judge(healths: &[(usize, Health)]) -> Vec<(usize, Option<Starvation>)> {
    let working = Vec::from_iter(healths.iter().filter(|it| it.1.is_fit()));
    let excluded = Vec::from_iter(healths.iter().filter(|it| it.1.excluded_for.is_some()));
    if excluded.len() > working.len() {
        return excluded.iter().map(|it| (it.0, None)).collect();
    }
    let mut worse = working.clone();
    worse.retain(|it| compare(it, &working).is_far_worse);
    worse.sort_by_key(|it| Reverse(it.1.starvation.percent()));
    worse.truncate(absent_max(healths.len()).saturating_sub(excluded.len()));
    let verdict = |node: &(usize, Health)| {
        let Comparison { is_far_worse, are_others_starved } = compare(node, &working);
        (is_far_worse || are_others_starved)
            .then_some((node.0, is_far_worse.then_some(node.1.starvation)))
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
            (node, Health { starvation, excluded_for, ..Health::default() })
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
    fn an_exclusion_ends_early_only_if_the_others_cannot_do_without_the_node() {
        assert_eq!(told([80, 0, 0].map(stopped), 1), [(0, true)]);
        assert_eq!(told([0, 0, 0].map(stopped), 1), []);
        assert_eq!(told([0, 60, 60].map(stopped), 1), [(0, false)]);
        assert_eq!(told([80, 80, 0].map(stopped), 2), [(0, false), (1, false)]);
    }
}
