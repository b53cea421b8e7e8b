//! Finds the steady Collectors that are heard nowhere after a receiver's fault, although that receiver runs.
//!
//! A receiver notices a silent sender by probing its connection. A restart ends that, and the new process knows no sender. So receivers
//! note each Collector's address every two seconds. One that has delivered until the fault, and is heard nowhere by the time that all
//! senders have [retried](Return), is recorded as silent from its last note on. After a quick restart, the wait for the failover has
//! released no trace by then.
//!
//! The same goes for the Collectors of a receiver that keeps reporting that its replies are lost, once they have been unheard for 12 s.
//! Nothing suggests that they have died with it. Those of a receiver that stays silent may have, so other traces do not wait for them.
//!
//! An address can change, as behind a proxy. So no trace waits for a Collector if one of its last resources has come. But gateways
//! behind a balancer forward the same resources, so traces are still marked, until its address is heard or the lease ends.
//!
//! Collectors can also share an address, behind a proxy or a NAT. So their connections are noted too. One that has ceased with the fault is
//! overdue by itself if none of its last resources comes again, although one of them had kept coming. But a pod may also have ended,
//! so the address must have shown that it is shared, by another connection that was in use at the same time for other resources. If
//! there was no room to remember all deliveries, traces are only marked. A Collector that has closed its connections before the fault
//! has left, and is not awaited.
//!
//! For example, a Collector's link is cut at 100 s, and its receiver is restarted from 100.5 s to 101 s. The others have retried by
//! 110 s. At 113 s that Collector is overdue, and all traces from 94 s on wait until it is heard, as if its receiver had stayed.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use etg_core::{BlockEntry, ConnectionId, ResourceId, SenderAddress, SenderFact};
use etg_senders::{FAILOVER_MILLIS, FORGOTTEN_MILLIS, Faults, LEASE_MILLIS, Return, SilentSender};
use etg_stream::{LogicalTime, StreamId};

use crate::exposing::{MOVED_WITHIN_MILLIS, SenderEvidence};

/// A retry is in an indexed block within this time. A receiver finds a silence within it too.
const NOTICING_MILLIS: u64 = 3_000;
/// A Collector that leaves a receiver whose replies are lost is mostly heard before this. After it, the failover has released traces.
const UNHEARD_MILLIS: Range<u64> = 12_000..FAILOVER_MILLIS;
const GAP_MILLIS_MAX: u64 = SenderFact::COLLECTOR_EVERY_MILLIS + SenderFact::PAUSE_MILLIS_MAX;
const RESOURCES_MAX: usize = 4;
/// So many Collectors are remembered, in about 4 MB, and as many connections.
const REMEMBERED_MAX: usize = 32 << 10;

/// What the notes say of one Collector, or of one of its connections.
#[derive(Debug, Default)]
struct Collector {
    first_noted_at: LogicalTime,
    /// Since then no note has followed a long pause.
    running_since: LogicalTime,
    /// When that had last gone on for long enough.
    steady_at: Option<LogicalTime>,
    /// When the last note has entered, at which slot, and the longest time between two that was no long pause.
    noted_at: LogicalTime,
    slot: Option<StreamId>,
    gap_millis: u64,
    /// The newest is last.
    resources: VecDeque<ResourceId>,
    /// It has left since the last note, or its silence has been recorded.
    is_judged: bool,
}

impl Collector {
    /// Takes in a note in `block`. If that ends a long pause, this returns its length.
    fn note(&mut self, resource: ResourceId, block: &BlockEntry) -> Option<u64> {
        let now = block.entered.end;
        if self.slot.is_none() {
            self.first_noted_at = now;
        }
        let pause_millis = self.slot.map(|_| now.since(self.noted_at));
        match pause_millis {
            Some(millis @ ..=GAP_MILLIS_MAX) => self.gap_millis = self.gap_millis.max(millis),
            _ => self.running_since = now,
        }
        if now.since(self.running_since) >= SenderFact::STEADY_MILLIS_MIN {
            self.steady_at = Some(now);
        }
        (self.noted_at, self.slot, self.is_judged) =
            (self.noted_at.max(now), Some(block.indexed.block.stream), false);
        self.resources.retain(|&known| known != resource);
        self.resources.push_back(resource);
        self.resources.drain(..self.resources.len().saturating_sub(RESOURCES_MAX));
        pause_millis.filter(|&it| it > GAP_MILLIS_MAX)
    }

    /// Whether it has delivered until `fault`, and not since.
    fn has_ceased_with(&self, fault: &Return) -> bool {
        fault.slot.is_none_or(|it| Some(it) == self.slot)
            && fault.away.start <= self.noted_at.plus(self.gap_millis + NOTICING_MILLIS)
            && self.noted_at <= fault.away.end
    }

    /// Whether this connection and the `other` seem to be those of two Collectors: they were in use at once, for different resources.
    fn is_distinct_from(&self, other: &Self) -> bool {
        self.first_noted_at.max(other.first_noted_at) <= self.noted_at.min(other.noted_at)
            && !self.resources.iter().any(|it| other.resources.contains(it))
    }

