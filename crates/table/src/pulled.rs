//! What a row knows of the spans that were pulled for it, in bounded memory.
//!
//! A table pulls blocks in any order, and one that was rebuilt pulls them in another. So nothing that decisions
//! read here depends on that order.

use std::ops::Range;

use etg_core::{Doubt, Doubts, Route, WindowId};
use etg_index::{EntryHash, EntryKind};
use etg_stream::LogicalTime;
use serde::{Deserialize, Serialize};

use super::bloom::{Bloom, COUNT_ERROR_MAX};
use super::records::BlockId;
use super::witnesses::Witnesses;

/// A trace with more [`held_bytes`] than this, about 5,000 usual spans, is *large*. It is never in memory as a
/// whole, so it gets snapshots only while it is quiet, and is not saved in checkpoints.
pub const TRACE_BYTES_MAX: u64 = 4 << 20;
/// A trace with more than this gets no further snapshot, as other traces wait while one is written. The page then has its last
/// snapshot, if there was any, until it is output.
const SHOWN_BYTES_MAX: u64 = 64 << 20;
/// A row remembers no more hashes than this, and no more entries that are ahead. Beyond the first it
/// [presumes](crate::Row::presumed_copies) which spans are copies, and beyond the second it counts as growing.
pub const HASHES_MAX: usize = 32 << 10;
/// A large trace is held no longer once it has so many distinct entries or so many [`held_bytes`], and is marked unless it
/// is over. Its ID may have leaked into unrelated requests, and other traces wait while it is written.
pub const HELD_ENTRIES_MAX: u64 = 500_000;
/// A row that has overflowed remembers so many links, in 4 MB. A trace with more is over the cap once it has their messages.
/// Beyond this, every linked message is awaited, and the trace is marked.
const LINKS_MAX: usize = HELD_ENTRIES_MAX as usize / 2;
/// A row remembers the lowest so many of its routes, and [may have](Pulled::may_have_forgotten) any higher one.
const ROUTES_MAX: usize = 2 << 10;
const HELD_BYTES_MAX: u64 = 512 << 20;
/// Copies take room in temporary files too, so the same holds at so many times the cap with copies included.
const COPIES_MAX: u64 = 8;

/// What a span counts towards the size of its trace, if it has so many bytes with its resource and scope.
pub fn held_bytes(span_bytes: usize) -> u64 {
    span_bytes as u64 + 256
}

/// A summary of the spans that a row has from owned blocks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pulled {
    /// The lookback has been searched, so no owned block has anything else.
    pub is_complete: bool,
    /// The blocks that were pulled from, in order.
    pub blocks: Vec<BlockId>,
    /// When the oldest of those blocks entered.
    pub oldest: Option<Range<LogicalTime>>,
    /// By when the newest had entered.
    pub newest: LogicalTime,
    /// It has had more than [`HASHES_MAX`] distinct entries, and only [guesses](Self::may_have) which.
    pub has_overflowed: bool,
    /// The reasons for doubt that pulling has found.
    pub doubts: Doubts,
    /// The hashes of the entries in order, each with the time by which its first copy had entered. Once it has
    /// overflowed they are only those of links, since a wrong guess at one would end the wait for a consumer.
    #[serde(with = "packed")]
    hashes: Vec<(EntryHash, LogicalTime)>,
    /// The links alone have been too many, so `hashes` stays empty.
    has_lost_links: bool,
    /// Has all entries once it has overflowed.
    bloom: Bloom,
    /// The [`held_bytes`] of the spans that `hashes` has had.
    bytes: u64,
    /// The number of all entries and their [`held_bytes`], copies included.
    totals: (u64, u64),
    /// The routes by which its spans have come, in order. Of very many, it has the lowest.
    #[serde(default)]
    routes: Vec<Route>,
    #[serde(default)]
    witnesses: Witnesses,
}

impl Pulled {
    /// The [`held_bytes`] of all its entries, copies included.
    pub fn total_bytes(&self) -> u64 {
        self.totals.1
    }

    /// Takes in an entry of `block`, which entered at these times. A span has so many `bytes`.
    pub fn add(
        &mut self,
        block: BlockId,
        entered: &Range<LogicalTime>,
        hash: EntryHash,
        bytes: usize,
    ) {
        if let Some((place, bytes)) = self.count(block, entered, hash, bytes) {
            self.hashes.insert(place, (hash, entered.end));
            self.bytes += bytes;
            self.check_overflow();
        }
    }

    /// Takes in a route by which one of its spans has come.
    #[inline]
    pub fn add_route(&mut self, route: Route) {
        if let Err(place @ ..ROUTES_MAX) = self.routes.binary_search(&route) {
            self.routes.truncate(ROUTES_MAX - 1);
            self.routes.insert(place, route);
        }
    }

