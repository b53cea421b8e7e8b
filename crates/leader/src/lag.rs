//! Finds the shards whose owners make progress, but far more slowly than the other assemblers, as on a slow machine.
//!
//! Another assembler is then asked for such a shard's parts *beside* its owner, and gets the shard only by answering first. So a
//! wrong guess costs work and no time. These rules keep that work rare:
//!
//! - A part is *late* only if it takes several times as long as those of other assemblers. When all are slow, none is late.
//! - A shard whose takeover would be dear, as in a backlog, is left alone. Its owner is slow for that same reason.
//! - Answers must have been late for some seconds. Those behind a giant trace are late too, but they come all at once.
//! - Only one assembler is relieved at a time. If that does not succeed, as with a shard that is slow anywhere, it rests for a minute.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// No part is late before this.
pub const LATE_MIN: Duration = Duration::from_millis(1_200);
const LATE_FACTOR: u32 = 3;
/// Relief begins once answers have been late for the first of these times, and lasts until the second.
const RELIEF: std::ops::Range<Duration> = Duration::from_secs(3)..Duration::from_secs(18);
/// After this time of late answers, that starts again.
const RELIEF_PERIOD: Duration = Duration::from_secs(80);

/// The last answer for each shard of one sharding.
#[derive(Default)]
pub struct Lags(BTreeMap<u32, Lag>);

struct Lag {
    node: usize,
    took: Duration,
    /// Since when all answers of that node have been late.
    late_since: Option<Instant>,
}

impl Lags {
    /// Notes that `node` `took` so long for a part of `shard`.
    pub fn record(&mut self, shard: u32, node: usize, took: Duration) {
        let before = self.0.get(&shard).filter(|it| it.node == node).and_then(|it| it.late_since);
        let since = before.filter(|it| it.elapsed() < RELIEF_PERIOD).unwrap_or_else(Instant::now);
        let late_since = self.is_late(node, took).then_some(since);
        self.0.insert(shard, Lag { node, took, late_since });
    }

    /// How long the last part of `shard` has taken.
    pub fn took(&self, shard: u32) -> Duration {
        self.0.get(&shard).map_or(Duration::ZERO, |it| it.took)
    }

    /// Whether a part for which `node` `took` so long is late.
    pub fn is_late(&self, node: usize, took: Duration) -> bool {
        took >= LATE_MIN && {
            let mut others =
                Vec::from_iter(self.0.values().filter(|it| it.node != node).map(|it| it.took));
            others.sort_unstable();
            others.get(others.len() / 2).is_some_and(|&usual| took >= usual * LATE_FACTOR)
        }
    }

    /// Whether another assembler is to be asked for a part of `shard` that `node` has had for so long.
    pub fn needs_relief(&self, shard: u32, node: usize, waited: Duration) -> bool {
        let is_due =
            |it: &&Lag| it.late_since.is_some_and(|since| RELIEF.contains(&since.elapsed()));
        let first = self.0.values().filter(is_due).min_by_key(|it| it.late_since);
        [first, self.0.get(&shard).filter(is_due)]
            .iter()
            .all(|lag| lag.is_some_and(|it| it.node == node))
            && self.is_late(node, waited)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds in which each shard is relieved, if assembler `n` has shard `n` and takes `millis[n]` for its parts.
    async fn relieved(millis: [u64; 5]) -> [usize; 5] {
        let (mut lags, mut seconds) = (Lags::default(), [0; 5]);
        for _ in 0..60 {
            for (node, took) in millis.map(Duration::from_millis).into_iter().enumerate() {
                lags.record(node as u32, node, took);
                seconds[node] += usize::from(lags.needs_relief(node as u32, node, took));
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_assembler_at_a_time_is_relieved_and_only_for_a_while() {
        assert_eq!(relieved([300, 300, 300, 2_000, 2_000]).await, [0, 0, 0, 15, 0]);
        assert_eq!(relieved([2_000, 2_000, 3_000, 4_000, 5_000]).await, [0; 5]);
        assert_eq!(relieved([10, 10, 10, 10, 1_000]).await, [0; 5]);
    }
}
