//! The assemblers that are members of the cluster, as one of them sees it.
//!
//! Members come and go under a running leader. Assemblers learn of a change at different times, which costs work and never an answer.

use std::cmp::Reverse;
use std::sync::Arc;

use etg_rpc::{Node, NodeKey, Peers, rendezvous_weight};

/// The assemblers of a cluster.
#[derive(Clone)]
pub struct Assemblers {
    /// The members, in the order in which they take the lead.
    pub members: Vec<(NodeKey, Arc<dyn Node>)>,
    /// This assembler. It is no member any more while it hands its shards over.
    pub own: (NodeKey, Arc<dyn Node>),
}

impl Assemblers {
    /// A list of `nodes`, in which this assembler has the place `own`.
    pub fn listed(nodes: Vec<Arc<dyn Node>>, own: usize) -> Self {
        let members = Vec::from_iter((0..).zip(nodes));
        Self { own: members[own].clone(), members }
    }
}

/// One assembler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub key: NodeKey,
    /// Its number among this process's [`Peers`]. It never changes, but no other process knows it.
    pub node: usize,
}

/// [`Assemblers`], with their numbers.
#[derive(Debug)]
pub struct Team {
    pub members: Vec<Member>,
    pub own: Member,
}

impl Team {
    /// Makes `assemblers` the members of `peers`.
    pub fn new(assemblers: Assemblers, peers: &Peers) -> Self {
        assert!(!assemblers.members.is_empty(), "a cluster needs an assembler");
        let (mut keys, mut nodes): (Vec<_>, Vec<_>) = assemblers.members.into_iter().unzip();
        let (count, (own_key, own_node)) = (keys.len(), assemblers.own);
        let own = nodes.iter().position(|it| Arc::ptr_eq(it, &own_node)).unwrap_or_else(|| {
            keys.push(own_key);
            nodes.push(own_node);
            count
        });
        let numbered = keys.into_iter().zip(peers.set_members(&nodes));
        let mut members = Vec::from_iter(numbered.map(|(key, node)| Member { key, node }));
        let own = members[own];
        members.truncate(count);
        Self { members, own }
    }

    pub fn nodes(&self) -> impl Iterator<Item = usize> {
        self.members.iter().map(|it| it.node)
    }

    /// The members besides this assembler.
    pub fn others(&self) -> impl Iterator<Item = Member> {
        self.members.iter().copied().filter(|&it| it != self.own)
    }

    /// How many members come before `node` in taking the lead. All do if it is none of them.
    pub fn rank(&self, node: usize) -> usize {
        self.nodes().position(|it| it == node).unwrap_or(self.members.len())
    }

    /// The home of each of so many `shards`. If there are assemblers to spare, the first gets none, as it is the usual leader.
    ///
    /// A list changes only at its end, and its assemblers get the shards in turn. Those that have announced themselves come and go
    /// anywhere. So each shard goes to the one that rendezvous hashing prefers, among those that have less than their part.
    pub fn homes(&self, shards: u32) -> Vec<usize> {
        let candidates = &self.members[usize::from((shards as usize) < self.members.len())..];
        if self.members.iter().zip(0..).all(|(member, place)| member.key == place) {
            return candidates.iter().cycle().take(shards as usize).map(|it| it.node).collect();
        }
        let (part, mut counts) =
            ((shards as usize).div_ceil(candidates.len()), vec![0; candidates.len()]);
        let home = |shard: u32| {
            let with_room = (0..candidates.len()).filter(|&it| counts[it] < part);
            let best = with_room
                .min_by_key(|&it| Reverse(rendezvous_weight(candidates[it].key, shard.into())));
            let best = best.expect("the parts add up to all shards");
            counts[best] += 1;
            candidates[best].node
        };
        (0..shards).map(home).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn team(nodes: impl Iterator<Item = usize>) -> Team {
        let members = Vec::from_iter(nodes.map(|node| Member { key: 1_000 + node as u32, node }));
        Team { own: members[0], members }
    }

    #[test]
    fn homes_are_even_and_few_move_when_any_assembler_leaves() {
        let before = team(0..9).homes(32);
        assert!((0..9).all(|node| before.iter().filter(|&&it| it == node).count() <= 4));
        for gone in 0..9 {
            let after = team((0..9).filter(|&it| it != gone)).homes(32);
            let moved = before.iter().zip(&after).filter(|(old, new)| old != new).count();
            assert!(moved <= 10 && !after.contains(&gone), "{moved} of 32 have moved");
        }
    }
}
