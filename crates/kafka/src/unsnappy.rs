//! Decompressing snappy a little at a time.
//!
//! Java's clients frame a batch as pieces of 32 kB, and others compress all of it as one piece. The library wants a piece's input and
//! output in memory together, and the output can be 22 times as large. So a large piece is decoded here, with only as much of its
//! output in a [`Window`] as its copies reach back, which is 64 kB with the usual encoders.
//!
//! Either way a piece yields all or nothing, and the batch ends at the first that is malformed.

use std::io::{self, BufRead, Cursor, Read};

use bytes::{Buf, Bytes};

use crate::dwindling::Dwindling;
use crate::window::Window;

/// How a framed stream begins. Two version numbers follow.
pub const SNAPPY_MAGIC: &[u8] = b"\x82SNAPPY\0";
/// At best, three bytes stand for 64.
const RATIO_MAX: usize = 22;
/// A piece with more output than this is large.
const SMALL_BYTES_MAX: usize = 2 << 20;
/// A window that is larger than half of this goes to a file.
const WINDOW_MEMORY_BYTES: usize = 2 << 20;
/// About how much of a large piece is decoded at a time.
const STEP_BYTES: usize = 64 << 10;

pub struct Snappy {
    input: Dwindling,
    is_framed: bool,
    small_bytes_max: usize,
    piece: Piece,
}

enum Piece {
    Small(Cursor<Vec<u8>>),
    Large(Large),
    /// The batch has no further one.
    None,
}

/// A piece that is known to be sound, and whose rest is at the start of the input.
struct Large {
    input_bytes: usize,
    /// So many of those are the rest of a literal.
    literal_bytes: usize,
    window: Window,
    /// So many of the window's newest bytes are yet to be handed out.
    unread_bytes: usize,
}

enum Element {
    /// Its bytes follow in the input.
    Literal {
        bytes: usize,
    },
    Copy {
        offset: usize,
        bytes: usize,
    },
}

impl Snappy {
    pub fn new(body: Bytes) -> Self {
        let (is_framed, piece) = (body.starts_with(SNAPPY_MAGIC), Piece::Small(Cursor::default()));
        Self { input: Dwindling::new(body), is_framed, small_bytes_max: SMALL_BYTES_MAX, piece }
    }

    fn next_piece(&mut self) -> Option<Piece> {
        let all = self.input.fill_buf().ok()?;
        let mut piece = all;
        let mut rest = &all[all.len()..];
        if self.is_framed {
            // Several streams may follow each other.
            while let Some(rest) = piece.strip_prefix(SNAPPY_MAGIC) {
                piece = rest.get(8..)?;
            }
            let bytes = piece.try_get_u32().ok()?;
            (piece, rest) = piece.split_at_checked(bytes as usize)?;
        }
        // The library takes room for the size that a piece claims, before any of it is read.
        let bytes =
            snap::raw::decompress_len(piece).ok().filter(|it| it / RATIO_MAX <= piece.len())?;
        let (next, left_bytes) = if bytes <= self.small_bytes_max {
            let output = snap::raw::Decoder::new().decompress_vec(piece).ok()?;
            (Piece::Small(Cursor::new(output)), 0)
        } else {
            let elements = &piece[piece.iter().position(|&byte| byte < 0x80)? + 1..];
            let mut window = Window::new(WINDOW_MEMORY_BYTES);
            window.reset(longest_offset(elements, bytes)?);
            let input_bytes = elements.len();
            (
                Piece::Large(Large { input_bytes, literal_bytes: 0, window, unread_bytes: 0 }),
                input_bytes,
            )
        };
        let taken_bytes = all.len() - rest.len() - left_bytes;
        self.input.consume(taken_bytes);
        Some(next)
    }
}

impl Read for Snappy {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let bytes = match &mut self.piece {
                Piece::Small(output) => output.read(buffer)?,
                Piece::Large(large) => large.read(&mut self.input, buffer)?,
                Piece::None => return Ok(0),
            };
            if bytes > 0 || buffer.is_empty() {
                return Ok(bytes);
            }
            self.piece = Piece::None;
            self.piece = self.next_piece().unwrap_or(Piece::None);
        }
    }
}

impl Large {
    fn read(&mut self, input: &mut Dwindling, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread_bytes == 0 {
            let mut rest = &input.fill_buf()?[..self.input_bytes];
            self.step(&mut rest)?;
            let left_bytes = rest.len();
            input.consume(std::mem::replace(&mut self.input_bytes, left_bytes) - left_bytes);
        }
        let newest = &self.window.newest;
        let bytes = (&newest[newest.len() - self.unread_bytes..]).read(buffer)?;
        self.unread_bytes -= bytes;
        Ok(bytes)
    }

