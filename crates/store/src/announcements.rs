//! How collectors and assemblers find each other without a list.
//!
//! An announcement is an empty object whose name has all the information, so one listing finds all nodes. Its node writes it
//! again every minute, and deletes it when it stops. That of a lost node expires by the store's own dates, so no two clocks need
//! agree. Announcements decide only which node does the work.

use std::net::SocketAddr;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;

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
}

impl Announcement {
    /// How often a node writes its announcement.
    pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
    /// An announcement has expired once it is this much older than the newest.
    pub const LIFETIME: Duration = Duration::from_secs(150);

    fn name(&self) -> Path {
        let Self { joined_millis, role, address, location } = self;
        let (ip, port) = (address.ip(), address.port());
        Path::from(NODES).join(format!("{role}_{ip}_{port}_{joined_millis}_{location:08x}"))
    }

    fn parse(name: &Path) -> Option<Self> {
        let [role, ip, port, joined, location] = Vec::from_iter(name.filename()?.split('_'))[..]
        else {
            return None;
        };
        Some(Self {
            joined_millis: joined.parse().ok()?,
            role: role.parse().ok()?,
            address: SocketAddr::new(ip.parse().ok()?, port.parse().ok()?),
            location: u32::from_str_radix(location, 16).ok()?,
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

    /// The announcements that are in force, and those that have expired. Both are in the order of joining.
    pub async fn announcements(&self) -> Result<[Vec<Announcement>; 2], StoreError> {
        let listing = self.objects.list_with_delimiter(Some(&NODES.into())).await?.objects;
        let mut dated = Vec::from_iter(
            listing
                .iter()
                .filter_map(|it| Some((Announcement::parse(&it.location)?, it.last_modified))),
        );
        dated.sort();
        let newest = dated.iter().map(|&(_, written)| written).max();
        let mut sorted = [Vec::new(), Vec::new()];
        for (announcement, written) in dated {
            sorted[usize::from(Some(written + Announcement::LIFETIME) < newest)].push(announcement);
        }
        Ok(sorted)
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
    use std::time::SystemTime;

    use etg_core::{Bounds, Distance, Settings};

    use super::*;
    use crate::{Location, Manifest};

    #[tokio::test]
    async fn an_announcement_expires_beside_a_much_newer_one_and_is_back_once_it_is_renewed() {
        let folder = tempfile::tempdir().unwrap();
        let store = Location::Folder(folder.path().into()).create().unwrap();
        let settings =
            Settings::new(Bounds { reach: Distance::millis(1), lookback: None }, Vec::new());
        store.initialise(&Manifest::new(1, Vec::new(), settings)).await.unwrap();
        let [first, second] =
            [(1, "[fd00::1]:7400"), (2, "10.0.0.2:7400")].map(|(joined_millis, address)| {
                Announcement {
                    joined_millis,
                    role: NodeRole::Collector,
                    address: address.parse().unwrap(),
                    location: 7,
                }
            });
        store.announce(&first).await.unwrap();
        store.ring_for_nodes(1).await.unwrap();
        let file = std::fs::File::open(folder.path().join(first.name().as_ref())).unwrap();
        file.set_modified(SystemTime::now() - 2 * Announcement::LIFETIME).unwrap();
        assert_eq!(store.announcements().await.unwrap(), [vec![first], vec![]]);
        store.announce(&second).await.unwrap();
        assert_eq!(store.announcements().await.unwrap(), [vec![second], vec![first]]);
        store.announce(&first).await.unwrap();
        assert_eq!(store.announcements().await.unwrap(), [vec![first, second], vec![]]);
    }
}
