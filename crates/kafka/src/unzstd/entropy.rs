//! The two entropy codes of zstd, FSE and Huffman, as in section 4 of RFC 8878. `None` stands for malformed input.

use std::iter::repeat_n;

const WEIGHTS_LOG_MAX: u32 = 6;
const HUFFMAN_BITS_MAX: u32 = 12;

/// Takes a little-endian number of at most eight bytes off `input`.
pub fn take_number(input: &mut &[u8], bytes: usize) -> Option<u64> {
    Some(input.split_off(..bytes)?.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte)))
}

/// At most 32 bits from bit number `start` on. Those past the end are zero.
fn bits_at(bytes: &[u8], start: usize, count: u32) -> usize {
    let rest = bytes.get(start / 8..).unwrap_or_default();
    let word = match rest.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => take_number(&mut &*rest, rest.len()).unwrap_or(0),
    };
    (word >> (start % 8) & ((1 << count) - 1)) as usize
}

/// Bits that are read from the last to the first. Zeros follow them.
pub struct Bits<'a> {
    bytes: &'a [u8],
    /// Negative once more were taken than there are.
    pub left: isize,
}

impl<'a> Bits<'a> {
    /// The highest set bit of the last byte marks where they begin.
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        let left = (bytes.len().checked_sub(1)? * 8) + bytes.last()?.checked_ilog2()? as usize;
        Some(Self { bytes, left: left as isize })
    }

    fn peek(&self, count: u32) -> usize {
        let left = self.left.max(0) as usize;
        let present = left.min(count as usize);
        bits_at(self.bytes, left - present, present as u32) << (count as usize - present)
    }

    pub fn take(&mut self, count: u32) -> usize {
        let bits = self.peek(count);
        self.left -= count as isize;
        bits
    }
}

/// A state of an [`Fse`] decoder.
#[derive(Clone, Copy, Default)]
pub struct State {
    pub symbol: u8,
    bits: u8,
    baseline: u16,
}

/// A decoding table of finite state entropy. Its length is a power of two.
pub struct Fse(Vec<State>);

impl Fse {
    /// The code that has only one symbol.
    pub fn constant(symbol: u8) -> Self {
        Self(vec![State { symbol, ..State::default() }])
    }

    /// Takes a table's description off `input`.
    pub fn read(input: &mut &[u8], log_max: u32, symbols_max: usize) -> Option<Self> {
        let log = Some(5 + bits_at(input, 0, 4) as u32).filter(|&log| log <= log_max)?;
        let (mut at, mut left, mut counts) = (4, 1_usize << log, Vec::new());
        while left > 0 && counts.len() < symbols_max {
            // The smallest values take one bit less.
            let bits = (left + 1).ilog2();
            let (short_values, low) = ((2 << bits) - left - 2, bits_at(input, at, bits));
            let is_long = low >= short_values;
            let value = match bits_at(input, at, bits + u32::from(is_long)) {
                value if value == low => value,
                value => value - short_values,
            };
            at += bits as usize + usize::from(is_long);
            let count = value as i16 - 1;
            left = left.checked_sub(count.unsigned_abs().into())?;
            counts.push(count);
            let mut has_zeros = count == 0;
            while has_zeros {
                let zeros = bits_at(input, at, 2);
                counts.extend(repeat_n(0, zeros));
                (at, has_zeros) = (at + 2, zeros == 3);
            }
        }
        input.split_off(..at.div_ceil(8))?;
        (left == 0).then(|| Self::new(&counts))
    }

    /// `counts` says how many states each symbol has, and adds up to a power of two. A count of -1 stands for
    /// one state, at the table's end.
    pub fn new(counts: &[i16]) -> Self {
        let mut next = Vec::from_iter(counts.iter().map(|count| count.unsigned_abs()));
        let size = usize::from(next.iter().sum::<u16>());
        let (mut states, mut end, mut at) = (vec![State::default(); size], size, 0);
        for (symbol, _) in counts.iter().enumerate().filter(|(_, count)| **count < 0) {
            end -= 1;
            states[end].symbol = symbol as u8;
        }
        let step = |at| (at + size / 2 + size / 8 + 3) % size;
        for (symbol, &count) in counts.iter().enumerate() {
            for _ in 0..count {
                while at >= end {
                    at = step(at);
                }
                states[at].symbol = symbol as u8;
                at = step(at);
            }
        }
        for state in &mut states {
            let number = &mut next[usize::from(state.symbol)];
            state.bits = (size.ilog2() - number.ilog2()) as u8;
            state.baseline = (*number << state.bits) - size as u16;
            *number += 1;
        }
        Self(states)
    }

    pub fn first(&self, bits: &mut Bits) -> State {
        self.0[bits.take(self.0.len().ilog2())]
    }

    pub fn next(&self, state: State, bits: &mut Bits) -> State {
        self.0[usize::from(state.baseline) + bits.take(state.bits.into())]
    }
}

/// For each string of bits as long as the longest code, the symbol that it begins with, and that code's length.
pub struct Huffman(Vec<(u8, u8)>);

impl Huffman {
    /// Takes a tree's description off `input`.
    pub fn read(input: &mut &[u8]) -> Option<Self> {
        let mut weights = match usize::from(*input.split_off_first()?) {
            bytes @ ..128 => Self::decode_weights(input.split_off(..bytes)?)?,
            header => {
                let pairs = input.split_off(..(header - 127).div_ceil(2))?;
                pairs.iter().flat_map(|pair| [pair >> 4, pair & 15]).take(header - 127).collect()
            }
        };
        // The last weight is the one that brings the total to a power of two.
        let total: usize = weights.iter().map(|weight| 1 << weight >> 1).sum();
        let bits_max = Some(total.checked_ilog2()? + 1).filter(|&it| it <= HUFFMAN_BITS_MAX)?;
        let rest = Some((1_usize << bits_max) - total).filter(|rest| rest.is_power_of_two())?;
        weights.push(rest.ilog2() as u8 + 1);
        let mut table = Vec::new();
        for weight in 1..=bits_max as u8 {
            for (symbol, _) in weights.iter().enumerate().filter(|(_, it)| **it == weight) {
                let entry = (u8::try_from(symbol).ok()?, bits_max as u8 + 1 - weight);
                table.extend(repeat_n(entry, 1 << weight >> 1));
            }
        }
        Some(Self(table))
    }

    /// Two states take turns until the bits run out.
    fn decode_weights(mut input: &[u8]) -> Option<Vec<u8>> {
        let code = Fse::read(&mut input, WEIGHTS_LOG_MAX, HUFFMAN_BITS_MAX as usize + 1)?;
        let (mut bits, mut weights) = (Bits::new(input)?, Vec::new());
        let mut states = [code.first(&mut bits), code.first(&mut bits)];
        while bits.left >= 0 && weights.len() <= u8::MAX.into() {
            weights.push(states[0].symbol);
            states = [states[1], code.next(states[0], &mut bits)];
        }
        weights.push(states[0].symbol);
        Some(weights)
    }

    /// Appends the `count` symbols of `stream` to `output`.
    pub fn decode(&self, stream: &[u8], count: usize, output: &mut Vec<u8>) -> Option<()> {
        let (mut bits, bits_max) = (Bits::new(stream)?, self.0.len().ilog2());
        output.extend((0..count).map(|_| {
            let (symbol, length) = self.0[bits.peek(bits_max)];
            bits.left -= isize::from(length);
            symbol
        }));
        (bits.left == 0).then_some(())
    }
}
