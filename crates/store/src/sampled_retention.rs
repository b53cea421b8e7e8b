//! The low watermark of the class sampled, which retention may delete long before the error traces of the same windows.
//!
//! All that a part has for that class is in pages of their own, which are known by their names. The part itself stays as it is. So
//! whoever misses such a page reads this watermark, and takes the part to have no sampled traces if its window is below that.
//!
//! # Invariants
//!
//! 1. A watermark is recorded before anything below it is deleted.
//! 2. The highest counts, and the one before it is kept too, so that no listing misses both.
//! 3. The records of sampled traces are deleted only once no unfinished window counts them.

use std::sync::atomic::Ordering::Relaxed;

use etg_core::{Plan, WindowId};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::names::{SAMPLED_LOW_WATERMARKS, window_of};
use crate::spares::spare_name;
use crate::{Store, StoreError};

/// The boundary below which retention may delete sampled traces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SampledLowWatermark {
    /// The sampled traces start with this window, unless the store's [low watermark](crate::LowWatermark) is higher.
    pub window: WindowId,
    /// Their records are kept from this window on, because retained windows may need them.
    pub records_from: WindowId,
    /// What was known to be deleted when it was recorded.
    pub swept: SweptBelow,
}

/// How far the pages of the class sampled are deleted. A sweep lists only what lies beyond.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweptBelow {
    /// For the pages of traces and late records.
    pub traces: WindowId,
    /// For those of the table's records.
    pub records: WindowId,
}

fn name(window: WindowId) -> Path {
    format!("{SAMPLED_LOW_WATERMARKS}/{:010}", window.0).into()
}

impl Store {
    /// Reads the low watermark of the class sampled. That takes a listing.
    pub async fn sampled_low_watermark(&self) -> Result<SampledLowWatermark, StoreError> {
        let Some(window) = self.list_sampled_low_watermarks().await?.pop() else {
            return Ok(SampledLowWatermark::default());
        };
        match self.get_as(&name(window), |object| object.json()).await {
            Ok(Some(found)) => Ok(found),
            // Its name says all that readers need.
            Ok(None) | Err(StoreError::Damaged { .. }) => {
                Ok(SampledLowWatermark { window, ..Default::default() })
            }
            Err(error) => Err(error),
        }
    }

    async fn list_sampled_low_watermarks(&self) -> Result<Vec<WindowId>, StoreError> {
        let names = self.list(Some(&SAMPLED_LOW_WATERMARKS.into())).await?;
        let mut windows = Vec::from_iter(names.iter().filter_map(|it| window_of(it.filename()?)));
        windows.sort_unstable();
        self.sampled_expired_below.store(windows.last().map_or(0, |it| it.0), Relaxed);
        Ok(windows)
    }

    /// Whether retention may have deleted the sampled traces of `window`.
    pub async fn has_sampled_expired(&self, window: WindowId) -> Result<bool, StoreError> {
        Ok(window.0 < self.sampled_expired_below.load(Relaxed)
            || Some(window) < self.list_sampled_low_watermarks().await?.pop())
    }

    /// What was `read` of a page of the class sampled in `window`, or `None` if retention has deleted it.
    pub(crate) async fn unless_sampled_expired<T>(
        &self,
        window: WindowId,
        read: Result<T, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        let is_missing = matches!(read, Err(StoreError::Damaged { .. }));
        if is_missing && self.has_sampled_expired(window).await? {
            Ok(None)
        } else {
            read.map(Some)
        }
    }

    /// Gives this store's watermark of the class sampled to an `other` one that has got some of its windows.
    pub(crate) async fn copy_sampled_low_watermark(&self, other: &Self) -> Result<(), StoreError> {
        let own = self.sampled_low_watermark().await?;
        if own.window > WindowId(0) {
            other.create(&name(own.window), &Envelope::of_json(&own)).await?;
        }
        Ok(())
    }

    /// Lowers the watermark of the class sampled to `first`, from which on the windows are to be planned anew. The lower one is
    /// recorded before the others go, so that invariant 1 holds if this is interrupted.
    pub(crate) async fn lower_sampled_low_watermark(
        &self,
        first: WindowId,
    ) -> Result<(), StoreError> {
        let current = self.sampled_low_watermark().await?;
        if current.window <= first {
            return Ok(());
        }
        let [records_from, traces, records] =
            [current.records_from, current.swept.traces, current.swept.records]
                .map(|it| it.min(first));
        let swept = SweptBelow { traces, records };
        let lowered = SampledLowWatermark { window: first, records_from, swept };
        self.replace(&name(first), &Envelope::of_json(&lowered)).await?;
        self.make_durable(&name(first)).await?;
        self.keep_spare(&name(first)).await?;
        for higher in self.list_sampled_low_watermarks().await?.into_iter().filter(|&it| it > first)
        {
            self.delete_spare(&name(higher)).await?;
            self.delete(&name(higher)).await?;
            self.make_durable(&name(higher)).await?;
        }
        self.sampled_expired_below.store(first.0, Relaxed);
        Ok(())
    }

    /// Raises the `current` watermark of the class sampled to the window of `first_kept`, which [must be allowed](Self::deletable_below).
    pub async fn raise_sampled_low_watermark(
        &self,
        first_kept: &Plan,
        current: SampledLowWatermark,
    ) -> Result<SampledLowWatermark, StoreError> {
        let window = first_kept.window;
        let records_from = first_kept.sampled_records_from().min(first_kept.first_plan_needed);
        let raised = SampledLowWatermark { window, records_from, ..current };
        self.create(&name(window), &Envelope::of_json(&raised)).await?;
        // On a full disk, retention must go on without it.
        _ = self.create(&spare_name(&name(window)), &Envelope::of_json(&raised)).await;
        let older = self.list_sampled_low_watermarks().await?.into_iter().rev().skip(2).map(name);
        let older = Vec::from_iter(older);
        self.delete_all(older.iter().map(spare_name).collect()).await?;
        self.delete_all(older).await.map(|_| raised)
    }
}
