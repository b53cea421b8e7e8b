//! Which assembler works on each shard of the table of traces.
//!
//! Each shard has a *home*, which follows from the number of shards and the [team](Team::homes). The assembler that has its table is its
//! *owner*. Moving a shard is a takeover, which takes up to seconds, so that happens in only three ways:
//!
//! 1. The owner makes no progress. The call for a part is then hedged, and whoever answers it becomes the owner.
//! 2. The home is healthy again, or is another since assemblers have come or gone. It is then asked for the shard's parts *as well*, and so builds its table while the owner goes
//!    on. It becomes the owner once it keeps up, so no trace waits for that takeover.
//! 3. The owner is [far slower](super::lag) than the others, and one that is asked beside it answers first.
//!
//! An assembler that keeps losing its shards is [ejected](super::ejections) for a while, and its stand-ins keep them meanwhile.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use etg_core::{Sharding, WindowId};
use etg_span::Shard;
use tokio::time::Instant;
use tracing::warn;

use super::ejections::{Cause, Ejections};
use super::lag::Lags;
use super::team::Team;

/// An assembler that has just failed may fail again. So a stand-in keeps a shard to itself for this many times as long as its
/// takeover has taken, within these bounds.
const KEPT_FACTOR: u32 = 8;
const KEPT_MIN: Duration = Duration::from_secs(10);
const KEPT_MAX: Duration = Duration::from_secs(60);

/// A home that stays further behind than this does not get its shard back.
const LAG_MAX: Duration = Duration::from_secs(3);

/// One whose parts are still [late](super::lag) after this time is not asked again for a while.
const CATCH_UP_MAX: Duration = Duration::from_secs(20);

/// A stand-in that takes longer than this for its parts cannot cope, so even an ejected home is asked beside it.
const OVERLOADED: Duration = Duration::from_secs(10);

/// The owners of all shards.
pub struct Assignment {
    team: Arc<Team>,
    /// The homes of the shards, for each sharding that is in use.
    homes: BTreeMap<Sharding, Vec<usize>>,
    /// Only shards that have moved have an entry.
    owners: BTreeMap<(Sharding, u32), Owner>,
    /// The last two windows that were begun.
    newest: [WindowId; 2],
    lags: (Sharding, Lags),
    ejections: Ejections,
    suspects: Vec<usize>,
}

struct Owner {
    node: usize,
    /// Answers for this window and earlier ones may be to calls from before the move, and so move nothing.
    since: WindowId,
    alone_until: Instant,
    /// How long the home has taken for the last part that both were asked for.
    home_took: Duration,
    /// The shard has moved because its owner was slow, so the calls that wait there follow it.
    was_outpaced: bool,
}

impl Owner {
    /// One that has the shard `since` some window, although it has not taken that from the home.
    fn in_place_of_home(node: usize, since: WindowId) -> Self {
        let (alone_until, home_took) = (Instant::now(), Duration::MAX);
        Self { node, since, alone_until, home_took, was_outpaced: false }
    }
}

impl Assignment {
    pub fn new(team: Arc<Team>) -> Self {
        Self {
            team,
            homes: BTreeMap::new(),
            owners: BTreeMap::new(),
            newest: Default::default(),
            lags: Default::default(),
            ejections: Ejections::default(),
            suspects: Vec::new(),
        }
    }

    /// Notes that the parts of `window` are being asked for.
    pub fn begin(&mut self, window: WindowId, (sharding, earlier): (Sharding, Option<Sharding>)) {
        self.newest = [self.newest[1], window];
        if self.lags.0 != sharding {
            self.lags = (sharding, Lags::default());
        }
        self.owners.retain(|&(it, _), _| it >= earlier.unwrap_or(sharding));
        self.homes.retain(|&it, _| it >= earlier.unwrap_or(sharding));
        if self.homes.contains_key(&sharding) {
            return;
        }
        self.homes.insert(sharding, self.team.homes(sharding.count));
        for shard in (0..sharding.count).filter_map(|it| Shard::new(it, sharding.count)) {
            // A suspect may be worth waiting for if it has a table, but none has one for a new sharding.
            let is_avoided =
                |node: &usize| window == sharding.since && self.suspects.contains(node);
            let home = self.home(sharding, shard.index());
            if (self.ejections.has(home) || is_avoided(&home))
                && let Some(stand_in) =
                    self.order(sharding, shard).into_iter().skip(1).find(|it| !is_avoided(it))
            {
                let owner = Owner::in_place_of_home(stand_in, self.newest[0]);
                self.owners.insert((sharding, shard.index()), owner);
            }
        }
    }

