//! For how long the unacknowledged records at a [deposed leader](crate::deposed) count as writes that hang.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use crate::metadata::BrokerAddress;

/// How long producers go on trying by default: librdkafka's limit, which is longer than that of Java's client.
pub const RETRIES_MAX: Duration = Duration::from_secs(300);

/// The leader epoch and the log end that each deposed leader of a partition had last, and since when.
#[derive(Default)]
pub struct HungWrites(HashMap<(BrokerAddress, u32), ((i32, u64), Instant)>);

impl HungWrites {
    /// Notes where a log with unacknowledged records ends. Returns whether their producers may still be waiting.
    pub fn note(&mut self, replica: (BrokerAddress, u32), end: (i32, u64), now: Instant) -> bool {
        let last = self.0.entry(replica).or_insert((end, now));
        if last.0 != end {
            *last = (end, now);
        }
        now.saturating_duration_since(last.1) < RETRIES_MAX
    }

    /// The partitions whose producers may still be waiting at `broker`, by what was noted.
    pub fn at(&self, broker: &BrokerAddress, now: Instant) -> Vec<u32> {
        let recent =
            self.0.iter().filter(|(_, it)| now.saturating_duration_since(it.1) < RETRIES_MAX);
        recent.filter(|(replica, _)| replica.0 == *broker).map(|(replica, _)| replica.1).collect()
    }

    /// No writes hang at `broker`, except in the partitions that are `kept`.
    pub fn forget(&mut self, broker: &BrokerAddress, kept: &[u32]) {
        self.0.retain(|replica, _| replica.0 != *broker || kept.contains(&replica.1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_hang_until_producers_have_given_up_on_the_last_of_them() {
        let (start, mut writes) = (Instant::now(), HungWrites::default());
        let mut hang =
            |second, end| writes.note(("a".into(), 0), end, start + Duration::from_secs(second));
        assert!(hang(0, (0, 5)) && hang(100, (0, 6)) && hang(399, (0, 6)));
        assert!(!hang(400, (0, 6)) && !hang(900, (0, 6)));
        assert!(hang(901, (2, 6)), "it was deposed anew");
    }
}
