//! Gives each partition of the topic to one share, unless the shares [may interleave](super::Settings::may_interleave).
//!
//! Each share is a producer of its own. If two wrote to one partition, the records of one would lie between the pieces of the
//! other's large trace. So the shares divide the partitions that the topic had when the export was first divided. That number
//! never changes, as shares are at different checkpoints, and a trace that changed its share would be sent twice or never.
//!
//! The topic may grow all the same. With a multiple of that number, each partition still has the traces of one share.

use etg_store::{ExporterTag, StoreError};
use tracing::warn;

use crate::ExportError;
use crate::reading::Source;
use crate::trace::kafka_partition;

/// Warns if `topic` has more partitions `now` than at the export's last session.
pub async fn note_growth(source: &Source, topic: &str, now: u32) -> Result<(), StoreError> {
    let (Source { store, exporter, .. }, tag) = (source, ExporterTag::Partitions);
    let before = store.exporter_tag(exporter, tag).await?;
    if let Some(before) = before.filter(|&it| it < now) {
        warn!(
            "{topic} has grown from {before} to {now} partitions, so the late records of earlier traces may be in \
             other partitions than those traces"
        );
    }
    if before == Some(now) { Ok(()) } else { store.set_exporter_tag(exporter, tag, now).await }
}

/// How many partitions a share writes to.
#[derive(Clone, Copy)]
pub struct Partitions(u32);

impl Partitions {
    /// For a `topic` that has so many partitions `now`, of an export that was divided when it had `divided`.
    pub fn new(topic: &str, now: u32, divided: u32) -> Result<Self, ExportError> {
        let used = now - now % divided;
        if used == 0 {
            return Err(ExportError::Refused(format!(
                "{topic} has {now} partitions, but this export's shares were made for {divided}; add partitions"
            )));
        } else if used < now {
            warn!(
                "only {used} of the {now} partitions of {topic} are used, as this export's shares need a multiple of {divided}"
            );
        }
        Ok(Self(used))
    }

    pub fn of_trace(self, id: &str) -> i32 {
        kafka_partition(id, self.0) as i32
    }
}
