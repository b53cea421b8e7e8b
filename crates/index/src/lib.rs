//! What a collector remembers of a block, so that it can find a trace's spans without keeping them.
//!
//! The index of a block is a list of [`Entry`]. A line has one, and so has each span of an OTLP record.
//! Two more kinds of entry tell an assembler all that it needs to know without pulling anything: a link
//! from a consumer to a message, and a span that cannot be decoded. Its [`Examples`] name a trace for each
//! service and operation.
//!
//! `block_index` is the index and the questions that it answers. `lines` and `records` each fill it
//! from their kind of stream. A [`RecordIndex`] is the share of one record, which a receiver can make in
//! advance. An [`OpenRecord`] cuts the wanted spans out of a record, as [`Frame`]s. `by_shard` sorts the entries once,
//! so that each shard of the table of traces gets its [`KeyList`] and its spans without a scan of the block.

mod bits;
mod block_index;
mod by_shard;
mod columns;
mod context;
mod end_times;
mod entry;
mod examples;
mod feed;
mod filter;
mod fingerprint_set;
mod folds;
mod frame;
mod key_list;
mod lines;
mod open_record;
mod record_index;
mod records;
mod size_check;

pub use block_index::BlockIndex;
pub use block_index::Leniency;
pub use by_shard::ShardOf;
pub use context::resource_id;
pub use entry::{Entry, EntryHash, EntryKind};
pub use examples::{Example, Examples};
pub use filter::Filter;
pub use fingerprint_set::FingerprintSet;
pub use frame::{Contexts, Frame};
pub use key_list::KeyList;
pub use open_record::{OpenRecord, PendingFrame};
pub use record_index::RecordIndex;
pub use size_check::{RECORD_INDEX_BYTES_MAX, RequestOutline, SpanCounts};
