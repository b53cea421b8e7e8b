//! What a later release may write, as far as that can be foreseen.

use std::sync::Arc;

use etg_core::{Bounds, Doubt, Plan, Settings, Sharding, TraceNotes, Version, WindowId};
use etg_span::{Format, Shard, TraceId};
use serde_json::{Value, json};

use crate::envelope::Envelope;
use crate::names::{MANIFEST, part_name, plan_name, window_object};
use crate::{
    Checkpoint, Manifest, NextTrace, PartWriter, Store, StoreError, StoredPlan, TableCheckpoint,
    Traces,
};

const FIRST: WindowId = WindowId(0);
const LATER: Version = Version(Version::NEWEST.0 + 1);

fn settings() -> Settings {
    Settings::new(Bounds::lines(0), Vec::new())
}

fn plan() -> Plan {
    Plan { shards: 1, errors_max: 1, ..Plan::empty(FIRST, settings(), 1) }
}

fn shard() -> Shard {
    Shard::new(0, 1).unwrap()
}

async fn initialise(store: &Store, version: Version) {
    let mut manifest =
        json!(Manifest { version, ..Manifest::new(1, vec!["s".into()], settings()) });
    manifest["further_field"] = true.into();
    let object = Envelope::of_json(&manifest);
    object_store::ObjectStoreExt::put(&*store.objects, &MANIFEST.into(), object.bytes().into())
        .await
        .unwrap();
}

async fn store_with_plan() -> (Store, StoredPlan) {
    let store = Store::in_memory();
    initialise(&store, Version::NEWEST).await;
    let plan = store.create_plan(Arc::new(plan()), &[]).await.unwrap().unwrap();
    (store, plan)
}

#[track_caller]
fn assert_newer<T: std::fmt::Debug>(result: Result<T, StoreError>) {
    assert!(matches!(result, Err(StoreError::Newer(LATER))), "{result:?}");
}

#[tokio::test]
async fn a_plan_with_a_further_field_mark_and_section_is_read() {
    let (store, mut json) = (Store::in_memory(), json!(plan()));
    json["further_field"] = json!([1, 2]);
    json["output"]["by_doubt"] = json!({"near_gap": 2, "further_mark": 5});
    let (text, further_section, no_blocks) = (json.to_string(), [99, 2, 7, 7], [1, 1, 0]);
    let content = [text.as_bytes(), b"\n\0", &further_section, &no_blocks].concat();
    store.create(&plan_name(FIRST), &Envelope::of_bytes(&content)).await.unwrap();

    let read = store.existing_plan(FIRST).await.unwrap();
    assert_eq!(read.output.by_doubt[Doubt::NearGap as usize], 2);
    assert_eq!(read.blocks().unwrap(), []);
    assert_eq!(read.text_hash(), xxhash_rust::xxh3::xxh3_64(text.as_bytes()));
}

#[tokio::test]
async fn a_plan_or_a_table_checkpoint_of_a_later_version_is_refused_as_such() {
    let store = Store::in_memory();
    store.create_plan(Arc::new(Plan { version: LATER, ..plan() }), &[]).await.unwrap();
    assert_newer(store.plan(FIRST).await);

    let (table, empty) = (store.table(Sharding::default(), 0), TableCheckpoint::default());
    let later = TableCheckpoint { version: LATER, number: 1, ..empty.clone() };
    assert!(table.append(&empty, &later).await.unwrap());
    assert_newer(table.newest().await);
}

#[tokio::test]
async fn what_cannot_be_decoded_is_damaged_only_in_a_store_of_a_known_version() {
    let (store, plan) = store_with_plan().await;
    let (part, unknown) = (part_name(FIRST, shard()), Envelope::wrap(&"unknown", Vec::new()));
    let checkpoint = "tables/0000000000-0/0000000001.checkpoint".into();
    for name in [&part, &checkpoint, &plan_name(FIRST.next()), &"settings/000001".into()] {
        store.create(name, &unknown).await.unwrap();
    }
    assert!(!store.is_intact(&plan, shard()).await.unwrap());
    assert!(matches!(store.plan(FIRST.next()).await, Err(StoreError::Damaged { .. })));

    store.raise_version(LATER).await.unwrap();
    assert_newer(store.manifest().await);
    assert_newer(store.plan(FIRST.next()).await);
    assert_newer(store.newest_settings(1).await);
    assert_newer(store.table(Sharding::default(), 0).newest().await);
    assert_newer(store.part_status(FIRST, shard()).await);
    assert_newer(store.discard_part(&plan, shard()).await);
    assert_newer(store.sweep().await);
    assert!(store.has_part(FIRST, shard()).await.unwrap());
}

