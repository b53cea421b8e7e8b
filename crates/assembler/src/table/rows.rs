//! The rows of a table, by key. Those that do not fit its memory overflow into temporary files.

use std::hash::{BuildHasherDefault, Hasher};
use std::io;
use std::ops::RangeInclusive;

use etg_core::WindowId;
use etg_index::FingerprintSet;
use etg_lsm::{Extent, Label, SpilledMap};
use etg_span::{TraceId, TraceKey};
use etg_stream::LogicalTime;
use etg_table::{BlockId, Row};
use serde::{Deserialize, Serialize};

use super::last_survey::LastSurvey;

/// What the map and the allocator take for each key.
const OVERHEAD_BYTES: usize = 128;
/// The filter of the overflow takes this share of the memory.
const FILTER_DIVISOR: usize = 8;
/// A usual row takes no more memory than this.
const USUAL_ROW_BYTES: usize = 700;
/// The map of the overflow takes twice as much as the filter, up to this. That is not counted.
const MAP_BYTES_MAX: usize = 1 << 20;
/// The buffer for an encoded row keeps no more memory than this between two uses.
const ENCODED_BYTES_KEPT: usize = 4 << 10;
/// One scan looks at about so many rows, which takes a few milliseconds.
const SCANNED_ROWS: u64 = 16 << 10;

/// A map whose keys are hashes already. Its order depends on nothing but its history.
#[allow(clippy::disallowed_types, reason = "this hasher has no random state")]
pub type KeyMap<V> = std::collections::HashMap<u64, V, BuildHasherDefault<KeyHasher>>;

#[derive(Default)]
pub struct KeyHasher(u64);

impl Hasher for KeyHasher {
    fn write(&mut self, _: &[u8]) {
        unreachable!("keys are u64");
    }

    #[inline]
    fn write_u64(&mut self, key: u64) {
        // The lowest bits of a span's hash are its kind.
        self.0 = key ^ key >> 32;
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}

/// A row, and where its spans are.
#[derive(Serialize, Deserialize)]
pub struct Kept {
    pub row: Row,
    /// The chain of its spans from owned blocks.
    pub spans: Extent,
    /// The chain of those that the current window has pulled ahead.
    pub spans_ahead: Extent,
    /// The last window that has touched it, or is to examine it.
    pub touched_in: Option<WindowId>,
    /// The [epoch](super::indexes::State::epoch) in which it was last saved.
    pub saved_in: Option<u32>,
    /// What was saved of it then.
    pub saved: SavedSoFar,
    /// When the oldest block entered that it has gained something from since.
    pub gained: Option<LogicalTime>,
    /// The blocks that a search has found for it, and that are not pulled yet.
    pub unpulled: Vec<BlockId>,
    pub last_survey: Option<LastSurvey>,
    /// Set once it has been held while links are followed.
    pub links: Option<Box<FollowedLinks>>,
}

/// How far the [links](super::links) of a pending row are followed.
#[derive(Default, Serialize, Deserialize)]
pub struct FollowedLinks {
    /// Its spans before this place in the arena were read.
    pub read_below: u64,
    /// The traces that were asked for.
    pub ids: Vec<TraceId>,
}

/// How much of a row is saved, as a whole copy and its increments.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SavedSoFar {
    /// The window that has saved the last of those.
    pub window: WindowId,
    /// No earlier plan than this lists a block that they lack.
    pub lacks_from: WindowId,
    /// They stand for so many of the oldest spans in the row's chain.
    pub spans: u32,
    /// Their size.
    pub bytes: u32,
}

impl Kept {
    pub fn new(row: Row) -> Self {
        Self {
            row,
            spans: Extent::default(),
            spans_ahead: Extent::default(),
            touched_in: None,
            saved_in: None,
            saved: SavedSoFar::default(),
            gained: None,
            unpulled: Vec::new(),
            last_survey: None,
            links: None,
        }
    }

