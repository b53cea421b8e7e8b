//! Which folder holds a store's files. By that, `etg accept-gap` tells damaged streams from those of another store.

use crate::envelope::Envelope;
use crate::names::STREAMS_FOLDER;
use crate::{Manifest, Store, StoreError};

impl Store {
    /// The [`Manifest::folder`]. A migrated store lacks that, and has instead the folder of its first start, if any.
    pub async fn streams_folder(&self, manifest: &Manifest) -> Result<Option<String>, StoreError> {
        match &manifest.folder {
            Some(folder) => Ok(Some(folder.clone())),
            None => self.get_if_intact(&STREAMS_FOLDER.into()).await,
        }
    }

    /// Records a `folder` that has been found to hold the store's files, unless one is known.
    pub async fn note_streams_folder(
        &self,
        manifest: &Manifest,
        folder: &str,
    ) -> Result<(), StoreError> {
        if self.streams_folder(manifest).await?.is_none() {
            self.replace(&STREAMS_FOLDER.into(), &Envelope::of_json(&folder)).await?;
        }
        Ok(())
    }
}
