//! The saved tables of traces: damaging them, and judging what the nodes delete of them.

use std::sync::Arc;
use std::time::Duration;

use etg_core::{Sharding, WindowId};
use etg_store::{Store, TableCheckpoint};
use etg_table::IndexKind;
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::time::sleep;

use super::sim::Sim;
use crate::fault::TableDamage;

/// Such an object is a cache, which a node may delete and create again, but not overwrite.
pub fn is_saved_table(name: &Path) -> bool {
    name.as_ref().starts_with("tables/")
}

/// The names of the saved tables, in order.
async fn names(objects: &InMemory) -> Vec<Path> {
    let names = objects.list(Some(&"tables".into())).map_ok(|object| object.location);
    names.try_collect().await.expect("memory does not fail")
}

/// Does `damage` to the saved table of every shard.
pub async fn damage(sim: Arc<Sim>, damage: TableDamage, lasts: Option<Duration>) {
    let (objects, before) = (&sim.objects, sim.objects.fork());
    if damage == TableDamage::RolledBack {
        sleep(lasts.unwrap_or_default()).await;
    }
    let all = names(objects).await;
    let with = |extension| all.iter().filter(move |name| name.extension() == Some(extension));
    let newest = with("checkpoint").filter(|name| {
        !with("checkpoint").any(|other| other > name && shard_of(other) == shard_of(name))
    });
    let victims: Vec<_> = match damage {
        TableDamage::CheckpointLost | TableDamage::CheckpointDamaged => newest.collect(),
        TableDamage::AllLost | TableDamage::RolledBack => all.iter().collect(),
        _ => with("sorted").collect(),
    };
    sim.state().record.tables_damaged += victims.len();
    for name in victims {
        let mut bytes = Vec::from(read(objects, name).await);
        match damage {
            TableDamage::FilesDamaged => bytes[9] ^= 1,
            TableDamage::CheckpointDamaged => *bytes.last_mut().expect("it is not empty") ^= 1,
            TableDamage::FilesCutShort => bytes.truncate(bytes.len() - 1),
            _ => bytes.clear(),
        }
        match bytes.is_empty() {
            true => objects.delete(name).await.expect("memory does not fail"),
            false => _ = objects.put(name, bytes.into()).await.expect("memory does not fail"),
        }
    }
    if damage == TableDamage::RolledBack {
        for name in names(&before).await {
            let bytes = read(&before, &name).await;
            objects.put(&name, bytes.into()).await.expect("memory does not fail");
        }
    }
}

async fn read(objects: &InMemory, name: &Path) -> bytes::Bytes {
    objects.get(name).await.expect("it was listed").bytes().await.expect("memory does not fail")
}

/// The first window of the sharding that an object belongs to, and the number of its shard.
fn shard_of(name: &Path) -> (WindowId, u32) {
    let numbers = name.as_ref().split('/').nth(1).and_then(|folder| folder.split_once('-'));
    let (since, shard) = numbers.expect("each shard has a folder");
    (WindowId(since.parse().expect("it is a window")), shard.parse().expect("it is a shard"))
}

/// Judges the folder of `name`, which a node has just created or deleted. While any takeover can need that
/// folder, it must keep its newest checkpoint and all that this lists.
pub async fn note_change(sim: &Sim, name: &Path, is_deleted: bool) {
    let store = Store::new(Arc::new(sim.objects.clone()));
    let (since, shard) = shard_of(name);
    if !is_deleted && name.extension() == Some("checkpoint") {
        let names = names(&sim.objects).await.iter().map(Path::to_string).collect();
        sim.state().record.saved_tables = names;
        let newest = store.table(Sharding { since, count: 0 }, shard).newest().await;
        let TableCheckpoint { unknown_before: lost, files, .. } =
            newest.expect("memory does not fail");
        let rows = files.iter().filter(|it| it.kind == IndexKind::Rows);
        let record = &mut sim.state().record;
        record.postings_lost.extend((lost != Default::default()).then_some(lost));
        record.saved_rows_bytes =
            record.saved_rows_bytes.max(rows.map(|it| u64::from(it.index.end)).sum());
    }
    if sim.state().record.tables_damaged > 0 || is_superseded(&store, since).await {
        return;
    }
    let folder = store.table(Sharding { since, count: 0 }, shard);
    let newest = folder.newest().await.expect("memory does not fail");
    let number = name.filename().and_then(|it| it.strip_suffix(".checkpoint")?.parse().ok());
    let mut is_whole = !is_deleted || number < Some(newest.number);
    for file in &newest.files {
        is_whole &= folder.read(file, file.index.clone()).await.is_ok();
    }
    if !is_whole {
        let detail = format!("at {:?}, after a change of {name}", sim.now());
        sim.state().record.deletions.offences.push(("the_newest_checkpoint_is_whole", detail));
    }
}

/// Whether the last window is finished, or every shard of a sharding that began after the window `since` has a
/// checkpoint.
async fn is_superseded(store: &Store, since: WindowId) -> bool {
    let plan = store.latest_plan().await.expect("memory does not fail");
    let Some((plan, table)) = plan.as_ref().and_then(|it| Some((it, it.table.as_ref()?))) else {
        return false;
    };
    let mut is_finished = plan.is_last();
    for shard in plan.shards() {
        is_finished &= store.has_part(plan.window, shard).await.expect("memory does not fail");
    }
    if is_finished {
        return true;
    }
    for sharding in table.earlier_sharding.into_iter().chain([table.sharding]) {
        let mut is_saved = sharding.since > since;
        for shard in 0..sharding.count {
            is_saved &= store.table(sharding, shard).newest().await.is_ok_and(|it| it.number > 0);
        }
        if is_saved {
            return true;
        }
    }
    false
}
