//! The low watermark: the oldest window that retention has kept.

use std::sync::Mutex;

use etg_core::WindowId;
use serde::{Deserialize, Serialize};

/// The boundary below which retention may delete objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LowWatermark {
    /// The output starts with this window.
    pub window: WindowId,
    /// Plans are kept from this window on, because retained plans may refer to earlier ones.
    pub plans_from: WindowId,
}

/// A store handle's cache: how many low watermarks it has seen, and the latest of them.
#[derive(Debug, Default)]
pub(crate) struct KnownLowWatermark(Mutex<(u64, LowWatermark)>);

impl KnownLowWatermark {
    pub fn get(&self) -> (u64, LowWatermark) {
        *self.0.lock().unwrap()
    }

    pub fn update(&self, count: u64, low_watermark: LowWatermark) {
        let mut known = self.0.lock().unwrap();
        if count > known.0 {
            *known = (count, low_watermark);
        }
    }
}
