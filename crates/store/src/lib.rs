//! The store: the only state of a cluster. Its objects are created if absent, and never change.
//!
//! | Object | Holds |
//! |---|---|
//! | `manifest` | The [`Manifest`]: settings that the output depends on |
//! | `windows/G/N.plan` | The [`Plan`](etg_core::Plan) of window N, with the saved positions |
//! | `windows/G/N-S.part` | The traces of its shard S, from a [`PartWriter`] |
//! | `windows/G/N-S.HASH.page` | Earlier pages of a part that is too large for one object |
//! | `gaps/N` | A [`Gap`](etg_core::Gap) in a topic that an operator has accepted |
//! | `floors/N` | The Nth [`LowWatermark`]: where the output starts, once retention has deleted some |
//! | `exports/NAME/...` | An exporter's [`CheckpointLog`] |
//! | `note`, `halt` | Where the nodes are, and why they halted. They alone are replaced, and no output depends on them |
//! | `end` | Says that the streams have ended and every part is there |
//!
//! Each is a checksummed zstd file. [`Output`] reads the traces back, in an order that is fixed,
//! a page at a time. [`Traces`] does so a trace at a time, from any [`Checkpoint`].

mod ahead;
mod bucket;
mod checkpoint_log;
mod cluster_info;
mod envelope;
mod folder;
mod gaps;
mod location;
mod low_watermark;
mod manifest;
mod output;
mod part;
mod part_summaries;
mod store;
mod sweep;
mod traces;

pub use checkpoint_log::CheckpointLog;
use etg_core::WindowId;
pub use location::Location;
pub use low_watermark::LowWatermark;
pub use manifest::Manifest;
pub use output::{Next, Output};
pub use part::{Page, PartWriter, Sections};
pub use part_summaries::PartStatus;
pub use store::{Store, StoredPlan};
pub use traces::{Checkpoint, NextTrace, Piece, Traces};

/// Why the store could not do something.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Try again later. A write that fails so may or may not have happened.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
    /// Trying again will not help; an operator must.
    #[error("{object} in the store is {defect}; {remedy}", remedy = remedy(object))]
    Damaged {
        /// Its name.
        object: String,
        /// What is wrong with it.
        defect: &'static str,
    },
    /// Tell the user, as these traces are gone for good. The output goes on at `low_watermark`.
    #[error("retention has deleted windows {window} to {}", low_watermark.0 - 1)]
    Expired {
        /// The window that was wanted.
        window: WindowId,
        /// The oldest that is kept.
        low_watermark: WindowId,
    },
    /// This place cannot hold a store.
    #[error("{0}")]
    Unfit(&'static str),
}

impl StoreError {
    fn damaged(object: &object_store::path::Path, defect: &'static str) -> Self {
        Self::Damaged { object: object.to_string(), defect }
    }
}

fn remedy(object: &str) -> &'static str {
    if object.ends_with(".part") || object.ends_with(".page") {
        "rebuild it from the streams with `etg repair`"
    } else {
        "restore it from a backup, or start a new store"
    }
}

impl From<object_store::Error> for StoreError {
    fn from(error: object_store::Error) -> Self {
        Self::Unavailable(bucket::describe(&error))
    }
}

impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}