    /// When the oldest block entered that it needs, of all and of those that it was not saved with. Until it is
    /// searched, that can be any.
    fn oldest(&self) -> [Option<LogicalTime>; 2] {
        match &self.row.pulled {
            pulled if pulled.is_complete => [pulled.oldest.as_ref().map(|it| it.end), self.gained],
            _ => [Some(LogicalTime(0)); 2],
        }
    }

    /// Whether it needs a block that entered `before` this time, and is not saved with that in `epoch`.
    pub fn is_unsaved(&self, (before, epoch): (LogicalTime, u32)) -> bool {
        self.oldest()[usize::from(self.saved_in == Some(epoch))].is_some_and(|it| it < before)
    }

    /// Adds it to `touched`, unless `window` has done so already.
    #[inline]
    pub fn touch(&mut self, window: WindowId, touched: &mut Vec<TraceId>) {
        if self.touched_in.replace(window) != Some(window) {
            touched.push(self.row.id);
        }
    }
}

/// The rows with one key. There is more than one only if two IDs have the same hash.
struct Slot {
    rows: Vec<Kept>,
    /// The number of the last use.
    used_at: u64,
    /// As of that use.
    sizes: Sizes,
}

/// What some rows take.
#[derive(Clone, Copy, Default)]
struct Sizes {
    memory: usize,
    /// See [`Rows::pending_bytes`].
    pending: u64,
    /// See [`Rows::saved_bytes`].
    saved: u64,
}

impl Sizes {
    #[inline]
    fn of(rows: &[Kept]) -> Self {
        let mut sizes = Self::default();
        for Kept { row, saved, links, .. } in rows {
            let links_bytes =
                links.as_ref().map_or(0, |it| size_of_val(&**it) + size_of_val(&it.ids[..]));
            sizes.memory += OVERHEAD_BYTES + size_of::<Kept>() + row.heap_bytes() + links_bytes;
            sizes.pending += row.as_pending().map_or(0, |_| row.pulled.total_bytes());
            sizes.saved += u64::from(saved.bytes);
        }
        sizes
    }

    /// Takes in that some of its rows have changed.
    #[inline]
    fn update(&mut self, before: Self, after: Self) {
        self.memory = self.memory - before.memory + after.memory;
        self.pending = self.pending - before.pending + after.pending;
        self.saved = self.saved - before.saved + after.saved;
    }
}

#[derive(Default)]
pub struct Rows {
    slots: KeyMap<Slot>,
    /// Of all rows. Those in the overflow take no memory.
    sizes: Sizes,
    bytes_max: usize,
    uses: u64,
    /// How often it has asked the overflow for a key or put one there.
    moves: u64,
    overflow: Option<Overflow>,
}

struct Overflow {
    /// The encoded rows of each key, labelled with their [`UnsavedFrom`].
    map: SpilledMap,
    /// It is empty between two uses.
    encoded: Vec<u8>,
    /// Has every key in the overflow, so that the spans of healthy traces cost no lookup.
    filter: FingerprintSet,
    /// How many keys the filter has had, and how much memory it has.
    filtered: (u64, usize),
}

impl Rows {
    pub fn set_memory(&mut self, bytes: usize) {
        self.bytes_max = bytes;
        if self.slots.capacity() > 4 * self.slots.len()
            && self.slots.capacity() * OVERHEAD_BYTES > bytes
        {
            self.slots.shrink_to_fit();
        }
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.sizes.memory + self.overflow.as_ref().map_or(0, |it| it.filtered.1)
    }

    /// How many usual rows fit its memory.
    pub fn capacity(&self) -> usize {
        self.bytes_max / USUAL_ROW_BYTES
    }

    /// How often it has used the overflow.
    pub fn moves(&self) -> u64 {
        self.moves
    }

    /// False only if no row has `key`.
    #[inline]
    pub fn may_have(&self, key: TraceKey) -> bool {
        self.slots.contains_key(&key.0)
            || self.overflow.as_ref().is_some_and(|it| it.filter.may_contain(key.fingerprint()))
    }

