//! How far an export to OTLP is, and where one of its shares resumes.

use std::collections::BTreeSet;

use etg_core::WindowId;
use etg_store::{Checkpoint, ExporterName, Manifest, Share, Store, StoreError};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::backlog::{Backlog, Terms};
use super::mending::Mending;
use super::tenants::Ledger;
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
    /// With `tenants`, this is only their [cover](Ledger::cover).
    pub backlog: Backlog,
    /// It is there if requests name their tenants.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenants: Option<Ledger>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mending: Option<Mending>,
    /// The names of the objects in which early pieces are set aside, by which a later run notices that one is lost.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pieces_set_aside: Vec<String>,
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
            tenants: None,
            mending: None,
            pieces_set_aside: Vec::new(),
            has_losses: false,
            has_rejections: false,
        })
    }

    /// Notes that early pieces are lost, of which these are the first and the last window.
    pub fn lose_pieces(&mut self, windows: (WindowId, WindowId)) {
        let (first, last) = windows;
        warn!(
            "early pieces of the windows {} to {} may be lost, so their spans are sent again with their released traces",
            first.0, last.0
        );
        self.mending = Some(Mending::after_loss(self.mending, windows));
    }

    /// The same progress for an export whose requests name tenants, or do not.
    pub fn for_tenants(mut self, names_tenants: bool) -> Self {
        match (names_tenants, self.tenants.take()) {
            (false, None) => {}
            (false, Some(ledger)) => self.backlog = ledger.into_backlog(),
            (true, ledger) => {
                let common = std::mem::take(&mut self.backlog);
                let ledger = ledger.unwrap_or(Ledger { common, ..Ledger::default() });
                (self.backlog, self.tenants) = (ledger.cover(), Some(ledger));
            }
        }
        self
    }

    fn change_terms(&mut self, change: impl Fn(&mut Terms)) {
        self.backlog.change_terms(&change);
        self.tenants.iter_mut().for_each(|it| it.change_terms(&change));
    }

    /// The oldest place that retention keeps for it.
    pub fn oldest_needed(&self) -> Checkpoint {
        let starts =
            self.backlog.pinned().map(|it| it.start).chain(self.mending.map(|it| it.start));
        starts.fold(self.position.checkpoint, Ord::min)
    }

    /// Whether it is as `etg migrate` wrote it. The old store did not record who has got the spans before its position.
    pub fn is_migrated(&self) -> bool {
        (self.target, self.spans_read) == (0, 0)
    }

    /// That of each share of the export `name` that has sent anything of this store. A first attempt with a wrong token or
    /// path has only registered, and does not count.
    pub async fn begun(store: &Store, name: &ExporterName) -> Result<Vec<Self>, StoreError> {
        let mut shares = BTreeSet::from_iter(Share::all(store.share_count(name, 1).await?));
        let mut begun = Vec::new();
        while let Some(share) = shares.pop_last() {
            match Registration::<Self>::open(store, name, share).await?.saved {
                None => shares.extend(share.parent()),
                Some(Self { spans_read: 0, .. }) => {}
                Some(saved) => match store.check_history(&saved.position.history).await {
                    Err(StoreError::Diverged(_)) => {}
                    checked => begun.push(checked.map(|()| saved)?),
                },
            }
        }
        Ok(begun)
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
                // Each half finds its own spans in the same places.
                saved.change_terms(|it| it.is_estimate = true);
            }
            // What an earlier selection has chosen is not judged again.
            if let Some(earlier) =
                saved.position.selection.filter(|&it| it != source.router.selection.hash())
            {
                saved.change_terms(|it| {
                    (it.selection, it.is_estimate) = (it.selection.or(Some(earlier)), true)
                });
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
