//! Tells every collector which traces to [expect](crate::protocol::Call::Expect), also one that is away for a while.
//!
//! No answer depends on a hint. But a collector that has missed one keeps every record whole that has such a trace, so that its
//! memory lasts for a fraction of a window, and each shard has it decompress everything again. Collectors miss hints when they
//! are overloaded, and would so never recover. The newest hints are therefore kept, and each collector gets those that it lacks
//! with the next.

use std::collections::VecDeque;
use std::sync::Mutex;

use bytes::Bytes;
use etg_index::Filter;
use etg_span::Fingerprint;

/// So many traces fit one request.
const TRACES_MAX: usize = 128 << 10;
/// The oldest hints beyond either of these are dropped. That is about 800,000 traces, or a minute of windows.
const KEPT_BYTES_MAX: usize = 2 << 20;
const KEPT_MAX: usize = 256;

/// The newest hints of one assembler, and how far each collector has got.
pub struct Hints {
    /// Each with its number, oldest first.
    kept: Mutex<VecDeque<(u64, Bytes)>>,
    /// For each collector, the number of the first hint that it lacks. It is locked while hints are sent there.
    lacking_from: Vec<tokio::sync::Mutex<u64>>,
}

impl Hints {
    pub fn new(collectors: usize) -> Self {
        let lacking_from = (0..collectors).map(|_| Default::default()).collect();
        Self { kept: Mutex::default(), lacking_from }
    }

    /// Makes as many hints as these `traces` take.
    pub fn add(&self, traces: impl Iterator<Item = Fingerprint>) {
        let mut traces = traces.peekable();
        while traces.peek().is_some() {
            let filter = Filter::encode(u32::BITS, traces.by_ref().take(TRACES_MAX));
            let kept = &mut *self.kept.lock().unwrap();
            let number = kept.back().map_or(0, |it| it.0 + 1);
            kept.push_back((number, Bytes::from(filter.into_boxed_slice())));
            let mut bytes: usize = kept.iter().map(|it| it.1.len()).sum();
            while bytes > KEPT_BYTES_MAX || kept.len() > KEPT_MAX {
                bytes -= kept.pop_front().expect("some hint takes that room").1.len();
            }
        }
    }

    /// Gives `send` each hint that `collector` lacks, for as long as it returns that those have arrived. It does nothing
    /// if another task is at it.
    pub async fn deliver<F: Future<Output = bool>>(
        &self,
        collector: usize,
        send: impl Fn(Bytes) -> F,
    ) {
        let lacking_from = self.lacking_from.get(collector).and_then(|it| it.try_lock().ok());
        let Some(mut lacking_from) = lacking_from else { return };
        while let Some((number, filter)) = self.first_from(*lacking_from)
            && send(filter).await
        {
            *lacking_from = number + 1;
        }
    }

    fn first_from(&self, number: u64) -> Option<(u64, Bytes)> {
        let kept = self.kept.lock().unwrap();
        kept.get(kept.partition_point(|it| it.0 < number)).cloned()
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    /// How many traces `collector` is told of.
    async fn delivered(hints: &Hints, collector: usize) -> usize {
        let count = Mutex::new(0);
        let send = |filter: Bytes| {
            assert!(filter.len() < 1 << 20, "a collector would refuse the call");
            *count.lock().unwrap() += Filter::list(&filter, u32::BITS).unwrap().len();
            ready(true)
        };
        hints.deliver(collector, send).await;
        count.into_inner().unwrap()
    }

    fn traces(numbers: std::ops::Range<u32>) -> impl Iterator<Item = Fingerprint> {
        numbers.map(|it| Fingerprint(it.wrapping_mul(0x9e37_79b9)))
    }

    #[tokio::test]
    async fn all_traces_of_a_large_plan_arrive_once_also_at_a_collector_that_was_away() {
        let hints = Hints::new(2);
        hints.add(traces(0..400_000));
        assert_eq!(delivered(&hints, 0).await, 400_000);
        hints.deliver(1, |_| ready(false)).await;
        hints.add(traces(400_000..400_010));
        assert_eq!([delivered(&hints, 0).await, delivered(&hints, 1).await], [10, 400_010]);
    }

    #[tokio::test]
    async fn a_collector_that_stays_away_has_only_the_newest_kept() {
        let hints = Hints::new(1);
        (0..1_000).for_each(|it| hints.add(traces(it..it + 1)));
        assert_eq!(delivered(&hints, 0).await, KEPT_MAX);
        hints.add(traces(0..2_000_000));
        assert!((500_000..1_000_000).contains(&delivered(&hints, 0).await));
    }
}
