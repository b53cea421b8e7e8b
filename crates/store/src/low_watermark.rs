//! The low watermark: the oldest window that is kept. It is recorded before anything is deleted.
//!
//! Deleting an object lets "create if absent" succeed a second time, so what lies below the low watermark
//! may be the work of a node that slept through the deletion. Hence one rule: a plan counts only if
//! the low watermark, read **after** the plan was created or read, is not above it.
//!
//! Low watermarks are numbered without gaps and never deleted, so one request shows that none is new.

use std::sync::Mutex;

use etg_core::WindowId;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::{Store, StoreError, StoredPlan};

/// What retention has given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LowWatermark {
    /// The output starts with this window.
    pub window: WindowId,
    /// Plans are kept from here on, as later ones inherit from them.
    pub plans_from: WindowId,
}

/// How many low watermarks a handle has seen, and the last of them.
#[derive(Debug, Default)]
pub(crate) struct KnownLowWatermark(Mutex<(u64, LowWatermark)>);

impl KnownLowWatermark {
    fn get(&self) -> (u64, LowWatermark) {
        *self.0.lock().unwrap()
    }

    fn learn(&self, count: u64, low_watermark: LowWatermark) {
        let mut known = self.0.lock().unwrap();
        if count > known.0 {
            *known = (count, low_watermark);
        }
    }
}

pub(crate) fn low_watermark_name(number: u64) -> Path {
    format!("floors/{number:010}").into()
}

impl Store {
    /// The low watermark as it was at some time during this call.
    pub async fn low_watermark(&self) -> Result<LowWatermark, StoreError> {
        Ok(self.count_low_watermarks().await?.1)
    }

    async fn count_low_watermarks(&self) -> Result<(u64, LowWatermark), StoreError> {
        let (known, low_watermark) = self.known_low_watermark.get();
        let count = self.first_absent(known, low_watermark_name).await?;
        if count == known {
            return Ok((known, low_watermark));
        }
        let name = low_watermark_name(count - 1);
        let low_watermark = self.get_as(&name, |low_watermark| low_watermark.json()).await?;
        let low_watermark = low_watermark.ok_or_else(|| StoreError::damaged(&name, "missing"))?;
        self.known_low_watermark.learn(count, low_watermark);
        Ok((count, low_watermark))
    }

    /// Fails with [`StoreError::Expired`] if `window` is below the low watermark.
    pub async fn check_retained(&self, window: WindowId) -> Result<(), StoreError> {
        let low_watermark = self.low_watermark().await?.window;
        if window < low_watermark {
            Err(StoreError::Expired { window, low_watermark })
        } else {
            Ok(())
        }
    }

    /// Why something of `window` could not be read: `error`, unless retention explains it.
    pub(crate) async fn explain(&self, window: WindowId, error: StoreError) -> StoreError {
        match error {
            StoreError::Expired { .. } => error,
            _ => self.check_retained(window).await.err().unwrap_or(error),
        }
    }

    /// Gives up the windows that `witness` knew to be finished, so never an unfinished one nor the
    /// newest. Returns the low watermark afterwards. It deletes nothing: [`Self::sweep`] does.
    pub async fn raise_low_watermark(
        &self,
        witness: &StoredPlan,
    ) -> Result<LowWatermark, StoreError> {
        let window = witness.finished_below.min(witness.window);
        let oldest = self.existing_plan(window).await?;
        // No later plan inherits from further back than this one.
        let plans_from = oldest.inherits.iter().copied().fold(window, WindowId::min);
        let wanted = LowWatermark { window, plans_from };
        loop {
            // A witness from below the low watermark is not to be trusted, and ends here.
            let (count, low_watermark) = self.count_low_watermarks().await?;
            if low_watermark.window >= window {
                return Ok(low_watermark);
            }
            if self.create(&low_watermark_name(count), &Envelope::of_json(&wanted)).await? {
                self.known_low_watermark.learn(count + 1, wanted);
                return Ok(wanted);
            }
        }
    }
}
