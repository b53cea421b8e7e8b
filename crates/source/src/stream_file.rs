//! A file in its place in a stream.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use etg_core::Extent;
use etg_stream::{Cursor, Interval, Offset, StreamEnd};

/// A cursor holds a checksum of this many bytes before it, which shows whether a file was replaced.
pub const TAIL_CHECKSUM_BYTES: usize = 512;

/// The bytes whose checksum a cursor at `end` has, in an extent that begins at `start`.
pub fn tail(start: u64, end: u64) -> Range<u64> {
    end.saturating_sub(TAIL_CHECKSUM_BYTES as u64).max(start).min(end)..end
}

/// One file of a stream.
#[derive(Debug)]
pub struct StreamFile {
    /// The file.
    pub file: File,
    /// Says at which of the stream's offsets its bytes are.
    pub extent: Extent,
}

impl StreamFile {
    /// The same `interval`, by the bytes of the file.
    pub fn within(&self, Interval { stream, from, until }: Interval) -> Interval {
        let from = Cursor { offset: self.extent.byte_at(from.offset), ..from };
        let end = self.extent.end.filter(|&it| it < self.extent.byte_at(until.offset));
        let until = match end {
            Some(end) if !self.extent.has_vanished => StreamEnd { offset: end, is_final: true },
            _ => StreamEnd { offset: self.extent.byte_at(until.offset), ..until },
        };
        Interval { stream, from, until }
    }

    /// The cursor at the stream's `offset`, where a line or a record must start.
    pub fn cursor_at(&self, offset: Offset) -> io::Result<Cursor> {
        let (bytes, mut buffer) =
            (tail(self.extent.start, self.extent.byte_at(offset)), [0; TAIL_CHECKSUM_BYTES]);
        let buffer = &mut buffer[..(bytes.end - bytes.start) as usize];
        self.file.read_exact_at(buffer, bytes.start)?;
        let check = if buffer.is_empty() { 0 } else { xxhash_rust::xxh3::xxh3_64(buffer) };
        Ok(Cursor { check, ..Cursor::at(offset) })
    }
}
