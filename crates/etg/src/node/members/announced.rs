//! A node's own [`Announcement`] in the store, and an assembler's watch over those of the others.
//!
//! On a bucket this costs each node one write a minute, and each assembler also one listing a minute and one read every 2 s.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use etg_store::{Announcement, Location, NodeRole, Store, StoreError};
use futures::future::{join_all, try_join_all};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::renewals::Renewals;
use crate::node::place::Place;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// A node that stops waits no longer for the store. Its announcement then expires.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(3);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// After an outage of the store, all running nodes have renewed their announcements within this time.
const RECOVERY_TIME: Duration = Duration::from_secs(30);

/// The announcements of the store at one location.
#[derive(Clone)]
pub struct Board {
    store: Store,
    place: Place,
}

impl Board {
    pub fn new(store: &Store, location: &Location) -> Self {
        Self { store: store.clone(), place: Place::of(location) }
    }

    /// The nodes that may be running, in the order of their joining.
    pub async fn nodes(&self) -> Result<Vec<Announcement>, StoreError> {
        let nodes = self.store.announcements().await?.into_keys();
        Ok(nodes.filter(|it| it.location == self.place.location).collect())
    }

    /// Withdraws the announcements of the nodes that have died on this machine, which has the address `host`.
    pub async fn withdraw_dead(&self, host: IpAddr) -> Result<(), StoreError> {
        let is_dead = async |node: Announcement| {
            let connected = timeout(CONNECT_TIMEOUT, TcpStream::connect(node.address)).await;
            matches!(connected, Ok(Err(it)) if it.kind() == ErrorKind::ConnectionRefused)
                .then_some(node)
        };
        let own = self.nodes().await?.into_iter().filter(|it| it.address.ip() == host);
        let dead = Vec::from_iter(join_all(own.map(is_dead)).await.into_iter().flatten());
        if !dead.is_empty() {
            try_join_all(dead.iter().map(|it| self.store.withdraw(it))).await?;
            _ = timeout(WITHDRAWAL_TIMEOUT, self.ring()).await;
        }
        Ok(())
    }

    /// Returns once the bell has rung. Google takes one write of a name a second, so the ring of any other node will do.
    async fn ring(&self) {
        let mut first_heard = None;
        while self.store.ring_for_nodes(fastrand::u64(..)).await.is_err() {
            first_heard = first_heard.or(self.store.last_ring_for_nodes().await.ok());
            sleep(RETRY_INTERVAL.mul_f64(0.5 + fastrand::f64())).await;
            let heard = self.store.last_ring_for_nodes().await.ok();
            if first_heard.zip(heard).is_some_and(|(first, now)| first != now) {
                return;
            }
        }
    }
}

/// This node's own announcement.
pub struct Presence {
    pub board: Board,
    pub own: Announcement,
}

impl Presence {
    pub fn new(board: Board, role: NodeRole, address: SocketAddr) -> Self {
        let (joined_millis, Place { location, server }) = (etg_status::now_millis(), board.place);
        let own = Announcement { joined_millis, role, address, location, server: Some(server) };
        Self { board, own }
    }

    /// Returns once this node is announced, in the place of any earlier one at its address.
    pub async fn join(&self) {
        let Board { store, .. } = &self.board;
        let attempt = async || {
            store.announce(&self.own).await?;
            let mut earlier = Vec::from_iter(store.announcements().await?.into_keys());
            earlier.retain(|it| it.address == self.own.address && *it != self.own);
            try_join_all(earlier.iter().map(|it| store.withdraw(it))).await
        };
        while let Err(error) = attempt().await {
            warn!("waiting to announce this node: {error}");
            sleep(RETRY_INTERVAL).await;
        }
        let board = self.board.clone();
        tokio::spawn(async move { board.ring().await });
    }

    /// Keeps the announcement from expiring.
    pub async fn stay(&self) -> Infallible {
        loop {
            let renewed_at = Instant::now();
            sleep(Announcement::RENEWAL_INTERVAL).await;
            while self.board.store.announce(&self.own).await.is_err() {
                sleep(RETRY_INTERVAL).await;
            }
            // This node was paused or cut off, and the others may have given it up.
            if renewed_at.elapsed() + RECOVERY_TIME > Announcement::LIFETIME {
                self.board.ring().await;
            }
        }
    }

    pub async fn withdraw(&self) {
        let withdraw = async {
            self.board.store.withdraw(&self.own).await?;
            self.board.ring().await;
            Ok::<_, StoreError>(())
        };
        if !matches!(timeout(WITHDRAWAL_TIMEOUT, withdraw).await, Ok(Ok(()))) {
            warn!(
                "this node cannot tell the store that it stops, so it counts as lost for some minutes"
            );
        }
    }
}

