//! Keeps the filters of sorted files in a temporary file, once they no longer fit the memory.
//!
//! Every new error is looked up in the records of a whole day, and nearly always in vain. Without its filter at hand, a
//! file's whole index would be fetched from the store for each such lookup. Here a key costs one local read of a block, and
//! memory holds only the first fingerprint of each block, which is a 128th of the filter.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use etg_span::TraceKey;

const BLOCK_LENGTH: usize = 256;
const BLOCK_BYTES: usize = BLOCK_LENGTH * size_of::<u32>();

/// The temporary file of one table, in equal blocks. Those of a dropped filter are used again.
#[derive(Default)]
pub struct FilterFile(Arc<Mutex<Blocks>>);

#[derive(Default)]
struct Blocks {
    file: Option<File>,
    count: u32,
    free: Vec<u32>,
}

/// The sorted fingerprints of one sorted file.
pub struct Filter {
    file: Arc<Mutex<Blocks>>,
    /// The first fingerprint of each block, and the block's number in the file.
    blocks: Vec<(u32, u32)>,
}

impl FilterFile {
    /// Stores a sorted list of `fingerprints`.
    pub fn add(&self, fingerprints: &[u32]) -> io::Result<Filter> {
        let blocks = Vec::with_capacity(fingerprints.len().div_ceil(BLOCK_LENGTH));
        let mut filter = Filter { file: self.0.clone(), blocks };
        for some in fingerprints.chunks(BLOCK_LENGTH) {
            let mut block = [some[some.len() - 1]; BLOCK_LENGTH];
            block[..some.len()].copy_from_slice(some);
            let number = self.0.lock().unwrap().write(bytemuck::bytes_of(&block))?;
            filter.blocks.push((some[0], number));
        }
        Ok(filter)
    }

    /// The memory that it and its filters take.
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

impl Filter {
    /// Whether the sorted file may have one of the sorted `keys`.
    pub fn may_have_any(&self, keys: &[TraceKey]) -> io::Result<bool> {
        let Some(file) = &self.file.lock().unwrap().file else { return Ok(false) };
        let (mut block, mut loaded) = ([0u32; BLOCK_LENGTH], None);
        for wanted in keys.iter().map(|key| key.fingerprint().0) {
            let Some(&(_, number)) =
                self.blocks[..self.blocks.partition_point(|it| it.0 <= wanted)].last()
            else {
                continue;
            };
            if loaded.replace(number) != Some(number) {
                file.read_exact_at(
                    bytemuck::bytes_of_mut(&mut block),
                    u64::from(number) * BLOCK_BYTES as u64,
                )?;
            }
            if block.binary_search(&wanted).is_ok() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Drop for Filter {
    fn drop(&mut self) {
        self.file.lock().unwrap().free.extend(self.blocks.iter().map(|it| it.1));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_filter_has_exactly_its_fingerprints_whichever_blocks_it_gets(
            lists in prop::collection::vec(prop::collection::vec(0..3_000u32, 0..900), 1..6),
            wanted in prop::collection::btree_set(0..3_000u32, 0..4),
        ) {
            let (file, mut filters) = (FilterFile::default(), Vec::new());
            let keys = Vec::from_iter(wanted.iter().map(|&it| TraceKey(u64::from(it) << 32)));
            for mut list in lists {
                list.sort_unstable();
                filters.push((file.add(&list).unwrap(), list));
                filters.drain(..filters.len().saturating_sub(2));
                for (filter, list) in &filters {
                    prop_assert_eq!(filter.may_have_any(&keys).unwrap(), list.iter().any(|it| wanted.contains(it)));
                }
            }
            prop_assert!(file.0.lock().unwrap().count <= 3 * 4, "dropped filters keep their blocks");
        }
    }
}