    /// Notes which assemblers are suspected of having failed.
    pub fn note_suspects(&mut self, mut suspects: Vec<usize>) {
        suspects.retain(|&node| self.team.nodes().any(|it| it == node));
        self.ejections.make_up_for(&suspects, self.team.members.len());
        self.suspects = suspects;
    }

    /// Goes on with another `team`. Each shard stays with its owner, even one that has left, until its new home keeps up.
    pub fn set_team(&mut self, team: Arc<Team>) {
        for (&sharding, homes) in &mut self.homes {
            let former = std::mem::replace(homes, team.homes(sharding.count));
            for ((shard, node), &home) in (0..).zip(former).zip(homes.iter()) {
                if node != home {
                    let staying = Owner::in_place_of_home(node, self.newest[1]);
                    self.owners.entry((sharding, shard)).or_insert(staying).home_took =
                        Duration::MAX;
                }
            }
        }
        for owner in self.owners.values_mut().filter(|it| team.nodes().all(|node| node != it.node))
        {
            owner.alone_until = owner.alone_until.min(Instant::now());
        }
        self.ejections.keep_members(|node| team.nodes().any(|it| it == node));
        self.team = team;
    }

    /// The homes of all shards. A window that is far behind may have a sharding which is no longer kept.
    fn homes(&self, sharding: Sharding) -> Cow<'_, [usize]> {
        self.homes.get(&sharding).map_or_else(|| self.team.homes(sharding.count).into(), Cow::from)
    }

    fn home(&self, sharding: Sharding, shard: u32) -> usize {
        self.homes(sharding)[shard as usize]
    }

    fn owner(&self, sharding: Sharding, shard: Shard) -> usize {
        let moved = self.owners.get(&(sharding, shard.index()));
        moved.map_or(self.home(sharding, shard.index()), |it| it.node)
    }

    /// The order in which assemblers are asked for the parts of `shard`: its owner, and then those without a shard before the
    /// others, and the ejected last. The shards of one assembler go to different stand-ins.
    pub fn order(&self, sharding: Sharding, shard: Shard) -> Vec<usize> {
        let (owner, homes) = (self.owner(sharding, shard), self.homes(sharding));
        let mut others = Vec::from_iter(self.team.nodes());
        let (first, count) = (others[0], others.len());
        others.rotate_left(self.team.rank(owner));
        others.retain(|&node| node != owner);
        let (mut spare, mut busy): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|node| *node != first && !homes.contains(node));
        for (nodes, turn) in
            [(&mut spare, shard.index() as usize), (&mut busy, shard.index() as usize / count)]
        {
            let first = turn.checked_rem(nodes.len()).unwrap_or(0);
            nodes.rotate_left(first);
        }
        let mut order = [vec![owner], spare, busy].concat();
        order[1..].sort_by_key(|&node| self.ejections.has(node));
        order
    }

    /// Notes that `node` has answered a call for the part of `window` that began at `started`, and went to `asked_first`.
    pub fn on_answer(
        &mut self,
        (sharding, shard): (Sharding, Shard),
        window: WindowId,
        [asked_first, node]: [usize; 2],
        started: Instant,
    ) {
        let key = (sharding, shard.index());
        let is_stale =
            self.owners.get(&key).is_some_and(|it| it.node != asked_first && window <= it.since);
        if node != asked_first && !is_stale {
            let was_outpaced = self.needs_relief((sharding, shard), asked_first, started);
            let kept_min = if was_outpaced { KEPT_MAX } else { KEPT_MIN };
            let kept = (started.elapsed() * KEPT_FACTOR).clamp(kept_min, KEPT_MAX);
            let alone_until = Instant::now() + kept;
            self.on_loss(asked_first, if was_outpaced { Cause::Slow } else { Cause::Failed }, kept);
            let (since, home_took) = (self.newest[1], Duration::MAX);
            self.owners.insert(key, Owner { node, since, alone_until, home_took, was_outpaced });
        }
        self.ejections.on_answer(node);
        if self.lags.0 == sharding && self.owner(sharding, shard) == node {
            // A new owner is not to blame for the time that the last has lost.
            let took = if node == asked_first { started.elapsed() } else { Duration::ZERO };
            self.lags.1.record(shard.index(), node, took);
        }
    }

    fn on_loss(&mut self, node: usize, cause: Cause, kept: Duration) {
        if let Some(time) = self.ejections.on_loss((node, self.team.members.len()), cause, kept) {
            let (reason, seconds) = (
                if cause == Cause::Slow {
                    "is far slower than the others"
                } else {
                    "keeps failing"
                },
                time.as_secs(),
            );
            warn!(
                role = "assembler",
                peer = node,
                "assembler {node} {reason}, so it gets no shards for {seconds} s"
            );
        }
    }

    fn needs_relief(
        &self,
        (sharding, shard): (Sharding, Shard),
        node: usize,
        started: Instant,
    ) -> bool {
        self.lags.0 == sharding && self.lags.1.needs_relief(shard.index(), node, started.elapsed())
    }

    /// If `slow` is too slow with a call that began at `started`: those who may be asked beside it, in order.
    pub fn relief(
        &self,
        (sharding, shard): (Sharding, Shard),
        slow: usize,
        started: Instant,
    ) -> Vec<usize> {
        let owner = self.owners.get(&(sharding, shard.index()));
        let is_due = owner.is_some_and(|it| it.was_outpaced && it.node != slow)
            || self.ejections.has(slow)
            || self.needs_relief((sharding, shard), slow, started);
        self.order(sharding, shard).into_iter().filter(|&it| is_due && it != slow).collect()
    }

    /// The home of `shard`, if that is to be asked beside the owner.
    pub fn returning_home(&mut self, sharding: Sharding, shard: Shard) -> Option<usize> {
        let home = self.home(sharding, shard.index());
        let owner = self.owners.get_mut(&(sharding, shard.index()))?;
        let is_member = self.team.nodes().any(|it| it == owner.node);
        if self.ejections.has(home) && is_member && self.lags.1.took(shard.index()) <= OVERLOADED {
            owner.alone_until = owner.alone_until.max(Instant::now() + KEPT_MIN);
        }
        (owner.node != home && Instant::now() >= owner.alone_until).then_some(home)
    }

    /// Notes that the [returning home](Self::returning_home) `took` so long for its part of `window`, or has failed.
    pub fn on_return(
        &mut self,
        (sharding, shard): (Sharding, Shard),
        window: WindowId,
        took: Option<Duration>,
    ) {
        let home = self.home(sharding, shard.index());
        if took.is_some() {
            self.ejections.on_answer(home);
        }
        let Some(owner) = self.owners.get_mut(&(sharding, shard.index())) else { return };
        let is_late = took.is_some_and(|it| self.lags.1.is_late(home, it));
        let stays_late = is_late && Instant::now() >= owner.alone_until + CATCH_UP_MAX;
        let Some(took) = took.filter(|_| !stays_late) else {
            let pause = if stays_late { KEPT_MAX } else { KEPT_MIN };
            (owner.alone_until, owner.home_took) = (Instant::now() + pause, Duration::MAX);
            if stays_late {
                self.on_loss(home, Cause::Slow, pause);
            }
            return;
        };
        // A part that loses its race takes twice the round trips. On a slow bucket, the home never catches up for that reason.
        let is_at_its_best =
            (std::mem::replace(&mut owner.home_took, took)..LAG_MAX).contains(&took) && !is_late;
        if Instant::now() >= owner.alone_until && (window >= self.newest[0] || is_at_its_best) {
            (owner.node, owner.since, owner.was_outpaced) = (home, self.newest[1], false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::team::Member;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_suspect_is_asked_first_only_for_a_shard_whose_table_it_may_have() {
        let owners = |window| {
            let members = Vec::from_iter((0..3).map(|node| Member { key: node as u32, node }));
            let mut assignment = Assignment::new(Arc::new(Team { own: members[0], members }));
            let sharding = Sharding { since: WindowId(7), count: 3 };
            assignment.note_suspects(vec![1, 2]);
            assignment.begin(WindowId(window), (sharding, None));
            [0, 1, 2].map(|it| assignment.order(sharding, Shard::new(it, 3).unwrap())[0])
        };
        assert_eq!([7, 8].map(owners), [[0, 0, 0], [0, 1, 2]]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_ejected_assembler_gets_no_shard_of_a_new_sharding_while_its_stand_in_copes() {
        let members = Vec::from_iter((0..3).map(|node| Member { key: node as u32, node }));
        let mut assignment = Assignment::new(Arc::new(Team { own: members[0], members }));
        assignment.on_loss(1, Cause::Slow, KEPT_MAX);
        let (sharding, window) = (Sharding { since: WindowId(7), count: 3 }, WindowId(7));
        assignment.begin(window, (sharding, None));
        let shards = [0, 1, 2].map(|it| Shard::new(it, 3).unwrap());
        assert_eq!(
            shards.map(|it| assignment.order(sharding, it)),
            [[0, 2, 1], [2, 0, 1], [2, 0, 1]]
        );

        let started = Instant::now();
        assert_eq!(assignment.returning_home(sharding, shards[1]), None);
        tokio::time::sleep(2 * OVERLOADED).await;
        assignment.on_answer((sharding, shards[1]), window, [2, 2], started);
        assert_eq!(assignment.returning_home(sharding, shards[1]), Some(1));
    }
}
