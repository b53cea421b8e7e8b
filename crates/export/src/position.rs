//! Where an export resumes, and how much of the output lies before that.

use etg_core::{SentEarly, WindowId};
use etg_store::{Checkpoint, History, Manifest, Next, Output, Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::count::{Count, SampledFrom};
use crate::loss::Loss;
use crate::reading::{BATCH_BYTES, Reader, Source};
use crate::unavailable::retry_while_unavailable;

/// Where an export resumes. Retention reads the first two fields too: see [`etg_store::Pin`].
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub checkpoint: Checkpoint,
    pub history: History,
    /// The output before the checkpoint, if that is known.
    #[serde(default)]
    pub passed: Option<Count>,
    #[serde(default)]
    pub sampled: SampledFrom,
    #[serde(default, skip_serializing_if = "SentEarly::is_none")]
    pub early: SentEarly,
    /// All shares together have at least so many traces and late records before the checkpoint.
    #[serde(default)]
    pub output_before_min: u64,
    /// What the export has lost before the checkpoint.
    #[serde(default, skip_serializing_if = "Loss::is_none")]
    pub loss: Loss,
    /// The [hash](crate::Selection::hash) of the selection by which the output before the checkpoint was sent, once any was read.
    #[serde(default)]
    pub selection: Option<u32>,
}

impl Position {
    /// The oldest trace that `store` has.
    pub async fn oldest(store: &Store, manifest: &Manifest) -> Result<Self, StoreError> {
        let (window, passed) = count_expired(store).await?;
        let checkpoint = Checkpoint { window, ..Checkpoint::default() };
        let first = store.sampled_low_watermark().await?.window.max(window);
        let sampled = SampledFrom { expected: first, sent: first };
        let (history, output_before_min) = (History::new(manifest), passed.map_or(0, Count::sum));
        let (early, loss, selection) = Default::default();
        Ok(Self { checkpoint, history, passed, sampled, early, output_before_min, loss, selection })
    }

    /// The same position with the output before it counted, as far as the store can still tell. Fails with
    /// [`StoreError::Diverged`] if it was not reached in that store.
    pub async fn checked(mut self, source: &Source) -> Result<Self, StoreError> {
        let Source { store, router, .. } = source;
        if self.selection.is_some_and(|it| it != router.selection.hash()) {
            // The backend may lack the earlier sampled traces, and then needs all their spans if they fail.
            self.sampled.sent = self.sampled.sent.max(self.checkpoint.window.next());
            self.early.miss_before(self.checkpoint.window.next());
        }
        let Checkpoint { window, shard, spans } = self.checkpoint;
        let first_unread = if (shard, spans) == (0, 0) { window } else { window.next() };
        self.early = self.early.switched(router.selection.is_early, first_unread);
        retry_while_unavailable(async || store.check_history(&self.history).await).await?;
        if self.passed.is_some() || !source.is_whole() {
            return Ok(Self { passed: source.own(self.passed), ..self });
        }
        let counted = retry_while_unavailable(async || self.count(source).await).await;
        Ok(Self { passed: counted.ok(), ..self })
    }

    /// Takes the total from the plan before the checkpoint, and reads the few windows that this had yet to count.
    async fn count(&self, source: &Source) -> Result<Count, StoreError> {
        let store = &source.store;
        let low_watermark = store.low_watermark().await?.window;
        let mut window = self.checkpoint.window;
        if window > low_watermark {
            let previous = store.existing_plan(WindowId(window.0 - 1)).await?;
            window = previous.finished_below.max(low_watermark);
        }
        store.check_retained(window).await?;
        let mut count = Count::before(store, window).await?;
        let from = Checkpoint { window, ..Checkpoint::default() };
        let output = Output::from_part(store.clone(), window, 0);
        let from = (from, self.history, self.sampled, self.early);
        let mut reader = Reader::new(source, output, from, BATCH_BYTES);
        while let Next::Page(piece) = reader.next().await?
            && piece.end() <= self.checkpoint
        {
            count.add(&piece);
        }
        Ok(count)
    }
}

/// The low watermark, and the output before it unless a plan that is needed for that is damaged.
pub async fn count_expired(store: &Store) -> Result<(WindowId, Option<Count>), StoreError> {
    loop {
        let window = store.low_watermark().await?.window;
        match Count::before(store, window).await {
            Err(StoreError::Expired { .. }) => {}
            Err(StoreError::Damaged { .. }) => return Ok((window, None)),
            count => return Ok((window, Some(count?))),
        }
    }
}
