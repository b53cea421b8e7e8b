//! The probability of an event that depends on a few independent, uniform hashes.
//!
//! The event is a function that asks whether some hash is below some bound. It is run once for each *case*, which confines each hash
//! to a range. A question that the ranges leave open divides the case in two. So the cases are disjoint, and their weights add up to 1.
//!
//! Say a trace is kept if hash A is below 10% or hash B is below 50%. The cases are "A below" (10%), "A above, B below" (45%) and
//! "both above" (45%). The first two keep it, which makes 55%.

use std::ops::Range;

/// Hashes, bounds and probabilities are in units of which so many make 1, as in OpenTelemetry's thresholds.
pub const CERTAIN: u64 = 1 << 56;
/// Weights have so many more bits, so that rounding does not show in the result.
const GUARD_BITS: u32 = 14;
/// After so many divisions, open questions are answered by pseudo-random numbers. The result is then an estimate, within a few
/// percent, whose errors cancel out over many seeds. It takes over a dozen different salts to get there.
const DIVISIONS_MAX: u64 = 1_024;

struct Case<H> {
    /// Of several ranges for one hash, the last counts.
    ranges: Vec<(H, Range<u64>)>,
    weight: u128,
}

/// The probability of `event`, which is given a function that says whether a hash is below a bound.
pub fn chance_of<H: Copy + Eq>(
    seed: &[u8],
    event: impl Fn(&mut dyn FnMut(H, u64) -> bool) -> bool,
) -> u64 {
    let mut next = Some(Case { ranges: Vec::new(), weight: u128::from(CERTAIN) << GUARD_BITS });
    let (mut waiting, mut questions, mut sum) = (Vec::new(), 0_u64, 0);
    while let Some(Case { mut ranges, mut weight }) = next {
        let has_happened = event(&mut |hash, bound| {
            let known = ranges.iter().rfind(|it: &&(H, Range<u64>)| it.0 == hash);
            let Range { start, end } = known.map_or(0..CERTAIN, |it| it.1.clone());
            if bound <= start || end <= bound {
                return end <= bound;
            }
            questions += 1;
            if questions > DIVISIONS_MAX {
                let value =
                    start + xxhash_rust::xxh3::xxh3_64_with_seed(seed, questions) % (end - start);
                ranges.push((hash, value..value + 1));
                return value < bound;
            }
            let below = weight * u128::from(bound - start) / u128::from(end - start);
            let above = [&ranges[..], &[(hash, bound..end)]].concat();
            waiting.push(Case { ranges: above, weight: weight - below });
            ranges.push((hash, start..bound));
            weight = below;
            true
        });
        sum += if has_happened { weight } else { 0 };
        // The heaviest goes first, so that only light ones are ever left to estimate.
        let heaviest = (0..waiting.len()).max_by_key(|&it| waiting[it].weight);
        next = heaviest.map(|it| waiting.swap_remove(it));
    }
    ((sum + (1 << (GUARD_BITS - 1))) >> GUARD_BITS) as u64
}
