//! Tells when a missing forwarder is back.
//!
//! A Collector on HTTP/2 has one connection to each receiver. So it is back only on that or a **new** one, and each new connection stands for one
//! forwarder at most. Any other forwarder has a pool of connections, and is known by its address. Since an address may be shared, it takes
//! more evidence the more certain the fault is.
//!
//! | It is missed because | With one connection, it is back on | With a pool, it is back with |
//! |---|---|---|
//! | It was asked to reconnect | Any new connection, or its own to another receiver | A request from its address, or with its resource |
//! | Its receiver has failed | A new connection from its address, or its own to another receiver | A request from its address |
//! | It has given an upload or a connection up | A new connection from its address | A request from its address |
//! | It has fallen silent | A new connection from its address, if that had paused or the request has waited | The first request after a pause of its address, or one that has waited |
//!
//! A request has *waited* if its age is at least half of the forwarder's absence. A forwarder can also come from another address. That takes
//! its resource, and either a new connection whose request has waited, or an address that was not in use before.
//!
//! For example, two gateways share a proxy's address, and one is paused from 100 s on. At 130 s the other reconnects with fresh spans, which
//! ends nothing. At 160 s a new connection brings spans that are 60 s old, so the first is back.

use etg_core::{ConnectionId, ResourceId, SenderAddress, SenderFact};
use etg_senders::{Absence, Faults, Forwarder, LOST_PROBE_MILLIS_MAX, SilentSender};
use etg_stream::LogicalTime;

use super::ledger::{Ledger, LinkId, Notes, SKEW_MILLIS};
use crate::exposing::SenderEvidence;

/// A connection that is older has been considered for the listed forwarders already, if only by an earlier planner.
const NEW_FOR_MILLIS: u64 = 60_000;
const HELD_MILLIS_MIN: u64 = SenderFact::HELD_MILLIS_MIN as u64;

/// How much it takes for a forwarder to count as back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Demand {
    /// It is due about now, so any new connection will do.
    Prompt,
    /// It is known to have lost its connection, and to be within reach.
    Moved,
    /// Only what no other forwarder would do.
    Strict,
}

/// A forwarder that is looked for.
#[derive(Clone, Copy)]
pub struct Search {
    pub sender: SilentSender,
    pub forwarder: Forwarder,
    pub demand: Demand,
    /// Whether a like connection from its address to another receiver may be its own.
    pub may_spread: bool,
    /// No connection counts that was opened earlier.
    pub opened_from: LogicalTime,
    /// From this time on, a receiver's later fault has made the requests of other forwarders wait too.
    pub others_wait_from: Option<LogicalTime>,
}

impl Search {
    fn address(&self) -> SenderAddress {
        SenderAddress(self.forwarder.address)
    }

    fn is_like(&self, notes: &Notes) -> bool {
        notes.carries(ResourceId(self.sender.resource))
    }

    fn has_waited(&self, notes: &Notes, millis_min: u64) -> bool {
        notes.has_waited(self.sender.since, self.opened_from, millis_min)
    }

