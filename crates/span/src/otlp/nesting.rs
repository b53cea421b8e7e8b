//! Follows the braces and strings of JSON text that comes in pieces. It checks nothing, so any bytes will do.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};

/// A place in JSON text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Nesting {
    open_braces: u32,
    is_in_string: bool,
    is_escaped: bool,
}

impl Nesting {
    /// How many objects are open. A brace that closes none is ignored.
    pub fn open_braces(&self) -> u32 {
        self.open_braces
    }

    /// Whether a string is open.
    pub fn is_in_string(&self) -> bool {
        self.is_in_string
    }

    /// Moves past `byte`.
    #[inline]
    pub fn pass_byte(&mut self, byte: u8) {
        match byte {
            _ if self.is_escaped => self.is_escaped = false,
            b'"' => self.is_in_string = !self.is_in_string,
            _ if self.is_in_string => self.is_escaped = byte == b'\\',
            b'{' => self.open_braces += 1,
            b'}' => self.open_braces = self.open_braces.saturating_sub(1),
            _ => {}
        }
    }

    /// Moves past `text`, 64 bytes at a time.
    pub fn pass(&mut self, text: &[u8]) {
        let (vectors, tail) = text.as_chunks();
        if !vectors.is_empty() {
            dispatch!(Level::new(), simd => self.pass_vectors(simd, vectors));
        }
        tail.iter().for_each(|&byte| self.pass_byte(byte));
    }

    #[inline(always)]
    fn pass_vectors<S: Simd>(&mut self, simd: S, vectors: &[[u8; 64]]) {
        for bytes in vectors {
            let vector = u8x64::from_slice(simd, bytes);
            // A byte is in a string if an odd number of quotes has come up to it.
            let mut in_string = vector.simd_eq(b'"').to_bitmask() ^ u64::from(self.is_in_string);
            for shift in [1, 2, 4, 8, 16, 32] {
                in_string ^= in_string << shift;
            }
            let opened = (vector.simd_eq(b'{').to_bitmask() & !in_string).count_ones();
            let closed = (vector.simd_eq(b'}').to_bitmask() & !in_string).count_ones();
            if self.is_escaped
                || vector.simd_eq(b'\\').to_bitmask() != 0
                || closed > self.open_braces
            {
                bytes.iter().for_each(|&byte| self.pass_byte(byte));
            } else {
                self.open_braces = self.open_braces - closed + opened;
                self.is_in_string = in_string >> 63 == 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn whole_vectors_are_passed_as_their_bytes_are(text in r#"\{{0,40}([a{}"]{0,90}\\?){0,6}"#) {
            let (mut fast, mut slow) = (Nesting::default(), Nesting::default());
            fast.pass(text.as_bytes());
            text.bytes().for_each(|byte| slow.pass_byte(byte));
            proptest::prop_assert_eq!(fast, slow);
        }
    }
}
