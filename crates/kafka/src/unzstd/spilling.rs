//! A zstd decoder that keeps most of its window in a temporary file.
//!
//! The library can keep a window only in memory. A mapped file would not help, as its pages count as the process's
//! own once they are touched, and a single block can touch them all. This decoder is slower, so it gets only the
//! batches that the library cannot read within the budget. It does not verify a frame's checksum, as a batch has
//! its own.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use bytes::{Buf, Bytes};

use super::block::{BLOCK_BYTES_MAX, Parser};
use super::entropy::take_number;
use crate::failure;

const FRAME_MAGIC: u64 = 0xfd2f_b528;
/// Its lowest four bits may be anything.
const SKIPPABLE_MAGIC: u64 = 0x184d_2a50;
/// It bounds the file, whatever window a frame claims. The library can neither write nor read a match from further back.
const WINDOW_BYTES_MAX: u64 = 1 << 31;
const PAGE_BYTES: usize = 4 << 10;
/// A match at one of the three recent offsets takes next to no input, so it must not cost a read of the file.
const CACHED_PAGES: usize = 8;

pub struct SpillingDecoder {
    input: Bytes,
    /// `None` between frames.
    frame: Option<Frame>,
    window: Window,
    /// So many of the window's newest bytes are yet to be handed out. They are all of one block.
    unread_bytes: usize,
}

struct Frame {
    parser: Parser,
    window_bytes: usize,
    checksum_bytes: usize,
}

impl SpillingDecoder {
    /// It keeps about `memory_bytes` of the window in memory.
    pub fn new(input: Bytes, memory_bytes: usize) -> Self {
        let window =
            Window { kept_bytes: BLOCK_BYTES_MAX.max(memory_bytes / 2), ..Window::default() };
        Self { input, frame: None, window, unread_bytes: 0 }
    }

    /// Takes a frame's header or a block off the input.
    fn step(&mut self) -> io::Result<()> {
        let mut input = &self.input[..];
        if let Some(frame) = &mut self.frame {
            let block = frame.parser.block(&mut input).ok_or_else(malformed)?;
            self.window.spill().map_err(no_room)?;
            let (before, mut literals) = (self.window.newest.len(), &block.literals[..]);
            for sequence in block.sequences {
                let taken = literals.split_off(..sequence.literal_bytes).ok_or_else(malformed)?;
                self.window.newest.extend(taken);
                self.window.repeat(sequence.offset, sequence.match_bytes)?;
            }
            self.window.newest.extend(literals);
            self.unread_bytes = self.window.newest.len() - before;
            if block.is_last {
                input.split_off(..frame.checksum_bytes).ok_or_else(malformed)?;
                self.frame = None;
            }
        } else {
            self.frame = Frame::read(&mut input).ok_or_else(malformed)?;
            self.window.reset(self.frame.as_ref().map_or(0, |frame| frame.window_bytes));
        }
        self.input.advance(self.input.len() - input.len());
        Ok(())
    }
}

impl Read for SpillingDecoder {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread_bytes == 0 && (self.frame.is_some() || !self.input.is_empty()) {
            self.step()?;
        }
        let newest = &self.window.newest;
        let bytes = (&newest[newest.len() - self.unread_bytes..]).read(buffer)?;
        self.unread_bytes -= bytes;
        Ok(bytes)
    }
}

impl Frame {
    /// Takes a header off `input`, or all of a skippable frame, for which the result is `Some(None)`.
    fn read(input: &mut &[u8]) -> Option<Option<Self>> {
        let magic = take_number(input, 4)?;
        if magic & !15 == SKIPPABLE_MAGIC {
            let bytes = take_number(input, 4)? as usize;
            return input.split_off(..bytes).map(|_| None);
        }
        let flags = take_number(input, 1)? as usize;
        let (is_single_segment, has_checksum) = (flags >> 5 & 1, flags >> 2 & 1);
        let window = take_number(input, 1 - is_single_segment)?;
        let dictionary = take_number(input, [0, 1, 2, 4][flags & 3])?;
        let size_bytes = [is_single_segment, 2, 4, 8][flags >> 6];
        let size = take_number(input, size_bytes)? + if size_bytes == 2 { 256 } else { 0 };
        let window_bytes = match is_single_segment {
            0 => (8 + (window & 7)) << (7 + (window >> 3)),
            _ => size,
        };
        let window_bytes = window_bytes.min(WINDOW_BYTES_MAX) as usize;
        let frame = Self { parser: Parser::new(), window_bytes, checksum_bytes: 4 * has_checksum };
        (magic == FRAME_MAGIC && dictionary == 0).then_some(Some(frame))
    }
}

