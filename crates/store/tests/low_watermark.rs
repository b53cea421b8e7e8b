//! The one race that seeds rarely hit: a reader meets a plan that was created a second time.

use etg_core::{Bounds, Frontier, Plan, WindowId};
use etg_store::{Next, Output, Store, StoreError};

/// Without parts, so that a reader would pass over it without a word.
fn plan(window: u64) -> Plan {
    let (frontier, window) = (Frontier::new(1, Bounds::lines(0)), WindowId(window));
    Plan { window, finished_below: window, ..frontier.plan(&frontier.provable_end()) }
}

#[tokio::test]
async fn a_plan_below_the_low_watermark_counts_neither_for_its_writer_nor_for_a_reader() {
    let objects = std::sync::Arc::new(object_store::memory::InMemory::new());
    let [store, sleeper, reader] = [(); 3].map(|()| Store::new(objects.clone()));
    let mut output = Output::new(reader);
    assert!(matches!(output.next().await, Ok(Next::Pending)));

    store.create_plan(plan(0)).await.unwrap().unwrap();
    let finishing_plan = store.create_plan(plan(1)).await.unwrap().unwrap();
    store.raise_low_watermark(&finishing_plan).await.unwrap();
    assert_eq!(store.sweep().await.unwrap(), 1);

    assert!(sleeper.create_plan(plan(0)).await.unwrap().is_none());
    assert!(matches!(
        output.next().await,
        Err(StoreError::Expired { low_watermark: WindowId(1), .. })
    ));
    assert_eq!(store.sweep().await.unwrap(), 1);
}
