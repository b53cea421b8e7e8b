//! Tells a store from a copy of it, which has the same IDs, and the addresses of the original's nodes.

use etg_store::Location;
use xxhash_rust::xxh3::xxh3_64;

use super::boot_time;

/// Where a process finds its store, as hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// Of its path or its URL.
    pub location: u32,
    /// Of the bucket's endpoint and account, or of the folder's machine. It also differs between two ways to one bucket.
    pub server: u32,
}

impl Place {
    pub fn of(location: &Location) -> Self {
        let name = match location {
            Location::Folder(path) => {
                path.canonicalize().unwrap_or(path.clone()).display().to_string()
            }
            bucket => bucket.to_string(),
        };
        let server = location.server().unwrap_or_else(|| boot_time::now().boot.to_string());
        let [location, server] = [name, server].map(|it| xxh3_64(it.as_bytes()) as u32);
        Self { location, server }
    }
}
