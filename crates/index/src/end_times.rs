//! When the spans of a request ended, told so that a few wrong times or clocks do not matter.

/// Times are sampled at even steps, which double whenever there are this many.
const SAMPLES_MAX: usize = 32;
/// An SDK exports every 5 s, so the spans of one batch end within that time.
const BATCH_NANOS: u64 = 5_000_000_000;

/// The ends of a request's spans, in constant space.
pub(super) struct EndTimes {
    of_spans: Samples,
    /// The latest end of each export. A Collector's batch has the exports of many hosts, each under a resource of its own.
    of_exports: Samples,
    latest_of_export: u64,
    earliest: u64,
}

impl Default for EndTimes {
    fn default() -> Self {
        let (of_spans, of_exports) = Default::default();
        Self { of_spans, of_exports, latest_of_export: 0, earliest: u64::MAX }
    }
}

impl EndTimes {
    /// Takes in the end of a span. Zero stands for none.
    #[inline(always)]
    pub fn add(&mut self, end_nanos: u64) {
        if end_nanos != 0 {
            self.of_spans.add(end_nanos);
            self.latest_of_export = self.latest_of_export.max(end_nanos);
            self.earliest = self.earliest.min(end_nanos);
        }
    }

    /// The spans of one resource have all been added.
    pub fn close_export(&mut self) {
        if let latest @ 1.. = std::mem::take(&mut self.latest_of_export) {
            self.of_exports.add(latest);
        }
    }

    /// When its newest spans ended, and by how many milliseconds its oldest span ended before those.
    ///
    /// The newest quarter of the exports is left out, as a few hosts' clocks are always ahead. So is any end that is more than one batch
    /// after the median.
    pub fn newest_and_width_millis(mut self) -> (Option<u64>, u64) {
        self.close_export();
        let (spans, exports) = (self.of_spans.sorted(), self.of_exports.sorted());
        let Some(last) = exports.len().checked_sub(1) else { return (None, 0) };
        let (of_most_hosts, limit) =
            (exports[last * 3 / 4], spans[(spans.len() - 1) / 2].saturating_add(BATCH_NANOS));
        let plausible = spans.iter().chain(exports).filter(|&&end| end <= limit.min(of_most_hosts));
        let newest = plausible.fold(self.earliest, |newest, &end| newest.max(end));
        (Some(newest / 1_000_000), (newest - self.earliest) / 1_000_000)
    }
}

/// Some of a series of times, at even steps.
#[derive(Default)]
struct Samples {
    times: [u64; SAMPLES_MAX],
    sampled: usize,
    seen: usize,
    /// One time is sampled in every two to the power of this.
    step_log: u32,
}

impl Samples {
    #[inline(always)]
    fn add(&mut self, time: u64) {
        if self.seen.trailing_zeros() >= self.step_log {
            self.sample(time);
        }
        self.seen += 1;
    }

    fn sample(&mut self, time: u64) {
        if self.sampled == SAMPLES_MAX {
            (self.sampled, self.step_log) = (SAMPLES_MAX / 2, self.step_log + 1);
            (0..self.sampled).for_each(|place| self.times[place] = self.times[2 * place]);
        }
        self.times[self.sampled] = time;
        self.sampled += 1;
    }

    fn sorted(&mut self) -> &[u64] {
        let times = &mut self.times[..self.sampled];
        times.sort_unstable();
        times
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn newest(millis: impl IntoIterator<Item = u64>) -> Option<u64> {
        let mut ends = EndTimes::default();
        millis.into_iter().for_each(|it| ends.add(it * 1_000_000));
        ends.newest_and_width_millis().0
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

    #[test]
    fn nor_do_the_hosts_in_a_collectors_batch_whose_clocks_are_a_little_ahead() {
        for hosts in [2, 5, 30, 200] {
            let mut ends = EndTimes::default();
            for host in 0..hosts {
                let ahead_millis = if host % 9 == 0 { 2_000 } else { 0 };
                (10_000..=14_000).for_each(|it| ends.add((it + ahead_millis) * 1_000_000));
                ends.close_export();
            }
            assert_eq!(ends.newest_and_width_millis(), (Some(14_000), 4_000), "{hosts} hosts");
        }
    }
}