/// Follows the announcements.
pub struct Lookout {
    board: Board,
    /// The address that the observer announces, if any.
    own: Option<SocketAddr>,
    renewals: Renewals,
    nodes: Vec<Announcement>,
    /// When they were last listed, and the bell's number just before that.
    listed: Option<(Instant, u64)>,
    failed_at: Option<Instant>,
    has_warned: bool,
}

impl Lookout {
    pub fn new(board: Board, own: Option<SocketAddr>) -> Self {
        let (renewals, nodes, listed, failed_at, has_warned) = Default::default();
        Self { board, own, renewals, nodes, listed, failed_at, has_warned }
    }

    /// The addresses of the nodes of `role`, as of the last look.
    pub fn addresses(&self, role: NodeRole) -> impl Iterator<Item = SocketAddr> {
        self.nodes.iter().filter(move |it| it.role == role).map(|it| it.address)
    }

    /// Brings the nodes up to date. While the store is unavailable they stay as they are.
    pub async fn look(&mut self) {
        if self.try_look().await.is_err() {
            self.failed_at = Some(Instant::now());
        }
    }

    async fn try_look(&mut self) -> Result<(), StoreError> {
        let Board { store, place } = &self.board;
        let ring = store.last_ring_for_nodes().await?;
        let is_fresh = |(at, heard): (Instant, u64)| {
            heard == ring && at.elapsed() < Announcement::RENEWAL_INTERVAL
        };
        if store.is_billed() && self.listed.is_some_and(is_fresh) {
            return Ok(());
        }
        let is_own = |it: &Announcement| Some(it.address) == self.own;
        let mut expired = self.renewals.add(store.announcements().await?, is_own, Instant::now());
        if self.failed_at.is_some_and(|it| it.elapsed() < RECOVERY_TIME) {
            expired.retain(|it| !self.nodes.contains(it));
        }
        let in_force = || self.renewals.nodes().filter(|it| expired.binary_search(&it.0).is_err());
        if let Some((other, _)) = in_force().find(|it| it.0.location != place.location)
            && !std::mem::replace(&mut self.has_warned, true)
        {
            warn!(
                "the {} at {} has announced itself under another --store, and is left out; that is right if this store is a \
                 copy, and otherwise give all nodes the same",
                other.role, other.address
            );
        }
        // A node with another way to the store may have the original of this copy, until it is seen to write here.
        let is_member = |(node, is_proven): &(Announcement, bool)| {
            node.location == place.location && (*is_proven || node.server == Some(place.server))
        };
        self.nodes = in_force().filter(is_member).map(|it| it.0).collect();
        self.listed = Some((Instant::now(), ring));
        try_join_all(expired.iter().map(|it| store.withdraw(it))).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_node_joins_although_the_bell_cannot_be_written() {
        let folder = tempfile::tempdir().unwrap();
        let location = Location::Folder(folder.path().into());
        let bounds = etg_core::Bounds { reach: etg_core::Distance::millis(1), lookback: None };
        let (store, settings) =
            (location.create().unwrap(), etg_core::Settings::new(bounds, vec![]));
        store.initialise(&etg_store::Manifest::new(1, Vec::new(), settings)).await.unwrap();
        std::fs::create_dir_all(folder.path().join("nodes/bell/taken")).unwrap();
        let address = ([10, 0, 0, 1], 7400).into();
        let presence = Presence::new(Board::new(&store, &location), NodeRole::Collector, address);
        timeout(RECOVERY_TIME, presence.join()).await.unwrap();
        assert!(store.ring_for_nodes(1).await.is_err());
        assert_eq!(presence.board.nodes().await.unwrap(), [presence.own]);
    }

    #[tokio::test]
    async fn a_node_with_another_way_to_the_store_is_a_member_only_once_it_is_seen_to_write_there()
    {
        let store = Store::new(Arc::new(InMemory::new()));
        let board = |server| Board { store: store.clone(), place: Place { location: 1, server } };
        let [near, far] = [1, 2].map(|it| {
            Presence::new(board(it), NodeRole::Collector, ([10, 0, 0, it as u8], 7400).into())
        });
        let mut lookout = Lookout::new(board(1), None);
        for expected in [1, 2] {
            tokio::join!(near.join(), far.join());
            lookout.look().await;
            assert_eq!(lookout.addresses(NodeRole::Collector).count(), expected);
        }
    }
}
