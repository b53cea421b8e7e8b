//! Segments of the plan log: what an assembler remembers of old plans in place of the plans themselves.
//!
//! With a lookback of five minutes, a window reads the blocks of some 900 plans, and finds next to
//! nothing in all but the last few. To keep its cost from growing with the lookback, the plan log is
//! divided into segments of a fixed number of plans. Plans never change, so each segment is summarised
//! once, and all assemblers arrive at the same summary without talking to each other.
//!
//! The blocks of a segment are divided into lists, one for each collector that indexed some of them.
//! That collector merges their indexes into one [`MergedIndex`](etg_core::MergedIndex), which is known by the list's digest.
//! A window then sends a few digests where it would have sent thousands of blocks.

use std::collections::BTreeMap;
use std::ops::Range;

use etg_core::{
    Block, BlockEntry, Fingerprint, Gaps, NodeIncarnation, Offset, Plan, Positions, StreamId,
    WindowId,
};
use xxhash_rust::xxh3::Xxh3Default;

use crate::protocol::{BlockListId, ListedBlock, encode};

/// A list takes no further block once it has this many spans. That bounds the memory for merging.
const LIST_SPANS_MAX: u64 = 512 << 10;
/// Nor has it more blocks than this, so that it fits a request.
pub const LIST_BLOCKS_MAX: usize = 512;

/// The summary of some consecutive plans.
pub struct Segment {
    /// The numbers of their windows.
    pub windows: Range<u64>,
    /// For each stream that has blocks in the segment: their offsets and their positions.
    pub streams: BTreeMap<StreamId, (Range<Offset>, Positions)>,
    /// How many error spans the blocks have.
    pub errors: u64,
    /// All blocks are in exactly one of these.
    pub lists: Vec<BlockList>,
    /// One for each plan.
    plans: Vec<PlanSummary>,
}

struct PlanSummary {
    /// For each block of the plan, the number of its list.
    lists: Box<[u32]>,
    /// The distinct fingerprints of the plan's error spans, unless there was no memory for them.
    error_fingerprints: Option<Box<[Fingerprint]>>,
}

/// Some blocks of a segment that one collector has indexed.
pub struct BlockList {
    pub id: BlockListId,
    /// The first of the blocks. The list is routed as this block is.
    pub first_block: Block,
    pub indexed_by: NodeIncarnation,
}

impl Segment {
    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let of_plan = |plan: &PlanSummary| {
            let errors = plan.error_fingerprints.as_deref().unwrap_or_default();
            size_of_val(plan) + size_of_val(&*plan.lists) + size_of_val(errors)
        };
        self.plans.iter().map(of_plan).sum::<usize>()
            + size_of_val(&self.lists[..])
            + 2 * self.streams.len() * size_of::<(StreamId, Range<Offset>, Positions)>()
    }

    /// Whether the window of `plan` may use the segment in place of its plans. That takes all of its
    /// blocks to lie before the owned range, and none of them to be lost in a gap.
    pub fn is_usable(&self, plan: &Plan, gaps: &Gaps) -> bool {
        self.streams.iter().all(|(&stream, (offsets, positions))| {
            plan.streams.get(stream.index()).is_some_and(|it| positions.end <= it.owned.start)
                && !gaps.overlap(stream, offsets)
        })
    }

    /// Whether the window of `plan` reads all of the segment. If not, then some of its plans, and some
    /// of its records, may have been deleted.
    pub fn is_all_read(&self, plan: &Plan) -> bool {
        let is_read = |(stream, (_, positions)): (&StreamId, &(_, Positions))| {
            plan.streams[stream.index()].read.start <= positions.start
        };
        plan.first_plan_needed.0 <= self.windows.start && self.streams.iter().all(is_read)
    }

    /// Each plan's window, and the fingerprints of its error spans if they are known.
    pub fn error_fingerprints(&self) -> impl Iterator<Item = (WindowId, Option<&[Fingerprint]>)> {
        let fingerprints = self.plans.iter().map(|plan| plan.error_fingerprints.as_deref());
        self.windows.clone().map(WindowId).zip(fingerprints)
    }

    /// The places of those blocks in the plan of `window` that are in list number `list`.
    pub fn places_in(&self, window: WindowId, list: usize) -> Vec<usize> {
        let lists = &self.plans[(window.0 - self.windows.start) as usize].lists;
        (0..lists.len()).filter(|&place| lists[place] as usize == list).collect()
    }
}

