//! What the status says about the senders of failed receivers. Nothing that is output depends on it.

use std::time::Duration;

use etg_core::{Exposure, Failed, Plan, ResourceId, Route};
use etg_senders::{FIRST_RETRY_MILLIS, LostReceiver, SenderModel};
use etg_stream::{LogicalTime, StreamId};

use super::deliveries::{Deliveries, MOVED_WITHIN_MILLIS};

/// So many of a failed receiver's resources are followed, to check a declared retry.
const FOLLOWED_MAX: usize = 256;

/// What has become of the senders of failed receivers.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendersProgress {
    /// Those that have delivered nowhere since.
    pub stuck: Option<StuckSenders>,
    /// How much longer traces are held for those that have delivered again, but may still have requests to retry.
    pub retries_left: Duration,
    /// The slot of a failed receiver whose senders delivered again, but far later than `--sender-retry` says.
    pub retried_late: Option<StreamId>,
    /// For how long a steady sender has been silent, if traces wait or are marked for it.
    pub silent_for: Option<Duration>,
    /// For how long a forwarder has been silent, for which the log is kept.
    pub forwarder_silent_for: Option<Duration>,
    /// How long ago a steady forwarder's request was refused for good, if that is recent.
    pub rejected_ago: Option<Duration>,
    /// By how much a steady sender is late, if traces wait for it.
    pub late_by: Option<Duration>,
}

/// Senders that may be stuck at a failed receiver. Their traces wait, and no hold runs out.
#[derive(Clone, Copy, Debug)]
pub struct StuckSenders {
    /// How many resources they have.
    pub resources: usize,
    /// The slot of the receiver that has failed first.
    pub slot: StreamId,
    /// How long ago that was.
    pub waited: Duration,
    /// How much longer they are waited for.
    pub left: Duration,
    /// Whether some trace has been held for longer than a sender's first retry explains.
    pub is_stalling: bool,
}

impl StuckSenders {
    /// Those that `plan` waits for.
    pub(super) fn of(plan: &Plan) -> Option<Self> {
        let now = plan.indexed_until;
        let is_stalling = longest_hold_millis(plan) > FIRST_RETRY_MILLIS;
        let exposures = plan.table.iter().flat_map(|it| it.exposures.iter());
        let stuck = exposures.filter_map(|Exposure { during, failed, .. }| {
            let Some(Failed::Receiver(slot)) = failed else { return None };
            let [waited, left] = [now.since(during.start), during.end.since(now)];
            let is_stuck = waited > FIRST_RETRY_MILLIS && left > 0;
            let [waited, left] = [waited, left].map(Duration::from_millis);
            is_stuck.then_some(Self { resources: 1, slot, waited, left, is_stalling })
        });
        let both = |a: Self, b: Self| Self {
            resources: a.resources + b.resources,
            left: a.left.max(b.left),
            ..if a.waited < b.waited { b } else { a }
        };
        stuck.reduce(both)
    }
}

/// See [`SendersProgress::retries_left`].
pub(super) fn retries_left(plan: &Plan) -> Duration {
    if longest_hold_millis(plan) == 0 {
        return Duration::ZERO;
    }
    let exposures = plan.table.iter().flat_map(|it| it.exposures.iter());
    let retrying =
        exposures.filter(|it| it.failed == Some(Failed::FormerReceiver) || it.route == Route::ALL);
    let end = retrying.map(|it| it.during.end).max().unwrap_or_default();
    Duration::from_millis(end.since(plan.indexed_until))
}

/// How long ago the oldest trace that `plan` holds may have been due to enter, or 0 if it holds none.
fn longest_hold_millis(plan: &Plan) -> u64 {
    let finished = plan.table.as_ref().map(|it| &it.finished).filter(|it| it.held > 0);
    finished.and_then(|it| it.needs).map_or(0, |it| plan.indexed_until.since(it.owed_from))
}

/// Checks a declared retry against the traffic. Most of a failed receiver's busy resources must come to another within that time,
/// or else never again, as when they were lost with it. Single ones may just have been quiet.
#[derive(Debug, Default)]
pub struct RetryCheck {
    /// The last receiver of which most resources had not moved in time, and some of those.
    unmoved: Option<(LostReceiver, Vec<ResourceId>)>,
    checked_until: LogicalTime,
}

impl RetryCheck {
    /// Looks at those of the `lost` receivers whose resources must have been noted elsewhere by `now`.
    pub fn advance(
        &mut self,
        now: LogicalTime,
        senders: SenderModel,
        lost: Vec<LostReceiver>,
        deliveries: &Deliveries,
    ) {
        let time = std::mem::replace(&mut self.checked_until, now)..now;
        for lost in lost {
            let due = |millis| lost.stuck.start.plus(millis).plus(MOVED_WITHIN_MILLIS);
            if senders.retry_millis.is_some_and(|it| time.contains(&due(it))) {
                let busy = deliveries.resources_of(&lost, MOVED_WITHIN_MILLIS).take(FOLLOWED_MAX);
                let (unmoved, moved): (Vec<_>, Vec<_>) =
                    busy.partition(|&it| deliveries.heard_since(it, &lost).is_none());
                self.unmoved = (unmoved.len() > moved.len()).then_some((lost, unmoved));
            }
        }
        self.unmoved.take_if(|(lost, _)| now.since(lost.stuck.start) > senders.patience_millis);
    }

    /// See [`SendersProgress::retried_late`].
    pub fn retried_late(&self, deliveries: &Deliveries) -> Option<StreamId> {
        let (lost, unmoved) = self.unmoved.as_ref()?;
        let late = unmoved.iter().filter(|&&it| deliveries.heard_since(it, lost).is_some());
        (2 * late.count() > unmoved.len()).then_some(lost.slot)
    }
}
