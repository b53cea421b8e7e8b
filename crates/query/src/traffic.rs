//! Samples the store's span metrics, if it has any. The samples are kept in the store too, for a new server and for `etg groups`.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use etg_diagnosis::{Calls, Traffic};
use etg_store::Store;
use etg_trace::from_otlp::kind;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const BUCKET_SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// A bucket that has no span metrics is asked this seldom, and the samples are saved as often.
const SAVE_INTERVAL: Duration = Duration::from_secs(30);

/// The samples of one store.
#[derive(Default)]
pub struct TrafficWatch {
    traffic: Mutex<Arc<Traffic>>,
    saved_at: Mutex<Option<Instant>>,
}

impl TrafficWatch {
    pub fn traffic(&self) -> Arc<Traffic> {
        self.traffic.lock().unwrap().clone()
    }

    /// Takes one sample, and returns how long to wait before the next.
    pub async fn sample(&self, store: &Store, saves: bool) -> Duration {
        match (store.is_billed(), self.try_sample(store, saves).await) {
            (true, Ok(false)) => SAVE_INTERVAL,
            (true, _) => BUCKET_SAMPLE_INTERVAL,
            // The index reports a store that fails, and one that is read-only is no fault.
            (false, _) => SAMPLE_INTERVAL,
        }
    }

    async fn try_sample(&self, store: &Store, saves: bool) -> Result<bool> {
        let Some(totals) = store.span_totals().await? else { return Ok(false) };
        let (now, mut traffic) = (UNIX_EPOCH.elapsed()?.as_secs() as i64, self.traffic());
        if self.saved_at.lock().unwrap().is_none() {
            traffic = Arc::new(store.traffic_samples().await?.unwrap_or_default());
        }
        let names = Vec::from_iter(totals.series().map(|it| (it.service(), it.name(), it)));
        let calls = names.iter().map(|(service, operation, series)| Calls {
            service,
            operation,
            are_requests: matches!(kind(series.kind().into()), "server" | "consumer"),
            total: series.calls(),
        });
        Arc::make_mut(&mut traffic).record(now, calls);
        *self.traffic.lock().unwrap() = traffic.clone();
        let is_due = self.saved_at.lock().unwrap().get_or_insert_with(Instant::now).elapsed()
            >= SAVE_INTERVAL;
        if saves && is_due {
            *self.saved_at.lock().unwrap() = Some(Instant::now());
            store.write_traffic_samples(&*traffic).await?;
        }
        Ok(true)
    }
}
