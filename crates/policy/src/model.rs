//! What a policy asks of a trace.

use std::hash::Hasher;
use std::ops::RangeInclusive;

use fnv::FnvHasher;

#[derive(Clone, Debug)]
pub enum Test {
    /// Some span meets the condition with this number.
    SomeSpan(usize),
    /// The trace lasts so many whole milliseconds.
    Lasts(RangeInclusive<u64>),
    /// It has so many spans.
    Spans(RangeInclusive<u64>),
    Drawn(Draw),
    /// The limit with this number has room for it.
    Within(usize),
    Not(Box<Self>),
    /// It passes all of these, which it does if there are none. Those with limits come last, so that a trace which fails
    /// another test takes up no room.
    All(Vec<Self>),
    /// The first test that it passes decides, by the limit with that number.
    First(Vec<(Self, usize)>),
}

impl Test {
    pub const ALWAYS: Self = Self::All(Vec::new());

    /// How many questions it asks about a trace's spans.
    pub fn questions(&self) -> usize {
        match self {
            Self::SomeSpan(_) | Self::Lasts(_) | Self::Spans(_) => 1,
            Self::Drawn(_) | Self::Within(_) => 0,
            Self::Not(inner) => inner.questions(),
            Self::All(parts) => parts.iter().map(Self::questions).sum(),
            Self::First(parts) => parts.iter().map(|it| it.0.questions()).max().unwrap_or(0),
        }
    }

    pub fn has_limit(&self) -> bool {
        match self {
            Self::Within(_) | Self::First(_) => true,
            Self::Not(inner) => inner.has_limit(),
            Self::All(parts) => parts.iter().any(Self::has_limit),
            Self::SomeSpan(_) | Self::Lasts(_) | Self::Spans(_) | Self::Drawn(_) => false,
        }
    }
}

/// The draw of a `probabilistic` policy. It takes the very traces that the Collector does.
#[derive(Clone, Copy, Debug)]
pub struct Draw {
    pub probability: f64,
    /// FNV-1a of the salt, from which the hash of an ID goes on.
    pub salted: u64,
    hash_max: u64,
}

impl Draw {
    pub fn new(salt: &str, percent: f64) -> Self {
        let mut hasher = FnvHasher::default();
        hasher.write(if salt.is_empty() { "default-hash-seed" } else { salt }.as_bytes());
        let probability = (percent / 100.0).min(1.0);
        // The Collector rounds the probability times 2^64 - 1 to 64 bits. That is one less than the product with 2^64,
        // wherever that product is whole.
        let product = probability * 2f64.powi(64);
        let is_exact = product.fract() == 0.0 && probability < 1.0;
        Self {
            probability,
            salted: hasher.finish(),
            hash_max: (product as u64).saturating_sub(is_exact.into()),
        }
    }

    #[inline]
    pub fn takes(&self, id: [u8; 16]) -> bool {
        let mut hasher = FnvHasher::with_key(self.salted);
        hasher.write(&id);
        hasher.finish() <= self.hash_max
    }
}

/// A limit on the rate of what a policy keeps.
#[derive(Clone, Copy, Debug)]
pub struct Limit {
    pub per_second: f64,
    /// Whether it counts bytes, and not spans.
    pub counts_bytes: bool,
}
