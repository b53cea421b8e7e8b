//! When the spans of a request ended, told so that a few wrong times do not matter.

/// Ends are sampled at even steps, which double whenever there are this many.
const SAMPLES_MAX: usize = 32;
/// An SDK exports every 5 s, so the spans of one batch end within that time.
const BATCH_NANOS: u64 = 5_000_000_000;

/// The ends of a request's spans, in constant space.
#[derive(Default)]
pub(super) struct EndTimes {
    samples: [u64; SAMPLES_MAX],
    sampled: usize,
    seen: usize,
    /// One end is sampled in every two to the power of this.
    step_log: u32,
    latest: u64,
}

impl EndTimes {
    /// Takes in the end of a span. Zero stands for none.
    #[inline(always)]
    pub fn add(&mut self, end_nanos: u64) {
        if end_nanos != 0 {
            if self.seen.trailing_zeros() >= self.step_log {
                self.sample(end_nanos);
            }
            (self.seen, self.latest) = (self.seen + 1, self.latest.max(end_nanos));
        }
    }

    fn sample(&mut self, end_nanos: u64) {
        if self.sampled == SAMPLES_MAX {
            (self.sampled, self.step_log) = (SAMPLES_MAX / 2, self.step_log + 1);
            (0..self.sampled).for_each(|place| self.samples[place] = self.samples[2 * place]);
        }
        self.samples[self.sampled] = end_nanos;
        self.sampled += 1;
    }

    /// The latest end that is within one batch of the median. Any later one comes from another clock.
    pub fn newest_millis(mut self) -> Option<u64> {
        let samples = &mut self.samples[..self.sampled];
        samples.sort_unstable();
        let limit = samples[samples.len().checked_sub(1)? / 2].saturating_add(BATCH_NANOS);
        let plausible = samples.iter().chain([&self.latest]).filter(|&&end| end <= limit);
        plausible.max().map(|end| end / 1_000_000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn newest(millis: impl IntoIterator<Item = u64>) -> Option<u64> {
        let mut ends = EndTimes::default();
        millis.into_iter().for_each(|it| ends.add(it * 1_000_000));
        ends.newest_millis()
    }

    #[test]
    fn a_minority_of_wrong_ends_does_not_date_a_request() {
        assert_eq!(newest([]), None);
        assert_eq!(newest([0, 0, 9_000]), Some(9_000));
        assert_eq!(newest([9_000, 3_609_000]), Some(9_000));
        assert_eq!(newest([1, 9_000, 9_001]), Some(9_001));
        assert_eq!(newest(10_000..=14_999), Some(14_999));
        let with_fast_host = (10_000..15_000).map(|it| it + u64::from(it % 5 == 0) * 3_600_000);
        assert!((14_000..15_000).contains(&newest(with_fast_host).unwrap()));
    }
}
