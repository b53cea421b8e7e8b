//! Which spans of a very large trace are indexed and shown.

/// The cost of spans against a memory limit. The charge per span reflects that a short span is much
/// larger decoded than stored.
pub fn weight(bytes: usize, spans: usize) -> usize {
    bytes + 128 * spans
}

/// The size of an item, or of a piece of one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Size {
    pub bytes: usize,
    /// See [`etg_otlp::weighted_bytes`].
    pub weighted_bytes: usize,
}

impl Size {
    pub fn and(self, other: Self) -> Self {
        Self {
            bytes: self.bytes + other.bytes,
            weighted_bytes: self.weighted_bytes + other.weighted_bytes,
        }
    }

    /// Whether decoding it adds more than a whole trace may weigh.
    pub fn is_too_dense(self, trace_bytes: usize) -> bool {
        self.weighted_bytes - self.bytes > trace_bytes
    }
}

/// Admits a trace's spans up to a weight, which error spans may exceed by an eighth.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    pub weight: usize,
    pub weight_max: usize,
}

impl Allowance {
    pub fn new(weight_max: usize) -> Self {
        Self { weight: 0, weight_max }
    }

    /// The first span is admitted however long it is, unless it is too dense.
    pub fn admits(&mut self, size: Size, is_error: impl FnOnce() -> bool) -> bool {
        let with_it = self.weight + weight(size.weighted_bytes, 1);
        let fits = self.weight == 0
            || with_it <= self.weight_max
            || (with_it <= self.weight_max / 8 * 9 && is_error());
        let is_admitted = fits && !size.is_too_dense(self.weight_max);
        self.weight = if is_admitted { with_it } else { self.weight };
        is_admitted
    }
}
