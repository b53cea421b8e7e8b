//! Deletes the segments that no window needs any more, and the reports of receivers that are long gone.

use std::convert::Infallible;
use std::time::Duration;

use etg_core::ReceiverState;
use etg_planner::Progress;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use crate::log::Log;

/// Each round reads the directory of every slot, which may have tens of thousands of segments.
const FOLDER_INTERVAL: Duration = Duration::from_secs(3);
/// Longer, because each round takes a few requests for each slot, which cost money.
const BUCKET_INTERVAL: Duration = Duration::from_secs(8);
/// How often the planner is asked whether the log is short of room. It is then trimmed after every plan.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// The log is also trimmed early whenever it has grown by its budget divided by this.
const ROUNDS_PER_LIMIT: u64 = 32;
/// One regular round in so many also looks for what failed or late requests have left behind.
const ROUNDS_PER_SWEEP: u64 = 8;

impl Log {
    /// Trims the log whenever `progress` returns that of a planner, as it does on the leader.
    ///
    /// The offsets come from stored plans, and no later plan reads anything before them. So they are safe
    /// even if this leader has been replaced. The planner stores plans as time passes even if no request
    /// comes, so a log that is full, and therefore idle, drains too. Each round that fails calls `on_failure`.
    pub async fn keep_trimmed(
        &self,
        progress: impl Fn() -> Option<Progress>,
        on_failure: impl Fn(),
    ) -> Infallible {
        let interval = if self.is_billed() { BUCKET_INTERVAL } else { FOLDER_INTERVAL };
        let (mut trimmed, mut was_failing) = (Vec::new(), false);
        let (mut due, mut written_when_trimmed) = (Instant::now() + interval, 0);
        let mut rounds = 0_u64;
        loop {
            sleep(LOOK_INTERVAL).await;
            let Some(progress) = progress() else { continue };
            let written: u64 = progress.streams.iter().map(|it| it.totals.stored_bytes).sum();
            if Instant::now() >= due {
                due = Instant::now() + interval;
                rounds += 1;
                // If this fails, so does the trimming below, which says why.
                if rounds.is_multiple_of(ROUNDS_PER_SWEEP)
                    || progress.receivers.iter().any(|it| it.is_obsolete)
                {
                    _ = self.prune_reports(&progress).await;
                }
            } else if was_failing
                || !is_short_of_room(&progress, written.saturating_sub(written_when_trimmed))
            {
                continue;
            }
            let needed = Vec::from_iter(progress.streams.iter().map(|stream| stream.needed_offset));
            if needed == trimmed {
                continue;
            }
            let spared = if rounds.is_multiple_of(ROUNDS_PER_SWEEP) { &[] } else { &trimmed[..] };
            let result = self.trim_further(spared, &needed).await;
            match &result {
                Err(error) if !was_failing => {
                    warn!("cannot delete old segments of the log: {error}");
                }
                Ok(()) if was_failing => info!("old segments of the log are deleted again"),
                _ => {}
            }
            was_failing = result.is_err();
            match result {
                Ok(()) => (trimmed, written_when_trimmed) = (needed, written),
                Err(_) => on_failure(),
            }
        }
    }
}

/// Whether the log cannot wait for the next regular round, given that it has grown by `grown_bytes`.
fn is_short_of_room(progress: &Progress, grown_bytes: u64) -> bool {
    let mut reports = progress.receivers.iter().map(|it| it.report);
    progress.shortened_lookback.is_some()
        || progress.log.is_tight()
        || reports.any(|it| {
            it.state == ReceiverState::LogFull
                || grown_bytes > it.room.budget_bytes.min(it.room.limit_bytes) / ROUNDS_PER_LIMIT
        })
}
