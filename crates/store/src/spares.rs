//! Spare copies of the manifest and the gaps. Nothing else says what they do, and no node starts without them.
//!
//! A spare is written after its original, and is read only to restore that.

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::envelope::Envelope;
use crate::names::{GAPS, MANIFEST, SPARES};
use crate::{Store, StoreError};

fn spare_name(original: &Path) -> Path {
    format!("{SPARES}/{original}").into()
}

impl Store {
    /// Gives each of those objects that is intact a spare, unless it has one.
    pub async fn keep_spares(&self) -> Result<(), StoreError> {
        for name in self.list(Some(&GAPS.into())).await?.into_iter().chain([MANIFEST.into()]) {
            let spare = spare_name(&name);
            if let Some(bytes) = self.intact_bytes(&name).await?
                && self.intact_bytes(&spare).await?.as_ref() != Some(&bytes)
            {
                self.objects.put(&spare, bytes.into()).await?;
                self.make_durable(&spare).await?;
            }
        }
        Ok(())
    }

    /// The objects that are damaged or missing, and have an intact spare.
    pub async fn restorable(&self) -> Result<Vec<Path>, StoreError> {
        let gaps = self.list(Some(&spare_name(&GAPS.into()))).await?;
        let gaps = gaps.iter().filter_map(|it| Some(format!("{GAPS}/{}", it.filename()?).into()));
        let mut lost = Vec::new();
        for name in [MANIFEST.into()].into_iter().chain(gaps) {
            // In this order, or a store that is just being made would seem to have lost its manifest.
            if self.intact_bytes(&spare_name(&name)).await?.is_some()
                && self.intact_bytes(&name).await?.is_none()
            {
                lost.push(name);
            }
        }
        Ok(lost)
    }

    /// Puts its spare in the place of a [restorable](Self::restorable) object.
    pub async fn restore(&self, name: &Path) -> Result<(), StoreError> {
        let spare = self.intact_bytes(&spare_name(name)).await?;
        let spare = spare.ok_or_else(|| StoreError::damaged(&spare_name(name), "damaged"))?;
        self.objects.put(name, spare.into()).await?;
        self.make_durable(name).await
    }

    /// For a store that has no manifest: fails if it once had one.
    pub async fn check_never_initialised(&self) -> Result<(), StoreError> {
        let name = MANIFEST.into();
        match self.restorable().await?.contains(&name) {
            true => Err(StoreError::damaged(&name, "missing")),
            false => Ok(()),
        }
    }

    /// Unlike other reads, this does not take a store without a manifest to be away.
    async fn intact_bytes(&self, name: &Path) -> Result<Option<Bytes>, StoreError> {
        match self.objects.get(name).await {
            Ok(object) => Ok(Envelope::open(object.bytes().await?).map(|it| it.bytes())),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}