    fn step(&mut self, input: &mut &[u8]) -> io::Result<()> {
        self.window.make_room()?;
        let before = self.window.newest.len();
        while self.unread_bytes < STEP_BYTES && !input.is_empty() {
            if self.literal_bytes > 0 {
                let bytes = self.literal_bytes.min(STEP_BYTES - self.unread_bytes);
                self.window.newest.extend(input.split_off(..bytes).expect("the piece is sound"));
                self.literal_bytes -= bytes;
            } else {
                match Element::take(input).expect("the piece is sound") {
                    Element::Literal { bytes } => self.literal_bytes = bytes,
                    Element::Copy { offset, bytes } => self.window.repeat(offset, bytes)?,
                }
            }
            self.unread_bytes = self.window.newest.len() - before;
        }
        Ok(())
    }
}

impl Element {
    fn take(input: &mut &[u8]) -> Option<Self> {
        let tag = usize::from(input.try_get_u8().ok()?);
        let mut number = |bytes| input.try_get_uint_le(bytes).ok().map(|it| it as usize);
        Some(match (tag & 3, tag >> 2) {
            (0, short @ ..60) => Self::Literal { bytes: short + 1 },
            (0, long) => Self::Literal { bytes: number(long - 59)? + 1 },
            (1, rest) => Self::Copy { offset: rest >> 3 << 8 | number(1)?, bytes: 4 + (rest & 7) },
            (2, rest) => Self::Copy { offset: number(2)?, bytes: rest + 1 },
            (_, rest) => Self::Copy { offset: number(4)?, bytes: rest + 1 },
        })
    }
}

/// How far the copies among `elements` reach back, if they are sound and make exactly `output_bytes`.
fn longest_offset(mut elements: &[u8], output_bytes: usize) -> Option<usize> {
    let (mut longest, mut made_bytes) = (0, 0);
    while !elements.is_empty() {
        made_bytes += match Element::take(&mut elements)? {
            Element::Literal { bytes } => elements.split_off(..bytes)?.len(),
            Element::Copy { offset, bytes } => {
                longest = offset.max(longest);
                (1..=made_bytes).contains(&offset).then_some(bytes)?
            }
        };
    }
    (made_bytes == output_bytes).then_some(longest)
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    fn compress(content: &[u8]) -> Vec<u8> {
        snap::raw::Encoder::new().compress_vec(content).unwrap()
    }

    /// Takes every piece for a large one.
    fn decompress(body: Vec<u8>) -> Vec<u8> {
        let mut output = Vec::new();
        Snappy { small_bytes_max: 0, ..Snappy::new(body.into()) }.read_to_end(&mut output).unwrap();
        output
    }

    fn content(rng: &mut Rng, bytes: usize) -> Vec<u8> {
        let mut content = vec![0];
        while content.len() < bytes {
            let (length, offset) = (rng.usize(1..300), rng.usize(1..=content.len().min(70_000)));
            match rng.bool() {
                true => content.extend((0..length).map(|_| rng.u8(..))),
                false => (0..length).for_each(|_| content.push(content[content.len() - offset])),
            }
        }
        content
    }

    #[test]
    fn a_large_batch_is_never_held_beside_its_content() {
        let content = content(&mut Rng::with_seed(0), 16 << 20);
        let (mut snappy, mut output) = (Snappy::new(compress(&content).into()), vec![0; 15 << 20]);
        snappy.read_exact(&mut output).unwrap();
        let Piece::Large(large) = &snappy.piece else { panic!("all of its content is held") };
        assert!(large.window.newest.capacity() < 3 << 20 && !large.window.has_file());
        snappy.read_to_end(&mut output).unwrap();
        assert!(output == content);
    }

    #[test]
    fn large_pieces_can_be_framed() {
        let content = content(&mut Rng::with_seed(0), 500_000);
        let mut body = [SNAPPY_MAGIC, &[0; 8]].concat();
        for piece in content.chunks(200_000).map(compress) {
            body.extend([&(piece.len() as u32).to_be_bytes()[..], &piece].concat());
        }
        assert!(decompress(body) == content);
    }

    /// No usual encoder does that, but the format allows it.
    #[test]
    fn a_copy_may_reach_back_for_megabytes() {
        let literal = &content(&mut Rng::with_seed(0), 6 << 20)[..6 << 20];
        let mut body = vec![0xc0, 0x80, 0x80, 0x03, 63 << 2];
        body.extend([&(literal.len() as u32 - 1).to_le_bytes()[..], literal, &[0xff]].concat());
        body.extend((literal.len() as u32 - 5).to_le_bytes());
        assert!(decompress(body) == [literal, &literal[5..69]].concat());
    }

    #[test]
    fn a_piece_reads_as_with_the_library_however_it_is_damaged() {
        for seed in 0..100 {
            let rng = &mut Rng::with_seed(seed);
            let intact = compress(&content(rng, 3_000));
            for _ in 0..100 {
                let mut damaged = intact.clone();
                damaged[rng.usize(..intact.len())] ^= rng.u8(..);
                damaged.truncate(intact.len() - usize::from(rng.u8(..10) == 0));
                let theirs = snap::raw::Decoder::new().decompress_vec(&damaged).unwrap_or_default();
                assert!(decompress(damaged) == theirs, "seed {seed}");
            }
        }
    }
}
