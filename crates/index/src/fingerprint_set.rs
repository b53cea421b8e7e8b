//! The set of fingerprints that an assembler wants spans for, in bounded memory at any size.

use etg_core::DecodeError;
use etg_span::Fingerprint;

use crate::Filter;

/// The [`Filter`] of this many fingerprints still fits a request to a collector.
const LISTED_MAX: usize = 128 << 10;
/// How many bits of one word of the Bloom filter each fingerprint sets.
const BITS_SET: u32 = 6;

/// A set that may also claim to contain fingerprints that were never inserted.
///
/// While the set is small it keeps a list, from which a [`Filter`] can be sent to collectors. It
/// always keeps a Bloom filter, against which the fingerprints that a collector holds can be tested
/// instead. If far more are inserted than the memory was sized for, more spans are pulled in vain,
/// but the answer stays right, because whole trace IDs decide what is output.
#[derive(Debug)]
pub struct FingerprintSet {
    /// Fingerprints are cut to so many bits, as those that collectors list are.
    bits: u32,
    words: Vec<u64>,
    listed: Option<Vec<Fingerprint>>,
    may_list: bool,
}

impl FingerprintSet {
    /// An empty set that is sized for `expected` fingerprints, as far as `bytes_max` allows.
    pub fn new(expected: u64, bytes_max: usize) -> Self {
        // About what a span takes. It only decides how many bits are worth sending.
        const SPAN_BYTES: u64 = 512;
        let words = expected.min((bytes_max / size_of::<u64>()) as u64).max(1) as usize;
        let bits = Filter::bits_for(expected.saturating_mul(SPAN_BYTES));
        Self { bits, words: vec![0; words], listed: Some(Vec::new()), may_list: true }
    }

    /// This set, without the list of its members.
    pub fn unlisted(self) -> Self {
        Self { listed: None, may_list: false, ..self }
    }

    /// Adds a fingerprint.
    pub fn insert(&mut self, fingerprint: Fingerprint) {
        let (word, mask) = self.place(fingerprint);
        self.words[word] |= mask;
        self.listed.take_if(|listed| listed.len() == LISTED_MAX);
        if let Some(listed) = &mut self.listed {
            listed.push(fingerprint);
        }
    }

    /// Removes all fingerprints. A set that is [unlisted](Self::unlisted) stays so.
    pub fn clear(&mut self) {
        self.words.fill(0);
        self.listed = self.may_list.then(Vec::new);
    }

    /// False only if `fingerprint` was never inserted.
    #[inline]
    pub fn may_contain(&self, fingerprint: Fingerprint) -> bool {
        let (word, mask) = self.place(fingerprint);
        self.words[word] & mask == mask
    }

    /// All that was inserted, unless that was too much to list.
    pub fn listed(&self) -> Option<&[Fingerprint]> {
        self.listed.as_deref()
    }

    /// Whether nothing was inserted.
    pub fn is_empty(&self) -> bool {
        self.listed().is_some_and(<[_]>::is_empty)
    }

    /// How many bits of each fingerprint [`Self::intersect`] needs.
    pub fn bits(&self) -> u32 {
        self.bits
    }

    /// Takes an encoded [`Filter`] of the fingerprints that a collector holds, and returns an
    /// encoded one of those among them that may be in this set. `None` if there are none.
    pub fn intersect(&self, held: &[u8]) -> Result<Option<Vec<u8>>, DecodeError> {
        let mut held = Filter::list(held, self.bits)?;
        held.retain(|&fingerprint| self.may_contain(fingerprint));
        Ok((!held.is_empty()).then(|| Filter::encode(self.bits, held.into_iter())))
    }

    #[inline]
    fn place(&self, fingerprint: Fingerprint) -> (usize, u64) {
        let kept = u64::from(fingerprint.0 & u32::MAX << (32 - self.bits));
        let mixed = kept.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mask = (1..=BITS_SET).fold(0, |mask, n| mask | 1 << (mixed >> (64 - 6 * n) & 63));
        (((kept * self.words.len() as u64) >> 32) as usize, mask)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fingerprints(range: std::ops::Range<u32>) -> impl Iterator<Item = Fingerprint> {
        range.map(|number| {
            etg_span::TraceKey::of(&number.to_le_bytes(), etg_span::Secret::NONE).fingerprint()
        })
    }

    #[test]
    fn an_overfull_set_forgets_nothing_and_one_of_the_right_size_passes_little_else() {
        for (bytes_max, false_positives_max) in [(64, 100_000), (2 << 20, 50)] {
            let mut set = FingerprintSet::new(200_000, bytes_max);
            fingerprints(0..200_000).for_each(|fingerprint| set.insert(fingerprint));
            assert!(set.listed().is_none() && !set.is_empty());
            assert!(fingerprints(0..200_000).all(|fingerprint| set.may_contain(fingerprint)));
            let passed = fingerprints(200_000..300_000).filter(|&other| set.may_contain(other));
            assert!(passed.count() <= false_positives_max);

            let held = Filter::encode(set.bits(), fingerprints(199_990..200_010));
            let filter = Filter::decode(&set.intersect(&held).unwrap().unwrap()).unwrap();
            assert_eq!(filter.find(&Vec::from_iter(fingerprints(199_990..200_000))).count(), 10);
        }
    }
}
