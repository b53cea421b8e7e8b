//! What the receivers' notes say of each forwarder's address, and of each of its connections.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use etg_core::{BlockEntry, ConnectionId, ForwarderLink, ResourceId, SenderAddress, SenderFact};
use etg_senders::{
    Absence, FORGOTTEN_MILLIS, Forwarder, LEASE_MILLIS, LOSS_MILLIS_MIN, SilentSender,
};
use etg_stream::{LogicalTime, StreamId};

/// A retry is in an indexed block within this time. A receiver finds a silence within it too.
pub const NOTICING_MILLIS: u64 = 3_000;
/// The notes of one moment enter the log up to this far apart.
pub const SKEW_MILLIS: u64 = 1_000;
const GAP_MILLIS_MAX: u64 = SenderFact::COLLECTOR_EVERY_MILLIS + SenderFact::PAUSE_MILLIS_MAX;
/// The longest gap shrinks by a second in so many.
const FADING_DIVISOR: u64 = 32;
/// The age of a request is remembered for a whole backoff.
const AGE_KEPT_MILLIS: u64 = 50_000;
const RESOURCES_MAX: usize = 4;
/// So many addresses are remembered, in about 7 MB, and as many connections.
const REMEMBERED_MAX: usize = 32 << 10;

pub type LinkId = (SenderAddress, ConnectionId);

/// Those of one address, or of one connection.
#[derive(Debug, Default)]
pub struct Notes {
    pub first_noted_at: LogicalTime,
    /// Since then no note has followed a long pause.
    pub running_since: LogicalTime,
    /// When that had last gone on for long enough.
    steady_at: Option<LogicalTime>,
    /// When the last note has entered, at which slot, and the longest recent time between two that was no long pause.
    pub noted_at: LogicalTime,
    pub slot: Option<StreamId>,
    pub gap_millis: u64,
    /// The last time without a note that was longer than that.
    pub last_pause: Range<LogicalTime>,
    /// The newest is last.
    pub resources: VecDeque<ResourceId>,
    /// That of the last note. Version 15 names none.
    link: Option<ForwarderLink>,
    /// When the oldest of its recent requests has entered, and its age.
    oldest: (LogicalTime, u64),
    /// It has left since the last note, or it is settled whether it has come again after a fault.
    pub is_judged: bool,
    /// The rest is only for a connection. When it was opened, if that is known.
    pub opened_at: Option<LogicalTime>,
    /// It is taken for the new connection of a forwarder that has lost one.
    pub is_claimed: bool,
    /// It has been compared with the others from its address since a fault, or is closed.
    pub is_compared: bool,
    /// When it was closed, or its forwarder came on another in its place.
    ended_at: Option<LogicalTime>,
}

impl Notes {
    /// Takes in a note in `block`.
    fn note(&mut self, resource: ResourceId, block: &BlockEntry) {
        let now = block.entered.end.max(self.noted_at);
        if self.slot.is_none() {
            self.first_noted_at = now;
        }
        let pause_millis = self.slot.map(|_| now.since(self.noted_at));
        if pause_millis > Some(self.gap_millis + SKEW_MILLIS) {
            self.last_pause = self.noted_at..now;
        }
        match pause_millis {
            Some(millis @ ..=GAP_MILLIS_MAX) => {
                self.gap_millis =
                    self.gap_millis.saturating_sub(millis / FADING_DIVISOR).max(millis);
            }
            _ => self.running_since = now,
        }
        if now.since(self.running_since) >= SenderFact::STEADY_MILLIS_MIN {
            self.steady_at = Some(now);
        }
        (self.noted_at, self.slot) = (now, Some(block.indexed.block.stream));
        // A receiver that wakes from a pause finds requests on connections that were left long ago.
        if now.since(self.running_since) >= SenderFact::COLLECTOR_EVERY_MILLIS {
            self.ended_at.take_if(|it| now.since(*it) > GAP_MILLIS_MAX);
            [self.is_judged, self.is_compared] = [self.ended_at.is_some(); 2];
        }
        self.resources.retain(|&known| known != resource);
        self.resources.push_back(resource);
        self.resources.drain(..self.resources.len().saturating_sub(RESOURCES_MAX));
    }

    /// The last note was of a request on this `link`, which was so many `millis` old.
    fn note_age(&mut self, link: ForwarderLink, millis: u64) {
        self.link = Some(link);
        if millis >= self.oldest.1 || self.noted_at.since(self.oldest.0) > AGE_KEPT_MILLIS {
            self.oldest = (self.noted_at, millis);
        }
    }

    /// Nobody is missed on this connection after this `time`.
    pub fn end(&mut self, time: LogicalTime) {
        (self.ended_at, self.is_judged, self.is_compared) = (Some(time), true, true);
    }

    pub fn was_steady(&self) -> bool {
        self.steady_at.is_some_and(|it| self.noted_at.since(it) <= SenderFact::STEADY_FOR_MILLIS)
    }

