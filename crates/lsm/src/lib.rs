//! Storage for a table of traces that is larger than memory.
//!
//! A [`SortedFileWriter`] makes an immutable file of records in the order of their keys, and a [`FileIndex`] finds a
//! key's page in it. [`SpilledIndexes`] keeps such indexes on disk, and an [`Arena`] holds the spans of the rows.

mod arena;
mod sorted_file;
mod spilled_indexes;

pub use arena::{Arena, Extent};
pub use sorted_file::{FileIndex, SortedFileWriter, page_records};
pub use spilled_indexes::{SpilledIndex, SpilledIndexes};
