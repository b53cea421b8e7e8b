//! The low watermark: the oldest window that retention has kept.

use etg_core::WindowId;
use serde::{Deserialize, Serialize};

/// The boundary below which retention may delete objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LowWatermark {
    /// The output starts with this window.
    pub window: WindowId,
    /// Plans and the parts' records are kept from this window on, because retained windows may need them.
    pub plans_from: WindowId,
    /// The same for the parts' copies of held traces.
    #[serde(default)]
    pub held_from: WindowId,
    /// Whether it was raised for lack of space on the disk, before a limit was reached.
    #[serde(default)]
    pub is_early: bool,
}
