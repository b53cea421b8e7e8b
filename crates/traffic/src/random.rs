//! Randomness that can be drawn again from anywhere, given the same keys.

use fastrand::Rng;

/// Scatters the bits of `value`. It is a bijection (SplitMix64's), so unique values stay unique.
pub fn scatter(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// A seed for the thing called `key` within the thing whose seed is `seed`.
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
