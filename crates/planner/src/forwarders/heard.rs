//! Tells when a missing forwarder is back.
//!
//! A Collector on HTTP/2 has one connection to each receiver. So it is back only on that or a **new** one, and each new connection stands for one
//! forwarder at most. Any other forwarder has a pool of connections, and is known by its address. Since an address may be shared, it takes
//! more evidence the more certain the fault is.
//!
//! | It is missed because | With one connection, it is back on | With a pool, it is back with |
//! |---|---|---|
//! | It is due about now | Any new connection, or its own to another receiver | A request from its address |
//! | Its receiver has failed | A new connection from its address, or its own to another receiver | A request from its address |
//! | An upload or a connection has broken | A new connection from its address | A request from its address |
//! | It has fallen silent, or has not come again | A new connection from its address, if that had paused or the request has waited | See [`Search::in_pool`] |
//!
//! A request has *waited* if its age is at least half of the forwarder's absence. A forwarder can also come from another address. That takes
//! its resource, and either a new connection whose request has waited, or an address that was not in use before. A balancer's clients have
//! one connection each, so there no older one counts.
//!
//! For example, two gateways share a proxy's address, and one is paused from 100 s on. At 130 s the other reconnects with fresh spans, which
//! ends nothing. At 160 s a new connection brings spans that are 60 s old, so the first is back.

use etg_core::{ConnectionId, ResourceId, SenderAddress, SenderFact};
use etg_senders::{Absence, Faults, Forwarder, LEASE_MILLIS, LOST_PROBE_MILLIS_MAX, SilentSender};
use etg_stream::LogicalTime;

use super::ledger::{Ledger, LinkId, Notes, SKEW_MILLIS};
use crate::exposing::SenderEvidence;

/// A connection counts for a listed forwarder only while it is this new.
const NEW_FOR_MILLIS: u64 = 60_000;
/// A Collector that has answered a ping by closing its connection has been noted on another within this time.
const REOPENED_MILLIS: u64 = 15_000;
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

/// What shows that a forwarder is back, with its time.
#[derive(Clone, Copy)]
pub enum Sign {
    Certain(LogicalTime),
    /// Another forwarder could have given it.
    Probable(LogicalTime),
}

/// A forwarder that is looked for.
#[derive(Clone, Copy)]
pub struct Search {
    pub sender: SilentSender,
    pub forwarder: Forwarder,
    pub demand: Demand,
    /// Whether a like connection from its address to another receiver may be its own.
    pub may_spread: bool,
    /// Whether its connection has gone with its receiver, so that it can neither answer nor be closed.
    pub is_gone: bool,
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
        let is_anothers = |id: LinkId, it: &Notes| {
            (self.demand > Demand::Prompt || id.0 != self.address())
                && ledger.expects_successor(id.0)
                && !self.has_waited(it, SenderFact::LATE_MILLIS_MIN as u64)
        };
        let free = new.filter(|&(id, it)| {
            !it.is_claimed && !is_anothers(id, it) && is_candidate(ledger, id, it)
        });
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

    /// Whether these `notes` of a pool have a request that can only be one of those that its absence has held up.
    fn has_own_queue(&self, notes: &Notes) -> bool {
        self.has_waited(notes, SenderFact::LATE_MILLIS_MIN as u64)
            && self.others_wait_from.is_none_or(|it| notes.oldest_end() < it)
    }

    /// Whether a pool is back of which one connection has fallen silent. `all` are the notes of its address.
    ///
    /// Its resource must come from that address again. If it has kept coming, as with gateways for the same pods, the request must have
    /// waited. Or else the silent connection is closed and a new one follows, while the others stay, which a balancer's reload does not do.
    /// For as long as that connection stays open and silent, this is certain only if the address is the pool's own.
    fn in_pool(&self, ledger: &Ledger, all: &Notes) -> Option<Sign> {
        let (since, Forwarder { missed_at, reset_at, .. }) = (self.sender.since, self.forwarder);
        let links = ledger.links_of(self.address()).map(|it| it.1);
        let like = Vec::from_iter(links.filter(|it| missed_at < it.noted_at && self.is_like(it)));
        let seems_own =
            missed_at < all.noted_at && all.has_paused_from(since) && !all.is_balancer();
        // The ledger forgets the connections that could show it.
        let may_be_forgotten = !seems_own && all.noted_at.since(since) > 2 * LEASE_MILLIS;
        let has_kept_coming = may_be_forgotten
            || like.iter().any(|it| it.first_noted_at <= since && !it.has_paused_from(since));
        let has_come = like.iter().any(|it| !has_kept_coming || self.has_own_queue(it));
        let has_reopened = reset_at.is_some_and(|at| {
            let soon = Some(at.minus(SKEW_MILLIS))..Some(at.plus(REOPENED_MILLIS));
            like.iter().any(|it| soon.contains(&it.opened_at))
                && like
                    .iter()
                    .any(|it| it.opened_at < soon.start && at.plus(SKEW_MILLIS) < it.noted_at)
        });
        match has_come || has_reopened {
            true if seems_own || self.is_gone || reset_at.is_some() => {
                Some(Sign::Certain(all.noted_at))
            }
            false if !seems_own => None,
            _ => Some(Sign::Probable(all.noted_at)),
        }
    }

