//! What an operator does while the cluster runs: watch its nodes, let Kafka delete the records that the
//! leader has released, accept a gap when the cluster has halted on one, and change the settings.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use etg_core::planner::Progress;
use etg_core::{Gap, Position, StreamId, WindowId};
use etg_store::{Store, StoreError};
use tokio::time::sleep;

use super::process::Role;
use super::sim::Sim;
use crate::fault::Host;
use crate::world::settings_of;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Runs until all work is done.
pub async fn watch(sim: Arc<Sim>) {
    let (mut last_leaders, mut last_suspects, mut halts_seen) = Default::default();
    loop {
        sleep(LOOK_INTERVAL).await;
        if sim.state().has_ended {
            return;
        }
        let (mut leaders, mut suspects) = (BTreeSet::new(), BTreeSet::new());
        let processes = sim.state().processes.clone();
        for (host, process) in processes.into_iter().filter(|(_, process)| !process.is_paused()) {
            let (Host::Assembler(id), Role::Assembler(assembler, coordinator)) =
                (host, &process.role)
            else {
                continue;
            };
            leaders.extend(assembler.health().planning.map(|_| id));
            suspects.extend(assembler.suspected_collectors().into_iter().map(Host::Collector));
            suspects.extend(coordinator.suspected_assemblers().into_iter().map(Host::Assembler));
            assembler.progress().inspect(|progress| note_progress(&sim, progress));
        }
        let (now, halts) = (sim.now(), sim.state().record.halts.len());
        {
            let record = &mut sim.state().record;
            record.leaders.extend(leaders.difference(&last_leaders).map(|&id| (now, id)));
            record.suspects.extend(suspects.difference(&last_suspects).map(|&host| (now, host)));
            record.two_leaders_until =
                record.two_leaders_until.max((leaders.len() > 1).then_some(now));
        }
        (last_leaders, last_suspects) = (leaders, suspects);
        if std::mem::replace(&mut halts_seen, halts) < halts && sim.scenario.loses_records() {
            accept_gap(&sim).await.expect("memory does not fail");
        }
    }
}

/// Does what `etg reconfigure` does, at the times that the scenario gives.
pub async fn reconfigure(sim: Arc<Sim>) {
    let store = Store::new(Arc::new(sim.objects.clone()));
    let changes = sim.scenario.world.sdk_traffic.iter().flat_map(|traffic| &traffic.changes);
    for (revision, change) in (1..).zip(Vec::from_iter(changes)) {
        sleep(change.at.saturating_sub(sim.now())).await;
        tracing::info!("the operator requests {change:?}");
        let settings = settings_of(change.bounds, Some(change.hold));
        store.request_settings(revision, &settings).await.expect("memory does not fail");
    }
}

/// Records what a leader is waiting for, and deletes the records that it has released.
fn note_progress(sim: &Sim, progress: &Progress) {
    let (now, state) = (sim.now(), &mut *sim.state());
    let failures = progress.waits.iter().filter_map(|wait| wait.failure.as_ref());
    state.record.delays.extend(failures.map(|failure| (now, failure.cause)));
    if !sim.scenario.deletes_released_records {
        return;
    }
    for (log_start, stream) in state.log_starts.iter_mut().zip(&progress.streams) {
        state.record.offsets_released += stream.needed_offset.saturating_sub(*log_start);
        *log_start = stream.needed_offset.max(*log_start);
    }
}

/// Does what `etg accept-gap` does.
async fn accept_gap(sim: &Sim) -> Result<(), StoreError> {
    let store = Store::new(Arc::new(sim.objects.clone()));
    let (accepted, mut gap, mut needed) =
        (store.gaps(&sim.manifest()).await?, Gap::default(), Vec::new());
    if let Some(latest) = store.latest_plan().await? {
        gap.window = latest.finished_below;
        while gap.window <= latest.window && is_finished(&store, gap.window).await? {
            gap.window = gap.window.next();
        }
        let oldest = store.existing_plan(gap.window.min(latest.window)).await?;
        needed.extend(oldest.streams.iter().map(|stream| stream.needed_from.offset));
        let position = latest.streams.iter().map(|stream| Position(stream.totals.positions)).max();
        (gap.time, gap.position) = (latest.time, position.unwrap_or_default());
    }
    let log_starts = sim.state().log_starts[..sim.scenario.world.streams_at(sim.now())].to_vec();
    for (stream, log_start) in (0..).map(StreamId).zip(log_starts) {
        let needed =
            needed.get(stream.index()).copied().unwrap_or(0).max(accepted.resume_at(stream));
        gap.resume_at.push(if needed < log_start { log_start } else { 0 });
    }
    if gap.resume_at.iter().any(|&offset| offset > 0) {
        tracing::info!("the operator accepts {gap:?}");
        store.accept_gap(&gap).await?;
        let now = sim.now();
        sim.state().record.gaps_accepted.push(now);
    }
    Ok(())
}

async fn is_finished(store: &Store, window: WindowId) -> Result<bool, StoreError> {
    let mut is_finished = true;
    for shard in store.existing_plan(window).await?.shards() {
        is_finished &= store.has_part(window, shard).await?;
    }
    Ok(is_finished)
}
