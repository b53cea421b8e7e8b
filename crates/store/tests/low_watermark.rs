//! The one race that seeds rarely hit: a reader meets a plan that was created a second time.

mod common;

use common::plan;
use etg_core::WindowId;
use etg_store::{Next, Output, Store, StoreError};
use object_store::ObjectStoreExt;

// The plans have no parts, so a reader would pass over one without a word.
#[tokio::test]
async fn a_plan_below_the_low_watermark_counts_neither_for_its_writer_nor_for_a_reader() {
    let objects = std::sync::Arc::new(object_store::memory::InMemory::new());
    let [store, sleeper, reader] = [(); 3].map(|()| Store::new(objects.clone()));
    let mut output = Output::new(reader);
    assert!(matches!(output.next().await, Ok(Next::Pending)));

    store.create_plan(plan(0, 0), &[]).await.unwrap().unwrap();
    let finishing_plan = store.create_plan(plan(1, 0), &[]).await.unwrap().unwrap();
    store.raise_low_watermark(&finishing_plan, false).await.unwrap();
    assert_eq!(store.sweep().await.unwrap(), 1);

    assert!(sleeper.create_plan(plan(0, 0), &[]).await.unwrap().is_none());
    assert!(matches!(
        output.next().await,
        Err(StoreError::Expired { low_watermark: WindowId(1), .. })
    ));
    assert_eq!(store.sweep().await.unwrap(), 1);
}

#[tokio::test]
async fn a_planner_that_repeats_its_own_write_is_not_overtaken() {
    let store = Store::new(std::sync::Arc::new(object_store::memory::InMemory::new()));
    assert!(store.create_plan(plan(0, 1), &[]).await.unwrap().is_some());
    assert!(store.create_plan(plan(0, 1), &[]).await.unwrap().is_some());
    assert!(store.create_plan(plan(0, 2), &[]).await.unwrap().is_none());
}

/// The inodes of the files in `low-watermarks/`, after 40 steps of retention.
async fn inodes_of_low_watermarks() -> Vec<u64> {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("manifest"), "").unwrap();
    let store = Store::in_folder(folder.path()).unwrap();
    for window in 0..=40 {
        let newest = store.create_plan(plan(window, 0), &[]).await.unwrap().unwrap();
        store.raise_low_watermark(&newest, false).await.unwrap();
    }
    let fresh = Store::in_folder(folder.path()).unwrap();
    assert_eq!(fresh.low_watermark().await.unwrap().window, WindowId(40));
    let files = std::fs::read_dir(folder.path().join("low-watermarks")).unwrap();
    files
        .map(|file| std::os::unix::fs::MetadataExt::ino(&file.unwrap().metadata().unwrap()))
        .collect()
}

#[tokio::test]
async fn old_low_watermarks_take_no_inodes() {
    let inodes = std::collections::BTreeSet::from_iter(inodes_of_low_watermarks().await);
    assert_eq!(inodes.len(), 2);
}

#[tokio::test]
async fn old_low_watermarks_are_deleted() {
    let count = inodes_of_low_watermarks().await.len();
    assert!(count < 40, "every low watermark is still there");
}

/// So many handles on one store, which has the plans of ten windows.
async fn handles<const N: usize>() -> [Store; N] {
    let objects = std::sync::Arc::new(object_store::memory::InMemory::new());
    for window in 0..10 {
        Store::new(objects.clone()).create_plan(plan(window, 0), &[]).await.unwrap().unwrap();
    }
    [(); N].map(|()| Store::new(objects.clone()))
}

async fn raise(store: &Store, window: u64) {
    let plan = store.existing_plan(WindowId(window)).await.unwrap();
    store.raise_low_watermark(&plan, false).await.unwrap();
}

async fn low_watermark(store: &Store) -> u64 {
    store.low_watermark().await.unwrap().window.0
}

const THIRD: &str = "low-watermarks/0000000003";

