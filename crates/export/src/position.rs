//! Where an export resumes, and how much of the output lies before that.

use std::fmt;

use etg_core::WindowId;
use etg_store::{Checkpoint, History, Manifest, Next, Output, Share, Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::reading::{BATCH_BYTES, Reader, Source};
use crate::trace::ExportedTrace;
use crate::unavailable::retry_while_unavailable;

/// A number of traces and of late records that are for exporters, of both classes.
///
/// The plans have the total before each window, and an exporter counts what it reads. So if retention passes the
/// exporter, the difference at the low watermark is exactly what it has missed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    traces: u64,
    late_records: u64,
}

impl Count {
    /// The output before `window`, which must be finished and retained.
    pub async fn before(store: &Store, window: WindowId) -> Result<Self, StoreError> {
        let (traces, late_records) = store.output_before(window).await?;
        Ok(Self { traces, late_records })
    }

    /// The plans count no share but the whole, so a smaller one cannot know how much it has missed.
    pub fn of_share(whole: Option<Self>, share: Share) -> Option<Self> {
        whole.filter(|_| share == Share::WHOLE)
    }

    /// Counts a piece of a trace, or of a late record, if it is the last.
    pub fn add(&mut self, piece: &ExportedTrace) {
        let count = if piece.section.is_late() { &mut self.late_records } else { &mut self.traces };
        *count += u64::from(piece.is_last);
    }

    /// Applies `combine` to the numbers of each kind.
    pub fn with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            traces: combine(self.traces, other.traces),
            late_records: combine(self.late_records, other.late_records),
        }
    }

    pub fn is_zero(self) -> bool {
        self == Self::default()
    }
}

impl fmt::Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} traces", self.traces)?;
        match self.late_records {
            0 => Ok(()),
            count => write!(f, " and {count} late records"),
        }
    }
}

/// Where an export resumes. Retention reads the first two fields too: see [`etg_store::Pin`].
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub checkpoint: Checkpoint,
    pub history: History,
    /// The output before the checkpoint, if that is known.
    #[serde(default)]
    pub passed: Option<Count>,
    /// The export has had all sampled traces from this window on. If an earlier one fails, it is sent whole.
    #[serde(default)]
    pub sampled_from: WindowId,
}

impl Position {
    /// The oldest trace that `store` has.
    pub async fn oldest(store: &Store, manifest: &Manifest) -> Result<Self, StoreError> {
        let (window, passed) = count_expired(store).await?;
        let checkpoint = Checkpoint { window, ..Checkpoint::default() };
        Ok(Self { checkpoint, history: History::new(manifest), passed, sampled_from: window })
    }

    /// The same position with the output before it counted, as far as the store can still tell. Fails with
    /// [`StoreError::Diverged`] if it was not reached in that store.
    pub async fn checked(self, source: &Source) -> Result<Self, StoreError> {
        let Source { store, share, .. } = source;
        retry_while_unavailable(async || store.check_history(&self.history).await).await?;
        if self.passed.is_some() || *share != Share::WHOLE {
            return Ok(Self { passed: Count::of_share(self.passed, *share), ..self });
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
        let mut reader = Reader::new(source, output, (from, self.history, window), BATCH_BYTES);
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
