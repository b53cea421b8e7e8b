//! A block's entries by shard and by trace.
//!
//! Every shard asks about every block up to three times. If each call scanned the block, a collector's work for a span
//! would grow with the number of shards. So the entries are sorted once by their keys' [ranks](TraceKey::rank), in which
//! each shard of any sharding is one range.

use std::borrow::Cow;
use std::ops::Range;

use etg_span::{Format, TraceKey};
use serde::{Deserialize, Serialize};

use super::block_index::BlockIndex;
use super::examples::Example;
use crate::Filter;

/// One shard of the table of traces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardOf {
    /// Its number.
    pub index: u32,
    /// How many shards there are.
    pub count: u32,
}

impl ShardOf {
    const ALL: Self = Self { index: 0, count: 1 };

    /// Whether the trace with this `key` is in it.
    #[inline]
    pub fn has(self, key: TraceKey) -> bool {
        key.shard(self.count) == self.index
    }
}

impl BlockIndex {
    /// The numbers of the entries of `shard`, by the ranks of their keys. Those of one key are in order.
    pub fn entries_of(&self, shard: ShardOf) -> Cow<'_, [u32]> {
        // The index of lines is kept as small as it can be, as collectors may have to hold minutes of it.
        if self.format == Format::Lines {
            return self.sort_entries(shard).into();
        }
        let all = self.by_rank.get_or_init(|| self.sort_entries(ShardOf::ALL).into());
        let shard_of = |&number: &u32| self.key(number as usize).shard(shard.count);
        let start = all.partition_point(|it| shard_of(it) < shard.index);
        all[start..all.partition_point(|it| shard_of(it) <= shard.index)].into()
    }

    /// Keys are uniform, so a counting sort leaves about one trace in each bucket.
    fn sort_entries(&self, shard: ShardOf) -> Vec<u32> {
        let buckets = self.low_halves.len() as u32 / 2 + 1;
        let placed = || {
            let lows = (0..).zip(&self.low_halves).map(|(n, &low)| (n, TraceKey(low.into())));
            lows.filter(|&(n, low)| shard.has(low) && self.key(n as usize) != TraceKey::NONE)
                .map(|(number, low): (u32, _)| (low.shard(buckets) as usize, number))
        };
        let (mut ends, mut count) = (vec![0u32; buckets as usize], 0);
        placed().for_each(|(bucket, _)| ends[bucket] += 1);
        ends.iter_mut().for_each(|it| count += std::mem::replace(it, count));
        let (mut sorted, mut start) = (vec![0; count as usize], 0);
        for (bucket, number) in placed() {
            sorted[ends[bucket] as usize] = number;
            ends[bucket] += 1;
        }
        for end in ends {
            let bucket = &mut sorted[std::mem::replace(&mut start, end) as usize..end as usize];
            bucket.sort_unstable_by_key(|&number| (self.key(number as usize).rank(), number));
        }
        sorted
    }

    /// Those of its examples that belong to `shard`.
    pub fn examples(&self, shard: ShardOf) -> impl Iterator<Item = Example> {
        self.examples.iter().filter(move |it| shard.has(it.key()))
    }

    /// As [`Self::find`] in a block of records. If a `shard` is given, only its entries are looked at.
    pub fn find_in_records(
        &self,
        lines: &Range<u32>,
        filter: &Filter,
        shard: Option<ShardOf>,
    ) -> Vec<(u32, usize)> {
        let Some(shard) = shard else { return self.find(lines, filter).collect() };
        let (entries, numbers) = (self.entries_in(lines), self.entries_of(shard));
        let (mut found, mut record) = (self.passing(&numbers, filter), 0);
        found.retain(|&it| entries.contains(&(it as usize)));
        found.sort_unstable();
        let with_record = |number: u32| {
            if self.records[record].entries_end <= number {
                record = self.record_of(number as usize);
            }
            (record as u32, number as usize)
        };
        found.into_iter().map(with_record).collect()
    }

    /// Those of the entries with these `numbers` that pass `filter`. The entries of one trace should be neighbours.
    ///
    /// A block was last read seconds ago, so most lookups miss the processor's cache. They are all made first, in a loop without a
    /// branch that waits for any, and so overlap.
    fn passing(&self, numbers: &[u32], filter: &Filter) -> Vec<u32> {
        const GROUP: usize = 256;
        let (mut found, mut fingerprints) = (Vec::new(), Vec::with_capacity(GROUP));
        for mut group in numbers.chunks(GROUP) {
            fingerprints.clear();
            fingerprints.extend(group.iter().map(|&it| self.fingerprints[it as usize]));
            for same in fingerprints.chunk_by(|a, b| a == b) {
                let trace = group.split_off(..same.len()).expect("each has a fingerprint");
                if filter.passes(same[0]) {
                    found.extend_from_slice(trace);
                }
            }
        }
        found
    }

    /// Tells of each entry whether its record has a span that ended before `old_millis`.
    pub fn is_old(&self, old_millis: u64) -> impl Fn(u32) -> bool {
        let is_old = move |record: usize| {
            self.records[record].ended.as_ref().is_some_and(|it| *it.start() < old_millis)
        };
        let has_any = (0..self.records.len()).any(is_old);
        move |number| has_any && is_old(self.record_of(number as usize))
    }
}

#[cfg(test)]
mod tests {
    use etg_span::{Secret, TraceId};
    use etg_stream::Framing;

    use super::*;
    use crate::{Entry, EntryHash, RecordIndex};

    #[test]
    fn a_shard_finds_the_entries_that_a_scan_finds_of_it() {
        let key = |trace: u32| TraceId::new((1 + trace % 400).into(), 32).key(Secret(7));
        let mut index = BlockIndex::new(Format::OtlpProto, Secret(7), Framing::LineStart);
        for spans in [0, 700, 1, 0, 0, 900, 30] {
            let entry = |span: u32| Entry { key: key(span * 7 / 3), hash: EntryHash(4) };
            let entries = (0..spans).map(entry).collect();
            index.push_indexed(RecordIndex { entries, ..RecordIndex::default() }, 10);
        }
        let wanted = (0..400).step_by(3).map(|it| key(it).fingerprint());
        let filter = Filter::decode(&Filter::encode(u32::BITS, wanted)).unwrap();
        for (lines, count) in [(0..7, 1), (0..7, 3), (2..6, 2), (6..7, 1)] {
            for shard in (0..count).map(|index| ShardOf { index, count }) {
                let scanned = index.find(&lines, &filter).filter(|it| shard.has(index.key(it.1)));
                let scanned = Vec::from_iter(scanned);
                assert!(!scanned.is_empty());
                assert_eq!(index.find_in_records(&lines, &filter, Some(shard)), scanned);
            }
        }
    }
}
