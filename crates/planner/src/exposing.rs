//! Makes [exposures](etg_core::Exposures) of the [notices](Notice) in the log of requests, and of the faults of receivers.
//!
//! | An exposure begins when | Its sender is heard again when | Without that it ends |
//! |---|---|---|
//! | A connection falls silent, or a request on it is cut off | It answers, a new connection begins with its resource, or that comes to another receiver | After the hold, with a mark |
//! | A receiver has failed, and one of its resources has not come anywhere since | That resource comes anywhere | Once its senders can no longer be stuck |
//!
//! It ends one backoff after its sender is heard again. An address alone never counts for that, as senders share addresses. Instances
//! of a service can share a resource too, so one that comes on an old connection counts only from 5 s on, when the traces are marked anyway.
//!
//! A sender that leaves a failed receiver at its first retry was never stuck, and all traces wait for that retry anyway. So if its
//! resource comes to another receiver within [`FIRST_RETRY_MILLIS`], its exposures end at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use etg_core::{
    BlockEntry, ConnectionId, Exposure, Exposures, Failed, Notice, Plan, ResourceId, Route,
};
use etg_senders::{Backoff, FAILOVER_MILLIS, LOSS_MILLIS_MIN};
use etg_stream::{LogicalTime, StreamId};

/// All traces wait for the first 20 s of a receiver's fault. By this time a resource that has other receivers has been noted at one.
const MOVED_WITHIN_MILLIS: u64 = Notice::REPEATED_AFTER_MILLIS + 5_000;
/// A sender's next export is due within 5 s of a fault. By this time that has failed and been retried.
const FIRST_RETRY_MILLIS: u64 = 5_000 + FAILOVER_MILLIS;
/// What a receiver has taken just before its fault can enter the log so much later.
const LAST_WRITE_MILLIS: u64 = 5_000;
/// A resource that has been quiet for longer when its receiver fails is not waited for.
const QUIET_MILLIS_MAX: u64 = Notice::REPEATED_AFTER_MILLIS + 60_000;
/// A sender may open its next connection so long before the failure of the last is in the log.
const OPENING_KEPT_MILLIS: u64 = 10_000;
/// So many deliveries are remembered, in about 3 MB, and as many openings.
const REMEMBERED_MAX: usize = 64 << 10;
/// A plan has no more exposures than this. Those that are over give way first.
const EXPOSURES_MAX: usize = 2 << 10;
/// Each end has all held rows examined, so ends are rounded up to multiples of this.
const END_STEP_MILLIS: u64 = 500;

/// So many of a failed receiver's resources are followed, to check a declared retry.
const FOLLOWED_MAX: usize = 256;

/// The receiver of a slot, and the time in which its senders may be stuck there.
pub type Stuck = (StreamId, Range<LogicalTime>);

/// What the recent notices say. A new planner learns it again from the plans.
#[derive(Debug, Default)]
pub struct Deliveries {
    /// When each resource last came to each slot.
    delivered: BTreeMap<(ResourceId, StreamId), Range<LogicalTime>>,
    /// The last connection that has begun with each resource, by when, and at which slot.
    opened: BTreeMap<ResourceId, (ConnectionId, LogicalTime, StreamId)>,
    pruned_at: LogicalTime,
    /// The last failure after which most of its receiver's resources had not moved within a declared retry, and some of those.
    unmoved: Option<(Stuck, Vec<ResourceId>)>,
    planned_until: LogicalTime,
}

/// What has become of the senders of failed receivers. It is only shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendersProgress {
    /// Those that have delivered nowhere since.
    pub stuck: Option<StuckSenders>,
    /// The slot of a failed receiver whose senders delivered again, but far later than `--sender-retry` says.
    pub retried_late: Option<StreamId>,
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
    /// Whether some trace has been held for longer than its hold and a failover explain.
    pub is_stalling: bool,
}