    fn was_steady(&self) -> bool {
        self.steady_at.is_some_and(|it| self.noted_at.since(it) <= SenderFact::STEADY_FOR_MILLIS)
    }
}

/// The Collectors that have lately delivered. A new planner learns them again from the plans.
#[derive(Debug, Default)]
pub struct Collectors {
    known: BTreeMap<SenderAddress, Collector>,
    /// Those that are not known to be closed.
    connections: BTreeMap<(SenderAddress, ConnectionId), Collector>,
    /// When they were last judged, by this planner or the one before. After a stall, the next time can be much later.
    pub judged_at: Option<LogicalTime>,
}

impl Collectors {
    /// Takes in that `block` has a note of the Collector at `address`. If that ends a long pause, this returns its length.
    pub fn note(
        &mut self,
        address: SenderAddress,
        resource: ResourceId,
        block: &BlockEntry,
    ) -> Option<u64> {
        if self.known.len() >= REMEMBERED_MAX && !self.known.contains_key(&address) {
            return None;
        }
        self.known.entry(address).or_default().note(resource, block)
    }

    /// Takes in that `block` has a note of the connection with this `id`.
    pub fn note_connection(
        &mut self,
        id: (SenderAddress, ConnectionId),
        resource: ResourceId,
        block: &BlockEntry,
    ) {
        if self.connections.len() < REMEMBERED_MAX || self.connections.contains_key(&id) {
            self.connections.entry(id).or_default().note(resource, block);
        }
    }

    /// Takes in that the Collector at `address` has closed this `connection` by `now`. It has left if it has no other in use.
    pub fn note_closed(
        &mut self,
        address: SenderAddress,
        connection: ConnectionId,
        now: LogicalTime,
    ) {
        self.connections.remove(&(address, connection));
        if self.connections_of(address).all(|it| now.since(it.noted_at) > GAP_MILLIS_MAX) {
            self.known.entry(address).and_modify(|it| it.is_judged = true);
        }
    }

    fn connections_of(&self, address: SenderAddress) -> impl Iterator<Item = &Collector> {
        let all = (address, ConnectionId(0))..=(address, ConnectionId(u32::MAX));
        self.connections.range(all).map(|it| it.1)
    }

    /// Records those in `faults` that are overdue `now`, and returns whether there was any. The receivers of the `unheard_slots` report that
    /// their replies are lost. `has_come` tells whether a resource has been delivered after a time.
    pub fn record_overdue(
        &mut self,
        now: LogicalTime,
        unheard_slots: &[StreamId],
        faults: &mut Faults,
        has_come: impl Fn(ResourceId, LogicalTime) -> bool,
    ) -> bool {
        let (returns, mut is_any_overdue) = (due_returns(faults, now), false);
        let judged_at = self.judged_at.replace(now).unwrap_or(now);
        if returns.is_empty() && unheard_slots.is_empty() {
            return false;
        }
        for (address, it) in self.known.iter_mut().filter(|it| it.1.was_steady() && !it.1.is_judged)
        {
            let is_stuck = it.slot.is_some_and(|slot| unheard_slots.contains(&slot))
                && now.since(it.noted_at) >= UNHEARD_MILLIS.start
                && judged_at.since(it.noted_at) < UNHEARD_MILLIS.end;
            // Its old receiver may have noted its resources until the end of this time.
            let during = match returns.iter().find(|fault| it.has_ceased_with(fault)) {
                Some(fault) => it.noted_at.min(fault.away.start)..fault.away.end,
                None if is_stuck => it.noted_at..it.noted_at.plus(NOTICING_MILLIS),
                None => continue,
            };
            it.is_judged = true;
            let has_moved = it.resources.iter().any(|&it| has_come(it, during.end));
            let resource = it.resources.back().expect("each note has one").0;
            let (connection, since) = (address.0, during.start);
            faults.record_overdue(SilentSender { connection, resource, since, has_moved });
            is_any_overdue = true;
        }
        is_any_overdue
    }

    /// The same for the connections whose addresses are heard again. Only the `deliveries` of their resources tell whether that is by the same Collectors.
    pub fn record_overdue_connections(
        &mut self,
        now: LogicalTime,
        faults: &mut Faults,
        deliveries: &SenderEvidence,
    ) -> bool {
        let mut is_any_overdue = false;
        for fault in due_returns(faults, now) {
            let back = fault.away.end;
            if now.since(back) < MOVED_WITHIN_MILLIS {
                continue;
            }
            let mut ceased = Vec::new();
            for (&id, it) in &mut self.connections {
                if !it.is_judged && it.was_steady() && it.has_ceased_with(&fault) {
                    it.is_judged = true;
                    ceased.push(id);
                }
            }
            for (address, connection) in ceased {
                let it = &self.connections[&(address, connection)];
                let busy = it.resources.iter().rfind(|&&it| deliveries.has_kept_coming(it));
                if let Some(&ResourceId(resource)) = busy
                    && self.known.get(&address).is_some_and(|it| back < it.noted_at)
                    && !it.resources.iter().any(|&it| deliveries.has_come(it, back))
                    && self.connections_of(address).any(|other| it.is_distinct_from(other))
                {
                    // Its receiver may have listed the connection's own ID, in a silence that the failure explains.
                    let (connection, since) =
                        (address.0 ^ connection.0, it.noted_at.min(fault.away.start));
                    faults.record_overdue(SilentSender {
                        connection,
                        resource,
                        since,
                        has_moved: deliveries.may_lack_any(back),
                    });
                    is_any_overdue = true;
                }
            }
        }
        is_any_overdue
    }

