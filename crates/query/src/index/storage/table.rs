//! A sorted table of keys and values, in blocks. Those of a file are compressed. Those in memory are not, as they are soon merged.
//!
//! A *directory* is a block that lists up to 256 blocks of entries, and a [`Table`] lists its directories. So a table of
//! any size takes next to no memory, and a key is found with two reads, which may be requests to a bucket.
//!
//! An entry is the increase of its key's first half, its value's length with a bit that says whether the key's second
//! half follows, and the value.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zstd::bulk::{Compressor, Decompressor};

const BLOCK_BYTES: usize = 16 << 10;
const DIRECTORY_BLOCKS: usize = 256;
/// Bounds what a damaged block can make a reader allocate.
const BLOCK_BYTES_MAX: u64 = 256 << 20;

/// The first byte of a block that is not compressed. Its content and a checksum follow. No zstd frame begins so.
const PLAIN: u8 = 0;

pub type Key = (u64, u64);
pub const ALL_KEYS: RangeInclusive<Key> = (0, 0)..=(u64::MAX, u64::MAX);

/// All keys whose first half is in `range`.
pub fn keys(range: RangeInclusive<u64>) -> RangeInclusive<Key> {
    (*range.start(), 0)..=(*range.end(), u64::MAX)
}

/// Where a block is, and the first key under it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Block {
    first: Key,
    pub offset: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Table {
    directories: Vec<Block>,
}

impl Table {
    pub fn is_empty(&self) -> bool {
        self.directories.is_empty()
    }
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = {
        let mut compressor = Compressor::new(1).expect("the level exists");
        compressor.include_checksum(true).expect("the parameter exists");
        compressor.into()
    };
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The content of a block or of a zstd frame, unless its checksum is wrong.
pub fn content_of(block: &[u8]) -> Option<Vec<u8>> {
    if let [PLAIN, rest @ ..] = block {
        let (content, &checksum) = rest.split_last_chunk()?;
        return (xxh3_64(content) == u64::from_le_bytes(checksum)).then(|| content.into());
    }
    let bytes = zstd::zstd_safe::get_frame_content_size(block).ok()??.min(BLOCK_BYTES_MAX);
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(block, bytes as usize)).ok()
}

/// The bit of each byte of a varint that says whether another follows.
const MORE_BITS: u64 = 0x8080_8080_8080_8080;

fn varint_bytes(number: u64) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

/// Half of all varints are the increases of hashes. So one of up to eight bytes is handled as a word, without a branch on its length.
#[inline(always)]
pub fn put_varint(number: u64, out: &mut Vec<u8>) {
    if number < 0x80 {
        return out.push(number as u8);
    }
    let mut word = number & 0xfff_ffff | (number >> 28 & 0xfff_ffff) << 32;
    word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
    let (start, bytes) = (out.len(), varint_bytes(number));
    if bytes <= 8 {
        out.extend_from_slice(&(word | MORE_BITS >> (72 - 8 * bytes)).to_le_bytes());
        out.truncate(start + bytes);
    } else {
        out.extend_from_slice(&(word | MORE_BITS).to_le_bytes());
        out.extend([(number >> 56) as u8, 1].iter().take(bytes - 8));
    }
}

#[inline(always)]
pub fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let first = *bytes.first()?;
    if first < 0x80 {
        *bytes = &bytes[1..];
        return Some(first.into());
    } else if let Some(word) = bytes.first_chunk().map(|&it| u64::from_le_bytes(it))
        && let ends @ 1.. = !word & MORE_BITS
    {
        *bytes = &bytes[ends.trailing_zeros() as usize / 8 + 1..];
        let mut word = word & (ends ^ (ends - 1));
        word = word & 0x007f_007f_007f_007f | word >> 1 & 0x3f80_3f80_3f80_3f80;
        word = word & 0x0000_3fff_0000_3fff | word >> 2 & 0x0fff_c000_0fff_c000;
        return Some(word & 0xfff_ffff | word >> 32 << 28);
    }
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Appends `value` in the encoding that [`Cursor::decoded`] reads.
pub fn encode(value: &impl Serialize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("it is plain data");
}

/// Writes tables, one after another.
#[derive(Default, Serialize, Deserialize)]
pub struct TableWriter<W> {
    pub out: W,
    pub written_bytes: u64,
    compresses: bool,
    entries: Vec<u8>,
    /// The first and the last key of `entries`.
    keys: (Key, Key),
    value: Vec<u8>,
    directory: Vec<Block>,
    table: Table,
}

impl<W: Write> TableWriter<W> {
    pub fn new(out: W, compresses: bool) -> Self {
        let (written_bytes, entries, keys, value, directory, table) = Default::default();
        Self { out, written_bytes, compresses, entries, keys, value, directory, table }
    }

