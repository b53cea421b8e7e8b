//! Whether an export lacks spans, which decides its exit code in every later run.
//!
//! A share's checkpoint says so too. But spans that were set aside are lost between two checkpoints, and another process may
//! supersede a checkpoint without knowing of a loss. So the export has tags in the store, which are only ever set.

use etg_store::{ExporterName, ExporterTag, Store, StoreError};

use super::backlog::Stretch;
use crate::health::ShareHealth;
use crate::position::Position;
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

/// What a share has lost from its backlog since its reader was started, which does not know of that.
#[derive(Default)]
pub struct BacklogLosses {
    spans: u64,
    /// How many stretches with an estimated size have had gaps, and the sum of those sizes.
    estimates: u64,
    estimated_spans: u64,
}

impl BacklogLosses {
    /// Notes a reading of `stretch`, which has failed to find so many `missing` spans, and `has_gaps` or not.
    pub fn add_reread(
        &mut self,
        stretch: &Stretch,
        (missing, has_gaps): (u64, bool),
        health: &ShareHealth,
    ) {
        if !stretch.terms.is_estimate && missing > 0 {
            health.count_expired(missing);
            self.spans += missing;
        } else if stretch.terms.is_estimate && has_gaps {
            health.count_skipped(None);
            self.estimates += 1;
            self.estimated_spans += stretch.spans;
        }
    }

    /// Moves all of `other` here.
    pub fn take_over(&mut self, other: &mut Self) {
        let Self { spans, estimates, estimated_spans } = std::mem::take(other);
        self.spans += spans;
        self.estimates += estimates;
        self.estimated_spans += estimated_spans;
    }

    /// The reader's `position` with these losses.
    pub fn applied_to(&self, mut position: Position) -> Position {
        let loss = &mut position.loss;
        loss.refused_spans += self.spans;
        loss.uncounted_skips += self.estimates;
        loss.uncounted_max = loss.uncounted_max.saturating_add(self.estimated_spans);
        position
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
