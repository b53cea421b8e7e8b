//! Looks up part summaries, which record each part's digest and size outside the part, so that a
//! lost or damaged part can be rebuilt and verified.
//!
//! A window's summaries are in the first plan that records the window as finished, or else in
//! `end`.

use etg_core::{PartSummary, WindowId};
use etg_span::Shard;

use crate::store::{END, End};
use crate::{Store, StoreError};

impl Store {
    /// The recorded summary of a part. Parts of the newest windows have none yet.
    pub async fn part_summary(
        &self,
        window: WindowId,
        shard: Shard,
    ) -> Result<Option<PartSummary>, StoreError> {
        let summaries = self.part_summaries(window).await?;
        Ok(summaries.into_iter().find(|summary| summary.shard == shard.index()))
    }

    /// The recorded summaries of all parts of `window`.
    pub(crate) async fn part_summaries(
        &self,
        window: WindowId,
    ) -> Result<Vec<PartSummary>, StoreError> {
        let mut later = window.next();
        let mut summaries = loop {
            match self.plan(later).await? {
                Some(plan) if plan.finished_below > window => break plan.part_summaries.clone(),
                Some(_) => later = later.next(),
                None => {
                    let end = self.get_as(&END.into(), |end| end.json::<End>()).await?;
                    break end.map(|end| end.part_summaries).unwrap_or_default();
                }
            }
        };
        summaries.retain(|summary| summary.window == window);
        Ok(summaries)
    }
}
