//! How long each stage on the way from a cut to the store has taken. `deploy/monitoring/README.md`
//! has their budget.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use tokio::time::Instant;

const BOUNDS_SECONDS: [f64; 14] =
    [0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 0.75, 1.0, 1.5, 2.0, 3.0, 4.0, 10.0];

type Labels = [(&'static str, &'static str); 1];

/// A histogram for each stage that this node has performed.
pub struct Stages(Family<Labels, Histogram, fn() -> Histogram>);

impl Default for Stages {
    fn default() -> Self {
        Self(Family::new_with_constructor(|| Histogram::new(BOUNDS_SECONDS)))
    }
}

impl Stages {
    /// Records that `stage` has taken this `time` once.
    pub fn observe(&self, stage: &'static str, time: Duration) {
        self.0.get_or_create(&[("stage", stage)]).observe(time.as_secs_f64());
    }

    /// Awaits `work` as one performance of `stage`.
    pub async fn time<T>(&self, stage: &'static str, work: impl Future<Output = T>) -> T {
        let started = Instant::now();
        let outcome = work.await;
        self.observe(stage, started.elapsed());
        outcome
    }

    /// Begins to time `count` tasks that run side by side, each of which calls the result when it has finished. The three
    /// `stages` end when half of them, nine in ten and all have done so.
    pub fn race(&self, stages: [&'static str; 3], count: usize) -> impl Fn() + Send + Sync {
        let (started, finished) = (Instant::now(), AtomicUsize::new(0));
        let ends = [count.div_ceil(2), (9 * count).div_ceil(10), count];
        move || {
            let finished = finished.fetch_add(1, Ordering::Relaxed) + 1;
            for (stage, _) in stages.into_iter().zip(ends).filter(|&(_, end)| end == finished) {
                self.observe(stage, started.elapsed());
            }
        }
    }

    /// Adds the histograms to a scrape.
    pub fn register(&self, registry: &mut Registry) {
        registry.register(
            "etg_stage_seconds",
            "The time of each stage from a cut to the store",
            self.0.clone(),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_race_records_when_half_most_and_all_have_finished() {
        let (stages, mut registry, mut page) =
            (Stages::default(), Registry::default(), String::new());
        let finish = stages.race(["half", "most", "all"], 20);
        for _ in 0..20 {
            tokio::time::advance(Duration::from_secs(1)).await;
            finish();
        }
        stages.register(&mut registry);
        prometheus_client::encoding::text::encode(&mut page, &registry).unwrap();
        for (stage, seconds) in [("half", 10), ("most", 18), ("all", 20)] {
            assert!(page.contains(&format!("_sum{{stage=\"{stage}\"}} {seconds}.0")), "{page}");
        }
    }
}
