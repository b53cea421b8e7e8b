//! Unpacking zstd within a budget.
//!
//! A decoder keeps as much history as the producer's window says, which Java's highest level sets to
//! 128 MiB for even the smallest batch. But it touches that memory only as it unpacks. So a batch is
//! refused only if both its window and its content are too large.

use std::io::{self, Cursor, Read};

use bytes::Bytes;

use crate::failure;

/// The largest window that the library takes.
const WINDOW_LOG_MAX: u32 = 30;

pub struct Zstd {
    packed: Bytes,
    window_log_max: u32,
    /// First one that takes any window, for as much as the largest that we can afford.
    decoder: io::Take<zstd::Decoder<'static, Cursor<Bytes>>>,
}

impl Zstd {
    pub fn new(packed: Bytes, history_bytes_max: u64) -> io::Result<Self> {
        let window_log_max = history_bytes_max.ilog2().min(WINDOW_LOG_MAX);
        let decoder = decoder(&packed, WINDOW_LOG_MAX)?.take(1 << window_log_max);
        Ok(Self { packed, window_log_max, decoder })
    }

    fn unpack(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.decoder.limit() == 0 {
            // Starting anew lets the library check the window, and that of each further frame.
            self.decoder = decoder(&self.packed, self.window_log_max)?.take(u64::MAX);
            io::copy(&mut self.decoder.by_ref().take(1 << self.window_log_max), &mut io::sink())?;
        }
        self.decoder.read(buffer)
    }
}

impl Read for Zstd {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.unpack(buffer).map_err(|error| match error.to_string().contains("too much memory") {
            true => failure(format!(
                "a batch has a zstd window of over {} MiB, and fills it; give collectors a --memory \
                 of eight times that window (1GiB for zstd's level 22), and lower the producer's level",
                1 << self.window_log_max >> 20
            )),
            false => error,
        })
    }
}

fn decoder(
    packed: &Bytes,
    window_log_max: u32,
) -> io::Result<zstd::Decoder<'static, Cursor<Bytes>>> {
    let mut decoder = zstd::Decoder::with_buffer(Cursor::new(packed.clone()))?;
    decoder.window_log_max(window_log_max)?;
    Ok(decoder)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const MIB: usize = 1 << 20;

    /// Packs a frame for each window and length, and reads them back with 1 MiB of history.
    fn round_trip(frames: &[(u32, usize)]) -> io::Result<()> {
        let (mut packed, mut content, mut unpacked) = (Vec::new(), Vec::new(), Vec::new());
        for &(window_log, bytes) in frames {
            let start = content.len();
            content.extend((start..start + bytes).map(|at| (at % 251) as u8));
            let mut encoder = zstd::Encoder::new(&mut packed, 1)?;
            encoder.window_log(window_log)?;
            encoder.write_all(&content[start..])?;
            encoder.finish()?;
        }
        let mut zstd = Zstd::new(packed.into(), MIB as u64)?;
        zstd.by_ref().take(content.len() as u64).read_to_end(&mut unpacked)?;
        assert!(unpacked == content);
        Ok(())
    }

    #[test]
    fn only_a_large_window_that_is_filled_is_refused() {
        round_trip(&[(20, 5 * MIB)]).unwrap();
        round_trip(&[(27, MIB - 1)]).unwrap();
        for frames in [&[(21, MIB + 1)][..], &[(20, 2 * MIB), (27, 2 * MIB)]] {
            assert!(round_trip(frames).unwrap_err().to_string().contains("over 1 MiB"));
        }
    }
}
