//! The counts of single groups, for one request.
//!
//! The index files counts by their slots, so it takes as long to read those of one group as those of all. A list asks about each of
//! its groups in turn, and mostly about the same slots. So a slot is read once, and its counts are kept for all listed groups.

use std::ops::Range;
use std::sync::{Mutex, OnceLock};

use anyhow::Result;
use etg_diagnosis::Bin;
use foldhash::{HashMap, HashSet};

use super::counts::cover;
use super::snapshot::Snapshot;

#[derive(Default)]
pub struct ListedCounts {
    groups: OnceLock<HashSet<i64>>,
    /// By the width and the start of each slot that was read: the traces of those groups.
    slots: Mutex<HashMap<(i64, i64), HashMap<i64, u64>>>,
}

impl ListedCounts {
    /// Names the `groups` that are about to be asked for. The counts of any other are read anew each time.
    pub fn expect(&self, groups: impl Iterator<Item = i64>) {
        self.groups.get_or_init(|| groups.collect());
    }

    /// The bins of this `width` that `group` has within these `seconds`, whose bounds are those of slots.
    pub fn bins(
        &self,
        snapshot: &Snapshot,
        group: i64,
        width: i64,
        seconds: Range<i64>,
    ) -> Result<Vec<Bin>> {
        let Some(groups) = self.groups.get().filter(|it| it.contains(&group)) else {
            let mut bins = Vec::new();
            snapshot.for_each_bin(width, seconds, |it| it == group, |_, bin| bins.push(bin))?;
            return Ok(bins);
        };
        let starts = |seconds: Range<i64>| seconds.step_by(width as usize);
        let unread = {
            let slots = self.slots.lock().unwrap();
            Vec::from_iter(starts(seconds.clone()).filter(|&it| !slots.contains_key(&(width, it))))
        };
        for run in unread.chunk_by(|a, b| a + width == *b) {
            let mut read =
                HashMap::from_iter(run.iter().map(|&it| ((width, it), HashMap::default())));
            let take = |id, bin: Bin| {
                _ = read.entry((width, bin.start)).or_default().insert(id, bin.traces)
            };
            snapshot.for_each_bin(
                width,
                run[0]..run[run.len() - 1] + width,
                |it| groups.contains(&it),
                take,
            )?;
            self.slots.lock().unwrap().extend(read);
        }
        let slots = self.slots.lock().unwrap();
        let bin = |start| {
            Some(Bin { start, seconds: width, traces: *slots[&(width, start)].get(&group)? })
        };
        Ok(starts(seconds).filter_map(bin).collect())
    }

    /// Its bins of up to `width_max` that cover exactly these `seconds`, in no order.
    pub fn bins_within(
        &self,
        snapshot: &Snapshot,
        group: i64,
        width_max: i64,
        seconds: Range<i64>,
    ) -> Result<Vec<Bin>> {
        let mut bins = Vec::new();
        for (width, stretch) in cover(width_max, seconds) {
            bins.extend(self.bins(snapshot, group, width, stretch)?);
        }
        Ok(bins)
    }
}
