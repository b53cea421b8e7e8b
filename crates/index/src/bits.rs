//! Writes and reads the Rice codes of sorted hashes.

/// Packs bits, lowest first.
#[derive(Default)]
pub(crate) struct BitWriter {
    bytes: Vec<u8>,
    pending: u64,
    pending_bits: u32,
}

impl BitWriter {
    #[inline]
    pub fn put(&mut self, value: u32, bits: u32) {
        self.pending |= u64::from(value) << self.pending_bits;
        self.pending_bits += bits;
        if self.pending_bits >= 32 {
            self.bytes.extend((self.pending as u32).to_le_bytes());
            (self.pending, self.pending_bits) = (self.pending >> 32, self.pending_bits - 32);
        }
    }

    /// That many zeros, then a one.
    #[inline]
    pub fn put_unary(&mut self, count: u32) {
        (0..count / 32).for_each(|_| self.put(0, 32));
        self.put(1 << (count % 32), count % 32 + 1);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend(&self.pending.to_le_bytes()[..self.pending_bits.div_ceil(8) as usize]);
        self.bytes
    }
}

pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    /// In bits.
    at: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at: 0 }
    }

    /// The next 32 bits, with zeros past the end.
    #[inline]
    fn peek(&self) -> u32 {
        let rest = &self.bytes[self.at / 8..];
        let word = rest
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0)));
        (u64::from_le_bytes(word) >> (self.at % 8)) as u32
    }

    #[inline]
    pub fn take(&mut self, bits: u32) -> Option<u32> {
        let value = self.peek() & !u32::MAX.unbounded_shl(bits);
        self.at = Some(self.at + bits as usize).filter(|&at| at <= 8 * self.bytes.len())?;
        Some(value)
    }

    #[inline]
    pub fn take_unary(&mut self) -> Option<u64> {
        let start = self.at;
        while self.peek() == 0 {
            self.take(32)?;
        }
        self.take(self.peek().trailing_zeros() + 1)?;
        Some((self.at - start - 1) as u64)
    }
}
