//! An immutable file of values that are sorted by key, as in an LSM tree. It is read a page at a time.
//!
//! ```text
//! pages, each of records:  key: u64 | length: varint | value
//! the index:  pages: u32 | for each page, first key: u64 | end: u32 | checksum: u32 | each key's high half: u32
//! ```
//!
//! The high halves serve as a filter. Keys are hashes, so a file of a million keys lets one absent key in
//! 4,000 pass. They are sorted, so a sorted batch of keys is tested in one pass without cache misses.

use std::ops::Range;

use etg_span::TraceKey;
use xxhash_rust::xxh3::xxh3_64;

const PAGE_BYTES: usize = 8 << 10;

/// Says which pages of a file may hold some keys.
#[derive(Debug, Default)]
pub struct FileIndex {
    pages: Vec<Page>,
    fingerprints: Vec<u32>,
}

#[derive(Clone, Copy, Debug)]
struct Page {
    first: TraceKey,
    end: u32,
    checksum: u32,
}

/// Writes a sorted file into memory.
#[derive(Debug, Default)]
pub struct SortedFileWriter {
    bytes: Vec<u8>,
    index: FileIndex,
    page_start: usize,
    /// The newest key, and its value so far.
    key: Option<TraceKey>,
    value: Vec<u8>,
}

impl SortedFileWriter {
    /// The value of `key`, to be added to. No lower key may follow.
    #[inline]
    pub fn value_of(&mut self, key: TraceKey) -> &mut Vec<u8> {
        if self.key != Some(key) {
            assert!(self.key < Some(key), "keys come in order");
            self.end_record();
            self.key = Some(key);
        }
        &mut self.value
    }

    #[inline]
    fn end_record(&mut self) {
        let Some(key) = self.key else { return };
        if self.bytes.len() == self.page_start {
            self.index.pages.push(Page { first: key, end: 0, checksum: 0 });
        }
        self.index.fingerprints.push(key.fingerprint().0);
        self.bytes.extend(key.0.to_le_bytes());
        let mut length = self.value.len();
        while length >= 0x80 {
            self.bytes.push(length as u8 | 0x80);
            length >>= 7;
        }
        self.bytes.push(length as u8);
        self.bytes.append(&mut self.value);
        if self.bytes.len() - self.page_start >= PAGE_BYTES {
            self.end_page();
        }
    }

    fn end_page(&mut self) {
        if let Some(page) =
            self.index.pages.last_mut().filter(|_| self.bytes.len() > self.page_start)
        {
            page.end = self.bytes.len() as u32;
            page.checksum = xxh3_64(&self.bytes[self.page_start..]) as u32;
            self.page_start = self.bytes.len();
        }
    }

    /// The file and its index, which starts at [`FileIndex::pages_bytes`].
    pub fn finish(mut self) -> (Vec<u8>, FileIndex) {
        self.end_record();
        self.end_page();
        let Self { mut bytes, mut index, .. } = self;
        index.fingerprints.shrink_to_fit();
        bytes.reserve_exact(4 + index.heap_bytes());
        index.encode_pages(&mut bytes);
        bytes.extend(index.fingerprints.iter().flat_map(|it| it.to_le_bytes()));
        (bytes, index)
    }
}

impl FileIndex {
    /// Appends all of its encoding but the fingerprints.
    pub(crate) fn encode_pages(&self, bytes: &mut Vec<u8>) {
        bytes.extend((self.pages.len() as u32).to_le_bytes());
        for Page { first, end, checksum } in &self.pages {
            bytes.extend(first.0.to_le_bytes());
            bytes.extend([end, checksum].map(|it| it.to_le_bytes()).as_flattened());
        }
    }

    /// Decodes the end of a file.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (pages, rest) = bytes.split_first_chunk()?;
        let (pages, rest) = rest.split_at_checked(16 * u32::from_le_bytes(*pages) as usize)?;
        let page = |&bytes: &[u8; 16]| {
            let words = u128::from_le_bytes(bytes);
            Page {
                first: TraceKey(words as u64),
                end: (words >> 64) as u32,
                checksum: (words >> 96) as u32,
            }
        };
        let pages = Vec::from_iter(pages.as_chunks().0.iter().map(page));
        let fingerprints = rest.as_chunks().0.iter().map(|&it| u32::from_le_bytes(it)).collect();
        pages.is_sorted_by_key(|page| page.end).then_some(Self { pages, fingerprints })
    }

    /// The memory that it holds.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.pages[..]) + size_of_val(&self.fingerprints[..])
    }

    /// The high half of each key, in order.
    pub(crate) fn fingerprints(&self) -> &[u32] {
        &self.fingerprints
    }

    /// The size of all pages.
    pub fn pages_bytes(&self) -> u32 {
        self.pages.last().map_or(0, |page| page.end)
    }

    /// Those of the sorted `keys` that the file may have, each with the number of its page.
    pub fn find(&self, mut keys: &[TraceKey]) -> Vec<(usize, TraceKey)> {
        let (mut held, mut found) = (&self.fingerprints[..], Vec::new());
        while let (Some(&key), Some(&next)) = (keys.first(), held.first()) {
            match key.fingerprint().0 {
                wanted if wanted < next => skip_while(&mut keys, |it| it.fingerprint().0 < next),
                wanted if wanted > next => skip_while(&mut held, |&it| it < wanted),
                _ => {
                    found.extend(self.pages_up_to(key).checked_sub(1).map(|page| (page, key)));
                    keys = &keys[1..];
                }
            }
        }
        found
    }

    fn pages_up_to(&self, key: TraceKey) -> usize {
        self.pages.partition_point(|page| page.first <= key)
    }

    /// The numbers of the pages that may have keys from `first` up to and including `last`.
    pub fn pages_between(&self, first: TraceKey, last: TraceKey) -> Range<usize> {
        self.pages_up_to(first).saturating_sub(1)..self.pages_up_to(last)
    }

    /// Where these `pages`, which are at least one, lie in the file.
    pub fn bytes_of(&self, pages: &Range<usize>) -> Range<u32> {
        pages.start.checked_sub(1).map_or(0, |it| self.pages[it].end)..self.pages[pages.end - 1].end
    }

    /// Page number `page`, out of `bytes` that begin with page number `first`. `None` if it is damaged.
    pub fn page<'a>(&self, page: usize, first: usize, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (base, at) =
            (self.bytes_of(&(first..page + 1)).start, self.bytes_of(&(page..page + 1)));
        let bytes = bytes.get((at.start - base) as usize..(at.end - base) as usize)?;
        (xxh3_64(bytes) as u32 == self.pages[page].checksum).then_some(bytes)
    }
}

/// Drops the first elements of a sorted `list`, in a time that grows with the logarithm of their number.
#[inline]
fn skip_while<T>(list: &mut &[T], is_skipped: impl Fn(&T) -> bool) {
    let mut step = 1;
    while list.get(step).is_some_and(&is_skipped) {
        (*list, step) = (&list[step..], 2 * step);
    }
    *list = &list[list[..step.min(list.len())].partition_point(is_skipped)..];
}

/// The keys and values of a page, in order.
pub fn page_records(mut page: &[u8]) -> impl Iterator<Item = (TraceKey, &[u8])> {
    std::iter::from_fn(move || {
        let (key, rest) = page.split_first_chunk()?;
        let value;
        (value, page) = postcard::take_from_bytes(rest).ok()?;
        Some((TraceKey(u64::from_le_bytes(*key)), value))
    })
}
