//! Tells the operator that producers are breaking the reach, and what reach would do.

use std::sync::Mutex;
use std::time::Duration;

use etg_core::{Distance, Strays};
use tracing::warn;

use crate::throttle::Throttle;

/// The strays of all parts that this planner saw written.
pub struct StrayTally {
    total: Mutex<Strays>,
    reports: Throttle,
}

impl Default for StrayTally {
    fn default() -> Self {
        Self { total: Mutex::default(), reports: Throttle::new(3, Duration::from_secs(10)) }
    }
}

impl StrayTally {
    pub fn add(&self, strays: &Strays, reach: Distance) {
        let mut total = self.total.lock().unwrap();
        total.add(strays);
        if !strays.is_empty() && self.reports.allows() {
            warn!("producers are breaking the reach of {reach}: {total}");
        }
    }
}
