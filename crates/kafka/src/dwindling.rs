//! Bytes that give their memory back as they are read.
//!
//! A reader copies each record out of its batch. The smallest budget has no room for the largest record twice.

use std::io::{self, BufRead, Read};

use bytes::{Buf, Bytes};

/// Fewer bytes than this are kept to their end, as that costs no copy.
const LARGE_BYTES_MIN: usize = 4 << 20;
/// The memory is given back in about so many steps, each of which moves the rest.
const STEPS: usize = 8;

pub struct Dwindling {
    bytes: Bytes,
    /// The rest is moved once it has no more than this length.
    moved_at: Option<usize>,
    step_bytes: usize,
}

impl Dwindling {
    /// Whether `bytes` are worth it. Memory that others share cannot be given back.
    pub fn suits(bytes: &Bytes) -> bool {
        bytes.len() >= LARGE_BYTES_MIN && bytes.is_unique()
    }

    pub fn new(bytes: Bytes) -> Self {
        let step_bytes = bytes.len() / STEPS;
        Self { moved_at: Self::suits(&bytes).then(|| bytes.len() - step_bytes), step_bytes, bytes }
    }
}

impl BufRead for Dwindling {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        Ok(&self.bytes)
    }

    fn consume(&mut self, count: usize) {
        self.bytes.advance(count);
        if self.moved_at.is_some_and(|it| self.bytes.len() <= it) {
            // This reuses the allocation, as nothing else refers to it.
            let mut rest = Vec::from(std::mem::take(&mut self.bytes));
            rest.shrink_to_fit();
            self.moved_at = (!rest.is_empty()).then(|| rest.len().saturating_sub(self.step_bytes));
            self.bytes = rest.into();
        }
    }
}

impl Read for Dwindling {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(buffer)?;
        self.consume(count);
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_reads_the_same_and_keeps_little_more_than_its_rest() {
        let content = Vec::from_iter((0..LARGE_BYTES_MIN + 1_000).map(|at| (at % 251) as u8));
        let bytes = Bytes::from(content.clone()).slice(100..content.len() - 100);
        let (mut reader, mut read) = (Dwindling::new(bytes), vec![0; LARGE_BYTES_MIN]);
        read.chunks_mut(64 << 10).for_each(|it| reader.read_exact(it).unwrap());
        assert!(read == content[100..][..LARGE_BYTES_MIN]);
        let rest = Vec::from(reader.bytes);
        assert!(rest == content[100 + LARGE_BYTES_MIN..][..800]);
        assert!(rest.capacity() <= reader.step_bytes);
    }
}
