//! How many spans one stands for that has passed a sampler before it came here.
//!
//! Such a sampler writes its rejection threshold into the span's `tracestate`, as in `ot=th:c` for keeping a quarter. As in the
//! `spanmetrics` connector, the span then counts four times.

use xxhash_rust::xxh3::xxh3_64;

/// A threshold has so many hex digits, of which zeros at the end may be left out.
const DIGITS: usize = 14;
const ALL: u64 = 1 << (4 * DIGITS);
/// No span counts for more than this, so that a few wrong thresholds cannot fill a counter.
const COUNT_MAX: u64 = 1 << 32;

/// The count of the encoded `span` that has this `trace_state`. A fraction is rounded up or down by a hash of the span, so
/// sums are unbiased, and the same whenever they are made.
#[inline]
pub(crate) fn adjusted_count(trace_state: &[u8], span: &[u8]) -> u64 {
    let threshold = Some(trace_state).filter(|it| !it.is_empty()).and_then(threshold_in);
    threshold.map_or(1, |it| ((ALL + xxh3_64(span) % (ALL - it)) / (ALL - it)).min(COUNT_MAX))
}

fn threshold_in(trace_state: &[u8]) -> Option<u64> {
    let ours = str::from_utf8(trace_state)
        .ok()?
        .split(',')
        .find_map(|it| it.trim().strip_prefix("ot="))?;
    let digits = ours.split(';').find_map(|it| it.strip_prefix("th:"))?;
    let number = u64::from_str_radix(digits, 16).ok().filter(|_| !digits.starts_with('+'))?;
    Some(number << (4 * DIGITS.checked_sub(digits.len())?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_counts_by_a_valid_threshold_and_otherwise_once() {
        for (state, count) in
            [("ot=th:c", 4), ("a=b, ot=rv:abcdabcdabcdff;th:8", 2), ("ot=th:0", 1)]
        {
            assert_eq!(adjusted_count(state.as_bytes(), b"span"), count, "{state}");
        }
        for state in ["", "ot=th:", "ot=th:x", "ot=th:+c", "not=th:c", "ot=th:c00000000000000"] {
            assert_eq!(adjusted_count(state.as_bytes(), b"span"), 1, "{state}");
        }
        let sum =
            (0..3_000_u32).map(|it| adjusted_count(b"ot=th:4", &it.to_le_bytes())).sum::<u64>();
        assert!((3_900..4_100).contains(&sum), "{sum}");
    }
}
