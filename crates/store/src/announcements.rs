//! How collectors and assemblers find each other without a list.
//!
//! An announcement is an empty object whose name has all the information, so one listing finds all nodes. Its node writes it
//! again every minute, and deletes it when it stops. That of a lost node expires as its date stands still while others
//! change, so no clock need be right. Announcements decide only which node does the work.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};

use crate::{Store, StoreError};

const NODES: &str = "nodes";

/// The roles that are called by other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum NodeRole {
    /// See the crate `etg-collector`.
    Collector,
    /// See the crate `etg-assembler`.
    Assembler,
}

/// What a running node says of itself. They sort by the time of joining.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Announcement {
    /// When it started, on its own wall clock. Only the order of preference depends on that.
    pub joined_millis: u64,
    /// What it does.
    pub role: NodeRole,
    /// Where it is called.
    pub address: SocketAddr,
    /// A hash of the store's location. A copy of a store has the announcements of its original, whose nodes must get no work from it.
    pub location: u32,
    /// A hash of the way by which the node reaches that. A copy at another server has the same location. Nodes of version 15 or earlier
    /// do not say, and pass over an announcement that does.
    pub server: Option<u32>,
}

impl Announcement {
    /// How often a node writes its announcement.
    pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
    /// An announcement has expired once another is renewed this much later.
    pub const LIFETIME: Duration = Duration::from_secs(150);

    fn name(&self) -> Path {
        let Self { joined_millis, role, address, location, server } = self;
        let (ip, port) = (address.ip(), address.port());
        let server = server.map(|it| format!("_{it:08x}")).unwrap_or_default();
        Path::from(NODES).join(format!("{role}_{ip}_{port}_{joined_millis}_{location:08x}{server}"))
    }

    fn parse(name: &Path) -> Option<Self> {
        let fields = Vec::from_iter(name.filename()?.split('_'));
        let [role, ip, port, joined, location, ref server @ ..] = fields[..] else { return None };
        Some(Self {
            joined_millis: joined.parse().ok()?,
            role: role.parse().ok()?,
            address: SocketAddr::new(ip.parse().ok()?, port.parse().ok()?),
            location: u32::from_str_radix(location, 16).ok()?,
            server: match server {
                [] => None,
                [server] => Some(u32::from_str_radix(server, 16).ok()?),
                _ => return None,
            },
        })
    }
}

impl Store {
    /// Writes `announcement`, for the first time or again.
    pub async fn announce(&self, announcement: &Announcement) -> Result<(), StoreError> {
        self.check_present()?;
        Ok(self.objects.put(&announcement.name(), Default::default()).await.map(drop)?)
    }

    /// Deletes `announcement`, if it is there.
    pub async fn withdraw(&self, announcement: &Announcement) -> Result<(), StoreError> {
        self.delete(&announcement.name()).await
    }

    /// All announcements in the order of joining, each with the store's date of its last renewal.
    pub async fn announcements(&self) -> Result<BTreeMap<Announcement, SystemTime>, StoreError> {
        let listing = self.objects.list_with_delimiter(Some(&NODES.into())).await?.objects;
        let dated =
            |it: ObjectMeta| Some((Announcement::parse(&it.location)?, it.last_modified.into()));
        Ok(listing.into_iter().filter_map(dated).collect())
    }

    /// Tells the assemblers that a node has come or gone. The `nonce` must be random.
    pub async fn ring_for_nodes(&self, nonce: u64) -> Result<(), StoreError> {
        self.ring(NODES.into(), nonce).await
    }

    /// A number that differs after each call of [`Self::ring_for_nodes`].
    pub async fn last_ring_for_nodes(&self) -> Result<u64, StoreError> {
        self.last_ring(NODES.into()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn announcements_of_this_version_and_of_earlier_ones_are_listed_in_the_order_of_joining()
    {
        let store = Store::in_memory();
        let nodes = [(1, "[fd00::1]:7400", None), (2, "10.0.0.2:7400", Some(8))];
        let nodes = nodes.map(|(joined_millis, address, server)| Announcement {
            joined_millis,
            role: NodeRole::Collector,
            address: address.parse().unwrap(),
            location: 7,
            server,
        });
        for node in nodes.iter().rev() {
            store.announce(node).await.unwrap();
        }
        store.ring_for_nodes(1).await.unwrap();
        assert_eq!(Vec::from_iter(store.announcements().await.unwrap().into_keys()), nodes);
    }
}
