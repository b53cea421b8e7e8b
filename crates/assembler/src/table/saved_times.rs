//! Saves the [recent times](super::recent_times) with the table's checkpoints.
//!
//! Otherwise a takeover would have the collectors read the whole lookback again, while all traces wait. The saved times are only a
//! cache too: those of a plan count if they are all there and are of the same shard and blocks, and are fetched again if not.

use std::collections::BTreeMap;

use bytes::Bytes;
use etg_core::{Plan, WindowId};
use etg_lsm::Arena;
use etg_rpc::protocol::CallError;
use etg_span::TraceKey;
use etg_table::IndexKind;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::indexes::Additions;
use super::recent_times::RecentTimes;
use super::{Table, table_of};
use crate::sorter::SpillError;
use crate::times::Run;

/// What the runs have in common that were saved together. An element of [`IndexKind::Times`] is this and the bytes of one run.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Saved {
    listed_in: WindowId,
    /// How many of that plan's blocks could be read.
    blocks: usize,
    saved_in: WindowId,
    /// The number of the shard, and the number of shards.
    shard: (u32, u32),
    runs: usize,
}

impl Table<'_> {
    /// Saves the `runs` that the window of `plan` has fetched, which are of so many `blocks` that are `listed_in` this plan.
    pub(super) fn save_times(
        &self,
        plan: &Plan,
        (listed_in, blocks): (WindowId, usize),
        arena: &Arena,
        runs: &[Run],
    ) -> Result<(), SpillError> {
        if table_of(plan).compares.is_none() {
            return Ok(());
        }
        let (shard, mut additions) =
            ((self.shard.index(), self.sharding.count), Additions::default());
        let saved =
            Saved { listed_in, blocks, saved_in: plan.window, shard, runs: runs.len().max(1) };
        // An empty run says that the shard has no times in those blocks.
        for place in 0..saved.runs {
            let mut bytes = Vec::new();
            runs.get(place).map(|run| arena.read(run.extent, &mut bytes)).transpose()?;
            additions.push(TraceKey(xxh3_64_with_seed(&bytes, listed_in.0)), |value| {
                IndexKind::encode(&(saved, Bytes::from(bytes)), value)
            });
            if additions.bytes() > self.assembler.limits.set_bytes / 2 {
                self.indexes.add(IndexKind::Times, plan.window, &mut additions)?;
            }
        }
        self.indexes.add(IndexKind::Times, plan.window, &mut additions)
    }

    /// The times that were saved before the window of `plan`, kept in so much memory.
    pub(super) async fn restore_times(
        &mut self,
        plan: &Plan,
        memory_bytes: usize,
    ) -> Result<RecentTimes, CallError> {
        let (mut times, mut found) = (RecentTimes::new(memory_bytes), BTreeMap::<_, Vec<_>>::new());
        let (shard, windows) =
            ((self.shard.index(), self.sharding.count), plan.first_plan_needed..plan.window);
        let mut scan =
            self.indexes.scan::<(Saved, Bytes)>(self.assembler, IndexKind::Times, windows);
        while let Some((elements, windows)) =
            self.assembler.watchdog.during(scan.try_next()).await?
        {
            for (saved, bytes) in elements {
                if saved.shard == shard && windows.contains(&saved.saved_in) {
                    found
                        .entry(saved)
                        .or_default()
                        .push(Run::append(&mut times.arena, bytes.as_chunks().0)?);
                }
            }
        }
        let whole = found.into_iter().filter(|(saved, runs)| saved.runs == runs.len());
        times.restored =
            whole.map(|(saved, runs)| ((saved.listed_in, saved.blocks), runs)).collect();
        Ok(times)
    }
}
