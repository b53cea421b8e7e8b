//! Segments and parts that are lost while the cluster runs, and how an operator gives them up.

use std::sync::Arc;

use etg_span::Shard;
use etg_store::{ProposedGap, Store, StoreError};
use etg_stream::StreamId;
use fastrand::Rng;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tracing::info;

use super::log_bucket::{faultless, note_segment, segment_of};
use super::sim::Sim;
use crate::record::window_of;

async fn names(objects: &impl ObjectStore, folder: &str) -> Vec<Path> {
    let names = objects.list(Some(&folder.into())).map_ok(|object| object.location);
    names.try_collect().await.expect("memory does not fail")
}

/// Deletes or damages the newest segments of a slot, one of its others, or all.
pub async fn lose_segments(sim: &Sim, seed: u64) {
    let (rng, mut all) = (&mut Rng::with_seed(seed), names(&sim.log_objects, "segments").await);
    let Some((slot, _)) = rng.choice(&all).and_then(segment_of) else { return };
    all.retain(|name| segment_of(name).is_some_and(|it| it.0 == slot));
    let one = rng.usize(..all.len());
    let victims = match rng.u8(..4) {
        0 => &all[all.len().saturating_sub(rng.usize(1..4))..],
        1 => &all[..],
        _ => &all[one..=one],
    };
    let is_deleted = rng.bool();
    info!("{victims:?} are {}", if is_deleted { "deleted" } else { "damaged" });
    sim.state().lost_segments.extend(victims.iter().filter(|_| is_deleted).filter_map(segment_of));
    for name in victims {
        match is_deleted {
            true => sim.log_objects.delete(name).await.expect("memory does not fail"),
            false => _ = sim.log_objects.put(name, "damaged".into()).await,
        }
    }
}

/// Does what `etg accept-gap` does for a log of requests.
pub async fn give_up_segments(sim: &Sim) -> Result<(), StoreError> {
    let (store, log) = (Store::new(Arc::new(sim.objects.clone())), faultless(&sim.log_objects));
    let damage = log.find_damage_for(&store, &sim.manifest()).await?;
    let missing = (0..).map(StreamId).zip(&damage).flat_map(|(slot, damage)| {
        let ranges = std::iter::once(0..damage.floor).chain(damage.lost.iter().cloned());
        ranges.map(move |range| (slot, range))
    });
    let missing = Vec::from_iter(missing);
    if let Some(ProposedGap { gap, .. }) = store.propose_gap(&sim.manifest(), missing).await? {
        info!("the operator accepts {gap:?}");
        // A request that has got the number of a planned segment enters the log only as its copy.
        let copied = log.rescue(&damage).await?.copied;
        let copies = sim.log_objects.list(Some(&"segments".into())).try_collect::<Vec<_>>().await?;
        for copy in &copies[copies.len() - copied as usize..] {
            note_segment(sim, segment_of(&copy.location).expect("it is a segment"), copy.size)
                .await;
        }
        store.accept_gap(&gap).await?;
        let now = sim.now();
        sim.state().record.gaps_accepted.push(now);
    }
    let is_mended = |&(slot, number): &(u32, u64)| {
        damage.get(slot as usize).is_some_and(|it| it.lost.iter().any(|it| it.contains(&number)))
    };
    sim.state().lost_segments.retain(|it| !is_mended(it));
    log.mend(1, &damage).await.map(drop)
}

/// Destroys one of the last parts that the follower has passed.
pub async fn lose_part(sim: &Sim, seed: u64) {
    let Some(&(reading, _)) = sim.state().record.windows.last() else { return };
    let mut parts = names(&sim.objects, "windows").await;
    parts.retain(|it| it.extension() == Some("part") && window_of(it) < Some(reading));
    let Some(name) = parts.iter().rev().nth(seed as usize % 6) else { return };
    info!("{name} is destroyed");
    sim.objects.put(name, "damaged".into()).await.expect("memory does not fail");
    let shard = name.filename().and_then(|it| it.split(['-', '.']).nth(1)?.parse().ok());
    sim.state().lost_parts.extend(window_of(name).zip(shard));
    sim.state().record.destroyed_part = window_of(name).zip(shard);
}

/// Gives the destroyed parts up, as if they could not be rebuilt. Only what is declared lost may be missing.
pub async fn give_up_parts(sim: &Sim) -> Result<(), StoreError> {
    let store = Store::new(Arc::new(sim.objects.clone()));
    let lost = std::mem::take(&mut sim.state().lost_parts);
    for (window, shard) in lost {
        let plan = store.existing_plan(window).await?;
        let shard = Shard::new(shard, plan.shards).expect("the plan has this shard");
        let placeholder = store.placeholder_for(&sim.manifest(), &plan, shard).await?;
        let loss = placeholder.loss;
        info!("the operator gives up a part of window {window}, with {loss}");
        store.give_up(&plan, placeholder).await?;
        let (now, record) = (sim.now(), &mut sim.state().record);
        record.parts_given_up += 1;
        record.gaps_accepted.extend(loss.held_traces.then_some(now));
    }
    Ok(())
}
