//! The numbers of windows.

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// A window's number, from 0.
#[derive(
    Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct WindowId(pub u64);

impl WindowId {
    /// The window after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}
