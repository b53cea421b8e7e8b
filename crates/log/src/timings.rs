//! How long the steps take between a request's arrival and its acknowledgement.

use std::time::Duration;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

/// One histogram for each step. Clones share them.
#[derive(Clone, Debug)]
pub struct Timings(Family<[(&'static str, &'static str); 1], Histogram>);

impl Default for Timings {
    fn default() -> Self {
        let timings = Self(Family::new_with_constructor(|| {
            Histogram::new(exponential_buckets(0.00025, 2.0, 16))
        }));
        // So the metric exists before the first request.
        drop(timings.0.get_or_create(&[("step", "write")]));
        timings
    }
}

impl Timings {
    /// Notes that `step` has taken this `time`.
    pub fn observe(&self, step: &'static str, time: Duration) {
        self.0.get_or_create(&[("step", step)]).observe(time.as_secs_f64());
    }

    /// Runs `work` as `step`.
    pub async fn time<T>(self, step: &'static str, work: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let outcome = work.await;
        self.observe(step, began.elapsed());
        outcome
    }

    /// Adds them to the registry of one scrape.
    pub fn register(&self, registry: &mut Registry) {
        registry.register(
            "step_seconds",
            "The time of each step towards an acknowledgement",
            self.0.clone(),
        );
    }
}
