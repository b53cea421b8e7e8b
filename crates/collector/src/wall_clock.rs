//! The time of day with which a collector compares the spans' own times.

use etg_core::LatestClock;

/// Senders agree with a clock if their median request has ended within this time before it.
const USUAL_AGE_MILLIS_MAX: u64 = 30_000;

/// Reads the machine's wall clock, in milliseconds since 1970.
pub struct WallClock(Box<dyn Fn() -> u64 + Send + Sync>);

impl WallClock {
    pub fn new(read: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self(Box::new(read))
    }

    /// The present time, for a block whose median request has ended at `senders_millis`.
    ///
    /// The clock is read anew, as it may have been set since the start. By a clock that is behind, all spans end in the future,
    /// and none shows a wait or a mark to be due. So it is overruled if the receivers and the senders agree on a later time.
    pub fn now_millis(&self, receivers_millis: u64, senders_millis: u64) -> u64 {
        let (own_millis, skew) = ((self.0)(), LatestClock::SKEW_MILLIS_MAX);
        let usual = receivers_millis.saturating_sub(USUAL_AGE_MILLIS_MAX)
            ..=receivers_millis.saturating_add(skew);
        let is_behind = own_millis.saturating_add(skew) < receivers_millis.min(senders_millis);
        match is_behind && usual.contains(&senders_millis) {
            true => receivers_millis.max(senders_millis),
            false => own_millis,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_receivers_and_senders_together_overrule_a_clock_and_only_forwards() {
        let clock = WallClock::new(|| 1_000_000);
        let others = [(1_600, 1_597), (1_600, 998), (1_000, 1_600), (1_600, 1_200), (400, 400)];
        let seconds = others.map(|(a, b)| clock.now_millis(1_000 * a, 1_000 * b) / 1_000);
        assert_eq!(seconds, [1_600, 1_000, 1_000, 1_000, 1_000]);
    }
}
