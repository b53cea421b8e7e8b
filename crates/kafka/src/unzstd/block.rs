//! Parses the blocks of a zstd frame, as in section 3.1.1.2 of RFC 8878. `None` stands for malformed input.

use super::entropy::{Bits, Fse, Huffman, take_number};

pub const BLOCK_BYTES_MAX: usize = 128 << 10;

/// How many further bits each code of a length has. Its baseline is where the previous code's lengths end.
const LITERALS_BITS: [u8; 36] = [
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11,
    12, 13, 14, 15, 16,
];
const MATCH_BITS: [u8; 53] = [
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,
    1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16,
];
const LITERALS_BASELINES: [usize; 36] = baselines(LITERALS_BITS, 0);
const MATCH_BASELINES: [usize; 53] = baselines(MATCH_BITS, 3);

/// The symbols of one of a sequence's three numbers.
struct Alphabet {
    symbols: usize,
    log_max: u32,
    predefined: &'static [i16],
}

/// For the length of the literals, the offset and the length of the match.
const ALPHABETS: [Alphabet; 3] = [
    Alphabet {
        symbols: LITERALS_BITS.len(),
        log_max: 9,
        predefined: &[
            4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1,
            1, 1, 1, -1, -1, -1, -1,
        ],
    },
    Alphabet {
        symbols: 32,
        log_max: 8,
        predefined: &[
            1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1,
            -1,
        ],
    },
    Alphabet {
        symbols: MATCH_BITS.len(),
        log_max: 9,
        predefined: &[
            1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
            1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1,
        ],
    },
];

const fn baselines<const N: usize>(bits: [u8; N], first: usize) -> [usize; N] {
    let (mut baselines, mut code) = ([first; N], 1);
    while code < N {
        baselines[code] = baselines[code - 1] + (1 << bits[code - 1]);
        code += 1;
    }
    baselines
}

/// Stands for its sequences, followed by the literals that they leave. That is at most [`BLOCK_BYTES_MAX`].
pub struct Block {
    pub literals: Vec<u8>,
    pub sequences: Vec<Sequence>,
    pub is_last: bool,
}

/// Some of the block's literals, and then a copy of earlier output, which begins `offset` bytes back.
pub struct Sequence {
    pub literal_bytes: usize,
    pub offset: usize,
    pub match_bytes: usize,
}

/// What a block inherits from the earlier ones in its frame.
pub struct Parser {
    huffman: Option<Huffman>,
    /// One for each of the [`ALPHABETS`].
    codes: [Option<Fse>; 3],
    recent_offsets: [usize; 3],
}

impl Parser {
    pub fn new() -> Self {
        Self { huffman: None, codes: Default::default(), recent_offsets: [1, 4, 8] }
    }

    /// Takes a block off `input`.
    pub fn block(&mut self, input: &mut &[u8]) -> Option<Block> {
        let header = take_number(input, 3)? as usize;
        let bytes = Some(header >> 3).filter(|&bytes| bytes <= BLOCK_BYTES_MAX)?;
        let (literals, sequences) = match header >> 1 & 3 {
            0 => (input.split_off(..bytes)?.to_vec(), Vec::new()),
            1 => (vec![*input.split_off_first()?; bytes], Vec::new()),
            2 => {
                let mut content = input.split_off(..bytes)?;
                (self.literals(&mut content)?, self.sequences(content)?)
            }
            _ => return None,
        };
        let sum = |bytes: fn(&Sequence) -> usize| sequences.iter().map(bytes).sum::<usize>();
        let is_sound = sum(|it| it.literal_bytes) <= literals.len()
            && sum(|it| it.match_bytes) + literals.len() <= BLOCK_BYTES_MAX;
        is_sound.then_some(Block { literals, sequences, is_last: header & 1 == 1 })
    }

