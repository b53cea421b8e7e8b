//! What the leader keeps between its [queries for the map of files](super::file_map).

use std::collections::BTreeMap;

use etg_core::FileMap;
use etg_source::PackedMap;
use etg_stream::{StreamEnd, StreamId};

/// The leader's knowledge of the map. Its lock is held from a query until the answer is stored.
pub struct Keeper {
    pub map: FileMap,
    /// The map, and the turns of the collectors that it has been sent to.
    pub packed: PackedMap,
    pub sent_to: Vec<u64>,
    /// The number of the last query, and the ends that it has found, which the planner may not have yet.
    pub found: (u64, BTreeMap<StreamId, StreamEnd>),
}

impl Keeper {
    pub fn set(&mut self, map: FileMap) {
        (self.packed, self.map) = (PackedMap::of(&map), map);
        self.sent_to.clear();
    }
}
