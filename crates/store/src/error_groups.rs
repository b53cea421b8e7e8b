//! The error spans of a large plan, grouped by shard, so that each shard fetches only its own.
//!
//! ```text
//! for each shard, for each of its error spans:  place of the block: u32 | line: u32 | digits: u8 | trace ID: u128
//! ```
//!
//! IDs do not compress, so the groups are stored as they are. Each has its own checksum, in the plan's outline.

use std::ops::Range;

use etg_core::{BlockEntry, ErrorSpans};
use etg_span::{Secret, Shard, TraceId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const ENTRY_BYTES: usize = 4 + 4 + 1 + 16;
type Entry = [u8; ENTRY_BYTES];

/// What a plan's outline says of one group.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Group {
    bytes: u32,
    checksum: u64,
}

/// Where the groups of one plan are in its object.
#[derive(Clone, Debug)]
pub struct ErrorGroups {
    pub(crate) groups: Vec<Group>,
    /// The last group ends here, where the outline starts.
    pub(crate) end: u64,
}

/// Appends the error spans of `blocks` to `out`, in a group for each of so many `shards`.
pub(crate) fn encode(
    blocks: &[BlockEntry],
    (shards, secret): (u32, Secret),
    out: &mut Vec<u8>,
) -> Vec<Group> {
    let errors = || {
        let places = (0u32..).zip(blocks);
        places.flat_map(|(place, it)| it.indexed.errors.iter().map(move |error| (place, error)))
    };
    let shard_of =
        Vec::from_iter(errors().map(|it| it.1.trace_id().key(secret).shard(shards) as u16));
    let mut sizes = vec![0; shards as usize];
    shard_of.iter().for_each(|&shard| sizes[usize::from(shard)] += ENTRY_BYTES);
    let starts =
        sizes.iter().scan(out.len(), |end, bytes| Some(std::mem::replace(end, *end + bytes)));
    let mut filled = Vec::from_iter(starts.map(|start| start..start));
    out.resize(out.len() + shard_of.len() * ENTRY_BYTES, 0);
    for ((place, error), shard) in errors().zip(shard_of) {
        let (group, id) = (&mut filled[usize::from(shard)], error.trace_id());
        let entry = &mut out[group.end..][..ENTRY_BYTES];
        entry[..4].copy_from_slice(&place.to_le_bytes());
        entry[4..8].copy_from_slice(&error.line.to_le_bytes());
        entry[8] = id.digits();
        entry[9..].copy_from_slice(&id.value().to_le_bytes());
        group.end += ENTRY_BYTES;
    }
    let group = |at: Range<usize>| Group { bytes: at.len() as u32, checksum: xxh3_64(&out[at]) };
    filled.into_iter().map(group).collect()
}

/// The place of the entry's block and its line there.
fn position(entry: &Entry) -> (u32, u32) {
    let numbers = entry.as_chunks().0;
    (u32::from_le_bytes(numbers[0]), u32::from_le_bytes(numbers[1]))
}

fn trace_id(entry: &Entry) -> Option<TraceId> {
    let is_valid = (1..=TraceId::DIGITS_MAX).contains(&entry[8].into());
    is_valid.then_some(TraceId::new(u128::from_le_bytes(*entry.last_chunk()?), entry[8]))
}

impl ErrorGroups {
    /// All groups.
    pub fn all(&self) -> Range<usize> {
        0..self.groups.len()
    }

    /// The groups that have the errors of `shard` of `count`. That is one, unless the number of shards has changed.
    pub fn of(&self, shard: Shard, count: u32) -> Range<usize> {
        let mut groups = shard.overlapping(count, self.groups.len() as u32);
        let first = groups.next().map_or(0, |it| it.index() as usize);
        first..first + 1 + groups.count()
    }

    /// Where `groups` are in the object.
    pub fn bytes_of(&self, groups: &Range<usize>) -> Range<u64> {
        let start_of = |group: usize| {
            self.end.saturating_sub(self.groups[group..].iter().map(|it| u64::from(it.bytes)).sum())
        };
        start_of(groups.start)..start_of(groups.end)
    }

    /// The size of the largest group.
    pub fn largest_bytes(&self) -> usize {
        self.groups.iter().map(|it| it.bytes as usize).max().unwrap_or(0)
    }

    /// Gives `blocks` the error spans of `groups`, which are in `bytes`. Returns `None` if those are damaged.
    pub fn fill(
        &self,
        groups: &Range<usize>,
        bytes: &[u8],
        blocks: &mut [BlockEntry],
    ) -> Option<()> {
        let mut rest = bytes;
        for group in &self.groups[groups.clone()] {
            rest.split_off(..group.bytes as usize).filter(|it| xxh3_64(it) == group.checksum)?;
        }
        let entries: &[Entry] = bytes.as_chunks().0;
        let mut order = Vec::from_iter(0..entries.len() as u32);
        let entry = |&number: &u32| &entries[number as usize];
        if groups.len() > 1 {
            order.sort_by_key(|it| position(entry(it)));
        }
        for of_block in order.chunk_by(|a, b| position(entry(a)).0 == position(entry(b)).0) {
            let block = blocks.get_mut(position(entry(&of_block[0])).0 as usize)?;
            let errors = of_block.iter().map(entry).map(|it| Some((position(it).1, trace_id(it)?)));
            block.indexed.errors = errors.collect::<Option<ErrorSpans>>()?;
        }
        Some(())
    }
}
