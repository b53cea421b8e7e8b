//! The traces that an exporter with a condition has chosen, so that their late records can follow them.
//!
//! The traces themselves cannot tell, as retention may delete a trace before its late records come. Under
//! `exports/FOLDER/routed/GROUP/`, each object has the keys of some traces that were chosen in one group of windows. An object is
//! named after its content, so any number of processes may add the same keys or others.
//!
//! A group is swept once retention has deleted the records of its windows. But a copy of a span or a request to keep a trace renews
//! its record without any output, so the keys of such traces stay.

use std::collections::BTreeSet;
use std::ops::Range;

use etg_core::WindowId;
use etg_span::TraceKey;
use etg_table::{IndexKind, Record};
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

    fn first_window(self) -> WindowId {
        WindowId(self.0 * Self::WINDOWS)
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
        self.write_routed(&group.folder(exporter), keys).await.map(drop)
    }

    async fn write_routed(
        &self,
        folder: &Path,
        keys: &BTreeSet<TraceKey>,
    ) -> Result<Path, StoreError> {
        let object =
            Envelope::of_bytes(&Vec::from_iter(keys.iter().flat_map(|it| it.0.to_le_bytes())));
        let name = folder.clone().join(format!("{:016x}", object.checksum()));
        self.create(&name, &object).await.map(|_| name)
    }

    /// All keys that were [added](Self::add_routed) to a `group`.
    pub async fn routed(
        &self,
        exporter: &ExporterName,
        group: WindowGroup,
    ) -> Result<Vec<TraceKey>, StoreError> {
        loop {
            // A sweep may have replaced an object since the listing.
            if let (_, Some(keys)) = self.read_routed(&group.folder(exporter)).await? {
                return Ok(keys);
            }
        }
    }

    /// The objects in a group's `folder`, and their keys unless one of them has vanished.
    async fn read_routed(
        &self,
        folder: &Path,
    ) -> Result<(Vec<Path>, Option<Vec<TraceKey>>), StoreError> {
        let names = self.list(Some(folder)).await?;
        // An unmounted store would list as empty.
        self.check_present()?;
        let reads = stream::iter(names.clone())
            .map(async |name| self.get_as(&name, |it| it.content()).await);
        let contents: Vec<_> = reads.buffer_unordered(READS_AT_ONCE).try_collect().await?;
        let keys = contents.iter().flatten().flat_map(|it| it.as_chunks().0);
        let keys = keys.map(|&it| TraceKey(u64::from_le_bytes(it))).collect();
        Ok((names, contents.iter().all(Option::is_some).then_some(keys)))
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

    /// Deletes the keys of `exporter` whose traces no retained window remembers. Those get no further late record. A trace's key
    /// may also be stored inverted.
    ///
    /// That reads all retained records. So it waits until the groups from `swept_below` on that are due cover half as many
    /// windows. It returns the group below which it has swept.
    pub async fn sweep_routed(
        &self,
        exporter: &ExporterName,
        swept_below: WindowGroup,
    ) -> Result<WindowGroup, StoreError> {
        let first_needed = WindowGroup::of(self.low_watermark().await?.records_from);
        if first_needed <= swept_below {
            return Ok(swept_below);
        }
        let mut groups = self.routed_groups(exporter).await?;
        groups.retain(|&it| it < first_needed);
        let oldest = groups.iter().filter(|&&it| it >= swept_below).min();
        let (Some(oldest), Some(latest)) = (oldest, self.latest_window().await?) else {
            return Ok(swept_below);
        };
        if 2 * (first_needed.0 - oldest.0)
            < WindowGroup::of(latest).0.saturating_sub(first_needed.0)
        {
            return Ok(swept_below);
        }
        let renewed = self.renewed_keys(first_needed.first_window()..latest.next()).await?;
        for folder in groups.into_iter().map(|it| it.folder(exporter)) {
            let (mut names, Some(keys)) = self.read_routed(&folder).await? else { continue };
            let is_renewed =
                |it: &TraceKey| renewed.contains(it) || renewed.contains(&TraceKey(!it.0));
            let kept = BTreeSet::from_iter(keys.into_iter().filter(is_renewed));
            if !kept.is_empty() {
                let name = self.write_routed(&folder, &kept).await?;
                names.retain(|it| *it != name);
            }
            self.delete_all(names).await?;
            if let Some(own) = &self.folder {
                // This fails if it has keys left, or if another process has removed it.
                _ = std::fs::remove_dir(own.root().join(folder.as_ref()));
            }
        }
        Ok(first_needed)
    }

    /// The traces that were released before `windows`, and whose records those have renewed.
    async fn renewed_keys(
        &self,
        windows: Range<WindowId>,
    ) -> Result<BTreeSet<TraceKey>, StoreError> {
        let (first, mut keys) = (windows.start, BTreeSet::new());
        let mut pages = self.list_records(windows, WindowId(u64::MAX)).await?.all(self);
        loop {
            let page = match pages.next().await {
                Ok(Some(page)) => page,
                Ok(None) => return Ok(keys),
                // Retention has deleted it meanwhile. A trace that is still remembered then has a later record.
                Err(StoreError::Damaged { .. }) => continue,
                Err(error) => return Err(error),
            };
            for (kind, key, element) in page.elements() {
                if matches!(kind, IndexKind::Records | IndexKind::SampledRecords)
                    && IndexKind::decode::<Record>(element)
                        .flatten()
                        .any(|it| it.renews_release_before(first))
                {
                    keys.insert(key);
                }
            }
        }
    }
}
