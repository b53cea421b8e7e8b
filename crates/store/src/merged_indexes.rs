//! Copies of the collectors' merged indexes, which let one collector take over another's lookback
//! without reading it from the streams again.
//!
//! These objects are a cache. No output depends on them, and any of them may be deleted at any time.

use etg_core::WindowId;
use object_store::path::Path;

use crate::envelope::Envelope;
use crate::names::window_of;
use crate::{Store, StoreError};

pub(crate) const FOLDER: &str = "merged-indexes";

fn name(last_plan: WindowId, digest: u128) -> Path {
    format!("{FOLDER}/{:010}-{digest:032x}", last_plan.0).into()
}

impl Store {
    /// Saves the merged index of the list of blocks with this `digest`, unless someone has. The plans
    /// up to `last_plan` list those blocks.
    pub async fn save_merged_index(
        &self,
        last_plan: WindowId,
        digest: u128,
        content: &[u8],
    ) -> Result<(), StoreError> {
        self.create(&name(last_plan, digest), &Envelope::of_bytes(content)).await.map(drop)
    }

    /// The content that was saved, if any. A damaged object is deleted, so that it can be saved again.
    pub async fn merged_index(
        &self,
        last_plan: WindowId,
        digest: u128,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let name = name(last_plan, digest);
        match self.get_as(&name, |object| object.content()).await {
            Err(StoreError::Damaged { .. }) => self.delete(&name).await.map(|()| None),
            result => result,
        }
    }

    /// Deletes the merged indexes whose blocks only plans before `first_plan_needed` list.
    pub async fn delete_merged_indexes_before(
        &self,
        first_plan_needed: WindowId,
    ) -> Result<(), StoreError> {
        let mut names = self.list(Some(&FOLDER.into())).await?;
        names.retain(|name| {
            name.filename().and_then(window_of).is_some_and(|last| last < first_plan_needed)
        });
        self.delete_all(names).await.map(drop)
    }
}
