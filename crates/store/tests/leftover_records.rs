//! Which pages of records outlive the traces that retention deletes.

mod common;

use std::sync::Arc;

use etg_core::{Bounds, Distance, Plan, Settings, Sharding, TablePlan, TableSummary, WindowId};
use etg_store::{LowWatermark, Store};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};

/// Ten windows, each of which has a page of records and counts those of the five before it. The low watermark is at window 8.
async fn store() -> (Store, Arc<InMemory>) {
    let objects = Arc::new(InMemory::new());
    let store = Store::new(objects.clone());
    let bounds = Bounds { reach: Distance::millis(1_000), lookback: None };
    for window in (0..10).map(WindowId) {
        let table = TablePlan {
            sharding: Sharding { since: WindowId(0), count: 1 },
            admits: window..window,
            pending_from: window,
            unowned_from: window,
            records_from: WindowId(window.0.saturating_sub(5)),
            finished: TableSummary { saved_below: window, ..Default::default() },
            ..Default::default()
        };
        let (settings, table) = (Settings::new(bounds, Vec::new()), Some(table));
        let plan = Plan { settings, table, ..Plan::clone(&common::plan(window.0, 0)) };
        store.create_plan(plan.into(), &[]).await.unwrap().unwrap();
        let name = format!("windows/000000/{:010}-0.r0.page", window.0);
        objects.put(&name.into(), "records".into()).await.unwrap();
    }
    let witness = store.plan(WindowId(8)).await.unwrap().unwrap();
    store.raise_low_watermark(&witness, false).await.unwrap();
    (store, objects)
}

async fn windows_with_records(objects: &InMemory) -> Vec<u64> {
    let all: Vec<_> = objects.list(None).try_collect().await.unwrap();
    let pages = all.iter().filter_map(|it| it.location.filename()?.strip_suffix("-0.r0.page"));
    pages.map(|it| it.parse().unwrap()).collect()
}

#[tokio::test]
async fn the_records_stay_that_a_repair_of_the_oldest_window_needs() {
    let (store, objects) = store().await;
    store.sweep().await.unwrap();
    assert_eq!(windows_with_records(&objects).await, Vec::from_iter(3..10));
}

#[tokio::test]
async fn a_sweep_that_skips_the_leftovers_deletes_those_that_have_expired() {
    let (store, objects) = store().await;
    let earlier = LowWatermark { plans_from: WindowId(6), ..Default::default() };
    store.sweep_keeping(WindowId(4), earlier).await.unwrap();
    assert_eq!(windows_with_records(&objects).await, Vec::from_iter(3..10));
    assert!(objects.head(&"windows/000000/0000000006.plan".into()).await.is_err());
}

#[tokio::test]
async fn the_oldest_leftovers_give_way_and_never_the_records_of_a_retained_window() {
    let (store, objects) = store().await;
    let window = store.leftover_records_fit_from(2 * 4096).await.unwrap();
    store.delete_leftover_records([window; 2]).await.unwrap();
    assert_eq!(windows_with_records(&objects).await, [6, 7, 8, 9]);
    store.delete_leftover_records([WindowId(10); 2]).await.unwrap();
    assert_eq!(windows_with_records(&objects).await, [8, 9]);
}
