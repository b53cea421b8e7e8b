//! Turns a world of files into a Kafka topic, and draws its producers' batches and transactions.

use std::time::Duration;

use etg_span::Format;
use fastrand::Rng;

use crate::random::{chance, millis, pick};
use crate::world::{Batching, Timing, Transaction, World};

pub fn make_topic(rng: &mut Rng, world: &mut World, has_transactions: bool) {
    let starts_midway = chance(rng, 15);
    for (number, stream) in world.streams.iter_mut().enumerate() {
        let added_at = world.timing.as_ref().map_or(Duration::ZERO, |it| it.added_at[number]);
        let batching = Batching {
            lines_per_record_max: match world.format {
                Format::Lines => pick(rng, &[1, 1, 4, 50]),
                Format::OtlpProto | Format::OtlpJson => 1,
            },
            records_per_batch_max: pick(rng, &[1, 3, 20]),
            offset_gap_percent: pick(rng, &[0, 0, 20]),
            start_offset: if starts_midway && added_at.is_zero() { rng.u64(..1_000) } else { 0 },
        };
        let mut transactions = match has_transactions {
            true => draw_transactions(rng, added_at, stream.ends_at),
            false => Vec::new(),
        };
        // A partition that is down takes no writes.
        let is_down =
            |at| world.timing.as_ref().is_some_and(|it| it.outage_of(number, at).is_some());
        transactions.retain(|it| !is_down(it.during.start) && !is_down(it.during.end));
        stream.make_partition(rng, batching, transactions);
        // Decided without a draw, so that the rest of each seed's scenario does not depend on it.
        let stalls = world.timing.as_ref().is_some_and(|it| has_stalls(it, number));
        stream.partition.iter_mut().for_each(|partition| partition.stalls = stalls);
    }
}

/// Those of up to two producers, which overlap if there are two.
fn draw_transactions(rng: &mut Rng, from: Duration, until: Duration) -> Vec<Transaction> {
    let mut transactions = Vec::new();
    for _ in 0..pick(rng, &[0, 1, 1, 2]) {
        // How long each is open, and how long the producer rests after it. A stream processor with
        // exactly-once delivery opens the next transaction as soon as it has committed the last.
        let (open, rest) = pick(rng, &[(2_000, 0), (2_000, 0), (300, 900), (12_000, 40_000)]);
        let mut start = from + millis(rng.u64(..open + rest));
        while start < until {
            let during = start..start + millis(open);
            transactions.push(Transaction { during, is_aborted: chance(rng, 30) });
            start += millis(open + rest);
        }
    }
    transactions
}

/// Whether the outages of a topic's partition are stalls of its replication. That is so for about half of them.
pub fn has_stalls(timing: &Timing, partition: usize) -> bool {
    timing.outages.iter().any(|it| it.stream == partition && it.during.end.as_millis() % 2 == 1)
}
