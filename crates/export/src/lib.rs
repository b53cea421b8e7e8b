//! Exporters: they follow a store, and send its traces on.
//!
//! An exporter is one more reader of the store, so it cannot hold the cluster up. A `follower`
//! hands it batches of traces, each with the checkpoint that lies after it. The two exporters differ
//! in where that checkpoint is kept:
//!
//! - [`kafka::run`] commits it in the same transaction as the traces, which is exactly once.
//! - [`otlp::run`] saves it in the store after the receiver has answered, which is at least once.
//!
//! Both wait for as long as the store or the target is away, and return once the streams have
//! ended and everything is sent. They hold a few megabytes, however large a trace is.

mod follower;
pub mod kafka;
pub mod otlp;

use etg_store::StoreError;

/// Why an exporter stopped. Its checkpoint is kept, and an operator has to act.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// The store is damaged.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The settings are wrong, or the target says so.
    #[error("{0}")]
    Refused(String),
}
