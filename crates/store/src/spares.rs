//! Spare copies of the small objects that nothing else can replace.
//!
//! No node starts without the manifest and the gaps. Without the first low watermark, a store seems never to have had retention,
//! and without the newest of the class sampled, its sampled traces seem never to have expired. All that retention has deleted
//! would then count as lost.
//!
//! A spare is written after its original, and is read only to restore that.

use bytes::Bytes;
use etg_core::WindowId;
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::envelope::Envelope;
use crate::names::{GAPS, MANIFEST, SAMPLED_LOW_WATERMARKS, SPARES, low_watermark_name};
use crate::{Store, StoreError};

pub(crate) fn spare_name(original: &Path) -> Path {
    format!("{SPARES}/{original}").into()
}

impl Store {
    /// Gives each of those objects that is intact a spare, unless it has one.
    pub async fn keep_spares(&self) -> Result<(), StoreError> {
        for name in self.spared_in("").await? {
            self.keep_spare(&name).await?;
        }
        Ok(())
    }

    pub(crate) async fn keep_spare(&self, name: &Path) -> Result<(), StoreError> {
        let spare = spare_name(name);
        if let Some(bytes) = self.intact_bytes(name).await?
            && self.intact_bytes(&spare).await?.as_ref() != Some(&bytes)
        {
            self.objects.put(&spare, bytes.into()).await?;
            self.make_durable(&spare).await?;
        }
        Ok(())
    }

    /// Call this before an original is deleted on purpose, or it would be restored.
    pub(crate) async fn delete_spare(&self, name: &Path) -> Result<(), StoreError> {
        self.delete(&spare_name(name)).await?;
        self.make_durable(&spare_name(name)).await
    }

    /// The names of the originals that get a spare, as far as the objects in `folder` show them.
    async fn spared_in(&self, folder: &str) -> Result<Vec<Path>, StoreError> {
        let list = async |kind| {
            let names = self.list(Some(&format!("{folder}/{kind}").into())).await?;
            let original = |it: &Path| Some(Path::from(format!("{kind}/{}", it.filename()?)));
            Ok::<_, StoreError>(Vec::from_iter(names.iter().filter_map(original)))
        };
        let mut names = vec![MANIFEST.into(), low_watermark_name(WindowId(0))];
        names.extend(list(GAPS).await?);
        names.extend(list(SAMPLED_LOW_WATERMARKS).await?.into_iter().max());
        Ok(names)
    }

    /// The objects that are damaged or missing, and have an intact spare.
    pub async fn restorable(&self) -> Result<Vec<Path>, StoreError> {
        let mut lost = Vec::new();
        for name in self.spared_in(SPARES).await? {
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
