//! Plain traffic in which each line depends on its stream and position alone, so that a test can
//! append any stretch of any stream at any time.

use std::io::Write;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::World;

/// Fixed pseudo-random bits for a pair of numbers.
pub fn noise(a: u64, b: u64) -> u64 {
    xxh3_64_with_seed(&a.to_le_bytes(), b)
}

#[derive(Clone, Copy)]
pub struct Traffic {
    /// Traces spread over all of it, and never further.
    pub reach: u64,
    pub failing_one_in: u64,
    pub span_bytes: usize,
}

impl Traffic {
    /// For `--reach 100`.
    pub const SMALL: Self = Self { reach: 100, failing_one_in: 10, span_bytes: 120 };

    const SPANS_PER_TRACE: u64 = 8;

    /// Appends the lines at `positions` to every stream.
    pub fn append(self, world: &World, positions: Range<u64>) {
        (0..world.stream_count).for_each(|stream| self.append_to(world, stream, positions.clone()));
    }

    pub fn append_to(self, world: &World, stream: u64, positions: Range<u64>) {
        // A lane holds one trace after another, each for `reach + 1` positions, out of step with the others.
        let lanes = (world.stream_count * (self.reach + 1)).div_ceil(Self::SPANS_PER_TRACE);
        let mut bytes = Vec::new();
        for position in positions {
            let bits = noise(position, stream);
            let lane = bits % lanes;
            let id = noise(
                lane,
                1000 + (position + noise(lane, 999) % (self.reach + 1)) / (self.reach + 1),
            );
            let is_error = id.is_multiple_of(self.failing_one_in)
                && (self.failing_one_in == 1 || bits >> 62 == 0);
            // Few distinct start times, so that ties are common.
            let (start, error) = ((bits >> 40) % 12, u8::from(is_error));
            let line_start = bytes.len();
            write!(
                bytes,
                "{id:x}|{start}|{bits:x}|0|9|svc|op|h{stream}|error={error}&at={position}&pad="
            )
            .unwrap();
            // Padding that does not compress, so that what is kept in memory has its real size.
            for word in 0..self.span_bytes.saturating_sub(bytes.len() - line_start) as u64 / 8 {
                bytes.extend((noise(bits, word) | 0x4040_4040_4040_4040).to_le_bytes());
            }
            bytes.push(b'\n');
            if bytes.len() > 1 << 20 {
                world.append(stream, &bytes);
                bytes.clear();
            }
        }
        world.append(stream, bytes);
    }
}
