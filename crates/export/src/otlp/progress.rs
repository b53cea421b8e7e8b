//! How far an export to OTLP is, and where one of its shares resumes.

use std::collections::BTreeSet;

use etg_store::{ExporterName, Manifest, Share, Store, StoreError};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::backlog::Backlog;
use crate::loss::Loss;
use crate::position::Position;
use crate::reading::Source;
use crate::registration::Registration;
use crate::unavailable::retry_while_unavailable;

/// What the exporter saves in the store.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The [`Target::fingerprint`] of the receiver.
    pub target: u32,
    /// Every span before this was accepted, is set aside, or is in the backlog.
    pub position: Position,
    pub spans_read: u64,
    pub backlog: Backlog,
    /// Whether some spans will never arrive, because the receiver has dropped them or the store has deleted them.
    pub has_losses: bool,
    /// Whether the receiver has dropped some.
    #[serde(default)]
    pub has_rejections: bool,
}

impl Progress {
    pub async fn first(
        store: &Store,
        manifest: &Manifest,
        target: u32,
    ) -> Result<Self, StoreError> {
        let position = Position::oldest(store, manifest).await?;
        Ok(Self {
            target,
            position,
            spans_read: 0,
            backlog: Backlog::default(),
            has_losses: false,
            has_rejections: false,
        })
    }

    /// Whether it is as `etg migrate` wrote it. The old store did not record who has got the spans before its position.
    pub fn is_migrated(&self) -> bool {
        (self.target, self.spans_read) == (0, 0)
    }

    /// The targets to which the shares of the export `name` have sent anything of this store. A first attempt with a wrong
    /// token or path has only registered, and does not count.
    pub async fn targets_begun(store: &Store, name: &ExporterName) -> Result<Vec<u32>, StoreError> {
        let mut shares = BTreeSet::from_iter(Share::all(store.share_count(name, 1).await?));
        let mut targets = Vec::new();
        while let Some(share) = shares.pop_last() {
            match Registration::<Self>::open(store, name, share).await?.saved {
                None => shares.extend(share.parent()),
                Some(Self { spans_read: 0, .. }) => {}
                Some(saved) => match store.check_history(&saved.position.history).await {
                    Err(StoreError::Diverged(_)) => {}
                    checked => targets.push(checked.map(|()| saved.target)?),
                },
            }
        }
        Ok(targets)
    }

    /// The progress of the share, or else of the one that it was cut from. If the export cannot go on from that, it begins anew.
    pub async fn resume(
        source: &Source,
        name: &ExporterName,
        target: u32,
    ) -> Result<Self, StoreError> {
        let Source { store, manifest, share, .. } = source;
        for ancestor in share.lineage() {
            let open = async || Registration::<Self>::open(store, name, ancestor).await;
            let Some(mut saved) = retry_while_unavailable(open).await?.saved else { continue };
            if ancestor != *share {
                saved.position.loss = Loss::default();
                // A backlog counts the spans of its own share, so a half goes back to where that begins.
                if let Some(start) = std::mem::take(&mut saved.backlog).start() {
                    (saved.position.checkpoint, saved.position.output_before_min) = (start, 0);
                }
            }
            match saved.position.checked(source).await {
                Err(error @ StoreError::Diverged(_)) => {
                    warn!("the export starts again from the oldest trace, because {error}");
                    break;
                }
                position => return Ok(Self { position: position?, ..saved }),
            }
        }
        let first =
            retry_while_unavailable(async || Self::first(store, manifest, target).await).await?;
        Ok(Self { position: first.position.checked(source).await?, ..first })
    }
}
