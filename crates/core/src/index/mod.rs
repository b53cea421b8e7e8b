//! What a collector remembers of a block: a fingerprint and a byte offset for each span.
//!
//! That is eight bytes for a line. A block of OTLP records takes twelve bytes for each span, and 24
//! for each resource and scope, until its layout is compressed. The spans' bytes are not kept.
//!
//! A span with links has a further entry for each other trace that it links to, so that a search
//! for a trace also finds the consumers of its messages. Such an entry is a fingerprint with an
//! empty byte range, directly after the span's own entry. It is not counted as a span. A search
//! that hits it returns the span's own entry instead, and returns that only once, however many of
//! its links match: otherwise a span with a thousand links could be sent a thousand times.
//!
//! A span that cannot be decoded has an entry too, if its trace ID can be read. It is not counted as a
//! span either. Whoever pulls it learns that this trace, and no other, lacks a span.
//!
//! `block_index` is the index and the questions that it answers. `lines` and `records` each fill it
//! from their kind of stream, and `item` copies a span out of the block's bytes. `merged` is
//! the much smaller index that serves a long lookback.

mod block_index;
mod feed;
mod item;
mod layout;
mod lines;
mod merged;
mod records;
mod size_check;

pub use self::block_index::BlockIndex;
pub use self::item::Item;
pub use self::layout::Layout;
pub use self::merged::{MergedIndex, MergedIndexBuilder, PackedIndex};
pub use self::size_check::{RECORD_INDEX_BYTES_MAX, SpanCounts};
