//! Keeps the indexes of sorted files in a temporary file, once they no longer fit the memory.
//!
//! Every new error is looked up in the postings of the lookback and the records of a whole day, and in most files in vain. The
//! indexes of a busy shard's postings alone take tens of megabytes, which would be fetched from the store for each lookup. Here a key costs
//! one local read of a block, and memory holds only the first fingerprint of each block, which is a 128th of the index.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use etg_span::TraceKey;

use crate::FileIndex;

const BLOCK_LENGTH: usize = 256;
const BLOCK_BYTES: usize = BLOCK_LENGTH * size_of::<u32>();

/// The temporary file of one table, in equal blocks. Those of a dropped index are used again.
#[derive(Default)]
pub struct SpilledIndexes(Arc<Mutex<Blocks>>);

#[derive(Default)]
struct Blocks {
    file: Option<File>,
    count: u32,
    free: Vec<u32>,
}

/// The [`FileIndex`] of one sorted file.
pub struct SpilledIndex {
    file: Arc<Mutex<Blocks>>,
    /// The first fingerprint of each block, and the block's number in the file.
    fingerprints: Vec<(u32, u32)>,
    /// The blocks that have the list of its pages, and the size of that.
    pages: Vec<u32>,
    pages_bytes: usize,
}

impl SpilledIndexes {
    /// Stores a copy of `index`.
    pub fn add(&self, index: &FileIndex) -> io::Result<SpilledIndex> {
        let mut pages = Vec::new();
        index.encode_pages(&mut pages);
        let mut spilled = SpilledIndex {
            file: self.0.clone(),
            fingerprints: Vec::with_capacity(index.fingerprints().len().div_ceil(BLOCK_LENGTH)),
            pages: Vec::with_capacity(pages.len().div_ceil(BLOCK_BYTES)),
            pages_bytes: pages.len(),
        };
        let write = |block: &[u8]| self.0.lock().unwrap().write(block);
        for block in pages.chunks(BLOCK_BYTES) {
            spilled.pages.push(write(block)?);
        }
        for some in index.fingerprints().chunks(BLOCK_LENGTH) {
            let mut block = [some[some.len() - 1]; BLOCK_LENGTH];
            block[..some.len()].copy_from_slice(some);
            spilled.fingerprints.push((some[0], write(bytemuck::bytes_of(&block))?));
        }
        Ok(spilled)
    }

    /// The memory that it and its indexes take.
    pub fn bytes(&self) -> usize {
        self.0.lock().unwrap().count as usize * size_of::<(u32, u32)>()
    }
}

impl Blocks {
    fn write(&mut self, block: &[u8]) -> io::Result<u32> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile()?),
        };
        let number = self.free.pop().unwrap_or(self.count);
        file.write_all_at(block, u64::from(number) * BLOCK_BYTES as u64)?;
        self.count = self.count.max(number + 1);
        Ok(number)
    }
}

impl SpilledIndex {
    /// As much of the index as it takes to find the sorted `keys`. `None` if the sorted file has none of them.
    pub fn part_for(&self, keys: &[TraceKey]) -> io::Result<Option<FileIndex>> {
        let Some(file) = &self.file.lock().unwrap().file else { return Ok(None) };
        let read = |number: u32, block: &mut [u8]| {
            file.read_exact_at(block, u64::from(number) * BLOCK_BYTES as u64)
        };
        let (mut block, mut loaded) = ([0u32; BLOCK_LENGTH], None);
        let mut found = Vec::new();
        for wanted in keys.iter().map(|key| key.fingerprint().0) {
            let before =
                &self.fingerprints[..self.fingerprints.partition_point(|it| it.0 <= wanted)];
            let Some(&(_, number)) = before.last() else { continue };
            if loaded.replace(number) != Some(number) {
                read(number, bytemuck::bytes_of_mut(&mut block))?;
            }
            if block.binary_search(&wanted).is_ok() {
                found.extend(wanted.to_le_bytes());
            }
        }
        if found.is_empty() {
            return Ok(None);
        }
        let mut encoded = vec![0; self.pages_bytes];
        for (&number, block) in self.pages.iter().zip(encoded.chunks_mut(BLOCK_BYTES)) {
            read(number, block)?;
        }
        encoded.append(&mut found);
        let part = FileIndex::decode(&encoded).ok_or(io::ErrorKind::InvalidData)?;
        // A key can share its fingerprint with the file's first, and still lie before all pages.
        Ok(Some(part).filter(|part| !part.find(keys).is_empty()))
    }
}

impl Drop for SpilledIndex {
    fn drop(&mut self) {
        let blocks = self.fingerprints.iter().map(|it| &it.1).chain(&self.pages);
        self.file.lock().unwrap().free.extend(blocks);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::SortedFileWriter;

    #[test]
    fn a_key_before_the_first_is_not_found_by_its_fingerprint() {
        let mut writer = SortedFileWriter::default();
        writer.value_of(TraceKey(35 << 31)).push(0);
        let spilled = SpilledIndexes::default().add(&writer.finish().1).unwrap();
        assert!(spilled.part_for(&[TraceKey(34 << 31)]).unwrap().is_none());
    }

    proptest! {
        #[test]
        fn a_spilled_index_finds_what_the_whole_one_does_whichever_blocks_it_gets(
            lists in prop::collection::vec(prop::collection::btree_set(0..6_000u64, 0..900), 1..6),
            wanted in prop::collection::btree_set(0..6_000u64, 0..4),
        ) {
            // Two keys share each fingerprint.
            let key = |number: &u64| TraceKey(number << 31);
            let (file, mut indexes) = (SpilledIndexes::default(), Vec::new());
            let keys = Vec::from_iter(wanted.iter().map(key));
            for list in lists {
                let mut writer = SortedFileWriter::default();
                list.iter().for_each(|it| writer.value_of(key(it)).extend([0; 900]));
                let (_, index) = writer.finish();
                indexes.push((file.add(&index).unwrap(), index));
                indexes.drain(..indexes.len().saturating_sub(2));
                for (spilled, whole) in &indexes {
                    let find = |it: &FileIndex| (it.find(&keys), it.pages_bytes());
                    let expected = Some(find(whole)).filter(|it| !it.0.is_empty());
                    prop_assert_eq!(spilled.part_for(&keys).unwrap().as_ref().map(find), expected);
                }
            }
            prop_assert!(file.0.lock().unwrap().count <= 3 * (4 + 2), "dropped indexes keep their blocks");
        }
    }
}
