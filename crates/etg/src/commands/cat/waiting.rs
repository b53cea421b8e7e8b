//! What `etg cat` does while the store has nothing new, whether it reads pages or single traces.

use std::time::{Duration, Instant};

use etg_store::{Store, StoreError};
use tracing::warn;

/// How often a follower that gets nothing checks that what it awaits was not lost.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub struct Waiting {
    follow: bool,
    last_news: Instant,
    last_check: Instant,
    has_warned: bool,
}

impl Waiting {
    pub fn new(follow: bool) -> Self {
        Self { follow, last_news: Instant::now(), last_check: Instant::now(), has_warned: false }
    }

    pub fn note_news(&mut self) {
        (self.last_news, self.has_warned) = (Instant::now(), false);
    }

    /// Awaits `check` if it is due. For a reader that is about to stop, it always is.
    pub async fn check_if_due(
        &mut self,
        check: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        if self.follow && self.last_news.max(self.last_check).elapsed() <= LOSS_CHECK_INTERVAL {
            return Ok(());
        }
        let checked = check.await;
        self.last_check = Instant::now();
        checked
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

    pub async fn rest(&self, store: &Store) {
        tokio::time::sleep(store.poll_interval(self.last_news.elapsed())).await;
    }
}
