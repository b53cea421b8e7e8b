//! All that policies need to know of a span, or of a trace.

use std::ops::AddAssign;

/// The most conditions that a set of policies may have, and the most tests of resources.
pub(crate) const CONDITIONS_MAX: usize = 256;

/// A set of numbers below [`CONDITIONS_MAX`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Bits([u64; CONDITIONS_MAX / 64]);

impl Bits {
    /// The places at which `truths` is true.
    #[inline(always)]
    pub fn of(truths: impl Iterator<Item = bool>) -> Self {
        let mut bits = Self::default();
        truths.enumerate().for_each(|(at, truth)| bits.0[at / 64] |= u64::from(truth) << (at % 64));
        bits
    }

    #[inline(always)]
    pub fn has(&self, number: usize) -> bool {
        self.0[number / 64] >> (number % 64) & 1 != 0
    }
}

/// What some spans of one trace show. Add up that of all its spans to get the trace's.
///
/// It is valid only for the [`Policies`](crate::Policies) with which it was gathered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Evidence {
    /// The conditions that some span meets.
    pub(crate) met: Bits,
    /// The earliest start in nanoseconds, apart from those of zero, or else `u64::MAX`.
    pub start_nanos: u64,
    /// The latest end in nanoseconds.
    pub end_nanos: u64,
    /// The number of spans.
    pub spans: u64,
    /// Their size in protobuf, without resources and scopes.
    pub bytes: u64,
    /// Whether one of them has no parent.
    pub has_root: bool,
}

impl Default for Evidence {
    fn default() -> Self {
        Self {
            met: Bits::default(),
            start_nanos: u64::MAX,
            end_nanos: 0,
            spans: 0,
            bytes: 0,
            has_root: false,
        }
    }
}

impl Evidence {
    /// That of a trace of which only the duration is known.
    pub fn lasting(millis: u64) -> Self {
        Self { start_nanos: 0, end_nanos: millis.saturating_mul(1_000_000), ..Self::default() }
    }

    /// The whole milliseconds from the earliest start to the latest end.
    pub fn millis(&self) -> u64 {
        self.end_nanos.saturating_sub(self.start_nanos) / 1_000_000
    }
}

impl AddAssign for Evidence {
    fn add_assign(&mut self, other: Self) {
        self.met.0.iter_mut().zip(other.met.0).for_each(|(word, more)| *word |= more);
        self.start_nanos = self.start_nanos.min(other.start_nanos);
        self.end_nanos = self.end_nanos.max(other.end_nanos);
        self.spans += other.spans;
        self.bytes += other.bytes;
        self.has_root |= other.has_root;
    }
}
