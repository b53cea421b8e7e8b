//! The counts of all spans since a store was made.

use etg_core::{DecodeError, SpanMetrics};

use crate::labels::Series;
use crate::tally::Tally;

/// Counts that never fall, in a bounded number of series. The series that appear first get the room.
#[derive(Clone, Debug)]
pub struct Totals {
    settings: SpanMetrics,
    tally: Tally,
    /// When the first counted block was indexed, in milliseconds on its collector's wall clock.
    pub since_millis: u64,
    /// The spans that were lost from the streams before they could be counted.
    pub uncounted_spans: u64,
}

impl Default for Totals {
    fn default() -> Self {
        Self::decode(SpanMetrics::default(), &[]).expect("an empty tally is valid")
    }
}

impl Totals {
    /// The totals that had these `settings` when their series were `encoded`.
    pub fn decode(settings: SpanMetrics, encoded: &[u8]) -> Result<Self, DecodeError> {
        let mut tally = Tally::new(settings.bounds_nanos.len());
        tally.add_encoded(encoded)?;
        Ok(Self { settings, tally, since_millis: 0, uncounted_spans: 0 })
    }

    /// The encoding of its series.
    pub fn encode(&self) -> Vec<u8> {
        self.tally.encode()
    }

    /// The settings under which spans were last counted.
    pub fn settings(&self) -> &SpanMetrics {
        &self.settings
    }

    /// The upper bounds of all buckets but the last.
    pub fn bounds_nanos(&self) -> &[u64] {
        &self.settings.bounds_nanos
    }

    /// Its series, sorted by service and name.
    pub fn series(&self) -> impl Iterator<Item = Series<'_>> {
        let mut series = Vec::from_iter(self.tally.series());
        series.sort_by_cached_key(|it| (it.service(), it.name(), it.key));
        series.into_iter()
    }

    /// Counts under these `settings` from now on. All series stay, whatever their dimensions.
    ///
    /// The spans of each old bucket move to the first new one that is sure to hold them. So a bound that stays keeps
    /// its count, and a new bound starts with the count of the old bound below it.
    pub fn configure(&mut self, settings: &SpanMetrics) {
        let (old, new) = (&self.settings.bounds_nanos, &settings.bounds_nanos);
        if old != new {
            let mut moved = Tally::new(new.len());
            for series in self.tally.series() {
                let (sum_nanos, buckets) = moved.entry(series.key, None);
                *sum_nanos = series.sum_nanos;
                for (place, count) in series.buckets.iter().enumerate() {
                    let bound = old.get(place);
                    buckets[new.partition_point(|it| bound.is_none_or(|old| it < old))] += count;
                }
            }
            self.tally = moved;
        }
        self.settings.clone_from(settings);
    }

    /// Whether `tally` would take the last room for series. Only around such a tally does it matter in which order
    /// tallies are added.
    pub fn is_filled_by(&self, tally: &Tally) -> bool {
        let new = tally.series().filter(|it| !it.is_overflow() && !self.tally.has(it.key));
        let (series, key_bytes) = new.fold((0, 0), |sum, it| (sum.0 + 1, sum.1 + it.key.len()));
        !self.is_full() && self.tally.is_full_with(series, key_bytes, &self.settings)
    }

    /// Whether all further series overflow.
    pub fn is_full(&self) -> bool {
        self.tally.is_full_with(0, 0, &self.settings)
    }

    /// Adds a `tally` that was made under its settings.
    pub fn add(&mut self, tally: &Tally) {
        for series in tally.series() {
            let (sum_nanos, buckets) = self.tally.entry(series.key, Some(&self.settings));
            *sum_nanos = sum_nanos.saturating_add(series.sum_nanos);
            for (bucket, &count) in buckets.iter_mut().zip(series.buckets) {
                *bucket = bucket.saturating_add(count);
            }
        }
    }
}
