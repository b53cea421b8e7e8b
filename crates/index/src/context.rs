//! The hashes of the messages around a span.

use etg_core::ResourceId;
use etg_span::otlp::Level;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The hash of the other fields of a message of `level`, as [`etg_span::otlp::Item::context`] has them.
pub(super) fn context_hash(level: Level, fields: &[u8]) -> u64 {
    xxh3_64_with_seed(fields, level as u64)
}

/// The ID of the resource that has these `fields` around a span, at [`Level::Resource`].
pub fn resource_id(fields: &[u8]) -> ResourceId {
    ResourceId(context_hash(Level::Resource, fields) as u32)
}
