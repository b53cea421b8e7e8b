//! What a log of requests keeps when it has no room for the whole lookback.
//!
//! Any healthy span in the log may belong to an error that still waits in a sender's queue. So no log can have a fixed
//! size, take requests again unaided after every fault, and lose nothing. This one gives up the second.
//!
//! It has two sizes, which the receivers report as a [`LogRoom`](etg_core::LogRoom). Calm traffic keeps at most the
//! *budget*. A fault overdraws that, and requests are refused only at the *limit*.
//!
//! # Invariants
//!
//! 1. **What is dropped depends on the traffic, and not on faults.** The budget is counted back from where the log would
//!    end if nothing were behind: a reach after the time at which the oldest span that is still owed was due. A backlog
//!    therefore takes nothing from the lookback, and an outage *pins* the log until its senders have caught up.
//! 2. **A full log is such an outage.** Its blocks are still pulled, and what lies beyond the budget is dropped. That room
//!    takes the retries. If they fill it, the log *stops*: nothing is dropped or released, and the clock stands still.
//! 3. **Only an operator gives a pin up**, by accepting a gap. That holds for a given size and for a disk alike, and however long
//!    the stop lasts. A sender's queue can outlast any patience, and behind a load balancer no receiver sees it.
//! 4. **Neither the free space at one moment nor one receiver's report lowers the budget.** It falls only once all running
//!    receivers have allowed less for a minute without a refusal, or when an operator gives a pin up.
//! 5. **Calm traffic fills only a log that cannot hold a reach and about 3 s of it.** No block can go before it is owned,
//!    as an error of its traces may still come. After that it takes a checkpoint of the tables and a few windows. So while
//!    the log is *tight*, every cut makes a window, and every window a checkpoint.
//!
//! For example, a log with a limit of 100 s of traffic keeps 70 s. If the assemblers are away for 20 s it grows to 90 s, and
//! every trace is as it would have been. If they are away for 40 s, it refuses the last 10 s. It then drops its oldest 30 s
//! and takes the retries. But it stays pinned for as long as a sender may be backing off, which is over 30 s, and so stops.

use std::time::Duration;

use etg_stream::{LogicalTime, Position};

use super::history::History;
use super::state::Planner;

/// A block is owned at most this much later than a reach after it entered, unless the work is behind.
const OWNING_MILLIS_MAX: u64 = 3_000;
/// A log is tight if it has less headroom than this. At their usual pace, checkpoints and trimming can take about 12 s.
const TIGHT_HEADROOM: Duration = Duration::from_secs(15);
/// The rate of traffic is measured over this time.
const RATE_MILLIS: u64 = 60_000;
/// The postings of so many spans cost next to nothing to keep and to merge: about 16 MB.
const CHEAP_POSTINGS_MAX: u64 = 4 << 20;
/// On a small disk there is one such posting for so many bytes of the log's budget. Together they take a sixteenth of that.
const BUDGET_BYTES_PER_POSTING: u64 = 64;

/// How a log of requests is doing for room.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogProgress {
    /// The size of what it has to keep.
    pub kept_bytes: u64,
    /// About how much of that belongs to failing traces that have yet to be output.
    pub failing_bytes: u64,
    /// How much it has taken lately.
    pub bytes_per_second: u64,
    /// For how long it could take the recent traffic without dropping anything, if there was any.
    pub headroom: Option<Duration>,
    /// Whether it is full, and keeps all that the traces of the requests that it refuses may need.
    pub is_pinned: bool,
    /// Whether it is pinned, or senders may still be retrying what it has refused then.
    pub awaits_retries: bool,
    /// Whether it stays full until it is given more room, or an operator accepts a gap.
    pub is_stopped: bool,
    /// Whether it has been full for long, and cannot drop anything yet because traces wait after another fault.
    pub is_draining_late: bool,
    /// Whether its limit is what its disk allows, and no size that the user has given.
    pub is_limited_by_disk: bool,
}

impl LogProgress {
    /// With this much headroom it rides out a fault of a minute, and the wait for its senders.
    pub const AMPLE_HEADROOM: Duration = Duration::from_secs(60 + 55);

    /// What an operator is told if it has stopped, or may be about to.
    pub fn stop_notice(&self) -> Option<String> {
        let remedy = match self.is_limited_by_disk {
            true => "free some of its disk or limit the traces with --retain-size",
            false => "restart the receivers with a larger --log-size",
        };
        let outlook = match self.is_stopped {
            true => "",
            false => " It may make room by itself once the wait after an earlier fault is over.",
        };
        (self.is_stopped || self.is_draining_late).then(|| {
            format!(
                "The log of requests is full, and the requests that it refuses may need all that it holds.{outlook} To \
                 give it more room, {remedy}, and every trace comes out whole. Or run `etg accept-gap`, which gives \
                 up the oldest spans. Until then it drops nothing and takes nothing."
            )
        })
    }

    /// Whether it could fill up before it is trimmed at the usual pace.
    pub fn is_tight(&self) -> bool {
        self.headroom.is_some_and(|it| it < TIGHT_HEADROOM)
    }
}