#[tokio::test]
async fn the_pages_of_a_further_section_are_no_leftovers() {
    let (store, plan) = store_with_plan().await;
    PartWriter::new(&store, &plan, shard(), Format::Lines, 100).finish().await.unwrap();
    let names = ["metrics-", ""].map(|it| window_object(FIRST, &format!("-0.{it}{:016x}.page", 1)));
    for name in &names {
        store.create(name, &Envelope::of_json(&())).await.unwrap();
    }
    assert_eq!(store.tidy(FIRST.next()).await.unwrap(), 1);
    assert!(store.is_visible(&names[0]).await.unwrap());
}

#[tokio::test]
async fn an_old_store_is_raised_under_its_running_nodes_and_not_by_a_mere_write() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::in_folder(folder.path()).unwrap();
    initialise(&store, Version::V10).await;
    let node = store.clone().pinned().unwrap();
    store.manifest().await.unwrap();
    store.write_cluster_info(&()).await.unwrap();
    store.create_plan(Arc::new(Plan { version: Version::V10, ..plan() }), &[]).await.unwrap();
    assert_eq!(store.manifest().await.unwrap().unwrap().version, Version::V10);

    store.prepare_to_receive().await.unwrap();
    assert_eq!(store.manifest().await.unwrap().unwrap().version, Version::V12);
    store.raise_version(Version::NEWEST).await.unwrap();
    for name in [MANIFEST, "spares/manifest"] {
        let json: Value = store.get_as(&name.into(), |it| it.json()).await.unwrap().unwrap();
        assert_eq!(
            (&json["format"], &json["further_field"]),
            (&json!(Version::NEWEST), &json!(true))
        );
    }
    node.write_cluster_info(&()).await.unwrap();
}

#[tokio::test]
async fn a_revision_that_version_14_has_shown_to_older_nodes_keeps_its_requested_settings() {
    let (store, requested) = (Store::in_memory(), Settings::new(Bounds::lines(7), Vec::new()));
    let mut entry = json!(settings());
    entry["requested"] = json!(requested);
    store.create(&"settings/000001".into(), &Envelope::of_json(&entry)).await.unwrap();
    assert_eq!(store.settings(1).await.unwrap(), Some(requested));
}

#[tokio::test]
async fn notes_stay_with_their_traces_and_in_the_digest_whatever_the_size_of_pages() {
    let mut digests = Vec::new();
    for (page_bytes, has_notes) in [(1, true), (1 << 20, true), (1 << 20, false)] {
        let (store, plan) = store_with_plan().await;
        let mut part = PartWriter::new(&store, &plan, shard(), Format::Lines, page_bytes);
        let notes = has_notes.then(|| serde_json::from_str(r#"{"is_open_ended":true}"#).unwrap());
        let all_notes: [Option<TraceNotes>; 3] = [notes.clone(), None, notes];
        for (id, notes) in (1..).zip(&all_notes) {
            part.set_trace_notes(TraceId::new(id, 1), &notes.clone().unwrap_or_default());
            for start in 0..2 {
                if part.push_span(format!("{id}|{start}|1|0|1|s|n|h|error=1").as_bytes()) {
                    part.flush_pages().await.unwrap();
                }
            }
            part.end_trace();
        }
        digests.push(part.finish().await.unwrap().digest);

        let mut traces =
            Traces::new(store, Format::Lines, Checkpoint::default()).with_piece_bytes(1);
        for notes in all_notes.iter().flat_map(|it| [it, it]) {
            let NextTrace::Trace(piece) = traces.next().await.unwrap() else { panic!("no span") };
            assert_eq!(piece.notes.as_deref(), notes.as_ref());
        }
    }
    assert!(digests[0] == digests[1] && digests[1] != digests[2]);
}