    pub fn forget_old(&mut self, now: LogicalTime) {
        let is_crowded = self.known.len() > REMEMBERED_MAX / 2;
        let kept_millis = if is_crowded { LEASE_MILLIS } else { FORGOTTEN_MILLIS };
        self.known.retain(|_, it| now.since(it.noted_at) <= kept_millis);
        self.connections.retain(|_, it| now.since(it.noted_at) <= LEASE_MILLIS);
    }
}

/// The faults after which all senders have retried by `now`.
fn due_returns(faults: &Faults, now: LogicalTime) -> Vec<Return> {
    // After a longer absence no sender counts as steady. Senders have often been stopped with the cluster then.
    let is_due = |it: &Return| {
        it.millis <= SenderFact::STEADY_FOR_MILLIS
            && it.retried_by.plus(NOTICING_MILLIS) <= now
            && now.since(it.away.start) < LEASE_MILLIS
    };
    faults.returns().filter(is_due).collect()
}

#[cfg(test)]
mod tests {
    use etg_core::Notice;
    use etg_senders::{SenderModel, UnderWay};

    use super::*;
    use crate::exposing::tests::block_with;

    fn collectors(seconds: &[u64]) -> Collectors {
        let mut collectors = Collectors::default();
        for &second in seconds {
            let block = block_with((second, 0, Notice::Delivered(ResourceId(7))));
            collectors.note(SenderAddress(9), ResourceId(7), &block);
        }
        collectors
    }

    /// The second in which a Collector is overdue that is noted at slot 0 in these `seconds`, if the receiver of `slot` reports lost
    /// replies from `reported_from` on.
    fn overdue_at(seconds: &[u64], slot: u32, reported_from: u64) -> Option<u64> {
        let (mut collectors, mut faults) = (collectors(seconds), Faults::default());
        (reported_from..200).find(|it| {
            collectors.record_overdue(
                LogicalTime(it * 1_000),
                &[StreamId(slot)],
                &mut faults,
                |_, _| false,
            )
        })
    }

    #[test]
    fn a_steady_collector_that_stays_with_a_receiver_whose_replies_are_lost_is_overdue_before_the_failover_ends()
     {
        let steady = [90, 92, 94, 96, 98, 100];
        assert_eq!(overdue_at(&steady, 0, 104), Some(112));
        assert_eq!(
            overdue_at(&[70, 75, 80, 100], 0, 104),
            Some(112),
            "losses have held it up before"
        );
        assert_eq!(overdue_at(&[60, 80, 100], 0, 104), None, "it was never steady");
        assert_eq!(overdue_at(&steady, 1, 104), None, "it is idle at another receiver");
        assert_eq!(overdue_at(&steady, 0, 130), None, "the whole machine was cut off");
    }

    #[test]
    fn also_if_a_stall_skips_the_seconds_in_which_that_is_judged() {
        let (mut collectors, mut faults) = (collectors(&[90, 95, 100]), Faults::default());
        let mut is_overdue = |it| {
            collectors.record_overdue(LogicalTime(it), &[StreamId(0)], &mut faults, |_, _| false)
        };
        assert_eq!([108_000, 130_000].map(&mut is_overdue), [false, true]);
    }

    #[test]
    fn a_collector_may_have_ceased_with_a_fault_late_in_its_longest_pause() {
        let away = LogicalTime(107_000)..LogicalTime(108_000);
        let fault = Return { away, millis: 1_000, slot: None, retried_by: LogicalTime(117_000) };
        let has_ceased =
            |seconds| collectors(seconds).known[&SenderAddress(9)].has_ceased_with(&fault);
        assert!(has_ceased(&[89, 91, 98, 100]) && !has_ceased(&[94, 96, 98, 100]));
    }

    #[test]
    fn one_whose_resources_come_by_another_address_delays_nothing_but_marks_traces_for_the_lease() {
        let (mut collectors, mut faults) = (collectors(&[90, 95, 100]), Faults::default());
        collectors.record_overdue(LogicalTime(112_000), &[StreamId(0)], &mut faults, |_, _| true);
        let outages = SenderModel::default().outages(&faults, 6_000);
        let fate = |second: u64| {
            let entered = LogicalTime(second * 1_000);
            let during = entered..outages.deadline(entered, 6_000);
            let trace = UnderWay {
                during,
                error_after: entered,
                began_at_millis: None,
                do_clocks_agree: true,
            };
            (trace.during.end.since(entered), outages.may_have_lost(&trace))
        };
        assert_eq!([120, 210, 230].map(fate), [(6_000, true), (6_000, true), (6_000, false)]);
    }
}
