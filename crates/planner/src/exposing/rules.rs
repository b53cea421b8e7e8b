//! When an [exposure](Exposure) begins and ends.
//!
//! | It begins when | Its sender is heard again when | Without that it ends |
//! |---|---|---|
//! | A connection to a healthy receiver falls silent | It answers | After the hold, with a mark |
//! | A request on a connection is cut off, or it falls silent as its receiver fails | It answers, a new connection begins with its resource, or that comes to another receiver | After the hold, with a mark |
//! | A receiver has failed that took its resource | That resource comes anywhere | Once its senders can no longer be stuck |
//! | An SDK falls silent on a new connection, which exposes its resource at all receivers | The silence is not noted again | After the hold, with a mark |
//!
//! It ends one backoff after its sender is heard again. An address alone never counts for that, as senders share addresses. Instances
//! of a service can share a resource too, so one that comes on an old connection counts only from 5 s on, when the traces are marked anyway.
//!
//! A resource that [had ceased](Deliveries::had_ceased) before the failure is awaited only for as long as the receiver's absence marks all traces anyway.
//!
//! A sender that leaves a failed receiver at its first retry has not backed off. If its resource comes to another receiver within
//! [`FIRST_RETRY_MILLIS`], its exposure ends at that time. But a sender whose requests fail again and again until its balancer moves it looks the same,
//! except that those requests are older when they arrive. So one such request gives all senders of that receiver the full backoff.
//!
//! For example, a receiver is killed at 100 s and is back at 112 s. One of its senders is heard at another receiver at 108 s, and has no
//! exposure. A second is heard only at the same receiver, at 113 s. Each of its other requests may have been refused four times by then, so its traces wait until 137.5 s.

use std::collections::BTreeMap;
use std::ops::Range;

use etg_core::{BlockEntry, Exposure, Exposures, Failed, Notice, ResourceId, Route, SenderFact};
use etg_senders::{
    BACKOFF_MILLIS_FIRST, Backoff, FIRST_RETRY_MILLIS, LONG_TIMEOUT_MILLIS, LOSS_MILLIS_MIN,
    LostReceiver, SECOND_REST_MILLIS, SENDER_TIMEOUT_MILLIS, THIRD_TIMEOUT_MILLIS,
};
use etg_stream::{LogicalTime, StreamId};

use super::bystanders::{expose_all, expose_bystanders};
use super::deliveries::{
    Deliveries, EXPORT_MILLIS, Heard, LAST_WRITE_MILLIS, MOVED_WITHIN_MILLIS, QUIET_MILLIS_MAX,
};
use super::packing::pack;
use crate::receivers::ABSENT_KEPT_MILLIS;

/// Each end has all held rows examined, so ends are rounded up to multiples of this.
const END_STEP_MILLIS: u64 = 500;

/// What the exposures of the next window depend on.
pub struct Step<'a> {
    /// From the last plan's `indexed_until` to that of the next.
    pub time: Range<LogicalTime>,
    pub deliveries: &'a Deliveries,
    pub lost: &'a [LostReceiver],
    pub reach_millis: u64,
    pub hold_millis: u64,
    pub lookback_millis: u64,
    /// A failover that is declared ends every exposure, after one rest and a reach, unless no other receiver could be reached.
    pub failover_millis: Option<u64>,
}