    /// Whether it has rows with `key` in memory.
    pub fn is_in_memory(&self, key: TraceKey) -> bool {
        self.slots.contains_key(&key.0)
    }

    /// The row of `id`, if it is in memory.
    #[inline]
    pub fn peek(&self, key: TraceKey, id: TraceId) -> Option<&Kept> {
        self.peek_key(key).iter().find(|it| it.row.id == id)
    }

    /// The rows with `key`, if they are in memory.
    #[inline]
    pub fn peek_key(&self, key: TraceKey) -> &[Kept] {
        self.slots.get(&key.0).map_or(&[], |it| &it.rows)
    }

    /// Calls a function on the row of `id`, if there is one. A row in the overflow stays there, which saves its writing.
    pub fn view<T>(
        &mut self,
        key: TraceKey,
        id: TraceId,
        look: impl FnOnce(&Kept) -> T,
    ) -> io::Result<Option<T>> {
        self.view_key(key, |rows| rows.iter().find(|it| it.row.id == id).map(look))
    }

    /// As [`Self::view`], for all rows that have `key`.
    pub fn view_key<T>(&mut self, key: TraceKey, look: impl FnOnce(&[Kept]) -> T) -> io::Result<T> {
        Ok(match (self.slots.get(&key.0), &mut self.overflow) {
            (Some(slot), _) => look(&slot.rows),
            (None, None) => look(&[]),
            (None, Some(overflow)) => {
                self.moves += 1;
                look(&overflow.rows(key, SpilledMap::get)?)
            }
        })
    }

    /// Lets `change` see, change, add and remove the rows that have `key`.
    #[inline]
    pub fn with_key<T>(
        &mut self,
        key: TraceKey,
        change: impl FnOnce(&mut Vec<Kept>) -> T,
    ) -> io::Result<T> {
        self.uses += 1;
        let uses = self.uses;
        let slot = match self.slots.get_mut(&key.0) {
            Some(slot) => slot,
            None => self.fetch(key)?,
        };
        let result = change(&mut slot.rows);
        let (after, is_empty) = (Sizes::of(&slot.rows), slot.rows.is_empty());
        let before = std::mem::replace(&mut slot.sizes, after);
        slot.used_at = uses;
        self.sizes.update(before, after);
        if is_empty {
            self.slots.remove(&key.0);
            return Ok(result);
        }
        if self.bytes() > self.bytes_max && self.slots.len() > 1 {
            self.evict()?;
        }
        Ok(result)
    }

    /// Makes the slot of `key`, with the rows that the overflow has.
    fn fetch(&mut self, key: TraceKey) -> io::Result<&mut Slot> {
        let rows = self.overflow.as_mut().map(|it| it.rows(key, SpilledMap::take)).transpose()?;
        self.overflow.take_if(|it| it.map.count() == 0);
        self.moves += u64::from(rows.is_some());
        let rows = rows.unwrap_or_default();
        let sizes = Sizes { memory: 0, ..Sizes::of(&rows) };
        Ok(self.slots.entry(key.0).or_insert(Slot { rows, used_at: 0, sizes }))
    }

    /// Calls a function on the row of `id`, if there is one.
    #[inline]
    pub fn with<T>(
        &mut self,
        key: TraceKey,
        id: TraceId,
        change: impl FnOnce(&mut Kept) -> T,
    ) -> io::Result<Option<T>> {
        if !self.may_have(key) {
            return Ok(None);
        }
        self.with_key(key, |rows| rows.iter_mut().find(|it| it.row.id == id).map(change))
    }

    pub fn insert(&mut self, key: TraceKey, kept: Kept) -> io::Result<()> {
        self.with_key(key, |rows| {
            rows.reserve_exact(1);
            rows.push(kept);
        })
    }

    pub fn remove(&mut self, key: TraceKey, id: TraceId) -> io::Result<Option<Kept>> {
        self.with_key(key, |rows| Some(rows.remove(rows.iter().position(|it| it.row.id == id)?)))
    }

