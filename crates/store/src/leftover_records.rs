//! The pages of [records](crate::records) that are left over from traces which retention has deleted.

use std::collections::BTreeMap;

use etg_core::WindowId;
use futures::TryStreamExt;
use object_store::path::Path;

use crate::envelope::in_blocks;
use crate::names::window_of;
use crate::part::{RECORDS, SAMPLED_RECORDS, table_page};
use crate::{Store, StoreError};

/// The window of `name`, if that is a page of records from before the window that `below` has for its class.
fn window_if_below(name: &Path, [errors, sampled]: [WindowId; 2]) -> Option<WindowId> {
    let below = match table_page(name)?.1 {
        RECORDS => errors,
        SAMPLED_RECORDS => sampled,
        _ => return None,
    };
    window_of(name.filename()?).filter(|&it| it < below)
}

impl Store {
    /// The windows before which the records of error traces, and those of sampled traces, are left over.
    async fn leftover_below(&self) -> Result<[WindowId; 2], StoreError> {
        let errors = self.low_watermark().await?.plans_from;
        Ok([errors, errors.max(self.sampled_low_watermark().await?.window)])
    }

    /// The first window from which on the leftover records take no more than `bytes_max`. This lists all of them.
    pub async fn leftover_records_fit_from(&self, bytes_max: u64) -> Result<WindowId, StoreError> {
        let (below, mut sizes) = (self.leftover_below().await?, BTreeMap::<_, u64>::new());
        for (_, folder) in self.folders().await?.range(..below[1]) {
            let mut objects = self.objects.list(Some(folder));
            while let Some(object) = objects.try_next().await? {
                if let Some(window) = window_if_below(&object.location, below) {
                    *sizes.entry(window).or_default() += in_blocks(object.size);
                }
            }
        }
        let mut total_bytes = 0;
        let too_much = sizes.into_iter().rev().find(|(_, bytes)| {
            total_bytes += bytes;
            total_bytes > bytes_max
        });
        Ok(too_much.map_or(WindowId(0), |(window, _)| window.next()))
    }

    /// Deletes the leftover records of error traces and of sampled traces from before these two windows. No unfinished
    /// window may count them.
    pub async fn delete_leftover_records(&self, before: [WindowId; 2]) -> Result<(), StoreError> {
        let leftover = self.leftover_below().await?;
        let below = [0, 1].map(|class| before[class].min(leftover[class]));
        let end = below[0].max(below[1]);
        let is_expired = |name: &Path| window_if_below(name, below).is_some();
        self.delete_in(WindowId(0)..end, is_expired).await.map(drop)
    }
}