/// A frame's output, as far back as matches may reach. The file is a ring of whole pages, with room for a window.
#[derive(Default)]
struct Window {
    bytes: usize,
    /// How much of [`Self::newest`] stays in memory when the rest is spilled.
    kept_bytes: usize,
    /// How much of the frame's output precedes [`Self::newest`]. It is a number of whole pages.
    spilled_bytes: usize,
    newest: Vec<u8>,
    file: Option<File>,
    /// Spilled pages by their number in the frame, the most recently used first.
    cache: Vec<(usize, Vec<u8>)>,
}

impl Window {
    fn reset(&mut self, bytes: usize) {
        (self.bytes, self.spilled_bytes) = (bytes, 0);
        self.newest.clear();
        self.newest.reserve_exact(2 * self.kept_bytes + PAGE_BYTES + BLOCK_BYTES_MAX);
        self.cache.clear();
    }

    fn ring_pages(&self) -> usize {
        self.bytes / PAGE_BYTES + 1
    }

    /// Makes room in memory for another block.
    fn spill(&mut self) -> io::Result<()> {
        if self.newest.len() < 2 * self.kept_bytes {
            return Ok(());
        }
        let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
        let bytes = (self.newest.len() - self.kept_bytes) / PAGE_BYTES * PAGE_BYTES;
        let mut rest = &self.newest[..bytes];
        while !rest.is_empty() {
            let place = self.spilled_bytes / PAGE_BYTES % self.ring_pages();
            let pages = (self.ring_pages() - place).min(rest.len() / PAGE_BYTES);
            let (piece, later) = rest.split_at(pages * PAGE_BYTES);
            file.write_all_at(piece, (place * PAGE_BYTES) as u64)?;
            (rest, self.spilled_bytes) = (later, self.spilled_bytes + piece.len());
        }
        self.newest.drain(..bytes);
        self.file = Some(file);
        Ok(())
    }

    /// Appends `bytes` bytes, each a copy of the one that lies `offset` before it.
    fn repeat(&mut self, offset: usize, bytes: usize) -> io::Result<()> {
        let from = (self.spilled_bytes + self.newest.len()).checked_sub(offset);
        let mut from = from.filter(|_| offset <= self.bytes).ok_or_else(malformed)?;
        let end = self.newest.len() + bytes;
        while self.newest.len() < end {
            let wanted = end - self.newest.len();
            if let Some(start) = from.checked_sub(self.spilled_bytes) {
                // A match that overlaps itself is periodic, so each round can copy twice as much.
                self.newest.extend_from_within(start..self.newest.len().min(start + wanted));
            } else {
                self.load(from / PAGE_BYTES).map_err(no_room)?;
                let rest = &self.cache[0].1[from % PAGE_BYTES..];
                self.newest.extend(&rest[..rest.len().min(wanted)]);
                from += rest.len();
            }
        }
        Ok(())
    }

    /// Makes page number `page` the first in the cache.
    fn load(&mut self, page: usize) -> io::Result<()> {
        if let Some(place) = self.cache.iter().position(|(number, _)| *number == page) {
            self.cache[..=place].rotate_right(1);
            return Ok(());
        }
        let (mut content, place) = (vec![0; PAGE_BYTES], page % self.ring_pages());
        let file = self.file.as_ref().ok_or(io::ErrorKind::NotFound)?;
        file.read_exact_at(&mut content, (place * PAGE_BYTES) as u64)?;
        self.cache.truncate(CACHED_PAGES - 1);
        self.cache.insert(0, (page, content));
        Ok(())
    }
}

fn malformed() -> io::Error {
    failure("a batch has malformed zstd")
}

