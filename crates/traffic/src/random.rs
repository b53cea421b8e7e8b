//! Random values that are computed from a seed and a key. Unlike the values of one shared
//! generator, they do not depend on the order in which they are asked for, or on the thread or
//! machine that asks.

use fastrand::Rng;

/// Hashes `value` with SplitMix64's finalizer. That is a bijection, so unique values stay unique.
pub fn scatter(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Derives a new seed from `seed` and `key`: a trace's from the run's, or a span's from its
/// trace's.
pub fn derive(seed: u64, key: u64) -> u64 {
    scatter(seed.wrapping_add(key.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
}

/// One of `items`, each as likely as the next.
pub fn pick<'a, T>(rng: &mut Rng, items: &'a [T]) -> &'a T {
    &items[rng.u32(..items.len() as u32) as usize]
}

/// An index below `count`, the low ones much more often: half the draws fall in the first eighth.
pub fn popular(rng: &mut Rng, count: usize) -> usize {
    let even = rng.f64();
    (even * even * even * count as f64) as usize
}