#[tokio::test]
async fn a_low_watermark_that_a_sleeper_creates_again_deceives_nobody() {
    let [store, reader, fresh] = handles().await;
    raise(&store, 3).await;
    assert_eq!(low_watermark(&reader).await, 3);
    let old = store.objects().get(&THIRD.into()).await.unwrap().bytes().await.unwrap();
    raise(&store, 6).await;
    store.objects().put(&THIRD.into(), old.into()).await.unwrap();
    assert_eq!([low_watermark(&reader).await, low_watermark(&fresh).await], [6, 6]);
}

#[tokio::test]
async fn nothing_is_deleted_for_a_low_watermark_that_a_reader_can_overlook() {
    let ([store, reader], [other]) = (handles().await, handles().await);
    for window in [3, 6] {
        // A leader has died just after it created this one.
        raise(&other, window).await;
        let name = format!("low-watermarks/{window:010}").into();
        let object = other.objects().get(&name).await.unwrap().bytes().await.unwrap();
        store.objects().put(&name, object.into()).await.unwrap();
        assert_eq!(store.sweep().await.unwrap(), 3);
        assert_eq!(low_watermark(&reader).await, window);
    }
}

#[tokio::test]
async fn a_damaged_low_watermark_stops_nothing() {
    let [store, fresh] = handles().await;
    raise(&store, 3).await;
    let intact = store.low_watermark().await.unwrap();
    store.objects().put(&THIRD.into(), "damaged".into()).await.unwrap();
    assert_eq!(fresh.low_watermark().await.unwrap(), intact);
}

#[tokio::test]
async fn a_planner_does_not_go_on_beyond_the_plans_that_a_copy_lacks() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("manifest"), "").unwrap();
    let store = Store::in_folder(folder.path()).unwrap().pinned().unwrap();
    for window in 0..3 {
        store.create_plan(plan(window, 0), &[]).await.unwrap().unwrap();
    }
    std::fs::remove_file(folder.path().join("windows/000000/0000000002.plan")).unwrap();
    let created = store.create_plan(plan(3, 0), &[]).await;
    assert!(matches!(created, Err(StoreError::Damaged { .. })), "{created:?}");
}

#[tokio::test]
async fn a_planner_does_not_go_on_in_a_bucket_that_was_put_back_from_a_copy() {
    let objects = std::sync::Arc::new(object_store::memory::InMemory::new());
    let store = Store::new(objects.clone()).pinned().unwrap();
    for window in 0..3 {
        store.create_plan(plan(window, 0), &[]).await.unwrap().unwrap();
    }
    let newest = "windows/000000/0000000002.plan".into();
    objects.head(&newest).await.unwrap();
    objects.delete(&newest).await.unwrap();
    let created = store.create_plan(plan(3, 0), &[]).await;
    assert!(
        matches!(created, Err(StoreError::Damaged { .. })),
        "the planner goes on beyond a missing plan: {created:?}"
    );
}

/// A leader can write one plan after its bucket was put back. Windows that are planned anew must not run into it.
#[tokio::test]
async fn a_plan_far_beyond_the_others_is_found() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("manifest"), "").unwrap();
    let objects = std::sync::Arc::new(object_store::memory::InMemory::new());
    let open = || [Store::new(objects.clone()), Store::in_folder(folder.path()).unwrap()];
    for (writer, fresh) in open().into_iter().zip(open()) {
        for window in [0, 1, 25_000] {
            writer.create_plan(plan(window, 0), &[]).await.unwrap().unwrap();
        }
        assert_eq!(fresh.latest_window().await.unwrap(), Some(WindowId(25_000)));
        assert!(fresh.check_unplanned(WindowId(2)).await.is_err());
    }
}

