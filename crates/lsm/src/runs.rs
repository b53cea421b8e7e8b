//! The index of a [`SpilledMap`](crate::SpilledMap) on disk: temporary files of entries in the order of their keys.

use std::collections::{BTreeMap, btree_map};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;

use bytemuck::{Pod, Zeroable};

use crate::Extent;

/// A lookup reads at least so many entries. Copying them takes about as long as the system call.
const PAGE_ENTRIES_MIN: u64 = 32;
/// The pages of a longer run are larger, so that their first keys take a bounded memory.
const PAGES_MAX: u64 = 16 << 10;
/// A scan reads so many entries at once.
const SCANNED_ENTRIES: u64 = 256;

/// What a scan can see of a value without reading it.
pub type Label = [u8; 20];

/// Says where the value of a key is, or that it was removed.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Entry {
    pub key: u64,
    start: u64,
    /// It is 0 if the value was removed.
    bytes: u32,
    pub label: Label,
}

impl Entry {
    pub fn new(key: u64, Extent { start, bytes }: Extent, label: Label) -> Self {
        assert!(bytes > 0, "an empty value would count as removed");
        Self { key, start, bytes, label }
    }

    pub fn removal(key: u64) -> Self {
        Self { key, ..Self::zeroed() }
    }

    pub fn value(&self) -> Option<Extent> {
        (self.bytes > 0).then_some(Extent { start: self.start, bytes: self.bytes })
    }
}

/// One such file. It has no key twice.
pub struct Run {
    file: File,
    length: u64,
    page_entries: u64,
    /// The first key of each page.
    fences: Vec<u64>,
}

impl Run {
    /// Writes those of the `merged` entries that `is_kept`, of which there are at most `length_max`.
    pub fn write(
        mut merged: Merged,
        is_kept: impl Fn(&Entry) -> bool,
        length_max: u64,
    ) -> io::Result<Self> {
        let page_entries = length_max.div_ceil(PAGES_MAX).max(PAGE_ENTRIES_MIN);
        let mut fences = Vec::with_capacity(length_max.div_ceil(page_entries) as usize);
        let (mut writer, mut length) =
            (BufWriter::with_capacity(64 << 10, tempfile::tempfile()?), 0);
        while let Some(entries) = merged.next_stretch()? {
            for kept in entries.split(|it| !is_kept(it)) {
                while let Some(first) =
                    kept.get((fences.len() as u64 * page_entries - length) as usize)
                {
                    fences.push(first.key);
                }
                writer.write_all(bytemuck::cast_slice(kept))?;
                length += kept.len() as u64;
            }
        }
        Ok(Self { file: writer.into_inner()?, length, page_entries, fences })
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    /// The number of the first entry of the page that would have `key`.
    fn page_of(&self, key: u64) -> u64 {
        self.fences.partition_point(|&it| it <= key).saturating_sub(1) as u64 * self.page_entries
    }

    fn read(&self, first: u64, count: u64, entries: &mut Vec<Entry>) -> io::Result<()> {
        entries.resize(count.min(self.length - first) as usize, Entry::zeroed());
        let offset = first * size_of::<Entry>() as u64;
        self.file.read_exact_at(bytemuck::cast_slice_mut(entries), offset)
    }

    /// The entry of `key`. It reads one page, into `page`.
    pub fn find(&self, key: u64, page: &mut Vec<Entry>) -> io::Result<Option<Entry>> {
        self.read(self.page_of(key), self.page_entries, page)?;
        Ok(page.binary_search_by_key(&key, |it| it.key).ok().map(|place| page[place]))
    }
}

/// What a [`Cursor`] has yet to read.
enum Unread<'a> {
    InMemory(btree_map::Range<'a, u64, Entry>),
    /// The entries of a run from this number on.
    InRun(&'a Run, u64),
}

/// Goes through the entries of one source, a chunk at a time.
struct Cursor<'a> {
    unread: Unread<'a>,
    chunk: Vec<Entry>,
    /// How many of those it has passed.
    passed: usize,
}

impl Cursor<'_> {
    /// The key of its next entry that is not below `from`.
    #[inline]
    fn peek(&mut self, from: u64) -> io::Result<Option<u64>> {
        while self.passed == self.chunk.len() {
            match &mut self.unread {
                Unread::InMemory(entries) => {
                    self.chunk.clear();
                    self.chunk.extend(entries.take(SCANNED_ENTRIES as usize).map(|it| *it.1));
                }
                Unread::InRun(run, first) => {
                    run.read(*first, SCANNED_ENTRIES, &mut self.chunk)?;
                    *first += self.chunk.len() as u64;
                }
            }
            self.passed = self.chunk.partition_point(|it| it.key < from);
            if self.chunk.is_empty() {
                return Ok(None);
            }
        }
        Ok(Some(self.chunk[self.passed].key))
    }
}

/// The newest entry of each key in several sources, in order.
pub struct Merged<'a> {
    from: u64,
    /// Newest first.
    cursors: Vec<Cursor<'a>>,
}

impl<'a> Merged<'a> {
    /// Begins at the key `from`, in the `newest` entries and in the `runs`, of which the first is the oldest.
    pub fn new(from: u64, newest: &'a BTreeMap<u64, Entry>, runs: &'a [Run]) -> Self {
        let runs = runs.iter().rev().map(|run| Unread::InRun(run, run.page_of(from)));
        let sources = [Unread::InMemory(newest.range(from..))].into_iter().chain(runs);
        let cursors = sources.map(|unread| Cursor { unread, chunk: Vec::new(), passed: 0 });
        Self { from, cursors: cursors.collect() }
    }

    /// The next entries, as far as they come from one source. The oldest run has most of them, so they come many at once.
    pub fn next_stretch(&mut self) -> io::Result<Option<&[Entry]>> {
        // The cursor that has the lowest key, and the lowest key of all others.
        let (mut lowest, mut second) = (None::<(usize, u64)>, u64::MAX);
        for (place, cursor) in self.cursors.iter_mut().enumerate() {
            let mut next = cursor.peek(self.from)?;
            if next.is_some() && next == lowest.map(|it| it.1) {
                cursor.passed += 1;
                next = cursor.peek(self.from)?;
            }
            match (next, lowest) {
                (None, _) => {}
                (Some(key), Some((_, low))) if key > low => second = second.min(key),
                (Some(key), _) => {
                    second = lowest.replace((place, key)).map_or(second, |it| it.1);
                }
            }
        }
        let Some((place, _)) = lowest else { return Ok(None) };
        let Cursor { chunk, passed, .. } = &mut self.cursors[place];
        let first = *passed;
        *passed += 1 + chunk[first + 1..].iter().take_while(|it| it.key < second).count();
        Ok(Some(&chunk[first..*passed]))
    }
}
