//! The bytes that were fetched last. Nearly all pulls are for those, and to fetch again is dear.

use std::ops::Range;

/// A ring of bytes from any streams. The oldest are overwritten, so nothing is ever freed.
#[derive(Debug)]
pub struct Recent {
    ring: Vec<u8>,
    ring_bytes: usize,
    /// How much was ever pushed.
    pushed_bytes: u64,
}

/// Where a block's bytes went in a [`Recent`].
#[derive(Debug, Default)]
pub struct Kept(Vec<Stretch>);

#[derive(Debug)]
struct Stretch {
    in_block: Range<usize>,
    pushed_at: u64,
}

impl Kept {
    pub fn heap_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Stretch>()
    }
}

impl Recent {
    /// An empty ring. It takes its memory as it fills.
    pub fn new(ring_bytes: usize) -> Self {
        Self {
            ring: Vec::with_capacity(ring_bytes),
            ring_bytes: ring_bytes.max(1),
            pushed_bytes: 0,
        }
    }

    /// Keeps `bytes`, which lie at `start` in their block and after those that `kept` knows of.
    pub(crate) fn push(&mut self, kept: &mut Kept, start: usize, mut bytes: &[u8]) {
        let (in_block, pushed_at) = (start..start + bytes.len(), self.pushed_bytes);
        match kept.0.last_mut() {
            _ if bytes.is_empty() => {}
            Some(last)
                if last.in_block.end == start
                    && last.pushed_at + last.in_block.len() as u64 == pushed_at =>
            {
                last.in_block.end = in_block.end;
            }
            _ => kept.0.push(Stretch { in_block, pushed_at }),
        }
        while !bytes.is_empty() {
            let at = (self.pushed_bytes % self.ring_bytes as u64) as usize;
            let piece;
            (piece, bytes) = bytes.split_at(bytes.len().min(self.ring_bytes - at));
            if self.ring.len() < self.ring_bytes {
                self.ring.extend_from_slice(piece);
            } else {
                self.ring[at..at + piece.len()].copy_from_slice(piece);
            }
            self.pushed_bytes += piece.len() as u64;
        }
    }

    /// Fills `buffer` from `start` of a block on. Returns whether all of that was still here.
    pub(crate) fn read_at(&self, kept: &Kept, mut start: usize, mut buffer: &mut [u8]) -> bool {
        while !buffer.is_empty() {
            let stretch = kept.0.get(kept.0.partition_point(|other| other.in_block.end <= start));
            let stretch = stretch.filter(|stretch| stretch.in_block.start <= start);
            let Some(Stretch { in_block, pushed_at }) = stretch else { return false };
            let pushed_at = pushed_at + (start - in_block.start) as u64;
            if self.pushed_bytes - pushed_at > self.ring_bytes as u64 {
                return false;
            }
            let at = (pushed_at % self.ring_bytes as u64) as usize;
            let bytes = buffer.len().min(in_block.end - start).min(self.ring_bytes - at);
            let (piece, rest) = buffer.split_at_mut(bytes);
            piece.copy_from_slice(&self.ring[at..at + bytes]);
            (start, buffer) = (start + bytes, rest);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_newest_bytes_are_found_and_no_wrong_ones(
            ring_bytes in 1..200usize,
            pushes in prop::collection::vec((0..2usize, 0..3usize, any::<Vec<u8>>()), 1..9),
        ) {
            let mut recent = Recent::new(ring_bytes);
            let mut blocks: [(Kept, Vec<u8>); 2] = Default::default();
            for (block, unkept, bytes) in pushes {
                let (kept, all) = &mut blocks[block];
                all.extend(vec![0; unkept / 2]);
                recent.push(kept, all.len(), &bytes);
                all.extend(&bytes);
                for start in 0..all.len() {
                    let mut read = vec![0; all.len() - start];
                    if recent.read_at(kept, start, &mut read) {
                        prop_assert_eq!(&read, &all[start..]);
                    } else {
                        prop_assert!(read.len() > bytes.len().min(ring_bytes));
                    }
                }
            }
        }
    }
}
