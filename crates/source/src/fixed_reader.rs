//! Reads what no file or server has: the padding that stands for a truncation, or nothing at all.

use async_trait::async_trait;
use etg_stream::Cursor;

use crate::source::{Filled, More, Reader, SourceError};

/// A reader of a few bytes in memory.
#[derive(Debug)]
pub struct FixedReader {
    bytes: &'static [u8],
    start: Cursor,
    read_bytes: usize,
}

impl FixedReader {
    /// A reader of an interval that begins at `start`, and has just these `bytes`.
    pub fn new(start: Cursor, bytes: &'static [u8]) -> Self {
        Self { bytes, start, read_bytes: 0 }
    }
}

#[async_trait]
impl Reader for FixedReader {
    async fn read(&mut self, mut buffer: &mut [u8], _: usize) -> Result<Filled, SourceError> {
        let bytes = std::io::Write::write(
            &mut buffer,
            self.bytes.get(self.read_bytes..).unwrap_or_default(),
        )?;
        self.read_bytes += bytes;
        let more = if self.read_bytes < self.bytes.len() { More::Unbuffered } else { More::None };
        Ok(Filled { bytes, more })
    }

    fn cursor(&self, unused_bytes: usize) -> Result<Cursor, SourceError> {
        Ok(Cursor {
            offset: self.start.offset + (self.read_bytes - unused_bytes) as u64,
            ..self.start
        })
    }

    fn seek(&mut self, from: Cursor, skip_bytes: u64) {
        self.read_bytes = (from.offset + skip_bytes - self.start.offset) as usize;
    }
}
