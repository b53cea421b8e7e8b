//! Decompressing zstd within a memory budget that all readers of a topic share.
//!
//! A decoder keeps as much of its output as the producer's window says, which Java's highest level
//! sets to 128 MiB for even the smallest batch. But it touches that memory only as it decompresses.
//! So the library reads a batch unless both its window and its content are larger than the budget. Such
//! a batch cannot be skipped. It goes to `spilling`, a decoder that keeps its window in a file, and that
//! parses with `block` and `entropy`. The library tolerates more malformed input than that. So the budget is never more than
//! the smallest collector's, and all collectors read a batch alike.
//!
//! Only one decoder at a time may have produced more than [`SMALL_BYTES`]. A reader that gets that
//! far frees the previous such decoder, whose owner starts its batch again when it next reads. That
//! is rare, as a reader seldom pauses within a batch. Waiting for a turn instead could deadlock with
//! the other locks that readers hold. So a batch is kept to its end: in a file, if it has more than half of the budget.

mod block;
mod compressed;
mod entropy;
mod spilling;

use std::io::{self, Read};
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;

use self::compressed::Compressed;
use self::spilling::SpillingDecoder;

/// The largest window that the library takes.
const WINDOW_LOG_MAX: u32 = 30;
/// That of zstd's level 19, and an eighth of the smallest collector's memory.
const BUDGET_LOG_MAX: u32 = 23;
const SMALL_BYTES: u64 = 512 << 10;

type Decoder = Box<dyn Read + Send>;
type Slot = Mutex<Option<Decoder>>;

pub struct ZstdBudget {
    window_log_max: u32,
    /// A larger batch is kept in a file.
    batch_bytes_max: usize,
    large_decoder: Mutex<Weak<Slot>>,
}

impl ZstdBudget {
    pub fn new(window_bytes_max: u64) -> Arc<Self> {
        let window_log_max = window_bytes_max.max(SMALL_BYTES).ilog2().min(BUDGET_LOG_MAX);
        let batch_bytes_max = (window_bytes_max / 2) as usize;
        Arc::new(Self { window_log_max, batch_bytes_max, large_decoder: Mutex::default() })
    }

    fn give_to(&self, decoder: &Arc<Slot>) {
        let mut large = self.large_decoder.lock().unwrap();
        if let Some(other) = large.upgrade().filter(|other| !Arc::ptr_eq(other, decoder)) {
            *other.lock().unwrap() = None;
        }
        *large = Arc::downgrade(decoder);
    }
}

pub struct Zstd {
    compressed: Compressed,
    budget: Arc<ZstdBudget>,
    decoder: Arc<Slot>,
    produced_bytes: u64,
    /// Whether the library has refused a window.
    spills: bool,
}

impl Zstd {
    pub fn new(compressed: Bytes, budget: Arc<ZstdBudget>) -> Self {
        let compressed = Compressed::InMemory(compressed);
        Self { compressed, budget, decoder: Arc::default(), produced_bytes: 0, spills: false }
    }

    /// A new decoder that has got as far as the last.
    fn restart(&self, window_log_max: u32) -> io::Result<Decoder> {
        let mut decoder: Decoder = if self.spills {
            // The other half of the budget is for the block that it works on.
            let memory_bytes = 1 << self.budget.window_log_max >> 1;
            Box::new(SpillingDecoder::new(self.compressed.reader(), memory_bytes))
        } else {
            let mut decoder = zstd::Decoder::with_buffer(self.compressed.reader())?;
            decoder.window_log_max(window_log_max)?;
            Box::new(decoder)
        };
        io::copy(&mut decoder.by_ref().take(self.produced_bytes), &mut io::sink())?;
        Ok(decoder)
    }

    fn decompress(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.compressed.len() > self.budget.batch_bytes_max {
            self.compressed.move_to_file()?;
        }
        if self.produced_bytes >= SMALL_BYTES {
            self.budget.give_to(&self.decoder);
        }
        // Any window will do until the output is as large as the budget. Starting again at that point
        // lets the library check the window, and that of each further frame.
        let budget_bytes = 1 << self.budget.window_log_max;
        let (window_log_max, bytes_max) = match self.produced_bytes < budget_bytes {
            true => (WINDOW_LOG_MAX, budget_bytes - self.produced_bytes),
            false => (self.budget.window_log_max, u64::MAX),
        };
        let mut slot = self.decoder.lock().unwrap();
        let mut decoder = match slot.take().filter(|_| self.produced_bytes != budget_bytes) {
            Some(decoder) => decoder,
            None => self.restart(window_log_max)?,
        };
        let bytes = decoder.by_ref().take(bytes_max).read(buffer)?;
        self.produced_bytes += bytes as u64;
        *slot = Some(decoder);
        Ok(bytes)
    }
}

