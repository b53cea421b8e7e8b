//! Picks some bytes out of a block of records: from the ring if they are recent, else by a fetch.

use std::cell::RefCell;
use std::io;

use crate::records::{falls_short, indexed_bytes};
use crate::{ByteStream, Extent, LoadedBlock, ReadError, RecordStream};

/// A piece is the stretch between two marks, but no more than this on either side of a wanted byte.
const PIECE_MARGIN_BYTES: usize = 512 << 10;
/// While wanted pieces are no further apart than this, each fetch is sized for more of them.
const COALESCED_GAP_BYTES: usize = 64 << 10;

pub struct Picker<'a> {
    records: &'a dyn RecordStream,
    loaded: &'a LoadedBlock,
    piece: RefCell<Piece>,
}

/// What was fetched last. An OTLP span is read along with its resource, which lies before it.
#[derive(Default)]
struct Piece {
    start: usize,
    bytes: Vec<u8>,
    /// The size of the run of close pieces that it ends.
    run_bytes: usize,
}

impl<'a> Picker<'a> {
    pub fn new(records: &'a dyn RecordStream, loaded: &'a LoadedBlock) -> Self {
        Self { records, loaded, piece: RefCell::default() }
    }

    /// Makes `piece` the one that holds the byte `wanted`.
    fn fetch(&self, piece: &mut Piece, wanted: usize) -> Result<(), ReadError> {
        let (mut at, anchor, next_mark) = self.loaded.marks.around(wanted);
        let block_bytes = indexed_bytes(self.loaded);
        let start = at.max(wanted.saturating_sub(PIECE_MARGIN_BYTES));
        let end = next_mark.unwrap_or(block_bytes).min(wanted + PIECE_MARGIN_BYTES);
        let gap = start.checked_sub(piece.start + piece.bytes.len());
        let ahead_bytes =
            if gap.is_some_and(|gap| gap <= COALESCED_GAP_BYTES) { piece.run_bytes } else { 0 };
        (piece.start, piece.run_bytes) = (start, ahead_bytes + end - start);
        piece.bytes.resize(end - start, 0);

        self.records.seek(anchor);
        while at < end {
            let room = match at.checked_sub(start) {
                Some(filled) => &mut piece.bytes[filled..],
                None => &mut piece.bytes[..(start - at).min(end - start)],
            };
            let read = self.records.read(room, block_bytes.min(end + ahead_bytes) - at)?;
            at += read.bytes;
            if read.caught_up && at < end {
                return Err(falls_short(self.records, read.anchor, self.loaded.index.end().anchor));
            }
        }
        Ok(())
    }
}

impl ByteStream for Picker<'_> {
    fn extent(&self) -> io::Result<Extent> {
        let end = self.loaded.index.end();
        Ok(Extent { bytes: end.offset, has_ended: end.has_ended() })
    }

    fn read_at(&self, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let mut at = (offset - self.loaded.index.start().offset) as usize;
        assert!(at + buffer.len() <= indexed_bytes(self.loaded), "only the block is read");
        if self.records.recent().read_at(&self.loaded.marks.kept, at, buffer) {
            return Ok(());
        }
        let piece = &mut *self.piece.borrow_mut();
        while !buffer.is_empty() {
            if !(piece.start..piece.start + piece.bytes.len()).contains(&at) {
                self.fetch(piece, at).map_err(io::Error::other)?;
            }
            let held = &piece.bytes[at - piece.start..];
            let (filled, rest) = buffer.split_at_mut(held.len().min(buffer.len()));
            filled.copy_from_slice(&held[..filled.len()]);
            (at, buffer) = (at + filled.len(), rest);
        }
        Ok(())
    }
}
