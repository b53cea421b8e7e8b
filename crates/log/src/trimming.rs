//! Deletes the segments that no window needs any more, and the reports of receivers that are long gone.

use std::convert::Infallible;
use std::time::Duration;

use etg_core::planner::Progress;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::log::Log;

/// Each round reads the directory of every slot, which may have tens of thousands of segments.
const FOLDER_INTERVAL: Duration = Duration::from_secs(3);
/// Longer, because each round takes a few requests for each slot, which cost money.
const BUCKET_INTERVAL: Duration = Duration::from_secs(10);

impl Log {
    /// Trims the log whenever `progress` returns that of a planner, as it does on the leader.
    ///
    /// The offsets come from stored plans, and no later plan reads anything before them. So they are safe
    /// even if this leader has been replaced. The planner stores plans as time passes even if no request
    /// comes, so a log that is full, and therefore idle, drains once the lookback has passed.
    pub async fn keep_trimmed(&self, progress: impl Fn() -> Option<Progress>) -> Infallible {
        let (mut trimmed, mut was_failing) = (Vec::new(), false);
        loop {
            sleep(if self.is_billed() { BUCKET_INTERVAL } else { FOLDER_INTERVAL }).await;
            let Some(progress) = progress() else { continue };
            // If this fails, so does the trimming below, which says why.
            _ = self.prune_reports(&progress.receivers).await;
            let needed = Vec::from_iter(progress.streams.iter().map(|stream| stream.needed_offset));
            if needed == trimmed {
                continue;
            }
            let result = self.trim(&needed).await;
            match &result {
                Err(error) if !was_failing => {
                    warn!("cannot delete old segments of the log: {error}");
                }
                Ok(()) if was_failing => info!("old segments of the log are deleted again"),
                _ => {}
            }
            was_failing = result.is_err();
            if result.is_ok() {
                trimmed = needed;
            }
        }
    }
}
