//! What a span, a block and a window are. Nothing here does I/O or reads a clock.
//!
//! In the order in which a span meets them:
//!
//! - A stream has a [`Format`]. [`mod@line`] parses a span line, [`otlp`] walks a record of spans, and
//!   [`Rules`] say whether a span is an error.
//! - A [`BlockIndex`] remembers a [`Fingerprint`] for each line of a [`Block`], and the
//!   [`TraceId`]s of its errors. A block lies between two [`Cursor`]s.
//! - The [`Frontier`] knows how far each stream was scanned, and ends a window once every stream
//!   has passed it by the reach of the [`Bounds`], in lines or by the [`Timeline`]. Its [`Plan`]
//!   says what the window owns and what it gathers.
//! - [`Wanted`] applies the window rule to the error IDs, and a [`Filter`] picks the lines to pull.
//! - [`Strays`] counts the traces that broke the reach.

mod block;
mod filter;
mod format;
mod frontier;
mod id;
mod index;
pub mod line;
mod malformed;
pub mod otlp;
mod plan;
mod reach;
mod rules;
mod skim;
mod sort_key;
mod strays;
mod topic;
mod wanted;

pub use block::{Block, Cursor, Framing, Position, Positions, Slice, StreamId};
pub use filter::Filter;
pub use format::Format;
pub use frontier::{CaughtUp, Front, Frontier};
pub use id::{Fingerprint, Shard, TraceId};
pub use index::{BlockIndex, ItemLayout, Layout, RECORD_INDEX_BYTES_MAX};
pub use malformed::{Malformed, MalformedLine};
pub use plan::{OutputCounts, PartSummary, Plan, StreamPlan, WindowId};
pub use reach::{Bounds, Cut, Distance, Moment, Timeline};
pub use rules::{Rule, RuleError, Rules};
pub use strays::{Strays, Stretch};
pub use topic::{Anchor, Gap, Gaps, TopicOutset};
pub use wanted::Wanted;

/// Bytes from another node that do not decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct DecodeError(pub &'static str);
