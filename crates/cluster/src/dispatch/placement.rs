//! Which collectors read which stream, and in what order they stand in for each other.
//!
//! Every assembler works this out alone, from the same list, and so asks the same collector for a
//! block. If their lists differ for a while, some blocks are read twice.

use std::collections::BTreeSet;

use etg_core::StreamId;

/// The streams that a collector can read, or `None` if it can read all.
pub type Readable = Option<BTreeSet<StreamId>>;

/// The collectors of each stream.
#[derive(Debug)]
pub struct Placement {
    streams: Vec<Readers>,
}

#[derive(Clone, Debug, Default)]
struct Readers {
    /// They take turns, and are the first to stand in for each other.
    at_home: Vec<usize>,
    /// The others that can read the stream.
    guests: Vec<usize>,
}

impl Placement {
    /// Gives each collector a home on the stream that has the fewest so far, of those it can read.
    /// Where all read all, collector `c` is at home on stream `c % streams`, so adding collectors
    /// at the end moves none.
    pub fn new(streams: usize, collectors: &[Readable]) -> Self {
        let reads = |collector: usize, stream: usize| {
            collectors[collector].as_ref().is_none_or(|set| set.contains(&StreamId(stream as u32)))
        };
        let mut readers = vec![Readers::default(); streams];
        for collector in 0..collectors.len() {
            let readable = (0..streams).filter(|&stream| reads(collector, stream));
            if let Some(home) = readable.min_by_key(|&stream| readers[stream].at_home.len()) {
                readers[home].at_home.push(collector);
            }
        }
        // With fewer collectors than streams, each takes on several.
        let mut extra_homes = vec![0; collectors.len()];
        for (stream, Readers { at_home, guests }) in readers.iter_mut().enumerate() {
            let able = (0..collectors.len()).filter(|&collector| reads(collector, stream));
            if at_home.is_empty()
                && let Some(host) = able.clone().min_by_key(|&collector| extra_homes[collector])
            {
                extra_homes[host] += 1;
                at_home.push(host);
            }
            guests.extend(able.filter(|collector| !at_home.contains(collector)));
        }
        Self { streams: readers }
    }

    /// A stream that was added later shares the collectors of an earlier one.
    fn readers(&self, stream: StreamId) -> &Readers {
        &self.streams[stream.index() % self.streams.len()]
    }

    /// Which of the stream's collectors has this turn. Equal seats mean the same collector.
    fn seat(&self, stream: StreamId, turn: u64) -> usize {
        let round = (stream.index() / self.streams.len()) as u64;
        (turn.wrapping_add(round) % self.readers(stream).at_home.len().max(1) as u64) as usize
    }

    /// Every collector that can read the stream, in the order in which they are asked in a turn.
    /// The others at home stand in for a seat in rotation, so that they share its turns. The guests
    /// start elsewhere for each seat, so that no one gets all of an orphaned stream.
    pub fn preference(&self, stream: StreamId, turn: u64) -> impl Iterator<Item = usize> + Clone {
        let (Readers { at_home, guests }, seat) = (self.readers(stream), self.seat(stream, turn));
        let (owner, seats) = (at_home.get(seat), at_home.len().max(1) as u64);
        let others = rotated(at_home.iter().copied(), seat).skip(1);
        let others = rotated(others, (turn / seats % (seats - 1).max(1)) as usize);
        let next_door = guests.partition_point(|guest| Some(guest) < owner);
        owner.copied().into_iter().chain(others).chain(rotated(guests.iter().copied(), next_door))
    }
}

/// `order`, with so many of its first nodes last.
pub fn rotated(
    order: impl Iterator<Item = usize> + Clone,
    passed_over: usize,
) -> impl Iterator<Item = usize> + Clone {
    order.clone().skip(passed_over).chain(order.take(passed_over))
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
                let mut order: Vec<_> = placement.preference(StreamId(stream as u32), turn).collect();
                prop_assert_eq!(order[0] % streams, stream % streams % collectors);
                preferred.insert(order[0]);
                order.sort_unstable();
                prop_assert!(order.into_iter().eq(0..collectors));
            }
            prop_assert_eq!(preferred.len(), collectors);
        }
    }

    #[test]
    fn the_others_at_home_share_the_turns_of_one_that_is_lost() {
        let placement = Placement::new(1, &vec![None; 4]);
        let stand_in = |turn| placement.preference(StreamId(0), turn).nth(1).unwrap();
        assert_eq!([1, 5, 9, 13].map(stand_in), [2, 3, 0, 2]);
    }

    #[test]
    fn a_stream_on_two_machines_is_at_home_on_both_and_asked_of_no_other() {
        let machine = |streams: [u32; 2]| vec![Some(streams.map(StreamId).into()); 2];
        let collectors = [machine([0, 1]), machine([0, 1]), machine([2, 3])].concat();
        let placement = Placement::new(5, &collectors);
        let order = |stream, turn| placement.preference(StreamId(stream), turn).collect::<Vec<_>>();
        assert_eq!([order(0, 0), order(0, 1)], [[0, 2, 1, 3], [2, 0, 3, 1]]);
        assert_eq!([order(3, 0), order(4, 0)], [vec![5, 4], vec![]]);
    }
}
