//! Makes a current store from one of versions 1, 2 or 5, which no node can open. [`migrate`] only reads the old store.
//!
//! 1. **The output is copied**: each old part that has traces or late records becomes one new window, so their order stays.
//!    A part that was given up keeps saying so, and `exporters` go on from the same trace.
//! 2. **What was not output yet is left to the engine.** The new store's last plan says that the streams were read up to where
//!    the old store still needed them. So the next cluster reads the old lookback again, and finds the held traces whole. A log
//!    of requests is copied from that point on, together with the spans that only the saved rows of held traces have.
//! 3. **What the old store has decided stands.** With OTLP and a reach in time, the new parts have the records by which the
//!    engine knows copies of spans. The manifest has the rest: see [`Migrated`](etg_store::Migrated).
//! 4. **The log of settings is copied**, so the next leader adopts a change that was not in force yet, as the old one would have.
//!
//! The manifest is written last, so no command takes an interrupted migration for a store.
//!
//! `old` reads the three formats, `output` copies the parts, and `windows` writes them. `inheritance` deals with the traces
//! that were under way, and `requests` writes the new log.

mod exporters;
mod inheritance;
mod old;
mod output;
mod requests;
mod windows;

use anyhow::{Context, Result, ensure};
use etg_core::{Gap, Revision, Settings, WindowId};
use etg_store::{Location, LogOrigin, Manifest, Store};
use futures::TryStreamExt;

use crate::inheritance::Inheritance;
use crate::old::OldStore;
use crate::requests::NewLog;
use crate::windows::Windows;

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
    let (mut manifest, settings_log) =
        (old.current_manifest(getrandom::u64()?), old.settings_log().await?);
    for (revision, settings) in (0..).zip(&settings_log).skip(1) {
        store.request_settings(revision, settings).await?;
    }
    let mut logs = None;
    if let Some(old_log) = old_log {
        let (_, new_log) = logs.insert((old_log, NewLog::create(to).await?));
        (manifest.log, manifest.streams) = (Some(new_log.origin), vec![LogOrigin::stream_name(0)]);
    }

    let mut windows = Windows::new(&store, &manifest);
    let copied = output::copy(&old, &mut windows).await?;
    exporters::copy_checkpoints(&old, &windows, &store, &manifest).await?;
    let (mut handover, gaps) = (old.handover(&copied.standing).await?, old.gaps().await?);
    let (mut inheritance, mut requests) = (Inheritance::new(&old, &copied, &handover).await?, 0);
    if let Some((old_log, new_log)) = &logs {
        requests = inheritance.copy_log((old_log, &gaps), &handover, (new_log, to)).await?;
        handover = handover.for_new_log();
    } else {
        inheritance.mark_dropped().await?;
    }
    let (plan, settings) = (copied.standing.plan(), settings_log[settings_log.len() - 1].clone());
    let migrated = inheritance.finish(&manifest, &settings);
    let (number, removed_rules) =
        (plan.map_or(0, |it| it.revision.number), migrated.removed_rules.clone());
    let revision = Revision { number, removed_rules, ..Revision::default() };
    let last = windows.hand_over(&handover, old.settings_of(plan), revision).await?;
    if copied.given_up_parts > 0 || !gaps.is_empty() {
        store.note_given_up().await?;
    }
    keep_near_gaps(
        &store,
        &manifest,
        gaps,
        (last.window, plan.map_or(0, |it| it.looks_back_from())),
    )
    .await?;
    ensure!(
        old.is_unchanged().await?,
        "{from} has changed meanwhile; stop all its nodes, delete {to}, and run this again"
    );
    let (migrated, node_secret) = (Some(migrated), Manifest::draw_node_secret()?);
    store.conclude_migration(&Manifest { migrated, node_secret, ..manifest }).await?;
    let (version, given_up_parts, has_ended) =
        (old.version, copied.given_up_parts, handover.has_ended);
    Ok(Outcome { version, settings, output: last.output, requests, given_up_parts, has_ended })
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
