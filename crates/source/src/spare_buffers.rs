//! The buffers into which records are decompressed, kept from one record to the next.
//!
//! A new buffer of megabytes costs about as much as decompressing into it, since the kernel must map and clear each page. Several
//! threads decompress at once, and records differ in size a thousandfold, so there are several buffers of each size.

/// A buffer serves only records that fill at least this part of it. One that had served a far smaller record would have to be
/// cleared before it serves a large one again.
const FILLED_DIVISOR_MAX: usize = 2;
/// Each search goes through all buffers.
const BUFFERS_MAX: usize = 64;

/// Buffers that are not in use, with the one that was used longest ago first.
#[derive(Debug, Default)]
pub struct SpareBuffers {
    bytes_max: usize,
    buffers: Vec<Vec<u8>>,
}

impl SpareBuffers {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, buffers: Vec::new() }
    }

    /// The most recently used buffer that suits a record of so many `bytes`.
    pub fn take(&mut self, bytes: usize) -> Option<Vec<u8>> {
        let suits = |buffer: &Vec<u8>| {
            (buffer.capacity() / FILLED_DIVISOR_MAX..=buffer.capacity()).contains(&bytes)
        };
        Some(self.buffers.remove(self.buffers.iter().rposition(suits)?))
    }

    /// Keeps `buffer`, in place of the oldest ones if need be. One that would take over half of the memory is dropped.
    pub fn give_back(&mut self, buffer: Vec<u8>) {
        if !(1..=self.bytes_max / 2).contains(&buffer.capacity()) {
            return;
        }
        self.buffers.push(buffer);
        while self.buffers.len() > BUFFERS_MAX || self.bytes() > self.bytes_max {
            self.buffers.remove(0);
        }
    }

    fn bytes(&self) -> usize {
        self.buffers.iter().map(Vec::capacity).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_several_threads_finds_a_buffer_of_about_its_size() {
        let mut spares = SpareBuffers::new(10_000);
        [1_000, 1_000, 100].into_iter().for_each(|bytes| spares.give_back(vec![0; bytes]));
        let mut take = |bytes| spares.take(bytes).map(|buffer| buffer.capacity());
        assert_eq!([take(1_001), take(400)], [None, None]);
        assert_eq!([take(900), take(90), take(600)], [Some(1_000), Some(100), Some(1_000)]);
        assert_eq!(take(900), None);
    }

    #[test]
    fn the_buffers_stay_within_their_memory() {
        let mut spares = SpareBuffers::new(1_000);
        [400, 300, 450, 501].into_iter().for_each(|bytes| spares.give_back(vec![0; bytes]));
        assert_eq!(spares.bytes(), 750);
    }
}