/// The digest of a list of blocks, computed one block at a time.
#[derive(Default)]
pub struct ListDigest {
    hasher: Xxh3Default,
    blocks: usize,
    spans: u64,
}

impl ListDigest {
    /// The digest of `blocks`, or `None` if no segment could have such a list.
    pub fn of(blocks: &[ListedBlock]) -> Option<u128> {
        let mut digest = Self::default();
        for listed in blocks {
            if digest.is_full() || !listed.block.is_plausible() {
                return None;
            }
            digest.add(listed);
        }
        Some(digest.hasher.digest128())
    }

    fn add(&mut self, listed: &ListedBlock) {
        self.hasher.update(&encode(listed));
        self.blocks += 1;
        self.spans += listed.block.counts.spans;
    }

    fn is_full(&self) -> bool {
        self.blocks == LIST_BLOCKS_MAX || self.spans >= LIST_SPANS_MAX
    }
}

/// A segment to which plans are still being added.
pub struct SegmentBuilder {
    segment: Segment,
    /// The number and the digest of the newest list of each collector and group of streams.
    open: BTreeMap<(u32, u64, usize), (usize, ListDigest)>,
    /// How much more memory the fingerprints of error spans may take.
    error_bytes_left: usize,
}

impl SegmentBuilder {
    /// Starts the segment of `windows`, with so much memory for the fingerprints of its error spans.
    pub fn new(windows: Range<u64>, error_bytes_max: usize) -> Self {
        let (streams, errors, lists, plans) = Default::default();
        let segment = Segment { windows, streams, errors, lists, plans };
        Self { segment, open: BTreeMap::new(), error_bytes_left: error_bytes_max }
    }

    /// Adds the blocks of the next plan. Streams of different groups are kept in different lists,
    /// because the same collectors cannot read them. Returns false if a block does not start where
    /// the one before it ended.
    pub fn add(&mut self, entries: &[BlockEntry], group: impl Fn(StreamId) -> usize) -> bool {
        let window = WindowId(self.segment.windows.start + self.segment.plans.len() as u64);
        let mut lists = Vec::with_capacity(entries.len());
        for entry in entries {
            let block = &entry.indexed.block;
            let empty = (block.start.offset..block.start.offset, entry.first..entry.first);
            let (offsets, positions) = self.segment.streams.entry(block.stream).or_insert(empty);
            offsets.end = block.end.end().offset;
            if std::mem::replace(&mut positions.end, entry.positions().end) != entry.first {
                return false;
            }
            self.segment.errors += block.counts.errors;
            lists.push(self.add_to_list(&ListedBlock::new(entry, window), group(block.stream)));
        }
        let error_fingerprints = self.error_fingerprints(entries);
        self.segment.plans.push(PlanSummary { lists: lists.into(), error_fingerprints });
        true
    }

    fn add_to_list(&mut self, listed: &ListedBlock, group: usize) -> u32 {
        let (lists, indexed_by) = (&mut self.segment.lists, listed.indexed_by);
        let key = (indexed_by.node, indexed_by.incarnation, group);
        if self.open.get(&key).is_none_or(|(_, digest)| digest.is_full()) {
            self.open.insert(key, (lists.len(), ListDigest::default()));
            let id = BlockListId { last_plan: WindowId(self.segment.windows.end - 1), digest: 0 };
            lists.push(BlockList { id, first_block: listed.block, indexed_by });
        }
        let (number, digest) = self.open.get_mut(&key).expect("it was just opened");
        digest.add(listed);
        lists[*number].id.digest = digest.hasher.digest128();
        *number as u32
    }

    fn error_fingerprints(&mut self, entries: &[BlockEntry]) -> Option<Box<[Fingerprint]>> {
        let spans = entries.iter().flat_map(|entry| entry.indexed.errors.iter());
        let mut fingerprints = Vec::from_iter(spans.map(|span| span.fingerprint));
        fingerprints.sort_unstable();
        fingerprints.dedup();
        self.error_bytes_left =
            self.error_bytes_left.checked_sub(size_of_val(&fingerprints[..]))?;
        Some(fingerprints[..].into())
    }

    pub fn finish(self) -> Segment {
        self.segment
    }
}