#[tokio::test]
async fn deleted_windows_count_as_quiet_only_as_far_back_as_a_plan_says() {
    let store = Store::new(std::sync::Arc::new(object_store::memory::InMemory::new()));
    for window in 0..=9_u64 {
        let quiet_windows = window.saturating_sub(4);
        let plan = etg_core::Plan { quiet_windows, ..(*plan(window, 0)).clone() };
        let newest = store.create_plan(plan.into(), &[]).await.unwrap().unwrap();
        store.raise_low_watermark(&newest, false).await.unwrap();
    }
    assert!(store.were_quiet(WindowId(4)..WindowId(9)).await.unwrap());
    assert!(!store.were_quiet(WindowId(3)..WindowId(9)).await.unwrap());
}

#[tokio::test]
async fn rewound_windows_know_that_their_sampled_traces_have_expired() {
    let objects = std::sync::Arc::new(object_store::memory::InMemory::new());
    let store = Store::new(objects.clone());
    let manifest = etg_store::Manifest::new(1, vec!["s".into()], plan(0, 0).settings.clone());
    store.initialise(&manifest).await.unwrap();
    for window in 0..4 {
        store.create_plan(plan(window, 0), &[]).await.unwrap().unwrap();
    }
    store.raise_sampled_low_watermark(&plan(3, 0), Default::default()).await.unwrap();
    let folder = store.rewind(&manifest, WindowId(1)).await.unwrap();
    let folder = object_store::prefix::PrefixStore::new(objects, folder);
    let rewound = Store::new(std::sync::Arc::new(folder));
    assert_eq!(rewound.sampled_low_watermark().await.unwrap().window, WindowId(3));
}

#[tokio::test]
async fn the_sampled_traces_of_windows_that_are_planned_anew_have_not_expired() {
    // With a low watermark at the window 2, the store starts over.
    for (kept_from, first_new) in [(0, 2), (2, 0)] {
        let store = Store::in_memory();
        let manifest = etg_store::Manifest::new(1, vec!["s".into()], plan(0, 0).settings.clone());
        store.initialise(&manifest).await.unwrap();
        for window in 0..6 {
            store.create_plan(plan(window, 0), &[]).await.unwrap().unwrap();
        }
        if kept_from > 0 {
            let first_kept = store.existing_plan(WindowId(kept_from)).await.unwrap();
            store.raise_low_watermark(&first_kept, false).await.unwrap();
        }
        let mut sampled = store.sampled_low_watermark().await.unwrap();
        for window in [4, 5] {
            sampled = store.raise_sampled_low_watermark(&plan(window, 0), sampled).await.unwrap();
            (sampled.swept.traces, sampled.swept.records) = (WindowId(4), WindowId(4));
        }
        store.rewind(&manifest, WindowId(2)).await.unwrap();
        store.finish_rewind(&manifest).await.unwrap();
        assert!(!store.has_sampled_expired(WindowId(first_new)).await.unwrap());
        let now = store.sampled_low_watermark().await.unwrap();
        assert_eq!([now.window, now.swept.traces, now.swept.records], [WindowId(first_new); 3]);
    }
}

#[tokio::test]
async fn the_low_watermarks_of_both_classes_come_back_if_their_folders_are_lost() {
    let [store, fresh] = handles().await;
    raise(&store, 3).await;
    let mut sampled = Default::default();
    for window in 4..9 {
        let plan = store.existing_plan(WindowId(window)).await.unwrap();
        sampled = store.raise_sampled_low_watermark(&plan, sampled).await.unwrap();
    }
    assert!(store.restorable().await.unwrap().is_empty());
    for folder in ["low-watermarks", "sampled-low-watermarks"] {
        let listed = store.objects().list_with_delimiter(Some(&folder.into())).await.unwrap();
        for object in listed.objects {
            store.objects().delete(&object.location).await.unwrap();
        }
    }
    for name in fresh.restorable().await.unwrap() {
        fresh.restore(&name).await.unwrap();
    }
    assert!(fresh.mend_low_watermarks().await.unwrap());
    assert!(low_watermark(&fresh).await >= 3);
    assert_eq!(fresh.sampled_low_watermark().await.unwrap().window, WindowId(8));
}
