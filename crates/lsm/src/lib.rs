//! Storage for a table of traces that is larger than memory.
//!
//! A [`SortedFileWriter`] makes an immutable file of records in the order of their keys, and a [`FileIndex`] finds a
//! key's page in it. A [`FilterFile`] keeps the files' filters on disk, and an [`Arena`] holds the spans of the rows.

mod arena;
mod filter_file;
mod sorted_file;

pub use arena::{Arena, Extent};
pub use filter_file::{Filter, FilterFile};
pub use sorted_file::{FileIndex, SortedFileWriter, page_records};
