//! Which assembler works on each shard of the table of traces.
//!
//! Each shard has a *home*, which follows from the number of shards and the [team](Team::homes). The assembler that has its table is its
//! *owner*. Moving a shard is a takeover, which takes up to seconds, so that happens in only three ways:
//!
//! 1. The owner makes no progress. The call for a part is then hedged, and whoever answers it becomes the owner.
//! 2. The home is healthy again, or is another since assemblers have come or gone. It is then asked for the shard's parts *as well*, and so builds its table while the owner goes
//!    on. It becomes the owner once it keeps up, so no trace waits for that takeover.
//! 3. The owner is [far slower](super::lag) than the others, and one that is asked beside it answers first.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use etg_core::{Sharding, WindowId};
use etg_span::Shard;
use tokio::time::Instant;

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

impl Assignment {
    pub fn new(team: Arc<Team>) -> Self {
        Self {
            team,
            homes: BTreeMap::new(),
            owners: BTreeMap::new(),
            newest: Default::default(),
            lags: Default::default(),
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
        self.homes.entry(sharding).or_insert_with(|| self.team.homes(sharding.count));
    }

    /// Goes on with another `team`. Each shard stays with its owner, even one that has left, until its new home keeps up.
    pub fn set_team(&mut self, team: Arc<Team>) {
        for (&sharding, homes) in &mut self.homes {
            let former = std::mem::replace(homes, team.homes(sharding.count));
            for ((shard, node), &home) in (0..).zip(former).zip(homes.iter()) {
                if node != home {
                    let (since, alone_until, home_took) =
                        (self.newest[1], Instant::now(), Duration::MAX);
                    let staying =
                        Owner { node, since, alone_until, home_took, was_outpaced: false };
                    self.owners.entry((sharding, shard)).or_insert(staying).home_took = home_took;
                }
            }
        }
        for owner in self.owners.values_mut().filter(|it| team.nodes().all(|node| node != it.node))
        {
            owner.alone_until = owner.alone_until.min(Instant::now());
        }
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
    /// others. The shards of one assembler go to different stand-ins.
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
        [vec![owner], spare, busy].concat()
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
            let alone_until =
                Instant::now() + (started.elapsed() * KEPT_FACTOR).clamp(kept_min, KEPT_MAX);
            let (since, home_took) = (self.newest[1], Duration::MAX);
            self.owners.insert(key, Owner { node, since, alone_until, home_took, was_outpaced });
        }
        if self.lags.0 == sharding && self.owner(sharding, shard) == node {
            // A new owner is not to blame for the time that the last has lost.
            let took = if node == asked_first { started.elapsed() } else { Duration::ZERO };
            self.lags.1.record(shard.index(), node, took);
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
            || self.needs_relief((sharding, shard), slow, started);
        self.order(sharding, shard).into_iter().filter(|&it| is_due && it != slow).collect()
    }

    /// The home of `shard`, if that is to be asked beside the owner.
    pub fn returning_home(&self, sharding: Sharding, shard: Shard) -> Option<usize> {
        let (owner, home) =
            (self.owners.get(&(sharding, shard.index()))?, self.home(sharding, shard.index()));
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
        let Some(owner) = self.owners.get_mut(&(sharding, shard.index())) else { return };
        let is_late = took.is_some_and(|it| self.lags.1.is_late(home, it));
        let stays_late = is_late && Instant::now() >= owner.alone_until + CATCH_UP_MAX;
        let Some(took) = took.filter(|_| !stays_late) else {
            let pause = if stays_late { KEPT_MAX } else { KEPT_MIN };
            return (owner.alone_until, owner.home_took) = (Instant::now() + pause, Duration::MAX);
        };
        // A part that loses its race takes twice the round trips. On a slow bucket, the home never catches up for that reason.
        let is_at_its_best =
            (std::mem::replace(&mut owner.home_took, took)..LAG_MAX).contains(&took) && !is_late;
        if Instant::now() >= owner.alone_until && (window >= self.newest[0] || is_at_its_best) {
            (owner.node, owner.since, owner.was_outpaced) = (home, self.newest[1], false);
        }
    }
}
