//! Keeps a store's settings in step with the exporters that send traces before their release.
//!
//! The table makes [early pieces](etg_core::SentEarly) only while the settings say so. They say so while some exporter that is
//! expected to run has `--early`. A piece is sent before any verdict on its trace, so nothing may leave error traces out meanwhile.
//! Revisions are created only if they are absent, so of an exporter and an `etg reconfigure` that conflict, the later is refused.

use etg_core::Settings;
use etg_store::{ExporterName, Manifest, SettingsOrigin, Store, StoreError};
use etg_synopsis::Analyser;
use tracing::info;

use crate::ExportError;
use crate::unavailable::retry_while_unavailable;

/// What in `settings` leaves error traces out of exports.
fn conflict(settings: &Settings) -> Option<&'static str> {
    let analyser = Analyser::of(&settings.analysis).ok();
    let can_drop = analyser.is_some_and(|it| it.policies().is_some_and(|it| it.can_drop()));
    let limit = settings.analysis.export_limit.map(|_| "--export-limit");
    limit.or(can_drop.then_some("a `drop` policy"))
}

/// The number of the next revision, and the settings of the last.
async fn newest(store: &Store, manifest: &Manifest) -> Result<(u64, Settings), StoreError> {
    let newest = retry_while_unavailable(async || store.newest_settings(0).await).await?;
    Ok(newest.map_or((1, manifest.settings.clone()), |(number, it)| (number + 1, it)))
}

/// Fails if the settings of `store` allow no exporter with `--early`.
pub(crate) async fn check(store: &Store, manifest: &Manifest) -> Result<(), ExportError> {
    let Some(conflict) = conflict(&newest(store, manifest).await?.1) else { return Ok(()) };
    Err(ExportError::Refused(format!(
        "--early cannot be used while the store has {conflict}, which judges only whole traces; \
         remove that with `etg reconfigure`, or export without --early"
    )))
}

/// The `settings` for a new revision, with early pieces if an exporter wants them. Fails if they conflict with that exporter.
pub async fn fitted(settings: Settings, store: &Store) -> Result<Settings, ExportError> {
    if store.has_ended().await? {
        return Ok(settings);
    }
    let exporters = store.early_exporters().await?;
    match exporters.first().zip(conflict(&settings)) {
        None => Ok(Settings { exports_early: !exporters.is_empty(), ..settings }),
        Some((exporter, conflict)) => Err(ExportError::Refused(format!(
            "{conflict} cannot be used while the exporter {exporter} has --early; start it without \
             that flag, or stop it and run `etg status --forget {exporter}`"
        ))),
    }
}

/// Records whether the registered `exporter` has `--early`, and brings the settings into line.
pub(crate) async fn declare(
    store: &Store,
    manifest: &Manifest,
    exporter: &ExporterName,
    is_early: bool,
) -> Result<(), ExportError> {
    let set = async |is_early| {
        retry_while_unavailable(async || store.set_early(exporter, is_early).await).await
    };
    if !set(is_early).await? && !is_early {
        return Ok(());
    }
    let aligned = align(store, manifest).await;
    if matches!(aligned, Err(ExportError::Refused(_))) {
        set(false).await?;
    }
    aligned
}

/// Appends revisions until the settings have early pieces just if some exporter wants them.
pub async fn align(store: &Store, manifest: &Manifest) -> Result<(), ExportError> {
    loop {
        let (revision, current) = newest(store, manifest).await?;
        let attempt = async || {
            let settings = match fitted(current.clone(), store).await {
                Err(ExportError::Store(error)) => return Err(error),
                Err(refusal) => return Ok(Some(Err(refusal))),
                Ok(settings) if settings == current => return Ok(Some(Ok(()))),
                Ok(settings) => settings,
            };
            if store.request_settings_from(SettingsOrigin::Flags, revision, &settings).await? {
                let state = if settings.exports_early { "on" } else { "off" };
                info!(
                    "revision {revision} of the settings turns early pieces of held traces {state}"
                );
            }
            Ok(None)
        };
        if let Some(outcome) = retry_while_unavailable(attempt).await? {
            return outcome;
        }
    }
}
