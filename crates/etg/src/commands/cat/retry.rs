//! The retry policy of `etg cat`, which depends on `--follow`. Reading pages and reading single
//! traces share it.

use std::time::Duration;

use etg_store::StoreError;
use tracing::warn;

const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub struct RetryPolicy {
    follow: bool,
    has_warned: bool,
}

impl RetryPolicy {
    pub fn new(follow: bool) -> Self {
        Self { follow, has_warned: false }
    }

    pub fn record_progress(&mut self) {
        self.has_warned = false;
    }

    /// How often to check that the awaited part was not lost. Without `--follow` the reader is
    /// about to stop, so it always checks.
    pub fn check_interval(&self) -> Duration {
        if self.follow { LOSS_CHECK_INTERVAL } else { Duration::ZERO }
    }

    /// With `--follow`, tolerates an unavailable store and logs that once per outage. Any other
    /// error is returned.
    pub fn tolerate_outage(&mut self, error: StoreError) -> Result<(), StoreError> {
        if !self.follow || !matches!(error, StoreError::Unavailable(_)) {
            return Err(error);
        }
        if !std::mem::replace(&mut self.has_warned, true) {
            warn!("waiting: {error}");
        }
        Ok(())
    }
}
