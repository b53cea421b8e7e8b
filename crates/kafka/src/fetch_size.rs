//! How many bytes to ask of a partition.
//!
//! A fetch names where it starts and how many bytes it wants, but not where to stop. Whatever lies
//! beyond the interval is wasted. So is the last batch of a reply, if the broker has cut it off at the
//! size that was asked for. But the first batch of a reply always comes whole. The size is therefore
//! estimated from earlier fetches: a whole number of batches, and no more than the offsets that are
//! left will take.

use std::io;

use bytes::Bytes;

use crate::batch::Outline;

/// What is asked of a partition of which nothing is known. Batches up to this size count as small.
const SMALL_BYTES: usize = 64 << 10;
/// An estimate for the rest of an interval is raised by at least this much. If it fell short, the
/// last batch would be fetched twice.
const MARGIN_BYTES: usize = 2 << 10;
/// Batches of uneven size end anywhere, and half of one is wasted on average. Unless so many of them
/// fit into a fetch, they are fetched one at a time.
const UNEVEN_BATCHES_MIN: usize = 4;
/// Batches count as even once so many in a row were within an eighth of the largest.
const EVEN_BATCHES_MIN: usize = 8;

/// What earlier fetches have shown of a partition.
#[derive(Default)]
pub struct FetchSizer {
    /// The size of the largest recent batch.
    batch_bytes: usize,
    even_batches: usize,
    /// Of the batches that were fetched, and of the records that were read out of them.
    fetched: Density,
    read: Density,
}

/// Recent sums, in which each fetch counts a third more than the one before.
#[derive(Default)]
struct Density {
    bytes: f64,
    offsets: f64,
}

impl Density {
    fn add(&mut self, bytes: usize, offsets: u64, old_weight: f64) {
        self.bytes = self.bytes * old_weight + bytes as f64;
        self.offsets = self.offsets * old_weight + offsets as f64;
    }

    fn bytes_per_offset(&self) -> f64 {
        self.bytes.max(1.0) / self.offsets.max(1.0)
    }
}

impl FetchSizer {
    /// The size of a fetch for up to `offsets_left` offsets, and about `wanted_bytes` once they are
    /// decompressed.
    pub fn size(&self, offsets_left: u64, wanted_bytes: usize, bytes_max: usize) -> usize {
        if offsets_left == 0 {
            return 0;
        } else if self.batch_bytes == 0 {
            return SMALL_BYTES.min(wanted_bytes);
        }
        let wire_bytes = |offsets: f64| (offsets * self.fetched.bytes_per_offset()) as usize;
        let wanted = wire_bytes(wanted_bytes as f64 / self.read.bytes_per_offset());
        // A fetch that is a few bytes short of its last batch would waste all of that batch.
        let room = self.batch_bytes + self.batch_bytes / 32;
        let rest = match wire_bytes(offsets_left as f64).min(bytes_max) {
            // The interval may end within a batch, which is of use only if it comes whole.
            rest if rest > self.batch_bytes => rest.div_ceil(self.batch_bytes) * room,
            rest => rest + rest / 16,
        } + MARGIN_BYTES;
        if rest <= bytes_max.min(wanted.saturating_add(wanted / 32 + room + MARGIN_BYTES)) {
            return rest;
        }
        let batches_min =
            if self.even_batches >= EVEN_BATCHES_MIN { 2 } else { UNEVEN_BATCHES_MIN };
        match wanted.div_ceil(self.batch_bytes).min(bytes_max / room) {
            batches if batches < batches_min && self.batch_bytes > SMALL_BYTES => 1,
            batches => batches.max(1) * room,
        }
    }

    /// Takes note of what was `fetched`, and removes a last batch that is cut off. Returns the offset
    /// at which the whole batches end, or 0 if there are none.
    pub fn note_fetch(&mut self, fetched: &mut Bytes) -> io::Result<u64> {
        let (mut bytes, mut offsets, mut end, mut largest) = (0, 0, 0, 0);
        while let Some(batch) = Outline::of(&fetched[bytes..])? {
            let is_even = batch.wire_bytes.abs_diff(self.batch_bytes) <= self.batch_bytes / 8;
            self.even_batches = if is_even { self.even_batches + 1 } else { 0 };
            bytes += batch.wire_bytes;
            offsets += batch.offsets.end - batch.offsets.start;
            (end, largest) = (batch.offsets.end, batch.wire_bytes.max(largest));
        }
        fetched.truncate(bytes);
        if bytes > 0 {
            self.batch_bytes = largest.max(self.batch_bytes / 4 * 3);
            self.fetched.add(bytes, offsets, 0.75);
            self.read.add(0, 0, 0.75);
        }
        Ok(end)
    }

    pub fn note_read(&mut self, bytes: usize, offsets: u64) {
        self.read.add(bytes, offsets, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_batches_come_several_at_a_time_if_they_are_even_or_many_fit() {
        let density = || Density { bytes: 1_000.0, offsets: 1.0 };
        let mut sizer = FetchSizer {
            batch_bytes: 900_000,
            even_batches: 0,
            fetched: density(),
            read: density(),
        };
        assert_eq!(sizer.size(1 << 20, 8 << 20, 2 << 20), 1);
        assert_eq!(sizer.size(1 << 20, 8 << 20, 8 << 20), 9 * 928_125);
        sizer.even_batches = EVEN_BATCHES_MIN;
        assert_eq!(sizer.size(1 << 20, 8 << 20, 2 << 20), 2 * 928_125);
        assert!((10_000..13_000).contains(&sizer.size(10, 8 << 20, 2 << 20)), "only what is left");
    }
}
