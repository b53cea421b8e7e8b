//! Which assembler works on each shard of the table of traces.
//!
//! Each shard has a *home*, which follows from the numbers of shards and assemblers. The assembler that has its table is its
//! *owner*. Moving a shard is a takeover, which takes up to seconds, so that happens in only two ways:
//!
//! 1. The owner makes no progress. The call for a part is then hedged, and whoever answers it becomes the owner.
//! 2. The home is healthy again. It is then asked for the shard's parts *as well*, and so builds its table while the owner goes
//!    on. It becomes the owner once it keeps up, so no trace waits for that takeover.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_core::{Sharding, WindowId};
use etg_span::Shard;
use tokio::time::Instant;

/// An assembler that has just failed may fail again. So a stand-in keeps a shard to itself for this many times as long as its
/// takeover has taken, within these bounds.
const KEPT_FACTOR: u32 = 8;
const KEPT_MIN: Duration = Duration::from_secs(10);
const KEPT_MAX: Duration = Duration::from_secs(60);

/// A home that stays further behind than this does not get its shard back.
const LAG_MAX: Duration = Duration::from_secs(3);

/// The owners of all shards.
pub struct Assignment {
    assemblers: usize,
    /// Only shards that have moved have an entry.
    owners: BTreeMap<(Sharding, u32), Owner>,
    /// The last two windows that were begun.
    newest: [WindowId; 2],
}

struct Owner {
    node: usize,
    /// Answers for this window and earlier ones may be to calls from before the move, and so move nothing.
    since: WindowId,
    alone_until: Instant,
    /// How long the home has taken for the last part that both were asked for.
    home_took: Duration,
}

impl Assignment {
    pub fn new(assemblers: usize) -> Self {
        Self { assemblers, owners: BTreeMap::new(), newest: Default::default() }
    }

    /// Notes that the parts of `window` are being asked for.
    pub fn begin(&mut self, window: WindowId, (sharding, earlier): (Sharding, Option<Sharding>)) {
        self.newest = [self.newest[1], window];
        self.owners.retain(|&(it, _), _| it >= earlier.unwrap_or(sharding));
    }

    /// If there are assemblers to spare, the first gets no shard, as it is the usual leader.
    fn home(&self, sharding: Sharding, shard: u32) -> usize {
        (shard as usize + usize::from((sharding.count as usize) < self.assemblers))
            % self.assemblers
    }

    fn owner(&self, sharding: Sharding, shard: Shard) -> usize {
        let moved = self.owners.get(&(sharding, shard.index()));
        moved.map_or(self.home(sharding, shard.index()), |it| it.node)
    }

    /// The order in which assemblers are asked for the parts of `shard`: its owner, and then those without a shard before the
    /// others. The shards of one assembler go to different stand-ins.
    pub fn order(&self, sharding: Sharding, shard: Shard) -> Vec<usize> {
        let (owner, count) = (self.owner(sharding, shard), sharding.count as usize);
        let others = (owner + 1..self.assemblers).chain(0..owner);
        let (mut spare, mut busy): (Vec<_>, Vec<_>) = others.partition(|&node| node > count);
        for (nodes, turn) in [
            (&mut spare, shard.index() as usize),
            (&mut busy, shard.index() as usize / self.assemblers),
        ] {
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
            let alone_until =
                Instant::now() + (started.elapsed() * KEPT_FACTOR).clamp(KEPT_MIN, KEPT_MAX);
            self.owners.insert(
                key,
                Owner { node, since: self.newest[1], alone_until, home_took: Duration::MAX },
            );
        }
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
        let Some(took) = took else {
            return (owner.alone_until, owner.home_took) =
                (Instant::now() + KEPT_MIN, Duration::MAX);
        };
        // A part that loses its race takes twice the round trips. On a slow bucket, the home never catches up for that reason.
        let is_at_its_best =
            (std::mem::replace(&mut owner.home_took, took)..LAG_MAX).contains(&took);
        if Instant::now() >= owner.alone_until && (window >= self.newest[0] || is_at_its_best) {
            (owner.node, owner.since) = (home, self.newest[1]);
        }
    }
}
