//! The traces that an exporter with a condition has chosen, so that their late records can follow them.
//!
//! The traces themselves cannot tell, as retention may delete a trace before its late records come. Under
//! `exports/FOLDER/routed/GROUP/`, each object has the keys of some traces that were chosen in one group of windows. An object is
//! named after its content, so any number of processes may add the same keys or others.

use std::collections::BTreeSet;

use etg_core::WindowId;
use etg_span::TraceKey;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use crate::envelope::Envelope;
use crate::{ExporterName, Store, StoreError};

const ROUTED: &str = "routed";
const READS_AT_ONCE: usize = 16;

/// Some consecutive windows, which are about 10 s of a busy store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WindowGroup(u64);

impl WindowGroup {
    const WINDOWS: u64 = 32;

    /// The group that has `window`.
    pub fn of(window: WindowId) -> Self {
        Self(window.0 / Self::WINDOWS)
    }

    fn folder(self, exporter: &ExporterName) -> Path {
        exporter.folder().join(ROUTED).join(format!("{:010}", self.0))
    }
}

impl Store {
    /// Records that `exporter` has chosen the traces with these `keys` in a `group` of windows.
    pub async fn add_routed(
        &self,
        exporter: &ExporterName,
        group: WindowGroup,
        keys: &BTreeSet<TraceKey>,
    ) -> Result<(), StoreError> {
        let object =
            Envelope::of_bytes(&Vec::from_iter(keys.iter().flat_map(|it| it.0.to_le_bytes())));
        let name = group.folder(exporter).join(format!("{:016x}", object.checksum()));
        self.create(&name, &object).await.map(drop)
    }

    /// All keys that were [added](Self::add_routed) to a `group`.
    pub async fn routed(
        &self,
        exporter: &ExporterName,
        group: WindowGroup,
    ) -> Result<Vec<TraceKey>, StoreError> {
        let names = self.list(Some(&group.folder(exporter))).await?;
        // An unmounted store would list as empty.
        self.check_present()?;
        let reads =
            stream::iter(names).map(async |name| self.get_as(&name, |it| it.content()).await);
        let contents: Vec<_> = reads.buffer_unordered(READS_AT_ONCE).try_collect().await?;
        let keys = contents.iter().flatten().flat_map(|it| it.as_chunks().0);
        Ok(keys.map(|&it| TraceKey(u64::from_le_bytes(it))).collect())
    }

    /// The groups in which `exporter` has chosen a trace.
    pub async fn routed_groups(
        &self,
        exporter: &ExporterName,
    ) -> Result<Vec<WindowGroup>, StoreError> {
        let listing =
            self.objects.list_with_delimiter(Some(&exporter.folder().join(ROUTED))).await?;
        self.check_present()?;
        let numbers = listing.common_prefixes.iter().filter_map(|it| it.filename()?.parse().ok());
        Ok(numbers.map(WindowGroup).collect())
    }

    /// Deletes the groups of `exporter` whose traces no retained window remembers. Those get no further late record.
    pub async fn sweep_routed(&self, exporter: &ExporterName) -> Result<(), StoreError> {
        let first_needed = WindowGroup::of(self.low_watermark().await?.records_from);
        if first_needed == WindowGroup::default() {
            return Ok(());
        }
        for group in self.routed_groups(exporter).await?.into_iter().filter(|&it| it < first_needed)
        {
            let name = group.folder(exporter);
            self.delete_all(self.list(Some(&name)).await?).await?;
            if let Some(folder) = &self.folder {
                // This fails only if another process has removed the folder or added to it.
                _ = std::fs::remove_dir(folder.root().join(name.as_ref()));
            }
        }
        Ok(())
    }
}
