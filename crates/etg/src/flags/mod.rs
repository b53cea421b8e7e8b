//! Flags that several commands share, and what they open.

mod alerts;
pub mod bounds;
pub mod folder;
pub mod listening;
mod memory;
pub mod policies;
mod redaction;
mod retention;
pub mod rules;
mod senders;
mod span_metrics;
mod store;
mod streams;
pub mod time;
pub mod tls;
mod values;

pub use self::alerts::{AlertFlags, MuteFlag};
pub use self::memory::{MEMORY_DEFAULT, memory_bytes, spare_memory};
pub use self::redaction::RedactionFlags;
pub use self::retention::RetentionFlags;
pub use self::span_metrics::has_details as has_span_metrics_details;
pub use self::store::StoreFlag;
pub use self::streams::{
    EndFlags, KafkaConfigFlag, Source, StreamsFlags, check_pattern, log_location, open_log,
};
pub use self::tls::TlsFlags;
pub use self::values::{Setting, Values};