    /// Up to `count` of the keys `from` this one on, in order, and the key to go on from unless those are all. If `unsaved` is
    /// given, only keys that may have an [unsaved](Kept::is_unsaved) row count. One call looks at a small share of a large overflow.
    pub fn keys(
        &mut self,
        unsaved: Option<(LogicalTime, u32)>,
        from: TraceKey,
        count: usize,
    ) -> io::Result<(Vec<TraceKey>, Option<TraceKey>)> {
        let shares = self.overflow.as_ref().map_or(0, |it| it.map.count() / SCANNED_ROWS) + 1;
        let scanned = from..=TraceKey(from.0.saturating_add(u64::MAX / shares));
        let slots = self.slots.iter().filter(|it| scanned.contains(&TraceKey(*it.0)));
        let is_wanted = |kept: &Kept| unsaved.is_none_or(|it| kept.is_unsaved(it));
        let slots = slots.filter(|(_, slot)| slot.rows.iter().any(is_wanted));
        let mut keys = Vec::from_iter(slots.map(|(&key, _)| TraceKey(key)));
        if let Some(overflow) = &self.overflow {
            keys.extend(overflow.keys(unsaved, &scanned, count)?);
            self.moves += overflow.map.count() / shares / 8;
        }
        keys.sort_unstable();
        keys.truncate(count);
        let last = keys.get(count - 1).unwrap_or(scanned.end());
        let next = last.0.checked_add(1).map(TraceKey);
        Ok((keys, next))
    }

    /// The size of the spans of all pending rows, each with its context.
    pub fn pending_bytes(&self) -> u64 {
        self.sizes.pending
    }

    /// The size of what is saved of its rows, without stale copies.
    pub fn saved_bytes(&self) -> u64 {
        self.sizes.saved
    }

    /// Moves the least recently used rows into the overflow, until an eighth of the memory is free.
    #[cold]
    fn evict(&mut self) -> io::Result<()> {
        let mut by_use = Vec::from_iter(self.slots.iter().map(|(&key, slot)| (slot.used_at, key)));
        by_use.sort_unstable();
        by_use.pop();
        let overflow = match &mut self.overflow {
            Some(overflow) => overflow,
            None => self.overflow.insert(Overflow::new(self.bytes_max / FILTER_DIVISOR)),
        };
        for (_, key) in by_use {
            let slot = self.slots.remove(&key).expect("it was just listed");
            self.sizes.memory -= slot.sizes.memory;
            overflow.put(TraceKey(key), &slot.rows)?;
            self.moves += 1;
            if self.sizes.memory + overflow.filtered.1 <= self.bytes_max / 8 * 7 {
                break;
            }
        }
        overflow.refresh_filter()
    }
}

/// What a scan must know of the rows with one key to tell whether one of them may be [unsaved](Kept::is_unsaved).
struct UnsavedFrom {
    /// The least of their [`Kept::saved_in`].
    saved_in: Option<u32>,
    /// The least of each [`Kept::oldest`], or the end of time.
    oldest: [u64; 2],
}

impl UnsavedFrom {
    fn of(rows: &[Kept]) -> Self {
        let least = |which: usize| rows.iter().filter_map(|it| it.oldest()[which]).min();
        Self {
            saved_in: rows.iter().map(|it| it.saved_in).min().flatten(),
            oldest: [0, 1].map(|which| least(which).map_or(u64::MAX, |it| it.0)),
        }
    }

    fn to_label(&self) -> Label {
        let mut label = Label::default();
        label[..4].copy_from_slice(&self.saved_in.unwrap_or(u32::MAX).to_le_bytes());
        label[4..].copy_from_slice(self.oldest.map(u64::to_le_bytes).as_flattened());
        label
    }