    /// When it has come again from its own address.
    fn at_own_address(&self, ledger: &mut Ledger) -> Option<Sign> {
        let (address, Forwarder { missed_at, has_one_connection, .. }) =
            (self.address(), self.forwarder);
        let all = ledger.addresses.get(&address)?;
        let (is_lenient, has_paused) =
            (self.demand < Demand::Strict, all.has_paused_from(self.sender.since));
        if !has_one_connection && !is_lenient && self.sender.connection != address.0 {
            return self.in_pool(ledger, all);
        } else if !has_one_connection {
            let has_opened = |it: &Notes| it.opened_at >= Some(self.opened_from);
            let is_heard = missed_at < all.noted_at
                || self.demand == Demand::Prompt
                    && ledger.open_links(address).any(|it| has_opened(it.1));
            let is_enough = is_lenient || has_paused || self.has_own_queue(all);
            return (is_heard && is_enough).then_some(Sign::Certain(all.noted_at));
        }
        // Behind a balancer, a later connection can be the next one of whoever has ended the pause.
        let resumed_by = all.is_balancer().then(|| all.last_pause.end.plus(SKEW_MILLIS));
        let old = ledger.links.get(&(address, ConnectionId(self.sender.connection)));
        if let Some(it) = old.filter(|it| it.opened_at < Some(missed_at) && missed_at < it.noted_at)
        {
            return Some(Sign::Certain(it.noted_at));
        }
        let is_own = |_: &Ledger, id: LinkId, it: &Notes| {
            let ends_pause = has_paused && resumed_by.is_none_or(|by| it.opened_at <= Some(by));
            id.0 == address
                && it.is_sole()
                && (is_lenient || ends_pause || self.has_waited(it, HELD_MILLIS_MIN))
        };
        self.claim(ledger, is_own).map(|it| Sign::Certain(it.noted_at))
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
            && self.demand == Demand::Prompt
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

/// When each of these forwarders has come again. A new connection counts first for one with its resource, and then for its own address.
pub fn find(
    searches: &[Search],
    ledger: &mut Ledger,
    deliveries: &SenderEvidence,
) -> Vec<Option<Sign>> {
    let has_like = |search: &Search| {
        let mut new = ledger
            .opened
            .iter()
            .filter(|it| it.1.0 == search.address() && search.opened_from <= it.0);
        new.any(|it| ledger.links.get(&it.1).is_some_and(|it| !it.is_claimed && search.is_like(it)))
    };
    let (mut order, mut own) = (Vec::from_iter(0..searches.len()), vec![None; searches.len()]);
    order.sort_by_cached_key(|&it| !has_like(&searches[it]));
    order.into_iter().for_each(|it| own[it] = searches[it].at_own_address(ledger));
    let both = searches.iter().zip(own);
    both.map(|(search, own)| {
        own.or_else(|| search.elsewhere(ledger, deliveries).map(Sign::Certain))
    })
    .collect()
}

/// Records which of the forwarders that `faults` list are back by `now`, and returns whether there is any.
pub fn record(
    ledger: &mut Ledger,
    now: LogicalTime,
    faults: &mut Faults,
    deliveries: &SenderEvidence,
) -> bool {
    let failure_of = faults.failures_of_senders();
    let failures = Vec::from_iter(faults.failures().map(|(start, it)| (start, it.slot)));
    let search = |&sender: &SilentSender| {
        let forwarder = sender.forwarder?;
        let (demand, skew_millis) = match forwarder.absence {
            Absence::Interrupted => (Demand::Moved, 0),
            Absence::Silent if matches!(failure_of(&sender), Some((_, None))) => {
                (Demand::Moved, forwarder.missed_at.since(sender.since))
            }
            Absence::Silent | Absence::Dismissed => (Demand::Strict, 0),
        };
        let considered_until = now.minus(NEW_FOR_MILLIS).max(ledger.replayed_until.plus(1));
        let opened_from = forwarder.missed_at.minus(skew_millis).max(considered_until);
        let is_balancer =
            ledger.addresses.get(&SenderAddress(forwarder.address)).is_some_and(Notes::is_balancer);
        let may_spread =
            demand < Demand::Strict && forwarder.absence == Absence::Silent && !is_balancer;
        let later = failures.iter().filter(|it| sender.since.plus(LOST_PROBE_MILLIS_MAX) < it.0);
        let others_wait_from = later.clone().map(|it| it.0.minus(SKEW_MILLIS)).min();
        let is_gone = failure_of(&sender).is_some() || later.clone().any(|it| it.1 == sender.slot);
        Some(Search {
            sender,
            forwarder,
            demand,
            may_spread,
            is_gone,
            opened_from,
            others_wait_from,
        })
    };
    let searches = Vec::from_iter(faults.silent_senders().filter_map(search));
    let mut is_any_back = false;
    for (search @ Search { sender, .. }, sign) in
        searches.iter().zip(find(&searches, ledger, deliveries))
    {
        match sign {
            Some(Sign::Certain(time)) => {
                let has_waited =
                    |it: &Notes| search.has_waited(it, SenderFact::LATE_MILLIS_MIN as u64);
                let was_idle = sender.is_only_dismissed()
                    && !ledger.addresses.get(&search.address()).is_some_and(has_waited);
                let millis = if was_idle { 0 } else { time.since(sender.since) };
                is_any_back |= faults.record_reachable(sender.connection, time, millis);
            }
            Some(Sign::Probable(time)) if !sender.has_moved => {
                faults.record_probable_return(sender.connection, time);
                is_any_back = true;
            }
            _ => {}
        }
    }
    is_any_back
}