/// What the exposures of the next window depend on, besides the notices.
pub struct Step<'a> {
    /// From the last plan's `indexed_until` to that of the next.
    pub time: Range<LogicalTime>,
    pub stuck: &'a [Stuck],
    pub reach_millis: u64,
    pub hold_millis: u64,
    pub lookback_millis: u64,
    /// A failover that is declared ends every exposure, after one rest and a reach.
    pub failover_millis: Option<u64>,
}

impl Deliveries {
    /// Takes in a block that is to be listed, or has been.
    pub fn add(&mut self, BlockEntry { indexed, entered, .. }: &BlockEntry) {
        for notice in &indexed.notices {
            let (resource, ago_millis) = match *notice {
                Notice::Delivered(resource) | Notice::Opened(_, resource) => (resource, 0),
                Notice::LastDelivered(resource, millis) => (resource, millis.into()),
                Notice::Failed { .. } | Notice::Answered(_) => continue,
            };
            let came = entered.start.minus(ago_millis)..entered.end.minus(ago_millis);
            let key = (resource, indexed.block.stream);
            if self.delivered.len() < REMEMBERED_MAX || self.delivered.contains_key(&key) {
                let known = self.delivered.entry(key).or_default();
                *known = known.start.max(came.start)..known.end.max(came.end);
            }
            if let Notice::Opened(connection, _) = *notice
                && self.opened.len() < REMEMBERED_MAX
            {
                self.opened.insert(resource, (connection, entered.end, indexed.block.stream));
            }
        }
    }

    /// Takes in the newest `plan`.
    pub fn on_planned(&mut self, plan: &Plan) {
        let (senders, now) = (plan.settings.senders, plan.indexed_until);
        let before = std::mem::replace(&mut self.planned_until, now);
        if let Some(retry_millis) = senders.retry_millis {
            self.check_retry(&senders.stuck(&plan.faults()), retry_millis, before..now);
        }
        self.unmoved.take_if(|((_, stuck), _)| now.since(stuck.start) > senders.patience_millis);
        self.forget_before(now);
    }

    /// Looks at the `failures` whose senders must have been noted elsewhere by some moment in this `time`.
    fn check_retry(&mut self, failures: &[Stuck], retry_millis: u64, time: Range<LogicalTime>) {
        for stuck @ (slot, during) in failures {
            if time.contains(&during.start.plus(retry_millis).plus(MOVED_WITHIN_MILLIS)) {
                let busy = self.resources_at(stuck, MOVED_WITHIN_MILLIS).take(FOLLOWED_MAX);
                let (unmoved, moved): (Vec<_>, Vec<_>) =
                    busy.partition(|&it| self.moved_by(it, *slot, during.start).is_none());
                self.unmoved = (unmoved.len() > moved.len()).then(|| (stuck.clone(), unmoved));
            }
        }
    }

    /// What the status says of the senders, if `plan` is the newest.
    pub fn progress(&self, plan: &Plan) -> SendersProgress {
        let now = plan.indexed_until;
        let usual_millis =
            plan.settings.hold.as_ref().map_or(0, |it| it.millis) + 2 * FAILOVER_MILLIS;
        let oldest = plan.table.as_ref().and_then(|it| it.finished.needs);
        let is_stalling = oldest.is_some_and(|it| now.since(it.owed_from) > usual_millis);
        let exposures = plan.table.iter().flat_map(|it| &it.exposures.all);
        let stuck = exposures.filter_map(|Exposure { during, failed, .. }| {
            let Some(Failed::Receiver(slot)) = *failed else { return None };
            let [waited, left] = [now.since(during.start), during.end.since(now)];
            let is_stuck = waited > FIRST_RETRY_MILLIS && left > 0;
            let [waited, left] = [waited, left].map(Duration::from_millis);
            is_stuck.then_some(StuckSenders { resources: 1, slot, waited, left, is_stalling })
        });
        let both = |a: StuckSenders, b: StuckSenders| StuckSenders {
            resources: a.resources + b.resources,
            left: a.left.max(b.left),
            ..if a.waited < b.waited { b } else { a }
        };
        SendersProgress { stuck: stuck.reduce(both), retried_late: self.retried_late() }
    }

