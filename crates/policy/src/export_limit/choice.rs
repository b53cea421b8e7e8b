//! The draw by which the limit on exports thins traces.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Threshold;

/// Makes the limit's choice independent of every policy's.
const SEED: u64 = 0x6578_706f_7274;
/// A probability keeps so many bits after its first, so that many traces have the same, short threshold.
const PROBABILITY_BITS: u32 = 3;

/// The threshold of a draw with about this `probability`, if that takes the trace `id`.
pub fn choose(id: [u8; 16], probability: f64) -> Option<Threshold> {
    let dropped_bits = f64::MANTISSA_DIGITS - 1 - PROBABILITY_BITS;
    let probability = f64::from_bits(probability.to_bits() >> dropped_bits << dropped_bits);
    let draw = xxh3_64_with_seed(&id, SEED) as u32;
    (f64::from(draw) < probability * (1u64 << 32) as f64).then(|| Threshold::of(probability))
}