    /// The routes by which its spans have come.
    pub fn routes(&self) -> &[Route] {
        &self.routes
    }

    /// Whether a span may have come by `route` although that is not among its routes.
    pub(super) fn may_have_forgotten(&self, route: Route) -> bool {
        self.routes.get(ROUTES_MAX - 1).is_some_and(|&last| last < route)
    }

    /// The same as [`Self::add`] for many entries, without moving the hashes for each.
    pub fn add_all<'a>(
        &mut self,
        entries: impl Iterator<Item = (BlockId, &'a Range<LogicalTime>, EntryHash, usize)>,
    ) {
        let mut new = Vec::from_iter(entries.filter_map(|(block, entered, hash, bytes)| {
            Some((hash, entered.end, self.count(block, entered, hash, bytes)?.1))
        }));
        new.sort_unstable();
        new.dedup_by(|copy, first| {
            (copy.0 == first.0).then(|| self.witnesses.note_copy(copy.0)).is_some()
        });
        self.bytes += new.iter().map(|it| it.2).sum::<u64>();
        self.hashes.reserve_exact(new.len());
        self.hashes.extend(new.into_iter().map(|(hash, entered, _)| (hash, entered)));
        // A stable sort merges the two runs.
        self.hashes.sort();
        self.check_overflow();
    }

    /// What a summary that was saved earlier lacks of this one, if the row has since gained only the spans that pass `is_new`, from
    /// blocks that were `listed_from` this window on. It is of use only to [`Self::join`].
    #[must_use]
    pub fn increment(&self, listed_from: WindowId, is_new: impl Fn(EntryHash) -> bool) -> Self {
        let mut increment = self.clone();
        increment.blocks.retain(|it| it.window() >= listed_from);
        increment.hashes.retain(|it| it.0.kind() != EntryKind::Span || is_new(it.0));
        increment
    }

    /// Puts a summary and its [increments](Self::increment) together again, in any order.
    pub fn join(&mut self, mut other: Self) {
        if other.entries() > self.entries() {
            std::mem::swap(self, &mut other);
        }
        self.blocks.append(&mut other.blocks);
        self.blocks.sort();
        self.blocks.dedup();
        self.hashes.append(&mut other.hashes);
        self.hashes.sort();
        self.hashes.dedup_by_key(|it| it.0);
        self.hashes.shrink_to_fit();
    }

    /// Counts an entry. If its hash is to be remembered, it returns where that belongs, and the entry's [`held_bytes`].
    #[inline]
    fn count(
        &mut self,
        block: BlockId,
        entered: &Range<LogicalTime>,
        hash: EntryHash,
        bytes: usize,
    ) -> Option<(usize, u64)> {
        if self.blocks.last() != Some(&block)
            && let Err(place) = self.blocks.binary_search(&block)
        {
            self.blocks.insert(place, block);
        }
        if self.oldest.as_ref().is_none_or(|it| (entered.end, entered.start) < (it.end, it.start)) {
            self.oldest = Some(entered.clone());
        }
        self.newest = self.newest.max(entered.end);
        self.doubts =
            self.doubts.with(Doubt::UndecodableSpan, hash.kind() == EntryKind::Undecodable);
        let bytes = if hash.kind() == EntryKind::Span { held_bytes(bytes) } else { 0 };
        self.totals = (self.totals.0 + 1, self.totals.1 + bytes);
        if self.has_overflowed {
            self.bloom.insert(hash);
            self.witnesses.insert(hash);
        }
        match self.place_of(hash) {
            _ if self.has_overflowed && !self.keeps_link(hash) => None,
            Err(place) => Some((place, bytes)),
            Ok(place) => {
                self.hashes[place].1 = self.hashes[place].1.min(entered.end);
                self.witnesses.note_copy(hash);
                None
            }
        }
    }

    fn keeps_link(&self, hash: EntryHash) -> bool {
        hash.kind() == EntryKind::Link && !self.has_lost_links
    }

    fn check_overflow(&mut self) {
        if self.hashes.len() > if self.has_overflowed { LINKS_MAX } else { HASHES_MAX } {
            let all = std::mem::take(&mut self.hashes);
            for &(hash, _) in &all {
                self.bloom.insert(hash);
                self.witnesses.insert(hash);
            }
            let links = all.iter().filter(|it| it.0.kind() == EntryKind::Link);
            (self.has_overflowed, self.has_lost_links) = (true, links.count() > LINKS_MAX);
            self.hashes = all.iter().copied().filter(|it| self.keeps_link(it.0)).collect();
        }
    }

    #[inline]
    fn place_of(&self, hash: EntryHash) -> Result<usize, usize> {
        self.hashes.binary_search_by_key(&hash, |it| it.0)
    }

