//! Keeps transactions small enough to be committed behind a quota, or over a slow link.
//!
//! The client queues megabytes at once, however slowly the brokers take them. If they take longer than the timeout, the
//! transaction is aborted, and so would be every later one of that size.

use std::time::Duration;

/// A transaction that fails after this long may have been too large, and one that is committed sooner could be larger.
const SLOW: Duration = Duration::from_secs(2);
const BYTES_MIN: usize = 64 << 10;

/// A transaction takes no further trace once it has so many bytes.
#[derive(Clone, Copy)]
pub struct TransactionSize(pub usize);

impl TransactionSize {
    pub const UNLIMITED: Self = Self(usize::MAX);

    /// Learns from a transaction of so many `bytes`, which has ended after this `time`.
    pub fn adapt(&mut self, bytes: usize, time: Duration, is_committed: bool) {
        if is_committed && time < SLOW && bytes >= self.0 {
            self.0 = self.0.saturating_mul(2);
        } else if !is_committed && time >= SLOW && bytes > BYTES_MIN {
            self.0 = (self.0.min(bytes) / 8).max(BYTES_MIN);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_passes_a_quota_and_transactions_grow_again_without_it() {
        let mut size = TransactionSize::UNLIMITED;
        let mut commit = |bytes_per_second: f64| {
            let bytes = size.0.min(8 << 20);
            let seconds = bytes as f64 / bytes_per_second;
            size.adapt(bytes, Duration::from_secs_f64(seconds.min(30.0)), seconds < 30.0);
            (seconds < 30.0).then_some(bytes)
        };
        assert_eq!((0..100).filter(|_| commit(10e3).is_none()).count(), 2);
        assert_eq!((0..10).map(|_| commit(100e6)).max(), Some(Some(8 << 20)));
    }
}
