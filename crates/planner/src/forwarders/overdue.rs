//! Finds the steady forwarders that have lost their connections through a receiver's doing, and are heard nowhere after that.
//!
//! A receiver notices a silent sender by probing its connection, so nobody notices one that has none. Such a forwarder is recorded as
//! silent once it should have come again. That is before the waits for the cause itself have released a trace.
//!
//! | It has delivered until | It is overdue |
//! |---|---|
//! | A receiver has asked it to reconnect, or its connection has broken | After its usual time between two notes and 1.5 s, if that time is at most 4 s |
//! | A fault after which its receiver is back | Once all senders have [retried](Return) |
//! | Its receiver has failed or stopped, and stays away | After 12 s. The failure explains that if it is heard with its first retry |
//! | Its receiver has begun to report that its replies are lost | After 12 s. Nothing suggests that it has died with that receiver |
//!
//! One that was only asked to reconnect, or whose receiver has stopped in good order, may have nothing more to send. Only the log is kept for it.
//! A forwarder that has closed its connections before has left, and is not awaited.
//!
//! Forwarders with pools of connections can share an address, behind a proxy or a NAT. A connection that has ceased with a fault is then
//! overdue by itself if none of its last resources comes again, although one of them had kept coming. But a pod may also have ended,
//! so the address must have shown that it is shared, by another connection that was in use at the same time for other resources. If
//! there was no room to remember all deliveries, traces are only marked. Where they share their resources too, nothing tells them apart.
//! But if such an address has fewer connections in use than before, the log is kept in case one of them is cut off.
//!
//! For example, a Collector's link is cut at 100 s, and its receiver is restarted from 100.5 s to 101 s. The others have retried by
//! 110 s. At 113 s that Collector is overdue, and all traces from 94 s on wait until it is heard, as if its receiver had stayed.

use std::collections::BTreeSet;
use std::ops::Range;

use etg_core::{ConnectionId, ResourceId, SenderAddress};
use etg_senders::{
    Absence, FAILOVER_MILLIS, FORGOTTEN_MILLIS, Faults, How, LEASE_MILLIS, Return, SilentSender,
};
use etg_stream::{LogicalTime, StreamId};

use super::heard::{self, Demand, Search};
use super::ledger::{Ledger, NOTICING_MILLIS, Notes, SKEW_MILLIS};
use crate::exposing::{MOVED_WITHIN_MILLIS, SenderEvidence};

/// A forwarder that leaves a failed receiver is mostly heard before this. After it, the failover has released traces.
const UNHEARD_MILLIS: Range<u64> = 12_000..FAILOVER_MILLIS;
/// A forwarder whose notes are further apart falls idle too often to be missed after a dismissal.
const BUSY_GAP_MILLIS_MAX: u64 = 4_000;
/// It has reconnected within this time after its next note was due.
const RECONNECTING_MILLIS: u64 = 1_500;
/// A return is judged for this long after its senders have retried, which covers a change of leader.
const JUDGED_FOR_MILLIS: u64 = 60_000;
/// A pool that was only resting has all its connections again by this time after that.
const SHRUNK_FOR_MILLIS: u64 = 45_000;

/// An address, and the connection of a forwarder that has no other.
type Key = (SenderAddress, Option<ConnectionId>);

/// One look at all forwarders, when the streams are indexed until `now`.
pub struct Judge<'a> {
    pub ledger: &'a mut Ledger,
    pub faults: &'a mut Faults,
    pub deliveries: &'a SenderEvidence,
    pub now: LogicalTime,
    pub patience_millis: u64,
}

/// Whether the sender with these `notes` has delivered until `fault`, and not since.
pub fn has_ceased_with(notes: &Notes, fault: &Return) -> bool {
    fault.slot.is_none_or(|it| Some(it) == notes.slot)
        && notes.was_in_use_at(fault.away.start)
        && notes.noted_at <= fault.away.end
}

/// Whether two connections seem to be those of two forwarders: they were in use at once, for different resources.
fn are_distinct(one: &Notes, other: &Notes) -> bool {
    one.first_noted_at.max(other.first_noted_at) <= one.noted_at.min(other.noted_at)
        && other.first_noted_at < other.noted_at
        && !one.resources.iter().chain([&one.resource()]).any(|&it| other.carries(it))
}

