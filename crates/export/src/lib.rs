//! Exporters, which follow a store and send its traces to Kafka or to an OTLP endpoint.
//!
//! An exporter is a reader of the store for which retention waits (`registration`). The
//! `reading` module makes batches of traces, each with the checkpoint that follows it. The two
//! exporters differ in which copy of that checkpoint they resume from:
//!
//! - [`kafka::run`] commits it in the same transaction as the traces, so delivery is exactly once.
//! - [`otlp::run`] saves it in the store after the receiver has responded, so delivery is at least
//!   once.
//!
//! They send error traces and sampled traces, as each one's notes say (`etg_core::Export`): not at all, or with a
//! threshold in its spans (`trace_state`). Of a sampled trace that fails later, only the new spans are sent then.
//! A [`Selection`] narrows that to one class, or to the traces that meet a condition (`routing`).
//! It can also have the spans of held traces sent before their release ([`early`]).
//!
//! Both retry for as long as the store or the target is unavailable, and return once the streams
//! have ended and everything is sent. Their memory is bounded, however large a trace is.
//! Several processes can divide one export (`sharing`), if they have the same target (`claim`).
//! Both exporters need a runtime with several threads.
//! Each keeps its [`Health`] up to date, which is what `etg status` shows of it.

mod claim;
mod content;
mod contexts;
mod count;
pub mod early;
mod health;
pub mod kafka;
mod loss;
pub mod otlp;
mod position;
mod reading;
mod registration;
mod routing;
mod sharing;
mod team;
mod trace;
mod trace_state;
mod unavailable;

use etg_store::StoreError;

pub use self::health::Health;
pub use self::loss::finish_logging_losses;
pub use self::routing::{Classes, Selection};

/// Why an exporter stopped. Its checkpoint is kept, and an operator has to act.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// The store is damaged.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The settings are invalid, or the target refuses the export permanently.
    #[error("{0}")]
    Refused(String),
    /// The exporter's name has come to stand for another target.
    #[error(
        "an exporter with another target has taken over the checkpoint of {name}; unless it \
         replaces this one, give each of them a --name of its own"
    )]
    Displaced {
        /// The name that it has lost.
        name: etg_store::ExporterName,
        /// A hash of its own target.
        target: u32,
    },
}
pub use sharing::Sharing;
