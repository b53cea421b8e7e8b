//! The log of requested settings. Revision 0 is in the manifest, and revision N in `settings/N`.

use etg_core::Settings;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::{Manifest, SettingsOrigin, Store, StoreError};

/// A file whose name is a number further beyond the revision in force is taken to be none of ours.
const UNADOPTED_MAX: u64 = 1_000;

fn settings_name(revision: u64) -> Path {
    format!("settings/{revision:06}").into()
}

/// A revision as it is stored. Its origin is one more key among those of the settings, which a reader may ignore.
#[derive(Serialize, Deserialize)]
struct Entry {
    #[serde(flatten)]
    settings: Settings,
    #[serde(default, skip_serializing_if = "SettingsOrigin::is_unknown")]
    origin: SettingsOrigin,
    /// If this is set, it is the revision's settings. Version 14 wrote it, and showed the others to older nodes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    requested: Option<Settings>,
}

fn entry(settings: &Settings, origin: SettingsOrigin) -> Envelope {
    Envelope::of_json(&Entry { settings: settings.clone(), origin, requested: None })
}

impl Store {
    /// All settings that were ever requested, by revision. The last are the current ones.
    pub async fn settings_log(&self, manifest: &Manifest) -> Result<Vec<Settings>, StoreError> {
        Ok(self.settings_with_origins(manifest).await?.into_iter().map(|it| it.0).collect())
    }

    /// The [log of settings](Self::settings_log), with the origin of each revision.
    pub async fn settings_with_origins(
        &self,
        manifest: &Manifest,
    ) -> Result<Vec<(Settings, SettingsOrigin)>, StoreError> {
        let mut log = vec![(manifest.settings.clone(), manifest.settings_origin.clone())];
        while let Some(entry) = self.settings_entry(log.len() as u64).await? {
            log.push((entry.requested.unwrap_or(entry.settings), entry.origin));
        }
        Ok(log)
    }

    /// The newest revision and its settings, unless it is older than `from` or is the manifest's. If
    /// there is none, that takes one request.
    pub async fn newest_settings(&self, from: u64) -> Result<Option<(u64, Settings)>, StoreError> {
        let from = from.max(1);
        let newest = self.first_absent(from, settings_name).await? - 1;
        if newest < from {
            return Ok(None);
        }
        Ok(self.settings(newest).await?.map(|settings| (newest, settings)))
    }

    /// Appends `settings` to the log as `revision`, which must be the length of the log as the caller
    /// has read it. Returns `false` if someone else has taken that number since.
    pub async fn request_settings(
        &self,
        revision: u64,
        settings: &Settings,
    ) -> Result<bool, StoreError> {
        self.request_settings_from(SettingsOrigin::Unknown, revision, settings).await
    }

    /// As [`Self::request_settings`], for settings whose `origin` is known.
    pub async fn request_settings_from(
        &self,
        origin: SettingsOrigin,
        revision: u64,
        settings: &Settings,
    ) -> Result<bool, StoreError> {
        self.create(&settings_name(revision), &entry(settings, origin)).await
    }

    /// The revisions that are damaged or missing, each with the best that can take its place: the settings of the newest plan if that
    /// has adopted it, and otherwise those of the revision before.
    pub async fn lost_settings(
        &self,
        manifest: &Manifest,
    ) -> Result<Vec<(u64, Settings)>, StoreError> {
        let (mut lost, mut last) = (Vec::new(), manifest.settings.clone());
        let (latest, names) =
            (self.latest_plan().await?, self.list_beside(&settings_name(1)).await?);
        let listed = names.iter().filter_map(|name| name.filename()?.parse().ok());
        let planned = latest.as_ref().map_or(0, |it| it.revision.number);
        let newest = listed.filter(|&it| it <= planned + UNADOPTED_MAX).fold(planned, Ord::max);
        for revision in 1..=newest {
            match self.settings(revision).await {
                Ok(Some(settings)) => last = settings,
                Ok(None) | Err(StoreError::Damaged { .. }) => {
                    let plan = latest.as_ref().filter(|it| it.revision.number >= revision);
                    last = plan.map_or(last, |it| it.settings.clone());
                    lost.push((revision, last.clone()));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(lost)
    }

    /// Puts `settings` in the place of a [lost](Self::lost_settings) revision.
    pub async fn replace_settings(
        &self,
        revision: u64,
        settings: &Settings,
    ) -> Result<(), StoreError> {
        self.replace(&settings_name(revision), &entry(settings, SettingsOrigin::Flags)).await?;
        self.make_durable(&settings_name(revision)).await
    }

    /// The settings of a `revision` after the manifest's.
    pub async fn settings(&self, revision: u64) -> Result<Option<Settings>, StoreError> {
        Ok(self.settings_entry(revision).await?.map(|it| it.requested.unwrap_or(it.settings)))
    }

    async fn settings_entry(&self, revision: u64) -> Result<Option<Entry>, StoreError> {
        self.get_as(&settings_name(revision), |object| object.json()).await
    }
}
