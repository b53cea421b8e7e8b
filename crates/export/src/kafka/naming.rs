//! The names of exports that the user has not named.
//!
//! Such an export is named after its topic. If that name belongs to an export to another cluster, for which retention still
//! waits, the newcomer moves to a [name apart](name_apart). Retention would otherwise follow only the exporter that has run last.
//! An exporter also moves if it finds itself displaced. Every later process with its target adopts the new name.
//!
//! The checkpoint is in Kafka, and so outlives any name. The [routes](route_folders) that go with it must do so too.

use etg_core::Version;
use etg_store::{ExporterName, ExporterTag, Store, StoreError};
use rdkafka::error::KafkaError::{ClientConfig, ClientCreation};
use tracing::warn;

use super::failure::Failure;
use super::settings::Settings;
use super::topics::Topics;
use crate::routing::Folders;
use crate::unavailable::retry_while_unavailable;

fn prefix(topic: &str) -> String {
    format!("{topic}.at-")
}

/// The name of an export to `topic` that only processes with this `target` have.
pub fn name_apart(topic: &str, target: u32) -> String {
    format!("{}{target:08x}", prefix(topic))
}

/// The name under which an export starts. This waits for Kafka only if some export to such a topic has moved.
pub async fn default_name(store: &Store, settings: &Settings) -> Result<String, StoreError> {
    let (topic, prefix) = (&settings.topic, prefix(&settings.topic));
    let mut moved = retry_while_unavailable(async || store.exporters().await).await?;
    moved.retain(|it| matches!(it, ExporterName::Kafka(name) if name.starts_with(&prefix)));
    while !moved.is_empty() {
        match Topics::look(settings).map(|it| name_apart(topic, it.identity().target)) {
            Ok(name) if moved.contains(&ExporterName::Kafka(name.clone())) => return Ok(name),
            // The export itself reports wrong settings, without quoting their values.
            Ok(_)
            | Err(Failure::Kafka(ClientConfig(..) | ClientCreation(_)) | Failure::Fatal(_)) => {
                break;
            }
            Err(failure) => warn!("trying again in a while: {failure}"),
        }
        tokio::time::sleep(settings.takeover).await;
    }
    Ok(topic.clone())
}

/// Where an export to `target` keeps the traces that its condition has chosen: in a folder that is named after that target.
///
/// Up to version 15, exporters kept them under their names. So those of the names that the export may have had are read too, and
/// its present one is written for as long as such an exporter may go on from here.
pub async fn route_folders(
    store: &Store,
    settings: &Settings,
    target: u32,
) -> Result<Folders, StoreError> {
    let Settings { name, topic, .. } = settings;
    let own = ExporterName::Kafka(format!("{topic}.routes-{target:08x}"));
    let mut folders = Folders { own: vec![own], earlier: Vec::new() };
    for exporter in store.exporters().await? {
        let ExporterName::Kafka(other) = &exporter else { continue };
        if other == name && store.version() < Some(Version::V16) {
            folders.own.push(exporter);
        } else if (other == name
            || other == topic && *name == name_apart(topic, target)
            || store.exporter_tag(&exporter, ExporterTag::Target).await? == Some(target))
            && !store.routed_groups(&exporter).await?.is_empty()
        {
            folders.earlier.push(exporter);
        }
    }
    Ok(folders)
}
