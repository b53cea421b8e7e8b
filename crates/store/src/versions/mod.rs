//! Which [`Version`] a store has, and how that is raised.
//!
//! The manifest has the version in force. Raising it is the one change that a manifest ever sees. It cannot be undone, and
//! from then on older releases refuse the store. That write also draws the [nodes' secret](Manifest::node_secret) if there is none,
//! since it is the one moment at which no older node needs the former key.

#[cfg(test)]
mod tests;

use std::sync::atomic::Ordering::Relaxed;

use etg_core::Version;
use object_store::ObjectStoreExt;
use serde::Deserialize;

use crate::envelope::Envelope;
use crate::names::MANIFEST;
use crate::{Manifest, Store, StoreError};

/// The field that the manifest has in every version.
#[derive(Deserialize)]
struct Versioned {
    format: Version,
}

impl Store {
    /// The store's manifest, or `None` if it was never initialised.
    pub async fn manifest(&self) -> Result<Option<Manifest>, StoreError> {
        let Some(object) = self.manifest_object().await? else { return Ok(None) };
        object.json().map(Some).ok_or_else(damaged_manifest)
    }

    /// Fails with [`StoreError::Newer`] if the store has a version that this release does not know. Ask this before
    /// you call something damaged that cannot be decoded.
    pub async fn check_version(&self) -> Result<(), StoreError> {
        match self.manifest_object().await {
            Err(error @ (StoreError::Newer { .. } | StoreError::Unavailable(_))) => Err(error),
            _ => Ok(()),
        }
    }

    /// The version that this handle has last found in the manifest, if it has read that.
    pub fn version(&self) -> Option<Version> {
        Some(self.known_version.load(Relaxed)).filter(|&it| it > 0).map(Version)
    }

    /// Keeps those releases from the store that would take a new receiver's segments for damage. It takes no request
    /// unless the store has the version of such a release.
    pub async fn prepare_to_receive(&self) -> Result<(), StoreError> {
        match self.version() {
            Some(version) if version < Version::OLDEST_RECEIVING => {
                self.raise_version(Version::OLDEST_RECEIVING).await
            }
            _ => Ok(()),
        }
    }

    /// Puts `version` in force, unless the store has that or a later one.
    pub async fn raise_version(&self, version: Version) -> Result<(), StoreError> {
        let name = MANIFEST.into();
        let missing = || StoreError::damaged(&name, "missing");
        let object = self.get_intact(&name).await?.ok_or_else(missing)?;
        if version_in(&object)? < version {
            // As untyped JSON, so that it keeps any field which a later release has added.
            let mut manifest: serde_json::Value = object.json().ok_or_else(damaged_manifest)?;
            manifest["format"] = version.0.into();
            if manifest["node_secret"].as_u64().unwrap_or(0) == 0 {
                manifest["node_secret"] = Manifest::draw_node_secret()?.into();
            }
            self.objects.put(&name, Envelope::of_json(&manifest).bytes().into()).await?;
            self.make_durable(&name).await?;
            self.keep_spares().await?;
        }
        self.known_version.fetch_max(version.0, Relaxed);
        Ok(())
    }

    async fn manifest_object(&self) -> Result<Option<Envelope>, StoreError> {
        let Some(object) = self.get_intact(&MANIFEST.into()).await? else { return Ok(None) };
        self.known_version.store(version_in(&object)?.0, Relaxed);
        Ok(Some(object))
    }
}

/// The version in this `manifest`, if this release can read it.
fn version_in(manifest: &Envelope) -> Result<Version, StoreError> {
    match manifest.json::<Versioned>().ok_or_else(damaged_manifest)?.format {
        version if version < Version::OLDEST => Err(StoreError::TooOld(version)),
        version => StoreError::unless_known(version).map(|()| version),
    }
}

fn damaged_manifest() -> StoreError {
    StoreError::damaged(&MANIFEST.into(), "damaged")
}
