//! Which collectors can read which stream, and in what order they are preferred.
//!
//! Every assembler works this out alone, from the same list of collectors. If their lists differ for a
//! while, some blocks are read twice, and nothing worse happens.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use etg_stream::StreamId;

/// What all nodes know a node by. In a list of addresses it is the node's place. A node that has announced itself has a hash of
/// its address instead, which stays the same while others come and go.
pub type NodeKey = u32;

/// How strongly the node with this `key` is preferred for `subject` (rendezvous hashing).
pub fn rendezvous_weight(key: NodeKey, subject: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&u64::from(key).to_le_bytes(), subject)
}

/// The streams that a collector can read, or `None` if it can read all.
pub type Readable = Option<BTreeSet<StreamId>>;

/// The collectors of each stream.
#[derive(Debug)]
pub struct Placement {
    /// The distinct sets of collectors that can read some stream. Mostly there is just one. Streams of
    /// one group can share a call, because whoever stands in can read all of them.
    groups: Vec<Vec<usize>>,
    /// For each stream, its group and the collectors that are assigned to index it in turns.
    streams: Vec<(usize, Vec<usize>)>,
    /// The key of each collector.
    pub(super) keys: Vec<NodeKey>,
}

impl Placement {
    /// Assigns each collector to the stream that has the fewest so far, of those that it can read.
    /// Where all read all, collector `c` is assigned to stream `c % streams`, so adding collectors at
    /// the end of the list moves none.
    pub fn new(streams: usize, collectors: &[Readable]) -> Self {
        let reads = |collector: usize, stream: usize| {
            collectors[collector].as_ref().is_none_or(|set| set.contains(&StreamId(stream as u32)))
        };
        let mut assigned = vec![Vec::new(); streams];
        for collector in 0..collectors.len() {
            let readable = (0..streams).filter(|&stream| reads(collector, stream));
            if let Some(stream) = readable.min_by_key(|&stream| assigned[stream].len()) {
                assigned[stream].push(collector);
            }
        }
        // With fewer collectors than streams, each takes on several.
        let (mut extra_streams, mut groups) = (vec![0; collectors.len()], Vec::new());
        let with_group = |(stream, mut assigned): (usize, Vec<usize>)| {
            let able = Vec::from_iter((0..collectors.len()).filter(|&it| reads(it, stream)));
            if assigned.is_empty()
                && let Some(&collector) = able.iter().min_by_key(|&&it| extra_streams[it])
            {
                extra_streams[collector] += 1;
                assigned.push(collector);
            }
            let group = groups.iter().position(|group| *group == able).unwrap_or(groups.len());
            groups.extend((group == groups.len()).then_some(able));
            (group, assigned)
        };
        let streams = assigned.into_iter().enumerate().map(with_group).collect();
        Self { streams, groups, keys: (0..).take(collectors.len()).collect() }
    }

    /// The group of `stream`. A stream that was added later shares the collectors of an earlier one.
    pub fn group(&self, stream: StreamId) -> usize {
        self.streams[stream.index() % self.streams.len()].0
    }

    /// All collectors that can read `stream`, in the order of the list.
    pub fn readers(&self, stream: StreamId) -> &[usize] {
        &self.groups[self.group(stream)]
    }

    /// The order in which collectors are asked to index `stream` in its turn number `turn`: first the
    /// assigned ones in rotation, then the others. The second choice rotates too, so that the turns
    /// of a collector that is lost are shared among the rest.
    pub fn for_indexing(&self, stream: StreamId, turn: u64) -> impl Iterator<Item = usize> {
        let assigned = &self.streams[stream.index() % self.streams.len()].1;
        let round = (stream.index() / self.streams.len()) as u64;
        let (turn, count) = (turn.wrapping_add(round), assigned.len() as u64);
        let nth = move |n: u64| {
            let skipped = n.checked_sub(1).map_or(0, |n| 1 + (n + turn / count) % (count - 1));
            assigned[((turn % count + skipped) % count) as usize]
        };
        let others =
            self.by_rendezvous(stream, stream.0.into()).filter(|it| !assigned.contains(it));
        (0..count).map(nth).chain(others)
    }

    /// The readers of `stream` in an order that follows from `key` alone (rendezvous hashing). So all
    /// assemblers choose the same stand-in for a block without talking to each other, and the blocks of
    /// a lost collector are spread evenly over the rest. The order is worked out only when it is used.
    pub fn by_rendezvous(&self, stream: StreamId, key: u64) -> impl Iterator<Item = usize> {
        let sorted = move || {
            let mut readers = self.readers(stream).to_vec();
            readers.sort_by_cached_key(|&node| Reverse(rendezvous_weight(self.keys[node], key)));
            readers
        };
        std::iter::once_with(sorted).flatten()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn everyone_has_a_share_and_can_stand_in(streams in 1..20usize, collectors in 1..70usize) {
            let placement = Placement::new(streams, &vec![None; collectors]);
            let mut preferred = BTreeSet::new();
            for (stream, turn) in (0..streams + 3).flat_map(|s| (0..70).map(move |t| (s, t))) {
                let mut order: Vec<_> = placement.for_indexing(StreamId(stream as u32), turn).collect();
                prop_assert_eq!(order[0] % streams, stream % streams % collectors);
                preferred.insert(order[0]);
                order.sort_unstable();
                prop_assert!(order.into_iter().eq(0..collectors));
            }
            prop_assert_eq!(preferred.len(), collectors);
        }
    }

    #[test]
    fn the_turns_of_a_lost_collector_are_shared_evenly() {
        let placement = Placement::new(1, &vec![None; 4]);
        let mut turns = [0; 4];
        for turn in 0..12 {
            turns[placement.for_indexing(StreamId(0), turn).find(|&it| it != 1).unwrap()] += 1;
        }
        assert_eq!(turns, [4, 0, 4, 4]);
    }

    #[test]
    fn a_stream_on_two_machines_is_assigned_to_both_and_asked_of_no_other() {
        let machine = |streams: [u32; 2]| vec![Some(streams.map(StreamId).into()); 2];
        let collectors = [machine([0, 1]), machine([0, 1]), machine([2, 3])].concat();
        let placement = Placement::new(5, &collectors);
        let order =
            |stream, turn| placement.for_indexing(StreamId(stream), turn).collect::<Vec<_>>();
        assert_eq!([&order(0, 0)[..2], &order(0, 1)[..2]], [[0, 2], [2, 0]]);
        assert_eq!(order(0, 0).len(), 4);
        assert_eq!([order(3, 0), order(4, 0)], [vec![5, 4], vec![]]);
    }
}