    /// Keys must ascend.
    pub fn add(&mut self, key: Key, value: &[u8]) -> io::Result<()> {
        self.add_numbers(key, [], value)
    }

    /// Adds a value that consists of the varints of some `numbers`, and the `rest`.
    #[inline(always)]
    pub fn add_numbers<const N: usize>(
        &mut self,
        key: Key,
        numbers: [u64; N],
        rest: &[u8],
    ) -> io::Result<()> {
        let value_bytes = numbers.into_iter().map(varint_bytes).sum::<usize>() + rest.len();
        if self.entries.is_empty() {
            self.keys = (key, (0, 0));
        }
        put_varint(key.0 - std::mem::replace(&mut self.keys.1, key).0, &mut self.entries);
        put_varint((value_bytes as u64) << 1 | u64::from(key.1 != 0), &mut self.entries);
        if key.1 != 0 {
            put_varint(key.1, &mut self.entries);
        }
        numbers.into_iter().for_each(|it| put_varint(it, &mut self.entries));
        self.entries.extend_from_slice(rest);
        if self.entries.len() >= BLOCK_BYTES { self.close_block(DIRECTORY_BLOCKS) } else { Ok(()) }
    }

    pub fn add_encoded(&mut self, key: Key, value: &impl Serialize) -> io::Result<()> {
        let mut bytes = std::mem::take(&mut self.value);
        bytes.clear();
        encode(value, &mut bytes);
        self.add(key, &bytes).map(|()| self.value = bytes)
    }

    /// Writes a whole table, whose entries come in any order.
    pub fn table_of<T: Serialize>(
        &mut self,
        entries: impl IntoIterator<Item = (Key, T)>,
    ) -> io::Result<Table> {
        let mut entries = Vec::from_iter(entries);
        entries.sort_unstable_by_key(|it| it.0);
        entries.iter().try_for_each(|(key, value)| self.add_encoded(*key, value))?;
        self.end_table()
    }

    pub fn end_table(&mut self) -> io::Result<Table> {
        self.close_block(1).map(|()| std::mem::take(&mut self.table))
    }

    /// Also closes the directory, if that has `blocks_min`.
    fn close_block(&mut self, blocks_min: usize) -> io::Result<()> {
        let mut bytes = std::mem::take(&mut self.entries);
        if !bytes.is_empty() {
            let block = self.write_block(self.keys.0, &bytes)?;
            self.directory.push(block);
        }
        if self.directory.len() >= blocks_min {
            bytes.clear();
            encode(&self.directory, &mut bytes);
            let block = self.write_block(self.directory[0].first, &bytes)?;
            self.table.directories.push(block);
            self.directory.clear();
        }
        bytes.clear();
        self.entries = bytes;
        Ok(())
    }

    pub fn write_block(&mut self, first: Key, content: &[u8]) -> io::Result<Block> {
        let offset = self.written_bytes;
        let mut write = |bytes: &[u8]| {
            self.written_bytes += bytes.len() as u64;
            self.out.write_all(bytes)
        };
        if self.compresses {
            write(&COMPRESSOR.with_borrow_mut(|it| it.compress(content))?)?;
        } else {
            [&[PLAIN], content, &xxh3_64(content).to_le_bytes()].into_iter().try_for_each(write)?;
        }
        Ok(Block { first, offset, bytes: self.written_bytes - offset })
    }
}

/// Where tables are read from.
pub trait Blocks {
    /// The content of the first of `blocks`, which lie one after another, and of as many more as are worth reading with it.
    fn read(&self, blocks: &[Block]) -> Result<Vec<Arc<Vec<u8>>>>;
}

/// Goes through the entries of a table whose keys are in a range.
pub struct Cursor<'a, B> {
    source: B,
    range: RangeInclusive<Key>,
    directories: &'a [Block],
    /// The wanted blocks of the current directory: first those that are read, then the others.
    contents: VecDeque<Arc<Vec<u8>>>,
    blocks: VecDeque<Block>,
    content: Arc<Vec<u8>>,
    key: Key,
    value: Range<usize>,
}

fn with_keys<'a>(blocks: &'a [Block], range: &RangeInclusive<Key>) -> &'a [Block] {
    let blocks = &blocks[..blocks.partition_point(|it| it.first <= *range.end())];
    &blocks[blocks.partition_point(|it| it.first <= *range.start()).saturating_sub(1)..]
}

impl<'a, B: Blocks> Cursor<'a, B> {
    pub fn new(source: B, table: &'a Table, range: RangeInclusive<Key>) -> Self {
        let (contents, blocks, content, key, value) = Default::default();
        let directories = with_keys(&table.directories, &range);
        Self { source, range, directories, contents, blocks, content, key, value }
    }

