//! Makes a current store from one of versions 1, 2 or 5, which no node can open. [`migrate`] only reads the old store.
//!
//! 1. **The output is copied**: each old part that has traces or late records becomes one new window, so their order stays.
//! 2. **What was not output yet is left to the engine.** The new store's last plan says that the streams were read up to where
//!    the old store's last finished window began to need them. So the next cluster reads the old lookback again, and finds
//!    the held traces whole. A log of requests is copied from that point on.
//! 3. **Nothing is output twice.** With OTLP and a reach in time, the new parts have the records by which the engine knows
//!    copies of spans. Otherwise the manifest says how far the old store had come: see [`Migrated`].
//!
//! The manifest is written last, so no command takes an interrupted migration for a store.
//!
//! `old` reads the three formats, `windows` writes the new plans and parts, and `requests` fills the new log.

mod old;
mod requests;
mod windows;

use anyhow::{Context, Result, ensure};
use etg_core::{Gap, Settings, WindowId};
use etg_span::{Format, TraceId};
use etg_store::{Location, LogOrigin, Manifest, Migrated, Section, Store};
use etg_stream::Position;
use futures::{StreamExt, TryStreamExt};

use crate::old::{OldPlan, OldStore};
use crate::windows::Windows;

/// Copies of a span count once for this long, so older parts need no records.
const RECORDS_MILLIS: u64 = 24 * 3_600_000;

/// What a migration has done.
#[derive(Debug)]
pub struct Outcome {
    /// The old store's version.
    pub version: u32,
    /// The new store's settings.
    pub settings: Settings,
    /// The traces and late records that were copied.
    pub output: etg_core::OutputCounts,
    /// How many requests were copied into the new log.
    pub requests: u64,
    /// How many of the old parts an operator had given up, with their traces.
    pub given_up_parts: u64,
    /// Whether the streams had ended, and all their traces were output.
    pub has_ended: bool,
}

/// Makes a store at `to` from the one at `from`. `from_log` is the old log of requests, if that is kept apart.
pub async fn migrate(
    from: &Location,
    from_log: Option<&Location>,
    to: &Location,
) -> Result<Outcome> {
    let old = OldStore::open(from).await?;
    let old_log = old.log(from, from_log).await?;
    let store = empty_store(to).await?;
    let newest = old.newest_plan().await?;
    let mut manifest = old.current_manifest(getrandom::u64()?, newest.as_ref());
    if old_log.is_some() {
        manifest.log = Some(requests::create_log(to).await?);
        manifest.streams = vec![LogOrigin::stream_name(0)];
    }

    let mut windows = Windows::new(&store, &manifest);
    let copied = copy_output(&old, newest.as_ref(), &mut windows).await?;
    let has_ended = old.has_ended().await?;
    let mut handover = old.handover(copied.finished.as_ref(), has_ended).await?;
    let (mut requests, gaps) = (0, old.gaps().await?);
    if let Some(old_log) = old_log {
        requests = requests::copy(&old_log, &handover.cursors, &gaps, to).await?;
        handover = handover.for_new_log();
    }
    let last = windows.hand_over(&handover).await?;
    let (output, reads_from) =
        (last.output, copied.finished.as_ref().map_or(0, |it| it.reads_from));
    keep_near_gaps(&store, &manifest, gaps, (last.window, reads_from)).await?;
    ensure!(
        old.is_unchanged().await?,
        "{from} has changed meanwhile; stop all its nodes, delete {to}, and run this again"
    );
    manifest.migrated = migrated(&manifest, &copied);
    store.conclude_migration(&manifest).await?;
    let (version, settings, given_up_parts) =
        (old.version, manifest.settings, copied.given_up_parts);
    Ok(Outcome { version, settings, output, requests, given_up_parts, has_ended })
}

/// A handle that writes to `location` although that has no manifest.
async fn empty_store(location: &Location) -> Result<Store> {
    let store = location.create().with_context(|| format!("cannot use {location}"))?;
    ensure!(
        store.objects().list(None).try_next().await?.is_none(),
        "{location} is not empty; give --store a new place, or delete what an interrupted migration has left there"
    );
    store.probe(getrandom::u64()?).await?;
    Ok(Store::new(store.objects()))
}

/// Has the old `gaps` mark traces from `window` on, if they lie near what entered after the old time `reads_from`.
async fn keep_near_gaps(
    store: &Store,
    manifest: &Manifest,
    gaps: Vec<Gap>,
    (window, reads_from): (WindowId, u64),
) -> Result<()> {
    let reach = manifest.settings.bounds.reach.millis;
    for Gap { lost, time, position, .. } in gaps {
        if reach.is_none_or(|reach| reads_from <= time.plus(reach).0) {
            // The new log numbers its segments anew.
            let lost = if manifest.log.is_some() { Vec::new() } else { lost };
            store.accept_gap(&Gap { lost, window, position, ..Gap::default() }).await?;
        }
    }
    Ok(())
}

/// How far the old output went.
#[derive(Default)]
struct Copied {
    /// The last window that has all its parts.
    finished: Option<OldPlan>,
    /// See [`Migrated::further`].
    further: Vec<(Vec<Position>, Vec<TraceId>)>,
    given_up_parts: u64,
}

/// Copies all that a reader of the old store sees, which is every part before the first that is missing.
async fn copy_output(
    old: &OldStore,
    newest: Option<&OldPlan>,
    windows: &mut Windows<'_>,
) -> Result<Copied> {
    let mut copied = Copied::default();
    let Some(newest) = newest else { return Ok(copied) };
    let is_in_time = old.current_manifest(0, Some(newest)).settings.bounds.reach.millis.is_some();
    let mut plans = old.retained_plans().boxed_local();
    while let Some(plan) = plans.try_next().await? {
        let needs_records = plan.window >= newest.first_plan_needed
            || plan.time.saturating_add(RECORDS_MILLIS) >= newest.time;
        let mut parts = old.parts(&plan).boxed_local();
        while let Some(part) = parts.try_next().await? {
            let Some(part) = part else {
                ensure!(
                    plan.window >= newest.finished_below && !old.has_ended().await?,
                    old::damage(&format!("a part of window {}", plan.window), "missing")
                );
                return Ok(copied);
            };
            copied.given_up_parts += u64::from(part.is_given_up());
            let ids = windows.copy(part, &plan, needs_records).await?;
            for ids in ids.chunk_by(|a, b| a.0 == b.0) {
                let until = plan.output_until(is_in_time, ids[0].0);
                copied.further.push((until, ids.iter().map(|it| it.1).collect()));
            }
        }
        drop(parts);
        let all_until = plan.output_until(is_in_time, Section::Late);
        copied
            .further
            .retain(|(until, _)| until.iter().zip(&all_until).any(|(own, all)| own > all));
        copied.finished = Some(plan);
    }
    Ok(copied)
}

/// What keeps the engine from repeating the old output, unless it recognises that by its records.
fn migrated(manifest: &Manifest, copied: &Copied) -> Option<Migrated> {
    let is_in_time = manifest.settings.bounds.reach.millis.is_some();
    let until = copied.finished.as_ref().map(|it| it.output_until(is_in_time, Section::Late));
    let further = copied
        .further
        .iter()
        .map(|(until, ids)| (until.clone(), ids.iter().map(TraceId::to_string).collect()));
    (!is_in_time || manifest.input == Format::Lines)
        .then(|| Migrated { until: until.unwrap_or_default(), further: further.collect() })
}