    /// The notes of its new connection among those that `is_candidate` admits. That counts for no other forwarder then.
    fn claim<'a>(
        &self,
        ledger: &'a mut Ledger,
        is_candidate: impl Fn(&Ledger, LinkId, &Notes) -> bool,
    ) -> Option<&'a Notes> {
        let recent = ledger.opened.iter().filter(|it| self.opened_from <= it.0);
        let new = recent.filter_map(|&(_, id)| Some((id, ledger.links.get(&id)?)));
        let free = new.filter(|&(id, it)| !it.is_claimed && is_candidate(ledger, id, it));
        let id = free.min_by_key(|(_, it)| !self.is_like(it))?.0;
        let (old, time) =
            ((self.address(), ConnectionId(self.sender.connection)), ledger.links[&id].noted_at);
        if old != id && self.forwarder.has_one_connection {
            ledger.links.entry(old).and_modify(|it| it.end(time));
        }
        let notes = ledger.links.get_mut(&id)?;
        notes.is_claimed = true;
        Some(notes)
    }

    /// When it has come again from its own address.
    fn at_own_address(&self, ledger: &mut Ledger) -> Option<LogicalTime> {
        let (address, Forwarder { missed_at, has_one_connection, .. }) =
            (self.address(), self.forwarder);
        let all = ledger.addresses.get(&address)?;
        let is_enough = self.demand < Demand::Strict || all.has_paused_from(self.sender.since);
        if !has_one_connection {
            let has_opened = |it: &Notes| it.opened_at >= Some(self.opened_from);
            let is_heard = missed_at < all.noted_at
                || self.demand == Demand::Prompt
                    && ledger.open_links(address).any(|it| has_opened(it.1));
            let has_waited = self.has_waited(all, SenderFact::LATE_MILLIS_MIN as u64)
                && self.others_wait_from.is_none_or(|it| all.oldest_end() < it);
            return (is_heard && (is_enough || has_waited)).then_some(all.noted_at);
        }
        let old = ledger.links.get(&(address, ConnectionId(self.sender.connection)));
        if let Some(it) =
            old.filter(|it| it.opened_at < Some(self.opened_from) && missed_at < it.noted_at)
        {
            return Some(it.noted_at);
        }
        let is_own = |_: &Ledger, id: LinkId, it: &Notes| {
            id.0 == address && it.is_sole() && (is_enough || self.has_waited(it, HELD_MILLIS_MIN))
        };
        self.claim(ledger, is_own).map(|it| it.noted_at)
    }

    /// When it has come again in any other way.
    fn elsewhere(&self, ledger: &mut Ledger, deliveries: &SenderEvidence) -> Option<LogicalTime> {
        let (since, Forwarder { missed_at, has_one_connection, absence, .. }) =
            (self.sender.since, self.forwarder);
        let resource = ResourceId(self.sender.resource);
        let is_spread = |&(id, it): &(ConnectionId, &Notes)| {
            (id.0 != self.sender.connection && missed_at < it.noted_at && self.is_like(it))
                && it.opened_at < Some(since)
                && (absence == Absence::Dismissed || it.slot != self.sender.slot)
        };
        if self.may_spread
            && let Some((_, it)) = ledger.open_links(self.address()).find(is_spread)
        {
            return Some(it.noted_at);
        }
        if !has_one_connection
            && absence == Absence::Dismissed
            && deliveries.has_come(resource, missed_at)
        {
            return Some(missed_at);
        }
        let is_own = |ledger: &Ledger, id: LinkId, it: &Notes| {
            let is_new_address =
                ledger.addresses.get(&id.0).is_some_and(|it| since < it.running_since);
            let has_waited = self.is_like(it) && self.has_waited(it, HELD_MILLIS_MIN);
            id.0 != self.address()
                && it.is_sole() == has_one_connection
                && (has_one_connection || is_new_address)
                && (self.demand == Demand::Prompt || has_waited)
        };
        self.claim(ledger, is_own).map(|it| it.noted_at)
    }
}

/// When each of these forwarders has come again. A new connection counts for its own address first.
pub fn find(
    searches: &[Search],
    ledger: &mut Ledger,
    deliveries: &SenderEvidence,
) -> Vec<Option<LogicalTime>> {
    let own = Vec::from_iter(searches.iter().map(|it| it.at_own_address(ledger)));
    let both = searches.iter().zip(own);
    both.map(|(search, own)| own.or_else(|| search.elsewhere(ledger, deliveries))).collect()
}

/// Records which of the forwarders that `faults` list are back by `now`, and returns whether there is any.
pub fn record(
    ledger: &mut Ledger,
    now: LogicalTime,
    faults: &mut Faults,
    deliveries: &SenderEvidence,
) -> bool {
    let failure_of = faults.failures_of_senders();
    let fault_starts = Vec::from_iter(faults.failures().map(|it| it.0));
    let search = |&sender: &SilentSender| {
        let forwarder = sender.forwarder?;
        let (demand, skew_millis) = match forwarder.absence {
            Absence::Dismissed => (Demand::Prompt, 2 * SKEW_MILLIS),
            Absence::Interrupted => (Demand::Moved, 0),
            Absence::Silent if matches!(failure_of(&sender), Some((_, None))) => {
                (Demand::Moved, forwarder.missed_at.since(sender.since))
            }
            Absence::Silent => (Demand::Strict, 0),
        };
        let opened_from = forwarder.missed_at.minus(skew_millis).max(now.minus(NEW_FOR_MILLIS));
        let may_spread = demand < Demand::Strict && forwarder.absence != Absence::Interrupted;
        let later =
            fault_starts.iter().filter(|&&it| sender.since.plus(LOST_PROBE_MILLIS_MAX) < it);
        let others_wait_from = later.min().map(|it| it.minus(SKEW_MILLIS));
        Some(Search { sender, forwarder, demand, may_spread, opened_from, others_wait_from })
    };
    let searches = Vec::from_iter(faults.silent_senders().filter_map(search));
    let mut is_any_back = false;
    for (search, time) in searches.iter().zip(find(&searches, ledger, deliveries)) {
        let Some(time) = time else { continue };
        let has_waited = |it: &Notes| search.has_waited(it, HELD_MILLIS_MIN);
        let was_idle = search.forwarder.absence == Absence::Dismissed
            && !ledger.addresses.get(&search.address()).is_some_and(has_waited);
        let millis = if was_idle { 0 } else { time.since(search.sender.since) };
        is_any_back |= faults.record_reachable(search.sender.connection, time, millis);
    }
    is_any_back
}
