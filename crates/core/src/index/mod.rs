//! What a collector remembers of a block: a fingerprint and a byte offset for each span.
//!
//! That is eight bytes for a line. A block of OTLP records takes twelve bytes for each span, and 24
//! for each resource and scope, until its layout is compressed. The spans' bytes are not kept.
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
pub use self::size_check::RECORD_INDEX_BYTES_MAX;
