//! The snapshot that is listed for each held trace, so that a newer one can remove it.

use std::collections::BTreeMap;

use etg_core::WindowId;
use etg_span::TraceId;

use super::storage::rows::Removal;

/// About the memory that it takes to remember one.
pub const SNAPSHOT_BYTES: usize = 100;

/// A trace's ID, without the padding of a `u128`.
type PackedId = ([u64; 2], u8);

fn packed(id: TraceId) -> PackedId {
    ([(id.value() >> 64) as u64, id.value() as u64], id.digits())
}

#[derive(Default)]
pub struct Arriving {
    /// A hash map would need three times its room while it grows.
    listed: BTreeMap<PackedId, Removal>,
    /// Each window that has any, by the row of its first, and with how many it has.
    windows: BTreeMap<u64, (WindowId, usize)>,
}

impl Arriving {
    pub fn len(&self) -> usize {
        self.listed.len()
    }

    /// No snapshot before this row is listed.
    pub fn first_row(&self) -> Option<u64> {
        self.windows.keys().next().copied()
    }

    /// Rows must come in order.
    pub fn insert(&mut self, id: TraceId, removal: Removal, window: WindowId) {
        self.take(id);
        self.listed.insert(packed(id), removal);
        match self.windows.last_entry().filter(|it| it.get().0 == window) {
            Some(mut last) => last.get_mut().1 += 1,
            None => _ = self.windows.insert(removal.row, (window, 1)),
        }
    }

    pub fn take(&mut self, id: TraceId) -> Option<Removal> {
        let removal = self.listed.remove(&packed(id))?;
        let (&first_row, (_, count)) =
            self.windows.range_mut(..=removal.row).next_back().expect("its window has it");
        *count -= 1;
        if *count == 0 {
            self.windows.remove(&first_row);
        }
        Some(removal)
    }

    /// Takes those of all windows before `below`.
    pub fn take_below(&mut self, below: WindowId) -> Vec<Removal> {
        let end = self.windows.iter().find(|it| it.1.0 >= below).map_or(u64::MAX, |it| *it.0);
        if self.first_row().is_none_or(|first| first == end) {
            return Vec::new();
        }
        self.windows = self.windows.split_off(&end);
        self.listed.extract_if(.., |_, it| it.row < end).map(|it| it.1).collect()
    }
}
