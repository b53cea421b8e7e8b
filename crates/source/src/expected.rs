//! The traces that a collector expects pulls for.
//!
//! Every span of every opened record is looked up here, so the sets should fit the processor's cache. They are therefore sized by
//! the number of traces that have come lately. A trace that is forgotten too soon only has some records opened again.

use std::collections::VecDeque;
use std::time::Duration;

use etg_index::FingerprintSet;
use etg_span::Fingerprint;
use tokio::time::Instant;

/// A trace is remembered for at least a reach and this, as far as the memory allows.
const KEPT_MIN: Duration = Duration::from_secs(90);
const SET_BYTES_MIN: usize = 128 << 10;
/// The set that follows a full one is so many times as large.
const GROWTH: usize = 4;
/// What a trace takes, and what it takes in a set of the largest size. One in 200 others then seems expected too.
const TRACE_BYTES: usize = 4;
const CROWDED_TRACE_BYTES: usize = 2;

#[derive(Debug, Default)]
pub struct Expected {
    /// All sets together take up to twice this.
    set_bytes_max: usize,
    pub reach: Duration,
    /// The last takes new traces.
    generations: VecDeque<Generation>,
}

#[derive(Debug)]
struct Generation {
    set: FingerprintSet,
    bytes: usize,
    traces: usize,
    began: Instant,
}

impl Expected {
    pub fn new(bytes_max: usize) -> Self {
        Self { set_bytes_max: bytes_max / 2, ..Self::default() }
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.generations.iter().map(|it| it.bytes).sum()
    }

    pub fn insert(&mut self, traces: &[Fingerprint]) {
        let now = Instant::now();
        for &trace in traces {
            if let Some(bytes) = self.next_set_bytes(now) {
                self.begin_set(bytes.max(SET_BYTES_MIN).min(self.set_bytes_max), now);
            }
            let newest = self.generations.back_mut().expect("there is one");
            newest.traces += usize::from(!newest.set.may_contain(trace));
            newest.set.insert(trace);
        }
    }

    /// How large a new set should be, if one is due.
    fn next_set_bytes(&self, now: Instant) -> Option<usize> {
        let Some(newest) = self.generations.back() else { return Some(0) };
        let trace_bytes =
            if newest.bytes < self.set_bytes_max { TRACE_BYTES } else { CROWDED_TRACE_BYTES };
        if newest.traces * trace_bytes > newest.bytes {
            return Some(GROWTH * newest.bytes);
        }
        (now - newest.began >= self.reach + KEPT_MIN).then_some(2 * TRACE_BYTES * newest.traces)
    }

    fn begin_set(&mut self, bytes: usize, now: Instant) {
        let is_old = |it: &Generation| now - it.began >= self.reach + KEPT_MIN;
        while self.bytes() + bytes > 2 * self.set_bytes_max
            || self.generations.get(1).is_some_and(|it| is_old(it) || bytes == 0)
        {
            self.generations.pop_front();
        }
        let set = FingerprintSet::new(u32::MAX.into(), bytes).unlisted();
        self.generations.push_back(Generation { set, bytes, traces: 0, began: now });
    }

    /// For each of `traces`, whether it may be expected. No lookup waits for the one before, so their cache misses overlap.
    pub fn which_of(&self, traces: &[Fingerprint]) -> Vec<bool> {
        let mut found = vec![false; traces.len()];
        for Generation { set, .. } in &self.generations {
            found.iter_mut().zip(traces).for_each(|(found, &it)| *found |= set.may_contain(it));
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn traces(second: u32, count: u32) -> Vec<Fingerprint> {
        (0..count).map(|it| Fingerprint((second << 20 | it).wrapping_mul(0x9e37_79b9))).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn it_grows_for_a_burst_shrinks_after_it_and_forgets_nothing_within_a_long_reach() {
        const REACH_SECONDS: u32 = 100;
        let count = |second| if (200..220).contains(&second) { 20_000 } else { 100 };
        let mut expected = Expected::new(12 << 20);
        expected.reach = Duration::from_secs(REACH_SECONDS.into());
        for second in 0..1_000 {
            expected.insert(&traces(second, count(second)));
            let earlier = second.saturating_sub(REACH_SECONDS + 60);
            assert!(!expected.which_of(&traces(earlier, count(earlier))).contains(&false));
            let mistaken = expected.which_of(&traces(4_000, 1_000)).into_iter().filter(|&it| it);
            assert!(mistaken.count() < 10);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert!(expected.bytes() < 512 << 10, "{}", expected.bytes());
    }

    #[test]
    fn no_number_of_traces_takes_it_beyond_its_memory() {
        let mut expected = Expected::new(1 << 20);
        for second in 0..20 {
            expected.insert(&traces(second, 100_000));
            assert!(expected.bytes() <= 1 << 20);
        }
    }
}
