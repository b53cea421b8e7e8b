//! Keeps a configuration file acceptable to the nodes of version 13, to which a cluster can be rolled back until `etg upgrade`.
//!
//! They start only with a file whose values some revision has exactly, and a file that was merged with flags has no such revision. One
//! with just the file's values must never be in force, as it lacks the rules that were set by hand. So the merged settings are
//! appended twice, and once the second revision is adopted, the first is made to [show](Store::show_settings) the file's values.
//! Wherever the command is interrupted, the newest revision is right, and running it again makes up for the rest.

use anyhow::Result;
use etg_core::{Settings, Version};
use etg_store::{Manifest, Store};

use super::SettingsFile;
use crate::flags::{bounds, policies};

/// What those nodes ask of the store for `file`, if neither its log nor the `merged` settings have that.
pub async fn unknown_to_older_nodes(
    file: &SettingsFile,
    merged: &Settings,
    store: &Store,
    manifest: &Manifest,
) -> Result<Option<Settings>> {
    let is_checked = manifest.version < Version::V14 && file.described_store.is_some();
    let alone = bounds::resolve(&file.named, manifest.has_record_offsets(), manifest.input);
    // No release starts with a file whose settings do not fit together.
    let Some(alone) = alone.ok().filter(|_| is_checked) else { return Ok(None) };
    let alone = policies::for_store(alone, store).await?;
    Ok((alone != *merged && !store.shows_settings(manifest, &alone).await?).then_some(alone))
}
