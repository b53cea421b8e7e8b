//! The blocks that a plan lists.

use std::ops::Range;

use etg_span::MalformedLine;
use etg_stream::{Cursor, LogicalTime, Position, StreamId};
use serde::Deserialize;

use crate::{ErrorSpans, NodeIncarnation};

/// A `BlockEntry`, with the fields of its `IndexedBlock`, `Block` and `Counts` in their order.
#[derive(Deserialize)]
struct BlockEntry {
    stream: StreamId,
    start: Cursor,
    end: Cursor,
    positions: u64,
    bytes: u64,
    spans: u64,
    empty_lines: u64,
    error_count: u64,
    malformed_count: u64,
    stored_bytes: u64,
    digest: u64,
    errors: ErrorSpans,
    malformed: Vec<MalformedLine>,
    indexed_by: NodeIncarnation,
    indexed_at_millis: u64,
    ended_millis: u64,
    first: Position,
    entered: Range<LogicalTime>,
}

impl From<BlockEntry> for crate::BlockEntry {
    fn from(old: BlockEntry) -> Self {
        let counts = crate::Counts {
            positions: old.positions,
            bytes: old.bytes,
            spans: old.spans,
            empty_lines: old.empty_lines,
            errors: old.error_count,
            malformed: old.malformed_count,
            stored_bytes: old.stored_bytes,
            skipped_records: 0,
            ambiguous_lines: 0,
            glued_lines: 0,
            truncations: 0,
        };
        let BlockEntry { stream, start, end, digest, .. } = old;
        let indexed = crate::IndexedBlock {
            block: crate::Block { stream, start, end, counts, digest },
            errors: old.errors,
            malformed: old.malformed,
            indexed_by: old.indexed_by,
            indexed_at_millis: old.indexed_at_millis,
            ended_millis: old.ended_millis,
            notices: Vec::new(),
            triggered: Default::default(),
            skew: Default::default(),
            reopens_as: None,
            ambiguous: Vec::new(),
        };
        Self { indexed, first: old.first, entered: old.entered }
    }
}

/// The list of blocks at the start of `bytes`, and the bytes after it.
pub fn take_blocks(bytes: &[u8]) -> Option<(Vec<crate::BlockEntry>, &[u8])> {
    let (blocks, rest) = postcard::take_from_bytes::<Vec<BlockEntry>>(bytes).ok()?;
    Some((blocks.into_iter().map(Into::into).collect(), rest))
}
