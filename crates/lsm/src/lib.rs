//! Storage for a table of traces that is larger than memory.
//!
//! A [`SortedFileWriter`] makes an immutable file of records in the order of their keys, and a [`FileIndex`] finds a
//! key's page in it. [`SpilledIndexes`] keeps such indexes on disk, and an [`Arena`] holds the spans of the rows.
//! A [`SpilledMap`] holds the rows that do not fit the memory.

mod arena;
mod runs;
mod sorted_file;
mod spilled_indexes;
mod spilled_map;

pub use arena::{Arena, Extent};
pub use runs::Label;
pub use sorted_file::{FileIndex, SortedFileWriter, page_records};
pub use spilled_indexes::{SpilledIndex, SpilledIndexes};
pub use spilled_map::SpilledMap;