impl Read for Zstd {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.decompress(buffer) {
            Err(error) if error.to_string().contains("too much memory") => {
                self.spills = true;
                self.decompress(buffer)
            }
            read => read,
        }
    }
}

/// Whether a decoder's `error` is due to this machine, and not to its input.
pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::OutOfMemory)
        || error.to_string().contains("not enough memory")
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const MIB: usize = 1 << 20;

    /// Compresses a frame for each window and length, and reads them back with a budget of 1 MiB.
    /// Returns whether that took a file.
    fn round_trip(frames: &[(u32, usize)]) -> io::Result<bool> {
        let (mut compressed, mut content, mut output) = (Vec::new(), Vec::new(), Vec::new());
        for &(window_log, bytes) in frames {
            let start = content.len();
            content.extend((start..start + bytes).map(|at| (at % 251) as u8));
            let mut encoder = zstd::Encoder::new(&mut compressed, 1)?;
            encoder.window_log(window_log)?;
            encoder.write_all(&content[start..])?;
            encoder.finish()?;
        }
        let mut zstd = Zstd::new(compressed.into(), ZstdBudget::new(MIB as u64));
        zstd.by_ref().take(content.len() as u64).read_to_end(&mut output)?;
        assert!(output == content);
        Ok(zstd.spills)
    }

    #[test]
    fn only_a_large_window_that_is_filled_is_spilled() {
        assert!(!round_trip(&[(20, 5 * MIB)]).unwrap());
        assert!(!round_trip(&[(27, MIB - 1)]).unwrap());
        for frames in [&[(21, MIB + 1)][..], &[(20, 2 * MIB), (27, 2 * MIB)]] {
            assert!(round_trip(frames).unwrap());
        }
    }

    /// A batch that is in a topic cannot be refused. The work would stop at it.
    #[test]
    fn a_batch_that_fills_a_window_beyond_the_budget_is_read_all_the_same() {
        round_trip(&[(27, 3 * MIB)]).unwrap();
    }

    /// The smallest collector has no room for the largest record beside most of its size again.
    #[test]
    fn a_large_batch_is_freed_as_it_is_read() {
        let noise = |at: u64| (at.wrapping_mul(at).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8;
        let mut content = Vec::from_iter((0..16 * MIB as u64).map(noise));
        let compressed = zstd::encode_all(&content[..], 1).unwrap();
        let mut zstd = Zstd::new(compressed.into(), ZstdBudget::new(8 * MIB as u64));
        zstd.read_exact(&mut content[..15 * MIB]).unwrap();
        assert!(zstd.compressed.len() < 8 * MIB, "the batch is held beside its record");
    }

    #[test]
    fn a_batch_in_a_file_reads_the_same_with_either_decoder() {
        let mut rng = fastrand::Rng::with_seed(0);
        let content = Vec::from_iter((0..3 * MIB).map(|_| rng.alphanumeric() as u8));
        for window_log in [20, 22] {
            let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
            encoder.window_log(window_log).and_then(|()| encoder.write_all(&content)).unwrap();
            let mut zstd = Zstd::new(encoder.finish().unwrap().into(), ZstdBudget::new(MIB as u64));
            let mut output = Vec::new();
            zstd.read_to_end(&mut output).unwrap();
            assert!(output == content);
            assert_eq!((zstd.compressed.len(), zstd.spills), (0, window_log > 20));
        }
    }

    #[test]
    fn of_two_large_batches_only_one_has_a_decoder_and_both_read_right() {
        let content = Vec::from_iter((0..3 * MIB).map(|at| (at % 251) as u8));
        let compressed = Bytes::from(zstd::encode_all(&content[..], 1).unwrap());
        let budget = ZstdBudget::new(MIB as u64);
        let mut readers = [(); 2].map(|()| Zstd::new(compressed.clone(), budget.clone()));
        let mut output = vec![0; MIB / 4];
        for (step, expected) in content.chunks(output.len()).enumerate() {
            for reader in &mut readers {
                reader.read_exact(&mut output).unwrap();
                assert!(output == expected);
            }
            let decoders = readers.iter().filter(|it| it.decoder.lock().unwrap().is_some());
            assert_eq!(decoders.count(), if step < 2 { 2 } else { 1 });
        }
    }
}
