//! An append-only sequence of bytes, of which the newest are in memory and the older ones in temporary files.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};

/// Memory is taken, and is written to a file, in pieces of at most this size.
const SEGMENT_BYTES_MAX: usize = 256 << 10;
/// Room on the disk is given back in steps of this size.
const FILE_BYTES: u64 = 64 << 20;

/// Some bytes of an arena.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The offset of the first byte.
    pub start: u64,
    /// The length.
    pub bytes: u32,
}

impl Extent {
    /// The offset after the last byte.
    pub fn end(self) -> u64 {
        self.start + u64::from(self.bytes)
    }
}

/// See the [module](self). All its memory is in equal pieces, so the allocator wastes none of it.
pub struct Arena {
    segment_bytes: usize,
    memory_bytes_max: usize,
    /// All are full but the last.
    segments: VecDeque<Vec<u8>>,
    /// Where the first of them starts.
    memory_from: u64,
    end: u64,
    /// By their start divided by [`FILE_BYTES`].
    files: BTreeMap<u64, File>,
    /// One that is forgotten. Writing over it costs less than having the kernel clear fresh pages.
    spare_file: Option<File>,
}

impl Arena {
    /// An empty arena that keeps about `memory_bytes` in memory, until it is told otherwise.
    pub fn new(memory_bytes: usize) -> Self {
        let segment_bytes = (memory_bytes / 32).next_power_of_two().clamp(64, SEGMENT_BYTES_MAX);
        let (segments, memory_from, end, files, spare_file) = Default::default();
        Self {
            segment_bytes,
            memory_bytes_max: memory_bytes,
            segments,
            memory_from,
            end,
            files,
            spare_file,
        }
    }

    /// It keeps to this as it is appended to.
    pub fn set_memory(&mut self, bytes: usize) {
        self.memory_bytes_max = bytes;
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.segments.len() * self.segment_bytes
    }

    /// Whether all from `start` on is in memory, until more is appended.
    pub fn is_in_memory(&self, start: u64) -> bool {
        start >= self.memory_from
    }

    /// Where the next byte goes.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// Adds `bytes` at the end, and says where they lie.
    #[inline]
    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<Extent> {
        let extent = Extent { start: self.end, bytes: bytes.len() as u32 };
        while !bytes.is_empty() {
            if self.segments.back().is_none_or(|last| last.len() == self.segment_bytes) {
                self.add_segment()?;
            }
            let last = self.segments.back_mut().expect("there is one");
            let fitting = bytes.len().min(self.segment_bytes - last.len());
            last.extend_from_slice(bytes.split_off(..fitting).expect("it has so many"));
        }
        self.end = extent.end();
        Ok(extent)
    }

    #[cold]
    fn add_segment(&mut self) -> io::Result<()> {
        let mut spare = Vec::new();
        while self.bytes() + self.segment_bytes > self.memory_bytes_max
            && let Some(oldest) = self.segments.pop_front()
        {
            let file = match self.files.entry(self.memory_from / FILE_BYTES) {
                std::collections::btree_map::Entry::Occupied(file) => file.into_mut(),
                std::collections::btree_map::Entry::Vacant(place) => {
                    place.insert(self.spare_file.take().map_or_else(tempfile::tempfile, Ok)?)
                }
            };
            file.write_all_at(&oldest, self.memory_from % FILE_BYTES)?;
            (self.memory_from, spare) = (self.memory_from + oldest.len() as u64, oldest);
        }
        spare.clear();
        spare.reserve_exact(self.segment_bytes);
        self.segments.push_back(spare);
        Ok(())
    }

    /// Appends the bytes of `extent`, which must not be forgotten, to `out`.
    pub fn read(&self, extent: Extent, out: &mut Vec<u8>) -> io::Result<()> {
        out.reserve(extent.bytes as usize);
        let mut at = extent.start;
        while at < extent.end() {
            let before = out.len();
            if let Some(offset) = at.checked_sub(self.memory_from).map(|it| it as usize) {
                let segment =
                    &self.segments[offset / self.segment_bytes][offset % self.segment_bytes..];
                out.extend_from_slice(&segment[..segment.len().min((extent.end() - at) as usize)]);
            } else {
                let until =
                    extent.end().min(self.memory_from).min((at + 1).next_multiple_of(FILE_BYTES));
                out.resize(before + (until - at) as usize, 0);
                self.files[&(at / FILE_BYTES)]
                    .read_exact_at(&mut out[before..], at % FILE_BYTES)?;
            }
            at += (out.len() - before) as u64;
        }
        Ok(())
    }

    /// Gives back the memory and the files that have only bytes before `start`.
    pub fn forget_before(&mut self, start: u64) {
        while self.memory_from + self.segment_bytes as u64 <= start
            && self.segments.pop_front().is_some()
        {
            self.memory_from += self.segment_bytes as u64;
        }
        match start >= self.memory_from {
            true => (self.files, self.spare_file) = Default::default(),
            false => {
                for (_, file) in self.files.extract_if(..start / FILE_BYTES, |_, _| true) {
                    self.spare_file = Some(file);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn what_is_not_forgotten_reads_back_wherever_it_is(
            steps in prop::collection::vec((0..700usize, 0..600usize, prop::bool::weighted(0.1)), 1..40),
        ) {
            let (mut arena, mut kept) = (Arena::new(0), VecDeque::<(Extent, Vec<u8>)>::new());
            for (number, (length, memory_bytes, forgets)) in steps.into_iter().enumerate() {
                arena.set_memory(memory_bytes);
                let bytes = Vec::from_iter((number..number + length).map(|it| it as u8));
                kept.push_back((arena.append(&bytes).unwrap(), bytes));
                if forgets {
                    kept.drain(..kept.len() / 2);
                    arena.forget_before(kept[0].0.start);
                }
                for (extent, bytes) in &kept {
                    let mut read = Vec::new();
                    arena.read(*extent, &mut read).unwrap();
                    prop_assert_eq!(&read, bytes);
                }
            }
        }
    }
}