    /// Senders that never come again were lost with their receiver, which contradicts nothing.
    fn retried_late(&self) -> Option<StreamId> {
        let ((slot, during), unmoved) = self.unmoved.as_ref()?;
        let late = unmoved.iter().filter(|&&it| self.moved_by(it, *slot, during.start).is_some());
        (2 * late.count() > unmoved.len()).then_some(*slot)
    }

    /// Forgets what no plan after that of this `time` needs.
    pub fn forget_before(&mut self, time: LogicalTime) {
        if time.since(self.pruned_at) >= OPENING_KEPT_MILLIS {
            self.delivered
                .retain(|_, it| time.since(it.end) <= QUIET_MILLIS_MAX + MOVED_WITHIN_MILLIS);
            self.opened.retain(|_, it| time.since(it.1) <= OPENING_KEPT_MILLIS);
            self.pruned_at = time;
        }
    }

    /// The exposures of the window that lists `blocks`, given those of the `last`.
    pub fn exposures(&self, last: &Exposures, blocks: &[BlockEntry], step: &Step) -> Exposures {
        let mut all = last.all.clone();
        all.retain(|it| {
            step.time.start < it.during.end.plus(if it.is_lossy { step.lookback_millis } else { 0 })
        });
        let is_open =
            |it: &Exposure| matches!(it.failed, Some(Failed::Connection(_) | Failed::Request(_)));
        let open = all.iter().enumerate().filter(|(_, it)| is_open(it));
        let mut open = BTreeMap::from_iter(open.map(|(place, it)| (it.route, place)));
        for BlockEntry { indexed, entered, .. } in blocks {
            for &notice in &indexed.notices {
                match notice {
                    Notice::Failed { connection, resource, millis, is_broken } => {
                        let (route, since) =
                            (Route::of_connection(connection), entered.start.minus(millis.into()));
                        let place = *open.entry(route).or_insert_with(|| {
                            let during = since..rounded(entered.end.plus(step.hold_millis));
                            all.push(Exposure {
                                route,
                                during,
                                resource,
                                failed: None,
                                is_lossy: true,
                            });
                            all.len() - 1
                        });
                        all[place].failed =
                            Some(if is_broken { Failed::Request } else { Failed::Connection }(
                                indexed.block.stream,
                            ));
                    }
                    Notice::Answered(connection) => {
                        if let Some(place) = open.remove(&Route::of_connection(connection)) {
                            step.hear(&mut all[place], entered.end);
                        }
                    }
                    Notice::Delivered(_) | Notice::Opened(..) | Notice::LastDelivered(..) => {}
                }
            }
        }
        for stuck @ (_, during) in step.stuck {
            let due = during.start.plus(MOVED_WITHIN_MILLIS);
            if step.time.start < due && due <= step.time.end {
                all.extend(self.stuck_resources(stuck));
            }
        }
        all.iter_mut().for_each(|it| self.follow(it, step));
        all.sort_by_key(|it| it.during.end <= step.time.start);
        all.truncate(EXPOSURES_MAX);
        Exposures::new(all)
    }

    /// The resources that a failed receiver has noted in its last so many `millis`.
    fn resources_at(
        &self,
        (slot, during): &Stuck,
        millis: u64,
    ) -> impl Iterator<Item = ResourceId> {
        let all = self.delivered.iter();
        let own =
            all.filter(move |((_, at), it)| at == slot && during.start.since(it.end) <= millis);
        own.map(|((resource, _), _)| *resource)
    }

    /// An exposure for each resource of a failed receiver that has not come anywhere since.
    fn stuck_resources(&self, stuck @ (slot, during): &Stuck) -> impl Iterator<Item = Exposure> {
        let resources = self.resources_at(stuck, QUIET_MILLIS_MAX);
        resources.filter(|&it| self.moved_by(it, *slot, during.start).is_none()).map(|resource| {
            Exposure {
                route: Route::of_resource(resource, *slot),
                during: during.clone(),
                resource,
                failed: Some(Failed::Receiver(*slot)),
                is_lossy: false,
            }
        })
    }