    /// Moves to the next entry, and returns its key.
    #[inline(always)]
    pub fn advance(&mut self) -> Result<Option<Key>> {
        loop {
            if self.value.end == self.content.len() && !self.next_block()? {
                return Ok(None);
            }
            self.read_entry().context("a block of the index is malformed")?;
            if self.key >= *self.range.start() {
                return Ok(Some(self.key).filter(|it| it <= self.range.end()));
            }
        }
    }

    pub fn value(&self) -> &[u8] {
        &self.content[self.value.clone()]
    }

    pub fn decoded<T: DeserializeOwned>(&self) -> Result<T> {
        Ok(postcard::from_bytes(self.value())?)
    }

    /// The remaining entries.
    pub fn entries<T: DeserializeOwned>(self) -> impl Iterator<Item = Result<(Key, T)>> {
        self.entries_with(|_| true)
    }

    /// The entries whose keys are wanted. The others are not decoded.
    pub fn entries_with<T: DeserializeOwned>(
        mut self,
        is_wanted: impl Fn(Key) -> bool,
    ) -> impl Iterator<Item = Result<(Key, T)>> {
        std::iter::from_fn(move || {
            loop {
                match self.advance().transpose()? {
                    Ok(key) if !is_wanted(key) => {}
                    next => return Some(next.and_then(|key| Ok((key, self.decoded()?)))),
                }
            }
        })
    }

    #[inline(always)]
    fn read_entry(&mut self) -> Option<()> {
        let mut rest = &self.content[self.value.end..];
        let (increase, length) = (take_varint(&mut rest)?, take_varint(&mut rest)?);
        self.key =
            (self.key.0 + increase, if length & 1 == 1 { take_varint(&mut rest)? } else { 0 });
        let start = self.content.len() - rest.len();
        self.value = start..start + rest.get(..length as usize >> 1)?.len();
        Some(())
    }

    #[inline(never)]
    fn next_block(&mut self) -> Result<bool> {
        while self.contents.is_empty() {
            if self.blocks.is_empty() {
                let Some(directory) = self.directories.split_off(..1) else { return Ok(false) };
                let Some(content) = self.source.read(directory)?.pop() else { return Ok(false) };
                self.blocks
                    .extend(with_keys(&postcard::from_bytes::<Vec<_>>(&content)?, &self.range));
            }
            self.contents = self.source.read(self.blocks.make_contiguous())?.into();
            // Retention has deleted the table if nothing comes.
            let read = Some(self.contents.len()).filter(|&it| it > 0);
            self.blocks.drain(..read.unwrap_or(self.blocks.len()));
        }
        self.content = self.contents.pop_front().expect("there is one");
        (self.key, self.value) = Default::default();
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Blocks for &[u8] {
        fn read(&self, blocks: &[Block]) -> Result<Vec<Arc<Vec<u8>>>> {
            let read = |it: &Block| content_of(&self[it.offset as usize..][..it.bytes as usize]);
            Ok(blocks.iter().take(3).map(|it| read(it).unwrap().into()).collect())
        }
    }

    #[test]
    fn a_varint_of_any_length_is_that_of_protobuf_and_is_read_back_whatever_follows() {
        let near = |bits: u32| [u64::MAX >> bits, 1_u64 << bits, 0xa5a5_5a5a_c3c3_9669_u64 >> bits];
        for (number, following) in (0..64).flat_map(near).flat_map(|it| [(it, 0), (it, 9)]) {
            let (mut bytes, mut expected) = (Vec::new(), Vec::new());
            put_varint(number, &mut bytes);
            prost::encoding::encode_varint(number, &mut expected);
            assert_eq!((&bytes, varint_bytes(number)), (&expected, expected.len()));
            bytes.extend(vec![0xff; following]);
            let mut rest = &bytes[..];
            assert_eq!((take_varint(&mut rest), rest.len()), (Some(number), following));
        }
    }

    #[test]
    fn any_range_of_a_table_of_several_directories_has_exactly_its_entries() {
        let entry = |n: u64| ((n / 3 * 7, n % 3), "v".repeat(n as usize % 700));
        let (all, mut writer) =
            (Vec::from_iter((0..30_000).map(entry)), TableWriter::new(Vec::new(), true));
        let (empty, table) = (writer.end_table().unwrap(), writer.table_of(all.clone()).unwrap());
        assert!(table.directories.len() > 2);
        let read = |table, range| {
            Cursor::new(&writer.out[..], table, range)
                .entries()
                .collect::<Result<Vec<(Key, String)>>>()
        };
        assert_eq!(read(&empty, ALL_KEYS).unwrap(), []);
        let firsts = table.directories.iter().map(|it| it.first..=it.first);
        let others = (0..75_000).step_by(997).map(|it| (it, 1)..=(it + it % 300, 0));
        for range in firsts.chain(others).chain([ALL_KEYS]) {
            let expected = all.iter().filter(|it| range.contains(&it.0));
            assert!(read(&table, range.clone()).unwrap().iter().eq(expected), "{range:?}");
        }
    }
}
