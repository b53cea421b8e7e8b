//! The hashes of the messages around a span.

use etg_core::ResourceId;
use etg_span::otlp::Level;
use twox_hash::XxHash3_64;

/// The hash of the other fields of a message of `level`, as [`etg_span::otlp::Item::context`] has them.
pub(super) fn context_hash(level: Level, fields: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(level as u64, fields)
}

/// The ID of the resource that has these `fields` around a span, at [`Level::Resource`].
pub fn resource_id(fields: &[u8]) -> ResourceId {
    ResourceId(context_hash(Level::Resource, fields) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The digests of stored blocks cover these hashes, and releases have made them with the other library.
    #[test]
    fn contexts_of_any_size_have_the_hashes_that_stores_have() {
        let bytes = Vec::from_iter((0..3_000_u32).map(|it| (it * 37 % 251) as u8));
        for (length, level) in (0..bytes.len()).flat_map(|it| Level::ALL.map(|level| (it, level))) {
            let stored = xxhash_rust::xxh3::xxh3_64_with_seed(&bytes[..length], level as u64);
            assert_eq!(context_hash(level, &bytes[..length]), stored);
        }
    }
}