impl Step<'_> {
    /// The exposures of the window that lists `blocks`, given those of the `last`.
    pub fn exposures(&self, last: &Exposures, blocks: &[BlockEntry]) -> Exposures {
        let mut all = Vec::from_iter(last.iter());
        all.retain(|it| {
            self.time.start < it.during.end.plus(if it.is_lossy { self.lookback_millis } else { 0 })
        });
        self.follow_connections(&mut all, blocks);
        for lost in self.lost {
            let due = lost.stuck.start.plus(MOVED_WITHIN_MILLIS);
            if self.time.start < due && due <= self.time.end && self.time.start < lost.stuck.end {
                all.extend(self.expose_resources(lost));
                all.extend(self.expose_hung_requests(lost));
            }
            // Nothing tells whether the senders of unknown resources have moved.
            let marked_until =
                self.time.end.min(lost.stuck.end).min(lost.stuck.start.plus(ABSENT_KEPT_MILLIS));
            if due <= marked_until
                && self.time.start < marked_until
                && self.deliveries.may_lack_resources_of(lost)
            {
                expose_all(&mut all, lost.stuck.start..marked_until);
            }
        }
        let moved = Vec::from_iter(all.iter_mut().filter_map(|it| self.follow(it)));
        all.extend(moved);

        self.lost.iter().for_each(|lost| expose_bystanders(&mut all, lost, &self.time));
        pack(all, self.time.end)
    }

    /// Adds the connections to `all` that have failed according to `blocks`, and lets those end that have answered.
    fn follow_connections(&self, all: &mut Vec<Exposure>, blocks: &[BlockEntry]) {
        let is_open =
            |it: &Exposure| matches!(it.failed, Some(Failed::Connection(_) | Failed::Request(_)));
        let open = all.iter().enumerate().filter(|(_, it)| is_open(it));
        let mut open = BTreeMap::from_iter(open.map(|(place, it)| (it.route, place)));
        // The real length of each failure, which its receiver notes once more just before the answer.
        let mut lengths = BTreeMap::new();
        for BlockEntry { indexed, entered, .. } in blocks {
            for &notice in &indexed.notices {
                if let Notice::Failed { connection, resource, millis, is_broken } = notice {
                    let route = Route::of_connection(connection);
                    let since = entered.start.minus(millis.into());
                    if !open.contains_key(&route)
                        && self.was_left(resource, indexed.block.stream, since)
                    {
                        continue;
                    }
                    let place = *open.entry(route).or_insert_with(|| {
                        let end = rounded(entered.end.plus(self.hold_millis));
                        let during = since..end;
                        all.push(Exposure {
                            route,
                            during,
                            resource,
                            failed: None,
                            is_lossy: true,
                            had_ceased: false,
                        });
                        all.len() - 1
                    });
                    let failed = if is_broken { Failed::Request } else { Failed::Connection };
                    all[place].failed = Some(failed(indexed.block.stream));
                    lengths.insert(place, u64::from(millis));
                } else if let Notice::Sender(SenderFact::SdkSilent {
                    resource,
                    millis,
                    is_new: true,
                }) = notice
                {
                    all.extend(self.expose_moved_sdk(resource, entered, millis.into()));
                } else if let Notice::Answered(connection) = notice
                    && let Some(place) = open.remove(&Route::of_connection(connection))
                {
                    // A receiver that was cut off from the log notes the failure and the answer together.
                    self.follow(&mut all[place]);
                    if is_open(&all[place]) {
                        let lost = self.lost_with(indexed.block.stream, all[place].during.start);
                        let real_millis = lengths.remove(&place).unwrap_or(0);
                        self.hear(&mut all[place], (entered.end, real_millis), lost);
                    }
                }
            }
        }
    }

    /// The SDK with this `resource` has been silent for so many `millis` when that has `entered`. Its earlier spans have come on another
    /// connection, so only the resource tells their traces. They wait until the silence would have been noted again.
    fn expose_moved_sdk(
        &self,
        resource: ResourceId,
        entered: &Range<LogicalTime>,
        millis: u64,
    ) -> impl Iterator<Item = Exposure> {
        let (since, is_lossy) = (entered.start.minus(millis), 2 * millis >= LOSS_MILLIS_MIN);
        let retry_millis = if is_lossy { SENDER_TIMEOUT_MILLIS } else { 2 * END_STEP_MILLIS };
        let end = entered.end.plus(millis + retry_millis).min(since.plus(self.hold_millis));
        self.deliveries.slots_of(resource).map(move |slot| Exposure {
            route: Route::of_resource(resource, slot),
            during: since..rounded(end),
            resource,
            failed: None,
            is_lossy,
            had_ceased: false,
        })
    }

    /// An exposure for each resource of the `lost` receiver. Those that have left it come last, in case there are too many.
    fn expose_resources(&self, lost: &LostReceiver) -> impl Iterator<Item = Exposure> {
        let mut resources = Vec::from_iter(self.deliveries.resources_of(lost, QUIET_MILLIS_MAX));
        resources.sort_by_cached_key(|&it| self.has_left(lost, it));
        resources.into_iter().map(|resource| Exposure {
            route: Route::of_resource(resource, lost.slot),
            during: lost.stuck.clone(),
            resource,
            failed: Some(Failed::Receiver(lost.slot)),
            is_lossy: false,
            had_ceased: self.deliveries.had_ceased(resource, lost.stuck.start),
        })
    }

    /// A Collector on HTTP lets a request hang at the `lost` receiver for 30 s, while its other requests reach another. So the traces of
    /// that receiver's resources wait for that try and one rest, wherever their spans have come.
    fn expose_hung_requests(&self, lost: &LostReceiver) -> Vec<Exposure> {
        if !self.deliveries.had_long_timeouts(lost) {
            return Vec::new();
        }
        let timed_out = lost.stuck.start.plus(EXPORT_MILLIS + LONG_TIMEOUT_MILLIS);
        let failed_by = lost.back.map_or(timed_out, |back| back.min(timed_out));
        let during = lost.stuck.start..rounded(failed_by.plus(BACKOFF_MILLIS_FIRST));
        let resources = self.deliveries.resources_of(lost, MOVED_WITHIN_MILLIS);
        let routes =
            resources.flat_map(|it| self.deliveries.slots_of(it).map(move |slot| (it, slot)));
        let exposure = |(resource, slot)| Exposure {
            route: Route::of_resource(resource, slot),
            during: during.clone(),
            resource,
            failed: None,
            is_lossy: false,
            had_ceased: false,
        };
        routes.map(exposure).collect()
    }

    /// Ends `exposure` if its sender has been heard elsewhere, or can no longer be stuck. If a stuck sender has come to another slot,
    /// this returns an exposure of that route, by which the retries of one trace may come far apart.
    pub(super) fn follow(&self, exposure: &mut Exposure) -> Option<Exposure> {
        if exposure.route == Route::ALL || exposure.failed == Some(Failed::Many) {
            return None;
        }
        let (since, mut moved_to) = (exposure.during.start, None);
        let (lost, heard) = match exposure.failed {
            None | Some(Failed::FormerReceiver | Failed::Many) => (None, None),
            Some(Failed::Receiver(slot)) => {
                let lost =
                    self.lost.iter().rfind(|it| it.slot == slot && it.stuck.contains(&since));
                exposure.during.end =
                    lost.map_or(self.time.end.min(exposure.during.end), |it| it.stuck.end);
                if exposure.had_ceased {
                    exposure.during.end = exposure.during.end.min(since.plus(ABSENT_KEPT_MILLIS));
                }
                (lost, lost.and_then(|it| self.deliveries.heard_since(exposure.resource, it)))
            }
            Some(Failed::Connection(slot)) if self.lost_with(slot, since).is_none() => (None, None),
            Some(Failed::Connection(slot) | Failed::Request(slot)) => {
                let lost = self.lost_with(slot, since);
                (lost, self.heard_on_another_connection(exposure, slot))
            }
        };
        if let Some(lost) = lost.filter(|it| self.has_left(it, exposure.resource)) {
            let may_show_more = matches!(exposure.failed, Some(Failed::Receiver(_)))
                && self.time.end < lost.stuck.start.plus(FIRST_RETRY_MILLIS).min(lost.stuck.end);
            if !may_show_more {
                // The receiver's failure has a wait and marks of its own.
                let end = exposure.during.end.min(self.time.end);
                (exposure.during.end, exposure.failed, exposure.is_lossy) = (end, None, false);
            }
        } else if let Some(Heard { time, slot }) =
            heard.filter(|_| self.time.start < exposure.during.end)
        {
            let real_millis = time.since(since) + lost.map_or(0, |it| it.unseen_millis);
            self.hear(exposure, (time, real_millis), lost);
            let was_stuck = exposure.failed == Some(Failed::FormerReceiver)
                && time.since(since) > FIRST_RETRY_MILLIS;
            moved_to = was_stuck.then(|| Route::of_resource(exposure.resource, slot));
        }
        let had_nowhere_to_go =
            matches!(exposure.failed, Some(Failed::Receiver(_) | Failed::FormerReceiver))
                && self.lost.iter().any(|it| it.stuck.contains(&since));
        let declared = self
            .failover_millis
            .filter(|_| !had_nowhere_to_go)
            .map(|it| since.plus(it + Backoff::Sender.catch_up_millis(0) + self.reach_millis));
        if let Some(end) = declared.filter(|&it| it < exposure.during.end) {
            (exposure.during.end, exposure.is_lossy) = (end, true);
        }
        moved_to
            .filter(|&it| it != exposure.route)
            .map(|route| Exposure { route, ..exposure.clone() })
    }

    /// The failure of the receiver of `slot` that explains why a connection to it has been failing `since` then.
    fn lost_with(&self, slot: StreamId, since: LogicalTime) -> Option<&LostReceiver> {
        self.lost.iter().find(|it| {
            let start = it.stuck.start;
            // While only replies are lost, each retransmission ends a silence, and a new one begins, for as long as the failure lasts.
            let is_within =
                !it.is_slot_taken && it.back.is_none_or(|back| since < back) && start <= since;
            it.slot == slot && (is_within || start.0.abs_diff(since.0) <= LAST_WRITE_MILLIS)
        })
    }

    /// Whether a connection to `slot` has been failing `since` a failure that is over, and its `resource` has long gone elsewhere. The
    /// exposures of that failure have covered its sender, and a new one would hold the traces of whoever takes over its ID.
    fn was_left(&self, resource: ResourceId, slot: StreamId, since: LogicalTime) -> bool {
        self.lost_with(slot, since).is_some_and(|lost| {
            lost.back.is_some()
                && lost.stuck.start.plus(FIRST_RETRY_MILLIS) <= self.time.start
                && self.deliveries.heard_at(resource, lost, |it| lost.is_elsewhere(it)).is_some()
        })
    }

    /// Whether the sender of `resource` has left the `lost` receiver at its first retry, or is declared to.
    fn has_left(&self, lost: &LostReceiver, resource: ResourceId) -> bool {
        let elsewhere = self.deliveries.heard_at(resource, lost, |slot| lost.is_elsewhere(slot));
        lost.stuck.is_empty()
            || elsewhere.is_some_and(|it| it.time.since(lost.stuck.start) <= FIRST_RETRY_MILLIS)
                && !self.deliveries.show_repeated_failures(lost)
    }

    /// A delivery by the sender of `exposure` on another connection than the one to `slot` that has failed.
    fn heard_on_another_connection(&self, exposure: &Exposure, slot: StreamId) -> Option<Heard> {
        let since = exposure.during.start;
        let late = since.plus(LOSS_MILLIS_MIN);
        let elsewhere = self
            .deliveries
            .earliest(exposure.resource, since, |at, came| at != slot && late < came.start);
        elsewhere.into_iter().chain(self.reopening(exposure)).min()
    }

    /// When another connection has begun with the resource of `exposure`. If that is its sender's, it has given a request up.
    fn reopening(&self, exposure: &Exposure) -> Option<Heard> {
        let (connection, heard) = self.deliveries.last_opening(exposure.resource)?;
        let is_other = Route::of_connection(connection) != exposure.route;
        (is_other && exposure.during.start <= heard.time).then_some(heard)
    }

    /// Lets `exposure` end once its sender has caught up, who was heard again at this `time`. Its receiver may be `lost`.
    /// The sender has backed off for at least `real_millis`, of which the logical clock leaves out the time without a planner.
    fn hear(
        &self,
        exposure: &mut Exposure,
        (time, real_millis): (LogicalTime, u64),
        lost: Option<&LostReceiver>,
    ) {
        let (failed, millis) =
            (exposure.failed.take(), time.since(exposure.during.start).max(real_millis));
        let caught_up = match failed {
            Some(Failed::Connection(_))
                if millis < LOSS_MILLIS_MIN && self.reopening(exposure).is_none() =>
            {
                Backoff::Tcp.catch_up_millis(millis)
            }
            _ if lost.is_some_and(|it| {
                !it.fails_tries_at_once && !self.deliveries.show_repeated_failures(it)
            }) && millis < THIRD_TIMEOUT_MILLIS =>
            {
                SECOND_REST_MILLIS
            }
            _ => Backoff::Sender.catch_up_millis(millis) + self.reach_millis,
        };
        let end = rounded(time.plus(caught_up));
        match failed {
            // The receiver's fault has marks of its own, and a declaration may end the wait sooner.
            Some(Failed::Receiver(_)) => {
                (exposure.during.end, exposure.failed) =
                    (exposure.during.end.min(end), Some(Failed::FormerReceiver));
            }
            _ => (exposure.during.end, exposure.is_lossy) = (end, millis >= LOSS_MILLIS_MIN),
        }
    }

    /// Whether some trace may have ceased to be exposed between the `last` window and the `next`.
    pub fn ends_any(&self, last: &Exposures, next: &Exposures) -> bool {
        let waits = |exposures: &Exposures, time| {
            Vec::from_iter(
                exposures
                    .iter()
                    .filter(|it| time < it.during.end)
                    .map(|it| (it.route, it.during.start)),
            )
        };
        let mut still = waits(next, self.time.end);
        still.sort_unstable();
        waits(last, self.time.start).iter().any(|it| still.binary_search(it).is_err())
    }
}

fn rounded(time: LogicalTime) -> LogicalTime {
    LogicalTime(time.0.next_multiple_of(END_STEP_MILLIS))
}