fn no_room(error: io::Error) -> io::Error {
    let message = format!(
        "cannot keep a batch's zstd window in the temporary folder (TMPDIR): {error}; make room there"
    );
    io::Error::new(io::ErrorKind::StorageFull, message)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use fastrand::Rng;

    use super::*;

    /// Stretches of noise in alphabets of all sizes, of runs, and of copies from near and far.
    fn content(rng: &mut Rng, bytes: usize) -> Vec<u8> {
        let (mut content, mut offsets) = (vec![0], [1; 3]);
        let (length_log_max, alphabet) = (rng.u32(2..19), u8::MAX >> rng.u32(..8));
        while content.len() < bytes {
            let length_log = rng.u32(..=length_log_max);
            let (length, which) = (rng.usize(1..=1 << length_log), rng.usize(..3));
            match rng.u8(..8) {
                0 => content.extend(vec![rng.u8(..); length]),
                1..4 => content.extend((0..length).map(|_| rng.u8(..=alphabet) & rng.u8(..))),
                4 => content.extend((0..length).map(|_| rng.u8(..=alphabet))),
                5 => offsets[which] = rng.usize(1..=content.len()),
                _ => {
                    (0..length).for_each(|_| content.push(content[content.len() - offsets[which]]))
                }
            }
        }
        content.truncate(bytes);
        content
    }

    fn compress(rng: &mut Rng, content: &[u8]) -> io::Result<Vec<u8>> {
        let mut encoder = zstd::Encoder::new(Vec::new(), rng.i32(-3..=19))?;
        encoder.window_log(rng.u32(10..24))?;
        encoder.include_checksum(rng.bool())?;
        encoder.long_distance_matching(rng.bool())?;
        encoder.set_pledged_src_size(rng.bool().then_some(content.len() as u64))?;
        for piece in content.chunks(1 << rng.u32(6..24)) {
            encoder.write_all(piece)?;
            encoder.flush()?;
        }
        encoder.finish()
    }

    fn decompress(compressed: Vec<u8>) -> io::Result<Vec<u8>> {
        let mut output = Vec::new();
        SpillingDecoder::new(compressed.into(), 0).read_to_end(&mut output).map(|_| output)
    }

    #[test]
    fn it_reads_what_the_library_writes() {
        for seed in 0..150 {
            let (rng, mut compressed, mut all) = (&mut Rng::with_seed(seed), vec![], vec![]);
            for bytes_max in [1 << 21, 1 << rng.u32(..20)] {
                let bytes = rng.usize(..bytes_max);
                let content = content(rng, bytes);
                compressed.extend(compress(rng, &content).unwrap());
                compressed.extend(b"\x53\x2a\x4d\x18\x04\0\0\0skip");
                all.extend(content);
            }
            assert!(decompress(compressed).unwrap() == all, "seed {seed}");
        }
    }

    #[test]
    fn any_window_is_read_and_none_makes_the_file_larger_than_2_gib() {
        let frame = |header: &[u8]| [b"\x28\xb5\x2f\xfd", header, b"\x09\0\0x"].concat();
        // 128 MiB, the next larger window, the largest, and a single segment, whose size is its window.
        for header in [&[0, 17 << 3][..], &[0, 17 << 3 | 1], &[0, 0xff], &[0xa0, 1, 0, 0, 0xff]] {
            let mut decoder = SpillingDecoder::new(frame(header).into(), 0);
            assert_eq!(io::read_to_string(&mut decoder).unwrap(), "x", "{header:?}");
            assert!(decoder.window.bytes <= 2 << 30);
        }
    }

    #[test]
    fn damage_causes_no_panic_and_no_other_output_than_the_librarys() {
        for seed in 0..200 {
            let rng = &mut Rng::with_seed(seed);
            let content = content(rng, 3_000);
            let intact = compress(rng, &content).unwrap();
            for _ in 0..300 {
                let mut damaged = intact.clone();
                damaged[rng.usize(..intact.len())] ^= rng.u8(1..);
                if let (Ok(theirs), Ok(ours)) =
                    (zstd::decode_all(&damaged[..]), decompress(damaged))
                {
                    assert!(ours == theirs, "seed {seed}");
                }
            }
        }
    }
}
