//! How `--follow` changes what `etg cat` puts up with, whether it reads pages or single traces.

use std::time::Duration;

use etg_store::StoreError;
use tracing::warn;

const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub struct Waiting {
    follow: bool,
    has_warned: bool,
}

impl Waiting {
    pub fn new(follow: bool) -> Self {
        Self { follow, has_warned: false }
    }

    pub fn note_news(&mut self) {
        self.has_warned = false;
    }

    /// How often to check that what is awaited was not lost. A reader about to stop always does.
    pub fn check_interval(&self) -> Duration {
        if self.follow { LOSS_CHECK_INTERVAL } else { Duration::ZERO }
    }

    /// A follower sits out an outage of the store, and says so once. Any other error is returned.
    pub fn endure(&mut self, error: StoreError) -> Result<(), StoreError> {
        if !self.follow || !matches!(error, StoreError::Unavailable(_)) {
            return Err(error);
        }
        if !std::mem::replace(&mut self.has_warned, true) {
            warn!("waiting: {error}");
        }
        Ok(())
    }
}
