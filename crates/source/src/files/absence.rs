//! With a reach in time: tells for how long a stream waits for a file that has left the folder while it had the stream's name.
//!
//! Until that name exists again, the stream's producers may be failing. So the stream has no end, which counts as an outage.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_core::{FileChain, FileId, KnownFile};
use tokio::time::Instant;

use super::listing::Listing;

/// Files that come and go, as those of a pattern do, are mostly gone for good. One that is needed is awaited for this long.
const PASSING_FILE_WAIT_MAX: Duration = Duration::from_secs(30);
/// A compressed rotation that is younger than this is taken for the missing file.
const JUST_COMPRESSED_MAX: Duration = Duration::from_secs(10);

/// Whether the open `file` of `chain`, which was not found, had the stream's name, and no other file has taken that.
pub fn has_no_successor(chain: &FileChain, file: &KnownFile, listing: &Listing) -> bool {
    file.name == chain.name && !listing.entries.contains_key(&chain.name)
}

/// The open files that one node misses.
pub struct Absences {
    /// The names that are awaited without a limit: those with which a store was made that has no pattern.
    lasting: Vec<String>,
    since: BTreeMap<FileId, Instant>,
}

impl Absences {
    pub fn new(lasting: Vec<String>) -> Self {
        Self { lasting, since: BTreeMap::new() }
    }

    /// Notes that just these files are `missing` now.
    pub fn note(&mut self, missing: impl Iterator<Item = FileId>) {
        let since = |id| self.since.get(&id).copied().unwrap_or_else(Instant::now);
        self.since = missing.map(|id| (id, since(id))).collect();
    }

    /// Whether to go on waiting for the file `id`, whose `name` is not in the `listing`. Some of its bytes may be `needed`, and its
    /// stream may have `ended`.
    pub fn awaits(
        &self,
        (id, name): (FileId, &String),
        listing: &Listing,
        needed: bool,
        ended: bool,
    ) -> bool {
        let is_recent = self.since.get(&id).is_some_and(|it| it.elapsed() < PASSING_FILE_WAIT_MAX);
        let is_lasting = self.lasting.contains(name);
        // It may have been rotated and compressed between two looks, as by logrotate's `nocreate` with `compress`.
        let compressed = listing.compressed_rotations(name);
        let compressed_at = compressed.map(|(_, it)| it.changed.max(it.modified)).max();
        let is_wanted = needed || is_lasting && !ended;
        is_wanted
            && match compressed_at {
                Some(at) => is_recent && at.elapsed().is_ok_and(|it| it >= JUST_COMPRESSED_MAX),
                None => is_recent || is_lasting,
            }
    }
}