    /// Whether it remembers an entry with this `hash`.
    #[inline]
    pub fn has(&self, hash: EntryHash) -> bool {
        self.place_of(hash).is_ok()
    }

    /// Whether it may have an entry. If it has overflowed, this is true of all its entries, and rarely of others. That must never
    /// drop a span, nor close an open end.
    #[inline]
    pub fn may_have(&self, hash: EntryHash) -> bool {
        self.has(hash) || self.bloom.may_contain(hash)
    }

    /// The time by which the entry with this `hash` had first entered, if it remembers that.
    #[inline]
    pub fn entered(&self, hash: EntryHash) -> Option<LogicalTime> {
        self.place_of(hash).ok().map(|place| self.hashes[place].1)
    }

    /// The hashes of the spans that it remembers, in order.
    pub fn spans(&self) -> impl Iterator<Item = EntryHash> {
        self.hashes.iter().map(|it| it.0).filter(|hash| hash.kind() == EntryKind::Span)
    }

    /// The time by which its last new span had entered. If it has overflowed, every entry counts as a new span.
    pub fn grown_at(&self) -> LogicalTime {
        let spans = self.hashes.iter().filter(|it| it.0.kind() == EntryKind::Span);
        let overflowed_until = self.has_overflowed.then_some(self.newest);
        spans.map(|it| it.1).max().or(overflowed_until).unwrap_or_default()
    }

    /// How many entries it has had, copies included.
    pub fn entries(&self) -> u64 {
        self.totals.0
    }

    /// The [`held_bytes`] of its spans without their copies, unless it has overflowed.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// See [`TRACE_BYTES_MAX`].
    pub fn is_large(&self) -> bool {
        self.bytes > TRACE_BYTES_MAX || self.has_overflowed
    }

    /// Whether it may get a snapshot although it is large.
    pub(super) fn may_be_shown_if_large(&self) -> bool {
        self.total_bytes() <= SHOWN_BYTES_MAX
    }

    /// Whether it is too large for any snapshot.
    pub fn is_giant(&self) -> bool {
        self.is_large() && !self.may_be_shown_if_large()
    }

    /// See [`HELD_ENTRIES_MAX`].
    pub(super) fn is_over_the_cap(&self) -> bool {
        let exceeds = |(entries, bytes): (u64, u64), times: u64| {
            entries > times * HELD_ENTRIES_MAX || bytes > times * HELD_BYTES_MAX
        };
        self.is_large()
            && exceeds(self.totals, 1)
            && (exceeds(self.totals, COPIES_MAX) || exceeds(self.distinct(), 1))
    }

    /// Its totals without the copies. A row that has overflowed estimates them, and rather too low. But it takes off
    /// nothing unless the estimate or a witness shows copies, and takes those to be of the average size.
    fn distinct(&self) -> (u64, u64) {
        if !self.has_overflowed {
            return (self.hashes.len() as u64, self.bytes);
        }
        let ((entries, bytes), estimate) = (self.totals, self.bloom.estimated_count());
        if entries <= estimate + COUNT_ERROR_MAX && !self.witnesses.may_have_copy() {
            return self.totals;
        }
        let distinct = estimate.saturating_sub(COUNT_ERROR_MAX);
        (distinct, bytes / entries * distinct)
    }

    /// About the memory that it holds besides itself.
    #[inline]
    pub(super) fn heap_bytes(&self) -> usize {
        8 * self.blocks.capacity()
            + 16 * self.hashes.capacity()
            + 4 * self.routes.capacity()
            + self.bloom.heap_bytes()
            + self.witnesses.heap_bytes()
    }
}

/// Encodes the hashes as one run of bytes, since a row that does not fit the memory is encoded again and again.
mod packed {
    use etg_index::EntryHash;
    use etg_stream::LogicalTime;
    use serde::{Deserialize, Deserializer, Serializer};

    type Hashes = Vec<(EntryHash, LogicalTime)>;

    pub fn serialize<S: Serializer>(hashes: &Hashes, serializer: S) -> Result<S::Ok, S::Error> {
        let words = Vec::from_iter(hashes.iter().map(|it| [it.0.0, it.1.0].map(u64::to_le_bytes)));
        serializer.serialize_bytes(words.as_flattened().as_flattened())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Hashes, D::Error> {
        let pairs = <&[u8]>::deserialize(deserializer)?.as_chunks().0.as_chunks().0.iter();
        let words = pairs.map(|pair: &[[u8; 8]; 2]| pair.map(u64::from_le_bytes));
        Ok(words.map(|[hash, time]| (EntryHash(hash), LogicalTime(time))).collect())
    }
}