    /// Whether it has delivered until this `time`.
    pub fn was_in_use_at(&self, time: LogicalTime) -> bool {
        time <= self.noted_at.plus(self.gap_millis + NOTICING_MILLIS)
    }

    /// See [`ForwarderLink::is_sole`].
    pub fn is_sole(&self) -> bool {
        self.link.is_some_and(|it| it.is_sole)
    }

    /// See [`ForwarderLink::is_balancer`].
    pub fn is_balancer(&self) -> bool {
        self.link.is_some_and(|it| it.is_balancer)
    }

    /// The resource by which its sender is best known.
    pub fn resource(&self) -> ResourceId {
        self.link.map_or_else(|| *self.resources.back().expect("each note has one"), |it| it.lowest)
    }

    pub fn carries(&self, resource: ResourceId) -> bool {
        self.resource() == resource || self.resources.contains(&resource)
    }

    /// Whether it has had no note from this time on, until well after it.
    pub fn has_paused_from(&self, since: LogicalTime) -> bool {
        self.last_pause.start <= since.plus(2 * SKEW_MILLIS)
            && since.plus(LOSS_MILLIS_MIN) <= self.last_pause.end
    }

    /// Whether a request has entered `after` this time that was at least `millis_min` old, and had been waiting for most of the time `since` then.
    pub fn has_waited(&self, since: LogicalTime, after: LogicalTime, millis_min: u64) -> bool {
        let (at, millis) = self.oldest;
        after < at && millis >= millis_min.max(at.since(since) / 2)
    }

    /// When the spans of its oldest recent request had ended.
    pub fn oldest_end(&self) -> LogicalTime {
        self.oldest.0.minus(self.oldest.1)
    }

    /// The same, if that has come from a queue.
    fn owes_since(&self) -> Option<LogicalTime> {
        (self.oldest.1 > SenderFact::LATE_MILLIS_MIN as u64).then(|| self.oldest_end())
    }
}

/// The forwarders that have lately delivered.
#[derive(Debug, Default)]
pub struct Ledger {
    pub(super) addresses: BTreeMap<SenderAddress, Notes>,
    pub(super) links: BTreeMap<LinkId, Notes>,
    /// When each recent connection was opened that is its Collector's only one, or the first from its address. They are about in order.
    pub(super) opened: VecDeque<(LogicalTime, LinkId)>,
    /// When and how each connection was dismissed or has broken that is not judged yet.
    pub(super) dismissed: BTreeMap<LinkId, (LogicalTime, Absence)>,
    /// An earlier planner has weighed the connections that were opened by this time. Plans do not say for whom they have counted.
    pub replayed_until: LogicalTime,
    /// When they were last judged, by this planner or the one before. After a stall, the next time can be much later.
    pub judged_at: Option<LogicalTime>,
    /// When a request of a steady forwarder was last refused for good.
    pub rejected_at: Option<LogicalTime>,
}

/// The notes with this `key`, unless there is no room for them.
fn place<K: Ord>(all: &mut BTreeMap<K, Notes>, key: K) -> Option<&mut Notes> {
    (all.len() < REMEMBERED_MAX || all.contains_key(&key)).then(|| all.entry(key).or_default())
}

impl Ledger {
    /// Takes in a `fact` of `block`.
    pub fn add(&mut self, fact: SenderFact, block: &BlockEntry) {
        let now = block.entered.end;
        match fact {
            SenderFact::Collector(address, resource) => {
                place(&mut self.addresses, address)
                    .into_iter()
                    .for_each(|it| it.note(resource, block));
            }
            SenderFact::CollectorConnection(address, connection, resource) => {
                let notes = place(&mut self.links, (address, connection));
                notes.into_iter().for_each(|it| it.note(resource, block));
            }
            SenderFact::Forwarded { link, resource, age_millis, is_first } => {
                self.note_request(link, (resource, age_millis.into()), is_first, block);
            }
            SenderFact::CollectorClosed(address, connection) => {
                self.note_closed((address, connection), now);
            }
            SenderFact::Dismissed(address, connection)
            | SenderFact::Broken(address, connection)
                if self.links.contains_key(&(address, connection)) =>
            {
                let (_, absence) = self
                    .dismissed
                    .entry((address, connection))
                    .or_insert((now, Absence::Dismissed));
                if matches!(fact, SenderFact::Broken(..)) {
                    *absence = Absence::Interrupted;
                }
            }
            SenderFact::Rejected(address) if self.has_been_steady(address) => {
                self.rejected_at = self.rejected_at.max(Some(now));
            }
            _ => {}
        }
    }

