//! What makes the row of a sampled trace.

use std::ops::Range;

use etg_core::WindowId;
use etg_stream::LogicalTime;
use serde::{Deserialize, Serialize};

use crate::records::BlockId;

/// An element of [`IndexKind::Triggers`](crate::IndexKind::Triggers): the first trigger of a row, as some window knew it.
///
/// Plans list errors, but no triggers. So these are what a table that is rebuilt makes its sampled rows from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trigger {
    /// The trace's ID in OTLP.
    pub id: [u8; 16],
    /// The window that has made the row.
    pub since: WindowId,
    /// The window that has made this element. It is a later one only if that has found an earlier trigger.
    pub window: WindowId,
    /// The block of the trigger.
    pub block: BlockId,
    /// When the trigger entered.
    pub entered: Range<LogicalTime>,
}