impl Planner {
    /// The earliest time from which the log keeps blocks, if that is later than `wanted_from`. No span that is still
    /// to be owned was due before `owed_from`.
    pub(super) fn affordable_from(
        &self,
        owed_from: LogicalTime,
        wanted_from: LogicalTime,
    ) -> Option<LogicalTime> {
        let (windows, receivers) = (self.windows(), &self.cuts.receivers);
        let budget_bytes = receivers.room()?.budget_bytes;
        let backlogs = || receivers.backlogs().iter().map(|it| it.entered_by);
        let unowned_from = windows.earliest_entry(&windows.unsettled_start());
        let calm_end = owed_from.plus(self.reach_millis() + OWNING_MILLIS_MAX);
        let calm_end = backlogs().filter(|&it| it >= unowned_from).fold(calm_end, Ord::min);
        let end = windows.entered_before(calm_end);
        let fits = |from: u64| {
            let start = windows.entered_before(LogicalTime(from));
            windows.estimate(&start, &end).stored_bytes <= budget_bytes
        };
        let (mut too_early, mut late_enough) = (wanted_from.0, self.cuts.indexed_until.logical.0);
        if fits(too_early) {
            return None;
        }
        while too_early + 1 < late_enough {
            let middle = u64::midpoint(too_early, late_enough);
            *(if fits(middle) { &mut late_enough } else { &mut too_early }) = middle;
        }
        // All blocks of a backlog have one time. They are kept for as long as any of them is within the budget.
        let is_backlog = backlogs().any(|it| it.0 == too_early);
        Some(LogicalTime(if is_backlog { too_early } else { late_enough }))
    }

    /// For how long postings can cheaply outlive the lookback, so that they show what the oldest retry has lost.
    pub(super) fn affordable_postings_millis(&self) -> u64 {
        let (windows, now) = (self.windows(), self.cuts.indexed_until.logical);
        let kept_start = Vec::from_iter(self.histories.iter().map(|it| it.read.start));
        let end = Vec::from_iter(self.histories.iter().map(History::end));
        let kept_millis = now.since(windows.earliest_entry(&kept_start));
        let budget_bytes = self.cuts.receivers.room().map_or(u64::MAX, |it| it.budget_bytes);
        let postings = CHEAP_POSTINGS_MAX.min(budget_bytes / BUDGET_BYTES_PER_POSTING);
        let millis = kept_millis
            .saturating_mul(postings)
            .checked_div(windows.estimate(&kept_start, &end).spans);
        millis.unwrap_or(u64::MAX).min(self.setup.settings.senders.patience_millis)
    }

    /// While `is_kept`, less room on the log's disk does not lower its budget. That is for as long as the store takes
    /// that room for traces which an exporter has yet to send. Requests are then refused, and the lookback stays whole.
    pub fn keep_log_budget(&mut self, is_kept: bool) {
        self.cuts.receivers.keeps_budget = is_kept;
    }

    /// What the failing traces up to `end` have yet to add to the store, if they are like those before them.
    fn failing_bytes(&self, end: &[Position]) -> u64 {
        let unpulled = self.windows().estimate(&self.windows().start(), end);
        let bytes_per_trace = self.stored_bytes.checked_div(self.output.traces).unwrap_or(u64::MAX);
        (self.table.held + unpulled.errors).saturating_mul(bytes_per_trace)
    }

    /// How the log of requests is doing for room.
    pub fn log_progress(&self) -> LogProgress {
        let Some(room) = self.cuts.receivers.room() else { return LogProgress::default() };
        let (windows, now) = (self.windows(), self.cuts.indexed_until.logical);
        let end = Vec::from_iter(self.histories.iter().map(History::end));
        let kept_start = Vec::from_iter(self.histories.iter().map(|it| it.read.start));
        let kept_bytes = windows.estimate(&kept_start, &end).stored_bytes;
        let recent_from = now.minus(RATE_MILLIS).max(windows.earliest_entry(&kept_start));
        let recent_bytes =
            windows.estimate(&windows.entered_before(recent_from), &end).stored_bytes;
        let backlogs =
            self.cuts.receivers.backlogs().iter().filter(|it| it.entered_by >= recent_from);
        let recent_millis = now.since(recent_from) + backlogs.map(|it| it.millis).sum::<u64>();
        // A single burst is no rate.
        let recent_millis = recent_millis.max(RATE_MILLIS / 6);
        let free_bytes = room.limit_bytes.saturating_sub(kept_bytes);
        let headroom_millis = free_bytes.saturating_mul(recent_millis).checked_div(recent_bytes);
        LogProgress {
            kept_bytes,
            failing_bytes: self.failing_bytes(&end).min(kept_bytes),
            bytes_per_second: recent_bytes.saturating_mul(1000) / recent_millis,
            headroom: headroom_millis.map(Duration::from_millis),
            is_pinned: self.cuts.receivers.is_log_pinned(),
            awaits_retries: self.cuts.receivers.is_log_pinned()
                || self.cuts.outages.refused_since(now) < now,
            is_stopped: self.cuts.is_log_stopped(self.reach_millis()),
            is_draining_late: self
                .cuts
                .receivers
                .is_draining_late(&self.cuts.outages, self.reach_millis()),
            is_limited_by_disk: room.is_limited_by_disk,
        }
    }
}
