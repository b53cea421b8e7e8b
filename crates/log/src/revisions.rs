//! Tells receivers through a log that is kept apart from its store that the settings have changed.
//!
//! A receiver that redacts must know the newest error rules. If the store does not answer, it cannot tell whether the store is away for
//! all, so that no rule can change, or only for itself. So the leader leaves an empty object in the log for each revision that it adopts.

use std::convert::Infallible;
use std::time::Duration;

use etg_store::StoreError;
use tokio::time::sleep;

use crate::log::Log;

const DIRECTORY: &str = "revisions";
/// Sorts after the name of every revision.
const ALL: &str = "~";
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

impl Log {
    /// Keeps announcing the revision that is `adopted`, which only the leader has.
    pub async fn announce_revisions(&self, adopted: impl Fn() -> Option<u64>) -> Infallible {
        let mut announced = 0;
        loop {
            // Trimming reports a log that cannot be written.
            if let Some(revision) = adopted().filter(|&it| it > announced)
                && self.objects.touch(DIRECTORY, format!("{revision:012}")).await.is_ok()
            {
                announced = revision;
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// The newest revision that was announced, or 0.
    pub async fn announced_revision(&self) -> Result<u64, StoreError> {
        let names = self.objects.list(DIRECTORY, ALL).await?;
        Ok(names.iter().filter_map(|it| it.parse().ok()).max().unwrap_or(0))
    }
}
