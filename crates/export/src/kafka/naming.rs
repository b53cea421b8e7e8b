//! The names of exports that the user has not named.
//!
//! Such an export is named after its topic. If that name belongs to an export to another cluster, for which retention still
//! waits, the newcomer moves to a [name apart](name_apart). Retention would otherwise follow only the exporter that has run last.
//! An exporter also moves if it finds itself displaced. Every later process with its target adopts the new name.

use etg_store::{ExporterName, Store, StoreError};
use rdkafka::error::KafkaError::{ClientConfig, ClientCreation};
use tracing::warn;

use super::failure::Failure;
use super::settings::Settings;
use super::topics::Topics;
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
