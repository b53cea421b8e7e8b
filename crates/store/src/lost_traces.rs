//! Tells the page's index which of the windows that it has read have lost traces since.
//!
//! An empty object `index/given-up/START-END-NONCE` says that some parts of those windows were given up. The index then
//! asks about each of them.

use std::ops::Range;

use etg_core::WindowId;
use etg_span::Shard;
use object_store::path::Path;

use crate::names::INDEX;
use crate::{Store, StoreError};

fn folder() -> Path {
    Path::from(INDEX).join("given-up")
}

/// Says that some parts of its `windows` were given up with their traces.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct LossNotice {
    pub windows: Range<WindowId>,
    /// Tells it from other notices about the same windows.
    pub nonce: u64,
}

impl Store {
    /// Records a `notice`.
    pub async fn add_loss_notice(&self, notice: LossNotice) -> Result<(), StoreError> {
        let name = format!("{}-{}-{}", notice.windows.start.0, notice.windows.end.0, notice.nonce);
        self.note_given_up().await?;
        self.create_bytes(&folder().join(name), Default::default()).await.map(drop)
    }

    /// All notices. This takes no listing unless something was given up.
    pub async fn loss_notices(&self) -> Result<Vec<LossNotice>, StoreError> {
        if !self.has_placeholders().await? {
            return Ok(Vec::new());
        }
        let parse = |name: &Path| {
            let mut numbers = name.filename()?.split('-').map(|it| it.parse().ok());
            let windows = WindowId(numbers.next()??)..WindowId(numbers.next()??);
            Some(LossNotice { windows, nonce: numbers.next()?? })
        };
        Ok(self.list(Some(&folder())).await?.iter().filter_map(parse).collect())
    }

    /// Whether the traces of a part that was once written are given up, by a placeholder or with its plan. With
    /// `of_sampled`, this is about its sampled traces.
    pub async fn has_given_up_traces(
        &self,
        window: WindowId,
        shard: u32,
        of_sampled: bool,
    ) -> Result<bool, StoreError> {
        let Some(plan) = self.intact_plan(window).await? else { return Ok(false) };
        let Some(shard) = Shard::new(shard, plan.shards) else { return Ok(true) };
        let header = self.part_header(window, shard).await?.and_then(|it| it.0);
        Ok(header.is_some_and(|it| match of_sampled {
            true => it.loss.sampled_traces || it.loss.traces && it.counts.is_empty(),
            false => it.loss.traces,
        }))
    }
}
