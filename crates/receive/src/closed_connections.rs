//! Remembers the connections that have just closed, so that a sender counts as more than the one connection that fails.
//!
//! A Collector on HTTP/1 opens a connection for each request in flight, and closes all but two after the reply. When it is cut off, only
//! those two fall silent, while most of its spans have come on the others.
//!
//! Two connections are taken for one sender's if they have the same address and share a resource, also by way of a third. An address alone
//! would join all senders behind a balancer. A new connection takes over the ID of such a one that has closed. So a sender has about as
//! many IDs as requests in flight, however many connections it goes through, and what it retries after a cut comes under IDs that are exposed.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::IpAddr;
use std::time::Duration;

use etg_core::{ConnectionId, ResourceId};
use tokio::time::Instant;

use crate::ping::Rhythm;

/// A closed connection is remembered for this long, and a resource for at least this long after its last request.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// So many are remembered, in under 1 MB. Beyond that only the addresses of the oldest are, and a silence there marks all traces.
const CLOSED_MAX: usize = 1 << 10;
/// Addresses are remembered by so many hashes. Those that share one only cause each other's marks.
const ADDRESS_HASHES: u32 = 8 << 10;
/// A connection is known by so many of its resources. They are those with the lowest hashes, on which a gateway's connections agree.
const RESOURCES_MAX: usize = 8;

/// What the sender of a connection is recognised by.
#[derive(Clone)]
pub struct Identity {
    pub id: ConnectionId,
    /// A connection without a socket has none, and is a sender by itself.
    address: Option<IpAddr>,
    /// The lowest of those that have come `since` then, and in the period before. Both are in order.
    resources: [Vec<ResourceId>; 2],
    since: Instant,
    /// When its last request came.
    pub used_at: Instant,
    /// When its sender's [own queue](crate::evidence::Evidence::on_own_queue) was last noted under this ID.
    pub queue_noted_at: Option<Instant>,
    /// What the [pings](crate::ping) knew of its requests when it last closed.
    pub rhythm: Option<Rhythm>,
}

impl Identity {
    pub fn new(id: ConnectionId, address: Option<IpAddr>) -> Self {
        let now = Instant::now();
        Self {
            id,
            address,
            resources: Default::default(),
            since: now,
            used_at: now,
            queue_noted_at: None,
            rhythm: None,
        }
    }

    /// Takes in the `resources` of a request that comes `now`.
    pub fn add(&mut self, resources: &[ResourceId], now: Instant) {
        if now - self.since >= KEPT_FOR {
            self.resources = [Vec::new(), std::mem::take(&mut self.resources[0])];
            self.since = now;
        }
        self.used_at = now;
        let lowest = &mut self.resources[0];
        for &resource in resources {
            if let Err(place @ ..RESOURCES_MAX) = lowest.binary_search(&resource) {
                lowest.truncate(RESOURCES_MAX - 1);
                lowest.insert(place, resource);
            }
        }
    }

    /// Whether all its recent requests have had one and the same resource.
    pub fn has_one_resource(&self) -> bool {
        let mut resources = self.resources.iter().flatten();
        resources.next().is_some_and(|first| resources.all(|it| it == first))
    }

    /// The lowest of its recent resources.
    pub fn lowest_resource(&self) -> Option<ResourceId> {
        self.resources.iter().flatten().min().copied()
    }

    fn address_hash(&self) -> Option<u32> {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(self.address?);
        Some(hash as u32 % ADDRESS_HASHES)
    }

    fn keys(&self) -> impl Iterator<Item = (IpAddr, ResourceId)> {
        self.resources.iter().flatten().filter_map(|&resource| Some((self.address?, resource)))
    }
}

#[derive(Default)]
pub struct ClosedConnections {
    /// Numbered in the order in which they have closed, with that time.
    all: BTreeMap<u64, (Instant, Identity)>,
    by_key: BTreeSet<((IpAddr, ResourceId), u64)>,
    count: u64,
    /// When the last connection closed that has had no room, by the hash of its address.
    forgotten: BTreeMap<u32, Instant>,
}

impl ClosedConnections {
    pub fn add(&mut self, identity: Identity) {
        self.count += 1;
        self.by_key.extend(identity.keys().map(|key| (key, self.count)));
        self.all.insert(self.count, (Instant::now(), identity));
        self.forget_old();
    }

    /// Takes out the last to have closed of those that share a resource with `identity`, and were last `used_by` this time.
    pub fn take_one(&mut self, identity: &Identity, used_by: Instant) -> Option<Identity> {
        self.forget_old();
        let last = |key| {
            self.by_key
                .range((key, 0)..=(key, u64::MAX))
                .map(|it| it.1)
                .rfind(|it| self.all[it].1.used_at <= used_by)
        };
        self.remove(identity.keys().filter_map(last).max()?)
    }

    /// Takes out all that have had the sender of `identity`, which was found to have failed at `noticed_at`. One that has delivered since is another's.
    pub fn take_all(&mut self, identity: &Identity, noticed_at: Instant) -> Vec<Identity> {
        let mut taken = Vec::from_iter(std::iter::from_fn(|| self.take_one(identity, noticed_at)));
        let mut followed = 0;
        while let Some(next) = taken.get(followed) {
            match self.take_one(next, noticed_at) {
                Some(further) => taken.push(further),
                None => followed += 1,
            }
        }
        taken
    }

    /// Whether a connection from the address of `identity` has closed lately, and is no longer remembered.
    pub fn may_have_forgotten(&self, identity: &Identity) -> bool {
        let closed_at = identity.address_hash().and_then(|it| self.forgotten.get(&it));
        closed_at.is_some_and(|it| it.elapsed() <= KEPT_FOR)
    }

    fn forget_old(&mut self) {
        while let Some((&number, (closed_at, identity))) = self.all.first_key_value()
            && (self.all.len() > CLOSED_MAX || closed_at.elapsed() > KEPT_FOR)
        {
            self.forgotten.extend(identity.address_hash().map(|it| (it, *closed_at)));
            self.remove(number);
        }
    }

    fn remove(&mut self, number: u64) -> Option<Identity> {
        let (_, identity) = self.all.remove(&number)?;
        identity.keys().for_each(|key| _ = self.by_key.remove(&(key, number)));
        Some(identity)
    }
}