impl Judge<'_> {
    /// Records those that are overdue, and returns whether there was any. The receivers of the `unheard_slots` report that their replies are lost.
    pub fn record_overdue(&mut self, unheard_slots: &[StreamId]) -> bool {
        let judged_at = self.ledger.judged_at.replace(self.now).unwrap_or(self.now);
        // After a longer absence, senders have mostly been stopped with the cluster.
        let returns =
            Vec::from_iter(self.faults.returns().filter(|it| it.millis <= FORGOTTEN_MILLIS));
        let mut is_any_overdue = self.judge_dismissed(&returns);
        is_any_overdue |= self.judge_unheard(unheard_slots, judged_at);
        is_any_overdue |= self.judge_stranded(&returns);
        for fault in &returns {
            let due = fault.retried_by.plus(NOTICING_MILLIS);
            if (due..due.plus(JUDGED_FOR_MILLIS)).contains(&self.now) {
                is_any_overdue |= self.judge_return(fault)
                    | self.compare_links(fault)
                    | self.doubt_pools(fault, due);
            }
        }
        is_any_overdue
    }

    /// Takes out the forwarders that are not judged yet, and that `have_ceased`.
    fn take_ceased(&mut self, have_ceased: impl Fn(&Notes) -> bool) -> Vec<Key> {
        let Ledger { addresses, links, .. } = &mut *self.ledger;
        let pools = addresses.iter_mut().filter(|it| !it.1.is_sole());
        let soles = links.iter_mut().filter(|it| it.1.is_sole());
        let all = pools.map(|(&address, it)| ((address, None), it));
        let all = all.chain(soles.map(|(id, it)| ((id.0, Some(id.1)), it)));
        let ceased = all.filter(|(_, it)| !it.is_judged && have_ceased(it));
        let take = |(key, it): (Key, &mut Notes)| {
            it.is_judged = true;
            key
        };
        ceased.map(take).collect()
    }

    fn notes(&self, (address, connection): Key) -> &Notes {
        connection.map_or_else(
            || &self.ledger.addresses[&address],
            |it| &self.ledger.links[&(address, it)],
        )
    }

    /// The search for a forwarder that is due, and has been missed `during` this time.
    fn search(&self, key: Key, during: Range<LogicalTime>, absence: Absence) -> Search {
        let opened_from = during.start.minus(SKEW_MILLIS);
        let sender = self.ledger.missing(key, during, absence);
        let forwarder = sender.forwarder.expect("the ledger has only forwarders");
        Search {
            sender,
            forwarder,
            demand: Demand::Prompt,
            may_spread: !self.notes(key).is_balancer(),
            is_gone: true,
            opened_from,
            others_wait_from: None,
        }
    }

    /// Has those of the `searches` recorded that were steady, and have not come again. Returns whether there is any.
    fn record_missing(
        &mut self,
        mut searches: Vec<Search>,
        record: fn(&mut Faults, SilentSender),
    ) -> bool {
        searches.retain(|it| !self.faults.is_silent(it.sender.connection));
        let (found, mut is_any_missing) =
            (heard::find(&searches, self.ledger, self.deliveries), false);
        for (&Search { sender, forwarder, .. }, found) in searches.iter().zip(found) {
            let id = (SenderAddress(forwarder.address), ConnectionId(sender.connection));
            if found.is_none() && self.ledger.was_steady(id, sender.since) {
                record(self.faults, sender);
                is_any_missing = true;
            }
        }
        is_any_missing
    }

    /// A dismissal that goes with one of the `returns` is judged with that.
    fn judge_dismissed(&mut self, returns: &[Return]) -> bool {
        let mut searches = Vec::new();
        for (id, (at, absence)) in std::mem::take(&mut self.ledger.dismissed) {
            let Some(link) = self.ledger.links.get(&id) else { continue };
            let key = (id.0, link.is_sole().then_some(id.1));
            let Some(notes) = key.1.map_or(self.ledger.addresses.get(&id.0), |_| Some(link)) else {
                continue;
            };
            // A new connection has the rhythm of its address.
            let of_address = self.ledger.addresses.get(&id.0).map_or(0, |it| it.gap_millis);
            let gap_millis = notes.gap_millis.max(of_address);
            let due = at
                .plus(gap_millis.clamp(2 * SKEW_MILLIS, BUSY_GAP_MILLIS_MAX) + RECONNECTING_MILLIS);
            let is_of = |fault: &Return| {
                fault.slot.is_none_or(|it| Some(it) == link.slot)
                    && fault.away.start <= due
                    && at <= fault.retried_by
            };
            if self.now < due {
                self.ledger.dismissed.insert(id, (at, absence));
            } else if !returns.iter().any(is_of) && (key.1.is_none() || !link.is_judged) {
                let is_busy = gap_millis <= BUSY_GAP_MILLIS_MAX
                    && at <= notes.noted_at.plus(gap_millis + SKEW_MILLIS);
                if is_busy {
                    searches.push(self.search(key, at..at.plus(SKEW_MILLIS), absence));
                }
                // Its ID may have gone to its next connection.
                let link = self.ledger.links.get_mut(&id).expect("it was just found");
                link.is_judged |= link.opened_at < Some(at.minus(SKEW_MILLIS));
            }
        }
        self.record_missing(searches, Faults::record_silence)
    }

    fn judge_unheard(&mut self, slots: &[StreamId], judged_at: LogicalTime) -> bool {
        if slots.is_empty() {
            return false;
        }
        let now = self.now;
        let ceased = self.take_ceased(|it| {
            it.slot.is_some_and(|slot| slots.contains(&slot))
                && now.since(it.noted_at) >= UNHEARD_MILLIS.start
                && judged_at.since(it.noted_at) < UNHEARD_MILLIS.end
        });
        let search = |key| {
            let noted_at = self.notes(key).noted_at;
            self.search(key, noted_at..noted_at.plus(NOTICING_MILLIS), Absence::Silent)
        };
        self.record_missing(ceased.into_iter().map(search).collect(), Faults::record_overdue)
    }

    /// Judges those whose receivers stay away, unless one of the `returns` has given them another.
    fn judge_stranded(&mut self, returns: &[Return]) -> bool {
        let now = self.now;
        let lasting = self.faults.lasting_failures(now).filter(|(start, it)| {
            it.back.is_none()
                && it.how != How::LogFull
                && (UNHEARD_MILLIS.start..LEASE_MILLIS).contains(&now.since(*start))
        });
        let lasting =
            Vec::from_iter(lasting.filter_map(|(start, it)| Some((start, it.slot?, it.how))));
        let mut searches = Vec::new();
        for (start, slot, how) in lasting {
            let ceased = self.take_ceased(|it| {
                it.slot == Some(slot)
                    && it.was_in_use_at(start)
                    && (how == How::Failed || it.gap_millis <= BUSY_GAP_MILLIS_MAX)
                    && it.noted_at <= start.plus(NOTICING_MILLIS)
                    && !returns.iter().any(|fault| has_ceased_with(it, fault))
            });
            let absence = if how == How::Stopped { Absence::Dismissed } else { Absence::Silent };
            let during = start.minus(SKEW_MILLIS)..start.plus(NOTICING_MILLIS);
            searches.extend(ceased.into_iter().map(|it| self.search(it, during.clone(), absence)));
        }
        self.record_missing(searches, Faults::record_silence)
    }

    fn judge_return(&mut self, fault: &Return) -> bool {
        let ceased = self.take_ceased(|it| has_ceased_with(it, fault));
        let search = |key| {
            let notes = self.notes(key);
            let during = notes.noted_at.min(fault.away.start)..fault.away.end;
            let opened_from = fault.away.start.minus(SKEW_MILLIS);
            Search { opened_from, ..self.search(key, during, Absence::Silent) }
        };
        self.record_missing(ceased.into_iter().map(search).collect(), Faults::record_overdue)
    }

    /// Keeps the log while some address has fewer connections than before `fault`, whose senders were `due` by then. If that outlasts a
    /// whole backoff, it is kept for the patience. Returns whether there is such an address.
    fn doubt_pools(&mut self, fault: &Return, due: LogicalTime) -> bool {
        let ceased = self
            .ledger
            .links
            .iter()
            .filter(|(_, it)| !it.is_sole() && it.was_steady() && has_ceased_with(it, fault));
        let mut addresses = BTreeSet::from_iter(ceased.map(|(id, _)| id.0));
        for forwarder in self.faults.silent_senders().filter_map(|it| it.forwarder) {
            addresses.remove(&SenderAddress(forwarder.address));
        }
        let is_any_in_doubt = addresses.into_iter().any(|it| self.has_shrunk(it, fault));
        if is_any_in_doubt {
            let since = fault.away.start.minus(SKEW_MILLIS);
            let millis = match self.now.since(due) < SHRUNK_FOR_MILLIS {
                true => due.since(since) + JUDGED_FOR_MILLIS,
                false => self.patience_millis,
            };
            self.faults.record_doubt(since, millis);
        }
        is_any_in_doubt
    }

    /// Whether the pools at `address` deliver again after `fault`, but keep fewer connections in use than before.
    fn has_shrunk(&self, address: SenderAddress, fault: &Return) -> bool {
        let count_at = |time: LogicalTime| {
            let lasting = self.ledger.open_links(address).filter(|(_, it)| {
                !it.is_sole() && it.first_noted_at < it.noted_at && it.first_noted_at <= time
            });
            lasting.filter(|(_, it)| it.was_in_use_at(time)).count()
        };
        (1..count_at(fault.away.start)).contains(&count_at(self.now))
    }

    /// Judges the connections whose addresses are heard again after `fault`, by their resources.
    fn compare_links(&mut self, fault: &Return) -> bool {
        let (back, deliveries) = (fault.away.end, self.deliveries);
        if self.now.since(back) < MOVED_WITHIN_MILLIS {
            return false;
        }
        let mut ceased = Vec::new();
        for (&id, it) in &mut self.ledger.links {
            if !it.is_compared && it.was_steady() && has_ceased_with(it, fault) {
                it.is_compared = true;
                ceased.push(id);
            }
        }
        let mut is_any_overdue = false;
        for (address, connection) in ceased {
            let it = &self.ledger.links[&(address, connection)];
            let busy = it.resources.iter().rfind(|&&it| deliveries.has_kept_coming(it));
            if let Some(&ResourceId(resource)) = busy
                && self.ledger.noted_at(address) > Some(back)
                && !it.resources.iter().any(|&it| deliveries.has_come(it, back))
                && self.ledger.open_links(address).any(|other| are_distinct(it, other.1))
            {
                self.faults.record_overdue(SilentSender {
                    // Its receiver may have listed the connection's own ID.
                    connection: address.0 ^ connection.0,
                    resource,
                    since: it.noted_at.min(fault.away.start),
                    has_moved: deliveries.may_lack_any(back),
                    ..SilentSender::default()
                });
                is_any_overdue = true;
            }
        }
        is_any_overdue
    }
}
