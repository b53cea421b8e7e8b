//! The [times](crate::triggers) of a shard's traces in the blocks of the last plans. They are only a cache.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use etg_core::{Plan, WindowId};
use etg_lsm::Arena;
use etg_stream::{LogicalTime, Position, StreamId};

use crate::plan_log::Listing;
use crate::times::Run;

pub struct RecentTimes {
    pub arena: Arena,
    pub listed: BTreeMap<WindowId, ListedTimes>,
    /// The [saved times](super::saved_times) that are not among those yet, by their plan and the number of their blocks.
    pub restored: BTreeMap<(WindowId, usize), Vec<Run>>,
    /// The times in the blocks that one plan [revisits](super::overlap), by where those blocks begin.
    pub revisited: BTreeMap<Vec<(StreamId, Position)>, Vec<Run>>,
}

/// The times in the blocks that one plan lists.
pub struct ListedTimes {
    pub runs: Vec<Run>,
    /// By when the first and the last of those blocks had entered. Without blocks, it is the time of the plan.
    entered_by: RangeInclusive<LogicalTime>,
}

impl ListedTimes {
    pub fn new(listing: &Listing, runs: Vec<Run>) -> Self {
        let (entered, planned_at) =
            (listing.blocks.iter().map(|it| it.entered.end), listing.plan.time);
        Self {
            runs,
            entered_by: entered.clone().min().unwrap_or(planned_at)
                ..=entered.max().unwrap_or(planned_at),
        }
    }

    /// Whether some of its blocks entered `from` this time on, and the window of `plan` can read them all.
    pub fn counts(&self, from: LogicalTime, plan: &Plan) -> bool {
        *self.entered_by.end() >= from && *self.entered_by.start() >= plan.reads_from
    }
}

impl RecentTimes {
    pub fn new(memory_bytes: usize) -> Self {
        let (listed, restored, revisited) = Default::default();
        Self { arena: Arena::new(memory_bytes), listed, restored, revisited }
    }

    /// Notes that the times of `listing` are in these `runs` of the arena.
    pub fn insert(&mut self, listing: &Listing, runs: Vec<Run>) {
        self.listed.insert(listing.plan.window, ListedTimes::new(listing, runs));
    }

    pub fn forget_before(&mut self, window: WindowId) {
        self.listed = self.listed.split_off(&window);
        self.restored = self.restored.split_off(&(window, 0));
        let runs = self.listed.values().map(|it| &it.runs).chain(self.restored.values());
        let starts =
            runs.chain(self.revisited.values()).filter_map(|it| Some(it.first()?.extent.start));
        self.arena.forget_before(starts.min().unwrap_or(self.arena.end()));
    }
}
