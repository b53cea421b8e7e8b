//! What a span is, in each input format. Nothing in this crate does I/O.
//!
//! A stream has a [`Format`]. [`mod@line`] parses a span line, [`otlp`] walks a record of spans without decoding it, and
//! [`Rules`] say whether a span is an error. A [`Secret`] turns a [`TraceId`] into the [`TraceKey`] that chooses its [`Shard`].

pub mod attribute;
mod format;
pub mod go_pattern;
mod id;
pub mod line;
mod malformed;
pub mod otlp;
mod pattern_advice;
mod rule;
mod rule_advice;
mod rule_statuses;
mod rule_test;
mod rules;
pub mod skim;
mod sort_key;
mod synopsis;

pub use format::Format;
pub use id::{Fingerprint, Secret, Shard, TraceId, TraceKey};
pub use malformed::{Malformed, MalformedLine};
pub use rule::{Rule, RuleError};
pub use rules::Rules;
pub use synopsis::{RequestId, SynopsisMaker};