    fn from_label(label: &Label) -> Self {
        let (saved_in, oldest) = label.split_first_chunk().expect("a label is longer");
        Self {
            saved_in: Some(u32::from_le_bytes(*saved_in)).filter(|&it| it != u32::MAX),
            oldest: [0, 1].map(|which| u64::from_le_bytes(oldest.as_chunks().0[which])),
        }
    }

    fn may_be_unsaved(&self, (before, epoch): (LogicalTime, u32)) -> bool {
        self.oldest[usize::from(self.saved_in == Some(epoch))] < before.0
    }
}

impl Overflow {
    fn new(filter_bytes: usize) -> Self {
        Self {
            map: SpilledMap::new((2 * filter_bytes).min(MAP_BYTES_MAX)),
            encoded: Vec::new(),
            // A list of its members would grow to 512 KiB in every table, however little memory that has.
            filter: FingerprintSet::new(u32::MAX.into(), filter_bytes).unlisted(),
            filtered: (0, filter_bytes),
        }
    }

    fn put(&mut self, key: TraceKey, rows: &[Kept]) -> io::Result<()> {
        self.encoded = postcard::to_extend(rows, std::mem::take(&mut self.encoded))
            .expect("rows are plain data");
        self.map.insert(key.0, UnsavedFrom::of(rows).to_label(), &self.encoded)?;
        self.encoded.clear();
        self.encoded.shrink_to(ENCODED_BYTES_KEPT);
        // A row that comes back does not crowd the filter any further.
        self.filtered.0 += u64::from(!self.filter.may_contain(key.fingerprint()));
        self.filter.insert(key.fingerprint());
        Ok(())
    }

    /// The rows with `key`, which `read` gets or takes from the map.
    fn rows(
        &mut self,
        key: TraceKey,
        read: impl FnOnce(&mut SpilledMap, u64, &mut Vec<u8>) -> io::Result<bool>,
    ) -> io::Result<Vec<Kept>> {
        if !self.filter.may_contain(key.fingerprint())
            || !read(&mut self.map, key.0, &mut self.encoded)?
        {
            return Ok(Vec::new());
        }
        let rows = postcard::from_bytes(&self.encoded).expect("we encoded it");
        self.encoded.clear();
        self.encoded.shrink_to(ENCODED_BYTES_KEPT);
        Ok(rows)
    }

    fn keys(
        &self,
        unsaved: Option<(LogicalTime, u32)>,
        scanned: &RangeInclusive<TraceKey>,
        count: usize,
    ) -> io::Result<Vec<TraceKey>> {
        let mut keys = Vec::new();
        self.map.scan(scanned.start().0, |key, label| {
            let is_scanned = key <= scanned.end().0 && keys.len() < count;
            if is_scanned
                && unsaved.is_none_or(|it| UnsavedFrom::from_label(label).may_be_unsaved(it))
            {
                keys.push(TraceKey(key));
            }
            is_scanned
        })?;
        Ok(keys)
    }

