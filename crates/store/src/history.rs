//! Tells a reader that the store is no longer the one that it has been reading.
//!
//! A [`Checkpoint`](crate::Checkpoint) is only a window's number and a place in that window. A new store in the
//! old one's place uses the same numbers for other traces. So does a store that was put back from a backup,
//! which even keeps its ID. A reader that went on at its checkpoint would skip traces in silence. So it keeps
//! the store's ID and the checksum of the newest plan that it has read, and compares both with the store.

use etg_core::WindowId;
use serde::{Deserialize, Serialize};

use crate::{Manifest, Store, StoreError, StoredPlan};

/// What a reader's checkpoint refers to. Save it together with the checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The store's ID.
    pub store: u64,
    #[serde(default)]
    plan: Option<(WindowId, u64)>,
}

impl History {
    /// That of a reader which has read nothing yet.
    pub fn new(manifest: &Manifest) -> Self {
        Self { store: manifest.id, plan: None }
    }

    /// Notes that the reader has come to the window of `plan`.
    pub fn extend(&mut self, plan: &StoredPlan) {
        self.plan = Some((plan.window, plan.checksum()));
    }
}

impl Store {
    /// Fails with [`StoreError::Diverged`] unless this store has `history`.
    pub async fn check_history(&self, history: &History) -> Result<(), StoreError> {
        let has_plan = async {
            let Some((window, checksum)) = history.plan else { return Ok(true) };
            self.has_plan(window, checksum).await
        };
        match futures::join!(self.manifest(), has_plan) {
            (Err(error), _) => Err(error),
            (Ok(None), _) => Err(StoreError::Unavailable("it is gone, or is not mounted".into())),
            (Ok(Some(manifest)), _) if manifest.id != history.store => {
                Err(StoreError::Diverged("was replaced by a new one"))
            }
            (_, Ok(false)) => Err(StoreError::Diverged("was put back from a backup")),
            (_, has_plan) => has_plan.map(drop),
        }
    }

    /// False if the plan of `window`, which had this `checksum`, is gone or is another, and not through retention.
    pub(crate) async fn has_plan(
        &self,
        window: WindowId,
        checksum: u64,
    ) -> Result<bool, StoreError> {
        match self.plan_outline(window).await {
            Ok(Some(plan)) if plan.checksum() == checksum => Ok(true),
            // A stand-in has the checksum 0 if no part could tell it that of the lost plan.
            Ok(Some(plan)) if plan.is_stand_in() && [plan.checksum(), checksum].contains(&0) => {
                Ok(true)
            }
            // That shows nothing either way.
            Err(StoreError::Damaged { .. }) => Ok(true),
            Err(error) => Err(error),
            Ok(_) => Ok(self.low_watermark().await?.window > window),
        }
    }
}