    fn literals(&mut self, input: &mut &[u8]) -> Option<Vec<u8>> {
        let (kind, size_format) = (input.first()? & 3, usize::from(input.first()? >> 2 & 3));
        if kind < 2 {
            let (header_bytes, shift) = [(1, 3), (2, 4), (1, 3), (3, 4)][size_format];
            let count = take_number(input, header_bytes)? as usize >> shift;
            return Some(match kind {
                0 => input.split_off(..count)?.to_vec(),
                _ => vec![*input.split_off_first()?; count],
            });
        }
        let (header_bytes, size_bits) = [(3, 10), (3, 10), (4, 14), (5, 18)][size_format];
        let sizes = take_number(input, header_bytes)? as usize >> 4;
        let count = sizes & ((1 << size_bits) - 1);
        let mut streams = input.split_off(..sizes >> size_bits)?;
        if kind == 2 {
            self.huffman = Some(Huffman::read(&mut streams)?);
        }
        let (huffman, mut literals) = (self.huffman.as_ref()?, Vec::with_capacity(count));
        if size_format > 0 {
            let mut lengths = streams.split_off(..6)?;
            while let Some(bytes) = take_number(&mut lengths, 2) {
                let stream = streams.split_off(..bytes as usize)?;
                huffman.decode(stream, count.div_ceil(4), &mut literals)?;
            }
        }
        huffman.decode(streams, count.checked_sub(literals.len())?, &mut literals)?;
        Some(literals)
    }

    fn sequences(&mut self, mut input: &[u8]) -> Option<Vec<Sequence>> {
        let count = match take_number(&mut input, 1)? {
            count @ ..128 => count,
            255 => take_number(&mut input, 2)? + 0x7f00,
            high => ((high - 128) << 8) + take_number(&mut input, 1)?,
        };
        if count == 0 {
            return Some(Vec::new());
        }
        self.update_codes(&mut input)?;
        let [Some(literals_code), Some(offset_code), Some(match_code)] = &self.codes else {
            return None;
        };
        let (mut bits, mut sequences) = (Bits::new(input)?, Vec::with_capacity(count as usize));
        let mut states = [literals_code, offset_code, match_code].map(|code| code.first(&mut bits));
        for left in (0..count).rev() {
            let [literals, offset, matched] = states.map(|state| usize::from(state.symbol));
            let offset = (1 << offset) + bits.take(offset as u32);
            let match_bytes = MATCH_BASELINES[matched] + bits.take(MATCH_BITS[matched].into());
            let literal_bytes =
                LITERALS_BASELINES[literals] + bits.take(LITERALS_BITS[literals].into());
            let offset = resolve_offset(&mut self.recent_offsets, offset, literal_bytes)?;
            sequences.push(Sequence { literal_bytes, offset, match_bytes });
            if left > 0 {
                states[0] = literals_code.next(states[0], &mut bits);
                states[2] = match_code.next(states[2], &mut bits);
                states[1] = offset_code.next(states[1], &mut bits);
            }
        }
        (bits.left == 0).then_some(sequences)
    }

    fn update_codes(&mut self, input: &mut &[u8]) -> Option<()> {
        let modes = *input.split_off_first()?;
        for ((code, alphabet), shift) in self.codes.iter_mut().zip(&ALPHABETS).zip([6, 4, 2]) {
            let is_known = |symbol: &&u8| usize::from(**symbol) < alphabet.symbols;
            *code = Some(match modes >> shift & 3 {
                0 => Fse::new(alphabet.predefined),
                1 => Fse::constant(*input.split_off_first().filter(is_known)?),
                2 => Fse::read(input, alphabet.log_max, alphabet.symbols)?,
                _ => code.take()?,
            });
        }
        Some(())
    }
}

/// The offset that `value` stands for. It becomes the first of the `recent` ones, which values up to 3 refer to.
fn resolve_offset(recent: &mut [usize; 3], value: usize, literal_bytes: usize) -> Option<usize> {
    let place = value - usize::from(literal_bytes > 0);
    let offset = match place {
        _ if value > 3 => value - 3,
        3 => recent[0] - 1,
        _ => recent[place],
    };
    recent[..=place.min(2)].rotate_right(1);
    recent[0] = offset;
    (offset > 0).then_some(offset)
}
