//! A zstd decoder that keeps most of its window in a temporary file.
//!
//! The library can keep a window only in memory. A mapped file would not help, as its pages count as the process's
//! own once they are touched, and a single block can touch them all. This decoder is slower, so it gets only the
//! batches that the library cannot read within the budget. It does not verify a frame's checksum, as a batch has
//! its own.

use std::io::{self, Read};

use super::block::{BLOCK_BYTES_MAX, Parser};
use super::entropy::take_number;
use crate::failure;
use crate::window::Window;

const FRAME_MAGIC: u64 = 0xfd2f_b528;
/// Its lowest four bits may be anything.
const SKIPPABLE_MAGIC: u64 = 0x184d_2a50;
/// It bounds the file, whatever window a frame claims. The library can neither write nor read a match from further back.
const WINDOW_BYTES_MAX: u64 = 1 << 31;
/// Enough for a block with its header and a checksum.
const STEP_BYTES_MAX: usize = BLOCK_BYTES_MAX + 7;

pub struct SpillingDecoder {
    source: Box<dyn Read + Send>,
    /// What was last read from that, and how much of it is used.
    input: Vec<u8>,
    used_bytes: usize,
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
    pub fn new(source: impl Read + Send + 'static, memory_bytes: usize) -> Self {
        let (source, window) = (Box::new(source), Window::new(memory_bytes));
        let input = Vec::with_capacity(2 * STEP_BYTES_MAX);
        Self { source, input, used_bytes: 0, frame: None, window, unread_bytes: 0 }
    }

    /// Reads ahead for the next step. Returns whether any input is left.
    fn has_input(&mut self) -> io::Result<bool> {
        if self.input.len() - self.used_bytes < STEP_BYTES_MAX
            && self.used_bytes >= self.input.len() / 2
        {
            self.input.drain(..std::mem::take(&mut self.used_bytes));
            let wanted_bytes = 2 * STEP_BYTES_MAX - self.input.len();
            self.source.by_ref().take(wanted_bytes as u64).read_to_end(&mut self.input)?;
        }
        Ok(self.used_bytes < self.input.len())
    }

    /// Takes a frame's header or a block off the input.
    fn step(&mut self) -> io::Result<()> {
        let mut input = &self.input[self.used_bytes..];
        if let Some(frame) = &mut self.frame {
            let block = frame.parser.block(&mut input).ok_or_else(malformed)?;
            self.window.make_room()?;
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
        } else if let Some(bytes) = skippable_bytes(input) {
            let mut frame = input.by_ref().chain(&mut self.source).take(bytes);
            if io::copy(&mut frame, &mut io::sink())? < bytes {
                return Err(malformed());
            }
        } else {
            let frame = self.frame.insert(Frame::read(&mut input).ok_or_else(malformed)?);
            self.window.reset(frame.window_bytes);
        }
        self.used_bytes = self.input.len() - input.len();
        Ok(())
    }
}

impl Read for SpillingDecoder {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread_bytes == 0 && (self.has_input()? || self.frame.is_some()) {
            self.step()?;
        }
        let newest = &self.window.newest;
        let bytes = (&newest[newest.len() - self.unread_bytes..]).read(buffer)?;
        self.unread_bytes -= bytes;
        Ok(bytes)
    }
}

/// The size of the frame that `input` begins with, if that is a skippable one.
fn skippable_bytes(mut input: &[u8]) -> Option<u64> {
    let (magic, bytes) = (take_number(&mut input, 4)?, take_number(&mut input, 4)?);
    (magic & !15 == SKIPPABLE_MAGIC).then_some(8 + bytes)
}

impl Frame {
    /// Takes a header off `input`.
    fn read(input: &mut &[u8]) -> Option<Self> {
        let magic = take_number(input, 4)?;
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
        (magic == FRAME_MAGIC && dictionary == 0).then_some(frame)
    }
}

fn malformed() -> io::Error {
    failure("a batch has malformed zstd")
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
        SpillingDecoder::new(io::Cursor::new(compressed), 0)
            .read_to_end(&mut output)
            .map(|_| output)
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
    fn a_skippable_frame_may_be_larger_than_what_is_read_ahead() {
        let skippable = [&b"\x50\x2a\x4d\x18\0\0\x10\0"[..], &vec![7; 1 << 20]].concat();
        let frame = zstd::encode_all(&b"x"[..], 1).unwrap();
        assert_eq!(decompress([&frame[..], &skippable, &frame].concat()).unwrap(), b"xx");
    }

    #[test]
    fn any_window_is_read_and_none_makes_the_file_larger_than_2_gib() {
        let frame = |header: &[u8]| [b"\x28\xb5\x2f\xfd", header, b"\x09\0\0x"].concat();
        // 128 MiB, the next larger window, the largest, and a single segment, whose size is its window.
        for header in [&[0, 17 << 3][..], &[0, 17 << 3 | 1], &[0, 0xff], &[0xa0, 1, 0, 0, 0xff]] {
            let mut decoder = SpillingDecoder::new(io::Cursor::new(frame(header)), 0);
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