    /// By when and at which slot `resource` has come again, if it has since the receiver of `slot` failed at this time.
    fn moved_by(
        &self,
        resource: ResourceId,
        slot: StreamId,
        failed_at: LogicalTime,
    ) -> Option<(LogicalTime, StreamId)> {
        // A sender that moves at once delivers within the very cut in which the failure begins, and may have nothing more to send.
        let is_since = |(at, entered): &(StreamId, &Range<LogicalTime>)| match *at == slot {
            true => failed_at.plus(LAST_WRITE_MILLIS) < entered.start,
            false => failed_at < entered.end,
        };
        self.deliveries_of(resource).filter(is_since).map(|(at, it)| (it.end, at)).min()
    }

    /// When `resource` last came to each slot.
    fn deliveries_of(
        &self,
        resource: ResourceId,
    ) -> impl Iterator<Item = (StreamId, &Range<LogicalTime>)> {
        let all = self.delivered.range((resource, StreamId(0))..=(resource, StreamId(u32::MAX)));
        all.map(|((_, slot), entered)| (*slot, entered))
    }

    /// By when and at which slot the sender of `exposure` has delivered on another connection than the one to `slot` that has failed.
    fn reconnected_by(
        &self,
        exposure: &mut Exposure,
        slot: StreamId,
    ) -> Option<(LogicalTime, StreamId)> {
        let since = exposure.during.start;
        if let Some(&(connection, time, at)) = self.opened.get(&exposure.resource)
            && Route::of_connection(connection) != exposure.route
            && since <= time
        {
            // A sender that opens another connection has given a request up.
            exposure.failed = Some(Failed::Request(slot));
            return Some((time, at));
        }
        let late = since.plus(LOSS_MILLIS_MIN);
        let all = self.deliveries_of(exposure.resource);
        all.filter(|(at, it)| *at != slot && late < it.start).map(|(at, it)| (it.end, at)).min()
    }

    /// Ends `exposure` if its sender has been heard elsewhere, or can no longer be stuck.
    fn follow(&self, exposure: &mut Exposure, step: &Step) {
        let since = exposure.during.start;
        let (lost, heard) = match exposure.failed {
            None | Some(Failed::FormerReceiver) => (None, None),
            Some(Failed::Receiver(slot)) => {
                let stuck = step.stuck.iter().find(|it| it.0 == slot && it.1.contains(&since));
                exposure.during.end =
                    stuck.map_or(step.time.end.min(exposure.during.end), |it| it.1.end);
                (stuck, self.moved_by(exposure.resource, slot, since))
            }
            Some(Failed::Connection(slot) | Failed::Request(slot)) => {
                let is_near = |it: &&Stuck| it.1.start.0.abs_diff(since.0) <= LAST_WRITE_MILLIS;
                let lost = step.stuck.iter().filter(is_near).find(|it| it.0 == slot);
                (lost, self.reconnected_by(exposure, slot))
            }
        };
        let has_left = |(slot, stuck): &Stuck| {
            stuck.is_empty()
                || heard.is_some_and(|(time, at)| {
                    at != *slot && time.since(since) <= FIRST_RETRY_MILLIS
                })
        };
        if lost.is_some_and(has_left) {
            // The receiver's failure has a wait and marks of its own.
            let end = exposure.during.end.min(step.time.end);
            (exposure.during.end, exposure.failed, exposure.is_lossy) = (end, None, false);
        } else if let Some((time, _)) = heard.filter(|_| step.time.start < exposure.during.end) {
            step.hear(exposure, time);
        }
        let declared = step
            .failover_millis
            .map(|it| since.plus(it + Backoff::Sender.catch_up_millis(0) + step.reach_millis));
        if let Some(end) = declared.filter(|&it| it < exposure.during.end) {
            (exposure.during.end, exposure.is_lossy) = (end, true);
        }
    }
}

