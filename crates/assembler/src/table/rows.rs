//! The rows of a table, by key. Those that do not fit its memory are in a temporary database.

use std::hash::{BuildHasherDefault, Hasher};
use std::io;
use std::ops::RangeInclusive;

use etg_core::WindowId;
use etg_index::FingerprintSet;
use etg_lsm::Extent;
use etg_span::{TraceId, TraceKey};
use etg_stream::LogicalTime;
use etg_table::{BlockId, Row};
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use super::last_survey::LastSurvey;

/// What the map and the allocator take for each key.
const OVERHEAD_BYTES: usize = 128;
/// The filter of the overflow takes this share of the memory.
const FILTER_DIVISOR: usize = 8;
/// A usual row takes no more memory than this.
const USUAL_ROW_BYTES: usize = 700;
/// One query looks at about so many rows, which takes a few milliseconds.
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
        for Kept { row, saved, .. } in rows {
            sizes.memory += OVERHEAD_BYTES + size_of::<Kept>() + row.heap_bytes();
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
    /// Of all rows. Those in the database take no memory.
    sizes: Sizes,
    bytes_max: usize,
    uses: u64,
    /// How often it has asked the database for a key or put one there.
    moves: u64,
    overflow: Option<Overflow>,
}

struct Overflow {
    database: Connection,
    count: u64,
    /// Has every key in the database, so that the spans of healthy traces cost no query.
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

    /// How often it has used the database.
    pub fn moves(&self) -> u64 {
        self.moves
    }

    /// False only if no row has `key`.
    #[inline]
    pub fn may_have(&self, key: TraceKey) -> bool {
        self.slots.contains_key(&key.0)
            || self.overflow.as_ref().is_some_and(|it| it.filter.may_contain(key.fingerprint()))
    }

    /// The row of `id`, if it is in memory.
    #[inline]
    pub fn peek(&self, key: TraceKey, id: TraceId) -> Option<&Kept> {
        self.slots.get(&key.0)?.rows.iter().find(|it| it.row.id == id)
    }

