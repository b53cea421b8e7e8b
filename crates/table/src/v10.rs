//! What a saved row knows of its spans.

use std::ops::Range;

use etg_core::growable;
use serde::Deserialize;

#[derive(Deserialize)]
#[expect(dead_code, reason = "it only finds where the fields end")]
struct Pulled<'a> {
    is_complete: bool,
    blocks: Vec<(u64, u32)>,
    oldest: Option<Range<u64>>,
    newest: u64,
    has_overflowed: bool,
    doubts: u16,
    hashes: &'a [u8],
    has_lost_links: bool,
    bloom: &'a [u8],
    bytes: u64,
    totals: (u64, u64),
}

/// The summary at the start of `bytes`, and the bytes after it. Today's struct begins with the same fields.
pub fn take_pulled(bytes: &[u8]) -> Option<(crate::Pulled, &[u8])> {
    let (_, rest) = postcard::take_from_bytes::<Pulled>(bytes).ok()?;
    Some((growable::from_fields(&bytes[..bytes.len() - rest.len()]).ok()?, rest))
}
