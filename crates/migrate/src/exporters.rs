//! Lets the exporters to OTLP go on where they stood. An exporter to Kafka keeps its checkpoint in a topic instead.

use anyhow::Result;
use etg_store::{CheckpointLog, ExporterName, History, Manifest, Store};
use serde_json::json;

use crate::old::OldStore;
use crate::windows::Windows;

/// Gives each old exporter a checkpoint at the same trace in the `windows` that were copied.
pub async fn copy_checkpoints(
    old: &OldStore,
    windows: &Windows<'_>,
    store: &Store,
    manifest: &Manifest,
) -> Result<()> {
    for (name, checkpoint) in old.export_checkpoints().await? {
        let position =
            json!({"checkpoint": windows.translate(checkpoint), "history": History::new(manifest)});
        // The form of version 10, which every release reads. Its target is unknown, so an exporter goes on from it only with `--name`.
        let progress = json!({"position": position, "target": 0, "spans_read": 0, "backlog": [], "has_losses": false});
        // `etg up --forward-to` had the default name HOST-PORT too, and now has one of its own.
        let has_port = name.rsplit_once('-').is_some_and(|it| it.1.parse::<u16>().is_ok());
        let of_forwarder = has_port.then(|| format!("forward-{name}"));
        for exporter in of_forwarder.into_iter().chain([name]).map(ExporterName::Otlp) {
            let (mut log, _) = CheckpointLog::open::<()>(store, exporter.folder()).await?;
            while !log.try_save(&progress).await? {}
            // Old stores did not tell which exporters were still in use, so retention waits only for those that start again.
            store.retire(&exporter).await?;
        }
    }
    Ok(())
}