impl Step<'_> {
    /// Lets `exposure` end once its sender has caught up, who was heard again at this `time`.
    fn hear(&self, exposure: &mut Exposure, time: LogicalTime) {
        let (failed, millis) = (exposure.failed.take(), time.since(exposure.during.start));
        let caught_up = match failed {
            Some(Failed::Connection(_)) if millis < LOSS_MILLIS_MIN => {
                Backoff::Tcp.catch_up_millis(millis)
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
                    .all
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

#[cfg(test)]
mod tests {
    use etg_core::{Block, IndexedBlock};
    use etg_stream::{Cursor, Position};

    use super::*;

    const OWN: ResourceId = ResourceId(7);
    const CONNECTION: ConnectionId = ConnectionId(1);

    fn block_with((second, slot, notice): (u64, u32, Notice)) -> BlockEntry {
        let (start, end, counts) = (Cursor::at(0), Cursor::at(1), Default::default());
        let block = Block { stream: StreamId(slot), start, end, counts, digest: 0 };
        let (errors, malformed, indexed_by, indexed_at_millis, ended_millis) = Default::default();
        let notices = vec![notice];
        let indexed = IndexedBlock {
            block,
            errors,
            malformed,
            indexed_by,
            indexed_at_millis,
            ended_millis,
            notices,
        };
        let entered = LogicalTime(second * 1_000 - 1_000)..LogicalTime(second * 1_000);
        BlockEntry { indexed, first: Position(0), entered }
    }

    #[test]
    fn only_a_sender_that_delivers_again_but_late_contradicts_a_declared_retry() {
        let failures = [(StreamId(0), LogicalTime(100_000)..LogicalTime(100_000))];
        for (comes_at, is_contradicted) in [(108, false), (140, true), (u64::MAX, false)] {
            let mut deliveries = Deliveries::default();
            deliveries.add(&block_with((95, 0, Notice::Delivered(OWN))));
            for second in 96..200 {
                let block = block_with((second, 1, Notice::Delivered(OWN)));
                if second == comes_at {
                    deliveries.add(&block);
                }
                deliveries.check_retry(&failures, 3_000, block.entered);
            }
            assert_eq!(deliveries.retried_late().is_some(), is_contradicted);
        }
    }

    /// Makes a plan each second. Each of `notices` has its second and its slot. Returns the last second in which a
    /// trace with a span from `route` at 99 s is held, and whether it is marked then.
    fn wait(route: Route, notices: &[(u64, u32, Notice)], stuck: &[Stuck]) -> (u64, bool) {
        let (mut deliveries, mut last, mut waited) =
            (Deliveries::default(), Exposures::default(), (0, false));
        for second in 1..1_000 {
            let time = LogicalTime(second * 1_000 - 1_000)..LogicalTime(second * 1_000);
            let notices = notices.iter().filter(|it| it.0 == second);
            let blocks = Vec::from_iter(notices.map(|&it| block_with(it)));
            blocks.iter().for_each(|block| deliveries.add(block));
            let step = Step {
                time,
                stuck,
                reach_millis: 6_000,
                hold_millis: 60_000,
                lookback_millis: 300_000,
                failover_millis: None,
            };
            let (next, routes) = (deliveries.exposures(&last, &blocks, &step), [route]);
            let own =
                Vec::from_iter(next.of_trace(&routes, LogicalTime(99_000)..LogicalTime(105_000)));
            if own.iter().any(|it| step.time.end < it.during.end) {
                waited.0 = second;
                let is_hold_prolonged = step.time.end < next.hold_limit(step.time.end);
                assert_eq!(is_hold_prolonged, !stuck.is_empty());
            } else if waited.0 > 0 && waited.0 + 1 == second {
                assert!(step.ends_any(&last, &next), "nothing wakes the trace");
                waited.1 = own.iter().any(|it| it.is_lossy);
            }
            deliveries.forget_before(step.time.end);
            last = next.clone();
        }
        assert!(last.is_empty(), "an exposure stays for ever");
        waited
    }

    /// The connection has failed at 100 s.
    fn after_failure(is_broken: bool, later: &[(u64, u32, Notice)]) -> (u64, bool) {
        let failure =
            Notice::Failed { connection: CONNECTION, resource: OWN, millis: 1_000, is_broken };
        let notices =
            [&[(95, 0, Notice::Opened(CONNECTION, OWN)), (102, 0, failure)], later].concat();
        wait(Route::of_connection(CONNECTION), &notices, &[])
    }

    #[test]
    fn a_connection_that_answers_again_is_waited_for_by_one_backoff() {
        assert_eq!(after_failure(false, &[(103, 0, Notice::Answered(CONNECTION))]), (105, false));
        assert_eq!(after_failure(false, &[(108, 0, Notice::Answered(CONNECTION))]), (133, true));
        assert_eq!(after_failure(true, &[(103, 0, Notice::Answered(CONNECTION))]), (120, false));
    }

    #[test]
    fn a_connection_that_stays_silent_is_waited_for_until_its_resource_has_moved() {
        let other = ConnectionId(2);
        assert_eq!(after_failure(false, &[(103, 1, Notice::Opened(other, OWN))]), (120, false));
        assert_eq!(
            after_failure(false, &[(103, 1, Notice::Opened(other, ResourceId(8)))]),
            (161, true)
        );
        assert_eq!(after_failure(false, &[(103, 1, Notice::Delivered(OWN))]), (161, true));
        assert_eq!(after_failure(false, &[(110, 0, Notice::Delivered(OWN))]), (161, true));
        assert_eq!(after_failure(false, &[(110, 1, Notice::Delivered(OWN))]), (138, true));
    }

    #[test]
    fn a_failed_receivers_resource_is_waited_for_until_it_has_moved_or_cannot_be_stuck() {
        let stuck = [(StreamId(0), LogicalTime(100_000)..LogicalTime(600_000))];
        let route = Route::of_resource(OWN, StreamId(0));
        let wait = |later: &[_]| {
            wait(route, &[&[(95, 0, Notice::Delivered(OWN))], later].concat(), &stuck).0
        };
        assert_eq!(wait(&[]), 599);
        assert_eq!(
            wait(&[(102, 0, Notice::Delivered(OWN)), (110, 1, Notice::Delivered(ResourceId(8)))]),
            599
        );
        assert_eq!(wait(&[(110, 1, Notice::Delivered(OWN))]), 0, "the failover covers that");
        assert_eq!(wait(&[(122, 1, Notice::Delivered(OWN))]), 121, "that is its first retry");
        assert_eq!(wait(&[(122, 0, Notice::Delivered(OWN))]), 168);
        assert_eq!(wait(&[(110, 1, Notice::LastDelivered(OWN, 8_000))]), 0);
        assert_eq!(wait(&[(110, 1, Notice::LastDelivered(OWN, 11_000))]), 599);
        assert_eq!(wait(&[(200, 1, Notice::Delivered(OWN))]), 250);
    }

    #[test]
    fn a_declared_failover_ends_the_wait_with_a_mark() {
        let (during, failed) =
            (LogicalTime(0)..LogicalTime(60_000), Some(Failed::Connection(StreamId(0))));
        let mut exposure = Exposure {
            route: Route::of_connection(CONNECTION),
            during,
            resource: OWN,
            failed,
            is_lossy: false,
        };
        let (time, failover_millis) = (LogicalTime(0)..LogicalTime(1), Some(10_000));
        let step = Step {
            time,
            stuck: &[],
            reach_millis: 6_000,
            hold_millis: 0,
            lookback_millis: 0,
            failover_millis,
        };
        Deliveries::default().follow(&mut exposure, &step);
        assert_eq!((exposure.during.end, exposure.is_lossy), (LogicalTime(23_500), true));
    }
}