    /// Calls a function on the row of `id`, if there is one. A row in the database stays there, which takes a quarter of the time.
    pub fn view<T>(
        &mut self,
        key: TraceKey,
        id: TraceId,
        look: impl FnOnce(&Kept) -> T,
    ) -> io::Result<Option<T>> {
        let stored = self.overflow.as_ref().filter(|_| !self.slots.contains_key(&key.0));
        let Some(overflow) = stored else { return Ok(self.peek(key, id).map(look)) };
        let rows = overflow.get(key).map_err(io::Error::other)?;
        self.moves += 1;
        Ok(rows.iter().find(|it| it.row.id == id).map(look))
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
            None => self.fetch(key).map_err(io::Error::other)?,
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
            self.evict().map_err(io::Error::other)?;
        }
        Ok(result)
    }

    /// Makes the slot of `key`, with the rows that the database has.
    fn fetch(&mut self, key: TraceKey) -> rusqlite::Result<&mut Slot> {
        let rows = self.overflow.as_mut().map(|it| it.take(key)).transpose()?;
        self.overflow.take_if(|it| it.count == 0);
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
    /// given, only keys that may have an [unsaved](Kept::is_unsaved) row count. One call looks at a small share of a large database.
    pub fn keys(
        &mut self,
        unsaved: Option<(LogicalTime, u32)>,
        from: TraceKey,
        count: usize,
    ) -> io::Result<(Vec<TraceKey>, Option<TraceKey>)> {
        let shares = self.overflow.as_ref().map_or(0, |it| it.count / SCANNED_ROWS) + 1;
        let scanned = from..=TraceKey(from.0.saturating_add(u64::MAX / shares));
        let slots = self.slots.iter().filter(|it| scanned.contains(&TraceKey(*it.0)));
        let is_wanted = |kept: &Kept| unsaved.is_none_or(|it| kept.is_unsaved(it));
        let slots = slots.filter(|(_, slot)| slot.rows.iter().any(is_wanted));
        let mut keys = Vec::from_iter(slots.map(|(&key, _)| TraceKey(key)));
        if let Some(overflow) = &self.overflow {
            keys.extend(overflow.keys(unsaved, &scanned, count).map_err(io::Error::other)?);
            self.moves += overflow.count / shares / 8;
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

    /// Moves the least recently used rows into the database, until an eighth of the memory is free.
    #[cold]
    fn evict(&mut self) -> rusqlite::Result<()> {
        let mut by_use = Vec::from_iter(self.slots.iter().map(|(&key, slot)| (slot.used_at, key)));
        by_use.sort_unstable();
        by_use.pop();
        let overflow = match &mut self.overflow {
            Some(overflow) => overflow,
            None => self.overflow.insert(Overflow::new(self.bytes_max / FILTER_DIVISOR)?),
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

/// SQLite's integers have a sign. This keeps the order of keys.
fn to_sql(key: TraceKey) -> i64 {
    key.0 as i64 ^ i64::MIN
}

fn from_sql(key: i64) -> TraceKey {
    TraceKey((key ^ i64::MIN) as u64)
}

impl Overflow {
    fn new(filter_bytes: usize) -> rusqlite::Result<Self> {
        // An empty name makes a private file, which is deleted when it is closed. Nothing in it need survive, so
        // its one transaction is never committed.
        let database = Connection::open("")?;
        let cache_kib = (2 * filter_bytes / 1024).clamp(32, 1024);
        database.execute_batch(&format!(
            "PRAGMA journal_mode = OFF; PRAGMA cache_size = -{cache_kib};
             CREATE TABLE rows (key INTEGER PRIMARY KEY, saved_in, oldest, gained, rows BLOB); BEGIN",
        ))?;
        Ok(Self {
            database,
            count: 0,
            // A list of its members would grow to 512 KiB in every table, however little memory that has.
            filter: FingerprintSet::new(u32::MAX.into(), filter_bytes).unlisted(),
            filtered: (0, filter_bytes),
        })
    }

    fn put(&mut self, key: TraceKey, rows: &[Kept]) -> rusqlite::Result<()> {
        let encoded = postcard::to_stdvec(rows).expect("rows are plain data");
        let [oldest, gained] =
            [0, 1].map(|n| rows.iter().filter_map(|it| Some(it.oldest()[n]?.0 as i64)).min());
        let saved_in = rows.iter().map(|it| it.saved_in).min().flatten();
        self.database.prepare_cached("INSERT INTO rows VALUES (?, ?, ?, ?, ?)")?.execute((
            to_sql(key),
            saved_in,
            oldest,
            gained,
            encoded,
        ))?;
        // A row that comes back does not crowd the filter any further.
        self.filtered.0 += u64::from(!self.filter.may_contain(key.fingerprint()));
        self.filter.insert(key.fingerprint());
        self.count += 1;
        Ok(())
    }

    fn get(&self, key: TraceKey) -> rusqlite::Result<Vec<Kept>> {
        if !self.filter.may_contain(key.fingerprint()) {
            return Ok(Vec::new());
        }
        let decode = |found: &rusqlite::Row| {
            Ok(postcard::from_bytes(found.get_ref(0)?.as_blob()?).expect("we encoded it"))
        };
        let mut select = self.database.prepare_cached("SELECT rows FROM rows WHERE key = ?")?;
        Ok(select.query_row([to_sql(key)], decode).optional()?.unwrap_or_default())
    }

    fn take(&mut self, key: TraceKey) -> rusqlite::Result<Vec<Kept>> {
        let rows = self.get(key)?;
        if !rows.is_empty() {
            self.database
                .prepare_cached("DELETE FROM rows WHERE key = ?")?
                .execute([to_sql(key)])?;
            self.count -= 1;
        }
        Ok(rows)
    }

    fn keys(
        &self,
        unsaved: Option<(LogicalTime, u32)>,
        keys: &RangeInclusive<TraceKey>,
        count: usize,
    ) -> rusqlite::Result<Vec<TraceKey>> {
        let mut select = self.database.prepare_cached(
            "SELECT key FROM rows WHERE key BETWEEN ?1 AND ?2
             AND (?4 IS NULL OR iif(saved_in IS ?3, gained, oldest) < ?4) ORDER BY key LIMIT ?5",
        )?;
        let (before, epoch) = unsaved.map(|(before, epoch)| (before.0 as i64, epoch)).unzip();
        let values = (to_sql(*keys.start()), to_sql(*keys.end()), epoch, before, count as i64);
        select.query_map(values, |it| it.get(0).map(from_sql))?.collect()
    }

    /// A filter cannot forget, so it is made anew once it is crowded, and mostly with keys that have left.
    fn refresh_filter(&mut self) -> rusqlite::Result<()> {
        let (filtered, filter_bytes) = self.filtered;
        if filtered > 2 * self.count && filtered > filter_bytes as u64 / 2 {
            self.filter.clear();
            for key in self
                .database
                .prepare("SELECT key FROM rows")?
                .query_map([], |it| it.get::<_, i64>(0))?
            {
                self.filter.insert(from_sql(key?).fingerprint());
            }
            self.filtered.0 = self.count;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use etg_index::EntryHash;
    use etg_stream::LogicalTime;
    use etg_table::BlockId;
    use proptest::prelude::*;

    use super::*;

    /// Every two traces share a key, and half of the keys are negative in the database.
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
