//! A block that was scanned, and copying the wanted lines out of its stream.

use std::ops::Range;

use etg_core::{BlockIndex, Position};

use crate::reader::STEP_BYTES;
use crate::{ByteStream, Marks, ReadError};

/// Spans closer than this are read again in one call, which costs as much as copying the gap.
const GAP_BYTES_MAX: usize = 2 << 10;

/// What a collector holds of a block. Its bytes are not kept: wanted spans are read again.
#[derive(Debug)]
pub struct LoadedBlock {
    /// Finds its spans.
    pub index: BlockIndex,
    /// In a stream of records, how to get at its bytes again.
    pub marks: Marks,
}

impl LoadedBlock {
    /// An empty block.
    pub fn new(index: BlockIndex) -> Self {
        Self { index, marks: Marks::default() }
    }

    /// Appends the `spans` that [`BlockIndex::matches`] found to `out`, each with a newline.
    pub fn copy_lines(
        &self,
        stream: &dyn ByteStream,
        spans: &[(Position, Range<usize>)],
        out: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let (mut rest, mut room) = (spans, Vec::new());
        while let Some((_, Range { start, .. })) = rest.first() {
            let is_near = |[(_, before), (_, next)]: &[(Position, Range<usize>); 2]| {
                next.start - before.end < GAP_BYTES_MAX && next.end - start <= STEP_BYTES
            };
            let near;
            (near, rest) =
                rest.split_at(1 + rest.array_windows().take_while(|w| is_near(w)).count());
            let length = near[near.len() - 1].1.end - start;
            room.resize(room.len().max(length), 0);
            stream.read_at(self.index.start().offset + *start as u64, &mut room[..length])?;
            for (position, bytes) in near {
                let span = &room[bytes.start - start..bytes.end - start];
                if !self.index.recognises(*position, span) {
                    return Err(ReadError::Replaced);
                }
                push_span(span, out);
            }
        }
        Ok(())
    }
}

fn push_span(span: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(span);
    // The last line of a stream may lack one.
    if out.last() != Some(&b'\n') {
        out.push(b'\n');
    }
}
