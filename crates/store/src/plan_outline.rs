//! Reads only a plan's outline, or only one shard's error spans. [`crate::plan_format`] has the layout.

use std::ops::Range;

use bytes::Bytes;
use etg_core::{BlockEntry, WindowId};
use object_store::GetRange;

use crate::envelope::Envelope;
use crate::names::plan_name;
use crate::plan_format::OutlineHeader;
use crate::{ErrorGroups, Store, StoreError, StoredPlan};

/// The first request fetches so much, which holds the outline of a plan with a thousand blocks.
const TAIL_BYTES: u64 = 128 << 10;

impl Store {
    /// As [`Self::plan`], for a caller that needs no [blocks](StoredPlan::blocks) with their error spans.
    pub async fn plan_outline(&self, window: WindowId) -> Result<Option<StoredPlan>, StoreError> {
        let name = plan_name(window);
        let mut tail = match self.read(&name, Some(GetRange::Suffix(TAIL_BYTES))).await {
            // A bucket refuses any range of an empty object.
            Err(_) if self.is_billed => return self.plan(window).await,
            Ok(None) => return Ok(None),
            tail => tail?.unwrap_or_default(),
        };
        self.make_durable(&name).await?;
        let plan = if tail.len() < TAIL_BYTES as usize {
            Envelope::open(tail).and_then(|it| StoredPlan::of_object(window, it)?.ok())
        } else {
            let plan = StoredPlan::of_tail(window, tail.clone());
            match Envelope::unchecked_header(&tail).filter(|_| plan.is_none()) {
                Some(OutlineHeader { outline, .. }) if outline.start > outline.end / 4 => {
                    let rest = self.read(&name, Some(GetRange::Offset(outline.start))).await;
                    tail = rest.ok().flatten().unwrap_or_default();
                    StoredPlan::of_tail(window, tail)
                }
                _ => plan,
            }
        };
        match plan {
            Some(plan) => Ok(Some(plan)),
            // It is mostly outline, of an older version, a stand-in, or damaged.
            None => self.plan(window).await,
        }
    }

    /// The outline of the plan of a window that is known to have one.
    pub async fn existing_outline(&self, window: WindowId) -> Result<StoredPlan, StoreError> {
        self.expect_plan(window, self.plan_outline(window).await?).await
    }

    /// Fetches that `range` of the object of `plan` ahead of need. A failure is left for [`Self::fetch_errors`] to find.
    pub async fn prefetch_errors(&self, plan: &mut StoredPlan, range: Range<u64>) {
        if !range.is_empty()
            && plan.fetched_bytes(range.clone()).is_none()
            && let Ok(Some(bytes)) =
                self.read(&plan_name(plan.window), Some(range.clone().into())).await
        {
            plan.fetched = (bytes, range.start);
        }
    }

    /// Gives the `blocks` of the plan of `window` the error spans in the `wanted` ones of its `groups`, and perhaps others.
    pub async fn fetch_errors(
        &self,
        window: WindowId,
        (groups, wanted): (&ErrorGroups, &Range<usize>),

        blocks: &mut Vec<BlockEntry>,
    ) -> Result<(), StoreError> {
        let range = groups.bytes_of(wanted);
        let bytes = match range.is_empty() {
            true => Some(Bytes::new()),
            false => self.read(&plan_name(window), Some(range.into())).await.ok().flatten(),
        };
        if bytes.and_then(|it| groups.fill(wanted, &it, blocks)).is_none() {
            // The plan may have been restored from its copy, which moves the groups. Otherwise this finds what is wrong.
            let whole = self.existing_plan(window).await?;
            if whole.is_stand_in() {
                return Err(StoreError::damaged(&plan_name(window), "replaced by a stand-in"));
            }
            *blocks = whole.into_blocks()?;
        }
        Ok(())
    }
}
