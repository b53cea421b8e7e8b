//! The histograms of some spans, by series.
//!
//! In the encoding, each series is a postcard tuple of its key, its sum, and the buckets that are not empty.

use etg_core::{DecodeError, SpanMetrics};
use indexmap::IndexMap;

use crate::labels::{KEY_BYTES_MAX, OVERFLOW, Series};

/// The limit on series allows this much for each key on average, so that long names cannot break a memory budget.
const USUAL_KEY_BYTES_MAX: usize = 256;

/// A histogram for each series, in the order in which the series first appeared.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// The sum of the durations, by key.
    sums_nanos: IndexMap<Box<[u8]>, u128, foldhash::fast::RandomState>,
    /// The buckets of all series, one series after another.
    buckets: Vec<u64>,
    bounds: usize,
    key_bytes: usize,
}

impl Tally {
    /// An empty tally for histograms with so many `bounds`.
    pub fn new(bounds: usize) -> Self {
        Self { bounds, ..Self::default() }
    }

    /// Its series.
    pub fn series(&self) -> impl Iterator<Item = Series<'_>> {
        let all = self.sums_nanos.iter().zip(self.buckets.chunks(self.bounds + 1));
        all.map(|((key, &sum_nanos), buckets)| Series { key, buckets, sum_nanos })
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.key_bytes + 64 * self.sums_nanos.len() + size_of_val(&self.buckets[..])
    }

    pub(crate) fn has(&self, key: &[u8]) -> bool {
        self.sums_nanos.contains_key(key)
    }

    /// Whether `settings` allow no further series, once it has gained so many `series` with so many `key_bytes`.
    pub(crate) fn is_full_with(
        &self,
        series: usize,
        key_bytes: usize,
        settings: &SpanMetrics,
    ) -> bool {
        let series_max = settings.series_max as usize;
        let series = self.sums_nanos.len() + series;
        series >= series_max && series - usize::from(self.has(OVERFLOW)) >= series_max
            || self.key_bytes + key_bytes >= series_max * USUAL_KEY_BYTES_MAX + KEY_BYTES_MAX
    }

    /// The sum and the buckets of the series with this `key`. They are those of the overflow series if the series is new,
    /// and there is a `limit` that leaves no room for it.
    #[inline]
    pub(crate) fn entry(
        &mut self,
        key: &[u8],
        limit: Option<&SpanMetrics>,
    ) -> (&mut u128, &mut [u64]) {
        let place = self.sums_nanos.get_index_of(key).unwrap_or_else(|| self.insert(key, limit));
        let width = self.bounds + 1;
        (&mut self.sums_nanos[place], &mut self.buckets[place * width..][..width])
    }

    fn insert(&mut self, key: &[u8], limit: Option<&SpanMetrics>) -> usize {
        let overflows =
            limit.is_some_and(|it| key.len() > KEY_BYTES_MAX || self.is_full_with(0, 0, it));
        let key = if overflows { OVERFLOW } else { key };
        let entry = self.sums_nanos.entry(key.into());
        let place = entry.index();
        entry.or_default();
        self.key_bytes += key.len();
        self.buckets.resize(self.sums_nanos.len() * (self.bounds + 1), 0);
        place
    }

    /// Its encoding.
    pub fn encode(&self) -> Vec<u8> {
        let mut filled = Vec::new();
        let encoded = Vec::with_capacity(self.key_bytes + 16 * self.sums_nanos.len());
        self.series().fold(encoded, |encoded, Series { key, buckets, sum_nanos }| {
            filled.clear();
            filled.extend(buckets.iter().copied().enumerate().filter(|it| it.1 > 0));
            let mut encoded = postcard::to_extend(&key.len(), encoded).expect("it is plain data");
            encoded.extend_from_slice(key);
            postcard::to_extend(&(sum_nanos, &filled), encoded).expect("it is plain data")
        })
    }

    /// Adds an `encoded` tally with the same bounds.
    pub fn add_encoded(&mut self, encoded: &[u8]) -> Result<(), DecodeError> {
        self.add_encoded_within(encoded, usize::MAX).map(drop)
    }

    /// Adds series of an `encoded` tally until this one takes over `bytes_max`, and returns the encoding of the others.
    pub fn add_encoded_within<'a>(
        &mut self,
        mut encoded: &'a [u8],
        bytes_max: usize,
    ) -> Result<&'a [u8], DecodeError> {
        const MALFORMED: DecodeError = DecodeError("tally of spans");
        while !encoded.is_empty() && self.bytes() <= bytes_max {
            let (key, sum_nanos, filled): (&[u8], u128, usize);
            ((key, sum_nanos, filled), encoded) =
                postcard::take_from_bytes(encoded).map_err(|_| MALFORMED)?;
            let (sum, buckets) = self.entry(key, None);
            *sum = sum.saturating_add(sum_nanos);
            for _ in 0..filled {
                let (place, count): (usize, u64);
                ((place, count), encoded) =
                    postcard::take_from_bytes(encoded).map_err(|_| MALFORMED)?;
                let bucket = buckets.get_mut(place).ok_or(MALFORMED)?;
                *bucket = bucket.saturating_add(count);
            }
        }
        Ok(encoded)
    }
}
