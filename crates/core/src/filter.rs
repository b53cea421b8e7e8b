//! What an assembler sends to a collector in place of the wanted IDs.

use crate::{Fingerprint, Garbled};

/// A set of fingerprints that is quick to probe.
#[derive(Debug)]
pub struct Filter {
    sorted: Vec<Fingerprint>,
    /// A bit for each value of a fingerprint's low bits. It spares most probes the search.
    hints: Vec<u64>,
}

impl Filter {
    /// The message from which [`Self::decode`] makes the filter of these fingerprints.
    pub fn encode(fingerprints: impl Iterator<Item = Fingerprint>) -> Vec<u8> {
        fingerprints.flat_map(|fingerprint| fingerprint.0.to_le_bytes()).collect()
    }

    /// The filter in a message made by [`Self::encode`].
    pub fn decode(message: &[u8]) -> Result<Self, Garbled> {
        let (words, []) = message.as_chunks() else { return Err(Garbled("filter")) };
        let mut sorted: Vec<_> =
            words.iter().map(|&word| Fingerprint(u32::from_le_bytes(word))).collect();
        sorted.sort_unstable();
        let mut hints = vec![0; sorted.len().next_power_of_two()];
        for &fingerprint in &sorted {
            let (word, bit) = Self::hint(fingerprint, hints.len());
            hints[word] |= bit;
        }
        Ok(Self { sorted, hints })
    }

    /// Whether a span with this fingerprint may be wanted.
    pub fn passes(&self, fingerprint: Fingerprint) -> bool {
        let (word, bit) = Self::hint(fingerprint, self.hints.len());
        self.hints[word] & bit != 0 && self.sorted.binary_search(&fingerprint).is_ok()
    }

    fn hint(fingerprint: Fingerprint, words: usize) -> (usize, u64) {
        ((fingerprint.0 as usize >> 6) & (words - 1), 1 << (fingerprint.0 & 63))
    }
}
