//! The SIMD fast path for span lines: finds newlines, and validates ordinary lines 64 bytes at a
//! time.
//!
//! The invariant is that this module accepts only lines that [`Span::parse`] accepts, with the same
//! trace ID. It may decline any line, which then goes to [`Span::parse`], the sole definition of
//! the format. A property test checks that the two agree.
//!
//! The instruction set is chosen at run time. Every function here is inlined into its caller, so
//! that it is compiled for that instruction set.
//!
//! [`Span::parse`]: crate::line::Span::parse

use fearless_simd::prelude::*;
use fearless_simd::u8x64;

use crate::TraceId;
use crate::line::LINE_BYTES_MAX;

const LANES: usize = 64;
/// Nearly every line has its eight `|` separators within this many vectors.
const HEAD_VECTORS: usize = 3;
/// A line with more separators may [run into another](crate::line::Span::runs_into_another).
const BARS_MAX: u32 = 9;
/// Any number with this many digits fits 64 bits.
const SAFE_DIGITS: u32 = 19;

/// Where the newlines in `bytes` are.
#[inline(always)]
pub fn newlines<S: Simd>(simd: S, bytes: &[u8]) -> Vec<u32> {
    let (vectors, tail) = bytes.as_chunks::<LANES>();
    let mut found = vec![0; vectors.len() + 1];
    let mut count = 0;
    for (start, vector) in (0u32..).step_by(LANES).zip(vectors) {
        let mut newlines = equal(u8x64::from_slice(simd, vector), b'\n');
        // Write the first offset unconditionally, because a branch on it would be unpredictable.
        found[count] = start + newlines.trailing_zeros();
        count += usize::from(newlines != 0);
        newlines &= newlines.wrapping_sub(1);
        while newlines != 0 {
            found.push(0);
            found[count] = start + newlines.trailing_zeros();
            count += 1;
            newlines &= newlines - 1;
        }
    }
    found.truncate(count);
    let tail_start = bytes.len() - tail.len();
    found.extend(memchr::memchr_iter(b'\n', tail).map(|at| (tail_start + at) as u32));
    found
}

/// The offsets of `needle`, which must be at least two bytes long, in `bytes`.
///
/// The prefilter tests three bytes of the needle. With the two that `memmem` tests, tags full of
/// `=` gave a false positive on most lines.
#[inline(always)]
pub fn occurrences<S: Simd>(simd: S, bytes: &[u8], needle: &[u8]) -> Vec<usize> {
    let mut found = Vec::new();
    let mut try_at = |at: usize| found.extend(bytes[at..].starts_with(needle).then_some(at));
    let shifted = |by: usize| bytes.get(by..).unwrap_or_default().as_chunks::<LANES>().0;
    let (second, third) = (needle.len() - 2, needle.len() - 1);
    let [x, y, z] = [needle[0], needle[second], needle[third]];
    let mut start = 0;
    for ((a, b), c) in shifted(0).iter().zip(shifted(second)).zip(shifted(third)) {
        let mut starts = (u8x64::from_slice(simd, a).simd_eq(x)
            & u8x64::from_slice(simd, b).simd_eq(y)
            & u8x64::from_slice(simd, c).simd_eq(z))
        .to_bitmask();
        while starts != 0 {
            try_at(start + starts.trailing_zeros() as usize);
            starts &= starts - 1;
        }
        start += LANES;
    }
    (start..bytes.len()).for_each(try_at);
    found
}

/// The trace ID of the line in the first `length` bytes of `bytes`, if the fast path can prove that
/// the line is a well-formed span. `None` means only that the line needs the full parser.
#[inline(always)]
pub fn plain_trace_id<S: Simd>(simd: S, bytes: &[u8], length: usize) -> Option<&[u8]> {
    let (vectors, _) = bytes.as_chunks::<LANES>();
    let head: &[_; HEAD_VECTORS] = vectors.first_chunk()?;

    let first = u8x64::from_slice(simd, &head[0]);
    let bars = equal(first, b'|');
    let (id_end, time_end) =
        (bars.trailing_zeros(), (bars & bars.wrapping_sub(1)).trailing_zeros());
    let digits = within(first, b'0', b'9');
    let hex_run = (digits | within(first, b'a', b'f')).trailing_ones();
    let digit_run = digits.unbounded_shr(id_end + 1).trailing_ones();
    let has_id = hex_run == id_end && (1..=TraceId::DIGITS_MAX as u32).contains(&id_end);
    let has_time = id_end + 1 + digit_run == time_end && (1..=SAFE_DIGITS).contains(&digit_run);

    let mut bar_count = 0;
    let mut number = 0;
    if length >= HEAD_VECTORS * LANES {
        for vector in head {
            bar_count += count_bars(simd, vector, LANES);
        }
        number = HEAD_VECTORS;
    }
    while number * LANES < length {
        bar_count += count_bars(simd, vectors.get(number)?, length - number * LANES);
        number += 1;
    }
    (has_id && has_time && (8..=BARS_MAX).contains(&bar_count) && length <= LINE_BYTES_MAX)
        .then(|| &bytes[..id_end as usize])
}

/// The number of `|` separators among the first `length` bytes of `vector`.
#[inline(always)]
fn count_bars<S: Simd>(simd: S, vector: &[u8; LANES], length: usize) -> u32 {
    let beyond = u64::MAX.unbounded_shl(length.min(LANES) as u32);
    (equal(u8x64::from_slice(simd, vector), b'|') & !beyond).count_ones()
}

#[inline(always)]
fn equal<S: Simd>(vector: u8x64<S>, byte: u8) -> u64 {
    vector.simd_eq(byte).to_bitmask()
}

#[inline(always)]
fn within<S: Simd>(vector: u8x64<S>, low: u8, high: u8) -> u64 {
    (vector - low).simd_le(high - low).to_bitmask()
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};
    use proptest::prelude::*;

    use super::*;
    use crate::line::Span;

    const NEARLY_A_SPAN: &str =
        "[0-9a-f]{0,33}[/:`gA]{0,1}\\|[0-9]{0,21}[a/:]{0,1}(\\|[x1]{0,60}){5,8}";

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn accepts_only_what_the_parser_accepts(line in NEARLY_A_SPAN, next in "[a1|]{256}") {
            let bytes = format!("{line}\n{next}").into_bytes();
            let parsed = Span::parse(line.as_bytes()).ok().map(|span| span.trace_id);
            for level in [Level::new(), Level::baseline()] {
                let skimmed = dispatch!(level, simd => plain_trace_id(simd, &bytes, line.len()));
                let has_long_time = line.split('|').nth(1).unwrap().len() > SAFE_DIGITS as usize;
                prop_assert_eq!(skimmed, parsed.filter(|_| !has_long_time));
            }
        }

        #[test]
        fn finds_every_occurrence(text in "[ab=]{0,200}", needle in "[ab]{1,3}=") {
            let expected: Vec<_> = text.match_indices(&needle).map(|(at, _)| at).collect();
            let (text, needle) = (text.as_bytes(), needle.as_bytes());
            prop_assert_eq!(dispatch!(Level::new(), simd => occurrences(simd, text, needle)), expected);
        }

        #[test]
        fn finds_every_newline(text in "(\n{0,70}x{0,70}){0,4}") {
            let expected: Vec<_> = text.match_indices('\n').map(|(at, _)| at as u32).collect();
            for level in [Level::new(), Level::baseline()] {
                let found = dispatch!(level, simd => newlines(simd, text.as_bytes()));
                prop_assert_eq!(&found, &expected);
            }
        }
    }
}
