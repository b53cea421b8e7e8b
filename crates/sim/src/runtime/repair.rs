//! Tries `etg repair` on copies of the store and of the log, as they are at some moments of a run.
//!
//! The copy of the log is as trimmed as the log itself, so older parts may be beyond repair. The newest
//! finished window must not be, because a takeover cannot do without its records.
//! No part may come out differently, although the limits are the opposite of those that it was made with.

use std::sync::Arc;
use std::time::Duration;

use etg_assembler::Assembler;
use etg_collector::{Collector, CollectorLimits};
use etg_core::{Plan, WindowId};
use etg_recovery::{RebuildError, Repair};
use etg_rpc::Node;
use etg_source::Ending;
use etg_store::{PartStatus, Store, StoreError, StoredPlan};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::time::sleep;

use super::log_bucket;
use super::remake::{BUDGET_BYTES, opposite_of};
use super::sim::Sim;
use crate::record::{Record, window_of};

/// So many windows are damaged. They are every other one, as each may need the records of the one before.
const WINDOWS_DAMAGED: u64 = 8;

/// Tries a repair ever more rarely: by the clock, and at the worst moment, when a floor has just risen.
pub async fn try_now_and_then(sim: Arc<Sim>) {
    let by_the_clock = async {
        for doublings in 0..10 {
            sleep(Duration::from_secs(12 << doublings).saturating_sub(sim.now())).await;
            try_once(&sim).await.expect("memory does not fail");
        }
    };
    let after_trims = async {
        for floors in 1u32.. {
            sim.floor_created.notified().await;
            if floors.count_ones() <= 2 {
                try_once(&sim).await.expect("memory does not fail");
            }
        }
    };
    futures::future::join(by_the_clock, after_trims).await;
}

async fn try_once(sim: &Sim) -> Result<(), StoreError> {
    try_with(sim, WINDOWS_DAMAGED).await?;
    if sim.state().record.tables_damaged > 0 {
        try_with(sim, 1).await?;
    }
    Ok(())
}

async fn try_with(sim: &Sim, windows_damaged: u64) -> Result<(), StoreError> {
    let (objects, log) = (sim.objects.fork(), log_bucket::faultless(&sim.log_objects.fork()));
    // This deletes what lies below the floors, as the leader is about to.
    log.trim(&[]).await?;
    let extents = log.extents().await?;
    let store = Store::new(Arc::new(objects.clone()));
    let Some(newest) = newest_finished(&store).await? else { return Ok(()) };
    let digests_before = digests(&store, &newest).await?;
    let is_damaged = |window: WindowId| {
        let age = newest.window.0.checked_sub(window.0);
        age.is_some_and(|age| age % 2 == 0 && age / 2 < windows_damaged)
    };
    for object in objects.list(None).try_collect::<Vec<_>>().await? {
        let name = object.location;
        if name.extension() == Some("part") && window_of(&name).is_some_and(is_damaged) {
            objects.put(&name, "damaged".into()).await?;
        }
    }

    let (manifest, limits) = (sim.manifest(), CollectorLimits::within(BUDGET_BYTES as _));
    let source = Box::new(log.source(Ending::Never));
    let collector: Arc<dyn Node> = Arc::new(Collector::new(source, &manifest, limits, || 0));
    let limits = opposite_of(sim.scenario.layout.assemblers[0]);
    let assembler =
        Assembler::new(store.clone().replacing_pages(), manifest, vec![(collector, None)], limits);
    // No later plan has the digests of the newest window yet, so those are compared here.
    let report = Repair { assembler: &assembler, trusts_streams: true }.run().await?;
    let digests_after = digests(&store, &newest).await?;

    // A part can depend on segments that a short log has dropped, of which only the saved tables know.
    // If those are lost too, a repair must say so and publish nothing.
    let (now, Record { log: record, tables_damaged, .. }) = (sim.now(), &mut sim.state().record);
    let is_trimmed = |&(slot, number): &(u32, u64)| {
        extents.get(slot as usize).is_some_and(|it| number < it.start)
    };
    let may_be_gone = *tables_damaged > 0
        && record.segments.keys().any(is_trimmed)
        && record.may_have_been_short(&sim.scenario.layout.receivers);
    // So must it if an older part's records are nowhere any more: not in that part, the saved tables or the log.
    let is_gone =
        |it: &RebuildError| matches!(it, RebuildError::InputIsGone(_) | RebuildError::TableIsGone);
    let has_lost_records = *tables_damaged > 0
        && report.not_rebuilt.iter().any(|(part, why)| part.window < newest.window && is_gone(why));
    let mut expected = digests_before;
    record.parts_rebuilt += report.rebuilt.len();
    for (part, reason) in report.not_rebuilt {
        let is_excused = match reason {
            RebuildError::TableIsGone => may_be_gone,
            RebuildError::RecordsAreGone(_) => has_lost_records,
            _ => false,
        };
        if is_excused && part.window == newest.window {
            expected[part.shard as usize] = None;
            record.repairs_without_table +=
                usize::from(matches!(reason, RebuildError::TableIsGone));
        } else if part.window >= newest.window || matches!(reason, RebuildError::Differs(_)) {
            record.failed_repairs.push(format!("at {now:?}, {part}: {reason}"));
        }
    }
    if digests_after != expected {
        record.failed_repairs.push(format!("at {now:?}, window {} has changed", newest.window));
    }
    Ok(())
}

/// The plan of the newest window that has all its parts, as have all before it.
async fn newest_finished(store: &Store) -> Result<Option<StoredPlan>, StoreError> {
    let Some(latest) = store.latest_plan().await? else { return Ok(None) };
    let mut newest = None;
    for window in latest.finished_below.0.saturating_sub(1)..=latest.window.0 {
        // Retention may have deleted the first of these.
        let Some(plan) = store.plan(WindowId(window)).await? else { continue };
        if digests(store, &plan).await?.contains(&None) {
            break;
        }
        newest = Some(plan);
    }
    Ok(newest)
}

async fn digests(store: &Store, plan: &Plan) -> Result<Vec<Option<u64>>, StoreError> {
    let mut digests = Vec::new();
    for shard in plan.shards() {
        digests.push(match store.part_status(plan.window, shard).await? {
            PartStatus::Written(summary) => Some(summary.digest),
            PartStatus::Absent | PartStatus::Damaged => None,
        });
    }
    Ok(digests)
}
