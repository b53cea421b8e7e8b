//! Finds the traces whose late records exceed the limit for long, as when a service has leaked a trace ID into all its work.
//!
//! Late records follow their trace, so that the backend has it whole. But such a trace never is whole, and would defeat the limit
//! for as long as it grows. So each trace has a leaky bucket for its late records, and all buckets together drain at the limit. While
//! a bucket is overfull, its trace's late records are left out, and one equal share of the limit is left for all other traces.
//!
//! The buckets share one capacity, so that many leaks get no longer a head start than one. A bucket is overfull if all together
//! exceed that capacity, and it has more than an equal part of that. A few late spans never make it so, however many traces have some.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Beyond twice so many traces, only so many with the fullest buckets are remembered. The others begin again with empty ones.
const TRACES_MAX: usize = 512;

/// How much the buckets may hold, in seconds of the limit.
#[derive(Clone, Copy)]
pub struct Capacity {
    /// All of them together.
    pub shared: f64,
    /// Each of them, however many there are.
    pub own: f64,
}

/// What is in the buckets that are not empty, in seconds of the limit, by trace ID.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Leaks(BTreeMap<[u8; 16], f64>);

impl Leaks {
    /// Adds a late record of this `cost` to the bucket of the trace `id`, unless that is overfull.
    pub fn admit(&mut self, id: [u8; 16], cost: f64, capacity: Capacity) -> bool {
        let fill = self.0.get(&id).copied().unwrap_or_default();
        if fill > capacity.own && fill > self.fill_max(capacity) {
            return false;
        }
        self.0.insert(id, fill + cost);
        if self.0.len() > 2 * TRACES_MAX {
            let mut all = Vec::from_iter(std::mem::take(&mut self.0));
            all.sort_by(|a, b| b.1.total_cmp(&a.1));
            self.0.extend(all.into_iter().take(TRACES_MAX));
        }
        true
    }

    /// Beyond this fill a bucket is overfull, if all have this `capacity`.
    fn fill_max(&self, Capacity { shared, own }: Capacity) -> f64 {
        match self.0.values().sum::<f64>() > shared {
            true => own.max(shared / self.0.len() as f64),
            false => shared,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Divides the time that has `elapsed` equally among the buckets. What a bucket does not need goes to the fuller ones.
    pub fn drain(&mut self, mut elapsed: f64, capacity: Capacity) {
        let fill_max = self.fill_max(capacity);
        let mut fills = Vec::from_iter(self.0.values_mut());
        fills.sort_by(|a, b| a.total_cmp(b));
        let (count, has_leak) = (fills.len(), fills.last().is_some_and(|it| **it > fill_max));
        for (place, fill) in fills.into_iter().enumerate() {
            let drained = fill.min(elapsed / (count - place + usize::from(has_leak)) as f64);
            (*fill, elapsed) = (*fill - drained, elapsed - drained);
        }
        self.0.retain(|_, fill| *fill > 0.0);
    }
}
