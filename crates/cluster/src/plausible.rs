//! Whether what came from another node could be true. It cannot catch every lie, but what passes
//! is safe to compute with.

use etg_core::{Block, Cursor};
use etg_streams::Buffer;

/// Whether scans could have led from the block's start to its end.
pub fn block(block: &Block) -> bool {
    let Block { start, end, .. } = block;
    let counts = |cursor: &Cursor| [cursor.offset, cursor.position.0, cursor.errors];
    counts(start).into_iter().zip(counts(end)).all(|(start, end)| start <= end)
        && end.position.0.max(end.errors) <= end.offset
        && end.offset <= i64::MAX as u64
        && block.bytes() <= Buffer::BYTES as u64
        // A long line's bytes may all lie in earlier blocks.
        && block.lines() <= block.bytes() + 1
}

#[cfg(test)]
mod tests {
    use etg_core::Position;

    use super::*;

    fn cursor(position: u64, offset: u64) -> Cursor {
        Cursor { position: Position(position), offset, ..Cursor::default() }
    }

    #[test]
    fn a_scan_neither_goes_back_nor_finds_more_lines_than_bytes() {
        let ending_at = |end| block(&Block { turn: 0, start: cursor(5, 50), end });
        assert!(ending_at(cursor(5, 50)) && ending_at(cursor(9, 90)));
        assert!(!ending_at(cursor(4, 90)) && !ending_at(cursor(9, 40)));
        assert!(!ending_at(cursor(u64::MAX, 90)) && !ending_at(cursor(9, u64::MAX)));
    }
}