    /// A filter cannot forget, so it is made anew once it is crowded, and mostly with keys that have left.
    fn refresh_filter(&mut self) -> io::Result<()> {
        let (filtered, filter_bytes) = self.filtered;
        if filtered > 2 * self.map.count() && filtered > filter_bytes as u64 / 2 {
            self.filter.clear();
            self.map.scan(0, |key, _| {
                self.filter.insert(TraceKey(key).fingerprint());
                true
            })?;
            self.filtered.0 = self.map.count();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use etg_core::{ConnectionId, MEMORY_BYTES_MIN, Route};
    use etg_index::EntryHash;
    use etg_stream::LogicalTime;
    use etg_table::BlockId;
    use proptest::prelude::*;

    use super::*;

    /// Every two traces share a key.
    fn trace(number: u64) -> (TraceKey, TraceId) {
        (
            TraceKey((number / 2 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)),
            TraceId::new(number.into(), 32),
        )
    }

    #[test]
    fn the_filter_does_not_grow_as_rows_pass_through_the_database() {
        let (mut rows, block) = (Rows::default(), BlockId::new(WindowId(1), 0));
        rows.set_memory(8 << 10);
        // So many keys crowd the filter, which is therefore made anew on the way.
        for number in 0..4_000 {
            let (key, id) = trace(number);
            let row = Row::pending(id, block.window(), block, &(LogicalTime(0)..LogicalTime(1)));
            rows.insert(key, Kept::new(row)).unwrap();
            if let Some((key, id)) = number.checked_sub(100).map(trace) {
                assert!(rows.remove(key, id).unwrap().is_some());
                let listed = rows.overflow.as_ref().unwrap().filter.listed();
                assert_eq!(listed.map_or(0, size_of_val), 0, "these bytes count towards no limit");
            }
        }
    }

    /// If a few too many are admitted, each pass over them evicts every row just before it is needed.
    #[test]
    fn all_rows_that_the_smallest_assembler_is_given_fit_its_memory_with_a_span_each() {
        let (mut rows, block) = (Rows::default(), BlockId::new(WindowId(1), 0));
        rows.set_memory(crate::AssemblerLimits::within(MEMORY_BYTES_MIN).table_bytes / 2);
        for number in 0..etg_planner::Pace::within(MEMORY_BYTES_MIN).rows_max {
            let ((key, id), entered) = (trace(2 * number), LogicalTime(0)..LogicalTime(1));
            let mut row = Row::pending(id, block.window(), block, &entered);
            row.add_ahead(block, EntryHash(4));
            row.pulled.add(block, &entered, EntryHash(4), 100);
            row.pulled.add_route(Route::of_connection(ConnectionId::UNKNOWN));
            rows.insert(key, Kept::new(row)).unwrap();
        }
        assert!(rows.overflow.is_none());
    }

    proptest! {
        /// The model has the number of entries ahead for each row.
        #[test]
        fn rows_are_the_same_in_memory_and_in_the_database(
            steps in prop::collection::vec((0..60u64, 0..4u8, prop::option::weighted(0.05, 0..12_000usize)), 1..400),
        ) {
            let (mut rows, mut model) = (Rows::default(), BTreeMap::new());
            let block = BlockId::new(WindowId(1), 0);
            for (number, action, memory_bytes) in steps {
                let (key, id) = trace(number);
                memory_bytes.inspect(|&bytes| rows.set_memory(bytes));
                if action == 0 {
                    let removed = rows.remove(key, id).unwrap().map(|it| it.row.entries_ahead());
                    prop_assert_eq!(removed, model.remove(&number));
                } else if let Some(entries) = model.get_mut(&number) {
                    *entries += 1;
                    let grow = |it: &mut Kept| {
                        it.row.add_ahead(block, EntryHash(*entries << 2));
                        it.row.entries_ahead()
                    };
                    prop_assert_eq!(rows.with(key, id, grow).unwrap(), Some(*entries));
                } else {
                    prop_assert_eq!(rows.with(key, id, |_| ()).unwrap(), None);
                    let row = Row::pending(id, block.window(), block, &(LogicalTime(0)..LogicalTime(1)));
                    rows.insert(key, Kept::new(row)).unwrap();
                    model.insert(number, 0);
                }
                let seen = rows.view(key, id, |it| it.row.entries_ahead()).unwrap();
                prop_assert_eq!(seen, model.get(&number).copied());
                prop_assert!(model.keys().all(|&number| rows.may_have(trace(number).0)));
                prop_assert_eq!(rows.sizes.memory, rows.slots.values().map(|it| Sizes::of(&it.rows).memory).sum::<usize>());
                prop_assert!(action == 0 || rows.bytes() <= rows.bytes_max || rows.slots.len() == 1);
            }
            for (number, entries) in model {
                let (key, id) = trace(number);
                prop_assert_eq!(rows.remove(key, id).unwrap().map(|it| it.row.entries_ahead()), Some(entries));
            }
            prop_assert!(rows.bytes() == 0 && rows.overflow.is_none());
        }
    }
}
