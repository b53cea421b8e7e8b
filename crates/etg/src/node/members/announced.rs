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

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// A node that stops waits no longer for the store. Its announcement then expires.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(3);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// After an outage of the store, all running nodes have renewed their announcements within this time.
const RECOVERY_TIME: Duration = Duration::from_secs(30);

/// See [`Announcement::location`].
fn hash_of(location: &Location) -> u32 {
    let text = match location {
        Location::Folder(path) => path.canonicalize().unwrap_or(path.clone()).display().to_string(),
        bucket => bucket.to_string(),
    };
    xxhash_rust::xxh3::xxh3_64(text.as_bytes()) as u32
}

/// The announcements of the store at one location.
#[derive(Clone)]
pub struct Board {
    store: Store,
    location: u32,
}

impl Board {
    pub fn new(store: &Store, location: &Location) -> Self {
        Self { store: store.clone(), location: hash_of(location) }
    }

    /// The nodes that may be running, in the order of their joining.
    pub async fn nodes(&self) -> Result<Vec<Announcement>, StoreError> {
        let [mut nodes, _] = self.store.announcements().await?;
        nodes.retain(|it| it.location == self.location);
        Ok(nodes)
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
            self.ring().await?;
        }
        Ok(())
    }

    async fn ring(&self) -> Result<(), StoreError> {
        self.store.ring_for_nodes(fastrand::u64(..)).await
    }
}

/// This node's own announcement.
pub struct Presence {
    pub board: Board,
    pub own: Announcement,
}

impl Presence {
    pub fn new(board: Board, role: NodeRole, address: SocketAddr) -> Self {
        let (joined_millis, location) = (etg_status::now_millis(), board.location);
        Self { board, own: Announcement { joined_millis, role, address, location } }
    }

    /// Returns once this node is announced, in the place of any earlier one at its address.
    pub async fn join(&self) {
        let Board { store, .. } = &self.board;
        let attempt = async || {
            store.announce(&self.own).await?;
            let mut earlier = store.announcements().await?.concat();
            earlier.retain(|it| it.address == self.own.address && *it != self.own);
            try_join_all(earlier.iter().map(|it| store.withdraw(it))).await?;
            self.board.ring().await
        };
        while let Err(error) = attempt().await {
            warn!("waiting to announce this node: {error}");
            sleep(RETRY_INTERVAL).await;
        }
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
                _ = self.board.ring().await;
            }
        }
    }

    pub async fn withdraw(&self) {
        let withdraw = async {
            self.board.store.withdraw(&self.own).await?;
            self.board.ring().await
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
    nodes: Vec<Announcement>,
    /// When they were last listed, and the bell's number just before that.
    listed: Option<(Instant, u64)>,
    failed_at: Option<Instant>,
    has_warned: bool,
}

impl Lookout {
    pub fn new(board: Board) -> Self {
        Self { board, nodes: Vec::new(), listed: None, failed_at: None, has_warned: false }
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
        let Board { store, location } = &self.board;
        let ring = store.last_ring_for_nodes().await?;
        let is_fresh = |(at, heard): (Instant, u64)| {
            heard == ring && at.elapsed() < Announcement::RENEWAL_INTERVAL
        };
        if store.is_billed() && self.listed.is_some_and(is_fresh) {
            return Ok(());
        }
        let [mut nodes, mut expired] = store.announcements().await?;
        if self.failed_at.is_some_and(|it| it.elapsed() < RECOVERY_TIME) {
            nodes.extend(expired.drain(..).filter(|it| self.nodes.contains(it)));
            nodes.sort();
        }
        if let Some(other) = nodes.iter().find(|it| it.location != *location)
            && !std::mem::replace(&mut self.has_warned, true)
        {
            warn!(
                "the {} at {} has announced itself under another --store, and is left out; that is right if this store is a \
                 copy, and otherwise give all nodes the same",
                other.role, other.address
            );
        }
        nodes.retain(|it| it.location == *location);
        (self.nodes, self.listed) = (nodes, Some((Instant::now(), ring)));
        try_join_all(expired.iter().map(|it| store.withdraw(it))).await.map(drop)
    }
}
