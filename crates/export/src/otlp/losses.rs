//! Whether an export lacks spans, which decides its exit code in every later run.
//!
//! A share's checkpoint says so too. But spans that were set aside are lost between two checkpoints, and another process may
//! supersede a checkpoint without knowing of a loss. So the export has tags in the store, which are only ever set.

use etg_store::{ExporterName, ExporterTag, Store, StoreError};

use crate::sharing::Job;

/// What a finished export lacks.
#[derive(Clone, Copy, Default)]
pub struct Losses {
    /// How many spans the receiver has dropped from requests that it accepted, in this run.
    pub rejected_spans: u64,
    /// Whether that has happened in any run.
    pub has_rejections: bool,
    /// Whether that has happened, or retention has deleted traces before they were accepted.
    pub has_any: bool,
}

impl Losses {
    /// These losses, and those that any process of the export `name` has [recorded](record).
    pub(super) async fn and_recorded(
        self,
        store: &Store,
        name: &ExporterName,
    ) -> Result<Self, StoreError> {
        let is_set = async |tag| store.exporter_tag(name, tag).await.map(|it| it.is_some());
        let has_rejections = self.has_rejections || is_set(ExporterTag::HasRejections).await?;
        let has_any = self.has_any || has_rejections || is_set(ExporterTag::HasLosses).await?;
        Ok(Self { has_rejections, has_any, ..self })
    }
}

/// Sets the tag for each kind of loss that the share of `job` has had in this process.
pub async fn record(Job { source, health, .. }: &Job) -> Result<(), StoreError> {
    for (tag, applies) in [
        (ExporterTag::HasRejections, health.rejected_spans() > 0),
        (ExporterTag::HasLosses, health.has_lost_traces()),
    ] {
        if applies && source.store.exporter_tag(&source.exporter, tag).await?.is_none() {
            source.store.set_exporter_tag(&source.exporter, tag, 1).await?;
        }
    }
    Ok(())
}