    fn note_request(
        &mut self,
        link: ForwarderLink,
        (resource, age_millis): (ResourceId, u64),
        is_first: bool,
        block: &BlockEntry,
    ) {
        let (id, now) = ((link.address, link.connection), block.entered.end);
        let Some(of_address) = place(&mut self.addresses, link.address) else { return };
        of_address.note(resource, block);
        of_address.note_age(link, age_millis);
        let is_new_address = of_address.running_since == now;
        let Some(notes) = place(&mut self.links, id) else { return };
        if is_first {
            // A new connection can have the ID of a closed one.
            (notes.opened_at, notes.is_claimed, notes.ended_at) = (Some(now), false, None);
            (notes.oldest, notes.is_judged, notes.is_compared) = Default::default();
            if (link.is_sole || is_new_address) && self.opened.len() < REMEMBERED_MAX {
                self.opened.push_back((now, id));
            }
        }
        notes.note(resource, block);
        notes.note_age(link, age_millis);
    }

    /// A forwarder has left if it has closed a connection by `now`, and has no other in use.
    fn note_closed(&mut self, id: LinkId, now: LogicalTime) {
        if let Some(notes) = self.links.get_mut(&id) {
            notes.end(now);
        }
        if self.open_links(id.0).all(|(_, it)| now.since(it.noted_at) > GAP_MILLIS_MAX) {
            self.addresses.entry(id.0).and_modify(|it| it.is_judged = true);
        }
    }

    /// Whether a connection from `address` has just ended, whose forwarder is about to open another.
    pub(super) fn expects_successor(&self, address: SenderAddress) -> bool {
        self.dismissed
            .range((address, ConnectionId(0))..)
            .next()
            .is_some_and(|it| it.0.0 == address)
    }

    pub(super) fn links_of(
        &self,
        address: SenderAddress,
    ) -> impl Iterator<Item = (ConnectionId, &Notes)> {
        let all = (address, ConnectionId(0))..=(address, ConnectionId(u32::MAX));
        self.links.range(all).map(|(id, notes)| (id.1, notes))
    }

    /// The connections from `address` that are not known to be closed.
    pub(super) fn open_links(
        &self,
        address: SenderAddress,
    ) -> impl Iterator<Item = (ConnectionId, &Notes)> {
        self.links_of(address).filter(|it| it.1.ended_at.is_none())
    }

    /// Whether a forwarder at `address` has been steady within the time that is remembered.
    pub fn has_been_steady(&self, address: SenderAddress) -> bool {
        self.addresses.get(&address).is_some_and(|it| it.steady_at.is_some())
    }

    /// When a forwarder at `address` was last noted.
    pub fn noted_at(&self, address: SenderAddress) -> Option<LogicalTime> {
        Some(self.addresses.get(&address)?.noted_at)
    }

    /// Whether the forwarder of the connection with this `id` was steady at this `time`. A new connection has the history of the others
    /// in its pool, or of one that had ceased before it was opened.
    pub fn was_steady(&self, id: LinkId, time: LogicalTime) -> bool {
        let is_steady = |it: &Notes| {
            it.was_steady() && time.since(it.noted_at) <= SenderFact::STEADY_FOR_MILLIS
        };
        match self.links.get(&id).filter(|it| it.is_sole()) {
            Some(own) => {
                let has_preceded =
                    |it: &Notes| Some(it.noted_at.minus(SKEW_MILLIS)) <= own.opened_at;
                is_steady(own)
                    || self.links_of(id.0).any(|(_, it)| is_steady(it) && has_preceded(it))
            }
            None => self.addresses.get(&id.0).is_some_and(is_steady),
        }
    }

    /// How plans list the forwarder at `address`, which is missed `during` this time. With a `connection`, it has no other.
    pub fn missing(
        &self,
        (address, connection): (SenderAddress, Option<ConnectionId>),
        during: Range<LogicalTime>,
        absence: Absence,
    ) -> SilentSender {
        let notes = connection.and_then(|it| self.links.get(&(address, it)));
        let notes = notes.or(self.addresses.get(&address));
        let forwarder = Forwarder {
            address: address.0,
            has_one_connection: connection.is_some(),
            absence,
            missed_at: during.end,
            owes_since: notes.and_then(Notes::owes_since),
            reset_at: None,
        };
        SilentSender {
            connection: connection.map_or(address.0, |it| it.0),
            resource: notes.map_or(0, |it| it.resource().0),
            since: during.start,
            has_moved: false,
            slot: notes.and_then(|it| it.slot),
            forwarder: Some(forwarder),
        }
    }

    pub fn forget_old(&mut self, now: LogicalTime) {
        fn forget<K: Ord>(all: &mut BTreeMap<K, Notes>, now: LogicalTime, millis: u64) {
            let millis = if all.len() > REMEMBERED_MAX / 2 { LEASE_MILLIS } else { millis };
            all.retain(|_, it| now.since(it.noted_at) <= millis);
        }
        forget(&mut self.addresses, now, FORGOTTEN_MILLIS);
        forget(&mut self.links, now, FORGOTTEN_MILLIS / 2);
        let links = &self.links;
        self.opened.retain(|(at, id)| {
            now.since(*at) <= FORGOTTEN_MILLIS / 2
                && links.get(id).is_some_and(|it| !it.is_claimed && it.opened_at == Some(*at))
        });
        self.dismissed.retain(|_, (at, _)| now.since(*at) <= LEASE_MILLIS);
    }
}
